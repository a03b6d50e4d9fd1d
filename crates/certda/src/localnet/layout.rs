//! The paths inside a generated network's directory.

use certda_core::{Epoch, ValidatorIndex};
use std::path::{Path, PathBuf};

pub(super) const NETWORK_FILE: &str = "network.toml";
/// Exists while a network is being written, and stays if that process is killed.
pub(super) const INCOMPLETE_MARKER_FILE: &str = "network.incomplete";
pub(super) const VALIDATOR_KEY_FILE: &str = "validator.key";
pub(super) const DATA_DIRECTORY: &str = "data";

#[derive(Clone, Debug)]
pub struct NetworkLayout {
    directory: PathBuf,
}

impl NetworkLayout {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
        }
    }
    pub fn directory(&self) -> &Path {
        &self.directory
    }
    pub fn network_file(&self) -> PathBuf {
        self.directory.join(NETWORK_FILE)
    }
    pub fn admin_key_file(&self) -> PathBuf {
        self.directory.join("admin.key")
    }
    pub fn apps_directory(&self) -> PathBuf {
        self.directory.join("apps")
    }
    pub fn app_directory(&self, app_index: usize) -> PathBuf {
        get_app_directory(&self.apps_directory(), app_index)
    }
    pub fn validators_directory(&self) -> PathBuf {
        self.directory.join("validators")
    }
    pub fn validator(&self, index: ValidatorIndex) -> ValidatorLayout {
        ValidatorLayout {
            directory: self.validators_directory().join(index.to_string()),
        }
    }
    /// The validator that takes the seat `index` once its amendment is certified.
    pub fn successor(&self, index: ValidatorIndex) -> ValidatorLayout {
        ValidatorLayout {
            directory: self.directory.join(format!("successors/{index}")),
        }
    }
    /// The validator that lost the seat `index` at the start of `epoch`.
    pub fn predecessor(&self, index: ValidatorIndex, epoch: Epoch) -> ValidatorLayout {
        ValidatorLayout {
            directory: self
                .directory
                .join(format!("retired/{index}-epoch-{epoch}")),
        }
    }
}

pub fn get_app_directory(apps_directory: &Path, app_index: usize) -> PathBuf {
    apps_directory.join(format!("app-{app_index}"))
}

#[derive(Clone, Debug)]
pub struct ValidatorLayout {
    directory: PathBuf,
}

impl ValidatorLayout {
    pub fn directory(&self) -> &Path {
        &self.directory
    }
    pub fn config_file(&self) -> PathBuf {
        self.directory.join("validator.toml")
    }
    pub fn key_file(&self) -> PathBuf {
        self.directory.join(VALIDATOR_KEY_FILE)
    }
    pub fn log_file(&self) -> PathBuf {
        self.directory.join("validator.log")
    }
    pub fn pid_file(&self) -> PathBuf {
        self.directory.join("validator.pid")
    }
    /// All that a disk loss takes.
    pub fn data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY)
    }
}
