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

    /// For a key that has never had a seat, beside a data directory that a validator has used.
    pub fn create_unknown_key_error(&self, data_directory: &Path) -> FileError {
        let cause = format!(
            "this key belongs to no validator of the network, and {} holds a validator's data; restore that validator's key, or use a new data_directory to wait for a seat",
            data_directory.display()
        );
        FileError::new(&self.path, cause)
    }

    /// The file that holds the previous key. A rename onto a symbolic link would leave that key at its target.
    fn resolve_key_path(&self) -> PathBuf {
        (self.path.canonicalize()).unwrap_or_else(|_| self.path.clone())
    }

    fn replace_key_file(&self, target: &Path) -> std::io::Result<()> {
        let has_two_links = self.path.is_symlink() && self.next_path.is_symlink();
        // A relative link would not survive the move to another directory.
        let source = match has_two_links {
            true => self.next_path.canonicalize()?,
            false => self.next_path.clone(),
        };
        std::fs::rename(source, target)?;
        File::open(target.parent().unwrap_or(target))?.sync_all()?;
        match has_two_links {
            true => std::fs::remove_file(&self.next_path),
            false => Ok(()),
        }
    }
}

impl NextKeySource for KeyFiles {
    fn read_next_keys(&self) -> Result<Option<ValidatorKeys>, FileError> {
        // The target of a link may be on a volume that is not mounted yet.
        match self.next_path.symlink_metadata() {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            _ => read_keys(&self.next_path).map(Some),
        }
    }

    fn erase_previous_keys(&self) {
        let target = self.resolve_key_path();
        let (path, next_path) = (target.display(), self.next_path.display());
        match self.replace_key_file(&target) {
            Ok(()) => tracing::info!(%path, "the key file now holds the new key"),
            Err(error) => {
                tracing::warn!(%error, "cannot erase the previous key; move {next_path} to {path}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::os::unix::fs::symlink;

    #[test]
    fn a_rotation_replaces_the_target_of_a_linked_key_file() {
        for is_next_linked in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let [path, next_path, volume] =
                ["key", "key.next", "volume"].map(|name| directory.path().join(name));
            fs::create_dir(&volume).unwrap();
            fs::write(volume.join("first"), "previous").unwrap();
            symlink("volume/first", &path).unwrap();
            if is_next_linked {
                symlink("volume/second", &next_path).unwrap();
            }
            fs::write(&next_path, "next").unwrap();

            let files = KeyFiles { path, next_path };
            files.erase_previous_keys();
            assert!(files.path.is_symlink() && files.next_path.symlink_metadata().is_err());
            assert_eq!(fs::read(volume.join("first")).unwrap(), b"next");
            assert_eq!(volume.read_dir().unwrap().count(), 1);
        }
    }
}
