//! A power loss during a commit can keep a vote's record and drop its fragment.

use crate::fixture::*;
use certda_core::*;

#[test]
fn a_vote_in_a_torn_group_promises_no_fragment_that_was_dropped() {
    let mut disowned_count = 0;
    for seed in 0..400 {
        let (fixture, disk) = Fixture::in_memory(None);
        let blocks = create_chain(&fixture.network, 1, 2, 3000);
        let store = fixture.open_intact();
        let records = [
            blocks[0].to_fragment_record(),
            blocks[0].to_lock_record(),
            blocks[1].to_fragment_record(),
            blocks[1].to_blob_vote(Authorization::Blob(Ed25519Signature::ZERO.into())),
        ];
        store.append(&records).unwrap();
        disk.fail_writes_after(Some(seed % 4));
        drop((store.commit(), store));
        disk.crash(seed);
        // The second start reads the checkpoint.
        for _ in 0..2 {
            let opened = fixture.open_store();
            let state = (opened.apps.get(&blocks[0].header.app_id)).unwrap_or(&EMPTY_STATE);
            let has_fragment = |block| read_fragment(&opened.store, block).is_some();
            for lock in state.locks.iter() {
                assert!(lock.is_binding());
                assert_eq!(
                    lock.kind == LockKind::Own,
                    has_fragment(&blocks[0]),
                    "seed {seed}"
                );
                disowned_count += usize::from(lock.kind != LockKind::Own);
            }
            let has_blob_vote = !state.unresolved.blobs.is_empty();
            assert!(!has_blob_vote || has_fragment(&blocks[1]), "seed {seed}");
        }
    }
    assert!(disowned_count > 0);
}

static EMPTY_STATE: AppState = AppState::EMPTY;

/// A vote on a certified proof of an invalid encoding has no fragment (S12), and a hidden certificate may hold it.
#[test]
fn a_torn_repetition_of_a_synced_vote_does_not_weaken_its_lock() {
    let mut torn_count = 0;
    for seed in 0..400 {
        let (fixture, disk) = Fixture::in_memory(None);
        let blocks = create_chain(&fixture.network, 1, 2, 3000);
        let create_lock = |delay_ms| {
            let mut signed_header = blocks[0].to_signed_header();
            signed_header.timestamp.0 += delay_ms;
            let (proposal, kind) = (signed_header.into(), LockKind::Own);
            Lock { proposal, kind }
        };
        let store = fixture.open_intact();
        commit_records(&store, &[Record::Lock(create_lock(0))]);
        let records = [blocks[1].to_fragment_record(), Record::Lock(create_lock(1))];
        store.append(&records).unwrap();
        disk.fail_writes_after(Some(seed % 4));
        drop((store.commit(), store));
        disk.crash(seed);
        let opened = fixture.open_store();
        let lock = &opened.apps[&blocks[0].header.app_id].locks[0];
        assert_eq!(lock.kind, LockKind::Own, "seed {seed}");
        let is_torn = read_fragment(&opened.store, &blocks[1]).is_none();
        torn_count += usize::from(is_torn && *lock == create_lock(1));
    }
    assert!(torn_count > 0);
}
