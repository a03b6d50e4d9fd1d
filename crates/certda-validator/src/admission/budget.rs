//! A limit on the bytes of one sender or one kind of work, whose holders are never evicted.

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

    #[cfg(test)]
    pub fn get_capacity(&self) -> usize {
        self.capacity as usize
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
