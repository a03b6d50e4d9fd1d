use crate::fixture::*;
use certda_core::testing::*;
use certda_core::*;
use std::sync::Arc;

#[test]
fn each_certificate_is_verified_by_the_committee_of_its_epoch() {
    let networks = create_networks();
    let latest = &networks[2];
    let mut certificates = Vec::new();
    // Each pair of a signing epoch and a named epoch, interleaved.
    for header in create_chain::<3>(0) {
        for signers in &networks {
            let valid = certify_header(signers, header).into_inner();
            for epoch in (0..4).map(Epoch) {
                let expected = match epoch {
                    Epoch(3) => Err(CertificateError::UnknownEpoch {
                        epoch,
                        latest_epoch: Epoch(2),
                    }),
                    _ if epoch == valid.epoch => Ok(()),
                    _ => Err(CertificateError::InvalidSignature),
                };
                certificates.push((
                    Certificate {
                        epoch,
                        ..valid.clone()
                    },
                    expected,
                ));
            }
        }
    }
    let items = certificates
        .iter()
        .map(|(certificate, _)| certificate.clone().into());
    let results = verify_certificates(latest, items.collect(), [1; 32]);
    for ((certificate, expected), result) in certificates.iter().zip(results) {
        assert_eq!(&result.map(drop), expected);
        assert_eq!(&certificate.clone().verify(latest).map(drop), expected);
    }
    let (valid, invalid): (Vec<_>, Vec<_>) = certificates
        .into_iter()
        .partition(|(_, expected)| expected.is_ok());
    let valid: Vec<_> = valid
        .into_iter()
        .map(|(certificate, _)| certificate)
        .collect();
    assert_eq!(
        verify_all_certificates(latest, valid.clone(), [1; 32])
            .unwrap()
            .len(),
        9
    );
    for (certificate, expected) in invalid {
        let batch = [valid.clone(), vec![certificate]].concat();
        assert_eq!(
            verify_all_certificates(latest, batch, [1; 32]).map(drop),
            expected
        );
    }
}

#[test]
fn a_vote_of_an_earlier_epoch_is_invalid_even_with_the_same_key() {
    let first = create_first_network();
    let second = replace_validators(&first, &[]);
    let subject = Subject::State(create_chain::<1>(0)[0]);
    let mut aggregator = VoteAggregator::new(second.clone(), subject, NOW);
    for index in 0..5 {
        let message = VoteMessage::new(if index == 0 { &first } else { &second }, &subject, NOW);
        let vote = message.sign(&create_validator_keys(index).vote_key);
        aggregator.add_vote(ValidatorIndex(index.into()), &vote);
    }
    assert_eq!(aggregator.build_certificate(), None);
    assert_eq!(aggregator.invalid_voters(), [ValidatorIndex(0)]);
}

#[test]
fn an_attestation_needs_the_identity_key_of_a_recent_epoch() {
    let [first, second, third, _] = create_networks();
    let app_key = Ed25519SecretKey::from_seed([9; 32]);
    let header = StateHeader::new_successor(app_key.app_id(), None, BlobId::ZERO, StateRoot::ZERO);
    let proposal = StateProposal::from(SignedHeader::sign(&app_key, first.id(), header, NOW));
    let attest = |key_index, network| {
        let key = create_validator_keys(key_index).identity_key;
        AttestedHeader::sign(&key, network, ValidatorIndex(0), proposal.clone(), NOW)
    };
    let check = |attested: AttestedHeader| {
        [&first, &second, &third].map(|network| attested.is_valid(network))
    };
    assert_eq!(check(attest(0, &first)), [true, true, false]);
    assert_eq!(check(attest(10, &second)), [false, true, true]);
    assert_eq!(check(attest(0, &second)), [false; 3]);
    let mut relabeled = attest(10, &second);
    relabeled.attestations[0].epoch = Epoch(2);
    assert_eq!(check(relabeled), [false; 3]);
}

#[test]
fn a_network_file_keeps_the_id_every_committee_and_the_local_addresses() {
    let [first, .., network] = create_networks();
    let mut amendment = network.create_amendment().unwrap();
    amendment.addresses[4] = "amended:1".into();
    amendment.retention_ms = None;
    let admin_key = Ed25519SecretKey::from_seed([7; 32]);
    amendment.admin_change = Some(AdminChange::sign(&admin_key, network.id()));
    let network = network
        .apply_amendments([certify_amendment(&network, amendment)])
        .unwrap();
    assert!(first.to_toml().starts_with("format_version = 1\n"));

    let text = network.to_toml();
    let loaded = Network::from_toml(&text).unwrap();
    assert_eq!((loaded.id(), loaded.epoch()), (first.id(), Epoch(4)));
    assert_eq!(loaded.validators(), network.validators());
    assert_eq!(
        (loaded.admin_key(), loaded.parameters().retention),
        (admin_key.public_key(), None)
    );
    let earlier = loaded.get_committee(Epoch(3)).unwrap();
    assert_eq!(
        (earlier.admin_key(), earlier.parameters().retention),
        (first.admin_key(), Some(DAY))
    );
    assert!(loaded.get_committee(Epoch(5)).is_none());
    assert_eq!(loaded.to_toml(), text);

    let moved = Arc::new(Network::from_toml(&text.replace("amended:1", "moved:1")).unwrap());
    assert_eq!(moved.validators()[4].address, "moved:1");
    assert_eq!(moved.committee().hash(), network.committee().hash());
}

#[test]
fn an_amendment_changes_only_the_addresses_that_it_names() {
    let list_addresses = |network: &Network| {
        Vec::from_iter(network.validators().iter().map(|info| info.address.clone()))
    };
    let [first, .., fourth] = create_networks();
    for network in [first, fourth] {
        let text = network.to_toml();
        let [drafter, client] = ["drafter", "client"].map(|host| {
            let (head, seats) = text.split_once("[[validators]]").unwrap();
            let text = format!("{head}[[validators]]{}", seats.replace("127.0.0.1", host));
            Network::from_toml(&text).unwrap()
        });
        let mut amendment = drafter.create_amendment().unwrap();
        // The client's file has this address for seat 0.
        amendment.addresses[4] = "client:1000".into();
        let certified = certify_amendment(&network, amendment);
        for previous in [&*network, &client] {
            let mut expected = list_addresses(previous);
            expected[4] = "client:1000".into();
            let next = previous.apply_amendments([certified.clone()]).unwrap();
            assert_eq!(list_addresses(&next), expected);
            let loaded = Network::from_toml(&next.to_toml()).unwrap();
            assert_eq!(list_addresses(&loaded), expected);
        }
    }
}

#[test]
fn an_invalid_network_file_names_its_amendment() {
    let [_, _, network, _] = create_networks();
    let text = network.to_toml();
    let amendments = Vec::from_iter(
        network
            .list_amendments(Epoch::FIRST)
            .map(encode)
            .map(hex::encode),
    );
    let format_key = |index| {
        create_validator_keys(index)
            .to_info(String::new())
            .identity_key
            .to_string()
    };
    for (original, replacement, expected) in [
        (
            "format_version = 2",
            "format_version = 1",
            "needs format_version 2",
        ),
        (
            &amendments[0],
            &amendments[1],
            "amendment 1 of the network file is invalid: the amendment is for epoch 2",
        ),
        (
            &amendments[1],
            &amendments[1][..100],
            "amendment 2: malformed or truncated",
        ),
        (&amendments[1], "xy", "amendment 2: invalid hex"),
        (
            &format_key(6),
            &format_key(30),
            "amendment 1 of the network file is invalid: the amendment has previous_hash",
        ),
    ] {
        let error = Network::from_toml(&text.replace(original, replacement)).unwrap_err();
        assert!(error.to_string().contains(expected), "{expected}: {error}");
    }
}

#[test]
fn a_shared_network_never_goes_back_and_never_changes_its_history() {
    let [first, second, third, fourth] = create_networks();
    let shared = SharedNetwork::new(first.clone());
    let results = [&first, &third, &second, &third]
        .map(|network| shared.clone().publish_network(network.clone()).unwrap());
    assert_eq!(results, [false, true, false, false]);
    let rival = replace_validators(&second, &[]);
    for network in [
        replace_validators(&rival, &[]),
        rival,
        create_network_with_retention(4, None),
    ] {
        let error = shared.publish_network(network).unwrap_err();
        assert_eq!(get_error_code(&error), "conflict");
    }
    assert_eq!(shared.epoch(), Epoch(2));
    let amendments = fourth.list_amendments(Epoch::FIRST).cloned();
    let extended = shared.get_latest().apply_amendments(amendments).unwrap();
    assert!(shared.publish_network(Arc::new(extended)).unwrap());
    assert_eq!(shared.get_latest().validators(), fourth.validators());
}

#[test]
fn answers_of_different_epochs_never_add_up() {
    let [first, second, ..] = create_networks();
    let shared = SharedNetwork::new(first);
    let mut answers = EpochAnswers::new(&shared);
    for index in [0, 1, 2, 3, 3, 7] {
        answers.insert_answer(ValidatorIndex(index), ()).unwrap();
    }
    let mut complete = answers.clone();
    complete.insert_answer(ValidatorIndex(4), ()).unwrap();
    shared.publish_network(second).unwrap();
    let result = answers.insert_answer(ValidatorIndex(4), ());
    assert_eq!(
        result,
        Err(EpochEnded {
            epoch: Epoch::FIRST
        })
    );
    assert!(!answers.has_quorum() && complete.has_quorum());
    assert_eq!(EpochAnswers::<()>::new(&shared).network().epoch(), Epoch(1));
}
