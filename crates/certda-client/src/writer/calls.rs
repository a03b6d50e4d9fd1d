//! The calls that wait for the chain: whose turn it is, and when each one's time is up.

use super::admission::Reservation;
use super::error::WriteError;
use super::precondition::Precondition;
use super::retrieval::LazyBlob;
use certda_core::{BlobId, Certificate, LOCK_WINDOW, StateRoot, Verified};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The most headers in flight. Validators accept twice as many above their heads, which lag.
pub(super) const WINDOW_LENGTH: u64 = LOCK_WINDOW / 2;
/// How long a call waits for the call with the sequence that the window needs next.
pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) enum BlobSource {
    Block { blob: LazyBlob, size: u64 },
    Certified(Box<Verified<Certificate>>),
}

impl BlobSource {
    /// The bytes that the write uploads.
    pub fn get_size(&self) -> Option<u64> {
        match self {
            Self::Block { size, .. } => Some(*size),
            Self::Certified(_) => None,
        }
    }

    pub async fn get_blob_id(&self) -> Result<BlobId, WriteError> {
        match self {
            Self::Block { blob, .. } => Ok(blob.clone().await?.blob_id()),
            Self::Certified(certificate) => Ok(certificate.subject.blob_id()),
        }
    }
}

#[derive(Clone)]
pub(super) struct Post {
    pub source: BlobSource,
    pub state_root: StateRoot,
    pub precondition: Precondition,
    /// `None` once the call has started.
    pub reservation: Option<Arc<Reservation>>,
}

pub(super) enum CallKind {
    Post(Post),
    Synchronize { guards_requests: bool },
    WaitForTurn,
}

pub(super) struct Answer {
    /// The call's sequence, which is final, or the next one for `synchronize`.
    pub sequence: u64,
    /// Of that sequence, if the chain has it. For `synchronize`, the head.
    pub certificate: Option<Verified<Certificate>>,
    /// The writer collected its votes while the call waited.
    pub is_new: bool,
}

pub(super) struct Call {
    /// Counts the calls in their order of arrival.
    pub index: u64,
    pub kind: CallKind,
    pub requested_sequence: Option<u64>,
    /// The requested sequence, or the one that the chain has assigned.
    pub sequence: Option<u64>,
    pub arrived_at: Instant,
    pub deadline: Instant,
    /// A quorum has accepted the writer's round while this call waited.
    pub has_held_round: bool,
    /// Validators may have a header for this call, which a later writer may finish.
    pub is_sent: bool,
    /// Its answer depends on whether another writer has been active, which only a quorum can show.
    pub needs_view: bool,
    pub answer: oneshot::Sender<Result<Answer, WriteError>>,
}

/// The window needs `sequence`, and no call has it.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    pub sequence: u64,
    /// When the window last grew.
    pub since: Instant,
    /// For the calls before this index, a quorum has shown that no other writer has filled the gap.
    pub view_index: u64,
    /// Until then, the retry of a post of `sequence` is expected.
    pub retry_deadline: Option<Instant>,
    /// A post of `sequence` is being received.
    pub is_announced: bool,
    /// The client's writes get no quorum.
    pub is_in_outage: bool,
}

/// In their order of arrival.
#[derive(Default)]
pub(super) struct Calls(pub VecDeque<Call>);

fn create_predecessor_error(sequence: u64, is_outage: bool) -> WriteError {
    if is_outage {
        return WriteError::UNSENT_IN_OUTAGE;
    }
    let cause = format!("the post of sequence {sequence} is delayed or awaits its retry");
    WriteError::Overloaded { cause }
}

impl Calls {
    /// The first call that can take `end_sequence`. `synchronize` takes its turn like a post.
    pub fn find_next_call(&self, end_sequence: u64) -> Option<&Call> {
        self.0
            .iter()
            .find(|call| call.sequence.is_none_or(|own| own == end_sequence))
    }

    /// Whether a server's `synchronize` is waiting.
    pub fn has_guarding_call(&self) -> bool {
        (self.0.iter()).any(|call| {
            matches!(
                call.kind,
                CallKind::Synchronize {
                    guards_requests: true
                }
            )
        })
    }

    /// Follows the index of every waiting call.
    pub fn get_end_index(&self) -> u64 {
        self.0.back().map_or(0, |call| call.index + 1)
    }

    pub fn find_call(&mut self, index: u64) -> Option<&mut Call> {
        self.0.iter_mut().find(|call| call.index == index)
    }

    /// Ends the calls for which `create_answer` has a result.
    pub fn answer_calls(
        &mut self,
        mut create_answer: impl FnMut(&Call) -> Option<Result<Answer, WriteError>>,
    ) {
        let mut position = 0;
        while let Some(call) = self.0.get(position) {
            match create_answer(call) {
                Some(answer) => {
                    if let Some(call) = self.0.remove(position) {
                        let _ = call.answer.send(match call.is_sent {
                            true => answer.map_err(WriteError::mark_sent),
                            false => answer,
                        });
                    }
                }
                None => position += 1,
            }
        }
    }

    /// A preemption also ends the sent calls with later sequences, which depend on the preempted ones.
    pub fn fail_calls(&mut self, error: &WriteError, is_failed: impl Fn(&Call) -> bool) {
        let preempted_sequence = (self.0.iter())
            .filter(|call| matches!(error, WriteError::Preempted) && is_failed(call))
            .filter_map(|call| call.sequence)
            .min();
        self.answer_calls(|call| {
            let is_dependent =
                call.is_sent && preempted_sequence.is_some() && call.sequence > preempted_sequence;
            (is_failed(call) || is_dependent).then(|| Err(error.clone()))
        });
    }

    /// After a retryable `error`, also ends the calls that wait for this one.
    pub fn fail_call(&mut self, index: u64, error: &WriteError) {
        let sequence = self.find_call(index).and_then(|call| call.sequence);
        self.fail_calls(error, |call| call.index == index);
        let is_outage = matches!(
            error,
            WriteError::NoQuorum {
                is_overloaded: false,
                ..
            } | WriteError::Timeout { .. }
        );
        self.refuse_later_calls(sequence.filter(|_| error.is_retryable()), is_outage);
    }

    /// Ends the calls that wait for `failed_sequence`, so that their retries arrive together. If each
    /// failed in its turn, the chain would advance only at the rate of their first arrivals.
    pub fn refuse_later_calls(&mut self, failed_sequence: Option<u64>, is_outage: bool) {
        if let Some(sequence) = failed_sequence
            && self.0.iter().all(|call| call.sequence != failed_sequence)
        {
            let error = create_predecessor_error(sequence, is_outage);
            self.fail_calls(&error, |call| call.sequence > failed_sequence);
        }
    }

    /// Beyond this sequence, more than a window of calls is missing.
    fn compute_max_sequence(&self, gap: Gap) -> u64 {
        (gap.sequence.saturating_add(WINDOW_LENGTH)).saturating_add(self.0.len() as u64)
    }

    /// When the wait of `call` for the missing sequence ends. `None` if it does not wait for that.
    pub fn find_gap_expiry(&self, call: &Call, gap: Gap) -> Option<Instant> {
        let sequence = call.sequence.filter(|own| *own > gap.sequence)?;
        let since = match sequence <= self.compute_max_sequence(gap) {
            // It holds no block, so it can wait for a slow upload until its deadline.
            true if gap.is_announced && matches!(call.kind, CallKind::WaitForTurn) => return None,
            true => call.arrived_at.max(gap.since),
            false => call.arrived_at,
        };
        // A shorter wait would refuse new calls for as long as each retry follows its predecessor's.
        let retry_deadline =
            (gap.retry_deadline).filter(|_| sequence <= self.compute_max_sequence(gap));
        let expiry = (since + GAP_TIMEOUT).max(retry_deadline.unwrap_or(since));
        Some(expiry.min(since + (call.deadline - call.arrived_at) / 2))
    }

    /// Fails the calls whose time is up, and returns when that of the next one is.
    pub fn expire_calls(
        &mut self,
        now: Instant,
        end_sequence: u64,
        gap: Option<Gap>,
        create_timeout_error: impl Fn() -> WriteError,
    ) -> Option<Instant> {
        let get_expiry = |calls: &Self, call: &Call| {
            let gap_expiry = gap.and_then(|gap| calls.find_gap_expiry(call, gap));
            gap_expiry.map_or(call.deadline, |expiry| expiry.min(call.deadline))
        };
        let expired = self.0.iter().filter(|call| get_expiry(self, call) <= now);
        let expired: Vec<_> = expired.map(|call| call.index).collect();
        let max_sequence = gap.map(|gap| self.compute_max_sequence(gap));
        let mut timed_out_sequence = None;
        self.answer_calls(|call| {
            expired.contains(&call.index).then_some(())?;
            Some(Err(
                match gap.zip(call.sequence).filter(|_| call.deadline > now) {
                    Some((gap, sequence))
                        if call.index < gap.view_index
                            && (!(gap.is_announced || gap.retry_deadline.is_some())
                                || Some(sequence) > max_sequence) =>
                    {
                        WriteError::SequenceGap {
                            sequence,
                            next_sequence: gap.sequence,
                        }
                    }
                    Some((gap, _)) => create_predecessor_error(gap.sequence, gap.is_in_outage),
                    None => {
                        let sequence = call.sequence.filter(|own| *own >= end_sequence);
                        timed_out_sequence = sequence.into_iter().chain(timed_out_sequence).min();
                        create_timeout_error()
                    }
                },
            ))
        });
        self.refuse_later_calls(timed_out_sequence, true);
        // Nothing signals the end of an announcement.
        let recheck_at = (gap.filter(|gap| gap.is_announced)).map(|_| now + GAP_TIMEOUT);
        self.0
            .iter()
            .map(|call| get_expiry(self, call))
            .chain(recheck_at)
            .min()
    }
}
