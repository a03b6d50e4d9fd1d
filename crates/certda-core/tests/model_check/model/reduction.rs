//! Merges states that differ only in votes which can no longer matter.
//!
//! A timestamp is *closed* once no node has an unsynced vote for it and none can accept it again.
//! Its votes are then final. Actions and properties read votes only through `find_signers`, so those
//! short of a quorum are dropped, and those of a quorum move to `CLOSED_TIMESTAMP`. A union of
//! quorums is a quorum, so `find_signers` returns the same set in this state and in all later ones.

use super::*;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

pub struct ReducedScenario {
    scenario: Scenario,
    /// For each second, the timestamps that a node may accept then or later.
    open_timestamps: Vec<BTreeSet<u8>>,
}

impl ReducedScenario {
    /// Asks the product's rule which timestamps are open, so a wrong vote window stays detectable.
    pub fn new(scenario: Scenario) -> Self {
        let is_accepted = |timestamp, second| {
            let proposal = Verified::new_unchecked(create_proposal(0, timestamp));
            scenario.list_nodes().any(|node| {
                let clock = scenario.get_clock(second, node);
                AppState::default()
                    .handle_proposal(
                        &proposal,
                        proposal.timestamp(),
                        Timestamp(0),
                        &scenario.get_parameters(),
                        clock,
                    )
                    .is_ok()
            })
        };
        let list_open_timestamps = |now| {
            let is_open = |timestamp: &u8| {
                (now..=scenario.last_second).any(|second| is_accepted(*timestamp, second))
            };
            scenario.list_timestamps().filter(is_open).collect()
        };
        Self {
            open_timestamps: (0..=scenario.last_second)
                .map(list_open_timestamps)
                .collect(),
            scenario,
        }
    }

    fn reduce_state(&self, mut state: State) -> State {
        let votes = state.votes.iter().filter_map(|&(header, timestamp, node)| {
            let is_open = self.open_timestamps[usize::from(state.now)].contains(&timestamp)
                || (state.nodes.iter()).any(|node| node.unsynced_vote == Some((header, timestamp)));
            if is_open {
                return Some((header, timestamp, node));
            }
            let has_quorum = self.scenario.has_quorum(&state, header, timestamp);
            has_quorum.then_some((header, CLOSED_TIMESTAMP, node))
        });
        state.votes = votes.collect();
        state
    }
}

impl AsRef<Scenario> for ReducedScenario {
    fn as_ref(&self) -> &Scenario {
        &self.scenario
    }
}

impl Model for ReducedScenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let states = self.scenario.init_states().into_iter();
        states.map(|state| self.reduce_state(state)).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.scenario.actions(state, actions);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let state = self.scenario.next_state(previous, action.clone())?;
        // `open_timestamps` comes from an empty `AppState`. If a lock or a head changed the vote
        // window, the reduction would drop votes that can still complete a quorum.
        if let Action::Propose { timestamp, .. } = action {
            assert!(
                self.open_timestamps[usize::from(state.now)].contains(&timestamp),
                "{action:?} is accepted at a closed timestamp in second {}",
                state.now
            );
        }
        Some(self.reduce_state(state))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}

/// The hashes of what `map_state` returns for each reachable state of `model`.
fn collect_state_hashes(
    model: &impl Model<State = State, Action = Action>,
    map_state: impl Fn(State) -> State,
) -> BTreeSet<u64> {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let (mut visited_hashes, mut mapped_hashes) = (BTreeSet::new(), BTreeSet::new());
    let mut pending_states = model.init_states();
    while let Some(state) = pending_states.pop() {
        if visited_hashes.insert(hasher.hash_one(&state)) {
            pending_states.extend(model.next_states(&state));
            mapped_hashes.insert(hasher.hash_one(map_state(state)));
        }
    }
    mapped_hashes
}

#[test]
fn the_reduced_search_reaches_exactly_the_reductions_of_all_states() {
    let base = crate::create_scenario(4, 1);
    let scenarios = [
        Scenario {
            wipe_count: 1,
            ..base
        },
        Scenario {
            crash_count: 1,
            ..base
        },
        Scenario {
            clock_allowance_seconds: 1,
            last_second: 2,
            ..base
        },
    ];
    for scenario in scenarios {
        let reduced = ReducedScenario::new(scenario.clone());
        let expected_hashes = collect_state_hashes(&scenario, |state| {
            let list_signers =
                |state: &State| HEADERS.map(|header| scenario.find_signers(state, header));
            let reduced_state = reduced.reduce_state(state.clone());
            assert_eq!(list_signers(&reduced_state), list_signers(&state));
            reduced_state
        });
        assert!(collect_state_hashes(&reduced, |state| state) == expected_hashes);
    }
}
