//! The work kept off the write path: checkpoints, segment rollover, preallocation and expiry.

use crate::directories::LogStamp;
use crate::disk::{DiskFile, to_usize};
use crate::error::{allow_missing, is_disk_full, is_transient};
use crate::index::{Index, overlay::PAGE_LENGTH};
use crate::log::SegmentId;
use crate::log::segment::{
    ActiveSegment, SEGMENT_HEADER_BYTES, SegmentInfo, format_segment_name, measure_segment,
    remove_segment, replace_with_tombstone, round_up_to_block, truncate_zero_tail,
};
use crate::log::writer::{LogAmount, MAX_BACKLOG_RECORD_COUNT};
use crate::saved_locks::SavedLocks;
use crate::space::{SpaceState, limit_preallocation};
use crate::{Store, StoreError};
use certda_core::Timestamp;
use std::sync::atomic::Ordering;
use std::{io, time::Duration};

// A checkpoint costs about five syncs, and what it leaves out is replayed at a restart.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// A checkpoint rewrites the state of each app that has written, so it should cover several blocks of each.
const CHECKPOINT_RECORD_COUNT: u64 = MAX_BACKLOG_RECORD_COUNT / 3;
const CHECKPOINT_LOG_BYTES: u64 = 64 << 20;
const CHECKPOINT_CHANGE_COUNT: usize = 98_304;
/// The most certificates that one call removes, which bounds the overlay.
const MAX_EXPIRED_ENTRY_COUNT: usize = 32_768;
/// The sweep pauses above this, until a checkpoint.
const MAX_SWEEP_CHANGE_COUNT: usize = 131_072;

/// The expiry filter leaves only the entries of blobs without a fragment to the sweep, and those are rare.
const RECORDS_PER_SWEPT_ENTRY: u64 = 16;
const MIN_SWEPT_ENTRY_COUNT: u64 = 256;
const SWEPT_ENTRY_COUNT_AFTER_DAMAGE: usize = 1 << 19;
/// Closed segments checked for truncation in each call.
const CHECKED_SEGMENT_COUNT: usize = 2;

/// Space is allocated for this many calls at the current write rate, so an idle store takes none.
const PREALLOCATED_CALL_COUNT: u64 = 4;
const MAX_PREALLOCATED_BYTES: u64 = 64 << 20;

/// A second handle on the active segment, so that no commit waits for maintenance.
pub(crate) struct OpenSegment {
    pub segment_id: SegmentId,
    pub file: Box<dyn DiskFile>,
    /// The last call that found it empty.
    empty_at: Duration,
}

pub(crate) struct Maintenance {
    pub segment: Option<OpenSegment>,
    /// Appends wait for this: a replay must not find new groups after a torn one.
    pub has_checkpoint: bool,
    is_rollover_requested: bool,
    /// Whether the next checkpoint replaces the copy of the locks, before it removes any segment.
    is_lock_copy_due: bool,
    pub elapsed: Duration,
    /// The last call that left no change for a checkpoint.
    checkpointed_at: Duration,
    /// Segments below this are wholly covered by a checkpoint.
    checkpointed_segment_id: SegmentId,
    checkpointed_damage_count: u64,
    /// The expiry clock's time in the last checkpoint, from which deletion resumes after a crash.
    checkpointed_time: Timestamp,
    previous_committed: LogAmount,
    pub preallocation_bytes: u64,
    pub space: SpaceState,
    next_checked_segment_id: SegmentId,
    /// Files to shrink and to remove once a checkpoint covers them.
    closed_segments: Vec<SegmentId>,
    dropped_segments: Vec<SegmentId>,
    /// The segments that `open` replayed, and the lengths that they can shrink to without a checkpoint.
    replayed_segments: Vec<(SegmentId, u64)>,
}

impl Maintenance {
    pub fn new(index: &Index) -> Self {
        Self {
            segment: None,
            has_checkpoint: false,
            is_rollover_requested: false,
            is_lock_copy_due: false,
            elapsed: Duration::ZERO,
            checkpointed_at: Duration::ZERO,
            checkpointed_segment_id: index.loaded_segment_id,
            checkpointed_damage_count: 0,
            checkpointed_time: index.progress.clock.get_proven_time(),
            previous_committed: LogAmount::default(),
            preallocation_bytes: 0,
            space: SpaceState::default(),
            next_checked_segment_id: 0,
            closed_segments: (index.segments.iter())
                .filter(|(_, segment)| segment.min_file_length != segment.get_used_length())
                .map(|(segment_id, _)| *segment_id)
                .collect(),
            dropped_segments: Vec::new(),
            replayed_segments: (index.segments.range(index.loaded_segment_id..))
                .map(|(segment_id, segment)| {
                    let length = segment.min_file_length.max(segment.length.into());
                    (*segment_id, length)
                })
                .collect(),
        }
    }

    /// Records the last rollover in `index`, which holds every committed record. Each checkpoint
    /// repeats this, since a read error may have ended the previous one before it.
    fn record_rollover(&self, index: &mut Index) {
        let cursor = &mut index.progress.cursor;
        if let Some(open) = &self.segment
            && cursor.segment_id < open.segment_id
        {
            (cursor.segment_id, cursor.offset) = (open.segment_id, SEGMENT_HEADER_BYTES);
        }
        for closed_id in &self.closed_segments {
            index.update_segment(*closed_id, |segment| {
                segment.min_file_length = segment.get_used_length()
            });
        }
    }
}

impl Store {
    /// Checkpoints committed records to the index, prepares the next segment, and drops expired
    /// ones. Called about once a second; `elapsed` is monotonic time since `open`.
    pub fn maintain_storage(&self, now: Timestamp, elapsed: Duration) -> Result<(), StoreError> {
        self.maintain_storage_until(Some(now), elapsed)
    }

    /// [`Self::maintain_storage`], in which nothing further expires if `now` is `None`.
    pub fn maintain_storage_until(
        &self,
        now: Option<Timestamp>,
        elapsed: Duration,
    ) -> Result<(), StoreError> {
        self.remove_dropped_scratch_files();
        self.run_maintenance(|state| {
            let interval = elapsed.saturating_sub(state.elapsed);
            state.elapsed = state.elapsed.max(elapsed);
            let committed = self.log.get_committed();
            let previous = std::mem::replace(&mut state.previous_committed, committed);
            state.preallocation_bytes = ((committed.bytes - previous.bytes)
                * PREALLOCATED_CALL_COUNT)
                .min(MAX_PREALLOCATED_BYTES);

            self.check_segment_files(state)?;
            if let Some(now) = now {
                self.expire_entries(now, interval)?;
            }
            self.sweep_entries(committed.record_count - previous.record_count)?;
            self.backfill_usage()?;
            self.update_index(match committed.record_count == previous.record_count {
                true => Index::update_summaries,
                false => Index::defer_summaries,
            })?;
            self.update_index(Index::raise_missing_floor)?;
            if self.schedule_index_merge(state) || self.is_checkpoint_due(state)? {
                self.write_checkpoint(state)?;
            }
            self.skip_idle_time(state);
            Ok(())
        })
    }

    /// Gives expiry the evidence of a certificate: the clocks of a quorum have reached `timestamp`.
    pub fn record_quorum_time(&self, timestamp: Timestamp) {
        self.lock_index(|index| index.record_quorum_time(timestamp));
    }

    /// A certificate that was ahead of the own clock stopped being evidence of time. This makes it
    /// evidence again if it is before `agreed_time`, which the clocks of a quorum have reached.
    pub fn restore_time_evidence(&self, agreed_time: Timestamp) -> Result<(), StoreError> {
        Ok(self.update_index(|index| index.restore_time_evidence(agreed_time))?)
    }

    /// Makes [`Self::read_summaries`] cover every committed certificate. The cost follows the
    /// buckets that changed since the last call.
    pub fn update_summaries(&self) -> Result<(), StoreError> {
        Ok(self.update_index(Index::update_summaries)?)
    }

    /// Commits and checkpoints, so that the next `open` replays nothing.
    pub fn flush(&self) -> Result<(), StoreError> {
        self.commit()?;
        // A new anchor invalidates every backup that was taken while the store was open.
        self.mark.lock().is_saved = false;
        self.run_maintenance(|state| {
            state.is_lock_copy_due = true;
            self.sweep_entries(0)?;
            self.update_index(Index::update_summaries)?;
            self.write_checkpoint(state)
        })
    }

    /// Checkpoints, and directs later commits to a new segment.
    pub(crate) fn close_segment(&self) -> Result<(), StoreError> {
        self.run_maintenance(|state| {
            state.is_rollover_requested = true;
            self.write_checkpoint(state)
        })
    }

    pub(crate) fn force_checkpoint(&self) -> Result<(), StoreError> {
        self.run_maintenance(|state| self.write_checkpoint(state))
    }

    /// That of the last checkpoint since `open`, if the store has segment directories.
    pub(crate) fn get_log_stamp(&self) -> Option<LogStamp> {
        let state = self.maintenance.lock();
        let log_id = self.peek_index(|index| index.log_id)?;
        let segment_id = state.checkpointed_segment_id;
        (state.has_checkpoint).then_some(LogStamp { log_id, segment_id })
    }

    /// Runs `work`, then decides whether appends may go on.
    fn run_maintenance(
        &self,
        work: impl FnOnce(&mut Maintenance) -> io::Result<()>,
    ) -> Result<(), StoreError> {
        let mut state = self.maintenance.lock();
        if let Some(error @ StoreError::Failed(_)) = self.log.get_error() {
            return Err(error);
        }
        let result = match work(&mut state) {
            Ok(()) => self.provide_space(&mut state, false),
            Err(error) if is_disk_full(&error) => {
                self.provide_space(&mut state, true).and(Err(error))
            }
            result => result,
        };
        let result = result.map_err(|error| {
            self.handle_index_error(&error);
            let is_refusing = is_disk_full(&error) || !is_transient(&error);
            let error = StoreError::from(error);
            if is_refusing {
                self.log.refuse_appends(error.clone());
            }
            error
        });
        // Without checkpoints the backlog fills, so an error is reported while it lasts.
        self.published.lock().0.write_error = result.clone().err();
        result
    }

    /// Looks for deleted or truncated files: the active segment always, the others in turn.
    fn check_segment_files(&self, state: &mut Maintenance) -> io::Result<()> {
        let mut segment_ids: Vec<SegmentId> = self.read_index(|index| {
            let segments = index.segments.range(state.next_checked_segment_id..);
            Ok(segments
                .filter(|(segment_id, _)| !self.files.is_placed(**segment_id))
                .take(CHECKED_SEGMENT_COUNT)
                .map(|(segment_id, _)| *segment_id)
                .collect())
        })?;
        let last_id = segment_ids.get(CHECKED_SEGMENT_COUNT - 1);
        state.next_checked_segment_id =
            last_id.map_or(0, |segment_id| segment_id.saturating_add(1));
        segment_ids.extend(state.segment.as_ref().map(|segment| segment.segment_id));
        segment_ids
            .into_iter()
            .try_for_each(|segment_id| self.check_segment_file(segment_id))
    }

    pub(crate) fn check_segment_file(&self, segment_id: SegmentId) -> io::Result<()> {
        // Measured under the lock, or a commit and a fold in between would look like a truncation.
        let is_moved = self.update_index(|index| {
            let is_moved = index.is_moved(segment_id);
            if !is_moved {
                index.check_file_length(segment_id, measure_segment(&*self.disk, segment_id)?);
            }
            Ok(is_moved)
        })?;
        match is_moved {
            true => self.check_moved_file(segment_id),
            false => Ok(()),
        }
    }

    fn expire_entries(&self, now: Timestamp, interval: Duration) -> io::Result<()> {
        if self.is_schedule_stale.load(Ordering::Acquire) {
            return Ok(());
        }
        let Some(schedule) = &self.get_retention_schedule() else {
            return Ok(());
        };
        // The target is computed and first applied under one lock, since the first certificate voids
        // a provisional one. Only a store with certificates needs a second page.
        let mut target = None;
        for _ in 0..MAX_EXPIRED_ENTRY_COUNT / PAGE_LENGTH {
            let has_arrived = self.update_index(|index| {
                let target = match target {
                    Some(target) => target,
                    None => *target.insert(index.advance_clock(schedule, now, interval)?),
                };
                index.advance_horizon(target)
            })?;
            if has_arrived {
                break;
            }
        }
        self.update_index(|index| index.expire_missing(MAX_EXPIRED_ENTRY_COUNT / 2))
    }

    /// Sweeps in pages, so that readers get the lock in between.
    fn sweep_entries(&self, new_record_count: u64) -> io::Result<()> {
        let mut expiry_budget = self.get_retention().map_or(0, |_| {
            to_usize(MIN_SWEPT_ENTRY_COUNT.max(new_record_count / RECORDS_PER_SWEPT_ENTRY))
        });
        for _ in 0..SWEPT_ENTRY_COUNT_AFTER_DAMAGE / PAGE_LENGTH {
            let is_finished = self.update_index(|index| {
                let is_after_damage = index.progress.damage_pass_count > 0;
                let limit = if is_after_damage {
                    PAGE_LENGTH
                } else {
                    expiry_budget.min(PAGE_LENGTH)
                };
                if limit == 0 || index.tables.count_changes() > MAX_SWEEP_CHANGE_COUNT {
                    return Ok(true);
                }
                expiry_budget = expiry_budget.saturating_sub(limit);
                Ok(index.sweep_entries(limit)? && !is_after_damage)
            })?;
            if is_finished {
                break;
            }
        }
        Ok(())
    }

    /// Periods count from the first change, or the start of load would align all validators.
    fn skip_idle_time(&self, state: &mut Maintenance) {
        self.peek_index(|index| {
            if !index.has_changes() {
                state.checkpointed_at = state.elapsed;
            }
            if let Some(open) = &mut state.segment
                && index
                    .segments
                    .get(&open.segment_id)
                    .is_some_and(SegmentInfo::is_empty)
            {
                open.empty_at = state.elapsed;
            }
        });
    }

    fn is_rollover_due(&self, state: &Maintenance, index: &Index) -> bool {
        let Some(open) = &state.segment else {
            return true;
        };
        let is_old = self.get_retention().is_some_and(|retention| {
            let period = retention.max_segment_age;
            self.phase
                .has_period_ended(period, open.empty_at, state.elapsed)
        });
        index.segments.get(&open.segment_id).is_none_or(|segment| {
            state.is_rollover_requested
                || segment.length >= self.disk.get_segment_bytes()
                || !segment.damaged_ranges.is_empty()
                || (is_old && !segment.is_empty())
        })
    }

    fn is_checkpoint_due(&self, state: &Maintenance) -> io::Result<bool> {
        let (committed, checkpointed) = (self.log.get_committed(), self.log.get_checkpointed());
        let interval = self
            .get_retention()
            .map_or(CHECKPOINT_INTERVAL, |retention| {
                retention.max_segment_age.min(CHECKPOINT_INTERVAL)
            });
        let is_interval_over =
            self.phase
                .has_period_ended(interval, state.checkpointed_at, state.elapsed);
        self.read_index(|index| {
            let has_expired = || !index.list_droppable_segments().is_empty();
            let is_time_outdated = index.retention.is_some_and(|retention| {
                let max_age = retention.max_segment_age.max(CHECKPOINT_INTERVAL);
                index.progress.clock.get_proven_time() > state.checkpointed_time + max_age
            });
            Ok(!state.has_checkpoint
                || self.is_rollover_due(state, index)
                || committed.record_count - checkpointed.record_count >= CHECKPOINT_RECORD_COUNT
                || state.space.is_checkpoint_due(committed, checkpointed)
                || committed.bytes - checkpointed.bytes >= CHECKPOINT_LOG_BYTES
                || index.tables.count_changes() >= CHECKPOINT_CHANGE_COUNT
                || index.damage_count != state.checkpointed_damage_count
                || is_time_outdated
                || (is_interval_over && (index.has_changes() || has_expired())))
        })
    }

    /// Rollover and expiry happen only here, so the checkpoint lists the segments that must exist.
    fn write_checkpoint(&self, state: &mut Maintenance) -> io::Result<()> {
        self.update_index(|index| index.drop_segments(&mut state.dropped_segments))?;
        let result = self.write_index_batch(state);
        let is_covered = |segment_id: &SegmentId| *segment_id < state.checkpointed_segment_id;
        // With no space for a checkpoint, only expiry and unused preallocation can free some.
        if result.as_ref().is_err_and(is_disk_full) {
            // A tombstone could hide the only sign of a loss.
            self.mark.lock().save_lock_loss(&*self.disk)?;
            // A rebuilt index has no checkpoint. A full pass restores what a crash would then lose.
            let is_rebuilt =
                state.checkpointed_segment_id == 0 && self.mark.lock().lock_loss.is_some();
            let dropped = state.dropped_segments.iter().copied();
            for segment_id in dropped.filter(|segment_id| is_rebuilt || is_covered(segment_id)) {
                replace_with_tombstone(&*self.disk, segment_id)?;
            }
            while let Some((segment_id, min_length)) = state.replayed_segments.last() {
                truncate_zero_tail(&*self.disk, *segment_id, *min_length)?;
                state.replayed_segments.pop();
            }
        }
        result?;
        state.checkpointed_time = self.peek_index(|index| index.progress.clock.get_proven_time());
        state.replayed_segments.clear();
        if state.is_lock_copy_due {
            let locks = self.peek_index(|index| SavedLocks::create_copy(index, self.owner));
            locks.write_copy(&*self.disk)?;
            state.is_lock_copy_due = false;
        }
        for segment_id in state.dropped_segments.extract_if(.., |id| is_covered(id)) {
            let was_here = remove_segment(&*self.disk, segment_id)?;
            self.lock_index(
                |index| match was_here && !self.files.is_placed(segment_id) {
                    true => index.remove_moved_segment(segment_id),
                    false => index.mark_dropped(segment_id),
                },
            );
        }
        while let Some(segment_id) = state.closed_segments.last() {
            self.release_preallocation(*segment_id)?;
            state.closed_segments.pop();
        }
        Ok(())
    }

    fn write_index_batch(&self, state: &mut Maintenance) -> io::Result<()> {
        let is_rollover_due = self.read_index(|index| Ok(self.is_rollover_due(state, index)))?;
        // A new anchor invalidates every backup that lacks the new segment.
        self.mark.lock().is_saved &= !is_rollover_due;
        self.mark.lock().save(&*self.disk)?;
        if is_rollover_due {
            self.start_segment(state)?;
        } else if let Some(open) = &state.segment {
            let file_length = open.file.get_length()?;
            open.file.sync_data().map_err(io::Error::other)?;
            self.lock_index(|index| {
                index.update_segment(open.segment_id, |segment| {
                    segment.min_file_length = segment.min_file_length.max(file_length);
                })
            });
        }
        let committed = self.log.get_committed();
        let (changes, base, filter, segment_id, damage_count) = self.update_index(|index| {
            state.record_rollover(index);
            let changes = index.begin_checkpoint()?;
            let segment_id = index.progress.cursor.segment_id;
            Ok((
                changes,
                index.tables.base.clone(),
                index.create_expiry_filter(),
                segment_id,
                index.damage_count,
            ))
        })?;
        let result = base.write_batch(&changes);
        // While it is shared, a batch that was not written would be copied.
        drop(changes);
        self.lock_index(|index| index.tables.unfreeze_changes(result.is_ok()));
        result?;
        base.set_expiry_filter(filter);
        self.log.set_checkpointed(committed);
        state.has_checkpoint = true;
        state.checkpointed_at = state.elapsed;
        state.checkpointed_segment_id = segment_id;
        state.checkpointed_damage_count = damage_count;
        Ok(())
    }

    fn start_segment(&self, state: &mut Maintenance) -> io::Result<()> {
        let last_id = self.read_index(|index| {
            let last_id = index.segments.keys().next_back().copied().unwrap_or(0);
            Ok(last_id.max(index.progress.cursor.segment_id))
        })?;
        let segment_id = last_id.checked_add(1).ok_or_else(|| {
            io::Error::other(format!(
                "no segment id is left after {}",
                format_segment_name(last_id)
            ))
        })?;
        let space = self.disk.get_space()?;
        let preallocation_bytes = limit_preallocation(state.preallocation_bytes, space)
            .min(self.compute_spare_bytes(space));
        let file_length = round_up_to_block(preallocation_bytes.max(1));
        let segment = ActiveSegment::create(&*self.disk, self.owner, segment_id, file_length)?;
        let file = self.disk.open_file(&format_segment_name(segment_id))?;
        let info = SegmentInfo::new(segment.salt, file.get_length()?);
        self.lock_index(|index| {
            index.add_segment(segment_id, info);
            if self.files.has_directories() {
                index.assign_log_id(segment.salt);
            }
        });
        self.log.switch_segment(segment);
        (state.is_rollover_requested, state.is_lock_copy_due) = (false, true);
        let open = OpenSegment {
            segment_id,
            file,
            empty_at: state.elapsed,
        };
        state
            .closed_segments
            .extend(state.segment.replace(open).map(|open| open.segment_id));
        Ok(())
    }

    fn release_preallocation(&self, segment_id: SegmentId) -> io::Result<()> {
        let length = self.read_index(|index| {
            Ok(index
                .segments
                .get(&segment_id)
                .map(|segment| segment.length))
        })?;
        let file = allow_missing(self.disk.open_file(&format_segment_name(segment_id)))?;
        if let (Some(length), Some(file)) = (length, file) {
            let file_length = round_up_to_block(length.into());
            if file.get_length()? > file_length {
                file.set_length(file_length)?;
            }
        }
        Ok(())
    }
}
