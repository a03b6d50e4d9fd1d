//! The two forks of experiments/replacement-votes, with the real store and voting rule. With `n = 4`
//! and a liar, two correct validators complete a quorum. See journal/replacement-review.md.

use crate::fixture::*;
use certda_core::*;
use std::time::Duration;

const DENIED_AT: Timestamp = START;
const INTERVAL: Duration = Duration::from_millis(1);

fn sign_header(block: &Block, timestamp: Timestamp) -> StateProposal {
    StateProposal::from(SignedHeader {
        timestamp,
        ..block.to_signed_header()
    })
}

/// Returns a block at sequence 0, and the proposal of a sibling with denials at `DENIED_AT`.
fn create_siblings(network: &Network) -> (Block, StateProposal) {
    let [original, rival] = [100, 200].map(|size| Block::new(network, 1, None, size, START));
    let mut replacement = sign_header(&rival, DENIED_AT + INTERVAL);
    replacement.kind = ProposalKind::ReplacementV3(Box::new(StoredDenials {
        subject: (rival.header.app_id, 0),
        timestamp: DENIED_AT,
        epoch: Epoch::FIRST,
        signers: rival.signers.clone(),
        signature: BlsSignature::ZERO,
    }));
    (original, replacement)
}

fn request_vote(state: &mut AppState, proposal: &StateProposal) -> Result<(), Refusal> {
    let (timestamp, proposal) = (
        proposal.timestamp(),
        Verified::new_unchecked(proposal.clone()),
    );
    let accepted =
        state.handle_proposal(&proposal, timestamp, START, &Parameters::default(), START)?;
    (accepted.record.iter()).for_each(|record| state.apply_record(record));
    Ok(())
}

/// `holder` has voted for `original`, and the other correct validator has denied and votes for `replacement`.
fn assert_no_second_quorum(
    holder: &mut AppState,
    original: StateProposal,
    replacement: &StateProposal,
) {
    let mut denier = AppState {
        fence: Some(DENIED_AT),
        ..AppState::default()
    };
    assert_eq!(request_vote(&mut denier, replacement), Ok(()));
    let lock = Box::new(original);
    assert_eq!(
        request_vote(holder, replacement),
        Err(Refusal::Locked { lock }),
        "a validator voted for two headers with one predecessor"
    );
}

/// The lock of version 1 is a vote in a hidden certificate that is later than the denials.
#[test]
fn an_earlier_signature_on_an_upgraded_lock_allows_no_vote_for_a_sibling() {
    let (fixture, _) = Fixture::in_memory(None);
    let (block, replacement) = create_siblings(&fixture.network);
    let certified = sign_header(&block, DENIED_AT + INTERVAL).signed_header;
    commit_records(&fixture.open_intact(), &[Record::LockV1(certified)]);
    let mut holder = fixture.open_store().apps[&block.header.app_id].clone();

    let earlier = sign_header(&block, DENIED_AT - INTERVAL);
    assert_eq!(request_vote(&mut holder, &earlier), Ok(()));
    assert_no_second_quorum(&mut holder, earlier, &replacement);
}

/// A denier forgets its fence, and completes a certificate that is no later than the denials.
#[test]
fn a_damaged_fence_allows_no_vote_for_a_sibling() {
    // Offsets from the record's body: its frame header, and its app id.
    for distance in [-20, 5] {
        let (fixture, _) = Fixture::in_memory(None);
        let (block, replacement) = create_siblings(&fixture.network);
        let (app_id, timestamp) = (block.header.app_id, DENIED_AT);
        let fence = Record::Fence { app_id, timestamp };
        let store = fixture.open_intact();
        commit_records(&store, std::slice::from_ref(&fence));
        commit_records(&store, &[block.to_fragment_record()]);
        drop(store);
        fixture.flip_bit(&fence, distance);
        let mut damaged_denier = fixture
            .open_store()
            .apps
            .remove(&app_id)
            .unwrap_or_default();

        let (mut holder, original) = (AppState::default(), sign_header(&block, DENIED_AT));
        assert_eq!(request_vote(&mut damaged_denier, &original), Ok(()));
        assert_eq!(request_vote(&mut holder, &original), Ok(()));
        assert_no_second_quorum(&mut holder, original, &replacement);
    }
}
