//! One app's chain across up to two amendments (H1 to H7).
//!
//! Liars have no state: they vote for every header, and report whatever helps a violation. Every
//! certificate, and every amendment, may stay hidden and reach any validator at any time.

mod rules;
mod scenarios;
mod state;

use crate::checker::Model;
use crate::committee::Committees;
use crate::search::System;
use state::{Certificate, Header, State, Status, Validator};

const ONE_CHAIN: &str = "the certificates of all epochs are on one chain";
const FRESH_READS: &str = "no quorum of answers lacks a certified header";
const STALE_EPOCHS: &str = "an epoch has no quorum once a later one has a certificate";
const AUTHENTIC_HEADS: &str = "an accepted head was certified while its epoch was open";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutation {
    ClearLocksInNewEpoch,
    VoteInClosedEpoch,
    AddVotesOfAllEpochs,
    SkipRecoveryOfNewSeat,
    RecoverFromEarlierEpoch,
    ReadFromAllEpochs,
    TrustAllEpochs,
    /// A binding lock counts like a head as a confirmation of an old certificate.
    ConfirmWithLocks,
    ConfirmWithFaultLimit,
    /// A full pass counts an answer whose head it cannot accept.
    SkipUnconfirmedHead,
    /// No vote for a header that is already the head.
    RefuseRenewal,
    AmendBeyondFaultLimit,
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    /// The headers that the app signs.
    headers: &'static [Header],
    committees: Committees,
    wipe_count: u8,
    /// All keys of epoch 0 leak once every correct validator has entered this epoch.
    leak_epoch: Option<u8>,
    /// Ignores all invariants but [`ONE_CHAIN`], so that a trace ends in a fork.
    checks_only_forks: bool,
    /// Keeps liars and recovering validators together within f, and checks the goal.
    checks_progress: bool,
    mutation: Option<Mutation>,
}

#[derive(Debug)]
#[expect(dead_code, reason = "traces print the fields")]
enum Action {
    Vote(usize, Certificate),
    AdoptHead {
        index: usize,
        certificate: Certificate,
        needs_liar: bool,
    },
    CertifyAmendment,
    EnterEpoch(usize),
    Wipe(usize),
    Recover {
        index: usize,
        needs_liar: bool,
    },
}

impl Scenario {
    fn list_voter_steps(&self, state: &State, index: usize, steps: &mut Vec<(Action, State)>) {
        let epoch = state.validators[index].epoch;
        let peers = state.list_validators(|peer| peer.is_voting_in(epoch));
        let liar_count = self.committees.count_liars(epoch);
        for certificate in self.list_certificates(epoch) {
            if let Some(next) = self.cast_vote(state, index, certificate) {
                steps.push((Action::Vote(index, certificate), next));
            }
            let is_accepted = |count| self.is_accepted(state, certificate, epoch, peers, count);
            let mut next = *state;
            next.validators[index].adopt_head(certificate);
            if next != *state && self.can_exist(state, certificate) && is_accepted(liar_count) {
                let is_public = state.list_voters(certificate).len()
                    >= self.committees.get_quorum()
                    || (state.validators.iter()).any(|peer| peer.head == Some(certificate));
                let needs_liar = !is_public || !is_accepted(0);
                steps.push((
                    Action::AdoptHead {
                        index,
                        certificate,
                        needs_liar,
                    },
                    next,
                ));
            }
        }
        steps.extend((self.wipe_validator(state, index)).map(|next| (Action::Wipe(index), next)));
    }

    fn list_recovery_steps(&self, state: &State, index: usize, steps: &mut Vec<(Action, State)>) {
        let epoch = state.validators[index].epoch;
        let answering_peers = self.list_answering_peers(state, epoch);
        for liar_count in 0..=self.committees.count_liars(epoch) {
            for peers in answering_peers.list_subsets(self.committees.get_quorum() - liar_count) {
                let needs_liar = liar_count > 0;
                let results = (0..=liar_count).filter_map(|confirming_count| {
                    self.recover_validator(state, index, peers, confirming_count)
                });
                steps.extend(results.map(|next| (Action::Recover { index, needs_liar }, next)));
            }
        }
    }

    /// H4: whether q seats can answer a reader in `epoch` without showing `header` (S17).
    fn can_hide_header(&self, state: &State, epoch: u8, header: Header) -> bool {
        let lacking = state.list_validators(|validator| {
            let is_counted = validator.is_voting_in(epoch)
                || (validator.status == Status::Voting
                    && self.has_mutation(Mutation::ReadFromAllEpochs));
            is_counted && validator.is_below(header) && !validator.has_lock(header)
        });
        self.is_quorum(lacking, epoch)
    }
}

impl System for Scenario {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut steps = Vec::new();
        for (index, validator) in state.validators.iter().enumerate() {
            match validator.status {
                Status::Absent => continue,
                Status::Voting => self.list_voter_steps(state, index, &mut steps),
                Status::Recovering => self.list_recovery_steps(state, index, &mut steps),
            }
            if validator.epoch < state.latest_epoch {
                steps.push((Action::EnterEpoch(index), self.enter_epoch(state, index)));
            }
        }
        steps.extend((self.certify_amendment(state)).map(|next| (Action::CertifyAmendment, next)));
        steps.retain(|(_, next)| next != state);
        for (_, next) in &mut steps {
            self.normalize_state(next);
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let epoch = state.latest_epoch;
        let certificates = self.list_certificates(epoch);
        let certified =
            (certificates.clone()).filter(|certificate| state.is_certified(*certificate));
        let headers = certified.clone().map(|certificate| certificate.header);
        let has_conflict = |header| headers.clone().any(|other| other.conflicts_with(header));
        if headers.clone().any(has_conflict) {
            return Some(ONE_CHAIN);
        }
        if self.checks_only_forks {
            return None;
        }
        let is_hidden =
            |header| (0..=epoch).any(|epoch| self.can_hide_header(state, epoch, header));
        if headers.clone().any(is_hidden) {
            return Some(FRESH_READS);
        }
        let has_quorum = |epoch| {
            self.is_quorum(
                state.list_validators(|peer| peer.is_voting_in(epoch)),
                epoch,
            )
        };
        if (certified.clone()).any(|certificate| (0..certificate.epoch).any(has_quorum)) {
            return Some(STALE_EPOCHS);
        }
        let peers = state.list_validators(|peer| peer.is_voting_in(epoch));
        let liar_count = self.committees.count_liars(epoch);
        let is_accepted_forgery = |certificate: Certificate| {
            self.can_exist(state, certificate)
                && self.is_accepted(state, certificate, epoch, peers, liar_count)
                && !headers.clone().any(|header| header == certificate.header)
        };
        (certificates.clone().any(is_accepted_forgery)).then_some(AUTHENTIC_HEADS)
    }

    fn is_guaranteed(_state: &State, action: &Action) -> bool {
        match action {
            Action::Vote(..) | Action::EnterEpoch(_) => true,
            Action::AdoptHead { needs_liar, .. } | Action::Recover { needs_liar, .. } => {
                !needs_liar
            }
            Action::CertifyAmendment | Action::Wipe(_) => false,
        }
    }

    fn format_state(&self, state: &State) -> String {
        let format_validator = |(index, validator): (usize, &Validator)| {
            let head = validator.head.map(|head| (head.header, head.epoch));
            let locks = Vec::from_iter(validator.locks.iter().map(|index| Header::ALL[index]));
            (validator.status != Status::Absent).then(|| {
                format!(
                    "{index}: epoch {} head {head:?} locks {locks:?}",
                    validator.epoch
                )
            })
        };
        let validators = state.validators.iter().enumerate();
        Vec::from_iter(validators.filter_map(format_validator)).join("; ")
    }
}

impl Model for Scenario {
    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        for index in self.committees.list_joining(0) {
            state.validators[index].status = Status::Voting;
        }
        state
    }

    /// The last epoch certifies the app's last header, after every wipe and every recovery.
    fn is_witness(&self, state: &State) -> bool {
        let (header, epoch) = (self.headers[self.headers.len() - 1], state.latest_epoch);
        usize::from(epoch) == self.committees.amendments.len()
            && state.wipe_count == self.wipe_count
            && state.is_certified(Certificate { header, epoch })
            && (state.validators.iter()).all(|peer| peer.status != Status::Recovering)
    }

    /// Correct validators alone certify the app's last header in the latest epoch, and all vote.
    fn is_goal(&self, state: &State) -> bool {
        let (header, epoch) = (self.headers[self.headers.len() - 1], state.latest_epoch);
        let is_recovering = |validator: &Validator| validator.status == Status::Recovering;
        !self.checks_progress
            || (state.list_voters(Certificate { header, epoch }).len()
                >= self.committees.get_quorum()
                && !state.validators.iter().any(is_recovering))
    }
}
