//! The share of a validator's capacity that it spends as a repairer.
//!
//! It is a rate of bytes, and no measurement of the votes can lower it, so repair always finishes.
//! Within that rate, repair runs on the background threads, which get less of a saturated CPU. The network
//! has no such priorities, so a batch crosses it in slices, and a vote waits behind one slice at most.

use crate::config::Limits;
use certda_core::to_milliseconds;
use certda_net::RateLimiter;
use std::time::Duration;
use tokio::time::Instant;

const BURST: Duration = Duration::from_millis(50);
/// The lookup, the read and the Merkle path of a fragment cost about as much as this much of its data.
const FRAGMENT_OVERHEAD_BYTES: u64 = 2 << 10;
/// While apps write, a repairer reads at least this much of a batch at a time.
const MIN_SLICE_BYTES: u64 = 2 << 20;
/// With this multiple of the fragment bytes being written, a third of the validators can be rebuilt
/// at three times the ingest, however high that is.
const REPAIR_BYTES_PER_WRITTEN_BYTE: u64 = 3;

/// What a fragment of `length` bytes counts as, when it is fetched or sent.
pub(super) fn compute_fragment_cost(length: usize) -> u64 {
    length as u64 + FRAGMENT_OVERHEAD_BYTES
}

pub(super) struct RepairShare {
    limiter: RateLimiter,
    max_bytes_per_second: u64,
    min_bytes_per_second_while_writing: u64,
    /// The moving average of the time that the read of a slice takes.
    read_duration: Duration,
}

impl RepairShare {
    pub fn new(limits: &Limits) -> Self {
        let max_bytes_per_second = limits.repair_bytes_per_second.as_u64();
        Self {
            limiter: RateLimiter::new(max_bytes_per_second, BURST),
            max_bytes_per_second,
            min_bytes_per_second_while_writing: (limits.repair_bytes_per_second_while_writing)
                .as_u64(),
            read_duration: Duration::ZERO,
        }
    }

    /// The time until the next batch may start. `write_rate` is the fragment bytes written a second,
    /// or `None` while no app is writing.
    pub fn compute_delay(&mut self, write_rate: Option<u64>) -> Duration {
        self.limiter.set_rate(self.compute_rate(write_rate));
        self.limiter.get_delay(Instant::now())
    }

    fn compute_rate(&self, write_rate: Option<u64>) -> u64 {
        let share = write_rate.map_or(u64::MAX, |write_rate| {
            (REPAIR_BYTES_PER_WRITTEN_BYTE * write_rate)
                .max(self.min_bytes_per_second_while_writing)
        });
        share.min(self.max_bytes_per_second)
    }

    /// The blob bytes to read at a time: what half of the share moves during one read. The other half
    /// is for the deliveries, or for a second batch. So distant holders get longer slices.
    pub fn compute_slice_bytes(&self, write_rate: Option<u64>) -> usize {
        let rate = self.compute_rate(write_rate) / 2;
        let byte_count = (rate / 1000).saturating_mul(to_milliseconds(self.read_duration));
        let byte_count = write_rate.map_or(u64::MAX, |_| byte_count.max(MIN_SLICE_BYTES));
        usize::try_from(byte_count).unwrap_or(usize::MAX)
    }

    pub fn record_read(&mut self, duration: Duration) {
        self.read_duration = (3 * self.read_duration + duration) / 4;
    }

    pub fn charge_bytes(&mut self, byte_count: u64) {
        self.limiter.charge(byte_count, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_are_short_beside_writes_unless_the_holders_are_distant() {
        let mut share = RepairShare::new(&Limits::default());
        for (duration_ms, expected_mib) in [(10, 2), (300, 7), (10, 2)] {
            (0..50).for_each(|_| share.record_read(Duration::from_millis(duration_ms)));
            assert_eq!(share.compute_slice_bytes(Some(0)) >> 20, expected_mib);
            assert_eq!(share.compute_slice_bytes(None), usize::MAX);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_share_grows_with_the_writes_up_to_the_limit_without_them() {
        let cases = [(None, 256), (Some(0), 48), (Some(20), 60), (Some(200), 256)];
        for (written_mib, expected_mib) in cases {
            let write_rate = written_mib.map(|mib: u64| mib << 20);
            let mut share = RepairShare::new(&Limits::default());
            assert_eq!(share.compute_delay(write_rate), Duration::ZERO);
            share.charge_bytes(expected_mib << 20);
            assert_eq!(
                share.compute_delay(write_rate),
                Duration::from_secs(1) - BURST
            );
        }
    }
}
