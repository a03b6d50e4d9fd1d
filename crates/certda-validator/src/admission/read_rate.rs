//! The rate that all readers share. While apps write, it leaves the CPU and the uplink to the votes.

use crate::config::Limits;
use certda_net::RateLimiter;
use std::time::Duration;
use tokio::time::Instant;

const BURST: Duration = Duration::from_millis(100);
/// A request delays votes about as much as this many more bytes in its response.
const REQUEST_COST_BYTES: u64 = 4 << 10;
/// Readers may always take this multiple of the fragment bytes being written, which a small
/// committee needs.
const READ_BYTES_PER_WRITTEN_BYTE: u64 = 4;
/// The measured write rate is 0 when writes start, and a writer must still read its head.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;

#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub request_count: u64,
    pub byte_count: usize,
}

impl Cost {
    pub fn from_bytes(byte_count: usize) -> Self {
        Self {
            request_count: 0,
            byte_count,
        }
    }

    pub fn to_bytes(self) -> u64 {
        self.request_count * REQUEST_COST_BYTES + self.byte_count as u64
    }
}

/// A limit on requests and a limit on bytes.
pub(super) struct CostLimiter {
    requests: RateLimiter,
    bytes: RateLimiter,
}

impl CostLimiter {
    pub fn new(requests_per_second: u64, bytes_per_second: u64, burst: Duration) -> Self {
        Self {
            requests: RateLimiter::new(requests_per_second, burst),
            bytes: RateLimiter::new(bytes_per_second, burst),
        }
    }

    /// Returns the delay that was due before the charge.
    pub fn charge(&mut self, cost: Cost) -> Duration {
        let now = Instant::now();
        (self.requests.charge(cost.request_count, now))
            .max(self.bytes.charge(cost.byte_count as u64, now))
    }
}

pub(super) struct ReadRate {
    limiter: CostLimiter,
    min_bytes_per_second_while_writing: u64,
    /// `None` while no app is writing.
    bytes_per_second_while_writing: Option<u64>,
    limiter_while_writing: RateLimiter,
}

impl ReadRate {
    pub fn new(limits: &Limits) -> Self {
        let requests_per_second = limits.read_requests_per_second.get();
        let bytes_per_second = limits.read_bytes_per_second.as_u64();
        let min_bytes_per_second = limits.read_bytes_per_second_while_writing.as_u64();
        Self {
            limiter: CostLimiter::new(requests_per_second, bytes_per_second, BURST),
            min_bytes_per_second_while_writing: min_bytes_per_second.max(MIN_BYTES_PER_SECOND),
            bytes_per_second_while_writing: None,
            limiter_while_writing: RateLimiter::new(0, BURST),
        }
    }

    /// Takes the fragment bytes written a second, and returns the readers' bytes a second. Both
    /// are `None` while no app is writing.
    pub fn set_write_rate(&mut self, write_rate: Option<u64>) -> Option<u64> {
        self.bytes_per_second_while_writing = write_rate.map(|write_rate| {
            (READ_BYTES_PER_WRITTEN_BYTE * write_rate).max(self.min_bytes_per_second_while_writing)
        });
        self.bytes_per_second_while_writing
    }

    /// The time until the readers are out of debt.
    pub fn get_delay(&mut self) -> Duration {
        self.charge(Cost::default())
    }

    /// Returns the delay that was due before the charge.
    pub fn charge(&mut self, cost: Cost) -> Duration {
        let delay = self.limiter.charge(cost);
        let Some(bytes_per_second) = self.bytes_per_second_while_writing else {
            return delay;
        };
        self.limiter_while_writing.set_rate(bytes_per_second);
        delay.max((self.limiter_while_writing).charge(cost.to_bytes(), Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_setting_of_zero_does_not_block_reads_when_writes_start() {
        let mut rate = ReadRate::new(&Limits {
            read_bytes_per_second_while_writing: bytesize::ByteSize(0),
            ..Limits::default()
        });
        rate.set_write_rate(Some(0));
        rate.charge(Cost::from_bytes(256 << 10));
        assert_eq!(rate.get_delay(), Duration::from_secs(1) - BURST);
        rate.set_write_rate(Some(1 << 20));
        assert_eq!(rate.get_delay(), Duration::ZERO);
    }
}
