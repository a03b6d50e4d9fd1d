//! An honest app's writers crash at any moment and lose their logs, beside liars, wipes and restarts.
//!
//! Each writer takes a round, extends the intents in the promises to a chain, and signs its headers
//! in order as quorums accept them. Any earlier intent or proposal can reach any validator at any
//! time, as from a slow link or a completer.
//!
//! Liars are not nodes: they promise, accept and vote for everything, and report any signed intent.
//! Progress must need none of that, so they also stand for paused validators.

mod scenarios;

use crate::fixtures::list_peer_sets;
use crate::search::System;
use crate::state_table::{Input, IntendedPath, Path, SignedPath, StateId, StateTable};
use certda_core::{LockKind, Thresholds, UnresolvedVotes};

#[derive(Clone, Copy)]
struct Scenario {
    validator_count: usize,
    byzantine_count: usize,
    /// Each writer posts up to this many states in all.
    chain_length: usize,
    crash_count: u8,
    wipe_count: u8,
    /// Whether validators restart, any number of times.
    has_restarts: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    state: StateId,
    /// Bit `s` stands for the acceptance of the writer's intent at sequence `s`, or bit 0 for its
    /// promise.
    answers: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    /// The writer has merged promises into this state.
    TakingRound(StateId),
    /// It has sent its intents, and signs next at this sequence.
    Signing(usize),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since the nodes are interchangeable.
    nodes: Vec<Node>,
    round: u8,
    phase: Phase,
    crash_count: u8,
    wipe_count: u8,
    intents: Vec<IntendedPath>,
    /// Sorted, like `certified`.
    proposals: Vec<SignedPath>,
    certified: Vec<Path>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Deliver(Input),
    SendIntents { needs_liars: bool },
    Sign { needs_liars: bool },
    Certify { needs_liars: bool },
    Wipe,
    Crash,
}

struct Intents {
    scenario: Scenario,
    thresholds: Thresholds,
    table: StateTable,
}

type Steps = Vec<(Action, State)>;

impl State {
    fn create_step(&self, action: Action, update_state: impl FnOnce(&mut Self)) -> (Action, Self) {
        let mut next = self.clone();
        update_state(&mut next);
        next.nodes.sort_unstable();
        next.certified.sort_unstable();
        next.proposals.sort_unstable();
        next.proposals.dedup();
        (action, next)
    }

    fn set_phase(&mut self, phase: Phase) {
        self.phase = phase;
        self.nodes.iter_mut().for_each(|node| node.answers = 0);
    }

    fn count_answers(&self, bit_index: usize) -> usize {
        let has_answered = |node: &&Node| node.answers >> bit_index & 1 == 1;
        self.nodes.iter().filter(has_answered).count()
    }

    fn sign_header(&mut self, path: Path, is_replacement: bool) {
        self.proposals.push(SignedPath {
            path,
            timestamp: 1,
            is_replacement,
        });
    }

    /// Sends intents for `adopted`, which follow `head`, and then for blocks that no other round has.
    fn send_intents(&mut self, head: Path, adopted: &[(Path, bool)], scenario: &Scenario) {
        let (mut top, mut adopted) = (head, adopted.iter().copied());
        while top.len() < scenario.chain_length {
            let new_header = (top.append_letter(b'a' + self.round), false);
            let (path, is_replacement) = adopted.next().unwrap_or(new_header);
            self.intents.push(IntendedPath {
                path,
                round: self.round,
                is_replacement,
            });
            top = path;
        }
        self.set_phase(Phase::Signing(head.len()));
    }
}

impl Intents {
    fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            thresholds: Thresholds::new(scenario.validator_count).expect("a valid committee size"),
            table: StateTable::new(|state| state.unresolved = UnresolvedVotes::EMPTY),
        }
    }

    /// Whether `node_count` nodes need the liars for a quorum. `None` if those are too few.
    fn check_quorum(&self, node_count: usize) -> Option<bool> {
        let quorum = self.thresholds.quorum();
        (node_count + self.scenario.byzantine_count >= quorum).then_some(node_count < quorum)
    }

    fn apply_input(&mut self, id: StateId, input: Input) -> StateId {
        (self.table.apply_input(id, input)).expect("this input is never refused")
    }

    /// What a liar can claim: nothing, or any one intent.
    fn list_byzantine_states(&mut self, state: &State) -> Vec<StateId> {
        let mut states = vec![StateId::default()];
        if self.scenario.byzantine_count > 0 {
            for intended in &state.intents {
                states.push(self.apply_input(StateId::default(), Input::Intent(*intended)));
            }
        }
        states
    }

    fn list_inputs(&self, state: &State) -> Vec<Input> {
        let mut inputs = Vec::from_iter(state.intents.iter().copied().map(Input::Intent));
        inputs.extend(state.proposals.iter().copied().map(Input::Proposal));
        inputs.extend(state.certified.iter().copied().map(Input::Certificate));
        if let Phase::TakingRound(_) = state.phase {
            inputs.push(Input::Round(state.round));
        }
        let peers = state.nodes.iter().filter(|_| self.scenario.has_restarts);
        inputs.extend(peers.map(|peer| create_answer(peer.state, LockKind::Restart)));
        inputs
    }

    fn list_deliveries(&mut self, state: &State, index: usize, steps: &mut Steps) {
        let node = state.nodes[index];
        for input in self.list_inputs(state) {
            let Some(id) = self.table.apply_input(node.state, input) else {
                continue;
            };
            let (phase, answer) = match (input, state.phase) {
                (Input::Round(_), Phase::TakingRound(merged)) if node.answers & 1 == 0 => {
                    let merged = self.apply_input(merged, Input::Promise(id));
                    (Phase::TakingRound(merged), 1)
                }
                (Input::Intent(IntendedPath { path, round, .. }), Phase::Signing(sequence))
                    if round == state.round && path.len() > sequence =>
                {
                    (state.phase, 1 << (path.len() - 1))
                }
                _ => (state.phase, 0),
            };
            let next_node = Node {
                state: id,
                answers: node.answers | answer,
            };
            if next_node != node {
                steps.push(state.create_step(Action::Deliver(input), |next| {
                    (next.phase, next.nodes[index]) = (phase, next_node);
                }));
            }
        }
    }

    /// A full pass begins after the vote window, for which a writer counts an answer at most.
    fn list_wipes(&mut self, state: &State, index: usize, steps: &mut Steps) {
        let peer_count = self.thresholds.full_pass_peer_count() - self.scenario.byzantine_count;
        for peers in list_peer_sets(state.nodes.len(), index, peer_count) {
            for claim in self.list_byzantine_states(state) {
                let answers = peers.iter().map(|peer| state.nodes[*peer].state);
                let id = (answers.chain([claim])).fold(StateId::default(), |id, answer| {
                    self.apply_input(id, create_answer(answer, LockKind::Loss))
                });
                steps.push(state.create_step(Action::Wipe, |next| {
                    next.nodes[index].state = id;
                    next.wipe_count += 1;
                    next.set_phase(match state.phase {
                        Phase::TakingRound(_) => Phase::TakingRound(StateId::default()),
                        phase => phase,
                    });
                }));
            }
        }
    }

    fn list_round_results(&mut self, state: &State, merged: StateId, steps: &mut Steps) {
        let Some(needs_liars) = self.check_quorum(state.count_answers(0)) else {
            return;
        };
        for claim in self.list_byzantine_states(state) {
            let needs_liars = needs_liars || claim != StateId::default();
            let merged = self.apply_input(merged, Input::Promise(claim));
            let merged = self.table.get_state(merged);
            let head = (merged.head_header().map(Path::from_header)).unwrap_or_default();
            let (mut top, mut adopted) = (head, Vec::new());
            while let Some(intent) = merged.intents.get_at_sequence(top.len() as u64)
                && Path::from_header(&intent.header).is_successor_of(top)
            {
                top = Path::from_header(&intent.header);
                adopted.push((top, intent.is_replacement()));
            }
            let send = |next: &mut State| next.send_intents(head, &adopted, &self.scenario);
            steps.push(state.create_step(Action::SendIntents { needs_liars }, send));
        }
    }

    fn list_signing_steps(&mut self, state: &State, sequence: usize, steps: &mut Steps) {
        let is_next = |own: &&IntendedPath| own.round == state.round && own.path.len() > sequence;
        let Some(&intended) = state.intents.iter().find(is_next) else {
            return;
        };
        if let Some(needs_liars) = self.check_quorum(state.count_answers(sequence)) {
            steps.push(state.create_step(Action::Sign { needs_liars }, |next| {
                next.sign_header(intended.path, intended.is_replacement);
                next.phase = Phase::Signing(sequence + 1);
                (next.nodes.iter_mut()).for_each(|node| node.answers &= !(1 << sequence));
            }));
        }
    }

    fn list_certifications(&mut self, state: &State, steps: &mut Steps) {
        for &signed in &state.proposals {
            let has_voted = |node: &&Node| {
                self.table.apply_input(node.state, Input::Proposal(signed)) == Some(node.state)
            };
            let voter_count = state.nodes.iter().filter(has_voted).count();
            if let Some(needs_liars) = self.check_quorum(voter_count)
                && !state.certified.contains(&signed.path)
            {
                let action = Action::Certify { needs_liars };
                steps.push(state.create_step(action, |next| next.certified.push(signed.path)));
            }
        }
    }

    /// Whether a quorum of nodes covers `path`, or votes for it once its predecessor is certified.
    fn is_completable(&mut self, state: &State, path: Path) -> bool {
        let previous = path.truncate_to(path.len() - 1);
        let is_voter = |node: &&Node| {
            let id = match previous.len() {
                0 => node.state,
                _ => self.apply_input(node.state, Input::Certificate(previous)),
            };
            let mut proposals = state.proposals.iter().filter(|signed| signed.path == path);
            self.table.get_state(id).next_sequence() >= path.len() as u64
                || proposals.any(|signed| {
                    self.table
                        .apply_input(id, Input::Proposal(*signed))
                        .is_some()
                })
        };
        let voter_count = state.nodes.iter().filter(is_voter).count();
        voter_count >= self.thresholds.quorum()
    }
}

fn create_answer(answer: StateId, kind: LockKind) -> Input {
    Input::Answer {
        answer,
        kind,
        concurrent_head: None,
    }
}

impl System for Intents {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Steps {
        let mut steps = Vec::new();
        for index in 0..state.nodes.len() {
            if !state.nodes[..index].contains(&state.nodes[index]) {
                self.list_deliveries(state, index, &mut steps);
                if state.wipe_count < self.scenario.wipe_count {
                    self.list_wipes(state, index, &mut steps);
                }
            }
        }
        match state.phase {
            Phase::TakingRound(merged) => self.list_round_results(state, merged, &mut steps),
            Phase::Signing(sequence) => self.list_signing_steps(state, sequence, &mut steps),
        }
        self.list_certifications(state, &mut steps);
        if state.crash_count < self.scenario.crash_count {
            steps.push(state.create_step(Action::Crash, |next| {
                next.crash_count += 1;
                next.round += 1;
                next.set_phase(Phase::TakingRound(StateId::default()));
            }));
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let is_one_chain = |is_replacement| {
            (state.proposals.iter())
                .filter(|signed| signed.is_replacement == is_replacement)
                .is_sorted_by(|lower, higher| higher.path.starts_with(lower.path))
        };
        if !(is_one_chain(false) && is_one_chain(true)) {
            return Some("the ordinary headers lie on one chain, and so do the replacements");
        }
        let is_blocked = |path: &Path| !self.is_completable(state, *path);
        (state.certified.iter().any(is_blocked))
            .then_some("the correct validators alone can complete every certified header")
    }

    fn is_guaranteed(state: &State, action: &Action) -> bool {
        match action {
            Action::Deliver(Input::Intent(intended)) => intended.round == state.round,
            Action::Deliver(Input::Answer { .. }) | Action::Wipe | Action::Crash => false,
            // Only the current writer's own proposals are certain to arrive.
            Action::Deliver(Input::Proposal(signed)) => {
                matches!(state.phase, Phase::Signing(sequence) if signed.path.len() <= sequence)
                    && (state.intents.iter())
                        .any(|own| (own.round, own.path) == (state.round, signed.path))
            }
            Action::Deliver(_) => true,
            Action::SendIntents { needs_liars }
            | Action::Sign { needs_liars }
            | Action::Certify { needs_liars } => !needs_liars,
        }
    }

    fn format_state(&self, state: &State) -> String {
        let nodes = (state.nodes.iter()).map(|node| self.table.format_state(node.state));
        let signed = Vec::from_iter(state.proposals.iter().map(|signed| signed.path));
        let (nodes, certified) = (String::from_iter(nodes), &state.certified);
        format!("{nodes} signed {signed:?} certified {certified:?}")
    }
}
