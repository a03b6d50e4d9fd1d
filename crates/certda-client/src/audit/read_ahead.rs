//! The size of a replay's next batch, and the memory for it.

use super::Auditor;
use crate::{FetchOutcome, Reader};
use std::sync::Arc;
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, watch};

/// Charged to each blob on top of its size: the certificate, and the padding and paths of `k` fragments.
const BLOB_OVERHEAD_BYTES: usize = 16 << 10;

/// The bytes that a fetched blob is charged.
pub(super) fn count_blob_bytes(outcome: &FetchOutcome) -> Option<usize> {
    let FetchOutcome::Fragments(fragments) = outcome else {
        return None;
    };
    let size = usize::try_from(fragments.first()?.fragment().header.size).ok()?;
    Some(size + BLOB_OVERHEAD_BYTES)
}

/// The charge of the largest blob in the reader's latest fetch, which may be another app's.
pub(super) fn estimate_blob_bytes(reader: &Reader) -> Option<usize> {
    (reader.get_blob_size_estimate()).map(|size| size + BLOB_OVERHEAD_BYTES)
}

/// The charge of the largest blob in one replay's latest fetch. Other apps' sizes say nothing about it.
#[derive(Default)]
pub(super) struct BlobSizeEstimate {
    /// `None` until the first fetch has ended.
    sender: watch::Sender<Option<usize>>,
    has_reporter: bool,
}

pub(super) struct BlobSizeReporter(watch::Sender<Option<usize>>);

impl BlobSizeEstimate {
    /// `None` for the first batch. The second waits for the end of its fetch.
    pub async fn wait_for_estimate(&self) -> Option<usize> {
        let mut receiver = self.has_reporter.then(|| self.sender.subscribe())?;
        *receiver.wait_for(Option::is_some).await.ok()?
    }

    pub fn create_reporter(&mut self) -> BlobSizeReporter {
        self.has_reporter = true;
        BlobSizeReporter(self.sender.clone())
    }
}

impl BlobSizeReporter {
    /// `blob_bytes` is `None` if the fetch found no blob.
    pub fn report_size(&self, blob_bytes: Option<usize>) {
        (self.0).send_modify(|own| *own = blob_bytes.or(*own).or(Some(BLOB_OVERHEAD_BYTES)));
    }
}

/// See [`Auditor::with_shared_memory`].
#[derive(Clone)]
pub(super) struct SharedMemory {
    base_bytes: usize,
    /// Held by the batch that uses `base_bytes`.
    base_lock: Arc<tokio::sync::Mutex<()>>,
    try_reserve: Arc<dyn Fn(usize) -> Option<Reader> + Send + Sync>,
}

pub(super) struct BatchMemory {
    pub reader: Reader,
    pub blob_count: usize,
    pub max_bytes: usize,
    _buffer_permit: OwnedSemaphorePermit,
    _base_guard: Option<OwnedMutexGuard<()>>,
}

impl Auditor {
    /// For replays that share memory with other work. One batch of `base_bytes`, or of one blob, is read
    /// with this auditor's reader. Any other needs a reader from `try_reserve`, which gets the batch's
    /// bytes. That reader is dropped when the batch is consumed, so it can hold a reservation.
    pub fn with_shared_memory(
        self,
        base_bytes: usize,
        try_reserve: impl Fn(usize) -> Option<Reader> + Send + Sync + 'static,
    ) -> Self {
        let shared_memory = Some(SharedMemory {
            base_bytes,
            base_lock: Arc::default(),
            try_reserve: Arc::new(try_reserve),
        });
        Self {
            shared_memory,
            ..self
        }
    }

    /// Whether a replay has a batch that is waiting to start, is being read, or is not consumed yet.
    pub fn has_pending_batch(&self) -> bool {
        self.buffer.available_permits() < self.buffer_bytes
    }

    /// Reserves a batch of up to `max_blob_count` blobs of `blob_bytes`, or of one if that is `None`.
    /// Until the reader knows any blob's size, that one takes half of the buffer.
    pub(super) async fn reserve_batch(
        &self,
        blob_bytes: Option<usize>,
        max_blob_count: usize,
    ) -> Option<BatchMemory> {
        let max_blob_count = blob_bytes.map_or(1, |_| max_blob_count);
        let is_size_known = blob_bytes.or(estimate_blob_bytes(&self.reader)).is_some();
        let memory = self.reserve_blobs(blob_bytes, max_blob_count).await?;
        if is_size_known || estimate_blob_bytes(&self.reader).is_none() {
            return Some(memory);
        }
        // Otherwise replays that start together would read their first blobs two at a time.
        drop(memory);
        self.reserve_blobs(blob_bytes, max_blob_count).await
    }

    async fn reserve_blobs(
        &self,
        blob_bytes: Option<usize>,
        max_blob_count: usize,
    ) -> Option<BatchMemory> {
        let blob_bytes = (blob_bytes.or(estimate_blob_bytes(&self.reader)))
            .unwrap_or(self.buffer_bytes.div_ceil(2));
        let plan_batch = |batch_bytes: usize| {
            let blob_count = (batch_bytes / blob_bytes).clamp(1, max_blob_count);
            (blob_count, self.buffer_bytes.min(blob_count * blob_bytes))
        };
        let batch_bytes = (self.reader.download_window.compute_fetch_bytes()).min(self.batch_bytes);
        let (blob_count, max_bytes) = plan_batch(batch_bytes);
        let permit = (self.buffer.clone()).acquire_many_owned(u32::try_from(max_bytes).ok()?);
        let mut memory = BatchMemory {
            reader: self.reader.clone(),
            blob_count,
            max_bytes,
            _buffer_permit: permit.await.ok()?,
            _base_guard: None,
        };
        let Some(shared) = &self.shared_memory else {
            return Some(memory);
        };
        let base_batch = plan_batch(batch_bytes.min(shared.base_bytes));
        let is_base_enough = base_batch.0 == blob_count && shared.base_lock.try_lock().is_ok();
        if !is_base_enough && let Some(reader) = (shared.try_reserve)(max_bytes) {
            memory.reader = reader;
        } else {
            memory._base_guard = Some(shared.base_lock.clone().lock_owned().await);
            (memory.blob_count, memory.max_bytes) = base_batch;
        }
        Some(memory)
    }
}
