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
    waiters: Vec<Waiter>,
    /// Whether a task is in [`GroupCommit::commit_until_idle`].
    is_running: bool,
    pending_commit_start: Option<Instant>,
}

struct Waiter {
    position: LogPosition,
    /// Dropped when the next commit starts.
    start_sender: Option<oneshot::Sender<()>>,
    result_sender: oneshot::Sender<Result<(), Refusal>>,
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

    /// The first future completes when the commit of `position` has started, and the second when
    /// `position` is durable. If the log is idle, the commit starts now.
    pub fn sync(
        self: &Arc<Self>,
        position: LogPosition,
    ) -> (
        impl Future + use<>,
        impl Future<Output = Result<(), Refusal>> + use<>,
    ) {
        let (start_sender, has_started) = oneshot::channel();
        let (result_sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if position <= state.synced {
            let _ = result_sender.send(Ok(()));
        } else {
            state.waiters.push(Waiter {
                position,
                start_sender: Some(start_sender),
                result_sender,
            });
            if !std::mem::replace(&mut state.is_running, true) {
                drop(state);
                let commit = self.start_commit();
                self.environment
                    .spawn(self.clone().commit_until_idle(commit));
            }
        }
        let is_synced = async { receiver.await.unwrap_or(Err(Refusal::ShuttingDown)) };
        (has_started, is_synced)
    }

    pub fn get_pending_commit_start(&self) -> Option<Instant> {
        self.state.lock().pending_commit_start
    }

    fn start_commit(&self) -> impl Future<Output = CommitResult> + use<> {
        let mut state = self.state.lock();
        state.pending_commit_start = Some(Instant::now());
        for waiter in &mut state.waiters {
            waiter.start_sender = None;
        }
        drop(state);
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
        let is_finished = |waiter: &mut Waiter| result.is_err() || waiter.position <= synced;
        for waiter in state.waiters.extract_if(.., is_finished) {
            // The receiver is gone if its request was cancelled.
            let _ = waiter.result_sender.send(result.clone().map(drop));
        }
        waiter_count
    }
}
