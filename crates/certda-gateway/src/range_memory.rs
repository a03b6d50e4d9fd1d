//! The read budget of one turn of a range download.
//!
//! A turn waits only for the memory of one small batch. Each further batch takes memory that is free,
//! until its blocks are sent. So a range on a slow link holds little, and many ranges fit.

use crate::read_budget::{ReadBudget, ReadReservation};
use crate::write_budget::MAX_SMALL_BODY_BYTES;
use certda_client::{Auditor, Reader};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::mpsc;

const BATCH_BYTES: usize = 8 << 20;
const MAX_BATCH_COUNT: usize = 5;
/// Sizes the reads of certificates that run at once.
const CORE_COUNT: usize = 8;
/// A batch of small blobs, and the one by which it may exceed its size. Also covers the certificates
/// that a turn has read ahead.
const MIN_TURN_BYTES: u64 = 2 * MAX_SMALL_BODY_BYTES;

/// What a turn reserves at its start, for blobs of up to `max_blob_bytes`.
pub fn compute_turn_bytes(budget: &ReadBudget, max_blob_bytes: u64) -> u64 {
    (max_blob_bytes.max(MIN_TURN_BYTES)).min(budget.get_large_capacity_bytes())
}

pub struct RangeMemory {
    pub reader: Reader,
    pub budget: Arc<ReadBudget>,
    /// Each batch's reservation has room for one more blob of this size.
    pub max_blob_bytes: u64,
    /// Gets the size of a larger blob for which the budget has no free memory.
    pub refusal_sender: mpsc::Sender<u64>,
}

impl RangeMemory {
    /// `reservation` is that of [`compute_turn_bytes`].
    pub fn create_auditor(self, reservation: ReadReservation) -> Auditor {
        let turn_bytes = compute_turn_bytes(&self.budget, self.max_blob_bytes);
        let base_bytes = turn_bytes.saturating_sub(self.max_blob_bytes);
        let reader = self.create_batch_reader(reservation, base_bytes);
        let auditor = Auditor::with_batches(reader, CORE_COUNT, MAX_BATCH_COUNT, BATCH_BYTES);
        auditor.with_shared_memory(
            usize::try_from(base_bytes).unwrap_or(0),
            move |batch_bytes| {
                let batch_bytes = batch_bytes as u64;
                let reservation =
                    (self.budget).try_reserve_read_ahead(batch_bytes + self.max_blob_bytes)?;
                Some(self.create_batch_reader(reservation, batch_bytes))
            },
        )
    }

    /// A reader that holds `reservation`, and grows it for a blob above `max_blob_bytes`.
    fn create_batch_reader(&self, reservation: ReadReservation, batch_bytes: u64) -> Reader {
        let (budget, refusal_sender) = (self.budget.clone(), self.refusal_sender.clone());
        let (reservation, max_blob_bytes) = (Mutex::new(reservation), self.max_blob_bytes);
        self.reader.with_reservation(move |size| {
            let is_reserved = size <= max_blob_bytes
                || budget.try_grow(&mut reservation.lock(), batch_bytes + size);
            if !is_reserved {
                let _ = refusal_sender.try_send(size);
            }
            is_reserved
        })
    }
}
