//! A record's frame before its commit. A fragment's data is not copied until it is written.

use super::RecordSummary;
use super::frame::{FRAME_HEADER_BYTES, FrameHeader};
use borsh::BorshSerialize;
use bytes::Bytes;
use certda_core::{Codec, Record};
use std::io;

const HEADER_LENGTH: usize = FRAME_HEADER_BYTES as usize;
/// Enough for any record of an ordinary write.
const INITIAL_FRAME_CAPACITY: usize = 512;

/// A record that is ready to be appended. Encoding takes no lock.
pub struct EncodedRecord {
    /// The commit completes it.
    pub(super) header: FrameHeader,
    pub(super) summary: RecordSummary,
    pub(super) bytes: FrameBytes,
}

/// A frame, which starts with space for its header.
pub(super) struct FrameBytes {
    /// All but `data`.
    pub fields: Vec<u8>,
    /// A fragment's data, which belongs at `data_offset` in `fields`.
    data: Bytes,
    data_offset: usize,
}

impl FrameBytes {
    pub fn list_parts(&self) -> [&[u8]; 3] {
        let (start, end) = self.fields.split_at(self.data_offset);
        [start, &self.data, end]
    }
}

/// Copies what is written to it, except for `data`.
struct FrameEncoder<'record> {
    frame: FrameBytes,
    data: Option<&'record Bytes>,
}

impl io::Write for FrameEncoder<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.data.take_if(|data| std::ptr::eq(&data[..], bytes)) {
            Some(data) => {
                (self.frame.data, self.frame.data_offset) = (data.clone(), self.frame.fields.len());
            }
            None => self.frame.fields.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl EncodedRecord {
    pub(crate) fn new(record: &Record, codec: &Codec) -> Self {
        let mut fields = Vec::with_capacity(INITIAL_FRAME_CAPACITY);
        fields.resize(HEADER_LENGTH, 0);
        let mut encoder = FrameEncoder {
            frame: FrameBytes {
                fields,
                data: Bytes::new(),
                data_offset: HEADER_LENGTH,
            },
            data: match record {
                Record::Fragment { fragment, .. } => Some(&fragment.data),
                _ => None,
            },
        };
        (record.serialize(&mut encoder)).expect("no field of a record has over u32::MAX items");
        let [start, data, end] = encoder.frame.list_parts();
        Self {
            header: FrameHeader::new(record, [&start[HEADER_LENGTH..], data, end]),
            summary: RecordSummary::from_record(record, codec),
            bytes: encoder.frame,
        }
    }

    pub(super) fn count_bytes(&self) -> u64 {
        (self.bytes.fields.len() + self.bytes.data.len()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::testing::create_placeholder_fragment;
    use certda_core::{Thresholds, Timestamp, encode};

    #[test]
    fn a_frame_shares_the_fragment_data_and_equals_the_plain_encoding() {
        let codec = Codec::new(Thresholds::new(4).unwrap(), 1 << 20);
        for length in [0, 1, 100, 240, 1024, 70_000] {
            let fragment = create_placeholder_fragment(vec![7; length]);
            let (data, timestamp) = (fragment.data.clone(), Timestamp(9));
            let record = Record::Fragment {
                fragment,
                timestamp,
            };
            let encoded = EncodedRecord::new(&record, &codec);
            assert!(length == 0 || encoded.bytes.data.as_ptr() == data.as_ptr());
            let frame = encoded.bytes.list_parts().concat();
            assert_eq!(frame[HEADER_LENGTH..], encode(&record));
            assert_eq!(encoded.header.decode_record(&frame), Some(record));
        }
    }
}
