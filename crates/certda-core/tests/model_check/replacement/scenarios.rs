//! The bounds of each search of [`Replacement`].

use super::*;
use crate::search::Graph;

const ONE_LOSS: Scenario = Scenario {
    validator_count: 4,
    chain_lengths: &[1, 1],
    is_blob_certified_first: false,
    has_restarts: true,
};

fn find_blocked_trace(scenario: Scenario) -> Option<String> {
    let mut initial_state = State {
        nodes: vec![Node::default(); scenario.validator_count],
        run_index: 0,
        phase: Phase::Recovering(Path::default()),
        proposals: Vec::new(),
        certified: Vec::new(),
    };
    initial_state.sign_chain(Path::default(), &scenario);
    let mut graph = Graph::explore_states(Replacement::new(scenario), initial_state);
    graph.find_blocked_trace(State::is_chain_certified)
}

fn check_progress(scenario: Scenario) {
    if let Some(trace) = find_blocked_trace(scenario) {
        panic!("the chain is blocked after\n{trace}");
    }
}

#[test]
fn a_lost_chain_is_finished_or_replaced() {
    check_progress(Scenario {
        chain_lengths: &[2, 2],
        ..ONE_LOSS
    });
}

#[test]
fn a_lost_header_among_seven_validators_is_finished_or_replaced() {
    check_progress(Scenario {
        validator_count: 7,
        ..ONE_LOSS
    });
}

#[test]
fn a_second_loss_blocks_nothing_if_the_blob_is_certified_first() {
    check_progress(Scenario {
        chain_lengths: &[1, 1, 1],
        is_blob_certified_first: true,
        ..ONE_LOSS
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn a_second_loss_beside_a_chain_blocks_nothing_if_the_blob_is_certified_first() {
    for chain_lengths in [&[2, 1, 1], &[1, 2, 1]] {
        check_progress(Scenario {
            chain_lengths,
            is_blob_certified_first: true,
            has_restarts: false,
            ..ONE_LOSS
        });
    }
}

/// Two headers together have more than `f` holders, and neither has `k`.
#[test]
fn a_second_loss_can_block_a_replacement_in_one_call() {
    let scenario = Scenario {
        chain_lengths: &[1, 1, 1],
        has_restarts: false,
        ..ONE_LOSS
    };
    assert!(find_blocked_trace(scenario).is_some());
}

/// With n = 5, two holders are more than `f` and fewer than `k`.
#[test]
fn one_loss_can_block_a_committee_other_than_3f_plus_1() {
    assert!(
        find_blocked_trace(Scenario {
            validator_count: 5,
            ..ONE_LOSS
        })
        .is_some()
    );
}
