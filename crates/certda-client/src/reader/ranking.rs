//! Which validators to ask first, and how long to wait for them before asking others.
//!
//! A failure suspends a validator: it is asked only when the others do not suffice. When the
//! suspension ends it gets one request. A success restores it, and a failure doubles the suspension.

use certda_core::{Thresholds, ValidatorIndex};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Below this, scheduling noise on a LAN would cause hedges.
pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(15);
pub(super) const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// Doubled for each penalty level.
const BASE_SUSPENSION: Duration = Duration::from_millis(125);
/// A validator that returns is used again within 16 s.
const MAX_PENALTY_LEVEL: u8 = 7;
const SUCCESSES_PER_PENALTY_LEVEL: u8 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Late, unreachable, refusing, or without the data. Honest validators do this too.
    NotServed,
    /// An answer that no honest validator gives.
    InvalidAnswer,
}

#[derive(Clone, Copy, Default)]
struct ValidatorRecord {
    smoothed_latency: Option<Duration>,
    penalty_level: u8,
    success_count: u8,
    last_failure_at: Option<Instant>,
    suspended_until: Option<Instant>,
}

impl ValidatorRecord {
    fn suspend(&mut self, now: Instant) {
        self.suspended_until = Some(now + BASE_SUSPENSION * (1 << self.penalty_level));
    }

    /// Requests that were in flight together fail together, and count as one.
    fn is_after_last_failure(&self, sent_at: Instant) -> bool {
        self.last_failure_at
            .is_none_or(|failure_at| failure_at < sent_at)
    }
}

pub(super) struct Ranking {
    records: Mutex<Vec<ValidatorRecord>>,
}

impl Ranking {
    pub(super) fn new(thresholds: Thresholds) -> Self {
        let records = vec![ValidatorRecord::default(); thresholds.validator_count()];
        Self {
            records: Mutex::new(records),
        }
    }

    /// By validator index: 0, or the penalty level of a suspended validator.
    pub(super) fn get_penalties(&self) -> Vec<u8> {
        let now = Instant::now();
        let get_penalty = |record: &ValidatorRecord| match record.suspended_until {
            Some(until) if now < until => record.penalty_level,
            _ => 0,
        };
        self.records.lock().iter().map(get_penalty).collect()
    }

    /// Twice the latency that two thirds of the validators stay within. A third that answers
    /// slowly on purpose cannot raise it.
    pub(super) fn compute_hedge_delay(&self) -> Option<Duration> {
        let records = self.records.lock();
        let mut latencies: Vec<_> = records
            .iter()
            .filter_map(|record| record.smoothed_latency)
            .collect();
        drop(records);
        let index = latencies.len().checked_sub(1)? * 2 / 3;
        let latency = *latencies.select_nth_unstable(index).1;
        Some((latency * 2).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY))
    }

    /// Renews a suspension that has ended, so that only this request probes the validator.
    pub(super) fn record_request(&self, validator: ValidatorIndex) {
        let now = Instant::now();
        let record = &mut self.records.lock()[validator.to_usize()];
        if record.suspended_until.is_some_and(|until| until <= now) {
            record.suspend(now);
        }
    }

    pub(super) fn record_success(
        &self,
        validator: ValidatorIndex,
        sent_at: Instant,
        latency: Duration,
    ) {
        let record = &mut self.records.lock()[validator.to_usize()];
        let previous_latency = record.smoothed_latency.unwrap_or(latency);
        record.smoothed_latency = Some((previous_latency * 3 + latency) / 4);
        if !record.is_after_last_failure(sent_at) {
            return;
        }
        record.suspended_until = None;
        record.success_count += 1;
        if record.success_count == SUCCESSES_PER_PENALTY_LEVEL {
            record.success_count = 0;
            record.penalty_level = record.penalty_level.saturating_sub(1);
        }
    }

    pub(super) fn record_failure(
        &self,
        validator: ValidatorIndex,
        sent_at: Instant,
        failure: Failure,
    ) {
        let now = Instant::now();
        let record = &mut self.records.lock()[validator.to_usize()];
        let added_levels = match failure {
            Failure::InvalidAnswer => 4,
            Failure::NotServed if record.is_after_last_failure(sent_at) => 1,
            Failure::NotServed => return,
        };
        record.penalty_level = MAX_PENALTY_LEVEL.min(record.penalty_level + added_levels);
        record.success_count = 0;
        record.last_failure_at = Some(now);
        record.suspend(now);
    }
}
