//! The index's keys: a table byte, then big-endian fields, so that byte order is field order.
//!
//! Each table's comment has the fields of its key, and then its value. A location is a segment id, an
//! offset and a length, each a `u32`. The checkpoint's envelope has the format version of all tables
//! but `APPS` and `BLOBS`, whose entries have their own. Expired entries of `BLOBS`, `STATES` and
//! `USAGE` count as absent, and stay until a merge of the index drops them.

use super::overlay::decode_value;
use crate::{MissingBlob, log::SegmentId};
use certda_core::{AppId, BlobId, Bucket, CertificateKey, SubjectHash, Timestamp};
use std::io;

/// App id: the envelope of the app's state, which `apps` encodes.
pub(crate) const APPS: u8 = b'a';
/// Blob id: the fragment's location, the latest promise and certificates, and whether the blob is missing.
pub(crate) const BLOBS: u8 = b'b';
/// Timestamp and subject hash: the certificate's location, and from format version 5 on its epoch.
pub(crate) const CERTIFICATES: u8 = b'c';
/// App id and sequence: the timestamp and the location of the state's latest certificate.
pub(crate) const STATES: u8 = b'd';
/// App id: the highest expired certificate.
const LAST_EXPIRED: u8 = b'e';
/// Segment id and app id: the highest certificate in that segment. Only with a retention.
const SEGMENT_HEADS: u8 = b'f';
/// Segment id: its salt, lengths, latest timestamp, damaged ranges, and bytes in each time slot.
pub(crate) const SEGMENTS: u8 = b'g';
/// Bucket level and index: the `BucketSummary`.
const SUMMARIES: u8 = b'h';
/// App id: a sequence below which the app has no stored state. Only with a retention.
const STATE_FLOORS: u8 = b'i';
/// The envelope of the latest `Record::Agreement`.
pub(crate) const AGREEMENT_KEY: &[u8] = b"j";
/// The log's id, if it has had a segment directory.
pub(crate) const LOG_ID_KEY: &[u8] = b"k";
/// The envelope of the leaves whose summaries, and those of their ancestors, are stale. Absent if there are none.
pub(crate) const CHANGED_LEAVES_KEY: &[u8] = b"l";
/// Holder count, timestamp and blob id: an empty value. This table is the missing list.
pub(crate) const MISSING: u8 = b'm';
/// Time slot and app id: the count and the bytes of the app's blobs.
pub(crate) const USAGE: u8 = b'n';
/// Segment id: the salt of a segment that may be in a segment directory, and whether it has expired.
pub(crate) const MOVED_SEGMENTS: u8 = b'p';
/// The envelope of the end of the scrub pass, and of the ranges that await verification. Absent if there are none.
pub(crate) const CHECKS_KEY: &[u8] = b"r";
/// The envelope of the checkpoint: the log position, the counts, the expiry clock and the positions of the passes.
pub(crate) const CHECKPOINT_KEY: &[u8] = b"z";

fn build_key(table: u8, fields: &[&[u8]]) -> Vec<u8> {
    let mut key = Vec::with_capacity(1 + fields.iter().map(|field| field.len()).sum::<usize>());
    key.push(table);
    fields.iter().for_each(|field| key.extend_from_slice(field));
    key
}

pub(crate) fn encode_app_key(app_id: AppId) -> Vec<u8> {
    build_key(APPS, &[&app_id.0])
}

pub(crate) fn encode_blob_key(blob_id: BlobId) -> Vec<u8> {
    build_key(BLOBS, &[&blob_id.0])
}

/// The id in an app or blob key.
pub(crate) fn decode_id(key: &[u8]) -> io::Result<[u8; 32]> {
    decode_value::<(u8, _)>(key).map(|(_, id)| id)
}

pub(crate) fn encode_certificate_key(key: &CertificateKey) -> Vec<u8> {
    build_key(
        CERTIFICATES,
        &[&key.timestamp.0.to_be_bytes(), &key.subject_hash.0],
    )
}

/// Below every certificate key of `timestamp`, and above all earlier ones.
pub(crate) fn encode_certificate_bound(timestamp: Timestamp) -> Vec<u8> {
    build_key(CERTIFICATES, &[&timestamp.0.to_be_bytes()])
}

pub(crate) fn decode_certificate_key(key: &[u8]) -> io::Result<CertificateKey> {
    let (_, timestamp, subject_hash) = decode_value::<(u8, _, SubjectHash)>(key)?;
    Ok(CertificateKey {
        timestamp: Timestamp(u64::from_be_bytes(timestamp)),
        subject_hash,
    })
}

pub(crate) fn encode_state_key(app_id: AppId, sequence: u64) -> Vec<u8> {
    build_key(STATES, &[&app_id.0, &sequence.to_be_bytes()])
}

/// The sequence in a state key.
pub(crate) fn decode_state_key(key: &[u8]) -> io::Result<u64> {
    decode_value::<(u8, AppId, _)>(key).map(|(_, _, bytes)| u64::from_be_bytes(bytes))
}

pub(crate) fn encode_last_expired_key(app_id: AppId) -> Vec<u8> {
    build_key(LAST_EXPIRED, &[&app_id.0])
}

pub(crate) fn encode_state_floor_key(app_id: AppId) -> Vec<u8> {
    build_key(STATE_FLOORS, &[&app_id.0])
}

/// `app_id` is empty for the start of the segment's keys.
pub(crate) fn encode_segment_head_key(segment_id: SegmentId, app_id: &[u8]) -> Vec<u8> {
    build_key(SEGMENT_HEADS, &[&segment_id.to_be_bytes(), app_id])
}

pub(crate) fn encode_moved_segment_key(segment_id: SegmentId) -> Vec<u8> {
    build_key(MOVED_SEGMENTS, &[&segment_id.to_be_bytes()])
}

pub(crate) fn encode_segment_key(segment_id: SegmentId) -> Vec<u8> {
    build_key(SEGMENTS, &[&segment_id.to_be_bytes()])
}

pub(crate) fn decode_segment_key(key: &[u8]) -> io::Result<SegmentId> {
    decode_value::<(u8, _)>(key).map(|(_, bytes)| u32::from_be_bytes(bytes))
}

pub(crate) fn encode_summary_key(bucket: Bucket) -> Vec<u8> {
    build_key(SUMMARIES, &[&[bucket.level], &bucket.index.to_be_bytes()])
}

pub(crate) fn encode_missing_key(blob: &MissingBlob) -> Vec<u8> {
    let timestamp = blob.timestamp.0.to_be_bytes();
    build_key(
        MISSING,
        &[
            &blob.holder_count.to_be_bytes(),
            &timestamp,
            &blob.blob_id.0,
        ],
    )
}

/// Below every missing key of `holder_count` and `timestamp`, and above all earlier ones.
pub(crate) fn encode_missing_bound(holder_count: u16, timestamp: Timestamp) -> Vec<u8> {
    build_key(
        MISSING,
        &[&holder_count.to_be_bytes(), &timestamp.0.to_be_bytes()],
    )
}

pub(crate) fn decode_missing_key(key: &[u8]) -> io::Result<MissingBlob> {
    let (_, holder_count, timestamp, blob_id) = decode_value::<(u8, _, _, BlobId)>(key)?;
    Ok(MissingBlob {
        holder_count: u16::from_be_bytes(holder_count),
        timestamp: Timestamp(u64::from_be_bytes(timestamp)),
        blob_id,
    })
}

pub(crate) fn encode_usage_key(slot: Timestamp, app_id: AppId) -> Vec<u8> {
    build_key(USAGE, &[&slot.0.to_be_bytes(), &app_id.0])
}

pub(crate) fn decode_usage_key(key: &[u8]) -> io::Result<(Timestamp, AppId)> {
    let (_, slot, app_id) = decode_value::<(u8, _, AppId)>(key)?;
    Ok((Timestamp(u64::from_be_bytes(slot)), app_id))
}
