//! Periodic tasks: checkpoints and expiry, relocation, and the scrubber.

use crate::tuning::{MIN_MAINTENANCE_INTERVAL, RECORDS_PER_MAINTENANCE};
use crate::validator::Validator;
use certda_core::Refusal;
use certda_net::JobClass;
use certda_store::{Phase, Store};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// With the store's step of 1 MiB, relocation reads at most 40 MiB a second: 8 times the nominal ingest.
const RELOCATION_STEP_INTERVAL: Duration = Duration::from_millis(25);
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);
/// Beside writes, a pass may take this many intervals: a day.
const TARGET_SCRUB_STEP_COUNT: u64 = 86_400;
const MAX_SCRUB_SLOWDOWN: u64 = 16;
/// The pause between passes over the log. It is short for a small log, whose pass is cheap.
const MIN_SCRUB_PASS_PAUSE: Duration = Duration::from_secs(5);
const SCRUB_PASS_PAUSE_FACTOR: u32 = 4;

/// The bytes to scrub in one interval. The scrubber yields the disk to writes, as far as a pass over
/// `stored_bytes` allows.
fn compute_scrub_step(max_bytes: u64, written_bytes: u64, stored_bytes: u64) -> u64 {
    let min_bytes = (stored_bytes / TARGET_SCRUB_STEP_COUNT).max(max_bytes / MAX_SCRUB_SLOWDOWN);
    max_bytes
        .saturating_sub(written_bytes)
        .max(min_bytes)
        .min(max_bytes)
}

/// The pause before the next maintenance, after `record_count` records in `elapsed`.
fn compute_maintenance_pause(elapsed: Duration, record_count: u64) -> Duration {
    let pause = elapsed.mul_f64(RECORDS_PER_MAINTENANCE as f64 / record_count.max(1) as f64);
    pause.clamp(MIN_MAINTENANCE_INTERVAL, CHECKPOINT_INTERVAL)
}

impl Validator {
    pub(crate) fn compute_phase_offset(&self, period: Duration) -> Duration {
        Phase::new(self.network.thresholds(), self.index).compute_offset(period)
    }

    pub(crate) async fn run_maintenance(self: Arc<Self>) {
        let started_at = Instant::now();
        let mut last_error: Option<Refusal> = None;
        let mut pause = self.compute_phase_offset(CHECKPOINT_INTERVAL);
        let mut previous = (started_at, 0);
        loop {
            sleep_until(previous.0 + pause).await;
            let current = (Instant::now(), self.log.get_record_count());
            let (previous_at, previous_count) = std::mem::replace(&mut previous, current);
            pause = compute_maintenance_pause(current.0 - previous_at, current.1 - previous_count);
            // At such a rate, appends are refused as soon as the checkpoints fall behind.
            let class = match pause < CHECKPOINT_INTERVAL {
                true => JobClass::Compute,
                false => JobClass::Background,
            };
            self.metrics.update_repair_rate();
            let (now, elapsed) = (self.environment.now(), started_at.elapsed());
            let error = self
                .run_on_store(class, move |store| store.maintain_storage(now, elapsed))
                .await
                .err();
            match &error {
                _ if error == last_error => {}
                Some(error) => tracing::error!(%error, "store maintenance failed"),
                None => tracing::info!("store maintenance resumed"),
            }
            last_error = error;
        }
    }

    pub(crate) async fn run_relocation(self: Arc<Self>) {
        let mut next_step_at = Instant::now() + self.compute_phase_offset(CHECKPOINT_INTERVAL);
        while self.network.parameters().retention.is_some() {
            sleep_until(next_step_at).await;
            let started_at = Instant::now();
            let has_work = self.relocate_records().await.unwrap_or_else(|error| {
                tracing::debug!(%error, "relocation step failed");
                false
            });
            next_step_at = started_at
                + match has_work {
                    true => RELOCATION_STEP_INTERVAL,
                    false => CHECKPOINT_INTERVAL,
                };
        }
    }

    /// Returns whether there was work.
    async fn relocate_records(&self) -> Result<bool, Refusal> {
        let step = self.run_on_store(JobClass::Background, Store::prepare_relocation);
        let Some(records) = step.await? else {
            return Ok(false);
        };
        if !records.is_empty() {
            self.log.write(&records).await?;
            self.metrics.relocated_records.inc_by(records.len() as u64);
        }
        Ok(true)
    }

    pub(crate) async fn run_scrubber(self: Arc<Self>) {
        let max_step_bytes = self.limits.scrub_bytes_per_second.as_u64();
        sleep(self.compute_phase_offset(SCRUB_INTERVAL)).await;
        let mut pass_started_at = Instant::now();
        loop {
            let earlier_bytes = self.store.get_statistics().committed_bytes;
            sleep(SCRUB_INTERVAL).await;
            let statistics = self.store.get_statistics();
            let written_bytes = statistics.committed_bytes - earlier_bytes;
            let step_bytes =
                compute_scrub_step(max_step_bytes, written_bytes, statistics.stored_bytes);
            match self
                .run_on_store(JobClass::Background, move |store| {
                    store.scrub_segments(step_bytes)
                })
                .await
            {
                Ok(false) => {}
                Ok(true) => {
                    self.metrics.scrub_passes.inc();
                    let pause = (SCRUB_PASS_PAUSE_FACTOR * pass_started_at.elapsed())
                        .min(Duration::from_secs(3600));
                    sleep(pause.max(MIN_SCRUB_PASS_PAUSE)).await;
                    pass_started_at = Instant::now();
                }
                Err(error) => tracing::debug!(%error, "scrub step failed"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scrubber_yields_to_writes_unless_the_log_is_long() {
        let max_bytes = 4 << 20;
        assert_eq!(compute_scrub_step(max_bytes, 0, 1 << 30), max_bytes);
        assert_eq!(compute_scrub_step(max_bytes, 1 << 20, 1 << 30), 3 << 20);
        assert_eq!(compute_scrub_step(max_bytes, 5 << 20, 1 << 30), 256 << 10);
        assert_eq!(
            compute_scrub_step(max_bytes, 5 << 20, 86_400 << 20),
            1 << 20
        );
        assert_eq!(compute_scrub_step(max_bytes, 5 << 20, 6 << 40), max_bytes);
    }
}
