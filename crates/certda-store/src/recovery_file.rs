//! Reveals that another data directory has voted for this validator since the present one last did.
//!
//! Any other directory, such as an empty mount point or a copy, must recover before it votes. The end of
//! each recovery is therefore also recorded outside the data directory.
//! See journal/bugs/run-on-empty-mount-point.md.

use crate::StoreError;
use crate::disk::describe_error;
use crate::envelope::{seal_value, unseal_value};
use crate::mark::{Mark, Owner};
use certda_core::Timestamp;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// A file on another file system than the data directory.
#[derive(Clone, Debug)]
pub struct RecoveryFile(pub PathBuf);

/// Whether the host offers no such file, as when its configuration is mounted read-only.
fn is_unavailable(error: &io::Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem};
    matches!(
        error.kind(),
        NotADirectory | NotFound | PermissionDenied | ReadOnlyFilesystem
    )
}

impl RecoveryFile {
    /// Adds a lock loss to `mark` if the file has a later recovery. A missing file is created without
    /// one, so that the next recovery needs no free block on its disk.
    pub(crate) fn check_mark(&self, owner: Owner, mark: &mut Mark) -> io::Result<()> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                // The next recovery reports a failure.
                let _ = self.replace_content(&seal_value(&(owner, Timestamp(0))));
                return Ok(());
            }
            Err(error) if is_unavailable(&error) => return Ok(()),
            result => result.map_err(describe_error("read", &self.0))?,
        };
        let name = self.0.display().to_string();
        if let Some((found_owner, recovered_until)) =
            unseal_value::<(Owner, Timestamp)>(&bytes, &name)?
            && found_owner == owner
            && recovered_until > mark.recovered_until
        {
            mark.add_lock_loss(&format!(
                "{name} shows that the validator has since run on another data directory"
            ));
        }
        Ok(())
    }

    /// Called before the first vote after a recovery. A directory that never votes leaves no record, so
    /// a start of all validators without their disks costs none of them its locks.
    pub(crate) fn record_recovery(
        &self,
        owner: Owner,
        recovered_until: Timestamp,
    ) -> io::Result<()> {
        let bytes = seal_value(&(owner, recovered_until));
        let result = (self.replace_content(&bytes))
            .or_else(|error| self.overwrite_content(&bytes).map_err(|_| error));
        match result.map_err(describe_error("write", &self.0)) {
            Err(error) if is_unavailable(&error) => {
                tracing::warn!(%error, "a return to an earlier data directory will not be detected; set recovery_file to a writable path on another disk");
                Ok(())
            }
            // `StoreError::DiskFull` would name no path, and stand for the data directory.
            result => result.map_err(io::Error::other),
        }
    }

    /// For the set-up of a new network.
    pub fn remove(&self) -> Result<(), StoreError> {
        match fs::remove_file(&self.0) {
            Err(error) if is_unavailable(&error) => Ok(()),
            result => Ok(result.map_err(describe_error("remove", &self.0))?),
        }
    }

    /// For a full disk, or a file that is mounted by itself. The content is within one sector.
    fn overwrite_content(&self, bytes: &[u8]) -> io::Result<()> {
        let mut file = File::options().write(true).open(&self.0)?;
        file.write_all(bytes)?;
        file.sync_all()
    }

    fn replace_content(&self, bytes: &[u8]) -> io::Result<()> {
        let path = std::path::absolute(&self.0)?;
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(temporary_path, &path)?;
        File::open(path.parent().unwrap_or(Path::new("/")))?.sync_all()
    }
}
