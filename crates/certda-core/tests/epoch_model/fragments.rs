//! One blob across amendments (H3, H7): its certificate may stay hidden, liars discard their
//! fragments, and a retired validator serves nothing.

use crate::bit_set::BitSet;
use crate::checker::{Model, assert_violation, check_model};
use crate::committee::{Committees, MAX_VALIDATOR_COUNT};
use crate::search::System;

const RETRIEVABLE: &str = "k correct members of the latest epoch hold a certified blob";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutation {
    ForgetUnresolvedVotes,
    CompareWithEarlierEpoch,
    /// Approvals consider only the seats that the amendment itself changes.
    AmendBeforeReady,
    /// Liars do not count against the limit of H7.
    AmendBesideLiars,
}

#[derive(Clone, Copy)]
struct Scenario {
    committees: Committees,
    wipe_count: u8,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// `None` if it has not started, has retired, or is a liar.
    epoch: Option<u8>,
    is_ready: bool,
    has_fragment: bool,
    has_certificate: bool,
    has_unresolved_vote: bool,
    /// The epochs of its votes that can still join a certificate. They outlast a wipe.
    votes: BitSet,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    validators: [Validator; MAX_VALIDATOR_COUNT],
    is_certified: bool,
    latest_epoch: u8,
    wipe_count: u8,
}

#[derive(Debug)]
#[expect(dead_code, reason = "traces print the fields")]
enum Action {
    Vote(usize),
    StoreCertificate(usize),
    SettleVote(usize),
    Wipe(usize),
    BecomeReady(usize),
    EnterEpoch(usize),
    CertifyAmendment,
}

impl Scenario {
    /// The seats of the latest epoch that lie or are not `ready`.
    fn list_faulty_seats(&self, state: &State) -> BitSet {
        let is_faulty = |index: &usize| match self.mutation {
            Some(Mutation::AmendBeforeReady) => self.committees.liars.contains(index),
            Some(Mutation::AmendBesideLiars) if self.committees.liars.contains(index) => false,
            _ => !state.validators[*index].is_ready,
        };
        let members = self.committees.list_members(state.latest_epoch).iter();
        BitSet::from_iter(
            members
                .filter(is_faulty)
                .map(|index| self.committees.get_seat(index)),
        )
    }

    fn cast_vote(&self, state: &State, index: usize, epoch: u8) -> State {
        let mut next = *state;
        let validator = &mut next.validators[index];
        validator.has_fragment = true;
        validator.has_unresolved_vote = !validator.has_certificate;
        validator.votes.insert_index(epoch.into());
        let voters = next
            .validators
            .iter()
            .filter(|peer| peer.votes.contains(epoch.into()));
        next.is_certified |=
            voters.count() + self.committees.count_liars(epoch) >= self.committees.get_quorum();
        next
    }

    /// S15: after the vote window, more than n - k seats deny the blob.
    fn settle_vote(&self, state: &State, index: usize, epoch: u8) -> Option<State> {
        let is_denying =
            |peer: &&Validator| peer.epoch == Some(epoch) && peer.is_ready && !peer.has_fragment;
        let denial_count = state.validators.iter().filter(is_denying).count();
        (denial_count + self.committees.count_liars(epoch) >= self.committees.get_quorum()).then(
            || {
                let mut next = *state;
                next.validators[index].has_unresolved_vote = false;
                for validator in &mut next.validators {
                    validator.votes = BitSet::default();
                }
                next
            },
        )
    }

    /// S11 and H3: a comparison with 2f + 1 peers of its epoch that have resolved their votes,
    /// followed by repair. The liars are among them, and list nothing.
    fn list_comparisons(&self, state: &State, index: usize, epoch: u8) -> Vec<State> {
        let is_counted = |index: &usize| {
            let peer = state.validators[*index];
            let is_in_epoch = peer.epoch == Some(epoch)
                || self.mutation == Some(Mutation::CompareWithEarlierEpoch);
            is_in_epoch && peer.is_ready && !peer.has_unresolved_vote
        };
        let members = self.committees.list_members(epoch).iter();
        let peer_count = self.committees.get_quorum() - self.committees.count_liars(epoch);
        let compare_inventories = |peers: BitSet| {
            let mut next = *state;
            let validator = &mut next.validators[index];
            validator.has_certificate |= peers
                .iter()
                .any(|peer| state.validators[peer].has_certificate);
            validator.has_fragment |= validator.has_certificate;
            validator.is_ready = true;
            // The vote window has closed on its forgotten votes (S4).
            if !validator.has_fragment {
                validator.votes = BitSet::default();
            }
            next
        };
        let subsets = BitSet::from_iter(members.filter(is_counted)).list_subsets(peer_count);
        subsets.map(compare_inventories).collect()
    }

    fn enter_epoch(&self, state: &State, index: usize, epoch: u8) -> State {
        let mut next = *state;
        let validator = &mut next.validators[index];
        validator.epoch = Some(epoch);
        validator.has_unresolved_vote &= self.mutation != Some(Mutation::ForgetUnresolvedVotes);
        if !self.committees.list_members(epoch).contains(index) {
            *validator = Validator {
                votes: validator.votes,
                ..Validator::default()
            };
        }
        next
    }

    /// H7.
    fn certify_amendment(&self, state: &State) -> Option<State> {
        let replaced_seats = self
            .committees
            .amendments
            .get(usize::from(state.latest_epoch))?;
        let replaced_seats = BitSet::from_iter(replaced_seats.iter().copied());
        let fault_count = self.list_faulty_seats(state).union(replaced_seats).len();
        (fault_count <= self.committees.fault_limit).then(|| {
            let mut next = *state;
            next.latest_epoch += 1;
            for index in self.committees.list_joining(next.latest_epoch) {
                next.validators[index].epoch = Some(next.latest_epoch);
            }
            next
        })
    }

    fn list_validator_steps(&self, state: &State, index: usize, epoch: u8) -> Vec<(Action, State)> {
        let validator = state.validators[index];
        let mut steps = vec![(Action::Vote(index), self.cast_vote(state, index, epoch))];
        if state.is_certified {
            let mut next = *state;
            next.validators[index].has_certificate = true;
            next.validators[index].has_unresolved_vote = false;
            steps.push((Action::StoreCertificate(index), next));
        }
        if validator.has_unresolved_vote {
            let next = self.settle_vote(state, index, epoch);
            steps.extend(next.map(|next| (Action::SettleVote(index), next)));
        }
        if !validator.is_ready {
            let results = self.list_comparisons(state, index, epoch).into_iter();
            steps.extend(results.map(|next| (Action::BecomeReady(index), next)));
        }
        if state.wipe_count < self.wipe_count
            && self.list_faulty_seats(state).len() < self.committees.fault_limit
        {
            let mut next = *state;
            next.wipe_count += 1;
            next.validators[index] = Validator {
                epoch: Some(epoch),
                votes: validator.votes,
                ..Validator::default()
            };
            steps.push((Action::Wipe(index), next));
        }
        if epoch < state.latest_epoch {
            steps.push((
                Action::EnterEpoch(index),
                self.enter_epoch(state, index, epoch + 1),
            ));
        }
        steps
    }
}

impl System for Scenario {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let next = self.certify_amendment(state);
        let mut steps = Vec::from_iter(next.map(|next| (Action::CertifyAmendment, next)));
        for (index, validator) in state.validators.iter().enumerate() {
            if let Some(epoch) = validator.epoch {
                steps.extend(self.list_validator_steps(state, index, epoch));
            }
        }
        for (_, next) in &mut steps {
            if next.is_certified {
                for validator in &mut next.validators {
                    validator.votes = BitSet::default();
                }
            }
            self.committees.sort_validators(&mut next.validators);
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let members = self.committees.list_members(state.latest_epoch).iter();
        let holder_count = members
            .filter(|index| state.validators[*index].has_fragment)
            .count();
        (state.is_certified && holder_count <= self.committees.fault_limit).then_some(RETRIEVABLE)
    }

    fn format_state(&self, state: &State) -> String {
        let holders =
            (0..MAX_VALIDATOR_COUNT).filter(|index| state.validators[*index].has_fragment);
        format!(
            "holders {:?}, certified: {}",
            BitSet::from_iter(holders),
            state.is_certified
        )
    }
}

impl Model for Scenario {
    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        for index in self.committees.list_joining(0) {
            state.validators[index].epoch = Some(0);
            state.validators[index].is_ready = true;
        }
        state
    }

    /// Every correct member of the last epoch is `ready`, and holds the certified blob.
    fn is_witness(&self, state: &State) -> bool {
        let is_holder = |index: usize| {
            let validator = state.validators[index];
            self.committees.liars.contains(&index) || (validator.is_ready && validator.has_fragment)
        };
        usize::from(state.latest_epoch) == self.committees.amendments.len()
            && state.wipe_count == self.wipe_count
            && state.is_certified
            && (self.committees.list_members(state.latest_epoch).iter()).all(is_holder)
    }
}

fn create_scenario(
    fault_limit: usize,
    amendments: &'static [&'static [usize]],
    liars: &'static [usize],
    wipe_count: u8,
) -> Scenario {
    let committees = Committees {
        fault_limit,
        amendments,
        liars,
    };
    Scenario {
        committees,
        wipe_count,
        mutation: None,
    }
}

#[test]
fn two_new_seats_in_a_row_with_a_wipe() {
    check_model(create_scenario(1, &[&[0], &[1]], &[], 1));
}

#[test]
fn a_liar_leaves_and_another_joins() {
    check_model(create_scenario(1, &[&[3], &[0]], &[3, 5], 1));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn all_four_seats_change_in_turn() {
    check_model(create_scenario(1, &[&[3], &[0], &[1], &[2]], &[3], 0));
}

#[test]
#[ignore = "takes up to minutes of CPU time, and 5 GB"]
fn seven_seats_with_a_liar_and_two_changes() {
    check_model(create_scenario(2, &[&[0], &[1]], &[6], 0));
}

#[test]
fn each_rule_is_necessary_for_k_holders() {
    for (mutation, liars) in [
        (Mutation::ForgetUnresolvedVotes, &[][..]),
        (Mutation::CompareWithEarlierEpoch, &[]),
        (Mutation::AmendBeforeReady, &[]),
        (Mutation::AmendBesideLiars, &[3]),
    ] {
        let mut scenario = create_scenario(1, &[&[0], &[1]], liars, 0);
        scenario.mutation = Some(mutation);
        assert_violation(scenario, RETRIEVABLE);
    }
}
