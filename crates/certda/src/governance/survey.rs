//! The latest epoch, and what its validators report about the next amendment.

use crate::exit::ExitReason;
use anyhow::{Context, Result};
use certda_client::{Client, Reader};
use certda_core::{
    Amendment, Draft, Network, PendingDraft, PreparedAmendment, Request, Response, Timestamp,
    ValidatorIndex, ValidatorStatus, list_pending_drafts,
};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// A survey waits for every validator, so a paused one costs the whole timeout.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Survey {
    pub network: Arc<Network>,
    /// By validator index. All are of the latest epoch of `network`.
    pub statuses: Vec<Result<ValidatorStatus, String>>,
}

impl Survey {
    /// Moves `client` to the validators' epoch.
    pub async fn collect(client: &Client) -> Self {
        let reader = Reader::new(client.clone().with_timeout(STATUS_TIMEOUT));
        loop {
            let network = client.network.get_latest();
            let statuses = reader.get_validator_statuses().await;
            if client.network.epoch() == network.epoch() {
                return Self { network, statuses };
            }
        }
    }

    /// A quorum's answers prove that no later epoch has begun.
    pub fn check_quorum(&self) -> Result<()> {
        let (count, quorum) = (
            self.list_answers().count(),
            self.network.thresholds().quorum(),
        );
        if count < quorum {
            return Err(ExitReason::Unavailable.to_error(format!(
                "{count} validators answer in epoch {}, and {quorum} are needed to confirm that it is the latest; `certda status` lists the others",
                self.network.epoch()
            )));
        }
        Ok(())
    }

    fn list_answers(&self) -> impl Iterator<Item = (ValidatorIndex, &ValidatorStatus)> {
        (self
            .network
            .thresholds()
            .validator_indexes()
            .zip(&self.statuses))
        .filter_map(|(index, status)| Some((index, status.as_ref().ok()?)))
    }

    pub fn list_pending_drafts(&self) -> Vec<PendingDraft> {
        list_pending_drafts((self.list_answers()).map(|(index, status)| (index, status.agreement)))
    }

    /// The answering seats that can still commit `attempt`, and those that have closed it.
    pub fn partition_seats(
        &self,
        attempt: Timestamp,
    ) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
        let (mut open_seats, mut closed_seats) = (Vec::new(), Vec::new());
        for (seat, status) in self.list_answers() {
            match status.agreement.current_attempt <= attempt {
                true => open_seats.push(seat),
                false => closed_seats.push(seat),
            }
        }
        (open_seats, closed_seats)
    }

    /// The seats that are not `ready` for every app, each with the reason.
    pub fn list_unready_seats(&self) -> Vec<(ValidatorIndex, String)> {
        let find_reason = |status: &Result<ValidatorStatus, String>| match status {
            Err(cause) => Some(cause.clone()),
            Ok(status) if !status.is_ready_and_healthy() => Some(
                (status.problem.clone())
                    .or((status.recovery.as_ref()).map(|recovery| recovery.reason.clone()))
                    .or(status.warning.clone())
                    .unwrap_or_default(),
            ),
            Ok(status) if status.suspended_app_count > 0 => Some(format!(
                "it is suspended for {} apps, and counts as faulty for those",
                status.suspended_app_count
            )),
            Ok(_) => None,
        };
        (self
            .network
            .thresholds()
            .validator_indexes()
            .zip(&self.statuses))
        .filter_map(|(index, status)| Some((index, find_reason(status)?)))
        .collect()
    }

    /// Whether `amendment` is in force. Fails if its epoch has another one.
    pub fn is_in_force(&self, amendment: &Amendment) -> Result<bool> {
        match self.network.get_committee(amendment.epoch) {
            Some(committee) if committee.hash() != amendment.compute_hash() => {
                Err(ExitReason::Conflict.to_error(format!(
                    "epoch {} has begun with another amendment, {}; make a new draft",
                    amendment.epoch,
                    committee.hash()
                )))
            }
            committee => Ok(committee.is_some()),
        }
    }

    /// Validators approve the attempt after this one at once. A correct one has reserved it, unless the clock allows it.
    fn compute_max_attempt(&self, now: Timestamp) -> Timestamp {
        let reports = (self.list_answers()).map(|(_, status)| status.agreement.reserved_attempt);
        let mut attempts = Vec::from_iter(reports);
        attempts.sort_unstable();
        let reserved = attempts
            .into_iter()
            .nth_back(self.network.thresholds().max_faulty());
        (now + self.network.parameters().clock_allowance).max(reserved.unwrap_or_default())
    }

    /// The attempt is later than `now` if validators have closed one while their clocks were ahead.
    pub fn create_draft(&self, amendment: Amendment, now: Timestamp) -> Result<Draft> {
        (self.network.check_amendment(&amendment)).context("the amendment is invalid")?;
        let (step, limit) = (Duration::from_millis(1), self.compute_max_attempt(now));
        let attempts = (self.list_answers()).map(|(_, status)| status.agreement.current_attempt);
        let closed = attempts.filter(|attempt| *attempt <= limit).max();
        let attempt = closed.map_or(now, |closed| now.max(closed + step));
        Ok(Draft { amendment, attempt })
    }

    /// The verified lock with the highest attempt.
    pub async fn fetch_highest_lock(&self, client: &Client) -> Option<PreparedAmendment> {
        let holders = (self.list_answers()).filter(|(_, status)| status.agreement.lock.is_some());
        let calls = holders.map(|(index, _)| {
            timeout(
                client.timeout,
                client.call(index, &Request::GetAmendmentLock),
            )
        });
        let mut locks = Vec::new();
        for response in join_all(calls).await {
            if let Ok(Ok(Response::AmendmentLock { lock, .. })) = response {
                locks.extend(lock);
            }
        }
        locks.sort_by_key(|lock| lock.attempt());
        (locks.into_iter().rev())
            .find_map(|lock| Some(lock.verify(&self.network).ok()?.into_inner()))
    }
}
