//! A slot of the app's write-ahead log, and the payload behind its checksum.

use crate::fixture::FIXTURE;
use bytes::Bytes;
use certda_client::{LogEntry, LogRecord, LogState};

const ENVELOPE_BYTES: usize = 48;

pub fn check_input(input: &[u8]) {
    let input = Bytes::copy_from_slice(input);
    if let Ok(Some(record)) = LogRecord::decode_slot(input.clone())
        && record.salt.is_some()
    {
        assert!(input.starts_with(&encode_slot(&record)));
    }
    if let Ok(mut record) = LogRecord::decode_payload(input.clone()) {
        let slot = encode_slot(&record);
        // A record of format version 1 has no salt, and is encoded in the current version.
        assert!(record.salt.is_none() || input.starts_with(&slot[ENVELOPE_BYTES..]));
        record.salt.get_or_insert_default();
        let torn_slot = slot.slice(..slot.len() - 1);
        assert_eq!(LogRecord::decode_slot(torn_slot).unwrap(), None);
        assert_eq!(LogRecord::decode_slot(slot).unwrap(), Some(record));
    }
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
        state: LogState {
            head: Some(FIXTURE.blocks[0].certificate.clone()),
            end_sequence: 2,
            replacement_end: 0,
            entries: vec![LogEntry {
                header: FIXTURE.blocks[1].signed_header.header,
                denials: None,
                block: Some(FIXTURE.blocks[1].blob.bytes()),
            }],
        },
    });
    vec![slot.to_vec(), slot[ENVELOPE_BYTES..].to_vec()]
}
