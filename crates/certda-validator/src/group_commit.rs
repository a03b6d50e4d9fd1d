//! One task commits the log, a batch at a time, and then releases what waits for that batch.

use crate::answers::{Answer, UnsignedVote};
use crate::batch_interval::BatchInterval;
use crate::validator::{Validator, to_refusal};
use certda_core::{Refusal, SIGNING_BATCH_LENGTH};
use certda_net::JobClass;
use certda_store::LogPosition;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub(crate) struct GroupCommit {
    state: Mutex<State>,
    has_batch: Notify,
}

#[derive(Default)]
struct State {
    synced: LogPosition,
    next_batch: Batch,
    pending_commit_start: Option<Instant>,
}

#[derive(Default)]
struct Batch {
    /// The highest position that a member waits for. `None` if the batch is empty.
    end: Option<LogPosition>,
    answers: Vec<Answer>,
    /// Fewer than `SIGNING_BATCH_LENGTH`.
    unsigned_votes: Vec<UnsignedVote>,
    tasks: Vec<oneshot::Sender<Result<(), Refusal>>>,
}

impl GroupCommit {
    /// Completes when `position` is durable. The commit is scheduled before this returns.
    pub fn sync(&self, position: LogPosition) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let (sender, receiver) = oneshot::channel();
        if position <= self.state.lock().synced {
            let _ = sender.send(Ok(()));
        } else {
            self.extend_batch(position, |batch| batch.tasks.push(sender));
        }
        async { receiver.await.unwrap_or(Err(Refusal::ShuttingDown)) }
    }

    /// `answers` are released once `position` is durable.
    pub fn push_answers(&self, position: LogPosition, answers: impl IntoIterator<Item = Answer>) {
        self.extend_batch(position, |batch| batch.answers.extend(answers));
    }

    /// If `vote` fills the signing lanes, returns their votes, for the caller to sign and push. So a
    /// busy validator signs on all its worker threads.
    pub fn push_vote(
        &self,
        position: LogPosition,
        vote: UnsignedVote,
    ) -> Option<Vec<UnsignedVote>> {
        self.extend_batch(position, |batch| {
            batch.unsigned_votes.push(vote);
            let is_full = batch.unsigned_votes.len() == SIGNING_BATCH_LENGTH;
            is_full.then(|| std::mem::take(&mut batch.unsigned_votes))
        })
    }

    pub fn get_synced_position(&self) -> LogPosition {
        self.state.lock().synced
    }

    pub fn get_pending_commit_start(&self) -> Option<Instant> {
        self.state.lock().pending_commit_start
    }

    fn extend_batch<T>(&self, position: LogPosition, extend: impl FnOnce(&mut Batch) -> T) -> T {
        let mut state = self.state.lock();
        let batch = &mut state.next_batch;
        let was_empty = batch.end.is_none();
        batch.end = batch.end.max(Some(position));
        let output = extend(batch);
        drop(state);
        if was_empty {
            self.has_batch.notify_one();
        }
        output
    }

    /// Returns the batch, and whether it needs a commit.
    fn start_batch(&self, now: Instant) -> (Batch, bool) {
        let mut state = self.state.lock();
        let batch = std::mem::take(&mut state.next_batch);
        let needs_commit = batch.end > Some(state.synced);
        state.pending_commit_start = needs_commit.then_some(now);
        (batch, needs_commit)
    }

    fn finish_commit(&self, result: Result<LogPosition, Refusal>) -> Result<(), Refusal> {
        let mut state = self.state.lock();
        state.pending_commit_start = None;
        state.synced = state.synced.max(result?);
        Ok(())
    }
}

impl Validator {
    /// Never returns.
    pub(crate) async fn run_group_commits(self: Arc<Self>) {
        let group_commit = &self.log.group_commit;
        let mut batch_interval = BatchInterval::new(Instant::now());
        let mut due_at = Instant::now();
        loop {
            group_commit.has_batch.notified().await;
            let started_at = Instant::now();
            let read_cpu_times = || self.environment.read_cpu_times();
            let interval = batch_interval.update_interval(started_at, read_cpu_times);
            let next_due_at = started_at + interval;
            if !interval.is_zero() {
                self.environment.defer_polling(next_due_at);
            }
            self.commit_batch(started_at, due_at, &mut batch_interval)
                .await;
            if Instant::now() < next_due_at {
                due_at = next_due_at;
                self.environment.defer_polling(due_at);
                sleep_until(due_at).await;
                // The requests that have arrived meanwhile are read in this wake-up, and join the batch.
                yield_now().await;
            }
        }
    }

    /// A commit covers all that was appended before it starts, and so every member of the batch (S2).
    async fn commit_batch(&self, now: Instant, due_at: Instant, interval: &mut BatchInterval) {
        let (mut batch, needs_commit) = self.log.group_commit.start_batch(now);
        let (store, histogram) = (self.store.clone(), self.metrics.commit_seconds.clone());
        let commit_store = move || {
            let started_at = Instant::now();
            let result = store.commit().map_err(to_refusal);
            histogram.observe(started_at.elapsed().as_secs_f64());
            result
        };
        let commit = needs_commit.then(|| self.environment.run_job(JobClass::Commit, commit_store));
        batch
            .answers
            .extend(self.sign_answers(batch.unsigned_votes));
        let result = match commit {
            Some(commit) => self.log.group_commit.finish_commit(commit.await),
            None => Ok(()),
        };
        for sender in batch.tasks {
            // The receiver is gone if its task was cancelled, or never waited.
            let _ = sender.send(result.clone());
        }
        (batch.answers.iter().filter_map(Answer::get_app_id))
            .for_each(|app_id| interval.record_answer(app_id));
        self.release_answers(batch.answers, result, due_at);
    }
}
