//! Bounds on buffered bytes.

use super::buffer_pool::BufferPermit;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A pool of bytes whose waiters are served in order.
pub(crate) struct ByteBudget {
    capacity: u32,
    semaphore: Arc<Semaphore>,
}

impl ByteBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity = u32::try_from(capacity_bytes).unwrap_or(u32::MAX);
        Self {
            capacity,
            semaphore: Arc::new(Semaphore::new(capacity as usize)),
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity as usize
    }

    pub fn get_free_bytes(&self) -> usize {
        self.semaphore.available_permits()
    }

    pub async fn acquire(&self, byte_count: usize) -> OwnedSemaphorePermit {
        acquire_permits(&self.semaphore, self.count_permits(byte_count)).await
    }

    pub fn try_acquire(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let permit_count = self.count_permits(byte_count);
        (self.semaphore.clone().try_acquire_many_owned(permit_count)).ok()
    }

    /// A request larger than the whole budget takes all of it.
    fn count_permits(&self, byte_count: usize) -> u32 {
        u32::try_from(byte_count).map_or(self.capacity, |count| count.min(self.capacity))
    }
}

pub(crate) async fn acquire_permits(
    semaphore: &Arc<Semaphore>,
    count: u32,
) -> OwnedSemaphorePermit {
    semaphore
        .clone()
        .acquire_many_owned(count)
        .await
        .expect("no semaphore is ever closed")
}

/// What one request holds until its response is written.
#[derive(Default)]
pub(crate) struct Reservation {
    pub frame_bytes: usize,
    /// One of the connection's reserved frames for proposals, which a read gives back.
    pub(super) proposal_permit: Mutex<Option<OwnedSemaphorePermit>>,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
    buffers: Mutex<Vec<BufferPermit>>,
}

impl Reservation {
    pub fn new(frame_bytes: usize) -> Self {
        Self {
            frame_bytes,
            ..Self::default()
        }
    }

    pub fn hold(&self, permit: OwnedSemaphorePermit) {
        self.permits.lock().push(permit);
    }

    pub fn hold_buffer(&self, permit: BufferPermit) {
        self.buffers.lock().push(permit);
    }
}
