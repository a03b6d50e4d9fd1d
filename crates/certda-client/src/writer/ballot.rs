//! Collects the votes for a blob or a header, and submits their certificate.
//!
//! The caller's certificate has whichever quorum answered first. Validators check certificates with
//! equal signers with one pairing, so the submitted one waits for all responsive validators. See
//! journal/certificate-submission.md.

use super::admission::Permit;
use super::context::Context;
use super::error::{Interruption, WriteError};
use super::exchange::{Exchange, Fragments};
use super::observations::compute_grace_period;
use certda_core::{
    BlobId, BlobProposal, Certificate, EncodedBlob, HashHint, Proposal, ProposalBody, Refusal,
    Request, Response, StateHeader, StateProposal, Statement, Subject, Timestamp, ValidatorIndex,
    Verified, VoteAggregator, to_milliseconds,
};
use certda_net::JobClass;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long after the quorum uploads are retried, and a blob certificate waits for a state
/// certificate that makes it redundant.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(1);
const INVALID_VOTE: &str = "the vote's signature is invalid";

/// Shared with the job that verifies the votes.
type SharedAggregator = Arc<Mutex<VoteAggregator>>;

pub(super) struct Ballot {
    exchange: Exchange,
    subject: Subject,
    attempt_index: u32,
    aggregator: SharedAggregator,
    /// Their votes are not awaited once the others are a quorum.
    suspects: BTreeSet<ValidatorIndex>,
}

pub(super) fn create_blob_proposal(
    context: &Context,
    blob_id: BlobId,
    timestamp: Timestamp,
) -> Proposal {
    let proposal = BlobProposal::sign(&context.key, context.network_id(), blob_id, timestamp);
    Proposal {
        body: ProposalBody::Blob(proposal),
        fragment: None,
        hash_hint: None,
    }
}

/// The hint takes the writer 30 us, and saves each validator the same square roots.
fn create_vote_request(context: &Context, body: ProposalBody) -> Request {
    let network = &context.client.network;
    let message =
        (body.subject()).encode_vote_message(network.id(), network.epoch(), body.timestamp());
    Request::Propose(Proposal {
        body,
        hash_hint: Some(HashHint::compute(&message)),
        fragment: None,
    })
}

/// Returns at the quorum, and leaves the remaining uploads and the submission to a task.
pub(super) async fn certify_blob(
    context: &Arc<Context>,
    blob: EncodedBlob,
    create_fragments: fn(EncodedBlob) -> Fragments,
    permit: &mut Permit,
    deadline: Instant,
) -> Result<Verified<Certificate>, WriteError> {
    let (app_id, blob_id) = (context.app_id, blob.blob_id());
    let exchange = Exchange::new(
        context,
        create_fragments(blob),
        move |context, timestamp| {
            create_vote_request(
                context,
                create_blob_proposal(context, blob_id, timestamp).body,
            )
        },
    );
    let mut ballot = Ballot::new(exchange, Subject::Blob { app_id, blob_id });
    let result = timeout_at(deadline, ballot.collect_certificate()).await;
    permit.queue_time = ballot.exchange.get_queue_time();
    let Ok(Ok(certificate)) = result else {
        return Err(ballot.exchange.collector().create_error());
    };
    ballot.start_submission(&certificate);
    Ok(certificate)
}

/// Signs `header`. With `has_rival`, it returns only once a quorum stores the certificate: the rival's
/// holders never vote for `header`, so the validators might be unable to certify it again.
pub(super) async fn certify_header(
    context: &Arc<Context>,
    header: StateHeader,
    is_replacement: bool,
    has_rival: bool,
    fragments: Fragments,
) -> Result<(Verified<Certificate>, Ballot), Interruption> {
    let create_request = move |context: &Context, timestamp| {
        let (key, network_id) = (&context.key, context.network_id());
        let proposal = StateProposal::sign(key, network_id, header, timestamp, is_replacement);
        create_vote_request(context, ProposalBody::State(proposal))
    };
    let exchange =
        Exchange::new(context, fragments, create_request).in_chain(header.sequence, None);
    // Its signers need no copy, if their seats are unchanged. A predecessor that is not submitted yet is awaited by the validators.
    if let Some(ancestor) = context.submissions.find_ancestor(header.sequence)
        && header.is_successor_of(ancestor.subject.state_header())
    {
        let is_current = ancestor.epoch == exchange.network().epoch();
        exchange.collector().attach(|validator, own| {
            own.predecessor = !(is_current && ancestor.signers.contains(validator));
        });
    }
    let mut ballot = Ballot::new(exchange, Subject::State(header));
    let certificate = ballot.collect_certificate().await?;
    let is_locked = |refusal: &Refusal| matches!(refusal, Refusal::Locked { .. });
    if is_replacement && (has_rival || ballot.exchange.collector().count_refusals(is_locked) > 0) {
        let request = Request::from_certificate(Certificate::clone(&certificate));
        let mut submission =
            Exchange::from_request(context, request).in_chain(header.sequence, None);
        (submission.collect_acceptances(context.thresholds().quorum())).await?;
    }
    Ok((certificate, ballot))
}

fn create_aggregator(
    exchange: &Exchange,
    subject: Subject,
) -> (SharedAggregator, BTreeSet<ValidatorIndex>) {
    let (network, timestamp) = (exchange.network().clone(), exchange.timestamp());
    let suspects = exchange.context.observations.lock().suspects.clone();
    let mut aggregator = VoteAggregator::new(network, subject, timestamp);
    aggregator.mark_suspects(suspects.iter().copied());
    (Arc::new(Mutex::new(aggregator)), suspects)
}

/// Checks the new votes, and updates the suspects.
async fn verify_votes(
    context: &Context,
    aggregator: &SharedAggregator,
    class: JobClass,
) -> Option<Verified<Certificate>> {
    let job_aggregator = aggregator.clone();
    let build_certificate = move || job_aggregator.lock().build_certificate();
    let certificate = (context.client.environment.run_job(class, build_certificate)).await;
    let suspects = &mut context.observations.lock().suspects;
    suspects.extend(aggregator.lock().invalid_voters());
    if let Some(certificate) = &certificate {
        suspects.retain(|validator| !certificate.signers.contains(*validator));
    }
    certificate
}

impl Ballot {
    fn new(exchange: Exchange, subject: Subject) -> Self {
        let (aggregator, suspects) = create_aggregator(&exchange, subject);
        Self {
            attempt_index: exchange.attempt_index(),
            exchange,
            subject,
            aggregator,
            suspects,
        }
    }

    async fn receive_votes(
        &mut self,
        target_count: usize,
        deadline: Option<Instant>,
    ) -> Result<(), Interruption> {
        let responses = (self.exchange.receive_responses(target_count, deadline)).await?;
        if self.attempt_index != self.exchange.attempt_index() {
            self.attempt_index = self.exchange.attempt_index();
            (self.aggregator, self.suspects) = create_aggregator(&self.exchange, self.subject);
        }
        let mut aggregator = self.aggregator.lock();
        for (validator, response) in responses {
            match response {
                Response::Vote(vote) => aggregator.add_vote(validator, &vote),
                _ => (self.exchange.collector())
                    .handle_invalid_response(validator, "the response is not Vote"),
            }
        }
        drop(aggregator);
        self.withdraw_invalid_votes();
        Ok(())
    }

    fn withdraw_invalid_votes(&self) {
        for validator in self.aggregator.lock().invalid_voters() {
            (self.exchange.collector()).handle_invalid_response(*validator, INVALID_VOTE);
        }
    }

    /// The validators that have not answered, apart from the suspects and `skipped`.
    fn count_awaited(&self, skipped: &BTreeSet<ValidatorIndex>) -> usize {
        let unanswered = self.exchange.collector().list_unanswered().into_iter();
        (unanswered.filter(|own| !self.suspects.contains(own) && !skipped.contains(own))).count()
    }

    /// Suspects' votes take a bisection, so they are used only when the other validators have had a
    /// grace period to complete the quorum.
    async fn collect_certificate(&mut self) -> Result<Verified<Certificate>, Interruption> {
        let context = self.exchange.context.clone();
        let (quorum, mut suspect_check_at) = (context.thresholds().quorum(), None);
        loop {
            self.receive_votes(quorum, suspect_check_at).await?;
            let (vote_count, trusted_count) = {
                let aggregator = self.aggregator.lock();
                (aggregator.vote_count(), aggregator.trusted_vote_count())
            };
            let (now, latency) = (Instant::now(), self.exchange.get_elapsed());
            if vote_count < quorum {
                suspect_check_at = None;
                continue;
            }
            if trusted_count < quorum
                && self.count_awaited(&BTreeSet::new()) > 0
                && now < *suspect_check_at.get_or_insert(now + compute_grace_period(latency))
            {
                continue;
            }
            suspect_check_at = None;
            let certificate =
                verify_votes(&context, &self.aggregator, JobClass::ShortCompute).await;
            self.withdraw_invalid_votes();
            if let Some(certificate) = certificate {
                let latency_ms = to_milliseconds(latency);
                tracing::debug!(app_id = %context.app_id, latency_ms, "reached a quorum");
                context.observations.lock().record_quorum_latency(latency);
                self.exchange.limit_retries();
                self.exchange.set_slack(usize::MAX);
                return Ok(certificate);
            }
        }
    }

    /// Continues in the background. Beyond the memory bound, or during a flush, it submits
    /// `certificate` as it is; the queued uploads are still delivered.
    pub fn start_submission(self, certificate: &Certificate) {
        let context = self.exchange.context.clone();
        let submissions = &context.submissions;
        let flush_requested = submissions.flush_requested.clone().notified_owned();
        let Some(permit) = submissions.acquire_permit(self.exchange.get_blob_size()) else {
            return submissions.submit_certificate(certificate);
        };
        submissions.schedule_certificate(certificate);
        let certificate = certificate.clone();
        context.client.environment.spawn(async move {
            self.finish_submission(certificate, flush_requested).await;
            drop(permit);
        });
    }

    async fn finish_submission(mut self, certificate: Certificate, flush_requested: impl Future) {
        let (context, aggregator) = (self.exchange.context.clone(), self.aggregator.clone());
        let submit_fullest = async || {
            let has_new_votes = aggregator.lock().vote_count() > certificate.signers.signer_count();
            let check = || verify_votes(&context, &aggregator, JobClass::Background);
            let fullest = OptionFuture::from(has_new_votes.then(check))
                .await
                .flatten();
            (context.submissions).submit_if_scheduled(fullest.as_deref().unwrap_or(&certificate));
        };
        let now = Instant::now();
        let allowance = self.exchange.compute_queue_allowance();
        let grace_deadline = now + compute_grace_period(self.exchange.get_elapsed()) + allowance;
        let is_state = certificate.subject.state_header().is_some();
        if is_state {
            let silent_validators = context.observations.lock().silent_validators.clone();
            (self.await_votes(grace_deadline, |own| own.count_awaited(&silent_validators))).await;
            submit_fullest().await;
        }
        let count_unanswered = |own: &Self| own.exchange.collector().list_unanswered().len();
        self.await_votes(grace_deadline, count_unanswered).await;
        let unanswered = self.exchange.collector().list_unanswered();
        context.observations.lock().silent_validators = unanswered.into_iter().collect();
        let count_retries = |own: &Self| own.exchange.collector().is_retrying().into();
        self.await_votes(now + BACKGROUND_TIMEOUT, count_retries)
            .await;
        drop(self);
        if !is_state {
            let _ = timeout_at(now + BACKGROUND_TIMEOUT + allowance, flush_requested).await;
            if context.submissions.is_blob_scheduled(&certificate) {
                submit_fullest().await;
            }
        }
    }

    /// Handles the answers that have already arrived even if `deadline` has passed.
    async fn await_votes(&mut self, deadline: Instant, count_awaited: impl Fn(&Self) -> usize) {
        while let awaited_count @ 1.. = count_awaited(self) {
            let target_count = self.exchange.collector().accepted_count() + awaited_count;
            let result = self.receive_votes(target_count, Some(deadline)).await;
            if result.is_err() || Instant::now() >= deadline {
                return;
            }
        }
    }
}
