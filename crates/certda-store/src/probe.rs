//! A write that shows whether the disk works while the log is idle.

use crate::disk::BLOCK_BYTES;
use crate::error::allow_missing;
use crate::{Store, StoreError};
use std::io;

const PROBE_FILE: &str = "probe";

impl Store {
    /// Overwrites and syncs one block outside the log. A failure does not stop appends.
    pub fn probe_disk(&self) -> Result<(), StoreError> {
        let write_block = || {
            let file = allow_missing(self.disk.open_file(PROBE_FILE))?;
            let mut file = file.map_or_else(|| self.disk.create_file(PROBE_FILE), Ok)?;
            file.write_blocks(0, &[&[0; BLOCK_BYTES]])?;
            file.sync_data()
        };
        match write_block() {
            // Commits need no new descriptor, so a lack of descriptors says nothing about them.
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(()),
            result => Ok(result?),
        }
    }
}
