//! Carries the part of a corrupt index that the segments cannot rebuild into the next index.
//!
//! That part is always in memory. With it, a rebuild starts from a checkpoint that lists no segment,
//! and is no lock loss. See journal/bugs/corrupt-index-is-lock-loss.md.

use crate::disk::{Changes, Disk, to_usize};
use crate::envelope::{seal_value, unseal_value};
use crate::error::allow_missing;
use crate::index::Index;
use crate::log::LogCursor;
use crate::mark::Owner;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

const SAVED_LOCKS_FILE: &str = "saved-locks";
const TEMPORARY_FILE: &str = "saved-locks.tmp";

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
        Self {
            owner,
            cursor: index.progress.cursor,
            entries: index.encode_lock_entries(),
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

    /// After a failure, the rebuild is a lock loss.
    pub fn write(&self, disk: &dyn Disk) {
        if let Err(error) = self.replace_file(disk) {
            tracing::error!(%error, "cannot save the locks of the corrupt index");
            let _ = disk.remove_file(TEMPORARY_FILE);
        }
    }

    fn replace_file(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut file = disk.create_file(TEMPORARY_FILE)?;
        file.write_blocks(0, &[&seal_value(self)])?;
        file.sync_all()?;
        disk.rename_file(TEMPORARY_FILE, SAVED_LOCKS_FILE)?;
        disk.sync_directory()
    }

    /// Called once a checkpoint covers the whole log.
    pub fn remove(disk: &dyn Disk) -> io::Result<()> {
        match allow_missing(disk.open_file(SAVED_LOCKS_FILE))? {
            Some(_) => disk.remove_file(SAVED_LOCKS_FILE),
            None => Ok(()),
        }
    }
}
