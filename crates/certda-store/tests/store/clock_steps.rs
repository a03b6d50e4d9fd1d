//! Expiry after the clocks of a quorum were ahead, and have been corrected (S13).

use crate::fixture::*;
use certda_core::*;
use certda_store::Store;
use std::time::Duration;

const RETENTION: Duration = Duration::from_secs(60);
const TOMORROW: Timestamp = Timestamp(START.0 + 86_400_000);

fn commit_future_block(fixture: &Fixture, store: &Store) -> Block {
    let block = Block::new(&fixture.network, 2, None, 100, TOMORROW);
    commit_records(store, &block.to_records());
    block
}

#[test]
fn a_horizon_in_the_future_follows_the_corrected_clock() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let store = fixture.open_intact();
    let future = commit_future_block(&fixture, &store);
    store.maintain_storage(TOMORROW, Duration::ZERO).unwrap();
    store.flush().unwrap();
    drop(store);

    let store = fixture.open_intact();
    maintain_at(&store, 0);
    let block = Block::new(&fixture.network, 1, None, 100, START);
    commit_records(&store, &block.to_records());
    (1..=60).for_each(|second| maintain_at(&store, second));
    assert_eq!(read_fragment(&store, &block), Some(block.fragment.clone()));
    assert_eq!(list_keys(&store), [block.to_key(), future.to_key()]);
    (61..=100).for_each(|second| maintain_at(&store, second));
    assert_eq!(read_fragment(&store, &block), None);
    assert_eq!(list_keys(&store), [future.to_key()]);
}

#[test]
fn a_stored_horizon_deletes_nothing_before_it_is_compared_with_the_clock() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let store = fixture.open_intact();
    commit_future_block(&fixture, &store);
    store.maintain_storage(TOMORROW, Duration::ZERO).unwrap();
    store.flush().unwrap();
    drop(store);
    let block = Block::new(&fixture.network, 1, None, 100, START);
    commit_records(&fixture.open_intact(), &block.to_records());

    let store = fixture.open_intact();
    store.flush().unwrap();
    maintain_at(&store, 0);
    // The certificate was stored below the horizon. Without its key, no peer would repair the blob.
    assert!(store.scrub_segments(u64::MAX).unwrap());
    (store.reinstate_certificates(&store.take_early_expired())).unwrap();
    assert!(store.contains_certificate(&block.to_key()).unwrap());
    (1..=60).for_each(|second| maintain_at(&store, second));
    assert_eq!(read_fragment(&store, &block), Some(block.fragment));
}

#[test]
fn a_certificate_ahead_of_the_clock_does_not_support_a_later_jump() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let block = Block::new(&fixture.network, 1, None, 100, START);
    commit_records(&fixture.open_intact(), &block.to_records());
    let store = fixture.open_intact();
    commit_future_block(&fixture, &store);
    maintain_at(&store, 0);
    for elapsed in (1..=30).map(Duration::from_secs) {
        store.maintain_storage(TOMORROW + elapsed, elapsed).unwrap();
    }
    assert_eq!(read_fragment(&store, &block), Some(block.fragment));
}

#[test]
fn a_blob_that_expired_early_is_missing_only_once_its_certificate_returns() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    // More than the calls below sweep before the correction.
    let blocks = Vec::from_iter((1..=2000).map(|length| {
        Block::new(
            &fixture.network,
            1,
            None,
            8 * length,
            START + Duration::from_millis(length as u64),
        )
    }));
    commit_blocks(&fixture.open_intact(), &blocks);
    let store = fixture.open_intact();
    commit_future_block(&fixture, &store);
    store.maintain_storage(TOMORROW, Duration::ZERO).unwrap();
    store.flush().unwrap();
    assert_eq!(read_fragment(&store, &blocks[0]), None);

    (1..=40).for_each(|second| maintain_at(&store, second));
    assert_eq!(list_missing_ids(&store), []);
    commit_records(&store, &[Record::Certificate(blocks[0].to_certificate())]);
    assert_eq!(list_missing_ids(&store), [blocks[0].header.blob_id]);
}
