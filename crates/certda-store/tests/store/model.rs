//! What a store must answer, computed directly from the list of its records.

use crate::fixture::*;
use certda_core::*;
use certda_store::{BlobStatus, MissingBlob, Store};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Records about few blobs, so that duplicates and every order occur.
pub fn draw_record(chains: &[Vec<Block>], random: &mut Random) -> Record {
    let chain = &chains[random.draw_below(chains.len() as u64) as usize];
    let mut draw_block = || chain[random.draw_below(chain.len() as u64) as usize].clone();
    let (mut block, other) = (draw_block(), draw_block());
    block.timestamp = block.timestamp + Duration::from_secs(random.draw_below(3) * 40);
    block.signers.0[0] >>= random.draw_below(2);
    let StateHeader {
        app_id, blob_id, ..
    } = block.header;
    let certify = |subject| {
        Record::Certificate(Certificate {
            subject,
            ..block.to_certificate()
        })
    };
    match random.draw_below(19) {
        0..5 => block.to_fragment_record(),
        5 => Record::Promise {
            blob_id,
            timestamp: block.timestamp,
        },
        6..11 => block.to_lock_record(),
        11..14 => certify(Subject::State(block.header)),
        14 => certify(Subject::Blob { app_id, blob_id }),
        15 => block.to_blob_vote(Authorization::Blob(Ed25519Signature([0xa2; 64]).into())),
        16 => Record::Fence {
            app_id,
            timestamp: block.timestamp,
        },
        17 => Record::Settlement {
            subject: Subject::Blob { app_id, blob_id },
            timestamp: block.timestamp,
        },
        _ => certify(Subject::InvalidEncoding {
            app_id,
            blob_id,
            proof_blob_id: other.header.blob_id,
        }),
    }
}

pub fn fold_apps(records: &[Record]) -> BTreeMap<AppId, AppState> {
    let mut apps = BTreeMap::<AppId, AppState>::new();
    for record in records {
        apply_to_apps(&mut apps, record);
    }
    apps
}

fn list_certificates(records: &[Record]) -> impl Iterator<Item = &Certificate> {
    records.iter().filter_map(|record| match record {
        Record::Certificate(certificate) => Some(certificate),
        _ => None,
    })
}

/// The blob's status, and the signer count of its latest certificate.
fn compute_status(records: &[Record], block: &Block) -> (BlobStatus, u16) {
    let blob_id = block.header.blob_id;
    let (mut is_stored, mut promised) = (false, None);
    for record in records {
        match record {
            Record::Fragment {
                fragment,
                timestamp,
            } if fragment.header == block.fragment.header => {
                (is_stored, promised) = (true, promised.max(Some(*timestamp)));
            }
            Record::Promise {
                blob_id: id,
                timestamp,
            } if *id == blob_id => promised = promised.max(Some(*timestamp)),
            _ => {}
        }
    }
    let promised = promised.filter(|_| is_stored);
    let latest = list_certificates(records)
        .filter(|certificate| certificate.subject.stored_blob_id() == blob_id)
        .map(|certificate| {
            (
                certificate.timestamp,
                certificate.signers.signer_count() as u16,
            )
        })
        .max();
    let invalid_encoding = list_certificates(records)
        .filter(|certificate| matches!(certificate.subject, Subject::InvalidEncoding { blob_id: id, .. } if id == blob_id))
        .map(CertificateKey::from_certificate)
        .max();
    let certified = latest.map(|(timestamp, _)| timestamp);
    let covered = promised.max(invalid_encoding.map(|key| key.timestamp));
    let missing = certified.filter(|_| certified > covered);
    (
        BlobStatus {
            promised,
            certified,
            invalid_encoding,
            missing,
        },
        latest.map_or(0, |(_, count)| count),
    )
}

/// The usage of the app of `chain`, if nothing has expired or is damaged.
pub fn compute_usage(records: &[Record], chain: &[Block]) -> AppUsage {
    let is_counted = |block: &&Block| {
        let (status, _) = compute_status(records, block);
        let invalid_timestamp = status.invalid_encoding.map(|key| key.timestamp);
        status.promised.is_some() && status.certified > invalid_timestamp
    };
    let sizes = (chain.iter().filter(is_counted)).map(|block| block.fragment.header.size);
    AppUsage {
        blob_count: sizes.clone().count() as u64,
        blob_bytes: sizes.sum(),
    }
}

pub fn check_usage(store: &Store, chains: &[Vec<Block>], records: &[Record]) {
    for chain in chains {
        let usage = read_usage(store, chain[0].header.app_id);
        assert_eq!(usage, Some(compute_usage(records, chain)));
    }
}

/// Asserts that `store`, maintained since its last commit, holds exactly `records`.
pub fn check_store(store: &Store, chains: &[Vec<Block>], records: &[Record]) {
    let mut missing = BTreeSet::new();
    for block in chains.iter().flatten() {
        let blob_id = block.header.blob_id;
        let (status, holder_count) = compute_status(records, block);
        assert_eq!(store.get_blob_status(blob_id).unwrap(), status);
        assert_eq!(
            read_fragment(store, block),
            status.promised.map(|_| block.fragment.clone())
        );
        missing.extend(status.missing.map(|timestamp| MissingBlob {
            holder_count,
            timestamp,
            blob_id,
        }));
    }
    let mut listed: Vec<MissingBlob> = Vec::new();
    while let page @ [_, ..] = &store.list_missing(listed.last(), 3).unwrap()[..] {
        listed.extend(page);
    }
    assert_eq!(listed, Vec::from_iter(missing));
    assert_eq!(store.get_statistics().missing_count, listed.len() as u64);

    let keys: BTreeSet<_> = list_certificates(records)
        .map(CertificateKey::from_certificate)
        .collect();
    assert_eq!(list_keys(store), Vec::from_iter(keys.iter().copied()));
    for key in &keys {
        let certificate = store.read_certificate(key).unwrap().unwrap();
        assert_eq!(CertificateKey::from_certificate(&certificate), *key);
    }
    for chain in chains {
        let expected: Vec<CertificateKey> = (chain.iter())
            .filter_map(|block| {
                keys.iter()
                    .rfind(|key| key.subject_hash == block.header.compute_hash())
                    .copied()
            })
            .collect();
        let states = store
            .read_states(chain[0].header.app_id, 0, u16::MAX)
            .unwrap();
        assert_eq!(
            Vec::from_iter(states.iter().map(CertificateKey::from_certificate)),
            expected
        );
    }
}

#[test]
fn answers_match_the_model_for_any_record_order() {
    for (seed, fixture) in (0..).zip(Fixture::on_each_medium(None)) {
        let chains = [1, 2].map(|app| create_chain(&fixture.network, app, 30, 3000));
        let (mut random, mut records) = (Random(seed), Vec::new());
        let mut store = fixture.open_intact();
        for round in 1..=20 {
            let group: Vec<Record> = (0..20).map(|_| draw_record(&chains, &mut random)).collect();
            commit_records(&store, &group);
            records.extend(group);
            if round % 7 == 0 {
                drop(store);
                let opened = fixture.open_store();
                assert_eq!((opened.apps, opened.lock_loss), (fold_apps(&records), None));
                store = opened.store;
            }
            store
                .maintain_storage(START, Duration::from_secs(round * 4))
                .unwrap();
            check_store(&store, &chains, &records);
            check_usage(&store, &chains, &records);
        }
        assert!(store.scrub_segments(u64::MAX).unwrap());
        assert_eq!(store.get_statistics().damage_count, 0);
    }
}

#[test]
fn summaries_depend_only_on_the_set_of_keys() {
    let summarize = |blocks: &[Block]| {
        let store = Fixture::in_memory(None).0.open_intact();
        for (block, second) in blocks.iter().zip(0..) {
            commit_records(&store, &[Record::Certificate(block.to_certificate())]);
            store
                .maintain_storage(START, Duration::from_secs(second))
                .unwrap();
        }
        store.read_summaries(Bucket::ROOT).unwrap()
    };
    let network = create_network_with_retention(4, None);
    let mut chain = create_chain(&network, 1, 70, 8);
    let expected = summarize(&chain);
    chain.reverse();
    chain.push(chain[3].clone());
    assert_eq!(summarize(&chain), expected);
    chain[9].header.state_root = StateRoot::ZERO;
    let changed = summarize(&chain);
    assert_eq!(changed[0].certificate_count, expected[0].certificate_count);
    assert_ne!(changed[0].hash, expected[0].hash);
}

#[test]
fn a_fragment_is_recent_at_once_and_readable_after_its_commit() {
    let (fixture, _) = Fixture::in_memory(None);
    let store = fixture.open_intact();
    let block = Block::new(&fixture.network, 1, None, 100, START);
    store.append(&[block.to_fragment_record()]).unwrap();
    let info = store.get_recent_fragment(block.header.blob_id).unwrap();
    assert_eq!(
        (info.header, info.stored_timestamp),
        (block.fragment.header, START)
    );
    assert_eq!(read_fragment(&store, &block), None);
    store.commit().unwrap();
    assert_eq!(
        store.read_fragment(block.header.blob_id).unwrap(),
        Some((block.fragment, info))
    );
}
