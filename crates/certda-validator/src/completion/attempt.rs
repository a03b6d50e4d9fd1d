//! One attempt to certify a proposal in its app's place: the client's write path, led by a validator.

use super::schedule::{Outcome, Task};
use super::voter::Position;
use super::{compute_transfer_timeout, is_ahead, select_state_timestamp};
use crate::tuning::{
    COMPLETION_CALL_TIMEOUT, MIN_RETRIEVAL_RATE, MIN_STATE_VOTE_INTERVAL, MIN_TRANSFER_RATE,
    SMALL_BLOB_BYTES,
};
use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, BlobHeader, BlobId, BlobProposal, Certificate, Completion, EncodedBlob,
    Proposal, ProposalBody, Receipt, Reconstruction, Refusal, Request, Response, Statement,
    Timestamp, ValidatorIndex, Verified, VoteAggregator,
};
use certda_net::{CallError, JobClass};
use certda_store::BlobStatus;
use futures::stream::{FuturesUnordered, StreamExt};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Why a round of votes gave no certificate.
pub(super) enum Shortfall {
    /// A quorum voted, or lacks only its fragment.
    Fragments,
    /// More than `f` validators cannot vote at present.
    Outage,
    /// More than `f` validators, and so a correct one, find too few claims, another app's blob, or an oversized one.
    Claims,
    Refusals,
}

pub(super) struct RetrievedBlob {
    pub encoded: EncodedBlob,
    pub retrieval_duration: Duration,
}

/// The timeout of a round. It uploads up to twice the blob, behind the downloads that were not needed.
fn compute_timeout(blob: Option<&RetrievedBlob>) -> Duration {
    blob.map_or(COMPLETION_CALL_TIMEOUT, |blob| {
        compute_transfer_timeout(blob.encoded.header().size, MIN_TRANSFER_RATE)
            + 3 * blob.retrieval_duration
    })
}

impl Validator {
    /// `holders` claimed the blob in a recent poll.
    pub(super) async fn attempt_completion(
        self: &Arc<Self>,
        task: &Task,
        holders: &[ValidatorIndex],
    ) -> Result<Outcome, Refusal> {
        let (thresholds, blob_id) = (self.network.thresholds(), task.body.subject().blob_id());
        if let Some(outcome) = self.resolve_locally(task).await? {
            return Ok(outcome);
        }
        // A confirmed intent can name another app's blob, which no voter would accept.
        let is_foreign = |header: BlobHeader| header.app_id != task.body.subject().app_id();
        if task.goal.is_intent() && (self.read_blob_header(blob_id).await?).is_some_and(is_foreign)
        {
            return Ok(Outcome::Resolved);
        }
        let status = self.read_blob_status(blob_id).await?;
        if self.must_await_timestamp(task).await {
            return Ok(Outcome::Inconclusive);
        }
        let is_invalid = status.invalid_encoding.is_some();
        let trusted = self.completion.suspects.list_trusted(holders);
        let mut result = Err(Shortfall::Fragments);
        let first_timestamp = self.get_proposal_time();
        let mut first_round_ended_at = None;
        if is_invalid || trusted.len() >= thresholds.quorum() {
            result = self
                .collect_votes(&task.body, first_timestamp, None, &[])
                .await?;
            first_round_ended_at = Some(Instant::now());
        }
        let is_on_quorum = result.is_ok();
        if matches!(result, Err(Shortfall::Fragments)) && !self.is_proof_waiting(blob_id) {
            if trusted.len() < thresholds.data_fragment_count() {
                return Ok(Outcome::Inconclusive);
            }
            let size = self.read_blob_size(blob_id).await?;
            let _large_blob = match size > SMALL_BLOB_BYTES {
                true => Some(self.completion.large_blob.lock().await),
                false => None,
            };
            let started_at = Instant::now();
            match self.retrieve_blob(blob_id, &trusted, size).await {
                Some(Reconstruction::Valid(encoded)) => {
                    let blob = RetrievedBlob {
                        encoded,
                        retrieval_duration: started_at.elapsed(),
                    };
                    let timestamp = match first_round_ended_at.filter(|_| !task.goal.is_blob()) {
                        Some(ended_at) => {
                            self.select_second_timestamp(first_timestamp, ended_at)
                                .await
                        }
                        None => self.get_proposal_time(),
                    };
                    result = self
                        .collect_votes(&task.body, timestamp, Some(&blob), holders)
                        .await?;
                }
                Some(Reconstruction::Invalid(proof)) => {
                    self.enqueue_proof(self.index, proof).await;
                }
                None => return Ok(Outcome::Inconclusive),
            }
        }
        let certificate = match result {
            Ok(certificate) => certificate,
            Err(Shortfall::Outage) => return Ok(Outcome::Postponed),
            Err(Shortfall::Claims) => return Ok(Outcome::Inconclusive),
            Err(_)
                if (!is_invalid || task.goal.is_blob())
                    && self.completion.unclaimed_proofs.refresh_blob(blob_id) =>
            {
                return Ok(Outcome::Inconclusive);
            }
            // An app can stay in debt, and must not delay recovering peers for that long.
            Err(Shortfall::Refusals) if task.is_renewal => return Ok(Outcome::Inconclusive),
            Err(Shortfall::Fragments | Shortfall::Refusals) => return Ok(Outcome::ShortOfVotes),
        };
        self.submit_completions(vec![certificate]).await?;
        if let ProposalBody::State(state) = &task.body {
            self.complete_neighbors(state.header(), is_on_quorum)
                .await?;
        }
        Ok(Outcome::Resolved)
    }

    /// Whether the timestamp of `task` is ahead, and too few validators have accepted it. An adopted
    /// lock can have any timestamp.
    async fn must_await_timestamp(&self, task: &Task) -> bool {
        let signed_at = task.body.timestamp();
        is_ahead(
            self.network.parameters(),
            signed_at,
            self.get_proposal_time(),
        ) && !self.is_promised_from(task.goal.blob_id(), signed_at).await
    }

    /// Voters refuse another timestamp for a header within `MIN_STATE_VOTE_INTERVAL`. So a second
    /// round keeps that of the first, or waits if too little of its vote window remains.
    async fn select_second_timestamp(
        &self,
        first: Timestamp,
        first_ended_at: Instant,
    ) -> Timestamp {
        if self.get_proposal_time() < first + self.network.parameters().vote_window / 4 {
            return first;
        }
        sleep_until(first_ended_at + MIN_STATE_VOTE_INTERVAL).await;
        self.get_proposal_time()
    }

    pub(super) async fn submit_completions(
        &self,
        certificates: Vec<Verified<Certificate>>,
    ) -> Result<(), Refusal> {
        for certificate in &certificates {
            tracing::debug!(subject = ?certificate.subject, "completed a proposal");
            self.metrics.completions.inc();
            self.broadcast_certificate(Certificate::clone(certificate));
        }
        // The epoch may have changed since their votes, which were then of the current one.
        let accepted = certificates
            .into_iter()
            .map(AcceptedCertificate::new_unchecked);
        self.append_certificates(accepted.collect()).await?;
        self.log.write(&[]).await
    }

    /// The outcome of `task`, if it needs no other validator.
    pub(super) async fn resolve_locally(&self, task: &Task) -> Result<Option<Outcome>, Refusal> {
        if self.is_deletable(task.body.timestamp()) {
            return Ok(Some(Outcome::Resolved));
        }
        if self.is_expired(task.body.timestamp()) {
            return Ok(Some(Outcome::Expired));
        }
        Ok(match &task.body {
            ProposalBody::Blob(blob) => {
                let status = self.read_blob_status(blob.blob_id).await?;
                match super::is_covered(&self.network, &status, blob.timestamp) {
                    true => Some(Outcome::Resolved),
                    false if task.goal.is_intent() => self.resolve_intent_locally(blob, &status),
                    false => None,
                }
            }
            ProposalBody::State(state) => match self.locate_header(state.header()).await? {
                Position::Resolved => Some(Outcome::Resolved),
                Position::Unknown => Some(Outcome::Inconclusive),
                Position::Pending(_) | Position::Ancestor(_) => None,
                Position::Certified(latest) => {
                    (!self.is_outdated(&latest, state.timestamp())).then_some(Outcome::Resolved)
                }
            },
        })
    }

    /// Only a holder acts for an intent. A confirmed one costs its app nothing, and the quorum that
    /// stored its blob has goals of its own.
    fn resolve_intent_locally(&self, blob: &BlobProposal, status: &BlobStatus) -> Option<Outcome> {
        // Voters would refuse an invalid intent for ever, and a recovering peer would wait.
        if blob.clone().verify(&self.network).is_err() {
            return Some(Outcome::Resolved);
        }
        let is_holder =
            status.promised.is_some() || self.store.get_recent_fragment(blob.blob_id).is_some();
        (!is_holder).then_some(Outcome::ShortOfHolders)
    }

    pub(crate) fn broadcast_certificate(&self, certificate: Certificate) {
        let request = Request::from_certificate(certificate);
        for peer in self.network.thresholds().validator_indexes() {
            self.transport.notify(peer, &request);
        }
    }

    async fn read_blob_header(&self, blob_id: BlobId) -> Result<Option<BlobHeader>, Refusal> {
        let read = self.run_on_fragment(blob_id, move |store| store.read_fragment(blob_id));
        Ok((read.await?).map(|(_, stored)| stored.header))
    }

    /// The limit, if this validator has no fragment.
    pub(super) async fn read_blob_size(&self, blob_id: BlobId) -> Result<u64, Refusal> {
        let max_size = self.network.parameters().max_blob_bytes;
        Ok((self.read_blob_header(blob_id).await?).map_or(max_size, |header| header.size))
    }

    /// After a failure, every holder that did not deliver is a suspect.
    pub(super) async fn retrieve_blob(
        &self,
        blob_id: BlobId,
        holders: &[ValidatorIndex],
        size: u64,
    ) -> Option<Reconstruction> {
        let timeout = compute_transfer_timeout(size, MIN_RETRIEVAL_RATE);
        let fetch = async |holder: &ValidatorIndex| {
            let fragment = self.fetch_claimed_fragment(*holder, blob_id, timeout);
            fragment.await.ok_or(*holder)
        };
        let mut answers: FuturesUnordered<_> = holders.iter().map(fetch).collect();
        let (mut fragments, mut failed_holders) = (Vec::new(), Vec::new());
        while fragments.len() < self.network.thresholds().data_fragment_count() {
            match answers.next().await {
                Some(Ok(fragment)) => fragments.push(fragment),
                Some(Err(holder)) => failed_holders.push(holder),
                None => {
                    let suspects = &self.completion.suspects;
                    (failed_holders.into_iter()).for_each(|holder| suspects.add_suspect(holder));
                    return None;
                }
            }
        }
        drop(answers);
        let codec = self.network.codec();
        let reconstruct = move || codec.reconstruct_blob(fragments).ok();
        self.run_decoding_job(size, reconstruct).await
    }

    /// Sends each validator outside `holders` its fragment of `blob`. A blob whose vote window could
    /// close meanwhile first needs a quorum's receipts, and so does any proposal that is ahead.
    pub(super) async fn collect_votes(
        &self,
        body: &ProposalBody,
        now: Timestamp,
        blob: Option<&RetrievedBlob>,
        holders: &[ValidatorIndex],
    ) -> Result<Result<Verified<Certificate>, Shortfall>, Refusal> {
        let (parameters, subject) = (self.network.parameters(), body.subject());
        let app_id = subject.app_id();
        let grant = self.log.lock_apps().get_state(app_id).grant.clone();
        let grant = grant.ok_or(Refusal::UnknownApp { app_id })?;
        let mut holders = holders.to_vec();
        let mut completion = Completion {
            grant,
            proposal: Proposal {
                body: body.clone(),
                fragment: None,
                hash_hint: None,
            },
            timestamp: body.timestamp().max(now),
            receipts: None,
        };
        if let ProposalBody::State(state) = body {
            let position = self.locate_header(state.header()).await?;
            if let Position::Pending(_) = position {
                self.prove_pending_chain(state, now).await;
            }
            if let Position::Pending(Some(neighbor))
            | Position::Ancestor(neighbor)
            | Position::Certified(neighbor) = position
            {
                self.broadcast_certificate(neighbor);
            }
            completion.timestamp = select_state_timestamp(&self.network, body.timestamp(), now);
            let status = self.read_blob_status(subject.blob_id()).await?;
            if let Some(proof) = self.read_proof_certificate(&status).await?
                && !self.publish_current_proof(proof, &completion).await
            {
                // The holders of the blob's own fragments may still be a quorum.
                let time = self.select_second_timestamp(now, Instant::now()).await;
                completion.timestamp =
                    select_state_timestamp(&self.network, body.timestamp(), time);
            }
        }
        let (signed_at, is_blob) = (body.timestamp(), subject.state_header().is_none());
        let is_ahead = is_ahead(parameters, signed_at, now);
        if is_ahead {
            completion.timestamp = self.get_proposal_time();
        }
        let ended_at = now + parameters.clock_allowance + compute_timeout(blob);
        if is_ahead || (is_blob && signed_at + parameters.vote_window < ended_at) {
            let receipts = match self
                .run_round(Receipt::from(body), &completion, blob, &holders)
                .await
            {
                Ok(receipts) => receipts.into_inner(),
                Err(shortfall) => return Ok(Err(shortfall)),
            };
            let validators = self.network.thresholds().validator_indexes();
            holders.extend(validators.filter(|index| receipts.signers.contains(*index)));
            completion.receipts = Some(receipts);
        }
        if is_ahead || is_blob {
            completion.timestamp = signed_at;
        }
        Ok(self.run_round(subject, &completion, blob, &holders).await)
    }

    /// Sends all validators a certificate of the subject of `proof` that lasts as long as a vote
    /// for `completion`. Returns whether there is one.
    async fn publish_current_proof(&self, proof: Certificate, completion: &Completion) -> bool {
        let (subject, proven_at, timestamp) =
            (proof.subject, proof.timestamp, completion.timestamp);
        self.broadcast_certificate(proof);
        if super::is_kept_from(&self.network, Some(proven_at), timestamp) {
            return true;
        }
        let create_request = |_| Request::RenewProof {
            completion: Box::new(completion.clone()),
            proof_blob_id: subject.stored_blob_id(),
        };
        let round = self.request_votes(subject, timestamp, compute_timeout(None), create_request);
        (round.await)
            .map(|renewed| self.broadcast_certificate(renewed.into_inner()))
            .is_ok()
    }

    async fn run_round<S: Statement + Send + 'static>(
        &self,
        statement: S,
        completion: &Completion,
        blob: Option<&RetrievedBlob>,
        holders: &[ValidatorIndex],
    ) -> Result<Verified<Certificate<S>>, Shortfall> {
        let create_request = |voter| {
            let blob = blob.filter(|_| !holders.contains(&voter));
            let mut completion = Box::new(completion.clone());
            completion.proposal.fragment = blob.map(|blob| blob.encoded.get_fragment(voter));
            Request::Complete(completion)
        };
        let timeout = compute_timeout(blob);
        (self.request_votes(statement, completion.timestamp, timeout, create_request)).await
    }

    async fn request_votes<S: Statement + Send + 'static>(
        &self,
        statement: S,
        timestamp: Timestamp,
        timeout: Duration,
        create_request: impl Fn(ValidatorIndex) -> Request,
    ) -> Result<Verified<Certificate<S>>, Shortfall> {
        let thresholds = self.network.thresholds();
        let ask_voter = |voter| {
            let response = self.transport.call(voter, &create_request(voter));
            async move { (voter, response.await) }
        };
        let mut responses: FuturesUnordered<_> =
            thresholds.validator_indexes().map(ask_voter).collect();
        let deadline = Instant::now() + timeout;
        let mut aggregator = VoteAggregator::new(self.network.get_latest(), statement, timestamp);
        let (mut available_count, mut missing_count, mut unclaimed_count) = (0, 0, 0);
        loop {
            // A voter may first wait for a silent peer's claim, and for a suspect's fragment.
            let is_quorum_pending = available_count - unclaimed_count < thresholds.quorum();
            let extension = 2 * COMPLETION_CALL_TIMEOUT * is_quorum_pending.into();
            let Ok(Some((voter, response))) =
                timeout_at(deadline + extension, responses.next()).await
            else {
                break;
            };
            available_count += usize::from(!is_unavailable(&response));
            match response {
                Ok(Response::Vote(vote) | Response::Receipt(vote)) => {
                    aggregator.add_vote(voter, &vote)
                }
                Err(CallError::Refused(Refusal::MissingFragment { .. })) => missing_count += 1,
                Err(CallError::Refused(
                    Refusal::InvalidFragment { .. } | Refusal::BlobTooLarge { .. },
                )) => unclaimed_count += 1,
                _ => {}
            }
            if thresholds.validator_count() - unclaimed_count < thresholds.quorum() {
                return Err(Shortfall::Claims);
            }
            if aggregator.vote_count() >= thresholds.quorum() {
                let build = move || (aggregator.build_certificate(), aggregator);
                let certificate;
                (certificate, aggregator) =
                    self.environment.run_job(JobClass::Background, build).await;
                if let Some(certificate) = certificate {
                    return Ok(certificate);
                }
            }
        }
        Err(if available_count < thresholds.quorum() {
            Shortfall::Outage
        } else if aggregator.vote_count() + missing_count >= thresholds.quorum() {
            Shortfall::Fragments
        } else {
            Shortfall::Refusals
        })
    }
}

/// Whether the validator would have refused any completion.
fn is_unavailable(response: &Result<Response, CallError>) -> bool {
    use Refusal::{
        CatchingUp, DiskFull, NotAValidator, Overloaded, ShuttingDown, StorageFailed, WrongEpoch,
    };
    match response {
        Err(CallError::Refused(refusal)) => matches!(
            refusal,
            CatchingUp
                | DiskFull
                | Overloaded
                | ShuttingDown
                | StorageFailed { .. }
                | WrongEpoch { .. }
                | NotAValidator
        ),
        response => response.is_err(),
    }
}
