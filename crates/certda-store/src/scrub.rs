//! The background check of stored records against their checksums and Merkle roots.

use crate::error::allow_missing;
use crate::index::Index;
use crate::log::frame::FrameHeader;
use crate::log::scanner::{ScannedRange, Scanner};
use crate::log::segment::{SEGMENT_HEADER_BYTES, format_segment_name};
use crate::log::{Location, SegmentId};
use crate::{Store, StoreError};
use certda_core::{BlobId, Record};
use std::{io, ops::Range};

/// Consecutive frames with no known damage.
struct IntactRun {
    segment_id: SegmentId,
    salt: u64,
    range: Range<u32>,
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
            let end = self.scrub_run(&run, remaining_bytes)?;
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

    /// Returns the offset that it reached.
    fn scrub_run(&self, run: &IntactRun, max_bytes: u64) -> io::Result<u32> {
        let segment_id = run.segment_id;
        let Some(file) = allow_missing(self.disk.open_file(&format_segment_name(segment_id)))?
        else {
            self.check_segment_file(segment_id)?;
            return Ok(run.range.end);
        };
        let mut scanner = Scanner::new(&*file, run.salt, run.range.clone());
        while let Some(ScannedRange { range, frame }) = scanner.scan_next()? {
            let result = match frame {
                // The frame reaches into known damage.
                Some((header, _)) if header.compute_frame_length() > range.end - range.start => {
                    Ok(())
                }
                Some((header, bytes)) => self.check_frame(&header, &bytes),
                None => Err(Damage { blob_id: None }),
            };
            if let Err(Damage { blob_id }) = result {
                let location = Location {
                    segment_id,
                    offset: range.start,
                    length: range.end - range.start,
                };
                self.report_damage(location, blob_id)?;
            }
            if u64::from(range.end - run.range.start) >= max_bytes {
                return Ok(range.end);
            }
        }
        Ok(run.range.end)
    }

    fn check_frame(&self, header: &FrameHeader, frame: &[u8]) -> Result<(), Damage> {
        match header.decode_record(frame) {
            Some(Record::Fragment { fragment, .. }) => {
                let blob_id = self.codec.compute_blob_id(&fragment.header);
                let result = self.codec.verify_fragment(blob_id, fragment);
                result.map(drop).map_err(|_| Damage {
                    blob_id: Some(blob_id),
                })
            }
            Some(_) => Ok(()),
            None => Err(Damage {
                blob_id: (header.identify_fragment(frame))
                    .map(|(header, _)| self.codec.compute_blob_id(&header)),
            }),
        }
    }
}

fn find_next_run(index: &Index) -> Option<IntactRun> {
    let (first_id, first_offset) = index.progress.scrub_position;
    index
        .segments
        .range(first_id..)
        .find_map(|(segment_id, segment)| {
            let offset = if *segment_id == first_id {
                first_offset
            } else {
                0
            };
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
                segment_id: *segment_id,
                salt: segment.salt,
                range: start..end,
            })
        })
}
