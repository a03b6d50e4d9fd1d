//! Group commit. Appends fill a buffer under one lock; a commit writes it under another.

use super::encoded_record::EncodedRecord;
use super::frame::MAX_APPEND_BYTES;
use super::segment::ActiveSegment;
use super::space_limits::{SpaceClass, SpaceLimits};
use super::{CommittedRecord, FrameCounts, Location, RecordSummary};
use crate::commit_marker::CommitMarker;
use crate::synced_count::SyncedCountWriter;
use crate::{FragmentInfo, LogPosition, StoreError, disk::BLOCK_BYTES};
use certda_core::BlobId;
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::mem;

/// Bounds the bytes that wait for a commit. One larger append is accepted if none wait. It is above
/// the large frames that a validator admits at once, so that no finished upload is refused.
const MAX_BUFFERED_BYTES: u64 = 160 << 20;
/// Bounds the records that wait for a checkpoint, and so the overlay and the replay at a restart.
pub(crate) const MAX_BACKLOG_RECORD_COUNT: u64 = 240_000;
/// Bounds the records that wait for a commit. A frame's index in its group has 16 bits.
pub(crate) const MAX_GROUP_RECORD_COUNT: u64 = 60_000;
const MAX_BACKLOG_BYTES: u64 = 1 << 30;
/// Each of two generations; 27 s at 300 blocks a second.
const RECENT_FRAGMENT_COUNT: usize = 8192;
const KEPT_GROUP_CAPACITY: usize = 1024;

/// An amount of log since `open`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogAmount {
    pub record_count: u64,
    pub bytes: u64,
}

#[derive(Default)]
struct Buffer {
    group: Vec<EncodedRecord>,
    appended: LogAmount,
    committed: LogAmount,
    checkpointed: LogAmount,
    limits: SpaceLimits,
    /// The largest append that passed the limit for votes, until as many bytes are free.
    refused_bytes: u64,
    /// The latest append that passed the limit for repair, until as many bytes are free.
    refused_repair_bytes: u64,
    /// Whether a completion was refused or a commit did not fit, since the last call of `take_space_request`.
    is_space_requested: bool,
    /// Whether an append was refused for the distance from `checkpointed`.
    is_checkpoint_awaited: bool,
    error: Option<StoreError>,
    /// The newer generation first.
    recent_fragments: [HashMap<BlobId, FragmentInfo>; 2],
}

#[derive(Default)]
struct Writer {
    /// Empty between commits, unless the disk was full.
    group: Vec<EncodedRecord>,
    segment: Option<ActiveSegment>,
    counts: FrameCounts,
    marker: Option<CommitMarker>,
    synced_count: Option<SyncedCountWriter>,
}

pub(crate) struct Log {
    buffer: Mutex<Buffer>,
    writer: Mutex<Writer>,
    /// Committed, and not yet folded into the index.
    pub unfolded: Mutex<VecDeque<CommittedRecord>>,
}

impl Log {
    /// Refuses appends until it has a segment and space.
    pub fn new(counts: FrameCounts) -> Self {
        Self {
            buffer: Mutex::new(Buffer {
                error: Some(StoreError::DiskFull),
                ..Buffer::default()
            }),
            writer: Mutex::new(Writer {
                counts,
                ..Writer::default()
            }),
            unfolded: Mutex::default(),
        }
    }

    pub fn append_records(
        &self,
        records: Vec<EncodedRecord>,
        class: SpaceClass,
    ) -> Result<LogPosition, StoreError> {
        let added = LogAmount {
            record_count: records.len() as u64,
            bytes: records.iter().map(EncodedRecord::count_bytes).sum(),
        };
        let has_fragment =
            (records.iter()).any(|record| matches!(record.summary, RecordSummary::Fragment { .. }));
        let mut buffer = self.buffer.lock();
        buffer.admit_records(added, class, has_fragment)?;
        for record in records {
            if let RecordSummary::Fragment {
                blob_id,
                header,
                timestamp,
            } = record.summary
            {
                let info = FragmentInfo {
                    header,
                    stored_timestamp: timestamp,
                };
                buffer.cache_fragment_info(blob_id, info);
            }
            buffer.group.push(record);
        }
        Ok(LogPosition(buffer.appended.record_count))
    }

    pub fn commit_group(&self) -> Result<LogPosition, StoreError> {
        let mut writer = self.writer.lock();
        let appended = {
            let mut buffer = self.buffer.lock();
            if let Some(error @ StoreError::Failed(_)) = &buffer.error {
                return Err(error.clone());
            }
            if writer.group.is_empty() {
                mem::swap(&mut writer.group, &mut buffer.group);
            } else {
                writer.group.append(&mut buffer.group);
            }
            buffer.appended
        };
        if !writer.group.is_empty() {
            let result = writer.write_group(&self.unfolded);
            result.inspect_err(|error| {
                self.refuse_appends(error.clone());
                self.buffer.lock().is_space_requested = true;
            })?;
            self.buffer.lock().committed = appended;
        }
        Ok(LogPosition(appended.record_count))
    }

    /// Directs later commits to `segment`. Waits for a commit in progress.
    pub fn switch_segment(&self, segment: ActiveSegment) {
        let previous = self.writer.lock().segment.replace(segment);
        drop(previous);
    }

    pub fn set_synced_count_writer(&self, synced_count: SyncedCountWriter) {
        self.writer.lock().synced_count = Some(synced_count);
    }

    pub fn set_commit_marker(&self, marker: Option<CommitMarker>) {
        self.writer.lock().marker = marker;
    }

    /// `Failed` is final; `DiskFull` lasts until [`Self::grant_space`].
    pub fn refuse_appends(&self, error: StoreError) {
        let mut buffer = self.buffer.lock();
        if !matches!(buffer.error, Some(StoreError::Failed(_))) {
            buffer.error = Some(error);
        }
    }

    /// `limits` were measured when `committed` was. With `is_full`, only the headroom is left.
    pub fn grant_space(&self, committed: LogAmount, limits: SpaceLimits, is_full: bool) {
        let mut buffer = self.buffer.lock();
        buffer.limits = limits;
        if is_full {
            buffer.error.get_or_insert(StoreError::DiskFull);
            return;
        }
        buffer.error.take_if(|error| *error == StoreError::DiskFull);
        if committed.bytes + buffer.refused_bytes <= limits.vote_bytes {
            buffer.refused_bytes = 0;
        }
        if committed.bytes + buffer.refused_repair_bytes <= limits.repair_bytes {
            buffer.refused_repair_bytes = 0;
        }
    }

    /// Whether a small append of `class` would be accepted, and for repair one like the last that was not.
    pub fn can_append(&self, class: SpaceClass) -> bool {
        let buffer = self.buffer.lock();
        let mut total = buffer.appended;
        total.bytes += BLOCK_BYTES as u64;
        match &buffer.error {
            None if class == SpaceClass::Repair => buffer.refused_repair_bytes == 0,
            None => true,
            Some(StoreError::DiskFull) => buffer.limits.is_within_headroom(class, false, total),
            Some(_) => false,
        }
    }

    /// A later repair may be smaller than the one that was refused.
    pub fn forget_refused_repair(&self) {
        self.buffer.lock().refused_repair_bytes = 0;
    }

    pub fn take_space_request(&self) -> bool {
        mem::take(&mut self.buffer.lock().is_space_requested)
    }

    /// What may still be appended.
    pub fn get_remaining_bytes(&self) -> u64 {
        let buffer = self.buffer.lock();
        match buffer.error {
            Some(_) => 0,
            None => (buffer.limits.vote_bytes).saturating_sub(buffer.appended.bytes),
        }
    }

    pub fn lacks_space(&self) -> bool {
        self.buffer.lock().refused_bytes > 0
    }

    pub fn get_error(&self) -> Option<StoreError> {
        self.buffer.lock().error.clone()
    }

    pub fn get_committed(&self) -> LogAmount {
        self.buffer.lock().committed
    }

    pub fn get_checkpointed(&self) -> LogAmount {
        self.buffer.lock().checkpointed
    }

    pub fn set_checkpointed(&self, amount: LogAmount) {
        let mut buffer = self.buffer.lock();
        (buffer.checkpointed, buffer.is_checkpoint_awaited) = (amount, false);
    }

    pub fn get_blocking_checkpoint(&self) -> Option<LogPosition> {
        let buffer = self.buffer.lock();
        (buffer.is_checkpoint_awaited).then_some(LogPosition(buffer.checkpointed.record_count))
    }

    pub fn get_recent_fragment(&self, blob_id: BlobId) -> Option<FragmentInfo> {
        let generations = &self.buffer.lock().recent_fragments;
        generations
            .iter()
            .find_map(|fragments| fragments.get(&blob_id).copied())
    }

    pub fn clear_recent_fragments(&self) {
        self.buffer.lock().recent_fragments = Default::default();
    }
}

impl Buffer {
    fn admit_records(
        &mut self,
        added: LogAmount,
        class: SpaceClass,
        has_fragment: bool,
    ) -> Result<(), StoreError> {
        if added.bytes > MAX_APPEND_BYTES.into() || added.record_count > MAX_GROUP_RECORD_COUNT {
            return Err(StoreError::Failed(format!(
                "an append of {} records and {} bytes exceeds the limit of {MAX_GROUP_RECORD_COUNT} records and {MAX_APPEND_BYTES} bytes",
                added.record_count, added.bytes
            )));
        }
        let total = LogAmount {
            record_count: self.appended.record_count + added.record_count,
            bytes: self.appended.bytes + added.bytes,
        };
        if class == SpaceClass::Repair
            && self.error.is_none()
            && total.bytes > self.limits.repair_bytes
        {
            self.refused_repair_bytes = added.bytes;
            return Err(StoreError::DiskFull);
        }
        let may_use_headroom = self.limits.is_within_headroom(class, has_fragment, total);
        if !may_use_headroom {
            let is_too_long = total.bytes > self.limits.vote_bytes;
            if is_too_long && class != SpaceClass::Repair {
                self.refused_bytes = self.refused_bytes.max(added.bytes);
            }
            if is_too_long || total.record_count > self.limits.vote_record_count {
                self.error.get_or_insert(StoreError::DiskFull);
            }
            self.is_space_requested |= class == SpaceClass::Completion && self.error.is_some();
        }
        if let Some(error) = &self.error
            && !(may_use_headroom && *error == StoreError::DiskFull)
        {
            return Err(error.clone());
        }
        if self.appended.bytes - self.committed.bytes >= MAX_BUFFERED_BYTES
            || total.record_count - self.committed.record_count > MAX_GROUP_RECORD_COUNT
        {
            return Err(StoreError::BacklogFull);
        }
        if total.record_count - self.checkpointed.record_count > MAX_BACKLOG_RECORD_COUNT
            || total.bytes - self.checkpointed.bytes > MAX_BACKLOG_BYTES
        {
            self.is_checkpoint_awaited = true;
            return Err(StoreError::BacklogFull);
        }
        self.appended = total;
        Ok(())
    }

    fn cache_fragment_info(&mut self, blob_id: BlobId, info: FragmentInfo) {
        let [newer, older] = &mut self.recent_fragments;
        if newer.len() >= RECENT_FRAGMENT_COUNT {
            mem::swap(newer, older);
            newer.clear();
        }
        newer.insert(blob_id, info);
    }
}

impl Writer {
    /// Writes and syncs the group, and moves its records to `unfolded`.
    fn write_group(
        &mut self,
        unfolded: &Mutex<VecDeque<CommittedRecord>>,
    ) -> Result<(), StoreError> {
        let segment = self.segment.as_mut().ok_or(StoreError::DiskFull)?;
        let group = &mut self.group;
        let start = segment.length;
        let byte_count: u64 = group.iter().map(EncodedRecord::count_bytes).sum();
        let end = u32::try_from(u64::from(start) + byte_count).map_err(|_| {
            StoreError::Failed(format!("segment {} would exceed 4 GiB", segment.segment_id))
        })?;
        let (mut offset, mut counts) = (start, self.counts);
        for (EncodedRecord { header, bytes, .. }, group_index) in group.iter_mut().zip(0..=u16::MAX)
        {
            (header.counts, header.group_index) = (counts, group_index);
            header.write_into(&mut bytes.fields, segment.salt, offset);
            offset += header.compute_frame_length();
            counts = counts.add_frame(header.is_state_record);
        }
        let block_offset = u64::from(start) - segment.partial_block.len() as u64;
        let frame_parts = group.iter().flat_map(|record| record.bytes.list_parts());
        let parts = Vec::from_iter([&segment.partial_block[..]].into_iter().chain(frame_parts));
        segment.file.write_blocks(block_offset, &parts)?;
        // After a failed sync the kernel may have dropped the data, so no error kind is retried.
        segment
            .file
            .sync_data()
            .map_err(|error| StoreError::Failed(error.to_string()))?;
        if let Some(synced_count) = &mut self.synced_count {
            synced_count.write_count(counts.record_count)?;
        }
        if let Some(marker) = self.marker.take() {
            self.marker = (marker.advance_count(counts.record_count))
                .map_err(|error| StoreError::Failed(error.to_string()))?;
        }

        segment.partial_block = copy_suffix(&parts, end as usize % BLOCK_BYTES);
        (segment.length, self.counts) = (end, counts);

        let mut offset = start;
        unfolded.lock().extend(group.drain(..).map(
            |EncodedRecord {
                 header, summary, ..
             }| {
                let location = Location {
                    segment_id: segment.segment_id,
                    offset,
                    length: header.compute_frame_length(),
                };
                offset = location.compute_end();
                CommittedRecord {
                    summary,
                    location,
                    counts: header.counts.add_frame(header.is_state_record),
                }
            },
        ));
        group.shrink_to(KEPT_GROUP_CAPACITY);
        Ok(())
    }
}

/// The last `length` bytes of the concatenation of `parts`.
fn copy_suffix(parts: &[&[u8]], length: usize) -> Vec<u8> {
    let mut suffix = vec![0; length];
    let mut missing = &mut suffix[..];
    for part in parts.iter().rev() {
        let (start, end) = missing.split_at_mut(missing.len().saturating_sub(part.len()));
        end.copy_from_slice(&part[part.len() - end.len()..]);
        missing = start;
    }
    suffix
}
