//! Each [`Mutation`] violates a property, so the searches can fail.

use super::random_runs::check_random_runs;
use super::scenarios::{FOUR, FOUR_WITH_A_LIAR, check_scenario, create_upgrade};
use super::upgrade::LOCK_OF_CERTIFIED_BLOB;
use super::*;

/// These fail first if a writer can drop a signed header.
const EARLIER_PROPERTIES: &[Property] = &[
    Property::FreeSequence,
    Property::NoDroppedBlock,
    Property::NoSplitLocks,
    Property::NoWait,
];

const WIPE: Scenario = Scenario {
    wipe_count: 1,
    ..FOUR_WITH_A_LIAR
};

fn mutate_scenario(mutation: Mutation, scenario: Scenario) -> Scenario {
    Scenario {
        mutation: Some(mutation),
        unchecked_properties: EARLIER_PROPERTIES,
        ..scenario
    }
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn a_signature_needs_the_whole_fast_quorum() {
    check_scenario(mutate_scenario(Mutation::FastQuorum, FOUR_WITH_A_LIAR));
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn a_drop_needs_the_whole_threshold() {
    check_scenario(mutate_scenario(Mutation::DropThreshold, FOUR_WITH_A_LIAR));
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn a_candidate_needs_a_confirmed_intent() {
    check_scenario(mutate_scenario(
        Mutation::Finish,
        Scenario {
            writer_count: 3,
            ..FOUR_WITH_A_LIAR
        },
    ));
}

#[test]
#[should_panic(expected = "violated: no earlier block takes a sequence")]
fn a_free_sequence_needs_a_mark() {
    check_scenario(Scenario {
        mutation: Some(Mutation::Mark),
        writer_count: 3,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn a_recovery_must_restore_prepared_intents() {
    check_scenario(mutate_scenario(Mutation::Recovery, WIPE));
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn an_omission_needs_the_drop_threshold() {
    check_scenario(mutate_scenario(Mutation::Omission, WIPE));
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn an_answer_must_expire() {
    check_scenario(mutate_scenario(Mutation::AnswerExpiry, WIPE));
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn an_ancestor_needs_answers_in_the_same_round() {
    check_random_runs(
        mutate_scenario(
            Mutation::Ancestor,
            Scenario {
                chain_length: 2,
                ..FOUR_WITH_A_LIAR
            },
        ),
        5_000,
    );
}

#[test]
#[should_panic(expected = "violated: no two ordinary headers")]
fn a_lost_header_needs_the_replacement_domain() {
    check_scenario(mutate_scenario(
        Mutation::ReplacementRange,
        Scenario {
            fast_quorum: 3,
            expiry_count: 1,
            ..FOUR
        },
    ));
}

#[test]
#[should_panic(expected = "violated: a new writer needs neither")]
fn a_locked_header_needs_its_expired_fragments() {
    check_scenario(Scenario {
        mutation: Some(Mutation::KeptFragments),
        expiry_count: 1,
        ..FOUR
    });
}

#[test]
#[should_panic(expected = "violated: no earlier block takes a sequence")]
fn an_upgraded_network_needs_its_upgrade_time() {
    check_scenario(Scenario {
        mutation: Some(Mutation::UpgradeTime),
        unchecked_properties: &[Property::NoWait],
        ..create_upgrade(LOCK_OF_CERTIFIED_BLOB, FOUR)
    });
}
