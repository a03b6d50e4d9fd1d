//! The order in which one proposal is sent to the validators.
//!
//! Sending `n` fragments takes milliseconds, and the call ends with the vote of the quorum's most
//! distant member. So that member is served first, then the nearer ones, then those beyond it.

use certda_core::ValidatorIndex;
use std::time::Duration;

/// Smaller differences between response times are noise, and leave validators in index order.
const RESOLUTION_MS: u128 = 16;

/// How long each validator takes to answer, by validator index.
#[derive(Default)]
pub(super) struct ResponseTimes(Vec<Option<Duration>>);

impl ResponseTimes {
    fn get_entry(&mut self, validator: ValidatorIndex) -> &mut Option<Duration> {
        let index = validator.to_usize();
        self.0.resize(self.0.len().max(index + 1), None);
        &mut self.0[index]
    }

    /// Follows a decrease at once and an increase slowly, so that it tracks distance, not queues.
    pub fn record_response(&mut self, validator: ValidatorIndex, response_time: Duration) {
        let estimate = self.get_entry(validator).get_or_insert(response_time);
        *estimate = response_time.min((*estimate * 7 + response_time) / 8);
    }

    /// A validator that has failed is not expected in the quorum until it votes again.
    pub fn record_failure(&mut self, validator: ValidatorIndex) {
        *self.get_entry(validator) = None;
    }

    /// Sorts `validators`, of which a vote is expected only if `is_responsive`.
    pub fn sort_validators(
        &self,
        validators: &mut [ValidatorIndex],
        quorum: usize,
        is_responsive: impl Fn(ValidatorIndex) -> bool,
    ) {
        let get_distance = |validator: &ValidatorIndex| match self.0.get(validator.to_usize()) {
            Some(Some(time)) if is_responsive(*validator) => time.as_millis() / RESOLUTION_MS,
            _ => u128::MAX,
        };
        validators.sort_by_cached_key(get_distance);
        let Some(quorum_distance) = validators.get(quorum - 1).map(get_distance) else {
            return;
        };
        validators.sort_by_cached_key(|validator| {
            let distance = get_distance(validator);
            let is_unneeded = distance > quorum_distance || !is_responsive(*validator);
            (is_unneeded, distance.abs_diff(quorum_distance))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_distant_member_of_the_quorum_is_first() {
        let mut times = ResponseTimes::default();
        for (index, time_ms) in (0..).zip([2, 230, 60, 1, 120, 170, 60]) {
            times.record_response(ValidatorIndex(index), Duration::from_millis(time_ms));
        }
        let sort_without = |silent_index| {
            let mut validators = [0, 1, 2, 3, 4, 5, 6].map(ValidatorIndex);
            times.sort_validators(&mut validators, 5, |validator| validator.0 != silent_index);
            validators.map(|validator| validator.0)
        };
        assert_eq!(sort_without(7), [4, 2, 6, 0, 3, 5, 1]);
        assert_eq!(sort_without(0), [5, 4, 2, 6, 3, 1, 0]);
    }
}
