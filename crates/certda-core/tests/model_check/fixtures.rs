//! Unsigned headers, proposals and certificates of one app. The rules verify no signature.
//!
//! A header is named by its path from sequence 0: `"aa"` and `"ab"` both follow `"a"`.

use certda_core::{
    AppId, AppState, BlobId, BlsSignature, Certificate, Denial, Ed25519Signature, Lock, LockKind,
    Locks, Record, SignedHeader, SignerBitmap, StateHeader, StateProposal, StateRoot, Subject,
    Timestamp, Verified,
};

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

pub fn create_denial(sequence: u64) -> Denial {
    Denial {
        app_id: AppId::ZERO,
        sequence,
    }
}

/// Has the vote of validator 0.
pub fn create_certificate<S>(subject: S) -> Certificate<S> {
    Certificate {
        subject,
        timestamp: Timestamp(0),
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
    let create_denials = || Box::new(create_certificate(create_denial(header.sequence)));
    Verified::new_unchecked(StateProposal {
        signed_header: SignedHeader {
            header,
            timestamp,
            signature: Ed25519Signature::ZERO,
        },
        denials: is_replacement.then(create_denials),
    })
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
    if let Some(record) = concurrent_record {
        state.apply_record(record);
    }
    for lock in locks {
        state.apply_record(&Record::Lock(lock));
    }
}
