//! Limits the requests that each client address starts in one round of the scheduler.
//!
//! The runtime polls ready tasks in order, and a write needs about ten polls. Without this limit, each
//! would wait for every connection that has a further request ready, however cheap that request is.

use certda_net::ConnectionOwner;
use std::hash::{BuildHasher, RandomState};
use tokio::sync::Semaphore;

/// Addresses are hashed to this many queues, which bounds a round for any number of addresses.
const QUEUE_COUNT: usize = 64;
const REQUESTS_PER_ROUND: usize = 4;

pub struct RequestPacer {
    hasher: RandomState,
    queues: [Semaphore; QUEUE_COUNT],
}

impl Default for RequestPacer {
    fn default() -> Self {
        Self {
            hasher: RandomState::new(),
            queues: std::array::from_fn(|_| Semaphore::new(REQUESTS_PER_ROUND)),
        }
    }
}

impl RequestPacer {
    /// Returns after the earlier callers with `source`, and after the tasks that are then ready.
    pub async fn wait_for_turn(&self, source: ConnectionOwner) {
        let [hash_byte, ..] = self.hasher.hash_one(source).to_le_bytes();
        let queue = &self.queues[usize::from(hash_byte) % QUEUE_COUNT];
        let _permit = queue.acquire().await;
        tokio::task::yield_now().await;
    }
}
