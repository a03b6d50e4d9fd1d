//! Runs a search, and compares its result with the expected one.

use crate::search::{Graph, System};
use std::panic::{AssertUnwindSafe, catch_unwind};

pub const PROGRESS: &str = "the goal stays reachable without faulty validators";

pub trait Model: System + Copy {
    fn create_initial_state(&self) -> Self::State;

    /// Some state must satisfy this. Otherwise the scenario blocks before the case that it is for.
    fn is_witness(&self, state: &Self::State) -> bool;

    /// Guaranteed steps must lead from every state to one that satisfies this.
    fn is_goal(&self, _state: &Self::State) -> bool {
        true
    }
}

/// Panics with a shortest trace if an invariant or [`PROGRESS`] is violated, and without one if
/// no state is a witness.
pub fn check_model(model: impl Model) {
    let mut graph = Graph::explore_states(model, model.create_initial_state());
    if let Some(trace) = graph.find_blocked_trace(|state| model.is_goal(state)) {
        panic!("violated: {PROGRESS}\n{trace}");
    }
    let has_witness = graph.states.iter().any(|state| model.is_witness(state));
    assert!(has_witness, "no reachable state satisfies `is_witness`");
}

/// Panics unless the first violation in `model` is that of `expected_invariant`.
pub fn assert_violation(model: impl Model, expected_invariant: &str) {
    let result = catch_unwind(AssertUnwindSafe(|| check_model(model)));
    let payload = result.expect_err("the model has no violation");
    let message = payload.downcast_ref::<String>().map_or("", String::as_str);
    let expected_line = format!("violated: {expected_invariant}");
    assert_eq!(message.lines().next(), Some(expected_line.as_str()));
}
