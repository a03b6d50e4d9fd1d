//! What a correct validator does.

use super::state::{Certificate, Header, State, Status, Validator};
use super::{Mutation, Scenario};
use crate::bit_set::BitSet;

impl Scenario {
    pub fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    pub fn list_certificates(&self, last_epoch: u8) -> impl Iterator<Item = Certificate> + Clone {
        (0..=last_epoch).flat_map(|epoch| {
            (self.headers.iter()).map(move |&header| Certificate { header, epoch })
        })
    }

    /// Whether the correct `validators` and the liars of `epoch` have q distinct seats.
    pub fn is_quorum(&self, validators: BitSet, epoch: u8) -> bool {
        let indexes = validators.union(self.committees.list_liars(epoch)).iter();
        let seats = BitSet::from_iter(indexes.map(|index| self.committees.get_seat(index)));
        seats.len() >= self.committees.get_quorum()
    }

    /// The seats that lie or recover in the latest epoch.
    fn list_faulty_seats(&self, state: &State) -> BitSet {
        let members = self.committees.list_members(state.latest_epoch).iter();
        let faulty = members.filter(|index| state.validators[*index].status != Status::Voting);
        BitSet::from_iter(faulty.map(|index| self.committees.get_seat(index)))
    }

    /// Whether `certificate` is certified, or can be forged with leaked keys.
    pub fn can_exist(&self, state: &State, certificate: Certificate) -> bool {
        let has_leaked = |leak_epoch: u8| {
            (state.validators.iter()).all(|validator| {
                validator.status == Status::Absent || validator.epoch >= leak_epoch
            })
        };
        state.is_certified(certificate)
            || (certificate.epoch == 0 && self.leak_epoch.is_some_and(has_leaked))
    }

    /// H5, for a validator or a reader in `epoch`. It has the answers of the correct `peers`, and
    /// `liar_count` liars confirm the header.
    pub fn is_accepted(
        &self,
        state: &State,
        certificate: Certificate,
        epoch: u8,
        peers: BitSet,
        liar_count: usize,
    ) -> bool {
        if certificate.epoch + 1 >= epoch || self.has_mutation(Mutation::TrustAllEpochs) {
            return true;
        }
        let is_confirming = |index: &usize| {
            let peer = state.validators[*index];
            peer.get_head_header() == Some(certificate.header)
                || (self.has_mutation(Mutation::ConfirmWithLocks)
                    && peer.has_lock(certificate.header))
        };
        let count = peers.iter().filter(is_confirming).count() + liar_count;
        let fault_limit = self.committees.fault_limit;
        count > fault_limit
            || (count == fault_limit && self.has_mutation(Mutation::ConfirmWithFaultLimit))
    }

    /// H1 and H2.
    pub fn cast_vote(&self, state: &State, index: usize, vote: Certificate) -> Option<State> {
        let validator = state.validators[index];
        let is_open = vote.epoch == validator.epoch
            || (self.has_mutation(Mutation::VoteInClosedEpoch)
                && self.committees.list_members(vote.epoch).contains(index));
        let is_refused = self.has_mutation(Mutation::RefuseRenewal)
            && validator
                .head
                .is_some_and(|head| head.header == vote.header && head.epoch < vote.epoch);
        if !is_open || is_refused || !validator.can_vote(vote.header) {
            return None;
        }
        let mut next = *state;
        next.validators[index].insert_lock(vote.header);
        next.validators[index].votes.insert_index(vote.to_index());
        let mut voters = next.list_voters(vote);
        if self.has_mutation(Mutation::AddVotesOfAllEpochs) {
            for epoch in 0..vote.epoch {
                voters = voters.union(next.list_voters(Certificate { epoch, ..vote }));
            }
        }
        if self.is_quorum(voters, vote.epoch) {
            next.certificates.insert_index(vote.to_index());
        }
        Some(next)
    }

    /// H1. A retired validator stops.
    pub fn enter_epoch(&self, state: &State, index: usize) -> State {
        let mut next = *state;
        let validator = &mut next.validators[index];
        validator.epoch += 1;
        if !self
            .committees
            .list_members(validator.epoch)
            .contains(index)
        {
            *validator = Validator {
                votes: validator.votes,
                ..Validator::default()
            };
        } else if self.has_mutation(Mutation::ClearLocksInNewEpoch) {
            validator.locks = BitSet::default();
        }
        next
    }

    /// Takes q signers of the latest epoch. H7 applies only if the scenario checks progress.
    pub fn certify_amendment(&self, state: &State) -> Option<State> {
        let epoch = state.latest_epoch;
        let replaced_seats = self.committees.amendments.get(usize::from(epoch))?;
        let replaced_seats = BitSet::from_iter(replaced_seats.iter().copied());
        let is_refused = self.checks_progress
            && self.list_faulty_seats(state).union(replaced_seats).len()
                > self.committees.fault_limit
            && !self.has_mutation(Mutation::AmendBeyondFaultLimit);
        let signers = state.list_validators(|validator| validator.is_voting_in(epoch));
        if is_refused || !self.is_quorum(signers, epoch) {
            return None;
        }
        let mut next = *state;
        next.latest_epoch += 1;
        for index in self.committees.list_joining(next.latest_epoch) {
            next.validators[index].epoch = next.latest_epoch;
            next.validators[index].status = match self.has_mutation(Mutation::SkipRecoveryOfNewSeat)
            {
                true => Status::Voting,
                false => Status::Recovering,
            };
        }
        Some(next)
    }

    /// The validator forgets the amendments too, and starts from its first network file. If keys
    /// leak, its operator must supply the file of the epoch that it was in.
    pub fn wipe_validator(&self, state: &State, index: usize) -> Option<State> {
        let exceeds_fault_limit = self.checks_progress
            && self.list_faulty_seats(state).len() >= self.committees.fault_limit;
        if state.wipe_count == self.wipe_count || exceeds_fault_limit {
            return None;
        }
        let mut next = *state;
        let Validator { epoch, votes, .. } = state.validators[index];
        let first_epoch =
            (0..epoch).find(|epoch| self.committees.list_members(*epoch).contains(index));
        next.wipe_count += 1;
        next.validators[index] = Validator {
            status: Status::Recovering,
            epoch: (first_epoch.filter(|_| self.leak_epoch.is_none())).unwrap_or(epoch),
            votes,
            ..Validator::default()
        };
        Some(next)
    }

    /// H3: the correct validators whose answers count in a full pass in `epoch`.
    pub fn list_answering_peers(&self, state: &State, epoch: u8) -> BitSet {
        let is_counted = |index: &usize| {
            let peer = state.validators[*index];
            peer.is_voting_in(epoch)
                || (self.has_mutation(Mutation::RecoverFromEarlierEpoch)
                    && peer.status == Status::Voting
                    && peer.epoch < epoch)
        };
        BitSet::from_iter(
            self.committees
                .list_members(epoch)
                .iter()
                .filter(is_counted),
        )
    }

    /// H3 and H6: a full pass at its common instant, with the answers of the correct `peers`.
    /// `liar_count` liars confirm their heads. Liars report no lock, which would only prevent votes.
    pub fn recover_validator(
        &self,
        state: &State,
        index: usize,
        peers: BitSet,
        liar_count: usize,
    ) -> Option<State> {
        let mut next = *state;
        let validator = &mut next.validators[index];
        let heads = peers.iter().filter_map(|peer| state.validators[peer].head);
        for head in heads.clone() {
            if self.is_accepted(state, head, validator.epoch, peers, liar_count) {
                validator.adopt_head(head);
            }
        }
        let has_unconfirmed_head = heads.clone().any(|head| validator.is_below(head.header));
        if has_unconfirmed_head && !self.has_mutation(Mutation::SkipUnconfirmedHead) {
            return None;
        }
        for lock_index in peers
            .iter()
            .flat_map(|peer| state.validators[peer].locks.iter())
        {
            validator.insert_lock(Header::ALL[lock_index]);
        }
        validator.status = Status::Voting;
        // The vote window has closed on its forgotten votes, so they join no further certificate (S4).
        validator.votes = BitSet::default();
        Some(next)
    }

    /// Drops the votes that decide nothing, and sorts the validators, so that equivalent states are one.
    pub fn normalize_state(&self, state: &mut State) {
        for certificate in self.list_certificates(state.latest_epoch) {
            let is_needed = match certificate.epoch == state.latest_epoch {
                true => self.checks_progress || !state.is_certified(certificate),
                false => !state.is_certified(certificate) && self.is_open(state, certificate.epoch),
            };
            if !is_needed {
                for validator in &mut state.validators {
                    validator.votes.remove_index(certificate.to_index());
                }
            }
        }
        self.committees.sort_validators(&mut state.validators);
    }

    /// Whether a vote in `epoch` can still add to a certificate.
    fn is_open(&self, state: &State, epoch: u8) -> bool {
        let has_not_left = |peer: &Validator| peer.status != Status::Absent && peer.epoch <= epoch;
        (state.wipe_count < self.wipe_count && self.leak_epoch.is_none())
            || self.has_mutation(Mutation::VoteInClosedEpoch)
            || self.has_mutation(Mutation::AddVotesOfAllEpochs)
            || state.validators.iter().any(has_not_left)
    }
}
