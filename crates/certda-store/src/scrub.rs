//! The background check of stored records against their checksums and Merkle roots.

use crate::error::allow_missing;
use crate::index::Index;
use crate::log::frame::FrameHeader;
use crate::log::scanner::{ScannedRange, Scanner};
use crate::log::segment::{SEGMENT_HEADER_BYTES, format_segment_name};
use crate::log::{Location, SegmentId};
use crate::{Store, StoreError};
use certda_core::{BlobId, Record};
use std::io;
use std::ops::{ControlFlow, Range};

/// Consecutive frames with no known damage.
pub(crate) struct IntactRun {
    segment_id: SegmentId,
    salt: u64,
    pub range: Range<u32>,
}

/// What is wrong with a frame.
struct Damage {
    /// The blob, if the frame is a fragment whose blob header is intact.
    blob_id: Option<BlobId>,
}

impl Store {
    /// Checks about `max_bytes` more of the log, resuming where the last call ended. Returns whether a pass over the whole log ended.
    pub fn scrub_segments(&self, max_bytes: u64) -> Result<bool, StoreError> {
        let mut remaining_bytes = max_bytes;
        while let Some(run) = self.read_index(|index| Ok(find_next_run(index)))? {
            if remaining_bytes == 0 {
                return Ok(false);
            }
            let end = self.check_run(&run, |location, _| {
                let checked_bytes = u64::from(location.compute_end() - run.range.start);
                Ok(match checked_bytes >= remaining_bytes {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                })
            })?;
            let scrubbed_bytes = u64::from(end - run.range.start);
            remaining_bytes = remaining_bytes.saturating_sub(scrubbed_bytes);
            self.published.lock().0.scrubbed_bytes += scrubbed_bytes;
            // The active segment keeps growing, so the pass ends at the length that it had.
            let is_last = self.lock_index(|index| {
                index.progress.scrub_position = (run.segment_id, end);
                let segment = index.segments.get(&run.segment_id);
                end == run.range.end
                    && run.segment_id == index.progress.cursor.segment_id
                    && segment.is_some_and(|segment| segment.find_damage(end).is_none())
            });
            if is_last {
                break;
            }
        }
        self.lock_index(|index| index.progress.scrub_position = (0, 0));
        Ok(true)
    }

    /// Reports damage, and calls `visit` for each frame or gap, with the record if it is intact.
    /// Returns the offset that it reached.
    pub(crate) fn check_run(
        &self,
        run: &IntactRun,
        mut visit: impl FnMut(Location, Option<Record>) -> io::Result<ControlFlow<()>>,
    ) -> io::Result<u32> {
        let segment_id = run.segment_id;
        let Some(file) = allow_missing(self.disk.open_file(&format_segment_name(segment_id)))?
        else {
            self.check_segment_file(segment_id)?;
            return Ok(run.range.end);
        };
        let mut scanner = Scanner::new(&*file, run.salt, run.range.clone());
        while let Some(ScannedRange { range, frame }) = scanner.scan_next()? {
            let location = Location {
                segment_id,
                offset: range.start,
                length: range.end - range.start,
            };
            let result = match frame {
                // The frame reaches into known damage.
                Some((header, _)) if header.compute_frame_length() > location.length => Ok(None),
                Some((header, bytes)) => self.check_frame(&header, &bytes).map(Some),
                None => Err(Damage { blob_id: None }),
            };
            if let Err(Damage { blob_id }) = result {
                self.report_damage(location, blob_id)?;
            }
            if visit(location, result.ok().flatten())?.is_break() {
                return Ok(range.end);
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
}

fn find_next_run(index: &Index) -> Option<IntactRun> {
    let (first_id, first_offset) = index.progress.scrub_position;
    index
        .segments
        .range(first_id..)
        .find_map(|(&segment_id, _)| {
            let offset = if segment_id == first_id {
                first_offset
            } else {
                0
            };
            find_intact_run(index, segment_id, offset)
        })
}

/// The first run of the segment from `offset` on.
pub(crate) fn find_intact_run(
    index: &Index,
    segment_id: SegmentId,
    offset: u32,
) -> Option<IntactRun> {
    let segment = index.segments.get(&segment_id)?;
    let mut start = offset.max(SEGMENT_HEADER_BYTES);
    while let Some(range) = segment
        .find_damage(start)
        .filter(|range| range.start <= start)
    {
        start = range.end;
    }
    let end = segment
        .find_damage(start)
        .map_or(u32::MAX, |range| range.start)
        .min(segment.length);
    (start < end).then_some(IntactRun {
        segment_id,
        salt: segment.salt,
        range: start..end,
    })
}
