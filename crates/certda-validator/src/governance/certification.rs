//! Collects the approvals of this validator's draft, and the commits for its lock.
//!
//! The validator whose approval completes a quorum does both at once. The others repeat that in
//! turn, in case it fails. A validator with no open approval and no lock sends nothing.

use crate::validator::Validator;
use certda_core::{
    AgreementState, Certificate, CertifiedAmendment, Draft, DraftId, PreparedAmendment, Refusal,
    Request, Response, Statement, VoteAggregator,
};
use certda_net::JobClass;
use futures::stream::{FuturesUnordered, StreamExt};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Added for each lower index, so that one validator usually finishes before the next one starts.
const TURN_DELAY: Duration = Duration::from_millis(100);
/// Approvals may be days apart.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);

impl Validator {
    pub(crate) async fn run_governance(self: Arc<Self>) {
        let mut states = self.governance.state.subscribe();
        let (mut previous_lock, mut delay) = (None, MIN_RETRY_DELAY);
        loop {
            let (state, epoch) = (states.borrow_and_update().clone(), self.network.epoch());
            let result = self.advance_agreement(&state, &mut previous_lock).await;
            let is_idle = result.unwrap_or_else(|refusal| {
                tracing::debug!(%refusal, "the choice of an amendment has not advanced");
                false
            });
            tokio::select! {
                biased;
                _ = states.changed() => delay = MIN_RETRY_DELAY,
                () = self.wait_for_later_epoch(epoch) => {}
                () = sleep(delay + TURN_DELAY * self.index.0.into()), if !is_idle => {
                    delay = MAX_RETRY_DELAY.min(2 * delay);
                }
            }
        }
    }

    /// Returns whether there is nothing to do until `state` changes.
    async fn advance_agreement(
        self: &Arc<Self>,
        state: &AgreementState,
        previous_lock: &mut Option<DraftId>,
    ) -> Result<bool, Refusal> {
        let network = self.network.get_latest();
        if state.epoch < network.epoch() {
            // If the files that name the epoch are lost, this record keeps its retention in force.
            let update = self.update_agreement(move |state| state.enter_epoch(&network));
            return update.await.map(|_| true);
        }
        if state.is_recovering {
            return self.finish_agreement_recovery().await.map(|()| true);
        }
        let status = state.create_status(self.network.epoch());
        let is_open = (status.find_open_approval()).is_some_and(|id| status.lock != Some(id));
        let approval = (state.approval.as_ref()).filter(|_| is_open);
        let lock = state.lock.as_ref().filter(|_| status.lock.is_some());
        // A new lock came from a peer that is collecting the commits.
        let is_lock_overdue = std::mem::replace(previous_lock, status.lock) == status.lock;
        if let Some(approval) = approval
            && let Some(prepared) = self.collect_approvals(&approval.draft).await
        {
            self.collect_commits(prepared).await?;
        } else if let Some(lock) = lock.filter(|_| is_lock_overdue) {
            // Also for a closed attempt, which the others may commit, or need to clear a lock (A4).
            self.collect_commits(lock.clone()).await?;
        }
        Ok(approval.is_none() && lock.is_none())
    }

    async fn collect_approvals(&self, draft: &Draft) -> Option<PreparedAmendment> {
        let aggregator = draft.create_aggregator(self.network.get_latest());
        let request = Request::GetApproval(draft.compute_id());
        Some(PreparedAmendment {
            certificate: self.collect_signatures(aggregator, &request).await?,
            amendment: draft.amendment.clone(),
        })
    }

    async fn collect_commits(self: &Arc<Self>, prepared: PreparedAmendment) -> Result<(), Refusal> {
        let (network, timestamp) = (self.network.get_latest(), self.environment.now());
        let aggregator =
            VoteAggregator::new(network, prepared.create_commit_statement(), timestamp);
        let amendment = prepared.amendment.clone();
        let request = Request::Commit {
            prepared: Box::new(prepared),
            timestamp,
        };
        let Some(certificate) = self.collect_signatures(aggregator, &request).await else {
            return Ok(());
        };
        let certified = CertifiedAmendment {
            amendment,
            certificate,
        };
        tracing::info!(epoch = %certified.amendment.epoch, "certified an amendment");
        self.adopt_certified_amendment(certified).await
    }

    /// Sends `request` to every seat, this one included, and returns at a quorum of valid votes.
    pub(super) async fn collect_signatures<S: Statement + Send + 'static>(
        &self,
        mut aggregator: VoteAggregator<S>,
        request: &Request,
    ) -> Option<Certificate<S>> {
        let thresholds = self.network.get_latest().thresholds();
        let mut responses: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|seat| {
                let call = self.call_peer(seat, request);
                async move { (seat, call.await) }
            })
            .collect();
        while let Some((seat, response)) = responses.next().await {
            if let Ok(Response::Vote(vote)) = response {
                aggregator.add_vote(seat, &vote);
            }
            if aggregator.vote_count() >= thresholds.quorum() {
                let build = move || (aggregator.build_certificate(), aggregator);
                match self.environment.run_job(JobClass::Compute, build).await {
                    (Some(certificate), _) => return Some(certificate.into_inner()),
                    (None, returned) => aggregator = returned,
                }
            }
        }
        None
    }
}
