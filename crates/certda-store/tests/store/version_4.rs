//! Opens `tests/vectors/store-v4`: `store-v3` after its migration, and further records of every kind.
//!
//! Never replace the fixture of a released format. For a new version, keep these tests, give
//! `write_fixture` a new path, and run `cargo test -p certda-store write_fixture -- --ignored`.

use crate::fixture::*;
use crate::portable_disk::open_portable_disk;
use crate::stored_formats::Content;
use crate::version_2::create_new_chains;
use crate::version_3::{self, check_extended_content};
use certda_core::*;
use certda_store::OpenedStore;
use std::collections::BTreeSet;
use std::{path::Path, time::Duration};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/store-v4");
/// The records of the first app are behind the checkpoint, and those of the second after it.
const NEW_APPS: [u8; 2] = [7, 8];

fn create_mark(chain: &[Block]) -> Mark {
    Mark {
        round: WriterRound {
            app_id: chain[0].header.app_id,
            number: 10,
            nonce: (11, [12; 16]),
            signature: Ed25519Signature([0xf1; 64]).into(),
        },
        next_sequence: 8,
        replacement_end: 136,
        signature: Ed25519Signature([0xf2; 64]),
    }
}

fn create_intents(chain: &[Block]) -> [Intent; 2] {
    let create_intent = |index: usize, kind| Intent {
        round: create_mark(chain).round,
        header: chain[index].header,
        kind,
        signature: Ed25519Signature([0xf3; 64]),
    };
    let prepared = IntentKind::Prepared {
        timestamp: chain[10].timestamp,
        is_replacement: false,
        fast_quorum: 4,
    };
    let confirmed = IntentKind::Confirmed {
        timestamp: chain[9].timestamp,
        is_replacement: true,
    };
    [create_intent(9, confirmed), create_intent(10, prepared)]
}

/// For an app of its own, since a delegation ends the equivocation proof of the earlier key.
fn create_delegated_records(chain: &[Block]) -> Vec<Record> {
    let mut signed_header = chain[0].to_signed_header();
    let app_id = AppId([!signed_header.header.app_id.0[0]; 32]);
    let create_delegation = |serial_number: u64| Delegation {
        serial_number: serial_number.try_into().unwrap(),
        writer_key: Ed25519PublicKey([0xf4; 32]),
        signature: Ed25519Signature([0xf5; 64]),
    };
    signed_header.header.app_id = app_id;
    signed_header.signature.delegation = Some(create_delegation(13));
    let (proposal, kind) = (signed_header.into(), LockKind::Own);
    let delegation = create_delegation(14);
    vec![
        Record::Lock(Lock { proposal, kind }),
        Record::LockOmission(signed_header.header),
        Record::Delegation { app_id, delegation },
    ]
}

fn create_new_records(chain: &[Block]) -> Vec<Record> {
    let create_replacement = |block: &Block| StateProposal {
        signed_header: block.to_signed_header(),
        kind: ProposalKind::Replacement,
    };
    let mut renewed_block = chain[7].clone();
    renewed_block.timestamp = renewed_block.timestamp + Duration::from_secs(1);
    let mut records = version_3::create_new_records(chain);
    records.push(Record::Mark(create_mark(chain)));
    records.extend(create_intents(chain).map(Record::Intent));
    let [confirmed, mut omitted] = create_intents(chain);
    omitted.header = chain[11].header;
    records.extend([
        Record::Intent(omitted.clone()),
        Record::IntentOmission(omitted),
        // Kept beside the unsigned vote for the same blob.
        Record::BlobVote(BlobProposal::from_intent(&confirmed).unwrap()),
        Record::Lock(Lock {
            proposal: create_replacement(&chain[8]),
            kind: LockKind::Own,
        }),
        Record::StateRenewal(StateRenewal {
            proposal: create_replacement(&renewed_block),
            certificate: Box::new(chain[7].to_certificate()),
        }),
    ]);
    records.extend(create_delegated_records(chain));
    records
}

#[test]
#[ignore = "writes the fixture"]
fn write_fixture() {
    let is_new = !Path::new(FIXTURE_PATH).exists();
    assert!(
        is_new,
        "FIXTURE_PATH must be new: a fixture is never overwritten"
    );
    let (content, directory) = (Content::new(), version_3::copy_fixture());
    // Each start writes a checkpoint.
    for chain in create_new_chains(&content.network, NEW_APPS) {
        let opened = content.open_store(open_portable_disk(directory.path()));
        commit_records(&opened.store, &create_new_records(&chain));
    }
    dircpy::copy_dir(directory.path(), FIXTURE_PATH).unwrap();
}

#[test]
fn the_fixture_has_every_record_kind_of_version_4() {
    let records = create_new_records(&create_new_chains(&Content::new().network, NEW_APPS)[0]);
    let mut tags = BTreeSet::from_iter(records.iter().map(|record| encode(record)[0]));
    // `LockV1` is in the segments of version 1.
    tags.insert(2);
    assert_eq!(tags, (0..=18).collect());
}

pub fn copy_fixture() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    dircpy::copy_dir(FIXTURE_PATH, directory.path()).unwrap();
    directory
}

pub fn check_fixture_content(content: &Content, opened: &OpenedStore) {
    let chains = create_new_chains(&content.network, NEW_APPS);
    let records = Vec::from_iter(chains.iter().flat_map(|chain| create_new_records(chain)));
    check_extended_content(content, opened, &chains, &records);
    for chain in &chains {
        let app = &opened.apps[&chain[0].header.app_id];
        // The mark has ended the intent of version 3.
        assert_eq!(app.intents.mark, Some(create_mark(chain)));
        assert_eq!(app.intents.accepted, create_intents(chain));
        assert_eq!(app.locks[0].proposal.kind, ProposalKind::Replacement);
        let has_intent =
            |vote: &BlobProposal| matches!(vote.authorization, Authorization::Intent(_));
        assert!(app.unresolved.earlier_blobs.values().any(has_intent));
        assert_eq!(app.unresolved.renewals.len(), 1);
        let delegated = &opened.apps[&create_delegated_records(chain)[0].app_id().unwrap()];
        let ranks = [
            delegated.locks[0].proposal.get_key_rank(),
            delegated.get_key_rank(),
        ];
        assert_eq!(ranks.map(KeyRank::get_serial_number), [13, 14]);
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
        check_fixture_content(&content, &opened);
        // The fixture's index has no epochs.
        let epochs = list_keys(&opened.store)
            .into_iter()
            .map(|key| opened.store.read_certificate_epoch(&key).unwrap());
        assert_eq!(BTreeSet::from_iter(epochs), [Some(Epoch::FIRST)].into());
    }
}
