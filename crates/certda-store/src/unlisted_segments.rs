//! Indexes a segment below the checkpoint that the checkpoint does not list.
//!
//! Either an operator restored it, or the process stopped after it dropped the segment and before it
//! removed the file, or the index was built from saved locks.
//! Only the records' timestamps tell which, so expiry decides as for any segment.

use crate::directories::SegmentFiles;
use crate::envelope::read_version;
use crate::index::Index;
use crate::log::scanner::{ScannedRange, Scanner};
use crate::log::segment::{
    SEGMENT_HEADER_BYTES, SegmentInfo, decode_salt, is_own_salt, recover_salt,
};
use crate::log::writer::MAX_BACKLOG_RECORD_COUNT;
use crate::log::{Location, LogCursor, RecordSummary, SegmentId};
use crate::mark::{Mark, Owner};
use crate::migration::convert_record;
use certda_core::{Codec, Record};
use std::io;

/// With a `saved_cursor`, it reads only the frames before that, whose locks the index has.
pub(crate) fn index_unlisted_segment(
    index: &mut Index,
    files: &SegmentFiles,
    codec: &Codec,
    owner: Owner,
    mark: &mut Mark,
    segment_id: SegmentId,
    saved_cursor: Option<LogCursor>,
) -> io::Result<()> {
    let Some(file) = files.open_segment(segment_id)? else {
        return Ok(());
    };
    // A copy may not be on stable storage yet.
    file.sync_data()?;
    let segment_header = file.read_range(0, SEGMENT_HEADER_BYTES as usize)?;
    let salt = decode_salt(&segment_header, owner, segment_id)?
        .or(files.get_moved_salt(segment_id))
        .map_or_else(|| recover_salt(&*file, segment_id), Ok)?;
    let is_restored = saved_cursor.is_none()
        && (mark.lock_loss.is_some()
            || !(files.is_placed(segment_id) || is_own_salt(&*file, segment_id, salt)?));
    index.add_segment(segment_id, SegmentInfo::new(salt, 0));
    let end = match saved_cursor {
        Some(cursor) if cursor.segment_id == segment_id => cursor.offset,
        _ => u32::try_from(file.get_length()?).unwrap_or(u32::MAX),
    };
    let read_range = |offset, length| file.read_range(offset, length);
    let mut scanner = Scanner::new(&read_range, salt, SEGMENT_HEADER_BYTES..end);
    let mut unreadable_offset = None;
    // The changes that the last checkpoint had no space for.
    let mut unsaved_count = 0;
    while let Some(ScannedRange { range, frame }) = scanner.scan_next()? {
        let Some(record) = frame.and_then(|(header, bytes)| header.decode_record(&bytes)) else {
            unreadable_offset.get_or_insert(range.start);
            continue;
        };
        if let Some(start) = unreadable_offset.take() {
            index.update_segment(segment_id, |segment| segment.add_damage(start..range.start));
        }
        if !is_needed(&record, is_restored) {
            continue;
        }
        let location = Location {
            segment_id,
            offset: range.start,
            length: range.end - range.start,
        };
        let summary = RecordSummary::from_record(&record, codec);
        index.index_record(&summary, location)?;
        if is_restored && read_version(&segment_header) == Some(1) {
            convert_record(index, files, codec, &summary)?;
        }
        if index.tables.count_changes() as u64 > unsaved_count + MAX_BACKLOG_RECORD_COUNT {
            let result = (mark.save(&*files.data_disk))
                .and_then(|()| write_checkpoint_without(index, segment_id));
            index.allow_full_disk(result)?;
            unsaved_count = index.tables.count_changes() as u64;
        }
    }
    Ok(())
}

/// The checkpoint has the app states of a segment that it dropped, and a later debt in any case.
fn is_needed(record: &Record, is_restored: bool) -> bool {
    match record {
        Record::Fragment { .. } | Record::Promise { .. } | Record::Certificate(_) => true,
        Record::Debt { .. } => false,
        _ => is_restored,
    }
}

/// The segment stays unlisted on the disk, so that a start after a crash reads all of it again.
fn write_checkpoint_without(index: &mut Index, segment_id: SegmentId) -> io::Result<()> {
    let segment = index.segments.remove(&segment_id);
    let result = index.write_checkpoint();
    if let Some(segment) = segment {
        index.add_segment(segment_id, segment);
    }
    result
}
