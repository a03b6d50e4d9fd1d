//! The key file of a validator process, and the second one of a rotation.

use crate::config::ValidatorConfig;
use crate::epochs::NextKeySource;
use certda_client::{FileError, KeyRole, read_key_file};
use certda_core::{Epoch, ValidatorKeys};
use std::fs::File;
use std::path::{Path, PathBuf};

pub(crate) struct KeyFiles {
    path: PathBuf,
    next_path: PathBuf,
}

fn read_keys(path: &Path) -> Result<ValidatorKeys, FileError> {
    read_key_file(path, KeyRole::Validator).map(ValidatorKeys::from_seed)
}

impl KeyFiles {
    pub fn new(config: &ValidatorConfig) -> Self {
        Self {
            path: config.key.clone(),
            next_path: config.get_next_key_path(),
        }
    }

    pub fn read_current_keys(&self) -> Result<ValidatorKeys, FileError> {
        read_keys(&self.path)
    }

    /// For a retired key, beside a data directory that has the seat in `epoch` with another one.
    pub fn create_outdated_key_error(&self, epoch: Epoch) -> FileError {
        let cause = format!(
            "this key has been replaced, and the data directory belongs to the seat's key of epoch {epoch}; restore that key file"
        );
        FileError::new(&self.path, cause)
    }

    fn replace_key_file(&self) -> std::io::Result<()> {
        std::fs::rename(&self.next_path, &self.path)?;
        let path = std::path::absolute(&self.path)?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()
    }
}

impl NextKeySource for KeyFiles {
    fn read_next_keys(&self) -> Option<ValidatorKeys> {
        let result = self.next_path.exists().then(|| read_keys(&self.next_path));
        (result?.inspect_err(|error| tracing::error!(%error, "cannot read the next key"))).ok()
    }

    fn erase_previous_keys(&self) {
        let (path, next_path) = (self.path.display(), self.next_path.display());
        match self.replace_key_file() {
            Ok(()) => tracing::info!(%path, "the key file now holds the new key"),
            Err(error) => {
                tracing::warn!(%error, "cannot erase the previous key; move {next_path} to {path}");
            }
        }
    }
}
