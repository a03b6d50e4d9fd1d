//! When a fragment request is late. A validator is judged against the others of the same fetch, so a
//! queue on the reader's own link, which delays them all, causes no further requests.
//!
//! While more than `f` validators are awaited, one of them is correct, and only silence is late.
//! The latencies up to then are therefore at most a correct validator's, and bound the wait for the rest.

use super::ranking::MAX_HEDGE_DELAY;
use std::time::Duration;
use tokio::time::Instant;

/// Fewer bytes can be heartbeats or a handshake.
const MIN_PROGRESS_BYTES: u64 = 4 << 10;
/// A request may take this multiple of the median latency, whatever its validator has sent.
const MEDIAN_LATENCY_FACTOR: u32 = 3;
/// Beyond that, it is late once its validator's rate is below this fraction of the median response's.
/// TCP shares a full link unevenly.
const MIN_RATE_FRACTION: f64 = 1.0 / 6.0;
/// The bytes may be of other responses, so they count up to this multiple of the median response's.
const MAX_BYTE_RATIO: f64 = 2.0;
/// No request is awaited for more than this multiple of a correct validator's latency, or for
/// [`MAX_HEDGE_DELAY`] if that is longer.
const CORRECT_LATENCY_FACTOR: u32 = 4;

/// What a validator has sent since a request: its response, and those that are queued before it.
pub(crate) struct Progress {
    initial_total_bytes: u64,
    received_bytes: u64,
    updated_at: Instant,
}

impl Progress {
    /// `total_bytes` is the transport's count for the validator.
    pub fn new(total_bytes: u64, now: Instant) -> Self {
        Self {
            initial_total_bytes: total_bytes,
            received_bytes: 0,
            updated_at: now,
        }
    }

    /// When bytes last arrived, as far as `update_bytes` has seen.
    pub fn get_update_time(&self) -> Instant {
        self.updated_at
    }

    pub fn update_bytes(&mut self, total_bytes: u64, now: Instant) {
        let received_bytes = total_bytes.saturating_sub(self.initial_total_bytes);
        if received_bytes >= self.received_bytes + MIN_PROGRESS_BYTES {
            (self.received_bytes, self.updated_at) = (received_bytes, now);
        }
    }
}

pub(super) struct HedgeTimer {
    historical_delay: Duration,
    /// The latency and the received bytes of each response with a valid fragment, ascending.
    samples: Vec<(Duration, u64)>,
    correct_latency: Duration,
    /// Whether more than `f` validators have a request that is not late.
    pub is_correct_validator_awaited: bool,
}

impl HedgeTimer {
    pub fn new(historical_delay: Duration) -> Self {
        Self {
            historical_delay,
            samples: Vec::new(),
            correct_latency: Duration::ZERO,
            is_correct_validator_awaited: false,
        }
    }

    pub fn record_response(&mut self, latency: Duration, progress: &Progress) {
        let index = self.samples.partition_point(|(other, _)| *other < latency);
        (self.samples).insert(index, (latency, progress.received_bytes));
        if self.is_correct_validator_awaited {
            self.correct_latency = self.correct_latency.max(latency);
        }
    }

    /// When a request that was sent at `sent_at` becomes late without further progress.
    pub fn compute_hedge_time(&self, sent_at: Instant, progress: &Progress) -> Instant {
        // The pauses of a connection that loses packets grow with the length of the transfer.
        let active_duration = progress.updated_at.saturating_duration_since(sent_at);
        let silence_delay = active_duration * 3 / 2 + MAX_HEDGE_DELAY;
        if self.is_correct_validator_awaited {
            return sent_at + silence_delay;
        }
        let max_delay = MAX_HEDGE_DELAY.max(self.correct_latency * CORRECT_LATENCY_FACTOR);
        let peer_delay = self.compute_peer_delay(progress).unwrap_or(max_delay);
        sent_at + peer_delay.min(max_delay).min(silence_delay)
    }

    fn compute_peer_delay(&self, progress: &Progress) -> Option<Duration> {
        let &(latency, byte_count) = self.samples.get(self.samples.len() / 2)?;
        let byte_ratio = progress.received_bytes as f64 / byte_count.max(1) as f64;
        let rate_delay = latency.mul_f64(byte_ratio.min(MAX_BYTE_RATIO) / MIN_RATE_FRACTION);
        let min_delay = (latency * MEDIAN_LATENCY_FACTOR).min(MAX_HEDGE_DELAY);
        Some(rate_delay.max(min_delay).max(self.historical_delay))
    }
}
