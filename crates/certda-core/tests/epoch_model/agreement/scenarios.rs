use super::{AGREEMENT, Mutation, Scenario, TERMINATION};
use crate::checker::{assert_violation, check_model};

fn create_scenario(attempt_count: u8, wipe_count: u8) -> Scenario {
    Scenario {
        attempt_count,
        wipe_count,
        ..Scenario::default()
    }
}

fn create_termination_scenario(attempt_count: u8, wipe_count: u8) -> Scenario {
    Scenario {
        checks_termination: true,
        ..create_scenario(attempt_count, wipe_count)
    }
}

fn assert_refuted(scenario: Scenario, mutation: Mutation, expected_invariant: &str) {
    let mutation = Some(mutation);
    assert_violation(
        Scenario {
            mutation,
            ..scenario
        },
        expected_invariant,
    );
}

#[test]
fn three_attempts_agree() {
    check_model(create_scenario(3, 0));
}

#[test]
fn two_attempts_with_a_wipe_agree_and_terminate() {
    check_model(create_termination_scenario(2, 1));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn three_attempts_with_two_wipes_agree() {
    check_model(create_scenario(3, 2));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn three_attempts_with_a_wipe_agree_and_terminate() {
    check_model(create_termination_scenario(3, 1));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn four_attempts_agree() {
    check_model(create_scenario(4, 0));
}

#[test]
fn each_voting_rule_is_necessary_for_agreement() {
    for mutation in [
        Mutation::SkipCommit,
        Mutation::ApproveTwiceInAttempt,
        Mutation::IgnoreLock,
        Mutation::CommitClosedAttempt,
    ] {
        assert_refuted(create_scenario(2, 0), mutation, AGREEMENT);
    }
}

#[test]
fn a_lower_attempt_must_not_release_a_lock() {
    assert_refuted(
        create_scenario(3, 0),
        Mutation::ReleaseOnLowerAttempt,
        AGREEMENT,
    );
}

#[test]
#[ignore = "takes 20 s of CPU time"]
fn two_mutations_need_four_attempts_to_fork() {
    for mutation in [
        Mutation::ReleaseOnSameDraft,
        Mutation::AddCommitsOfAllAttempts,
    ] {
        assert_refuted(create_scenario(4, 0), mutation, AGREEMENT);
    }
}

#[test]
fn each_recovery_rule_is_necessary_for_agreement() {
    for mutation in [
        Mutation::RecoverByClock,
        Mutation::ApproveBeforeReplication,
        Mutation::CountLocksAcrossLoss,
        Mutation::SkipLockRecovery,
    ] {
        assert_refuted(create_scenario(2, 1), mutation, AGREEMENT);
    }
}

#[test]
fn two_attempts_with_two_wipes_agree_and_terminate() {
    check_model(create_termination_scenario(2, 2));
}

#[test]
fn two_wipes_refute_a_stored_decision_and_a_quorum_without_a_common_instant() {
    for mutation in [
        Mutation::RecoverByClockAndDecideOnce,
        Mutation::CountReservationsAcrossLoss,
    ] {
        assert_refuted(create_scenario(2, 2), mutation, AGREEMENT);
    }
}

#[test]
fn each_progress_rule_is_necessary_for_termination() {
    for mutation in [
        Mutation::ApproveOneDraft,
        Mutation::KeepLockForEver,
        Mutation::LockClosedAttempt,
        Mutation::SkipWithdrawal,
    ] {
        assert_refuted(create_termination_scenario(2, 0), mutation, TERMINATION);
    }
}
