//! The bounds of each search of [`Chains`].

use super::*;
use crate::search::Graph;

const FOUR_WITH_A_LIAR: Scenario = Scenario {
    validator_count: 4,
    byzantine_count: 1,
    paths: &[],
    reported_paths: &[],
    loss_count: 0,
    rollback_count: 0,
    restart_count: 0,
    has_snapshot: false,
    has_concurrent_heads: false,
    has_attestations: false,
};

/// Also checks that every header can be certified in a run with every fault.
fn check_scenario(scenario: Scenario) -> Graph<Chains> {
    let nodes = (0..).map(|index| Node {
        voter: index * u8::from(scenario.has_attestations),
        ..Node::default()
    });
    let initial_state = State {
        nodes: Vec::from_iter(nodes.take(scenario.validator_count - scenario.byzantine_count)),
        ..State::default()
    };
    let graph = Graph::explore_states(Chains::new(scenario), initial_state);
    let has_every_fault = |state: &&State| {
        (state.loss_count, state.rollback_count, state.restart_count)
            == (
                scenario.loss_count,
                scenario.rollback_count,
                scenario.restart_count,
            )
    };
    let states = graph.states.iter().filter(has_every_fault);
    let certified = states.fold(0, |certified, state| certified | state.certified);
    assert_eq!(certified.count_ones() as usize, scenario.paths.len());
    graph
}

/// Also checks that the search reaches a hidden certificate whose lock every node has discarded.
fn check_saturating_scenario(scenario: Scenario) {
    let Graph {
        mut system, states, ..
    } = check_scenario(scenario);
    assert!(states.iter().any(|state| {
        let kept =
            (state.nodes.iter()).fold(0, |kept, node| kept | system.get_knowledge(node.state).kept);
        state.submitted == 0 && state.certified & !kept != 0
    }));
}

#[test]
fn a_tree_with_restarts() {
    check_scenario(Scenario {
        paths: &["a", "b", "aa", "ab", "ba", "aaa", "aab"],
        restart_count: 2,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn a_tree_with_two_wipes_and_a_restart() {
    check_scenario(Scenario {
        paths: &["a", "b", "aa", "ab", "ba"],
        reported_paths: &["b", "ba"],
        loss_count: 2,
        restart_count: 1,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn a_chain_with_a_wipe_and_a_restore() {
    check_scenario(Scenario {
        paths: &["a", "b", "aa", "ba"],
        loss_count: 2,
        has_snapshot: true,
        ..FOUR_WITH_A_LIAR
    });
}

/// The snapshot can hold a `Restart` lock on a header that the validator votes for later.
#[test]
fn a_restore_after_a_restart() {
    check_scenario(Scenario {
        paths: &["a", "b"],
        loss_count: 2,
        restart_count: 1,
        has_snapshot: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn saturation_by_siblings_through_three_wipes() {
    check_saturating_scenario(Scenario {
        paths: &["a", "b", "aa"],
        reported_paths: &["b", "c", "d"],
        loss_count: 3,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn attestations_keep_a_final_header_that_saturation_discards() {
    check_saturating_scenario(Scenario {
        paths: &["a", "b", "aa"],
        reported_paths: &["b", "c", "d"],
        loss_count: 2,
        has_attestations: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn attestations_outlast_the_disks_of_all_voters() {
    check_saturating_scenario(Scenario {
        paths: &["a", "aa"],
        reported_paths: &["b", "c", "d"],
        loss_count: 3,
        has_attestations: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn saturation_by_orphans_through_two_wipes() {
    check_saturating_scenario(Scenario {
        paths: &["a", "aa", "ab"],
        reported_paths: &["ca", "da", "ea"],
        loss_count: 2,
        has_concurrent_heads: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn saturation_by_orphans_through_three_wipes() {
    check_saturating_scenario(Scenario {
        paths: &["a", "aa", "ab"],
        reported_paths: &["ca", "da", "ea"],
        loss_count: 3,
        has_concurrent_heads: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn two_rollbacks_in_turn() {
    check_scenario(Scenario {
        byzantine_count: 0,
        paths: &["a", "b", "aa"],
        rollback_count: 2,
        restart_count: 1,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn a_deep_tree_with_saturation_through_two_wipes() {
    check_saturating_scenario(Scenario {
        paths: &["a", "aa", "ab", "aaa", "aba"],
        reported_paths: &["ab", "ca", "da"],
        loss_count: 2,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn rollbacks_to_a_snapshot_beside_a_wipe() {
    check_scenario(Scenario {
        byzantine_count: 0,
        paths: &["a", "b", "aa"],
        loss_count: 1,
        rollback_count: 2,
        has_snapshot: true,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn seven_validators_with_a_liar_a_rollback_and_a_wipe() {
    check_scenario(Scenario {
        validator_count: 7,
        paths: &["a", "b", "aa"],
        reported_paths: &["b"],
        loss_count: 1,
        rollback_count: 1,
        ..FOUR_WITH_A_LIAR
    });
}
