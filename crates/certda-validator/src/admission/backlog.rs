//! Bounds the small frames that a validator reads ahead of its work.
//!
//! After a pause, or while the CPU is short, every app's socket is full of proposals. Reading them
//! all would take memory in proportion to the delay, and finish none sooner.

use super::budget::{ByteBudget, Reservation, acquire_permits};
use super::{REQUEST_OVERHEAD_BYTES, SMALL_FRAME_BYTES};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Shorter frames are mostly reads and certificates, and must not take a proposal's reservation.
const MIN_PROPOSAL_BYTES: usize = 512;
/// The proposal that waits for its sync, and the next one.
const RESERVED_FRAMES_PER_APP: usize = 2;
const SHARED_BACKLOG_BYTES: u32 = 8 << 20;

/// The frames of one connection that need no shared memory, so that no other app can block it.
pub(crate) struct ReservedFrames(Arc<Semaphore>);

impl Default for ReservedFrames {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(0)))
    }
}

impl ReservedFrames {
    pub fn add_app(&self) {
        self.0.add_permits(RESERVED_FRAMES_PER_APP);
    }
}

pub(crate) struct Backlog(ByteBudget);

impl Default for Backlog {
    fn default() -> Self {
        Self(ByteBudget::new(SHARED_BACKLOG_BYTES))
    }
}

impl Backlog {
    pub async fn admit_frame(&self, reserved: &ReservedFrames, reservation: &Reservation) {
        if (MIN_PROPOSAL_BYTES..=SMALL_FRAME_BYTES).contains(&reservation.frame_bytes) {
            reservation.hold(tokio::select! {
                biased;
                permit = acquire_permits(&reserved.0, 1) => permit,
                permit = self.0.acquire(reservation.frame_bytes + REQUEST_OVERHEAD_BYTES) => permit,
            });
        }
    }
}
