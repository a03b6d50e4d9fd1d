//! Schedules the checks of the stored bytes: the periodic scrub, and the verification that precedes `ready`.

use crate::validator::Validator;
use certda_core::{MAX_LIST_LENGTH, Refusal};
use certda_net::JobClass;
use certda_store::{Store, StoreError};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// A pass takes at most this many intervals, a day, if the limit allows.
const TARGET_SCRUB_STEP_COUNT: u64 = 86_400;
const MAX_SCRUB_SLOWDOWN: u64 = 16;
const SCRUB_PASS_PAUSE: Duration = Duration::from_secs(5);

/// Steps of a verification follow each other without a pause. Their size bounds the wait of other background jobs.
const VERIFICATION_STEP_BYTES: u64 = 8 << 20;
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The delay before damaged ranges are read again. It doubles, until a start or new damage.
const MIN_RECHECK_DELAY: Duration = Duration::from_secs(1);
const MAX_RECHECK_DELAY: Duration = Duration::from_secs(600);

/// The bytes to scrub in one interval.
fn compute_scrub_step(max_bytes: u64, stored_bytes: u64) -> u64 {
    (stored_bytes / TARGET_SCRUB_STEP_COUNT)
        .clamp(max_bytes.div_ceil(MAX_SCRUB_SLOWDOWN), max_bytes)
}

impl Validator {
    pub(crate) async fn run_scrubber(self: Arc<Self>) {
        let max_step_bytes = self.limits.scrub_bytes_per_second.as_u64();
        sleep(self.compute_phase_offset(SCRUB_INTERVAL) + SCRUB_INTERVAL).await;
        loop {
            let interval = sleep(SCRUB_INTERVAL);
            let step_bytes =
                compute_scrub_step(max_step_bytes, self.store.get_statistics().stored_bytes);
            if self.run_check_step(Store::scrub_segments, step_bytes).await == Some(true) {
                self.metrics.scrub_passes.inc();
                sleep(SCRUB_PASS_PAUSE).await;
            }
            interval.await;
        }
    }

    pub(crate) async fn run_segment_verification(self: Arc<Self>) {
        loop {
            while self.store.get_statistics().has_unchecked_entries
                && self
                    .run_check_step(Store::verify_segments, VERIFICATION_STEP_BYTES)
                    .await
                    == Some(false)
            {}
            sleep(VERIFICATION_POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn run_damage_rechecks(self: Arc<Self>) {
        let (mut delay, mut checked_at, mut damage_count) = (MIN_RECHECK_DELAY, Instant::now(), 0);
        loop {
            sleep(MIN_RECHECK_DELAY).await;
            let current_count = self.store.get_statistics().damage_count;
            if std::mem::replace(&mut damage_count, current_count) != current_count {
                delay = MIN_RECHECK_DELAY;
            }
            if checked_at.elapsed() >= delay {
                while self
                    .run_check_step(Store::recheck_damage, VERIFICATION_STEP_BYTES)
                    .await
                    == Some(false)
                {}
                (delay, checked_at) = ((2 * delay).min(MAX_RECHECK_DELAY), Instant::now());
            }
        }
    }

    /// Until then, the index may list fragments and certificates that the disk lacks.
    pub(crate) async fn wait_until_index_checked(&self) {
        while self.store.get_statistics().has_unchecked_entries {
            sleep(VERIFICATION_POLL_INTERVAL).await;
        }
    }

    /// Returns whether the pass ended, or `None` if the step failed.
    async fn run_check_step(
        self: &Arc<Self>,
        check: fn(&Store, u64) -> Result<bool, StoreError>,
        max_bytes: u64,
    ) -> Option<bool> {
        let step = self.run_on_store(JobClass::Background, move |store| check(store, max_bytes));
        let result = step.await;
        (self.reinstate_repairable_certificates().await.and(result))
            .inspect_err(|error| tracing::debug!(%error, "check of the stored records failed"))
            .ok()
    }

    /// Returns a certificate that expired early to the inventory only if `k` validators still hold its blob.
    async fn reinstate_repairable_certificates(self: &Arc<Self>) -> Result<(), Refusal> {
        let mut certificates = self.store.take_early_expired();
        while !certificates.is_empty() {
            let page = certificates.split_off(certificates.len().saturating_sub(MAX_LIST_LENGTH));
            let blobs = Vec::from_iter(page.iter().map(|certificate| (certificate.blob_id, None)));
            let claims = self.poll_holders(&blobs).await;
            let required_count = self.network.thresholds().data_fragment_count();
            let repairable = Vec::from_iter(
                (page.into_iter().zip(claims.holders))
                    .filter(|(_, holders)| holders.len() >= required_count)
                    .map(|(certificate, _)| certificate),
            );
            let reinstate = move |store: &Store| store.reinstate_certificates(&repairable);
            self.run_on_store(JobClass::Background, reinstate).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Limits;

    #[test]
    fn the_scrub_rate_follows_the_length_of_the_log_up_to_the_limit() {
        let max_bytes = 32 << 20;
        assert_eq!(compute_scrub_step(max_bytes, 1 << 30), 2 << 20);
        assert_eq!(compute_scrub_step(max_bytes, 86_400 << 23), 8 << 20);
        assert_eq!(compute_scrub_step(max_bytes, 6 << 40), max_bytes);
        assert_eq!(compute_scrub_step(1, 0), 1);
    }

    #[test]
    fn a_default_pass_over_14_days_of_nominal_load_takes_49_hours() {
        let stored_bytes = 4_900_000 * 14 * 86_400;
        let max_bytes = Limits::default().scrub_bytes_per_second.as_u64();
        let step_count = stored_bytes / compute_scrub_step(max_bytes, stored_bytes);
        assert_eq!(step_count * SCRUB_INTERVAL.as_secs() / 3600, 49);
    }
}
