//! The usage counters. The model, crash, relocation and migration tests check them too.

use crate::fixture::*;
use certda_core::*;
use certda_store::{Disk, Store};
use std::time::Duration;

const APP_ID: AppId = AppId([1; 32]);

fn get_counts(store: &Store) -> (u64, u64) {
    let usage = read_usage(store, APP_ID).unwrap();
    (usage.blob_count, usage.blob_bytes)
}

fn certify_subject(block: &Block, subject: Subject, second: u64) -> Record {
    Record::Certificate(Certificate {
        subject,
        timestamp: START + Duration::from_secs(second),
        ..block.to_certificate()
    })
}

fn certify_blob(block: &Block, second: u64) -> Record {
    let (app_id, blob_id) = (block.header.app_id, block.header.blob_id);
    certify_subject(block, Subject::Blob { app_id, blob_id }, second)
}

#[test]
fn a_blob_counts_once_from_when_it_has_a_certificate_and_a_fragment() {
    let (fixture, _) = Fixture::in_memory(None);
    let store = fixture.open_intact();
    let [first, second] = [800, 80].map(|size| Block::new(&fixture.network, 1, None, size, START));
    commit_records(
        &store,
        &[first.to_fragment_record(), certify_blob(&second, 0)],
    );
    commit_blocks(&store, &create_chain(&fixture.network, 2, 3, 8));
    assert_eq!(get_counts(&store), (0, 0));
    commit_records(
        &store,
        &[certify_blob(&first, 0), second.to_fragment_record()],
    );
    assert_eq!(get_counts(&store), (2, 880));
    commit_records(&store, &first.to_records());
    commit_records(&store, &[certify_blob(&first, 9), certify_blob(&second, 0)]);
    assert_eq!(get_counts(&store), (2, 880));
}

#[test]
fn damage_repair_and_a_rebuild_keep_the_count() {
    let (fixture, disk) = Fixture::in_memory(None);
    let chain = create_chain(&fixture.network, 1, 3, 800);
    let store = fixture.open_intact();
    commit_blocks(&store, &chain);
    fixture.flip_bit(&chain[1].to_fragment_record(), 200);
    assert_eq!(read_fragment(&store, &chain[1]), None);
    assert_eq!(get_counts(&store), (3, 2400));
    commit_records(&store, &[chain[1].to_fragment_record()]);
    assert_eq!(get_counts(&store), (3, 2400));
    drop(store);
    disk.remove_index().unwrap();
    assert_eq!(get_counts(&fixture.open_store().store), (3, 2400));
}

#[test]
fn a_proof_counts_instead_of_its_invalid_encoding() {
    let (fixture, _) = Fixture::in_memory(None);
    let store = fixture.open_intact();
    let [invalid, proof] =
        [800, 1000].map(|size| Block::new(&fixture.network, 1, None, size, START));
    commit_blocks(&store, std::slice::from_ref(&invalid));
    assert_eq!(get_counts(&store), (1, 800));
    let subject = Subject::InvalidEncoding {
        app_id: APP_ID,
        blob_id: invalid.header.blob_id,
        proof_blob_id: proof.header.blob_id,
    };
    commit_records(
        &store,
        &[
            proof.to_fragment_record(),
            certify_subject(&proof, subject, 1),
        ],
    );
    assert_eq!(get_counts(&store), (1, 1000));
}

#[test]
fn a_blob_leaves_the_count_when_its_latest_certificate_expires() {
    // Time slots of one second, so that each timestamp here starts one.
    let (fixture, disk) = Fixture::in_memory(Some(Duration::from_secs(32)));
    let chain = create_chain(&fixture.network, 1, 100, 80);
    let mut store = fixture.open_intact();
    for second in 0..160 {
        commit_blocks(&store, chain.get(second..=second).unwrap_or_default());
        // Before and after the expiry of the blob's first certificate.
        if let Some(block) = [(20, &chain[0]), (70, &chain[1])]
            .iter()
            .find(|(time, _)| *time == second)
        {
            let timestamp = START + Duration::from_secs(second as u64);
            let renewed = Block {
                timestamp,
                ..block.1.clone()
            };
            commit_records(
                &store,
                &[
                    renewed.to_fragment_record(),
                    certify_blob(&renewed, second as u64),
                ],
            );
        }
        if second == 50 {
            drop(store);
            store = fixture.open_intact();
        } else if second == 80 {
            drop(store);
            disk.remove_index().unwrap();
            store = fixture.open_store().store;
        }
        maintain_at(&store, second as u64);
        let keys = list_keys(&store).into_iter();
        let certificates = keys.map(|key| store.read_certificate(&key).unwrap().unwrap());
        let blob_ids = certificates.map(|certificate| certificate.subject.blob_id());
        let blob_count = std::collections::BTreeSet::from_iter(blob_ids).len() as u64;
        assert_eq!(
            get_counts(&store),
            (blob_count, 80 * blob_count),
            "second {second}"
        );
    }
    assert_eq!(get_counts(&store), (0, 0));
    store.flush().unwrap();
    assert!(
        disk.list_index_entries()
            .iter()
            .all(|(key, _)| key[0] != b'n')
    );
}
