//! Opens a data directory of format version 1. See journal/store-migration.md.
//!
//! No step here writes to the disk. Each changes the index in memory, and an ordinary checkpoint
//! stores the result in one atomic batch, so a crash at any point only repeats work. Segments are
//! never rewritten.

use crate::Store;
use crate::directories::SegmentFiles;
use crate::index::Index;
use crate::log::frame::FRAME_HEADER_BYTES;
use crate::log::{Location, RecordSummary};
use certda_core::{
    AppId, Authorization, BlobHeader, BlobId, BlobProposal, Codec, Record, Subject, decode,
};
use std::io;

/// A fragment's blob header follows the frame header and the record's tag.
const BLOB_HEADER_OFFSET: u64 = FRAME_HEADER_BYTES as u64 + 1;
/// The app id, the size and the Merkle root.
const BLOB_HEADER_BYTES: usize = 32 + 8 + 32;

/// Replaces the checkpoint's uncertified list, if it has one, with unresolved votes.
pub(crate) fn convert_uncertified_list(
    index: &mut Index,
    files: &SegmentFiles,
    codec: &Codec,
) -> io::Result<()> {
    (index.take_uncertified_list()?.into_iter())
        .try_for_each(|blob_id| convert_promise(index, files, codec, blob_id, None))
}

/// Version 1 wrote no record of a blob vote, so each promise stands for one. Called after `record`,
/// from a version 1 segment, has been folded.
pub(crate) fn convert_record(
    index: &mut Index,
    files: &SegmentFiles,
    codec: &Codec,
    record: &RecordSummary,
) -> io::Result<()> {
    let record = match record {
        RecordSummary::Fragment {
            blob_id, header, ..
        } => return convert_promise(index, files, codec, *blob_id, Some(header.app_id)),
        RecordSummary::Other(record) => &**record,
    };
    match record {
        Record::Promise { blob_id, .. } => convert_promise(index, files, codec, *blob_id, None)?,
        // The fold ended the vote for the app's blob. A proof's fragment has one too.
        Record::Certificate(certificate) => index.update_app(&Record::Settlement {
            subject: Subject::Blob {
                app_id: certificate.subject.app_id(),
                blob_id: certificate.subject.stored_blob_id(),
            },
            timestamp: certificate.timestamp,
        }),
        _ => {}
    }
    Ok(())
}

/// Adds an unsigned vote if no certificate covers the blob's promise. Without `app_id`, this reads
/// the fragment's blob header.
fn convert_promise(
    index: &mut Index,
    files: &SegmentFiles,
    codec: &Codec,
    blob_id: BlobId,
    app_id: Option<AppId>,
) -> io::Result<()> {
    let Some((location, timestamp)) = index.find_uncertified_promise(blob_id)? else {
        return Ok(());
    };
    let app_id = match app_id {
        Some(app_id) => app_id,
        None => match read_blob_header(files, codec, blob_id, location)? {
            Some(header) => header.app_id,
            None => {
                let range = location.offset..location.compute_end();
                index.add_damage(location.segment_id, range, false);
                return index.refresh_blob(blob_id);
            }
        },
    };
    index.update_app(&Record::BlobVote(BlobProposal {
        app_id,
        blob_id,
        timestamp,
        authorization: Authorization::Unsigned,
    }));
    Ok(())
}

/// Reads only the start of the frame, which `blob_id` authenticates. `None` is damage.
fn read_blob_header(
    files: &SegmentFiles,
    codec: &Codec,
    blob_id: BlobId,
    location: Location,
) -> io::Result<Option<BlobHeader>> {
    let Some(file) = files.open_segment(location.segment_id)? else {
        return Ok(None);
    };
    let offset = u64::from(location.offset) + BLOB_HEADER_OFFSET;
    let header = decode(&file.read_range(offset, BLOB_HEADER_BYTES)?).ok();
    Ok(header.filter(|header| codec.compute_blob_id(header) == blob_id))
}

impl Store {
    /// Adds one page of version 1 blob entries to the usage counters. They lack the app and the size,
    /// so each costs a read, during which the index is not locked.
    pub(crate) fn backfill_usage(&self) -> io::Result<()> {
        let Some(page) = self.read_index(Index::read_backfill_page)? else {
            return Ok(());
        };
        for (blob_id, location) in page.fragments {
            match read_blob_header(&self.files, &self.codec, blob_id, location) {
                Ok(Some(header)) => {
                    self.update_index(|index| index.add_blob_header(blob_id, &header))?
                }
                Ok(None) => self.report_damage(location, Some(blob_id))?,
                // The next call repeats the page. An error here would stop appends.
                Err(error) => {
                    self.report_read_error(location.segment_id, location.offset, &error);
                    return Ok(());
                }
            }
        }
        self.lock_index(|index| index.progress.backfill_key = page.next_key);
        Ok(())
    }
}
