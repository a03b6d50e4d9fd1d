//! A rate whose unused units accumulate, for work that is charged long after its cause.

use std::time::Duration;
use tokio::time::Instant;

pub(super) struct Allowance {
    units_per_second: f64,
    /// Negative in debt.
    balance: f64,
    updated_at: Instant,
    created_at: Instant,
    /// Credited for the time before `created_at`.
    initial_period: Duration,
    /// Bounds the time for which units accumulate.
    max_period: Duration,
}

impl Allowance {
    pub fn new(initial_period: Duration, max_period: Duration) -> Self {
        Self {
            units_per_second: 0.0,
            balance: 0.0,
            updated_at: Instant::now(),
            created_at: Instant::now(),
            initial_period,
            max_period,
        }
    }

    /// Keeps the balance, so that what an earlier rate admitted causes no debt at a lower one.
    /// A higher rate is backdated, because this validator may learn of it long after the others.
    pub fn set_rate(&mut self, units_per_second: u64) {
        self.charge_units(0, Instant::now());
        let increase = (units_per_second as f64 - self.units_per_second).max(0.0);
        let period = (self.initial_period + self.created_at.elapsed()).min(self.max_period);
        self.balance += increase * period.as_secs_f64();
        self.units_per_second = units_per_second as f64;
    }

    pub fn charge_units(&mut self, units: u64, now: Instant) {
        self.balance = self.compute_balance(now) - units as f64;
        self.updated_at = now;
    }

    pub fn charge_period(&mut self, period: Duration) {
        self.balance -= self.count_units(period);
    }

    pub fn has_units(&self, units: u64, now: Instant) -> bool {
        self.compute_balance(now) >= units as f64
    }

    /// The time until the debt is repaid.
    pub fn get_delay(&self, now: Instant) -> Duration {
        let debt = self.compute_balance(now).min(0.0).abs();
        Duration::try_from_secs_f64(debt / self.units_per_second.max(1.0)).unwrap_or(Duration::MAX)
    }

    fn compute_balance(&self, now: Instant) -> f64 {
        let refilled = self.balance + self.count_units(now - self.updated_at);
        refilled.min(self.count_units(self.max_period).max(self.balance))
    }

    fn count_units(&self, period: Duration) -> f64 {
        self.units_per_second * period.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_higher_rate_also_covers_the_time_before_it_was_known() {
        let mut allowance = Allowance::new(Duration::from_secs(2), Duration::from_secs(1000));
        allowance.set_rate(1);
        tokio::time::advance(Duration::from_secs(98)).await;
        allowance.set_rate(10);
        allowance.charge_units(1010, Instant::now());
        allowance.set_rate(10);
        assert_eq!(allowance.get_delay(Instant::now()), Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn units_accumulate_for_the_maximum_period_and_outlast_a_lower_rate() {
        let mut allowance = Allowance::new(Duration::from_secs(2), Duration::from_secs(100));
        allowance.set_rate(10);
        allowance.charge_units(30, Instant::now());
        assert_eq!(allowance.get_delay(Instant::now()), Duration::from_secs(1));
        tokio::time::advance(Duration::from_secs(1000)).await;
        allowance.set_rate(1);
        allowance.charge_units(1005, Instant::now());
        assert_eq!(allowance.get_delay(Instant::now()), Duration::from_secs(5));
    }
}
