//! Frees the blobs of a window that cannot be finished at present, and loads them for the next call.

use super::WriteError;
use super::chain::Chain;
use super::dispersal::Upload;
use super::log::LOG_STAGE;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

/// Until this is dropped, the writer refuses calls about states with [`WriteError::Overloaded`].
pub struct UnloadedBlobs {
    /// What the next such call loads, from the write-ahead log or the validators.
    pub byte_count: u64,
    pub(super) _token: Arc<()>,
}

impl Chain {
    /// Returns the bytes of the window's unloaded blobs, including those of earlier calls.
    pub fn unload_blobs(&mut self) -> u64 {
        for entry in self.window.iter_mut().filter(|entry| entry.is_logged) {
            if let Some(blob) = entry.blob.take() {
                entry.unloaded_size = Some(blob.header().size);
            }
        }
        self.window
            .iter()
            .filter_map(|entry| entry.unloaded_size)
            .sum()
    }

    /// Leaves a certified blob that is not in the log to `retrieve_unlogged_blobs`.
    pub async fn reload_blobs(&mut self, deadline: Instant) -> Result<(), WriteError> {
        if self
            .window
            .iter()
            .all(|entry| entry.unloaded_size.is_none())
        {
            return Ok(());
        }
        let blocks = timeout_at(deadline, self.log.read_blocks()).await;
        let mut blocks = blocks.map_err(|_| WriteError::Timeout { stage: LOG_STAGE })??;
        for entry in self
            .window
            .iter_mut()
            .filter(|entry| entry.unloaded_size.is_some())
        {
            if let Some(block) = blocks.remove(&entry.header) {
                entry.blob = Some(self.context.encode_blob(block).await?);
            } else if entry.upload == Upload::Eager {
                let cause = format!("the block of sequence {} is damaged", entry.header.sequence);
                return Err(WriteError::Log { cause });
            }
            entry.unloaded_size = None;
        }
        Ok(())
    }
}
