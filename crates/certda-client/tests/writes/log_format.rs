//! The bytes of a log record.

use crate::cluster::*;
use assert_matches::assert_matches;
use bytes::Bytes;
use certda_client::*;
use certda_core::*;

const ENVELOPE_BYTES: usize = 48;

fn create_record() -> (LogRecord, Vec<u8>) {
    let app_id = AppId([2; 32]);
    let header = StateHeader::new_successor(app_id, None, BlobId([3; 32]), StateRoot([4; 32]));
    let record = LogRecord {
        generation: 5,
        network_id: NetworkId([1; 32]),
        app_id,
        salt: Some([6; 32]),
        storage_identity: Some([10; 32]),
        state: LogState {
            head: None,
            end_sequence: 1,
            replacement_end: 7,
            entries: vec![LogEntry {
                header,
                denials: None,
                block: Some(Bytes::from_static(b"block")),
            }],
            unreturned: vec![UnreturnedState {
                sequence: 8,
                blob_id: header.blob_id,
                state_root: header.state_root,
                may_be_returned: true,
            }],
            evicted_sequence: Some(9),
        },
    };
    let bytes = record.encode_parts().concat();
    (record, bytes)
}

#[test]
fn the_layout_is_stable_and_stale_bytes_after_a_record_are_ignored() {
    let (record, mut bytes) = create_record();
    let payload: [&[u8]; 15] = [
        &[3, 0, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0],
        &[1; 32],
        &[2; 32],
        &[0],
        &[6; 32],
        &encode(&(1_u64, 7_u64)),
        &[1, 0, 0, 0],
        &encode(&record.state.entries[0].header),
        &[0, 1, 5, 0, 0, 0, 0, 0, 0, 0],
        &[1, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0],
        &[[3; 32], [4; 32]].concat(),
        &[1, 1, 9, 0, 0, 0, 0, 0, 0, 0],
        &[1],
        &[10; 32],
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
    payload[0] = 4;
    let result = LogRecord::decode_payload(payload.into());
    assert_matches!(result, Err(LogRecordError::UnsupportedVersion(4)));
}

#[test]
fn a_version_2_record_has_no_unreturned_states() {
    let (mut expected, _) = create_record();
    (expected.state.unreturned, expected.state.evicted_sequence) = (Vec::new(), None);
    expected.storage_identity = None;
    let payload: [&[u8]; 10] = [
        &[2, 0, 0, 0, 5, 0, 0, 0, 0, 0, 0, 0],
        &[1; 32],
        &[2; 32],
        &[0],
        &[6; 32],
        &encode(&(1_u64, 7_u64)),
        &[1, 0, 0, 0],
        &encode(&expected.state.entries[0].header),
        &[0, 1, 5, 0, 0, 0, 0, 0, 0, 0],
        b"block",
    ];
    let record = LogRecord::decode_payload(payload.concat().into());
    assert_eq!(record.unwrap(), expected);
}

/// A record of format version 1 with a pending proposal.
fn encode_version_1(
    cluster: &Cluster,
    generation: u64,
    head: Option<&Certificate>,
    block_number: u8,
) -> Vec<u8> {
    let (app_id, blob_id) = (cluster.key.app_id(), cluster.compute_blob_id(block_number));
    let previous = head.and_then(|head| head.subject.state_header());
    let pending = StateHeader::new_successor(app_id, previous, blob_id, ROOT);
    let fields = (
        1_u32,
        generation,
        cluster.network.id(),
        app_id,
        head,
        Some(pending),
        true,
    );
    let payload = [&encode(&fields)[..], &create_block(block_number)].concat();
    let (length, checksum) = ((payload.len() as u64).to_le_bytes(), blake3::hash(&payload));
    [b"certdwal", &length[..], checksum.as_bytes(), &payload].concat()
}

#[tokio::test(start_paused = true)]
async fn a_version_1_log_keeps_its_pending_proposal_through_a_torn_first_write() {
    for sector_mask in [0, 1, !1, 0b101_0101, u64::MAX] {
        let (cluster, mut log) = (Cluster::new(), MemoryLog::default());
        let head = post_block(&cluster.start_writer().await, 0).await.unwrap();
        cluster.kill_writers();
        let records = [
            encode_version_1(&cluster, 0, None, 0),
            encode_version_1(&cluster, 1, Some(&head), 1),
        ];
        for (slot, record) in [LogSlot::First, LogSlot::Second].into_iter().zip(records) {
            log.write_slot(slot, 0, &[&record]).unwrap();
        }
        log.crash_during_next_write(sector_mask);
        let result = post_block(&cluster.open_writer(&log), 2).await;
        assert_matches!(result, Err(WriteError::LogWrite { .. }));
        cluster.kill_writers();
        // Only the log has the block now.
        cluster.map_validators(ALL, |validator| validator.fragments.clear());

        let writer = cluster.open_writer(&log.create_copy());
        let header = get_header(post_block(&writer, 3).await);
        assert_eq!(header.sequence, 2 + u64::from(sector_mask == u64::MAX));
        let retry = writer.post_block(create_block(1), ROOT, Some(1)).await;
        assert_eq!(get_header(retry).sequence, 1);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_continuous_pipeline_reuses_its_slots() {
    let (cluster, mut log) = (Cluster::new(), MemoryLog::default());
    let interval = BLOCK_ROUND_TRIPS * ROUND_TRIP / 4;
    let results = offer_blocks(&cluster.open_writer(&log), false, 300, interval).await;
    assert!(results.iter().all(|(result, _)| result.is_ok()));
    for slot in [LogSlot::First, LogSlot::Second] {
        assert!(log.read_slot(slot, 0, usize::MAX).unwrap().len() < 20 * 4096);
    }
}
