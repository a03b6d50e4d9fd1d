//! Why a write did not return a certificate.

use crate::failures::format_failures;
use crate::{FileError, ReadError};
use certda_core::{AppId, StateHeader, Subject, ValidatorIndex};
use std::path::PathBuf;

#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    #[error("blob of {size} bytes exceeds the network's limit of {max_size} bytes")]
    BlobTooLarge { size: u64, max_size: u64 },
    /// Retrying the same call is safe.
    #[error(
        "outcome unknown, retry later: {vote_count} of {quorum} votes; {}",
        format_failures(failures)
    )]
    NoQuorum {
        vote_count: usize,
        quorum: usize,
        /// Each validator without a vote, and why.
        failures: Vec<(ValidatorIndex, String)>,
        /// More than `f` validators reported overload or an exhausted quota.
        is_overloaded: bool,
    },
    /// More than `f` validators gave the same reason, and a retry does not change it.
    #[error(
        "refused ({reason_code}) with {vote_count} of {quorum} votes; {}",
        format_failures(failures)
    )]
    Refused {
        /// See [`Refusal::reason_code`](certda_core::Refusal::reason_code).
        reason_code: &'static str,
        vote_count: usize,
        quorum: usize,
        failures: Vec<(ValidatorIndex, String)>,
    },
    /// The timeout passed before the proposal was sent. Retrying the same call is safe.
    #[error("timed out waiting for {stage}; retry later")]
    Timeout { stage: &'static str },
    /// The call could not start within half of its timeout. Retrying it is safe.
    #[error("overloaded, and nothing was sent; retry later: {cause}")]
    Overloaded { cause: String },
    #[error(
        "sequence {} already has another state, with blob_id {} and state_root {}",
        existing.sequence, existing.blob_id, existing.state_root
    )]
    Conflict { existing: Box<StateHeader> },
    #[error("sequence {sequence} is ahead of the next sequence, {next_sequence}")]
    SequenceGap { sequence: u64, next_sequence: u64 },
    #[error(
        "expected a blob certificate of app {app_id}, found {}",
        describe_subject(subject)
    )]
    WrongBlobCertificate {
        app_id: AppId,
        subject: Box<Subject>,
    },
    #[error("the grant does not admit app {app_id}: {cause}")]
    InvalidGrant { app_id: AppId, cause: String },
    #[error("{}: the app directory is locked by another writer", path.display())]
    DirectoryLocked { path: PathBuf },
    /// A header of a lost log can be neither finished nor replaced yet. Retrying is safe.
    #[error(
        "the app has signed a header at sequence {} with blob_id {} and state_root {}, whose blob \
         is neither in the write-ahead log nor retrievable, and replacing it needs denials from a \
         quorum of validators that have not locked it ({cause}); wait until more validators \
         answer, post the same bytes again, or restore the app directory that signed it",
        header.sequence, header.blob_id, header.state_root
    )]
    PendingUnrecoverable {
        header: Box<StateHeader>,
        cause: ReadError,
    },
    #[error(
        "validators have locked different headers at sequence {sequence}, and none reaches a \
         quorum: the app's key was used by more than one writer"
    )]
    Equivocated { sequence: u64 },
    #[error("write-ahead log: {cause}")]
    Log { cause: String },
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    File(#[from] FileError),
}

impl WriteError {
    /// Whether the same call may succeed later with no other action.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NoQuorum { .. }
                | Self::Timeout { .. }
                | Self::Overloaded { .. }
                | Self::Read(ReadError::Unavailable { .. } | ReadError::Pending)
                | Self::PendingUnrecoverable { .. }
        )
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
