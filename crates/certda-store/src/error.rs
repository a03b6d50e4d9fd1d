//! The store's error type. Internally errors are `io::Error`s, distinguished by their kind.

use std::{io, time::Duration};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Ends by itself when disk space is free again.
    #[error("the disk is full")]
    DiskFull,
    /// Too many appended bytes are waiting for a commit or a checkpoint.
    #[error("the write backlog is full")]
    BacklogFull,
    /// A slow segment directory has as many waiting reads as it may. A retry can succeed.
    #[error("{SlowDirectoryError}")]
    SlowDirectory,
    /// An operation failed. After a failed write or sync no later append or commit succeeds, and
    /// `StoreStatistics::write_error` says so; reads go on.
    #[error("{0}")]
    Failed(String),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if is_disk_full(&error) {
            Self::DiskFull
        } else if (error.get_ref()).is_some_and(|cause| cause.is::<SlowDirectoryError>()) {
            Self::SlowDirectory
        } else {
            Self::Failed(error.to_string())
        }
    }
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded)
}

/// Whether the operation failed for lack of a resource or in a read of the index, so that a retry is safe.
pub(crate) fn is_transient(error: &io::Error) -> bool {
    is_disk_full(error) || error.kind() == io::ErrorKind::ResourceBusy
}

/// For the error of an operation that wrote nothing to the disk. Only corruption stays final.
pub(crate) fn make_transient(error: io::Error) -> io::Error {
    match is_corrupt_index(&error) {
        true => error,
        false => io::Error::new(io::ErrorKind::ResourceBusy, error),
    }
}

pub(crate) fn is_corrupt_index(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

pub(crate) fn report_corrupt_index(cause: impl std::fmt::Display) -> io::Error {
    let message = format!("the index is missing or corrupt: {cause}");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Turns `NotFound` into `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn is_read_only(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem
}

/// An operation on a segment directory has timed out, and has not returned yet.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("it is stalled: an operation takes more than {timeout:.0?}")]
pub(crate) struct StallError {
    pub timeout: Duration,
    /// Whether `timeout` is long enough for the directory to count as failed.
    pub is_final: bool,
}

impl From<StallError> for io::Error {
    fn from(stall: StallError) -> Self {
        match stall.is_final {
            true => Self::new(io::ErrorKind::NotConnected, stall),
            false => Self::new(io::ErrorKind::ResourceBusy, stall),
        }
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("reads are refused, because the directory is slow or stalled")]
pub(crate) struct SlowDirectoryError;

impl From<SlowDirectoryError> for io::Error {
    fn from(error: SlowDirectoryError) -> Self {
        Self::new(io::ErrorKind::ResourceBusy, error)
    }
}

pub(crate) fn is_stall(error: &io::Error) -> bool {
    (error.get_ref()).is_some_and(|cause| cause.is::<StallError>())
}

/// The path of a segment directory leads to another disk than the validator's.
pub(crate) fn report_absent_directory(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::NotConnected, message.into())
}

/// Whether a file or its segment directory is known to be gone, so that no retry is worth waiting for.
pub(crate) fn is_absent(error: &io::Error) -> bool {
    use io::ErrorKind::{NotConnected, NotFound};
    matches!(error.kind(), NotFound | NotConnected)
}

/// For an `operation` that writes nothing, and whose failure has a cost.
pub(crate) fn repeat_after_error<T>(operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    operation().or_else(|_| operation())
}
