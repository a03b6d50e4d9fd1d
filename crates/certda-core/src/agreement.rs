//! How one validator takes part in choosing the next amendment (A2 to A7 and H7 of journal/epochs.md).
//!
//! Each rule returns the next state, and only a state yields a signature. The caller applies one rule
//! at a time, and syncs the result before it uses that state for anything.

use crate::{
    AgreementStatus, Amendment, AmendmentError, Approval, BlsSecretKey, Draft, DraftId, Epoch,
    EpochAnswers, Network, PreparedAmendment, Refusal, Reservation, ReservationStatement,
    Timestamp, ValidatorIndex, Verified, Vote, VoteMessage, check_vote_window,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

const ATTEMPT_STEP: Duration = Duration::from_millis(1);

/// What a seat has just answered. The deciding validator adds its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeatReport {
    /// Whether it is `ready` and healthy, which it may be with suspended apps (H6).
    pub is_ready: bool,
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
        "the draft can be approved in {} ms; the drafting host's clock was ahead of this validator's",
        delay.as_millis()
    )]
    FutureAttempt { delay: Duration },
    #[error("the validator is locked on amendment {} since attempt {}", lock.amendment_hash(), lock.attempt())]
    Locked { lock: Box<PreparedAmendment> },
    #[error("the validator has not locked this prepare certificate")]
    NotLocked,
    #[error("timestamp is outside the vote window; the validator's time is {validator_time}")]
    OutsideVoteWindow { validator_time: Timestamp },
    #[error(
        "too few seats answer with a clock that agrees with the validator's, so it cannot reserve the attempt"
    )]
    UnreservedAttempt,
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
                    | UnreservedAttempt
                    | TooManyUnavailableSeats { .. }
            ),
            cause: error.to_string(),
        }
    }
}

/// Its loss is a loss of locks. A rule of a later epoch clears everything except `is_recovering`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AgreementState {
    pub epoch: Epoch,
    /// Never falls within an epoch.
    pub current_attempt: Timestamp,
    pub lock: Option<PreparedAmendment>,
    /// The latest one.
    pub approval: Option<Approval>,
    /// From a loss until [`AgreementState::finish_recovery`].
    pub is_recovering: bool,
    /// The highest one.
    pub reservation: Option<Reservation>,
}

/// Release 0.3.0 stored `is_recovering` as the last byte. That byte now holds flags, and a reservation follows it.
const RECOVERING_FLAG: u8 = 1;
const RESERVATION_FLAG: u8 = 2;

impl BorshSerialize for AgreementState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = RECOVERING_FLAG * u8::from(self.is_recovering)
            + RESERVATION_FLAG * u8::from(self.reservation.is_some());
        (
            self.epoch,
            self.current_attempt,
            &self.lock,
            &self.approval,
            flags,
        )
            .serialize(writer)?;
        (self.reservation.as_ref()).map_or(Ok(()), |reservation| reservation.serialize(writer))
    }
}

impl BorshDeserialize for AgreementState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, current_attempt, lock, approval, flags): (_, _, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags & !(RECOVERING_FLAG | RESERVATION_FLAG) != 0 {
            let message = format!("the agreement state has unknown flags {flags:#x}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let reservation =
            (flags & RESERVATION_FLAG != 0).then(|| Reservation::deserialize_reader(reader));
        Ok(Self {
            epoch,
            current_attempt,
            lock,
            approval,
            is_recovering: flags & RECOVERING_FLAG != 0,
            reservation: reservation.transpose()?,
        })
    }
}

impl AgreementState {
    /// A2, on the operator's command, once a quorum has stored a reservation of the attempt (A7).
    /// The signature is the `approval` of the result.
    pub fn approve_draft(
        &self,
        vote_key: &BlsSecretKey,
        draft: Draft,
        reports: &EpochAnswers<SeatReport>,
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
        next.check_epoch(prepared.certificate.epoch)?;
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

    /// A3, on the result of [`Self::handle_prepare_certificate`] for `prepared`. The vote may leave
    /// only once a quorum has reported that lock as open (A7).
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
        Ok(
            VoteMessage::new(network, &prepared.create_commit_statement(), timestamp)
                .sign(vote_key),
        )
    }

    /// A7. Only clocks choose a higher attempt than the next one, so that a liar cannot exhaust them.
    /// The lower limit makes a recovery close the approvals of release 0.3.0, which reserved nothing.
    pub fn check_reservation(
        &self,
        network: &Network,
        attempt: Timestamp,
        now: Timestamp,
    ) -> Result<(), AgreementError> {
        let next_attempt = self.enter_epoch(network)?.compute_closing_attempt(now);
        let window = check_vote_window(network.parameters(), attempt, now);
        if window.is_ok() || (now..=next_attempt).contains(&attempt) {
            return Ok(());
        }
        let delay = attempt.duration_since(now + network.parameters().clock_allowance);
        Err(match delay.is_zero() {
            true => AgreementError::OutsideVoteWindow {
                validator_time: now,
            },
            false => AgreementError::FutureAttempt { delay },
        })
    }

    /// A7, at any peer's request.
    pub fn sign_reservation(
        &self,
        vote_key: &BlsSecretKey,
        network: &Network,
        attempt: Timestamp,
        now: Timestamp,
    ) -> Result<Vote, AgreementError> {
        self.check_reservation(network, attempt, now)?;
        Ok(VoteMessage::new(network, &ReservationStatement, attempt).sign(vote_key))
    }

    /// A6 and A7, for a reservation from any source: keeps the higher of it and the own one.
    pub fn store_reservation(
        &self,
        network: &Network,
        reservation: &Verified<Reservation>,
    ) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(network)?;
        next.check_epoch(reservation.epoch)?;
        if reservation.timestamp > next.get_reserved_attempt() {
            next.reservation = Some(Reservation::clone(reservation));
        }
        Ok(next)
    }

    /// Zero without a reservation.
    pub fn get_reserved_attempt(&self) -> Timestamp {
        (self.reservation.as_ref())
            .map_or(Timestamp::default(), |reservation| reservation.timestamp)
    }

    /// What a withdrawal reserves. With a quorum's highest reservation, it is above every approved attempt.
    pub fn compute_closing_attempt(&self, now: Timestamp) -> Timestamp {
        now.max(self.get_reserved_attempt() + ATTEMPT_STEP)
    }

    /// A5, once a quorum has stored a reservation of `closing_attempt`, so that a draft can exceed it.
    pub fn withdraw_attempts(
        &self,
        network: &Network,
        closing_attempt: Timestamp,
    ) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(network)?;
        next.current_attempt = next.current_attempt.max(closing_attempt);
        Ok(next)
    }

    /// A6, at the end of the full pass, whose highest reservation bounds every forgotten approval.
    pub fn end_full_pass(&self, network: &Network) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(network)?;
        next.current_attempt = next.current_attempt.max(next.get_reserved_attempt());
        next.is_recovering = true;
        Ok(next)
    }

    /// A6: the withdrawal that follows [`Self::end_full_pass`].
    pub fn finish_recovery(
        &self,
        network: &Network,
        closing_attempt: Timestamp,
    ) -> Result<Self, AgreementError> {
        let mut next = self.withdraw_attempts(network, closing_attempt)?;
        next.is_recovering = false;
        Ok(next)
    }

    /// The part of A6 for one answer of the full pass: keeps the higher of `lock` and the own one.
    pub fn restore_lock(
        &self,
        network: &Network,
        lock: &Verified<PreparedAmendment>,
    ) -> Result<Self, AgreementError> {
        let mut next = self.enter_epoch(network)?;
        next.check_epoch(lock.certificate.epoch)?;
        if (next.lock.as_ref()).is_none_or(|own| own.attempt() < lock.attempt()) {
            next.current_attempt = next.current_attempt.max(lock.attempt());
            next.lock = Some(PreparedAmendment::clone(lock));
        }
        Ok(next)
    }

    /// What the validator reports in `epoch`.
    pub fn create_status(&self, epoch: Epoch) -> AgreementStatus {
        let current = (self.epoch == epoch).then_some(self);
        AgreementStatus {
            current_attempt: current.map_or(Timestamp::default(), |state| state.current_attempt),
            reserved_attempt: current.map_or(Timestamp::default(), Self::get_reserved_attempt),
            approval: current.and_then(|state| Some(state.approval.as_ref()?.draft.compute_id())),
            lock: current.and_then(|state| Some(state.lock.as_ref()?.draft_id())),
            is_recovering: self.is_recovering,
        }
    }

    /// This state in the latest epoch of `network`. Refuses a snapshot of an earlier epoch.
    pub fn enter_epoch(&self, network: &Network) -> Result<Self, AgreementError> {
        let (expected, actual) = (self.epoch, network.epoch());
        if actual < expected {
            return Err(AgreementError::WrongEpoch { expected, actual });
        }
        Ok(match actual == expected {
            true => self.clone(),
            false => Self {
                epoch: actual,
                is_recovering: self.is_recovering,
                ..Self::default()
            },
        })
    }

    fn has_lock(&self, prepared: &PreparedAmendment) -> bool {
        let statement = prepared.create_commit_statement();
        (self.lock.as_ref()).is_some_and(|lock| lock.create_commit_statement() == statement)
    }

    fn check_recovered(&self) -> Result<(), AgreementError> {
        match self.is_recovering {
            true => Err(AgreementError::Recovering),
            false => Ok(()),
        }
    }

    fn check_epoch(&self, actual: Epoch) -> Result<(), AgreementError> {
        let expected = self.epoch;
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
