//! Turns the subscription's heads into consecutive states. A follower pulls, so it has no queue,
//! and a slow one delays nobody.

use super::app_watch::RETRY_INTERVAL;
use super::feeds::wait_for_validator_time;
use super::{AppWatch, Heads, Subscription};
use crate::Reader;
use crate::reader::StateRange;
use certda_core::{AppId, Certificate, Timestamp, Verified};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};

/// With `MAX_READ_COUNT`, bounds the certificates that one follower holds.
pub(super) const STATES_PER_READ: u16 = 32;
const MAX_READ_COUNT: usize = 8;
/// The apps on which a follower of all apps works at once.
const MAX_PENDING_APP_COUNT: usize = 64;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

/// One element of a stream of states. Those of one app have consecutive sequences.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateEvent {
    /// The app's next state.
    State(Verified<Certificate>),
    /// The app's next states are past their retention.
    Expired {
        /// The app of those states.
        app_id: AppId,
        /// The first expired sequence.
        first_sequence: u64,
        /// The last expired sequence.
        last_sequence: u64,
    },
    /// Only from [`Reader::follow_all_states`]: a stream with this `since` has every state that
    /// this one has not delivered yet. It also repeats some that it has.
    Checkpoint(Timestamp),
}

/// Where a follower continues in one app.
#[derive(Clone, Copy)]
enum Start {
    Sequence(u64),
    Time(Timestamp),
}

struct Batch {
    watch: AppWatch,
    start: Start,
    next_sequence: u64,
    events: Vec<StateEvent>,
    /// Held until the follower takes the batch.
    _permit: Option<OwnedSemaphorePermit>,
}

impl Batch {
    /// Retries until it succeeds.
    async fn read(watch: AppWatch, start: Start, permits: Arc<Semaphore>) -> Self {
        loop {
            let permit = permits.clone().acquire_owned().await.ok();
            match read_events(&watch, start).await {
                Ok((next_sequence, events)) => {
                    return Self {
                        watch,
                        start,
                        next_sequence,
                        events,
                        _permit: permit,
                    };
                }
                Err(error) => tracing::debug!(app_id = %watch.app_id, "{error}; retrying"),
            }
            drop(permit);
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Also returns the next sequence. The events are empty if `start` is after the known head.
async fn read_events(
    watch: &AppWatch,
    start: Start,
) -> Result<(u64, Vec<StateEvent>), crate::ReadError> {
    let end_sequence = watch.app.get_end_sequence();
    let from = match start {
        Start::Sequence(sequence) => sequence,
        Start::Time(since) => watch.find_first_sequence(since, end_sequence).await?,
    };
    if from >= end_sequence {
        return Ok((from, Vec::new()));
    }
    let next_sequence = match watch.read_states(from, STATES_PER_READ).await? {
        // Validators and this subscription keep states past their expiry, and a head for ever.
        StateRange::Certified(mut states) => {
            let is_unexpired = |state: &&Verified<_>| watch.reader.is_known_unexpired(state);
            let next_sequence = match states.first().filter(is_unexpired) {
                Some(_) => from,
                None => watch.skip_expired_states(from..end_sequence).await?,
            };
            if next_sequence == from {
                // The first state may have a later certificate than this one.
                states.truncate(1 + states[1..].iter().take_while(is_unexpired).count());
                let next_sequence = from.saturating_add(states.len() as u64);
                let events = states.into_iter().map(StateEvent::State).collect();
                return Ok((next_sequence, events));
            }
            next_sequence
        }
        StateRange::Expired { last_sequence, .. } => {
            let first_stored = last_sequence.saturating_add(1);
            let skip = watch.skip_expired_states(first_stored..end_sequence);
            skip.await.unwrap_or(first_stored)
        }
    };
    let event = StateEvent::Expired {
        app_id: watch.app_id,
        first_sequence: from,
        last_sequence: next_sequence - 1,
    };
    Ok((next_sequence, vec![event]))
}

impl Reader {
    /// The states of each app from its sequence on, in batches, for ever. It outlasts any outage.
    pub fn follow_states(
        &self,
        starts: impl IntoIterator<Item = (AppId, u64)>,
    ) -> BoxStream<'static, Vec<StateEvent>> {
        let permits = Arc::new(Semaphore::new(MAX_READ_COUNT));
        let follow_app = move |watch: AppWatch, from| {
            let permits = permits.clone();
            async move {
                watch.wait_for_sequence(from).await;
                Box::pin(Batch::read(watch, Start::Sequence(from), permits)).await
            }
        };
        let mut batches = FuturesUnordered::from_iter(
            (starts.into_iter()).map(|(app_id, from)| follow_app(self.watch_app(app_id), from)),
        );
        stream::poll_fn(move |context| {
            let batch = std::task::ready!(batches.poll_next_unpin(context));
            std::task::Poll::Ready(batch.map(|batch: Batch| {
                batches.push(follow_app(batch.watch, batch.next_sequence));
                batch.events
            }))
        })
        .boxed()
    }

    /// The states of all apps that are dated `since` or later, and their descendants, in batches,
    /// for ever. Its cost depends on the apps that write, not on the idle ones.
    pub fn follow_all_states(&self, since: Timestamp) -> BoxStream<'static, Vec<StateEvent>> {
        let reader = self.clone();
        let start = async move {
            let age = wait_for_validator_time(&reader).await.duration_since(since);
            let subscription = reader.get_subscription();
            subscription.select_all_apps(age);
            let follower = AllAppsFollower {
                heads: subscription.heads.subscribe(),
                reader,
                subscription,
                since,
                position: 0,
                next_sequences: Vec::new(),
                pending_apps: BTreeMap::new(),
                batches: FuturesUnordered::new(),
                permits: Arc::new(Semaphore::new(MAX_READ_COUNT)),
                listed_until: since,
                checkpoint: since,
                next_checkpoint_at: Instant::now() + CHECKPOINT_INTERVAL,
            };
            stream::unfold(follower, |mut follower| async {
                Some((follower.receive_events().await, follower))
            })
        };
        start.flatten_stream().boxed()
    }
}

struct AllAppsFollower {
    reader: Reader,
    subscription: Arc<Subscription>,
    heads: watch::Receiver<Heads>,
    since: Timestamp,
    /// In the subscription's change log.
    position: u64,
    /// By the subscription's index of the app. Zero until the app's first batch.
    next_sequences: Vec<u64>,
    /// Each app in `batches`, with its index and the value of `listed_until` when it was added.
    pending_apps: BTreeMap<AppId, (usize, Timestamp)>,
    batches: FuturesUnordered<BoxFuture<'static, Batch>>,
    permits: Arc<Semaphore>,
    /// The subscription's `resolved_until` when `position` was last at the end of the log.
    listed_until: Timestamp,
    checkpoint: Timestamp,
    next_checkpoint_at: Instant,
}

impl AllAppsFollower {
    async fn receive_events(&mut self) -> Vec<StateEvent> {
        loop {
            self.add_changed_apps();
            if Instant::now() >= self.next_checkpoint_at {
                self.next_checkpoint_at = Instant::now() + CHECKPOINT_INTERVAL;
                let times = self.pending_apps.values().map(|(_, time)| *time);
                let time = times.min().unwrap_or(self.listed_until);
                if time > self.checkpoint {
                    self.checkpoint = time;
                    return vec![StateEvent::Checkpoint(time)];
                }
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

    fn add_changed_apps(&mut self) {
        let heads = self.heads.borrow_and_update();
        for (position, app_id, timestamp) in heads.changes.list_after(self.position) {
            if self.pending_apps.len() >= MAX_PENDING_APP_COUNT {
                return;
            }
            self.position = position;
            let index = heads.indexes[&app_id];
            let start = match self.next_sequences.get(index) {
                _ if self.pending_apps.contains_key(&app_id) => continue,
                Some(&sequence @ 1..) => Start::Sequence(sequence),
                _ if timestamp < self.since - self.reader.get_max_backdating() => continue,
                _ => Start::Time(self.since),
            };
            let watch = AppWatch {
                reader: self.reader.clone(),
                subscription: self.subscription.clone(),
                app_id,
                app: heads.apps[&app_id].clone(),
            };
            self.pending_apps.insert(app_id, (index, self.listed_until));
            (self.batches).push(Batch::read(watch, start, self.permits.clone()).boxed());
        }
        self.listed_until =
            (heads.resolved_until).map_or(self.listed_until, |until| until.max(self.listed_until));
    }

    fn finish_batch(&mut self, batch: Batch) -> Vec<StateEvent> {
        let next_sequence = batch.next_sequence;
        // An app starts only at a state from `since` on, which a resumed stream finds again.
        let start = match batch.events.is_empty() {
            true => batch.start,
            false => Start::Sequence(next_sequence),
        };
        if next_sequence < batch.watch.app.get_end_sequence() {
            let read = Batch::read(batch.watch, start, self.permits.clone());
            self.batches.push(read.boxed());
        } else if let Some((index, _)) = self.pending_apps.remove(&batch.watch.app_id)
            && matches!(start, Start::Sequence(_))
        {
            if index >= self.next_sequences.len() {
                self.next_sequences.resize(index + 1, 0);
            }
            self.next_sequences[index] = next_sequence;
        }
        batch.events
    }
}
