//! Reads the write-ahead log of releases up to 0.2.0. See docs/formats.md.
//!
//! Only its blocks are used, as the bytes of headers that validators report. A log may be a stale
//! copy that holds the rival of a signed header, so its own headers are no evidence.

use crate::FileError;
use borsh::BorshDeserialize;
use bytes::Bytes;
use certda_core::{AppId, BlobId, Certificate, NetworkId, StateHeader, StateRoot, StoredDenials};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

/// The files of an earlier release's write-ahead log in an app directory.
pub const LOG_FILES: [&str; 2] = ["wal.0", "wal.1"];
const MAGIC: [u8; 8] = *b"certdwal";
/// Each record starts at a multiple of this.
const PAGE_BYTES: u64 = 4096;

/// The magic, the payload's length and its checksum.
type Envelope = ([u8; 8], u64, [u8; 32]);
/// A header, its denials and the length of its block.
type Entry = (StateHeader, Option<StoredDenials>, Option<u64>);
/// The unreturned states, the evicted sequence and the storage identity.
type Version3Fields = (
    Vec<(u64, BlobId, StateRoot, bool)>,
    Option<u64>,
    Option<[u8; 32]>,
);

struct LogRecord {
    generation: u64,
    /// Equal for the records of a file. `None` in version 1, whose files hold one record.
    salt: Option<[u8; 32]>,
    /// The sequence after the logged head.
    next_sequence: u64,
    /// By sequence.
    blocks: Vec<(u64, Bytes)>,
}

/// The blocks above the head in the write-ahead log that an earlier release left in `directory`, in
/// the order of their sequences. A missing, torn or damaged record supplies none. It only reads.
pub fn read_pending_blocks(directory: &Path) -> Result<Vec<Bytes>, FileError> {
    let (mut blocks, mut next_sequence) = (Vec::new(), 0);
    let paths = LOG_FILES.map(|name| directory.join(name));
    // Opening a pipe would block.
    for path in paths.iter().filter(|path| path.is_file()) {
        let add_record = |record: LogRecord| {
            next_sequence = next_sequence.max(record.next_sequence);
            blocks.extend(record.blocks);
            blocks.retain(|(sequence, _)| *sequence >= next_sequence);
        };
        (File::open(path).and_then(|file| visit_records(file, add_record)))
            .map_err(|error| FileError::new(path, error))?;
    }
    blocks.sort_by_key(|(sequence, _)| *sequence);
    Ok(blocks.into_iter().map(|(_, block)| block).collect())
}

/// Stops before the remains of overwritten records, which may be any bytes of an app's block.
fn visit_records(mut file: impl Read + Seek, mut visit: impl FnMut(LogRecord)) -> io::Result<()> {
    let mut expected = None;
    while let Some(record) = read_payload(&mut file)?.and_then(|bytes| decode_record(&bytes).ok()) {
        let (generation, salt) = (record.generation, record.salt);
        if expected.is_some_and(|expected| expected != (generation, salt)) {
            break;
        }
        visit(record);
        if salt.is_none() {
            break;
        }
        expected = Some((generation.wrapping_add(1), salt));
        let offset = file.stream_position()?.next_multiple_of(PAGE_BYTES);
        file.seek(SeekFrom::Start(offset))?;
    }
    Ok(())
}

/// `None` unless an intact record starts at the position of `file`.
fn read_payload(file: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut read_up_to = |length: u64| {
        let mut bytes = Vec::new();
        (file.by_ref().take(length).read_to_end(&mut bytes)).map(|_| bytes)
    };
    let envelope = read_up_to(size_of::<Envelope>() as u64)?;
    let Ok((MAGIC, length, checksum)) = Envelope::try_from_slice(&envelope) else {
        return Ok(None);
    };
    Ok(Some(read_up_to(length)?).filter(|payload| blake3::hash(payload) == checksum))
}

fn decode_record(mut payload: &[u8]) -> io::Result<LogRecord> {
    let (version, generation, _, _, head) =
        <(u32, u64, NetworkId, AppId, Option<Certificate>)>::deserialize(&mut payload)?;
    let (salt, entries): (_, Vec<Entry>) = match version {
        1 => {
            let (header, has_block) = <(Option<StateHeader>, bool)>::deserialize(&mut payload)?;
            let length = has_block.then_some(payload.len() as u64);
            (None, Vec::from_iter(header.map(|own| (own, None, length))))
        }
        2 | 3 => {
            let (salt, _, _, entries) = <(_, u64, u64, _)>::deserialize(&mut payload)?;
            (Some(salt), entries)
        }
        _ => return Err(io::ErrorKind::InvalidData.into()),
    };
    if version == 3 {
        Version3Fields::deserialize(&mut payload)?;
    }
    let mut blocks = Vec::new();
    for (header, _, length) in entries {
        if let Some(length) = length {
            let block = payload.split_off(..usize::try_from(length).unwrap_or(usize::MAX));
            let block = block.ok_or(io::ErrorKind::UnexpectedEof)?;
            blocks.push((header.sequence, Bytes::copy_from_slice(block)));
        }
    }
    let head_header = head.as_ref().and_then(|head| head.subject.state_header());
    Ok(LogRecord {
        generation,
        salt,
        next_sequence: head_header.map_or(0, |header| header.sequence.saturating_add(1)),
        blocks,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::{SubjectHash, encode};

    const SALT: [u8; 32] = [6; 32];

    /// A record of version 2 without a head, whose block is `block`.
    fn encode_record(generation: u64, salt: [u8; 32], block: &[u8]) -> Vec<u8> {
        let header = StateHeader {
            app_id: AppId([2; 32]),
            sequence: generation,
            previous_header_hash: SubjectHash([0; 32]),
            blob_id: BlobId([3; 32]),
            state_root: StateRoot([4; 32]),
        };
        let entry: Entry = (header, None, Some(block.len() as u64));
        let fields = (
            2u32,
            generation,
            [1u8; 64],
            0u8,
            salt,
            [0u64; 2],
            vec![entry],
        );
        let payload = [&encode(&fields), block].concat();
        let envelope: Envelope = (MAGIC, payload.len() as u64, blake3::hash(&payload).into());
        [encode(&envelope), payload].concat()
    }

    fn list_blocks(bytes: &[u8]) -> Vec<Bytes> {
        let mut blocks = Vec::new();
        let add_record = |record: LogRecord| blocks.extend(record.blocks);
        visit_records(io::Cursor::new(bytes), add_record).unwrap();
        blocks.into_iter().map(|(_, block)| block).collect()
    }

    #[test]
    fn every_truncation_and_bit_flip_reads_as_no_record() {
        let bytes = encode_record(5, SALT, b"block");
        assert_eq!(list_blocks(&bytes), ["block"]);
        for index in 0..bytes.len() {
            assert!(list_blocks(&bytes[..index]).is_empty());
            for bit in 0..8 {
                let mut damaged = bytes.clone();
                damaged[index] ^= 1 << bit;
                // A payload that ends the file is intact even if its length is too large.
                damaged.push(0);
                assert!(list_blocks(&damaged).is_empty());
            }
        }
    }

    #[test]
    fn only_the_next_generation_with_the_same_salt_follows_a_record() {
        for (generation, salt, expected_count) in [(6, SALT, 2), (7, SALT, 1), (6, [0; 32], 1)] {
            let mut bytes = encode_record(5, SALT, b"first");
            bytes.resize(4096, 0xff);
            bytes.extend(encode_record(generation, salt, b"second"));
            assert_eq!(list_blocks(&bytes), ["first", "second"][..expected_count]);
        }
    }
}
