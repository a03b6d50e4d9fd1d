//! The certificates that apps have submitted one-way, until a batch has verified them.

use crate::admission::AppAccount;
use certda_core::{AppId, BlsSignature, Certificate, Refusal};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Further submissions are dropped; anti-entropy fetches them later.
const MAX_QUEUED_COUNT: usize = 16_384;
/// A batch starts early by at most the reciprocal of this of its wait.
const JITTER_DIVISOR: u32 = 5;

pub(crate) type Submission = (Arc<AppAccount>, Certificate);

#[derive(Default)]
pub(crate) struct SubmissionQueue {
    state: Mutex<State>,
    has_earlier_deadline: Notify,
    has_finished_batch: Notify,
}

#[derive(Default)]
struct State {
    queued: BTreeMap<AppId, Vec<Submission>>,
    /// Those that a batch has taken and not finished.
    running: BTreeSet<(AppId, BlsSignature)>,
    /// When the next batch starts.
    deadline: Option<Instant>,
}

fn get_key(certificate: &Certificate) -> (AppId, BlsSignature) {
    (certificate.subject.app_id(), certificate.signature)
}

impl SubmissionQueue {
    pub fn push_certificate(
        &self,
        account: &Arc<AppAccount>,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let deadline = account.compute_batch_deadline();
        let mut state = self.state.lock();
        let share = MAX_QUEUED_COUNT / (state.queued.len() + 1);
        let submissions = state.queued.entry(account.app_id).or_default();
        if submissions.len() > share {
            return Err(Refusal::Overloaded);
        }
        submissions.push((account.clone(), certificate));
        drop(state);
        self.limit_deadline(deadline);
        Ok(())
    }

    /// Takes `certificate` as a batch of its own, which is empty unless it was queued.
    pub fn take_certificate(&self, certificate: &Certificate) -> Vec<Submission> {
        let (mut state, key) = (self.state.lock(), get_key(certificate));
        let batch: Vec<_> = (state.queued.get_mut(&key.0).into_iter())
            .flat_map(|submissions| submissions.extract_if(.., |(_, queued)| queued == certificate))
            .collect();
        if !batch.is_empty() {
            state.running.insert(key);
        }
        batch
    }

    /// Takes the submissions of whole apps, up to `max_count`, that may share a batch. An app that
    /// has sent an invalid certificate may not, so that it never makes others' batches bisect again.
    pub fn take_shared_batch(&self, max_count: usize) -> Vec<Submission> {
        let mut remaining_count = max_count;
        let batches = self.take_batches(|submissions| {
            let is_taken = submissions.len() <= remaining_count
                && !(submissions.iter()).any(|(account, _)| account.has_sent_invalid_certificate());
            remaining_count -= if is_taken { submissions.len() } else { 0 };
            is_taken
        });
        batches.concat()
    }

    /// Takes everything: the shared batches, then one batch for each remaining app.
    pub fn take_all_batches(&self, max_count: usize) -> Vec<Vec<Submission>> {
        self.state.lock().deadline = None;
        let mut batches: Vec<_> = std::iter::repeat_with(|| self.take_shared_batch(max_count))
            .take_while(|batch| !batch.is_empty())
            .collect();
        batches.extend(self.take_batches(|_| true));
        batches
    }

    fn take_batches(
        &self,
        mut is_taken: impl FnMut(&[Submission]) -> bool,
    ) -> Vec<Vec<Submission>> {
        let State {
            queued, running, ..
        } = &mut *self.state.lock();
        let taken = queued.extract_if(.., |_, submissions| is_taken(submissions));
        let batches: Vec<_> = taken.map(|(_, submissions)| submissions).collect();
        running.extend((batches.iter().flatten()).map(|(_, certificate)| get_key(certificate)));
        batches
    }

    /// Called once the valid certificates of a taken `batch` are appended.
    pub fn finish_batch(&self, batch: &[Submission]) {
        let running = &mut self.state.lock().running;
        for (_, certificate) in batch {
            running.remove(&get_key(certificate));
        }
        self.has_finished_batch.notify_waiters();
    }

    /// Returns once no batch holds `certificate`, and it is not queued for one.
    pub async fn wait_for_certificate(&self, certificate: &Certificate) {
        let key = get_key(certificate);
        loop {
            let has_finished_batch = self.has_finished_batch.notified();
            let (is_queued, is_running) = {
                let state = self.state.lock();
                let mut queued = state.queued.get(&key.0).into_iter().flatten();
                let is_queued = queued.any(|(_, queued)| queued == certificate);
                (is_queued, state.running.contains(&key))
            };
            if is_queued {
                self.limit_deadline(Instant::now());
            } else if !is_running {
                return;
            }
            has_finished_batch.await;
        }
    }

    fn limit_deadline(&self, deadline: Instant) {
        let current = &mut self.state.lock().deadline;
        if current.is_none_or(|current| deadline < current) {
            *current = Some(deadline);
            self.has_earlier_deadline.notify_one();
        }
    }

    /// Returns when the next batch is due. All validators receive the same certificates, so without
    /// `jitter` they would all be busy with a batch at the same time.
    pub async fn wait_for_deadline(&self, jitter: u8) {
        loop {
            let deadline = self.state.lock().deadline;
            let has_earlier_deadline = self.has_earlier_deadline.notified();
            let Some(deadline) = deadline else {
                has_earlier_deadline.await;
                continue;
            };
            let wait = deadline.saturating_duration_since(Instant::now());
            let start_at = deadline - wait / JITTER_DIVISOR * jitter.into() / u8::MAX.into();
            if timeout_at(start_at, has_earlier_deadline).await.is_err() {
                return;
            }
        }
    }
}
