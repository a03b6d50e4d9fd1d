//! The exit code of each kind of error, and the end of the process.

use certda_client::{ReadError, WriteError};
use certda_core::ArtifactError;
use certda_validator::ForcedRecoveryError;
use std::error::Error;
use std::io::Write;

/// Scripts depend on these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ExitReason {
    Other = 1,
    Usage = 2,
    /// Unavailable, pending, or outcome unknown: retry later.
    Unavailable = 3,
    /// Not found or expired.
    NotFound = 4,
    /// An invalid certificate, proof or encoding.
    Invalid = 5,
    /// Another state exists at the sequence.
    Conflict = 6,
    /// The admin has revoked the app's grant, or the app has replaced the key.
    Revoked = 7,
}

/// An error that the command line itself detects.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct CommandError {
    reason: ExitReason,
    message: String,
}

impl ExitReason {
    /// Builds an error that ends the process with this exit code.
    pub fn to_error(self, message: impl Into<String>) -> anyhow::Error {
        anyhow::Error::new(CommandError {
            reason: self,
            message: message.into(),
        })
    }

    /// The reason of the outermost cause that has one.
    pub fn from_error(error: &anyhow::Error) -> Self {
        error
            .chain()
            .find_map(Self::from_cause)
            .unwrap_or(Self::Other)
    }

    fn from_cause(cause: &(dyn Error + 'static)) -> Option<Self> {
        if let Some(error) = cause.downcast_ref::<CommandError>() {
            Some(error.reason)
        } else if let Some(error) = cause.downcast_ref::<WriteError>() {
            Some(Self::from_write_error(error))
        } else if let Some(error) = cause.downcast_ref::<ReadError>() {
            Some(Self::from_read_error(error))
        } else if let Some(
            ForcedRecoveryError::PeersUnavailable { .. } | ForcedRecoveryError::PeersChanged,
        ) = cause.downcast_ref()
        {
            Some(Self::Unavailable)
        } else {
            cause.is::<ArtifactError>().then_some(Self::Invalid)
        }
    }

    fn from_write_error(error: &WriteError) -> Self {
        match error {
            _ if error.is_retryable() => Self::Unavailable,
            WriteError::InvalidFastQuorum { .. } => Self::Usage,
            WriteError::Conflict { .. }
            | WriteError::WrongPredecessor { .. }
            | WriteError::Equivocated { .. } => Self::Conflict,
            WriteError::WrongBlobCertificate { .. } => Self::Invalid,
            WriteError::Revoked | WriteError::KeyReplaced => Self::Revoked,
            WriteError::Read(error) => Self::from_read_error(error),
            _ => Self::Other,
        }
    }

    fn from_read_error(error: &ReadError) -> Self {
        match error {
            ReadError::InvalidEncoding { .. } => Self::Invalid,
            ReadError::Expired { .. } | ReadError::NotFound => Self::NotFound,
            ReadError::Pending | ReadError::Unavailable { .. } => Self::Unavailable,
        }
    }
}

/// Ends the process without running the C libraries' exit handlers. AWS-LC's handler frees its
/// random generator, and aborts the process if a background thread then asks for random bytes.
pub fn exit_process(exit_code: u8) -> ! {
    // Each command has already flushed its result and reported any failure to do so.
    let _ = std::io::stdout().flush();
    crate::log_queue::flush_log_queue();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(exit_code.into()) }
}
