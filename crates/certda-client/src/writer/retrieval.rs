//! Where a writer finds a blob that some validators lack: in a waiting call, or by a read under a budget.

use super::context::Context;
use super::error::WriteError;
use crate::{ReadError, Reader};
use bytes::Bytes;
use certda_core::{BlobId, Certificate, EncodedBlob, StateHeader, StateRoot, Verified};
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::{Semaphore, mpsc, watch};

const DEFAULT_BUDGET_BYTES: u32 = 48 << 20;

/// Encodes the blob when it is first polled, so a refused call costs no encoding.
pub(super) type LazyBlob = Shared<BoxFuture<'static, Result<EncodedBlob, WriteError>>>;

/// Returns its bytes to a [`RetrievalBudget`] when it is dropped.
pub type MemoryGuard = Box<dyn Send>;

/// The memory for the blobs that writers retrieve. A writer keeps each only until a quorum has its
/// fragments, and holds no guard while it waits for another.
pub trait RetrievalBudget: Send + Sync {
    /// `None` if `size` bytes are not free.
    fn try_reserve(&self, size: u64) -> Option<MemoryGuard>;

    /// Must not depend on the end of the app's posts, which may wait for this blob.
    fn wait_for_bytes(&self, size: u64) -> BoxFuture<'_, MemoryGuard>;
}

struct DefaultBudget(Arc<Semaphore>);

pub(super) fn create_default_budget() -> Arc<dyn RetrievalBudget> {
    let semaphore = Semaphore::new(DEFAULT_BUDGET_BYTES as usize);
    Arc::new(DefaultBudget(Arc::new(semaphore)))
}

fn count_permits(size: u64) -> u32 {
    u32::try_from(size).map_or(DEFAULT_BUDGET_BYTES, |size| size.min(DEFAULT_BUDGET_BYTES))
}

impl RetrievalBudget for DefaultBudget {
    fn try_reserve(&self, size: u64) -> Option<MemoryGuard> {
        let permit = self.0.clone().try_acquire_many_owned(count_permits(size));
        Some(Box::new(permit.ok()?))
    }

    fn wait_for_bytes(&self, size: u64) -> BoxFuture<'_, MemoryGuard> {
        let permit = self.0.clone().acquire_many_owned(count_permits(size));
        permit.map(|permit| Box::new(permit) as MemoryGuard).boxed()
    }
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

/// The result holds its memory until its last slice is dropped. With `certificate`, an expired blob is
/// reported as such.
async fn retrieve_blob(
    reader: Reader,
    budget: Arc<dyn RetrievalBudget>,
    blob_id: BlobId,
    certificate: Option<&Verified<Certificate>>,
) -> Result<Bytes, ReadError> {
    // With its size, which only the first fragment shows.
    let guard: Arc<Mutex<Option<(u64, MemoryGuard)>>> = Arc::default();
    loop {
        let (sender, mut refused_sizes) = mpsc::channel(1);
        let (shared_guard, shared_budget) = (guard.clone(), budget.clone());
        let reader = reader.with_reservation(move |size| {
            let mut guard = shared_guard.lock();
            if size > guard.as_ref().map_or(0, |(held_bytes, _)| *held_bytes) {
                *guard = None;
                *guard = shared_budget.try_reserve(size).map(|guard| (size, guard));
                if guard.is_none() {
                    let _ = sender.try_send(size);
                    return false;
                }
            }
            true
        });
        let read = async {
            match certificate {
                Some(certificate) => reader.get_certified_blob(certificate).await,
                None => reader.get_blob(blob_id).await,
            }
        };
        let size = tokio::select! {
            biased;
            Some(size) = refused_sizes.recv() => size,
            bytes = read => {
                let _guard = guard.lock().take().map(|(_, guard)| guard);
                return Ok(Bytes::from_owner(GuardedBytes { bytes: bytes?, _guard }));
            }
        };
        let larger_guard = budget.wait_for_bytes(size).await;
        *guard.lock() = Some((size, larger_guard));
    }
}

pub(super) async fn read_blob(
    context: &Context,
    blob_id: BlobId,
    certificate: Option<&Verified<Certificate>>,
) -> Result<EncodedBlob, WriteError> {
    let (reader, budget) = (
        Reader::new(context.client.clone()),
        context.retrieval_budget.lock().clone(),
    );
    let bytes = retrieve_blob(reader, budget, blob_id, certificate).await?;
    context.encode_blob(bytes).await
}

/// A block in this process, which may be that of a header that a takeover must finish.
#[derive(Clone)]
pub(super) struct BlobOffer {
    pub sequence: Option<u64>,
    /// `None` if it is unknown.
    pub state_root: Option<StateRoot>,
    pub blob: LazyBlob,
    /// Set once the blob is taken for a header, which may be certified because of it.
    pub is_used: Arc<AtomicBool>,
}

/// By the index of the call that holds each.
#[derive(Default)]
pub(super) struct BlobOffers(watch::Sender<BTreeMap<u64, BlobOffer>>);

impl BlobOffers {
    pub fn insert_offer(&self, index: u64, offer: BlobOffer) {
        self.0
            .send_modify(|offers| drop(offers.insert(index, offer)));
    }

    pub fn remove_offer(&self, index: u64) {
        self.0.send_if_modified(|offers| {
            offers.remove(&index);
            false
        });
    }

    pub fn is_offer_used(&self, index: u64) -> bool {
        (self.0.borrow().get(&index)).is_some_and(|offer| offer.is_used.load(Ordering::Relaxed))
    }

    /// Encodes only the offers that are likely to match: of the blocks without a sequence, the first
    /// one and those with the header's state root.
    pub async fn find_blob(&self, header: &StateHeader) -> Option<EncodedBlob> {
        let offers: Vec<_> = (self.0.borrow().values().enumerate())
            .filter(|(position, offer)| match offer.sequence {
                Some(sequence) => sequence == header.sequence,
                None => {
                    *position == 0 || offer.state_root.is_none_or(|own| own == header.state_root)
                }
            })
            .map(|(_, offer)| offer.clone())
            .collect();
        for BlobOffer { blob, is_used, .. } in offers {
            if let Some(blob) = blob
                .await
                .ok()
                .filter(|own| own.blob_id() == header.blob_id)
            {
                is_used.store(true, Ordering::Relaxed);
                return Some(blob);
            }
        }
        None
    }

    pub async fn wait_for_blob(&self, header: &StateHeader) -> EncodedBlob {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(blob) = self.find_blob(header).await {
                return blob;
            }
            let _ = changes.changed().await;
        }
    }
}
