//! The correction of a local clock that the validators reject.

use crate::{Client, Reader};
use certda_core::{Parameters, Timestamp, check_vote_window};
use std::time::Duration;

/// Most requests reach a quorum sooner, so a validator with a wrong clock causes no samples.
const SAMPLE_DELAY: Duration = Duration::from_secs(1);

/// The offset to the clocks of a quorum, for a request that too few refusals cannot correct.
pub(super) async fn sample_clock_offset(
    client: Client,
    offset: ClockOffset,
) -> Option<ClockOffset> {
    tokio::time::sleep(SAMPLE_DELAY).await;
    let validator_time = Reader::new(client.clone())
        .get_validator_time()
        .await
        .ok()?;
    // Faulty validators can lower a sample without bound. A correct one accepts the present offset,
    // or more than `f` would refuse it, and the others are within the allowance of that one.
    let now = client.environment.now();
    let min_time = offset.correct_time(now) - client.network.parameters().clock_allowance;
    Some(ClockOffset::from_times(now, validator_time.max(min_time)))
}

/// Milliseconds from the local clock to the validators' clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ClockOffset(i64);

impl ClockOffset {
    pub fn from_times(local_time: Timestamp, validator_time: Timestamp) -> Self {
        let overflow_value = if validator_time < local_time {
            i64::MIN
        } else {
            i64::MAX
        };
        let difference = validator_time.0.checked_signed_diff(local_time.0);
        Self(difference.unwrap_or(overflow_value))
    }

    pub fn correct_time(self, local_time: Timestamp) -> Timestamp {
        Timestamp(local_time.0.saturating_add_signed(self.0))
    }

    /// Whether a validator that refused a timestamp with this offset accepts one with `sample`.
    pub fn is_improved_by(
        self,
        sample: Self,
        mut reports: impl Iterator<Item = Self>,
        parameters: &Parameters,
        now: Timestamp,
    ) -> bool {
        let is_accepted = |own: Self, report: Self| {
            check_vote_window(parameters, own.correct_time(now), report.correct_time(now)).is_ok()
        };
        // A report omits the request's delay, so a refused offset may appear to be accepted.
        let is_distant =
            Duration::from_millis(self.0.abs_diff(sample.0)) > parameters.clock_allowance;
        reports
            .any(|report| is_accepted(sample, report) && (is_distant || !is_accepted(self, report)))
    }

    /// Moves only as far as more than `max_faulty` of `reports` agree, so never past the offset of
    /// an honest validator.
    pub fn apply_reports(&mut self, mut reports: Vec<Self>, max_faulty: usize) {
        reports.sort_unstable();
        let lower_bound = reports.iter().rev().nth(max_faulty);
        let upper_bound = reports.get(max_faulty);
        if let Some(bound) = lower_bound.filter(|bound| **bound > *self) {
            *self = *bound;
        } else if let Some(bound) = upper_bound.filter(|bound| **bound < *self) {
            *self = *bound;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_offset(reports: &[i64]) -> i64 {
        let mut offset = ClockOffset::default();
        offset.apply_reports(reports.iter().copied().map(ClockOffset).collect(), 2);
        offset.0
    }

    #[test]
    fn faulty_reports_never_move_the_offset_past_an_honest_one() {
        assert_eq!(estimate_offset(&[i64::MAX, i64::MAX]), 0);
        assert_eq!(estimate_offset(&[i64::MAX, i64::MAX, 60]), 60);
        assert_eq!(estimate_offset(&[i64::MAX, i64::MAX, -60]), 0);
        assert_eq!(estimate_offset(&[i64::MIN, i64::MIN, -60]), -60);
        assert_eq!(estimate_offset(&[i64::MIN, i64::MIN, 60, 61, 62]), 60);
    }
}
