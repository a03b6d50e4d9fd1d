//! Opens `tests/vectors/store-v3`: `store-v2` after its migration, and further records of every kind.
//!
//! Commit 3396b40 has the `write_fixture` that wrote it. Never replace it.

use crate::fixture::*;
use crate::portable_disk::open_portable_disk;
use crate::stored_formats::{Content, WRITE_TIME};
use crate::version_2::{self, create_new_chains};
use certda_core::*;
use certda_store::{OpenedStore, open_directory};
use std::collections::BTreeSet;
use std::fs;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/store-v3");
const FRAME_HEADER_BYTES: usize = 29;
const NEW_APPS: [u8; 2] = [5, 6];

pub fn create_new_records(chain: &[Block]) -> Vec<Record> {
    let (header, timestamp) = (chain[8].header, chain[8].timestamp);
    let round = WriterRound {
        app_id: header.app_id,
        number: 2,
        nonce: (3, [4; 16]),
        signature: Ed25519Signature([0xe1; 64]).into(),
    };
    let mut records = version_2::create_new_records(chain);
    records.extend([
        Record::AttestedHeader(AttestedHeader {
            proposal: chain[8].to_signed_header().into(),
            attestations: vec![Attestation {
                voter: ValidatorIndex(2),
                timestamp,
                epoch: Epoch::FIRST,
                signature: Ed25519Signature([0xe2; 64]),
            }],
        }),
        Record::Debt {
            app_id: header.app_id,
            debt: Debt {
                recorded_at: timestamp,
                quota: Quota {
                    bytes_per_second: 5,
                    requests_per_second: 6,
                },
                durations_ms: [7, 8],
            },
        },
        Record::Intent(Intent {
            round,
            header,
            kind: IntentKind::OrdinaryV3,
            signature: Ed25519Signature([0xe3; 64]),
        }),
        Record::Round(WriterRound { number: 9, ..round }),
    ]);
    records
}

pub fn copy_fixture() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    dircpy::copy_dir(FIXTURE_PATH, directory.path()).unwrap();
    directory
}

#[test]
fn the_fixture_has_every_table_and_every_record_kind_of_version_3() {
    let directory = copy_fixture();
    let disk = open_directory(directory.path()).unwrap();
    let entries = (disk.open_index().unwrap()).scan_range(&[0], &[u8::MAX], usize::MAX);
    let tables = BTreeSet::from_iter(entries.unwrap().iter().map(|(key, _)| char::from(key[0])));
    assert_eq!(String::from_iter(tables), "abcdefghimnrz");

    let records = create_new_records(&create_new_chains(&Content::new().network, NEW_APPS)[0]);
    let mut tags = BTreeSet::from_iter(records.iter().map(|record| encode(record)[0]));
    // `LockV1` is in the segments of version 1.
    tags.insert(2);
    assert_eq!(tags, (0..=13).collect());
}

/// For the fixture after `later_records`, of `later_chains`, were appended.
pub fn check_extended_content(
    content: &Content,
    opened: &OpenedStore,
    later_chains: &[Vec<Block>],
    later_records: &[Record],
) {
    let chains = create_new_chains(&content.network, NEW_APPS);
    let mut records = Vec::from_iter(chains.iter().flat_map(|chain| create_new_records(chain)));
    records.extend_from_slice(later_records);
    let all_chains = [&chains[..], later_chains].concat();
    version_2::check_extended_content(content, opened, &all_chains, &records);
    for chain in &chains {
        let app = &opened.apps[&chain[0].header.app_id];
        assert_ne!(app.attested, AttestedHeaders::EMPTY);
        assert_eq!(app.debt.map(|debt| debt.durations_ms), Some([7, 8]));
        assert_eq!(app.intents.round.map(|round| round.number), Some(9));
        assert!(matches!(&app.intents.accepted[..], [intent] if intent.is_confirmed()));
        assert_eq!(
            (app.fence, app.intents.mark),
            (Some(chain[0].timestamp), None)
        );
    }
}

#[test]
fn the_fixture_opens_whole_with_its_index_and_without() {
    let content = Content::new();
    for has_index in [true, false] {
        let directory = copy_fixture();
        let disk = open_portable_disk(directory.path());
        if !has_index {
            disk.remove_index().unwrap();
        }
        let opened = content.open_store(disk);
        assert_eq!(opened.lock_loss.is_none(), has_index);
        assert_eq!(opened.store.get_recovered_until(), WRITE_TIME);
        check_extended_content(&content, &opened, &[], &[]);
    }
}

/// A commit marker is an empty file, so its name is its whole format.
#[test]
fn the_commit_marker_shows_that_the_last_group_was_zeroed() {
    let (content, directory) = (Content::new(), copy_fixture());
    let chain = &create_new_chains(&content.network, NEW_APPS)[1];
    let body = encode(&create_new_records(chain)[0]);
    let path = directory.path().join("segment-0000000006.log");
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(body.len()).position(|window| window == body);
    bytes[offset.unwrap() - FRAME_HEADER_BYTES..].fill(0);
    fs::write(path, bytes).unwrap();
    let opened = content.open_store(open_portable_disk(directory.path()));
    assert_eq!(
        opened.lock_loss.as_deref(),
        Some("the data directory was copied or restored from a backup")
    );
}
