//! Keeps a post from adding its state after another writer's `synchronize`, or after a predecessor that
//! the app did not mean. See journal/bugs/waiting-write-outlives-synchronize.md.

use super::chain::Chain;
use super::context::Context;
use super::error::WriteError;
use super::guarded_sequences::GuardedSequences;
use certda_core::{StateRoot, WriterRound};
use std::time::Duration;
use tokio::time::Instant;

/// `synchronize` waits this long before its round. So the time of its mark, which another writer knows
/// only up to the delay of a response, can be this inexact.
pub(super) const SYNCHRONIZATION_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) struct Precondition {
    pub arrived_at: Instant,
    pub previous_state_root: Option<StateRoot>,
    /// It comes from a server's client, and may have been in transit for any time.
    pub is_request: bool,
}

impl Precondition {
    pub fn lacks_required_root(&self, sequence: u64, guarded: GuardedSequences) -> bool {
        self.is_request && self.previous_state_root.is_none() && guarded.contains(sequence)
    }
}

/// What the writer's takeovers have shown of other writers.
#[derive(Default)]
pub(super) struct PreconditionChecker {
    /// That of the highest mark of another writer.
    foreign_round: Option<WriterRound>,
    /// A post that arrived earlier precedes another writer's mark, or may precede its `synchronize`.
    preempted_before: Option<Instant>,
}

impl PreconditionChecker {
    /// `round` is that of the highest mark in the promises, if it is another writer's. That mark may
    /// have replaced the mark of a `synchronize`, so it counts as one.
    pub fn record_takeover_end(&mut self, context: &Context, round: Option<WriterRound>) {
        let mark_times = std::mem::take(&mut *context.mark_times.lock());
        if let Some(round) = round.filter(|round| self.foreign_round < Some(*round)) {
            let time = mark_times.compute_mark_time(context, round);
            let synchronized_at =
                (time.latest).and_then(|at| at.checked_sub(SYNCHRONIZATION_DELAY));
            self.foreign_round = Some(round);
            self.preempted_before = self
                .preempted_before
                .max(time.earliest.max(synchronized_at));
        }
    }

    /// Whether a post may follow the last header of `chain` now. `Ok(false)` while that header has
    /// another state root and no certificate, since a later writer may still drop it.
    pub fn check_post(
        &self,
        post: &Precondition,
        chain: &Chain,
        guarded: GuardedSequences,
    ) -> Result<bool, WriteError> {
        // After the own mark, an earlier attempt is dropped, and a retry in a new process finds a mark
        // whose age validators know.
        let fail_once_marked = |error| {
            if chain.is_marked() {
                Err(error)
            } else {
                Ok(false)
            }
        };
        if Some(post.arrived_at) < self.preempted_before {
            return fail_once_marked(WriteError::Preempted);
        }
        let sequence = chain.end_sequence();
        if post.lacks_required_root(sequence, guarded) {
            // The headers in the window may yet show that another writer has taken over.
            return match chain.is_window_empty() {
                true => fail_once_marked(WriteError::PreviousStateRootRequired { sequence }),
                false => Ok(false),
            };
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
