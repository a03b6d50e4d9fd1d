//! Before its first commit in an epoch, a validator confirms that a quorum has its lock (A7).

use super::{REPORT_TIMEOUT, insert_reports};
use crate::validator::Validator;
use certda_core::{
    AgreementPhase, AgreementStatus, DraftId, EpochAnswers, Refusal, ValidatorIndex,
};
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Doubles with each query of a seat. The seats receive a prepare certificate at about the same time.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(20);

impl Validator {
    /// Decides on the amendment of the own lock, if a quorum reports that lock within `REPORT_TIMEOUT`.
    pub(super) async fn confirm_lock(&self) -> Result<(), Refusal> {
        // The poll has its own timeout, so that a queue of a liar's requests cannot cut each one short.
        let Ok(_guard) = timeout(REPORT_TIMEOUT, self.governance.lock_poll.lock()).await else {
            return Ok(());
        };
        let mut states = self.governance.state.subscribe();
        let (state, reports) = (
            states.borrow_and_update().clone(),
            EpochAnswers::new(&self.network),
        );
        let status = state.create_status(reports.network().epoch());
        let is_undecided =
            |id: &_| status.has_open_lock(*id) && state.phase == AgreementPhase::Open;
        let Some(id) = status.lock.filter(is_undecided) else {
            return Ok(());
        };
        let thresholds = reports.network().thresholds();
        let queries: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|seat| self.wait_for_open_lock(seat, id))
            .collect();
        let poll = queries.take(thresholds.quorum()).collect::<Vec<_>>();
        let answers = tokio::select! {
            biased;
            // A later attempt must not wait for the poll of a closed one.
            _ = states.changed() => return Ok(()),
            answers = poll => answers,
            () = sleep(REPORT_TIMEOUT) => return Ok(()),
        };
        let reports = insert_reports(reports, answers.into_iter())?;
        (self.update_agreement(move |state| state.decide_amendment(id, &reports)))
            .await
            .map(drop)
    }

    async fn wait_for_open_lock(
        &self,
        seat: ValidatorIndex,
        id: DraftId,
    ) -> (ValidatorIndex, AgreementStatus) {
        let mut interval = MIN_QUERY_INTERVAL;
        loop {
            if let Some((status, _)) = self.query_seat_status(seat).await
                && status.agreement.has_open_lock(id)
            {
                return (seat, status.agreement);
            }
            sleep(interval).await;
            interval *= 2;
        }
    }
}
