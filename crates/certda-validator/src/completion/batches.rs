//! Completes the headers around a certified one together, instead of with a poll and a round each.

use super::Completer;
use super::goals::{list_ancestors, list_descendants};
use super::voter::Position;
use crate::certificates::to_refusal;
use crate::tuning::{
    COMPLETION_CALL_TIMEOUT, CONCURRENT_COMPLETION_COUNT, MAX_COMPLETION_BATCH_LENGTH,
    MAX_PROVEN_ANCESTOR_COUNT, MIN_COMPLETION_AGE, PAIRING_COST, POLL_GRACE_PERIOD,
};
use crate::validator::Validator;
use certda_core::{
    Certificate, List, ProposalBody, Refusal, Request, Response, StateHeader, StateProposal,
    SubjectHash, ValidatorIndex,
};
use certda_net::JobClass;
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::VecDeque;
use tokio::time::timeout;

/// The hashes of the latest headers that one peer has shown to be final.
#[derive(Default)]
pub(super) struct ProvenAncestors(Mutex<VecDeque<SubjectHash>>);

impl ProvenAncestors {
    pub fn contains_header(&self, header: &StateHeader) -> bool {
        self.0.lock().contains(&header.compute_hash())
    }

    fn add_hashes(&self, proven: impl IntoIterator<Item = SubjectHash>) {
        let mut hashes = self.0.lock();
        for hash in proven {
            hashes.truncate(CONCURRENT_COMPLETION_COUNT * MAX_PROVEN_ANCESTOR_COUNT - 1);
            hashes.push_front(hash);
        }
    }
}

impl Validator {
    /// A quorum held the blob of `certified`, and so probably holds those of its neighbors.
    pub(super) async fn complete_neighbors(&self, certified: &StateHeader) -> Result<(), Refusal> {
        let (parameters, now) = (self.network.parameters(), self.get_proposal_time());
        let (ancestors, descendants) = {
            let apps = self.log.lock_apps();
            let state = apps.get_state(certified.app_id);
            (
                list_ancestors(state, certified, MAX_PROVEN_ANCESTOR_COUNT),
                list_descendants(state, certified, now - MIN_COMPLETION_AGE),
            )
        };
        // Voters follow a chain of their own votes only within the vote window (S14).
        let is_old = |state: &StateProposal| state.timestamp() + parameters.vote_window < now;
        let max_length = match descendants.iter().any(is_old) {
            true => 1,
            false => MAX_COMPLETION_BATCH_LENGTH,
        };
        self.complete_in_batches(&descendants, max_length).await?;
        if ancestors.len() > 1 {
            self.prove_ancestors(&ancestors).await;
        }
        (self.complete_in_batches(&ancestors, MAX_COMPLETION_BATCH_LENGTH)).await
    }

    /// Stops at the first failure. The batches double, so that a chain which is on fewer validators costs little.
    async fn complete_in_batches(
        &self,
        mut remaining: &[StateProposal],
        max_length: usize,
    ) -> Result<(), Refusal> {
        let run_round = async |state: &StateProposal| {
            let body = ProposalBody::State(state.clone());
            (self.collect_votes(&body, self.get_proposal_time(), None, &[])).await
        };
        let mut batch_length = 1;
        while !remaining.is_empty() {
            let batch;
            (batch, remaining) = remaining.split_at(batch_length.min(remaining.len()));
            let results = try_join_all(batch.iter().map(run_round)).await?;
            let certificates = Vec::from_iter(results.into_iter().map_while(Result::ok));
            let has_failed = certificates.len() < batch.len();
            self.submit_completions(certificates).await?;
            if has_failed {
                break;
            }
            batch_length = max_length.min(2 * batch_length);
        }
        Ok(())
    }

    async fn prove_ancestors(&self, ancestors: &[StateProposal]) {
        let headers = List(ancestors.iter().map(|state| *state.header()).collect());
        let (thresholds, request) = (
            self.network.thresholds(),
            Request::ProveAncestors { headers },
        );
        let mut responses: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|peer| self.call_peer_within(COMPLETION_CALL_TIMEOUT, peer, &request))
            .collect();
        responses.by_ref().take(thresholds.quorum()).count().await;
        let _ = timeout(POLL_GRACE_PERIOD, responses.count()).await;
    }

    /// An expired state certificate is not stored. It still shows that its header and that one's
    /// predecessor are final, so `completer` may complete later votes for them.
    pub(crate) async fn accept_expired_certificate(
        &self,
        completer: &Completer,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let Some(&header) = certificate.subject.state_header() else {
            return Ok(());
        };
        completer.charge_cost(PAIRING_COST);
        let network = self.network.clone();
        let verify = move || certificate.verify(&network);
        (self.environment.run_job(JobClass::Background, verify).await).map_err(to_refusal)?;
        let hashes = [header.compute_hash(), header.previous_header_hash];
        completer.proven_ancestors.add_hashes(hashes);
        Ok(())
    }

    /// Lets `peer` complete each of `headers` before its successor has a certificate.
    pub(crate) async fn accept_ancestors(
        &self,
        peer: ValidatorIndex,
        headers: &[StateHeader],
    ) -> Result<Response, Refusal> {
        let completer = self.completion.get_completer(peer)?;
        drop(completer.certificate_order.lock().await);
        completer.reserve_cost(1 + (headers.len() / MAX_PROVEN_ANCESTOR_COUNT) as u64)?;
        let highest = headers.first().ok_or(Refusal::WrongPredecessor)?;
        if !matches!(self.locate_header(highest).await?, Position::Ancestor(_))
            || !(headers.windows(2)).all(|pair| pair[0].is_successor_of(Some(&pair[1])))
        {
            return Err(Refusal::WrongPredecessor);
        }
        completer
            .proven_ancestors
            .add_hashes(headers.iter().map(StateHeader::compute_hash));
        Ok(Response::Done)
    }
}
