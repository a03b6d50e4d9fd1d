//! A slot of the app's write-ahead log, and the payload behind its checksum.

use crate::fixture::FIXTURE;
use bytes::Bytes;
use certda_client::{LogEntry, LogRecord, LogState, UnreturnedState};

const ENVELOPE_BYTES: usize = 48;

pub fn check_input(input: &[u8]) {
    let input = Bytes::copy_from_slice(input);
    if let Ok(Some(record)) = LogRecord::decode_slot(input.clone())
        && has_current_version(&input[ENVELOPE_BYTES..], &record)
    {
        assert!(input.starts_with(&encode_slot(&record)));
    }
    if let Ok(mut record) = LogRecord::decode_payload(input.clone()) {
        let slot = encode_slot(&record);
        assert!(
            !has_current_version(&input, &record) || input.starts_with(&slot[ENVELOPE_BYTES..])
        );
        // A record of format version 1 has no salt.
        record.salt.get_or_insert_default();
        let torn_slot = slot.slice(..slot.len() - 1);
        assert_eq!(LogRecord::decode_slot(torn_slot).unwrap(), None);
        assert_eq!(LogRecord::decode_slot(slot).unwrap(), Some(record));
    }
}

/// A record of an earlier format version is encoded in the current one.
fn has_current_version(payload: &[u8], record: &LogRecord) -> bool {
    payload.starts_with(&encode_slot(record)[ENVELOPE_BYTES..][..size_of::<u32>()])
}

fn encode_slot(record: &LogRecord) -> Bytes {
    record.encode_parts().concat().into()
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let slot = encode_slot(&LogRecord {
        generation: 1,
        network_id: FIXTURE.network.id(),
        app_id: FIXTURE.grant.app_id,
        salt: Some([1; 32]),
        storage_identity: Some([2; 32]),
        state: LogState {
            head: Some(FIXTURE.blocks[0].certificate.clone()),
            end_sequence: 2,
            replacement_end: 0,
            entries: vec![LogEntry {
                header: FIXTURE.blocks[1].signed_header.header,
                denials: None,
                block: Some(FIXTURE.blocks[1].blob.bytes()),
            }],
            unreturned: vec![UnreturnedState {
                sequence: 1,
                blob_id: FIXTURE.blocks[1].signed_header.header.blob_id,
                state_root: FIXTURE.blocks[1].signed_header.header.state_root,
                may_be_returned: false,
            }],
            evicted_sequence: Some(0),
        },
    });
    vec![slot.to_vec(), slot[ENVELOPE_BYTES..].to_vec()]
}
