//! Choosing one amendment from two rival drafts (A1 to A7), with n = 4 and f = 1.
//!
//! The liar has no state: it signs everything, and shows any certificate to anyone at any time.
//! Correct operators approve any draft in any attempt that their validators permit.
//! Clocks are arbitrary: any attempt can be reserved, and a recovery reads the lowest time.
//! A `commit` is the report of an open lock. A quorum of them lets every holder sign (A7).
//! Each step is a call of `AgreementState`, and a mutation alters its input or its result.

mod product;
mod scenarios;

use crate::bit_set::BitSet;
use crate::checker::Model;
use crate::search::System;
use product::{Event, Stored, apply_event};

const CORRECT_COUNT: usize = 3;
const LIAR_COUNT: usize = 1;
const QUORUM: usize = 3;
const DRAFT_COUNT: u8 = 2;

const AGREEMENT: &str = "at most one amendment is certified";
const TERMINATION: &str = "no correct validator refuses the attempt after a withdrawal";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// S3 applied to amendments: a validator approves one draft for good.
    ApproveOneDraft,
    /// A prepare certificate certifies the amendment.
    SkipCommit,
    AddCommitsOfAllAttempts,
    ApproveTwiceInAttempt,
    IgnoreLock,
    CommitClosedAttempt,
    KeepLockForEver,
    ReleaseOnLowerAttempt,
    ReleaseOnSameDraft,
    LockClosedAttempt,
    SkipWithdrawal,
    /// Release 0.3.0: only the clock closes the forgotten attempts.
    RecoverByClock,
    /// `RecoverByClock`, and a validator that signs a commit ignores every other amendment afterwards.
    RecoverByClockAndDecideOnce,
    /// The approver alone has stored the reservation.
    ApproveBeforeReplication,
    /// A seat's answer counts toward a quorum although it has lost its disk since.
    CountReservationsAcrossLoss,
    CountLocksAcrossLoss,
    SkipLockRecovery,
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    /// At most 5. The next attempt is that of the withdrawals, and the one after it the last.
    attempt_count: u8,
    wipe_count: u8,
    /// Whether the operators may begin the procedure of A5 in any state.
    checks_termination: bool,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Ballot {
    attempt: u8,
    draft: u8,
}

impl Ballot {
    fn to_index(self) -> usize {
        usize::from(self.attempt * DRAFT_COUNT + self.draft)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    stored: Stored,
    is_recovering: bool,
    /// The signatures that it has sent, by the index of the ballot. They outlast a wipe.
    approvals: BitSet,
    commits: BitSet,
    /// Only with `RecoverByClockAndDecideOnce`: the stored draft, and the ballots signed after that decision.
    decision: Option<u8>,
    decided_commits: BitSet,
    /// Only with `CountReservationsAcrossLoss`.
    forgotten_reservation: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    validators: [Validator; CORRECT_COUNT],
    wipe_count: u8,
    /// The highest attempt whose reservation a quorum has had at one instant.
    replicated_attempt: u8,
    last_ballot: Option<Ballot>,
}

impl State {
    fn count_approvals(&self, ballot: Ballot) -> usize {
        let validators = self.validators.iter();
        (validators.filter(|validator| validator.approvals.contains(ballot.to_index()))).count()
    }

    fn count_commits(&self, ballot: Ballot) -> usize {
        let validators = self.validators.iter();
        (validators.filter(|validator| validator.commits.contains(ballot.to_index()))).count()
    }
}

#[derive(Debug)]
#[expect(dead_code, reason = "traces print the fields")]
enum Action {
    StoreReservation(usize, u8),
    Approve(usize, Ballot),
    Decide(usize, Ballot),
    Withdraw(usize, u8),
    DeliverPrepareCertificate(usize, Ballot),
    Wipe(usize),
    Recover(usize),
    BeginLastAttempt(Ballot),
}

impl Scenario {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_ballots(&self) -> impl Iterator<Item = Ballot> + Clone + use<> {
        (1..=self.attempt_count + 2)
            .flat_map(|attempt| (0..DRAFT_COUNT).map(move |draft| Ballot { attempt, draft }))
    }

    /// A2. Returns `None` for a refusal.
    fn approve_ballot(&self, mut validator: Validator, ballot: Ballot) -> Option<Validator> {
        let mut input = validator.stored;
        match self.mutation {
            Some(Mutation::ApproveTwiceInAttempt) => {
                input.current_attempt = input.current_attempt.saturating_sub(1);
            }
            Some(Mutation::IgnoreLock) => input.lock = None,
            Some(Mutation::ApproveOneDraft) => {
                let is_rival_approval = |other: Ballot| {
                    other.draft != ballot.draft && validator.approvals.contains(other.to_index())
                };
                if self.list_ballots().any(is_rival_approval) {
                    return None;
                }
            }
            _ => {}
        }
        let (mut output, has_signed) = apply_event(input, Event::Approve(ballot));
        if self.has_mutation(Mutation::IgnoreLock) {
            output.lock = validator.stored.lock;
        }
        validator.stored = output;
        validator.approvals.insert_index(ballot.to_index());
        has_signed.then_some(validator)
    }

    /// A3 and A4.
    fn handle_prepare_certificate(&self, validator: &mut Validator, ballot: Ballot) {
        if validator
            .decision
            .is_some_and(|draft| draft != ballot.draft)
        {
            return;
        }
        let input = validator.stored;
        let (mut output, mut has_signed) = apply_event(input, Event::Deliver(ballot));
        if !has_signed {
            let highest_lock = input.lock.max(Some(ballot));
            match self.mutation {
                Some(Mutation::CommitClosedAttempt) => {
                    (output.lock, has_signed) = (highest_lock, true)
                }
                Some(Mutation::LockClosedAttempt) => output.lock = highest_lock,
                Some(Mutation::KeepLockForEver) => output.lock = input.lock,
                Some(Mutation::ReleaseOnLowerAttempt) => {
                    output.lock.take_if(|lock| lock.draft != ballot.draft);
                }
                Some(Mutation::ReleaseOnSameDraft) => {
                    output.lock.take_if(|lock| lock.attempt < ballot.attempt);
                }
                _ => {}
            }
        }
        validator.stored = output;
        if has_signed {
            validator.commits.insert_index(ballot.to_index());
        }
    }

    /// They matter only until the last recovery has ended. Afterwards every attempt counts as reserved.
    fn uses_reservations(&self, state: &State) -> bool {
        let is_recovering = state.validators.iter().any(|peer| peer.is_recovering);
        let has_recovery_ahead = is_recovering || state.wipe_count < self.wipe_count;
        has_recovery_ahead
            && state.last_ballot.is_none()
            && !self.has_mutation(Mutation::RecoverByClock)
            && !self.has_mutation(Mutation::RecoverByClockAndDecideOnce)
    }

    /// A7. The liar reports every reservation as stored.
    fn update_reservations(&self, state: &mut State) {
        if !self.uses_reservations(state) {
            state.replicated_attempt = 0;
            (state.validators.iter_mut()).for_each(|peer| peer.stored.reserved_attempt = 0);
            return;
        }
        let mut attempts = (state.validators)
            .map(|peer| peer.stored.reserved_attempt.max(peer.forgotten_reservation));
        attempts.sort_unstable();
        let attempt = attempts[CORRECT_COUNT - (QUORUM - LIAR_COUNT)];
        state.replicated_attempt = state.replicated_attempt.max(attempt);
    }

    fn get_approval_limit(&self, state: &State, validator: &Validator) -> u8 {
        if !self.uses_reservations(state) {
            self.attempt_count
        } else if self.has_mutation(Mutation::ApproveBeforeReplication) {
            validator.stored.reserved_attempt
        } else {
            state.replicated_attempt
        }
    }

    /// A6. A later `Withdraw` stands for any higher closing attempt, and for a reservation from the liar.
    fn recover_validator(&self, state: &State, index: usize, liar_lock: Option<Ballot>) -> State {
        let mut next = *state;
        let mut answers = state
            .validators
            .map(|peer| (peer.stored.lock, peer.stored.reserved_attempt));
        answers[index].0 = liar_lock;
        if self.has_mutation(Mutation::SkipLockRecovery) {
            answers.iter_mut().for_each(|(lock, _)| *lock = None);
        }
        let validator = &mut next.validators[index];
        validator.is_recovering = false;
        (validator.stored, _) = apply_event(validator.stored, Event::Recover(answers));
        if !self.has_mutation(Mutation::CountLocksAcrossLoss) {
            for ballot in self.list_ballots() {
                if state.count_commits(ballot) + LIAR_COUNT < QUORUM {
                    validator.commits.remove_index(ballot.to_index());
                }
            }
        }
        next
    }

    /// A5: all withdraw, exchange their locks, and choose the draft of the highest, or any.
    fn list_last_attempts(&self, state: &State) -> Vec<(Action, State)> {
        let mut next = *state;
        if !self.has_mutation(Mutation::SkipWithdrawal) {
            for validator in &mut next.validators {
                let event = Event::Withdraw(self.attempt_count + 1);
                (validator.stored, _) = apply_event(validator.stored, event);
            }
        }
        let highest_lock = state
            .validators
            .iter()
            .filter_map(|peer| peer.stored.lock)
            .max();
        if let Some(lock) = highest_lock {
            (next.validators.iter_mut())
                .for_each(|validator| self.handle_prepare_certificate(validator, lock));
        }
        let attempt = self.attempt_count + 2;
        (0..DRAFT_COUNT)
            .filter(|draft| highest_lock.is_none_or(|lock| lock.draft == *draft))
            .map(|draft| {
                let ballot = Ballot { attempt, draft };
                next.last_ballot = Some(ballot);
                (Action::BeginLastAttempt(ballot), next)
            })
            .collect()
    }
}

impl System for Scenario {
    type State = State;
    type Action = Action;

    fn list_steps(&mut self, state: &State) -> Vec<(Action, State)> {
        let mut steps = Vec::new();
        let prepared = (self.list_ballots())
            .filter(|ballot| state.count_approvals(*ballot) + LIAR_COUNT >= QUORUM);
        let is_any_recovering = state.validators.iter().any(|peer| peer.is_recovering);
        for (index, validator) in state.validators.iter().enumerate() {
            if self.uses_reservations(state) {
                for attempt in validator.stored.reserved_attempt + 1..=self.attempt_count {
                    let mut next = *state;
                    (next.validators[index].stored, _) =
                        apply_event(validator.stored, Event::StoreReservation(attempt));
                    steps.push((Action::StoreReservation(index, attempt), next));
                }
            }
            if validator.is_recovering {
                for liar_lock in prepared.clone().map(Some).chain([None]) {
                    let next = self.recover_validator(state, index, liar_lock);
                    steps.push((Action::Recover(index), next));
                }
                continue;
            }
            for ballot in self.list_ballots() {
                let is_drafted = (state.last_ballot)
                    .map_or(ballot.attempt <= self.attempt_count, |last| last == ballot);
                let is_reserved = ballot.attempt <= self.get_approval_limit(state, validator)
                    || state.last_ballot.is_some();
                if is_drafted
                    && is_reserved
                    && let Some(approver) = self.approve_ballot(*validator, ballot)
                {
                    let mut next = *state;
                    next.validators[index] = approver;
                    steps.push((Action::Approve(index, ballot), next));
                }
            }
            for ballot in prepared.clone() {
                let mut next = *state;
                self.handle_prepare_certificate(&mut next.validators[index], ballot);
                steps.push((Action::DeliverPrepareCertificate(index, ballot), next));
            }
            if self.has_mutation(Mutation::RecoverByClockAndDecideOnce)
                && let Some(lock) = validator.stored.lock
                && lock.attempt == validator.stored.current_attempt
                && state.count_commits(lock) + LIAR_COUNT >= QUORUM
            {
                let mut next = *state;
                next.validators[index].decision = Some(lock.draft);
                (next.validators[index].decided_commits).insert_index(lock.to_index());
                steps.push((Action::Decide(index, lock), next));
            }
            if state.last_ballot.is_some() {
                continue;
            }
            if validator.stored.current_attempt < self.attempt_count {
                let (mut next, attempt) = (*state, validator.stored.current_attempt + 1);
                (next.validators[index].stored, _) =
                    apply_event(validator.stored, Event::Withdraw(attempt));
                steps.push((Action::Withdraw(index, attempt), next));
            }
            // With n = 4 a full pass needs every peer, so two at once never end.
            if state.wipe_count < self.wipe_count && !is_any_recovering {
                let mut next = *state;
                next.wipe_count += 1;
                let wiped = &mut next.validators[index];
                if self.has_mutation(Mutation::CountReservationsAcrossLoss) {
                    wiped.forgotten_reservation = wiped.stored.reserved_attempt;
                }
                (wiped.stored, wiped.decision, wiped.is_recovering) =
                    (Stored::default(), None, true);
                steps.push((Action::Wipe(index), next));
            }
        }
        if self.checks_termination && state.last_ballot.is_none() && !is_any_recovering {
            steps.extend(self.list_last_attempts(state));
        }
        for (_, next) in &mut steps {
            self.update_reservations(next);
            next.validators.sort_unstable();
        }
        steps
    }

    fn find_violation(&mut self, state: &State) -> Option<&'static str> {
        let count_signers = |ballot: Ballot| match self.mutation {
            Some(Mutation::SkipCommit) => state.count_approvals(ballot),
            Some(Mutation::AddCommitsOfAllAttempts) => {
                let has_commit = |validator: &&Validator| {
                    self.list_ballots().any(|other| {
                        other.draft == ballot.draft && validator.commits.contains(other.to_index())
                    })
                };
                state.validators.iter().filter(has_commit).count()
            }
            Some(Mutation::RecoverByClockAndDecideOnce) => (state.validators.iter())
                .filter(|validator| validator.decided_commits.contains(ballot.to_index()))
                .count(),
            _ => state.count_commits(ballot),
        };
        let certified =
            (self.list_ballots()).filter(|ballot| count_signers(*ballot) + LIAR_COUNT >= QUORUM);
        if BitSet::from_iter(certified.map(|ballot| usize::from(ballot.draft))).len() > 1 {
            return Some(AGREEMENT);
        }
        let ballot = state.last_ballot?;
        let is_refusing = |index: usize| {
            state.validators[index].stored.current_attempt < ballot.attempt
                && self
                    .approve_ballot(state.validators[index], ballot)
                    .is_none()
        };
        (0..CORRECT_COUNT).any(is_refusing).then_some(TERMINATION)
    }

    fn is_guaranteed(state: &State, action: &Action) -> bool {
        match action {
            Action::DeliverPrepareCertificate(_, ballot) => {
                state.count_approvals(*ballot) >= QUORUM
                    || (state.validators.iter()).any(|peer| peer.stored.lock == Some(*ballot))
            }
            // The liar answers the full pass: it and a recovering validator are more than f.
            Action::Approve(..) | Action::BeginLastAttempt(_) | Action::Recover(_) => true,
            Action::StoreReservation(..)
            | Action::Decide(..)
            | Action::Withdraw(..)
            | Action::Wipe(_) => false,
        }
    }

    fn format_state(&self, state: &State) -> String {
        let validators = state.validators.iter();
        format!(
            "{:?}",
            Vec::from_iter(validators.map(|validator| validator.stored))
        )
    }
}

impl Model for Scenario {
    fn create_initial_state(&self) -> State {
        State::default()
    }

    /// A certificate in the last ordinary attempt, after every wipe and its recovery.
    fn is_witness(&self, state: &State) -> bool {
        let attempt = self.attempt_count;
        state.wipe_count == self.wipe_count
            && !state.validators.iter().any(|peer| peer.is_recovering)
            && state.count_commits(Ballot { attempt, draft: 0 }) >= QUORUM
    }

    /// A certificate without the liar's commit.
    fn is_goal(&self, state: &State) -> bool {
        let is_certified = |ballot| state.count_commits(ballot) >= QUORUM;
        !self.checks_termination || state.last_ballot.is_some_and(is_certified)
    }
}
