//! Frees the blobs of a window that cannot be finished at present, and loads them for the next call.

use super::WriteError;
use super::chain::Chain;
use super::dispersal::Upload;
use super::log::LOG_STAGE;
use certda_core::{EncodedBlob, StateHeader};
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
        for index in 0..self.window.len() {
            let entry = &self.window[index];
            if entry.unloaded_size.is_none() {
                continue;
            }
            let header = entry.header;
            if let Some(block) = blocks.remove(&header) {
                self.window[index].blob = Some(self.context.encode_blob(block).await?);
            } else if entry.upload == Upload::Eager {
                self.window[index].blob = Some(self.find_damaged_block(header, deadline).await?);
            }
            self.window[index].unloaded_size = None;
        }
        Ok(())
    }

    /// A block whose log record is damaged: from a repeated post, or from the validators.
    async fn find_damaged_block(
        &mut self,
        header: StateHeader,
        deadline: Instant,
    ) -> Result<EncodedBlob, WriteError> {
        let sequence = header.sequence;
        let posted_blobs: Vec<_> = (self.calls.iter())
            .filter(|call| call.sequence == Some(sequence))
            .filter_map(|call| Some(call.content.as_ref()?.blob.clone()))
            .collect();
        for blob in posted_blobs {
            if let Ok(Ok(blob)) = timeout_at(deadline, blob).await
                && blob.blob_id() == header.blob_id
            {
                return Ok(blob);
            }
        }
        let reader = self.context.create_reader(deadline);
        let bytes = (reader.get_blob(header.blob_id).await).map_err(|error| WriteError::Log {
            cause: format!("the block of sequence {sequence} is damaged; retrieval: {error}"),
        })?;
        self.context.encode_blob(bytes).await
    }
}
