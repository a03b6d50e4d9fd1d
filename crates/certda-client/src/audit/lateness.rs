//! Finds the validators that answer within the response timeout, but keep an audit waiting.

use certda_core::{Thresholds, ValidatorIndex};
use std::time::Duration;

/// A batch may take twice as long as the quorum's, plus the timeout divided by this, for a distant link.
const TIMEOUT_DIVISOR: u32 = 10;

pub(super) struct Lateness {
    quorum: usize,
    response_timeout: Duration,
    /// By validator index: the time beyond the allowed durations. Early batches lower it.
    excess_durations: Vec<Duration>,
}

impl Lateness {
    pub fn new(thresholds: Thresholds, response_timeout: Duration) -> Self {
        Self {
            quorum: thresholds.quorum(),
            response_timeout,
            excess_durations: vec![Duration::ZERO; thresholds.validator_count()],
        }
    }

    /// Whether `validator` has cost as much time as a silent one. It then stays slow.
    pub fn is_slow(&self, validator: ValidatorIndex) -> bool {
        self.excess_durations[validator.to_usize()] >= self.response_timeout
    }

    /// Takes each validator's time for one batch, and returns the indexes of those that became slow.
    pub fn record_batch(&mut self, durations: &[Duration]) -> Vec<usize> {
        let quorum_duration = *durations.to_vec().select_nth_unstable(self.quorum - 1).1;
        let allowed_duration = 2 * quorum_duration + self.response_timeout / TIMEOUT_DIVISOR;
        let mut slow_indexes = Vec::new();
        for (index, excess) in self.excess_durations.iter_mut().enumerate() {
            if *excess < self.response_timeout {
                *excess = (*excess + durations[index]).saturating_sub(allowed_duration);
                slow_indexes.extend((*excess >= self.response_timeout).then_some(index));
            }
        }
        slow_indexes
    }
}
