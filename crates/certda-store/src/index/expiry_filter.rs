//! Decides from its own bytes whether an entry has expired, so that a merge of the index can drop it.

use super::overlay::decode_value;
use super::{Index, StateEntry, blobs::BlobEntry, keys};
use crate::disk::ExpiryFilter;
use crate::log::Location;
use std::sync::Arc;

impl Index {
    /// Valid once a checkpoint of the present state is durable, and until the horizon decreases.
    /// It matches only entries that every reader treats as absent, and none that fails to decode.
    pub fn create_expiry_filter(&self) -> Option<ExpiryFilter> {
        // Any record can lower a provisional horizon, even during a checkpoint.
        if self.retention.is_none() || self.progress.clock.is_provisional() {
            return None;
        }
        let (horizon, active_id) = (self.progress.horizon, self.progress.cursor.segment_id);
        let segment_ids = Vec::from_iter(self.segments.keys().copied());
        let is_dropped = move |Location { segment_id, .. }| {
            segment_id < active_id && segment_ids.binary_search(&segment_id).is_err()
        };
        Some(Arc::new(move |key, value| match key.first() {
            Some(&keys::BLOBS) => BlobEntry::decode(value).is_ok_and(|entry| {
                !entry.is_missing
                    && entry.get_latest_timestamp() < Some(horizon)
                    && entry.get_location().is_some_and(&is_dropped)
            }),
            Some(&keys::STATES) => {
                decode_value(value).is_ok_and(|entry: StateEntry| is_dropped(entry.location))
            }
            Some(&keys::USAGE) => keys::decode_usage_key(key).is_ok_and(|(slot, _)| slot < horizon),
            _ => false,
        }))
    }
}
