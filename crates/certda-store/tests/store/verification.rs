//! The index is compared with the log: by scrub passes, after restores, and after read errors.

use crate::fixture::*;
use certda_core::*;
use certda_store::{MemoryDisk, Store};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

const BLOCK_BYTES: usize = 9000;

/// Does what a validator does before it reports `ready`.
fn check_index(store: &Store) {
    while store.get_statistics().has_unchecked_entries {
        store.verify_segments(20_000).unwrap();
        maintain_at(store, 0);
    }
}

fn assert_missing(store: &Store, expected: &[Block]) {
    assert_eq!(
        BTreeSet::from_iter(list_missing_ids(store)),
        BTreeSet::from_iter(expected.iter().map(|block| block.header.blob_id))
    );
}

fn assert_whole(store: &Store, chain: &[Block]) {
    store.flush().unwrap();
    assert_missing(store, &[]);
    assert_eq!(
        list_keys(store),
        Vec::from_iter(chain.iter().map(Block::to_key))
    );
    let states = store.read_states(chain[0].header.app_id, 0, u16::MAX);
    assert_eq!(
        states,
        Ok(chain.iter().map(Block::to_certificate).collect())
    );
    for block in chain {
        assert_eq!(read_fragment(store, block).as_ref(), Some(&block.fragment));
    }
}

/// A checkpointed store with about 25 blocks in each segment.
fn create_store(block_count: u64) -> (Fixture, MemoryDisk, Store, Vec<Block>) {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, block_count, BLOCK_BYTES);
    let store = fixture.open_intact();
    for block in chain.chunks(1) {
        commit_blocks(&store, block);
        maintain_at(&store, 0);
    }
    store.mark_restored(|| true).unwrap();
    (fixture, disk, store, chain)
}

/// Keeps the file's length, as in a copy of a preallocated segment.
fn zero_fragment(fixture: &Fixture, block: &Block) {
    let record = block.to_fragment_record();
    let (name, offset) = fixture.find_record(&record);
    fixture.edit_file(&name, |bytes| {
        bytes[offset - 29..offset + encode(&record).len()].fill(0)
    });
}

#[test]
fn a_scrub_pass_ends_although_the_log_grows_faster_and_the_store_restarts() {
    for is_restarted in [false, true] {
        let (fixture, _, mut store, _) = create_store(10);
        let other_chain = create_chain(&fixture.network, 2, 60, BLOCK_BYTES);
        let mut step_count = 0;
        for blocks in other_chain.chunks(2) {
            step_count += 1;
            // Each step ends with a fragment, and the last with the records after it.
            if store.scrub_segments(2000).unwrap() {
                break;
            }
            commit_blocks(&store, blocks);
            store.flush().unwrap();
            if is_restarted {
                drop(store);
                store = fixture.open_intact();
            }
        }
        assert_eq!(step_count, 11);
    }
}

#[test]
fn the_scrub_of_an_idle_store_advances_across_crashes() {
    let (fixture, _, store, _) = create_store(100);
    drop(store);
    let results = [(); 3].map(|()| {
        let store = fixture.open_intact();
        let has_ended = store.scrub_segments(200_000).unwrap();
        maintain_at(&store, 11);
        has_ended
    });
    assert_eq!(results, [false, false, true]);
}

#[test]
fn every_segment_is_verified_after_a_restore_and_a_restart_does_not_end_that() {
    for is_declared in [false, true] {
        let (fixture, disk, store, chain) = create_store(100);
        drop(store);
        let lost = [3, 40, 99].map(|index| chain[index].clone());
        lost.iter().for_each(|block| zero_fragment(&fixture, block));
        if !is_declared {
            disk.restore_copy(&disk.take_snapshot());
        }
        let store = fixture.open_store().store;
        if is_declared {
            store.mark_lock_loss("operator request").unwrap();
        }
        assert_eq!(store.verify_segments(20_000), Ok(false));
        store.clear_lock_loss(START).unwrap();
        drop(store);
        let store = fixture.open_intact();
        check_index(&store);
        assert_missing(&store, &lost);
        store.flush().unwrap();
        drop(store);
        assert!(!fixture.open_intact().get_statistics().has_unchecked_entries);
    }
}

#[test]
fn every_start_verifies_the_last_segment() {
    let (fixture, _, store, chain) = create_store(10);
    drop(store);
    zero_fragment(&fixture, &chain[9]);
    let store = fixture.open_intact();
    check_index(&store);
    assert_missing(&store, &chain[9..]);
}

#[test]
fn damage_starts_the_verification_of_its_segment() {
    let (fixture, _, store, chain) = create_store(10);
    chain[2..5]
        .iter()
        .for_each(|block| zero_fragment(&fixture, block));
    assert_eq!(read_fragment(&store, &chain[3]), None);
    check_index(&store);
    assert_missing(&store, &chain[2..5]);
}

#[test]
fn entries_are_unchecked_until_the_sweep_after_damage_has_ended() {
    let (fixture, _, store, chain) = create_store(10);
    zero_fragment(&fixture, &chain[9]);
    assert_eq!(store.scrub_segments(u64::MAX), Ok(true));
    assert_eq!(store.verify_segments(u64::MAX), Ok(true));
    assert_missing(&store, &[]);
    assert!(store.get_statistics().has_unchecked_entries);
    maintain_at(&store, 0);
    assert_missing(&store, &chain[9..]);
    assert!(!store.get_statistics().has_unchecked_entries);
}

#[test]
fn records_that_are_committed_to_a_lost_segment_after_the_sweep_are_missing() {
    let (fixture, disk, store, _) = create_store(30);
    let chain = create_chain(&fixture.network, 1, 31, BLOCK_BYTES);
    let name = fixture.list_segments().pop().unwrap();
    let is_lost = |block: &Block| fixture.find_record(&block.to_fragment_record()).0 == name;
    let kept_count = chain.iter().position(is_lost).unwrap();
    fixture.remove_file(&name);
    // The lack of space stops the maintenance between its sweep and the next segment.
    store.append(&chain[30].to_records()).unwrap();
    disk.set_capacity(Some(0));
    assert!(store.maintain_storage(START, Default::default()).is_err());
    disk.set_capacity(None);
    store.commit().unwrap();
    maintain_at(&store, 0);
    assert_missing(&store, &chain[kept_count..]);
    assert_eq!(list_keys(&store).len(), kept_count);
}

#[test]
fn an_outage_of_all_reads_discards_nothing() {
    let (_, disk, store, chain) = create_store(30);
    disk.fail_file_reads("segment-", 0..u64::MAX);
    for _ in 0..3 {
        assert!(store.read_fragment(chain[29].header.blob_id).is_err());
        assert!(store.read_certificate(&chain[1].to_key()).is_err());
        assert!(store.scrub_segments(u64::MAX).is_err());
        assert!(store.verify_segments(u64::MAX).is_err());
        maintain_at(&store, 0);
    }
    assert_missing(&store, &[]);
    let statistics = store.get_statistics();
    assert!(statistics.has_unchecked_entries && !statistics.is_restored);
    assert_eq!((statistics.damage_count, statistics.segment_count), (2, 3));
    disk.fail_file_reads("", 0..0);
    assert_whole(&store, &chain);
    check_index(&store);
    assert_eq!(store.get_statistics().damage_count, 2);
}

#[test]
fn a_read_error_fails_the_start_and_is_no_loss() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 10, BLOCK_BYTES);
    commit_blocks(&fixture.open_intact(), &chain);
    for (name_prefix, range) in [("format", 0..4096), ("segment-", 8192..u64::MAX)] {
        disk.fail_file_reads(name_prefix, range);
        assert!(Store::open(fixture.open_disk(), fixture.network.clone(), VALIDATOR).is_err());
    }
    disk.fail_file_reads("", 0..0);
    assert_whole(&fixture.open_intact(), &chain);
}

#[test]
fn the_records_of_a_bad_block_are_missing_until_it_is_readable_again() {
    // The first block also holds the segment's header.
    for (range, lost_range) in [(0..4096, 0..1), (8192..12_288, 1..3)] {
        let (fixture, disk, store, chain) = create_store(10);
        let lost = &chain[lost_range];
        disk.fail_file_reads("segment-0000000001", range);
        assert!(store.read_fragment(lost[0].header.blob_id).is_err());
        check_index(&store);
        let damage_count = store.get_statistics().damage_count;
        assert_eq!(store.recheck_damage(u64::MAX), Ok(true));
        assert_eq!(read_fragment(&store, &lost[0]), None);
        assert_eq!(store.get_statistics().damage_count, damage_count);
        assert_missing(&store, lost);

        drop(store);
        disk.fail_file_reads("", 0..0);
        let store = fixture.open_intact();
        while !store.recheck_damage(1).unwrap() {}
        assert_whole(&store, &chain);
        drop(store);
        assert_whole(&fixture.open_intact(), &chain);
    }
}

#[test]
fn a_repaired_copy_is_preferred_to_a_record_that_is_readable_again() {
    let (_, disk, store, chain) = create_store(10);
    let set_bad_range = |range| disk.fail_file_reads("segment-0000000001", range);
    set_bad_range(8192..12_288);
    assert_eq!(store.scrub_segments(u64::MAX), Ok(true));
    check_index(&store);
    commit_blocks(&store, &chain[1..3]);
    set_bad_range(0..0);
    assert_eq!(store.recheck_damage(u64::MAX), Ok(true));
    set_bad_range(8192..12_288);
    assert_whole(&store, &chain);
}

#[test]
fn a_segment_that_returns_is_reinstated() {
    let (fixture, disk, store, chain) = create_store(10);
    let name = &fixture.list_segments()[0];
    let bytes = fixture.read_file(name);
    fixture.remove_file(name);
    maintain_at(&store, 0);
    assert_missing(&store, &chain);
    disk.set_file_content(name, bytes);
    assert_eq!(store.recheck_damage(u64::MAX), Ok(true));
    assert_whole(&store, &chain);
    fixture.remove_file(name);
    (0..2).for_each(|_| maintain_at(&store, 0));
    assert_missing(&store, &chain);
}

fn find_largest_table(path: &Path) -> PathBuf {
    let tables = std::fs::read_dir(path.join("index/tables")).unwrap();
    (tables.map(|entry| entry.unwrap().path()))
        .max_by_key(|path| path.metadata().unwrap().len())
        .unwrap()
}

#[test]
fn the_scrub_finds_a_flipped_bit_in_an_index_table() {
    let (fixture, path) = Fixture::in_directory(create_network_with_retention(4, None));
    let store = fixture.open_intact();
    commit_blocks(&store, &create_chain(&fixture.network, 1, 50, 100));
    store.flush().unwrap();
    let scrub_repeatedly = || (0..100).try_for_each(|_| store.scrub_segments(8000).map(drop));
    assert_eq!(scrub_repeatedly(), Ok(()));
    let table_path = find_largest_table(&path);
    let mut bytes = std::fs::read(&table_path).unwrap();
    bytes[2000] ^= 1;
    std::fs::write(table_path, bytes).unwrap();
    assert!(scrub_repeatedly().is_err());
    let problem = store.get_statistics().write_error.unwrap().to_string();
    assert!(problem.contains("fails its checksum"), "{problem}");
}

#[test]
fn entries_are_unchecked_while_an_index_table_is_unreadable() {
    let (fixture, path) = Fixture::in_directory(create_network_with_retention(4, None));
    let store = fixture.open_intact();
    let chain = create_chain(&fixture.network, 1, 50, 100);
    commit_blocks(&store, &chain);
    store.mark_restored(|| true).unwrap();
    let (table_path, moved_path) = (find_largest_table(&path), path.with_file_name("table"));
    // A directory can be opened, and fails every read.
    std::fs::rename(&table_path, &moved_path).unwrap();
    std::fs::create_dir(&table_path).unwrap();
    for _ in 0..3 {
        assert!(store.scrub_segments(u64::MAX).is_err());
        let statistics = store.get_statistics();
        assert!(statistics.has_unchecked_entries && !statistics.is_restored);
        assert_eq!((statistics.damage_count, statistics.write_error), (1, None));
    }
    std::fs::remove_dir(&table_path).unwrap();
    std::fs::rename(&moved_path, &table_path).unwrap();
    assert_eq!(store.scrub_segments(u64::MAX), Ok(true));
    assert!(!store.get_statistics().has_unchecked_entries);
    drop(store);
    assert_whole(&fixture.open_intact(), &chain);
}
