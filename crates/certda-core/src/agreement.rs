//! How one validator takes part in choosing the next amendment (A2 to A7 and H7 of journal/epochs.md).
//!
//! Each rule returns the next state, and only a state yields a signature. The caller applies one rule
//! at a time, and syncs the result before it uses that state for anything.

use crate::{
    AgreementStatus, Amendment, AmendmentError, Approval, BlsSecretKey, Draft, DraftId, Epoch,
    EpochAnswers, Network, PreparedAmendment, Refusal, Timestamp, ValidatorIndex, Verified, Vote,
    VoteMessage, check_vote_window,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// What a seat has just answered. The deciding validator adds its own, without a clock difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeatReport {
    /// Whether it is `ready` and healthy, which it may be with suspended apps (H6).
    pub is_ready: bool,
    /// The difference between its clock and the deciding validator's.
    pub clock_difference: Duration,
    /// Whether it holds the keys that the draft in question gives its seat, and so would keep its data.
    pub has_new_keys: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum AgreementError {
    #[error("the validator has lost data, and its recovery has not ended")]
    Recovering,
    #[error("the input is of epoch {actual}, and the validator is in epoch {expected}")]
    WrongEpoch { expected: Epoch, actual: Epoch },
    #[error("attempt {attempt} is closed: current_attempt is {current_attempt}")]
    ClosedAttempt {
        attempt: Timestamp,
        current_attempt: Timestamp,
    },
    #[error(
        "the draft can be approved in {} ms; a delay of up to twice clock_allowance is normal just after \
         any validator's recovery or withdrawal, and a longer one means that the drafting host's clock was ahead of this validator's",
        delay.as_millis()
    )]
    FutureAttempt { delay: Duration },
    #[error("the validator is locked on amendment {} since attempt {}", lock.amendment_hash(), lock.attempt())]
    Locked { lock: Box<PreparedAmendment> },
    #[error("the validator has not locked this prepare certificate")]
    NotLocked,
    #[error("fewer than a quorum of seats have reported this validator's lock")]
    UnconfirmedLock,
    #[error("timestamp is outside the vote window; the validator's time is {validator_time}")]
    OutsideVoteWindow { validator_time: Timestamp },
    #[error(
        "{agreeing_count} seats answer with a clock that agrees with the validator's, and the quorum is {quorum}"
    )]
    UnconfirmedClock {
        agreeing_count: usize,
        quorum: usize,
    },
    #[error(
        "{} seats are changed or not ready, and the limit is {max_count}: {:?}",
        seats.len(),
        Vec::from_iter(seats.iter().map(|seat| seat.0))
    )]
    TooManyUnavailableSeats {
        seats: Vec<ValidatorIndex>,
        max_count: usize,
    },
    #[error(transparent)]
    InvalidAmendment(#[from] AmendmentError),
}

impl From<AgreementError> for Refusal {
    fn from(error: AgreementError) -> Self {
        use AgreementError::*;
        Self::Agreement {
            is_temporary: matches!(
                error,
                Recovering
                    | WrongEpoch { .. }
                    | FutureAttempt { .. }
                    | UnconfirmedLock
                    | UnconfirmedClock { .. }
                    | TooManyUnavailableSeats { .. }
            ),
            cause: error.to_string(),
        }
    }
}

/// `Open` and `Recovering` have the encodings of `false` and `true`, which release 0.3.0 stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AgreementPhase {
    #[default]
    Open,
    /// From a loss until [`AgreementState::finish_recovery`].
    Recovering,
    /// A quorum has had the lock, so its amendment is the only one that the validator commits in this epoch.
    Decided,
}

/// Its loss is a loss of locks. A rule of a later epoch clears `lock`, `approval` and the decision.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AgreementState {
    /// The epoch of `lock` and `approval`.
    pub epoch: Epoch,
    /// Never falls while the clocks are correct, not even in a new epoch: a recovery must also close
    /// the attempts of an epoch that the validator had entered and has forgotten.
    pub current_attempt: Timestamp,
    pub lock: Option<PreparedAmendment>,
    /// The latest one.
    pub approval: Option<Approval>,
    pub phase: AgreementPhase,
}

impl AgreementState {
    /// A2, on the operator's command. The signature is the `approval` of the result.
    pub fn approve_draft(
        &self,
        vote_key: &BlsSecretKey,
        draft: Draft,
        reports: &EpochAnswers<SeatReport>,
        now: Timestamp,
    ) -> Result<Self, AgreementError> {
        let network = reports.network();
        let mut next = self.enter_epoch(network)?;
        next.check_recovered()?;
        let is_stored = (next.approval.as_ref()).is_some_and(|approval| approval.draft == draft);
        if is_stored && draft.attempt == next.current_attempt {
            return Ok(next);
        }
        network.check_amendment(&draft.amendment)?;
        let (attempt, current_attempt) = (draft.attempt, next.current_attempt);
        if attempt <= current_attempt {
            return Err(AgreementError::ClosedAttempt {
                attempt,
                current_attempt,
            });
        }
        let latest_attempt = now + network.parameters().clock_allowance;
        // Whoever else has approved it: after a loss, A6 closes no later attempt.
        if attempt > latest_attempt {
            return Err(AgreementError::FutureAttempt {
                delay: attempt.duration_since(latest_attempt),
            });
        }
        check_clock(reports)?;
        match &next.lock {
            None => check_available_seats(&draft.amendment, reports)?,
            Some(lock) if lock.amendment == draft.amendment => {}
            Some(lock) => {
                return Err(AgreementError::Locked {
                    lock: Box::new(lock.clone()),
                });
            }
        }
        let vote = VoteMessage::new(network, &draft.create_statement(), attempt).sign(vote_key);
        next.current_attempt = attempt;
        next.approval = Some(Approval { draft, vote });
        Ok(next)
    }

    /// A3 and A4, for a prepare certificate from any source.
    pub fn handle_prepare_certificate(
        &self,
        network: &Network,
        prepared: &Verified<PreparedAmendment>,
    ) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(network)?;
        next.check_recovered()?;
        next.check_epoch(prepared)?;
        if next.has_decided_against(prepared) {
            return Ok(next);
        }
        if prepared.attempt() >= next.current_attempt {
            next.current_attempt = prepared.attempt();
            // Another set of signers is no reason for another sync.
            if !next.has_lock(prepared) {
                next.lock = Some(PreparedAmendment::clone(prepared));
            }
        } else {
            next.lock.take_if(|lock| {
                lock.attempt() < prepared.attempt()
                    && lock.amendment_hash() != prepared.amendment_hash()
            });
        }
        Ok(next)
    }

    /// A7. `reports` are what the seats have just answered, this one included.
    pub fn decide_amendment(
        &self,
        id: DraftId,
        reports: &EpochAnswers<AgreementStatus>,
    ) -> Result<Self, AgreementError> {
        let network = reports.network();
        let mut next = self.enter_epoch(network)?;
        next.check_recovered()?;
        if next.lock.as_ref().map(PreparedAmendment::draft_id) != Some(id) {
            return Err(AgreementError::NotLocked);
        }
        if reports.count_answers(|status| status.has_open_lock(id)) < network.thresholds().quorum()
        {
            return Err(AgreementError::UnconfirmedLock);
        }
        next.phase = AgreementPhase::Decided;
        Ok(next)
    }

    /// A3, on the result of [`Self::handle_prepare_certificate`] for `prepared`. The error is
    /// `UnconfirmedLock` if only [`Self::decide_amendment`] is missing.
    pub fn sign_commit(
        &self,
        vote_key: &BlsSecretKey,
        network: &Network,
        prepared: &PreparedAmendment,
        timestamp: Timestamp,
        now: Timestamp,
    ) -> Result<Vote, AgreementError> {
        let state = self.enter_epoch(network)?;
        state.check_recovered()?;
        let (attempt, current_attempt) = (prepared.attempt(), state.current_attempt);
        if attempt < current_attempt {
            return Err(AgreementError::ClosedAttempt {
                attempt,
                current_attempt,
            });
        }
        if !state.has_lock(prepared) {
            return Err(AgreementError::NotLocked);
        }
        check_vote_window(network.parameters(), timestamp, now).map_err(|_| {
            AgreementError::OutsideVoteWindow {
                validator_time: now,
            }
        })?;
        if state.phase != AgreementPhase::Decided {
            return Err(AgreementError::UnconfirmedLock);
        }
        Ok(
            VoteMessage::new(network, &prepared.create_commit_statement(), timestamp)
                .sign(vote_key),
        )
    }

    /// A5, on the operator's command: closes every attempt that a correct validator has approved.
    pub fn withdraw_attempts(
        &self,
        reports: &EpochAnswers<SeatReport>,
        now: Timestamp,
    ) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(reports.network())?;
        check_clock(reports)?;
        let closing_attempt = compute_closing_attempt(reports.network(), now);
        next.current_attempt = next.current_attempt.max(closing_attempt);
        Ok(next)
    }

    /// Precedes A2, A5 and A6. Lowers a `current_attempt` of an earlier epoch that no correct clocks
    /// can have produced. The validator has signed in the latest epoch only what it has forgotten, and
    /// so only before its process started, `uptime` ago. Those attempts stay closed.
    pub fn discard_clock_error(
        &self,
        reports: &EpochAnswers<SeatReport>,
        now: Timestamp,
        uptime: Duration,
    ) -> Result<Self, AgreementError> {
        let network = reports.network();
        let mut next = self.enter_epoch(network)?;
        if self.epoch < next.epoch && self.current_attempt > compute_closing_attempt(network, now) {
            check_clock(reports)?;
            next.current_attempt = compute_closing_attempt(network, now - uptime);
        }
        Ok(next)
    }

    /// A6, once the full pass has ended. `locks` are those in its answers.
    pub fn finish_recovery<'a>(
        &self,
        locks: impl IntoIterator<Item = &'a Verified<PreparedAmendment>>,
        reports: &EpochAnswers<SeatReport>,
        now: Timestamp,
    ) -> Result<Self, AgreementError> {
        let mut next = self.withdraw_attempts(reports, now)?;
        for lock in locks {
            next = next.restore_lock(reports.network(), lock)?;
        }
        next.phase = AgreementPhase::Open;
        Ok(next)
    }

    /// The part of A6 for one answer of the full pass: keeps the higher of `lock` and the own one.
    pub fn restore_lock(
        &self,
        network: &Network,
        lock: &Verified<PreparedAmendment>,
    ) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(network)?;
        next.check_epoch(lock)?;
        if (next.lock.as_ref()).is_none_or(|own| own.attempt() < lock.attempt())
            && !next.has_decided_against(lock)
        {
            next.current_attempt = next.current_attempt.max(lock.attempt());
            next.lock = Some(PreparedAmendment::clone(lock));
        }
        Ok(next)
    }

    /// What the validator reports in `epoch`.
    pub fn create_status(&self, epoch: Epoch) -> AgreementStatus {
        let current = (self.epoch == epoch).then_some(self);
        AgreementStatus {
            current_attempt: self.current_attempt,
            approval: current.and_then(|state| Some(state.approval.as_ref()?.draft.compute_id())),
            lock: current.and_then(|state| Some(state.lock.as_ref()?.draft_id())),
            is_recovering: self.phase == AgreementPhase::Recovering,
        }
    }

    /// This state in the latest epoch of `network`. Refuses a snapshot of an earlier epoch.
    pub fn enter_epoch(&self, network: &Network) -> Result<Self, AgreementError> {
        let (expected, actual) = (self.epoch, network.epoch());
        if actual < expected {
            return Err(AgreementError::WrongEpoch { expected, actual });
        }
        let mut next = self.clone();
        if actual > expected {
            (next.epoch, next.lock, next.approval) = (actual, None, None);
            if next.phase == AgreementPhase::Decided {
                next.phase = AgreementPhase::Open;
            }
        }
        Ok(next)
    }

    fn has_lock(&self, prepared: &PreparedAmendment) -> bool {
        let statement = prepared.create_commit_statement();
        (self.lock.as_ref()).is_some_and(|lock| lock.create_commit_statement() == statement)
    }

    fn has_decided_against(&self, prepared: &PreparedAmendment) -> bool {
        self.phase == AgreementPhase::Decided
            && self.lock.as_ref().map(PreparedAmendment::amendment_hash)
                != Some(prepared.amendment_hash())
    }

    fn check_recovered(&self) -> Result<(), AgreementError> {
        match self.phase == AgreementPhase::Recovering {
            true => Err(AgreementError::Recovering),
            false => Ok(()),
        }
    }

    fn check_epoch(&self, prepared: &PreparedAmendment) -> Result<(), AgreementError> {
        let (expected, actual) = (self.epoch, prepared.certificate.epoch);
        match actual == expected {
            true => Ok(()),
            false => Err(AgreementError::WrongEpoch { expected, actual }),
        }
    }
}

impl AgreementStatus {
    /// Whether the validator is locked on `id`, and has not closed its attempt.
    pub fn has_open_lock(&self, id: DraftId) -> bool {
        self.lock == Some(id) && self.current_attempt == id.attempt && !self.is_recovering
    }

    /// Whether [`AgreementState::handle_prepare_certificate`] has an effect for a certificate of `id`.
    pub fn is_changed_by(&self, id: DraftId) -> bool {
        match id.attempt >= self.current_attempt {
            true => self.lock != Some(id),
            false => (self.lock).is_some_and(|lock| {
                lock.attempt < id.attempt && lock.amendment_hash != id.amendment_hash
            }),
        }
    }
}

/// Strictly above every attempt that a correct validator has approved until `time`, since the current
/// attempt can still be committed.
fn compute_closing_attempt(network: &Network, time: Timestamp) -> Timestamp {
    time + 2 * network.parameters().clock_allowance + Duration::from_millis(1)
}

/// `current_attempt` never falls within an epoch, so a clock that is far ahead would exclude the validator.
fn check_clock(reports: &EpochAnswers<SeatReport>) -> Result<(), AgreementError> {
    let network = reports.network();
    let allowance = network.parameters().clock_allowance;
    let agreeing_count = reports.count_answers(|report| report.clock_difference <= allowance);
    let quorum = network.thresholds().quorum();
    match agreeing_count >= quorum {
        true => Ok(()),
        false => Err(AgreementError::UnconfirmedClock {
            agreeing_count,
            quorum,
        }),
    }
}

/// H7. Nobody has reached a moved seat at its new address, so it counts like one with a new validator.
fn check_available_seats(
    amendment: &Amendment,
    reports: &EpochAnswers<SeatReport>,
) -> Result<(), AgreementError> {
    let network = reports.network();
    let is_rotation =
        |seat: &_| (reports.answers().get(seat)).is_some_and(|report| report.has_new_keys);
    // A seat's report came from the address that `network` has for it.
    let moves = (amendment.list_moves())
        .filter(|(seat, address)| network.validators()[seat.to_usize()].address != *address);
    let changed_seats: BTreeSet<_> = (amendment.seat_changes.iter().map(|change| change.seat))
        .filter(|seat| !is_rotation(seat))
        .chain(moves.map(|(seat, _)| seat))
        .collect();
    if changed_seats.is_empty() {
        return Ok(());
    }
    let seats: Vec<_> = (network.thresholds().validator_indexes())
        .filter(|seat| {
            changed_seats.contains(seat)
                || !(reports.answers().get(seat)).is_some_and(|report| report.is_ready)
        })
        .collect();
    let max_count = network.thresholds().max_faulty();
    match seats.len() <= max_count {
        true => Ok(()),
        false => Err(AgreementError::TooManyUnavailableSeats { seats, max_count }),
    }
}
