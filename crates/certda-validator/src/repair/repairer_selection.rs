//! Which validator is asked to repair a blob.
//!
//! The candidates depend on the blob id alone, so validators that lack the same blob ask the same
//! repairer, which decodes it once, and the decoding is spread over all validators.

use certda_core::{BlobId, FragmentIndex, Network, Thresholds, ValidatorIndex, hash_with_domain};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// Every fourth attempt is the validator's own, which no lying repairer can make fail.
const OWN_ATTEMPT_PERIOD: u32 = 4;
const MIN_SUSPENSION: Duration = Duration::from_secs(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(60);
/// A batch is stalled after this many times the median duration, and no sooner than the minimum.
const STALL_FACTOR: u32 = 5;
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);

/// The validators that may be asked for `blob_id`, the preferred one first.
///
/// That is the holder of fragment 0. The blobs of its batches then have their systematic fragments
/// on the same `k` validators, so a batch takes `k` requests instead of nearly `n`.
pub(super) fn list_candidates(network: &Network, blob_id: BlobId) -> Vec<ValidatorIndex> {
    let validator_count = network.thresholds().validator_count();
    let mut candidates = vec![network.codec().locate_fragment(blob_id, FragmentIndex(0))];
    for bytes in hash_with_domain("certda/v1/repairer", &blob_id)
        .as_chunks()
        .0
    {
        let index = usize::from(u16::from_le_bytes(*bytes)) % validator_count;
        let candidate = ValidatorIndex(u16::try_from(index).unwrap_or(0));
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
    /// The latest batch of each validator, so that `f` of them cannot move the median.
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

    /// The repairers for the next attempt at a blob, the preferred one first.
    pub fn order_candidates(
        &self,
        mut candidates: Vec<ValidatorIndex>,
        failure_count: u32,
    ) -> Vec<ValidatorIndex> {
        let now = Instant::now();
        candidates.retain(|candidate| self.is_available(*candidate, now));
        if candidates.is_empty() || failure_count % OWN_ATTEMPT_PERIOD == OWN_ATTEMPT_PERIOD - 1 {
            return vec![self.own_index];
        }
        let first_index = failure_count as usize % candidates.len();
        candidates.rotate_left(first_index);
        candidates
    }

    /// How long a batch may take before other repairers get its blobs.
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
    use certda_core::{Ed25519SecretKey, Parameters, ValidatorKeys};

    fn create_network(validator_count: u8) -> Network {
        let validators = (0..validator_count).map(|index| {
            ValidatorKeys::from_seed([index; 32]).to_info(format!("validator-{index}.invalid:1"))
        });
        let admin_key = Ed25519SecretKey::from_seed([255; 32]).public_key();
        Network::new(admin_key, Parameters::default(), validators.collect()).unwrap()
    }

    fn list_blob_ids() -> impl Iterator<Item = BlobId> {
        (0..2000_u32).map(|index| BlobId(hash_with_domain("test", &index)))
    }

    #[test]
    fn the_preferred_repairer_holds_fragment_zero() {
        let network = create_network(10);
        for blob_id in list_blob_ids() {
            let repairer = list_candidates(&network, blob_id)[0];
            assert_eq!(network.codec().assign_fragment(blob_id, repairer).0, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn spreads_blobs_and_avoids_a_failed_repairer_until_its_suspension_ends() {
        let network = create_network(10);
        let select_for_many_blobs = |selection: &RepairerSelection, failure_count| -> Vec<_> {
            let candidates = list_blob_ids().map(|blob_id| list_candidates(&network, blob_id));
            candidates
                .map(|candidates| selection.order_candidates(candidates, failure_count)[0])
                .collect()
        };
        let mut selection = RepairerSelection::new(network.thresholds(), ValidatorIndex(0));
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
