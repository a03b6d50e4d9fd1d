//! Frees the blobs of a window that cannot be finished at present, and loads them for the next call.

use super::WriteError;
use super::chain::Chain;
use super::dispersal::Upload;
use super::log::LOG_STAGE;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

/// Until this is dropped, the writer refuses calls about states with [`WriteError::Overloaded`].
pub struct UnloadedBlobs {
    /// The sizes of the blobs that the next such call loads, from the write-ahead log or the validators.
    pub sizes: Vec<u64>,
    pub(super) _token: Arc<()>,
}

impl Chain {
    /// Returns the sizes of the window's unloaded blobs, including those of earlier calls.
    pub fn unload_blobs(&mut self) -> Vec<u64> {
        for entry in self.window.iter_mut().filter(|entry| entry.is_logged) {
            if let Some(blob) = entry.blob.take() {
                entry.unloaded_size = Some(blob.header().size);
            }
        }
        self.list_unloaded_sizes()
    }

    pub fn list_unloaded_sizes(&self) -> Vec<u64> {
        self.window
            .iter()
            .filter_map(|entry| entry.unloaded_size)
            .collect()
    }

    /// Leaves a certified blob that is not in the log to `retrieve_unlogged_blobs`. A damaged record
    /// ends the writer's round.
    pub async fn reload_blobs(&mut self, deadline: Instant) -> Result<(), WriteError> {
        let entries = self.window.iter();
        let headers =
            Vec::from_iter(entries.filter_map(|entry| entry.unloaded_size.and(Some(entry.header))));
        if headers.is_empty() {
            return Ok(());
        }
        let blocks = timeout_at(deadline, self.log.read_blocks(headers)).await;
        let mut blocks = blocks.map_err(|_| WriteError::Timeout { stage: LOG_STAGE })??;
        for index in 0..self.window.len() {
            let entry = &self.window[index];
            if entry.unloaded_size.is_none() {
                continue;
            }
            let header = entry.header;
            if let Some(block) = blocks.remove(&header) {
                self.window[index].blob = Some(self.context.encode_blob(block).await?);
            } else if entry.upload == Upload::Eager {
                return self.discard_damaged_entries(index, deadline).await;
            }
            self.window[index].unloaded_size = None;
        }
        Ok(())
    }

    /// Treats the entries from `index` on as those of a lost log, as a restart would. Recovery then
    /// finishes or replaces what the validators have of them.
    async fn discard_damaged_entries(
        &mut self,
        index: usize,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        // Moves the log's end before the damage, after which no record would be read again.
        let state = timeout_at(deadline, self.log.read_state()).await;
        state.map_err(|_| WriteError::Timeout { stage: LOG_STAGE })??;
        self.replacement_end = self.replacement_end.max(self.end_sequence());
        self.window.truncate(index);
        for entry in &mut self.window {
            entry.is_logged = false;
        }
        (self.context.unreturned.lock()).truncate_records(self.end_sequence());
        // Only a new round's promises show which of their intents a quorum may have accepted.
        (self.is_round_used_up, self.may_have_unseen_intent) = (true, true);
        Ok(())
    }
}
