//! A disk with a checkpointed segment and a log tail, and a run of every store operation on it.

use crate::fixture::{FIXTURE, RETENTION, START, VALIDATOR};
use certda_core::*;
use certda_store::{Disk, DiskSnapshot, MemoryDisk, OpenedStore, Store, StoreError};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_LENGTH: usize = 64;
/// The magic, the version and the payload's length.
const ENVELOPE_PREFIX_BYTES: usize = 12;

static DISK: LazyLock<(MemoryDisk, DiskSnapshot)> = LazyLock::new(|| {
    let disk = MemoryDisk::new();
    Store::initialize(&disk, &FIXTURE.network, VALIDATOR).unwrap();
    let records = list_records();
    // Each start checkpoints the records before it, so the second half remains as the log's tail.
    for half in records.chunks(records.len().div_ceil(2)) {
        let store = open_store(&disk).unwrap().store;
        for group in half.chunks(2) {
            store.append(group).unwrap();
            store.commit().unwrap();
        }
    }
    let snapshot = disk.take_snapshot();
    (disk, snapshot)
});

/// Ends with groups that hold no lock, since damage to the last group can pass for a torn write.
pub fn list_records() -> Vec<Record> {
    let create_fragment_record = |fragment, timestamp| Record::Fragment {
        fragment,
        timestamp,
    };
    let mut records = vec![
        Record::Grant(FIXTURE.grant.clone()),
        Record::Certificate(FIXTURE.blob_certificate.clone()),
        create_fragment_record(FIXTURE.blocks[3].blob.get_fragment(VALIDATOR), START),
    ];
    for block in &FIXTURE.blocks[..3] {
        records.extend([
            create_fragment_record(
                block.blob.get_fragment(VALIDATOR),
                block.certificate.timestamp,
            ),
            Record::Lock(block.create_lock(LockKind::Own)),
            Record::Certificate(block.certificate.clone()),
        ]);
    }
    records.extend([
        Record::Lock(FIXTURE.blocks[3].create_lock(LockKind::Loss)),
        Record::Fence {
            app_id: FIXTURE.grant.app_id,
            timestamp: START,
        },
        Record::BlobVote(FIXTURE.blob_proposal.clone()),
        Record::Settlement {
            subject: FIXTURE.blob_proposal.subject(),
            timestamp: START,
        },
        Record::Equivocation(FIXTURE.equivocation),
        Record::Certificate(FIXTURE.invalid_encoding_certificate.clone()),
    ]);
    records.extend(FIXTURE.blocks.iter().map(|block| Record::Promise {
        blob_id: block.blob.blob_id(),
        timestamp: START + Duration::from_secs(10),
    }));
    records
}

/// Returns the disk in its original state. Each call invalidates the previous result.
pub fn reset_disk() -> MemoryDisk {
    let (disk, snapshot) = &*DISK;
    disk.roll_back(snapshot);
    disk.clone()
}

/// The format mark and the segments.
pub fn read_files(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let names = disk.list_files().unwrap().into_iter();
    names
        .filter_map(|name| Some((name.clone(), disk.get_file_content(&name)?)))
        .filter(|(_, bytes)| !bytes.is_empty())
        .collect()
}

pub fn open_store(disk: &MemoryDisk) -> Result<OpenedStore, StoreError> {
    Store::open(Arc::new(disk.clone()), FIXTURE.network.clone(), VALIDATOR)
}

/// Recomputes the checksum of the envelope at the start of `bytes`, if there is one.
pub fn reseal_envelope(bytes: &mut [u8]) -> Option<()> {
    let prefix = bytes
        .get(..ENVELOPE_PREFIX_BYTES)?
        .strip_prefix(b"certda")?;
    let length = ENVELOPE_PREFIX_BYTES + u32::from_le_bytes(*prefix.last_chunk()?) as usize;
    let (covered, rest) = bytes.split_at_mut_checked(length)?;
    *rest.first_chunk_mut()? = xxh3_64(covered).to_le_bytes();
    Some(())
}

/// Reads, scrubs, writes, expires and reopens. Errors are allowed, but whatever is read must be
/// the requested value if `has_honest_checksums`.
pub fn exercise_store(disk: &MemoryDisk, store: Store, has_honest_checksums: bool) {
    read_everything(&store, has_honest_checksums);
    let _ = store.scrub_segments(u64::MAX);
    let _ = store.append(&list_records());
    let _ = store.commit();
    let _ = store.maintain_storage(START, Duration::from_secs(10));
    read_everything(&store, has_honest_checksums);
    for elapsed in [2 * RETENTION, 4 * RETENTION] {
        let _ = store.maintain_storage(START + elapsed, elapsed);
    }
    drop(store);
    if let Ok(opened) = open_store(disk) {
        read_everything(&opened.store, has_honest_checksums);
    }
}

fn read_everything(store: &Store, has_honest_checksums: bool) {
    for block in &FIXTURE.blocks {
        let _ = store.get_blob_status(block.blob.blob_id());
        if let Ok(Some((fragment, _))) = store.read_fragment(block.blob.blob_id()) {
            assert!(!has_honest_checksums || fragment == block.blob.get_fragment(VALIDATOR));
        }
    }
    let app_id = FIXTURE.grant.app_id;
    let first_key = CertificateKey {
        timestamp: Timestamp(0),
        subject_hash: SubjectHash::ZERO,
    };
    let keys = store.list_certificate_keys(&first_key, Timestamp(u64::MAX), PAGE_LENGTH);
    let mut certificates = store.read_states(app_id, 0, 8).unwrap_or_default();
    for key in keys.unwrap_or_default() {
        certificates.extend(store.read_certificate(&key).unwrap_or_default());
    }
    certificates.extend(store.read_last_expired(app_id).unwrap_or_default());
    let stored = FIXTURE.list_certificates();
    assert!(!has_honest_checksums || certificates.iter().all(|found| stored.contains(found)));
    for bucket in [Bucket::ROOT, Bucket::from_timestamp(START, 1)] {
        let _ = store.read_summaries(bucket);
    }
    let _ = store.list_missing(None, PAGE_LENGTH);
}
