//! This validator's part in choosing the next amendment (A1 to A7 and H7 of journal/epochs.md).
//!
//! The rules are those of [`AgreementState`]. `requests` applies them for the operator and the peers,
//! `certification` collects the two rounds of signatures, `reservation` precedes each approval and
//! `decision` each commit, and `recovery` follows a loss of locks.

mod certification;
mod decision;
mod metrics;
mod recovery;
mod requests;
mod reservation;
mod stable_quorum;

use crate::validator::Validator;
use certda_core::{
    AgreementError, AgreementState, AgreementStatus, DraftId, EpochAnswers, PreparedAmendment,
    Record, Refusal, Request, Response, SeatChange, SeatReport, ValidatorIndex, ValidatorStatus,
    Verified,
};
use certda_net::JobClass;
use futures::future::join_all;
use reservation::ReservationLimits;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, watch};

/// A seat that takes longer for its status counts as unavailable.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Governance {
    /// Always synced.
    state: watch::Sender<Arc<AgreementState>>,
    /// That of the last record appended. It is locked while a rule is applied and synced.
    revision: Mutex<u64>,
    /// The last lock that a quorum has reported. It is held during a poll, so that requests cannot multiply those.
    confirmed_lock: Mutex<Option<DraftId>>,
    reservation_limits: parking_lot::Mutex<ReservationLimits>,
}

impl Governance {
    pub fn new((revision, state): (u64, AgreementState)) -> Self {
        Self {
            state: watch::Sender::new(Arc::new(state)),
            revision: Mutex::new(revision),
            confirmed_lock: Mutex::default(),
            reservation_limits: parking_lot::Mutex::default(),
        }
    }

    fn get_state(&self) -> Arc<AgreementState> {
        self.state.borrow().clone()
    }
}

impl Validator {
    pub(crate) fn get_agreement_status(&self) -> AgreementStatus {
        let mut status = (self.governance.get_state()).create_status(self.network.epoch());
        status.is_recovering |= self.check_has_locks().is_err();
        status
    }

    /// Applies `rule`, and returns the result once it is synced. After an error or a cancellation the
    /// record may still become durable, which equals applying the rule at the next start.
    async fn update_agreement(
        &self,
        rule: impl FnOnce(&AgreementState) -> Result<AgreementState, AgreementError> + Send + 'static,
    ) -> Result<Arc<AgreementState>, Refusal> {
        let mut revision = self.governance.revision.lock().await;
        let previous = self.governance.get_state();
        let input = previous.clone();
        let job = (self.environment).run_job(JobClass::Compute, move || rule(&input));
        let next = job.await?;
        if next == *previous {
            return Ok(previous);
        }
        *revision += 1;
        let record = Record::Agreement {
            revision: *revision,
            state: Box::new(next.clone()),
        };
        self.log.write(&[record]).await?;
        let next = Arc::new(next);
        self.governance.state.send_replace(next.clone());
        Ok(next)
    }

    async fn verify_prepared_amendment(
        &self,
        prepared: PreparedAmendment,
    ) -> Result<Verified<PreparedAmendment>, Refusal> {
        let network = self.network.get_latest();
        let job = (self.environment).run_job(JobClass::Compute, move || prepared.verify(&network));
        job.await.map_err(|error| Refusal::InvalidCertificate {
            cause: error.to_string(),
        })
    }

    async fn query_seat_status(&self, seat: ValidatorIndex) -> Option<ValidatorStatus> {
        if seat == self.index {
            return Some(self.get_status());
        }
        match (self.call_peer_within(REPORT_TIMEOUT, seat, &Request::GetStatus)).await {
            Ok(Response::Status(status)) => Some(*status),
            _ => None,
        }
    }

    /// Whether the present validator of the seat of `change` holds the new keys.
    async fn is_rotation(&self, change: &SeatChange) -> bool {
        let request = Request::ConfirmNextKey(change.identity_key);
        let call = self.call_peer_within(REPORT_TIMEOUT, change.seat, &request);
        matches!(call.await, Ok(Response::Done))
    }

    /// Asks every seat for its readiness, and those of `changes` for their next keys.
    async fn collect_seat_reports(
        &self,
        changes: &[SeatChange],
    ) -> Result<EpochAnswers<SeatReport>, Refusal> {
        let mut reports = EpochAnswers::new(&self.network);
        let query_seat = async |seat| {
            let status = self.query_seat_status(seat).await?;
            let report = SeatReport {
                is_ready: status.is_ready_and_healthy(),
                has_new_keys: match changes.iter().find(|change| change.seat == seat) {
                    Some(change) => self.is_rotation(change).await,
                    None => false,
                },
            };
            Some((seat, report))
        };
        let seats = reports.network().thresholds().validator_indexes();
        let answers = join_all(seats.map(query_seat)).await;
        for (seat, report) in answers.into_iter().flatten() {
            (reports.insert_answer(seat, report)).map_err(|error| Refusal::Agreement {
                cause: error.to_string(),
                is_temporary: true,
            })?;
        }
        Ok(reports)
    }
}
