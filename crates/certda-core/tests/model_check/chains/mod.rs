//! A dishonest app proposes a tree of headers and hides certificates, while validators lose disks.
//!
//! Byzantine validators are not nodes: they sign everything, and report any signed locks.
//! A full pass is one step, which ends the vote window; [`crate::model`] checks its rounds and clocks.
//! The app signs every header in both domains.

mod invariants;
mod scenarios;

use crate::fixtures::{create_locks, list_peer_sets};
use crate::messages::{IntendedPath, IntentStage, Message, Path, SignedPath};
use crate::search::System;
use crate::state_table::{Input, StateId, StateTable};
use certda_core::{AppState, Lock, LockKind, SignedHeader, Thresholds, Timestamp};
use invariants::Knowledge;
use rustc_hash::FxHashMap;

/// Bit `i` stands for `Scenario::paths[i]`.
type HeaderSet = u16;

#[derive(Clone, Copy)]
struct Scenario {
    validator_count: usize,
    byzantine_count: usize,
    /// The headers that the app proposes, with all their ancestors.
    paths: &'static [&'static str],
    /// A Byzantine validator reports any subset of these as its locks.
    reported_paths: &'static [&'static str],
    /// Wipes and detected restores.
    loss_count: u8,
    /// Undetected restores.
    rollback_count: u8,
    /// Answers that are merged with no sign of loss.
    restart_count: u8,
    /// Whether a restore can return to a snapshot of one validator, as well as to an empty disk.
    has_snapshot: bool,
    /// Whether a certificate can arrive between the listing and the merging of an answer's locks.
    has_concurrent_heads: bool,
    /// Whether a recovery collects the correct peers' attestations.
    has_attestations: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    state: StateId,
    snapshot: StateId,
    /// The same for all nodes in a scenario without attestations.
    voter: u8,
    /// Votes for uncertified headers, which further votes can still join.
    open_votes: HeaderSet,
    /// The headers whose first certificate has this node's vote.
    certified_votes: HeaderSet,
    /// After a rollback, the node is one of the `f` faults until its next sequence is this one.
    faulty_until_sequence: Option<u8>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since the nodes are interchangeable.
    nodes: Vec<Node>,
    certified: HeaderSet,
    /// The certificates that a node has received.
    submitted: HeaderSet,
    loss_count: u8,
    rollback_count: u8,
    restart_count: u8,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only traces print the paths")]
enum Action {
    Vote(Path),
    SubmitCertificate(Path),
    TakeSnapshot,
    LoseDiskAndRecover,
    RollBack,
    EndRollback,
    Restart,
}

struct Chains {
    scenario: Scenario,
    thresholds: Thresholds,
    paths: Vec<Path>,
    table: StateTable,
    byzantine_answers: Vec<StateId>,
    knowledge: FxHashMap<StateId, Knowledge>,
}

fn normalize_state(state: &mut AppState) {
    state.equivocation = None;
    // Only equivocation findings read a lock's domain, and no lock becomes stale.
    let normalize_lock = |lock: &Lock| {
        let signed_header = SignedHeader {
            timestamp: Timestamp(0),
            ..lock.proposal.signed_header
        };
        Lock {
            proposal: signed_header.into(),
            kind: lock.kind,
        }
    };
    state.locks = state.locks.iter().map(normalize_lock).collect();
}

impl State {
    fn end_vote_window(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.open_votes = 0);
    }
}

impl Chains {
    fn new(scenario: Scenario) -> Self {
        let mut table = StateTable::new(certda_core::Timestamp(0), normalize_state);
        let mut subsets = vec![Vec::new()];
        for path in scenario.reported_paths {
            let larger_subsets = subsets
                .iter()
                .map(|subset| [&subset[..], &[*path]].concat());
            subsets.extend(Vec::from_iter(larger_subsets));
        }
        let insert_answer = |subset: &Vec<&str>| {
            table.insert_state(AppState {
                locks: create_locks(subset, LockKind::Own),
                ..AppState::default()
            })
        };
        Self {
            byzantine_answers: subsets.iter().map(insert_answer).collect(),
            thresholds: Thresholds::new(scenario.validator_count).expect("a valid committee size"),
            paths: scenario.paths.iter().copied().map(Path::new).collect(),
            knowledge: FxHashMap::default(),
            scenario,
            table,
        }
    }

    fn list_paths(&self, headers: HeaderSet) -> impl Iterator<Item = (HeaderSet, Path)> {
        let paths = self.paths.iter().enumerate();
        (paths.map(|(index, path)| (1 << index, *path))).filter(move |(bit, _)| headers & bit != 0)
    }

    /// The node's state after a vote for `path`, signed in either domain.
    fn cast_vote(&mut self, state: &State, id: StateId, path: Path) -> Option<StateId> {
        let next_sequence = self.table.get_state(id).next_sequence();
        if (path.len() as u64) < next_sequence {
            let mut submitted = self.list_paths(state.submitted);
            return (submitted.any(|(_, certified)| certified.is_successor_of(path))).then_some(id);
        }
        [false, true].into_iter().find_map(|is_replacement| {
            let signed = SignedPath {
                path,
                timestamp: 1,
                is_replacement,
            };
            self.table
                .apply_input(id, Input::Request(Message::Proposal(signed)))
        })
    }

    fn count_vote(&self, state: &mut State, index: usize, bit: HeaderSet) {
        state.nodes[index].open_votes |= bit & !state.certified;
        let voters = state.nodes.iter().filter(|node| node.open_votes & bit != 0);
        if voters.count() + self.scenario.byzantine_count >= self.thresholds.quorum() {
            state.certified |= bit;
            for node in &mut state.nodes {
                node.certified_votes |= node.open_votes & bit;
                node.open_votes &= !bit;
            }
        }
    }

    fn merge_answer(
        &mut self,
        id: StateId,
        answer: StateId,
        kind: LockKind,
        concurrent_head: Option<Path>,
    ) -> StateId {
        let input = Input::Answer {
            answer,
            kind,
            concurrent_head,
        };
        (self.table.apply_input(id, input)).expect("no answer is refused")
    }

    /// The results of a full pass from `disk`, each with the certificates that arrived during it.
    /// The Byzantine validators answer first, since a lock that is already held is never discarded.
    fn list_recoveries(
        &mut self,
        state: &State,
        index: usize,
        disk: StateId,
    ) -> Vec<(StateId, HeaderSet)> {
        let mut heads = vec![(0, None)];
        if self.scenario.has_concurrent_heads {
            heads.extend((self.list_paths(state.certified)).map(|(bit, path)| (bit, Some(path))));
        }
        let mut passes = Vec::new();
        for answer in self.byzantine_answers.clone() {
            passes.push((
                self.merge_answer(disk, answer, LockKind::Loss, None),
                0,
                1_u8 << index,
            ));
        }
        for _ in self.scenario.byzantine_count..self.thresholds.full_pass_peer_count() {
            for (id, submitted, answered_peers) in std::mem::take(&mut passes) {
                for peer in (0..state.nodes.len()).filter(|peer| answered_peers >> peer & 1 == 0) {
                    for &(bit, head) in &heads {
                        let id =
                            self.merge_answer(id, state.nodes[peer].state, LockKind::Loss, head);
                        passes.push((id, submitted | bit, answered_peers | 1 << peer));
                    }
                }
            }
            passes.sort_unstable();
            passes.dedup();
        }
        let mut recoveries = Vec::new();
        for (id, submitted, _) in passes {
            let ids = self.list_attested_states(state, index, id);
            recoveries.extend(ids.into_iter().map(|id| (id, submitted)));
        }
        recoveries
    }

    /// The peers that answer need not be those of the full pass. The Byzantine ones report nothing.
    fn list_attested_states(&mut self, state: &State, index: usize, id: StateId) -> Vec<StateId> {
        if !self.scenario.has_attestations {
            return vec![id];
        }
        let peer_count = self.thresholds.full_pass_peer_count() - self.scenario.byzantine_count;
        let mut merge_peer = |id, peer: usize| {
            let Node {
                state: peer, voter, ..
            } = state.nodes[peer];
            let input = Input::Attestations {
                peer,
                voter,
                timestamp: state.loss_count,
            };
            (self.table.apply_input(id, input)).expect("no attestation is refused")
        };
        let peer_sets = list_peer_sets(state.nodes.len(), index, peer_count);
        Vec::from_iter(peer_sets.map(|peers| peers.into_iter().fold(id, &mut merge_peer)))
    }

    fn list_node_steps(&mut self, state: &State, index: usize, steps: &mut Vec<(Action, State)>) {
        let (node, scenario) = (state.nodes[index], self.scenario);
        let mut add_step = |action, id, update_state: &dyn Fn(&mut State)| {
            let mut next_state = state.clone();
            next_state.nodes[index].state = id;
            update_state(&mut next_state);
            next_state.nodes.sort_unstable();
            steps.push((action, next_state));
        };
        for (bit, path) in Vec::from_iter(self.list_paths(HeaderSet::MAX)) {
            if let Some(id) = self.cast_vote(state, node.state, path) {
                add_step(Action::Vote(path), id, &|next| {
                    self.count_vote(next, index, bit)
                });
            }
            if state.certified & bit != 0
                && let Some(id) = self
                    .table
                    .apply_input(node.state, Input::Request(Message::Certificate(path)))
            {
                add_step(Action::SubmitCertificate(path), id, &|next| {
                    next.submitted |= bit
                });
            }
        }
        if state.restart_count < scenario.restart_count {
            let peers = state.nodes.iter().map(|peer| peer.state);
            for answer in peers.chain(self.byzantine_answers.clone()) {
                let id = self.merge_answer(node.state, answer, LockKind::Restart, None);
                if id != node.state {
                    add_step(Action::Restart, id, &|next| next.restart_count += 1);
                }
            }
        }
        let app_state = self.table.get_state(node.state);
        if (node.faulty_until_sequence).is_some_and(|end| app_state.next_sequence() >= end.into()) {
            add_step(Action::EndRollback, node.state, &|next| {
                next.nodes[index].faulty_until_sequence = None;
                next.end_vote_window();
            });
        }
        // Attestations cover the time until a submission, after which the ancestors are completed.
        let can_lose_disk = state.loss_count < scenario.loss_count
            && !(scenario.has_attestations && state.submitted != 0);
        let has_rollbacks = state.rollback_count < scenario.rollback_count;
        if node.state == StateId::default() || !(can_lose_disk || has_rollbacks) {
            return;
        }
        if scenario.has_snapshot
            && (state.nodes.iter()).all(|node| node.snapshot == StateId::default())
        {
            add_step(Action::TakeSnapshot, node.state, &|next| {
                next.nodes[index].snapshot = node.state
            });
        }
        let votes = app_state.locks.iter().filter(|lock| lock.is_binding());
        let end_sequence = votes.fold(app_state.next_sequence(), |end, lock| {
            end.max(lock.header().sequence + 1)
        });
        let rolled_back = state
            .nodes
            .iter()
            .filter(|node| node.faulty_until_sequence.is_some());
        let can_roll_back = has_rollbacks
            && rolled_back.count() + scenario.byzantine_count < self.thresholds.max_faulty();
        let mut disks = vec![StateId::default(), node.snapshot];
        disks.dedup();
        for disk in disks {
            if can_roll_back {
                add_step(Action::RollBack, disk, &|next| {
                    let end = u8::try_from(end_sequence).ok();
                    next.nodes[index].faulty_until_sequence = node.faulty_until_sequence.max(end);
                    next.rollback_count += 1;
                });
            }
            if can_lose_disk {
                for (id, submitted) in self.list_recoveries(state, index, disk) {
                    add_step(Action::LoseDiskAndRecover, id, &|next| {
                        next.nodes[index].faulty_until_sequence = None;
                        next.submitted |= submitted;
                        next.loss_count += 1;
                        next.end_vote_window();
                    });
                }
            }
        }
    }
}

impl System for Chains {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut steps = Vec::new();
        for index in 0..state.nodes.len() {
            if !state.nodes[..index].contains(&state.nodes[index]) {
                self.list_node_steps(state, index, &mut steps);
            }
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        self.check_invariants(state).err()
    }

    fn format_state(&self, state: &State) -> String {
        let nodes = state
            .nodes
            .iter()
            .map(|node| self.table.format_state(node.state));
        let certified = Vec::from_iter(self.list_paths(state.certified).map(|(_, path)| path));
        format!("{} certified {certified:?}", String::from_iter(nodes))
    }
}
