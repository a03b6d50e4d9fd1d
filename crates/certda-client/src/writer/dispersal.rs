//! Sends one proposal to every validator, and collects a quorum of votes.
//!
//! All votes of a certificate share one timestamp. A round is the attempt with one timestamp; the
//! next round keeps the subject and starts from no votes. No refusal ends the call unless more than
//! `f` validators give it, so nothing in a refusal has to be verified here.

use super::WriteError;
use super::clock_offset::{ClockOffset, sample_clock_offset};
use super::context::Context;
use super::submission::{compute_grace_period, start_submission};
use super::vote_request::{
    Attachments, FIRST_BACKOFF, FIRST_RESPONSE_TIMEOUT, MAX_BACKOFF, VoteRequest, VoteRequests,
};
use certda_core::{
    BlobProposal, Certificate, Denial, Denials, EncodedBlob, Proposal, ProposalBody, Refusal,
    Request, Response, StateProposal, Statement, Subject, Timestamp, ValidatorIndex, Verified,
    VoteAggregator, check_vote_window, to_milliseconds,
};
use certda_net::{CallError, JobClass};
use futures::future::{BoxFuture, Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Queuing a larger fragment takes long enough that other tasks run between two validators.
const MAX_UNINTERRUPTED_FRAGMENT_BYTES: usize = 64 << 10;
/// The `reason_code` of a header that validators refuse because of another one at its sequence.
pub(super) const CONTENDED_REASON_CODE: &str = "locked";

/// Whether the first request to each validator carries its fragment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Upload {
    Eager,
    OnRequest,
}

pub(super) type Answer = (ValidatorIndex, u32, Result<Response, CallError>);

/// What the app can ask the validators to vote for.
pub(super) trait VoteSubject: Statement + Send + Sync + 'static {
    /// The request for a vote at `timestamp`, without a fragment.
    fn create_request(
        self,
        context: &Context,
        timestamp: Timestamp,
        denials: Option<&Denials>,
    ) -> Request;
}

impl VoteSubject for Subject {
    fn create_request(
        self,
        context: &Context,
        timestamp: Timestamp,
        denials: Option<&Denials>,
    ) -> Request {
        let (key, network_id) = (&context.key, context.client.network.id());
        let body = match self {
            Self::State(header) => ProposalBody::State(StateProposal::sign(
                key,
                network_id,
                header,
                timestamp,
                denials.cloned(),
            )),
            _ => ProposalBody::Blob(BlobProposal::sign(
                key,
                network_id,
                self.blob_id(),
                timestamp,
            )),
        };
        let fragment = None;
        Request::Propose(Proposal { body, fragment })
    }
}

impl VoteSubject for Denial {
    fn create_request(self, _: &Context, timestamp: Timestamp, _: Option<&Denials>) -> Request {
        let denial = self;
        Request::Deny { denial, timestamp }
    }
}

pub(super) struct Dispersal<S = Subject> {
    pub context: Arc<Context>,
    pub subject: S,
    /// `None` for a denial.
    pub blob: Option<EncodedBlob>,
    /// Set for a replacement.
    pub denials: Option<Denials>,
    pub requests: VoteRequests,
    pub round: Round<S>,
    /// If `false`, validators get `StoreBlob`, and their answers count without signatures.
    pub needs_certificate: bool,
    /// They get `Propose` instead. This copy shows which request a refusal answers.
    validators_without_store_blob: BTreeSet<ValidatorIndex>,
    /// Honest validators' times arrive during this wait, even if faulty ones answer first.
    clock_report_timeout: Duration,
    /// How long a round lasts after a refusal that only a later round can overcome or confirm.
    outdated_round_timeout: Duration,
}

pub(super) struct Round<S> {
    /// Shared with the job that verifies the votes.
    pub aggregator: Arc<Mutex<VoteAggregator<S>>>,
    /// Their votes are not awaited once the others are a quorum.
    pub suspects: BTreeSet<ValidatorIndex>,
    request: Request,
    pub started_at: Instant,
    ends_at: Instant,
    /// When to stop waiting for a quorum without suspects.
    suspect_check_at: Option<Instant>,
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
    /// From the local clock to the round's timestamp.
    clock_offset: ClockOffset,
    clock_reports: BTreeMap<ValidatorIndex, ClockOffset>,
    /// In the order of their votes.
    voters: Vec<ValidatorIndex>,
}

impl<S: VoteSubject> Round<S> {
    fn new(context: &Context, subject: S, denials: Option<&Denials>) -> Self {
        let (network, timestamp) = (&context.client.network, context.select_timestamp());
        let suspects = context.observations.lock().suspects.clone();
        let after_denials = denials.map(|denials| denials.timestamp + Duration::from_millis(1));
        let timestamp = timestamp.max(after_denials.unwrap_or_default());
        let mut aggregator = VoteAggregator::new(network.clone(), subject, timestamp);
        aggregator.mark_suspects(suspects.iter().copied());
        Self {
            aggregator: Arc::new(Mutex::new(aggregator)),
            suspects,
            request: subject.create_request(context, timestamp, denials),
            started_at: Instant::now(),
            ends_at: context.compute_vote_deadline(),
            suspect_check_at: None,
            answers: FuturesUnordered::new(),
            clock_offset: ClockOffset::from_times(context.client.environment.now(), timestamp),
            clock_reports: BTreeMap::new(),
            voters: Vec::new(),
        }
    }
}

/// Returns at the quorum, and leaves the remaining uploads and the submission to a task.
pub(super) async fn certify_blob(
    context: &Arc<Context>,
    blob: EncodedBlob,
    upload: Upload,
    deadline: Instant,
) -> Result<Verified<Certificate>, WriteError> {
    let (app_id, blob_id) = (context.app_id, blob.blob_id());
    let subject = Subject::Blob { app_id, blob_id };
    let mut dispersal = Dispersal::new(context, subject, Some(blob), upload, None);
    let certificate = dispersal.collect_quorum(Some(deadline)).await?;
    start_submission(dispersal, &certificate);
    Ok(certificate)
}

impl<S: VoteSubject> Dispersal<S> {
    /// Signs a state header, so the header must be in the write-ahead log by now.
    pub fn new(
        context: &Arc<Context>,
        subject: S,
        blob: Option<EncodedBlob>,
        upload: Upload,
        denials: Option<Denials>,
    ) -> Self {
        let round = Round::new(context, subject, denials.as_ref());
        let submitted = context.submissions.find_predecessor(&round.request);
        let now = Instant::now();
        context.submissions.record_proposal(&round.request, now);
        let create_request = |validator| {
            let attachments = Attachments {
                fragment: upload == Upload::Eager,
                predecessor: (submitted.as_ref())
                    .is_some_and(|sent| !sent.signers.contains(validator)),
            };
            VoteRequest::new(attachments, now)
        };
        let validators = context.thresholds().validator_indexes();
        Self {
            requests: VoteRequests::new(
                context.thresholds(),
                validators.map(create_request).collect(),
            ),
            round,
            needs_certificate: true,
            validators_without_store_blob: (context
                .observations
                .lock()
                .validators_without_store_blob)
                .clone(),
            subject,
            denials,
            context: context.clone(),
            blob,
            outdated_round_timeout: FIRST_RESPONSE_TIMEOUT,
            clock_report_timeout: FIRST_BACKOFF,
        }
    }

    /// Without a `deadline`, it continues until it is dropped.
    pub async fn collect_quorum(
        &mut self,
        deadline: Option<Instant>,
    ) -> Result<Verified<Certificate<S>>, WriteError> {
        let certificate = self.collect_answers(deadline).await?;
        certificate.ok_or_else(|| self.requests.create_error(None))
    }

    /// Like [`Self::collect_quorum`], but returns a certificate only if `needs_certificate` is set.
    pub async fn collect_answers(
        &mut self,
        deadline: Option<Instant>,
    ) -> Result<Option<Verified<Certificate<S>>>, WriteError> {
        let deadline = deadline.unwrap_or_else(|| tokio::time::sleep(Duration::MAX).deadline());
        let (mut clock_sample, mut has_clock_sample) = (Fuse::terminated(), false);
        loop {
            // At most one sample is applied, so that faulty validators cannot keep ending rounds.
            if !self.round.clock_reports.is_empty()
                && !has_clock_sample
                && clock_sample.is_terminated()
            {
                clock_sample = sample_clock_offset(self.context.clone()).boxed().fuse();
            }
            let check_at = self.round.suspect_check_at.unwrap_or(deadline);
            tokio::select! {
                biased;
                Ok(offset) = &mut clock_sample => {
                    has_clock_sample = true;
                    self.apply_clock_sample(offset);
                }
                () = self.exchange_messages(deadline.min(check_at).min(self.round.ends_at)) => {}
            }
            let quorum_latency = self.round.started_at.elapsed();
            let certificate = self.check_quorum(deadline).await;
            if certificate.is_some() || (!self.needs_certificate && self.requests.has_quorum()) {
                tracing::debug!(
                    app_id = %self.context.app_id,
                    latency_ms = to_milliseconds(quorum_latency),
                    last_signer = (self.round.voters.iter())
                        .rfind(|voter| certificate.iter().all(|own| own.signers.contains(**voter)))
                        .map(|voter| voter.0),
                    "reached a quorum"
                );
                self.context.observations.lock().quorum_latency = quorum_latency;
                self.requests
                    .lock()
                    .iter_mut()
                    .for_each(VoteRequest::handle_quorum);
                return Ok(certificate);
            }
            let (now, reason_code) = (Instant::now(), self.requests.find_permanent_refusal());
            if reason_code.is_some() || now >= deadline {
                return Err(self.requests.create_error(reason_code));
            }
            if now >= self.round.ends_at {
                self.start_next_round(deadline);
            }
        }
    }

    pub fn list_unanswered(&self) -> impl Iterator<Item = ValidatorIndex> {
        let validators = self.context.thresholds().validator_indexes();
        validators.filter(|validator| !self.requests.lock()[validator.to_usize()].has_answered())
    }

    /// Sends the requests that are due, then handles the next answers. Returns by `deadline`.
    pub async fn exchange_messages(&mut self, deadline: Instant) {
        self.send_due_requests().await;
        let wake_at = (self.requests.lock().iter().filter_map(VoteRequest::due_at))
            .fold(deadline, Instant::min);
        if self.round.answers.is_empty() {
            return sleep_until(wake_at).await;
        }
        let mut next = timeout_at(wake_at, self.round.answers.next()).await.ok();
        while let Some(Some(answer)) = next {
            self.handle_answer(answer);
            next = self.round.answers.next().now_or_never();
        }
    }

    pub async fn send_due_requests(&mut self) {
        let now = Instant::now();
        let validators = self.context.thresholds().validator_indexes();
        let mut validators: Vec<_> = (validators.zip(self.requests.lock().iter()))
            .filter(|(_, request)| request.due_at().is_some_and(|due_at| due_at <= now))
            .map(|(validator, _)| validator)
            .collect();
        if validators.len() > 1 {
            let observations = self.context.observations.lock();
            let quorum = self.context.thresholds().quorum();
            let silent_validators = &observations.silent_validators;
            (observations.response_times).sort_validators(&mut validators, quorum, |validator| {
                !silent_validators.contains(&validator) && !self.round.suspects.contains(&validator)
            });
        }
        for validator in validators {
            if self.send_request(validator, Instant::now()) > MAX_UNINTERRUPTED_FRAGMENT_BYTES {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the fragment bytes sent.
    fn send_request(&mut self, validator: ValidatorIndex, now: Instant) -> usize {
        let (attempt, attachments) = self.requests.lock()[validator.to_usize()].begin_attempt(now);
        if attachments.predecessor
            && let Some(predecessor) = self
                .context
                .submissions
                .find_predecessor(&self.round.request)
        {
            let request = Request::from_certificate(predecessor);
            self.context.client.transport.notify(validator, &request);
        }
        let (mut request, mut fragment_bytes) = (self.round.request.clone(), 0);
        if let (Request::Propose(proposal), Some(blob)) = (&mut request, &self.blob)
            && attachments.fragment
        {
            fragment_bytes = proposal
                .fragment
                .insert(blob.get_fragment(validator))
                .data
                .len();
        }
        let request = match request {
            Request::Propose(proposal) if self.uses_store_blob(validator) => {
                Request::StoreBlob(proposal)
            }
            request => request,
        };
        let response = self.context.client.transport.call(validator, &request);
        let answer = response.map(move |result| (validator, attempt, result));
        self.round.answers.push(answer.boxed());
        fragment_bytes
    }

    fn uses_store_blob(&self, validator: ValidatorIndex) -> bool {
        !self.needs_certificate && !self.validators_without_store_blob.contains(&validator)
    }

    fn handle_answer(&mut self, (validator, attempt, result): Answer) {
        let mut requests = self.requests.lock();
        let (request, now) = (&mut requests[validator.to_usize()], Instant::now());
        let error = match result {
            // A wrong response counts too, since a liar could as well sign and discard the fragment.
            Ok(_) if !self.needs_certificate => {
                self.round.voters.push(validator);
                let response_times = &mut self.context.observations.lock().response_times;
                response_times.record_vote(validator, now - request.sent_at());
                return request.handle_vote();
            }
            Err(CallError::Refused(Refusal::MalformedRequest { .. }))
                if self.uses_store_blob(validator) =>
            {
                self.validators_without_store_blob.insert(validator);
                let mut observations = self.context.observations.lock();
                observations.validators_without_store_blob.insert(validator);
                return request.handle_unknown_request(now);
            }
            Ok(Response::Vote(vote)) => {
                let mut aggregator = self.round.aggregator.lock();
                aggregator.add_vote(validator, &vote);
                if aggregator.invalid_voters().contains(&validator) {
                    return request.handle_invalid_vote();
                }
                drop(aggregator);
                self.round.voters.push(validator);
                let response_times = &mut self.context.observations.lock().response_times;
                response_times.record_vote(validator, now - request.sent_at());
                return request.handle_vote();
            }
            Ok(_) => CallError::InvalidResponse {
                cause: "the response is not Vote".to_owned(),
            },
            Err(error) => error,
        };
        // The quorum may need this one validator. A later timestamp passes its fence, and asking
        // the voters again shows whether they have its head by now.
        if let CallError::Refused(Refusal::Fenced { .. } | Refusal::SequenceCertified { .. }) =
            error
        {
            self.round.ends_at = self.round.ends_at.min(now + self.outdated_round_timeout);
        }
        let validator_time = match error {
            CallError::Refused(Refusal::OutsideVoteWindow { validator_time }) => {
                Some(validator_time)
            }
            CallError::Refused(Refusal::Fenced { fence }) => {
                Some((fence + Duration::from_millis(1)).max(self.context.get_corrected_time()))
            }
            _ => None,
        };
        if let Some(validator_time) = validator_time {
            let local_time = self.context.client.environment.now();
            let offset = ClockOffset::from_times(local_time, validator_time);
            self.round.clock_reports.insert(validator, offset);
            if self.round.clock_reports.len() > self.context.thresholds().max_faulty() {
                self.round.ends_at = self.round.ends_at.min(now + self.clock_report_timeout);
            }
        }
        request.handle_error(attempt, error, now);
        if request.has_failed() {
            (self.context.observations.lock().response_times).record_failure(validator);
        }
    }

    /// Verifies the votes once they may be a quorum. Suspects' votes take a bisection, so they are
    /// used only when the other validators have had a grace period to complete the quorum.
    async fn check_quorum(&mut self, deadline: Instant) -> Option<Verified<Certificate<S>>> {
        let quorum = self.context.thresholds().quorum();
        let (vote_count, trusted_vote_count) = {
            let aggregator = self.round.aggregator.lock();
            (aggregator.vote_count(), aggregator.trusted_vote_count())
        };
        if vote_count < quorum {
            return None;
        }
        if trusted_vote_count < quorum {
            let latency = self.round.started_at.elapsed();
            let grace_period = compute_grace_period(latency);
            // Another suspect's answer would not add to the trusted votes.
            let is_waiting =
                (self.list_unanswered()).any(|validator| !self.round.suspects.contains(&validator));
            let (now, round) = (Instant::now(), &mut self.round);
            let check_at = *round.suspect_check_at.get_or_insert(now + grace_period);
            if is_waiting && now < check_at.min(round.ends_at).min(deadline) {
                return None;
            }
        }
        self.round.suspect_check_at = None;
        let aggregator = &self.round.aggregator;
        let certificate = verify_votes(&self.context, aggregator, JobClass::Compute).await;
        for validator in aggregator.lock().invalid_voters() {
            self.requests.lock()[validator.to_usize()].handle_invalid_vote();
        }
        certificate
    }

    /// Ends the round if a validator that refused its timestamp accepts one with `offset`.
    fn apply_clock_sample(&mut self, offset: ClockOffset) {
        let client = &self.context.client;
        let (parameters, now) = (client.network.parameters(), client.environment.now());
        let is_accepted = |own: ClockOffset, report: &ClockOffset| {
            check_vote_window(parameters, own.correct_time(now), report.correct_time(now)).is_ok()
        };
        // A report omits the request's delay, so a refused offset may appear to be accepted.
        let is_distant =
            offset.compute_distance(self.round.clock_offset) > parameters.clock_allowance;
        let mut reports = self.round.clock_reports.values();
        if reports.any(|report| {
            is_accepted(offset, report)
                && (is_distant || !is_accepted(self.round.clock_offset, report))
        }) {
            self.context.observations.lock().clock_offset = offset;
            self.round.ends_at = Instant::now();
        }
    }

    fn start_next_round(&mut self, deadline: Instant) {
        let now = Instant::now();
        // A round that cannot finish would only replace the vote count in the error.
        if now + FIRST_BACKOFF >= deadline {
            self.round.ends_at = deadline;
            return;
        }
        let reports = self.round.clock_reports.values().copied().collect();
        let max_faulty = self.context.thresholds().max_faulty();
        (self.context.observations.lock().clock_offset).apply_reports(reports, max_faulty);
        self.clock_report_timeout = MAX_BACKOFF.min(2 * self.clock_report_timeout);
        let vote_window = self.context.client.network.parameters().vote_window;
        self.outdated_round_timeout = vote_window.min(2 * self.outdated_round_timeout);
        self.round = Round::new(&self.context, self.subject, self.denials.as_ref());
        for request in self.requests.lock().iter_mut() {
            request.handle_new_timestamp(now);
        }
    }
}

/// Checks the new votes off the async threads, and updates the suspects.
pub(super) async fn verify_votes<S: VoteSubject>(
    context: &Context,
    aggregator: &Arc<Mutex<VoteAggregator<S>>>,
    class: JobClass,
) -> Option<Verified<Certificate<S>>> {
    let job_aggregator = aggregator.clone();
    let build_certificate = move || job_aggregator.lock().build_certificate();
    let environment = &context.client.environment;
    let certificate = environment.run_job(class, build_certificate).await;
    let suspects = &mut context.observations.lock().suspects;
    suspects.extend(aggregator.lock().invalid_voters());
    if let Some(certificate) = &certificate {
        suspects.retain(|validator| !certificate.signers.contains(*validator));
    }
    certificate
}
