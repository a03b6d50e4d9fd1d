//! This validator's part in choosing the next amendment (A1 to A7 and H7 of journal/epochs.md).
//!
//! The rules are those of [`AgreementState`]. `requests` applies them for the operator and the peers,
//! `certification` collects the two rounds of signatures, `decision` precedes each commit, and `recovery`
//! follows a loss of locks.

mod certification;
mod decision;
mod metrics;
mod recovery;
mod requests;

use crate::validator::Validator;
use certda_core::{
    AgreementError, AgreementState, AgreementStatus, EpochAnswers, PreparedAmendment, Record,
    Refusal, Request, Response, SeatChange, SeatReport, Timestamp, ValidatorIndex, ValidatorStatus,
    Verified,
};
use certda_net::JobClass;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

/// A seat that takes longer for its status counts as unavailable.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Governance {
    /// Always synced.
    state: watch::Sender<Arc<AgreementState>>,
    /// That of the last record appended. It is locked while a rule is applied and synced.
    revision: Mutex<u64>,
    /// Held while the seats are polled for their locks, so that requests cannot multiply those polls.
    lock_poll: Mutex<()>,
    started_at: Instant,
}

impl Governance {
    pub fn new((revision, state): (u64, AgreementState)) -> Self {
        Self {
            state: watch::Sender::new(Arc::new(state)),
            revision: Mutex::new(revision),
            lock_poll: Mutex::new(()),
            started_at: Instant::now(),
        }
    }

    fn get_state(&self) -> Arc<AgreementState> {
        self.state.borrow().clone()
    }
}

fn insert_reports<T>(
    mut reports: EpochAnswers<T>,
    answers: impl Iterator<Item = (ValidatorIndex, T)>,
) -> Result<EpochAnswers<T>, Refusal> {
    for (seat, report) in answers {
        (reports.insert_answer(seat, report)).map_err(|error| Refusal::Agreement {
            cause: error.to_string(),
            is_temporary: true,
        })?;
    }
    Ok(reports)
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

    /// [`Self::update_agreement`] for a `rule` that reads the clock, which `reports` must confirm.
    async fn update_agreement_with_clock(
        &self,
        reports: EpochAnswers<SeatReport>,
        rule: impl FnOnce(
            &AgreementState,
            &EpochAnswers<SeatReport>,
            Timestamp,
        ) -> Result<AgreementState, AgreementError>
        + Send
        + 'static,
    ) -> Result<(), Refusal> {
        let (environment, started_at) = (self.environment.clone(), self.governance.started_at);
        let apply_rule = move |state: &AgreementState| {
            let (uptime, now) = (started_at.elapsed(), environment.now());
            rule(
                &state.discard_clock_error(&reports, now, uptime)?,
                &reports,
                now,
            )
        };
        self.update_agreement(apply_rule).await.map(drop)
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

    /// The status of `seat`, and the difference of its clock.
    async fn query_seat_status(&self, seat: ValidatorIndex) -> Option<(ValidatorStatus, Duration)> {
        if seat == self.index {
            return Some((self.get_status(), Duration::ZERO));
        }
        let sent_at = self.environment.now();
        let call = self.call_peer_within(REPORT_TIMEOUT, seat, &Request::GetStatus);
        let Ok(Response::Status(status)) = call.await else {
            return None;
        };
        let difference = (status.time.duration_since(sent_at))
            .max(self.environment.now().duration_since(status.time));
        Some((*status, difference))
    }

    /// Whether the present validator of the seat of `change` holds the new keys.
    async fn is_rotation(&self, change: &SeatChange) -> bool {
        let request = Request::ConfirmNextKey(change.identity_key);
        let call = self.call_peer_within(REPORT_TIMEOUT, change.seat, &request);
        matches!(call.await, Ok(Response::Done))
    }

    /// Asks every seat for its readiness and its clock, and those of `changes` for their next keys.
    async fn collect_seat_reports(
        &self,
        changes: &[SeatChange],
    ) -> Result<EpochAnswers<SeatReport>, Refusal> {
        let reports = EpochAnswers::new(&self.network);
        let query_seat = async |seat| {
            let (status, clock_difference) = self.query_seat_status(seat).await?;
            let report = SeatReport {
                is_ready: status.is_ready_and_healthy(),
                clock_difference,
                has_new_keys: match changes.iter().find(|change| change.seat == seat) {
                    Some(change) => self.is_rotation(change).await,
                    None => false,
                },
            };
            Some((seat, report))
        };
        let seats = reports.network().thresholds().validator_indexes();
        let answers = join_all(seats.map(query_seat)).await;
        insert_reports(reports, answers.into_iter().flatten())
    }
}
