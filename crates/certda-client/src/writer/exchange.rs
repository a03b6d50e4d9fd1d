//! Sends one request to every validator until enough of them accept it. Every request of a writer
//! passes through here.
//!
//! Answers count together only within one *attempt*, which has one timestamp and one epoch (H9), and
//! lasts three quarters of a vote window: a validator that loses its disk forgets what it has answered
//! (S4). No refusal ends the exchange unless it is verified, or more than `f` validators give it.

use super::clock_offset::{ClockOffset, sample_clock_offset};
use super::collector::{FIRST_BACKOFF, FIRST_RESPONSE_TIMEOUT, MAX_BACKOFF, QuorumCollector};
use super::context::Context;
use super::error::{Interruption, WriteError};
use super::observations::compute_grace_period;
use super::pacing::IDLE_QUEUE_TIME;
use super::retrieval::read_blob;
use certda_core::{
    Certificate, EncodedBlob, Network, Refusal, Request, Response, StateHeader, Timestamp,
    ValidatorIndex, Verified, WriterRound,
};
use certda_net::{CallError, JobClass, Replies, Reply, SharedRequest};
use futures::future::{BoxFuture, Fuse, FusedFuture, FutureExt, OptionFuture};
use parking_lot::{Mutex, MutexGuard};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Queuing a larger fragment takes long enough that other tasks run between two validators.
const MAX_UNINTERRUPTED_FRAGMENT_BYTES: usize = 64 << 10;

/// Until then, acceptances wake the task only once they are enough, and at each interval. Later each
/// one does. So the error of a call that times out counts them.
const BATCHING_PERIOD: Duration = Duration::from_secs(2);
const BATCHING_INTERVAL: Duration = Duration::from_millis(100);

/// A report has two passes through a validator's run queue, and the commit between them takes two more.
const QUEUE_TIME_FACTOR: u32 = 2;
/// A certificate must reach the validators before they start to complete it.
const MAX_QUEUE_ALLOWANCE: Duration = Duration::from_millis(1500);

type CreateRequest = Box<dyn Fn(&Context, Timestamp) -> Request + Send>;
type Pending<T> = Fuse<BoxFuture<'static, T>>;

/// Where the fragments come from.
#[derive(Clone)]
pub(super) enum Fragments {
    /// The request has none.
    None,
    /// With every validator's first request.
    Upload(EncodedBlob),
    /// For the validators that ask.
    OnRequest(EncodedBlob),
    /// Likewise, but the blob is fetched only if the others are no quorum, and is not kept.
    OfHeader(StateHeader),
    OfCertificate(Box<Verified<Certificate>>),
}

struct Attempt {
    index: u32,
    network: Arc<Network>,
    timestamp: Timestamp,
    request: SharedRequest,
    replies: Replies,
    started_at: Instant,
    /// Later answers do not count.
    expires_at: Instant,
    /// When the next attempt starts. `None` once a quorum has accepted.
    ends_at: Option<Instant>,
    clock_offset: ClockOffset,
    clock_reports: BTreeMap<ValidatorIndex, ClockOffset>,
}

pub(super) struct Exchange {
    pub context: Arc<Context>,
    create_request: CreateRequest,
    attempt: Attempt,
    collector: Arc<Mutex<QuorumCollector>>,
    fragments: Fragments,
    fetched_blob: Option<EncodedBlob>,
    /// Of the header or the mark. Other requests have none.
    sequence: Option<u64>,
    round: Option<WriterRound>,
    blob_fetch: Pending<Result<EncodedBlob, WriteError>>,
    head_claims: BTreeMap<ValidatorIndex, Certificate>,
    head_check: Pending<Option<Verified<Certificate>>>,
    /// Armed by a refusal that names another epoch.
    epoch_end: Pending<()>,
    /// Taken once, so that faulty validators cannot keep ending attempts.
    clock_sample: Option<Pending<Option<ClockOffset>>>,
    /// Honest validators' times arrive during this wait, even if faulty ones answer first.
    clock_report_timeout: Duration,
    /// How long an attempt lasts after a refusal that only a later one can overcome.
    outdated_timeout: Duration,
    /// The last that each validator has reported, by its index.
    queue_times: Vec<Duration>,
}

impl Attempt {
    fn new(context: &Context, create_request: &CreateRequest, index: u32) -> Self {
        let network = context.client.network.get_latest();
        let vote_window = network.parameters().vote_window;
        // `sleep` caps a duration that would overflow.
        let expires_at = sleep(FIRST_BACKOFF.max(vote_window / 4 * 3)).deadline();
        let clock_offset = *context.clock_offset.lock();
        let timestamp = clock_offset.correct_time(context.client.environment.now());
        Self {
            index,
            network,
            timestamp,
            request: SharedRequest::new(create_request(context, timestamp)),
            replies: Replies::default(),
            started_at: Instant::now(),
            expires_at,
            ends_at: Some(expires_at),
            clock_offset,
            clock_reports: BTreeMap::new(),
        }
    }

    fn shorten_to(&mut self, ends_at: Instant) {
        self.ends_at = self.ends_at.map(|own| own.min(ends_at));
    }
}

impl Exchange {
    /// Sends nothing until it is polled. `create_request` gets the timestamp of each attempt.
    pub fn new(
        context: &Arc<Context>,
        fragments: Fragments,
        create_request: impl Fn(&Context, Timestamp) -> Request + Send + 'static,
    ) -> Self {
        let create_request: CreateRequest = Box::new(create_request);
        let is_upload = matches!(fragments, Fragments::Upload(_));
        let has_blob = is_upload || matches!(fragments, Fragments::OnRequest(_));
        let latency = context
            .client
            .congestion_window
            .get_latency()
            .compute_upper_bound();
        let mut collector =
            QuorumCollector::new(context.thresholds(), has_blob, latency, Instant::now());
        collector.attach(|_, attachments| attachments.fragment = is_upload);
        Self {
            attempt: Attempt::new(context, &create_request, 0),
            context: context.clone(),
            create_request,
            collector: Arc::new(Mutex::new(collector)),
            fragments,
            fetched_blob: None,
            sequence: None,
            round: None,
            blob_fetch: Fuse::terminated(),
            head_claims: BTreeMap::new(),
            head_check: Fuse::terminated(),
            epoch_end: Fuse::terminated(),
            clock_sample: None,
            clock_report_timeout: FIRST_BACKOFF,
            outdated_timeout: FIRST_RESPONSE_TIMEOUT,
            queue_times: vec![Duration::ZERO; context.thresholds().validator_count()],
        }
    }

    /// For a request that has neither a fragment nor a timestamp.
    pub fn from_request(context: &Arc<Context>, request: Request) -> Self {
        Self::new(context, Fragments::None, move |_, _| request.clone())
    }

    /// For a request of the chain. A round above `round` ends it, and one for a header also ends with
    /// a head at `sequence` or above.
    pub fn in_chain(mut self, sequence: u64, round: Option<WriterRound>) -> Self {
        self.context.register_request(sequence, &self.collector);
        (self.sequence, self.round) = (Some(sequence), round);
        self
    }

    /// For a request that goes on although no call waits for it, so that no call's error describes it.
    pub fn unregister_request(&self) {
        self.context.unregister_request(&self.collector);
    }

    pub fn collector(&self) -> MutexGuard<'_, QuorumCollector> {
        self.collector.lock()
    }

    pub fn attempt_index(&self) -> u32 {
        self.attempt.index
    }

    /// The network whose latest epoch the attempt's answers belong to.
    pub fn network(&self) -> &Arc<Network> {
        &self.attempt.network
    }

    pub fn timestamp(&self) -> Timestamp {
        self.attempt.timestamp
    }

    /// Of the attempt.
    pub fn get_start_time(&self) -> Instant {
        self.attempt.started_at
    }

    /// Since the start of the attempt.
    pub fn get_elapsed(&self) -> Duration {
        self.attempt.started_at.elapsed()
    }

    /// How long the attempt has queued in the validators, by the highest report that more than `f` have
    /// reached. At a quorum, one correct validator has reported at least that, and one at most that.
    pub fn get_queue_time(&self) -> Duration {
        let index = self.context.thresholds().max_faulty();
        let mut queue_times = self.queue_times.clone();
        let reported = *(queue_times.select_nth_unstable_by_key(index, |time| Reverse(*time))).1;
        self.get_elapsed().min(QUEUE_TIME_FACTOR * reported)
    }

    /// To the most distant validator that has answered. Nearer ones may be silent.
    pub fn find_min_round_trip_time(&self) -> Option<Duration> {
        let unanswered = self.collector().list_unanswered();
        (self.context.thresholds().validator_indexes())
            .filter(|validator| unanswered.binary_search(validator).is_err())
            .filter_map(|validator| {
                (self.context.client.transport).get_min_round_trip_time(validator)
            })
            .max()
    }

    /// At the quorum, how much longer than usual the other answers are awaited. Queues differ, and
    /// without those answers each validator has more to do: a confirmation, or a pairing of its own.
    pub fn compute_queue_allowance(&self) -> Duration {
        let (context, latency) = (&self.context, self.get_elapsed());
        if latency <= IDLE_QUEUE_TIME {
            return Duration::ZERO;
        }
        // It takes a system call for each validator.
        let round_trip_time = context
            .round_trip_time
            .get_or_init(|| self.find_min_round_trip_time());
        let queueing = match round_trip_time {
            Some(time) => latency.saturating_sub(*time / 8 * 9),
            None => self.get_queue_time(),
        };
        let max_allowance = MAX_QUEUE_ALLOWANCE.min(context.client.timeout / 8);
        max_allowance.min(2 * queueing) * u32::from(queueing > IDLE_QUEUE_TIME)
    }

    fn get_blob(&self) -> Option<&EncodedBlob> {
        match &self.fragments {
            Fragments::Upload(blob) | Fragments::OnRequest(blob) => Some(blob),
            _ => self.fetched_blob.as_ref(),
        }
    }

    pub fn get_blob_size(&self) -> u64 {
        self.get_blob().map_or(0, |blob| blob.header().size)
    }

    /// For an exchange whose remaining answers are optional. It starts no further attempt or fetch.
    pub fn limit_retries(&mut self) {
        (self.attempt.ends_at, self.blob_fetch) = (None, Fuse::terminated());
        self.collector().limit_retries();
    }

    /// For answers that only a later attempt can complete.
    pub fn repeat_soon(&mut self) {
        (self.attempt).shorten_to(Instant::now() + self.outdated_timeout);
    }

    /// No call gains from the acceptances that it waits for before `slack_count` more have come.
    pub fn set_slack(&self, slack_count: usize) {
        self.attempt.replies.set_slack(slack_count);
    }

    /// Returns once `count` validators have accepted in one attempt. Cancel safe.
    pub async fn collect_acceptances(&mut self, count: usize) -> Result<(), Interruption> {
        while self.collector().accepted_count() < count {
            self.receive_responses(count, None).await?;
        }
        Ok(())
    }

    /// Sends what is due, and waits for one event or `deadline`. Acceptances may not end the wait until
    /// there are `target_count`. Returns the new ones, which are of the current attempt. Cancel safe.
    pub async fn receive_responses(
        &mut self,
        target_count: usize,
        deadline: Option<Instant>,
    ) -> Result<Vec<(ValidatorIndex, Response)>, Interruption> {
        self.follow_epoch();
        if self
            .attempt
            .ends_at
            .is_some_and(|time| time <= Instant::now())
        {
            self.start_next_attempt();
        }
        // After the attempt has taken its timestamp, which validators refuse after a further pause.
        if self.sequence.is_some()
            && self.attempt.ends_at.is_some()
            && self.context.is_chain_outdated()
        {
            return Err(Interruption::Outdated);
        }
        self.send_due_requests().await;
        let (due_at, wake_count) = {
            let collector = self.collector();
            let wake_count = target_count.saturating_sub(collector.accepted_count());
            (collector.find_next_due_time(), wake_count)
        };
        let batch_end = self.attempt.started_at + BATCHING_PERIOD;
        let wake_at = [due_at, self.attempt.ends_at, deadline]
            .into_iter()
            .flatten()
            .min();
        let replies = &mut self.attempt.replies;
        tokio::select! {
            biased;
            replies = wait_for_replies(replies, wake_count, batch_end) => {
                if !self.follow_epoch() {
                    return self.handle_replies(replies);
                }
            }
            () = &mut self.epoch_end => drop(self.follow_epoch()),
            blob = &mut self.blob_fetch => {
                self.fetched_blob = Some(blob.map_err(Interruption::BlobUnavailable)?);
                self.collector().set_has_blob(true, Instant::now());
            }
            head = &mut self.head_check => {
                head.map_or(Ok(()), |head| Err(Interruption::Superseded(Box::new(head))))?;
                self.start_head_check();
            }
            Some(Some(offset)) = OptionFuture::from(self.clock_sample.as_mut()) => {
                self.apply_clock_sample(offset);
            }
            Some(()) = OptionFuture::from(wake_at.map(sleep_until)) => {}
        }
        Ok(Vec::new())
    }

    /// Returns whether the attempt's epoch has ended. The next attempt then starts, unless the remaining
    /// answers are optional: a completed quorum stands, and nothing adds to it.
    fn follow_epoch(&mut self) -> bool {
        let (epoch, latest_epoch) = (self.network().epoch(), self.context.client.network.epoch());
        if epoch == latest_epoch {
            return false;
        }
        if self.attempt.ends_at.is_some() {
            self.start_next_attempt();
        } else {
            let cause = format!("epoch {epoch} has ended");
            (self.collector()).end_requests(&CallError::Unreachable { cause });
        }
        true
    }

    async fn send_due_requests(&mut self) {
        let mut validators = self.collector().list_due(Instant::now());
        if matches!(self.fragments, Fragments::Upload(_)) && validators.len() > 1 {
            let observations = self.context.observations.lock();
            let quorum = self.context.thresholds().quorum();
            (observations.response_times).sort_validators(&mut validators, quorum, |validator| {
                !observations.silent_validators.contains(&validator)
                    && !observations.suspects.contains(&validator)
            });
        }
        for validator in validators {
            if self.send_request(validator) > MAX_UNINTERRUPTED_FRAGMENT_BYTES {
                tokio::task::yield_now().await;
            }
        }
        if self.fetched_blob.take().is_some() {
            self.collector().set_has_blob(false, Instant::now());
        }
    }

    /// Returns the fragment bytes sent.
    fn send_request(&mut self, validator: ValidatorIndex) -> usize {
        let (tag, attachments) = self.collector().begin_send(validator, Instant::now());
        let transport = &self.context.client.transport;
        if let Some(sequence) = self.sequence.filter(|_| attachments.predecessor)
            && let Some(ancestor) = self.context.submissions.find_ancestor(sequence)
        {
            transport.notify(validator, &Request::from_certificate(ancestor));
        }
        let blob = self.get_blob().filter(|_| attachments.fragment);
        let fragment = blob.map(|blob| blob.get_fragment(validator));
        let fragment_bytes = fragment.as_ref().map_or(0, |own| own.data.len());
        transport.send(
            tag,
            &self.attempt.request,
            fragment,
            &mut self.attempt.replies,
        );
        fragment_bytes
    }

    fn handle_replies(
        &mut self,
        replies: Vec<Reply>,
    ) -> Result<Vec<(ValidatorIndex, Response)>, Interruption> {
        let (mut responses, mut has_error) = (Vec::with_capacity(replies.len()), false);
        let (context, collector) = (self.context.clone(), self.collector.clone());
        for Reply {
            tag,
            received_at,
            queue_time,
            result,
        } in replies
        {
            self.queue_times[tag.validator.to_usize()] = queue_time;
            match result {
                Ok(_) if received_at > self.attempt.expires_at => {}
                // A wrong response counts too, since a liar could as well accept and then forget.
                Ok(response) => {
                    let response_time = collector
                        .lock()
                        .handle_acceptance(tag.validator, received_at);
                    if let Some(time) = response_time {
                        (context.observations.lock().response_times)
                            .record_response(tag.validator, time);
                        responses.push((tag.validator, response));
                    }
                }
                Err(error) => {
                    context.client.handle_call_error(tag.validator, &error);
                    if matches!(error, CallError::Refused(Refusal::WrongEpoch { .. }))
                        && self.epoch_end.is_terminated()
                    {
                        let epoch_end = context.client.wait_for_epoch_end(self.network().epoch());
                        self.epoch_end = epoch_end.boxed().fuse();
                    }
                    if let CallError::Refused(refusal) = &error {
                        self.handle_refusal(tag.validator, refusal)?;
                    }
                    if collector.lock().handle_error(tag, error, Instant::now()) {
                        (context.observations.lock().response_times).record_failure(tag.validator);
                    }
                    has_error = true;
                }
            }
        }
        if has_error && self.attempt.ends_at.is_some() {
            if self.collector().find_permanent_refusal().is_some() {
                return Err(Interruption::Failed(self.collector().create_error()));
            }
            let refusal_count =
                (self.collector()).count_refusals(|own| *own == Refusal::Overloaded);
            if refusal_count > context.thresholds().max_faulty() {
                (context.client.congestion_window).record_overload(self.attempt.started_at);
            }
            let is_app_limit = |own: &Refusal| {
                matches!(
                    own,
                    Refusal::QuotaExceeded { .. } | Refusal::TooManyUnresolved { .. }
                )
            };
            if self.collector().count_refusals(is_app_limit) > context.thresholds().max_faulty() {
                (context.client.congestion_window).release_app_writes(context.app_id);
                // The quota may have been lowered, and each retry of an upload uses the shared link.
                context.start_grant_lookup();
            }
            self.start_head_check();
            self.start_blob_fetch();
        }
        Ok(responses)
    }

    /// The quorum may need the one validator that refuses.
    fn handle_refusal(
        &mut self,
        validator: ValidatorIndex,
        refusal: &Refusal,
    ) -> Result<(), Interruption> {
        let (context, now) = (&self.context, Instant::now());
        // A liar could end any other request with an old head.
        let is_for_header = matches!(
            self.attempt.request.request(),
            Request::Prepare { .. } | Request::ConfirmIntent(_) | Request::Propose(_)
        );
        match refusal {
            Refusal::StaleRound { promised }
                if self.round.is_some_and(|round| round < **promised)
                    // No round of this key can outrank a later key's. Correct validators say so.
                    && self.round.map(|round| round.get_key_rank()) == Some(promised.get_key_rank())
                    && promised.is_signed_by(context.app_id, context.network_id()) =>
            {
                return Err(Interruption::Preempted(promised.clone()));
            }
            Refusal::SequenceCertified { head } if is_for_header => {
                let header = head.subject.state_header().zip(self.sequence);
                if header.is_some_and(|(own, sequence)| {
                    own.app_id == context.app_id && own.sequence >= sequence
                }) {
                    self.head_claims.insert(validator, Certificate::clone(head));
                }
            }
            // Validators that accepted before the key ended may be needed for `f + 1` refusals.
            Refusal::Fenced { .. } | Refusal::Revoked | Refusal::KeyReplaced { .. } => {
                self.attempt.shorten_to(now + self.outdated_timeout);
            }
            Refusal::OutsideVoteWindow { validator_time } => {
                let offset =
                    ClockOffset::from_times(context.client.environment.now(), *validator_time);
                self.attempt.clock_reports.insert(validator, offset);
                if self.attempt.clock_reports.len() > context.thresholds().max_faulty() {
                    self.attempt.shorten_to(now + self.clock_report_timeout);
                }
                self.clock_sample.get_or_insert_with(|| {
                    let offset = *context.clock_offset.lock();
                    sample_clock_offset(context.client.clone(), offset)
                        .boxed()
                        .fuse()
                });
            }
            _ => {}
        }
        Ok(())
    }

    /// Most exchanges end during the delay, so forged heads cost few pairings.
    fn start_head_check(&mut self) {
        if self.head_check.is_terminated() && !self.head_claims.is_empty() {
            let (client, claims) = (
                self.context.client.clone(),
                std::mem::take(&mut self.head_claims),
            );
            let check = async move {
                sleep(FIRST_BACKOFF).await;
                let network = client.network.get_latest();
                let verify = move || {
                    // More than `f` refusals lead to a takeover, which can confirm an old head (H5).
                    (claims
                        .into_values()
                        .filter(|head| !network.is_old_epoch(head.epoch)))
                    .find_map(|head| head.verify(&network).ok())
                };
                client.environment.run_job(JobClass::Compute, verify).await
            };
            self.head_check = check.boxed().fuse();
        }
    }

    fn start_blob_fetch(&mut self) {
        let absent_count = self.collector().list_without_fragment().len();
        if absent_count == 0 || !self.blob_fetch.is_terminated() {
            return;
        }
        let (context, fragments) = (self.context.clone(), self.fragments.clone());
        let latency = context.observations.lock().quorum_latency;
        // The others may be a quorum.
        let delay = match absent_count > context.thresholds().max_faulty() {
            true => Duration::ZERO,
            false => latency + compute_grace_period(latency),
        };
        let fetch = async move {
            sleep(delay).await;
            match fragments {
                Fragments::OfHeader(header) => tokio::select! {
                    biased;
                    blob = context.offers.wait_for_blob(&header) => Ok(blob),
                    blob = read_blob(&context, header.blob_id, None) => blob,
                },
                Fragments::OfCertificate(own) => {
                    read_blob(&context, own.subject.blob_id(), Some(&own)).await
                }
                _ => std::future::pending().await,
            }
        };
        self.blob_fetch = fetch.boxed().fuse();
    }

    /// Ends the attempt if a validator that refused its timestamp accepts one with `sample`.
    fn apply_clock_sample(&mut self, sample: ClockOffset) {
        let (client, attempt) = (&self.context.client, &mut self.attempt);
        let (reports, now) = (
            attempt.clock_reports.values().copied(),
            client.environment.now(),
        );
        if (attempt.clock_offset).is_improved_by(sample, reports, client.network.parameters(), now)
        {
            *self.context.clock_offset.lock() = sample;
            attempt.shorten_to(Instant::now());
        }
    }

    fn start_next_attempt(&mut self) {
        let (context, attempt) = (&self.context, &self.attempt);
        let reports = attempt.clock_reports.values().copied().collect();
        (context.clock_offset.lock()).apply_reports(reports, context.thresholds().max_faulty());
        self.clock_report_timeout = MAX_BACKOFF.min(2 * self.clock_report_timeout);
        let vote_window = context.client.network.parameters().vote_window;
        self.outdated_timeout = vote_window.min(2 * self.outdated_timeout);
        let epoch = attempt.network.epoch();
        self.attempt = Attempt::new(context, &self.create_request, attempt.index.wrapping_add(1));
        match self.network().epoch() == epoch {
            true => self.collector().restart_count(Instant::now()),
            false => self.collector().restart_in_epoch(Instant::now()),
        }
    }
}

async fn wait_for_replies(replies: &mut Replies, count: usize, batch_end: Instant) -> Vec<Reply> {
    while Instant::now() < batch_end {
        let batch = poll_fn(|waker| replies.poll_replies(waker, count));
        if let Ok(batch) = timeout(BATCHING_INTERVAL, batch).await {
            return batch;
        }
    }
    poll_fn(|waker| replies.poll_replies(waker, 0)).await
}
