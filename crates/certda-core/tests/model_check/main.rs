//! Exhaustive model checks of the voting and catch-up rules. The ignored ones take minutes of CPU time.
//!
//! [`model`] covers one sequence with clocks, syncs and catch-up rounds; its scenarios are in this file.
//! [`chains`] covers the safety of chained votes, and [`takeover`] the writers of an honest app.

mod chains;
mod fixtures;
mod messages;
mod model;
mod rules;
mod search;
mod state_table;
mod takeover;

use model::{ReducedScenario, Scenario};
use stateright::{Checker, HasDiscoveries, Model};

fn check_scenario(scenario: Scenario) {
    let thread_count = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8);
    let checker = ReducedScenario::new(scenario)
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

fn create_scenario(validator_count: usize, byzantine_count: usize) -> Scenario {
    Scenario {
        validator_count,
        byzantine_count,
        last_second: 1,
        ..Scenario::default()
    }
}

#[test]
fn four_validators_with_a_crash_and_a_wipe() {
    check_scenario(Scenario {
        crash_count: 1,
        wipe_count: 1,
        ..create_scenario(4, 1)
    });
}

#[test]
fn four_validators_with_submitted_certificates() {
    check_scenario(Scenario {
        wipe_count: 1,
        are_certificates_submitted: true,
        ..create_scenario(4, 1)
    });
}

#[test]
fn four_validators_wiped_in_turn() {
    check_scenario(Scenario {
        wipe_count: 2,
        last_second: 2,
        ..create_scenario(4, 1)
    });
}

#[test]
fn four_validators_with_a_rollback() {
    check_scenario(Scenario {
        rollback_count: 1,
        ..create_scenario(4, 0)
    });
}

#[test]
fn seven_validators_with_rollbacks_during_a_full_pass() {
    check_scenario(Scenario {
        wipe_count: 1,
        rollback_count: 3,
        is_first_header_certified: true,
        ..create_scenario(7, 1)
    });
}

#[test]
fn four_validators_with_skewed_clocks() {
    check_scenario(Scenario {
        wipe_count: 1,
        clock_allowance_seconds: 1,
        last_second: 3,
        ..create_scenario(4, 1)
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn four_validators_all_wiped_in_turn() {
    check_scenario(Scenario {
        wipe_count: 3,
        last_second: 3,
        ..create_scenario(4, 1)
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn seven_validators_with_a_wipe() {
    check_scenario(Scenario {
        wipe_count: 1,
        ..create_scenario(7, 2)
    });
}
