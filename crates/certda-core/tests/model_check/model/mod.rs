//! One app proposes two headers for one sequence, to validators that crash and lose disks.
//!
//! Decisions come from the product's `AppState` and `CatchUp`. Byzantine validators are not nodes:
//! they vote for everything, and answer every catch-up query at once with nothing.

mod properties;
mod reduction;

pub use reduction::ReducedScenario;

use certda_core::{
    AppId, AppState, BlobId, BlsSignature, BootId, CatchUp, Certificate, Ed25519Signature, Epoch,
    Lock, LockKind, Parameters, Record, Round, SignedHeader, SignerBitmap, StateHeader,
    StateProposal, StateRoot, Subject, Thresholds, Timestamp, UnresolvedVotes, ValidatorIndex,
    Verified,
};
use stateright::{Model, Property};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

const HEADERS: [u8; 2] = [0, 1];
/// The timestamp under which [`ReducedScenario`] keeps the signers of past certificates.
const CLOSED_TIMESTAMP: u8 = u8::MAX;

/// The bounds of one exhaustive search. Time is in whole seconds, and the vote window is zero.
#[derive(Clone, Default)]
pub struct Scenario {
    pub validator_count: usize,
    pub byzantine_count: usize,
    pub last_second: u8,
    /// With an allowance of one second, validator 0's clock is ahead of the others by that much.
    pub clock_allowance_seconds: u8,
    /// Crashes lose what is not synced. With none, a lock and its sync are one step.
    pub crash_count: u8,
    /// Losses of the whole disk, which the validator detects. They may overlap.
    pub wipe_count: u8,
    /// Undetected restores of an old disk. Each is one of the `f` faults until it is healed.
    pub rollback_count: u8,
    /// Otherwise the app hides every certificate.
    pub are_certificates_submitted: bool,
    /// Starts with the first header certified by the fewest honest votes, and validator 0 wiped.
    pub is_first_header_certified: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    /// Shared between states, since most steps change one node at most.
    memory: Arc<AppState>,
    disk: Arc<AppState>,
    /// A vote that waits for the sync of its lock: the header and the timestamp.
    unsynced_vote: Option<(u8, u8)>,
    boot_count: u8,
    recovery: Option<Recovery>,
    rolled_back_at: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Recovery {
    rules: CatchUp,
    started_at: u8,
    has_lost_locks: bool,
    round: Option<Round>,
    round_count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    now: u8,
    nodes: Vec<Node>,
    /// Every honest vote that ever left its validator: header, timestamp, node.
    votes: BTreeSet<(u8, u8, u8)>,
    has_accepted_proposal: bool,
    crash_count: u8,
    wipe_count: u8,
    rollback_count: u8,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Tick,
    Propose {
        node: u8,
        header: u8,
        timestamp: u8,
    },
    Sync(u8),
    SubmitCertificate {
        node: u8,
        header: u8,
    },
    Crash(u8),
    Wipe(u8),
    RollBack(u8),
    /// Stands for the background full pass of a validator that was rolled back.
    Heal(u8),
    BeginRound(u8),
    Answer {
        node: u8,
        peer: u8,
    },
}

fn create_proposal(header: u8, timestamp: u8) -> StateProposal {
    StateProposal::from(SignedHeader {
        header: StateHeader::new_successor(
            AppId::ZERO,
            None,
            BlobId::ZERO,
            StateRoot([header; 32]),
        ),
        timestamp: to_timestamp(timestamp),
        signature: Ed25519Signature::ZERO.into(),
    })
}

fn to_timestamp(second: u8) -> Timestamp {
    Timestamp(0) + to_duration(second)
}

fn to_duration(seconds: u8) -> Duration {
    Duration::from_secs(seconds.into())
}

impl State {
    fn list_voters(&self, header: u8, timestamp: u8) -> impl Iterator<Item = u8> {
        self.votes
            .range((header, timestamp, 0)..=(header, timestamp, u8::MAX))
            .map(|vote| vote.2)
    }
}

impl Node {
    /// Drops what no rule reads at a single sequence, so that equivalent states are one.
    fn apply_record(&mut self, record: &Record) {
        let memory = Arc::make_mut(&mut self.memory);
        memory.apply_record(record);
        memory.equivocation = None;
        memory.unresolved = UnresolvedVotes::EMPTY;
        let normalize_lock = |lock: &Lock| {
            let mut lock = lock.clone();
            lock.proposal.signed_header.timestamp = Timestamp(0);
            lock
        };
        memory.locks = memory.locks.iter().map(normalize_lock).collect();
    }

    fn merge_answer(&mut self, answer: &AppState) {
        if let Some(head) = &answer.head {
            self.apply_record(&Record::Certificate(head.clone()));
        }
        let kind = match &self.recovery {
            Some(recovery) if recovery.has_lost_locks => LockKind::Loss,
            _ => LockKind::Restart,
        };
        for lock in self.memory.list_adoptable_locks(&answer.locks, kind) {
            self.apply_record(&Record::Lock(lock));
        }
        self.disk = self.memory.clone();
    }

    fn can_vote(&self, now: u8) -> bool {
        self.recovery.as_ref().is_none_or(|recovery| {
            recovery
                .rules
                .can_vote(to_duration(now - recovery.started_at))
        })
    }

    fn can_answer(&self) -> bool {
        self.recovery
            .as_ref()
            .is_none_or(|recovery| recovery.rules.can_answer_queries())
    }
}

impl Scenario {
    fn get_thresholds(&self) -> Thresholds {
        Thresholds::new(self.validator_count).expect("a valid committee size")
    }

    fn get_parameters(&self) -> Parameters {
        Parameters {
            vote_window: Duration::ZERO,
            clock_allowance: to_duration(self.clock_allowance_seconds),
            ..Parameters::default()
        }
    }

    fn list_nodes(&self) -> std::ops::Range<u8> {
        0..u8::try_from(self.validator_count - self.byzantine_count).expect("a small committee")
    }

    fn get_clock(&self, now: u8, node: u8) -> Timestamp {
        to_timestamp(
            now + if node == 0 {
                self.clock_allowance_seconds
            } else {
                0
            },
        )
    }

    fn list_timestamps(&self) -> std::ops::RangeInclusive<u8> {
        0..=self.last_second + 2 * self.clock_allowance_seconds
    }

    fn has_quorum(&self, state: &State, header: u8, timestamp: u8) -> bool {
        state.list_voters(header, timestamp).count() + self.byzantine_count
            >= self.get_thresholds().quorum()
    }

    /// The honest signers of the certificates for `header` that could be assembled.
    fn find_signers(&self, state: &State, header: u8) -> BTreeSet<u8> {
        self.list_timestamps()
            .chain([CLOSED_TIMESTAMP])
            .filter(|timestamp| self.has_quorum(state, header, *timestamp))
            .flat_map(|timestamp| state.list_voters(header, timestamp))
            .collect()
    }

    fn is_certified(&self, state: &State, header: u8) -> bool {
        !self.find_signers(state, header).is_empty()
    }

    fn would_accept(&self, node: &Node, header: u8) -> bool {
        let proposal = Verified::new_unchecked(create_proposal(header, 0));
        node.memory
            .handle_proposal(
                &proposal,
                Timestamp(0),
                Timestamp(0),
                &self.get_parameters(),
                Timestamp(0),
            )
            .is_ok()
    }

    fn restart_node(&self, node: &mut Node, now: u8, is_wiped: bool) {
        let has_lost_locks = is_wiped
            || node
                .recovery
                .as_ref()
                .is_some_and(|recovery| recovery.has_lost_locks);
        let disk = if is_wiped {
            Arc::default()
        } else {
            node.disk.clone()
        };
        let rules = CatchUp::new(
            self.get_thresholds(),
            &self.get_parameters(),
            has_lost_locks,
        );
        *node = Node {
            memory: disk.clone(),
            disk,
            unsynced_vote: None,
            boot_count: node.boot_count + 1,
            recovery: Some(Recovery {
                rules,
                started_at: now,
                has_lost_locks,
                round: None,
                round_count: 0,
            }),
            rolled_back_at: node.rolled_back_at.filter(|_| !is_wiped),
        };
    }

    fn count_answer(node: &mut Node, now: u8, peer: ValidatorIndex, boot_count: u8) -> Option<()> {
        let recovery = node.recovery.as_mut()?;
        recovery.rules.handle_answer(
            recovery.round?,
            peer,
            BootId([boot_count; 16]),
            to_duration(now - recovery.started_at),
        );
        // After this, further answers only add locks, which cannot help an attacker.
        if node.can_vote(now) {
            node.recovery = None;
        }
        Some(())
    }

    fn apply_action(&self, previous: &State, state: &mut State, action: Action) -> Option<()> {
        let now = state.now;
        match action {
            Action::Tick => state.now += 1,
            Action::Propose {
                node: index,
                header,
                timestamp,
            } => {
                let node = &mut state.nodes[usize::from(index)];
                let proposal = Verified::new_unchecked(create_proposal(header, timestamp));
                let accepted = node
                    .memory
                    .handle_proposal(
                        &proposal,
                        proposal.timestamp(),
                        Timestamp(0),
                        &self.get_parameters(),
                        self.get_clock(now, index),
                    )
                    .ok()?;
                accepted
                    .record
                    .iter()
                    .for_each(|record| node.apply_record(record));
                node.unsynced_vote = Some((header, timestamp));
                state.has_accepted_proposal = true;
                if state.crash_count == self.crash_count {
                    self.apply_action(previous, state, Action::Sync(index))?;
                }
            }
            Action::Sync(index) => {
                let node = &mut state.nodes[usize::from(index)];
                let (header, timestamp) = node.unsynced_vote.take()?;
                node.disk = node.memory.clone();
                state.votes.insert((header, timestamp, index));
            }
            Action::SubmitCertificate { node, header } => {
                let subject = Subject::State(*create_proposal(header, 0).header());
                let certificate = Certificate {
                    subject,
                    timestamp: Timestamp(0),
                    epoch: Epoch::FIRST,
                    signers: SignerBitmap(Vec::new()),
                    signature: BlsSignature::ZERO,
                };
                state.nodes[usize::from(node)].merge_answer(&AppState {
                    head: Some(certificate),
                    ..AppState::default()
                });
            }
            Action::Crash(index) => {
                state.crash_count += 1;
                self.restart_node(&mut state.nodes[usize::from(index)], now, false);
            }
            Action::Wipe(index) => {
                state.wipe_count += 1;
                self.restart_node(&mut state.nodes[usize::from(index)], now, true);
            }
            Action::RollBack(index) => {
                state.rollback_count += 1;
                let node = &mut state.nodes[usize::from(index)];
                *node = Node {
                    boot_count: node.boot_count + 1,
                    rolled_back_at: Some(now),
                    ..Node::default()
                };
            }
            Action::Heal(index) => {
                let node = &mut state.nodes[usize::from(index)];
                previous
                    .nodes
                    .iter()
                    .filter(|peer| peer.can_answer())
                    .for_each(|peer| node.merge_answer(&peer.memory));
                node.rolled_back_at = None;
            }
            Action::BeginRound(index) => {
                let node = &mut state.nodes[usize::from(index)];
                let recovery = node.recovery.as_mut()?;
                recovery.round = Some(
                    recovery
                        .rules
                        .begin_round(to_duration(now - recovery.started_at)),
                );
                recovery.round_count += 1;
                for peer in self
                    .get_thresholds()
                    .validator_indexes()
                    .skip(previous.nodes.len())
                {
                    Self::count_answer(node, now, peer, 0);
                }
            }
            Action::Answer { node, peer } => {
                let (node, answering) = (
                    &mut state.nodes[usize::from(node)],
                    &previous.nodes[usize::from(peer)],
                );
                node.merge_answer(&answering.memory);
                Self::count_answer(node, now, ValidatorIndex(peer.into()), answering.boot_count)?;
            }
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let nodes = self.list_nodes().map(|_| Node::default()).collect();
        let mut state = State {
            now: 0,
            nodes,
            votes: BTreeSet::new(),
            has_accepted_proposal: false,
            crash_count: 0,
            wipe_count: 0,
            rollback_count: 0,
        };
        if self.is_first_header_certified {
            let signers = self
                .list_nodes()
                .take(self.get_thresholds().quorum() - self.byzantine_count);
            let proposals = signers.map(|node| Action::Propose {
                node,
                header: 0,
                timestamp: 0,
            });
            for action in proposals.chain([Action::Wipe(0), Action::Tick]) {
                state = self
                    .next_state(&state, action)
                    .expect("the prelude is valid");
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.now < self.last_second).then_some(Action::Tick));
        let faulty_count = self.byzantine_count
            + state
                .nodes
                .iter()
                .filter(|node| node.rolled_back_at.is_some())
                .count();
        let full_pass_delay =
            CatchUp::new(self.get_thresholds(), &self.get_parameters(), true).full_pass_delay();
        // The headers are interchangeable, so the first vote is always for header 0.
        let header_count = if state.has_accepted_proposal { 2 } else { 1 };
        for (index, node) in self.list_nodes().zip(&state.nodes) {
            let has_state = *node.memory != AppState::EMPTY;
            // After the prelude the second header needs no votes: a forgotten lock is the failure.
            for header in HEADERS
                .into_iter()
                .filter(|_| !self.is_first_header_certified)
                .take(header_count)
            {
                if node.can_vote(state.now) && node.unsynced_vote.is_none() {
                    actions.extend(self.list_timestamps().map(|timestamp| Action::Propose {
                        node: index,
                        header,
                        timestamp,
                    }));
                }
                actions.extend(
                    (self.are_certificates_submitted && self.is_certified(state, header))
                        .then_some(Action::SubmitCertificate {
                            node: index,
                            header,
                        }),
                );
            }
            actions.extend(node.unsynced_vote.map(|_| Action::Sync(index)));
            actions.extend(
                (has_state && state.crash_count < self.crash_count).then_some(Action::Crash(index)),
            );
            actions.extend(
                (has_state && state.wipe_count < self.wipe_count).then_some(Action::Wipe(index)),
            );
            let can_roll_back = has_state
                && state.rollback_count < self.rollback_count
                && faulty_count < self.get_thresholds().max_faulty()
                && node.recovery.is_none();
            actions.extend(can_roll_back.then_some(Action::RollBack(index)));
            let can_heal = |second: &u8| {
                self.is_first_header_certified || to_duration(state.now - second) > full_pass_delay
            };
            actions.extend(
                node.rolled_back_at
                    .filter(can_heal)
                    .map(|_| Action::Heal(index)),
            );
            if let Some(recovery) = &node.recovery {
                let max_round_count = if recovery.has_lost_locks { 2 } else { 1 };
                actions.extend(
                    (recovery.round_count < max_round_count).then_some(Action::BeginRound(index)),
                );
                let peers = self
                    .list_nodes()
                    .filter(|peer| *peer != index && state.nodes[usize::from(*peer)].can_answer());
                actions.extend(peers.map(|peer| Action::Answer { node: index, peer }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        self.apply_action(previous, &mut state, action)?;
        (state != *previous).then_some(state)
    }
}
