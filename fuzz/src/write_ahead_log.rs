//! A slot of the app's write-ahead log, and the payload behind its checksum.

use crate::fixture::FIXTURE;
use bytes::Bytes;
use certda_client::LogRecord;

const ENVELOPE_BYTES: usize = 48;

pub fn check_input(input: &[u8]) {
    let input = Bytes::copy_from_slice(input);
    if let Ok(Some(record)) = LogRecord::decode_slot(input.clone()) {
        assert!(input.starts_with(&encode_slot(&record)));
    }
    if let Ok(record) = LogRecord::decode_payload(input.clone()) {
        let slot = encode_slot(&record);
        assert!(input.starts_with(&slot[ENVELOPE_BYTES..]));
        let torn_slot = slot.slice(..slot.len() - 1);
        assert_eq!(LogRecord::decode_slot(torn_slot).unwrap(), None);
        assert_eq!(LogRecord::decode_slot(slot).unwrap(), Some(record));
    }
}

fn encode_slot(record: &LogRecord) -> Bytes {
    let (prefix, block) = record.encode_parts();
    [&prefix, block].concat().into()
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let slot = encode_slot(&LogRecord {
        generation: 1,
        network_id: FIXTURE.network.id(),
        app_id: FIXTURE.grant.app_id,
        head: Some(FIXTURE.blocks[0].certificate.clone()),
        pending: Some(FIXTURE.blocks[1].signed_header.header),
        denials: None,
        block: Some(FIXTURE.blocks[1].blob.bytes()),
    });
    vec![slot.to_vec(), slot[ENVELOPE_BYTES..].to_vec()]
}
