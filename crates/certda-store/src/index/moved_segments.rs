//! What the checkpoint records about the segment directories. Where a file is follows from their listings.

use super::overlay::decode_value;
use super::{Index, keys};
use crate::log::SegmentId;
use crate::log::segment::SEGMENT_HEADER_BYTES;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// A segment that a segment directory may hold. A checkpoint covers it, so its loss is no lock loss.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MovedSegment {
    pub salt: u64,
    /// A checkpoint has dropped it, so its file may be removed.
    pub is_dropped: bool,
}

impl Index {
    pub(super) fn load_moved_segments(&mut self) -> io::Result<()> {
        self.log_id = self.tables.get_value(keys::LOG_ID_KEY)?;
        let (start, end) = ([keys::MOVED_SEGMENTS], [keys::MOVED_SEGMENTS + 1]);
        self.tables.visit_range(&start, &end, |key, value| {
            (self.moved_segments).insert(keys::decode_segment_key(key)?, decode_value(value)?);
            Ok(())
        })
    }

    /// Keeps an earlier id.
    pub fn assign_log_id(&mut self, log_id: u64) {
        if self.log_id.is_none() {
            self.log_id = Some(log_id);
            self.tables.put_value(keys::LOG_ID_KEY.into(), &log_id);
        }
    }

    pub fn is_moved(&self, segment_id: SegmentId) -> bool {
        let moved = self.moved_segments.get(&segment_id);
        (moved.zip(self.segments.get(&segment_id)))
            .is_some_and(|(moved, segment)| moved.salt == segment.salt)
    }

    pub fn is_dropped(&self, segment_id: SegmentId, salt: u64) -> bool {
        let is_dropped = true;
        self.moved_segments.get(&segment_id) == Some(&MovedSegment { salt, is_dropped })
    }

    pub fn mark_moved(&mut self, segment_id: SegmentId, salt: u64) {
        let is_dropped = false;
        self.put_moved_segment(segment_id, MovedSegment { salt, is_dropped });
    }

    /// Does nothing for a segment that was never moved.
    pub fn mark_dropped(&mut self, segment_id: SegmentId) {
        if let Some(mut moved) = self.moved_segments.get(&segment_id).copied() {
            moved.is_dropped = true;
            self.put_moved_segment(segment_id, moved);
        }
    }

    pub fn remove_moved_segment(&mut self, segment_id: SegmentId) {
        if self.moved_segments.remove(&segment_id).is_some() {
            (self.tables).delete_key(keys::encode_moved_segment_key(segment_id));
        }
    }

    fn put_moved_segment(&mut self, segment_id: SegmentId, moved: MovedSegment) {
        if self.moved_segments.insert(segment_id, moved) != Some(moved) {
            (self.tables).put_value(keys::encode_moved_segment_key(segment_id), &moved);
        }
    }

    /// Records the loss of the frames beyond `file_length`. The range covers only frames, so no damage
    /// remains once the file has returned and they are reinstated.
    pub fn check_moved_length(&mut self, segment_id: SegmentId, file_length: u64) {
        let Some(segment) = self.segments.get(&segment_id) else {
            return;
        };
        let start = u32::try_from(file_length).unwrap_or(u32::MAX);
        let range = start.max(SEGMENT_HEADER_BYTES)..segment.length;
        if !range.is_empty() && !segment.is_damaged_from(range.start) {
            self.update_segment(segment_id, |segment| segment.add_damage(range));
            self.count_damage();
            self.schedule_sweep();
        }
    }
}
