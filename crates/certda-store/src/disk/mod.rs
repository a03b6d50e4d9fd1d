//! What the store needs from a disk: plain files and an ordered key-value index.

mod compaction;
mod deferred_index;
mod device_id;
mod directory;
mod identity;
mod isolated;
mod lsm_index;
mod memory;
mod memory_faults;
mod merge_filter;
mod table_check;
mod threads;

pub(crate) use directory::describe_error;
pub use directory::{open_data_directory, open_directory, open_validator_directory};
pub use identity::FileIdentity;
pub(crate) use lsm_index::BATCH_OVERHEAD_BYTES;
pub use memory::MemoryDisk;
pub use memory_faults::DiskSnapshot;
pub use threads::StallTimeouts;

use crate::RecoveryFile;
use bytes::Bytes;
use std::{collections::BTreeMap, io, sync::Arc};

/// Writes start and end at multiples of this, as `O_DIRECT` requires.
pub(crate) const BLOCK_BYTES: usize = 4096;
/// A power loss keeps or drops each sector of a write as a whole.
pub(crate) const SECTOR_BYTES: usize = 512;

/// New values by key; `None` deletes the key.
pub type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;
pub type KeyValue = (Vec<u8>, Vec<u8>);
/// Whether the entry with this key and value may be dropped.
pub type ExpiryFilter = Arc<dyn Fn(&[u8], &[u8]) -> bool + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// A further directory for closed segments.
#[derive(Clone)]
pub struct SegmentDirectory {
    /// For the log and the metrics.
    pub name: String,
    /// Whether it gives up its segments instead of taking more.
    pub is_retiring: bool,
    /// Called again after each failure, since another disk may have been mounted.
    pub open_disk: Arc<dyn Fn() -> io::Result<Arc<dyn Disk>> + Send + Sync>,
}

/// Files and an ordered key-value index: the real file system, or the simulation's.
pub trait Disk: Send + Sync + 'static {
    /// Sorted names of everything on the disk, the index included.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates or empties a file. Its name is durable after [`Self::sync_directory`].
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_space(&self) -> io::Result<DiskSpace>;
    /// The size at which the log moves to a new segment. At most 1 GiB.
    fn get_segment_bytes(&self) -> u32;
    /// Opens the index, or creates an empty one. At most one handle exists at a time.
    fn open_index(&self) -> io::Result<Arc<dyn KeyValueIndex>>;
    fn remove_index(&self) -> io::Result<()>;
    /// The directory of the index, if it is on another file system.
    fn open_index_disk(&self) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(None)
    }
    /// A hash of the serial numbers of its physical devices, if they have any.
    fn get_device_id(&self) -> Option<u64> {
        None
    }
    /// Those that extend this data directory.
    fn list_segment_directories(&self) -> Vec<SegmentDirectory> {
        Vec::new()
    }
    /// That of the validator that runs on this data directory.
    fn get_recovery_file(&self) -> Option<&RecoveryFile> {
        None
    }
    /// Called on a segment directory once the store is open, and its readers share their threads.
    fn shorten_read_timeout(&self) {}
}

pub trait DiskFile: Send + Sync {
    /// Returns fewer than `length` bytes only at the end of the file.
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Writes the concatenation of `parts`, and zeros up to the next multiple of 4,096 bytes.
    /// `offset` is such a multiple.
    fn write_blocks(&mut self, offset: u64, parts: &[&[u8]]) -> io::Result<()>;
    /// Extends the file with zeros to at least `length`, if the file system can reserve space.
    fn allocate_space(&self, length: u64) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    /// Sets [`FileIdentity::has_reserved_blocks`] of an empty file, if the file system can.
    fn reserve_blocks(&self) {}
    fn get_identity(&self) -> io::Result<FileIdentity>;
    /// Makes the content and length durable.
    fn sync_data(&self) -> io::Result<()>;
    /// Makes the identity durable too.
    fn sync_all(&self) -> io::Result<()>;
}

/// Reports corruption as `io::ErrorKind::InvalidData`.
pub trait KeyValueIndex: Send + Sync {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    /// The first `limit` entries in `start..end`, where `start` is below `end`.
    fn scan_range(&self, start: &[u8], end: &[u8], limit: usize) -> io::Result<Vec<KeyValue>>;
    /// Atomic, and durable on return.
    fn write_batch(&self, changes: &Changes) -> io::Result<()>;
    /// From now on, the index may drop the entries that `filter` matches at any time. The previous filter
    /// never applies to later batches.
    fn set_expiry_filter(&self, filter: Option<ExpiryFilter>);
    fn get_size_bytes(&self) -> u64;
    /// Makes the next batch start the merge of all earlier ones, which frees the deleted and expired entries.
    fn request_full_merge(&self) {}
    /// Checks about `max_bytes` more of the index's files, if it has any.
    fn scrub_files(&self, _max_bytes: u64) -> io::Result<()> {
        Ok(())
    }
}

/// Saturates on targets whose `usize` is narrower.
pub(crate) fn to_usize(value: u64) -> usize {
    usize::try_from(value).unwrap_or(usize::MAX)
}
