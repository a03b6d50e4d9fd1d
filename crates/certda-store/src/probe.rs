//! A write and a read that show whether a disk works while the log is idle.

use crate::disk::{BLOCK_BYTES, Disk};
use crate::error::{allow_missing, repeat_after_error};
use crate::{Store, StoreError};
use std::io;

const PROBE_FILE: &str = "probe";

impl Store {
    /// Overwrites, syncs and reads one block outside the log. A failure does not stop appends.
    pub fn probe_disk(&self) -> Result<(), StoreError> {
        probe_block(&*self.disk)
    }

    /// Whether the index is on another file system than the log.
    pub fn has_index_disk(&self) -> bool {
        self.index_disk.is_some()
    }

    /// [`Self::probe_disk`] for that file system.
    pub fn probe_index_disk(&self) -> Result<(), StoreError> {
        self.index_disk.as_deref().map_or(Ok(()), probe_block)
    }
}

fn probe_block(disk: &dyn Disk) -> Result<(), StoreError> {
    let write_and_read = || {
        let file = allow_missing(disk.open_file(PROBE_FILE))?;
        let mut file = file.map_or_else(|| disk.create_file(PROBE_FILE), Ok)?;
        file.write_blocks(0, &[&[0; BLOCK_BYTES]])?;
        file.sync_data()?;
        repeat_after_error(|| file.read_range(0, BLOCK_BYTES)).map(drop)
    };
    match write_and_read() {
        // Commits need no new descriptor, so a lack of descriptors says nothing about them.
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(()),
        result => Ok(result?),
    }
}
