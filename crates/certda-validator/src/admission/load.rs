//! The validator's load signal: the time that a vote takes to be signed, synced and woken.
//!
//! It rises whether the CPU or the disk is short, and no client can raise it except by real load.
//! The validator refuses no write because of it: a queue makes batches cheap, and writers limit what
//! they keep in flight. Background work yields instead, by bounded amounts, so that it never starves.

use crate::tuning::{LOAD_SAMPLE_TTL, MAX_BACKGROUND_PAUSE, PAUSE_FACTOR, SLOW_VOTE_DELAY};
use certda_core::to_milliseconds;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct LoadMonitor {
    load: Mutex<Option<Load>>,
}

struct Load {
    /// A moving average.
    vote_delay: Duration,
    updated_at: Instant,
    /// The fragment bytes written in the current period, its start, and the previous period's rate.
    period_bytes: u64,
    period_started_at: Instant,
    bytes_per_second: u64,
}

impl LoadMonitor {
    fn update_load(&self, update: impl FnOnce(&mut Load)) {
        let (mut load, now) = (self.load.lock(), Instant::now());
        load.take_if(|load| now - load.updated_at >= LOAD_SAMPLE_TTL);
        let load = load.get_or_insert(Load {
            vote_delay: Duration::ZERO,
            updated_at: now,
            period_bytes: 0,
            period_started_at: now,
            bytes_per_second: 0,
        });
        load.updated_at = now;
        let elapsed = now - load.period_started_at;
        if elapsed >= LOAD_SAMPLE_TTL / 4 {
            load.bytes_per_second = load.period_bytes * 1000 / to_milliseconds(elapsed);
            (load.period_bytes, load.period_started_at) = (0, now);
        }
        update(load);
    }

    /// `None` if the validator is idle.
    fn read_load<T>(&self, read: impl FnOnce(&Load) -> T) -> Option<T> {
        let load = self.load.lock();
        (load
            .as_ref()
            .filter(|load| load.updated_at.elapsed() < LOAD_SAMPLE_TTL))
        .map(read)
    }

    pub fn record_upload(&self, fragment_bytes: usize) {
        self.update_load(|load| load.period_bytes += fragment_bytes as u64);
    }

    pub fn record_vote_delay(&self, delay: Duration) {
        self.update_load(|load| load.vote_delay = (15 * load.vote_delay + delay) / 16);
    }

    /// The fragment bytes written a second, or `None` if no app is writing.
    pub fn get_write_rate(&self) -> Option<u64> {
        self.read_load(|load| load.bytes_per_second)
    }

    pub fn get_vote_delay(&self) -> Duration {
        self.read_load(|load| load.vote_delay).unwrap_or_default()
    }

    /// How long a completion waits before it starts, so that it takes only what the votes leave.
    pub fn compute_background_pause(&self) -> Duration {
        let excess = self.get_vote_delay().saturating_sub(SLOW_VOTE_DELAY);
        MAX_BACKGROUND_PAUSE.min(PAUSE_FACTOR * excess)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn background_work_yields_by_a_bounded_time_and_only_while_votes_are_slow() {
        let monitor = LoadMonitor::default();
        let record_votes = |delay| (0..200).for_each(|_| monitor.record_vote_delay(delay));
        record_votes(SLOW_VOTE_DELAY);
        assert_eq!(monitor.compute_background_pause(), Duration::ZERO);
        record_votes(Duration::from_secs(60));
        assert_eq!(monitor.compute_background_pause(), MAX_BACKGROUND_PAUSE);
        tokio::time::advance(LOAD_SAMPLE_TTL).await;
        assert_eq!(monitor.compute_background_pause(), Duration::ZERO);
        monitor.record_vote_delay(Duration::ZERO);
        assert_eq!(monitor.compute_background_pause(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn the_write_rate_follows_the_uploads_and_ends_with_them() {
        let monitor = LoadMonitor::default();
        for _ in 0..100 {
            tokio::time::advance(Duration::from_millis(10)).await;
            monitor.record_upload(1000);
        }
        assert_eq!(monitor.get_write_rate(), Some(100_000));
        tokio::time::advance(LOAD_SAMPLE_TTL).await;
        assert_eq!(monitor.get_write_rate(), None);
    }
}
