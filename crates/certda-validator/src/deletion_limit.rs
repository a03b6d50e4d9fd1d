//! Bounds the time by which the store deletes, so that a brief step of all clocks loses nothing (S13).

use crate::expiry::{ClockSample, compute_max_lag};
use certda_core::{Parameters, Timestamp};

/// The limit advances at most this many times as fast as the monotonic clock.
const MAX_RATE: u32 = 2;

fn advance_at_max_rate(sample: ClockSample) -> Timestamp {
    sample.extrapolate_time() + (MAX_RATE - 1) * sample.sampled_at.elapsed()
}

#[derive(Default)]
pub(crate) struct DeletionLimit {
    /// The store's time at the start, until the limit from there has reached the agreed time. No monotonic
    /// clock spans a restart, so a downtime looks like a step.
    stored_time: Option<ClockSample>,
    follows_peers: bool,
    /// It starts at the own clock, and again at the first agreed time.
    limit: Option<ClockSample>,
    has_agreed_time: bool,
    /// The target of the forward step that the limit has not reached.
    step: Option<ClockSample>,
}

impl DeletionLimit {
    /// `stored_time` is `None` for a store without a certificate.
    pub fn new(stored_time: Option<Timestamp>) -> Self {
        Self {
            stored_time: stored_time.map(ClockSample::new),
            ..Self::default()
        }
    }

    /// Makes [`Self::record_peer_time`] shorten the downtime. A validator that can wait does not depend
    /// on its peers, since those with new disks have only the clocks for their time.
    pub fn follow_peers(&mut self) {
        self.follows_peers = true;
    }

    /// `peer_time` is one by which a correct peer deletes, so a downtime up to it is no step.
    pub fn record_peer_time(&mut self, peer_time: Timestamp) {
        if let Some(stored) = self.stored_time.as_mut().filter(|_| self.follows_peers) {
            stored.add_offset(peer_time.duration_since(advance_at_max_rate(*stored)));
        }
    }

    /// Returns the time for the store's maintenance, which is at most `now`.
    pub fn advance_time(
        &mut self,
        parameters: &Parameters,
        now: Timestamp,
        agreed_time: Option<Timestamp>,
    ) -> Timestamp {
        let Some(retention) = parameters.retention else {
            return now;
        };
        if agreed_time.is_some() && !self.has_agreed_time {
            (self.limit, self.step, self.has_agreed_time) = (None, None, true);
        }
        let max_lag = compute_max_lag(parameters);
        let target = agreed_time.unwrap_or(now) + max_lag;
        let mut limit = self.limit.map_or(target, advance_at_max_rate);
        self.step
            .take_if(|step| target + max_lag < step.extrapolate_time());
        // Whatever was promised before such a step has had its whole retention.
        if let Some(step) = self
            .step
            .take_if(|step| step.sampled_at.elapsed() > retention.saturating_add(max_lag))
        {
            limit = limit.max(step.extrapolate_time());
        }
        if target <= limit + max_lag {
            self.step = None;
        } else if self.step.is_none() {
            let step = target.duration_since(limit);
            tracing::warn!(
                ?step,
                "the clocks stepped forward; deletion catches up gradually"
            );
            self.step = Some(ClockSample::new(target));
        }
        limit = limit.min(target);
        self.limit = Some(ClockSample::new(limit));
        self.stored_time.take_if(|stored| {
            (self.has_agreed_time && advance_at_max_rate(*stored) >= target)
                || stored.sampled_at.elapsed() > retention.saturating_add(max_lag)
        });
        (self.stored_time.map_or(limit, advance_at_max_rate))
            .min(limit)
            .min(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::time::{Instant, advance};

    const START_S: u64 = 1_800_000_000;
    const YEAR_S: i64 = 365 * 86_400;
    /// `compute_max_lag` of the default parameters.
    const MAX_LAG_S: i64 = 12;

    /// Each phase has a duration, and the offsets of the own clock and of the agreed time. Returns
    /// the offset of the result at the end of each. All are in seconds, and the retention is 1,000.
    async fn run_phases(phases: &[(u64, i64, Option<i64>)]) -> Vec<i64> {
        let retention = Some(Duration::from_secs(1000));
        let parameters = Parameters {
            retention,
            ..Parameters::default()
        };
        let (mut limit, started_at) = (DeletionLimit::default(), Instant::now());
        let read_clock = |offset_s| {
            Timestamp((START_S + started_at.elapsed().as_secs()).strict_add_signed(offset_s) * 1000)
        };
        let mut offsets_s = Vec::new();
        for &(duration_s, own_s, agreed_s) in phases {
            let mut time = Timestamp(0);
            for _ in 0..duration_s {
                advance(Duration::from_secs(1)).await;
                time = limit.advance_time(&parameters, read_clock(own_s), agreed_s.map(read_clock));
            }
            offsets_s.push((time.0.cast_signed() - read_clock(0).0.cast_signed()) / 1000);
        }
        offsets_s
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_of_all_clocks_counts_only_after_a_retention() {
        let (correct, ahead) = (|s| (s, 0, Some(0)), |s| (s, YEAR_S, Some(YEAR_S)));
        let phases = [correct(5), ahead(900), correct(1), ahead(900), ahead(200)];
        let lead_s = 900 + MAX_LAG_S;
        assert_eq!(run_phases(&phases).await, [0, lead_s, 0, lead_s, YEAR_S]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_own_clock_lowers_the_time_only_while_it_is_behind() {
        let phases = [
            (5, -YEAR_S, None),
            (5, -YEAR_S, Some(0)),
            (1, 0, Some(0)),
            (5000, YEAR_S, Some(0)),
        ];
        assert_eq!(run_phases(&phases).await, [-YEAR_S, -YEAR_S, 0, MAX_LAG_S]);
    }
}
