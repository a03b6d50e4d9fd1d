//! The migrations of `tests/vectors/store-v1` to `store-v3`, interrupted at every write.

use crate::fixture::*;
use crate::model::{check_store, check_usage};
use crate::portable_disk::wrap_portable_disk;
use crate::stored_formats::{Content, WRITE_TIME, check_content, copy_data_directory};
use crate::{version_2, version_3, version_4};
use certda_core::*;
use certda_store::{Disk, MemoryDisk, OpenedStore, Store, StoreError, open_directory};
use std::sync::Arc;
use std::time::Duration;

const CURRENT_VERSION: u16 = 5;

fn load_version_1_disk() -> MemoryDisk {
    load_disk(&copy_data_directory())
}

fn load_disk(directory: &tempfile::TempDir) -> MemoryDisk {
    let disk = MemoryDisk::new();
    let source = open_directory(directory.path()).unwrap();
    for name in source.list_files().unwrap() {
        if name != "index" {
            disk.set_file_content(&name, std::fs::read(directory.path().join(&name)).unwrap());
        }
    }
    let index = source.open_index().unwrap();
    for (key, value) in index.scan_range(&[0], &[u8::MAX], usize::MAX).unwrap() {
        disk.set_index_entry(&key, Some(&value));
    }
    disk
}

fn try_open_store(content: &Content, disk: &MemoryDisk) -> Result<OpenedStore, StoreError> {
    let disk = wrap_portable_disk(Arc::new(disk.clone()));
    Store::open(disk, content.network.clone(), VALIDATOR)
}

fn maintain_once(store: &Store) -> Result<(), StoreError> {
    store.maintain_storage(WRITE_TIME, Duration::ZERO)
}

/// The version follows the envelope's 6 magic bytes.
fn read_version(envelope: &[u8]) -> u16 {
    decode(&envelope[6..8]).unwrap()
}

fn read_mark_version(disk: &MemoryDisk) -> u16 {
    read_version(&disk.get_file_content("format").unwrap())
}

fn read_index_version(disk: &MemoryDisk) -> u16 {
    read_version(&disk.list_index_entries().pop().unwrap().1)
}

fn read_versions(disk: &MemoryDisk) -> (u16, u16) {
    (read_mark_version(disk), read_index_version(disk))
}

/// Opens the store, counts its blobs, and checkpoints the counters.
fn run_migration(content: &Content, disk: &MemoryDisk) -> Result<(), StoreError> {
    let store = try_open_store(content, disk)?.store;
    maintain_once(&store)?;
    store.flush()
}

/// Calls `check` after a process kill and after power losses, at each write of the migration.
/// Returns the number of writes.
fn interrupt_migration(content: &Content, start: &MemoryDisk, check: impl Fn(&MemoryDisk)) -> u64 {
    for write_count in 0.. {
        for crash_seed in [None].into_iter().chain((0..8).map(Some)) {
            let disk = start.duplicate();
            disk.fail_writes_after(Some(write_count));
            let is_finished = run_migration(content, &disk).is_ok();
            disk.fail_writes_after(None);
            crash_seed.inspect(|seed| disk.crash(seed << 16 | write_count));
            check(&disk);
            if is_finished && crash_seed == Some(7) {
                return write_count;
            }
        }
    }
    unreachable!()
}

#[test]
fn a_crash_at_any_write_of_the_migration_loses_nothing() {
    let content = Content::new();
    let write_count = interrupt_migration(&content, &load_version_1_disk(), |disk| {
        // Version 1 checks the mark first, so it never meets any other new part.
        let has_new_part = read_index_version(disk) == CURRENT_VERSION
            || disk.get_file_content("segment-0000000004.log").is_some();
        assert!(read_mark_version(disk) == CURRENT_VERSION || !has_new_part);

        let opened = try_open_store(&content, disk).unwrap();
        assert_eq!(opened.lock_loss, None);
        check_content(&content, &opened);
        maintain_once(&opened.store).unwrap();
        check_usage(
            &opened.store,
            &content.chains,
            &content.list_intact_records(),
        );
        assert_eq!(read_versions(disk), (CURRENT_VERSION, CURRENT_VERSION));
        assert!(
            disk.list_index_entries()
                .iter()
                .all(|(key, _)| key[0] != b'u')
        );
    });
    assert!(write_count > 20, "{write_count}");
}

/// `new_segment_name` is the first segment that the fixture in `directory` lacks.
fn check_interrupted_migration(
    directory: &tempfile::TempDir,
    version: u16,
    new_segment_name: &str,
    check_content: impl Fn(&Content, &OpenedStore),
) {
    let (content, start) = (Content::new(), load_disk(directory));
    assert_eq!(read_versions(&start), (version, version));
    let write_count = interrupt_migration(&content, &start, |disk| {
        // An earlier release checks the mark first, so it never meets any other new part.
        let has_new_part = read_index_version(disk) == CURRENT_VERSION
            || disk.get_file_content(new_segment_name).is_some();
        assert!(read_mark_version(disk) == CURRENT_VERSION || !has_new_part);

        let opened = try_open_store(&content, disk).unwrap();
        assert_eq!(opened.lock_loss, None);
        assert_eq!(opened.store.get_statistics().damage_count, 0);
        check_content(&content, &opened);
        assert_eq!(read_versions(disk), (CURRENT_VERSION, CURRENT_VERSION));
    });
    assert!(write_count > 20, "{write_count}");
}

#[test]
fn a_crash_at_any_write_of_the_migration_from_version_2_loses_nothing() {
    let (directory, name) = (version_2::copy_fixture(), "segment-0000000005.log");
    check_interrupted_migration(&directory, 2, name, |content, opened| {
        assert!(opened.store.get_statistics().is_restored);
        version_2::check_fixture_content(content, opened);
    });
}

#[test]
fn a_crash_at_any_write_of_the_migration_from_version_3_loses_nothing() {
    let (directory, name) = (version_3::copy_fixture(), "segment-0000000007.log");
    check_interrupted_migration(&directory, 3, name, |content, opened| {
        version_3::check_extended_content(content, opened, &[], &[]);
    });
}

/// Release 0.3.0 refuses the mark's version, so it never takes a later kind of record for damage.
#[test]
fn a_crash_at_any_write_of_the_migration_from_version_4_loses_nothing() {
    let (directory, name) = (version_4::copy_fixture(), "segment-0000000009.log");
    check_interrupted_migration(&directory, 4, name, version_4::check_fixture_content);
}

#[test]
fn an_index_rebuilt_from_version_1_segments_has_the_same_votes_and_usage() {
    let (content, disk) = (Content::new(), load_version_1_disk());
    let check_rebuilt_store = |disk: &MemoryDisk| {
        let opened = try_open_store(&content, disk).unwrap();
        assert!(opened.lock_loss.is_some());
        assert_eq!(opened.apps, content.compute_apps());
        check_store(
            &opened.store,
            &content.chains,
            &content.list_intact_records(),
        );
        check_usage(
            &opened.store,
            &content.chains,
            &content.list_intact_records(),
        );
    };
    let migrated_disk = disk.duplicate();
    run_migration(&content, &migrated_disk).unwrap();
    migrated_disk.remove_file("locks").unwrap();
    migrated_disk.sync_directory().unwrap();
    for disk in [disk, migrated_disk] {
        disk.remove_index().unwrap();
        interrupt_migration(&content, &disk, check_rebuilt_store);
    }
}

#[test]
fn locks_become_loss_locks_and_uncertified_promises_become_unsigned_votes() {
    let content = Content::new();
    let apps = try_open_store(&content, &load_version_1_disk())
        .unwrap()
        .apps;
    // The first chain is in the checkpoint, and the second in the log's tail.
    for chain in &content.chains {
        let (header, app) = (chain[3].header, &apps[&chain[3].header.app_id]);
        let locks = Vec::from_iter(app.locks.iter().map(|lock| (*lock.header(), lock.kind)));
        assert_eq!(locks, [(header, LockKind::Loss)]);
        let vote = BlobProposal {
            app_id: header.app_id,
            blob_id: header.blob_id,
            timestamp: chain[4].timestamp,
            authorization: Authorization::Unsigned,
        };
        assert_eq!(Vec::from_iter(app.unresolved.blobs.values()), [&vote]);
    }
}

#[test]
fn a_settled_vote_does_not_return_and_a_new_fragment_is_no_vote() {
    let (content, disk) = (Content::new(), load_version_1_disk());
    let opened = try_open_store(&content, &disk).unwrap();
    let votes = opened
        .apps
        .values()
        .flat_map(|app| app.unresolved.blobs.values());
    let mut records = Vec::from_iter(votes.map(|vote| Record::Settlement {
        subject: vote.subject(),
        timestamp: vote.timestamp,
    }));
    records.push(Block::new(&content.network, 1, None, 9, WRITE_TIME).to_fragment_record());
    commit_records(&opened.store, &records);
    drop(opened);
    for _replay_then_rebuild in 0..2 {
        let apps = try_open_store(&content, &disk).unwrap().apps;
        assert_eq!(apps.len(), 2);
        assert!(apps.values().all(|app| app.unresolved.blobs.is_empty()));
        disk.remove_index().unwrap();
    }
}

#[test]
fn a_full_disk_serves_reads_and_migrates_once_it_has_space() {
    let (content, disk) = (Content::new(), load_version_1_disk());
    disk.set_capacity(Some(0));
    let opened = try_open_store(&content, &disk).unwrap();
    assert_eq!(
        (opened.lock_loss, opened.apps),
        (None, content.compute_apps())
    );
    let (store, block) = (opened.store, &content.chains[0][0]);
    assert_eq!(read_fragment(&store, block), Some(block.fragment.clone()));
    assert_eq!(store.append(&block.to_records()), Err(StoreError::DiskFull));
    assert_eq!(read_index_version(&disk), 1);
    disk.set_capacity(None);
    maintain_once(&store).unwrap();
    drop(store);
    assert_eq!(read_index_version(&disk), CURRENT_VERSION);
    let opened = try_open_store(&content, &disk).unwrap();
    assert_eq!(opened.lock_loss, None);
    check_content(&content, &opened);
}

#[test]
fn a_damaged_blob_header_is_recorded_as_damage() {
    let (content, disk) = (Content::new(), load_version_1_disk());
    let [certified, uncertified] = [0, 3].map(|index| &content.chains[0][index]);
    let name = "segment-0000000002.log";
    let mut bytes = disk.get_file_content(name).unwrap();
    for block in [certified, uncertified] {
        let header = encode(&block.fragment.header);
        let offset = bytes
            .windows(header.len())
            .position(|window| window == header);
        bytes[offset.unwrap()] ^= 1;
    }
    disk.set_file_content(name, bytes);
    let OpenedStore {
        store,
        apps,
        lock_loss,
        ..
    } = try_open_store(&content, &disk).unwrap();
    assert_eq!((lock_loss, apps.len()), (None, 2));
    assert!(apps[&certified.header.app_id].unresolved.blobs.is_empty());
    maintain_once(&store).unwrap();
    assert_eq!(store.get_statistics().damage_count, 2);
    assert!(list_missing_ids(&store).contains(&certified.header.blob_id));
    commit_records(&store, &[certified.to_fragment_record()]);
    check_usage(&store, &content.chains, &content.list_intact_records());
}

#[test]
fn usage_is_withheld_until_a_pass_across_restarts_has_counted_every_blob() {
    let (content, disk) = (Content::new(), load_version_1_disk());
    // Entries of version 1 with only a promise, which spread the fixture's over three pages.
    let entry = encode(&(0u8, Some(WRITE_TIME), [0u8; 4]));
    for index in 0..2500u32 {
        let key = encode(&(b'b', hash_with_domain("filler", &index)));
        disk.set_index_entry(&key, Some(&entry));
    }
    let mut records = content.list_intact_records();
    for page_index in 0..3 {
        let store = try_open_store(&content, &disk).unwrap().store;
        assert_eq!(read_usage(&store, content.chains[0][0].header.app_id), None);
        // A record for a blob that the pass has not reached, or has passed, counts it only once.
        let mut block = content.chains[0][page_index].clone();
        block.timestamp = block.timestamp + Duration::from_secs(5);
        let renewal = [
            Record::Certificate(block.to_certificate()),
            block.to_fragment_record(),
        ];
        commit_records(&store, &renewal);
        records.extend(renewal);
        maintain_once(&store).unwrap();
        store.flush().unwrap();
    }
    let store = try_open_store(&content, &disk).unwrap().store;
    check_usage(&store, &content.chains, &records);
}
