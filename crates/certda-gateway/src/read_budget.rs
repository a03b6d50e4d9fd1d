//! The memory for blob reads. Large blobs have a share of it, so that they leave room for small ones.
//!
//! Client addresses take turns. A waiting read preempts the holders that wait for something else:
//! slow downloads, and reads of blobs with too few fragments.

use crate::budget::{ByteBudget, Reservation};
use crate::error::{ApiError, Reason};
use crate::memory::{BudgetCapacities, LOOKUP_BYTES};
use crate::write_budget::MAX_SMALL_BODY_BYTES;
use bytes::Bytes;
use certda_client::{MemoryGuard, Reader};
use certda_core::BlobId;
use certda_net::ConnectionOwner;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;

/// How long a read waits for its budget before it is refused.
pub const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RECENT_BLOB_COUNT: usize = 256;
/// How long a large read waits in its address's turn before it preempts. This limits the repeated
/// reads that one address causes.
const LARGE_PREEMPTION_DELAY: Duration = Duration::from_secs(1);
const PREEMPTION_INTERVAL: Duration = Duration::from_millis(100);

type AddressQueue = tokio::sync::Mutex<()>;

pub struct ReadBudget {
    total: ByteBudget,
    large_share: ByteBudget,
    /// The reads that are not preempted after a failed attempt, so that some finish on a slow link.
    retry_share: ByteBudget,
    /// By client address, and by whether the blob is large.
    address_queues: Mutex<BTreeMap<(ConnectionOwner, bool), Weak<AddressQueue>>>,
    /// The size of each holder that can be preempted, oldest first. Dropping the sender does that.
    preemptible_holders: Mutex<Vec<(u64, oneshot::Sender<()>)>>,
    /// Held with the one block that writers may keep in this budget.
    writer_lock: Arc<tokio::sync::Mutex<()>>,
    /// What a read of unknown size reserves.
    min_size: u64,
    max_blob_bytes: u64,
    /// Further reads of these blobs wait for memory before they request fragments, which would
    /// delay the reads that have memory.
    large_sizes: RecentBlobSizes,
}

/// Newest first.
#[derive(Default)]
struct RecentBlobSizes(Mutex<VecDeque<(BlobId, u64)>>);

impl RecentBlobSizes {
    fn record_size(&self, blob_id: BlobId, size: u64) {
        let mut sizes = self.0.lock();
        sizes.retain(|(other, _)| *other != blob_id);
        sizes.truncate(MAX_RECENT_BLOB_COUNT - 1);
        sizes.push_front((blob_id, size));
    }

    fn find_size(&self, blob_id: BlobId) -> Option<u64> {
        (self.0.lock().iter()).find_map(|(other, size)| (*other == blob_id).then_some(*size))
    }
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
            retry_share: ByteBudget::new("retried read", capacities.large_read_bytes / 2),
            address_queues: Mutex::default(),
            preemptible_holders: Mutex::default(),
            writer_lock: Arc::default(),
            min_size: LOOKUP_BYTES.min(max_blob_bytes),
            max_blob_bytes,
            large_sizes: RecentBlobSizes::default(),
        }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.total.get_reserved_bytes()
    }

    /// The most that one read can reserve.
    pub fn get_large_capacity_bytes(&self) -> u64 {
        self.large_share.get_capacity_bytes()
    }

    /// Runs `read` of `blob_id`, and returns its result with the reservation that covers it.
    ///
    /// The reservation grows when a fragment's header gives the size. If the budget lacks that much,
    /// the read is dropped, waits for the size while it holds nothing, and starts again.
    pub async fn run_read<F: Future>(
        self: &Arc<Self>,
        reader: &Reader,
        source: ConnectionOwner,
        blob_id: BlobId,
        read: impl Fn(Reader) -> F,
    ) -> Result<(F::Output, ReadReservation), ApiError> {
        let mut min_size = self.select_size(blob_id, 0).max(self.min_size);
        loop {
            let reservation = Arc::new(Mutex::new(self.reserve(source, min_size).await?));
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
            let failed_attempt = Arc::new(Notify::new());
            let reader = reader.with_failure_signal(failed_attempt.clone());
            let preemption = async {
                failed_attempt.notified().await;
                let size = reservation.lock().total.get_size();
                match self.retry_share.try_reserve(size) {
                    Ok(_share) => std::future::pending().await,
                    Err(refusal) => {
                        self.wait_for_preemption(size).await;
                        refusal
                    }
                }
            };
            tokio::select! {
                biased;
                // Above `min_size`, and the size of the blob, of its proof or the limit, so the loop ends.
                Some(size) = refusals.recv() => min_size = size,
                result = read(reader) => return Ok((result, reservation.lock().take_bytes())),
                refusal = preemption => return Err(refusal),
            }
        }
    }

    /// Reads a blob of `size` bytes again. Its response has begun, so it waits without a timeout.
    pub async fn repeat_read(
        &self,
        reader: &Reader,
        source: ConnectionOwner,
        blob_id: BlobId,
        size: u64,
    ) -> Option<(Bytes, ReadReservation)> {
        let reservation = self.wait_for_memory(source, size.max(self.min_size)).await;
        let reservation = Arc::new(Mutex::new(reservation));
        let reader = reader.with_permit(reservation.clone());
        let bytes = reader.get_blob(blob_id).await.ok()?;
        Some((bytes, reservation.lock().take_bytes()))
    }

    /// Waits for `size` bytes for a blob that a writer retrieves.
    pub async fn reserve_for_writer(&self, source: ConnectionOwner, size: u64) -> MemoryGuard {
        let lock = self.writer_lock.clone().lock_owned().await;
        Box::new((self.wait_for_memory(source, size).await, lock))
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

    /// Waits up to [`READ_QUEUE_TIMEOUT`] for `size` bytes.
    pub async fn reserve(
        &self,
        source: ConnectionOwner,
        size: u64,
    ) -> Result<ReadReservation, ApiError> {
        let result = timeout(READ_QUEUE_TIMEOUT, self.wait_for_memory(source, size)).await;
        result.map_err(|_| {
            Reason::Overloaded.with_message(format!(
                "the read budget had no {size} free bytes for {READ_QUEUE_TIMEOUT:?}; retry later"
            ))
        })
    }

    /// `size` is at most [`Self::get_large_capacity_bytes`].
    pub async fn wait_for_memory(&self, source: ConnectionOwner, size: u64) -> ReadReservation {
        let is_large = size > MAX_SMALL_BODY_BYTES;
        let _turn = self.get_address_queue(source, is_large).lock_owned().await;
        let large_share = match is_large {
            true => {
                Some((self.acquire_bytes(&self.large_share, size, MAX_SMALL_BODY_BYTES + 1)).await)
            }
            false => None,
        };
        let total = self.acquire_bytes(&self.total, size, 0).await;
        ReadReservation { total, large_share }
    }

    fn get_address_queue(&self, source: ConnectionOwner, is_large: bool) -> Arc<AddressQueue> {
        let mut queues = self.address_queues.lock();
        if let Some(queue) = queues.get(&(source, is_large)).and_then(Weak::upgrade) {
            return queue;
        }
        let queue = Arc::default();
        queues.retain(|_, other| other.strong_count() > 0);
        queues.insert((source, is_large), Arc::downgrade(&queue));
        queue
    }

    /// Waits for `size` bytes of `budget`, which the holders of at least `min_holder_size` occupy.
    async fn acquire_bytes(
        &self,
        budget: &ByteBudget,
        size: u64,
        min_holder_size: u64,
    ) -> Reservation {
        let mut acquisition = pin!(budget.wait_for_bytes(size));
        let mut delay = match size > MAX_SMALL_BODY_BYTES {
            true => LARGE_PREEMPTION_DELAY,
            false => Duration::ZERO,
        };
        loop {
            if let Ok(reservation) = timeout(delay, &mut acquisition).await {
                return reservation;
            }
            let mut freed_bytes = 0;
            self.preemptible_holders
                .lock()
                .retain(|(holder_size, sender)| {
                    let is_preempted = freed_bytes < size
                        && *holder_size >= min_holder_size
                        && !sender.is_closed();
                    freed_bytes += if is_preempted { *holder_size } else { 0 };
                    !is_preempted
                });
            delay = PREEMPTION_INTERVAL;
        }
    }

    /// Returns when a waiting read needs the caller's reservation of `size` bytes.
    pub async fn wait_for_preemption(&self, size: u64) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut holders = self.preemptible_holders.lock();
            holders.retain(|(_, other)| !other.is_closed());
            holders.push((size, sender));
        }
        let _ = receiver.await;
    }

    /// Never waits or preempts, and leaves a third of the large share to the reads that do.
    pub fn try_reserve_read_ahead(&self, size: u64) -> Option<ReadReservation> {
        let max_bytes = self.large_share.get_capacity_bytes() / 3 * 2;
        (self.large_share.get_reserved_bytes() + size <= max_bytes).then_some(())?;
        Some(ReadReservation {
            large_share: Some(self.large_share.try_reserve(size).ok()?),
            total: self.total.try_reserve(size).ok()?,
        })
    }

    /// Like [`Reservation::try_resize`], but never shrinks.
    pub fn try_grow(&self, reservation: &mut ReadReservation, size: u64) -> bool {
        size <= reservation.total.get_size() || self.try_resize(reservation, size)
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

    /// See [`Reservation::split_unit`].
    pub fn split_unit(&mut self) -> Reservation {
        self.total.split_unit()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{Instant, sleep};

    #[tokio::test(start_paused = true)]
    async fn an_address_waits_for_one_of_the_queued_reads_of_another() {
        const SIZE: u64 = 64 << 20;
        let budget = Arc::new(ReadBudget::new(&BudgetCapacities::new(SIZE, SIZE), SIZE));
        let create_source = |host| ConnectionOwner::from_source([127, 0, 0, host].into());
        for _ in 0..100 {
            let budget = budget.clone();
            tokio::spawn(async move {
                let _reservation = budget.reserve(create_source(1), SIZE).await;
                sleep(Duration::from_secs(2)).await;
            });
        }
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        assert!(budget.reserve(create_source(2), SIZE).await.is_ok());
        assert_eq!(start.elapsed(), Duration::from_secs(3));
    }
}
