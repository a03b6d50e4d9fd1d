//! A file of an earlier release's write-ahead log, and the payload behind a record's checksum.

use certda_client::{LOG_FILES, read_pending_blocks};
use certda_core::encode;
use std::fs;

const ENVELOPE_BYTES: usize = 48;
const LOG_FIXTURES: [&[u8]; 4] = [
    include_bytes!("../../tests/vectors/files-v1/apps/app-0/wal.0"),
    include_bytes!("../../tests/vectors/log-v2/wal.0"),
    include_bytes!("../../tests/vectors/log-v3/wal.0"),
    include_bytes!("../../tests/vectors/log-v3/wal.1"),
];

pub fn check_input(input: &[u8]) {
    let checksum = *blake3::hash(input).as_bytes();
    let envelope = encode(&(*b"certdwal", input.len() as u64, checksum));
    let record = [&envelope, input].concat();
    let directory = tempfile::tempdir().unwrap();
    let count_block_bytes = |file: &[u8]| -> usize {
        fs::write(directory.path().join(LOG_FILES[0]), file).unwrap();
        let blocks = read_pending_blocks(directory.path()).unwrap();
        blocks.iter().map(|block| block.len()).sum()
    };
    assert!(count_block_bytes(input) <= input.len());
    assert!(count_block_bytes(&record) <= input.len());
    assert_eq!(count_block_bytes(&record[..record.len() - 1]), 0);
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let create_pair = |file: &[u8]| [file.to_vec(), file[ENVELOPE_BYTES..].to_vec()];
    LOG_FIXTURES.into_iter().flat_map(create_pair).collect()
}
