//! Unsigned headers, proposals and certificates of one app. The rules verify no signature.
//!
//! A header is named by its path from sequence 0: `"aa"` and `"ab"` both follow `"a"`.

use certda_core::{
    AppId, AppState, Attestation, AttestedHeader, BlobId, BlsSignature, Certificate, Delegation,
    Ed25519PublicKey, Ed25519Signature, Epoch, Intent, IntentKind, Lock, LockKind, Locks, Mark,
    ProposalKind, Record, SignedHeader, SignerBitmap, StateHeader, StateProposal, StateRoot,
    Subject, Timestamp, Verified, WriterRound, WriterSignature, remove_attestations,
};
use std::num::NonZeroU64;

/// Its state root is the start of `path`, for traces.
pub fn create_header(path: &str) -> StateHeader {
    let mut state_root = StateRoot::ZERO;
    let mut header = None;
    for (index, letter) in path.bytes().enumerate() {
        if let Some(byte) = state_root.0.get_mut(index) {
            *byte = letter;
        }
        let blob_id = BlobId([letter; 32]);
        header = Some(StateHeader::new_successor(
            AppId::ZERO,
            header.as_ref(),
            blob_id,
            state_root,
        ));
    }
    header.expect("path is not empty")
}

/// Has the vote of validator 0.
pub fn create_certificate<S>(subject: S) -> Certificate<S> {
    Certificate {
        subject,
        timestamp: Timestamp(0),
        epoch: Epoch::FIRST,
        signers: SignerBitmap(vec![1]),
        signature: BlsSignature::ZERO,
    }
}

pub fn create_head_record(path: &str) -> Record {
    Record::Certificate(create_certificate(Subject::State(create_header(path))))
}

pub fn create_proposal(
    path: &str,
    timestamp: Timestamp,
    is_replacement: bool,
) -> Verified<StateProposal> {
    let header = create_header(path);
    Verified::new_unchecked(StateProposal {
        signed_header: SignedHeader {
            header,
            timestamp,
            signature: Ed25519Signature::ZERO.into(),
        },
        kind: match is_replacement {
            true => ProposalKind::Replacement,
            false => ProposalKind::Ordinary,
        },
    })
}

/// A model's round or timestamp is this times the serial number of its key, plus the value itself.
pub const KEY_STEP: u8 = 32;

pub fn create_signature(round_or_timestamp: u8) -> WriterSignature {
    let serial_number = NonZeroU64::new((round_or_timestamp / KEY_STEP).into());
    WriterSignature {
        value: Ed25519Signature::ZERO,
        delegation: serial_number.map(|serial_number| Delegation {
            serial_number,
            writer_key: Ed25519PublicKey::ZERO,
            signature: Ed25519Signature::ZERO,
        }),
    }
}

pub fn create_round(round: u8) -> WriterRound {
    WriterRound {
        app_id: AppId::ZERO,
        number: (round % KEY_STEP).into(),
        nonce: (0, [0; 16]),
        signature: create_signature(round),
    }
}

pub fn create_mark(round_number: u8, next_sequence: u64, replacement_end: u64) -> Mark {
    Mark {
        round: create_round(round_number),
        next_sequence,
        replacement_end,
        signature: Ed25519Signature::ZERO,
    }
}

/// A confirmed one.
pub fn create_intent(path: &str, round_number: u8, is_replacement: bool) -> Intent {
    Intent {
        round: create_round(round_number),
        header: create_header(path),
        kind: IntentKind::Confirmed {
            timestamp: Timestamp(0),
            is_replacement,
        },
        signature: Ed25519Signature::ZERO,
    }
}

/// As an earlier release has stored it.
pub fn create_fence(timestamp: Timestamp) -> Record {
    let app_id = AppId::ZERO;
    Record::Fence { app_id, timestamp }
}

pub fn create_lock(path: &str, kind: LockKind) -> Lock {
    let proposal = create_proposal(path, Timestamp(0), false).into_inner();
    Lock { proposal, kind }
}

pub fn create_locks(paths: &[&str], kind: LockKind) -> Locks {
    paths.iter().map(|path| create_lock(path, kind)).collect()
}

/// Merges a peer's `answer` as catch-up does. `concurrent_record` is applied while the locks' signatures are verified.
pub fn merge_answer(
    state: &mut AppState,
    answer: &AppState,
    kind: LockKind,
    concurrent_record: Option<&Record>,
) {
    if let Some(head) = answer.head.as_ref().filter(|head| state.is_new_head(head)) {
        state.apply_record(&Record::Certificate(head.clone()));
    }
    let locks = state.list_adoptable_locks(&answer.locks, kind);
    let mut intent_records = state.list_intent_records(&answer.intents);
    intent_records.retain(|record| match record {
        Record::Intent(intent) => kind != LockKind::Restart || intent.is_confirmed(),
        _ => true,
    });
    if let Some(record) = concurrent_record {
        state.apply_record(record);
    }
    for record in locks.into_iter().map(Record::Lock).chain(intent_records) {
        state.apply_record(&record);
    }
}

/// Collects the attested headers of `peer`, as the end of a recovery does. It gives its own votes `attestation`.
pub fn merge_attestations(state: &mut AppState, peer: &AppState, attestation: Attestation) {
    for sequence in Vec::from_iter(state.locks.iter().map(|lock| lock.header().sequence)) {
        let mut headers = peer.attested.get_at_sequence(sequence).to_vec();
        if let Some(proposal) = peer.find_attestable_vote(sequence) {
            remove_attestations(&mut headers, |held| held.voter == attestation.voter);
            headers.push(AttestedHeader {
                proposal: proposal.clone(),
                attestations: vec![attestation],
            });
        }
        headers.retain(|attested| state.locks.may_be_bound(attested.proposal.header()));
        for attested in headers {
            state.apply_record(&Record::AttestedHeader(attested));
        }
    }
}

/// Every set of `peer_count` indexes below `node_count`, without `index`.
pub fn list_peer_sets(
    node_count: usize,
    index: usize,
    peer_count: usize,
) -> impl Iterator<Item = Vec<usize>> {
    (0..1_u32 << node_count)
        .map(move |bits| Vec::from_iter((0..node_count).filter(|peer| bits >> peer & 1 == 1)))
        .filter(move |peers| peers.len() == peer_count && !peers.contains(&index))
}
