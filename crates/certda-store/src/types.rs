//! The values that the store's methods return.

use crate::{DiskSpace, Store, StoreError};
use certda_core::{AppId, AppState, BlobHeader, BlobId, CertificateKey, Timestamp};
use std::collections::BTreeMap;

/// Counts appends. Record `p` is durable once `commit` has returned a position of at least `p`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition(pub u64);

pub struct OpenedStore {
    pub store: Store,
    pub apps: BTreeMap<AppId, AppState>,
    /// Why locks may have been lost. Persists across restarts until `clear_lock_loss`.
    pub lock_loss: Option<String>,
    /// Whether no process has opened the store since `initialize`.
    pub is_first_open: bool,
}

/// A fragment in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentInfo {
    pub header: BlobHeader,
    /// The timestamp in its `Record::Fragment`.
    pub stored_timestamp: Timestamp,
}

/// What the index says about a blob.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlobStatus {
    /// The latest promise on an intact stored fragment.
    pub promised: Option<Timestamp>,
    /// The timestamp of the latest certificate whose `stored_blob_id` is this blob.
    pub certified: Option<Timestamp>,
    /// The latest `Subject::InvalidEncoding` certificate about this blob.
    pub invalid_encoding: Option<CertificateKey>,
    /// Set while the blob is in the missing list: the timestamp that a repaired fragment must carry.
    pub missing: Option<Timestamp>,
}

/// A certified blob with no intact fragment promised from `timestamp` or later, and no
/// invalid-encoding certificate that late. Ordered by fewest holders first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MissingBlob {
    /// The certificate's signer count.
    pub holder_count: u16,
    pub timestamp: Timestamp,
    pub blob_id: BlobId,
}

#[derive(Clone, Debug, Default)]
pub struct StoreStatistics {
    /// Log and index, as of the last `maintain_storage`.
    pub stored_bytes: u64,
    /// What may be appended before the disk counts as full, as of the last `maintain_storage`.
    pub writable_bytes: u64,
    pub segment_count: u64,
    pub missing_count: u64,
    /// Damaged records and segments, and read errors, since `open`. A rise means the inventory may have gaps.
    pub damage_count: u64,
    /// The index may list records that the log lacks, until `verify_segments` and the sweep in
    /// `maintain_storage` have ended. What they find raises `damage_count`. Also set while the scrub
    /// cannot read the index.
    pub has_unchecked_entries: bool,
    /// Whether no damage was found and no lock loss was cleared since `mark_restored`, across restarts.
    pub is_restored: bool,
    /// Since `open`.
    pub committed_bytes: u64,
    pub scrubbed_bytes: u64,
    /// The free space is still too small for an append that did not fit. Smaller ones may succeed.
    pub lacks_space: bool,
    /// Set once an append was refused because too much waits for a checkpoint. Identifies that checkpoint.
    pub blocking_checkpoint: Option<LogPosition>,
    /// Why appends are refused, if they are.
    pub write_error: Option<StoreError>,
    pub(crate) data_directory: DirectoryStatistics,
    pub(crate) index_directory: Option<DirectoryStatistics>,
}

/// The data directory or a segment directory, as of its last check.
#[derive(Clone, Debug, Default)]
pub struct DirectoryStatistics {
    /// Empty for the data directory.
    pub name: String,
    pub is_retiring: bool,
    /// Whether its segments count as lost. The figures below are then zero.
    pub has_failed: bool,
    /// Why it has failed, or why it cannot take or give up segments.
    pub problem: Option<String>,
    pub segment_count: u64,
    pub stored_bytes: u64,
    /// What it may still take.
    pub writable_bytes: u64,
    /// The size of its file system.
    pub total_bytes: u64,
}

impl DirectoryStatistics {
    pub(crate) fn set_space(&mut self, space: DiskSpace, writable_bytes: u64) {
        (self.total_bytes, self.writable_bytes) = (space.total_bytes, writable_bytes);
    }
}
