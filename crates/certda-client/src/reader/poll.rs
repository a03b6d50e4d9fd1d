//! One request, sent to more and more validators until the caller has enough answers. They are all of
//! one epoch (H4 of journal/epochs.md).

use super::ranking::Failure;
use super::retry::{Attempt, FIRST_BACKOFF, MAX_BACKOFF};
use super::{ReadError, Reader};
use crate::failures::{NO_RESPONSE, describe_call_error, format_failures};
use certda_core::{Network, Refusal, Request, Response, ValidatorIndex};
use certda_net::CallError;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

/// Used until a validator has answered. Small answers make a needless hedge cheap.
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Each wave asks this many times more validators than the last.
const WAVE_GROWTH_FACTOR: usize = 8;
/// A validator reads each certificate of a list from its disk, one after another.
const READ_TIME_PER_CERTIFICATE: Duration = Duration::from_millis(1);
/// A request for more certificates costs a validator too much to be repeated on many.
pub(crate) const MAX_CHEAP_CERTIFICATE_COUNT: u16 = 16;

/// The validator, when the request was sent, and the result.
type CallResult = (ValidatorIndex, Instant, Result<Response, CallError>);

pub(crate) struct PollAnswer {
    pub validator: ValidatorIndex,
    pub response: Response,
    pub sent_at: Instant,
    pub latency: Duration,
}

pub(crate) struct Poll<'a> {
    reader: &'a Reader,
    /// The poll ends with its latest epoch.
    network: Arc<Network>,
    request: Request,
    attempt: Attempt,
    started_at: Instant,
    /// The validators that have not been asked, the preferred one last.
    candidates: Vec<ValidatorIndex>,
    wave_size: usize,
    wave_sent_at: Instant,
    hedge_delay: Duration,
    /// Whether the request is costly. Then silence may mean busy disks, and does not grow the waves.
    is_costly: bool,
    has_answer_since_wave: bool,
    /// First requests only, so that repetitions never prolong the poll.
    in_flight: BTreeMap<ValidatorIndex, Instant>,
    responses: FuturesUnordered<BoxFuture<'static, CallResult>>,
    errors: BTreeMap<ValidatorIndex, CallError>,
}

impl<'a> Poll<'a> {
    /// Asks the best-ranked `first_wave_size` validators, at random among equals.
    pub fn new(
        reader: &'a Reader,
        request: Request,
        first_wave_size: usize,
        attempt: Attempt,
    ) -> Self {
        let ranking = &reader.state_ranking;
        let penalties = ranking.get_penalties();
        let thresholds = reader.client.network.thresholds();
        let mut candidates: Vec<_> = thresholds.validator_indexes().collect();
        reader.create_random_generator().shuffle(&mut candidates);
        candidates.sort_by_key(|validator| std::cmp::Reverse(penalties[validator.to_usize()]));
        let certificate_count = match &request {
            Request::GetStates { count, .. } => *count,
            Request::GetCertificates { keys } => u16::try_from(keys.0.len()).unwrap_or(u16::MAX),
            _ => 0,
        };
        let read_time = READ_TIME_PER_CERTIFICATE * u32::from(certificate_count.saturating_sub(1));
        Self {
            reader,
            network: reader.client.network.get_latest(),
            request,
            attempt,
            started_at: Instant::now(),
            candidates,
            wave_size: first_wave_size,
            wave_sent_at: Instant::now(),
            hedge_delay: ranking.compute_hedge_delay().unwrap_or(INITIAL_HEDGE_DELAY) + read_time,
            is_costly: certificate_count > MAX_CHEAP_CERTIFICATE_COUNT,
            has_answer_since_wave: false,
            in_flight: BTreeMap::new(),
            responses: FuturesUnordered::new(),
            errors: BTreeMap::new(),
        }
    }

    /// Asks all validators at once.
    pub fn new_broadcast(reader: &'a Reader, request: Request, attempt: Attempt) -> Self {
        Self::new(reader, request, usize::MAX, attempt)
    }

    /// The network whose latest epoch the answers belong to.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn has_epoch_ended(&self) -> bool {
        self.reader.client.network.epoch() != self.network.epoch()
    }

    /// The next response, or `None` once all validators have answered, the attempt has timed out, or the
    /// epoch has ended.
    pub async fn receive_answer(&mut self) -> Option<PollAnswer> {
        loop {
            if self.in_flight.is_empty() {
                if self.candidates.is_empty() {
                    return None;
                }
                self.send_wave();
            }
            let is_last_wave = self.candidates.is_empty();
            let wave_timeout = match is_last_wave {
                true => self.hedge_delay + self.attempt.straggler_timeout,
                false => self.hedge_delay,
            };
            let wake_at = self.attempt.deadline.min(self.wave_sent_at + wave_timeout);
            let next = timeout_at(wake_at, self.responses.next()).await;
            if self.has_epoch_ended() {
                return None;
            }
            let Ok(next) = next else {
                for (&validator, &sent_at) in &self.in_flight {
                    let ranking = &self.reader.state_ranking;
                    ranking.record_failure(validator, sent_at, Failure::NotServed);
                }
                if is_last_wave || wake_at == self.attempt.deadline {
                    return None;
                }
                self.send_wave();
                continue;
            };
            let (validator, sent_at, result) = next?;
            self.in_flight.remove(&validator);
            self.has_answer_since_wave = true;
            match result {
                Ok(response) => {
                    self.errors.remove(&validator);
                    return Some(PollAnswer {
                        validator,
                        response,
                        sent_at,
                        latency: sent_at.elapsed(),
                    });
                }
                Err(error) => {
                    let ranking = &self.reader.state_ranking;
                    ranking.record_failure(validator, sent_at, Failure::NotServed);
                    self.reader.client.handle_call_error(validator, &error);
                    self.errors.insert(validator, error);
                    self.repeat_request(validator);
                }
            }
        }
    }

    /// Treats the last answer of `validator` as if it had been `refusal`.
    pub fn reject_answer(&mut self, validator: ValidatorIndex, refusal: Refusal) {
        self.errors.insert(validator, CallError::Refused(refusal));
        self.repeat_request(validator);
    }

    /// Asks `validator` again after a backoff, unless the request is costly. One silent validator
    /// keeps a poll open for the whole straggler timeout, and the others may recover meanwhile.
    /// The caller must count each validator once.
    pub fn repeat_request(&mut self, validator: ValidatorIndex) {
        if self.is_costly {
            return;
        }
        let (transport, request) = (self.reader.client.transport.clone(), self.request.clone());
        let backoff = self.started_at.elapsed().clamp(FIRST_BACKOFF, MAX_BACKOFF);
        self.responses.push(Box::pin(async move {
            sleep(backoff).await;
            let sent_at = Instant::now();
            let result = transport.call(validator, &request).await;
            (validator, sent_at, result)
        }));
    }

    /// The error for a poll that ended with only `answer_count` usable answers.
    pub fn describe_missing_quorum(&self, answer_count: usize) -> ReadError {
        if self.has_epoch_ended() {
            let cause = format!("epoch {} ended during the read", self.network.epoch());
            return ReadError::Unavailable { cause };
        }
        let quorum = self.reader.client.network.thresholds().quorum();
        let errors = self.errors.iter();
        let errors = errors.map(|(validator, error)| (*validator, describe_call_error(error)));
        let silent = self.in_flight.keys();
        let silent = silent.map(|validator| (*validator, NO_RESPONSE.to_owned()));
        let failures: Vec<_> = errors.chain(silent).collect();
        let details = match failures.is_empty() {
            true => String::new(),
            false => format!("; {}", format_failures(&failures)),
        };
        ReadError::Unavailable {
            cause: format!(
                "{answer_count} validators gave a current answer, and the quorum is {quorum}{details}"
            ),
        }
    }

    fn send_wave(&mut self) {
        let has_answer = std::mem::take(&mut self.has_answer_since_wave);
        if has_answer || (!self.is_costly && !self.in_flight.is_empty()) {
            self.wave_size = self.wave_size.saturating_mul(WAVE_GROWTH_FACTOR);
        }
        let sent_at = Instant::now();
        self.wave_sent_at = sent_at;
        let remaining_count = self.candidates.len().saturating_sub(self.wave_size);
        for validator in self.candidates.split_off(remaining_count) {
            self.reader.state_ranking.record_request(validator);
            let response = self.reader.client.transport.call(validator, &self.request);
            self.in_flight.insert(validator, sent_at);
            self.responses.push(
                response
                    .map(move |result| (validator, sent_at, result))
                    .boxed(),
            );
        }
    }
}
