//! The promises that no certificate covers, which a forced recovery copies from the survivors.

use crate::index::overlay::PAGE_LENGTH;
use crate::{Store, StoreError};
use certda_core::{BlobId, List, MAX_LIST_LENGTH, UncertifiedPage};

/// Bounds the work for one page. No table lists these blobs, since only a forced recovery asks.
const MAX_SCANNED_ENTRY_COUNT: usize = 16_384;

impl Store {
    pub fn list_uncertified_blobs(&self, start: BlobId) -> Result<UncertifiedPage, StoreError> {
        let (mut promises, mut next_start) = (Vec::new(), Some(start));
        for _ in 0..MAX_SCANNED_ENTRY_COUNT / PAGE_LENGTH {
            let Some(start) = next_start.filter(|_| promises.len() < MAX_LIST_LENGTH) else {
                break;
            };
            next_start = self.read_index(|index| index.scan_uncertified(start, &mut promises))?;
        }
        let first_excess = promises.get(MAX_LIST_LENGTH).map(|(blob_id, _)| *blob_id);
        promises.truncate(MAX_LIST_LENGTH);
        Ok(UncertifiedPage {
            promises: List(promises),
            next_start: first_excess.or(next_start),
        })
    }

    /// Whether the blob's fragment was stored, and is damaged or dropped.
    pub fn has_lost_fragment(&self, blob_id: BlobId) -> Result<bool, StoreError> {
        Ok(self.read_index(|index| index.has_lost_fragment(blob_id))?)
    }

    /// Whether the log has an unexpired `Record::Promise` for the blob, and never had its fragment.
    pub fn has_adopted_promise(&self, blob_id: BlobId) -> Result<bool, StoreError> {
        Ok(self.read_index(|index| index.has_adopted_promise(blob_id))?)
    }
}
