//! Counts the answers to one request, and decides when to ask each validator again. Free of I/O.

use super::error::{CONTENDED_REASON_CODE, WriteError};
use crate::failures::{NO_RESPONSE, describe_call_error};
use certda_core::{Refusal, Thresholds, ValidatorIndex};
use certda_net::{CallError, ReplyTag};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

pub(super) const FIRST_BACKOFF: Duration = Duration::from_millis(50);
pub(super) const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Caps a validator's `retry_after_ms`.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);
/// After this long, the request or its response may be lost. A lost connection is reported sooner,
/// and a repetition makes a validator that is only behind sign twice.
pub(super) const FIRST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// A request that waits in a known queue is not repeated.
const RESPONSE_TIMEOUT_FACTOR: u32 = 4;
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);
/// Bounds the uploads that a validator can cause once its answer is not needed.
const MAX_RETRIES_AFTER_QUORUM: u8 = 2;

const KEY_REPLACED_REASON_CODE: &str = Refusal::KeyReplaced { serial_number: 0 }.reason_code();

/// What accompanies a request.
#[derive(Clone, Copy, Default)]
pub(super) struct Attachments {
    pub fragment: bool,
    /// The writer's latest certificate is submitted first.
    pub predecessor: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unsent,
    InFlight,
    Failed,
    Accepted,
}

struct RequestState {
    phase: Phase,
    /// When to send next.
    due_at: Option<Instant>,
    sent_at: Instant,
    /// Counts the sends, so that an error for an earlier one is recognized.
    attempt: u32,
    backoff: Duration,
    response_timeout: Duration,
    next_attachments: Attachments,
    sent_attachments: Attachments,
    /// The last error, until an acceptance follows it.
    error: Option<CallError>,
    /// `None` until the quorum is reached.
    remaining_retries: Option<u8>,
}

impl RequestState {
    fn get_refusal(&self) -> Option<&Refusal> {
        match &self.error {
            Some(CallError::Refused(refusal)) => Some(refusal),
            _ => None,
        }
    }

    fn lacks_fragment(&self) -> bool {
        matches!(self.get_refusal(), Some(Refusal::MissingFragment { .. }))
    }

    fn was_dropped(&self) -> bool {
        self.error == Some(CallError::QueueFull)
            || matches!(
                self.get_refusal(),
                Some(Refusal::Overloaded | Refusal::QuotaExceeded { .. })
            )
    }
}

pub(super) struct QuorumCollector {
    thresholds: Thresholds,
    /// By validator index.
    requests: Vec<RequestState>,
    accepted_count: usize,
    has_blob: bool,
}

impl QuorumCollector {
    /// `latency` is an upper bound on recent round trips.
    pub fn new(thresholds: Thresholds, has_blob: bool, latency: Duration, now: Instant) -> Self {
        let response_timeout = FIRST_RESPONSE_TIMEOUT.max(RESPONSE_TIMEOUT_FACTOR * latency);
        let create_request = |_| RequestState {
            phase: Phase::Unsent,
            due_at: Some(now),
            sent_at: now,
            attempt: 0,
            backoff: FIRST_BACKOFF,
            response_timeout,
            next_attachments: Attachments::default(),
            sent_attachments: Attachments::default(),
            error: None,
            remaining_retries: None,
        };
        Self {
            thresholds,
            requests: thresholds.validator_indexes().map(create_request).collect(),
            accepted_count: 0,
            has_blob,
        }
    }

    /// Lets `update` change what each validator's next request carries.
    pub fn attach(&mut self, update: impl Fn(ValidatorIndex, &mut Attachments)) {
        for (validator, request) in self.thresholds.validator_indexes().zip(&mut self.requests) {
            update(validator, &mut request.next_attachments);
        }
    }

    fn list_validators(&self, predicate: impl Fn(&RequestState) -> bool) -> Vec<ValidatorIndex> {
        (self.thresholds.validator_indexes().zip(&self.requests))
            .filter_map(|(validator, request)| predicate(request).then_some(validator))
            .collect()
    }

    pub fn accepted_count(&self) -> usize {
        self.accepted_count
    }

    pub fn list_due(&self, now: Instant) -> Vec<ValidatorIndex> {
        self.list_validators(|request| request.due_at.is_some_and(|due_at| due_at <= now))
    }

    pub fn find_next_due_time(&self) -> Option<Instant> {
        self.requests.iter().filter_map(|own| own.due_at).min()
    }

    /// Those that have neither accepted nor failed. A request for an attachment is no answer.
    pub fn list_unanswered(&self) -> Vec<ValidatorIndex> {
        self.list_validators(|own| own.phase != Phase::Accepted && own.error.is_none())
    }

    /// Those that lack their fragments, while the writer cannot attach them.
    pub fn list_without_fragment(&self) -> Vec<ValidatorIndex> {
        self.list_validators(RequestState::lacks_fragment)
    }

    /// Whether a retry after an error is scheduled or in flight.
    pub fn is_retrying(&self) -> bool {
        (self.requests.iter()).any(|own| {
            own.error.is_some() && (own.due_at.is_some() || own.phase == Phase::InFlight)
        })
    }

    pub fn count_refusals(&self, is_counted: impl Fn(&Refusal) -> bool) -> usize {
        let refusals = self.requests.iter().filter_map(RequestState::get_refusal);
        refusals.filter(|refusal| is_counted(refusal)).count()
    }

    /// A reason that no retry changes, if more than `f` validators, and so an honest one, gave it.
    pub fn find_permanent_refusal(&self) -> Option<&'static str> {
        let refusals = self.requests.iter().filter_map(RequestState::get_refusal);
        let mut counts = BTreeMap::<_, usize>::new();
        refusals.filter_map(get_permanent_reason).find(|reason| {
            let count = counts.entry(*reason).or_default();
            *count += 1;
            *count > self.thresholds.max_faulty()
        })
    }

    /// Lists why each validator has not accepted.
    pub fn create_error(&self) -> WriteError {
        let failures = (self.thresholds.validator_indexes().zip(&self.requests))
            .filter(|(_, request)| request.phase != Phase::Accepted)
            .map(|(validator, request)| match &request.error {
                Some(error) => (validator, describe_call_error(error)),
                None => (validator, NO_RESPONSE.to_owned()),
            })
            .collect();
        let (vote_count, quorum) = (self.accepted_count, self.thresholds.quorum());
        let overloaded = self.requests.iter().filter(|own| {
            own.was_dropped()
                || matches!(own.get_refusal(), Some(Refusal::TooManyUnresolved { .. }))
        });
        match self.find_permanent_refusal() {
            Some(code) if code == Refusal::Revoked.reason_code() => WriteError::Revoked,
            Some(KEY_REPLACED_REASON_CODE) => WriteError::KeyReplaced,
            Some(reason_code) => WriteError::Refused {
                reason_code,
                vote_count,
                quorum,
                failures,
                is_pending: false,
            },
            None => WriteError::NoQuorum {
                vote_count,
                quorum,
                failures,
                is_overloaded: overloaded.count() > self.thresholds.max_faulty(),
            },
        }
    }

    /// Requests arrive in order, so a repetition omits what this one carries.
    pub fn begin_send(
        &mut self,
        validator: ValidatorIndex,
        now: Instant,
    ) -> (ReplyTag, Attachments) {
        let request = &mut self.requests[validator.to_usize()];
        if request.phase == Phase::InFlight {
            request.response_timeout = MAX_RESPONSE_TIMEOUT
                .min(2 * request.response_timeout)
                .max(request.response_timeout);
        }
        (request.phase, request.sent_at) = (Phase::InFlight, now);
        request.attempt = request.attempt.wrapping_add(1);
        request.sent_attachments = std::mem::take(&mut request.next_attachments);
        request.sent_attachments.fragment &= self.has_blob;
        request.due_at = Some(now + request.response_timeout);
        if let Some(count) = &mut request.remaining_retries {
            (*count, request.due_at) = (count.saturating_sub(1), None);
        }
        let attempt = request.attempt;
        (ReplyTag { validator, attempt }, request.sent_attachments)
    }

    /// Returns the response time, or `None` if `validator` had accepted already.
    pub fn handle_acceptance(
        &mut self,
        validator: ValidatorIndex,
        now: Instant,
    ) -> Option<Duration> {
        let request = &mut self.requests[validator.to_usize()];
        (request.phase != Phase::Accepted).then(|| {
            (request.phase, request.due_at, request.error) = (Phase::Accepted, None, None);
            self.accepted_count += 1;
            now.saturating_duration_since(request.sent_at)
        })
    }

    /// Withdraws an acceptance whose response turned out to be invalid.
    pub fn handle_invalid_response(&mut self, validator: ValidatorIndex, cause: &str) {
        let request = &mut self.requests[validator.to_usize()];
        self.accepted_count -= usize::from(request.phase == Phase::Accepted);
        (request.phase, request.due_at) = (Phase::Failed, None);
        let cause = cause.to_owned();
        request.error = Some(CallError::InvalidResponse { cause });
    }

    /// Returns whether the validator has failed for another reason than an omitted attachment.
    pub fn handle_error(&mut self, tag: ReplyTag, error: CallError, now: Instant) -> bool {
        let request = &mut self.requests[tag.validator.to_usize()];
        if tag.attempt != request.attempt || request.phase != Phase::InFlight {
            return false;
        }
        let sent = request.sent_attachments;
        let mut next = Attachments {
            fragment: sent.fragment,
            predecessor: true,
        };
        let (mut is_attachment_request, mut delay) = (false, request.backoff);
        // Small requests find out when the link works again, and whether the fragment had arrived.
        if let CallError::Unreachable { .. } = error {
            next.fragment = false;
        }
        if let CallError::Refused(refusal) = &error {
            match refusal {
                Refusal::MissingFragment { .. } => {
                    (is_attachment_request, next.fragment) =
                        (self.has_blob && !sent.fragment, true);
                }
                Refusal::MissingPredecessor { .. } => {
                    (is_attachment_request, next.fragment) = (!sent.predecessor, false);
                }
                // The validator keeps an upload that outlasted the vote window.
                Refusal::OutsideVoteWindow { .. } | Refusal::Fenced { .. } => next.fragment = false,
                Refusal::QuotaExceeded { retry_after_ms } => {
                    // With the backoff, a full window of retries stays within the refusals that a
                    // validator allows an app before it pauses the connection.
                    delay += Duration::from_millis(*retry_after_ms).min(MAX_RETRY_AFTER);
                }
                _ => {}
            }
        }
        (request.phase, request.next_attachments) = (Phase::Failed, next);
        if is_attachment_request {
            request.due_at = Some(now);
        } else {
            (request.due_at, request.error) = (Some(now + delay), Some(error));
            request.backoff = MAX_BACKOFF.min(2 * request.backoff);
        }
        if let Some(count) = request.remaining_retries
            && (count == 0 || !(is_attachment_request || request.was_dropped()))
        {
            request.due_at = None;
        }
        !is_attachment_request
    }

    /// With the blob, the validators that lack their fragments are due at once.
    pub fn set_has_blob(&mut self, has_blob: bool, now: Instant) {
        self.has_blob = has_blob;
        for request in (self.requests.iter_mut()).filter(|own| has_blob && own.lacks_fragment()) {
            (request.phase, request.due_at, request.error) = (Phase::Unsent, Some(now), None);
            request.next_attachments.fragment = true;
        }
    }

    /// The acceptances so far are void, so every validator is asked again, after any backoff.
    pub fn restart_count(&mut self, now: Instant) {
        self.accepted_count = 0;
        for request in &mut self.requests {
            let is_outdated = matches!(
                request.get_refusal(),
                Some(Refusal::OutsideVoteWindow { .. } | Refusal::Fenced { .. })
            );
            if is_outdated {
                request.error = None;
            }
            if is_outdated || request.phase != Phase::Failed || request.due_at.is_none() {
                (request.phase, request.due_at) = (Phase::Unsent, Some(now));
            }
        }
    }

    /// Every answer so far is of an earlier epoch, so every validator is asked again at once. A seat may
    /// have a new validator, and the previous certificate's submission may have been refused.
    pub fn restart_in_epoch(&mut self, now: Instant) {
        self.accepted_count = 0;
        for request in &mut self.requests {
            (request.phase, request.due_at, request.error) = (Phase::Unsent, Some(now), None);
            (request.backoff, request.next_attachments.predecessor) = (FIRST_BACKOFF, true);
        }
    }

    /// Keeps the acceptances, and fails the other requests for good.
    pub fn end_requests(&mut self, error: &CallError) {
        for request in (self.requests.iter_mut()).filter(|own| own.phase != Phase::Accepted) {
            (request.phase, request.due_at) = (Phase::Failed, None);
            request.error = Some(error.clone());
        }
    }

    /// From here on, only an overloaded validator or one that lacks an attachment is asked again.
    /// Repair serves the others.
    pub fn limit_retries(&mut self) {
        for request in &mut self.requests {
            request.remaining_retries = Some(MAX_RETRIES_AFTER_QUORUM);
            if request.phase == Phase::InFlight
                || (request.error.is_some() && !request.was_dropped())
            {
                request.due_at = None;
            }
        }
    }
}

fn get_permanent_reason(refusal: &Refusal) -> Option<&'static str> {
    match refusal {
        Refusal::Locked { .. }
        | Refusal::SequenceCertified { .. }
        | Refusal::WrongPredecessor
        | Refusal::Replaced => Some(CONTENDED_REASON_CODE),
        Refusal::MalformedRequest { .. }
        | Refusal::InvalidGrant { .. }
        | Refusal::Revoked
        | Refusal::KeyReplaced { .. }
        | Refusal::InvalidAuthentication
        | Refusal::UnknownApp { .. }
        | Refusal::InvalidAppSignature { .. }
        | Refusal::BlobTooLarge { .. }
        | Refusal::InvalidFragment { .. }
        | Refusal::InvalidCertificate { .. } => Some(refusal.reason_code()),
        _ => None,
    }
}
