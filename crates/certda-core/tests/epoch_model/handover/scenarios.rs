use super::state::Header::{self, A, AA, B, BB};
use super::{AUTHENTIC_HEADS, FRESH_READS, Mutation, ONE_CHAIN, Scenario};
use crate::checker::{PROGRESS, assert_violation, check_model};
use crate::committee::Committees;

const RIVALS: &[Header] = &[A, B];
const RIVALS_AND_SUCCESSOR: &[Header] = &[A, B, BB];
const RIVAL_CHAINS: &[Header] = &[A, B, AA, BB];
const HONEST_CHAIN: &[Header] = &[A, AA];

/// Four seats, of which seat 3 starts with a liar.
fn create_scenario(
    headers: &'static [Header],
    amendments: &'static [&'static [usize]],
) -> Scenario {
    let committees = Committees {
        fault_limit: 1,
        amendments,
        liars: &[3],
    };
    Scenario {
        headers,
        committees,
        ..Scenario::default()
    }
}

/// Seven seats, of which seats 5 and 6 start with liars.
fn create_large_scenario(
    headers: &'static [Header],
    amendments: &'static [&'static [usize]],
) -> Scenario {
    let committees = Committees {
        fault_limit: 2,
        amendments,
        liars: &[5, 6],
    };
    Scenario {
        headers,
        committees,
        ..Scenario::default()
    }
}

fn set_liars(mut scenario: Scenario, liars: &'static [usize]) -> Scenario {
    scenario.committees.liars = liars;
    scenario
}

fn add_wipe(scenario: Scenario) -> Scenario {
    Scenario {
        wipe_count: scenario.wipe_count + 1,
        ..scenario
    }
}

fn add_leak(scenario: Scenario) -> Scenario {
    Scenario {
        leak_epoch: Some(2),
        ..scenario
    }
}

fn add_progress_check(scenario: Scenario) -> Scenario {
    Scenario {
        checks_progress: true,
        ..scenario
    }
}

/// The liar is replaced first. Then a correct validator is replaced by a liar.
fn create_moving_liar_scenario(headers: &'static [Header]) -> Scenario {
    set_liars(create_scenario(headers, &[&[3], &[0]]), &[3, 5])
}

fn assert_refuted(scenario: Scenario, mutation: Mutation, expected_invariant: &str) {
    let scenario = Scenario {
        mutation: Some(mutation),
        checks_only_forks: expected_invariant == ONE_CHAIN,
        ..scenario
    };
    assert_violation(scenario, expected_invariant);
}

#[test]
fn a_new_seat_beside_a_liar_and_a_wipe() {
    check_model(add_wipe(create_scenario(RIVALS, &[&[0]])));
}

#[test]
fn a_new_seat_with_a_chained_vote() {
    check_model(create_scenario(RIVALS_AND_SUCCESSOR, &[&[0]]));
}

#[test]
fn two_new_seats_in_a_row_with_leaked_keys() {
    check_model(add_leak(create_scenario(RIVALS, &[&[0], &[1]])));
}

#[test]
fn a_liar_leaves_and_another_joins() {
    check_model(add_leak(create_moving_liar_scenario(RIVALS)));
}

#[test]
fn an_honest_chain_continues_beside_a_silent_liar() {
    check_model(add_progress_check(add_leak(create_scenario(
        HONEST_CHAIN,
        &[&[], &[]],
    ))));
}

#[test]
fn an_honest_chain_continues_after_two_new_seats() {
    let scenario = create_scenario(&[A], &[&[3], &[0]]);
    check_model(add_progress_check(add_wipe(scenario)));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn rival_chains_with_a_new_seat_and_two_wipes() {
    check_model(add_wipe(add_wipe(create_scenario(RIVAL_CHAINS, &[&[0]]))));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn two_new_seats_and_a_wipe_that_forgets_the_amendments() {
    check_model(add_wipe(create_scenario(RIVALS, &[&[0], &[1]])));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn two_new_seats_with_a_chained_vote_and_leaked_keys() {
    check_model(add_leak(create_scenario(
        RIVALS_AND_SUCCESSOR,
        &[&[0], &[1]],
    )));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn two_rotations_with_a_chained_vote_a_wipe_and_leaked_keys() {
    check_model(add_wipe(add_leak(create_scenario(
        RIVALS_AND_SUCCESSOR,
        &[&[], &[]],
    ))));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn a_liar_leaves_and_another_joins_with_a_wipe() {
    check_model(add_wipe(create_moving_liar_scenario(RIVALS)));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn an_honest_chain_continues_after_a_new_seat_and_leaked_keys() {
    let scenario = create_scenario(HONEST_CHAIN, &[&[], &[3]]);
    check_model(add_progress_check(add_leak(scenario)));
}

#[test]
fn seven_seats_of_which_two_change_at_once() {
    check_model(create_large_scenario(RIVALS, &[&[0, 1]]));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn seven_seats_of_which_a_liar_leaves_while_another_joins_with_a_wipe() {
    let scenario = create_large_scenario(RIVALS, &[&[0, 6]]);
    check_model(add_wipe(set_liars(scenario, &[5, 6, 7])));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn seven_seats_with_a_rotation_a_new_seat_and_leaked_keys() {
    check_model(add_leak(create_large_scenario(RIVALS, &[&[], &[0]])));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn an_honest_chain_continues_with_a_new_seat_beside_a_silent_liar() {
    let scenario = set_liars(create_large_scenario(&[A], &[&[], &[0]]), &[6]);
    check_model(add_progress_check(add_leak(scenario)));
}

#[test]
fn each_handover_rule_is_necessary_for_one_chain() {
    for mutation in [
        Mutation::ClearLocksInNewEpoch,
        Mutation::VoteInClosedEpoch,
        Mutation::AddVotesOfAllEpochs,
        Mutation::SkipRecoveryOfNewSeat,
        Mutation::RecoverFromEarlierEpoch,
    ] {
        assert_refuted(create_scenario(RIVALS, &[&[0]]), mutation, ONE_CHAIN);
    }
}

#[test]
fn answers_of_different_epochs_hide_a_state() {
    let scenario = create_scenario(&[A], &[&[0]]);
    assert_refuted(scenario, Mutation::ReadFromAllEpochs, FRESH_READS);
}

#[test]
fn a_new_seat_without_a_full_pass_hides_a_state() {
    let scenario = create_scenario(&[A], &[&[0]]);
    assert_refuted(scenario, Mutation::SkipRecoveryOfNewSeat, FRESH_READS);
}

#[test]
fn each_rule_for_old_certificates_is_necessary_for_one_chain() {
    for mutation in [
        Mutation::TrustAllEpochs,
        Mutation::ConfirmWithLocks,
        Mutation::ConfirmWithFaultLimit,
    ] {
        let scenario = add_leak(create_scenario(RIVALS_AND_SUCCESSOR, &[&[], &[]]));
        assert_refuted(scenario, mutation, ONE_CHAIN);
    }
}

#[test]
fn a_recovery_that_skips_an_unconfirmed_head_forks() {
    let scenario = create_scenario(RIVALS, &[&[], &[0]]);
    assert_refuted(scenario, Mutation::SkipUnconfirmedHead, ONE_CHAIN);
}

#[test]
fn keys_of_the_previous_epoch_must_stay_within_the_fault_limit() {
    let scenario = Scenario {
        leak_epoch: Some(1),
        ..create_scenario(RIVALS, &[&[]])
    };
    assert_violation(scenario, AUTHENTIC_HEADS);
}

#[test]
fn each_progress_rule_is_necessary() {
    let rotations = add_progress_check(create_scenario(&[A], &[&[], &[]]));
    assert_refuted(rotations, Mutation::RefuseRenewal, PROGRESS);
    let replacements = set_liars(
        add_progress_check(create_scenario(&[A], &[&[0], &[1]])),
        &[],
    );
    assert_refuted(replacements, Mutation::AmendBeyondFaultLimit, PROGRESS);
}
