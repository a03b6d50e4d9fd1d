//! Keeps the latest epoch of each network across restarts, apart from the network file and the app
//! directory, which may be read-only. See journal/following-epochs.md.

use crate::{FileError, create_directory, read_network_file, write_file_atomically};
use certda_core::{Epoch, Network, NetworkId};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A directory with one network file for each network id. Processes may share it.
#[derive(Clone, Debug)]
pub struct NetworkCache {
    directory: PathBuf,
}

impl NetworkCache {
    /// `directory` is created at the first amendment.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let directory = directory.into();
        Self { directory }
    }

    /// `certda` in `$XDG_STATE_HOME`, or in `~/.local/state`. `None` without a home directory.
    pub fn find_default() -> Option<Self> {
        let state_home = (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|path| path.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(Self::new(state_home.join("certda")))
    }

    /// The stored network file of `network_id`.
    pub fn get_path(&self, network_id: NetworkId) -> PathBuf {
        self.directory.join(format!("{network_id}.toml"))
    }

    /// `network` with the stored amendments that it lacks. A stored file that cannot be read is
    /// skipped with a warning, and one with a rival amendment is an error.
    pub fn extend_network(&self, network: Arc<Network>) -> Result<Arc<Network>, FileError> {
        let path = self.get_path(network.id());
        let Some(stored) = read_stored_network(&path) else {
            return Ok(network);
        };
        let amendments = stored.list_amendments(Epoch::FIRST).cloned();
        (network.apply_amendments(amendments).map(Arc::new)).map_err(|error| {
            FileError::new(&path, format!("it contradicts the network file: {error}"))
        })
    }

    /// Stores `network` durably, unless its epoch or a later one is stored.
    pub fn store_network(&self, network: &Network) -> Result<(), FileError> {
        create_directory(&self.directory)?;
        let _lock = File::open(&self.directory)
            .and_then(|directory| directory.lock().map(|()| directory))
            .map_err(|error| FileError::new(&self.directory, error))?;
        let path = self.get_path(network.id());
        match read_stored_network(&path) {
            Some(stored) if stored.epoch() >= network.epoch() => Ok(()),
            _ => write_file_atomically(&path, network.to_toml().as_bytes()),
        }
    }
}

fn read_stored_network(path: &Path) -> Option<Arc<Network>> {
    (path.exists().then(|| read_network_file(path))?)
        .inspect_err(|error| tracing::warn!(%error, "ignoring the stored epoch"))
        .ok()
}
