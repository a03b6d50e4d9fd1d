//! Tells a torn last write from synced records that were zeroed or cut off.
//!
//! After the log's sync, each commit writes the log's record count to a separate file, and syncs that.
//! So the count covers every vote that has left, and no power loss leaves it ahead of the log.
//! See journal/bugs/zeroed-tail-passes-as-torn-write.md.

use crate::disk::{BLOCK_BYTES, Disk, DiskFile};
use crate::envelope::{seal_value, unseal_value};
use crate::error::{allow_missing, is_transient, repeat_after_error};
use crate::mark::Mark;
use std::{io, sync::Arc};

const SYNCED_COUNT_FILE: &str = "synced";

/// A lower bound on the records that the log has synced.
#[derive(Clone, Copy)]
pub(crate) struct SyncedCount(Option<u32>);

impl SyncedCount {
    /// A missing, damaged or unreadable file is no evidence of a loss.
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        let Some(file) = allow_missing(disk.open_file(SYNCED_COUNT_FILE))? else {
            return Ok(Self(None));
        };
        let bytes = repeat_after_error(|| file.read_range(0, BLOCK_BYTES)).unwrap_or_default();
        Ok(Self(unseal_value(&bytes, SYNCED_COUNT_FILE)?))
    }

    /// Whether the record after the first `record_count` ones was synced. Both counts wrap.
    pub fn exceeds(self, record_count: u32) -> bool {
        (self.0).is_some_and(|count| count.wrapping_sub(record_count).cast_signed() > 0)
    }
}

pub(crate) struct SyncedCountWriter {
    disk: Arc<dyn Disk>,
    file: Option<Box<dyn DiskFile>>,
}

impl SyncedCountWriter {
    /// Removes a count above the log's `record_count`, once `mark` has recorded that loss. Then allocates
    /// the file, so that no commit needs a new block or descriptor. `record_count` may include torn records.
    pub fn open(disk: Arc<dyn Disk>, mark: &mut Mark, record_count: u32) -> io::Result<Self> {
        if SyncedCount::read(&*disk)?.exceeds(record_count) {
            mark.save_lock_loss(&*disk)?;
            disk.remove_file(SYNCED_COUNT_FILE)?;
            disk.sync_directory()?;
        }
        let mut writer = Self { disk, file: None };
        let result = (writer.open_file()).and_then(|file| file.allocate_space(BLOCK_BYTES as u64));
        allow_transient(result)?;
        Ok(writer)
    }

    /// Called once `record_count` records are durable, and before any vote on them leaves. Without space
    /// or a descriptor it keeps the earlier count, since the commit itself has succeeded.
    pub fn write_count(&mut self, record_count: u32) -> io::Result<()> {
        let bytes = seal_value(&record_count);
        allow_transient(self.open_file().and_then(|file| {
            file.write_blocks(0, &[&bytes])?;
            file.sync_data()
        }))
    }

    fn open_file(&mut self) -> io::Result<&mut Box<dyn DiskFile>> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                let file = allow_missing(self.disk.open_file(SYNCED_COUNT_FILE))?;
                let file = file.map_or_else(|| self.disk.create_file(SYNCED_COUNT_FILE), Ok)?;
                self.disk.sync_directory()?;
                file
            }
        };
        Ok(self.file.insert(file))
    }
}

fn allow_transient(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if is_transient(&error) => Ok(()),
        result => result,
    }
}
