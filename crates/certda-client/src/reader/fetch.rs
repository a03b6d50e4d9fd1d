//! The one fetch routine under reads, replay and repair: many blobs, one request a validator.
//!
//! Each blob is requested from `k` validators. A request that fails is replaced at once, and one
//! that is late is replaced but still awaited.

use super::Reader;
use super::arrival::{Arrival, Call, CheckedArrival, is_check_inline, verify_arrivals};
use super::blob_fetch::{BlobFetch, CheckedAnswer, FetchOutcome};
use super::fragment_check::{count_fragment_bytes, is_full_response, parse_fragments_response};
use super::hedging::{HedgeTimer, Progress};
use super::holder_order::{HolderPreference, order_systematic_first};
use super::ranking::{Failure, MAX_HEDGE_DELAY, MIN_HEDGE_DELAY};
use super::retry::Attempt;
use certda_core::{
    BlobId, Certificate, Epoch, Fragment, FragmentAnswer, List, MAX_LIST_LENGTH, Request, Response,
    ValidatorIndex, Verified, VerifiedFragment,
};
use certda_net::CallError;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long `fetch_fragments` waits for late validators that its outcome depends on.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// More than `f` late requests include one to an honest validator, so the link is slow, and asking
/// again would only add to its load.
const SLOW_LINK_TIMEOUT_FACTOR: u32 = 8;
/// How long an attempt that cannot succeed still collects fragments for the next. Those from
/// overloaded validators arrive just after the refusals of the others.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(250);
/// In a batch, fragments that are arriving at the deadline are awaited for as long as two of the largest
/// blobs take at this rate, which is 10 Mbit/s.
pub(crate) const MIN_LINK_BYTES_PER_SECOND: u64 = 1_250_000;

impl Reader {
    /// Fetches `k` verified fragments for each blob of a non-empty prefix of `blob_ids`, with few
    /// requests, in about `max_bytes` of memory beyond one blob. Asks each validator at most once
    /// for a blob, and asks those in `deprioritized` last. The basis of replay and repair.
    ///
    /// Unlike a read, it goes on past the client's timeout while fragments arrive over a slow link.
    pub async fn fetch_fragments(
        &self,
        blob_ids: &[BlobId],
        max_bytes: usize,
        deprioritized: &[ValidatorIndex],
    ) -> Vec<FetchOutcome> {
        let preference = HolderPreference {
            preferred: &[],
            deprioritized,
        };
        (self.fetch_slow_fragments(blob_ids, max_bytes, preference, 1)).await
    }

    /// [`Self::fetch_fragments`], with each of its timeouts multiplied by `timeout_factor`.
    pub async fn fetch_slow_fragments(
        &self,
        blob_ids: &[BlobId],
        max_bytes: usize,
        preference: HolderPreference<'_>,
        timeout_factor: u32,
    ) -> Vec<FetchOutcome> {
        let timeout = self.client.timeout.saturating_mul(timeout_factor);
        let attempt = Attempt::new(timeout, STRAGGLER_TIMEOUT * timeout_factor);
        let mut fetch = Fetch::new(self, blob_ids, max_bytes, preference, attempt);
        let network = self.client.network.get_latest();
        let max_blob_bytes = network.parameters().max_blob_bytes;
        fetch.deadline_extension =
            Duration::from_secs(2 * max_blob_bytes / MIN_LINK_BYTES_PER_SECOND);
        fetch.add_blobs();
        let blobs = fetch.run().await.into_iter();
        blobs.map(|blob| blob.into_outcome().0).collect()
    }

    /// One attempt at one blob. It continues from `partial` and updates it, so that overloaded or
    /// slow validators need not serve `k` fragments within one attempt.
    pub(super) async fn fetch_blob(
        &self,
        blob_id: BlobId,
        partial: &Mutex<Option<PartialFetch>>,
        attempt: Attempt,
    ) -> FetchOutcome {
        let blob_ids = [blob_id];
        let mut fetch = Fetch::new(self, &blob_ids, 0, HolderPreference::default(), attempt);
        fetch.add_blobs();
        match partial.lock().take().filter(|own| own.blob_id == blob_id) {
            Some(earlier) if earlier.epoch == fetch.epoch => {
                fetch.resume_blob(earlier.fragments, earlier.pending_responses);
            }
            Some(earlier) => fetch.resume_blob(earlier.fragments, BTreeMap::new()),
            None => fetch.resume_blob(Vec::new(), BTreeMap::new()),
        }
        let Some(mut blob) = fetch.run().await.pop() else {
            return FetchOutcome::Unavailable { fragment_count: 0 };
        };
        let old_certificates = std::mem::take(&mut blob.old_certificates);
        let (outcome, fragments) = blob.into_outcome();
        if let FetchOutcome::Unavailable { .. } = outcome {
            let is_invalid = old_certificates.len() > self.client.network.thresholds().max_faulty();
            if let Some(signal) = self.failure_signal.as_ref().filter(|_| !is_invalid) {
                signal.notify_one();
            }
            *partial.lock() = Some(PartialFetch {
                blob_id,
                epoch: fetch.epoch,
                old_certificates,
                was_response_arriving: fetch.is_response_arriving(),
                fragments,
                pending_responses: fetch.pending_responses,
            });
        }
        outcome
    }
}

type CallResult = (usize, Result<Response, CallError>);
type PendingResponse = Shared<BoxFuture<'static, Result<Response, CallError>>>;

/// What the read of one blob keeps from one attempt to the next.
pub(super) struct PartialFetch {
    blob_id: BlobId,
    /// That of the attempt's start.
    epoch: Epoch,
    /// The attempt's old certificates that the blob is an invalid encoding.
    pub old_certificates: Vec<Verified<Certificate>>,
    pub was_response_arriving: bool,
    /// Fewer than `k`.
    fragments: Vec<VerifiedFragment>,
    pending_responses: BTreeMap<ValidatorIndex, PendingResponse>,
}

struct Fetch<'a> {
    reader: &'a Reader,
    /// Once it has ended, only fragments count, which verify themselves (H4).
    epoch: Epoch,
    /// Shortened when the blobs turn out to exceed `max_bytes`.
    blob_ids: &'a [BlobId],
    max_bytes: usize,
    attempt: Attempt,
    /// Applies while a response is arriving.
    deadline_extension: Duration,
    preference: HolderPreference<'a>,
    random: fastrand::Rng,
    /// The prefix of `blob_ids` that has been requested.
    blobs: Vec<BlobFetch>,
    calls: BTreeMap<usize, Call>,
    next_call_id: usize,
    responses: FuturesUnordered<BoxFuture<'static, CallResult>>,
    /// Includes those of abandoned calls.
    pending_responses: BTreeMap<ValidatorIndex, PendingResponse>,
    started_at: Instant,
    hedge_timer: HedgeTimer,
}

impl<'a> Fetch<'a> {
    fn new(
        reader: &'a Reader,
        blob_ids: &'a [BlobId],
        max_bytes: usize,
        preference: HolderPreference<'a>,
        attempt: Attempt,
    ) -> Self {
        let ranking = &reader.fragment_ranking;
        Self {
            reader,
            epoch: reader.client.network.epoch(),
            blob_ids: &blob_ids[..blob_ids.len().min(MAX_LIST_LENGTH)],
            max_bytes,
            attempt,
            deadline_extension: Duration::ZERO,
            preference,
            random: reader.create_random_generator(),
            blobs: Vec::new(),
            calls: BTreeMap::new(),
            next_call_id: 0,
            responses: FuturesUnordered::new(),
            pending_responses: BTreeMap::new(),
            started_at: Instant::now(),
            hedge_timer: HedgeTimer::new(
                ranking.compute_hedge_delay().unwrap_or(MIN_HEDGE_DELAY),
                reader.client.network.thresholds().data_fragment_count(),
            ),
        }
    }

    /// Takes over the pending responses of the only blob as late calls.
    ///
    /// A request may have been lost, but repeating one whose response is arriving would double the
    /// load of a slow link. So it is repeated only if an empty request is answered first.
    fn resume_blob(
        &mut self,
        fragments: Vec<VerifiedFragment>,
        pending_responses: BTreeMap<ValidatorIndex, PendingResponse>,
    ) {
        let Some(blob) = self.blobs.first_mut() else {
            return;
        };
        blob.restore_fragments(&self.reader.client.network.get_latest(), fragments);
        for (&validator, response) in &pending_responses {
            self.blobs[0].restore_late_request(validator);
            let (transport, blob_id) = (self.reader.client.transport.clone(), self.blob_ids[0]);
            let repetition = async move {
                let send_request = |blob_ids| {
                    let blob_ids = List(blob_ids);
                    transport.call(validator, &Request::GetFragments { blob_ids })
                };
                let _ = send_request(Vec::new()).await;
                send_request(vec![blob_id]).await
            };
            let responses = futures::future::select(response.clone(), repetition.boxed());
            let call = Call {
                validator,
                blob_indexes: vec![0],
                sent_at: self.started_at,
                progress: self.start_progress(validator),
                is_late: true,
                is_follow_up: true,
            };
            self.add_call(call, responses.map(|first| first.factor_first().0));
        }
        self.pending_responses = pending_responses;
    }

    async fn run(&mut self) -> Vec<BlobFetch> {
        while !self.blobs.iter().all(BlobFetch::is_finished) {
            self.send_requests();
            self.hedge_timer.is_correct_validator_awaited = self.is_correct_validator_awaited();
            let arrivals = self.receive_responses().await;
            // Taken before the check, whose duration is not the fault of any validator.
            let now = Instant::now();
            if !self.resize_reservation(&arrivals) {
                self.blobs.clear();
                break;
            }
            for arrival in self.check_arrivals(arrivals).await {
                self.handle_arrival(arrival, now);
            }
            // Releases what invalid answers took.
            self.resize_reservation(&[]);
            self.drop_excess_blobs();
            self.measure_rate(now);
            self.handle_timeouts(now);
            if now >= self.compute_deadline() {
                break;
            }
            if self.blobs.iter().any(BlobFetch::is_draining) {
                self.attempt.deadline = self.attempt.deadline.min(now + DRAIN_TIMEOUT);
            }
            if now < self.attempt.deadline {
                self.add_blobs();
            }
        }
        self.record_results();
        std::mem::take(&mut self.blobs)
    }

    fn find_largest_size(&self) -> Option<usize> {
        self.blobs.iter().filter_map(|blob| blob.size).max()
    }

    /// Starts the blobs that are expected to fit in `max_bytes`. A size is known only from a
    /// fragment, so this waits for the sizes of the blobs that are already started.
    fn add_blobs(&mut self) {
        let is_sized = |blob: &BlobFetch| blob.size.is_some() || blob.is_finished();
        if self.blobs.len() == self.blob_ids.len() || !self.blobs.iter().all(is_sized) {
            return;
        }
        let used_bytes: usize = self.blobs.iter().filter_map(|blob| blob.size).sum();
        let estimate = self.find_largest_size();
        let added_count = match estimate.or(self.reader.get_blob_size_estimate()) {
            Some(size) => self.max_bytes.saturating_sub(used_bytes) / size.max(1),
            None => self.blobs.len(),
        };
        let added_count = added_count.max(usize::from(self.blobs.is_empty()));
        let mut penalties = self.reader.fragment_ranking.get_penalties();
        for validator in self.preference.deprioritized {
            if let Some(penalty) = penalties.get_mut(validator.to_usize()) {
                *penalty = u8::MAX;
            }
        }
        let network = &self.reader.client.network.get_latest();
        let shared_order = self.preference.order_candidates(network, &penalties);
        for &blob_id in self.blob_ids[self.blobs.len()..].iter().take(added_count) {
            let candidates = (shared_order.clone()).unwrap_or_else(|| {
                order_systematic_first(network, blob_id, &penalties, &mut self.random)
            });
            self.blobs
                .push(BlobFetch::new(network, blob_id, candidates));
        }
    }

    /// Ends the prefix with the blob that takes it past `max_bytes`.
    fn drop_excess_blobs(&mut self) {
        let mut used_bytes = 0;
        let last_index = self.blobs.iter().position(|blob| {
            used_bytes += blob.size.unwrap_or(0);
            used_bytes > self.max_bytes
        });
        if let Some(last_index) = last_index {
            self.blobs.truncate(last_index + 1);
            self.blob_ids = &self.blob_ids[..=last_index];
        }
    }

    fn send_requests(&mut self) {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for (blob_index, blob) in self.blobs.iter_mut().enumerate() {
            if self.hedge_timer.is_link_full() {
                blob.excuse_misses();
            }
            while let Some(validator) = blob.take_candidate() {
                requests.entry(validator).or_default().push(blob_index);
            }
        }
        let sent_at = Instant::now();
        for (validator, blob_indexes) in requests {
            self.reader.fragment_ranking.record_request(validator);
            self.send_call(Call {
                validator,
                blob_indexes,
                sent_at,
                progress: self.start_progress(validator),
                is_late: false,
                is_follow_up: false,
            });
        }
    }

    fn send_call(&mut self, call: Call) {
        let blob_ids = call.blob_indexes.iter().map(|&index| self.blob_ids[index]);
        let request = Request::GetFragments {
            blob_ids: List(blob_ids.collect()),
        };
        let response = self.reader.client.transport.call(call.validator, &request);
        let response = response.shared();
        (self.pending_responses).insert(call.validator, response.clone());
        self.add_call(call, response);
    }

    fn add_call(
        &mut self,
        call: Call,
        response: impl Future<Output = Result<Response, CallError>> + Send + 'static,
    ) {
        let call_id = self.next_call_id;
        self.next_call_id += 1;
        self.responses
            .push(response.map(move |result| (call_id, result)).boxed());
        self.calls.insert(call_id, call);
    }

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        self.reader.client.transport.count_received_bytes(validator)
    }

    fn start_progress(&self, validator: ValidatorIndex) -> Progress {
        Progress::new(self.count_received_bytes(validator), Instant::now())
    }

    fn update_progress(&mut self, call: &mut Call, now: Instant) {
        let total_bytes = self.count_received_bytes(call.validator);
        (self.hedge_timer).record_bytes(call.progress.update_bytes(total_bytes, now));
    }

    fn measure_rate(&mut self, now: Instant) {
        if now >= self.hedge_timer.get_interval_end() {
            let mut calls = std::mem::take(&mut self.calls);
            (calls.values_mut()).for_each(|call| self.update_progress(call, now));
            self.calls = calls;
            let deadline = self.attempt.deadline + self.deadline_extension;
            self.hedge_timer.finish_interval(now, deadline);
        }
    }

    fn is_correct_validator_awaited(&self) -> bool {
        let max_faulty = self.reader.client.network.thresholds().max_faulty();
        let calls = self.calls.values().filter(|call| !call.is_late);
        self.calls.len() > max_faulty
            && BTreeSet::from_iter(calls.map(|call| call.validator)).len() > max_faulty
    }

    /// Whether a response is arriving over a slow link. Only its progress keeps a request from being
    /// late after `MAX_HEDGE_DELAY`.
    fn is_response_arriving(&self) -> bool {
        let is_arriving = |call: &Call| !call.is_late && call.sent_at.elapsed() > MAX_HEDGE_DELAY;
        self.calls.values().any(is_arriving)
    }

    fn compute_deadline(&self) -> Instant {
        let is_extended =
            self.is_response_arriving() && !self.blobs.iter().any(BlobFetch::is_draining);
        self.attempt.deadline + self.deadline_extension * u32::from(is_extended)
    }

    /// When `call` becomes late or, if it is late, is abandoned.
    fn compute_timeout(&self, call: &Call) -> Instant {
        let hedge_at = (self.hedge_timer).compute_hedge_time(call.sent_at, &call.progress);
        let max_faulty = self.reader.client.network.thresholds().max_faulty();
        match call.is_late {
            false if self.hedge_timer.is_deadline_at_risk() => {
                hedge_at.min(call.sent_at + MAX_HEDGE_DELAY)
            }
            false => (self
                .hedge_timer
                .compute_replacement_time(call.sent_at, &call.progress))
            .map_or(hedge_at, |replace_at| replace_at.min(hedge_at)),
            true if self.calls.len() <= max_faulty => hedge_at + self.attempt.straggler_timeout,
            true => hedge_at + self.attempt.straggler_timeout * SLOW_LINK_TIMEOUT_FACTOR,
        }
    }

    /// Waits for a response or the next timeout, and takes every response that is ready.
    async fn receive_responses(&mut self) -> Vec<Arrival> {
        let timeouts = self.calls.values().map(|call| self.compute_timeout(call));
        let wake_at = timeouts
            .fold(self.compute_deadline(), Instant::min)
            .min(self.hedge_timer.get_interval_end());
        let mut next = timeout_at(wake_at, self.responses.next()).await.ok();
        let mut arrivals = Vec::new();
        while let Some(Some((call_id, result))) = next {
            if let Some(call) = self.calls.remove(&call_id) {
                self.pending_responses.remove(&call.validator);
                arrivals.extend(self.parse_response(call, result));
            }
            next = self.responses.next().now_or_never();
        }
        arrivals
    }

    fn parse_response(
        &mut self,
        call: Call,
        result: Result<Response, CallError>,
    ) -> Option<Arrival> {
        if let Err(error) = &result {
            self.reader.client.handle_call_error(call.validator, error);
        }
        let answers = result.map_err(|_| Failure::NotServed).and_then(|response| {
            parse_fragments_response(response, call.blob_indexes.len())
                .map_err(|_| Failure::InvalidAnswer)
        });
        match answers {
            Ok(answers) => {
                let blob_ids = call.blob_indexes.iter().map(|&index| {
                    let blob = self.blobs.get(index).filter(|blob| !blob.is_finished());
                    blob.map(|blob| blob.blob_id)
                });
                Some(Arrival {
                    fragment_bytes: count_fragment_bytes(&answers),
                    answers: blob_ids.zip(answers).collect(),
                    call,
                })
            }
            Err(failure) => {
                self.fail_call(&call, failure);
                None
            }
        }
    }

    /// Precedes the check of `arrivals`, because further responses accumulate while it is queued.
    fn resize_reservation(&self, arrivals: &[Arrival]) -> bool {
        let Some(resize) = &self.reader.resize_reservation else {
            return true;
        };
        let network = &self.reader.client.network.get_latest();
        let max_blob_bytes = network.parameters().max_blob_bytes;
        let answers = || arrivals.iter().flat_map(|arrival| &arrival.answers);
        let find_size = |(blob_id, answer): &(Option<BlobId>, FragmentAnswer)| match answer {
            FragmentAnswer::Found(Fragment { header, .. }) => {
                (Some(network.codec().compute_blob_id(header)) == *blob_id).then_some(header.size)
            }
            _ => None,
        };
        let known_size = self.find_largest_size().map(|size| size as u64);
        resize(match known_size.or_else(|| answers().find_map(find_size)) {
            Some(size) => size.min(max_blob_bytes),
            None if is_check_inline(arrivals) => 0,
            None => max_blob_bytes,
        })
    }

    async fn check_arrivals(&mut self, arrivals: Vec<Arrival>) -> Vec<CheckedArrival> {
        let client = &self.reader.client;
        let now = self.reader.estimate_validator_time();
        if is_check_inline(&arrivals) {
            return verify_arrivals(&client.network.get_latest(), now, arrivals);
        }
        self.reader
            .run_compute_job(move |network| verify_arrivals(network, now, arrivals))
            .await
    }

    fn handle_arrival(&mut self, arrival: CheckedArrival, now: Instant) {
        let mut call = arrival.call;
        let Some(answers) = arrival.answers else {
            return self.fail_call(&call, Failure::InvalidAnswer);
        };
        let is_fragment = |answer| matches!(answer, &Some(CheckedAnswer::Fragment(_)));
        if !call.is_follow_up && answers.iter().any(is_fragment) {
            let latency = now - call.sent_at;
            self.update_progress(&mut call, now);
            self.hedge_timer.record_response(latency, &call.progress);
            let ranking = &self.reader.fragment_ranking;
            ranking.record_success(call.validator, call.sent_at, latency);
        }
        let is_current = self.reader.client.network.epoch() == self.epoch;
        let is_counted = |answer: &_| is_current || matches!(answer, CheckedAnswer::Fragment(_));
        let mut answers = answers.into_iter().map(|answer| answer.filter(is_counted));
        call.blob_indexes.retain(|&index| {
            let answer = answers.next();
            let Some(blob) = self.blobs.get_mut(index) else {
                return false;
            };
            let needs_follow_up = answer.is_none() && !blob.is_finished();
            if !needs_follow_up {
                blob.handle_answer(call.validator, answer.flatten(), call.is_late);
            }
            needs_follow_up
        });
        if !call.blob_indexes.is_empty() {
            if is_full_response(arrival.fragment_bytes) {
                (call.sent_at, call.progress) = (now, self.start_progress(call.validator));
            }
            call.is_follow_up = true;
            self.send_call(call);
        }
    }

    fn fail_call(&mut self, call: &Call, failure: Failure) {
        let ranking = &self.reader.fragment_ranking;
        ranking.record_failure(call.validator, call.sent_at, failure);
        for &index in &call.blob_indexes {
            if let Some(blob) = self.blobs.get_mut(index) {
                blob.handle_answer(call.validator, None, call.is_late);
            }
        }
    }

    fn handle_timeouts(&mut self, now: Instant) {
        let calls = self.calls.iter();
        let due_calls = calls.filter(|(_, call)| self.compute_timeout(call) <= now);
        for call_id in due_calls.map(|(&call_id, _)| call_id).collect::<Vec<_>>() {
            let Some(mut call) = self.calls.remove(&call_id) else {
                continue;
            };
            self.update_progress(&mut call, now);
            if self.compute_timeout(&call) > now {
                self.calls.insert(call_id, call);
                continue;
            }
            if call.is_late {
                self.fail_call(&call, Failure::NotServed);
                continue;
            }
            let ranking = &self.reader.fragment_ranking;
            ranking.record_failure(call.validator, call.sent_at, Failure::NotServed);
            for &index in &call.blob_indexes {
                if let Some(blob) = self.blobs.get_mut(index) {
                    blob.handle_late_request();
                }
            }
            call.is_late = true;
            self.calls.insert(call_id, call);
        }
    }

    fn record_results(&self) {
        if let Some(size) = self.find_largest_size() {
            *self.reader.blob_size_estimate.lock() = Some(size);
        }
        // A denial is a failure only if the blob exists.
        let existing_blobs = self.blobs.iter().filter(|blob| blob.has_all_fragments());
        for &validator in existing_blobs.flat_map(|blob| &blob.non_holders) {
            let ranking = &self.reader.fragment_ranking;
            ranking.record_failure(validator, self.started_at, Failure::NotServed);
        }
    }
}
