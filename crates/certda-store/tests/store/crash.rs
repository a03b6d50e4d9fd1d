//! Power loss at every kind of moment, checked against the model.

use crate::fixture::*;
use crate::model::{check_store, check_usage, draw_record, fold_apps};
use certda_core::Record;
use certda_store::{Store, StoreError};
use std::time::Duration;

/// Runs random operations until one fails. Returns the records whose commit was not confirmed.
fn run_until_failure(
    store: &Store,
    chains: &[Vec<Block>],
    random: &mut Random,
    durable: &mut Vec<Record>,
) -> Vec<Record> {
    for second in 0.. {
        let group: Vec<Record> = (0..=random.draw_below(4))
            .map(|_| draw_record(chains, random))
            .collect();
        store.append(&group).unwrap();
        if store.commit().is_err() {
            return group;
        }
        durable.extend(group);
        if random.draw_below(3) == 0
            && store
                .maintain_storage(START, Duration::from_secs(second * 2))
                .is_err()
        {
            break;
        }
    }
    Vec::new()
}

#[test]
fn power_loss_keeps_every_confirmed_record_and_is_no_lock_loss() {
    let chains =
        [1, 2].map(|app| create_chain(&create_network_with_retention(4, None), app, 12, 20_000));
    for seed in 0..150 {
        let (fixture, disk) = Fixture::in_memory(None);
        let (mut random, mut durable) = (Random(seed), Vec::new());
        let mut store = fixture.open_intact();
        for _ in 0..4 {
            disk.fail_writes_after(Some(random.draw_below(60)));
            let unconfirmed = run_until_failure(&store, &chains, &mut random, &mut durable);
            drop(store);
            if random.draw_below(4) > 0 {
                disk.crash(random.draw_below(u64::MAX));
            }
            // A second power loss, during recovery.
            disk.fail_writes_after(Some(random.draw_below(24)));
            drop(Store::open(
                fixture.open_disk(),
                fixture.network.clone(),
                VALIDATOR,
            ));
            disk.crash(random.draw_below(u64::MAX));

            let opened = fixture.open_store();
            assert_eq!(opened.lock_loss, None, "seed {seed}");
            store = opened.store;
            // Any subset of the unconfirmed records may have survived.
            let is_explained = (0..1 << unconfirmed.len()).any(|mask: u32| {
                let survivors = (0..)
                    .zip(&unconfirmed)
                    .filter(|(bit, _)| mask >> bit & 1 == 1);
                let records: Vec<Record> = durable
                    .iter()
                    .chain(survivors.map(|(_, record)| record))
                    .cloned()
                    .collect();
                let mut apps = fold_apps(&records);
                if apps == opened.apps {
                    return true;
                }
                // A lock of a torn group still binds, but promises no fragment that the log never had.
                let is_torn = records.len() < durable.len() + unconfirmed.len();
                let is_stored = |blob_id| {
                    records.iter().any(|record| {
                        matches!(record, Record::Fragment { fragment, .. }
                        if fixture.network.codec().compute_blob_id(&fragment.header) == blob_id)
                    })
                };
                let is_confirmed = |header| {
                    (durable.iter()).any(
                        |record| matches!(record, Record::Lock(lock) if lock.header() == header),
                    )
                };
                for record in &records[durable.len()..] {
                    if let Record::Lock(lock) = record
                        && !is_stored(lock.header().blob_id)
                        && !is_confirmed(lock.header())
                    {
                        let state = apps.get_mut(&lock.header().app_id).unwrap();
                        state.locks.disown_lock(lock.header());
                    }
                }
                is_torn && apps == opened.apps
            });
            assert!(is_explained, "seed {seed}");
            // Repeating them makes the blobs' facts definite; a head beyond them does so for locks.
            let heads = chains
                .iter()
                .map(|chain| Record::Certificate(chain[11].to_certificate()));
            let is_state = unconfirmed.iter().any(|record| record.app_id().is_some());
            let mut repeated: Vec<Record> = heads.filter(|_| is_state).collect();
            repeated.extend(unconfirmed);
            commit_records(&store, &repeated);
            durable.extend(repeated);
            store.maintain_storage(START, Duration::ZERO).unwrap();
            check_store(&store, &chains, &durable);
            check_usage(&store, &chains, &durable);
            assert!(store.scrub_segments(u64::MAX).unwrap());
            assert_eq!(store.get_statistics().damage_count, 0, "seed {seed}");
            if is_state {
                break;
            }
        }
    }
}

#[test]
fn a_failed_sync_stops_all_later_commits_but_not_reads() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 2, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..1]);
    store.append(&chain[1].to_records()).unwrap();
    disk.fail_writes_after(Some(1));
    assert!(matches!(store.commit(), Err(StoreError::Failed(_))));
    disk.fail_writes_after(None);
    assert!(
        store
            .maintain_storage(START, Duration::from_secs(1))
            .is_err()
    );
    assert!(matches!(store.commit(), Err(StoreError::Failed(_))));
    assert!(matches!(
        store.append(&chain[1].to_records()),
        Err(StoreError::Failed(_))
    ));
    assert!(store.get_statistics().write_error.is_some());
    assert!(read_fragment(&store, &chain[0]).is_some());
    assert!(read_fragment(&store, &chain[1]).is_none());
}

#[test]
fn a_read_error_is_an_error_and_not_damage() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 1, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    disk.fail_reads(true);
    assert!(store.read_fragment(chain[0].header.blob_id).is_err());
    assert!(store.scrub_segments(u64::MAX).is_err());
    disk.fail_reads(false);
    assert!(read_fragment(&store, &chain[0]).is_some());
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn power_loss_during_expiry_keeps_every_unexpired_block() {
    let retention = Duration::from_secs(6);
    let chain = create_chain(&create_network_with_retention(4, None), 1, 120, 2000);
    for seed in 0..60 {
        let (fixture, disk) = Fixture::in_memory(Some(retention));
        let (mut random, mut confirmed_count) = (Random(seed), 0);
        while confirmed_count < chain.len() {
            let opened = fixture.open_store();
            assert_eq!(opened.lock_loss, None, "seed {seed}");
            let store = opened.store;
            assert_eq!(store.get_statistics().damage_count, 0, "seed {seed}");
            for block in chain[..confirmed_count].iter().rev().take(6 + 5) {
                assert!(read_fragment(&store, block).is_some(), "seed {seed}");
                assert!(
                    store.contains_certificate(&block.to_key()).unwrap(),
                    "seed {seed}"
                );
                assert!(opened.apps[&block.header.app_id].next_sequence() > block.header.sequence);
            }
            disk.fail_writes_after(Some(random.draw_below(200)));
            for (block, second) in chain[confirmed_count..].iter().zip(1..) {
                store.append(&block.to_records()).unwrap();
                if store.commit().is_err() {
                    break;
                }
                confirmed_count += 1;
                if store
                    .maintain_storage(block.timestamp, Duration::from_secs(second))
                    .is_err()
                {
                    break;
                }
            }
            drop(store);
            disk.crash(random.draw_below(u64::MAX));
        }
        assert!(
            read_fragment(&fixture.open_intact(), &chain[60]).is_none(),
            "seed {seed}"
        );
    }
}
