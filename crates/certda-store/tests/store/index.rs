//! The real key-value index, across merges and restarts.

use crate::fixture::*;
use certda_core::{Certificate, Epoch, Record};
use certda_store::{Changes, open_directory};
use std::collections::BTreeMap;

#[test]
fn merges_and_restarts_keep_the_latest_value_of_each_key() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_directory(directory.path()).unwrap();
    let (mut random, mut expected) = (Random(0), BTreeMap::new());
    for round in 0..8 {
        let index = disk.open_index().unwrap();
        for batch in 0..7 {
            // One large batch, so that the small ones after it build levels above it.
            let change_count = if (round, batch) == (0, 0) {
                20_000
            } else {
                100
            };
            let mut changes = Changes::new();
            for _ in 0..change_count {
                let key = random.draw_below(20_000).to_be_bytes().to_vec();
                let value = (random.draw_below(3) > 0).then(|| random.0.to_le_bytes().repeat(4));
                changes.insert(key, value);
            }
            index.write_batch(&changes).unwrap();
            expected.extend(changes);
        }
        let live = expected
            .iter()
            .filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
        assert!(index.scan_range(&[0], &[1], usize::MAX).unwrap() == Vec::from_iter(live));
        for (key, value) in &expected {
            assert_eq!(index.get_value(key).unwrap(), *value);
        }
    }
    let table_count = directory
        .path()
        .join("index/tables")
        .read_dir()
        .unwrap()
        .count();
    assert!(table_count < 20, "{table_count}");
}

/// A validator that rebuilds asks its peers for the epoch of every old certificate.
#[test]
fn the_epoch_of_a_certificate_takes_no_read_of_the_log() {
    let (fixture, disk) = Fixture::in_memory(None);
    let (store, chain) = (
        fixture.open_intact(),
        create_chain(&fixture.network, 1, 2, 100),
    );
    let certificate = Certificate {
        epoch: Epoch(3),
        ..chain[0].to_certificate()
    };
    commit_records(&store, &[Record::Certificate(certificate)]);
    disk.fail_file_reads("segment-", 0..u64::MAX);
    let read_epoch = |block: &Block| store.read_certificate_epoch(&block.to_key()).unwrap();
    assert_eq!(read_epoch(&chain[0]), Some(Epoch(3)));
    assert_eq!(read_epoch(&chain[1]), None);
    assert!(store.read_certificate(&chain[0].to_key()).is_err());
}
