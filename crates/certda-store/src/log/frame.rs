//! One record in a segment: a header with its own checksum, then the encoded record.

use super::FrameCounts;
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{BlobHeader, Record, Timestamp, decode, encode};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

pub(crate) const FRAME_HEADER_BYTES: u32 = 29;
const HEADER_LENGTH: usize = FRAME_HEADER_BYTES as usize;
/// Keeps offsets within 32 bits.
pub(crate) const MAX_APPEND_BYTES: u32 = 1 << 30;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameHeader {
    pub body_length: u32,
    pub is_state_record: bool,
    /// The frames before this one in the log.
    pub counts: FrameCounts,
    /// The frames before this one in its group. All earlier groups had been synced.
    pub group_index: u16,
    /// Covers a fragment's blob header and timestamp, so that damage elsewhere in it leaves the
    /// blob known.
    pub blob_checksum: u32,
    pub body_checksum: u32,
}

fn compute_checksum(bytes: &[u8]) -> u32 {
    (xxh3_64(bytes) >> 32) as u32
}

/// Equals [`compute_checksum`] of the concatenation.
fn compute_joint_checksum(parts: [&[u8]; 3]) -> u32 {
    if let [[], [], bytes] = parts {
        return compute_checksum(bytes);
    }
    let mut hasher = Xxh3Default::new();
    parts.iter().for_each(|part| hasher.update(part));
    (hasher.digest() >> 32) as u32
}

/// Binding the header to a salt and its offset keeps a search for the next frame from accepting
/// one that an app embedded in its blob.
fn compute_header_checksum(fields: &[u8], salt: u64, offset: u32) -> [u8; 8] {
    xxh3_64_with_seed(fields, salt ^ u64::from(offset)).to_le_bytes()
}

impl FrameHeader {
    /// `body` is the encoding of `record`, in parts. The commit completes and writes the header.
    pub fn new(record: &Record, body: [&[u8]; 3]) -> Self {
        let body_length: usize = body.iter().map(|part| part.len()).sum();
        Self {
            body_length: u32::try_from(body_length).unwrap_or(u32::MAX),
            is_state_record: record.is_lock_record(),
            counts: FrameCounts::default(),
            group_index: 0,
            blob_checksum: match record {
                Record::Fragment {
                    fragment,
                    timestamp,
                } => compute_checksum(&encode(&(fragment.header, timestamp))),
                _ => 0,
            },
            body_checksum: compute_joint_checksum(body),
        }
    }

    /// Writes the header at the start of `frame`, which is at `offset` in its segment.
    pub fn write_into(&self, frame: &mut [u8], salt: u64, offset: u32) {
        let (checksum, fields) = frame[..HEADER_LENGTH].split_at_mut(8);
        (self.serialize(&mut &mut *fields)).expect("FRAME_HEADER_BYTES is the header's length");
        checksum.copy_from_slice(&compute_header_checksum(fields, salt, offset));
    }

    pub fn parse(frame: &[u8], salt: u64, offset: u32) -> Option<Self> {
        let (checksum, fields) = frame.get(..HEADER_LENGTH)?.split_at(8);
        if checksum != compute_header_checksum(fields, salt, offset) {
            return None;
        }
        decode(fields)
            .ok()
            .filter(|header: &Self| header.body_length <= MAX_APPEND_BYTES)
    }

    pub fn compute_frame_length(&self) -> u32 {
        FRAME_HEADER_BYTES + self.body_length
    }

    /// The record in `frame`, if it is intact.
    pub fn decode_record(&self, frame: &[u8]) -> Option<Record> {
        let body = frame.get(HEADER_LENGTH..self.compute_frame_length() as usize)?;
        (compute_checksum(body) == self.body_checksum).then(|| decode(body).ok())?
    }

    /// The blob header and timestamp in a damaged fragment frame, if those are intact.
    pub fn identify_fragment(&self, frame: &[u8]) -> Option<(BlobHeader, Timestamp)> {
        let body = frame.get(HEADER_LENGTH..self.compute_frame_length() as usize)?;
        let (_variant, header) = <(u8, BlobHeader)>::deserialize(&mut &body[..]).ok()?;
        let fields = (header, decode(body.last_chunk::<8>()?).ok()?);
        (compute_checksum(&encode(&fields)) == self.blob_checksum).then_some(fields)
    }
}
