//! What earlier requests showed about the validators. It affects only timing and cost.

use super::send_order::ResponseTimes;
use certda_core::ValidatorIndex;
use std::collections::BTreeSet;
use std::time::Duration;

const MIN_GRACE_PERIOD: Duration = Duration::from_millis(50);
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// On a local network, answers differ by their syncs and their queues rather than by a round trip.
const MIN_FAST_QUORUM_WAIT: Duration = Duration::from_millis(25);
const ESTIMATE_TOLERANCE: Duration = Duration::from_millis(5);
const MAX_SKIPPED_WAIT_COUNT: u32 = 1024;

/// How long to wait for the validators beyond a quorum that took `quorum_latency`.
pub(super) fn compute_grace_period(quorum_latency: Duration) -> Duration {
    (4 * quorum_latency).clamp(MIN_GRACE_PERIOD, MAX_GRACE_PERIOD)
}

#[derive(Default)]
pub(super) struct Observations {
    /// Sent an invalid vote, and no valid one has been checked since.
    pub suspects: BTreeSet<ValidatorIndex>,
    /// Did not answer the last proposal within its grace period.
    pub silent_validators: BTreeSet<ValidatorIndex>,
    /// How long the last proposal or round took to reach its quorum.
    pub quorum_latency: Duration,
    pub response_times: ResponseTimes,
    /// The writes that will not wait for a fast quorum, and how many will not after the next miss.
    skipped_wait_count: u32,
    miss_penalty: u32,
}

impl Observations {
    /// How long a prepared intent, whose quorum took `elapsed`, waits for `missing_count` further
    /// answers. `None` unless enough of `unanswered` are expected sooner than a confirmation.
    pub fn select_fast_quorum_wait(
        &mut self,
        unanswered: &[ValidatorIndex],
        missing_count: usize,
        elapsed: Duration,
    ) -> Option<Duration> {
        let round_trip = self.quorum_latency.min(elapsed);
        let expected = unanswered.iter().filter(|validator| {
            !self.silent_validators.contains(validator)
                && (self.response_times.get_estimate(**validator))
                    .is_some_and(|estimate| estimate <= elapsed + round_trip + ESTIMATE_TOLERANCE)
        });
        let is_skipped = self.skipped_wait_count > 0;
        self.skipped_wait_count -= u32::from(is_skipped);
        (!is_skipped && expected.count() >= missing_count)
            .then_some(round_trip.max(MIN_FAST_QUORUM_WAIT))
    }

    /// A liar can answer everything but a prepared intent, so repeated misses end the waits for longer.
    pub fn record_fast_quorum_wait(&mut self, is_reached: bool, unanswered: Vec<ValidatorIndex>) {
        if !is_reached {
            self.silent_validators.extend(unanswered);
        }
        self.skipped_wait_count = if is_reached { 0 } else { self.miss_penalty };
        self.miss_penalty = match is_reached {
            true => self.miss_penalty / 2,
            false => MAX_SKIPPED_WAIT_COUNT.min(2 * self.miss_penalty + 1),
        };
    }
}
