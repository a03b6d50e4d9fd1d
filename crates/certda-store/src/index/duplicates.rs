//! Finds the segments whose records became readable again after repair had replaced them.
//!
//! The counts are not stored. After a restart, such a segment keeps its space until it expires.

use super::Index;
use crate::log::segment::SEGMENT_HEADER_BYTES;
use crate::log::{Location, SegmentId};

/// A segment is relocated once the reciprocal of this of its bytes was replaced.
const REPLACED_SHARE_DIVISOR: u64 = 4;

impl Index {
    /// The record at `location` has an indexed copy elsewhere.
    pub(super) fn add_replaced_record(&mut self, location: Location) {
        if !self.replaced_bytes.contains_key(&location.segment_id) {
            (self.replaced_bytes).retain(|segment_id, _| self.segments.contains_key(segment_id));
        }
        *self.replaced_bytes.entry(location.segment_id).or_default() += u64::from(location.length);
    }

    /// A closed segment with enough replaced records, whose others take at most `max_copy_bytes`.
    pub fn find_replaced_segment(&self, max_copy_bytes: u64) -> Option<SegmentId> {
        let closed = (self.replaced_bytes).range(..self.progress.cursor.segment_id);
        closed
            .map(|(segment_id, _)| *segment_id)
            .find(|segment_id| {
                (self.count_unreplaced_bytes(*segment_id))
                    .is_some_and(|bytes| bytes <= max_copy_bytes)
            })
    }

    /// Empties a segment whose live records all have committed copies, so that the next checkpoint
    /// drops it. Does nothing unless it has enough replaced ones.
    pub fn release_replaced_segment(&mut self, segment_id: SegmentId) {
        if self.count_unreplaced_bytes(segment_id).is_some() {
            self.replaced_bytes.remove(&segment_id);
            self.update_segment(segment_id, |segment| segment.length = SEGMENT_HEADER_BYTES);
        }
    }

    /// `None` if too few are replaced, or if the segment may have the only copy of a record: an unread
    /// one, one whose copy is lost, or an expired one that a lower horizon would need.
    fn count_unreplaced_bytes(&self, segment_id: SegmentId) -> Option<u64> {
        let segment = self.segments.get(&segment_id)?;
        let (length, replaced_bytes) = (
            segment.length.into(),
            *self.replaced_bytes.get(&segment_id)?,
        );
        let first_slot = segment.bytes_by_slot.keys().next();
        let is_expiring = (self.retention.zip(first_slot)).is_some_and(|(retention, slot)| {
            *slot <= self.progress.horizon + retention.max_segment_age
        });
        (self.progress.is_restored
            && segment.damaged_ranges.is_empty()
            && !is_expiring
            && replaced_bytes * REPLACED_SHARE_DIVISOR >= length)
            .then(|| length.saturating_sub(replaced_bytes))
    }
}
