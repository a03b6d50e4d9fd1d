//! Dates another writer's mark on this writer's monotonic clock, from the ages that validators report.

use super::context::Context;
use super::rounds::is_synchronization;
use certda_core::{RoundPromise, Timestamp, ValidatorIndex, WriterRound};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Bounds of the time at which a mark was accepted. `None` is earlier than any `Instant`.
#[derive(Clone, Copy, Default)]
pub(super) struct MarkTime {
    pub earliest: Option<Instant>,
    pub latest: Option<Instant>,
}

/// What the promises of the current takeover report.
#[derive(Default)]
pub(super) struct MarkTimes(BTreeMap<ValidatorIndex, (WriterRound, MarkTime)>);

impl MarkTimes {
    /// For a `promise` that has just arrived, and was requested at `requested_at` or later.
    pub fn record_promise(
        &mut self,
        validator: ValidatorIndex,
        promise: &RoundPromise,
        requested_at: Instant,
    ) {
        if let Some((mark, age_ms)) = promise.intents.mark.zip(promise.mark_age_ms) {
            let age = Duration::from_millis(age_ms);
            let time = MarkTime {
                // The age is rounded down.
                earliest: requested_at.checked_sub(age + Duration::from_millis(1)),
                latest: Instant::now().checked_sub(age),
            };
            self.0.insert(validator, (mark.round, time));
        }
    }

    /// Each bound from the ages holds for at least one correct validator.
    ///
    /// No `synchronize` on a correct clock is later than the number of its round, or of a higher one.
    /// That narrows the bounds of an ordinary mark, and replaces the ages after the validators' restarts.
    pub fn compute_mark_time(&self, context: &Context, round: WriterRound) -> MarkTime {
        let times = self.0.values().filter(|(own, _)| *own == round);
        let (mut earliest, mut latest): (Vec<_>, Vec<_>) =
            times.map(|(_, own)| (own.earliest, own.latest)).unzip();
        earliest.sort_unstable_by_key(|time| std::cmp::Reverse(*time));
        latest.sort_unstable();
        let number_age = (context.get_corrected_time()).duration_since(Timestamp(round.number));
        let numbered_at = Instant::now().checked_sub(number_age);
        let index = context.thresholds().max_faulty();
        MarkTime {
            earliest: earliest.get(index).copied().flatten(),
            latest: match latest.get(index) {
                Some(&latest) if is_synchronization(&round) => latest,
                Some(&latest) => latest.min(numbered_at),
                None => numbered_at,
            },
        }
    }
}
