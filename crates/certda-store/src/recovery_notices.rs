//! The file `recoveries`: the latest recovery notice of each validator, this one included.

use crate::atomic_file::replace_file;
use crate::disk::{Disk, to_usize};
use crate::envelope::{seal_value, unseal_value};
use crate::error::allow_missing;
use crate::mark::Owner;
use crate::{Store, StoreError};
use certda_core::RecoveryNotice;
use std::io;

const NOTICE_FILE: &str = "recoveries";
/// Bounds the read of a file with a damaged length.
const MAX_NOTICE_FILE_BYTES: usize = 1 << 20;

impl Store {
    /// Empty if the file is missing or damaged. The peers then restore its content.
    pub fn read_recovery_notices(&self) -> Result<Vec<RecoveryNotice>, StoreError> {
        Ok(read_notices(&*self.disk, self.owner)?)
    }

    /// Replaces the file atomically. Calls must not overlap.
    pub fn write_recovery_notices(&self, notices: &[RecoveryNotice]) -> Result<(), StoreError> {
        let bytes = seal_value(&(self.owner, notices));
        self.run_with_reserve(|| Ok(replace_file(&*self.disk, NOTICE_FILE, &bytes)?))
    }
}

fn read_notices(disk: &dyn Disk, owner: Owner) -> io::Result<Vec<RecoveryNotice>> {
    let Some(file) = allow_missing(disk.open_file(NOTICE_FILE))? else {
        return Ok(Vec::new());
    };
    let bytes = file.read_range(0, to_usize(file.get_length()?).min(MAX_NOTICE_FILE_BYTES))?;
    let content: Option<(Owner, Vec<RecoveryNotice>)> = unseal_value(&bytes, NOTICE_FILE)?;
    let content = content.filter(|(found_owner, _)| *found_owner == owner);
    Ok(content.map_or_else(Vec::new, |(_, notices)| notices))
}
