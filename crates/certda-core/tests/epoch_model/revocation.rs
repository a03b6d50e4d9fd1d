//! One header of a key that a revocation or a later delegation ends (V1, V2, V8), with n = 7.
//!
//! The holder of the key signs the header at any time, for a blob that every validator stores.
//! Liars vote for it, claim it, and offer it to restarting and recovering validators. Its
//! certificate may become too old to be accepted (H5), so no progress depends on its delivery.

use crate::bit_set::BitSet;
use crate::checker::{Model, PROGRESS, assert_violation, check_model};
use crate::search::System;

const FAULT_LIMIT: usize = 2;
const SEAT_COUNT: usize = 3 * FAULT_LIMIT + 1;
const QUORUM: usize = SEAT_COUNT - FAULT_LIMIT;
const MAX_WIPE_COUNT: usize = 2;

const NO_LATE_HEADER: &str =
    "a header without a correct vote before the revocation is never certified";
const NO_RIVAL_QUORUM: &str = "binding locks keep every rival of a certified header from a quorum";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutation {
    CompleteStoredBlob,
    ClaimRestartLock,
    ClaimLossLock,
    CompleteWithFaultLimit,
    NeverComplete,
    SkipRevocationRecovery,
    /// A validator whose head has ended its lock claims nothing.
    IgnoreHeads,
    NeverOmitLock,
    OmitWithFewerPeers,
}

#[derive(Clone, Copy)]
struct Scenario {
    liar_count: usize,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum LockKind {
    Restart,
    Loss,
    Own,
    /// The header is the head, which has ended the lock.
    Head,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    has_revocation: bool,
    lock: Option<LockKind>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    validators: Vec<Validator>,
    is_certified: bool,
    /// Set once every correct validator has the revocation, if none has voted for the header.
    is_late: bool,
    wipe_count: usize,
}

impl State {
    fn count_locks(&self, lowest_kind: LockKind) -> usize {
        (self
            .validators
            .iter()
            .filter(|peer| peer.lock >= Some(lowest_kind)))
        .count()
    }

    /// A validator votes again for its head (H1).
    fn count_votes(&self) -> usize {
        self.count_locks(LockKind::Own)
    }
}

#[derive(Debug)]
#[expect(dead_code, reason = "traces print the fields")]
enum Action {
    SyncRevocation(usize),
    Vote { index: usize, needs_liar: bool },
    StoreCertificate(usize),
    OmitLock { index: usize, needs_liar: bool },
    Restart(usize),
    WipeAndRecover(usize),
}

impl Scenario {
    /// V2: whether `validator` votes, if `liar_count` liars claim a vote.
    fn can_vote(&self, state: &State, validator: Validator, liar_count: usize) -> bool {
        let (lowest_kind, claim_threshold) = match self.mutation {
            Some(Mutation::CompleteStoredBlob) => (None, FAULT_LIMIT + 1),
            Some(Mutation::ClaimRestartLock) => (Some(LockKind::Restart), FAULT_LIMIT + 1),
            Some(Mutation::ClaimLossLock) => (Some(LockKind::Loss), FAULT_LIMIT + 1),
            Some(Mutation::CompleteWithFaultLimit) => (Some(LockKind::Own), FAULT_LIMIT),
            Some(Mutation::NeverComplete) => (Some(LockKind::Own), usize::MAX),
            _ => (Some(LockKind::Own), FAULT_LIMIT + 1),
        };
        let claim_count = state
            .validators
            .iter()
            .filter(|peer| peer.lock >= lowest_kind)
            .filter(|peer| {
                peer.lock != Some(LockKind::Head) || self.mutation != Some(Mutation::IgnoreHeads)
            })
            .count();
        !validator.has_revocation || claim_count + liar_count >= claim_threshold
    }

    /// V8: whether a validator removes its adopted lock, if `liar_count` liars report none.
    fn can_omit_lock(&self, state: &State, liar_count: usize) -> bool {
        let peer_count = match self.mutation {
            Some(Mutation::NeverOmitLock) => usize::MAX,
            Some(Mutation::OmitWithFewerPeers) => QUORUM - 1,
            _ => QUORUM,
        };
        state.validators.len() - state.count_locks(LockKind::Loss) + liar_count >= peer_count
    }

    /// V1: the full pass restores the revocation if one of its correct peers has it.
    fn list_recovered_validators(&self, state: &State, index: usize) -> Vec<Validator> {
        let peers = BitSet::from_iter((0..state.validators.len()).filter(|peer| *peer != index));
        let recover_validator = |peers: BitSet| Validator {
            has_revocation: self.mutation != Some(Mutation::SkipRevocationRecovery)
                && peers
                    .iter()
                    .any(|peer| state.validators[peer].has_revocation),
            lock: Some(LockKind::Loss),
        };
        (peers
            .list_subsets(QUORUM - self.liar_count)
            .map(recover_validator))
        .collect()
    }
}

impl System for Scenario {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut steps = Vec::new();
        for (index, &validator) in state.validators.iter().enumerate() {
            let mut add_step = |action: Action, validator: Validator| {
                let mut next = state.clone();
                next.validators[index] = validator;
                next.validators.sort_unstable();
                next.wipe_count += usize::from(matches!(action, Action::WipeAndRecover(_)));
                next.is_certified |= next.count_votes() + self.liar_count >= QUORUM;
                next.is_late |= !next.is_certified
                    && next.count_votes() == 0
                    && next.validators.iter().all(|peer| peer.has_revocation);
                steps.push((action, next));
            };
            add_step(
                Action::SyncRevocation(index),
                Validator {
                    has_revocation: true,
                    ..validator
                },
            );
            let lock = validator.lock.max(Some(LockKind::Restart));
            add_step(Action::Restart(index), Validator { lock, ..validator });
            if self.can_vote(state, validator, self.liar_count) {
                let needs_liar = !self.can_vote(state, validator, 0);
                let lock = validator.lock.max(Some(LockKind::Own));
                add_step(
                    Action::Vote { index, needs_liar },
                    Validator { lock, ..validator },
                );
            }
            if state.is_certified {
                let lock = Some(LockKind::Head);
                add_step(
                    Action::StoreCertificate(index),
                    Validator { lock, ..validator },
                );
            }
            if validator.lock == Some(LockKind::Loss) && self.can_omit_lock(state, self.liar_count)
            {
                let (needs_liar, lock) = (!self.can_omit_lock(state, 0), None);
                add_step(
                    Action::OmitLock { index, needs_liar },
                    Validator { lock, ..validator },
                );
            }
            if state.wipe_count < MAX_WIPE_COUNT {
                for recovered in self.list_recovered_validators(state, index) {
                    add_step(Action::WipeAndRecover(index), recovered);
                }
            }
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        if state.is_certified && state.count_locks(LockKind::Loss) <= FAULT_LIMIT {
            return Some(NO_RIVAL_QUORUM);
        }
        (state.is_late && state.is_certified).then_some(NO_LATE_HEADER)
    }

    fn is_guaranteed(_state: &State, action: &Action) -> bool {
        matches!(
            action,
            Action::Vote {
                needs_liar: false,
                ..
            } | Action::OmitLock {
                needs_liar: false,
                ..
            }
        )
    }

    fn format_state(&self, state: &State) -> String {
        format!("{:?}", state.validators)
    }
}

impl Model for Scenario {
    fn create_initial_state(&self) -> State {
        let validators = vec![Validator::default(); SEAT_COUNT - self.liar_count];
        State {
            validators,
            ..State::default()
        }
    }

    /// A certificate, and the revocation on every correct validator after every wipe.
    fn is_witness(&self, state: &State) -> bool {
        state.is_certified
            && state.wipe_count == MAX_WIPE_COUNT
            && state.validators.iter().all(|peer| peer.has_revocation)
    }

    /// Correct validators alone can certify a hidden certificate's header again, unless f + 1 have
    /// it as their head (H5). They can also remove every binding lock on a late header. A wiped
    /// validator counts among the f for this, since it is not `ready` before the completion (S11).
    fn is_goal(&self, state: &State) -> bool {
        let is_hidden = state.is_certified
            && state.count_votes() < QUORUM
            && state.count_locks(LockKind::Head) <= FAULT_LIMIT;
        let has_late_lock = state.is_late && state.count_locks(LockKind::Loss) > 0;
        !(is_hidden || has_late_lock) || state.wipe_count + self.liar_count > FAULT_LIMIT
    }
}

#[test]
fn a_revoked_key_certifies_nothing_new_and_hides_nothing() {
    for liar_count in 0..=FAULT_LIMIT {
        check_model(Scenario {
            liar_count,
            mutation: None,
        });
    }
}

#[test]
fn each_rule_is_necessary() {
    for (mutation, liar_count, expected_invariant) in [
        (Mutation::CompleteStoredBlob, 0, NO_LATE_HEADER),
        (Mutation::ClaimRestartLock, 2, NO_LATE_HEADER),
        (Mutation::ClaimLossLock, 1, NO_LATE_HEADER),
        (Mutation::CompleteWithFaultLimit, 2, NO_LATE_HEADER),
        (Mutation::SkipRevocationRecovery, 1, NO_LATE_HEADER),
        (Mutation::NeverComplete, 2, PROGRESS),
        (Mutation::IgnoreHeads, 2, PROGRESS),
        (Mutation::NeverOmitLock, 1, PROGRESS),
        (Mutation::OmitWithFewerPeers, 2, NO_RIVAL_QUORUM),
    ] {
        let mutation = Some(mutation);
        assert_violation(
            Scenario {
                liar_count,
                mutation,
            },
            expected_invariant,
        );
    }
}
