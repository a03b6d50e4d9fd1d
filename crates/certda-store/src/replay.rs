//! Opening a disk: loads the checkpoint, replays the log's tail, and looks for lost locks (S10).

use crate::commit_marker::check_commit_markers;
use crate::device_file::has_device_changed;
use crate::directories::SegmentFiles;
use crate::disk::{BLOCK_BYTES, Disk, DiskFile};
use crate::envelope::read_version;
use crate::error::{is_corrupt_index, is_disk_full, report_corrupt_index};
use crate::index::Index;
use crate::index_origin::check_index_origin;
use crate::log::frame::{FRAME_HEADER_BYTES, FrameHeader};
use crate::log::scanner::{ScannedRange, Scanner};
use crate::log::segment::{
    EXPIRED_FILE_BYTES, SEGMENT_HEADER_BYTES, SegmentInfo, decode_salt, format_segment_name,
    format_tombstone_name, is_own_salt, measure_segment, parse_file_name, recover_salt,
};
use crate::log::writer::MAX_BACKLOG_RECORD_COUNT;
use crate::log::{CommittedRecord, FrameCounts, Location, LogCursor, RecordSummary, SegmentId};
use crate::mark::{Mark, Owner};
use crate::migration::{convert_record, convert_uncertified_list};
use crate::reserve_file::free_index_reserve;
use crate::saved_locks::SavedLocks;
use crate::synced_count::SyncedCount;
use crate::unlisted_segments::index_unlisted_segment;
use certda_core::{BlobHeader, Codec, Network, Record, RetentionSchedule, Timestamp};
use std::{collections::BTreeSet, io, mem};

/// Each checkpoint of a rebuild also checks its memory against the limit for a full disk.
const REBUILD_CHECKPOINT_RECORD_COUNT: u64 = 60_000;
/// From this format version on, a loaded checkpoint has its final locks before the replay.
const MIN_UNCONVERTED_VERSION: u16 = 4;

/// Returns an index of everything durable in the log. Signs of lost locks go into `mark`, which
/// must be saved before the next checkpoint erases them.
pub(crate) fn recover_index(
    disk: &dyn Disk,
    files: &SegmentFiles,
    network: &Network,
    schedule: Option<&RetentionSchedule>,
    owner: Owner,
    mark: &mut Mark,
) -> io::Result<Index> {
    let replay_log = |index: Index, mark: &mut Mark| {
        let replay = Replay {
            disk,
            files,
            codec: network.codec(),
            owner,
            mark,
            counts: index.progress.cursor.counts,
            version: index.loaded_version,
            index,
            gap: None,
            group: None,
            group_votes: Vec::new(),
            torn_losses: Vec::new(),
            unsaved_record_count: 0,
        };
        replay.run_to_end()
    };
    let mut is_checkpoint_intact = false;
    // The index of another log shows that the validator has run without these segments.
    let mut is_index_foreign = false;
    let result = if mark.is_index_corrupt {
        Err(report_corrupt_index("a read failed before the restart"))
    } else {
        load_index(disk, schedule).and_then(|mut index| {
            check_index_origin(&index, disk, owner, mark)
                .inspect_err(|_| is_index_foreign = true)?;
            is_checkpoint_intact = index.loaded_version >= MIN_UNCONVERTED_VERSION;
            convert_uncertified_list(&mut index, files, &network.codec())?;
            // A restore that leaves the anchor as it is can affect only the last segment.
            index.schedule_verification(index.loaded_segment_id);
            let mut index = replay_log(index, mark)?;
            // The files of a copy may be from different times.
            if mark.lock_loss.is_some() || mark.has_new_change_time || has_device_changed(disk) {
                index.schedule_verification(0);
            }
            Ok(index)
        })
    };
    match result {
        Err(error) if is_corrupt_index(&error) => {
            tracing::info!(%error, "building the index from the segments");
            if is_checkpoint_intact {
                // The replay has found the corruption, in a block without locks.
                match load_index(disk, schedule) {
                    Err(error) if is_corrupt_index(&error) => {}
                    index => SavedLocks::from_index(&index?, owner).write(disk),
                }
            }
            if is_index_foreign {
                // Durable before the index, its only evidence, is removed.
                mark.add_lock_loss(&error.to_string());
                mark.save_lock_loss(disk)?;
            }
            free_index_reserve(disk)?;
            if mark.lock_loss.is_none() {
                SavedLocks::promote_copy(disk, owner)?;
            }
            let locks = SavedLocks::read(disk, owner)?.filter(|_| mark.lock_loss.is_none());
            disk.remove_index()?;
            (mark.is_index_corrupt, mark.is_saved) = (false, false);
            let index =
                match locks.map_or(Ok(None), |locks| restore_locks(disk, schedule, &locks))? {
                    Some(index) => index,
                    None => {
                        mark.add_lock_loss(&error.to_string());
                        Index::new(disk.open_index()?, schedule)
                    }
                };
            replay_log(index, mark)
        }
        result => result,
    }
}

fn load_index(disk: &dyn Disk, schedule: Option<&RetentionSchedule>) -> io::Result<Index> {
    let mut index = Index::load(disk.open_index()?, schedule)?;
    index.load_agreement()?;
    Ok(index)
}

/// Writes `locks` to the empty index. Returns `None` if the log no longer reaches their cursor, or the disk is full.
fn restore_locks(
    disk: &dyn Disk,
    schedule: Option<&RetentionSchedule>,
    locks: &SavedLocks,
) -> io::Result<Option<Index>> {
    if measure_segment(disk, locks.cursor.segment_id)? < locks.cursor.offset.into() {
        return Ok(None);
    }
    let result = disk.open_index()?.write_batch(&locks.entries);
    if result.as_ref().is_err_and(is_disk_full) {
        disk.remove_index()?;
        return Ok(None);
    }
    let mut index = result.and_then(|()| load_index(disk, schedule))?;
    // Nothing records any more what the segments had held.
    index.count_damage();
    Ok(Some(index))
}

/// One or more consecutive records that cannot be read.
struct Loss {
    segment_id: SegmentId,
    /// The frames before the first of them.
    record_count: u32,
    may_hold_state: bool,
    fragment: Option<(BlobHeader, Timestamp)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// Harmless, unless a later group or the synced count proves that the records had been synced.
    TornWrite,
    Damage,
}

/// The records of one commit.
struct Group {
    segment_id: SegmentId,
    first_record_count: u32,
    /// What the replay expected when it reached the group.
    expected_counts: FrameCounts,
}

struct Replay<'a> {
    disk: &'a dyn Disk,
    files: &'a SegmentFiles,
    codec: Codec,
    owner: Owner,
    mark: &'a mut Mark,
    index: Index,
    /// What the next frame's header must say if nothing is lost.
    counts: FrameCounts,
    /// The format version of the last intact segment header, or else of the checkpoint.
    version: u16,
    /// Set if unreadable bytes follow the last intact header.
    gap: Option<(Cause, SegmentId)>,
    /// That of the last intact header.
    group: Option<Group>,
    /// The first votes in `group`.
    group_votes: Vec<Record>,
    torn_losses: Vec<Loss>,
    unsaved_record_count: u64,
}

impl Replay<'_> {
    fn run_to_end(mut self) -> io::Result<Index> {
        let first_id = self.index.progress.cursor.segment_id;
        let segment_ids = self.files.locate_segments(&mut self.index, self.mark)?;
        let names = self.disk.list_files()?;
        let tombstone_ids: BTreeSet<SegmentId> = (names.iter())
            .filter_map(|name| parse_file_name(name, format_tombstone_name))
            .collect();
        for segment_id in self.index.segments.keys().copied().collect::<Vec<_>>() {
            if self.index.is_moved(segment_id) {
                let file_length = self.files.measure_moved_segment(segment_id)?;
                self.index.check_moved_length(segment_id, file_length);
                continue;
            }
            // The checkpoint has an expired segment's locks. It also has entries that point into
            // the segment, which are removed as after damage.
            let file_length = measure_segment(self.disk, segment_id)?;
            let is_expired = segment_id < first_id
                && (tombstone_ids.contains(&segment_id) || file_length == EXPIRED_FILE_BYTES);
            if self.index.check_file_length(segment_id, file_length) && !is_expired {
                self.report_lock_loss(segment_id, "is missing or truncated");
            }
        }
        for segment_id in tombstone_ids {
            if !self.index.segments.contains_key(&segment_id) {
                self.disk.remove_file(&format_tombstone_name(segment_id))?;
            }
        }
        // An index that was built from saved locks lacks the records before its cursor.
        let saved_cursor = SavedLocks::read(self.disk, self.owner)?.map(|locks| locks.cursor);
        if saved_cursor == Some(self.index.progress.cursor)
            && !self.index.segments.contains_key(&first_id)
        {
            self.index_unlisted_records(first_id, saved_cursor)?;
        }
        let mut unlisted_ids = Vec::new();
        for segment_id in segment_ids {
            if segment_id >= first_id {
                if let Some(file) = self.files.open_segment(segment_id)? {
                    self.replay_segment(segment_id, &*file)?;
                }
            } else if !self.index.segments.contains_key(&segment_id) {
                unlisted_ids.push(segment_id);
            }
        }
        if let Some((Cause::Damage, segment_id)) = self.gap {
            self.index.count_damage();
            self.report_lock_loss(segment_id, "ends in damaged records");
        }
        self.check_synced_count()?;
        if self.index.damage_count == 0 && !self.torn_losses.is_empty() {
            (self.group_votes.iter()).try_for_each(|vote| self.index.withdraw_torn_vote(vote))?;
        }
        self.index.progress.cursor.counts = self.counts;
        check_commit_markers(self.disk, self.mark, self.counts.record_count)?;
        for segment_id in unlisted_ids {
            self.index_unlisted_records(segment_id, saved_cursor)?;
        }
        Ok(self.index)
    }

    fn index_unlisted_records(
        &mut self,
        segment_id: SegmentId,
        saved_cursor: Option<LogCursor>,
    ) -> io::Result<()> {
        let (index, files, codec) = (&mut self.index, self.files, &self.codec);
        index_unlisted_segment(
            index,
            files,
            codec,
            self.owner,
            self.mark,
            segment_id,
            saved_cursor,
        )
    }

    fn replay_segment(&mut self, segment_id: SegmentId, file: &dyn DiskFile) -> io::Result<()> {
        // After a process kill, what is read here may not be on stable storage yet.
        file.sync_data()?;
        let file_length = file.get_length()?;
        if !file_length.is_multiple_of(BLOCK_BYTES as u64) {
            self.report_lock_loss(segment_id, "is truncated");
        }
        let indexed_salt = self
            .index
            .segments
            .get(&segment_id)
            .map(|segment| segment.salt);
        let segment_header = file.read_range(0, SEGMENT_HEADER_BYTES as usize)?;
        let salt = decode_salt(&segment_header, self.owner, segment_id)?
            .or(indexed_salt)
            .or(self.files.get_moved_salt(segment_id))
            .map_or_else(|| recover_salt(file, segment_id), Ok)?;
        let is_original = self.mark.has_lost_birth_times || is_own_salt(file, segment_id, salt)?;
        if !is_original || indexed_salt.is_some_and(|indexed| indexed != salt) {
            self.report_lock_loss(segment_id, "was copied or restored from a backup");
        }
        if indexed_salt.is_none() {
            self.index
                .add_segment(segment_id, SegmentInfo::new(salt, 0));
        }
        let cursor = self.index.progress.cursor;
        let start = if cursor.segment_id == segment_id {
            cursor.offset
        } else {
            0
        };
        let end = u32::try_from(file_length).unwrap_or(u32::MAX);
        let read_range = |offset, length| file.read_range(offset, length);
        let mut scanner = Scanner::new(&read_range, salt, start.max(SEGMENT_HEADER_BYTES)..end);
        let mut unreadable = None;
        self.version = read_version(&segment_header).unwrap_or(self.version);
        while let Some(ScannedRange { range, frame }) = scanner.scan_next()? {
            let location = Location {
                segment_id,
                offset: range.start,
                length: range.end - range.start,
            };
            let mut find_cause = |length: u32| {
                let is_torn = scanner.is_torn(range.start..range.start.saturating_add(length))?;
                io::Result::Ok(if is_torn {
                    Cause::TornWrite
                } else {
                    Cause::Damage
                })
            };
            let Some((header, bytes)) = frame else {
                self.gap = self
                    .gap
                    .max(Some((find_cause(FRAME_HEADER_BYTES)?, segment_id)));
                unreadable.get_or_insert(range.start);
                continue;
            };
            self.track_group(&header, segment_id);
            self.check_counts(&header, segment_id)?;
            let Some(record) = header.decode_record(&bytes) else {
                let loss = Loss {
                    segment_id,
                    record_count: header.counts.record_count,
                    may_hold_state: header.is_state_record,
                    fragment: header.identify_fragment(&bytes),
                };
                self.add_loss(loss, find_cause(header.compute_frame_length())?)?;
                unreadable.get_or_insert(range.start);
                continue;
            };
            // Frames after a loss are kept: they may be synced locks. The scrub skips the range.
            if let Some(start) = unreadable.take() {
                self.index
                    .update_segment(segment_id, |segment| segment.add_damage(start..range.start));
            }
            if self.index.is_first_vote(&record) {
                self.group_votes.push(record.clone());
            }
            let record = CommittedRecord {
                summary: RecordSummary::from_record(&record, &self.codec),
                location,
                counts: self.counts,
            };
            self.index.fold_record(&record)?;
            if self.version == 1 {
                convert_record(&mut self.index, self.files, &self.codec, &record.summary)?;
            }
            self.limit_overlay()?;
        }
        Ok(())
    }

    /// A group that did not fit on the disk is written again, possibly to the next segment. The
    /// first attempt was never synced, so its missing frames are no loss.
    fn track_group(&mut self, header: &FrameHeader, segment_id: SegmentId) {
        let first_record_count =
            (header.counts.record_count).wrapping_sub(header.group_index.into());
        match &mut self.group {
            Some(group) if group.first_record_count == first_record_count => {
                if mem::replace(&mut group.segment_id, segment_id) != segment_id {
                    self.counts = group.expected_counts;
                    self.torn_losses.clear();
                }
            }
            group => {
                self.group_votes.clear();
                *group = Some(Group {
                    segment_id,
                    first_record_count,
                    expected_counts: self.counts,
                });
            }
        }
    }

    /// Accounts for the frames between the previous intact header and `header`.
    fn check_counts(&mut self, header: &FrameHeader, segment_id: SegmentId) -> io::Result<()> {
        let (cause, segment_id) = self.gap.take().unwrap_or((Cause::TornWrite, segment_id));
        if header.counts != self.counts {
            let loss = Loss {
                segment_id,
                record_count: self.counts.record_count,
                may_hold_state: self.counts.may_precede_state_record(header.counts),
                fragment: None,
            };
            self.add_loss(loss, cause)?;
        }
        self.counts = header.counts.add_frame(header.is_state_record);
        let is_in_earlier_group = |loss: &Loss| {
            header.counts.record_count.wrapping_sub(loss.record_count) > header.group_index.into()
        };
        self.confirm_losses(is_in_earlier_group)
    }

    /// No later group can show that the last ones were synced.
    fn check_synced_count(&mut self) -> io::Result<()> {
        let synced_count = SyncedCount::read(self.disk)?;
        self.confirm_losses(|loss| synced_count.exceeds(loss.record_count))?;
        if synced_count.exceeds(self.counts.record_count) {
            self.index.count_damage();
            let segment_id = self.index.progress.cursor.segment_id;
            self.report_lock_loss(segment_id, "has lost its last synced records");
        }
        Ok(())
    }

    /// Counts as damage what looked like a torn write, and `was_synced`.
    fn confirm_losses(&mut self, was_synced: impl Fn(&Loss) -> bool) -> io::Result<()> {
        if self.torn_losses.first().is_some_and(&was_synced) {
            for loss in mem::take(&mut self.torn_losses) {
                let cause = if was_synced(&loss) {
                    Cause::Damage
                } else {
                    Cause::TornWrite
                };
                self.add_loss(loss, cause)?;
            }
        }
        Ok(())
    }

    fn add_loss(&mut self, loss: Loss, cause: Cause) -> io::Result<()> {
        if cause == Cause::TornWrite {
            self.torn_losses.push(loss);
            return Ok(());
        }
        tracing::warn!(
            segment_id = loss.segment_id,
            "damaged records in the log's tail"
        );
        self.index.count_damage();
        if loss.may_hold_state {
            self.report_lock_loss(loss.segment_id, "has lost a lock or head record");
        }
        loss.fragment.map_or(Ok(()), |(header, timestamp)| {
            self.index
                .add_lost_fragment(self.codec.compute_blob_id(&header), timestamp)
        })
    }

    /// Only a rebuild replays more than the backlog's limit, and it checkpoints as it goes.
    fn limit_overlay(&mut self) -> io::Result<()> {
        self.unsaved_record_count += 1;
        let max_count = match self.mark.lock_loss {
            Some(_) => REBUILD_CHECKPOINT_RECORD_COUNT,
            None => MAX_BACKLOG_RECORD_COUNT,
        };
        if self.unsaved_record_count > max_count && self.torn_losses.is_empty() {
            self.unsaved_record_count = 0;
            let result = (self.mark.save(self.disk)).and_then(|()| self.index.write_checkpoint());
            if !self.index.allow_full_disk(result)? && self.mark.lock_loss.is_some() {
                // A rebuild that resumed from its own checkpoint must expire segments as a new one does.
                self.index.loaded_segment_id = 0;
            }
        }
        Ok(())
    }

    fn report_lock_loss(&mut self, segment_id: SegmentId, problem: &str) {
        self.mark
            .add_lock_loss(&format!("{} {problem}", format_segment_name(segment_id)));
    }
}
