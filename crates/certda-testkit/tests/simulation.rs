//! The simulation's quick set. `certda-testkit simulate` runs any number of seeds.

use certda_testkit::simulation::{
    EPOCH_CHANGE_SEEDS, FIRST_DELEGATION_SEED, FIRST_LONG_OUTAGE_SEED, FIRST_RETENTION_CHANGE_SEED,
    FIRST_REVOCATION_SEED, SEAT_TURNOVER_SEEDS, run_seed, run_seeds,
};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;

const QUICK_SEED_COUNT: u64 = 150;
const LONG_OUTAGE_SEED_COUNT: u64 = 30;
const MAX_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();

/// Returns how often each event occurred.
fn assert_seeds_pass(seeds: impl Iterator<Item = u64> + Send) -> BTreeMap<String, u64> {
    let thread_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let (mut failure, mut event_counts) = (None, BTreeMap::new());
    run_seeds(seeds, thread_count.min(MAX_THREAD_COUNT), |report| {
        for (name, count) in report.event_counts {
            *event_counts.entry(name).or_default() += count;
        }
        let violation = report.violation.map(|violation| (report.seed, violation));
        failure = failure.take().or(violation);
        failure.is_none()
    });
    if let Some((seed, violation)) = failure {
        panic!(
            "seed {seed} failed {}: {}",
            violation.check, violation.detail
        );
    }
    event_counts
}

#[test]
fn quick_seeds_pass_and_exercise_the_faults() {
    let event_counts = assert_seeds_pass(0..QUICK_SEED_COUNT);
    for name in [
        "abandoner/k_minus_one",
        "app/burst",
        "app/conflict",
        "app/equal_block",
        "app/killed",
        "app/lower_fast_quorum",
        "app/overlap",
        "app/preempted",
        "app/retry",
        "app/sequence_required",
        "app/state_certified",
        "app/state_certified_with_sequence",
        "app/synchronized",
        "app/wipe_during_takeover",
        "attack/ConfirmWithoutBlob",
        "attack/PrepareInvalidEncoding",
        "attack/PrepareOnFew",
        "attack/UnsignedIntents",
        "chain/DroppedChain",
        "chain/Fork",
        "chain/HiddenChain",
        "chain/ReplayedMark",
        "completion/round",
        "equivocator/completed",
        "fault/BitFlip",
        "fault/NetworkPowerLoss",
        "fault/UndetectedRollback",
        "fault/Wipe",
        "read/bytes",
        "read/head",
        "read/invalid_encoding",
        "recovery",
        "validator/DiscardPrepares",
        "validator/FalsePreemptions",
        "validator/LyingCompleter",
        "validator/PromiseLies",
    ] {
        assert!(
            event_counts.contains_key(name),
            "no seed has {name}: {event_counts:?}"
        );
    }
}

#[test]
fn seeds_with_long_outages_pass() {
    assert_seeds_pass(FIRST_LONG_OUTAGE_SEED..FIRST_LONG_OUTAGE_SEED + LONG_OUTAGE_SEED_COUNT);
}

/// Any change of timing gives these seeds other faults, so each bug also has a scripted test.
/// `journal/simulation-checks.md` lists them.
#[test]
fn seeds_that_once_failed_pass() {
    // A wiped validator reported `Ready` while a holder of a hidden blob was unreachable.
    let ready_too_early = [174, 417];
    // A damaged fragment of a blob with fewer than `k` holders stayed in the missing list.
    let never_ready = [2708, 2961];
    assert_seeds_pass(ready_too_early.into_iter().chain(never_ready));
    // A reader replaced a validator's head with the lower one that it gave after a power loss.
    assert_seeds_pass([27685, 47792].into_iter());
    // A writer that could not retrieve a certified header's blob answered `SequenceGap`.
    assert_seeds_pass([34775, 49452, 56605].into_iter());
    // The only holder of an old head did not claim its ancestors, which a replaced key had signed.
    assert_seeds_pass([460_217].into_iter());
    // A torn write kept a lock without its grant, and the peers rejected every catch-up answer.
    assert_seeds_pass([57563].into_iter());
    // Receipts completed a blob after one of its voters had recovered from a wipe.
    assert_seeds_pass([20541].into_iter());
    // A vote without its fragment kept a validator from `Ready`.
    assert_seeds_pass([9964, 47493, 54356, 55841, 72330, 77942, 81081, 83829].into_iter());
    // A liar denied a lost header, and did not vote for its replacement.
    assert_seeds_pass([28502].into_iter());
    // A takeover started over just before its call timed out, so the error did not ask the app for its bytes.
    assert_seeds_pass([6804].into_iter());
    // A recovered validator had adopted a prepared intent, and the app did not supply its bytes.
    assert_seeds_pass([14484].into_iter());
    // A seat's previous operator answered a round after its successor had voted.
    assert_seeds_pass([321_709].into_iter());
    // `k` validators had two different old certificates of one state.
    assert_seeds_pass([452_542].into_iter());
}

#[test]
fn seeds_with_revocations_pass() {
    let counts = assert_seeds_pass((FIRST_REVOCATION_SEED..).take(48));
    for event in ["admin/revocation", "admin/grant", "app/revoked"] {
        assert!(counts.contains_key(event), "no seed had the event {event}");
    }
}

#[test]
fn seeds_with_delegations_pass() {
    let counts = assert_seeds_pass((FIRST_DELEGATION_SEED..).take(48));
    for event in [
        "app/delegation",
        "app/key_replaced",
        "thief/attack",
        "thief/completion",
    ] {
        assert!(counts.contains_key(event), "no seed had the event {event}");
    }
}

#[test]
fn seeds_that_replace_every_seat_beside_idle_apps_pass() {
    let counts = assert_seeds_pass(SEAT_TURNOVER_SEEDS.take(12));
    for event in ["epoch/retention", "epoch/turnover"] {
        assert!(counts.contains_key(event), "no seed had the event {event}");
    }
}

#[test]
fn seeds_with_epoch_changes_pass() {
    let counts = assert_seeds_pass(EPOCH_CHANGE_SEEDS.take(64));
    for event in [
        "Replacement",
        "Handover",
        "Rotation",
        "Move",
        "retired",
        "seat_wait",
        "forgery",
        "forged_times",
    ] {
        assert!(
            counts.contains_key(&format!("epoch/{event}")),
            "no seed had the event {event}"
        );
    }
    let seed = EPOCH_CHANGE_SEEDS.start;
    assert_eq!(run_seed(seed), run_seed(seed));
}

#[test]
fn seeds_with_changes_of_the_retention_pass() {
    let counts = assert_seeds_pass((FIRST_RETENTION_CHANGE_SEED..).take(24));
    assert!(counts.contains_key("epoch/retention"));
}

#[test]
#[ignore = "takes minutes"]
fn further_seeds_pass() {
    assert_seeds_pass(QUICK_SEED_COUNT..1500);
}

#[test]
fn a_seed_gives_the_same_trace_twice() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
    assert_ne!(run_seed(0).trace_hash, run_seed(1).trace_hash);
}
