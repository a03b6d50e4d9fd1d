//! Segments in which repaired records lie between new ones.

use crate::directories::{count_segment_files, create_directory, run_transfers};
use crate::fixture::*;
use certda_core::*;
use certda_store::{MemoryDisk, Store};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{sync::Arc, time::Duration};

const RETENTION_SECONDS: usize = 240;
/// The retention, the clock allowance, and the allowance of the expiry clock.
const EXPIRY_SECONDS: usize = RETENTION_SECONDS + 10;
const BLOCK_BYTES: usize = 8000;

fn create_fixture() -> (Fixture, MemoryDisk, Vec<Block>) {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(RETENTION_SECONDS as u64)));
    let chain = create_chain(
        &fixture.network,
        1,
        4 * RETENTION_SECONDS as u64,
        BLOCK_BYTES,
    );
    (fixture, disk, chain)
}

/// Returns the number of records copied.
pub fn relocate_records(store: &Store) -> usize {
    let steps = std::iter::from_fn(|| store.prepare_relocation().unwrap());
    let commit_step = |records: Vec<Record>| {
        commit_records(store, &records);
        records.len()
    };
    steps.map(commit_step).sum()
}

/// [`relocate_records`] as a validator runs it on a disk that refuses appends.
fn relocate_into_headroom(store: &Store) {
    while let Some(copies) = store.prepare_relocation().unwrap() {
        store.commit_copies(&copies).unwrap();
    }
}

/// Asserts that every unexpired block of `written` is whole, and that each state can be read or is
/// shown to have expired.
fn check_blocks(store: &Store, written: &[Block]) {
    let app_id = written[0].header.app_id;
    let get_sequence =
        |certificate: &Certificate| certificate.subject.state_header().unwrap().sequence;
    let live = &written[written.len().saturating_sub(RETENTION_SECONDS)..];
    let states = store.read_states(app_id, 0, u16::MAX).unwrap();
    assert!(states.ends_with(&Vec::from_iter(live.iter().map(Block::to_certificate))));
    for block in live {
        assert_eq!(read_fragment(store, block).as_ref(), Some(&block.fragment));
        assert!(store.read_certificate(&block.to_key()).unwrap().is_some());
    }
    let last_expired = store.read_last_expired(app_id).unwrap();
    let first_unexpired = last_expired.map_or(0, |certificate| get_sequence(&certificate) + 1);
    assert!(first_unexpired <= live[0].header.sequence);
    let readable = states.iter().map(get_sequence);
    let readable = readable.filter(|sequence| *sequence >= first_unexpired);
    assert!(readable.eq(first_unexpired..written.len() as u64));
    assert_eq!(list_missing_ids(store), []);
}

/// Starts on an empty disk after one retention, and repairs `history` at 15 times the rate of new
/// blocks. Returns the peak of the stored bytes and the number of records copied.
fn simulate_refill(order_history: fn(&mut [Block]), is_relocating: bool) -> (u64, usize) {
    let (fixture, _, chain) = create_fixture();
    let mut history = chain[..RETENTION_SECONDS].to_vec();
    order_history(&mut history);
    let mut batches = history.chunks(15);
    let store = fixture.open_intact();
    let (mut peak_bytes, mut copy_count) = (0, 0);
    for second in RETENTION_SECONDS..chain.len() {
        commit_blocks(&store, batches.next().unwrap_or_default());
        commit_blocks(&store, &chain[second..=second]);
        maintain_at(&store, second as u64);
        if is_relocating {
            let added_count = relocate_records(&store);
            // Copies must not make later segments mixed for ever.
            assert!(added_count == 0 || second < 3 * RETENTION_SECONDS);
            copy_count += added_count;
        }
        peak_bytes = peak_bytes.max(store.get_statistics().stored_bytes);
        if batches.len() == 0 && second % 10 == 0 {
            check_blocks(&store, &chain[..=second]);
        }
    }
    assert_eq!(store.get_statistics().damage_count, 0);
    (peak_bytes, copy_count)
}

fn shuffle_blocks(blocks: &mut [Block]) {
    let mut random = Random(1);
    blocks.sort_by_cached_key(|_| random.draw_below(u64::MAX));
}

/// Returns the peak of the stored bytes without any repair.
fn measure_steady_bytes() -> u64 {
    let (fixture, _, chain) = create_fixture();
    let store = fixture.open_intact();
    let write_block = |second| {
        commit_blocks(&store, &chain[second..=second]);
        maintain_at(&store, second as u64);
        assert_eq!(store.prepare_relocation().unwrap(), None);
        store.get_statistics().stored_bytes
    };
    (0..chain.len()).map(write_block).max().unwrap()
}

#[test]
fn a_refilled_disk_stays_near_its_steady_size() {
    let steady_bytes = measure_steady_bytes();
    let compute_percent =
        |(peak_bytes, copy_count): (u64, usize)| (100 * peak_bytes / steady_bytes, copy_count);
    let (unrelocated, _) = compute_percent(simulate_refill(|_| {}, false));
    let ordered = compute_percent(simulate_refill(|_| {}, true));
    let shuffled = compute_percent(simulate_refill(shuffle_blocks, true));
    println!("percent of the steady size, and copies: {unrelocated}, {ordered:?}, {shuffled:?}");
    assert!(unrelocated > 160, "{unrelocated}");
    assert!(
        ordered.0 < 125 && ordered.1 < RETENTION_SECONDS,
        "{ordered:?}"
    );
    assert!(
        shuffled.0 < 135 && shuffled.1 < 6 * RETENTION_SECONDS,
        "{shuffled:?}"
    );
}

/// A store whose first segment holds blocks 0 to 9 between blocks 200 and 201, and is due for
/// relocation. Returns those two.
fn create_mixed_store() -> (Fixture, MemoryDisk, Store, Vec<Block>) {
    let (fixture, disk, chain) = create_fixture();
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[200..=200]);
    commit_blocks(&store, &chain[..10]);
    commit_blocks(&store, &chain[201..=201]);
    drop(store);
    let store = fixture.open_intact();
    let proven_second = EXPIRY_SECONDS + 60;
    commit_blocks(&store, &chain[proven_second..=proven_second]);
    maintain_at(&store, proven_second as u64);
    (fixture, disk, store, chain[200..=201].to_vec())
}

fn check_live_blocks(store: &Store, live: &[Block]) {
    for block in live {
        assert_eq!(read_fragment(store, block).as_ref(), Some(&block.fragment));
    }
    let states = store.read_states(live[0].header.app_id, 200, 2).unwrap();
    assert_eq!(
        states,
        Vec::from_iter(live.iter().map(Block::to_certificate))
    );
}

/// Asserts that the mixed segment is gone.
fn finish_relocation(fixture: &Fixture, store: &Store) {
    relocate_records(store);
    store.flush().unwrap();
    assert_ne!(fixture.list_segments()[0], "segment-0000000001.log");
}

#[test]
fn copies_that_were_not_committed_are_returned_again() {
    let (fixture, _, store, live) = create_mixed_store();
    let records = store.prepare_relocation().unwrap().unwrap();
    assert_eq!(records.len(), 4);
    assert_eq!(store.prepare_relocation().unwrap().unwrap(), records);
    commit_records(&store, &records[..2]);
    assert_eq!(store.prepare_relocation().unwrap().unwrap(), records[2..]);
    finish_relocation(&fixture, &store);
    check_live_blocks(&store, &live);
    let last_expired = store.read_last_expired(live[0].header.app_id).unwrap();
    let header = *last_expired.unwrap().subject.state_header().unwrap();
    assert_eq!(header.sequence, 9);
}

#[test]
fn one_failed_lookup_in_a_segment_directory_skips_no_record() {
    let (fixture, disk, store, live) = create_mixed_store();
    drop(store);
    let directory = create_directory(&fixture);
    disk.set_segment_directories(vec![(directory.clone(), false)]);
    let store = fixture.open_intact();
    maintain_at(&store, EXPIRY_SECONDS as u64 + 60);
    run_transfers(&store);
    assert!(count_segment_files(&directory) > 0);
    let (hook_disk, snapshot) = (directory.clone(), directory.take_snapshot());
    let lookup_count = AtomicUsize::new(0);
    directory.set_lookup_hook(move || match lookup_count.fetch_add(1, Ordering::SeqCst) {
        0 => hook_disk.wipe(),
        1 => hook_disk.roll_back(&snapshot),
        _ => {}
    });
    if let Ok(Some(copies)) = store.prepare_relocation() {
        commit_records(&store, &copies);
    }
    assert_eq!(relocate_records(&store), 4);
    store.flush().unwrap();
    check_live_blocks(&store, &live);
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn a_promise_that_is_extended_during_the_copy_is_kept() {
    let (fixture, _, store, live) = create_mixed_store();
    let records = store.prepare_relocation().unwrap().unwrap();
    let (blob_id, timestamp) = (
        live[0].header.blob_id,
        live[0].timestamp + Duration::from_secs(9),
    );
    commit_records(&store, &[Record::Promise { blob_id, timestamp }]);
    commit_records(&store, &records);
    finish_relocation(&fixture, &store);
    check_live_blocks(&store, &live);
    assert_eq!(
        store.get_blob_status(blob_id).unwrap().promised,
        Some(timestamp)
    );
}

#[test]
fn a_damaged_fragment_is_listed_as_missing_and_not_copied() {
    let (fixture, _, store, live) = create_mixed_store();
    fixture.flip_bit(&live[0].to_fragment_record(), 500);
    // The damaged range may become readable again, so its segment waits for the repair.
    relocate_records(&store);
    store.flush().unwrap();
    assert_eq!(fixture.list_segments()[0], "segment-0000000001.log");
    store.mark_restored(|| true).unwrap();
    finish_relocation(&fixture, &store);
    assert_eq!(store.get_statistics().damage_count, 1);
    assert_eq!(list_missing_ids(&store), [live[0].header.blob_id]);
    assert_eq!(
        read_fragment(&store, &live[1]),
        Some(live[1].fragment.clone())
    );
}

#[test]
fn a_power_loss_at_any_write_of_a_relocation_loses_nothing() {
    for write_count in 0.. {
        let (fixture, disk, store, live) = create_mixed_store();
        disk.fail_writes_after(Some(write_count));
        let relocate = || {
            while let Some(records) = store.prepare_relocation()? {
                store.append(&records)?;
                store.commit()?;
            }
            store.flush()
        };
        let is_complete = relocate().is_ok();
        drop(store);
        disk.fail_writes_after(None);
        disk.crash(write_count);

        let store = fixture.open_intact();
        check_live_blocks(&store, &live);
        maintain_at(&store, EXPIRY_SECONDS as u64 + 60);
        finish_relocation(&fixture, &store);
        check_live_blocks(&store, &live);
        assert_eq!(store.get_statistics().damage_count, 0);
        if is_complete {
            return assert!(write_count > 2);
        }
    }
}

#[test]
fn a_read_follows_a_record_that_moves_after_its_lookup() {
    let reads: [fn(&Store, &Block) -> bool; 3] = [
        |store, block| read_fragment(store, block).is_some(),
        |store, block| store.read_certificate(&block.to_key()).unwrap().is_some(),
        |store, block| {
            store
                .read_states(block.header.app_id, 200, 2)
                .unwrap()
                .len()
                == 2
        },
    ];
    for read in reads {
        let (fixture, disk, store, live) = create_mixed_store();
        let (store, lookup_count) = (Arc::new(store), Arc::new(AtomicUsize::new(0)));
        let counter = lookup_count.clone();
        disk.set_lookup_hook(move || {
            counter.fetch_add(1, Ordering::Relaxed);
        });
        assert!(read(&store, &live[0]));

        // The last lookup of a read opens the segment.
        let weak_store = Arc::downgrade(&store);
        disk.set_lookup_hook(move || {
            if lookup_count.fetch_sub(1, Ordering::Relaxed) == 1 {
                relocate_records(&weak_store.upgrade().unwrap());
            }
        });
        assert!(read(&store, &live[0]));
        assert_ne!(fixture.list_segments()[0], "segment-0000000001.log");
        assert_eq!(store.get_statistics().damage_count, 0);
    }
}

#[test]
fn a_full_disk_interrupts_a_relocation_and_loses_nothing() {
    let (fixture, disk, store, live) = create_mixed_store();
    commit_records(&store, &store.prepare_relocation().unwrap().unwrap());
    assert_eq!(store.prepare_relocation(), Ok(Some(Vec::new())));
    // No checkpoint records the copies, and a tombstone replaces the segment.
    disk.set_capacity(Some(0));
    assert!(store.flush().is_err());
    assert_ne!(fixture.list_segments()[0], "segment-0000000001.log");
    drop(store);
    disk.set_capacity(None);
    disk.crash(0);
    check_live_blocks(&fixture.open_intact(), &live);
}

#[test]
fn a_state_that_expires_before_its_copy_is_committed_becomes_last_expired() {
    let (fixture, _, store, live) = create_mixed_store();
    commit_records(&store, &store.prepare_relocation().unwrap().unwrap()[..1]);
    // The horizon passes block 200, and not block 201.
    let elapsed = Duration::from_millis(1000 * (EXPIRY_SECONDS as u64 + 200) + 500);
    store
        .maintain_storage(START + elapsed - Duration::from_secs(5), elapsed)
        .unwrap();
    assert!(!store.contains_certificate(&live[0].to_key()).unwrap());
    assert!(store.contains_certificate(&live[1].to_key()).unwrap());
    finish_relocation(&fixture, &store);
    let last_expired = store.read_last_expired(live[0].header.app_id).unwrap();
    assert_eq!(last_expired, Some(live[0].to_certificate()));
}

#[test]
fn a_relocation_leaves_half_of_the_backlog_to_votes() {
    let (fixture, _, store, live) = create_mixed_store();
    let records = store.prepare_relocation().unwrap().unwrap();
    let promise = Record::Promise {
        blob_id: live[0].header.blob_id,
        timestamp: live[0].timestamp,
    };
    for _ in 0..2 {
        commit_records(&store, &vec![promise.clone(); 60_000]);
    }
    assert_eq!(store.prepare_relocation(), Ok(None));
    store.flush().unwrap();
    assert_eq!(store.prepare_relocation(), Ok(Some(records)));
    finish_relocation(&fixture, &store);
    check_live_blocks(&store, &live);
}

#[test]
fn a_provisional_horizon_starts_no_relocation() {
    let (fixture, _, chain) = create_fixture();
    let store = fixture.open_intact();
    let blocks = chain[..10].iter().chain([&chain[200]]);
    commit_records(
        &store,
        &Vec::from_iter(blocks.map(Block::to_fragment_record)),
    );
    maintain_at(&store, RETENTION_SECONDS as u64);
    maintain_at(&store, EXPIRY_SECONDS as u64 + 60);
    // The horizon has passed the first ten fragments, so they are no longer recent.
    let is_recent = |index: usize| {
        store
            .get_recent_fragment(chain[index].header.blob_id)
            .is_some()
    };
    assert_eq!([0, 9, 200].map(is_recent), [false, false, true]);
    assert_eq!(store.prepare_relocation(), Ok(None));

    // The first certificate shows that the clock was ahead, and that nothing has expired.
    commit_records(&store, &[Record::Certificate(chain[0].to_certificate())]);
    relocate_records(&store);
    store.flush().unwrap();
    assert!(read_fragment(&store, &chain[0]).is_some());
}

#[test]
fn a_relocation_starts_only_with_free_space_for_its_copies() {
    let (fixture, disk, store, live) = create_mixed_store();
    let live_bytes = 2 * live[0].fragment.data.len() as u64;
    let has_started_with = |capacity_bytes| {
        disk.set_capacity(Some(capacity_bytes));
        let elapsed = Duration::from_secs(EXPIRY_SECONDS as u64 + 60);
        let _ = store.maintain_storage(START + elapsed, elapsed);
        store.prepare_relocation().unwrap().is_some()
    };
    let stored_bytes = store.get_statistics().stored_bytes;
    let mut free_bytes = Vec::new();
    for capacity_bytes in (stored_bytes..).step_by(1000) {
        if has_started_with(capacity_bytes) {
            break;
        }
        free_bytes.push(certda_store::Disk::get_space(&disk).unwrap().free_bytes);
    }
    let last_refused_bytes = *free_bytes.last().unwrap();
    assert!(
        (live_bytes..2 * live_bytes).contains(&last_refused_bytes),
        "{last_refused_bytes}"
    );
    relocate_into_headroom(&store);
    finish_relocation(&fixture, &store);
    check_live_blocks(&store, &live);
}

#[test]
fn a_clock_that_is_set_back_during_a_relocation_keeps_the_skipped_records() {
    for is_released in [false, true] {
        let (fixture, _, store, _) = create_mixed_store();
        let skipped = create_fixture().2.remove(0);
        commit_records(&store, &store.prepare_relocation().unwrap().unwrap());
        if is_released {
            assert_eq!(store.prepare_relocation(), Ok(Some(Vec::new())));
        }
        maintain_at(&store, 10);
        relocate_records(&store);
        store.flush().unwrap();
        assert_eq!(fixture.list_segments()[0], "segment-0000000001.log");
        assert_eq!(read_fragment(&store, &skipped), Some(skipped.fragment));
    }
}

#[test]
fn a_full_disk_frees_the_expired_part_of_a_mixed_segment() {
    let (fixture, disk, store, live) = create_mixed_store();
    let space = certda_store::Disk::get_space(&disk).unwrap();
    // The live records take about 9 KB, so their copies would fit.
    disk.set_capacity(Some(space.total_bytes - space.free_bytes + 14_000));
    store.flush().unwrap();
    relocate_into_headroom(&store);
    store.flush().unwrap();
    assert_ne!(fixture.list_segments()[0], "segment-0000000001.log");
    assert_eq!(store.get_statistics().write_error, None);
    check_live_blocks(&store, &live);
}

#[test]
fn a_relocation_that_starts_ends_with_any_free_space() {
    for free_bytes in (0..30_000).step_by(250) {
        let (fixture, disk, _, live) = create_mixed_store();
        // After a start, the active segment has no preallocated space to give back.
        let store = fixture.open_intact();
        maintain_at(&store, EXPIRY_SECONDS as u64 + 60);
        commit_records(&store, &[live[1].to_lock_record()]);
        let space = certda_store::Disk::get_space(&disk).unwrap();
        disk.set_capacity(Some(space.total_bytes - space.free_bytes + free_bytes));
        let relocate = || {
            let mut has_started = false;
            while let Some(copies) = store.prepare_relocation()? {
                store.commit_copies(&copies)?;
                has_started = true;
            }
            Ok::<_, certda_store::StoreError>(has_started)
        };
        let result = relocate();
        let is_freed = fixture.list_segments()[0] != "segment-0000000001.log";
        assert_eq!(result, Ok(is_freed), "{free_bytes}");
        assert!(is_freed || free_bytes < 20_000, "{free_bytes}");
        check_live_blocks(&store, &live);
    }
}

#[test]
fn a_relocation_ends_although_a_promise_is_extended_during_each_copy() {
    let (fixture, _, store, live) = create_mixed_store();
    let blob_id = live[0].header.blob_id;
    // Without the promises, two steps release the segment.
    for step_count in 1..=100 {
        let records = store.prepare_relocation().unwrap().unwrap_or_default();
        assert!(step_count > 1 || records.len() == 4);
        let timestamp = live[0].timestamp + Duration::from_millis(step_count);
        commit_records(&store, &[Record::Promise { blob_id, timestamp }]);
        commit_records(&store, &records);
    }
    store.flush().unwrap();
    let first_segment = fixture.list_segments().remove(0);
    finish_relocation(&fixture, &store);
    check_live_blocks(&store, &live);
    assert_ne!(first_segment, "segment-0000000001.log");
}

#[test]
fn consecutive_relocations_leave_space_for_votes() {
    let (fixture, disk, chain) = create_fixture();
    // Each start begins a segment.
    for (expired, live) in chain[..24].chunks(3).zip(chain[200..].chunks(2)) {
        commit_blocks(&fixture.open_intact(), &[expired, live].concat());
    }
    let store = fixture.open_intact();
    let proven_second = EXPIRY_SECONDS + 60;
    commit_blocks(&store, &chain[proven_second..=proven_second]);
    maintain_at(&store, proven_second as u64);
    let space = certda_store::Disk::get_space(&disk).unwrap();
    // The copies of each of the 8 segments take about 9 KB.
    disk.set_capacity(Some(space.total_bytes - space.free_bytes + 70_000));
    store.flush().unwrap();
    assert!(store.get_statistics().writable_bytes > 30_000);
    let relocate_and_vote = || {
        while let Some(records) = store.prepare_relocation()? {
            store.append(&records)?;
            store.commit()?;
        }
        store.append(&chain[proven_second + 1].to_records())
    };
    assert_ne!(
        relocate_and_vote().err(),
        Some(certda_store::StoreError::DiskFull)
    );
}

/// A later record for a live or an expired fragment is committed before each operation of a relocation.
#[test]
fn a_fragment_outlasts_a_promise_from_any_point_of_a_relocation() {
    let chain = create_fixture().2;
    let create_promise = |block: &Block, timestamp| Record::Promise {
        blob_id: block.header.blob_id,
        timestamp,
    };
    let create_copy = |block: &Block, timestamp| Record::Fragment {
        fragment: block.fragment.clone(),
        timestamp,
    };
    // The slack is 30 s. Beyond it a vote stores a copy, but `append` accepts a promise too.
    for (block_index, promised_second) in [(200, 230), (200, 300), (0, 300)] {
        let block = &chain[block_index];
        let timestamp = START + Duration::from_secs(promised_second);
        for record in [create_promise, create_copy].map(|create| create(block, timestamp)) {
            for (operation_index, has_crash) in (0..7).flat_map(|i| [(i, false), (i, true)]) {
                let (fixture, disk, mut store, _) = create_mixed_store();
                let mut copies = Vec::new();
                for index in 0..7 {
                    // Once the expired fragment is gone, a vote must store it again.
                    if index == operation_index && read_fragment(&store, block).is_none() {
                        commit_records(&store, &[create_copy(block, timestamp)]);
                    } else if index == operation_index {
                        commit_records(&store, std::slice::from_ref(&record));
                    }
                    match index % 2 {
                        0 => copies = store.prepare_relocation().unwrap().unwrap_or_default(),
                        _ => commit_records(&store, &copies),
                    }
                }
                if has_crash {
                    drop(store);
                    disk.crash(operation_index);
                    store = fixture.open_intact();
                }
                let end_second = promised_second as usize + RETENTION_SECONDS;
                for second in (EXPIRY_SECONDS + 70..=end_second).step_by(10) {
                    commit_blocks(&store, &chain[second..=second]);
                    maintain_at(&store, second as u64);
                    relocate_records(&store);
                }
                assert_ne!(fixture.list_segments()[0], "segment-0000000001.log");
                let case = (block_index, promised_second, operation_index, has_crash);
                assert_eq!(get_promise(&store, block), Some(timestamp), "{case:?}");
                assert_eq!(read_fragment(&store, block).as_ref(), Some(&block.fragment));
            }
        }
    }
}
