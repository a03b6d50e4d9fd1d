//! Everything derived from the log, and its checkpoints.

mod agreement;
mod app_table;
mod apps;
mod blobs;
mod certificates;
mod checks;
mod cleanup;
mod duplicates;
mod expiry_filter;
pub(crate) mod keys;
mod moved_segments;
pub(crate) mod overlay;
mod state_floors;
mod summaries;
mod torn_votes;
mod unfinished_blobs;
mod usage;
mod version_1;

pub(crate) use certificates::{CertificateEntry, StateEntry};

use crate::disk::{Changes, KeyValueIndex};
use crate::envelope::{read_version, seal_value, unseal_value};
use crate::error::{is_disk_full, report_corrupt_index};
use crate::log::segment::SegmentInfo;
use crate::log::{CommittedRecord, Location, LogCursor, RecordSummary, SegmentId};
use crate::retention::{ExpiryClock, Retention};
use app_table::AppTable;
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{Bucket, BucketSummary, Record, RetentionSchedule, Timestamp};
use checks::PendingChecks;
use moved_segments::MovedSegment;
use overlay::{Overlay, decode_value};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, mem, ops::Range, sync::Arc};
use unfinished_blobs::KeptFragments;
use usage::UsageCounters;

/// Each takes about 200 bytes of memory.
const MAX_UNSAVED_CHANGE_COUNT: usize = 1_000_000;

/// Written with every batch.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// The end of the log that the index covers.
    pub cursor: LogCursor,
    /// Detects a lost app entry.
    app_count: u64,
    pub missing_count: u64,
    pub clock: ExpiryClock,
    /// Promises and certificates below this have expired. After the first certificate, it decreases
    /// only when the clock is set back.
    pub horizon: Timestamp,
    /// Where the sweep for dead entries resumes; empty at the start of a pass.
    sweep_key: Vec<u8>,
    /// Sweep passes that must end before no entry points into damage.
    pub damage_pass_count: u8,
    pub scrub_position: (SegmentId, u32),
    /// See `StoreStatistics::is_restored`. It is here so that one checkpoint records both a loss and this.
    pub is_restored: bool,
    /// Blob entries from this key on may be of version 1, which `Index::usage` does not count.
    pub backfill_key: Option<Vec<u8>>,
}

pub(crate) struct Index {
    pub tables: Overlay,
    pub progress: Progress,
    pub checks: PendingChecks,
    /// Where the pass over the damaged ranges resumes.
    pub recheck_position: (SegmentId, u32),
    /// The bytes of each segment that those passes found readable, and replaced by repair.
    replaced_bytes: BTreeMap<SegmentId, u64>,
    pub segments: BTreeMap<SegmentId, SegmentInfo>,
    moved_segments: BTreeMap<SegmentId, MovedSegment>,
    /// Tells this log from another in the markers of segment directories. `None` if it never had one.
    pub log_id: Option<u64>,
    pub apps: AppTable,
    pub usage: UsageCounters,
    kept_fragments: KeptFragments,
    /// The checkpoint that `load` read covers every segment below this.
    pub loaded_segment_id: SegmentId,
    /// The format version of that checkpoint, or 1 if there is none.
    pub loaded_version: u16,
    /// Since `open`.
    pub damage_count: u64,
    /// No key in the missing list is below this. Saves scans over the tombstones of repaired blobs.
    pub missing_floor: Vec<u8>,
    /// Since `open`.
    pub horizon_decrease_count: u64,
    /// Promises since `open` on stored fragments that had become deletable.
    pub late_promise_count: u64,
    /// Whether the horizon was compared with a clock since `open`. Nothing is deleted before that.
    is_horizon_checked: bool,
    /// What applies at the time of the expiry clock.
    pub retention: Option<Retention>,
    changed_segments: BTreeSet<SegmentId>,
    /// The leaves whose summaries, and those of their ancestors, are stale.
    changed_leaves: BTreeSet<Bucket>,
    /// The summaries below the buckets that changed last. Every update and comparison reads those.
    cached_children: BTreeMap<Bucket, Vec<BucketSummary>>,
    /// Whether the tables hold a list of such leaves.
    has_saved_leaves: bool,
    /// Whether the next reader of the summaries must update them first.
    pub is_summary_update_due: bool,
}

fn unseal_entry<T: BorshDeserialize>(bytes: &[u8], name: &str) -> io::Result<T> {
    unseal_value(bytes, name)?
        .ok_or_else(|| report_corrupt_index(format_args!("{name} is damaged")))
}

impl Index {
    /// An index that covers none of the log, over an empty `base`.
    pub fn new(base: Arc<dyn KeyValueIndex>, schedule: Option<&RetentionSchedule>) -> Self {
        base.set_expiry_filter(None);
        Self {
            tables: Overlay::new(base),
            progress: Progress::default(),
            checks: PendingChecks::default(),
            recheck_position: (0, 0),
            replaced_bytes: BTreeMap::new(),
            segments: BTreeMap::new(),
            moved_segments: BTreeMap::new(),
            log_id: None,
            apps: AppTable::default(),
            usage: UsageCounters::default(),
            kept_fragments: KeptFragments::default(),
            loaded_segment_id: 0,
            loaded_version: 1,
            damage_count: 0,
            missing_floor: vec![keys::MISSING],
            horizon_decrease_count: 0,
            late_promise_count: 0,
            is_horizon_checked: false,
            retention: schedule.map(|schedule| Retention::new(schedule, Timestamp(0))),
            changed_segments: BTreeSet::new(),
            changed_leaves: BTreeSet::new(),
            cached_children: BTreeMap::new(),
            has_saved_leaves: false,
            is_summary_update_due: false,
        }
    }

    /// Reads the last checkpoint. The next one rewrites it in the current version.
    pub fn load(
        base: Arc<dyn KeyValueIndex>,
        schedule: Option<&RetentionSchedule>,
    ) -> io::Result<Self> {
        let progress = base.get_value(keys::CHECKPOINT_KEY)?;
        let progress = progress.ok_or_else(|| report_corrupt_index("it has no checkpoint"))?;
        let mut index = Self::new(base, schedule);
        index.loaded_version = read_version(&progress).unwrap_or(1);
        let is_version_1 = index.loaded_version == 1;
        index.progress = match is_version_1 {
            true => version_1::decode_progress(&progress)?,
            false => unseal_entry(&progress, "the checkpoint")?,
        };
        index.loaded_segment_id = index.progress.cursor.segment_id;
        if let Some(schedule) = schedule {
            index.refresh_retention(schedule);
        }
        index.load_checks()?;
        index.load_moved_segments()?;
        index.usage = UsageCounters::load(&index.tables, index.progress.horizon)?;
        index.load_changed_leaves()?;
        index
            .tables
            .visit_range(&[keys::APPS], &[keys::APPS + 1], |key, value| {
                let (app_id, state) = apps::decode_app(value)?;
                if keys::decode_id(key)? == app_id.0 {
                    index.apps.insert_idle(app_id, value, &state);
                    if is_version_1 {
                        index.apps.change_state(app_id);
                    }
                }
                Ok(())
            })?;
        let (found_count, expected_count) = (index.apps.count_apps(), index.progress.app_count);
        if found_count as u64 != expected_count {
            let cause = format_args!("it has {found_count} of {expected_count} apps");
            return Err(report_corrupt_index(cause));
        }
        index
            .tables
            .visit_range(&[keys::SEGMENTS], &[keys::SEGMENTS + 1], |key, value| {
                index
                    .segments
                    .insert(keys::decode_segment_key(key)?, decode_value(value)?);
                Ok(())
            })?;
        Ok(index)
    }

    /// Idempotent, so a call that failed can be repeated.
    pub fn fold_record(&mut self, record: &CommittedRecord) -> io::Result<()> {
        self.index_record(&record.summary, record.location)?;
        self.progress.cursor = LogCursor {
            segment_id: record.location.segment_id,
            offset: record.location.compute_end(),
            counts: record.counts,
        };
        Ok(())
    }

    /// [`Self::fold_record`] for a record that is not the last of the log.
    pub fn index_record(&mut self, summary: &RecordSummary, location: Location) -> io::Result<()> {
        let slot = (self.retention.zip(summary.get_timestamp()))
            .map(|(retention, timestamp)| retention.select_slot(timestamp, self.progress.horizon));
        self.update_segment(location.segment_id, |segment| {
            if let Some(slot) = slot.filter(|_| segment.length < location.compute_end()) {
                let bytes = segment.bytes_by_slot.entry(slot).or_default();
                *bytes = bytes.saturating_add(location.length);
            }
            segment.length = segment.length.max(location.compute_end());
        });
        self.add_record(summary, location)?;
        // Commits go to a lost file until the next segment starts.
        if !self.is_intact(location) {
            self.count_damage();
            self.schedule_sweep();
        }
        Ok(())
    }

    fn add_record(&mut self, record: &RecordSummary, location: Location) -> io::Result<()> {
        match record {
            RecordSummary::Fragment {
                blob_id,
                header,
                timestamp,
            } => self.add_fragment(*blob_id, header, *timestamp, location),
            RecordSummary::Other(record) => self.fold_small_record(record, location),
        }
    }

    fn fold_small_record(&mut self, record: &Record, location: Location) -> io::Result<()> {
        match record {
            Record::Promise { blob_id, timestamp } => self.add_promise(*blob_id, *timestamp)?,
            Record::Certificate(certificate) => self.add_certificate(certificate, location)?,
            Record::Agreement { revision, state } => self.add_agreement(*revision, state)?,
            _ => {}
        }
        self.update_app(record);
        Ok(())
    }

    pub fn update_app(&mut self, record: &Record) {
        self.apps.apply_record(record);
    }

    /// Records that the clocks of a quorum have reached `timestamp`.
    pub fn record_quorum_time(&mut self, timestamp: Timestamp) {
        self.limit_provisional_horizon(Timestamp(0));
        self.progress.clock.observe_certificate(timestamp);
    }

    /// Takes back a horizon that only this validator's clock supports. No certificate has left the
    /// inventory by then.
    fn limit_provisional_horizon(&mut self, limit: Timestamp) {
        if self.progress.clock.is_provisional() {
            self.progress.horizon = self.progress.horizon.min(limit);
        }
    }

    pub fn add_segment(&mut self, segment_id: SegmentId, segment: SegmentInfo) {
        self.segments.insert(segment_id, segment);
        self.changed_segments.insert(segment_id);
    }

    /// Returns `None` if the segment has been dropped.
    pub fn update_segment<T>(
        &mut self,
        segment_id: SegmentId,
        update: impl FnOnce(&mut SegmentInfo) -> T,
    ) -> Option<T> {
        let result = update(self.segments.get_mut(&segment_id)?);
        self.changed_segments.insert(segment_id);
        Some(result)
    }

    fn retain_segment(&mut self, segment_id: SegmentId, timestamp: Timestamp) {
        self.update_segment(segment_id, |segment| {
            segment.latest_promise = segment.latest_promise.max(timestamp);
        });
    }

    /// Whether the frame is neither dropped nor known to be damaged. Entries that point at other
    /// frames count as absent even before the sweep removes them.
    pub fn is_intact(&self, location: Location) -> bool {
        let segment = self.segments.get(&location.segment_id);
        segment.is_some_and(|segment| segment.is_intact(location))
    }

    pub fn count_damage(&mut self) {
        self.damage_count += 1;
        self.progress.is_restored = false;
    }

    /// Records damage. With `needs_sweep`, the caller does not know which entries point into it.
    pub fn add_damage(&mut self, segment_id: SegmentId, range: Range<u32>, needs_sweep: bool) {
        let update = |segment: &mut SegmentInfo| segment.add_damage(range.clone());
        if let Some(is_widened) = self.update_segment(segment_id, update) {
            tracing::warn!(segment_id, ?range, "damaged bytes in the log");
            self.count_damage();
            if needs_sweep || is_widened {
                self.schedule_sweep();
            }
        }
    }

    fn schedule_sweep(&mut self) {
        self.progress.damage_pass_count = 1 + u8::from(!self.progress.sweep_key.is_empty());
    }

    /// Records the loss if the segment's file is shorter than it was. Returns whether it is.
    pub fn check_file_length(&mut self, segment_id: SegmentId, file_length: u64) -> bool {
        let end = u32::try_from(file_length).unwrap_or(u32::MAX);
        let is_truncated = self.segments.get(&segment_id).is_some_and(|segment| {
            let is_known = |range: &Range<u32>| range.start <= end && range.end == u32::MAX;
            file_length < segment.min_file_length.max(segment.get_used_length())
                && !segment.damaged_ranges.last().is_some_and(is_known)
        });
        if is_truncated {
            self.add_damage(segment_id, end..u32::MAX, true);
        }
        is_truncated
    }

    pub fn has_changes(&self) -> bool {
        self.tables.count_changes() > 0
            || self.checks.needs_checkpoint
            || !self.changed_segments.is_empty()
    }

    /// Returns the batch to write. The caller reports the outcome to [`Overlay::unfreeze_changes`].
    pub fn begin_checkpoint(&mut self) -> io::Result<Arc<Changes>> {
        self.defer_summaries()?;
        self.save_changed_leaves();
        (self.apps).save_changes(|app_id, entry| {
            self.tables.put_bytes(keys::encode_app_key(app_id), entry)
        });
        for segment_id in mem::take(&mut self.changed_segments) {
            let key = keys::encode_segment_key(segment_id);
            match self.segments.get(&segment_id) {
                Some(segment) => self.tables.put_value(key, segment),
                None => self.tables.delete_key(key),
            }
        }
        self.save_checks();
        self.progress.app_count = self.apps.count_apps() as u64;
        self.tables
            .put_bytes(keys::CHECKPOINT_KEY.into(), seal_value(&self.progress));
        Ok(self.tables.freeze_changes())
    }

    /// A whole checkpoint, for a caller that has no concurrent readers.
    pub fn write_checkpoint(&mut self) -> io::Result<()> {
        let changes = self.begin_checkpoint()?;
        let result = self.tables.base.write_batch(&changes);
        // While it is shared, a batch that was not written would be copied.
        drop(changes);
        self.tables.unfreeze_changes(result.is_ok());
        result
    }

    /// Takes the `result` of a checkpoint during a start, and returns whether it was written. On a
    /// full disk, up to `MAX_UNSAVED_CHANGE_COUNT` changes stay in memory until expiry frees space.
    pub fn allow_full_disk(&self, result: io::Result<()>) -> io::Result<bool> {
        match result {
            Err(error) if is_disk_full(&error) => {
                let change_count = self.tables.count_changes();
                if change_count <= MAX_UNSAVED_CHANGE_COUNT {
                    return Ok(false);
                }
                tracing::error!(
                    change_count,
                    "the index fits neither on the disk nor in memory; free disk space and restart"
                );
                Err(error)
            }
            result => result.map(|()| true),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::FrameCounts;
    use certda_core::{decode, encode, parse_hex};

    /// Some of these fields are zero in the committed data directory, which hides their order.
    #[test]
    fn the_encoding_of_the_checkpoint_is_pinned() {
        let progress = Progress {
            cursor: LogCursor {
                segment_id: 1,
                offset: 2,
                counts: FrameCounts {
                    record_count: 3,
                    state_record_count: 4,
                },
            },
            app_count: 5,
            missing_count: 6,
            clock: ExpiryClock::default(),
            horizon: Timestamp(8),
            sweep_key: vec![9],
            damage_pass_count: 10,
            scrub_position: (11, 12),
            is_restored: true,
            backfill_key: Some(vec![7]),
        };
        let text = "01000000 02000000 03000000 0400 0500000000000000 0600000000000000 \
                    000000000000000000 0800000000000000 0100000009 0a \
                    0b000000 0c000000 01 010100000007";
        let bytes = parse_hex(&text.replace(' ', "")).unwrap();
        assert_eq!(encode(&progress), bytes);
        assert_eq!(encode(&decode::<Progress>(&bytes).unwrap()), bytes);
    }
}
