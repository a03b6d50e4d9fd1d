//! Preallocation beside concurrent commits leaves the headroom that checkpoints and expiry need.

use crate::fixture::*;
use certda_store::{Disk, MemoryDisk, Store, StoreError};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{sync::Arc, time::Duration};

const CAPACITY_BYTES: u64 = 1 << 20;
const HEADROOM_BYTES: u64 = CAPACITY_BYTES / 16;
const RETENTION: Option<Duration> = Some(Duration::from_secs(10));

/// Commits blocks up to the first refusal.
fn commit_until_refusal(store: &Store, blocks: &[Block]) {
    let is_refused = |block: &Block| store.append(&block.to_records()) == Err(StoreError::DiskFull);
    assert!(blocks.iter().any(is_refused));
    store.commit().unwrap();
}

/// Asserts that the segments expire, and that `block` can then be committed.
fn check_expiry(fixture: &Fixture, store: &Store, block: &Block) {
    let names = fixture.list_segments();
    for elapsed in (3..200).map(Duration::from_secs) {
        let result = store.maintain_storage(START + elapsed, elapsed);
        assert!(matches!(result, Ok(()) | Err(StoreError::DiskFull)));
    }
    assert!(!fixture.list_segments().contains(&names[0]));
    commit_records(store, &block.to_records());
}

#[test]
fn a_commit_at_any_point_of_a_rollover_leaves_half_of_the_headroom() {
    // With `has_idle_call`, the old segment has unused preallocation at the rollover.
    for has_idle_call in [false, true] {
        for lookup_index in 0.. {
            let (fixture, disk) = Fixture::in_memory(RETENTION);
            let chain = create_chain(&fixture.network, 1, 50, 60_000);
            disk.set_capacity(Some(CAPACITY_BYTES));
            let store = Arc::new(fixture.open_intact());
            commit_blocks(&store, &chain[..4]);
            if has_idle_call {
                maintain_at(&store, 0);
            }
            commit_blocks(&store, &chain[4..5]);

            let lookup_count = Arc::new(AtomicUsize::new(0));
            let (weak_store, counter) = (Arc::downgrade(&store), lookup_count.clone());
            let (blocks, hook_disk) = (chain[5..].to_vec(), disk.clone());
            disk.set_lookup_hook(move || {
                if counter.fetch_add(1, Ordering::Relaxed) == lookup_index {
                    commit_until_refusal(&weak_store.upgrade().unwrap(), &blocks);
                    let free_bytes = hook_disk.get_space().unwrap().free_bytes;
                    assert!(
                        free_bytes >= HEADROOM_BYTES / 2,
                        "{free_bytes} free bytes at lookup {lookup_index}"
                    );
                }
            });
            maintain_at(&store, 0);
            disk.set_lookup_hook(|| {});
            assert_eq!(fixture.list_segments().len(), 2);
            if lookup_count.load(Ordering::Relaxed) <= lookup_index {
                assert!(lookup_index > 0, "maintenance made no lookup");
                break;
            }
            check_expiry(&fixture, &store, &chain[49]);
        }
    }
}

#[test]
fn a_commit_after_the_measurement_of_free_space_counts_against_it() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 50, 60_000);
    disk.set_capacity(Some(CAPACITY_BYTES));
    let store = Arc::new(fixture.open_intact());
    let (weak_store, blocks) = (Arc::downgrade(&store), chain[..5].to_vec());
    disk.set_space_hook(move || commit_blocks(&weak_store.upgrade().unwrap(), &blocks));
    maintain_at(&store, 0);
    disk.set_space_hook(|| {});
    assert!(read_fragment(&store, &chain[4]).is_some());
    commit_until_refusal(&store, &chain[5..]);
    assert!(disk.get_space().unwrap().free_bytes >= HEADROOM_BYTES);
}

/// Leaves no free byte once the first rollover has created its segment, so its checkpoint fails.
fn fill_disk_during_rollover(store: &Store, disk: &MemoryDisk) {
    let hook_disk = disk.clone();
    disk.set_lookup_hook(move || {
        if (hook_disk.get_file_content("segment-0000000002.log")).is_some() {
            hook_disk.set_capacity(None);
            let space = hook_disk.get_space().unwrap();
            hook_disk.set_capacity(Some(space.total_bytes - space.free_bytes));
        }
    });
    let result = store.maintain_storage(START, Duration::ZERO);
    assert_eq!(result, Err(StoreError::DiskFull));
    disk.set_lookup_hook(|| {});
}

#[test]
fn a_start_on_a_full_disk_releases_preallocation_and_expiry_resumes() {
    for (committed_count, crash_seed) in [5, 6]
        .into_iter()
        .flat_map(|count| (0..4).map(move |seed| (count, seed)))
    {
        let (fixture, disk) = Fixture::in_memory(RETENTION);
        let chain = create_chain(&fixture.network, 1, 7, 60_000);
        let store = fixture.open_intact();
        commit_blocks(&store, &chain[..5]);
        for block in &chain[5..committed_count] {
            store.append(&block.to_records()).unwrap();
        }
        fill_disk_during_rollover(&store, &disk);
        store.commit().unwrap();
        drop(store);

        drop(fixture.open_intact());
        disk.crash(crash_seed);
        let store = fixture.open_intact();
        assert_eq!(store.get_statistics().damage_count, 0);
        for block in &chain[..committed_count] {
            assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
        }
        check_expiry(&fixture, &store, &chain[6]);
        drop(store);
        fixture.open_intact();
    }
}

#[test]
fn a_start_on_a_full_disk_keeps_checkpointed_lengths_and_torn_writes() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 7, 60_000);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..3]);
    maintain_at(&store, 0);
    store.flush().unwrap();
    commit_blocks(&store, &chain[3..5]);
    store.append(&[chain[5].to_fragment_record()]).unwrap();
    fill_disk_during_rollover(&store, &disk);
    let earlier_count = fixture.read_file("synced");
    store.commit().unwrap();
    drop(store);
    // A power loss during that commit's sync.
    fixture.edit_file("synced", |bytes| *bytes = earlier_count);
    let names = fixture.list_segments();
    fixture.edit_file(&names[1], |bytes| bytes[8192..12_288].fill(0));
    let read_lengths = || Vec::from_iter(names.iter().map(|name| fixture.read_file(name).len()));
    let expected_lengths = read_lengths();
    for _ in 0..2 {
        assert_eq!(fixture.open_intact().get_statistics().damage_count, 0);
        assert_eq!(read_lengths(), expected_lengths);
    }
}
