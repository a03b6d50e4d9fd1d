//! Keeps a post from adding its state after another writer's `synchronize`, or after a predecessor that
//! the app did not mean. See journal/bugs/waiting-write-outlives-synchronize.md.

use super::chain::Chain;
use super::context::Context;
use super::error::WriteError;
use super::rounds::get_signing_time;
use certda_core::{StateRoot, Timestamp, WriterRound};
use std::time::Duration;
use tokio::time::Instant;

/// For a post that is older when its writer takes a round, the other writer's clock is not trusted.
/// `synchronize` first waits this long, so that every earlier post is older.
pub(super) const MAX_PROMPT_POST_AGE: Duration = Duration::from_secs(1);

/// A time on the monotonic clock, and on the clock that numbers the writer's rounds.
#[derive(Clone, Copy)]
pub(super) struct ClockReading {
    instant: Instant,
    timestamp: Timestamp,
}

impl ClockReading {
    pub fn read_clocks(context: &Context) -> Self {
        Self {
            instant: Instant::now(),
            timestamp: context.get_corrected_time(),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Precondition {
    pub arrived_at: ClockReading,
    pub previous_state_root: Option<StateRoot>,
}

/// The mark of another writer, which a takeover has found.
struct ForeignMark {
    round: WriterRound,
    /// If `round` is that of a `synchronize`, it was signed by this time.
    latest_signing_at: Instant,
    found_at: ClockReading,
    /// Two correct clocks differ by at most this. `None` if the other writer has displaced this one.
    /// Unlike a new writer, that seldom finds a mark late, so it can afford to trust no clock.
    max_clock_difference: Option<Duration>,
    /// When the mark before it was found. This one is later, whatever the clocks are.
    previous_found_at: Option<Instant>,
}

impl ForeignMark {
    /// Whether the mark's round may have begun after `arrived_at`.
    fn preempts_post(&self, arrived_at: ClockReading) -> bool {
        let marked_at = get_signing_time(&self.round);
        // A prompt post ignores a time in the future, or every failover from a fast clock would fail.
        match self.latest_signing_at >= arrived_at.instant + MAX_PROMPT_POST_AGE {
            _ if arrived_at.instant > self.found_at.instant => false,
            _ if self.previous_found_at > Some(arrived_at.instant) => true,
            true => (self.max_clock_difference)
                .is_none_or(|difference| marked_at >= arrived_at.timestamp - difference),
            false => (arrived_at.timestamp..self.found_at.timestamp).contains(&marked_at),
        }
    }
}

/// What the writer's takeovers have shown of other writers.
#[derive(Default)]
pub(super) struct PreconditionChecker {
    /// When the latest takeover began, and its round.
    takeover_start: Option<(Instant, WriterRound)>,
    /// The other writer's round that last interrupted this writer.
    preempting_round: Option<WriterRound>,
    has_taken_over: bool,
    foreign_mark: Option<ForeignMark>,
}

impl PreconditionChecker {
    pub fn record_takeover_start(&mut self, round: WriterRound) {
        self.takeover_start = Some((Instant::now(), round));
    }

    pub fn record_preemption(&mut self, round: WriterRound) {
        self.preempting_round = Some(round);
    }

    /// `round` is that of the highest mark in the promises, if it is another writer's.
    pub fn record_takeover_end(&mut self, context: &Context, round: Option<WriterRound>) {
        let is_new_writer = !std::mem::replace(&mut self.has_taken_over, true);
        let previous = self.foreign_mark.as_ref();
        if let Some(round) = round.filter(|round| previous.is_none_or(|own| own.round < *round)) {
            let found_at = ClockReading::read_clocks(context);
            // An own round that is numbered ahead of the clock can outrank a later `synchronize`.
            // The round that preempted this writer existed before its takeover began.
            let start = self.takeover_start.filter(|(_, own)| {
                get_signing_time(own).0 == own.number || self.preempting_round == Some(round)
            });
            self.foreign_mark = Some(ForeignMark {
                round,
                latest_signing_at: start.map_or(found_at.instant, |(instant, _)| instant),
                found_at,
                max_clock_difference: is_new_writer.then(|| context.get_max_clock_difference()),
                previous_found_at: previous.map(|own| own.found_at.instant),
            });
        }
    }

    /// Whether a post may follow the last header of `chain` now. `Ok(false)` while that header has
    /// another state root and no certificate, since a later writer may still drop it.
    pub fn check_post(&self, post: &Precondition, chain: &Chain) -> Result<bool, WriteError> {
        if (self.foreign_mark.as_ref()).is_some_and(|mark| mark.preempts_post(post.arrived_at)) {
            return Err(WriteError::Preempted);
        }
        match chain.get_last_header().zip(post.previous_state_root) {
            Some((previous, expected)) if previous.state_root != expected => {
                let previous = Box::new(*previous);
                match chain.is_window_empty() {
                    true => Err(WriteError::WrongPredecessor { previous, expected }),
                    false => Ok(false),
                }
            }
            _ => Ok(true),
        }
    }
}
