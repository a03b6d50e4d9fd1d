//! Reads the fragments of many blobs with one lookup each, and one read for those that are adjacent.

use crate::log::{Location, SegmentId, frame::FrameHeader};
use crate::{DiskFile, Store, StoreError};
use certda_core::{BlobId, Fragment, Record};

/// Reading this many unneeded bytes costs less CPU time than a further read (journal/rebuild.md).
const MAX_GAP_BYTES: u32 = 48 << 10;
/// A longer read is no cheaper for each byte.
const MAX_READ_BYTES: u32 = 512 << 10;

/// A record to read, and the index of its blob in the list.
type ListEntry = (Location, usize);

impl Store {
    /// Reads the prefix of `blob_ids` that ends with the record which takes it past `list_bytes`, or
    /// before one above `max_record_bytes`. For an item that is `None`, [`Self::read_fragment`]
    /// decides whether the fragment is absent, relocated or damaged.
    pub fn read_fragment_list(
        &self,
        blob_ids: &[BlobId],
        list_bytes: usize,
        max_record_bytes: usize,
    ) -> Result<Vec<Option<Fragment>>, StoreError> {
        let (mut fragments, mut entries, mut byte_count) = (Vec::new(), Vec::new(), 0);
        for &blob_id in blob_ids {
            let location = self.read_index(|index| index.locate_fragment(blob_id))?;
            let record_bytes = location.map_or(0, |location| location.length as usize);
            if record_bytes > max_record_bytes || byte_count > list_bytes {
                break;
            }
            byte_count += record_bytes;
            entries.extend(location.map(|location| (location, fragments.len())));
            fragments.push(None);
        }
        entries.sort_unstable_by_key(|(location, _)| (location.segment_id, location.offset));
        for mut entries in entries.chunk_by(|left, right| left.0.segment_id == right.0.segment_id) {
            let Some((file, salt)) = self.open_salted_segment(entries[0].0.segment_id) else {
                continue;
            };
            while let Some(run) = take_adjacent_entries(&mut entries) {
                for (index, fragment) in read_adjacent_fragments(&*file, salt, run) {
                    let blob_id = self.codec.compute_blob_id(&fragment.header);
                    fragments[index] = (blob_id == blob_ids[index]).then_some(fragment);
                }
            }
        }
        Ok(fragments)
    }

    fn open_salted_segment(&self, segment_id: SegmentId) -> Option<(Box<dyn DiskFile>, u64)> {
        let salt = self.peek_index(|index| Some(index.segments.get(&segment_id)?.salt))?;
        let file = self.files.open_segment(segment_id).ok()??;
        Some((file, salt))
    }
}

/// Removes the first of `entries`, which are sorted by offset, and those that share its read.
fn take_adjacent_entries<'a>(entries: &mut &'a [ListEntry]) -> Option<&'a [ListEntry]> {
    let start = entries.first()?.0.offset;
    let adjacent = (entries.array_windows()).take_while(|[(previous, _), (next, _)]| {
        next.offset.saturating_sub(previous.compute_end()) <= MAX_GAP_BYTES
            && next.compute_end() - start <= MAX_READ_BYTES
    });
    entries.split_off(..=adjacent.count())
}

/// Yields the intact fragments of `run`, each with the index of its blob.
fn read_adjacent_fragments(
    file: &dyn DiskFile,
    salt: u64,
    run: &[ListEntry],
) -> impl Iterator<Item = (usize, Fragment)> {
    let (start, end) = (run[0].0.offset, run[run.len() - 1].0.compute_end());
    let bytes = (file.read_range(start.into(), (end - start) as usize)).unwrap_or_default();
    run.iter().filter_map(move |&(location, index)| {
        let frame = bytes.get((location.offset - start) as usize..)?;
        match FrameHeader::parse(frame, salt, location.offset)?.decode_record(frame)? {
            Record::Fragment { fragment, .. } => Some((index, fragment)),
            _ => None,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_ends_at_a_gap_and_at_its_size_limit() {
        let length = MAX_READ_BYTES / 4;
        let gap_end = 2 * length + MAX_GAP_BYTES;
        let offsets = [0, length + MAX_GAP_BYTES]
            .into_iter()
            .chain((0..5).map(|index| gap_end + MAX_GAP_BYTES + 1 + index * length));
        let create_location = |offset| Location {
            segment_id: 0,
            offset,
            length,
        };
        let entries = Vec::from_iter(offsets.map(create_location).zip(0..));
        let mut remaining = &entries[..];
        let runs = std::iter::from_fn(|| take_adjacent_entries(&mut remaining));
        assert_eq!(Vec::from_iter(runs.map(<[_]>::len)), [2, 4, 1]);
    }
}
