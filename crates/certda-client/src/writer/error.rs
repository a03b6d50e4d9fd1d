//! Why a write did not return a certificate.

use crate::failures::format_failures;
use crate::{FileError, ReadError};
use certda_core::{
    AppId, Certificate, StateHeader, StateRoot, Subject, ValidatorIndex, Verified, WriterRound,
};

/// The `reason_code` of a header that validators refuse because of another one at its sequence.
pub(super) const CONTENDED_REASON_CODE: &str = "locked";
const UNSENT_STAGE: &str = "a quorum for earlier writes, so this one was not sent";

/// Why a request ended without its quorum.
pub(super) enum Interruption {
    /// Another writer has taken this round.
    Preempted(Box<WriterRound>),
    /// This head covers the request's sequence.
    Superseded(Box<Verified<Certificate>>),
    /// The chain has waited for half of the retention, or the epoch of a takeover has ended.
    Outdated,
    /// Validators lack their fragments, and the blob could not be read.
    BlobUnavailable(WriteError),
    /// Likewise, for a call's header that has no intent yet.
    UnreadableBlob { sequence: u64, error: WriteError },
    /// More than `f` validators gave one final reason.
    Failed(WriteError),
}

/// Why a write did not return a certificate.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    /// The blob exceeds the network's limit.
    #[error("blob of {size} bytes exceeds the network's limit of {max_size} bytes")]
    BlobTooLarge {
        /// The blob's size in bytes.
        size: u64,
        /// The limit in bytes.
        max_size: u64,
    },
    /// Retrying the same call is safe.
    #[error(
        "outcome unknown, retry later: {vote_count} of {quorum} votes; {}",
        format_failures(failures)
    )]
    NoQuorum {
        /// The valid votes that arrived.
        vote_count: usize,
        /// The votes that a certificate needs.
        quorum: usize,
        /// Each validator without a vote, and why.
        failures: Vec<(ValidatorIndex, String)>,
        /// More than `f` validators reported overload or an exhausted quota.
        is_overloaded: bool,
    },
    /// More than `f` validators gave the same reason, which needs an operator.
    #[error(
        "refused ({reason_code}) with {vote_count} of {quorum} votes; {}",
        format_failures(failures)
    )]
    Refused {
        /// See [`Refusal::reason_code`](certda_core::Refusal::reason_code).
        reason_code: &'static str,
        /// The valid votes that arrived.
        vote_count: usize,
        /// The votes that a certificate needs.
        quorum: usize,
        /// Each validator without a vote, and why.
        failures: Vec<(ValidatorIndex, String)>,
        /// Validators may have a header of this writer, and certify it once that reason is gone.
        /// So the outcome is unknown, and retrying the same call is safe.
        is_pending: bool,
    },
    /// The call stopped waiting for an earlier step. Its outcome is unknown, and retrying it is safe.
    #[error("timed out waiting for {stage}; retry later")]
    Timeout {
        /// What the call was waiting for.
        stage: &'static str,
    },
    /// The call could not start within half of its timeout, and adds no state. An earlier call for the
    /// same block still may. Retrying it is safe.
    #[error("overloaded, and nothing was sent; retry later: {cause}")]
    Overloaded {
        /// The limit that was reached.
        cause: String,
    },
    /// The sequence has another blob or state root.
    #[error(
        "sequence {} already has another state, with blob_id {} and state_root {}",
        existing.sequence, existing.blob_id, existing.state_root
    )]
    Conflict {
        /// The header at that sequence.
        existing: Box<StateHeader>,
    },
    /// The certified state before the post's sequence has another state root than the post expects.
    #[error(
        "sequence {} has state_root {}, expected previous_state_root {expected}",
        previous.sequence, previous.state_root
    )]
    WrongPredecessor {
        /// The header before the post's sequence.
        previous: Box<StateHeader>,
        /// The `previous_state_root` of the post.
        expected: StateRoot,
    },
    /// Only a post from [`Writer::begin_request`](crate::Writer::begin_request) gets this.
    #[error(
        "sequence {sequence} needs previous_state_root, the state root of the block that this one was \
         built on: the app has been synchronized within the last 64 sequences, and a request from \
         before that may still be in transit"
    )]
    PreviousStateRootRequired {
        /// The sequence of the post.
        sequence: u64,
    },
    /// An earlier sequence has not been posted.
    #[error("sequence {sequence} is ahead of the next sequence, {next_sequence}")]
    SequenceGap {
        /// The sequence of the call.
        sequence: u64,
        /// The first sequence without a state.
        next_sequence: u64,
    },
    /// A call without a sequence may be either a retry or a new state. Nothing was sent for it.
    #[error(
        "this post needs a sequence: {}, pass sequence {next_sequence}",
        describe_possible_retry(*equal_sequence)
    )]
    SequenceRequired {
        /// Of the latest state with equal content, whose certificate the app may have received. `None` if the
        /// blob may be stored already, and the states of other writers are too many to search.
        equal_sequence: Option<u64>,
        /// The sequence that a new state would get.
        next_sequence: u64,
    },
    /// The certificate of a state's blob is not a blob certificate of this app.
    #[error(
        "expected a blob certificate of app {app_id}, found {}",
        describe_subject(subject)
    )]
    WrongBlobCertificate {
        /// The writer's app.
        app_id: AppId,
        /// What the certificate covers.
        subject: Box<Subject>,
    },
    /// The grant is another app's, or the network's admin did not sign it.
    #[error("the grant does not admit app {app_id}: {cause}")]
    InvalidGrant {
        /// The writer's app.
        app_id: AppId,
        /// The check that failed.
        cause: String,
    },
    /// The admin has revoked the app's grant. Validators still complete a header that was in flight
    /// then, so read the head. The same writer works again once a later grant is published.
    #[error(
        "the network's admin has revoked the app's grant; a write that was in flight may still be \
         certified"
    )]
    Revoked,
    /// The app has delegated to another key. Validators still complete a header that was in flight
    /// then, and the next writer finishes it, so read the head.
    #[error(
        "the app has replaced this key by a later delegation; a write that was in flight may still \
         be certified"
    )]
    KeyReplaced,
    /// The app's key did not sign the delegation for this network.
    #[error("the delegation is not signed by the key of app {app_id} for this network")]
    InvalidDelegation {
        /// The writer's app.
        app_id: AppId,
    },
    /// The value is below `q` or above `n`.
    #[error("fast_quorum is {fast_quorum}, expected {min} to {max} on this network")]
    InvalidFastQuorum {
        /// The value that was given.
        fast_quorum: usize,
        /// The network's quorum.
        min: usize,
        /// Its number of validators.
        max: usize,
    },
    /// Another writer of the app took over during the call. Retrying it is safe, and takes over again.
    #[error("outcome unknown, retry later: another writer of the app has taken over")]
    Preempted,
    /// A header of an earlier writer can be neither finished nor dropped yet. Retrying is safe.
    #[error(
        "an earlier writer may have signed a header at sequence {} with blob_id {} and state_root \
         {}, and too few validators hold its blob ({cause}); wait until more validators answer, or \
         post the same bytes again",
        header.sequence, header.blob_id, header.state_root
    )]
    PendingUnrecoverable {
        /// The header.
        header: Box<StateHeader>,
        /// Why its blob is not stored.
        cause: ReadError,
    },
    /// The app's key has signed rival headers, which have split the validators' locks.
    #[error(
        "validators have locked different headers at sequence {sequence}, and none reaches a \
         quorum: the app's key has signed rival headers"
    )]
    Equivocated {
        /// The sequence at which no header reaches a quorum.
        sequence: u64,
    },
    /// A read that the write depends on failed.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// A file of the app directory could not be opened or parsed.
    #[error(transparent)]
    File(#[from] FileError),
}

impl WriteError {
    /// For a call that has waited for earlier writes, none of which got a quorum.
    pub(super) const UNSENT_IN_OUTAGE: Self = Self::Timeout {
        stage: UNSENT_STAGE,
    };

    /// For the error of a header that validators may have.
    pub(super) fn mark_pending(mut self) -> Self {
        if let Self::Refused { is_pending, .. } = &mut self {
            *is_pending = true;
        }
        self
    }

    /// For the error of a call whose block validators have received.
    pub(super) fn mark_sent(self) -> Self {
        match self {
            Self::Overloaded { .. }
            | Self::Timeout {
                stage: UNSENT_STAGE,
            } => Self::Timeout {
                stage: "a turn to send the block again, whose outcome is unknown",
            },
            error => error.mark_pending(),
        }
    }

    /// Whether the same call may succeed later. If not, the call adds no state to the chain,
    /// except for one that was in flight at a [revocation](Self::Revoked) or a [delegation](Self::KeyReplaced).
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NoQuorum { .. }
                | Self::Refused {
                    is_pending: true,
                    ..
                }
                | Self::Preempted
                | Self::Timeout { .. }
                | Self::Overloaded { .. }
                | Self::Read(ReadError::Unavailable { .. } | ReadError::Pending)
                | Self::PendingUnrecoverable { .. }
        )
    }
}

fn describe_possible_retry(equal_sequence: Option<u64>) -> String {
    match equal_sequence {
        Some(sequence) => format!(
            "state {sequence} has the same blob and state root; pass sequence {sequence}, unless the \
             app has received that certificate for an earlier block; in that case"
        ),
        None => "its blob may be stored, and it may repeat one of over 1,024 states of earlier \
                 writers; if no earlier post of this block can have succeeded"
            .to_owned(),
    }
}

fn describe_subject(subject: &Subject) -> String {
    let kind = match subject {
        Subject::Blob { .. } => "a blob",
        Subject::State(_) => "a state",
        Subject::InvalidEncoding { .. } => "an invalid-encoding",
    };
    format!("{kind} certificate of app {}", subject.app_id())
}
