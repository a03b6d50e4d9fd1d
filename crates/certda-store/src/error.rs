//! The store's error type. Internally errors are `io::Error`s, distinguished by their kind.

use std::io;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Ends by itself when disk space is free again.
    #[error("the disk is full")]
    DiskFull,
    /// Too many appended bytes are waiting for a commit or a checkpoint.
    #[error("the write backlog is full")]
    BacklogFull,
    /// An operation failed. After a failed write or sync no later append or commit succeeds, and
    /// `StoreStatistics::write_error` says so; reads go on.
    #[error("{0}")]
    Failed(String),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if is_disk_full(&error) {
            Self::DiskFull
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
