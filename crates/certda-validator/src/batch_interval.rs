//! Chooses the time from one batch to the next.
//!
//! A batch has a fixed cost: a wake-up with cold caches, a sync, and signing lanes that take the same
//! time whether full or empty. Waiting for more requests thus trades latency for CPU. That pays only
//! if the CPUs are in demand, and if other apps' requests will arrive meanwhile. See
//! journal/request-path.md.

use certda_core::AppId;
use certda_net::CpuTimes;
use std::ops::Range;
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_PERIOD: Duration = Duration::from_millis(500);
/// A write waits for two or three batches.
const MAX_INTERVAL: Duration = Duration::from_millis(16);
/// A longer batch is hardly cheaper for each answer.
const FULL_BATCH_LENGTH: u32 = 32;
/// Above `FULL_BATCH_LENGTH`, so that apps which wait for each answer fill a batch by themselves, and
/// the interval never limits their rate.
const MIN_APP_COUNT: usize = 48;
/// Over this range of CPU utilization, the limit of the interval rises from zero to `MAX_INTERVAL`.
/// A validator with two cores of its own keeps about 40% of them busy at nominal load, and must not wait.
const UTILIZATION_RANGE: Range<f64> = 0.6..0.8;

pub(crate) struct BatchInterval {
    interval: Duration,
    period_start: Instant,
    answer_count: u32,
    /// Indexed by the first byte of an app's id, which is enough to count to `MIN_APP_COUNT`.
    is_app_active: [bool; 256],
    /// At `period_start`, if the period before had enough apps.
    cpu_times: Option<CpuTimes>,
}

impl BatchInterval {
    pub fn new(now: Instant) -> Self {
        Self {
            interval: Duration::ZERO,
            period_start: now,
            answer_count: 0,
            is_app_active: [false; 256],
            cpu_times: None,
        }
    }

    pub fn record_answer(&mut self, app_id: AppId) {
        self.answer_count = self.answer_count.saturating_add(1);
        self.is_app_active[usize::from(app_id.0[0])] = true;
    }

    /// The time from a batch that starts at `now` to the next one.
    pub fn update_interval(
        &mut self,
        now: Instant,
        read_cpu_times: impl FnOnce() -> CpuTimes,
    ) -> Duration {
        let elapsed = now - self.period_start;
        if elapsed >= SAMPLE_PERIOD {
            let period = std::mem::replace(self, Self::new(now));
            let app_count = period
                .is_app_active
                .iter()
                .filter(|is_set| **is_set)
                .count();
            if app_count >= MIN_APP_COUNT && elapsed < 2 * SAMPLE_PERIOD {
                let cpu_times = *self.cpu_times.insert(read_cpu_times());
                let utilization =
                    cpu_times.compute_utilization(period.cpu_times.unwrap_or(cpu_times));
                let Range { start, end } = UTILIZATION_RANGE;
                let share = ((utilization - start) / (end - start)).clamp(0.0, 1.0);
                let fill_time = elapsed * FULL_BATCH_LENGTH / period.answer_count;
                self.interval = fill_time.min(MAX_INTERVAL.mul_f64(share));
            }
        }
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval after two seconds in which `app_count` apps got `answer_rate` answers a second.
    fn compute_interval(app_count: u32, answer_rate: u32, busy_percent: u64) -> Duration {
        let start = Instant::now();
        let mut batches = BatchInterval::new(start);
        for index in 0..2 * answer_rate {
            let (busy, idle) = (busy_percent, 100 - busy_percent);
            let read_cpu_times = || CpuTimes {
                busy: busy * u64::from(index),
                idle: idle * u64::from(index),
            };
            let now = start + Duration::from_secs(index.into()) / answer_rate;
            batches.update_interval(now, read_cpu_times);
            batches.record_answer(AppId([(index % app_count).to_le_bytes()[0]; 32]));
        }
        batches.interval
    }

    #[test]
    fn only_many_apps_on_busy_cpus_wait() {
        assert_eq!(compute_interval(300, 600, 90), MAX_INTERVAL);
        assert_eq!(compute_interval(300, 600, 50), Duration::ZERO);
        assert_eq!(compute_interval(32, 600, 100), Duration::ZERO);
        assert!((7..=8).contains(&compute_interval(300, 600, 70).as_millis()));
    }

    #[test]
    fn the_interval_is_no_longer_than_a_batch_takes_to_fill() {
        assert_eq!(compute_interval(300, 8000, 100), Duration::from_millis(4));
    }
}
