use crate::fixture::*;
use certda_core::testing::*;
use certda_core::*;
use std::sync::Arc;

/// Candidates for the amendment of epoch 2, each with a name and the expected result. `networks` are
/// those of epochs 0 and 1 from [`create_networks`].
pub fn list_candidates(
    [first, network]: [&Arc<Network>; 2],
) -> Vec<(&'static str, CertifiedAmendment, &'static str)> {
    let valid = create_addressed_replacement(network, &[(1, 20)]);
    let edit = |change: &dyn Fn(&mut Amendment)| {
        let mut amendment = valid.clone();
        change(&mut amendment);
        certify_amendment(network, amendment)
    };
    let replace =
        |seats: &[_]| certify_amendment(network, create_addressed_replacement(network, seats));
    let change_admin = |seed: u8, change: &dyn Fn(&mut AdminChange)| {
        let mut admin = AdminChange::sign(&Ed25519SecretKey::from_seed([seed; 32]), network.id());
        change(&mut admin);
        edit(&|amendment| amendment.admin_change = Some(admin.clone()))
    };
    let sign_keys = |keys: ValidatorKeys, network_id| {
        let change = SeatChange::sign(&keys, network_id, ValidatorIndex(1));
        edit(&|amendment| amendment.seat_changes[0] = change.clone())
    };
    let tamper = |change: &dyn Fn(&mut CertifiedAmendment)| {
        let mut certified = certify_amendment(network, valid.clone());
        change(&mut certified);
        certified
    };
    let new_keys = create_validator_keys(20);
    let retired_vote_key = ValidatorKeys {
        vote_key: create_validator_keys(0).vote_key,
        ..new_keys.clone()
    };
    let admin_identity = ValidatorKeys {
        identity_key: create_admin_key(),
        ..new_keys.clone()
    };
    let other_proof = create_validator_keys(21).vote_key.prove_possession();
    let mut retired_signers = certify_amendment(first, valid.clone());
    retired_signers.certificate.epoch = network.epoch();
    let draft = Draft {
        amendment: valid.clone(),
        attempt: Timestamp(2),
    };
    let approvals = prepare_draft(network, &draft).certificate.signature;
    vec![
        ("no_change", replace(&[]), "valid"),
        ("two_seats", replace(&[(1, 20), (6, 21)]), "valid"),
        (
            "address",
            edit(&|next| next.addresses[3] = "host:1".into()),
            "valid",
        ),
        (
            "unlimited_retention",
            edit(&|next| next.retention_ms = None),
            "valid",
        ),
        (
            "admin",
            change_admin(7, &|admin| admin.kept_grant_hashes = vec![[1; 32], [2; 32]]),
            "valid",
        ),
        (
            "known",
            network.committee().amendment().unwrap().clone(),
            "valid",
        ),
        (
            "rival_of_known",
            certify_amendment(first, create_addressed_replacement(first, &[])),
            "conflict",
        ),
        (
            "epoch_0",
            edit(&|next| next.epoch = Epoch::FIRST),
            "conflict",
        ),
        (
            "skipped_epoch",
            edit(&|next| next.epoch = Epoch(3)),
            "wrong_epoch",
        ),
        (
            "other_history",
            edit(&|next| next.previous_hash.0 = network.id().0),
            "wrong_previous_hash",
        ),
        (
            "missing_address",
            edit(&|next| next.addresses.truncate(6)),
            "address_count",
        ),
        (
            "invalid_address",
            edit(&|next| next.addresses[0] = "host".into()),
            "invalid_committee",
        ),
        (
            "duplicate_address",
            edit(&|next| next.addresses[0] = next.addresses[1].clone()),
            "invalid_committee",
        ),
        (
            "zero_retention",
            edit(&|next| next.retention_ms = Some(0)),
            "invalid_committee",
        ),
        (
            "three_seats",
            replace(&[(1, 20), (2, 21), (3, 22)]),
            "too_many_seats",
        ),
        (
            "descending_seats",
            replace(&[(2, 20), (1, 21)]),
            "invalid_seats",
        ),
        (
            "repeated_seat",
            replace(&[(1, 20), (1, 21)]),
            "invalid_seats",
        ),
        ("unknown_seat", replace(&[(7, 20)]), "invalid_seats"),
        (
            "keys_of_another_seat",
            replace(&[(1, 2)]),
            "invalid_committee",
        ),
        (
            "one_key_in_two_seats",
            replace(&[(1, 20), (2, 20)]),
            "invalid_committee",
        ),
        ("unchanged_keys", replace(&[(0, 10)]), "reused_key"),
        ("retired_keys", replace(&[(1, 0)]), "reused_key"),
        (
            "retired_vote_key",
            sign_keys(retired_vote_key, network.id()),
            "reused_key",
        ),
        (
            "admin_key_as_identity",
            sign_keys(admin_identity, network.id()),
            "reused_key",
        ),
        ("unchanged_admin", change_admin(255, &|_| {}), "reused_key"),
        (
            "keys_for_another_network",
            sign_keys(new_keys, NetworkId::ZERO),
            "invalid_key_signature",
        ),
        (
            "keys_for_another_seat",
            edit(&|next| next.seat_changes[0].seat.0 = 2),
            "invalid_key_signature",
        ),
        (
            "unsigned_admin",
            change_admin(7, &|admin| admin.signature.0[0] ^= 1),
            "invalid_key_signature",
        ),
        (
            "wrong_proof_of_possession",
            edit(&|next| next.seat_changes[0].proof_of_possession = other_proof),
            "invalid_committee",
        ),
        (
            "small_order_identity",
            edit(&|next| next.seat_changes[0].identity_key = Ed25519PublicKey::ZERO),
            "small_order_key",
        ),
        (
            "small_order_admin",
            change_admin(7, &|admin| admin.admin_key = Ed25519PublicKey::ZERO),
            "small_order_key",
        ),
        (
            "repeated_kept_grant",
            change_admin(7, &|admin| admin.kept_grant_hashes = vec![[1; 32]; 2]),
            "invalid_kept_grants",
        ),
        (
            "signed_in_epoch_0",
            certify_amendment(first, valid.clone()),
            "wrong_signing_epoch",
        ),
        (
            "signed_by_retired_keys",
            retired_signers,
            "invalid_certificate",
        ),
        (
            "altered_after_signing",
            tamper(&|certified| certified.amendment.retention_ms = None),
            "wrong_hash",
        ),
        (
            "other_attempt",
            tamper(&|certified| certified.certificate.subject.attempt.0 += 1),
            "invalid_certificate",
        ),
        (
            "approvals_as_commits",
            tamper(&|certified| certified.certificate.signature = approvals),
            "invalid_certificate",
        ),
        (
            "below_quorum",
            tamper(&|certified| certified.certificate.signers.0[0] ^= 1),
            "invalid_certificate",
        ),
        (
            "one_address",
            edit(&|next| next.addresses[1..].fill(String::new())),
            "valid",
        ),
    ]
}

fn check_candidate(network: &Network, amendment: &Amendment) -> Result<(), &'static str> {
    (network.check_amendment(amendment)).map_err(|error| get_error_code(&error))
}

#[test]
fn a_finite_retention_does_not_follow_an_unlimited_one() {
    let network = create_network_with_retention(4, None);
    let mut amendment = network.create_amendment().unwrap();
    assert_eq!(check_candidate(&network, &amendment), Ok(()));
    amendment.retention_ms = Some(1000);
    assert_eq!(
        check_candidate(&network, &amendment),
        Err("finite_retention")
    );
}

#[test]
fn the_keys_of_every_earlier_amendment_stay_used() {
    let [.., network] = create_networks();
    let amendment = create_replacement(&network, &[(5, 10)]);
    assert_eq!(check_candidate(&network, &amendment), Err("reused_key"));
}

#[test]
fn the_sizes_of_an_amendment_are_limited() {
    let network = create_first_network();
    let keep_grants = |count: usize| {
        let mut change = AdminChange::sign(&Ed25519SecretKey::from_seed([7; 32]), network.id());
        change.kept_grant_hashes = (0..count)
            .map(|index| hash_with_domain("grant", &(index as u64)))
            .collect();
        change.kept_grant_hashes.sort_unstable();
        Amendment {
            admin_change: Some(change),
            ..network.create_amendment().unwrap()
        }
    };
    let mut largest = keep_grants(MAX_KEPT_GRANT_COUNT);
    assert_eq!(check_candidate(&network, &largest), Ok(()));
    assert_eq!(decode(&encode(&largest)).as_ref(), Ok(&largest));
    let excessive = keep_grants(MAX_KEPT_GRANT_COUNT + 1);
    assert_eq!(
        check_candidate(&network, &excessive),
        Err("invalid_kept_grants")
    );

    let certified = certify_amendment(&network, largest.clone());
    let amended = Arc::new(network.apply_amendments([certified]).unwrap());
    let amended = replace_validators(&replace_validators(&amended, &[]), &[]);
    let lengths = [0, 1, 3, 9].map(|epoch| amended.create_amendment_page(Epoch(epoch)).len());
    assert_eq!(lengths, [1, 2, 0, 0]);

    // A port may have any number of leading zeros.
    largest.addresses[0] = format!("host:{}1", "0".repeat(MAX_AMENDMENT_BYTES));
    assert_eq!(check_candidate(&network, &largest), Err("too_large"));
}
