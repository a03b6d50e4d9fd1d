//! The file `recoveries`: the latest recovery notice of each validator, this one included.
//!
//! A peer's recovery waits for a write to it, so it is preallocated and overwritten, which a full disk allows.
//! Each seat has its own sector, which a power loss keeps or drops as a whole.

use crate::disk::{DiskFile, SECTOR_BYTES};
use crate::envelope::{seal_value, unseal_value};
use crate::error::{allow_missing, is_transient};
use crate::log::segment::round_up_to_block;
use crate::mark::Owner;
use crate::{Store, StoreError};
use certda_core::RecoveryNotice;
use std::io;

const NOTICE_FILE: &str = "recoveries";

impl Store {
    /// Allocates the file, and returns the durable notice of each seat. The peers restore a missing or damaged one.
    pub fn load_recovery_notices(
        &self,
        seat_count: usize,
    ) -> Result<Vec<Option<RecoveryNotice>>, StoreError> {
        let length = seat_count * SECTOR_BYTES;
        let mut bytes = Vec::new();
        if let Some(file) = allow_missing(self.disk.open_file(NOTICE_FILE))? {
            // After a process kill, the content may not be on stable storage yet.
            file.sync_data()?;
            bytes.extend(file.read_range(0, length)?);
        }
        bytes.resize(length, 0);
        match self.allocate_notice_file(length) {
            Err(error) if !is_transient(&error) => return Err(error.into()),
            _ => {}
        }
        let decode_sector = |sector| {
            let content: Option<(Owner, RecoveryNotice)> = unseal_value(sector, NOTICE_FILE)?;
            Ok(content.and_then(|(owner, notice)| (owner == self.owner).then_some(notice)))
        };
        bytes.chunks(SECTOR_BYTES).map(decode_sector).collect()
    }

    /// `notices` has an entry for each seat. Calls must not overlap.
    pub fn write_recovery_notices(
        &self,
        notices: &[Option<RecoveryNotice>],
    ) -> Result<(), StoreError> {
        let bytes = Vec::from_iter(notices.iter().flat_map(|notice| {
            let mut sector = notice.map_or_else(Vec::new, |own| seal_value(&(self.owner, own)));
            sector.resize(SECTOR_BYTES, 0);
            sector
        }));
        self.run_with_reserve(|| {
            let mut file = self.allocate_notice_file(bytes.len())?;
            file.write_blocks(0, &[&bytes])?;
            Ok(file.sync_data()?)
        })
    }

    fn allocate_notice_file(&self, length: usize) -> io::Result<Box<dyn DiskFile>> {
        let file = allow_missing(self.disk.open_file(NOTICE_FILE))?;
        let file = file.map_or_else(|| self.disk.create_file(NOTICE_FILE), Ok)?;
        self.disk.sync_directory()?;
        file.allocate_space(round_up_to_block(length as u64))?;
        Ok(file)
    }
}
