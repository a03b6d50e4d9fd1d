//! Retention (S13).

use crate::fixture::*;
use certda_core::*;
use certda_store::{Disk, MemoryDisk, Store};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{sync::Arc, time::Duration};

const RETENTION: Duration = Duration::from_secs(16);
const ALLOWANCE: Duration = Duration::from_secs(5);

#[test]
fn data_outlives_its_promise_and_disk_use_stays_near_rate_times_retention() {
    for fixture in Fixture::on_each_medium(Some(RETENTION)) {
        let chain = create_chain(&fixture.network, 1, 80, 8000);
        let app_id = chain[0].header.app_id;
        let store = fixture.open_intact();
        for second in 0..80 {
            commit_blocks(&store, &chain[second..=second]);
            maintain_at(&store, second as u64);
            for (block, age) in chain[..=second].iter().rev().zip(0..) {
                let is_stored = read_fragment(&store, block).is_some();
                assert!(
                    is_stored || age > (RETENTION + ALLOWANCE).as_secs(),
                    "age {age}"
                );
                assert!(!is_stored || age < 35, "age {age}");
            }
        }
        assert_eq!(
            list_keys(&store),
            Vec::from_iter(chain[53..].iter().map(Block::to_key))
        );
        let first = store.read_states(app_id, 0, 80).unwrap()[0]
            .subject
            .state_header()
            .unwrap()
            .sequence;
        let last_expired = chain[first as usize - 1].to_certificate();
        assert_eq!(store.read_last_expired(app_id).unwrap(), Some(last_expired));
        assert_eq!(list_missing_ids(&store), []);

        (80..130).for_each(|second| maintain_at(&store, second));
        assert_eq!(
            (fixture.list_segments().len(), list_keys(&store).len()),
            (1, 0)
        );
        assert_eq!(store.get_statistics().damage_count, 0);
        drop(store);
        let opened = fixture.open_store();
        let head = Some(chain[79].to_certificate());
        assert_eq!(opened.store.read_last_expired(app_id).unwrap(), head);
        assert_eq!(
            (&opened.apps[&app_id].head, opened.lock_loss),
            (&head, None)
        );
    }
}

/// The network has epoch 0, so it may lack a longer retention of epoch 1.
#[test]
fn nothing_expires_until_the_network_has_reached_the_marked_epoch() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let chain = create_chain(&fixture.network, 1, 1, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    store.mark_epoch(Epoch(1)).unwrap();
    drop(store);
    let store = fixture.open_store().store;
    store.mark_epoch(Epoch::FIRST).unwrap();
    (0..60).for_each(|second| maintain_at(&store, second));
    assert_eq!(list_keys(&store), [chain[0].to_key()]);
    store.mark_epoch(Epoch(1)).unwrap();
    (60..120).for_each(|second| maintain_at(&store, second));
    assert_eq!(list_keys(&store), []);
}

#[test]
fn expiry_empties_the_lists_and_the_index() {
    let (fixture, disk) = Fixture::in_memory(Some(RETENTION));
    let chain = create_chain(&fixture.network, 1, 3, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..1]);
    commit_records(
        &store,
        &[
            chain[1].to_fragment_record(),
            Record::Certificate(chain[2].to_certificate()),
        ],
    );
    maintain_at(&store, 3);
    assert_eq!(
        (
            list_missing_ids(&store).len(),
            get_promise(&store, &chain[1])
        ),
        (1, Some(chain[1].timestamp))
    );
    (4..60).for_each(|second| maintain_at(&store, second));
    assert_eq!(
        (
            list_missing_ids(&store).len(),
            get_promise(&store, &chain[1])
        ),
        (0, None)
    );
    assert!(store.get_recent_fragment(chain[1].header.blob_id).is_none());
    // The app, its last expired certificate, the active segment and the checkpoint.
    assert_eq!(disk.list_index_entries().len(), 4);
    // The mark, its anchor, the synced count, the copy of the locks, the active segment and the index.
    assert_eq!(disk.list_files().unwrap().len(), 6);
}

#[test]
fn a_wall_clock_that_jumps_forward_deletes_nothing() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let chain = create_chain(&fixture.network, 1, 1, 100);
    let next_year = START + Duration::from_secs(365 * 86_400);
    commit_blocks(&fixture.open_intact(), &chain);
    for _restart in 0..2 {
        let store = fixture.open_intact();
        for second in 0..10 {
            store
                .maintain_storage(next_year, Duration::from_secs(second))
                .unwrap();
        }
        assert!(read_fragment(&store, &chain[0]).is_some());
        assert_eq!(list_keys(&store).len(), 1);
    }
    // A certificate proves that the time has really passed.
    let store = fixture.open_intact();
    commit_blocks(
        &store,
        &[Block::new(&fixture.network, 2, None, 100, next_year)],
    );
    store
        .maintain_storage(next_year, Duration::from_secs(9))
        .unwrap();
    assert!(read_fragment(&store, &chain[0]).is_none());
}

#[test]
fn an_extended_promise_is_kept_and_cannot_pin_a_segment() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let block = Block::new(&fixture.network, 1, None, 100, START);
    let blob_id = block.header.blob_id;
    let store = fixture.open_intact();
    commit_blocks(&store, std::slice::from_ref(&block));
    let info = store.get_recent_fragment(blob_id).unwrap();
    let timestamp = START + RETENTION / 8;
    assert!(store.can_extend_promise(&info, timestamp));
    assert!(!store.can_extend_promise(&info, timestamp + Duration::from_millis(1)));
    // Expiry honours the promise although it is still buffered.
    store
        .append(&[Record::Promise { blob_id, timestamp }])
        .unwrap();
    (0..=23).for_each(|second| maintain_at(&store, second));
    assert!(read_fragment(&store, &block).is_some());
    assert!(!store.can_extend_promise(&info, START));
}

#[test]
fn unlimited_retention_deletes_nothing() {
    let (fixture, _) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 40, 20_000);
    let store = fixture.open_intact();
    for (block, year) in chain.iter().zip(0..) {
        commit_records(&store, &block.to_records());
        maintain_at(&store, year * 365 * 86_400);
    }
    assert!(store.get_statistics().segment_count > 2);
    assert!(
        chain
            .iter()
            .all(|block| read_fragment(&store, block).is_some())
    );
}

/// A validator stores a fragment at its own time if the proposal is outside its vote window.
#[test]
fn a_first_fragment_from_a_clock_that_was_ahead_expires_nothing_early() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let next_hour = START + Duration::from_secs(3600);
    let store = fixture.open_intact();
    let block = Block::new(&fixture.network, 2, None, 100, next_hour);
    commit_records(&store, &[block.to_fragment_record()]);
    // Long enough to close that fragment's segment, which would keep the later ones.
    for elapsed in (1..=4).map(Duration::from_secs) {
        store.maintain_storage(next_hour, elapsed).unwrap();
    }

    let chain = create_chain(&fixture.network, 1, 3, 100);
    commit_blocks(&store, &chain);
    store
        .maintain_storage(next_hour, Duration::from_secs(5))
        .unwrap();
    (6..=RETENTION.as_secs()).for_each(|second| maintain_at(&store, second));
    for block in &chain {
        assert_eq!(read_fragment(&store, block), Some(block.fragment.clone()));
    }
    assert_eq!(list_keys(&store).len(), chain.len());
}

#[test]
fn fragments_expire_in_a_store_without_any_certificate() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let block = Block::new(&fixture.network, 1, None, 100, START);
    let store = fixture.open_intact();
    commit_records(&store, &[block.to_fragment_record()]);
    (0..=(RETENTION + ALLOWANCE).as_secs()).for_each(|second| maintain_at(&store, second));
    assert!(read_fragment(&store, &block).is_some());
    (22..35).for_each(|second| maintain_at(&store, second));
    assert!(read_fragment(&store, &block).is_none());
}

/// A store that has expired its only fragment under a clock that is an hour ahead.
fn expire_under_a_fast_clock(fixture: &Fixture) -> (Store, Block) {
    let next_hour = START + Duration::from_secs(3600);
    let store = fixture.open_intact();
    let block = Block::new(&fixture.network, 2, None, 100, next_hour);
    commit_records(&store, &[block.to_fragment_record()]);
    for elapsed in (1..=100).map(Duration::from_secs) {
        store
            .maintain_storage(next_hour + elapsed, elapsed)
            .unwrap();
    }
    assert!(read_fragment(&store, &block).is_none());
    store.flush().unwrap();
    (store, block)
}

#[test]
fn a_clock_that_was_ahead_for_a_whole_retention_expires_nothing_early() {
    for is_certified in [false, true] {
        let (fixture, _) = Fixture::in_memory(Some(RETENTION));
        drop(expire_under_a_fast_clock(&fixture));
        let store = fixture.open_intact();
        let block = Block::new(&fixture.network, 1, None, 100, START);
        commit_records(
            &store,
            &block.to_records()[..1 + 2 * usize::from(is_certified)],
        );
        (0..=(RETENTION + ALLOWANCE).as_secs()).for_each(|second| maintain_at(&store, second));
        assert_eq!(read_fragment(&store, &block), Some(block.fragment.clone()));
        assert_eq!(list_keys(&store).len(), usize::from(is_certified));
        assert_eq!(get_promise(&store, &block), Some(START));
        (22..60).for_each(|second| maintain_at(&store, second));
        assert_eq!(read_fragment(&store, &block), None);
    }
}

#[test]
fn the_first_certificate_overrules_a_clock_that_is_still_ahead() {
    let (fixture, _) = Fixture::in_memory(Some(RETENTION));
    let (store, expired) = expire_under_a_fast_clock(&fixture);
    let block = Block::new(&fixture.network, 1, None, 100, START);
    commit_blocks(&store, std::slice::from_ref(&block));
    for elapsed in (101..=116).map(Duration::from_secs) {
        store
            .maintain_storage(expired.timestamp + elapsed, elapsed)
            .unwrap();
    }
    assert_eq!(read_fragment(&store, &block), Some(block.fragment.clone()));
    assert_eq!(list_keys(&store), [block.to_key()]);
    // The horizon is below the deleted fragment again, and no vote may rely on that fragment.
    assert_eq!(store.get_recent_fragment(expired.header.blob_id), None);
}

#[test]
fn a_first_certificate_committed_during_maintenance_overrules_a_clock_that_is_ahead() {
    for lookup_index in 0.. {
        let (fixture, disk) = Fixture::in_memory(Some(RETENTION));
        let (store, expired) = expire_under_a_fast_clock(&fixture);
        let elapsed = Duration::from_secs(101);
        let now = expired.timestamp + elapsed;
        let block = Block::new(&fixture.network, 1, None, 100, START);
        // Indexing this fragment makes the next lookup, under whichever lock is taken next. The
        // certificate is then committed too late for that lock, and indexed under the one after it.
        let uncertified = Block::new(&fixture.network, 3, None, 100, now);
        let commits = [
            vec![uncertified.to_fragment_record()],
            block.to_records().into(),
        ];
        let (store, lookup_count) = (Arc::new(store), Arc::new(AtomicUsize::new(0)));
        let (weak_store, counter) = (Arc::downgrade(&store), lookup_count.clone());
        disk.set_lookup_hook(move || {
            let commit_index = counter
                .fetch_add(1, Ordering::Relaxed)
                .checked_sub(lookup_index);
            if let Some(records) = commit_index.and_then(|index| commits.get(index)) {
                commit_records(&weak_store.upgrade().unwrap(), records);
            }
        });
        store.maintain_storage(now, elapsed).unwrap();
        if lookup_count.load(Ordering::Relaxed) < lookup_index + 2 {
            assert!(lookup_index > 0, "maintenance made no lookup");
            break;
        }
        assert_eq!(list_keys(&store), [block.to_key()], "lookup {lookup_index}");
    }
}

#[test]
fn validators_that_start_together_close_their_segments_at_different_times() {
    let network = create_network_with_retention(4, Some(Duration::from_secs(48)));
    let chain = create_chain(&network, 1, 20, 100);
    let list_rollover_seconds = |index| {
        let (disk, validator) = (MemoryDisk::new(), ValidatorIndex(index));
        Store::initialize(&disk, &network, validator).unwrap();
        let store = Store::open(Arc::new(disk), network.clone(), validator)
            .unwrap()
            .store;
        (0..=48).for_each(|second| maintain_at(&store, second));
        Vec::from_iter((1..20).filter(|second| {
            let segment_count = store.get_statistics().segment_count;
            commit_blocks(&store, &chain[*second..=*second]);
            maintain_at(&store, 48 + *second as u64);
            store.get_statistics().segment_count > segment_count
        }))
    };
    let expected = [&[8, 16][..], &[6, 14], &[4, 12], &[2, 10, 18]];
    assert_eq!([0, 1, 2, 3].map(list_rollover_seconds), expected);
}

#[test]
#[should_panic(expected = "known issue: the last expired state is lost")]
fn known_issue_a_rebuilt_index_keeps_the_last_expired_state() {
    let (fixture, disk) = Fixture::in_memory(Some(RETENTION));
    let chain = create_chain(&fixture.network, 1, 3, 100);
    let app_id = chain[0].header.app_id;
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    (0..130).for_each(|second| maintain_at(&store, second));
    let expected = Some(chain[2].to_certificate());
    assert_eq!(store.read_last_expired(app_id).unwrap(), expected);
    store.flush().unwrap();
    drop(store);
    disk.remove_index().unwrap();
    assert_eq!(
        fixture.open_intact().read_last_expired(app_id).unwrap(),
        expected,
        "known issue: the last expired state is lost"
    );
}
