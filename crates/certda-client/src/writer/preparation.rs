//! From a waiting call to a block for the window: the search for a first attempt, admission, and the blob.
//!
//! One call is prepared at a time, which gives the calls their order.

use super::admission::Permit;
use super::calls::{BlobSource, Post, WINDOW_LENGTH};
use super::context::Context;
use super::error::WriteError;
use super::first_attempt::find_first_attempt;
use super::history::{FirstAttempt, PostHistory};
use certda_core::{BlobId, Certificate, EncodedBlob, StateHeader, StateRoot, Timestamp, Verified};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// A block takes one of the window's permits for each started unit of its blob, so the window holds
/// 32 MiB, or one larger blob.
const BYTES_PER_PERMIT: u64 = 512 << 10;

#[derive(Clone)]
pub(super) enum BlobStorage {
    Unsent(EncodedBlob),
    Certified(Box<Verified<Certificate>>),
}

pub(super) struct Block {
    pub blob_id: BlobId,
    pub state_root: StateRoot,
    pub storage: BlobStorage,
    pub started_at: Timestamp,
    /// The calls before this index arrived before its intent was sent.
    pub view_index: u64,
    _window_permit: OwnedSemaphorePermit,
}

pub(super) enum Prepared {
    New(Box<Block>, Permit),
    Repeated(FirstAttempt),
}

pub(super) struct Preparation {
    pub context: Arc<Context>,
    pub history: Arc<Mutex<PostHistory>>,
    pub window_permits: Arc<Semaphore>,
    pub call_index: u64,
    pub post: Post,
    pub sequence: Option<u64>,
    pub head: Option<StateHeader>,
    pub deadline: Instant,
}

impl Preparation {
    pub async fn prepare_call(self) -> Result<Prepared, WriteError> {
        let (context, deadline) = (&self.context, self.deadline);
        let Post {
            source,
            state_root,
            reservation,
            ..
        } = self.post;
        // Before admission, since a retry sends nothing.
        if self.sequence.is_none()
            && self
                .history
                .lock()
                .may_be_retry(self.call_index, state_root)
        {
            let call = (self.call_index, (source.get_blob_id().await?, state_root));
            let search = find_first_attempt(context, &self.history, call, self.head, deadline);
            if let Some(first_attempt) = search.await? {
                return Ok(Prepared::Repeated(first_attempt));
            }
        }
        let size = source.get_size();
        let reservation = match reservation {
            Some(reservation) => reservation,
            None => context
                .admission
                .reserve_write(size, self.sequence, deadline)?
                .into(),
        };
        let count = size
            .unwrap_or(0)
            .div_ceil(BYTES_PER_PERMIT)
            .clamp(1, WINDOW_LENGTH);
        let window_permit =
            (self.window_permits).acquire_many_owned(u32::try_from(count).unwrap_or(u32::MAX));
        let Ok(Ok(_window_permit)) = timeout_at(reservation.start_deadline, window_permit).await
        else {
            let cause = "the window is full of earlier states that await a quorum";
            return Err(reservation.create_window_error(cause));
        };
        let permit = reservation.acquire_permit(context).await?;
        let blob_id = source.get_blob_id().await?;
        let storage = match source {
            BlobSource::Block { blob, .. } => BlobStorage::Unsent(blob.await?),
            BlobSource::Certified(own) => BlobStorage::Certified(own),
        };
        Ok(Prepared::New(
            Box::new(Block {
                blob_id,
                state_root,
                storage,
                started_at: context.client.environment.now(),
                view_index: 0,
                _window_permit,
            }),
            permit,
        ))
    }
}
