//! Which validator is asked to repair a blob.
//!
//! The candidates depend on the blob's timestamp alone, so validators that lack the same blob ask the
//! same repairer, which decodes it once. The blobs of a batch were then written at about the same time,
//! and each holder reads their fragments from one part of its log.

use certda_core::{Thresholds, Timestamp, ValidatorIndex, hash_with_domain};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Every fourth attempt is the validator's own, which no lying repairer can make fail.
const OWN_ATTEMPT_PERIOD: u32 = 4;
const MIN_SUSPENSION: Duration = Duration::from_secs(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(60);
/// A batch is late after a silence of this many times the median response time, and no sooner than the minimum.
const STALL_FACTOR: u32 = 5;
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);

/// The blobs of this much time share their repairers. At the nominal load they fill about one batch.
const TIME_SLOT_MS: u64 = 64;

/// The validators that are asked for a blob which is kept from `timestamp`, the preferred one first.
///
/// Consecutive time slots prefer consecutive validators, which balances even a short history. Each
/// round of `n` slots starts at another one, so that periodic writes do not select a few.
pub(super) fn list_candidates(thresholds: Thresholds, timestamp: Timestamp) -> Vec<ValidatorIndex> {
    let (validator_count, slot) = (
        thresholds.validator_count() as u64,
        timestamp.0 / TIME_SLOT_MS,
    );
    let [byte_0, byte_1, ..] = hash_with_domain("certda/repairer-round", &(slot / validator_count));
    let preferred = slot + u64::from(u16::from_le_bytes([byte_0, byte_1]));
    let hash = hash_with_domain("certda/repairers", &slot);
    let others = (hash.as_chunks().0.iter()).map(|bytes| u64::from(u16::from_le_bytes(*bytes)));
    let mut candidates = Vec::new();
    for draw in [preferred].into_iter().chain(others) {
        let candidate = ValidatorIndex(u16::try_from(draw % validator_count).unwrap_or(0));
        if !candidates.contains(&candidate) {
            candidates.push(candidate);
        }
    }
    candidates
}

struct Suspension {
    end: Instant,
    duration: Duration,
}

pub(super) struct RepairerSelection {
    own_index: ValidatorIndex,
    suspensions: BTreeMap<ValidatorIndex, Suspension>,
    /// The response time of each validator's latest batch, so that `f` of them cannot move the median.
    durations: Vec<Duration>,
}

impl RepairerSelection {
    pub fn new(thresholds: Thresholds, own_index: ValidatorIndex) -> Self {
        Self {
            own_index,
            suspensions: BTreeMap::new(),
            durations: vec![MIN_STALL_DURATION / STALL_FACTOR; thresholds.validator_count()],
        }
    }

    fn is_available(&self, validator: ValidatorIndex, now: Instant) -> bool {
        validator != self.own_index
            && (self.suspensions.get(&validator)).is_none_or(|suspension| suspension.end <= now)
    }

    /// The repairers for the next attempt at a blob, the preferred one first. It is empty if no
    /// candidate is available.
    pub fn order_candidates(
        &self,
        mut candidates: Vec<ValidatorIndex>,
        failure_count: u32,
    ) -> Vec<ValidatorIndex> {
        let now = Instant::now();
        candidates.retain(|candidate| self.is_available(*candidate, now));
        if failure_count % OWN_ATTEMPT_PERIOD == OWN_ATTEMPT_PERIOD - 1 {
            return vec![self.own_index];
        }
        let first_index = failure_count as usize % candidates.len().max(1);
        candidates.rotate_left(first_index);
        candidates
    }

    /// How long a repairer may be silent before its batch is late.
    pub fn compute_stall_duration(&self) -> Duration {
        let mut durations = self.durations.clone();
        let median = *durations.select_nth_unstable(self.durations.len() / 2).1;
        MIN_STALL_DURATION.max(STALL_FACTOR * median)
    }

    pub fn record_duration(&mut self, repairer: ValidatorIndex, duration: Duration) {
        if let Some(latest) = self.durations.get_mut(repairer.to_usize()) {
            *latest = duration;
        }
    }

    /// Shortens the next suspension a little, so that a repairer cannot alternate with failures.
    pub fn record_success(&mut self, repairer: ValidatorIndex) {
        if let Some(suspension) = self.suspensions.get_mut(&repairer) {
            suspension.duration -= suspension.duration / 8;
        }
    }

    /// Suspends a repairer that failed or stalled, for twice as long as the last time.
    pub fn suspend_repairer(&mut self, repairer: ValidatorIndex) {
        let now = Instant::now();
        if self.is_available(repairer, now) {
            let previous = self.suspensions.get(&repairer);
            let previous = previous.map_or(Duration::ZERO, |suspension| suspension.duration);
            let duration = (2 * previous).clamp(MIN_SUSPENSION, MAX_SUSPENSION);
            let end = now + duration;
            self.suspensions
                .insert(repairer, Suspension { end, duration });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One blob a second, as from apps that all write at the same moment.
    fn list_timestamps() -> impl Iterator<Item = Timestamp> {
        (0..2000).map(|second| Timestamp(1000 * second))
    }

    #[test]
    fn a_round_of_time_slots_prefers_every_validator_once() {
        let thresholds = Thresholds::new(10).unwrap();
        let timestamps = (30 * TIME_SLOT_MS..40 * TIME_SLOT_MS).map(Timestamp);
        let mut preferred =
            Vec::from_iter(timestamps.map(|timestamp| list_candidates(thresholds, timestamp)[0]));
        preferred.dedup();
        preferred.sort();
        assert_eq!(preferred, Vec::from_iter(thresholds.validator_indexes()));
    }

    #[tokio::test(start_paused = true)]
    async fn spreads_blobs_and_avoids_a_failed_repairer_until_its_suspension_ends() {
        let thresholds = Thresholds::new(10).unwrap();
        let select_for_many_blobs = |selection: &RepairerSelection, failure_count| -> Vec<_> {
            let candidates =
                list_timestamps().map(|timestamp| list_candidates(thresholds, timestamp));
            candidates
                .map(|candidates| selection.order_candidates(candidates, failure_count)[0])
                .collect()
        };
        let mut selection = RepairerSelection::new(thresholds, ValidatorIndex(0));
        let before = select_for_many_blobs(&selection, 0);
        for index in 1..10 {
            let count = before.iter().filter(|repairer| repairer.0 == index).count();
            assert!(
                (160..290).contains(&count),
                "validator {index} repairs {count} of 2000"
            );
        }
        selection.suspend_repairer(ValidatorIndex(3));
        for (old, new) in before.iter().zip(select_for_many_blobs(&selection, 0)) {
            assert_eq!(*old == new, old.0 != 3);
        }
        tokio::time::advance(MIN_SUSPENSION).await;
        assert_eq!(select_for_many_blobs(&selection, 0), before);
        assert_eq!(
            select_for_many_blobs(&selection, 3),
            [ValidatorIndex(0); 2000]
        );
    }

    #[test]
    fn a_minority_cannot_raise_the_stall_duration() {
        let mut selection = RepairerSelection::new(Thresholds::new(10).unwrap(), ValidatorIndex(0));
        let mut record_slow_batches = |repairers: std::ops::Range<u16>| {
            for index in repairers.cycle().take(100) {
                selection.record_duration(ValidatorIndex(index), Duration::from_secs(2));
            }
            selection.compute_stall_duration()
        };
        assert_eq!(record_slow_batches(1..4), MIN_STALL_DURATION);
        assert_eq!(record_slow_batches(1..7), Duration::from_secs(10));
    }
}
