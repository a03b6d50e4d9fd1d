//! Whether a checkpoint was written for the segments beside it. Only the mark and the segments name their owner.

use crate::disk::Disk;
use crate::error::{allow_missing, report_corrupt_index};
use crate::index::Index;
use crate::log::segment::{
    SEGMENT_HEADER_BYTES, decode_salt, format_segment_name, parse_file_name,
};
use crate::mark::{Mark, Owner};
use std::io;

/// Reports an index of other segments as corrupt, so that it is rebuilt.
pub(crate) fn check_index_origin(
    index: &Index,
    disk: &dyn Disk,
    owner: Owner,
    mark: &Mark,
) -> io::Result<()> {
    let mut has_known_owner = mark.was_stored();
    for name in disk.list_files()? {
        let Some(segment_id) = parse_file_name(&name, format_segment_name) else {
            continue;
        };
        let Some(file) = allow_missing(disk.open_file(&name))? else {
            continue;
        };
        // An unreadable header is no evidence, and must not fail the start.
        let Ok(header) = file.read_range(0, SEGMENT_HEADER_BYTES as usize) else {
            continue;
        };
        let Some(salt) = decode_salt(&header, owner, segment_id)? else {
            continue;
        };
        let Some(segment) = index.segments.get(&segment_id) else {
            continue;
        };
        has_known_owner = true;
        if segment.salt != salt {
            return Err(report_corrupt_index(format_args!(
                "it was not written for the restored {name}"
            )));
        }
    }
    match has_known_owner {
        true => Ok(()),
        false => Err(report_corrupt_index(
            "no format mark or segment shows whose it is",
        )),
    }
}
