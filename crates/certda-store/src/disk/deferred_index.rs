//! An index that is not on the disk yet. Even an empty tree takes space, which a full disk lacks.

use super::lsm_index::LsmIndex;
use super::{Changes, ExpiryFilter, KeyValue, KeyValueIndex};
use std::{io, path::PathBuf, sync::OnceLock};

/// Reads as empty until its first batch creates the tree.
pub(super) struct DeferredIndex {
    path: PathBuf,
    tree: OnceLock<LsmIndex>,
}

impl DeferredIndex {
    pub(super) fn new(path: PathBuf) -> Self {
        let tree = OnceLock::new();
        Self { path, tree }
    }
}

impl KeyValueIndex for DeferredIndex {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.tree.get().map_or(Ok(None), |tree| tree.get_value(key))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], limit: usize) -> io::Result<Vec<KeyValue>> {
        (self.tree.get()).map_or(Ok(Vec::new()), |tree| tree.scan_range(start, end, limit))
    }

    /// The store writes one batch at a time, so the tree is opened once.
    fn write_batch(&self, changes: &Changes) -> io::Result<()> {
        let tree = match self.tree.get() {
            Some(tree) => tree,
            None => {
                let tree = LsmIndex::open(self.path.clone())?;
                self.tree.get_or_init(|| tree)
            }
        };
        tree.write_batch(changes)
    }

    fn set_expiry_filter(&self, filter: Option<ExpiryFilter>) {
        if let Some(tree) = self.tree.get() {
            tree.set_expiry_filter(filter);
        }
    }

    fn get_size_bytes(&self) -> u64 {
        self.tree.get().map_or(0, LsmIndex::get_size_bytes)
    }

    fn request_full_merge(&self) {
        self.tree.get().inspect(|tree| tree.request_full_merge());
    }

    fn scrub_files(&self, max_bytes: u64) -> io::Result<()> {
        (self.tree.get()).map_or(Ok(()), |tree| tree.scrub_files(max_bytes))
    }
}
