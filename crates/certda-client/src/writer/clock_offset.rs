//! The correction of a local clock that the validators reject.

use super::context::Context;
use crate::{ReadError, Reader};
use certda_core::Timestamp;
use std::sync::Arc;
use std::time::Duration;

/// Most rounds reach a quorum sooner, so a validator with a wrong clock causes no samples.
const SAMPLE_DELAY: Duration = Duration::from_secs(1);

/// The offset to the clocks of a quorum, for a round that too few refusals cannot correct.
pub(super) async fn sample_clock_offset(context: Arc<Context>) -> Result<ClockOffset, ReadError> {
    tokio::time::sleep(SAMPLE_DELAY).await;
    let client = &context.client;
    let validator_time = Reader::new(client.clone()).get_validator_time().await?;
    // Faulty validators can lower a sample without bound. A correct one accepts the present offset,
    // or more than `f` would refuse it, and the others are within the allowance of that one.
    let min_time = context.get_corrected_time() - client.network.parameters().clock_allowance;
    let validator_time = validator_time.max(min_time);
    Ok(ClockOffset::from_times(
        client.environment.now(),
        validator_time,
    ))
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

    pub fn compute_distance(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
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
