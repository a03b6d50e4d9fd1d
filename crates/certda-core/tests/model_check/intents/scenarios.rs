//! The bounds of each search of [`Intents`].

use super::*;
use crate::search::Graph;

const FOUR_WITH_A_LIAR: Scenario = Scenario {
    validator_count: 4,
    byzantine_count: 1,
    chain_length: 1,
    crash_count: 1,
    wipe_count: 0,
    has_restarts: false,
};

fn find_blocked_trace(scenario: Scenario) -> Option<String> {
    let mut initial_state = State {
        nodes: vec![Node::default(); scenario.validator_count - scenario.byzantine_count],
        round: 0,
        phase: Phase::TakingRound(StateId::default()),
        crash_count: 0,
        wipe_count: 0,
        intents: Vec::new(),
        proposals: Vec::new(),
        certified: Vec::new(),
    };
    initial_state.send_intents(Path::default(), &[], &scenario);
    let mut graph = Graph::explore_states(Intents::new(scenario), initial_state);
    let is_last = |path: &Path| path.len() == scenario.chain_length;
    graph.find_blocked_trace(|state| state.certified.iter().any(is_last))
}

fn check_scenario(scenario: Scenario) {
    if let Some(trace) = find_blocked_trace(scenario) {
        panic!("the chain is blocked after\n{trace}");
    }
}

#[test]
fn three_crashes_beside_a_liar_and_restarts() {
    check_scenario(Scenario {
        crash_count: 3,
        has_restarts: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn two_crashes_beside_a_liar_and_three_wipes() {
    check_scenario(Scenario {
        crash_count: 2,
        wipe_count: 3,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn a_chain_beside_a_liar_and_a_wipe() {
    check_scenario(Scenario {
        chain_length: 2,
        wipe_count: 1,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn a_chain_through_two_crashes_beside_a_liar() {
    check_scenario(Scenario {
        chain_length: 2,
        crash_count: 2,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn five_and_seven_validators_beside_liars_and_a_wipe() {
    for (validator_count, byzantine_count) in [(5, 1), (7, 2)] {
        check_scenario(Scenario {
            validator_count,
            byzantine_count,
            wipe_count: 1,
            ..FOUR_WITH_A_LIAR
        });
    }
}
