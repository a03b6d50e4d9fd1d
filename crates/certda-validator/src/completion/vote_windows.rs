//! The earliest instant at which another validator can have signed a certificate with an unresolved vote.
//!
//! All votes of a certificate share one timestamp, which no validator accepts before its vote window
//! opens (S4). So a peer that lost its votes before then need not wait for this one.

use certda_core::{BlobId, Parameters, Timestamp};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// When the earliest window among the votes for each blob opened. `None` is unknown.
#[derive(Default)]
pub(crate) struct VoteWindows(BTreeMap<BlobId, Option<Instant>>);

impl VoteWindows {
    /// Another voter accepts `timestamp` one `clock_allowance` early, by a clock that may be as far ahead.
    pub fn record_blob_vote(
        &mut self,
        parameters: &Parameters,
        blob_id: BlobId,
        timestamp: Timestamp,
        wall_time: Timestamp,
    ) {
        let age = (wall_time + 2 * parameters.clock_allowance).duration_since(timestamp);
        self.record_window(blob_id, Instant::now().checked_sub(age));
    }

    /// For a vote that can stand for others at earlier timestamps: a header's supports those for its
    /// descendants, and a completion's or a proof's may be outside its window.
    pub fn record_unknown_window(&mut self, blob_id: BlobId) {
        self.record_window(blob_id, None);
    }

    fn record_window(&mut self, blob_id: BlobId, opened_at: Option<Instant>) {
        let earliest = self.0.entry(blob_id).or_insert(opened_at);
        *earliest = opened_at.min(*earliest);
    }

    pub(super) fn get_opening(&self, blob_id: BlobId) -> Option<Instant> {
        *self.0.get(&blob_id)?
    }

    /// Keeps the windows of `unresolved_ids`, and adds `recent`, which was taken after those were listed.
    /// A vote with no window was adopted, or cast before the start of the process.
    pub(super) fn update_windows(
        &mut self,
        unresolved_ids: impl Iterator<Item = BlobId>,
        recent: Self,
    ) {
        let previous = std::mem::replace(self, recent);
        for blob_id in unresolved_ids {
            if let Some(opened_at) = previous.0.get(&blob_id) {
                self.record_window(blob_id, *opened_at);
            }
            self.0.entry(blob_id).or_default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const BLOB_ID: BlobId = BlobId([1; 32]);

    /// Scans after a vote whose timestamp is `age_s` old. Returns the age of the blob's window.
    fn scan_vote(windows: &mut VoteWindows, age_s: u64) -> Option<Duration> {
        let (mut recent, wall_time) = (VoteWindows::default(), Timestamp(1_000_000));
        let timestamp = wall_time - Duration::from_secs(age_s);
        recent.record_blob_vote(&Parameters::default(), BLOB_ID, timestamp, wall_time);
        windows.update_windows([BLOB_ID].into_iter(), recent);
        Some(windows.get_opening(BLOB_ID)?.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn the_earliest_window_is_kept_until_the_blob_is_resolved() {
        let mut windows = VoteWindows::default();
        let ages = [3, 20, 0].map(|age_s| scan_vote(&mut windows, age_s));
        assert_eq!(ages, [13, 30, 30].map(Duration::from_secs).map(Some));
        windows.update_windows(std::iter::empty(), VoteWindows::default());
        assert_eq!(scan_vote(&mut windows, 0), Some(Duration::from_secs(10)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_later_vote_does_not_date_one_from_before_the_start() {
        let mut windows = VoteWindows::default();
        windows.update_windows([BLOB_ID].into_iter(), VoteWindows::default());
        assert_eq!(scan_vote(&mut windows, 0), None);
    }
}
