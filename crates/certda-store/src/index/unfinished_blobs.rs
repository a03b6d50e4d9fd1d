//! The fragments that outlast their promises, because a lock or an intent above the head names them.
//!
//! A lock never expires, and its header can be finished only with its blob. So after an outage of any
//! length, the app's next writer must still find that blob (S13).

use super::Index;
use crate::log::{Location, SegmentId};
use certda_core::{BlobId, LOCK_WINDOW};
use std::collections::BTreeMap;
use std::io;

/// An honest app has one header at each sequence, and at most one that it has replaced.
#[expect(clippy::cast_possible_truncation, reason = "the window is small")]
const MAX_KEPT_BLOB_COUNT: usize = 2 * LOCK_WINDOW as usize;
/// For an app without a quota, whose chain a later grant continues. A writer has this much in flight.
const REVOKED_APP_KEPT_BYTES: u64 = 32 << 20;

/// As of the last [`Index::refresh_kept_fragments`]. It is not stored.
#[derive(Default)]
pub(crate) struct KeptFragments {
    locations: BTreeMap<BlobId, Location>,
    bytes_by_segment: BTreeMap<SegmentId, u64>,
}

impl KeptFragments {
    pub fn contains_blob(&self, blob_id: BlobId) -> bool {
        self.locations.contains_key(&blob_id)
    }

    pub fn get_segment_bytes(&self, segment_id: SegmentId) -> u64 {
        self.bytes_by_segment.get(&segment_id).copied().unwrap_or(0)
    }

    /// Returns whether the blob is new.
    fn insert_fragment(&mut self, blob_id: BlobId, location: Location) -> bool {
        let is_new = self.locations.insert(blob_id, location).is_none();
        if is_new {
            let segment_bytes = self.bytes_by_segment.entry(location.segment_id);
            *segment_bytes.or_default() += u64::from(location.length);
        }
        is_new
    }
}

impl Index {
    /// Keeps an app's blobs until they reach what its quota allows in one retention period, so a dishonest
    /// app at most doubles its share. The first one is kept under any quota.
    pub(super) fn refresh_kept_fragments(&mut self) -> io::Result<()> {
        let Some(retention) = self.retention else {
            return Ok(());
        };
        let mut kept = KeptFragments::default();
        for state in self.apps.list_unfinished_states() {
            let max_bytes = match state.find_quota().map_or(0, |own| own.bytes_per_second) {
                0 => REVOKED_APP_KEPT_BYTES,
                bytes_per_second => retention.compute_period_bytes(bytes_per_second),
            };
            let mut kept_bytes = 0_u64;
            let blobs = state
                .list_unfinished_blobs(self.progress.horizon)
                .into_iter();
            for (_, blob_id) in blobs.take(MAX_KEPT_BLOB_COUNT) {
                let entry = self.check_fragment(self.load_blob(blob_id)?)?;
                if let (Some(location), Some(promised)) = (entry.get_location(), entry.promised)
                    && self.is_deletable(promised)
                    && kept.insert_fragment(blob_id, location)
                {
                    kept_bytes += entry.size.unwrap_or(location.length.into());
                    if kept_bytes > max_bytes {
                        break;
                    }
                }
            }
        }
        self.kept_fragments = kept;
        Ok(())
    }
}
