//! Carries the part of a corrupt or lost index that the segments cannot rebuild into the next index.
//!
//! That part is always in memory. With it, a rebuild starts from a checkpoint that lists no segment,
//! and is no lock loss. Each new segment replaces a copy in `locks`, and a rebuild reads `saved-locks`.
//! See journal/bugs/corrupt-index-is-lock-loss.md.

use crate::atomic_file::replace_file;
use crate::disk::{Changes, Disk, to_usize};
use crate::envelope::{seal_value, unseal_value};
use crate::error::{allow_missing, is_disk_full, is_transient};
use crate::index::Index;
use crate::log::LogCursor;
use crate::mark::Owner;
use crate::retention::ExpiryClock;
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::Timestamp;
use std::io;

const SAVED_LOCKS_FILE: &str = "saved-locks";
const COPY_FILE: &str = "locks";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedLocks {
    owner: Owner,
    /// `entries` cover the log up to here.
    pub cursor: LogCursor,
    /// The first batch of the next index.
    pub entries: Changes,
}

impl SavedLocks {
    pub fn from_index(index: &Index, owner: Owner) -> Self {
        Self::new(index, owner, index.progress.clock, index.progress.horizon)
    }

    /// It lacks the expiry clock, which may be far ahead of it by the time of a rebuild.
    pub fn create_copy(index: &Index, owner: Owner) -> Self {
        Self::new(index, owner, ExpiryClock::default(), Timestamp(0))
    }

    fn new(index: &Index, owner: Owner, clock: ExpiryClock, horizon: Timestamp) -> Self {
        Self {
            owner,
            cursor: index.progress.cursor,
            entries: index.encode_lock_entries(clock, horizon),
        }
    }

    /// Makes the copy the input of a rebuild, unless that has an intact one.
    pub fn promote_copy(disk: &dyn Disk, owner: Owner) -> io::Result<()> {
        if Self::read(disk, owner)?.is_some() {
            return Ok(());
        }
        match allow_missing(disk.rename_file(COPY_FILE, SAVED_LOCKS_FILE)) {
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result.and_then(|_| disk.sync_directory()),
        }
    }

    /// Without space or a descriptor, it removes the previous copy, which may precede a lock loss.
    pub fn write_copy(&self, disk: &dyn Disk) -> io::Result<()> {
        match replace_file(disk, COPY_FILE, &seal_value(self)) {
            Err(error) if is_transient(&error) => {
                allow_missing(disk.remove_file(COPY_FILE))?;
                disk.sync_directory()
            }
            result => result,
        }
    }

    /// `None` if the file is missing, damaged or another validator's.
    pub fn read(disk: &dyn Disk, owner: Owner) -> io::Result<Option<Self>> {
        let Some(file) = allow_missing(disk.open_file(SAVED_LOCKS_FILE))? else {
            return Ok(None);
        };
        let bytes = file.read_range(0, to_usize(file.get_length()?))?;
        let saved: Option<Self> = unseal_value(&bytes, SAVED_LOCKS_FILE)?;
        Ok(saved.filter(|saved| saved.owner == owner))
    }

    /// After a failure, the rebuild uses the copy.
    pub fn write(&self, disk: &dyn Disk) {
        if let Err(error) = replace_file(disk, SAVED_LOCKS_FILE, &seal_value(self)) {
            tracing::error!(%error, "cannot save the locks of the corrupt index");
        }
    }

    /// Called once a checkpoint covers the whole log.
    pub fn remove(disk: &dyn Disk) -> io::Result<()> {
        match allow_missing(disk.open_file(SAVED_LOCKS_FILE))? {
            Some(_) => disk.remove_file(SAVED_LOCKS_FILE),
            None => Ok(()),
        }
    }
}
