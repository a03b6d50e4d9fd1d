//! When to ask one validator for its vote again, and what to attach.

use super::WriteError;
use super::dispersal::CONTENDED_REASON_CODE;
use crate::failures::{NO_RESPONSE, describe_call_error};
use certda_core::{Refusal, Thresholds};
use certda_net::CallError;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

pub(super) const FIRST_BACKOFF: Duration = Duration::from_millis(50);
pub(super) const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// Caps a validator's `retry_after_ms`.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);
/// After this long, the request or its response may be lost. A lost connection is reported sooner,
/// and a repetition makes a validator that is only behind sign twice.
pub(super) const FIRST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);
/// Bounds the uploads that a validator can cause once its vote is not needed.
const MAX_RETRIES_AFTER_QUORUM: u8 = 2;

/// What accompanies a proposal.
#[derive(Clone, Copy, Default)]
pub(super) struct Attachments {
    pub fragment: bool,
    /// The predecessor's certificate is submitted first, if the writer has it.
    pub predecessor: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unsent,
    InFlight,
    Failed,
    Voted,
}

pub(super) struct VoteRequest {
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
    /// The last error, until a vote follows it.
    error: Option<CallError>,
    /// `None` until the quorum is reached.
    remaining_retries: Option<u8>,
}

/// One proposal's requests, by validator index. Clones share them, so that a call which times out
/// can report a dispersal that continues.
#[derive(Clone)]
pub(super) struct VoteRequests {
    thresholds: Thresholds,
    requests: Arc<Mutex<Vec<VoteRequest>>>,
}

impl VoteRequests {
    pub fn new(thresholds: Thresholds, requests: Vec<VoteRequest>) -> Self {
        let requests = Arc::new(Mutex::new(requests));
        Self {
            thresholds,
            requests,
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, Vec<VoteRequest>> {
        self.requests.lock()
    }

    /// Whether `q` validators have voted at the current timestamp. No signature is checked.
    pub fn has_quorum(&self) -> bool {
        let requests = self.lock();
        let votes = requests
            .iter()
            .filter(|request| request.phase == Phase::Voted);
        votes.count() >= self.thresholds.quorum()
    }

    /// Whether more than `f` validators, and so an honest one, gave a refusal that `is_counted` accepts.
    pub fn has_honest_refusal(&self, is_counted: impl Fn(&Refusal) -> bool) -> bool {
        let requests = self.lock();
        let refusals = requests.iter().filter_map(VoteRequest::get_refusal);
        refusals.filter(|refusal| is_counted(refusal)).count() > self.thresholds.max_faulty()
    }

    /// A reason that no retry changes, if more than `f` validators, and so an honest one, gave it.
    pub fn find_permanent_refusal(&self) -> Option<&'static str> {
        let requests = self.lock();
        let refusals = requests.iter().filter_map(VoteRequest::get_refusal);
        let mut counts = BTreeMap::<_, usize>::new();
        refusals.filter_map(get_permanent_reason).find(|reason| {
            let count = counts.entry(*reason).or_default();
            *count += 1;
            *count > self.thresholds.max_faulty()
        })
    }

    pub fn create_error(&self, reason_code: Option<&'static str>) -> WriteError {
        let (thresholds, requests) = (self.thresholds, self.lock());
        let failures: Vec<_> = (thresholds.validator_indexes().zip(requests.iter()))
            .filter_map(|(validator, request)| Some((validator, request.describe_failure()?)))
            .collect();
        let (vote_count, quorum) = (requests.len() - failures.len(), thresholds.quorum());
        let overloaded = requests.iter().filter(|request| request.is_overloaded());
        match reason_code {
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
                is_overloaded: overloaded.count() > thresholds.max_faulty(),
            },
        }
    }
}

impl VoteRequest {
    pub fn new(attachments: Attachments, now: Instant) -> Self {
        Self {
            phase: Phase::Unsent,
            due_at: Some(now),
            sent_at: now,
            attempt: 0,
            backoff: FIRST_BACKOFF,
            response_timeout: FIRST_RESPONSE_TIMEOUT,
            next_attachments: attachments,
            sent_attachments: Attachments::default(),
            error: None,
            remaining_retries: None,
        }
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.due_at
    }

    pub fn sent_at(&self) -> Instant {
        self.sent_at
    }

    /// Whether the validator has failed for another reason than an omitted attachment.
    pub fn has_failed(&self) -> bool {
        self.error.is_some()
    }

    pub fn has_answered(&self) -> bool {
        self.phase == Phase::Voted || self.has_failed()
    }

    /// Whether a retry after an error is scheduled or in flight.
    pub fn is_retrying(&self) -> bool {
        self.error.is_some() && (self.due_at.is_some() || self.phase == Phase::InFlight)
    }

    pub fn is_overloaded(&self) -> bool {
        self.has_dropped_upload()
            || matches!(self.get_refusal(), Some(Refusal::TooManyUnresolved { .. }))
    }

    fn has_dropped_upload(&self) -> bool {
        self.error.as_ref().is_some_and(is_overload)
    }

    pub fn get_refusal(&self) -> Option<&Refusal> {
        match &self.error {
            Some(CallError::Refused(refusal)) => Some(refusal),
            _ => None,
        }
    }

    /// Why there is no vote. `None` if there is one.
    pub fn describe_failure(&self) -> Option<String> {
        match &self.error {
            Some(error) => Some(describe_call_error(error)),
            None => (self.phase != Phase::Voted).then(|| NO_RESPONSE.to_owned()),
        }
    }

    /// Returns the attempt number and the attachments. Requests arrive in order, so a repetition
    /// omits what this one carries.
    pub fn begin_attempt(&mut self, now: Instant) -> (u32, Attachments) {
        if self.phase == Phase::InFlight {
            self.response_timeout = MAX_RESPONSE_TIMEOUT.min(2 * self.response_timeout);
        }
        (self.phase, self.sent_at) = (Phase::InFlight, now);
        self.attempt = self.attempt.wrapping_add(1);
        self.sent_attachments = std::mem::take(&mut self.next_attachments);
        self.due_at = Some(now + self.response_timeout);
        if let Some(count) = &mut self.remaining_retries {
            *count = count.saturating_sub(1);
            self.due_at = None;
        }
        (self.attempt, self.sent_attachments)
    }

    pub fn handle_vote(&mut self) {
        (self.phase, self.due_at, self.error) = (Phase::Voted, None, None);
    }

    pub fn handle_invalid_vote(&mut self) {
        let cause = "the vote's signature is invalid".to_owned();
        (self.phase, self.due_at) = (Phase::Failed, None);
        self.error = Some(CallError::InvalidResponse { cause });
    }

    /// The validator could not decode the request, so it needs another one with the fragment.
    pub fn handle_unknown_request(&mut self, now: Instant) {
        (self.phase, self.due_at) = (Phase::Failed, Some(now));
        self.next_attachments.fragment = true;
    }

    pub fn handle_error(&mut self, attempt: u32, error: CallError, now: Instant) {
        if attempt != self.attempt || self.phase != Phase::InFlight {
            return;
        }
        let sent = self.sent_attachments;
        let mut next = Attachments {
            fragment: sent.fragment,
            predecessor: true,
        };
        let mut is_attachment_request = false;
        let mut delay = self.backoff;
        if let CallError::Refused(refusal) = &error {
            match refusal {
                Refusal::MissingFragment { .. } => {
                    (is_attachment_request, next.fragment) = (!sent.fragment, true);
                }
                Refusal::MissingPredecessor { .. } => {
                    (is_attachment_request, next.fragment) = (!sent.predecessor, false);
                }
                // The validator keeps an upload that outlasted the vote window.
                Refusal::OutsideVoteWindow { .. } | Refusal::Fenced { .. } => next.fragment = false,
                Refusal::QuotaExceeded { retry_after_ms } => {
                    delay = delay.max(Duration::from_millis(*retry_after_ms).min(MAX_RETRY_AFTER));
                }
                _ => {}
            }
        }
        (self.phase, self.next_attachments) = (Phase::Failed, next);
        if is_attachment_request {
            self.due_at = Some(now);
        } else {
            (self.due_at, self.error) = (Some(now + delay), Some(error));
            self.backoff = MAX_BACKOFF.min(2 * self.backoff);
        }
        if let Some(count) = self.remaining_retries
            && (count == 0 || !(is_attachment_request || self.has_dropped_upload()))
        {
            self.due_at = None;
        }
    }

    /// Votes for the old timestamp are void, so the validator is asked again, after any backoff.
    pub fn handle_new_timestamp(&mut self, now: Instant) {
        let is_outside_window = matches!(
            self.get_refusal(),
            Some(Refusal::OutsideVoteWindow { .. } | Refusal::Fenced { .. })
        );
        if is_outside_window {
            self.error = None;
        }
        if is_outside_window || self.phase != Phase::Failed || self.due_at.is_none() {
            (self.phase, self.due_at) = (Phase::Unsent, Some(now));
        }
    }

    /// From here on, only an overloaded validator or one that lacks an attachment is asked again.
    /// Repair serves the others.
    pub fn handle_quorum(&mut self) {
        self.remaining_retries = Some(MAX_RETRIES_AFTER_QUORUM);
        if self.phase != Phase::Failed || (self.error.is_some() && !self.has_dropped_upload()) {
            self.due_at = None;
        }
    }
}

fn is_overload(error: &CallError) -> bool {
    matches!(
        error,
        CallError::QueueFull
            | CallError::Refused(Refusal::Overloaded | Refusal::QuotaExceeded { .. })
    )
}

fn get_permanent_reason(refusal: &Refusal) -> Option<&'static str> {
    match refusal {
        Refusal::Locked { .. }
        | Refusal::SequenceCertified { .. }
        | Refusal::WrongPredecessor
        | Refusal::Replaced => Some(CONTENDED_REASON_CODE),
        Refusal::MalformedRequest { .. }
        | Refusal::InvalidGrant { .. }
        | Refusal::InvalidAuthentication
        | Refusal::UnknownApp { .. }
        | Refusal::InvalidAppSignature { .. }
        | Refusal::BlobTooLarge { .. }
        | Refusal::InvalidFragment { .. }
        | Refusal::InvalidCertificate { .. } => Some(refusal.reason_code()),
        _ => None,
    }
}
