//! A full disk, a full backlog, and the bytes that a block takes (T8).

mod space_classes;

use crate::fixture::*;
use certda_core::*;
use certda_store::{Disk, MemoryDisk, Store, StoreError};
use std::time::Duration;

/// Commits blocks until the disk is full, and returns how many fit.
fn fill_disk(store: &Store, chain: &[Block]) -> usize {
    let is_refused = |block: &Block| {
        store.maintain_storage(START, Duration::ZERO).unwrap();
        let result = store.append(&block.to_records());
        store.commit().unwrap();
        result.is_err_and(|error| error == StoreError::DiskFull)
    };
    chain.iter().position(is_refused).unwrap()
}

#[test]
fn a_full_disk_refuses_appends_serves_reads_opens_and_resumes() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 120, 20_000);
    disk.set_capacity(Some(1 << 20));
    let store = fixture.open_intact();
    let count = fill_disk(&store, &chain);
    assert!(count > 80);
    assert_eq!(
        store.get_statistics().write_error,
        Some(StoreError::DiskFull)
    );
    assert!(disk.get_space().unwrap().free_bytes > 32 << 10);
    drop(store);

    disk.set_capacity(Some(0));
    let store = fixture.open_intact();
    assert!(
        chain[..count]
            .iter()
            .all(|block| read_fragment(&store, block).is_some())
    );
    assert_eq!(
        store.maintain_storage(START, Duration::ZERO),
        Err(StoreError::DiskFull)
    );
    assert_eq!(
        store.append(&chain[count].to_records()),
        Err(StoreError::DiskFull)
    );
    disk.set_capacity(None);
    store.maintain_storage(START, Duration::ZERO).unwrap();
    assert_eq!(store.get_statistics().write_error, None);
    commit_blocks(&store, &chain[count..]);
    drop(store);
    assert_eq!(list_keys(&fixture.open_intact()).len(), chain.len());
}

#[test]
fn a_full_disk_does_not_resume_on_preallocated_blocks() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 11, 20_000);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..10]);
    store.maintain_storage(START, Duration::ZERO).unwrap();
    disk.set_capacity(Some(0));
    assert_eq!(store.flush(), Err(StoreError::DiskFull));
    store.maintain_storage(START, Duration::ZERO).unwrap();
    let result = store.append(&chain[10].to_records());
    assert_eq!(result, Err(StoreError::DiskFull));
    disk.set_capacity(None);
    store.maintain_storage(START, Duration::ZERO).unwrap();
    commit_blocks(&store, &chain[10..]);
}

#[test]
fn records_stay_buffered_when_the_disk_fills_under_a_commit() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 1, 20_000);
    let store = fixture.open_intact();
    let position = store.append(&chain[0].to_records()).unwrap();
    disk.set_capacity(Some(0));
    assert_eq!(store.commit(), Err(StoreError::DiskFull));
    disk.set_capacity(None);
    assert_eq!(store.commit(), Ok(position));
    drop(store);
    disk.crash(0);
    assert!(read_fragment(&fixture.open_intact(), &chain[0]).is_some());
}

#[test]
fn expiry_frees_a_disk_with_no_room_for_a_checkpoint() {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
    let chain = create_chain(&fixture.network, 1, 120, 20_000);
    disk.set_capacity(Some(1 << 20));
    let store = fixture.open_intact();
    let count = fill_disk(&store, &chain);
    disk.set_capacity(Some(900 << 10));
    for second in 0..200 {
        let elapsed = Duration::from_secs(second);
        let _ = store.maintain_storage(START + elapsed, elapsed);
    }
    commit_blocks(&store, &chain[count..][..1]);
    drop(store);
    fixture.open_intact();
}

#[test]
fn a_power_loss_after_expiry_without_a_checkpoint_is_no_lock_loss() {
    for crash_seed in 0..8 {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
        let chain = create_chain(&fixture.network, 1, 120, 20_000);
        disk.set_capacity(Some(1 << 20));
        let store = fixture.open_intact();
        let count = fill_disk(&store, &chain);
        let segment_count = fixture.list_segments().len();
        let maintain_past_retention = |store: &Store| {
            for second in 0..200 {
                let elapsed = Duration::from_secs(second);
                let _ = store.maintain_storage(START + elapsed, elapsed);
            }
        };
        disk.set_capacity(Some(0));
        maintain_past_retention(&store);
        assert!(fixture.list_segments().len() < segment_count / 2);
        let tombstone = disk.get_file_content("expired-0000000001.log");
        assert_eq!(tombstone, Some(Vec::new()));
        drop(store);
        disk.crash(crash_seed);

        // The second start also finds the disk full.
        drop(fixture.open_intact());
        disk.set_capacity(None);
        let opened = fixture.open_store();
        assert_eq!(opened.lock_loss, None);
        let header = chain[count - 1].header;
        assert_eq!(
            opened.apps[&header.app_id].next_sequence(),
            header.sequence + 1
        );
        maintain_past_retention(&opened.store);
        assert_eq!(list_missing_ids(&opened.store), []);
        let names = disk.list_files().unwrap();
        assert!(!names.iter().any(|name| name.starts_with("expired-")));
        drop(opened);
        fixture.open_intact();
    }
}

#[test]
fn the_backlog_is_bounded_until_a_commit_and_a_checkpoint() {
    let (fixture, _) = Fixture::in_memory(None);
    let block = Block::new(&fixture.network, 1, None, 2 << 20, START);
    let store = fixture.open_intact();
    let count_appends = |record: Record| {
        let records = [record];
        (0..)
            .take_while(|_| store.append(&records) != Err(StoreError::BacklogFull))
            .count()
    };
    assert_eq!(count_appends(block.to_fragment_record()), 160);
    store.commit().unwrap();
    assert_eq!(count_appends(block.to_lock_record()), 60_000);
    // One commit takes at most 60,000 records, and 240,000 may wait for a checkpoint.
    for expected_count in [60_000, 60_000, 60_000 - 160] {
        store.commit().unwrap();
        assert_eq!(count_appends(block.to_lock_record()), expected_count);
    }
    store.commit().unwrap();
    assert_eq!(count_appends(block.to_lock_record()), 0);
    assert!(store.get_statistics().blocking_checkpoint.is_some());
    store.maintain_storage(START, Duration::ZERO).unwrap();
    assert_eq!(store.get_statistics().blocking_checkpoint, None);
    store.append(&block.to_records()).unwrap();
}

#[test]
fn a_nominal_block_takes_at_most_16_500_bytes() {
    let (fixture, _) = Fixture::in_directory(create_network_with_retention(100, None));
    let store = fixture.open_intact();
    let mut block = Block::new(&fixture.network, 1, None, 512 << 10, START);
    assert_eq!(block.fragment.data.len(), 15_424);
    let block_count = 1000;
    for sequence in 0..block_count {
        block.fragment.header.merkle_root = MerkleHash(hash_with_domain("test", &sequence));
        block.header.blob_id = fixture
            .network
            .codec()
            .compute_blob_id(&block.fragment.header);
        (block.header.sequence, block.timestamp) = (sequence, Timestamp(START.0 + 3 * sequence));
        store.append(&block.to_records()).unwrap();
    }
    store.flush().unwrap();
    let bytes_per_block = store.get_statistics().stored_bytes / block_count;
    assert!(
        (16_200..=16_500).contains(&bytes_per_block),
        "{bytes_per_block}"
    );
}

#[test]
fn no_bytes_are_writable_after_other_files_fill_the_disk() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 1, 20_000);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    assert!(store.get_statistics().writable_bytes > 0);

    disk.set_capacity(Some(0));
    assert_eq!(
        store.maintain_storage(START, Duration::from_secs(3600)),
        Err(StoreError::DiskFull)
    );
    assert_eq!(store.get_statistics().writable_bytes, 0);
}

#[test]
fn expiry_frees_a_disk_that_had_no_room_for_a_checkpoint_at_the_start() {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
    let chain = create_chain(&fixture.network, 1, 120, 20_000);
    disk.set_capacity(Some(1 << 20));
    let count = fill_disk(&fixture.open_intact(), &chain);
    disk.set_capacity(Some(900 << 10));
    let store = fixture.open_intact();
    for second in 0..200 {
        let elapsed = Duration::from_secs(second);
        let _ = store.maintain_storage(START + elapsed, elapsed);
    }
    commit_blocks(&store, &chain[count..][..1]);
    drop(store);
    fixture.open_intact();
}

/// Makes the used bytes the capacity, plus `free_bytes`.
fn limit_free_space(disk: &MemoryDisk, free_bytes: u64) {
    disk.set_capacity(None);
    let space = disk.get_space().unwrap();
    disk.set_capacity(Some(space.total_bytes - space.free_bytes + free_bytes));
}

/// Runs maintenance, which may fail, up to the call that deletes the oldest segment.
fn maintain_until_expiry(fixture: &Fixture, store: &Store) {
    let oldest_name = fixture.list_segments().remove(0);
    let has_expired = (0..200).map(Duration::from_secs).any(|elapsed| {
        let _ = store.maintain_storage(START + elapsed, elapsed);
        !fixture.list_segments().contains(&oldest_name)
    });
    assert!(has_expired);
}

#[test]
fn expiry_frees_a_full_disk_with_lost_locks_and_keeps_the_sign() {
    for crash_seed in 0..8 {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
        let chain = create_chain(&fixture.network, 1, 120, 20_000);
        disk.set_capacity(Some(1 << 20));
        fill_disk(&fixture.open_intact(), &chain);
        fixture.edit_file(&fixture.list_segments()[0], |bytes| bytes.truncate(8192));
        disk.set_capacity(Some(0));
        let opened = fixture.open_store();
        assert!(opened.lock_loss.is_some());
        maintain_until_expiry(&fixture, &opened.store);
        drop(opened);
        disk.crash(crash_seed);

        disk.set_capacity(None);
        let opened = fixture.open_store();
        assert!(opened.lock_loss.is_some());
        opened.store.clear_lock_loss(START).unwrap();
        drop(opened);
        fixture.open_intact();
    }
}

#[test]
fn a_lock_loss_is_recorded_on_a_full_disk() {
    for crash_seed in 0..8 {
        let (fixture, disk) = Fixture::in_memory(None);
        let store = fixture.open_intact();
        disk.set_capacity(Some(0));
        store.mark_lock_loss("operator request").unwrap();
        drop(store);
        disk.crash(crash_seed);
        assert!(fixture.open_store().lock_loss.is_some());
    }
}

#[test]
fn a_tombstone_whose_rename_needs_space_is_no_lock_loss() {
    for crash_seed in 0..8 {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
        let chain = create_chain(&fixture.network, 1, 120, 20_000);
        disk.set_capacity(Some(1 << 20));
        let store = fixture.open_intact();
        fill_disk(&store, &chain);
        limit_free_space(&disk, 0);
        disk.set_rename_bytes(4096);
        maintain_until_expiry(&fixture, &store);
        drop(store);
        if crash_seed > 0 {
            disk.crash(crash_seed);
        }
        fixture.open_intact();
    }
}

#[test]
fn a_crash_while_a_full_disk_replaces_an_expired_segment_is_no_lock_loss() {
    for (write_count, crash_seed) in (0..12).flat_map(|count| (0..4).map(move |seed| (count, seed)))
    {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(10)));
        let chain = create_chain(&fixture.network, 1, 120, 20_000);
        disk.set_capacity(Some(1 << 20));
        let store = fixture.open_intact();
        fill_disk(&store, &chain);
        limit_free_space(&disk, 0);
        disk.set_rename_bytes(4096);
        let name = fixture.list_segments().remove(0);
        let is_freed = || (disk.get_file_content(&name)).is_none_or(|bytes| bytes.len() < 4096);
        for elapsed in (0..200).map(Duration::from_secs) {
            disk.fail_writes_after(Some(write_count));
            let _ = store.maintain_storage(START + elapsed, elapsed);
            if is_freed() {
                break;
            }
        }
        assert!(is_freed() || write_count < 11);
        drop(store);
        disk.crash(crash_seed);
        fixture.open_intact();
    }
}

#[test]
fn a_disk_that_is_too_full_for_a_refused_append_is_reported_until_it_has_room() {
    let (fixture, disk) = Fixture::in_memory(None);
    let [small, large] =
        [100, 3 << 20].map(|size| Block::new(&fixture.network, 1, None, size, START));
    disk.set_capacity(Some(1 << 20));
    let store = fixture.open_intact();
    assert_eq!(store.append(&large.to_records()), Err(StoreError::DiskFull));
    maintain_at(&store, 1);
    commit_blocks(&store, &[small]);
    assert!(store.get_statistics().lacks_space);
    disk.set_capacity(Some(2 << 20));
    maintain_at(&store, 2);
    assert!(!store.get_statistics().lacks_space);
}

#[test]
fn a_partly_written_group_that_the_next_segment_repeats_is_no_lock_loss() {
    for crash_seed in 0..32 {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(600)));
        let chain = create_chain(&fixture.network, 1, 9, 8000);
        let store = fixture.open_intact();
        commit_blocks(&store, &chain[..1]);
        let records = Vec::from_iter(chain[1..].iter().flat_map(Block::to_records));
        store.append(&records).unwrap();
        limit_free_space(&disk, 16 << 10);
        assert_eq!(store.commit(), Err(StoreError::DiskFull));
        // Room for a new segment's header, and none for the checkpoint.
        limit_free_space(&disk, 4096);
        let result = store.maintain_storage(START, Duration::from_secs(100));
        assert_eq!(result, Err(StoreError::DiskFull));
        assert_eq!(fixture.list_segments().len(), 2);
        disk.set_capacity(None);
        store.commit().unwrap();
        drop(store);
        disk.crash(crash_seed);

        let store = fixture.open_intact();
        assert_eq!(store.get_statistics().damage_count, 0);
        assert!(
            chain
                .iter()
                .all(|block| read_fragment(&store, block).is_some())
        );
    }
}

#[test]
fn a_full_disk_that_lost_its_index_frees_expired_segments() {
    let count_freed_segments = |is_index_lost| {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(60)));
        let chain = create_chain(&fixture.network, 1, 30, 8000);
        // Each start begins a segment.
        for blocks in chain.chunks(10) {
            commit_blocks(&fixture.open_intact(), blocks);
        }
        if is_index_lost {
            fixture.open_disk().remove_index().unwrap();
        }
        let space = fixture.open_disk().get_space().unwrap();
        disk.set_capacity(Some(space.total_bytes - space.free_bytes));
        let mut names = fixture.list_segments();
        let store = fixture.open_store().store;
        assert!(read_fragment(&store, &chain[0]).is_some());
        for elapsed in (30..300).map(Duration::from_secs) {
            let result = store.maintain_storage(START + elapsed, elapsed);
            assert!(matches!(result, Ok(()) | Err(StoreError::DiskFull)));
        }
        names.retain(|name| disk.get_file_content(name).is_none());
        names.len()
    };
    assert_eq!(count_freed_segments(false), 3);
    assert_eq!(count_freed_segments(true), 3);
}

/// Commits promises for `blob_count` different blobs, in segments of 31,000.
fn commit_promises(fixture: &Fixture, blob_count: u64) {
    let promises = Vec::from_iter((0..blob_count).map(|index| Record::Promise {
        blob_id: BlobId(hash_with_domain("test", &index)),
        timestamp: START,
    }));
    for records in promises.chunks(31_000) {
        commit_records(&fixture.open_intact(), records);
    }
}

/// Asserts that a store that has just rebuilt its index on a full disk serves `block`, and accepts
/// appends once that has expired.
fn check_reads_and_expiry(fixture: &Fixture, block: &Block, is_lock_loss: bool) {
    let opened = fixture.open_store();
    assert_eq!(opened.lock_loss.is_some(), is_lock_loss);
    assert_eq!(opened.apps[&block.header.app_id].next_sequence(), 1);
    let store = opened.store;
    assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
    assert_eq!(store.append(&block.to_records()), Err(StoreError::DiskFull));
    // Each call also sweeps 256 expired entries.
    for elapsed in (0..1000).map(Duration::from_mins) {
        let result = store.maintain_storage(START + elapsed, elapsed);
        assert!(matches!(result, Ok(()) | Err(StoreError::DiskFull)));
    }
    let timestamp = START + Duration::from_mins(1000);
    let next = Block::new(&fixture.network, 1, Some(block), 8000, timestamp);
    commit_records(&store, &next.to_records());
    drop(store);
    let opened = fixture.open_store();
    assert_eq!(opened.lock_loss.is_some(), is_lock_loss);
    assert_eq!(read_fragment(&opened.store, &next), Some(next.fragment));
}

#[test]
fn a_full_disk_that_lost_the_index_of_a_long_log_opens() {
    // A rebuild attempts a checkpoint after each 60,000 records. 4 MiB hold the first one only.
    for free_bytes in [0, 4 << 20] {
        let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(60)));
        let block = Block::new(&fixture.network, 1, None, 8000, START);
        commit_promises(&fixture, 310_000);
        commit_records(&fixture.open_intact(), &block.to_records());
        disk.remove_index().unwrap();
        fixture.remove_file("locks");
        limit_free_space(&disk, free_bytes);
        drop(fixture.open_store());
        disk.crash(0);
        check_reads_and_expiry(&fixture, &block, true);
    }
}

#[test]
fn a_full_disk_that_lost_only_its_index_keeps_its_locks_and_frees_expired_segments() {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(60)));
    let block = Block::new(&fixture.network, 1, None, 8000, START);
    commit_promises(&fixture, 31_000);
    commit_records(&fixture.open_intact(), &block.to_records());
    disk.remove_index().unwrap();
    // The locks fit, and the rest of the index does not.
    limit_free_space(&disk, 64 << 10);
    drop(fixture.open_store());
    disk.crash(0);
    check_reads_and_expiry(&fixture, &block, false);
}

#[test]
#[ignore = "mounts a tmpfs; .ci/privileged runs it"]
fn a_file_system_with_no_free_byte_opens_without_an_index() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _mount = crate::mounts::Mount::new(&["-t", "tmpfs", "-o", "size=16m", "tmpfs"], path);
    let data_parent = tempfile::tempdir_in(path).unwrap();
    let network = create_network_with_retention(4, Some(Duration::from_secs(60)));
    let fixture = Fixture::new(network, Medium::Directory(data_parent));
    let block = Block::new(&fixture.network, 1, None, 8 << 20, START);
    commit_records(&fixture.open_intact(), &block.to_records());
    // A start closes the segment.
    drop(fixture.open_intact());
    fixture.open_disk().remove_index().unwrap();
    fixture.remove_file("locks");
    let error = std::fs::write(path.join("filler"), vec![0; 16 << 20]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    check_reads_and_expiry(&fixture, &block, true);
}

#[test]
fn a_full_disk_that_lost_an_index_of_a_million_entries_opens() {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(60)));
    commit_promises(&fixture, 1_100_000);
    let store = fixture.open_intact();
    store.maintain_reserves().unwrap();
    let block = Block::new(&fixture.network, 1, None, 8000, START);
    commit_records(&store, &block.to_records());
    drop(store);
    disk.remove_index().unwrap();
    limit_free_space(&disk, 0);
    assert_eq!(
        read_fragment(&fixture.open_intact(), &block),
        Some(block.fragment)
    );
}

#[test]
fn recovery_notices_need_no_free_space_and_survive_a_torn_write() {
    const SEAT_COUNT: usize = 20;
    let (fixture, disk) = Fixture::in_memory(None);
    let key = Ed25519SecretKey::from_seed([7; 32]);
    let create_notices =
        |number| vec![Some(RecoveryNotice::sign(&key, fixture.network.id(), number)); SEAT_COUNT];
    let load_notices = |store: &Store| store.load_recovery_notices(SEAT_COUNT).unwrap();
    let store = fixture.open_intact();
    assert_eq!(load_notices(&store), [None; SEAT_COUNT]);
    for number in 1..=2 {
        limit_free_space(&disk, 0);
        let result = store.write_recovery_notices(&create_notices(number));
        assert_eq!(result, Ok(()));
    }
    drop(store);
    disk.set_capacity(None);
    disk.crash(0);
    let snapshot = disk.take_snapshot();
    for write_count in 0.. {
        disk.roll_back(&snapshot);
        let store = fixture.open_intact();
        disk.fail_writes_after(Some(write_count));
        let result = store.write_recovery_notices(&create_notices(3));
        drop(store);
        disk.crash(write_count);
        let min_number = if result.is_ok() { 3 } else { 2 };
        for notice in load_notices(&fixture.open_intact()) {
            assert!(
                notice.unwrap().number >= min_number,
                "write_count {write_count}"
            );
        }
        if result.is_ok() {
            break;
        }
    }
}
