//! Decides when certificate batches start. A certificate costs less in a longer batch.
//!
//! A background batch collects until shortly before the first of its apps is expected to propose.
//!
//! If each batch that proposals are waiting for started at once, a delay that puts many apps behind
//! would triple the cost of a block, and the backlog would never drain. So the more apps are
//! behind, and the slower the CPU answers, the longer such a batch collects. One app that posts
//! back to back never waits.

use certda_core::AppId;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// An app counts as behind for this long after it needed a batch.
const BACKLOG_MEMORY: Duration = Duration::from_millis(500);
const INTERVAL_PER_APP: Duration = Duration::from_millis(1);
/// With several apps behind, batches take at most the reciprocal of this of the time.
const DUTY_CYCLE_DIVISOR: u32 = 4;
/// Short enough that an app with a block a second drains its backlog.
const MAX_INTERVAL: Duration = Duration::from_millis(250);
/// With fewer apps behind, a batch is too short to gain from equal signer bitmaps.
const CONGESTED_APP_COUNT: usize = 8;
/// One app with frequent blocks does not make the others' background batches shorter than this.
const MIN_BACKGROUND_DELAY: Duration = Duration::from_millis(210);
const MAX_BACKGROUND_DELAY: Duration = Duration::from_millis(750);

/// When one app proposes its states.
#[derive(Default)]
pub(crate) struct ProposalTiming {
    last_proposed_at: Option<Instant>,
    last_interval: Duration,
}

impl ProposalTiming {
    pub fn record_proposal(&mut self) {
        let now = Instant::now();
        let previous = self.last_proposed_at.replace(now);
        self.last_interval = previous.map_or(Duration::ZERO, |previous| now - previous);
    }

    /// The latest start of the batch with the certificate that the app has just submitted. It
    /// leaves a quarter of the app's interval for the check.
    pub fn compute_batch_deadline(&self) -> Instant {
        let earliest = Instant::now() + MIN_BACKGROUND_DELAY;
        let delay = MAX_BACKGROUND_DELAY.min(self.last_interval / 4 * 3);
        (self.last_proposed_at).map_or(earliest, |proposed_at| earliest.max(proposed_at + delay))
    }
}

#[derive(Default)]
pub(crate) struct BatchPacing {
    last_needed_at: BTreeMap<AppId, Instant>,
    congested_until: Option<Instant>,
}

impl BatchPacing {
    pub fn is_congested(&self) -> bool {
        (self.congested_until).is_some_and(|until| Instant::now() < until)
    }

    /// Records a batch that has just ended, and returns the time from its start to the next one's.
    pub fn compute_interval(
        &mut self,
        app_ids: impl IntoIterator<Item = AppId>,
        duration: Duration,
    ) -> Duration {
        let now = Instant::now();
        self.last_needed_at
            .retain(|_, needed_at| now - *needed_at < BACKLOG_MEMORY);
        self.last_needed_at
            .extend(app_ids.into_iter().map(|app_id| (app_id, now)));
        if self.last_needed_at.len() >= CONGESTED_APP_COUNT {
            self.congested_until = Some(now + BACKLOG_MEMORY);
        }
        match u32::try_from(self.last_needed_at.len()).unwrap_or(u32::MAX) {
            0 | 1 => Duration::ZERO,
            app_count => (INTERVAL_PER_APP * app_count)
                .max(DUTY_CYCLE_DIVISOR * duration)
                .min(MAX_INTERVAL),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_background_batch_starts_before_the_expected_proposal() {
        let mut timing = ProposalTiming::default();
        timing.record_proposal();
        for (interval_ms, expected_ms) in [(100, 210), (400, 300), (1000, 750), (60_000, 750)] {
            tokio::time::advance(Duration::from_millis(interval_ms)).await;
            timing.record_proposal();
            let delay = timing.compute_batch_deadline() - Instant::now();
            assert_eq!(delay, Duration::from_millis(expected_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_interval_follows_the_apps_that_are_behind() {
        let (mut pacing, duration) = (BatchPacing::default(), Duration::from_millis(1));
        let create_apps = |count| (0..count).map(|index| AppId([index; 32]));
        assert_eq!(
            pacing.compute_interval(create_apps(1), duration),
            Duration::ZERO
        );
        assert_eq!(
            pacing.compute_interval(create_apps(2), duration),
            4 * duration
        );
        assert!(!pacing.is_congested());
        assert_eq!(
            pacing.compute_interval(create_apps(200), duration),
            200 * duration
        );
        assert_eq!(
            pacing.compute_interval(create_apps(1), 100 * duration),
            MAX_INTERVAL
        );
        assert!(pacing.is_congested());
        tokio::time::advance(BACKLOG_MEMORY).await;
        assert!(!pacing.is_congested());
        assert_eq!(
            pacing.compute_interval(create_apps(1), duration),
            Duration::ZERO
        );
    }
}
