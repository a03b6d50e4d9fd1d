//! What the rest of the validator needs to know about the schedule.

use super::{Entry, Goal, Phase, Schedule};
use crate::tuning::{
    HOLDER_TIMEOUT, MAX_OVERDUE_COUNT, MAX_UNDECIDED_COUNT, UNDECIDED_VOTE_PENALTY,
};
use certda_core::{AppId, BlobId, Timestamp};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// As of the last scan.
#[derive(Default)]
pub(in crate::completion) struct Summary {
    /// Earlier votes are resolved or undecided.
    pub resolved_until: Option<Instant>,
    /// Validators that may hold these were silent, or did not deliver, for `HOLDER_TIMEOUT`.
    pub undecided_blobs: BTreeSet<BlobId>,
    pub overdue_count: u64,
    pub excess_counts: BTreeMap<AppId, u32>,
    pub lost_fragments: BTreeSet<BlobId>,
    pub checked_damage_count: Option<u64>,
}

impl Schedule {
    pub fn summarize_votes(&self, summary: &mut Summary, wall_time: Timestamp) {
        let resolution_timeout = self.compute_resolution_timeout();
        (summary.resolved_until, summary.overdue_count) = (self.scanned_at, 0);
        summary.excess_counts.clear();
        summary.undecided_blobs.clear();
        for (&app_id, entries) in &self.apps {
            for (goal, entry) in entries.iter().filter(|(goal, _)| goal.is_blob()) {
                let is_open = entry.phase != Phase::Finished;
                // Only its holders know an ancestor's header, so a peer waits for its state certificate too.
                if (is_open && !entry.is_given_up)
                    || (entry.vote.is_ancestor && entry.seen_at.elapsed() < resolution_timeout)
                {
                    summary.resolved_until = summary.resolved_until.min(entry.resolved_until);
                }
                summary.overdue_count += u64::from(entry.phase != Phase::Recent);
                (summary.undecided_blobs).extend(entry.is_undecided.then(|| goal.blob_id()));
            }
            if let Some(count) = self.find_excess_count(entries, wall_time) {
                (summary.excess_counts).insert(app_id, u32::try_from(count).unwrap_or(u32::MAX));
            }
        }
    }

    fn compute_resolution_timeout(&self) -> Duration {
        self.compute_closing_duration() + HOLDER_TIMEOUT
    }

    /// The overdue or the undecided votes among an app's `entries`, if they are too many. Both limits
    /// end with time: otherwise a liar could block an app by repeating uploads that failed long ago.
    fn find_excess_count(
        &self,
        entries: &BTreeMap<Goal, Entry>,
        wall_time: Timestamp,
    ) -> Option<usize> {
        let max_age = 2 * self.compute_resolution_timeout();
        let (mut overdue_count, mut undecided_count) = (0, 0_usize);
        let mut latest_undecided = Timestamp::default();
        for (goal, entry) in entries {
            if matches!(goal, Goal::Blob(_)) && entry.is_undecided {
                undecided_count += 1;
                latest_undecided = latest_undecided.max(entry.vote.timestamp);
            } else if goal.is_blob() && entry.vote.is_limited && entry.phase != Phase::Recent {
                overdue_count += usize::from(wall_time < entry.vote.timestamp + max_age);
            }
        }
        let excess_count = undecided_count.saturating_sub(MAX_UNDECIDED_COUNT);
        let penalty = UNDECIDED_VOTE_PENALTY * u32::try_from(excess_count).unwrap_or(u32::MAX);
        let is_penalized = excess_count > 0 && wall_time < latest_undecided + max_age + penalty;
        (is_penalized.then_some(undecided_count))
            .or((overdue_count >= MAX_OVERDUE_COUNT).then_some(overdue_count))
    }
}
