//! Frees the expired part of segments that mix old and new records.
//!
//! Repair appends old fragments between new writes, and a segment expires with its latest record. A
//! refilled validator would thus keep twice its data. So the live records of such a segment are
//! appended again, after which it is dropped like an expired one. See journal/relocation.md.
//! The same frees a segment that has returned after repair replaced much of it.

use crate::index::Index;
use crate::log::{Location, SegmentId, writer::MAX_BACKLOG_RECORD_COUNT};
use crate::run_check::find_intact_run;
use crate::{SpaceClass, Store, StoreError};
use certda_core::{BlobId, CertificateKey, Record};
use std::{io, ops::ControlFlow};

/// One step reads about this much, which bounds what it adds to a commit.
const STEP_BYTES: u32 = 1 << 20;
/// Bounds what a step adds to the next checkpoint.
const STEP_RECORD_COUNT: usize = 256;
/// No step runs with this many records behind a slow checkpoint, since a full backlog refuses votes.
const PAUSE_RECORD_COUNT: u64 = MAX_BACKLOG_RECORD_COUNT / 2;

/// It is not stored: a repeated scan skips what has moved.
#[derive(Default)]
pub(crate) struct Relocation {
    /// Whether the active segment was started for copies.
    is_active: bool,
    scan: Option<SegmentScan>,
}

impl Relocation {
    pub fn cancel_scan(&mut self, segment_id: SegmentId) {
        self.scan.take_if(|scan| scan.segment_id == segment_id);
    }
}

struct SegmentScan {
    segment_id: SegmentId,
    offset: u32,
    /// That of the index at the start. After a rise, the records that were skipped may be live.
    horizon_decrease_count: u64,
    /// Likewise.
    late_promise_count: u64,
    /// What the last step returned, in the order of the segment.
    unconfirmed: Vec<(Location, RecordKey)>,
}

#[derive(Clone, Copy)]
enum RecordKey {
    Fragment(BlobId),
    Certificate(CertificateKey),
}

impl RecordKey {
    fn is_at(self, location: Location, index: &Index) -> io::Result<bool> {
        let indexed = match self {
            Self::Fragment(blob_id) => index.locate_fragment(blob_id)?,
            Self::Certificate(key) => index.locate_certificate(&key)?,
        };
        Ok(indexed == Some(location))
    }

    /// Such a certificate has left the inventory, whether or not its copy was committed.
    fn is_expired_certificate(self, index: &Index) -> bool {
        matches!(self, Self::Certificate(key) if key.timestamp < index.progress.horizon)
    }
}

impl Store {
    /// Takes one bounded step, and returns the records that the caller must append and commit before
    /// the next. Records that were not committed are returned again. `None` if there is no work,
    /// or if the work must wait for a checkpoint.
    pub fn prepare_relocation(&self) -> Result<Option<Vec<Record>>, StoreError> {
        let checkpointed_count = self.log.get_checkpointed().record_count;
        if self.log.get_committed().record_count - checkpointed_count >= PAUSE_RECORD_COUNT {
            return Ok(None);
        }
        let mut relocation = self.relocation.lock();
        let max_copy_bytes = self.measure_copy_space(&relocation)?;
        // A replaced segment is usually on another disk, so its copies get none of the headroom.
        let max_replaced_copy_bytes = self.log.get_remaining_bytes() / 2;
        let find_segment = |index: &Index| {
            (index.find_mixed_segment(max_copy_bytes))
                .or_else(|| index.find_replaced_segment(max_replaced_copy_bytes))
        };
        // After an error the scan starts again, so that it can skip no record.
        let scan = match relocation.scan.take() {
            Some(scan) => Some(self.confirm_copies(scan)?),
            None => (self.peek_index(find_segment)).map(|segment_id| SegmentScan {
                segment_id,
                offset: 0,
                horizon_decrease_count: self.peek_index(|index| index.horizon_decrease_count),
                late_promise_count: self.peek_index(|index| index.late_promise_count),
                unconfirmed: Vec::new(),
            }),
        };
        // Copies get segments of their own. Otherwise they would make new writes mixed in turn.
        if relocation.is_active != scan.is_some() {
            match self.close_segment() {
                // A checkpoint that did not fit has freed the released segments.
                Err(StoreError::DiskFull) => self.close_segment()?,
                result => result?,
            }
            relocation.is_active = scan.is_some();
        }
        let Some(mut scan) = scan else {
            return Ok(None);
        };
        let (segment_id, offset) = (scan.segment_id, scan.offset);
        let Some(run) =
            self.peek_index(|index| find_intact_run(index, segment_id, offset..u32::MAX))
        else {
            self.update_index(|index| {
                if index.horizon_decrease_count == scan.horizon_decrease_count {
                    index.release_replaced_segment(segment_id);
                }
                let segment = index.segments.get(&segment_id);
                if index.horizon_decrease_count == scan.horizon_decrease_count
                    && index.late_promise_count == scan.late_promise_count
                    && segment.is_some_and(|segment| index.can_release_segment(segment))
                {
                    index.release_segment(segment_id)?;
                }
                Ok(())
            })?;
            return Ok(Some(Vec::new()));
        };
        let (mut copies, mut record_count) = (Vec::new(), 0);
        scan.offset = self.check_run(&run, |location, record| {
            let copy = record.map(|record| self.create_copy(location, record));
            if let Some((key, copy)) = copy.transpose()?.flatten() {
                scan.unconfirmed.push((location, key));
                copies.push(copy);
            }
            record_count += 1;
            let is_finished = record_count >= STEP_RECORD_COUNT
                || location.compute_end() - run.range.start >= STEP_BYTES;
            Ok(match is_finished {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            })
        })?;
        relocation.scan = Some(scan);
        Ok(Some(copies))
    }

    /// Appends and commits the result of [`Self::prepare_relocation`], also if the disk counts as full.
    pub fn commit_copies(&self, copies: &[Record]) -> Result<(), StoreError> {
        // Copies that did not fit are still buffered, and must not add up.
        self.commit()?;
        self.log
            .append_records(self.encode_records(copies), SpaceClass::Relocation)?;
        self.commit().map(drop)
    }

    /// The copies of one segment may use most of the headroom, which exceeds the live part of any mixed
    /// segment. Until a checkpoint has freed it, those of further segments leave half of the space to votes.
    fn measure_copy_space(&self, relocation: &Relocation) -> io::Result<u64> {
        Ok(match relocation.is_active {
            true => self.log.get_remaining_bytes() / 2,
            false => self.disk.get_space()?.free_bytes / 8 * 7,
        })
    }

    /// Goes back to the first record that the index still finds in the old segment. Its copy was not
    /// committed. A certificate that has expired meanwhile is read again too, so that it raises `last_expired`.
    fn confirm_copies(&self, mut scan: SegmentScan) -> io::Result<SegmentScan> {
        for (location, key) in std::mem::take(&mut scan.unconfirmed) {
            let needs_rescan = |index: &Index| {
                Ok(key.is_expired_certificate(index) || key.is_at(location, index)?)
            };
            if self.read_index(needs_rescan)? {
                scan.offset = location.offset;
                break;
            }
        }
        Ok(scan)
    }

    /// `None` if `record` has expired or was superseded, or if only an app's state needs it, which
    /// the checkpoint holds.
    fn create_copy(
        &self,
        location: Location,
        record: Record,
    ) -> io::Result<Option<(RecordKey, Record)>> {
        match record {
            Record::Fragment { fragment, .. } => {
                let blob_id = self.codec.compute_blob_id(&fragment.header);
                let promise = self.read_index(|index| index.get_live_promise(blob_id, location))?;
                Ok(promise.map(|timestamp| {
                    let copy = Record::Fragment {
                        fragment,
                        timestamp,
                    };
                    (RecordKey::Fragment(blob_id), copy)
                }))
            }
            Record::Certificate(certificate) => self.update_index(|index| {
                index.record_if_expired(&certificate)?;
                let key = RecordKey::Certificate(CertificateKey::from_certificate(&certificate));
                let is_live = key.is_at(location, index)?;
                Ok(is_live.then_some((key, Record::Certificate(certificate))))
            }),
            _ => Ok(None),
        }
    }
}
