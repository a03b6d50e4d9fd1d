//! Checks consecutive frames against their checksums and Merkle roots.
//!
//! A read error is not a failed checksum. It counts as damage only if it repeats while the disk reads
//! other blocks, as for a bad sector. During an outage of the disk, the check fails and records nothing.

use crate::Store;
use crate::directories::is_directory_readable;
use crate::disk::{BLOCK_BYTES, DiskFile, to_usize};
use crate::error::{is_transient, make_transient};
use crate::index::Index;
use crate::log::frame::FrameHeader;
use crate::log::scanner::{ScannedRange, Scanner};
use crate::log::segment::{SEGMENT_HEADER_BYTES, format_segment_name};
use crate::log::{Location, SegmentId};
use bytes::Bytes;
use certda_core::{BlobId, Record};
use std::ops::{ControlFlow, Range};
use std::{cell::RefCell, collections::BTreeSet, io};

/// Consecutive frames of one segment.
pub(crate) struct Run {
    pub segment_id: SegmentId,
    pub salt: u64,
    pub range: Range<u32>,
    /// Whether the index lists `range` as damaged.
    pub is_damaged: bool,
}

impl Run {
    /// Ends a check once it has covered `max_bytes` with the frame at `location`.
    pub fn limit_bytes(&self, location: Location, max_bytes: u64) -> ControlFlow<()> {
        match u64::from(location.compute_end() - self.range.start) >= max_bytes {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}

/// What is wrong with a frame.
struct Damage {
    /// The blob, if the frame is a fragment whose blob header is intact.
    blob_id: Option<BlobId>,
}

impl Store {
    /// Reports damage, and calls `visit` for each frame or gap, with the record if it is intact.
    /// Returns the offset that it reached.
    pub(crate) fn check_run(
        &self,
        run: &Run,
        mut visit: impl FnMut(Location, Option<Record>) -> io::Result<ControlFlow<()>>,
    ) -> io::Result<u32> {
        let segment_id = run.segment_id;
        let Some(file) = self.files.open_segment(segment_id)? else {
            self.check_segment_file(segment_id)?;
            // If that check has found the file again, the frames are neither visited nor recorded as lost.
            let find_run = |index: &Index| find_intact_run(index, segment_id, run.range.clone());
            if !run.is_damaged && self.peek_index(find_run).is_some() {
                let message = format!("cannot open {}", format_segment_name(segment_id));
                return Err(make_transient(io::Error::other(message)));
            }
            return Ok(run.range.end);
        };
        let bad_blocks = RefCell::new(BTreeSet::new());
        let read_range = |offset, length| match file.read_range(offset, length) {
            Err(error) if !is_transient(&error) && self.is_disk_readable(segment_id) => {
                read_each_block(&*file, offset, length, &mut bad_blocks.borrow_mut())
            }
            result => result,
        };
        let has_bad_block = |range: &Range<u32>| {
            let first_offset = u64::from(range.start) / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
            let offsets = first_offset..u64::from(range.end);
            bad_blocks.borrow().range(offsets).next().is_some()
        };
        let mut scanner = Scanner::new(&read_range, run.salt, run.range.clone());
        let mut offset = run.range.start;
        while let Some(ScannedRange { range, frame }) = (scanner.scan_next())
            .inspect_err(|error| self.report_read_error(segment_id, offset, error))?
        {
            let location = Location {
                segment_id,
                offset: range.start,
                length: range.end - range.start,
            };
            let result = match frame {
                // The frame reaches into known damage.
                Some((header, _)) if header.compute_frame_length() > location.length => Ok(None),
                Some((header, bytes)) if !has_bad_block(&range) => {
                    self.check_frame(&header, &bytes).map(Some)
                }
                _ => Err(Damage { blob_id: None }),
            };
            if let Err(Damage { blob_id }) = result {
                self.report_damage(location, blob_id)?;
            }
            offset = range.end;
            if visit(location, result.ok().flatten())?.is_break() {
                return Ok(offset);
            }
        }
        Ok(run.range.end)
    }

    fn check_frame(&self, header: &FrameHeader, frame: &[u8]) -> Result<Record, Damage> {
        let record = header.decode_record(frame).ok_or_else(|| Damage {
            blob_id: (header.identify_fragment(frame))
                .map(|(header, _)| self.codec.compute_blob_id(&header)),
        })?;
        if let Record::Fragment { fragment, .. } = &record {
            let blob_id = self.codec.compute_blob_id(&fragment.header);
            let result = self.codec.verify_fragment(blob_id, fragment.clone());
            result.map_err(|_| Damage {
                blob_id: Some(blob_id),
            })?;
        }
        Ok(record)
    }

    /// Whether the header of `segment_id` or of the active segment can be read. If they are one
    /// segment, it starts another, or a bad first block would look like an outage for ever.
    fn is_disk_readable(&self, segment_id: SegmentId) -> bool {
        if self.files.is_placed(segment_id) {
            let disk = self.files.find_disk(segment_id);
            return disk.is_some_and(|disk| is_directory_readable(&*disk, self.owner));
        }
        let can_read_header = |segment_id| {
            let file = self.disk.open_file(&format_segment_name(segment_id));
            file.and_then(|file| file.read_range(0, BLOCK_BYTES))
                .is_ok()
        };
        let get_active_id = || self.peek_index(|index| index.progress.cursor.segment_id);
        can_read_header(segment_id)
            || ((get_active_id() != segment_id || self.close_segment().is_ok())
                && can_read_header(get_active_id()))
    }

    /// Keeps the segment's records, and counts it as a possible loss until it has been verified.
    pub(crate) fn report_read_error(&self, segment_id: SegmentId, offset: u32, error: &io::Error) {
        self.lock_index(|index| {
            let location = Location {
                segment_id,
                offset,
                length: 1,
            };
            if !is_transient(error)
                && index.is_intact(location)
                && index.schedule_segment_verification(segment_id, offset)
            {
                tracing::warn!(segment_id, offset, %error, "read error in the log");
                index.count_damage();
            }
        });
    }
}

/// Reads like `DiskFile::read_range`. A block that fails reads as zeros, and its offset goes into `bad_blocks`.
pub(crate) fn read_each_block(
    file: &dyn DiskFile,
    offset: u64,
    length: usize,
    bad_blocks: &mut BTreeSet<u64>,
) -> io::Result<Bytes> {
    let skipped_bytes = offset % BLOCK_BYTES as u64;
    let mut bytes = Vec::new();
    for block_offset in (offset - skipped_bytes..offset + length as u64).step_by(BLOCK_BYTES) {
        match file.read_range(block_offset, BLOCK_BYTES) {
            Ok(block) => bytes.extend_from_slice(&block),
            Err(error) if is_transient(&error) => return Err(error),
            Err(_) => {
                bad_blocks.insert(block_offset);
                bytes.extend_from_slice(&[0; BLOCK_BYTES]);
            }
        }
    }
    let start = to_usize(skipped_bytes).min(bytes.len());
    bytes.truncate(start + length);
    Ok(Bytes::from(bytes).slice(start..))
}

/// The first run with no known damage in `range` of the segment.
pub(crate) fn find_intact_run(
    index: &Index,
    segment_id: SegmentId,
    range: Range<u32>,
) -> Option<Run> {
    let segment = index.segments.get(&segment_id)?;
    let mut start = range.start.max(SEGMENT_HEADER_BYTES);
    while let Some(range) = segment
        .find_damage(start)
        .filter(|range| range.start <= start)
    {
        start = range.end;
    }
    let end = segment
        .find_damage(start)
        .map_or(u32::MAX, |range| range.start)
        .min(segment.length)
        .min(range.end);
    (start < end).then_some(Run {
        segment_id,
        salt: segment.salt,
        range: start..end,
        is_damaged: false,
    })
}
