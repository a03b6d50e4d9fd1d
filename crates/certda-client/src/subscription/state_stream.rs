//! Turns the subscription's heads into consecutive states. A follower pulls, so it has no queue,
//! and a slow one delays nobody.

use super::app_watch::RETRY_INTERVAL;
use super::{AppWatch, Checkpoint};
use crate::Reader;
use crate::reader::StateRange;
use certda_core::{AppId, Certificate, Timestamp, Verified};
use futures::StreamExt;
use futures::stream::{self, BoxStream, FuturesUnordered};
use tokio::time::sleep;

/// Bounds the certificates that a follower holds for each app.
pub(super) const STATES_PER_READ: u16 = 32;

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
    /// Only from [`Reader::follow_all_states`]: a stream from here has every state that this one
    /// has not delivered yet. It also repeats some that it has.
    Checkpoint(Checkpoint),
}

/// Where a follower continues in one app.
#[derive(Clone, Copy)]
pub(super) enum Start {
    Sequence(u64),
    Time(Timestamp),
}

pub(super) struct Batch {
    pub watch: AppWatch,
    /// Where the next batch starts.
    pub next_start: Start,
    /// The sequence after the states that were examined. `None` if the read failed.
    pub next_sequence: Option<u64>,
    pub events: Vec<StateEvent>,
}

impl Batch {
    /// After a failure, it pauses and has no events.
    pub async fn read(watch: AppWatch, start: Start) -> Self {
        let (next_sequence, events) = match read_events(&watch, start).await {
            Ok((next_sequence, events)) => (Some(next_sequence), events),
            Err(error) => {
                tracing::debug!(app_id = %watch.app_id, "{error}; retrying");
                sleep(RETRY_INTERVAL).await;
                (None, Vec::new())
            }
        };
        // An app starts only at a state from its time on, which a resumed stream finds again.
        let next_start = next_sequence.filter(|_| !events.is_empty());
        Self {
            watch,
            next_start: next_start.map_or(start, Start::Sequence),
            next_sequence,
            events,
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

/// Retries until it succeeds. Also returns `watch` and the next sequence.
async fn wait_for_events(watch: AppWatch, from: u64) -> (AppWatch, u64, Vec<StateEvent>) {
    watch.wait_for_sequence(from).await;
    loop {
        let batch = Box::pin(Batch::read(watch.clone(), Start::Sequence(from))).await;
        if let Some(next_sequence) = batch.next_sequence {
            return (watch, next_sequence, batch.events);
        }
    }
}

impl Reader {
    /// The states of each app from its sequence on, in batches, for ever. It outlasts any outage.
    pub fn follow_states(
        &self,
        starts: impl IntoIterator<Item = (AppId, u64)>,
    ) -> BoxStream<'static, Vec<StateEvent>> {
        let mut batches = FuturesUnordered::from_iter(
            (starts.into_iter())
                .map(|(app_id, from)| wait_for_events(self.watch_app(app_id), from)),
        );
        stream::poll_fn(move |context| {
            let batch = std::task::ready!(batches.poll_next_unpin(context));
            std::task::Poll::Ready(batch.map(|(watch, next_sequence, events)| {
                batches.push(wait_for_events(watch, next_sequence));
                events
            }))
        })
        .boxed()
    }
}
