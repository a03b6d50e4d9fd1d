//! The append-only log: segment files of checksummed frames.

pub(crate) mod encoded_record;
pub(crate) mod frame;
pub(crate) mod scanner;
pub(crate) mod segment;
pub(crate) mod space_limits;
pub(crate) mod writer;

use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{BlobHeader, BlobId, Codec, Record, Timestamp};

pub(crate) type SegmentId = u32;

/// Where a frame is. `length` includes its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub segment_id: SegmentId,
    pub offset: u32,
    pub length: u32,
}

impl Location {
    pub fn compute_end(self) -> u32 {
        self.offset.saturating_add(self.length)
    }
}

/// Wrapping counts of the frames before a point in the log. They show what a gap contained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameCounts {
    pub record_count: u32,
    /// Records that can change an `AppState`.
    pub state_record_count: u16,
}

impl FrameCounts {
    /// Whether a state record may lie between this point and `later`. Their count wraps in a long gap.
    pub fn may_precede_state_record(self, later: Self) -> bool {
        let record_count = later
            .record_count
            .wrapping_sub(self.record_count)
            .cast_signed();
        later.state_record_count != self.state_record_count || record_count > u16::MAX.into()
    }

    pub fn add_frame(self, is_state_record: bool) -> Self {
        Self {
            record_count: self.record_count.wrapping_add(1),
            state_record_count: self.state_record_count.wrapping_add(is_state_record.into()),
        }
    }
}

/// A point between two frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogCursor {
    pub segment_id: SegmentId,
    pub offset: u32,
    pub counts: FrameCounts,
}

/// What the index needs of a record: everything but a fragment's bytes.
pub(crate) enum RecordSummary {
    Fragment {
        blob_id: BlobId,
        header: BlobHeader,
        timestamp: Timestamp,
    },
    Other(Box<Record>),
}

impl RecordSummary {
    pub fn from_record(record: &Record, codec: &Codec) -> Self {
        match record {
            Record::Fragment {
                fragment,
                timestamp,
            } => Self::Fragment {
                blob_id: codec.compute_blob_id(&fragment.header),
                header: fragment.header,
                timestamp: *timestamp,
            },
            _ => Self::Other(Box::new(record.clone())),
        }
    }

    /// Where the retention of a fragment or a certificate starts.
    pub fn get_timestamp(&self) -> Option<Timestamp> {
        match self {
            Self::Fragment { timestamp, .. } => Some(*timestamp),
            Self::Other(record) => match &**record {
                Record::Certificate(certificate) => Some(certificate.timestamp),
                _ => None,
            },
        }
    }
}

/// A durable record, on its way to the index.
pub(crate) struct CommittedRecord {
    pub summary: RecordSummary,
    pub location: Location,
    /// Includes this record.
    pub counts: FrameCounts,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_in_which_the_count_of_state_records_wraps_may_hold_one() {
        let start = FrameCounts::default();
        let add_frames = |frame_count, is_state_record| {
            (0..frame_count).fold(start, |counts, _| counts.add_frame(is_state_record))
        };
        assert!(start.may_precede_state_record(add_frames(1, true)));
        assert!(start.may_precede_state_record(add_frames(65_536, true)));
        assert!(!start.may_precede_state_record(add_frames(65_535, false)));
    }
}
