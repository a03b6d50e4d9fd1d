//! When a fragment request is late. A validator is judged against the others of the same fetch, so a
//! queue on the reader's own link, which delays them all, causes no further requests.
//!
//! While more than `f` validators are awaited, one of them is correct, and only silence is late.
//! The latencies up to then are therefore at most a correct validator's, and bound the wait for the rest.
//! The rate up to then is the link's. While the rest keep it, the link is full: it starves some
//! connections for many seconds, and a further request would gain nothing.
//! A lasting loss of rate shows that the rest are limited elsewhere. Then a request is late below half of
//! the median response's rate. So are its replacements, as long as one of them shows that the link allows more.
//! If the rest together are too slow for the deadline, further requests can lose nothing, so no rate
//! excuses a delay any more.

use super::ranking::MAX_HEDGE_DELAY;
use std::time::Duration;
use tokio::time::Instant;

/// Fewer bytes can be heartbeats.
const MIN_PROGRESS_BYTES: u64 = 1 << 10;
/// A fetch measures its rate this often. One that is faster needs no measurement.
const RATE_INTERVAL: Duration = Duration::from_millis(500);
/// The link counts as full while the rate is above this fraction of the measured one.
const FULL_LINK_FRACTION: f64 = 0.5;
/// It has spare capacity if the mean rate of the rest is below this fraction. It still has while one
/// request reaches this fraction of the median response's rate.
const SPARE_CAPACITY_FRACTION: f64 = 0.75;
/// That mean needs two intervals, and the median latency divided by this, to outlast retransmission timeouts.
const SPARE_CAPACITY_LATENCY_DIVISOR: u32 = 4;
/// A full link with less than this for each of `k` connections can starve one before its first byte.
const MIN_CONNECTION_BYTES_PER_SECOND: f64 = 128e3;
/// A request may take this multiple of the median latency, whatever its validator has sent.
const MEDIAN_LATENCY_FACTOR: u32 = 3;
/// Beyond that, it is late once its validator's rate is below this fraction of the median response's.
/// TCP shares a full link unevenly.
const MIN_RATE_FRACTION: f64 = 1.0 / 6.0;
/// The same on a link with spare capacity, which explains no difference.
const SPARE_CAPACITY_MIN_RATE_FRACTION: f64 = 0.5;
/// The bytes may be of other responses, so they count up to this multiple of the median response's.
const MAX_BYTE_RATIO: f64 = 2.0;
/// No request is awaited for more than this multiple of a correct validator's latency, or for
/// [`MAX_HEDGE_DELAY`] if that is longer.
const CORRECT_LATENCY_FACTOR: u32 = 8;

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

    /// Returns the bytes that this adds.
    pub fn update_bytes(&mut self, total_bytes: u64, now: Instant) -> u64 {
        let added_bytes =
            total_bytes.saturating_sub(self.initial_total_bytes + self.received_bytes);
        if added_bytes < MIN_PROGRESS_BYTES {
            return 0;
        }
        (self.received_bytes, self.updated_at) = (self.received_bytes + added_bytes, now);
        added_bytes
    }
}

pub(super) struct HedgeTimer {
    historical_delay: Duration,
    data_fragment_count: usize,
    /// The latency and the received bytes of each response with a valid fragment, ascending.
    samples: Vec<(Duration, u64)>,
    correct_latency: Duration,
    /// The sums of the intervals in which a correct validator was awaited.
    measured_bytes: u64,
    measured_duration: Duration,
    /// The bytes of all intervals.
    total_bytes: u64,
    /// The end of the first interval without a correct validator, which has the last bytes of one,
    /// and `total_bytes` then.
    rest_start: Option<(Instant, u64)>,
    interval_bytes: u64,
    /// The most that one request has added to `interval_bytes` at once.
    max_request_bytes: u64,
    interval_start: Instant,
    is_link_full: bool,
    had_spare_capacity: bool,
    has_spare_capacity: bool,
    is_deadline_at_risk: bool,
    /// Whether more than `f` validators have a request that is not late.
    pub is_correct_validator_awaited: bool,
}

impl HedgeTimer {
    pub fn new(historical_delay: Duration, data_fragment_count: usize) -> Self {
        Self {
            historical_delay,
            data_fragment_count,
            samples: Vec::new(),
            correct_latency: Duration::ZERO,
            measured_bytes: 0,
            measured_duration: Duration::ZERO,
            total_bytes: 0,
            rest_start: None,
            interval_bytes: 0,
            max_request_bytes: 0,
            interval_start: Instant::now(),
            is_link_full: false,
            had_spare_capacity: false,
            has_spare_capacity: false,
            is_deadline_at_risk: false,
            is_correct_validator_awaited: false,
        }
    }

    pub fn is_link_full(&self) -> bool {
        self.is_link_full
    }

    /// Stays true, since replacements can be slow too.
    pub fn is_deadline_at_risk(&self) -> bool {
        self.is_deadline_at_risk
    }

    pub fn get_interval_end(&self) -> Instant {
        self.interval_start + RATE_INTERVAL
    }

    pub fn record_bytes(&mut self, byte_count: u64) {
        self.interval_bytes += byte_count;
        self.max_request_bytes = self.max_request_bytes.max(byte_count);
    }

    /// Follows `record_bytes` for every awaited request.
    pub fn finish_interval(&mut self, now: Instant, deadline: Instant) {
        let byte_count = std::mem::take(&mut self.interval_bytes);
        let duration = now - std::mem::replace(&mut self.interval_start, now);
        self.total_bytes += byte_count;
        if self.is_correct_validator_awaited {
            self.measured_bytes += byte_count;
            self.measured_duration += duration;
            self.rest_start = None;
        } else {
            self.rest_start.get_or_insert((now, self.total_bytes));
            self.is_deadline_at_risk |= self.is_rest_too_slow(now, deadline);
        }
        self.has_spare_capacity = self.has_rest_lost_rate(now)
            || (self.had_spare_capacity && self.has_fast_request(duration));
        self.had_spare_capacity |= self.has_spare_capacity;
        self.max_request_bytes = 0;
        self.is_link_full = self.measured_bytes > 0
            && !self.has_spare_capacity
            && byte_count as f64 > self.compute_expected_bytes(duration) * FULL_LINK_FRACTION;
    }

    /// What the link carries in `duration` at the measured rate.
    fn compute_expected_bytes(&self, duration: Duration) -> f64 {
        self.measured_bytes as f64 * duration.div_duration_f64(self.measured_duration)
    }

    fn get_median_sample(&self) -> Option<(Duration, u64)> {
        self.samples.get(self.samples.len() / 2).copied()
    }

    /// On a full link, the rest take over the share of those that have finished.
    fn has_rest_lost_rate(&self, now: Instant) -> bool {
        let (Some((started_at, initial_bytes)), Some((latency, _))) =
            (self.rest_start, self.get_median_sample())
        else {
            return false;
        };
        let (duration, byte_count) = (now - started_at, self.total_bytes - initial_bytes);
        self.measured_bytes > 0
            && duration >= (2 * RATE_INTERVAL).max(latency / SPARE_CAPACITY_LATENCY_DIVISOR)
            && (byte_count as f64) < self.compute_expected_bytes(duration) * SPARE_CAPACITY_FRACTION
    }

    /// `duration` is the interval's.
    fn has_fast_request(&self, duration: Duration) -> bool {
        self.get_median_sample()
            .is_some_and(|(latency, byte_count)| {
                let expected_bytes = byte_count as f64 * duration.div_duration_f64(latency);
                self.max_request_bytes as f64 >= expected_bytes * SPARE_CAPACITY_FRACTION
            })
    }

    /// When spare capacity makes a request late without further progress, if it does. One with over
    /// half of its bytes is late only once a new request would finish sooner.
    pub fn compute_replacement_time(
        &self,
        sent_at: Instant,
        progress: &Progress,
    ) -> Option<Instant> {
        let (latency, byte_count) = self
            .get_median_sample()
            .filter(|_| self.has_spare_capacity)?;
        let byte_ratio = progress.received_bytes as f64 / byte_count.max(1) as f64;
        let factor = byte_ratio / SPARE_CAPACITY_MIN_RATE_FRACTION.min(1.0 - byte_ratio);
        (0.0..f64::from(CORRECT_LATENCY_FACTOR))
            .contains(&factor)
            .then(|| sent_at + latency.mul_f64(factor).max(MAX_HEDGE_DELAY))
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
        let is_starved =
            self.is_link_full && (progress.received_bytes > 0 || self.is_link_crowded());
        let max_delay = MAX_HEDGE_DELAY.max(self.correct_latency * CORRECT_LATENCY_FACTOR);
        match (self.is_correct_validator_awaited, is_starved) {
            (true, true) => return self.get_interval_end() + RATE_INTERVAL,
            (true, false) => return sent_at + silence_delay,
            (false, true) => return sent_at + max_delay,
            (false, false) if self.is_link_full => return sent_at + MAX_HEDGE_DELAY,
            (false, false) => {}
        }
        let peer_delay = self.compute_peer_delay(progress).unwrap_or(max_delay);
        sent_at + peer_delay.min(max_delay).min(silence_delay)
    }

    /// Whether the `f` or fewer awaited validators would miss `deadline` at their combined rate, while
    /// a correct one can still meet it.
    fn is_rest_too_slow(&self, now: Instant, deadline: Instant) -> bool {
        let (Some((started_at, initial_bytes)), Some((latency, response_bytes))) =
            (self.rest_start, self.get_median_sample())
        else {
            return false;
        };
        let (duration, free_duration) = (now - started_at, deadline.saturating_duration_since(now));
        let missing_bytes =
            (response_bytes * self.data_fragment_count as u64).saturating_sub(self.total_bytes);
        let expected_bytes = (self.total_bytes - initial_bytes) as f64
            * (free_duration.saturating_sub(RATE_INTERVAL)).div_duration_f64(duration);
        duration >= MAX_HEDGE_DELAY
            && latency < free_duration
            && expected_bytes < missing_bytes as f64
    }

    fn is_link_crowded(&self) -> bool {
        let bytes_per_second = self.measured_bytes as f64 / self.measured_duration.as_secs_f64();
        bytes_per_second < MIN_CONNECTION_BYTES_PER_SECOND * self.data_fragment_count as f64
    }

    fn compute_peer_delay(&self, progress: &Progress) -> Option<Duration> {
        let (latency, byte_count) = self.get_median_sample()?;
        let byte_ratio = progress.received_bytes as f64 / byte_count.max(1) as f64;
        let rate_delay = latency.mul_f64(byte_ratio.min(MAX_BYTE_RATIO) / MIN_RATE_FRACTION);
        // A measured link that is not full explains no delay.
        let max_idle_delay = match self.measured_bytes > 0 && !self.is_link_crowded() {
            true => 2 * RATE_INTERVAL,
            false => MAX_HEDGE_DELAY,
        };
        let min_delay = (latency * MEDIAN_LATENCY_FACTOR).min(max_idle_delay);
        Some(rate_delay.max(min_delay).max(self.historical_delay))
    }
}
