//! Opens `tests/vectors/store-v1`, a committed data directory. A failure means that this build
//! cannot open what validators have stored.
//!
//! Commit 8c8d821 wrote it, with the `write_fixture` that this file had there. Never replace it.

use crate::fixture::*;
use crate::model::{check_store, fold_apps};
use crate::portable_disk::{create_portable_identity, open_edited_disk, open_portable_disk};
use certda_core::*;
use certda_store::{BlobStatus, Changes, Disk, MemoryDisk, OpenedStore, Store, open_directory};
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path::Path, sync::Arc, time::Duration};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/store-v1");
const RETENTION: Duration = Duration::from_secs(60);
/// Long after the retention from `START`.
pub const WRITE_TIME: Timestamp = Timestamp(START.0 + 1_000_000);
const LOCK_LOSS_REASON: &str = "a lock was lost";
/// Files that replace those of `data`, each with whether its format mark says the index is corrupt.
const MARK_DIRECTORIES: [(&str, bool); 2] = [("lock-loss", false), ("corrupt-index", true)];

/// What the fixture holds.
pub struct Content {
    pub network: Arc<Network>,
    /// In a segment that was dropped. It precedes the first chain.
    expired_block: Block,
    /// The records of the first chain are behind the checkpoint, and those of the second after it.
    pub chains: [Vec<Block>; 2],
}

impl Content {
    pub fn new() -> Self {
        let text = fs::read_to_string(Path::new(FIXTURE_PATH).join("network.toml")).unwrap();
        let network = Arc::new(Network::from_toml(&text).unwrap());
        let expired_block = Block::new(&network, 1, None, 100, START);
        // The chains share no leaf bucket, so the replay leaves stored bucket hashes as they are.
        let starts = [(1, Some(&expired_block), 0), (2, None, 10)];
        let chains = starts.map(|(app, first_previous, first_second)| {
            let mut chain: Vec<Block> = Vec::new();
            for second in first_second..first_second + 6 {
                let timestamp = WRITE_TIME + Duration::from_secs(second);
                let previous = chain.last().or(first_previous);
                chain.push(Block::new(&network, app, previous, 300, timestamp));
            }
            chain
        });
        Self {
            network,
            expired_block,
            chains,
        }
    }

    /// The fixture's checkpoint lists this record as damaged.
    fn get_damaged_record(&self) -> Record {
        self.chains[0][1].to_fragment_record()
    }

    pub fn list_intact_records(&self) -> Vec<Record> {
        let records = self.chains.iter().flat_map(|chain| create_records(chain));
        let damaged_record = self.get_damaged_record();
        records.filter(|record| *record != damaged_record).collect()
    }

    /// The promise of block 3 of each chain has no certificate, so it becomes an unsigned vote.
    pub fn compute_apps(&self) -> BTreeMap<AppId, AppState> {
        let mut records = self.list_intact_records();
        records.extend(self.chains.iter().map(|chain| {
            let promised = Block {
                timestamp: chain[4].timestamp,
                ..chain[3].clone()
            };
            promised.to_blob_vote(Authorization::Unsigned)
        }));
        fold_apps(&records)
    }

    pub fn open_store(&self, disk: Arc<dyn Disk>) -> OpenedStore {
        Store::open(disk, self.network.clone(), VALIDATOR).unwrap()
    }
}

/// Every kind of record and of subject. Blocks 0 to 2 are certified, and block 2 is missing.
/// Block 3 is locked and uncertified. Block 4 is an invalid encoding, and block 5 its proof.
pub fn create_records(chain: &[Block]) -> Vec<Record> {
    let app_id = chain[0].header.app_id;
    let get_blob_id = |index: usize| chain[index].header.blob_id;
    let certify_subject = |index: usize, subject| {
        Record::Certificate(Certificate {
            subject,
            ..chain[index].to_certificate()
        })
    };
    let [first, second] = [7, 8].map(|byte| SignedHeader {
        header: StateHeader {
            state_root: StateRoot([byte; 32]),
            ..chain[3].header
        },
        timestamp: chain[3].timestamp,
        signature: Ed25519Signature([byte; 64]).into(),
    });
    let mut records = vec![Record::Grant(AppGrant {
        app_id,
        label: "ledger".to_owned(),
        serial_number: 9,
        signature: Ed25519Signature([0xc3; 64]),
        quota: Quota {
            bytes_per_second: 1000,
            requests_per_second: 20,
        },
    })];
    records.extend(chain[..2].iter().flat_map(Block::to_records));
    records.extend([
        Record::Certificate(chain[2].to_certificate()),
        chain[3].to_fragment_record(),
        Record::LockV1(first),
        Record::Equivocation(EquivocationProof { first, second }),
        Record::Promise {
            blob_id: get_blob_id(3),
            timestamp: chain[4].timestamp,
        },
        chain[4].to_fragment_record(),
        certify_subject(
            4,
            Subject::Blob {
                app_id,
                blob_id: get_blob_id(4),
            },
        ),
        chain[5].to_fragment_record(),
        certify_subject(
            5,
            Subject::InvalidEncoding {
                app_id,
                blob_id: get_blob_id(4),
                proof_blob_id: get_blob_id(5),
            },
        ),
    ]);
    records
}

/// The format mark and the anchor in `path`, by name.
fn read_mark_files(path: &Path) -> BTreeMap<String, Vec<u8>> {
    let names = fs::read_dir(path)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names
        .filter(|name| name == "format" || name.starts_with("anchor-"))
        .map(|name| (name.clone(), fs::read(path.join(name)).unwrap()))
        .collect()
}

/// What this build writes when a copy of `data` has a lock loss.
fn create_mark_files(content: &Content, is_index_corrupt: bool) -> BTreeMap<String, Vec<u8>> {
    let directory = copy_data_directory();
    let open_store = || {
        content
            .open_store(open_portable_disk(directory.path()))
            .store
    };
    open_store().mark_lock_loss(LOCK_LOSS_REASON).unwrap();
    if is_index_corrupt {
        let app_id = content.expired_block.header.app_id;
        let key = [b"e", &app_id.0[..]].concat();
        let disk = open_directory(directory.path()).unwrap();
        let changes = Changes::from([(key, Some(vec![u8::MAX]))]);
        disk.open_index().unwrap().write_batch(&changes).unwrap();
        drop(disk);
        assert!(open_store().read_last_expired(app_id).is_err());
    }
    read_mark_files(directory.path())
}

/// Opening writes to the directory, so each test has its own copy.
pub fn copy_data_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    dircpy::copy_dir(format!("{FIXTURE_PATH}/data"), directory.path()).unwrap();
    directory
}

/// The summaries of all levels below `parent`.
fn list_summaries(store: &Store, parent: Bucket) -> Vec<BucketSummary> {
    let mut summaries = store.read_summaries(parent).unwrap();
    for child in summaries.clone() {
        summaries.extend(list_summaries(store, child.bucket));
    }
    summaries
}

pub fn check_content(content: &Content, opened: &OpenedStore) {
    let (store, expired_block) = (&opened.store, &content.expired_block);
    // Only the index holds these two, so a rebuilt one lacks them.
    assert!(store.get_statistics().is_restored, "the index was rebuilt");
    assert_eq!(
        store.read_last_expired(expired_block.header.app_id),
        Ok(Some(expired_block.to_certificate()))
    );
    assert_eq!(
        store.get_blob_status(expired_block.header.blob_id),
        Ok(BlobStatus::default())
    );

    let records = content.list_intact_records();
    assert_eq!(opened.apps, content.compute_apps());
    check_store(store, &content.chains, &records);

    // Peers compare bucket hashes, so the stored ones must equal those that this build computes.
    let new_store = content.open_store(Arc::new(MemoryDisk::new())).store;
    commit_records(&new_store, &create_records(&content.chains[0]));
    commit_records(&new_store, &create_records(&content.chains[1]));
    new_store.flush().unwrap();
    assert_eq!(
        list_summaries(store, Bucket::ROOT),
        list_summaries(&new_store, Bucket::ROOT)
    );

    // The first pass resumes at the stored position. The second decodes every intact record.
    let [first_total_bytes, second_total_bytes] = [(); 2].map(|()| {
        assert!(store.scrub_segments(u64::MAX).unwrap());
        store.get_statistics().scrubbed_bytes
    });
    assert!(0 < first_total_bytes && 2 * first_total_bytes < second_total_bytes);
    assert_eq!(store.get_statistics().damage_count, 0);
}

#[test]
fn the_fixture_has_an_entry_in_every_table() {
    let directory = copy_data_directory();
    let disk = open_directory(directory.path()).unwrap();
    let index = disk.open_index().unwrap();
    let entries = index.scan_range(&[0], &[u8::MAX], usize::MAX).unwrap();
    let tables = BTreeSet::from_iter(entries.iter().map(|(key, _)| char::from(key[0])));
    assert_eq!(String::from_iter(tables), "abcdefghmuz");
}

#[test]
fn an_upgrade_in_place_loses_nothing() {
    let (content, directory) = (Content::new(), copy_data_directory());
    let opened = content.open_store(open_portable_disk(directory.path()));
    assert_eq!(opened.lock_loss, None);
    check_content(&content, &opened);
}

/// An old anchor has no reserved blocks, so a change of owner cannot be told from `cp -a backup/. data`.
#[test]
fn an_upgrade_after_a_new_change_time_is_complete_and_counts_as_a_restored_backup() {
    let (content, directory) = (Content::new(), copy_data_directory());
    let disk = open_edited_disk(directory.path(), |name, identity| {
        certda_store::FileIdentity {
            change_time_ns: 3,
            ..create_portable_identity(name, identity)
        }
    });
    let opened = content.open_store(disk);
    assert!(opened.lock_loss.as_ref().unwrap().contains("restored"));
    check_content(&content, &opened);
}

#[test]
fn a_copy_is_complete_and_counts_as_a_restored_backup() {
    let (content, directory) = (Content::new(), copy_data_directory());
    let opened = content.open_store(open_directory(directory.path()).unwrap());
    assert_eq!(
        opened.lock_loss.as_deref(),
        Some("the data directory was copied or restored from a backup")
    );
    check_content(&content, &opened);
}

#[test]
fn marks_with_a_lock_loss_are_written_and_read_as_stored() {
    let content = Content::new();
    for (name, is_index_corrupt) in MARK_DIRECTORIES {
        let path = Path::new(FIXTURE_PATH).join(name);
        // Magic, version and length precede the payload, and the anchor's number follows the owner.
        let read_payload = |files: BTreeMap<String, Vec<u8>>| {
            let length = decode::<u32>(&files["format"][8..12]).unwrap() as usize;
            files["format"][12..][..length].to_vec()
        };
        let written = read_payload(create_mark_files(&content, is_index_corrupt));
        let mut expected = read_payload(read_mark_files(&path));
        let anchor_number = decode::<u64>(&written[34..42]).unwrap();
        let anchor =
            create_portable_identity(&format!("anchor-{anchor_number}"), Default::default());
        expected[34..50].copy_from_slice(&encode(&(anchor_number, anchor.inode)));
        expected.push(anchor.has_reserved_blocks.into());
        // No recovery, and a migrated directory has no upgrade time yet.
        expected.extend(encode(&(Timestamp(0), None::<Timestamp>)));
        assert_eq!(written, expected, "{name}");

        let directory = copy_data_directory();
        dircpy::CopyBuilder::new(path, directory.path())
            .overwrite(true)
            .run()
            .unwrap();
        let opened = content.open_store(open_portable_disk(directory.path()));
        assert_eq!(opened.lock_loss.as_deref(), Some(LOCK_LOSS_REASON));
        // A rebuilt index lacks this flag.
        assert_eq!(opened.store.get_statistics().is_restored, !is_index_corrupt);
    }
}

/// A tombstone is an empty file, so its name is its whole format.
#[test]
fn a_tombstone_stands_for_its_segment() {
    let content = Content::new();
    for has_tombstone in [true, false] {
        let directory = copy_data_directory();
        fs::remove_file(directory.path().join("segment-0000000002.log")).unwrap();
        if has_tombstone {
            fs::write(directory.path().join("expired-0000000002.log"), []).unwrap();
        }
        let opened = content.open_store(open_portable_disk(directory.path()));
        assert_eq!(opened.lock_loss.is_none(), has_tombstone);
        // A vote needs its fragment, and that of the first chain was in the segment.
        let mut apps = content.compute_apps();
        apps.get_mut(&content.expired_block.header.app_id)
            .unwrap()
            .unresolved = UnresolvedVotes::EMPTY;
        assert_eq!(opened.apps, apps);
    }
}

#[test]
fn stored_data_expires_on_schedule_after_an_upgrade() {
    let (content, directory) = (Content::new(), copy_data_directory());
    let opened = content.open_store(open_portable_disk(directory.path()));
    let store = &opened.store;
    let maintain_after = |elapsed| {
        let now = WRITE_TIME + elapsed;
        store.maintain_storage(now, elapsed).unwrap();
        store.flush().unwrap();
    };
    maintain_after(RETENTION);
    check_store(store, &content.chains, &content.list_intact_records());

    maintain_after(3 * RETENTION);
    // The fragments of locked headers are kept, and leave the expired segments first.
    crate::relocation::relocate_records(store);
    maintain_after(3 * RETENTION);
    assert_eq!(list_keys(store), []);
    for chain in &content.chains {
        assert_eq!(read_fragment(store, &chain[0]), None);
        assert_eq!(
            store.read_last_expired(chain[0].header.app_id),
            Ok(Some(chain[2].to_certificate()))
        );
    }
}
