//! Bounds the small frames that a validator reads ahead of its work.
//!
//! After a pause, or while the CPU is short, every app's socket is full of proposals. Reading them
//! all would take memory in proportion to the delay, and finish none sooner.

use super::budget::{ByteBudget, Reservation, acquire_permits};
use super::memory::{REQUEST_OVERHEAD_BYTES, SMALL_FRAME_BYTES};
use certda_core::Refusal;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Shorter frames are mostly reads and certificates, and must not take a proposal's reservation.
const MIN_PROPOSAL_BYTES: usize = 512;
/// The proposal that waits for its sync, and the next one.
const RESERVED_FRAMES_PER_APP: usize = 2;
const SHARED_BACKLOG_BYTES: usize = 8 << 20;

/// The frames of one connection that need no shared memory, so that no other app can block it.
pub(crate) struct ReservedFrames {
    proposals: Arc<Semaphore>,
    reads: Arc<Semaphore>,
}

impl Default for ReservedFrames {
    fn default() -> Self {
        Self {
            proposals: Arc::new(Semaphore::new(0)),
            reads: Arc::new(Semaphore::new(0)),
        }
    }
}

impl ReservedFrames {
    pub fn add_app(&self) {
        self.proposals.add_permits(RESERVED_FRAMES_PER_APP);
        self.reads.add_permits(RESERVED_FRAMES_PER_APP);
    }
}

pub(crate) struct Backlog(ByteBudget);

impl Default for Backlog {
    fn default() -> Self {
        Self(ByteBudget::new(SHARED_BACKLOG_BYTES))
    }
}

impl Backlog {
    pub fn try_admit_frame(
        &self,
        reserved: &ReservedFrames,
        reservation: &Reservation,
    ) -> Option<()> {
        if reservation.frame_bytes >= MIN_PROPOSAL_BYTES {
            match reserved.proposals.clone().try_acquire_owned() {
                Ok(permit) => *reservation.proposal_permit.lock() = Some(permit),
                Err(_) => reservation.hold(
                    self.0
                        .try_acquire(reservation.frame_bytes + REQUEST_OVERHEAD_BYTES)?,
                ),
            }
        }
        Some(())
    }

    pub async fn admit_frame(&self, reserved: &ReservedFrames, reservation: &Reservation) {
        if (MIN_PROPOSAL_BYTES..=SMALL_FRAME_BYTES).contains(&reservation.frame_bytes) {
            tokio::select! {
                biased;
                permit = acquire_permits(&reserved.proposals, 1) => {
                    *reservation.proposal_permit.lock() = Some(permit);
                }
                permit = self.0.acquire(reservation.frame_bytes + REQUEST_OVERHEAD_BYTES) => {
                    reservation.hold(permit);
                }
            }
        }
    }

    /// Frees the proposal's reservation that a read's frame took before its type was known. A read
    /// may wait for seconds, so it is refused if it has no other memory.
    pub fn admit_read(
        &self,
        reserved: &ReservedFrames,
        reservation: &Reservation,
    ) -> Result<(), Refusal> {
        if reservation.proposal_permit.lock().take().is_some() {
            let permit = (reserved.reads.clone().try_acquire_owned().ok())
                .or_else(|| (self.0).try_acquire(reservation.frame_bytes + REQUEST_OVERHEAD_BYTES));
            reservation.hold(permit.ok_or(Refusal::Overloaded)?);
        }
        Ok(())
    }
}
