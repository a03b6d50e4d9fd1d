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
/// Two calls across regions, or a blob whose certificate waits for a state that would cover it.
const USUAL_WRITE_AGE: Duration = Duration::from_millis(1500);
const EXTENSION_FACTOR: u32 = 16;
/// Also how long an app counts as writing after a submission.
const MAX_EXTENSION: Duration = Duration::from_secs(30);
/// A clock falls behind by at most the elapsed time divided by this.
const DRIFT_DIVISOR: u32 = 1000;

struct AppLag {
    average: Duration,
    /// How far the app's clock may be behind: the least age of its submissions, plus the drift since.
    clock_offset: Duration,
    updated_at: Instant,
}

pub(crate) struct WriteLag {
    /// Only apps with a grant can submit.
    apps: Mutex<BTreeMap<AppId, AppLag>>,
    clock_allowance: Duration,
}

impl WriteLag {
    pub fn new(clock_allowance: Duration) -> Self {
        Self {
            apps: Mutex::default(),
            clock_allowance,
        }
    }

    /// `age` is the time from a certificate's timestamp to its submission here. A steady delay in it looks
    /// like a slow clock, and a state's timestamp follows its upload. So `write_age`, the time since
    /// this validator received the upload or voted, counts too.
    pub fn record_submission(&self, app_id: AppId, age: Duration, write_age: Duration) {
        let (mut apps, now) = (self.apps.lock(), Instant::now());
        let sample_count = u32::try_from(SAMPLE_COUNT.div_ceil(apps.len().max(1))).unwrap_or(1);
        let app = apps.entry(app_id).or_insert(AppLag {
            average: Duration::ZERO,
            clock_offset: self.clock_allowance,
            updated_at: now,
        });
        let drift = (now - app.updated_at) / DRIFT_DIVISOR;
        app.clock_offset = (app.clock_offset + drift)
            .min(age)
            .min(self.clock_allowance);
        let sample = (age - app.clock_offset)
            .max(write_age.saturating_sub(USUAL_WRITE_AGE))
            .min(MAX_SAMPLE);
        app.average = ((sample_count - 1) * app.average + sample) / sample_count;
        app.updated_at = now;
    }

    /// What is added to each grace period. It runs out when all writes stop. One app's silence does not
    /// lower it, since apps that back off in an overload write many seconds apart.
    pub fn compute_grace_extension(&self) -> Duration {
        let (mut apps, now) = (self.apps.lock(), Instant::now());
        apps.retain(|_, app| now - app.updated_at < MAX_EXTENSION);
        let compute_extension = |app: &AppLag| {
            (EXTENSION_FACTOR * app.average.saturating_sub(USUAL_LAG)).min(MAX_EXTENSION)
        };
        let Some(updated_at) = apps.values().map(|app| app.updated_at).max() else {
            return Duration::ZERO;
        };
        let mut extensions: Vec<_> = apps.values().map(compute_extension).collect();
        drop(apps);
        // The lower median, so that one of two apps cannot raise it.
        let median_index = (extensions.len() - 1) / 2;
        (extensions.select_nth_unstable(median_index).1).saturating_sub(now - updated_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLOCK_ALLOWANCE: Duration = Duration::from_secs(5);
    const PROMPT_AGE: Duration = Duration::from_millis(100);
    const LATE_AGE: Duration = Duration::from_secs(4);

    fn record_submissions(lag: &WriteLag, app: u8, count: usize, age: Duration) {
        (0..count).for_each(|_| lag.record_submission(AppId([app; 32]), age, Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn grace_periods_grow_only_while_most_writes_are_late() {
        let lag = WriteLag::new(CLOCK_ALLOWANCE);
        record_submissions(&lag, 0, 2000, PROMPT_AGE);
        record_submissions(&lag, 0, 1, Duration::MAX);
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
        record_submissions(&lag, 0, 2000, LATE_AGE);
        assert_eq!(lag.compute_grace_extension(), MAX_EXTENSION);
        tokio::time::advance(MAX_EXTENSION).await;
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_are_late_from_the_start_are_not_taken_for_a_slow_clock() {
        let lag = WriteLag::new(CLOCK_ALLOWANCE);
        record_submissions(&lag, 0, 2000, LATE_AGE);
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
        (0..2000).for_each(|_| lag.record_submission(AppId([0; 32]), LATE_AGE, LATE_AGE));
        assert_eq!(lag.compute_grace_extension(), MAX_EXTENSION);
    }

    #[tokio::test(start_paused = true)]
    async fn late_apps_that_back_off_extend_the_grace_periods_for_a_limited_time() {
        let lag = WriteLag::new(CLOCK_ALLOWANCE);
        (0..=255).for_each(|app| record_submissions(&lag, app, 1, PROMPT_AGE));
        (0..=255).for_each(|app| record_submissions(&lag, app, 1, LATE_AGE));
        for expected_extension in [MAX_EXTENSION, MAX_EXTENSION, Duration::ZERO] {
            tokio::time::advance(MAX_EXTENSION / 3).await;
            record_submissions(&lag, 0, 1, PROMPT_AGE);
            assert_eq!(lag.compute_grace_extension(), expected_extension);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_app_that_resubmits_old_certificates_extends_no_grace_period() {
        let lag = WriteLag::new(CLOCK_ALLOWANCE);
        record_submissions(&lag, 0, 1, PROMPT_AGE);
        record_submissions(&lag, 1, 2000, Duration::MAX);
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn one_late_write_from_most_of_many_apps_extends_the_grace_periods() {
        let lag = WriteLag::new(CLOCK_ALLOWANCE);
        (0..=255).for_each(|app| record_submissions(&lag, app, 1, PROMPT_AGE));
        (0..128).for_each(|app| record_submissions(&lag, app, 1, LATE_AGE));
        assert_eq!(lag.compute_grace_extension(), Duration::ZERO);
        record_submissions(&lag, 128, 1, LATE_AGE);
        assert_eq!(lag.compute_grace_extension(), MAX_EXTENSION);
    }
}
