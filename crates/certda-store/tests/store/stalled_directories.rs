//! A segment directory whose reads block, as on a hung network volume.

use crate::directories::{FAILING_CHECK_COUNT, create_directory, run_transfers};
use crate::fixture::*;
use certda_store::{
    MemoryDisk, SegmentDirectory, StallTimeouts, Store, StoreError, open_data_directory,
};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};
use std::{path::PathBuf, thread};

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
const LONG_TIMEOUT: Duration = Duration::from_secs(60);

/// A store whose one segment directory holds the first block of `chain`.
struct Scenario {
    fixture: Fixture,
    data_path: PathBuf,
    directory: MemoryDisk,
    chain: Vec<Block>,
    /// Each lookup of a file in `directory` blocks while this is locked for writing.
    stall_lock: Arc<RwLock<()>>,
    lookup_count: Arc<AtomicUsize>,
}

impl Scenario {
    fn new() -> Self {
        let (fixture, data_path) = Fixture::in_directory(create_network_with_retention(4, None));
        let scenario = Self {
            directory: create_directory(&fixture),
            chain: create_chain(&fixture.network, 1, 2, 10_000),
            fixture,
            data_path,
            stall_lock: Arc::default(),
            lookup_count: Arc::default(),
        };
        commit_blocks(&scenario.fixture.open_intact(), &scenario.chain[..1]);
        let store = scenario.open_store(LONG_TIMEOUT, LONG_TIMEOUT);
        run_transfers(&store);
        commit_blocks(&store, &scenario.chain[1..]);
        assert_eq!(store.get_directory_statistics()[1].segment_count, 1);
        let (lock, count) = (scenario.stall_lock.clone(), scenario.lookup_count.clone());
        scenario.directory.set_lookup_hook(move || {
            count.fetch_add(1, Ordering::SeqCst);
            drop(lock.read());
        });
        scenario
    }

    fn open_store(&self, read: Duration, failure: Duration) -> Store {
        let disk = self.directory.clone();
        let directory = SegmentDirectory {
            name: "stalled".to_owned(),
            is_retiring: false,
            open_disk: Arc::new(move || Ok(Arc::new(disk.clone()))),
        };
        let directory = directory.isolate_operations(StallTimeouts { read, failure });
        let disk = open_data_directory(&self.data_path, vec![directory]).unwrap();
        let opened = Store::open(disk, self.fixture.network.clone(), VALIDATOR).unwrap();
        assert_eq!(opened.lock_loss, None);
        opened.store
    }

    /// The directory works again, so no block needs repair.
    fn wait_until_readable(&self, store: &Store) {
        let deadline = Instant::now() + LONG_TIMEOUT;
        while !matches!(
            store.read_fragment(self.chain[0].header.blob_id),
            Ok(Some(_))
        ) {
            assert!(Instant::now() < deadline);
            thread::sleep(Duration::from_millis(10));
            store.check_directory(0);
            let _ = store.recheck_damage(u64::MAX);
        }
    }
}

#[test]
fn reads_of_a_stalled_directory_release_their_threads_until_it_fails() {
    let scenario = Scenario::new();
    let store = scenario.open_store(SHORT_TIMEOUT, LONG_TIMEOUT);
    let read_moved_block = || store.read_fragment(scenario.chain[0].header.blob_id);
    let stall = scenario.stall_lock.write();
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                assert!(
                    read_moved_block()
                        .unwrap_err()
                        .to_string()
                        .contains("stalled")
                )
            });
        }
    });
    scenario.lookup_count.store(0, Ordering::SeqCst);
    for _ in 0..100 {
        read_moved_block().unwrap_err();
    }
    store.scrub_segments(u64::MAX).unwrap_err();
    (1..FAILING_CHECK_COUNT).for_each(|_| store.check_directory(0));
    assert_eq!(scenario.lookup_count.load(Ordering::SeqCst), 0);
    assert!(read_fragment(&store, &scenario.chain[1]).is_some());
    assert_eq!(store.get_statistics().damage_count, 0);

    store.check_directory(0);
    assert!(store.get_directory_statistics()[1].has_failed);
    assert_eq!(read_moved_block(), Ok(None));
    drop(stall);
    scenario.wait_until_readable(&store);
}

#[test]
fn a_slow_directory_leaves_read_threads_to_other_disks() {
    const READ_THREAD_COUNT: usize = 16;
    const MIN_FREE_THREAD_COUNT: usize = 4;
    let scenario = Scenario::new();
    let store = scenario.open_store(LONG_TIMEOUT, LONG_TIMEOUT);
    let stall = scenario.stall_lock.write();
    scenario.lookup_count.store(0, Ordering::SeqCst);
    let read_moved_block = || store.read_fragment(scenario.chain[0].header.blob_id);
    let (free_count, results) = thread::scope(|scope| {
        let readers = Vec::from_iter((0..READ_THREAD_COUNT).map(|_| scope.spawn(read_moved_block)));
        let count_free_threads = || readers.iter().filter(|reader| reader.is_finished()).count();
        while count_free_threads() + scenario.lookup_count.load(Ordering::SeqCst)
            < READ_THREAD_COUNT
        {
            thread::sleep(Duration::from_millis(10));
        }
        let free_count = count_free_threads();
        drop(stall);
        (
            free_count,
            Vec::from_iter(readers.into_iter().map(|reader| reader.join().unwrap())),
        )
    });
    assert!(free_count >= MIN_FREE_THREAD_COUNT, "{free_count}");
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert_eq!(errors, vec![StoreError::SlowDirectory; free_count]);
    store.check_directory(0);
    let statistics = &store.get_directory_statistics()[1];
    assert!(statistics.problem.is_some() && !statistics.has_failed);
    assert!(read_moved_block().unwrap().is_some());
    store.check_directory(0);
    assert_eq!(store.get_directory_statistics()[1].problem, None);
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn a_stalled_segment_directory_does_not_block_a_start() {
    let scenario = Scenario::new();
    let stall = scenario.stall_lock.write();
    let store = scenario.open_store(SHORT_TIMEOUT, SHORT_TIMEOUT);
    let statistics = store.get_directory_statistics().remove(1);
    assert!(statistics.has_failed && statistics.problem.unwrap().contains("stalled"));
    assert!(read_fragment(&store, &scenario.chain[1]).is_some());
    drop(stall);
    scenario.wait_until_readable(&store);
}

#[test]
fn a_start_waits_for_a_directory_that_is_slower_than_the_read_timeout() {
    let scenario = Scenario::new();
    let is_first_lookup = std::sync::Once::new();
    (scenario.directory)
        .set_lookup_hook(move || is_first_lookup.call_once(|| thread::sleep(2 * SHORT_TIMEOUT)));
    let store = scenario.open_store(SHORT_TIMEOUT, LONG_TIMEOUT);
    assert!(!store.get_directory_statistics()[1].has_failed);
    assert_eq!(store.get_statistics().damage_count, 0);
}
