//! What a seed decides before the run starts.
//!
//! Each seed enables a random subset of the faults and adversaries. A run with all of them would
//! rarely repeat any one often enough to reach a deep state.

use super::faults::{Fault, MAX_FAULT_DURATION};
use super::random::Random;
use crate::apps::AppBehavior;
use crate::validators::ValidatorBehavior;
use certda_core::{Parameters, Thresholds, ValidatorIndex};
use std::collections::BTreeMap;
use std::time::Duration;

/// These answer catch-up queries, which a full pass beside `f` Byzantine validators needs.
const CATCH_UP_LIARS: [ValidatorBehavior; 3] = [
    ValidatorBehavior::CatchUpLies,
    ValidatorBehavior::FalseDenials,
    ValidatorBehavior::SignEverything,
];

/// This seed and all higher ones have [long outages](Scenario::lengthen_outages).
pub const FIRST_LONG_OUTAGE_SEED: u64 = 1_000_000;
/// In each million seeds, those from this offset have revocations. Earlier seeds keep their scenarios.
pub const FIRST_REVOCATION_SEED: u64 = 500_000;
/// In each million seeds, those from this offset up to [`FIRST_REVOCATION_SEED`] have delegations.
pub const FIRST_DELEGATION_SEED: u64 = 400_000;
/// Those of them from this offset also have epoch changes, revocations or both.
pub const FIRST_COMBINED_SEED: u64 = 450_000;
/// In each million seeds, these have epoch and retention changes, and replace every seat after the faults.
pub const SEAT_TURNOVER_SEEDS: std::ops::Range<u64> = 290_000..300_000;
/// In each million seeds, these have epoch changes. A quarter of them have revocations too.
pub const EPOCH_CHANGE_SEEDS: std::ops::Range<u64> = 300_000..400_000;
/// Those of them from this offset start with a finite retention, which amendments change.
pub const FIRST_RETENTION_CHANGE_SEED: u64 = 380_000;
/// Longer than the 60 s that a recovering validator waits for holders, and than every retention.
const MAX_LONG_OUTAGE: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub(super) struct Scenario {
    pub thresholds: Thresholds,
    pub parameters: Parameters,
    /// The behaviors of each Byzantine validator. It draws one at every start.
    pub byzantine: BTreeMap<ValidatorIndex, Vec<ValidatorBehavior>>,
    /// How many honest validators may have a loss at one time.
    pub max_loss_count: usize,
    /// One validator is wiped beside `f` Byzantine ones. P2 and P3 must hold even then, while P1
    /// and P4 are not promised, so the run has no healing phase.
    pub is_over_budget: bool,
    pub fault_duration: Duration,
    /// The longest duration of one fault.
    pub max_outage: Duration,
    pub faults: Vec<Fault>,
    pub mean_fault_gap_ms: u64,
    pub max_latency_ms: u64,
    pub delay_spike_probability: f64,
    pub reset_probability: f64,
    pub max_commit_delay_ms: u64,
    pub max_job_stall_ms: u64,
    pub honest_app_count: usize,
    pub mean_post_gap: Duration,
    pub app_crash_probability: f64,
    /// The attacks of one dishonest app, in order.
    pub attacks: Vec<AppBehavior>,
    pub has_equivocator: bool,
    pub has_abandoner: bool,
    pub has_chain_attacker: bool,
    /// The most states that an honest app posts at one time.
    pub max_burst_length: usize,
    pub added_app_latency: Duration,
    pub writers: WriterScenario,
    /// The admin revokes the first honest app and admits it again, in turn.
    pub has_revocations: bool,
    /// The first honest app replaces its writer key, and a thief uses the replaced ones.
    pub has_delegations: bool,
    pub has_epoch_changes: bool,
    /// The Byzantine validators hold every key of the old epochs.
    pub has_leaked_keys: bool,
    /// They sign true states again with other timestamps and epochs, instead of forging heads.
    pub has_forged_times: bool,
    /// They forge only the times of each app's last expired state, so that peers complete their comparisons with them.
    pub has_forged_expired_states: bool,
    pub has_retention_changes: bool,
    /// Every honest seat is replaced after the faults, within the retention of the apps' blocks.
    pub has_seat_turnover: bool,
}

/// How the honest apps use their writers.
#[derive(Debug)]
pub(super) struct WriterScenario {
    /// That a failing writer keeps running beside its successor.
    pub overlap_probability: f64,
    /// That a validator is wiped while a new writer starts, if the budget allows it.
    pub takeover_wipe_probability: f64,
    /// That the posts of a burst name their sequences.
    pub sequence_probability: f64,
    /// Each writer draws its `fast_quorum` from `q..=n`.
    pub has_fast_quorums: bool,
    /// The honest apps start with a mark that has this `replacement_end`.
    pub first_replacement_end: Option<u64>,
}

impl WriterScenario {
    fn draw(random: &Random) -> Self {
        Self {
            overlap_probability: random.choose_item(&[0.0, 0.1, 0.5]),
            takeover_wipe_probability: random.choose_item(&[0.0, 0.0, 0.5]),
            sequence_probability: random.choose_item(&[0.0, 0.5, 1.0]),
            has_fast_quorums: random.draw_chance(0.5),
            first_replacement_end: random.choose_item(&[None, Some(0), Some(0), Some(2)]),
        }
    }
}

impl Scenario {
    pub fn draw(random: &Random) -> Self {
        let validator_count =
            random.choose_item(&[4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7, 7, 7, 7, 10]);
        let thresholds = Thresholds::new(validator_count).expect("every count is at least 4");
        let max_faulty = thresholds.max_faulty();
        let is_over_budget = random.draw_chance(0.06);
        let (byzantine_count, behaviors) = match is_over_budget {
            true => (max_faulty, &CATCH_UP_LIARS[..]),
            false => {
                let counts = [random.draw_count(0..=max_faulty), max_faulty - 1];
                (
                    random.choose_item(&counts),
                    ValidatorBehavior::list_adversaries(),
                )
            }
        };
        let draw_behaviors = |index| {
            let behaviors = (0..random.draw_count(1..=2)).map(|_| random.choose_item(behaviors));
            (index, behaviors.collect())
        };
        let validators = random.shuffle_items(thresholds.validator_indexes());
        let fault_duration = random.draw_duration(10_000..=30_000);
        let clock_allowance = random.choose_item(&[0, 200, 1000].map(Duration::from_millis));
        let mut faults = random.shuffle_items(Fault::ALL);
        faults.truncate(random.draw_count(1..=8));
        faults.extend(random.draw_chance(0.4).then_some(Fault::Wipe));
        faults.extend(random.draw_chance(0.2).then_some(Fault::BitFlip));
        Self {
            thresholds,
            parameters: Parameters {
                max_blob_bytes: 64 << 10,
                vote_window: clock_allowance + random.draw_duration(1000..=2500),
                clock_allowance,
                retention: (random.draw_chance(0.25))
                    .then(|| random.draw_duration(10_000..=40_000)),
            },
            byzantine: (validators.into_iter().take(byzantine_count))
                .map(draw_behaviors)
                .collect(),
            max_loss_count: max_faulty - byzantine_count + usize::from(is_over_budget),
            is_over_budget,
            fault_duration,
            max_outage: MAX_FAULT_DURATION,
            faults,
            mean_fault_gap_ms: random.choose_item(&[400, 1200, 3000]),
            max_latency_ms: random.choose_item(&[2, 15, 80]),
            delay_spike_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.02]),
            reset_probability: random.choose_item(&[0.0, 0.0, 0.003, 0.03]),
            max_commit_delay_ms: random.choose_item(&[2, 10, 100]),
            max_job_stall_ms: random.choose_item(&[0, 100, 1500]),
            honest_app_count: random.draw_count(1..=2),
            mean_post_gap: fault_duration / random.choose_item(&[2, 4, 8]),
            app_crash_probability: random.choose_item(&[0.0, 0.2, 0.6, 0.8]),
            attacks: (0..random.draw_count(0..=3))
                .map(|_| random.choose_item(AppBehavior::list_single_write_attacks()))
                .collect(),
            has_equivocator: is_over_budget || random.draw_chance(0.4),
            has_abandoner: random.draw_chance(0.3),
            has_chain_attacker: random.draw_chance(if is_over_budget { 0.8 } else { 0.4 }),
            max_burst_length: random.choose_item(&[1, 1, 1, 1, 1, 3, 3, 3, 6, 6, 6, 12]),
            added_app_latency: random.choose_item(&[0, 0, 0, 75].map(Duration::from_millis)),
            writers: WriterScenario::draw(&Random::new(random.draw_seed())),
            has_revocations: false,
            has_delegations: false,
            has_epoch_changes: false,
            has_leaked_keys: false,
            has_forged_times: false,
            has_forged_expired_states: false,
            has_retention_changes: false,
            has_seat_turnover: false,
        }
    }

    pub fn draw_retention(&self, random: &Random) -> Duration {
        match self.has_seat_turnover {
            true => random.draw_duration(1_000_000..=6_000_000),
            false => random.draw_duration(10_000..=60_000),
        }
    }

    /// Spreads about as many faults over a longer time, so that they do not all overlap.
    pub fn lengthen_outages(&mut self) {
        self.max_outage = MAX_LONG_OUTAGE;
        self.fault_duration *= 6;
        self.mean_fault_gap_ms *= 6;
        self.mean_post_gap *= 3;
    }

    pub fn is_honest(&self, validator: ValidatorIndex) -> bool {
        !self.byzantine.contains_key(&validator)
    }

    pub fn list_honest(&self) -> Vec<ValidatorIndex> {
        let validators = self.thresholds.validator_indexes();
        validators.filter(|index| self.is_honest(*index)).collect()
    }
}
