//! The bytes of a log record.

use assert_matches::assert_matches;
use bytes::Bytes;
use certda_client::{LogRecord, LogRecordError};
use certda_core::*;

const ENVELOPE_BYTES: usize = 48;

fn create_record() -> (LogRecord, Vec<u8>) {
    let app_id = AppId([2; 32]);
    let header = StateHeader::new_successor(app_id, None, BlobId([3; 32]), StateRoot([4; 32]));
    let record = LogRecord {
        generation: 5,
        network_id: NetworkId([1; 32]),
        app_id,
        head: None,
        pending: Some(header),
        denials: None,
        block: Some(Bytes::from_static(b"block")),
    };
    let (prefix, block) = record.encode_parts();
    let bytes = [&prefix, block].concat();
    (record, bytes)
}

#[test]
fn the_layout_is_stable_and_stale_bytes_after_a_record_are_ignored() {
    let (record, mut bytes) = create_record();
    let payload: [&[u8]; 7] = [
        &[2, 0, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0],
        &[1; 32],
        &[2; 32],
        &[0, 1],
        &encode(&record.pending.unwrap()),
        &[1, 0],
        b"block",
    ];
    let payload = payload.concat();
    let (length, checksum) = ((payload.len() as u64).to_le_bytes(), blake3::hash(&payload));
    let expected = [b"certdwal", &length[..], checksum.as_bytes(), &payload].concat();
    assert_eq!(bytes, expected);
    bytes.extend([0xff; 100]);
    assert_eq!(LogRecord::decode_slot(bytes.into()).unwrap(), Some(record));
}

#[test]
fn every_truncation_and_bit_flip_reads_as_no_record() {
    let (_, bytes) = create_record();
    for index in 0..bytes.len() {
        let truncated = Bytes::copy_from_slice(&bytes[..index]);
        assert_matches!(LogRecord::decode_slot(truncated), Ok(None));
        for bit in 0..8 {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1 << bit;
            assert_matches!(LogRecord::decode_slot(damaged.into()), Ok(None));
        }
    }
}

#[test]
fn a_newer_version_is_an_error() {
    let mut payload = create_record().1.split_off(ENVELOPE_BYTES);
    payload[0] = 3;
    let result = LogRecord::decode_payload(payload.into());
    assert_matches!(result, Err(LogRecordError::UnsupportedVersion(3)));
}
