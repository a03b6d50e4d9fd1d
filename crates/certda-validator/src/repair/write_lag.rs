//! How late writes reach this validator.
//!
//! In an overloaded network, fragments and certificates that are merely late look missing. Fetching
//! them costs up to `k` times as much as their arrival will, which would prolong the overload. So
//! the grace periods grow with the lag.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The moving average spans this many certificates, about a second of nominal load.
const SAMPLE_COUNT: u32 = 256;
const MAX_SAMPLE: Duration = Duration::from_secs(10);
/// A write across regions takes this long in a healthy network.
const USUAL_LAG: Duration = Duration::from_millis(400);
const EXTENSION_FACTOR: u32 = 16;
/// Also bounds the delay that an app can cause with old timestamps.
const MAX_EXTENSION: Duration = Duration::from_secs(30);

/// The average, and when it was last updated.
#[derive(Default)]
pub(crate) struct WriteLag(Mutex<Option<(Duration, Instant)>>);

impl WriteLag {
    /// `age` is the time from a certificate's timestamp to its submission here.
    pub fn record_submission(&self, age: Duration) {
        let mut state = self.0.lock();
        let average = state.map_or(Duration::ZERO, |(average, _)| average);
        let total = (SAMPLE_COUNT - 1) * average + age.min(MAX_SAMPLE);
        *state = Some((total / SAMPLE_COUNT, Instant::now()));
    }

    /// What is added to each grace period. It runs out when the writes stop.
    pub(super) fn compute_grace_extension(&self) -> Duration {
        self.0
            .lock()
            .map_or(Duration::ZERO, |(average, updated_at)| {
                let extension = EXTENSION_FACTOR * average.saturating_sub(USUAL_LAG);
                extension
                    .min(MAX_EXTENSION)
                    .saturating_sub(updated_at.elapsed())
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn grace_periods_grow_only_while_most_writes_are_late() {
        let lag = WriteLag::default();
        (0..2000).for_each(|_| lag.record_submission(Duration::from_millis(100)));
        lag.record_submission(Duration::MAX);
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
        (0..2000).for_each(|_| lag.record_submission(Duration::from_secs(4)));
        assert_eq!(lag.compute_grace_extension(), MAX_EXTENSION);
        tokio::time::advance(MAX_EXTENSION).await;
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
    }
}
