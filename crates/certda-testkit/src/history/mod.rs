//! The record of what clients sent and received, which [`crate::checker`] judges.

mod calls;
mod event;
mod votes;

pub use event::*;
pub use votes::record_votes;

use certda_core::{StateHeader, Timestamp};
use certda_net::SharedEnvironment;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::Arc;

/// Cheap to clone. All times come from one clock, whatever the clocks of the clients say.
#[derive(Clone)]
pub struct History {
    clock: SharedEnvironment,
    sink: Arc<Mutex<Sink>>,
}

enum Sink {
    Memory {
        events: Vec<Event>,
        /// Merged here, because there are `n` times more votes than calls.
        votes: BTreeMap<(StateHeader, Timestamp), VoteTally>,
        /// Only the first event of each is kept.
        intents: BTreeSet<(StateHeader, Option<u16>)>,
    },
    Stream(Box<dyn Write + Send>),
}

impl History {
    pub fn new(clock: SharedEnvironment) -> Self {
        let (events, votes, intents) = Default::default();
        let sink = Arc::new(Mutex::new(Sink::Memory {
            events,
            votes,
            intents,
        }));
        Self { clock, sink }
    }

    /// Keeps nothing, and writes each event as a line at once: for a process that will be killed.
    pub fn with_stream(clock: SharedEnvironment, stream: impl Write + Send + 'static) -> Self {
        let sink = Arc::new(Mutex::new(Sink::Stream(Box::new(stream))));
        Self { clock, sink }
    }

    pub fn now(&self) -> Timestamp {
        self.clock.now()
    }

    /// Records an operation that began at `start_ms` and has just ended.
    pub fn record_operation(&self, start_ms: Timestamp, operation: Operation) {
        self.record_event(Event {
            start_ms,
            end_ms: self.now(),
            operation,
        });
    }

    pub fn record_event(&self, event: Event) {
        match (&mut *self.sink.lock(), event) {
            (Sink::Stream(stream), event) => {
                if let Err(error) = write_json_lines(stream, &[event]) {
                    tracing::warn!(%error, "cannot write a history event");
                }
            }
            (
                Sink::Memory { votes, .. },
                Event {
                    operation: Operation::Votes(tally),
                    ..
                },
            ) => {
                (votes.entry((tally.header.0, tally.timestamp)))
                    .and_modify(|merged| merged.voters.extend(&tally.voters))
                    .or_insert(tally);
            }
            (
                Sink::Memory {
                    events, intents, ..
                },
                event,
            ) => {
                let is_new = match &event.operation {
                    Operation::Intent {
                        header,
                        fast_quorum,
                    } => intents.insert((header.0, *fast_quorum)),
                    _ => true,
                };
                events.extend(is_new.then_some(event));
            }
        }
    }

    /// The events so far, by start time.
    pub fn list_events(&self) -> Vec<Event> {
        let Sink::Memory { events, votes, .. } = &*self.sink.lock() else {
            return Vec::new();
        };
        let vote_events = votes.values().map(|tally| Event {
            start_ms: tally.timestamp,
            end_ms: tally.timestamp,
            operation: Operation::Votes(tally.clone()),
        });
        let mut events: Vec<_> = events.iter().cloned().chain(vote_events).collect();
        events.sort_by_key(|event| event.start_ms);
        events
    }
}

pub fn write_json_lines(
    output: &mut impl Write,
    events: &[impl serde::Serialize],
) -> io::Result<()> {
    for event in events {
        // One write for each line, so that a kill never leaves half of a short one.
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        output.write_all(&line)?;
    }
    output.flush()
}
