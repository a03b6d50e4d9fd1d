//! A breadth-first search that keeps its graph, so that it can also check what stays reachable.

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use std::fmt::Debug;
use std::hash::Hash;

pub trait System {
    type State: Clone + Eq + Hash;
    type Action: Debug;

    fn list_steps(&mut self, state: &Self::State) -> Vec<(Self::Action, Self::State)>;

    /// The invariant that `state` violates.
    fn find_violation(&mut self, state: &Self::State) -> Option<&'static str>;

    /// Whether progress may depend on `action` from `state`.
    fn is_guaranteed(_state: &Self::State, _action: &Self::Action) -> bool {
        false
    }

    fn format_state(&self, state: &Self::State) -> String;
}

pub struct Graph<S: System> {
    pub system: S,
    pub states: IndexSet<S::State, FxBuildHasher>,
    parent_indexes: Vec<usize>,
    /// Target and source of each guaranteed step, in ascending order.
    guaranteed_steps: Vec<(usize, usize)>,
}

impl<S: System> Graph<S> {
    /// Panics with a shortest trace if a reachable state violates an invariant.
    pub fn explore_states(system: S, initial_state: S::State) -> Self {
        let mut graph = Self {
            system,
            states: IndexSet::from_iter([initial_state]),
            parent_indexes: vec![0],
            guaranteed_steps: Vec::new(),
        };
        let mut index = 0;
        while let Some(state) = graph.states.get_index(index).cloned() {
            if let Some(invariant) = graph.system.find_violation(&state) {
                panic!("violated: {invariant}\n{}", graph.format_trace(index));
            }
            for (action, next_state) in graph.system.list_steps(&state) {
                let (next_index, is_new) = graph.states.insert_full(next_state);
                graph.parent_indexes.extend(is_new.then_some(index));
                if next_index != index && S::is_guaranteed(&state, &action) {
                    graph.guaranteed_steps.push((next_index, index));
                }
            }
            index += 1;
        }
        graph.guaranteed_steps.sort_unstable();
        println!("{index} distinct states");
        graph
    }

    /// The trace to the first state from which no guaranteed steps lead to a goal.
    #[allow(dead_code, reason = "only tests/epoch_model calls it")]
    pub fn find_blocked_trace(&mut self, is_goal: impl Fn(&S::State) -> bool) -> Option<String> {
        let mut can_reach_goal = Vec::from_iter(self.states.iter().map(is_goal));
        let mut pending_indexes = Vec::from_iter(0..self.states.len());
        pending_indexes.retain(|index| can_reach_goal[*index]);
        while let Some(target) = pending_indexes.pop() {
            let start = (self.guaranteed_steps).partition_point(|step| step.0 < target);
            let steps = self.guaranteed_steps[start..].iter();
            for &(_, source) in steps.take_while(|step| step.0 == target) {
                if !std::mem::replace(&mut can_reach_goal[source], true) {
                    pending_indexes.push(source);
                }
            }
        }
        let blocked_index = can_reach_goal.iter().position(|can_reach| !can_reach)?;
        Some(self.format_trace(blocked_index))
    }

    fn format_trace(&mut self, index: usize) -> String {
        if index == 0 {
            return String::new();
        }
        let (parent_index, state) = (self.parent_indexes[index], &self.states[index]);
        let steps = self.system.list_steps(&self.states[parent_index]);
        let step = steps.iter().find(|step| step.1 == *state);
        let action = &step.expect("the parent has a step to its child").0;
        let line = format!("{action:?} => {}\n", self.system.format_state(state));
        self.format_trace(parent_index) + &line
    }
}
