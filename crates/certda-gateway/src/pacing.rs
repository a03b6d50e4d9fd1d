//! Keeps an app within its quota, for the sake of the apps that share its connections.
//!
//! A validator holds a proposal that exceeds its app's quota in the connection's buffers, and stops
//! reading a connection that causes many refusals. Both delay every app on that connection (P4).

use crate::error::{ApiError, Reason};
use certda_core::Quota;
use certda_net::RateLimiter;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Validators also charge retries and repair, so the gateway leaves a part of the quota unused.
const QUOTA_PERCENT: u64 = 90;
/// Three quarters of the validators' bursts, since writes do not arrive there evenly.
const BYTE_BURST: Duration = Duration::from_secs(6);
const REQUEST_BURST: Duration = Duration::from_secs(3);
/// A write that would wait longer is refused.
const MAX_DELAY: Duration = Duration::from_secs(5);

pub struct WritePacer {
    quota: Quota,
    limiters: Mutex<Limiters>,
}

struct Limiters {
    bytes: RateLimiter,
    requests: RateLimiter,
}

impl WritePacer {
    pub fn new(quota: Quota) -> Self {
        let scale_rate = |rate: u64| (rate.saturating_mul(QUOTA_PERCENT) / 100).max(1);
        let limiters = Mutex::new(Limiters {
            bytes: RateLimiter::new(scale_rate(quota.bytes_per_second), BYTE_BURST),
            requests: RateLimiter::new(scale_rate(quota.requests_per_second.into()), REQUEST_BURST),
        });
        Self { quota, limiters }
    }

    /// Charges a write of `size` bytes, and returns how long it must wait. A refusal costs nothing.
    pub fn reserve_write(&self, size: u64) -> Result<Duration, ApiError> {
        let (mut limiters, now) = (self.limiters.lock(), Instant::now());
        let delay = (limiters.bytes.get_delay(now)).max(limiters.requests.get_delay(now));
        if delay > MAX_DELAY {
            return Err(Reason::Overloaded.with_message(format!(
                "the app's quota of {} bytes and {} requests a second is exhausted for {} ms",
                self.quota.bytes_per_second,
                self.quota.requests_per_second,
                delay.as_millis()
            )));
        }
        limiters.bytes.charge(size, now);
        limiters.requests.charge(1, now);
        Ok(delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn admits_a_burst_then_delays_then_refuses() {
        let pacer = WritePacer::new(Quota {
            bytes_per_second: 1000,
            requests_per_second: 1000,
        });
        let reserve_seconds = || Some(pacer.reserve_write(3600).ok()?.as_secs());
        let delays = [(); 5].map(|()| reserve_seconds());
        assert_eq!(delays, [Some(0), Some(0), Some(2), None, None]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(reserve_seconds(), Some(5));
    }
}
