//! Spreads the validators' periodic work evenly over its period.
//!
//! Validators that start together, or see load begin together, would otherwise all checkpoint and
//! delete segments in the same second. A quorum hides a few slow validators, but not all at once.

use certda_core::{Thresholds, ValidatorIndex};
use std::time::Duration;

#[derive(Clone, Copy)]
pub struct Phase {
    validator_index: u32,
    validator_count: u32,
}

impl Phase {
    pub fn new(thresholds: Thresholds, validator: ValidatorIndex) -> Self {
        Self {
            validator_index: validator.0.into(),
            validator_count: u32::try_from(thresholds.validator_count()).unwrap_or(u32::MAX),
        }
    }

    /// This validator's offset into each `period`.
    pub fn compute_offset(self, period: Duration) -> Duration {
        period / self.validator_count * self.validator_index
    }

    /// Whether one of this validator's periods ended after `start`, and no later than `end`.
    pub(crate) fn has_period_ended(self, period: Duration, start: Duration, end: Duration) -> bool {
        let count_periods =
            |time: Duration| (time + self.compute_offset(period)).as_nanos() / period.as_nanos();
        count_periods(start) < count_periods(end)
    }
}
