//! How late writes reach this validator.
//!
//! In an overloaded network, fragments and certificates that are merely late look missing. Fetching
//! them costs up to `k` times as much as their arrival will, which would prolong the overload. So
//! the grace periods grow with the lag. An app chooses the age of what it submits, so the lag is
//! the median over the apps that are writing.
//!
//! The vote delay cannot replace this: a validator behind a slow link or a slow quorum is idle.

use certda_core::AppId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The apps' moving averages together span this many certificates, about a second of nominal load.
const SAMPLE_COUNT: usize = 256;
const MAX_SAMPLE: Duration = Duration::from_secs(10);
/// A write across regions takes this long in a healthy network.
const USUAL_LAG: Duration = Duration::from_millis(400);
const EXTENSION_FACTOR: u32 = 16;
/// Also how long an app counts as writing after a submission.
const MAX_EXTENSION: Duration = Duration::from_secs(30);

/// Each app's average, and when it was last updated. Only apps with a grant can submit.
#[derive(Default)]
pub(crate) struct WriteLag(Mutex<BTreeMap<AppId, (Duration, Instant)>>);

impl WriteLag {
    /// `age` is the time from a certificate's timestamp to its submission here.
    pub fn record_submission(&self, app_id: AppId, age: Duration) {
        let (mut apps, now) = (self.0.lock(), Instant::now());
        let sample_count = u32::try_from(SAMPLE_COUNT.div_ceil(apps.len().max(1))).unwrap_or(1);
        let (average, updated_at) = apps.entry(app_id).or_insert((Duration::ZERO, now));
        *average = ((sample_count - 1) * *average + age.min(MAX_SAMPLE)) / sample_count;
        *updated_at = now;
    }

    /// What is added to each grace period. It runs out when the writes stop.
    pub fn compute_grace_extension(&self) -> Duration {
        let (mut apps, now) = (self.0.lock(), Instant::now());
        apps.retain(|_, (_, updated_at)| now - *updated_at < MAX_EXTENSION);
        let compute_extension = |(average, updated_at): &(Duration, Instant)| {
            (EXTENSION_FACTOR * average.saturating_sub(USUAL_LAG))
                .min(MAX_EXTENSION)
                .saturating_sub(now - *updated_at)
        };
        let mut extensions: Vec<_> = apps.values().map(compute_extension).collect();
        drop(apps);
        // The lower median, so that one of two apps cannot raise it.
        (extensions.len().checked_sub(1)).map_or(Duration::ZERO, |last_index| {
            *extensions.select_nth_unstable(last_index / 2).1
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROMPT_AGE: Duration = Duration::from_millis(100);
    const LATE_AGE: Duration = Duration::from_secs(4);

    fn record_submissions(lag: &WriteLag, app: u8, count: usize, age: Duration) {
        (0..count).for_each(|_| lag.record_submission(AppId([app; 32]), age));
    }

    #[tokio::test(start_paused = true)]
    async fn grace_periods_grow_only_while_most_writes_are_late() {
        let lag = WriteLag::default();
        record_submissions(&lag, 0, 2000, PROMPT_AGE);
        record_submissions(&lag, 0, 1, Duration::MAX);
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
        record_submissions(&lag, 0, 2000, LATE_AGE);
        assert_eq!(lag.compute_grace_extension(), MAX_EXTENSION);
        tokio::time::advance(MAX_EXTENSION).await;
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn one_app_that_resubmits_old_certificates_extends_no_grace_period() {
        let lag = WriteLag::default();
        record_submissions(&lag, 0, 1, PROMPT_AGE);
        record_submissions(&lag, 1, 2000, Duration::MAX);
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn one_late_write_from_most_of_many_apps_extends_the_grace_periods() {
        let lag = WriteLag::default();
        (0..=255).for_each(|app| record_submissions(&lag, app, 1, PROMPT_AGE));
        (0..128).for_each(|app| record_submissions(&lag, app, 1, LATE_AGE));
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
        record_submissions(&lag, 128, 1, LATE_AGE);
        assert_eq!(lag.compute_grace_extension(), MAX_EXTENSION);
    }
}
