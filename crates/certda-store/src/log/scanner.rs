//! Reads a segment frame by frame, and finds the next frame after damage.

use super::frame::{FRAME_HEADER_BYTES, FrameHeader};
use crate::disk::SECTOR_BYTES;
use bytes::Bytes;
use std::{io, ops::Range};

const READ_BYTES: u32 = 256 << 10;

pub(crate) struct ScannedRange {
    pub range: Range<u32>,
    /// `None` for bytes that hold no intact header. The frame's body is not checked yet.
    pub frame: Option<(FrameHeader, Bytes)>,
}

/// Behaves like `DiskFile::read_range`.
type ReadRange<'a> = &'a dyn Fn(u64, usize) -> io::Result<Bytes>;

pub(crate) struct Scanner<'a> {
    read_range: ReadRange<'a>,
    salt: u64,
    remaining: Range<u32>,
    buffer: Bytes,
    buffer_offset: u32,
}

impl<'a> Scanner<'a> {
    /// `range` starts at a frame boundary or in damage.
    pub fn new(read_range: ReadRange<'a>, salt: u64, range: Range<u32>) -> Self {
        Self {
            read_range,
            salt,
            remaining: range,
            buffer: Bytes::new(),
            buffer_offset: 0,
        }
    }

    pub fn scan_next(&mut self) -> io::Result<Option<ScannedRange>> {
        let Range { start, end } = self.remaining;
        if start >= end {
            return Ok(None);
        }
        let bytes = self.read_from(start, FRAME_HEADER_BYTES)?;
        let (next, frame) = match FrameHeader::parse(&bytes, self.salt, start) {
            Some(header) => {
                let length = header.compute_frame_length().min(end - start);
                (
                    start + length,
                    Some((header, self.read_from(start, length)?)),
                )
            }
            None => (self.find_header(start + 1)?, None),
        };
        self.remaining.start = next;
        Ok(Some(ScannedRange {
            range: start..next,
            frame,
        }))
    }

    /// Whether `range` looks like an interrupted write rather than damage. Space is written only
    /// once, so a sector that never reached the disk is all zeros from where the write began.
    pub fn is_torn(&mut self, range: Range<u32>) -> io::Result<bool> {
        let mut offset = range.start;
        while offset < range.end {
            let length = SECTOR_BYTES - offset as usize % SECTOR_BYTES;
            let step = u32::try_from(length).unwrap_or(u32::MAX);
            if self
                .read_from(offset, step)?
                .iter()
                .take(length)
                .all(|byte| *byte == 0)
            {
                return Ok(true);
            }
            offset = offset.saturating_add(step);
        }
        Ok(false)
    }

    /// The offset of the first intact header from `offset` on, or the end of the range.
    fn find_header(&mut self, mut offset: u32) -> io::Result<u32> {
        while offset < self.remaining.end {
            let bytes = self.read_from(offset, FRAME_HEADER_BYTES)?;
            let headers = bytes.windows(FRAME_HEADER_BYTES as usize);
            if headers.len() == 0 {
                break;
            }
            let next = offset.saturating_add(u32::try_from(headers.len()).unwrap_or(u32::MAX));
            // Preallocated space is the common case, and this test is vectorized.
            if bytes.iter().fold(0, |union, byte| union | byte) != 0 {
                let mut candidates = (offset..self.remaining.end).zip(headers);
                let found = candidates.find(|(offset, header)| {
                    FrameHeader::parse(header, self.salt, *offset).is_some()
                });
                if let Some((offset, _)) = found {
                    return Ok(offset);
                }
            }
            offset = next;
        }
        Ok(self.remaining.end)
    }

    /// At least `length` bytes from `offset`, unless the file ends first.
    fn read_from(&mut self, offset: u32, length: u32) -> io::Result<Bytes> {
        let skipped = offset
            .checked_sub(self.buffer_offset)
            .map(|skipped| skipped as usize);
        if let Some(skipped) =
            skipped.filter(|skipped| skipped + length as usize <= self.buffer.len())
        {
            return Ok(self.buffer.slice(skipped..));
        }
        let read_length = READ_BYTES
            .min(self.remaining.end.saturating_sub(offset))
            .max(length);
        self.buffer = (self.read_range)(offset.into(), read_length as usize)?;
        self.buffer_offset = offset;
        Ok(self.buffer.clone())
    }
}
