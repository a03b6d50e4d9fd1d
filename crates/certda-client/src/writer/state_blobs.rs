//! Bounds the blobs that a writer's concurrent state posts hold.
//!
//! A post beyond the budget leaves its blob in the cache, and retrieves it later if it has expired.
//! The post that the chain is preparing never waits, since those with the budget may be later ones.

use super::context::Context;
use crate::ReadError;
use bytes::Bytes;
use certda_core::{BlobId, Certificate, EncodedBlob, Verified};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;

/// A full window, and 16 MiB for the posts that wait for it.
pub(super) const STATE_BLOB_BUDGET_BYTES: u32 = 48 << 20;
/// What a retrieval reserves until a fragment shows the size.
const INITIAL_RETRIEVAL_BYTES: u64 = 256 << 10;

/// One post's part of the budget.
pub(super) struct BlobReservation {
    context: Arc<Context>,
    permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// Notified when the chain needs the blob.
    pub is_due: Notify,
}

fn count_permits(size: u64) -> u32 {
    u32::try_from(size)
        .unwrap_or(u32::MAX)
        .min(STATE_BLOB_BUDGET_BYTES)
}

impl BlobReservation {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        Arc::new(Self {
            context,
            permit: Mutex::default(),
            is_due: Notify::new(),
        })
    }

    fn try_grow(&self, size: u64) -> bool {
        let mut permit = self.permit.lock();
        let held_bytes = permit.as_ref().map_or(0, |held| held.num_permits() as u64);
        let added_count = count_permits(size).saturating_sub(count_permits(held_bytes));
        let budget = self.context.state_blob_budget.clone();
        match (budget.try_acquire_many_owned(added_count), &mut *permit) {
            (Ok(added), Some(held)) => held.merge(added),
            (Ok(added), None) => *permit = Some(added),
            (Err(_), _) => return false,
        }
        true
    }

    /// Leaves the blob in the cache if the budget is full.
    pub fn take_cached_blob(&self, blob_id: BlobId) -> Option<EncodedBlob> {
        (self.context.blob_cache).take_blob_if(blob_id, |size| self.try_grow(size))
    }

    pub async fn retrieve_blob(
        self: Arc<Self>,
        certificate: &Verified<Certificate>,
        deadline: Instant,
    ) -> Result<Bytes, ReadError> {
        let (context, mut size) = (&self.context, INITIAL_RETRIEVAL_BYTES);
        loop {
            *self.permit.lock() = None;
            let acquisition =
                (context.state_blob_budget.clone()).acquire_many_owned(count_permits(size));
            let permit = tokio::select! {
                biased;
                permit = acquisition => permit.ok(),
                () = self.is_due.notified() => None,
            };
            let (reader, blob_id) = (
                context.create_reader(deadline),
                certificate.subject.blob_id(),
            );
            if permit.is_none() {
                return match context.blob_cache.take_blob(blob_id) {
                    Some(blob) => Ok(blob.bytes()),
                    None => reader.get_certified_blob(certificate).await,
                };
            }
            *self.permit.lock() = permit;
            let (reservation, (sender, mut refused_sizes)) = (self.clone(), mpsc::channel(1));
            let try_grow = move |size| {
                let is_reserved = reservation.try_grow(size);
                if !is_reserved {
                    let _ = sender.try_send(size);
                }
                is_reserved
            };
            if let Some(blob) = context.blob_cache.take_blob_if(blob_id, &try_grow) {
                return Ok(blob.bytes());
            }
            let reader = reader.with_reservation(try_grow);
            tokio::select! {
                biased;
                Some(refused_size) = refused_sizes.recv() => size = refused_size,
                result = reader.get_certified_blob(certificate) => return result,
            }
        }
    }
}
