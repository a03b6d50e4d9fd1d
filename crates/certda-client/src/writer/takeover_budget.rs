//! Accounts for the blobs that recovery retrieves for pending headers, because the log lacks them.

use super::WriteError;
use super::context::Context;
use bytes::Bytes;
use certda_core::BlobId;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// Returns its bytes to a [`TakeoverBudget`] when it is dropped.
pub type MemoryGuard = Box<dyn Send>;

/// The memory that several writers share for the blocks of lost logs.
pub trait TakeoverBudget: Send + Sync {
    /// `None` if `size` bytes are not free. The writer then first finishes the earlier blocks.
    fn try_reserve(&self, size: u64) -> Option<MemoryGuard>;

    /// For the chain's next block. Must not depend on the end of the app's posts, which wait for it.
    fn wait_for_bytes(&self, size: u64) -> BoxFuture<'_, MemoryGuard>;
}

/// One blob's part of the budget.
pub(super) struct TakeoverReservation {
    context: Arc<Context>,
    is_next_block: bool,
    /// With its size.
    guard: Mutex<Option<(u64, MemoryGuard)>>,
}

struct GuardedBytes {
    bytes: Bytes,
    _guard: Option<MemoryGuard>,
}

impl AsRef<[u8]> for GuardedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl TakeoverReservation {
    pub fn new(context: Arc<Context>, is_next_block: bool) -> Arc<Self> {
        Arc::new(Self {
            context,
            is_next_block,
            guard: Mutex::default(),
        })
    }

    /// After `false`, it holds nothing.
    pub fn try_grow(&self, size: u64) -> bool {
        let mut guard = self.guard.lock();
        let held_bytes = guard.as_ref().map_or(0, |(size, _)| *size);
        let Some(budget) = (self.context.takeover_budget.get()).filter(|_| size > held_bytes)
        else {
            return true;
        };
        *guard = None;
        *guard = budget.try_reserve(size).map(|guard| (size, guard));
        guard.is_some()
    }

    /// The result holds the memory until its last slice is dropped.
    pub async fn retrieve_blob(
        self: Arc<Self>,
        blob_id: BlobId,
        deadline: Instant,
    ) -> Result<Bytes, WriteError> {
        let create_reader = || self.context.create_reader(deadline);
        let Some(budget) = self.context.takeover_budget.get() else {
            return Ok(create_reader().get_blob(blob_id).await?);
        };
        let stage = "memory for the pending blocks of a lost log";
        let bytes = loop {
            let (reservation, (sender, mut refused_sizes)) = (self.clone(), mpsc::channel(1));
            let reader = create_reader().with_reservation(move |size| {
                let is_reserved = reservation.try_grow(size);
                if !is_reserved {
                    let _ = sender.try_send(size);
                }
                is_reserved
            });
            let size = tokio::select! {
                biased;
                Some(size) = refused_sizes.recv() => size,
                result = reader.get_blob(blob_id) => break result?,
            };
            if !self.is_next_block {
                return Err(WriteError::Timeout { stage });
            }
            let guard = timeout_at(deadline, budget.wait_for_bytes(size)).await;
            *self.guard.lock() = Some((size, guard.map_err(|_| WriteError::Timeout { stage })?));
        };
        let size = bytes.len() as u64;
        let _guard = self.guard.lock().take().map(|(held_bytes, guard)| {
            let smaller_guard = (size < held_bytes).then(|| budget.try_reserve(size));
            smaller_guard.flatten().unwrap_or(guard)
        });
        Ok(Bytes::from_owner(GuardedBytes { bytes, _guard }))
    }
}
