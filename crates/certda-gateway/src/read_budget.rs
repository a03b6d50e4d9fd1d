//! The memory for blob reads. Large blobs have a share of it, so that slow downloads, or reads of a
//! blob with too few fragments, leave room for small blobs.

use crate::budget::{ByteBudget, Reservation};
use crate::error::ApiError;
use crate::held_apps::RecentBlobSizes;
use crate::memory::{BudgetCapacities, LOOKUP_BYTES};
use crate::write_budget::MAX_SMALL_BODY_BYTES;
use bytes::Bytes;
use certda_client::Reader;
use certda_core::BlobId;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// How long a read waits for its budget before it is refused.
pub const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct ReadBudget {
    total: ByteBudget,
    large_share: ByteBudget,
    /// What a read of unknown size reserves.
    min_size: u64,
    max_blob_bytes: u64,
    /// Further reads of these blobs wait for memory before they request fragments, which would
    /// delay the reads that have memory.
    large_sizes: RecentBlobSizes,
}

pub struct ReadReservation {
    total: Reservation,
    large_share: Option<Reservation>,
}

impl ReadBudget {
    pub fn new(capacities: &BudgetCapacities, max_blob_bytes: u64) -> Self {
        Self {
            total: ByteBudget::new("read", capacities.read_bytes),
            large_share: ByteBudget::new("large read", capacities.large_read_bytes),
            min_size: LOOKUP_BYTES.min(max_blob_bytes),
            max_blob_bytes,
            large_sizes: RecentBlobSizes::default(),
        }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.total.get_reserved_bytes()
    }

    /// Runs `read` of `blob_id`, and returns its result with the reservation that covers it.
    ///
    /// The reservation grows when a fragment's header gives the size. If the budget lacks that much,
    /// the read is dropped, waits for the size while it holds nothing, and starts again.
    pub async fn run_read<F: Future>(
        self: &Arc<Self>,
        reader: &Reader,
        blob_id: BlobId,
        read: impl Fn(Reader) -> F,
    ) -> Result<(F::Output, ReadReservation), ApiError> {
        let mut min_size = self.select_size(blob_id, 0).max(self.min_size);
        loop {
            let reservation = Arc::new(Mutex::new(self.reserve(min_size).await?));
            let (budget, shared_reservation) = (self.clone(), reservation.clone());
            let (refusal_sender, mut refusals) = mpsc::channel(1);
            let reader = reader.with_reservation(move |size| {
                let size = budget.select_size(blob_id, size).max(min_size);
                let is_reserved = budget.try_resize(&mut shared_reservation.lock(), size);
                if !is_reserved {
                    let _ = refusal_sender.try_send(size);
                }
                is_reserved
            });
            tokio::select! {
                biased;
                // Above `min_size`, and the size of the blob, of its proof or the limit, so the loop ends.
                Some(size) = refusals.recv() => min_size = size,
                result = read(reader) => return Ok((result, reservation.lock().take_bytes())),
            }
        }
    }

    /// Retrieves one fragment of `blob_id`, and returns an upper bound of its size.
    pub async fn fetch_size(&self, reader: &Reader, blob_id: BlobId) -> Option<u64> {
        let reservation = self.reserve(self.min_size).await.ok()?;
        let (sender, mut sizes) = mpsc::channel(1);
        let reader = reader
            .with_permit(reservation)
            .with_reservation(move |size| {
                if size > 0 {
                    let _ = sender.try_send(size);
                }
                size == 0
            });
        tokio::select! {
            biased;
            size = sizes.recv() => size,
            result = reader.get_blob(blob_id) => result.ok().map(|bytes| bytes.len() as u64),
        }
    }

    /// Records and returns the size that a read has reported, or returns the recorded one for 0.
    fn select_size(&self, blob_id: BlobId, reported_size: u64) -> u64 {
        if reported_size == 0 {
            return self.large_sizes.find_size(blob_id).unwrap_or(0);
        }
        // A read also reports the blob limit for an answer that it has not checked yet.
        if (MAX_SMALL_BODY_BYTES + 1..self.max_blob_bytes).contains(&reported_size) {
            self.large_sizes.record_size(blob_id, reported_size);
        }
        reported_size
    }

    async fn reserve(&self, size: u64) -> Result<ReadReservation, ApiError> {
        let start = Instant::now();
        let large_share = match size > MAX_SMALL_BODY_BYTES {
            true => Some(self.large_share.reserve(size, READ_QUEUE_TIMEOUT).await?),
            false => None,
        };
        let timeout = READ_QUEUE_TIMEOUT.saturating_sub(start.elapsed());
        let total = self.total.reserve(size, timeout).await?;
        Ok(ReadReservation { total, large_share })
    }

    fn try_resize(&self, reservation: &mut ReadReservation, size: u64) -> bool {
        let share = &mut reservation.large_share;
        let has_share = if size <= MAX_SMALL_BODY_BYTES {
            *share = None;
            true
        } else if let Some(share) = share {
            share.try_resize(size)
        } else {
            *share = self.large_share.try_reserve(size).ok();
            share.is_some()
        };
        has_share && reservation.total.try_resize(size)
    }
}

impl ReadReservation {
    fn take_bytes(&mut self) -> Self {
        Self {
            total: self.total.take_bytes(),
            large_share: self.large_share.take(),
        }
    }

    /// See [`Reservation::attach_to`].
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        let reservations = self.large_share.into_iter().chain([self.total]);
        reservations.fold(bytes, |bytes, reservation| reservation.attach_to(bytes))
    }
}
