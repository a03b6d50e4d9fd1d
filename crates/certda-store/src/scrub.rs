//! The passes that compare the log with the index: the periodic scrub, the verification after a sign of
//! loss, and the recheck of damaged ranges.

use crate::error::{is_corrupt_index, is_transient};
use crate::index::Index;
use crate::log::segment::SEGMENT_HEADER_BYTES;
use crate::log::{Location, RecordSummary, SegmentId};
use crate::run_check::{Run, find_intact_run};
use crate::{Store, StoreError};
use certda_core::Record;
use std::io;

/// The scrub reads the index's files at the reciprocal of this of its rate.
const LOG_BYTES_PER_INDEX_BYTE: u64 = 8;

impl Store {
    /// Checks about `max_bytes` more of the log, resuming where the last call ended. Returns whether
    /// a pass ended. A pass covers what the log held when it began, and continues across restarts.
    pub fn scrub_segments(&self, max_bytes: u64) -> Result<bool, StoreError> {
        let index_result = self.scrub_index(max_bytes.div_ceil(LOG_BYTES_PER_INDEX_BYTE));
        let advance = |index: &mut Index, run: &Run, end| {
            index.progress.scrub_position = (run.segment_id, end);
        };
        Ok(index_result.and(self.check_runs(max_bytes, find_scrub_run, advance))?)
    }

    /// A read error counts as a possible loss while it lasts. It starts no rebuild, since that is a lock
    /// loss, and the error may be an outage of many validators' disks.
    fn scrub_index(&self, max_bytes: u64) -> io::Result<()> {
        let tables = self.peek_index(|index| index.tables.base.clone());
        let result =
            (tables.scrub_files(max_bytes)).inspect_err(|error| self.handle_index_error(error));
        self.lock_index(|index| match &result {
            Ok(()) => index.checks.has_unreadable_table = false,
            Err(error) if is_transient(error) || is_corrupt_index(error) => {}
            Err(error) => {
                if !std::mem::replace(&mut index.checks.has_unreadable_table, true) {
                    tracing::warn!(%error, "read error in the index; not ready while it lasts");
                    index.count_damage();
                }
            }
        });
        result
    }

    /// Checks about `max_bytes` more of the segments that may differ from the index: all after a lock
    /// loss, the last after a restart, and any with damage or a read error. Returns whether none is left.
    pub fn verify_segments(&self, max_bytes: u64) -> Result<bool, StoreError> {
        let advance = |index: &mut Index, run: &Run, end| {
            let range = index.checks.unverified_ranges.get_mut(&run.segment_id);
            // The verification may have been scheduled again meanwhile.
            if let Some(range) = range.filter(|range| range.start == run.range.start) {
                range.start = end;
            }
        };
        Ok(self.check_runs(max_bytes, find_unverified_run, advance)?)
    }

    /// Reads about `max_bytes` more of the damaged ranges, and reinstates the records that verify.
    /// Returns whether a pass over those ranges ended.
    pub fn recheck_damage(&self, max_bytes: u64) -> Result<bool, StoreError> {
        let advance = |index: &mut Index, run: &Run, end| {
            index.recheck_position = (run.segment_id, end);
        };
        Ok(self.check_runs(max_bytes, find_damaged_run, advance)?)
    }

    /// Checks the runs that `find_run` returns, and passes the offset reached in each to `advance`.
    /// Returns whether they ended before `max_bytes` did.
    fn check_runs(
        &self,
        max_bytes: u64,
        find_run: fn(&mut Index) -> Option<Run>,
        advance: impl Fn(&mut Index, &Run, u32),
    ) -> io::Result<bool> {
        let mut remaining_bytes = max_bytes;
        while let Some(run) = self.update_index(|index| Ok(find_run(index)))? {
            if remaining_bytes == 0 {
                return Ok(false);
            }
            let end = self.check_run(&run, |location, record| {
                if let Some(record) = record {
                    if run.is_damaged {
                        self.reinstate_record(location, &record)?;
                    } else if self.peek_index(|index| index.has_expired_early(&record))? {
                        self.collect_early_expired(location, record);
                    }
                }
                Ok(run.limit_bytes(location, remaining_bytes))
            })?;
            let checked_bytes = u64::from(end - run.range.start);
            remaining_bytes = remaining_bytes.saturating_sub(checked_bytes);
            let needs_checkpoint = self.count_scrubbed_bytes(checked_bytes);
            self.lock_index(|index| {
                advance(index, &run, end);
                index.checks.needs_checkpoint |= needs_checkpoint;
            });
        }
        Ok(true)
    }

    pub(crate) fn reinstate_record(&self, location: Location, record: &Record) -> io::Result<()> {
        let summary = RecordSummary::from_record(record, &self.codec);
        // A scan that has skipped the record must not release its segment.
        let mut relocation = self.relocation.lock();
        relocation.cancel_scan(location.segment_id);
        self.update_index(|index| index.reinstate_record(location, &summary))
    }

    /// Returns `true` once for each segment size, which bounds what an idle store repeats after a crash.
    fn count_scrubbed_bytes(&self, byte_count: u64) -> bool {
        let total_bytes = &mut self.published.lock().0.scrubbed_bytes;
        *total_bytes += byte_count;
        *total_bytes % u64::from(self.disk.get_segment_bytes()) < byte_count
    }
}

/// The first result of `find_run` for the segments from `position` on, each with its start offset.
fn find_run_from(
    index: &Index,
    (first_id, first_offset): (SegmentId, u32),
    find_run: impl Fn(SegmentId, u32) -> Option<Run>,
) -> Option<Run> {
    (index.segments.range(first_id..)).find_map(|(&segment_id, _)| {
        find_run(
            segment_id,
            if segment_id == first_id {
                first_offset
            } else {
                0
            },
        )
    })
}

fn find_scrub_run(index: &mut Index) -> Option<Run> {
    let cursor = index.progress.cursor;
    let (last_id, last_offset) =
        *(index.checks.scrub_end).get_or_insert((cursor.segment_id, cursor.offset));
    let run = find_run_from(index, index.progress.scrub_position, |segment_id, start| {
        let end = if segment_id == last_id {
            last_offset
        } else {
            u32::MAX
        };
        find_intact_run(index, segment_id, start..end)
    })
    .filter(|run| run.segment_id <= last_id);
    if run.is_none() {
        (index.progress.scrub_position, index.checks.scrub_end) = ((0, 0), None);
    }
    run
}

fn find_unverified_run(index: &mut Index) -> Option<Run> {
    // The latest segments are the likeliest to differ, so their repair starts first.
    while let Some((segment_id, range)) = index.checks.unverified_ranges.pop_last() {
        if let Some(run) = find_intact_run(index, segment_id, range.clone()) {
            (index.checks.unverified_ranges).insert(segment_id, run.range.start..range.end);
            return Some(run);
        }
    }
    None
}

fn find_damaged_run(index: &mut Index) -> Option<Run> {
    let run = find_run_from(index, index.recheck_position, |segment_id, start| {
        let (segment, start) = (
            index.segments.get(&segment_id)?,
            start.max(SEGMENT_HEADER_BYTES),
        );
        let damage = segment.find_damage(start)?;
        let range = damage.start.max(start)..damage.end.min(segment.length);
        (!range.is_empty()).then_some(Run {
            segment_id,
            salt: segment.salt,
            range,
            is_damaged: true,
        })
    });
    if run.is_none() {
        index.recheck_position = (0, 0);
    }
    run
}
