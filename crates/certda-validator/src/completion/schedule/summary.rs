//! What the rest of the validator needs to know about the schedule.

use super::{Entry, Goal, Phase, Schedule};
use crate::completion::is_ahead;
use crate::tuning::{
    HOLDER_TIMEOUT, MAX_OVERDUE_COUNT, MAX_UNDECIDED_COUNT, UNDECIDED_VOTE_PENALTY,
};
use certda_core::{AppId, BlobId, Timestamp, UnresolvedApp};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// An app with an older lock is listed by itself, so that it does not hold back the streams of the others.
const MAX_UNLISTED_LOCK_AGE: Duration = Duration::from_secs(10);

/// As of the last scan.
#[derive(Default)]
pub(in crate::completion) struct Summary {
    /// Earlier votes are resolved or undecided. An audit waits for this, since an intent hides no write.
    pub votes_resolved_until: Option<Instant>,
    /// So are the blobs of earlier intents.
    pub resolved_until: Option<Instant>,
    /// So are the votes that can share a certificate with another validator's earlier vote, and no more can follow.
    pub windows_resolved_until: Option<Instant>,
    /// Outside `unresolved_apps`, no binding lock above a head has an earlier vote, whatever became of its blob.
    pub locks_resolved_until: Option<Instant>,
    /// Ascending by `resolved_until`. Expired locks count, since a follower must learn of their states too.
    pub unresolved_apps: Vec<UnresolvedApp>,
    /// Validators that may hold these were silent, or did not deliver, for `HOLDER_TIMEOUT`.
    pub undecided_blobs: BTreeSet<BlobId>,
    pub overdue_count: u64,
    pub excess_counts: BTreeMap<AppId, u32>,
    pub lost_fragments: BTreeSet<BlobId>,
    /// Lost fragments that no peer can restore, and the fragments of ancestors, which are not checked
    /// for loss. They withhold a denial, and do not delay `ready`.
    pub unreadable_fragments: BTreeSet<BlobId>,
    pub checked_damage_count: Option<u64>,
}

impl Schedule {
    /// Leaves out the votes before `expiry_cutoff`, as comparison and repair do.
    pub fn summarize_votes(
        &self,
        summary: &mut Summary,
        wall_time: Timestamp,
        expiry_cutoff: Timestamp,
    ) {
        let resolution_timeout = self.compute_resolution_timeout();
        (summary.votes_resolved_until, summary.overdue_count) = (self.scanned_at, 0);
        self.summarize_locks(summary, wall_time);
        let mut intents_resolved_until = self.scanned_at;
        let closing_duration = self.compute_closing_duration();
        let find_earliest_opening =
            |voted_after: Option<Instant>| voted_after?.checked_sub(closing_duration);
        let mut earliest_opening = find_earliest_opening(self.scanned_at);
        summary.excess_counts.clear();
        summary.undecided_blobs.clear();
        summary.unreadable_fragments.clear();
        for (&app_id, entries) in &self.apps {
            let runs = list_ancestor_runs(entries);
            let unexpired =
                (entries.iter()).filter(|(_, entry)| entry.vote.timestamp >= expiry_cutoff);
            for (goal, entry) in unexpired.clone().filter(|(goal, _)| goal.is_blob()) {
                if entry.phase != Phase::Finished && !entry.is_given_up {
                    let (resolved_until, window) = match goal.is_intent() {
                        true => (&mut intents_resolved_until, None),
                        false => (
                            &mut summary.votes_resolved_until,
                            self.vote_windows.get_opening(goal.blob_id()),
                        ),
                    };
                    *resolved_until = entry.resolved_until.min(*resolved_until);
                    let opening = find_earliest_opening(entry.resolved_until).max(window);
                    earliest_opening = earliest_opening.min(opening);
                }
                // Only its holders know an ancestor's header, so a peer waits for its state certificate too.
                if let Goal::HeaderBlob(header) = goal
                    && entry.vote.is_ancestor
                {
                    let run = runs.range(header.sequence..).next();
                    let run = run.map_or(AncestorRun::default(), |(_, run)| *run);
                    summary.unreadable_fragments.insert(header.blob_id);
                    (summary.undecided_blobs).extend(run.is_undecided.then_some(header.blob_id));
                    let resolved_until = match run.is_active {
                        true => entry.first_voted_after,
                        false if entry.seen_at.elapsed() < resolution_timeout => {
                            entry.resolved_until
                        }
                        false => self.scanned_at,
                    };
                    summary.votes_resolved_until = summary.votes_resolved_until.min(resolved_until);
                    earliest_opening = earliest_opening.min(find_earliest_opening(resolved_until));
                }
                // An intent stays until its app's next write, whatever becomes of its blob.
                let is_closed =
                    entry.is_unreadable || (goal.is_intent() && entry.phase == Phase::Finished);
                summary.overdue_count += u64::from(entry.phase != Phase::Recent && !is_closed);
                (summary.unreadable_fragments).extend(entry.is_unreadable.then(|| goal.blob_id()));
            }
            // A catch-up copies a pending header, and no ancestor.
            let undecided = unexpired.filter(|(goal, entry)| {
                entry.is_undecided && (goal.is_blob() || entry.vote.is_ancestor)
            });
            (summary.undecided_blobs).extend(undecided.map(|(goal, _)| goal.blob_id()));
            if let Some(count) = self.find_excess_count(entries, wall_time) {
                (summary.excess_counts).insert(app_id, u32::try_from(count).unwrap_or(u32::MAX));
            }
        }
        summary.resolved_until = summary.votes_resolved_until.min(intents_resolved_until);
        summary.windows_resolved_until = earliest_opening;
    }

    fn summarize_locks(&self, summary: &mut Summary, wall_time: Timestamp) {
        let vote_window = self.network.parameters().vote_window;
        summary.locks_resolved_until = self.scanned_at;
        summary.unresolved_apps.clear();
        for (&app_id, entries) in &self.apps {
            let (mut voted_after, mut latest_timestamp) = (None, Timestamp(0));
            for (goal, entry) in entries {
                if matches!(goal, Goal::HeaderBlob(_)) && !entry.vote.is_ancestor {
                    // An adopted lock may stand for a vote of any time before it was seen.
                    let instant = entry.first_voted_after.filter(|_| entry.vote.is_own);
                    voted_after = Some(instant.min(voted_after.unwrap_or(instant)));
                    let seen_time = wall_time - entry.last_voted_at.elapsed();
                    latest_timestamp = latest_timestamp.max(entry.voted_at).max(seen_time);
                }
            }
            let Some(voted_after) = voted_after else {
                continue;
            };
            match voted_after.map(|instant| instant.elapsed()) {
                Some(age) if age <= MAX_UNLISTED_LOCK_AGE => {
                    summary.locks_resolved_until = summary.locks_resolved_until.min(voted_after);
                }
                age => summary.unresolved_apps.push(UnresolvedApp {
                    app_id,
                    resolved_until: age.map_or(Timestamp(0), |age| wall_time - (age + vote_window)),
                    latest_timestamp,
                }),
            }
        }
        (summary.unresolved_apps).sort_by_key(|app| app.resolved_until);
    }

    fn compute_resolution_timeout(&self) -> Duration {
        self.compute_closing_duration() + HOLDER_TIMEOUT
    }

    /// An older vote counts as overdue only while it is in the backlog.
    pub(super) fn compute_max_age(&self) -> Duration {
        2 * self.compute_resolution_timeout()
    }

    /// The overdue or the undecided votes among an app's `entries`, if they are too many. Both limits
    /// end with time: otherwise a liar could block an app by repeating uploads that failed long ago.
    fn find_excess_count(
        &self,
        entries: &BTreeMap<Goal, Entry>,
        wall_time: Timestamp,
    ) -> Option<usize> {
        let max_age = self.compute_max_age();
        let (mut overdue_count, mut undecided_count) = (0, 0_usize);
        let mut latest_undecided = Timestamp::default();
        for (goal, entry) in entries {
            // No further such vote can be added, and these would count until the clock reaches them.
            if is_ahead(self.network.parameters(), entry.vote.timestamp, wall_time) {
                continue;
            }
            if matches!(goal, Goal::Blob(_)) && (entry.is_undecided || entry.is_from_outage) {
                undecided_count += 1;
                latest_undecided = latest_undecided.max(entry.vote.timestamp);
            } else if goal.is_blob() && entry.vote.is_limited && entry.phase != Phase::Recent {
                overdue_count +=
                    usize::from(entry.is_backlog || wall_time < entry.vote.timestamp + max_age);
            }
        }
        let excess_count = undecided_count.saturating_sub(MAX_UNDECIDED_COUNT);
        let penalty = UNDECIDED_VOTE_PENALTY * u32::try_from(excess_count).unwrap_or(u32::MAX);
        let is_penalized = excess_count > 0 && wall_time < latest_undecided + max_age + penalty;
        (is_penalized.then_some(undecided_count))
            .or((overdue_count >= MAX_OVERDUE_COUNT).then_some(overdue_count))
    }
}

/// Consecutive ancestors. Only the highest has a state goal, and the others wait for it.
#[derive(Clone, Copy, Default)]
struct AncestorRun {
    /// Its completion has not been given up.
    is_active: bool,
    is_undecided: bool,
}

/// By highest sequence.
fn list_ancestor_runs(entries: &BTreeMap<Goal, Entry>) -> BTreeMap<u64, AncestorRun> {
    let mut runs = BTreeMap::<_, AncestorRun>::new();
    for (goal, entry) in entries.iter().filter(|(_, entry)| entry.vote.is_ancestor) {
        if let Goal::State(header) = goal {
            let run = runs.entry(header.sequence).or_default();
            run.is_active |= !entry.is_given_up;
            run.is_undecided |= entry.is_undecided;
        }
    }
    runs
}
