//! Decides when the log is written and synced.
//!
//! A commit costs about as much CPU as a vote, whatever it holds. So while several requests share
//! each commit, commits start an interval apart. A request that has the log to itself never waits.

use crate::validator::to_refusal;
use certda_core::Refusal;
use certda_net::{JobClass, SharedEnvironment};
use certda_store::{LogPosition, Store};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

type CommitResult = Result<LogPosition, Refusal>;

pub(crate) struct GroupCommit {
    store: Arc<Store>,
    environment: SharedEnvironment,
    interval: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    synced: LogPosition,
    waiters: Vec<(LogPosition, oneshot::Sender<Result<(), Refusal>>)>,
    /// Whether a task is in [`GroupCommit::commit_until_idle`].
    is_running: bool,
    pending_commit_start: Option<Instant>,
}

impl GroupCommit {
    pub fn new(store: Arc<Store>, environment: SharedEnvironment, interval: Duration) -> Self {
        Self {
            store,
            environment,
            interval,
            state: Mutex::default(),
        }
    }

    /// Completes when `position` is durable. If the log is idle, the commit starts now.
    pub fn sync(
        self: &Arc<Self>,
        position: LogPosition,
    ) -> impl Future<Output = Result<(), Refusal>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if position <= state.synced {
            let _ = sender.send(Ok(()));
        } else {
            state.waiters.push((position, sender));
            if !std::mem::replace(&mut state.is_running, true) {
                drop(state);
                let commit = self.start_commit();
                self.environment
                    .spawn(self.clone().commit_until_idle(commit));
            }
        }
        async { receiver.await.unwrap_or(Err(Refusal::ShuttingDown)) }
    }

    pub fn get_pending_commit_start(&self) -> Option<Instant> {
        self.state.lock().pending_commit_start
    }

    fn start_commit(&self) -> impl Future<Output = CommitResult> + use<> {
        self.state.lock().pending_commit_start = Some(Instant::now());
        let store = self.store.clone();
        self.environment
            .run_job(JobClass::Commit, move || store.commit().map_err(to_refusal))
    }

    async fn commit_until_idle(self: Arc<Self>, first_commit: impl Future<Output = CommitResult>) {
        let mut next_start = Instant::now() + self.interval;
        let mut result = first_commit.await;
        loop {
            let is_shared = self.release_waiters(result) > 1;
            if is_shared && Instant::now() < next_start {
                self.environment.defer_polling(next_start);
                sleep_until(next_start).await;
            }
            {
                let mut state = self.state.lock();
                state.is_running = !state.waiters.is_empty();
                if !state.is_running {
                    return;
                }
            }
            next_start = Instant::now() + self.interval;
            if is_shared {
                self.environment.defer_polling(next_start);
            }
            result = self.start_commit().await;
        }
    }

    /// Returns the number of waiters, those that need a later commit included.
    fn release_waiters(&self, result: CommitResult) -> usize {
        let mut state = self.state.lock();
        state.pending_commit_start = None;
        if let Ok(position) = result {
            state.synced = state.synced.max(position);
        }
        let (synced, waiter_count) = (state.synced, state.waiters.len());
        let is_finished = |(position, _): &mut (_, _)| result.is_err() || *position <= synced;
        for (_, sender) in state.waiters.extract_if(.., is_finished) {
            // The receiver is gone if its request was cancelled.
            let _ = sender.send(result.clone().map(drop));
        }
        waiter_count
    }
}
