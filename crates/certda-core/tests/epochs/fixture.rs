use certda_core::testing::*;
use certda_core::*;
use std::sync::Arc;
use std::time::Duration;

pub const NOW: Timestamp = Timestamp(1_800_000_000_000);
pub const DAY: Duration = Duration::from_hours(24);

/// Has 7 validators, so `f` is 2 and `q` is 5.
pub fn create_first_network() -> Arc<Network> {
    create_network_with_retention(7, Some(DAY))
}

/// [`create_replacement`] with the address of every seat, as release 0.3.0 wrote each amendment.
pub fn create_addressed_replacement(network: &Network, replacements: &[(u16, u8)]) -> Amendment {
    let addresses = network.validators().iter().map(|info| info.address.clone());
    Amendment {
        addresses: addresses.collect(),
        ..create_replacement(network, replacements)
    }
}

/// The networks of epochs 0 to 3. Each amendment replaces seats that sign every test certificate.
pub fn create_networks() -> [Arc<Network>; 4] {
    let first = create_first_network();
    let apply_replacement = |network: &Arc<Network>, replacements: &[_]| {
        let amendment = create_addressed_replacement(network, replacements);
        let certified = certify_amendment(network, amendment);
        Arc::new(network.apply_amendments([certified]).unwrap())
    };
    let second = apply_replacement(&first, &[(0, 10)]);
    let third = apply_replacement(&second, &[(1, 11), (2, 12)]);
    let fourth = replace_validators(&third, &[(0, 13)]);
    [first, second, third, fourth]
}

/// The answers of the first seats.
pub fn collect_answers<T>(
    network: &Arc<Network>,
    items: impl IntoIterator<Item = T>,
) -> EpochAnswers<T> {
    let mut answers = EpochAnswers::new(&SharedNetwork::new(network.clone()));
    for (index, item) in (0..).zip(items) {
        answers.insert_answer(ValidatorIndex(index), item).unwrap();
    }
    answers
}

/// The headers of one app from sequence 0. Different `branch` values give rivals.
pub fn create_chain<const LENGTH: usize>(branch: u8) -> [StateHeader; LENGTH] {
    let mut previous = None;
    std::array::from_fn(|_| {
        let blob_id = BlobId([branch; 32]);
        let header =
            StateHeader::new_successor(AppId([3; 32]), previous.as_ref(), blob_id, StateRoot::ZERO);
        *previous.insert(header)
    })
}

pub fn certify_header(network: &Arc<Network>, header: StateHeader) -> Verified<Certificate> {
    certify_statement(network, Subject::State(header), NOW)
}

pub fn prepare_draft(network: &Arc<Network>, draft: &Draft) -> Verified<PreparedAmendment> {
    let certificate = certify_statement(network, draft.create_statement(), draft.attempt);
    let prepared = PreparedAmendment {
        amendment: draft.amendment.clone(),
        certificate: certificate.into_inner(),
    };
    prepared.verify(network).unwrap()
}

pub fn get_error_code(error: &AmendmentError) -> &'static str {
    match error {
        AmendmentError::WrongEpoch { .. } => "wrong_epoch",
        AmendmentError::WrongPreviousHash { .. } => "wrong_previous_hash",
        AmendmentError::Conflict { .. } => "conflict",
        AmendmentError::TooLarge { .. } => "too_large",
        AmendmentError::AddressCount { .. } => "address_count",
        AmendmentError::TooManySeats { .. } => "too_many_seats",
        AmendmentError::InvalidSeats { .. } => "invalid_seats",
        AmendmentError::InvalidKeptGrants => "invalid_kept_grants",
        AmendmentError::FiniteRetention => "finite_retention",
        AmendmentError::ReusedKey { .. } => "reused_key",
        AmendmentError::InvalidKeySignature { .. } => "invalid_key_signature",
        AmendmentError::SmallOrderKey(_) => "small_order_key",
        AmendmentError::InvalidCommittee(_) => "invalid_committee",
        AmendmentError::WrongSigningEpoch { .. } => "wrong_signing_epoch",
        AmendmentError::WrongHash { .. } => "wrong_hash",
        AmendmentError::InvalidCertificate(_) => "invalid_certificate",
    }
}
