//! A token bucket that can go into debt.

use std::time::Duration;
use tokio::time::Instant;

/// Debt beyond this is discarded, so that a burst of invalid requests does not block a client for long.
const MAX_DEBT: Duration = Duration::from_secs(60);
/// Ten years, which only keeps an `Instant` from overflowing.
const MAX_STRICT_DEBT: Duration = Duration::from_secs(10 * 366 * 86_400);

/// A request of any cost is admitted once the bucket is out of debt, so none is too large for it.
#[derive(Clone, Debug)]
pub struct RateLimiter {
    units_per_second: u64,
    /// How long an idle bucket accumulates tokens.
    burst: Duration,
    /// When the bucket will be full again.
    full_at: Instant,
    max_debt: Duration,
}

impl RateLimiter {
    pub fn new(units_per_second: u64, burst: Duration) -> Self {
        Self {
            units_per_second,
            burst,
            full_at: Instant::now(),
            max_debt: MAX_DEBT,
        }
    }

    /// A bucket whose debt is never discarded.
    pub fn new_strict(units_per_second: u64, burst: Duration) -> Self {
        Self {
            max_debt: MAX_STRICT_DEBT,
            ..Self::new(units_per_second, burst)
        }
    }

    /// A higher rate repays earlier charges sooner. A lower one applies to later charges only,
    /// because the earlier ones were within the rate of their time.
    pub fn set_rate(&mut self, units_per_second: u64) {
        if units_per_second > self.units_per_second {
            let now = Instant::now();
            let ratio = self.units_per_second as f64 / units_per_second as f64;
            let refill_time = self.full_at.saturating_duration_since(now);
            self.full_at = self.full_at.min(now + refill_time.mul_f64(ratio));
        }
        self.units_per_second = units_per_second;
    }

    /// The time until the bucket is out of debt.
    pub fn get_delay(&self, now: Instant) -> Duration {
        if self.units_per_second == 0 {
            return MAX_DEBT;
        }
        self.full_at.saturating_duration_since(now + self.burst)
    }

    /// Puts the bucket in debt for at least `delay`, unless that is zero.
    pub fn raise_delay(&mut self, delay: Duration, now: Instant) {
        if !delay.is_zero() {
            self.full_at = (self.full_at).max(now + self.burst + delay.min(self.max_debt));
        }
    }

    /// Whether a charge of `units` would leave the bucket out of debt.
    pub fn has_units(&self, units: u64, now: Instant) -> bool {
        let mut charged = self.clone();
        charged.charge(units, now);
        charged.get_delay(now).is_zero()
    }

    /// Takes `units`, and returns the delay that was due before it took them.
    pub fn charge(&mut self, units: u64, now: Instant) -> Duration {
        let delay = self.get_delay(now);
        if self.units_per_second == 0 {
            return delay;
        }
        let max_cost = self.burst + self.max_debt;
        let cost = Duration::try_from_secs_f64(units as f64 / self.units_per_second as f64)
            .map_or(max_cost, |cost| cost.min(max_cost));
        self.full_at = (self.full_at.max(now) + cost).min(now + max_cost);
        delay
    }
}

/// Sleeps for `delay`, without touching the timer in the common case that it is zero.
pub async fn sleep_unless_zero(delay: Duration) {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn admits_a_burst_then_the_sustained_rate() {
        let now = Instant::now();
        let mut limiter = RateLimiter::new(10, Duration::from_secs(2));
        let delays: Vec<_> = (0..23)
            .map(|_| limiter.charge(1, now).as_millis())
            .collect();
        assert_eq!(delays[..21], [0; 21]);
        assert_eq!(delays[21..], [100, 200]);
        assert_eq!(
            limiter.get_delay(now + Duration::from_millis(300)),
            Duration::ZERO
        );
    }

    #[tokio::test(start_paused = true)]
    async fn bounds_debt_and_admits_nothing_at_rate_zero() {
        let now = Instant::now();
        let mut limiter = RateLimiter::new(1, Duration::from_secs(1));
        assert_eq!(limiter.charge(u64::MAX, now), Duration::ZERO);
        assert_eq!(limiter.get_delay(now), MAX_DEBT);
        assert_eq!(
            RateLimiter::new(0, Duration::from_secs(1)).charge(0, now),
            MAX_DEBT
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_higher_rate_shortens_debt_and_a_lower_rate_does_not_prolong_it() {
        let now = Instant::now();
        let mut limiter = RateLimiter::new_strict(10, Duration::from_secs(2));
        limiter.charge(10_000, now);
        for (rate, expected_delay_s) in [(10, 998), (1000, 8), (1, 8)] {
            limiter.set_rate(rate);
            assert_eq!(limiter.get_delay(now).as_secs(), expected_delay_s);
        }
    }
}
