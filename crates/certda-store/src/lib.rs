//! The certda validator's segment log and index.
//!
//! Records go to append-only segment files, with one sync for each group. The log is also the
//! write-ahead log of the index: committed records are folded into an in-memory overlay, which a
//! checkpoint writes out in one atomic batch, so a restart replays only the log's tail. All logic
//! is above the [`Disk`] trait, and runs unchanged on a directory and on a [`MemoryDisk`].

mod atomic_file;
mod commit_marker;
mod device_file;
mod directories;
mod disk;
mod early_expiry;
mod envelope;
mod epoch_file;
mod error;
mod expired_ranges;
mod fragment_lists;
mod index;
mod index_origin;
mod log;
mod maintenance;
mod mark;
mod migration;
mod phase;
mod probe;
mod reads;
mod recovery_file;
mod recovery_notices;
mod relocation;
mod replay;
mod reserve_file;
mod retention;
mod run_check;
mod saved_locks;
mod scratch;
mod scrub;
mod space;
mod store;
mod synced_count;
mod types;
mod uncertified;
mod unlisted_segments;

pub use disk::{
    Changes, Disk, DiskFile, DiskSnapshot, DiskSpace, ExpiryFilter, FileIdentity, KeyValue,
    KeyValueIndex, MemoryDisk, SegmentDirectory, StallTimeouts, open_data_directory,
    open_directory, open_validator_directory,
};
pub use early_expiry::EarlyExpiredCertificate;
pub use epoch_file::EpochFile;
pub use error::StoreError;
pub use log::encoded_record::EncodedRecord;
pub use log::space_limits::SpaceClass;
pub use phase::Phase;
pub use recovery_file::RecoveryFile;
pub use scratch::ScratchFile;
pub use store::Store;
pub use types::*;
