//! Numbers a writer's rounds, and delays them while other writers of its app are active.

use super::collector::FIRST_BACKOFF;
use super::context::Context;
use super::guarded_sequences::GuardedSequences;
use certda_core::WriterRound;
use std::time::Duration;
use tokio::time::Instant;

/// A takeover with a candidate, and one block, take up to half of these round trips.
const BACKOFF_ROUND_TRIP_COUNT: u32 = 16;
/// Another writer cannot take a round and certify a block in fewer.
const HANDOVER_ROUND_TRIP_COUNT: u32 = 4;
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Whether a `synchronize` has taken `round`.
pub(super) fn is_synchronization(round: &WriterRound) -> bool {
    round.nonce.0 & 1 != 0
}

pub(super) struct RoundSchedule {
    /// Identifies this writer in all of its rounds.
    nonce: [u8; 16],
    min_number: u64,
    /// Those of the latest round, or of the next one while the chain has none.
    pub guarded_sequences: GuardedSequences,
    /// The interruptions since this writer's last block.
    failure_count: u32,
    earliest_time: Instant,
    /// When a quorum last accepted one of this writer's rounds.
    accepted_at: Option<Instant>,
    random: fastrand::Rng,
}

impl RoundSchedule {
    pub fn new(context: &Context) -> Self {
        let seed = context.client.environment.generate_seed();
        Self {
            nonce: std::array::from_fn(|index| seed[index]),
            min_number: 0,
            guarded_sequences: GuardedSequences::default(),
            failure_count: 0,
            earliest_time: Instant::now(),
            accepted_at: None,
            random: fastrand::Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|index| {
                seed[16 + index]
            }))),
        }
    }

    /// The clock is a guess at a number above the other writers'. A wrong one costs a round trip.
    ///
    /// With `is_for_synchronize`, the number is no earlier than the time of any correct clock.
    pub fn sign_next_round(&mut self, context: &Context, is_for_synchronize: bool) -> WriterRound {
        let now = context.get_corrected_time();
        let lead = context.get_max_clock_difference() * is_for_synchronize.into();
        let number = self.min_number.max((now + lead).0);
        self.min_number = number.saturating_add(1);
        let bits = self.guarded_sequences.encode_nonce_bits() | u64::from(is_for_synchronize);
        let nonce = (bits, self.nonce);
        WriterRound::sign(&context.key, context.network_id(), number, nonce)
    }

    pub fn is_own_round(&self, round: &WriterRound) -> bool {
        round.nonce.1 == self.nonce
    }

    pub fn get_earliest_time(&self) -> Instant {
        self.earliest_time
    }

    pub fn record_acceptance(&mut self) {
        self.accepted_at = Some(Instant::now());
    }

    pub fn record_progress(&mut self) {
        self.failure_count = 0;
    }

    /// Without `is_contended`, the other writer may have stopped long ago, so a stale round and a wrong
    /// guess are both followed by a round at once.
    pub fn handle_preemption(
        &mut self,
        context: &Context,
        round: &WriterRound,
        is_contended: bool,
    ) {
        self.min_number = self.min_number.max(round.number.saturating_add(1));
        self.guarded_sequences = GuardedSequences::from_round(round);
        // Otherwise a writer that posts without a pause would end every other writer's takeover.
        let handover = HANDOVER_ROUND_TRIP_COUNT * context.observations.lock().quorum_latency;
        let is_recent = self
            .accepted_at
            .is_some_and(|time| time.elapsed() < handover);
        match is_contended || is_recent || self.failure_count > 1 {
            true => self.delay_next_round(context),
            false => self.failure_count += 1,
        }
    }

    pub fn delay_next_round(&mut self, context: &Context) {
        let latency = context.observations.lock().quorum_latency;
        let unit = FIRST_BACKOFF.max(BACKOFF_ROUND_TRIP_COUNT * latency);
        let limit = unit.saturating_mul(2_u32.saturating_pow(self.failure_count));
        // The latency is one sample, and nothing corrects it during the backoff.
        let limit = (limit.min(MAX_BACKOFF.max(unit))).min(context.client.timeout / 8);
        self.earliest_time = Instant::now() + limit * self.random.u32(512..=1024) / 1024;
        self.failure_count = self.failure_count.saturating_add(1);
    }
}
