//! Polls soon after a start, whose only effect is to begin a vote's `HOLDER_TIMEOUT`.
//!
//! A vote's first task waits for this validator's history, the write lag, the vote window and its
//! rank, which together can take a minute. Those delays limit completions, and these polls start none.

use super::{Goal, Outcome, Schedule, Task};
use crate::log::Log;
use crate::tuning::{MAX_POLL_LENGTH, STARTUP_POLL_RETRY_DELAY};
use tokio::time::Instant;

impl Schedule {
    /// The tasks of one poll, for votes that have had no regular task. It changes no vote's phase.
    ///
    /// A peer that started together with this validator waits for the votes of one closing duration.
    /// A second one leaves time to find the validators whose claims are false.
    pub(in crate::completion) fn take_startup_tasks(&mut self, log: &Log) -> Vec<Task> {
        let (now, closing_duration) = (Instant::now(), self.compute_closing_duration());
        let awaited_until = self.started_at + closing_duration;
        if now >= awaited_until + closing_duration {
            return Vec::new();
        }
        let mut due = Vec::new();
        for (app_id, entries) in &self.apps {
            due.extend(entries.iter().filter_map(|(goal, entry)| {
                let due_at = entry.startup_poll_at.filter(|due_at| *due_at <= now)?;
                (goal.is_blob() && entry.seen_at <= awaited_until)
                    .then_some((due_at, *app_id, *goal))
            }));
        }
        due.sort_unstable();
        let create_task = |(_, app_id, goal): (_, _, Goal)| {
            let entry = self.apps.get_mut(&app_id)?.get_mut(&goal)?;
            entry.startup_poll_at = Some(now + STARTUP_POLL_RETRY_DELAY);
            let body = goal.find_body(log.lock_apps().get_state(app_id))?;
            Some(entry.create_task(goal, body, now))
        };
        (due.into_iter().take(MAX_POLL_LENGTH))
            .filter_map(create_task)
            .collect()
    }

    /// Neither settles nor gives up the vote. `outcome` is `None` if `k` trusted validators claim the blob.
    pub(in crate::completion) fn record_startup_outcome(
        &mut self,
        task: &Task,
        outcome: Option<Outcome>,
    ) {
        let entries = self.apps.get_mut(&task.body.subject().app_id());
        let entry = entries.and_then(|entries| entries.get_mut(&task.goal));
        // A regular task that has begun since takes precedence.
        let Some(entry) = entry.filter(|entry| entry.startup_poll_at.is_some()) else {
            return;
        };
        match outcome {
            // The holders have returned, so they get the whole timeout again.
            None => entry.inconclusive_since = None,
            Some(Outcome::Inconclusive) => {
                entry.inconclusive_since.get_or_insert_with(Instant::now);
            }
            Some(Outcome::Postponed) => {}
            // No later startup poll could cancel the timeout.
            Some(_) => (entry.startup_poll_at, entry.inconclusive_since) = (None, None),
        }
    }
}
