//! Measures the disks, and divides their free space among the classes of appends.
//! See journal/bugs/full-disk-has-no-way-out.md.

use crate::disk::{BATCH_OVERHEAD_BYTES, BLOCK_BYTES, DiskSpace};
use crate::log::segment::round_up_to_block;
use crate::log::space_limits::SpaceLimits;
use crate::log::writer::LogAmount;
use crate::maintenance::{Maintenance, OpenSegment};
use crate::{DirectoryStatistics, Store};
use std::sync::atomic::Ordering;
use std::{io, time::Duration};

/// During a rollover, commits cannot use the preallocation of the other segment, and take the headroom
/// instead. So a segment preallocates at most the reciprocal of this of the headroom.
const PREALLOCATION_HEADROOM_DIVISOR: u64 = 4;
/// Votes stop while this much, or a sixteenth of a small disk, is left for the index.
const MAX_HEADROOM_BYTES: u64 = 1 << 30;
/// Less free space than this counts as a full disk, so that the state does not flap.
const MIN_APPEND_SPACE_BYTES: u64 = 16 << 10;
/// Completions may take at least the reciprocal of this of the headroom.
const COMPLETION_HEADROOM_DIVISOR: u64 = 8;
/// Repair leaves the reciprocal of this of the data disk to votes.
const REPAIR_MARGIN_DIVISOR: u64 = 20;
/// It leaves more while a segment directory has failed, since votes must last until its replacement.
const DEGRADED_REPAIR_MARGIN_DIVISOR: u64 = 4;
/// The free space that a checkpoint needs for each record, which may be the only one of its app.
const CHECKPOINT_BYTES_PER_RECORD: u64 = 1024;
/// A separate disk keeps this multiple of the index free: for the deletions of expired entries, and
/// for the merge that then drops both.
const FREE_INDEX_MULTIPLE: u64 = 2;
/// While that disk is full, a merge is due once the index has grown by the reciprocal of this.
const MERGED_GROWTH_DIVISOR: u64 = 4;
const INDEX_DIRECTORY_NAME: &str = "index";

#[derive(Default)]
pub(crate) struct SpaceState {
    /// The `LogAmount::bytes` at which completions end, since the disk became full.
    completion_end_bytes: Option<u64>,
    /// The most that could be appended since the missing list was last empty.
    peak_append_bytes: u64,
    /// What a separate disk of the index may still take.
    index_spare_bytes: Option<u64>,
    /// The time and the index's size at the last merge of all its levels.
    last_merge: (Duration, u64),
}

impl SpaceState {
    fn count_checkpoint_records(&self) -> u64 {
        (self.index_spare_bytes).map_or(u64::MAX, |bytes| bytes / CHECKPOINT_BYTES_PER_RECORD)
    }

    fn is_index_disk_full(&self) -> bool {
        (self.index_spare_bytes).is_some_and(|bytes| bytes < MIN_APPEND_SPACE_BYTES)
    }

    /// Whether the records since the last checkpoint approach what the next one has space for.
    pub fn is_checkpoint_due(&self, committed: LogAmount, checkpointed: LogAmount) -> bool {
        committed.record_count - checkpointed.record_count > self.count_checkpoint_records() / 4
    }
}

pub(crate) fn compute_headroom_bytes(space: DiskSpace) -> u64 {
    (space.total_bytes / 16).min(MAX_HEADROOM_BYTES)
}

/// Applies the limit for a disk of this size to `preallocation_bytes`.
pub(crate) fn limit_preallocation(preallocation_bytes: u64, space: DiskSpace) -> u64 {
    preallocation_bytes.min(compute_headroom_bytes(space) / PREALLOCATION_HEADROOM_DIVISOR)
}

impl Store {
    pub(crate) fn get_index_bytes(&self) -> u64 {
        self.peek_index(|index| index.tables.base.get_size_bytes())
    }

    /// The free bytes beyond the headroom, and beyond what a merge of the whole index takes.
    pub(crate) fn compute_spare_bytes(&self, space: DiskSpace) -> u64 {
        let kept_bytes = self.get_index_bytes() + self.freed_reserve_bytes.load(Ordering::Relaxed);
        (space.free_bytes).saturating_sub(compute_headroom_bytes(space) + kept_bytes)
    }

    /// The free bytes of the index's own disk that neither a checkpoint nor a merge needs.
    pub(crate) fn compute_index_spare_bytes(&self, space: DiskSpace) -> u64 {
        let kept_bytes = FREE_INDEX_MULTIPLE * self.get_index_bytes() + BATCH_OVERHEAD_BYTES;
        (space.free_bytes).saturating_sub(compute_headroom_bytes(space) + kept_bytes)
    }

    /// Only merges free the space of expired entries, and a full disk has no writes that start them.
    /// Returns whether the next checkpoint starts one.
    pub(crate) fn schedule_index_merge(&self, state: &mut Maintenance) -> bool {
        let is_full = state.space.is_index_disk_full();
        let Some(retention) = self.get_retention().filter(|_| is_full) else {
            return false;
        };
        let (index_bytes, (merged_at, merged_bytes)) =
            (self.get_index_bytes(), state.space.last_merge);
        let is_due = state.elapsed >= merged_at + retention.max_segment_age
            || index_bytes > merged_bytes + merged_bytes / MERGED_GROWTH_DIVISOR;
        if is_due {
            state.space.last_merge = (state.elapsed, index_bytes);
            self.peek_index(|index| index.tables.base.request_full_merge());
        }
        state.space.last_merge.1 = state.space.last_merge.1.min(index_bytes);
        is_due
    }

    /// Extends the active segment ahead of the commits, and sets how much may be appended. With
    /// `has_failed_write`, the maintenance has just found a disk full.
    pub(crate) fn provide_space(
        &self,
        state: &mut Maintenance,
        has_failed_write: bool,
    ) -> io::Result<()> {
        // Read before the measurements, so that a commit after them counts against the grant.
        let (committed, checkpointed) = (self.log.get_committed(), self.log.get_checkpointed());
        let open = state.segment.as_ref().filter(|_| state.has_checkpoint);
        let (length, allocated_bytes) =
            open.map_or(Ok((0, 0)), |open| self.measure_open_segment(open))?;
        let space = self.disk.get_space()?;
        let spare_bytes = self.compute_spare_bytes(space);
        let index_space = (self.index_disk.as_ref().map(|disk| disk.get_space())).transpose()?;
        state.space.index_spare_bytes = index_space.map(|own| self.compute_index_spare_bytes(own));
        let append_bytes = spare_bytes
            .saturating_add(allocated_bytes)
            .saturating_sub(BLOCK_BYTES as u64);
        self.publish_space(space, append_bytes, index_space)?;
        let open = open.ok_or(io::ErrorKind::StorageFull)?;
        let preallocation_bytes = limit_preallocation(state.preallocation_bytes, space);
        if allocated_bytes < preallocation_bytes / 2
            && preallocation_bytes < spare_bytes
            && !has_failed_write
        {
            open.file
                .allocate_space(round_up_to_block(length + preallocation_bytes))?;
        }
        // Preallocated blocks would take appends, but not the write that found the disk full.
        let is_still_full =
            spare_bytes == 0 && (self.log.get_error().is_some() || self.log.lacks_space());
        let state = &mut state.space;
        let is_full = has_failed_write
            || is_still_full
            || append_bytes < MIN_APPEND_SPACE_BYTES
            || state.is_index_disk_full();

        let vote_bytes = committed.bytes.saturating_add(append_bytes);
        let budget_bytes = self.compute_completion_budget(space);
        let budget_end_bytes = match index_space.filter(|_| state.is_index_disk_full()) {
            Some(own) => {
                committed.bytes + compute_headroom_bytes(own) / COMPLETION_HEADROOM_DIVISOR
            }
            None => vote_bytes.saturating_add(budget_bytes),
        };
        let end_bytes = state.completion_end_bytes.filter(|_| is_full);
        let end_bytes = end_bytes.unwrap_or(u64::MAX).min(budget_end_bytes);
        state.completion_end_bytes = is_full.then_some(end_bytes);
        // Other files may have taken the headroom.
        let free_end_bytes = vote_bytes.saturating_add((space.free_bytes - spare_bytes) / 2);
        let completion_bytes = end_bytes.min(free_end_bytes);
        let limits = SpaceLimits {
            repair_bytes: vote_bytes
                - self
                    .compute_repair_margin(state, space, append_bytes)
                    .min(append_bytes),
            vote_bytes,
            fragment_completion_bytes: completion_bytes.saturating_sub(budget_bytes / 2),
            completion_bytes,
            vote_record_count: (checkpointed.record_count)
                .saturating_add(state.count_checkpoint_records()),
        };
        self.log.grant_space(committed, limits, is_full);
        Ok(())
    }

    /// Its used bytes, and its preallocated ones.
    fn measure_open_segment(&self, open: &OpenSegment) -> io::Result<(u64, u64)> {
        let length = self.read_index(|index| {
            let segment = index.segments.get(&open.segment_id);
            Ok(segment.map_or(0, |segment| u64::from(segment.length)))
        })?;
        Ok((length, open.file.get_length()?.saturating_sub(length)))
    }

    /// The part of the headroom that the relocation of a whole segment does not need.
    fn compute_completion_budget(&self, space: DiskSpace) -> u64 {
        let headroom_bytes = compute_headroom_bytes(space);
        (headroom_bytes.saturating_sub(self.disk.get_segment_bytes().into()))
            .max(headroom_bytes / COMPLETION_HEADROOM_DIVISOR)
    }

    /// The bytes that repair leaves to votes. It may always take half of what was free, so that a
    /// nearly full validator still fetches the few blobs that it has missed.
    fn compute_repair_margin(
        &self,
        state: &mut SpaceState,
        space: DiskSpace,
        append_bytes: u64,
    ) -> u64 {
        if self.peek_index(|index| index.progress.missing_count == 0) {
            state.peak_append_bytes = 0;
            self.log.forget_refused_repair();
        }
        state.peak_append_bytes = state.peak_append_bytes.max(append_bytes);
        let divisor = match self.has_failed_directory() {
            true => DEGRADED_REPAIR_MARGIN_DIVISOR,
            false => REPAIR_MARGIN_DIVISOR,
        };
        (space.total_bytes / divisor).min(state.peak_append_bytes / 2)
    }

    fn publish_space(
        &self,
        space: DiskSpace,
        append_bytes: u64,
        index_space: Option<DiskSpace>,
    ) -> io::Result<()> {
        let (log_bytes, (own_count, own_bytes)) = self.read_index(|index| {
            let segments = index.segments.values().filter(|segment| !segment.is_lost());
            let log_bytes: u64 = segments.map(|segment| u64::from(segment.length)).sum();
            Ok((log_bytes, self.count_segments(index, None)))
        })?;
        let index_bytes = self.get_index_bytes();
        let index_directory = index_space.map(|own| DirectoryStatistics {
            name: INDEX_DIRECTORY_NAME.to_owned(),
            stored_bytes: index_bytes,
            writable_bytes: self.compute_index_spare_bytes(own) / (FREE_INDEX_MULTIPLE + 1),
            total_bytes: own.total_bytes,
            ..DirectoryStatistics::default()
        });
        let log_bytes_per_index_byte = (log_bytes / index_bytes.max(1)).max(1);
        let statistics = &mut self.published.lock().0;
        statistics.stored_bytes = log_bytes + index_bytes;
        statistics.writable_bytes = index_directory.as_ref().map_or(append_bytes, |own| {
            append_bytes.min(own.writable_bytes.saturating_mul(log_bytes_per_index_byte))
        });
        let directory = &mut statistics.data_directory;
        directory.segment_count = own_count;
        directory.stored_bytes = own_bytes + index_bytes * u64::from(index_space.is_none());
        directory.set_space(space, append_bytes);
        statistics.index_directory = index_directory;
        Ok(())
    }
}
