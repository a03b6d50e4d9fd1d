//! Opens `tests/vectors/store-v1`, a committed data directory. A failure means that this build
//! cannot open what validators have stored.
//!
//! Never replace the fixture of a released format. For a new version, keep these tests, give
//! `write_fixture` a new path, and run `cargo test -p certda-store write_fixture -- --ignored`.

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
const WRITE_TIME: Timestamp = Timestamp(START.0 + 1_000_000);
const LOCK_LOSS_REASON: &str = "a lock was lost";
/// Files that replace those of `data`, each with whether its format mark says the index is corrupt.
const MARK_DIRECTORIES: [(&str, bool); 2] = [("lock-loss", false), ("corrupt-index", true)];

/// What the fixture holds.
struct Content {
    network: Arc<Network>,
    /// In a segment that was dropped. It precedes the first chain.
    expired_block: Block,
    /// The records of the first chain are behind the checkpoint, and those of the second after it.
    chains: [Vec<Block>; 2],
}

impl Content {
    fn new() -> Self {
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

    fn list_intact_records(&self) -> Vec<Record> {
        let records = self.chains.iter().flat_map(|chain| create_records(chain));
        let damaged_record = self.get_damaged_record();
        records.filter(|record| *record != damaged_record).collect()
    }

    fn open_store(&self, disk: Arc<dyn Disk>) -> OpenedStore {
        Store::open(disk, self.network.clone(), VALIDATOR).unwrap()
    }
}

/// Every kind of record and of subject. Blocks 0 to 2 are certified, and block 2 is missing.
/// Block 3 is locked and uncertified. Block 4 is an invalid encoding, and block 5 its proof.
fn create_records(chain: &[Block]) -> Vec<Record> {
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
        signature: Ed25519Signature([byte; 64]),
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
        Record::Lock(first),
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

#[test]
#[ignore = "writes the fixture"]
fn write_fixture() {
    let path = Path::new(FIXTURE_PATH);
    fs::create_dir(path).expect("FIXTURE_PATH must be new: a fixture is never overwritten");
    let network = create_network_with_retention(4, Some(RETENTION));
    fs::write(path.join("network.toml"), network.to_toml()).unwrap();
    let content = Content::new();
    let open_disk = || open_portable_disk(&path.join("data"));
    Store::initialize(&*open_disk(), &network, VALIDATOR).unwrap();

    // Each start begins a segment.
    let store = content.open_store(open_disk()).store;
    commit_records(&store, &content.expired_block.to_records());
    drop(store);

    let store = content.open_store(open_disk()).store;
    commit_records(&store, &create_records(&content.chains[0]));
    let segment_path = path.join("data/segment-0000000002.log");
    let mut bytes = fs::read(&segment_path).unwrap();
    let body = encode(&content.get_damaged_record());
    let offset = bytes.windows(body.len()).position(|window| window == body);
    bytes[offset.unwrap() + body.len() / 2] ^= 1;
    fs::write(&segment_path, bytes).unwrap();
    assert_eq!(read_fragment(&store, &content.chains[0][1]), None);
    store.maintain_storage(WRITE_TIME, Duration::ZERO).unwrap();
    assert!(!store.scrub_segments(1).unwrap());
    store.mark_restored(|| true).unwrap();

    commit_records(&store, &create_records(&content.chains[1]));
    drop(store);

    for (name, is_index_corrupt) in MARK_DIRECTORIES {
        fs::create_dir(path.join(name)).unwrap();
        for (file_name, bytes) in create_mark_files(&content, is_index_corrupt) {
            fs::write(path.join(name).join(file_name), bytes).unwrap();
        }
    }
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
fn copy_data_directory() -> tempfile::TempDir {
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

fn check_content(content: &Content, opened: &OpenedStore) {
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
    assert_eq!(opened.apps, fold_apps(&records));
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

/// Kubernetes changes the group of every file before it starts the upgraded pod.
#[test]
fn an_upgrade_after_a_change_of_owner_loses_nothing() {
    let (content, directory) = (Content::new(), copy_data_directory());
    let disk = open_edited_disk(directory.path(), |name, identity| {
        certda_store::FileIdentity {
            change_time_ns: 3,
            ..create_portable_identity(name, identity)
        }
    });
    let opened = content.open_store(disk);
    assert_eq!(opened.lock_loss, None);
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
        assert_eq!(opened.apps, fold_apps(&content.list_intact_records()));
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
    assert_eq!(list_keys(store), []);
    for chain in &content.chains {
        assert_eq!(read_fragment(store, &chain[0]), None);
        assert_eq!(
            store.read_last_expired(chain[0].header.app_id),
            Ok(Some(chain[2].to_certificate()))
        );
    }
}
