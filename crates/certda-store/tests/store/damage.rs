//! Flipped bits, and truncated or deleted segments, found while running and at open.

use crate::fixture::*;
use certda_core::*;
use certda_store::Store;
use std::{collections::BTreeSet, time::Duration};

/// Offsets from a fragment's body: its frame header, its blob header, and its data.
const FRAGMENT_PARTS: [isize; 3] = [-20, 5, 700];

fn scrub_in_steps(store: &Store) {
    while !store.scrub_segments(2000).unwrap() {}
    store.maintain_storage(START, Duration::ZERO).unwrap();
}

#[test]
fn a_damaged_fragment_becomes_missing_and_a_new_copy_repairs_it() {
    for (distance, is_scrubbed) in FRAGMENT_PARTS
        .into_iter()
        .flat_map(|part| [(part, false), (part, true)])
    {
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 5, 3000);
            let store = fixture.open_intact();
            commit_blocks(&store, &chain);
            fixture.flip_bit(&chain[2].to_fragment_record(), distance);
            if is_scrubbed {
                scrub_in_steps(&store);
            } else {
                assert_eq!(read_fragment(&store, &chain[2]), None);
            }
            assert_eq!(list_missing_ids(&store), [chain[2].header.blob_id]);
            assert!(store.get_recent_fragment(chain[2].header.blob_id).is_none());
            let damage_count = store.get_statistics().damage_count;
            assert!(damage_count > 0);
            commit_records(&store, &[chain[2].to_fragment_record()]);
            scrub_in_steps(&store);
            assert_eq!(store.get_statistics().damage_count, damage_count);
            assert_eq!(list_missing_ids(&store), []);
            drop(store);
            let store = fixture.open_intact();
            assert!(
                chain
                    .iter()
                    .all(|block| read_fragment(&store, block).as_ref() == Some(&block.fragment))
            );
        }
    }
}

/// No peer need hold the blob, or a proof of its invalid encoding, from the later promise.
#[test]
fn a_damaged_fragment_is_missing_from_its_certificate_and_not_from_a_later_promise() {
    let (fixture, _) = Fixture::in_memory(None);
    let block = Block::new(&fixture.network, 1, None, 3000, START);
    let (app_id, blob_id) = (block.header.app_id, block.header.blob_id);
    let store = fixture.open_intact();
    commit_records(&store, &block.to_records());
    let timestamp = START + Duration::from_secs(2);
    commit_records(&store, &[Record::Promise { blob_id, timestamp }]);
    fixture.flip_bit(&block.to_fragment_record(), 700);
    assert_eq!(read_fragment(&store, &block), None);
    assert_eq!(store.get_blob_status(blob_id).unwrap().missing, Some(START));

    let certificate = Certificate {
        subject: Subject::InvalidEncoding {
            app_id,
            blob_id,
            proof_blob_id: BlobId([9; 32]),
        },
        timestamp: START + Duration::from_secs(1),
        ..block.to_certificate()
    };
    commit_records(&store, &[Record::Certificate(certificate)]);
    assert_eq!(list_missing_ids(&store), [BlobId([9; 32])]);
}

#[test]
fn the_scrub_checks_merkle_proofs() {
    let (fixture, _) = Fixture::in_memory(None);
    let mut block = Block::new(&fixture.network, 1, None, 100, START);
    block.fragment.merkle_path[0].0[0] ^= 1;
    let store = fixture.open_intact();
    commit_records(&store, &[block.to_fragment_record()]);
    scrub_in_steps(&store);
    assert_eq!(store.get_statistics().damage_count, 1);
    assert_eq!(get_promise(&store, &block), None);
    assert_eq!(read_fragment(&store, &block), None);
    // Only a certificate shows that enough holders exist for a repair.
    assert_eq!(list_missing_ids(&store), []);
    commit_records(&store, &[Record::Certificate(block.to_certificate())]);
    assert_eq!(list_missing_ids(&store), [block.header.blob_id]);
}

#[test]
fn a_damaged_certificate_leaves_the_inventory_until_it_is_stored_again() {
    for is_scrubbed in [false, true] {
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 3, 100);
            let (certificate, app_id) = (
                Record::Certificate(chain[1].to_certificate()),
                chain[1].header.app_id,
            );
            let store = fixture.open_intact();
            commit_blocks(&store, &chain);
            store.flush().unwrap();
            let summaries = store.read_summaries(Bucket::ROOT).unwrap();
            fixture.flip_bit(&certificate, 160);
            if is_scrubbed {
                scrub_in_steps(&store);
            } else {
                assert_eq!(store.read_states(app_id, 0, 3).unwrap().len(), 2);
                store.maintain_storage(START, Duration::ZERO).unwrap();
            }
            assert!(!store.contains_certificate(&chain[1].to_key()).unwrap());
            assert_eq!(list_keys(&store), [chain[0].to_key(), chain[2].to_key()]);
            assert!(store.get_statistics().damage_count > 0);
            commit_records(&store, &[certificate]);
            store.flush().unwrap();
            assert_eq!(store.read_summaries(Bucket::ROOT).unwrap(), summaries);
            assert_eq!(
                store.read_states(app_id, 1, 1).unwrap(),
                [chain[1].to_certificate()]
            );
        }
    }
}

#[test]
fn a_truncated_or_deleted_segment_loses_only_its_records() {
    for case in 0..8 {
        let (is_deleted, is_running, is_last) = (case & 1 > 0, case & 2 > 0, case & 4 > 0);
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 9, 10_000);
            commit_blocks(&fixture.open_intact(), &chain[..4]);
            let store = fixture.open_intact();
            commit_blocks(&store, &chain[4..8]);
            store.flush().unwrap();
            let store = is_running.then_some(store);
            let first = if is_last { 4 } else { 0 };
            let (name, offset) = fixture.find_record(&chain[first + 2].to_fragment_record());
            if is_deleted {
                fixture.remove_file(&name);
            } else {
                fixture.edit_file(&name, |bytes| bytes.truncate(offset));
            }
            let store = store.unwrap_or_else(|| {
                let opened = fixture.open_store();
                assert!(opened.lock_loss.unwrap().contains(&name));
                opened.store.clear_lock_loss(START).unwrap();
                opened.store
            });
            store.maintain_storage(START, Duration::ZERO).unwrap();
            let lost = &chain[if is_deleted { first } else { first + 2 }..first + 4];
            let expected: BTreeSet<_> = lost.iter().map(|block| block.header.blob_id).collect();
            assert_eq!(BTreeSet::from_iter(list_missing_ids(&store)), expected);
            assert_eq!(list_keys(&store).len(), 8 - lost.len());
            assert!(store.get_statistics().damage_count > 0);

            commit_blocks(&store, lost);
            commit_blocks(&store, &chain[8..]);
            drop(store);
            let store = fixture.open_intact();
            scrub_in_steps(&store);
            assert_eq!(
                (list_missing_ids(&store).len(), list_keys(&store).len()),
                (0, 9)
            );
            assert!(
                chain
                    .iter()
                    .all(|block| read_fragment(&store, block).is_some())
            );
            assert_eq!(store.get_statistics().damage_count, 0);
        }
    }
}

#[test]
fn any_flipped_bit_keeps_the_locks_or_reports_their_loss() {
    let chain = create_chain(&create_network_with_retention(4, None), 1, 6, 400);
    let mut records: Vec<Record> = chain.iter().flat_map(Block::to_records).collect();
    records.pop();
    let (fixture, disk) = Fixture::in_memory(None);
    records[..6]
        .chunks(3)
        .for_each(|group| commit_records(&fixture.open_intact(), group));
    let store = fixture.open_intact();
    records[6..]
        .chunks(3)
        .for_each(|group| commit_records(&store, group));
    drop(store);
    let snapshot = disk.take_snapshot();
    for seed in 0..3000 {
        disk.roll_back(&snapshot);
        let flipped = disk.flip_random_bit(seed);
        let opened = fixture.open_store();
        assert!(
            opened.lock_loss.is_some() || opened.apps == crate::model::fold_apps(&records),
            "{flipped:?}"
        );
        scrub_in_steps(&opened.store);
        let missing = list_missing_ids(&opened.store);
        for block in &chain[..5] {
            let is_missing = missing.contains(&block.header.blob_id);
            assert_eq!(
                read_fragment(&opened.store, block),
                (!is_missing).then(|| block.fragment.clone()),
                "{flipped:?}"
            );
        }
    }
}

#[test]
fn arbitrary_index_values_never_cause_a_panic() {
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(4)));
    let chain = create_chain(&fixture.network, 1, 8, 100);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain[..4]);
    commit_records(
        &store,
        &[
            chain[4].to_fragment_record(),
            Record::Certificate(chain[5].to_certificate()),
        ],
    );
    store.flush().unwrap();
    commit_blocks(&store, &chain[6..]);
    drop(store);
    let (snapshot, entries) = (disk.take_snapshot(), disk.list_index_entries());
    let mut random = Random(0);
    for _ in 0..3000 {
        disk.roll_back(&snapshot);
        let (key, mut value) = entries[random.draw_below(entries.len() as u64) as usize].clone();
        let start = random.draw_below(value.len() as u64 + 1) as usize;
        let byte = [0, 1, 255][random.draw_below(3) as usize];
        value
            .iter_mut()
            .skip(start)
            .take(1 << random.draw_below(4))
            .for_each(|target| *target = byte);
        disk.set_index_entry(&key, Some(&value));
        let Ok(opened) = Store::open(fixture.open_disk(), fixture.network.clone(), VALIDATOR)
        else {
            continue;
        };
        for block in &chain {
            if let Ok(Some((fragment, _))) = opened.store.read_fragment(block.header.blob_id) {
                assert_eq!(fragment, block.fragment);
            }
        }
        let _ = opened.store.read_states(chain[0].header.app_id, 0, 8);
        let _ = opened.store.scrub_segments(u64::MAX);
        let _ = opened
            .store
            .maintain_storage(START + Duration::from_secs(99), Duration::from_secs(99));
    }
}

#[test]
fn a_restored_store_stays_so_across_restarts_until_its_next_loss() {
    let is_restored = |store: &Store| store.get_statistics().is_restored;
    for loss in ["read", "scrub", "replay", "locks"] {
        for fixture in Fixture::on_each_medium(None) {
            let chain = create_chain(&fixture.network, 1, 3, 3000);
            let store = fixture.open_intact();
            assert!(!is_restored(&store));
            store.mark_restored(|| true).unwrap();
            drop(store);
            let store = fixture.open_intact();
            commit_blocks(&store, &chain[..2]);
            commit_blocks(&store, &chain[2..]);
            assert!(is_restored(&store));
            if loss != "locks" {
                fixture.flip_bit(&chain[1].to_fragment_record(), 700);
            }
            match loss {
                "read" => assert_eq!(read_fragment(&store, &chain[1]), None),
                "scrub" => scrub_in_steps(&store),
                "locks" => store.clear_lock_loss(START).unwrap(),
                _ => {}
            }
            if loss != "replay" {
                assert!(!is_restored(&store), "{loss}");
                store.flush().unwrap();
            }
            drop(store);
            for _ in 0..2 {
                assert!(!is_restored(&fixture.open_intact()), "{loss}");
            }
        }
    }
}
