//! Memory that connections share, and that a slow client cannot keep from the others.
//!
//! A buffer lives until its client has sent or taken it, so a budget alone lets a few slow clients
//! stall everyone. A full pool closes the connections that lag instead. See journal/slow-clients.md.

use super::budget::ByteBudget;
use super::connection::ConnectionAccount;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};

/// Covers TCP's slow start, or a retransmission, between continents.
const MAX_LAG: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Ledger {
    /// Ids ascend, so the first entry is the oldest.
    buffers: BTreeMap<u64, (Arc<ConnectionAccount>, usize)>,
    next_id: u64,
    byte_count: usize,
}

/// One buffer's share of a pool.
pub(crate) struct BufferPermit {
    ledger: Arc<Mutex<Ledger>>,
    id: u64,
    /// `None` for a small buffer.
    permit: Option<OwnedSemaphorePermit>,
}

impl Ledger {
    fn add_buffer(
        shared: &Arc<Mutex<Self>>,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
        permit: Option<OwnedSemaphorePermit>,
    ) -> BufferPermit {
        let mut ledger = shared.lock();
        let id = ledger.next_id;
        ledger.next_id += 1;
        ledger.byte_count += byte_count;
        ledger.buffers.insert(id, (connection.clone(), byte_count));
        connection.add_buffer(byte_count);
        BufferPermit {
            ledger: shared.clone(),
            id,
            permit,
        }
    }

    fn remove_buffer(&mut self, id: u64) -> Option<Arc<ConnectionAccount>> {
        let (connection, byte_count) = self.buffers.remove(&id)?;
        self.byte_count -= byte_count;
        connection.remove_buffer(byte_count);
        Some(connection)
    }
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        let connection = self.ledger.lock().remove_buffer(self.id);
        if let Some((connection, permit)) = connection.zip(self.permit.as_ref()) {
            connection.record_finished_buffer(permit.num_permits());
        }
    }
}

/// For buffers that never wait.
pub(super) struct SmallBufferPool {
    capacity: usize,
    ledger: Arc<Mutex<Ledger>>,
}

impl SmallBufferPool {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            ledger: Arc::default(),
        }
    }

    /// If the pool is full, evicts the connections with the highest product of their owner's bytes
    /// in the pool, their own buffered bytes and their lag.
    pub fn reserve_buffer(
        &self,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> BufferPermit {
        let permit = Ledger::add_buffer(&self.ledger, connection, byte_count, None);
        let mut ledger = self.ledger.lock();
        if ledger.byte_count > self.capacity {
            let mut owner_bytes = BTreeMap::<_, u128>::new();
            let mut ids = Vec::new();
            for (id, (holder, byte_count)) in &ledger.buffers {
                let owner = holder.get_owner();
                *owner_bytes.entry(owner).or_default() += *byte_count as u128;
                ids.push((*id, owner));
            }
            ids.sort_by_cached_key(|(id, owner)| {
                let (holder, _) = &ledger.buffers[id];
                let lag_ms = 1 + holder.get_lag().as_millis();
                Reverse(owner_bytes[owner] * holder.get_buffered_bytes() as u128 * lag_ms)
            });
            for (id, _) in ids {
                // Freeing an eighth at a time amortizes the sort.
                if ledger.byte_count <= self.capacity / 8 * 7 {
                    break;
                }
                if let Some(holder) = ledger.remove_buffer(id) {
                    holder.evict();
                }
            }
        }
        permit
    }
}

/// For buffers that wait, in order, while the pool is full.
pub(super) struct LargeBufferPool {
    budget: ByteBudget,
    ledger: Arc<Mutex<Ledger>>,
    next_eviction_at: Mutex<Instant>,
}

impl LargeBufferPool {
    pub fn new(capacity: usize) -> Self {
        Self {
            budget: ByteBudget::new(capacity),
            ledger: Arc::default(),
            next_eviction_at: Mutex::new(Instant::now()),
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.budget.get_capacity()
    }

    /// Zero while a buffer waits.
    pub fn get_free_bytes(&self) -> usize {
        self.budget.get_free_bytes()
    }

    pub fn try_reserve_buffer(
        &self,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> Option<BufferPermit> {
        let permit = Some(self.budget.try_acquire(byte_count)?);
        Some(Ledger::add_buffer(
            &self.ledger,
            connection,
            byte_count,
            permit,
        ))
    }

    pub async fn reserve_buffer(
        &self,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> BufferPermit {
        let mut acquisition = pin!(self.budget.acquire(byte_count));
        loop {
            if let Ok(permit) = timeout(EVICTION_INTERVAL, &mut acquisition).await {
                return Ledger::add_buffer(&self.ledger, connection, byte_count, Some(permit));
            }
            self.evict_lagging_connections();
        }
    }

    /// Spares the oldest lagging buffers, up to a quarter of the pool. Otherwise more slow clients
    /// than the pool holds would evict each other, and none would finish.
    pub fn evict_lagging_connections(&self) {
        let (mut next_eviction_at, now) = (self.next_eviction_at.lock(), Instant::now());
        if now < *next_eviction_at {
            return;
        }
        *next_eviction_at = now + EVICTION_INTERVAL;
        let mut older_bytes = 0;
        let ledger = self.ledger.lock();
        for (holder, byte_count) in ledger
            .buffers
            .values()
            .filter(|(holder, _)| holder.get_lag() > MAX_LAG)
        {
            older_bytes += byte_count;
            if older_bytes > self.get_capacity() / 4 {
                holder.evict();
            }
        }
    }
}
