//! Follows every app whose head changes, and tells where a later stream must resume.

use super::feeds::wait_for_validator_time;
use super::resolution::Resolution;
use super::state_stream::{Batch, STATES_PER_READ, Start};
use super::{AppWatch, Checkpoint, Heads, StateEvent, Subscription};
use crate::Reader;
use certda_core::{AppId, Timestamp};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// The apps on which a follower works at once, beside those whose latest read failed. It is twice
/// the exceptions of a checkpoint, so that those apps cannot fill it.
const MAX_PENDING_APP_COUNT: usize = 256;
/// The interval doubles from the first to the second, so that a short connection makes progress too.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

impl Reader {
    /// The states of all apps that are dated at `start` or later, and their descendants, in batches,
    /// for ever. `start` is a [`Timestamp`], or the last [`StateEvent::Checkpoint`] of an earlier stream.
    ///
    /// Its cost depends on the apps that write, not on the idle ones.
    pub fn follow_all_states(
        &self,
        start: impl Into<Checkpoint>,
    ) -> BoxStream<'static, Vec<StateEvent>> {
        let (reader, start) = (self.clone(), start.into());
        let create_stream = async move {
            let now = wait_for_validator_time(&reader).await;
            let subscription = reader.get_subscription();
            subscription.select_all_apps(now.duration_since(start.get_earliest_time()));
            let follower = AllAppsFollower {
                heads: subscription.heads.subscribe(),
                reader,
                subscription,
                position: 0,
                next_sequences: Vec::new(),
                pending_apps: BTreeMap::new(),
                failed_ids: BTreeSet::new(),
                batches: FuturesUnordered::new(),
                resolution: None,
                listed_until: start.clone(),
                checkpoint: start.clone(),
                start,
                checkpoint_interval: MIN_CHECKPOINT_INTERVAL,
                next_checkpoint_at: Instant::now() + MIN_CHECKPOINT_INTERVAL,
            };
            stream::unfold(follower, |mut follower| async {
                Some((follower.receive_events().await, follower))
            })
        };
        create_stream.flatten_stream().boxed()
    }
}

struct PendingApp {
    /// The subscription's index of the app.
    index: usize,
    /// Every earlier state has been delivered.
    delivered_until: Timestamp,
    /// `delivered_until` becomes this time once the states below this sequence are delivered. A busy
    /// app may never be without a next state.
    target: (u64, Timestamp),
}

struct AllAppsFollower {
    reader: Reader,
    subscription: Arc<Subscription>,
    heads: watch::Receiver<Heads>,
    start: Checkpoint,
    /// In the subscription's change log.
    position: u64,
    /// By the subscription's index of the app. Zero until the app's first batch.
    next_sequences: Vec<u64>,
    /// Each app in `batches`.
    pending_apps: BTreeMap<AppId, PendingApp>,
    /// The pending apps whose latest read failed.
    failed_ids: BTreeSet<AppId>,
    batches: FuturesUnordered<BoxFuture<'static, Batch>>,
    /// The subscription's, when `position` was last at the end of the log.
    resolution: Option<Arc<Resolution>>,
    /// The checkpoint if no app were pending.
    listed_until: Checkpoint,
    checkpoint: Checkpoint,
    checkpoint_interval: Duration,
    next_checkpoint_at: Instant,
}

impl AllAppsFollower {
    async fn receive_events(&mut self) -> Vec<StateEvent> {
        loop {
            self.add_changed_apps();
            if Instant::now() >= self.next_checkpoint_at && self.advance_checkpoint() {
                return vec![StateEvent::Checkpoint(self.checkpoint.clone())];
            }
            tokio::select! {
                biased;
                Some(batch) = self.batches.next() => {
                    let mut events = self.finish_batch(batch);
                    while events.len() < STATES_PER_READ.into()
                        && let Some(Some(batch)) = self.batches.next().now_or_never()
                    {
                        events.extend(self.finish_batch(batch));
                    }
                    if !events.is_empty() {
                        return events;
                    }
                }
                _ = self.heads.changed() => {}
                () = sleep_until(self.next_checkpoint_at) => {}
            }
        }
    }

    /// Returns whether `checkpoint` has changed.
    fn advance_checkpoint(&mut self) -> bool {
        self.next_checkpoint_at = Instant::now() + self.checkpoint_interval;
        self.checkpoint_interval = MAX_CHECKPOINT_INTERVAL.min(2 * self.checkpoint_interval);
        let mut times = self.listed_until.exceptions.clone();
        times.extend((self.pending_apps.iter()).map(|(id, app)| (*id, app.delivered_until)));
        let next = Checkpoint::from_times(self.listed_until.since, self.checkpoint.since, times);
        std::mem::replace(&mut self.checkpoint, next) != self.checkpoint
    }

    fn add_changed_apps(&mut self) {
        let (heads, max_backdating) = (
            self.heads.borrow_and_update(),
            self.reader.get_max_backdating(),
        );
        for (position, app_id, timestamp) in heads.changes.list_after(self.position) {
            if self.pending_apps.len() - self.failed_ids.len() >= MAX_PENDING_APP_COUNT {
                return;
            }
            self.position = position;
            let (index, since) = (heads.indexes[&app_id], self.start.get_start_time(app_id));
            let start = match self.next_sequences.get(index) {
                _ if self.pending_apps.contains_key(&app_id) => continue,
                Some(&sequence @ 1..) => Start::Sequence(sequence),
                _ if timestamp < since - max_backdating => continue,
                _ => Start::Time(since),
            };
            let watch = AppWatch {
                reader: self.reader.clone(),
                subscription: self.subscription.clone(),
                app_id,
                app: heads.apps[&app_id].clone(),
            };
            let time = self.listed_until.get_start_time(app_id);
            let app = PendingApp {
                index,
                delivered_until: time,
                target: (0, time),
            };
            self.pending_apps.insert(app_id, app);
            self.batches.push(Batch::read(watch, start).boxed());
        }
        let resolution = heads.resolution.clone();
        drop(heads);
        if let Some(new) = resolution
            && !(self.resolution.as_ref()).is_some_and(|old| Arc::ptr_eq(old, &new))
        {
            self.listed_until = new.advance_checkpoint(&self.listed_until, max_backdating);
            self.resolution = Some(new);
        }
    }

    fn finish_batch(&mut self, batch: Batch) -> Vec<StateEvent> {
        let (app_id, end_sequence) = (batch.watch.app_id, batch.watch.app.get_end_sequence());
        match batch.next_sequence {
            Some(_) => self.failed_ids.remove(&app_id),
            None => self.failed_ids.insert(app_id),
        };
        if batch.next_sequence < Some(end_sequence) {
            if let Some(app) = self.pending_apps.get_mut(&app_id)
                && batch.next_sequence >= Some(app.target.0)
            {
                app.delivered_until = app.target.1;
                app.target = (end_sequence, self.listed_until.get_start_time(app_id));
            }
            (self.batches).push(Batch::read(batch.watch, batch.next_start).boxed());
        } else if let Some(PendingApp { index, .. }) = self.pending_apps.remove(&app_id)
            && let Start::Sequence(next_sequence) = batch.next_start
        {
            if index >= self.next_sequences.len() {
                self.next_sequences.resize(index + 1, 0);
            }
            self.next_sequences[index] = next_sequence;
        }
        batch.events
    }
}
