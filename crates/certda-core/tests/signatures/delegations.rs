//! What a writer key's signatures cover, and how they are encoded.

use certda_core::*;
use std::num::NonZeroU64;

const TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000);

fn create_key(seed_byte: u8) -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed([seed_byte; 32])
}

fn create_writer_key(network: &Network, seed_byte: u8, serial_number: u64) -> WriterKey {
    let (app_key, key) = (create_key(1), create_key(seed_byte));
    let serial_number = NonZeroU64::new(serial_number).unwrap();
    let delegation = Delegation::sign(&app_key, network.id(), serial_number, key.public_key());
    WriterKey::new(app_key.app_id(), key, delegation).unwrap()
}

fn create_header(root_byte: u8) -> StateHeader {
    let state_root = StateRoot([root_byte; 32]);
    StateHeader::new_successor(create_key(1).app_id(), None, BlobId::ZERO, state_root)
}

/// Whether each thing that `key` signs is valid after `delegation` has taken the place of its own.
fn check_signatures(
    network: &Network,
    key: &WriterKey,
    delegation: Option<Delegation>,
) -> [bool; 8] {
    let (network_id, app_id, header) = (network.id(), key.get_app_id(), create_header(1));
    let mut proposal = StateProposal::sign(key, network_id, header, TIMESTAMP, false);
    proposal.signed_header.signature.delegation = delegation;
    let mut blob = BlobProposal::sign(key, network_id, BlobId::ZERO, TIMESTAMP);
    if let Authorization::Blob(signature) = &mut blob.authorization {
        signature.delegation = delegation;
    }
    let mut round = WriterRound::sign(key, network_id, 1, (0, [0; 16]));
    let kind = IntentKind::Confirmed {
        timestamp: TIMESTAMP,
        is_replacement: false,
    };
    let mut intent = Intent::sign(key, network_id, round, header, kind);
    let mut mark = Mark::sign(key, network_id, round, 0, 0);
    round.signature.delegation = delegation;
    (intent.round, mark.round) = (round, round);
    let grant = AppGrant::sign(
        &create_key(9),
        network_id,
        app_id,
        String::new(),
        0,
        Quota::ZERO,
    );
    let mut authentication =
        Credential::from_writer_key(key, grant.clone()).authenticate(network_id, &[0; 32]);
    authentication.principal = match delegation {
        Some(delegation) => Principal::Writer(grant, Box::new(delegation)),
        None => Principal::App(grant),
    };
    let table = (key.get_delegation())
        .and_then(|own| SignerTable::from_delegation(app_id, network_id, *own).ok());
    [
        proposal.clone().verify(network).is_ok(),
        proposal.verify_with_table(network, table.as_ref()).is_ok(),
        blob.verify(network).is_ok(),
        round.is_signed_by(app_id, network_id),
        intent.is_signed_by(app_id, network_id, None),
        (BlobProposal::from_intent(&intent).unwrap().verify(network)).is_ok(),
        mark.is_signed_by(app_id, network_id),
        authentication.verify(network, &[0; 32]).is_ok(),
    ]
}

/// The app may delegate to a key, to another, and to the first again.
#[test]
fn a_signature_is_valid_only_with_its_own_delegation() {
    let network = testing::create_network(4, Parameters::default());
    let get_delegation = |seed_byte, serial_number| {
        let key = create_writer_key(&network, seed_byte, serial_number);
        key.get_delegation().copied()
    };
    // The app's own key can be a writer key too.
    for seed_byte in [1, 2] {
        let key = create_writer_key(&network, seed_byte, 1);
        let own = get_delegation(seed_byte, 1);
        assert_eq!(check_signatures(&network, &key, own), [true; 8]);
        for other in [None, get_delegation(seed_byte, 3), get_delegation(3, 1)] {
            assert_eq!(check_signatures(&network, &key, other), [false; 8]);
        }
    }
}

#[test]
fn a_delegation_needs_the_apps_signature_for_this_network() {
    let network = testing::create_network(4, Parameters::default());
    let (app_id, key) = (create_key(1).app_id(), create_key(2));
    for (signer, network_id) in [(&key, network.id()), (&create_key(1), NetworkId::ZERO)] {
        let (serial_number, writer_key) = (NonZeroU64::MIN, key.public_key());
        let message = Delegation::encode_message(network_id, app_id, serial_number, writer_key);
        let forged = Delegation {
            serial_number,
            writer_key,
            signature: signer.sign(&message),
        };
        let key = WriterKey::new(app_id, key.clone(), forged).unwrap();
        assert_eq!(check_signatures(&network, &key, Some(forged)), [false; 8]);
    }
    let weak = Delegation::sign(
        &create_key(1),
        network.id(),
        NonZeroU64::MIN,
        Ed25519PublicKey::ZERO,
    );
    assert!(weak.verify(app_id, network.id()).is_err());
}

#[test]
fn the_messages_and_the_encoding_are_those_of_the_specification() {
    let network = testing::create_network(4, Parameters::default());
    let (key, header) = (create_writer_key(&network, 2, 7), create_header(1));
    let (delegation, writer_key) = (*key.get_delegation().unwrap(), create_key(2).public_key());
    let message = encode(&(
        "certda/v1/delegation",
        network.id(),
        header.app_id,
        7_u64,
        writer_key,
    ));
    assert_eq!(delegation.signature, create_key(1).sign(&message));

    let encode_message = |serial_number: u64| {
        let fields = (serial_number, 1_u8, header.compute_hash(), TIMESTAMP);
        encode(&("certda/v1/proposal", network.id(), fields))
    };
    let own = SignedHeader::sign(&create_key(1), network.id(), header, TIMESTAMP);
    let own_signature = create_key(1).sign(&encode_message(0));
    assert_eq!(encode(&own), encode(&(header, TIMESTAMP, own_signature)));
    let delegated = SignedHeader::sign(&key, network.id(), header, TIMESTAMP);
    let prefix = (
        7_u64,
        writer_key,
        b"certda/v1/delegated-sign",
        delegation.signature,
    );
    let signature = create_key(2).sign(&encode_message(7));
    let expected = encode(&(header, TIMESTAMP, prefix, signature));
    assert_eq!(encode(&delegated), expected);
    assert_eq!(decode(&expected), Ok(delegated));
    assert_eq!(expected.len(), encode(&own).len() + DELEGATION_BYTES);
}

#[test]
fn an_equivocation_proof_needs_two_signatures_under_one_delegation() {
    let network = testing::create_network(4, Parameters::default());
    let sign = |key: &WriterKey, root_byte| {
        SignedHeader::sign(key, network.id(), create_header(root_byte), TIMESTAMP)
    };
    let key = create_writer_key(&network, 2, 1);
    let first = sign(&key, 1);
    for other_key in [create_key(1).into(), create_writer_key(&network, 2, 2)] {
        let second = sign(&other_key, 2);
        let result = EquivocationProof { first, second }.verify(network.id());
        assert_eq!(result.err(), Some(EquivocationProofError::DifferentKeys));
    }
    let second = sign(&key, 2);
    let bytes =
        Artifact::EquivocationProof(EquivocationProof { first, second }).to_bytes(network.id());
    assert_eq!(bytes[6], 2);
    let artifact = Artifact::from_bytes(&bytes, network.id()).unwrap();
    assert!(artifact.verify(&network).is_ok());
}

#[test]
#[should_panic(expected = "known issue: a delegation discards the proof")]
fn known_issue_an_equivocation_proof_outlasts_a_delegation() {
    let network = testing::create_network(4, Parameters::default());
    let key = create_writer_key(&network, 2, 1);
    let [first, second] =
        [1, 2].map(|byte| SignedHeader::sign(&key, network.id(), create_header(byte), TIMESTAMP));
    let mut state = AppState::EMPTY;
    state.apply_record(&Record::Equivocation(EquivocationProof { first, second }));
    assert!(state.equivocation.is_some());
    state.apply_record(&Record::Delegation {
        app_id: key.get_app_id(),
        delegation: *create_writer_key(&network, 3, 2).get_delegation().unwrap(),
    });
    assert!(
        state.equivocation.is_some(),
        "known issue: a delegation discards the proof"
    );
}
