//! An honest app loses its log at any moment, beside restarts, completers and delayed messages.
//!
//! The app of each run adopts certified headers, signs a retrievable header again, or gets denials and
//! replaces the sequence. From every state, its own steps and the submission of certificates must suffice
//! to certify its new chain. Any earlier proposal can reach any validator at any time, as from a completer.

mod scenarios;

use crate::fixtures::{create_header, create_proposal};
use crate::search::System;
use crate::state_table::{Input, Path, SignedPath, StateId, StateTable};
use certda_core::{LockKind, Thresholds, Timestamp, UnresolvedVotes};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy)]
struct Scenario {
    validator_count: usize,
    /// The number of new headers that each run has in flight. The log is lost between runs.
    chain_lengths: &'static [usize],
    /// Otherwise a replacement's blob is stored only by its voters.
    is_blob_certified_first: bool,
    /// Whether validators restart, any number of times.
    has_restarts: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    state: StateId,
    has_denied: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    /// The app has this head, and seeks denials or a retrievable successor.
    Recovering(Path),
    /// It has signed this header of an earlier run again.
    Finishing(Path),
    /// It has signed new headers up to this one.
    Posting(Path),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since the nodes are interchangeable.
    nodes: Vec<Node>,
    run_index: u8,
    phase: Phase,
    proposals: Vec<SignedPath>,
    /// Sorted. A certificate that is lost with the log is like none.
    certified: Vec<Path>,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Vote(SignedPath),
    Certify(SignedPath),
    SubmitCertificate,
    AdoptHead,
    SignAgain,
    Deny,
    Restart,
    LoseLog,
}

struct Replacement {
    scenario: Scenario,
    thresholds: Thresholds,
    table: StateTable,
    /// Whether the state has an own vote for the proposal's header, and whether it finds an equivocation.
    findings: FxHashMap<(StateId, SignedPath), (bool, bool)>,
}

impl State {
    fn get_denial_timestamp(&self) -> u8 {
        2 * self.run_index
    }

    fn get_signing_timestamp(&self) -> u8 {
        self.get_denial_timestamp() + 1
    }

    fn set_phase(&mut self, phase: Phase) {
        self.phase = phase;
        self.nodes
            .iter_mut()
            .for_each(|node| node.has_denied = false);
    }

    /// Each run posts other blocks than the earlier ones.
    fn sign_chain(&mut self, head: Path, scenario: &Scenario) {
        let mut path = head;
        for offset in 0..scenario.chain_lengths[usize::from(self.run_index)] {
            path = path.append_letter(b'a' + self.run_index);
            self.proposals.push(SignedPath {
                path,
                timestamp: self.get_signing_timestamp(),
                is_replacement: self.run_index > 0 && offset == 0,
            });
        }
        self.set_phase(Phase::Posting(path));
    }

    fn is_chain_certified(&self) -> bool {
        matches!(self.phase, Phase::Posting(path) if self.certified.contains(&path))
    }
}

impl Replacement {
    fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            thresholds: Thresholds::new(scenario.validator_count).expect("a valid committee size"),
            table: StateTable::new(|state| state.unresolved = UnresolvedVotes::EMPTY),
            findings: FxHashMap::default(),
        }
    }

    fn get_findings(&mut self, id: StateId, signed: SignedPath) -> (bool, bool) {
        *self.findings.entry((id, signed)).or_insert_with(|| {
            let (state, path) = (self.table.get_state(id), signed.path.as_str());
            let lock = state.locks.find_lock(&create_header(path));
            let proposal = create_proposal(path, Timestamp(0), signed.is_replacement);
            (
                lock.is_some_and(|lock| lock.kind == LockKind::Own),
                (state.equivocation.or(state.find_equivocation(&proposal))).is_some(),
            )
        })
    }

    fn is_retrievable(&mut self, state: &State, signed: SignedPath) -> bool {
        let holders = (state.nodes.iter()).filter(|node| self.get_findings(node.state, signed).0);
        let holder_count = holders.count();
        holder_count >= self.thresholds.data_fragment_count()
            || (holder_count > 0 && signed.is_replacement && self.scenario.is_blob_certified_first)
    }

    fn list_node_inputs(&self, state: &State) -> Vec<(Action, Input)> {
        let proposals = (state.proposals.iter())
            .map(|signed| (Action::Vote(*signed), Input::Proposal(*signed)));
        let certificates = (state.certified.iter())
            .map(|path| (Action::SubmitCertificate, Input::Certificate(*path)));
        let mut inputs = Vec::from_iter(proposals.chain(certificates));
        if let Phase::Recovering(head) = state.phase {
            let (sequence, timestamp) = (head.len(), state.get_denial_timestamp());
            inputs.push((
                Action::Deny,
                Input::Denial {
                    sequence,
                    timestamp,
                },
            ));
        }
        for peer in state.nodes.iter().filter(|_| self.scenario.has_restarts) {
            let input = Input::Answer {
                answer: peer.state,
                kind: LockKind::Restart,
                concurrent_head: None,
            };
            inputs.push((Action::Restart, input));
        }
        inputs
    }
}

impl System for Replacement {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let (scenario, quorum) = (self.scenario, self.thresholds.quorum());
        let mut steps = Vec::new();
        let mut add_step = |action, update_state: &dyn Fn(&mut State)| {
            let mut next_state = state.clone();
            update_state(&mut next_state);
            next_state.nodes.sort_unstable();
            next_state.certified.sort_unstable();
            steps.push((action, next_state));
        };
        for (action, input) in self.list_node_inputs(state) {
            let mut repeated_vote_count = 0;
            for (index, node) in state.nodes.iter().enumerate() {
                let Some(id) = self.table.apply_input(node.state, input) else {
                    continue;
                };
                let has_denied = node.has_denied || matches!(action, Action::Deny);
                let next_node = Node {
                    state: id,
                    has_denied,
                };
                if next_node == *node {
                    repeated_vote_count += 1;
                } else if !state.nodes[..index].contains(node) {
                    add_step(action, &|next| {
                        next.nodes[index] = next_node;
                        let denial_count = next.nodes.iter().filter(|node| node.has_denied).count();
                        if let Phase::Recovering(head) = next.phase
                            && denial_count >= quorum
                        {
                            next.sign_chain(head, &scenario);
                        }
                    });
                }
            }
            if let Action::Vote(signed) = action
                && repeated_vote_count >= quorum
                && !state.certified.contains(&signed.path)
            {
                add_step(Action::Certify(signed), &|next| {
                    next.certified.push(signed.path)
                });
            }
        }
        for &path in &state.certified {
            if matches!(state.phase, Phase::Recovering(head) if path.len() > head.len())
                || matches!(state.phase, Phase::Finishing(pending) if path.starts_with(pending))
            {
                add_step(Action::AdoptHead, &|next| {
                    next.set_phase(Phase::Recovering(path))
                });
            }
        }
        for &signed in &state.proposals {
            if matches!(state.phase, Phase::Recovering(head) if signed.path.is_successor_of(head))
                && self.is_retrievable(state, signed)
            {
                add_step(Action::SignAgain, &|next| {
                    let timestamp = next.get_signing_timestamp();
                    next.proposals.push(SignedPath {
                        timestamp,
                        ..signed
                    });
                    next.set_phase(Phase::Finishing(signed.path));
                });
            }
        }
        if usize::from(state.run_index) + 1 < scenario.chain_lengths.len() {
            add_step(Action::LoseLog, &|next| {
                next.run_index += 1;
                next.set_phase(Phase::Recovering(Path::default()));
            });
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let has_finding = (state.nodes.iter()).any(|node| {
            (state.proposals.iter()).any(|signed| self.get_findings(node.state, *signed).1)
        });
        let is_one_chain =
            (state.certified).is_sorted_by(|lower, higher| higher.starts_with(*lower));
        let finding = has_finding.then_some("no validator finds an equivocation");
        finding.or((!is_one_chain).then_some("all certified headers lie on one chain"))
    }

    fn is_guaranteed(state: &State, action: &Action) -> bool {
        match action {
            Action::Vote(signed) | Action::Certify(signed) => {
                signed.timestamp == state.get_signing_timestamp()
            }
            Action::Restart | Action::LoseLog => false,
            Action::SubmitCertificate | Action::AdoptHead | Action::SignAgain | Action::Deny => {
                true
            }
        }
    }

    fn format_state(&self, state: &State) -> String {
        let nodes = state
            .nodes
            .iter()
            .map(|node| self.table.format_state(node.state));
        format!(
            "{} certified {:?}",
            String::from_iter(nodes),
            state.certified
        )
    }
}
