//! Opens `tests/vectors/store-v2`: `store-v1` after its migration, and further records of every kind.
//!
//! Commit 43a83c5 has the `write_fixture` that wrote it. Never replace it.

use crate::fixture::*;
use crate::model::{check_store, check_usage};
use crate::portable_disk::open_portable_disk;
use crate::stored_formats::{Content, WRITE_TIME, create_records};
use certda_core::*;
use certda_store::{OpenedStore, open_directory};
use std::collections::BTreeSet;
use std::time::Duration;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/store-v2");
const NEW_APPS: [u8; 2] = [3, 4];

/// The records of the first chain are behind the checkpoint, and those of the second after it.
pub fn create_new_chains(network: &Network, apps: [u8; 2]) -> [Vec<Block>; 2] {
    apps.map(|app| {
        let mut chain = create_chain(network, app, 12, 300);
        for (block, second) in chain.iter_mut().zip(20..) {
            block.timestamp = WRITE_TIME + Duration::from_secs(second);
        }
        chain
    })
}

/// The app's state keeps a trace of each record that follows those of `create_records`.
pub fn create_new_records(chain: &[Block]) -> Vec<Record> {
    let (app_id, timestamp) = (chain[0].header.app_id, chain[0].timestamp);
    let create_lock = |proposal, kind| Record::Lock(Lock { proposal, kind });
    let create_proposal = |index: usize| StateProposal::from(chain[index].to_signed_header());
    let replacement = StateProposal {
        kind: ProposalKind::ReplacementV3(Box::new(StoredDenials {
            subject: (app_id, 9),
            timestamp,
            epoch: Epoch::FIRST,
            signers: chain[0].signers.clone(),
            signature: BlsSignature([0xd4; 48]),
        })),
        ..create_proposal(9)
    };
    let signature = Authorization::Blob(Ed25519Signature([0xa2; 64]).into());
    let mut records = create_records(chain);
    records.retain(|record| !matches!(record, Record::LockV1(_)));
    records.extend([
        // The certificate makes this lock an unresolved ancestor.
        chain[6].to_lock_record(),
        Record::Certificate(chain[7].to_certificate()),
        create_lock(create_proposal(8), LockKind::Restart),
        create_lock(replacement, LockKind::Own),
        create_lock(create_proposal(10), LockKind::Loss),
        Record::Fence { app_id, timestamp },
        chain[8].to_blob_vote(signature.clone()),
        chain[9].to_blob_vote(Authorization::Unsigned),
        Record::BlobVote(create_proposal(10).into()),
        chain[11].to_blob_vote(signature),
        Record::Settlement {
            subject: Subject::Blob {
                app_id,
                blob_id: chain[11].header.blob_id,
            },
            timestamp: chain[11].timestamp,
        },
    ]);
    records
}

pub fn copy_fixture() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    dircpy::copy_dir(FIXTURE_PATH, directory.path()).unwrap();
    directory
}

#[test]
fn the_fixture_has_every_table_and_every_record_kind_of_version_2() {
    let directory = copy_fixture();
    let disk = open_directory(directory.path()).unwrap();
    let entries = disk
        .open_index()
        .unwrap()
        .scan_range(&[0], &[u8::MAX], usize::MAX);
    let tables = BTreeSet::from_iter(entries.unwrap().iter().map(|(key, _)| char::from(key[0])));
    assert_eq!(String::from_iter(tables), "abcdefghmnz");

    let records = create_new_records(&create_new_chains(&Content::new().network, NEW_APPS)[0]);
    let mut tags = BTreeSet::from_iter(records.iter().map(|record| encode(record)[0]));
    // `LockV1` is in the segments of version 1.
    tags.insert(2);
    assert_eq!(tags, (0..=9).collect());
}

pub fn check_fixture_content(content: &Content, opened: &OpenedStore) {
    check_extended_content(content, opened, &[], &[]);
}

/// For the fixture after `later_records`, of `later_chains`, were appended.
pub fn check_extended_content(
    content: &Content,
    opened: &OpenedStore,
    later_chains: &[Vec<Block>],
    later_records: &[Record],
) {
    let new_chains = create_new_chains(&content.network, NEW_APPS);
    let (mut records, mut apps) = (content.list_intact_records(), content.compute_apps());
    for record in new_chains
        .iter()
        .flat_map(|chain| create_new_records(chain))
        .chain(later_records.iter().cloned())
    {
        apply_to_apps(&mut apps, &record);
        records.push(record);
    }
    let chains = [&content.chains[..], &new_chains, later_chains].concat();
    for chain in &chains[2..] {
        let app = &apps[&chain[0].header.app_id];
        let (ancestors, blobs) = (&app.unresolved.ancestors, &app.unresolved.blobs);
        assert_eq!((app.locks.len(), ancestors.len(), blobs.len()), (3, 1, 3));
    }
    assert_eq!(opened.apps, apps);
    check_store(&opened.store, &chains, &records);
    check_usage(&opened.store, &chains, &records);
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
        check_fixture_content(&content, &opened);
    }
}
