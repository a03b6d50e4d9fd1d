//! The certificates that apps have submitted, until a batch has verified them.
//!
//! A certificate costs less in a longer batch, and no healthy write waits for one. So a batch starts
//! late, unless a reader, a subscriber or a lagging proposal needs it.

use crate::admission::AppAccount;
use crate::tuning::{BATCH_DELAY, MAX_BATCH_LENGTH, MAX_QUEUED_CERTIFICATE_COUNT};
use certda_core::{AppId, BatchItem, LOCK_WINDOW, Refusal};
use parking_lot::Mutex;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

pub(crate) struct Submission {
    pub account: Arc<AppAccount>,
    pub item: BatchItem,
    /// Set if the app waits for the result.
    pub reply: Option<oneshot::Sender<Result<(), Refusal>>>,
}

/// Everything that was queued at one time.
pub(crate) struct Round {
    number: u64,
    pub batches: Vec<Vec<Submission>>,
    /// Whether a request waits for the round.
    pub is_urgent: bool,
}

#[derive(Default)]
pub(crate) struct SubmissionQueue {
    state: Mutex<State>,
    has_submission: Notify,
    has_urgent_request: Notify,
    has_finished_round: Notify,
}

#[derive(Default)]
struct State {
    queued: BTreeMap<AppId, Vec<Submission>>,
    /// The round with each app's latest unverified state certificate.
    state_rounds: BTreeMap<AppId, u64>,
    next_round: u64,
    running_rounds: BTreeSet<u64>,
    is_urgent: bool,
    queued_count: usize,
    /// The number of subscribers that wait for each app's states. `None` stands for every app.
    watcher_counts: BTreeMap<Option<AppId>, usize>,
}

/// While it exists, a submitted state of its apps starts a round.
pub(crate) struct StateInterest<'queue> {
    queue: &'queue SubmissionQueue,
    keys: Vec<Option<AppId>>,
}

impl Drop for StateInterest<'_> {
    fn drop(&mut self) {
        let counts = &mut self.queue.state.lock().watcher_counts;
        for key in &self.keys {
            if let Entry::Occupied(mut count) = counts.entry(*key) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

impl SubmissionQueue {
    pub fn push_submission(&self, submission: Submission) -> Result<(), Refusal> {
        let (mut state, app_id) = (self.state.lock(), submission.account.app_id);
        let (is_first, round) = (state.queued.is_empty(), state.next_round);
        let share = MAX_QUEUED_CERTIFICATE_COUNT / (state.queued.len() + 1);
        let queued_count = state.queued.get(&app_id).map_or(0, Vec::len);
        if queued_count > share {
            return Err(Refusal::Overloaded);
        }
        if submission.item.certificate.subject.state_header().is_some() {
            state.state_rounds.insert(app_id, round);
            let counts = &state.watcher_counts;
            if counts.contains_key(&None) || counts.contains_key(&Some(app_id)) {
                self.request_round(&mut state);
            }
        }
        state.queued_count += 1;
        // A fast app must not reach the end of its window, and full batches gain nothing by waiting.
        if submission.reply.is_some()
            || queued_count as u64 >= LOCK_WINDOW / 4
            || state.queued_count >= 4 * MAX_BATCH_LENGTH
        {
            self.request_round(&mut state);
        }
        state.queued.entry(app_id).or_default().push(submission);
        if is_first {
            self.has_submission.notify_one();
        }
        Ok(())
    }

    fn request_round(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_urgent, true) {
            self.has_urgent_request.notify_waiters();
        }
    }

    /// Starts the round with the app's submitted state certificates, if any, and returns its number.
    pub fn expedite_states(&self, app_id: AppId) -> Option<u64> {
        let mut state = self.state.lock();
        let round = *state.state_rounds.get(&app_id)?;
        if round == state.next_round {
            self.request_round(&mut state);
        }
        Some(round)
    }

    /// Expedites the present and future states of `app_ids`, or of every app if it is empty.
    pub fn watch_states(&self, app_ids: &[AppId]) -> StateInterest<'_> {
        let mut keys = Vec::from_iter(app_ids.iter().copied().map(Some));
        keys.extend(app_ids.is_empty().then_some(None));
        let mut state = self.state.lock();
        for key in &keys {
            *state.watcher_counts.entry(*key).or_default() += 1;
        }
        let is_queued = |key: &Option<AppId>| match key {
            Some(app_id) => state.queued.contains_key(app_id),
            None => !state.queued.is_empty(),
        };
        if keys.iter().any(is_queued) {
            self.request_round(&mut state);
        }
        StateInterest { queue: self, keys }
    }

    /// Returns once the state certificates that the app has submitted so far are appended or refused.
    pub async fn wait_for_states(&self, app_id: AppId) {
        let Some(round) = self.expedite_states(app_id) else {
            return;
        };
        loop {
            let has_finished_round = self.has_finished_round.notified();
            let is_finished = {
                let state = self.state.lock();
                round < state.next_round && !state.running_rounds.contains(&round)
            };
            if is_finished {
                return;
            }
            has_finished_round.await;
        }
    }

    /// Returns when the next round is due. All validators receive the same certificates, so without
    /// `jitter` they would all be busy with a batch at the same time.
    pub async fn wait_for_deadline(&self, jitter: Duration) {
        while self.state.lock().queued.is_empty() {
            self.has_submission.notified().await;
        }
        let has_urgent_request = self.has_urgent_request.notified();
        if !self.state.lock().is_urgent {
            let _ = timeout(BATCH_DELAY - jitter, has_urgent_request).await;
        }
    }

    /// An app that has sent an invalid
    /// certificate gets a batch of its own, so that it never makes others' batches bisect again.
    pub fn take_round(&self) -> Round {
        let mut state = self.state.lock();
        let (number, queued) = (state.next_round, std::mem::take(&mut state.queued));
        (state.next_round, state.queued_count) = (number + 1, 0);
        state.running_rounds.insert(number);
        let is_urgent = std::mem::take(&mut state.is_urgent);
        drop(state);
        let (mut batches, mut shared) = (Vec::new(), Vec::new());
        for submissions in queued.into_values() {
            if (submissions.first())
                .is_some_and(|first| first.account.has_sent_invalid_certificate())
            {
                batches.push(submissions);
                continue;
            }
            shared.extend(submissions);
            if shared.len() >= MAX_BATCH_LENGTH {
                batches.push(std::mem::take(&mut shared));
            }
        }
        batches.extend((!shared.is_empty()).then_some(shared));
        Round {
            number,
            batches,
            is_urgent,
        }
    }

    pub fn finish_round(&self, round: &Round) {
        let mut state = self.state.lock();
        (state.state_rounds).retain(|_, number| *number != round.number);
        state.running_rounds.remove(&round.number);
        self.has_finished_round.notify_waiters();
    }
}
