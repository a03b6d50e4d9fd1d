//! Segments in several directories: placement, and each way in which a disk can fail.

use crate::fixture::*;
use certda_core::{Record, ValidatorIndex};
use certda_store::{
    Disk, MemoryDisk, SegmentDirectory, Store, open_data_directory, open_directory,
};
use std::{fs, sync::Arc, time::Duration};

/// With four validators, a segment of the in-memory disk holds 7 such blocks.
pub const BLOCK_BYTES: usize = 40_000;

/// A directory whose checks fail this many times in a row counts as failed.
pub const FAILING_CHECK_COUNT: usize = 30;

pub fn create_directory(fixture: &Fixture) -> MemoryDisk {
    let directory = MemoryDisk::new();
    Store::initialize_segment_directory(&directory, &fixture.network, VALIDATOR).unwrap();
    directory
}

pub fn count_segment_files(disk: &MemoryDisk) -> usize {
    let names = disk.list_files().unwrap();
    names.iter().filter(|name| name.ends_with(".log")).count()
}

/// One step for each directory in turn, until none has work.
pub fn run_transfers(store: &Store) {
    let indexes = 0..store.count_segment_directories();
    let run_step = |index: &usize| {
        store.check_directory(*index);
        store.transfer_segments(*index)
    };
    while indexes.clone().filter(run_step).count() > 0 {}
}

fn write_blocks(store: &Store, blocks: &[Block]) {
    for block in blocks {
        commit_records(store, &block.to_records());
        maintain_at(store, block.header.sequence);
        run_transfers(store);
    }
}

fn list_unreadable(store: &Store, chain: &[Block]) -> Vec<Block> {
    let is_unreadable =
        |block: &&Block| read_fragment(store, block).as_ref() != Some(&block.fragment);
    chain.iter().filter(is_unreadable).cloned().collect()
}

/// A store with `chain`, spread over the data directory and two segment directories.
struct Scenario {
    fixture: Fixture,
    disk: MemoryDisk,
    directories: [MemoryDisk; 2],
    chain: Vec<Block>,
}

impl Scenario {
    fn start() -> (Self, Store) {
        let (fixture, disk) = Fixture::in_memory(None);
        let directories = [(); 2].map(|()| create_directory(&fixture));
        for disk in directories.iter().chain([&disk]) {
            disk.set_capacity(Some(4 << 20));
        }
        disk.set_segment_directories(directories.clone().map(|disk| (disk, false)).into());
        let chain = create_chain(&fixture.network, 1, 100, BLOCK_BYTES);
        let store = fixture.open_intact();
        write_blocks(&store, &chain);
        store.mark_restored(|| true).unwrap();
        assert!(directories.iter().all(|disk| count_segment_files(disk) > 2));
        assert_eq!(store.get_statistics().damage_count, 0);
        let scenario = Self {
            fixture,
            disk,
            directories,
            chain,
        };
        (scenario, store)
    }

    /// The blocks whose fragments are in the first segment directory.
    fn list_blocks_in_first(&self) -> Vec<Block> {
        let disk = &self.directories[0];
        let names = disk.list_files().unwrap();
        let bytes = Vec::from_iter(
            names
                .iter()
                .flat_map(|name| disk.get_file_content(name).unwrap()),
        );
        let is_stored = |block: &&Block| {
            bytes
                .windows(32)
                .any(|part| part == &block.fragment.data[..32])
        };
        self.chain.iter().filter(is_stored).cloned().collect()
    }

    /// Asserts that the store has noticed the loss of exactly `lost`, before any read of them.
    fn assert_lost(&self, store: &Store, lost: &[Block]) {
        assert!(!lost.is_empty());
        let statistics = store.get_statistics();
        assert!(statistics.damage_count > 0 && !statistics.is_restored);
        assert_eq!(statistics.write_error, None);
        assert!(lost.iter().all(|block| get_promise(store, block).is_none()));
        maintain_at(store, 100);
        let list_ids =
            |blocks: &[Block]| Vec::from_iter(blocks.iter().map(|block| block.header.blob_id));
        assert_eq!(list_missing_ids(store), list_ids(lost));
        assert_eq!(
            list_ids(&list_unreadable(store, &self.chain)),
            list_ids(lost)
        );
        assert_eq!(list_keys(store).len(), self.chain.len() - lost.len());
    }

    fn assert_complete(&self, store: &Store) {
        maintain_at(store, 100);
        assert!(list_unreadable(store, &self.chain).is_empty());
        assert_eq!(list_missing_ids(store), []);
        assert_eq!(list_keys(store).len(), self.chain.len());
    }
}

#[test]
fn directories_fill_to_the_same_share_and_the_store_holds_their_sum() {
    let (fixture, disk) = Fixture::in_memory(None);
    let directories = [(); 3].map(|()| create_directory(&fixture));
    let disks = Vec::from_iter([&disk].into_iter().chain(&directories));
    // The last one has space for no segment.
    for (disk, capacity_bytes) in disks.iter().zip([2 << 20, 2 << 20, 8 << 20, 64 << 10]) {
        disk.set_capacity(Some(capacity_bytes));
    }
    disk.set_segment_directories(directories.clone().map(|disk| (disk, false)).into());
    let chain = create_chain(&fixture.network, 1, 480, BLOCK_BYTES);
    let store = fixture.open_intact();
    write_blocks(&store, &chain[..300]);
    for directory in &store.get_directory_statistics()[..3] {
        let percent = directory.stored_bytes * 100 / directory.total_bytes;
        assert!((40..=60).contains(&percent), "{directory:?}");
    }
    write_blocks(&store, &chain[300..]);
    assert_eq!(count_segment_files(&directories[2]), 0);
    drop(store);
    let store = fixture.open_intact();
    assert!(list_unreadable(&store, &chain).is_empty());
    assert!(store.scrub_segments(u64::MAX).unwrap());
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn a_lost_directory_costs_its_own_records_and_no_lock() {
    let faults: [fn(&Fixture, &MemoryDisk); 4] = [
        |_, disk| disk.wipe(),
        |_, disk| disk.fail_reads(true),
        // A new disk, and another validator's.
        |fixture, disk| disk.roll_back(&create_directory(fixture).take_snapshot()),
        |fixture, disk| {
            disk.wipe();
            Store::initialize_segment_directory(disk, &fixture.network, ValidatorIndex(2)).unwrap();
        },
    ];
    for (fault, is_running) in faults
        .iter()
        .flat_map(|fault| [(fault, true), (fault, false)])
    {
        let (scenario, mut store) = Scenario::start();
        let (fixture, lost) = (&scenario.fixture, scenario.list_blocks_in_first());
        fault(fixture, &scenario.directories[0]);
        if is_running {
            (0..FAILING_CHECK_COUNT).for_each(|_| store.check_directory(0));
        } else {
            drop(store);
            store = fixture.open_intact();
        }
        scenario.assert_lost(&store, &lost);
        commit_blocks(&store, &lost);
        scenario.assert_complete(&store);
        run_transfers(&store);
        store.mark_restored(|| true).unwrap();
        drop(store);
        let opened = fixture.open_store();
        assert_eq!(opened.lock_loss, None);
        assert_eq!(opened.apps[&lost[0].header.app_id].next_sequence(), 100);
        assert!(opened.store.get_statistics().is_restored);
        scenario.assert_complete(&opened.store);
    }
}

#[test]
fn a_directory_that_returns_needs_no_repair_and_an_empty_mount_point_gets_no_file() {
    let (scenario, store) = Scenario::start();
    let (directory, lost) = (&scenario.directories[0], scenario.list_blocks_in_first());
    for _ in 0..2 {
        let snapshot = directory.take_snapshot();
        directory.wipe();
        assert!(!store.transfer_segments(0));
        run_transfers(&store);
        assert!(store.get_directory_statistics()[1].has_failed);
        assert_eq!(directory.list_files().unwrap(), [""; 0]);
        scenario.assert_lost(&store, &lost);
        directory.roll_back(&snapshot);
        store.check_directory(0);
        assert!(store.recheck_damage(u64::MAX).unwrap());
        scenario.assert_complete(&store);
        assert_eq!(store.get_directory_statistics()[1].problem, None);
    }
}

#[test]
fn what_repair_has_replaced_is_freed_once_its_directory_has_returned() {
    for repaired_percent in [0, 50, 100] {
        let (scenario, store) = Scenario::start();
        let (directory, lost) = (&scenario.directories[0], scenario.list_blocks_in_first());
        let (snapshot, stored_bytes) = (
            directory.take_snapshot(),
            store.get_statistics().stored_bytes,
        );
        directory.wipe();
        store.check_directory(0);
        scenario.assert_lost(&store, &lost);
        let is_repaired = |(index, _): &(usize, &Block)| index % 2 * 50 < repaired_percent;
        for (_, block) in lost.iter().enumerate().filter(is_repaired) {
            commit_records(&store, &block.to_records());
            maintain_at(&store, 100);
        }
        directory.roll_back(&snapshot);
        store.check_directory(0);
        assert!(store.recheck_damage(u64::MAX).unwrap());
        assert_eq!(store.prepare_relocation(), Ok(None));
        store.mark_restored(|| true).unwrap();
        while let Some(copies) = store.prepare_relocation().unwrap() {
            commit_records(&store, &copies);
        }
        store.flush().unwrap();
        run_transfers(&store);
        assert!(store.get_statistics().stored_bytes < stored_bytes / 100 * 102);
        let disks = scenario.directories.iter().chain([&scenario.disk]);
        let file_count: usize = disks.map(count_segment_files).sum();
        assert_eq!(file_count as u64, store.get_statistics().segment_count);
        scenario.assert_complete(&store);
        drop(store);
        scenario.assert_complete(&scenario.fixture.open_intact());
    }
}

#[test]
fn a_rolled_back_directory_loses_only_its_later_segments() {
    let (mut scenario, store) = Scenario::start();
    let earlier_count = scenario.list_blocks_in_first().len();
    let snapshot = scenario.directories[0].take_snapshot();
    scenario.chain = create_chain(&scenario.fixture.network, 1, 160, BLOCK_BYTES);
    write_blocks(&store, &scenario.chain[100..]);
    let lost = scenario.list_blocks_in_first().split_off(earlier_count);
    scenario.directories[0].roll_back(&snapshot);
    store.check_directory(0);
    scenario.assert_lost(&store, &lost);
}

#[test]
fn a_truncated_file_is_found_without_a_read() {
    let (scenario, store) = Scenario::start();
    let directory = &scenario.directories[0];
    let name = directory.list_files().unwrap().remove(1);
    directory
        .open_file(&name)
        .unwrap()
        .set_length(4096)
        .unwrap();
    (0..20).for_each(|_| store.check_directory(0));
    assert!(store.get_statistics().has_unchecked_entries);
    drop((store, scenario.fixture.open_intact()));
}

#[test]
fn exchanged_and_cloned_directories_lose_nothing() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let [first, second] = scenario.directories.clone();
    let clone = first.duplicate();
    let file_count = count_segment_files(&first);
    let directories = [second, clone.clone(), first.clone()];
    (scenario.disk).set_segment_directories(directories.map(|disk| (disk, false)).into());
    let store = scenario.fixture.open_intact();
    scenario.assert_complete(&store);
    assert_eq!(store.get_statistics().damage_count, 0);
    assert_eq!([&clone, &first].map(count_segment_files), [file_count, 0]);
}

#[test]
fn a_retiring_directory_gives_up_its_segments_without_a_loss() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let [first, second] = scenario.directories.clone();
    for directories in [
        vec![(first.clone(), true), (second.clone(), false)],
        vec![(second, true)],
    ] {
        scenario.disk.set_segment_directories(directories.clone());
        let store = scenario.fixture.open_intact();
        run_transfers(&store);
        assert_eq!(count_segment_files(&directories[0].0), 0);
        assert_eq!(store.get_directory_statistics()[1].segment_count, 0);
        assert_eq!(store.get_statistics().damage_count, 0);
    }
    scenario.disk.set_segment_directories(Vec::new());
    let store = scenario.fixture.open_intact();
    scenario.assert_complete(&store);
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn a_retirement_that_does_not_fit_stops_before_the_data_directory_is_full() {
    let (scenario, store) = Scenario::start();
    drop(store);
    (scenario.disk)
        .set_segment_directories(scenario.directories.clone().map(|disk| (disk, true)).into());
    scenario.disk.set_capacity(Some(3 << 19));
    let store = scenario.fixture.open_intact();
    run_transfers(&store);
    store.check_directory(0);
    let problem = store.get_directory_statistics()[1].problem.clone();
    assert!(problem.unwrap().contains("no space"));
    scenario.assert_complete(&store);
    commit_blocks(&store, &scenario.chain[..1]);
}

#[test]
fn a_new_data_directory_keeps_the_other_segments_and_the_old_one_is_then_a_lock_loss() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let (fixture, disk) = (&scenario.fixture, &scenario.disk);
    let (original, kept) = (disk.take_snapshot(), scenario.list_blocks_in_first());
    let check = || Store::check_data_directory(disk);
    check().unwrap();
    disk.wipe();
    assert!(check().unwrap_err().to_string().contains("mount its disk"));
    let opened = fixture.open_store();
    assert!(opened.lock_loss.is_some());
    assert!(list_unreadable(&opened.store, &kept).is_empty());
    opened.store.clear_lock_loss(START).unwrap();
    drop(opened);
    drop(fixture.open_intact());
    disk.roll_back(&original);
    let reason = fixture.open_store().lock_loss.unwrap();
    assert!(
        reason.contains("another or a later data directory"),
        "{reason}"
    );
}

#[test]
fn an_empty_data_directory_is_refused_while_a_segment_directory_is_unmounted() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let check = || Store::check_data_directory(&scenario.disk);
    scenario.directories.iter().for_each(MemoryDisk::wipe);
    check().unwrap();
    scenario.disk.wipe();
    assert!(check().unwrap_err().to_string().contains("mount its disk"));
    for directory in &scenario.directories {
        directory.roll_back(&create_directory(&scenario.fixture).take_snapshot());
    }
    check().unwrap();
}

#[test]
fn a_segment_directory_is_refused_as_the_data_directory() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let (disk, network) = (&scenario.directories[0], scenario.fixture.network.clone());
    disk.set_segment_directories(vec![(scenario.disk.clone(), false)]);
    let names = disk.list_files().unwrap();
    let open_result = Store::open(Arc::new(disk.clone()), network, VALIDATOR).map(drop);
    for result in [open_result, Store::check_data_directory(disk)] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains("is a segment directory"), "{message}");
    }
    assert_eq!(disk.list_files().unwrap(), names);
}

#[test]
fn only_the_unfinished_copies_of_a_validator_are_removed() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let disks = [&scenario.disk, &scenario.directories[0]];
    let names = ["incoming-7.tmp", "incoming-mail.tmp", "incoming-07.tmp"];
    for disk in disks {
        (names.iter()).for_each(|name| disk.set_file_content(name, vec![1]));
    }
    run_transfers(&scenario.fixture.open_intact());
    for disk in disks {
        let are_kept = names.map(|name| disk.get_file_content(name).is_some());
        assert_eq!(are_kept, [false, true, true]);
    }
}

#[test]
fn a_list_of_fragments_is_read_from_every_directory() {
    let (scenario, store) = Scenario::start();
    let blob_ids = Vec::from_iter(scenario.chain.iter().map(|block| block.header.blob_id));
    let fragments = (store.read_fragment_list(&blob_ids, usize::MAX, usize::MAX)).unwrap();
    let expected = (scenario.chain.iter()).map(|block| Some(block.fragment.clone()));
    assert!(fragments.into_iter().eq(expected));
}

#[test]
fn a_rollback_of_the_data_directory_by_a_segment_is_a_lock_loss() {
    let (scenario, store) = Scenario::start();
    let snapshot = scenario.disk.take_snapshot();
    write_blocks(
        &store,
        &create_chain(&scenario.fixture.network, 2, 8, BLOCK_BYTES),
    );
    drop(store);
    scenario.disk.roll_back(&snapshot);
    assert!(scenario.fixture.open_store().lock_loss.is_some());
}

#[test]
fn the_last_segment_of_a_restored_backup_does_not_replace_its_complete_copy() {
    let (fixture, disk) = Fixture::in_memory(None);
    let directory = create_directory(&fixture);
    disk.set_segment_directories(vec![(directory.clone(), false)]);
    let chain = create_chain(&fixture.network, 1, 3, 10_000);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..1]);
    let backup = disk.take_snapshot();
    commit_blocks(&store, &chain[1..]);
    drop(store);
    run_transfers(&fixture.open_intact());
    assert_eq!(count_segment_files(&directory), 1);
    disk.restore_copy(&backup);
    for _ in 0..2 {
        let opened = fixture.open_store();
        assert!(opened.lock_loss.is_some());
        run_transfers(&opened.store);
        assert!(list_unreadable(&opened.store, &chain).is_empty());
        assert_eq!(opened.apps[&chain[0].header.app_id].next_sequence(), 3);
    }
}

#[test]
fn a_directory_of_an_earlier_data_directory_supplies_no_segment_of_the_new_one() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let (fixture, directory) = (&scenario.fixture, &scenario.directories[0]);
    let snapshot = directory.take_snapshot();
    (scenario.directories.iter().chain([&scenario.disk])).for_each(MemoryDisk::wipe);
    let store = fixture.open_store().store;
    store.clear_lock_loss(START).unwrap();
    let chain = create_chain(&fixture.network, 2, 30, BLOCK_BYTES);
    write_blocks(&store, &chain);
    directory.roll_back(&snapshot);
    store.check_directory(0);
    assert!(store.get_directory_statistics()[1].has_failed);
    drop(store);
    let store = fixture.open_store().store;
    run_transfers(&store);
    assert!(!store.get_directory_statistics()[1].has_failed);
    assert!(list_unreadable(&store, &chain).is_empty());
}

#[test]
fn expiry_removes_moved_segments_also_after_their_directory_was_absent() {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(60)));
    let directory = create_directory(&fixture);
    disk.set_segment_directories(vec![(directory.clone(), false)]);
    let chain = create_chain(&fixture.network, 1, 400, BLOCK_BYTES);
    let store = fixture.open_intact();
    write_blocks(&store, &chain[..200]);
    assert!((8..=16).contains(&count_segment_files(&directory)));
    assert!(list_unreadable(&store, &chain[140..200]).is_empty());
    assert_eq!(store.get_statistics().damage_count, 0);
    let snapshot = directory.take_snapshot();
    directory.wipe();
    write_blocks(&store, &chain[200..]);
    store.flush().unwrap();
    drop(store);
    directory.roll_back(&snapshot);
    fixture.open_intact().flush().unwrap();
    assert_eq!(count_segment_files(&directory), 0);
    let entries = disk.list_index_entries();
    assert!(entries.iter().all(|(key, _)| key[0] != b'p'));
}

#[test]
fn a_read_finds_a_segment_that_moves_during_its_lookup() {
    let (fixture, disk) = Fixture::in_memory(None);
    disk.set_segment_directories(vec![(create_directory(&fixture), false)]);
    let chain = create_chain(&fixture.network, 1, 8, BLOCK_BYTES);
    let store = Arc::new(fixture.open_intact());
    commit_blocks(&store, &chain);
    maintain_at(&store, 1);
    assert!(store.transfer_segments(0));
    // The first lookup is in the index, and the second opens the file.
    let (weak_store, lookup_count) = (Arc::downgrade(&store), std::sync::atomic::AtomicU32::new(0));
    disk.set_lookup_hook(move || {
        if lookup_count.fetch_add(1, std::sync::atomic::Ordering::SeqCst) == 1 {
            assert!(weak_store.upgrade().unwrap().transfer_segments(0));
        }
    });
    assert!(read_fragment(&store, &chain[0]).is_some());
    assert_eq!(count_segment_files(&disk), 1);
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn real_directories_are_told_apart_by_their_content_and_never_used_twice() {
    let (fixture, data_path) = Fixture::in_directory(create_network_with_retention(4, None));
    let [path, link, spare] = ["disk", "link", "spare"].map(|name| data_path.with_file_name(name));
    let initialize = |path| {
        let disk = open_directory(path).unwrap();
        Store::initialize_segment_directory(&*disk, &fixture.network, VALIDATOR)
    };
    initialize(&path).unwrap();
    assert!(initialize(&data_path).is_err());
    std::os::unix::fs::symlink(&path, &link).unwrap();
    let chain = create_chain(&fixture.network, 1, 3, BLOCK_BYTES);
    commit_blocks(&fixture.open_intact(), &chain);

    let directories = [&path, &link].map(|path| SegmentDirectory::from_path(path, false));
    let disk = open_data_directory(&data_path, directories.into()).unwrap();
    let store = Store::open(disk, fixture.network.clone(), VALIDATOR)
        .unwrap()
        .store;
    run_transfers(&store);
    let statistics = store.get_directory_statistics();
    assert_eq!(statistics[1].segment_count, 1);
    assert!(statistics[2].problem.as_ref().unwrap().contains("in use"));
    assert!(list_unreadable(&store, &chain).is_empty());

    // As after an unmount, the path leads to an empty directory.
    fs::rename(&path, &spare).unwrap();
    fs::create_dir(&path).unwrap();
    run_transfers(&store);
    assert_eq!(get_promise(&store, &chain[0]), None);
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    commit_records(&store, &[Record::Certificate(chain[2].to_certificate())]);
    fs::rename(&spare, &path).unwrap();
    store.check_directory(0);
    assert!(store.recheck_damage(u64::MAX).unwrap());
    assert!(list_unreadable(&store, &chain).is_empty());
}

#[test]
fn read_errors_that_end_before_the_failure_of_a_directory_cost_nothing() {
    let (scenario, store) = Scenario::start();
    let get_statistics = || store.get_directory_statistics().remove(1);
    for _ in 0..2 {
        scenario.directories[0].fail_reads(true);
        for _ in 1..FAILING_CHECK_COUNT {
            store.check_directory(0);
            assert!(!store.transfer_segments(0));
        }
        assert!(get_statistics().problem.unwrap().contains("read error"));
        assert!(!get_statistics().has_failed);
        scenario.directories[0].fail_reads(false);
        store.check_directory(0);
        assert_eq!(get_statistics().problem, None);
    }
    let statistics = store.get_statistics();
    assert!(statistics.damage_count == 0 && statistics.is_restored);
    scenario.assert_complete(&store);
}

fn list_segment_names(disk: &MemoryDisk) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.ends_with(".log"));
    names
}

fn edit_file(disk: &MemoryDisk, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = disk.get_file_content(name).unwrap();
    edit(&mut bytes);
    disk.set_file_content(name, bytes);
}

#[test]
fn a_copied_directory_is_verified_even_across_a_restart() {
    for is_copied in [false, true] {
        let (scenario, store) = Scenario::start();
        drop(store);
        let directory = &scenario.directories[0];
        if is_copied {
            directory.restore_copy(&directory.take_snapshot());
        }
        let name = &list_segment_names(directory)[0];
        edit_file(directory, name, |bytes| bytes[4096..8192].fill(0));
        drop(scenario.fixture.open_intact());
        let store = scenario.fixture.open_intact();
        assert!(store.verify_segments(u64::MAX).unwrap());
        assert_eq!(store.get_statistics().damage_count > 0, is_copied);
    }
}

#[test]
fn a_rebuild_keeps_a_moved_segment_whose_header_is_damaged() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let directory = &scenario.directories[0];
    for name in list_segment_names(directory) {
        edit_file(directory, &name, |bytes| bytes[..128].fill(0));
    }
    scenario.disk.remove_index().unwrap();
    scenario.assert_complete(&scenario.fixture.open_store().store);
}

#[test]
fn a_rebuild_keeps_a_copied_segment_whose_header_is_damaged() {
    let (scenario, store) = Scenario::start();
    drop(store);
    let disk = &scenario.disk;
    disk.restore_copy(&disk.take_snapshot());
    for name in list_segment_names(disk) {
        edit_file(disk, &name, |bytes| bytes[20] ^= 1);
    }
    disk.remove_index().unwrap();
    scenario.assert_complete(&scenario.fixture.open_store().store);
}

#[test]
fn a_segment_with_a_bad_sector_moves_once_repair_has_replaced_its_records() {
    for is_retiring in [false, true] {
        let (fixture, disk) = Fixture::in_memory(None);
        let directory = create_directory(&fixture);
        disk.set_segment_directories(vec![(directory.clone(), false)]);
        let chain = create_chain(&fixture.network, 1, 3, BLOCK_BYTES);
        commit_blocks(&fixture.open_intact(), &chain);
        if is_retiring {
            run_transfers(&fixture.open_intact());
            disk.set_segment_directories(vec![(directory.clone(), true)]);
        }
        let store = fixture.open_intact();
        assert!(store.verify_segments(u64::MAX).unwrap());
        let source = if is_retiring { &directory } else { &disk };
        let name = &list_segment_names(source)[0];
        source.fail_file_reads(name, 4096..4608);
        let run_checks = || {
            for _ in 0..FAILING_CHECK_COUNT {
                run_transfers(&store);
                store.verify_segments(u64::MAX).unwrap();
                maintain_at(&store, 0);
            }
            store.get_directory_statistics()[1].problem.clone()
        };
        assert_eq!(run_checks(), None);
        assert_eq!(list_missing_ids(&store), [chain[0].header.blob_id]);
        assert!(list_segment_names(source).contains(name));

        commit_blocks(&store, &chain[..1]);
        store.mark_restored(|| true).unwrap();
        assert_eq!(run_checks(), None);
        assert!(!list_segment_names(source).contains(name));
        assert!(list_unreadable(&store, &chain).is_empty());
    }
}
