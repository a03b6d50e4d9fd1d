//! What an app has used beyond its quota at a validator, kept across restarts (S15).

use crate::{Quota, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Debt {
    pub recorded_at: Timestamp,
    pub quota: Quota,
    /// How long `quota` takes to repay the bytes and the requests, from `recorded_at`.
    pub durations_ms: [u64; 2],
}

impl Debt {
    /// A clock that was ahead at `recorded_at` does not lengthen them.
    pub fn compute_remaining_durations(&self, now: Timestamp) -> [Duration; 2] {
        let elapsed = now.duration_since(self.recorded_at);
        (self.durations_ms)
            .map(|duration_ms| Duration::from_millis(duration_ms).saturating_sub(elapsed))
    }
}
