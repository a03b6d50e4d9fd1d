//! The work that maintenance leaves to the merges of the index, and to the readers of the summaries.

use crate::fixture::*;
use certda_core::*;
use certda_store::Store;
use std::time::Duration;

const APP_ID: AppId = AppId([1; 32]);

/// A chain with `rate` blocks in each second.
fn create_fast_chain(network: &Network, rate: usize, seconds: usize) -> Vec<Block> {
    let mut chain = create_chain(network, 1, (rate * seconds) as u64, 8);
    for (index, block) in chain.iter_mut().enumerate() {
        block.timestamp = START + Duration::from_millis((index * 1000 / rate) as u64);
    }
    chain
}

#[test]
fn merges_drop_expired_entries_faster_than_the_sweep_and_keep_the_others() {
    let (rate, seconds, retention_seconds) = (400, 60, 6);
    for fixture in Fixture::on_each_medium(Some(Duration::from_secs(retention_seconds as u64))) {
        let chain = create_fast_chain(&fixture.network, rate, seconds);
        let store = fixture.open_intact();
        for (blocks, second) in chain.chunks(rate).zip(1..) {
            commit_records(
                &store,
                &Vec::from_iter(blocks.iter().flat_map(Block::to_records)),
            );
            maintain_at(&store, second);
        }
        drop(store);
        let disk = fixture.open_disk();
        let index = disk.open_index().unwrap();
        for (start, end) in [(b"b", b"c"), (b"d", b"e")] {
            let entry_count = index.scan_range(start, end, usize::MAX).unwrap().len();
            assert!(
                entry_count < 30 * rate,
                "{entry_count} entries from {start:?}"
            );
        }
        drop((index, disk));
        let store = fixture.open_intact();
        for block in &chain[rate * (seconds - retention_seconds)..] {
            assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
            let states = store.read_states(APP_ID, block.header.sequence, 1).unwrap();
            assert_eq!(states, [block.to_certificate()]);
        }
    }
}

#[test]
fn expired_usage_does_not_return_with_a_lower_horizon() {
    let get_blob_count = |store: &Store| read_usage(store, APP_ID).unwrap().blob_count;
    for fixture in Fixture::on_each_medium(Some(Duration::from_secs(32))) {
        let store = fixture.open_intact();
        commit_blocks(&store, &create_chain(&fixture.network, 1, 1, 8));
        assert_eq!(get_blob_count(&store), 1);
        store.flush().unwrap();
        let later = START + Duration::from_secs(100);
        store.record_quorum_time(later);
        store.maintain_storage(later, Duration::ZERO).unwrap();
        assert_eq!(get_blob_count(&store), 0);
        maintain_at(&store, 1);
        assert!(store.get_horizon() < START);
        store.flush().unwrap();
        drop(store);
        assert_eq!(get_blob_count(&fixture.open_intact()), 0);
    }
}

#[test]
fn summaries_that_a_checkpoint_left_stale_are_updated_after_a_crash() {
    let (fixture, disk) = Fixture::in_memory(None);
    let store = fixture.open_intact();
    let chain = create_chain(&fixture.network, 1, 3, 8);
    commit_blocks(&store, &chain);
    for second in 0..=20 {
        // An idle store updates its summaries.
        commit_records(&store, &[chain[0].to_lock_record()]);
        maintain_at(&store, second);
    }
    let has_table = |table| {
        disk.list_index_entries()
            .iter()
            .any(|(key, _)| key[0] == table)
    };
    assert!(has_table(b'c') && !has_table(b'h'));
    drop(store);
    let summaries = fixture.open_intact().read_summaries(Bucket::ROOT).unwrap();
    assert_eq!(
        Vec::from_iter(summaries.iter().map(|child| child.certificate_count)),
        [3]
    );
}
