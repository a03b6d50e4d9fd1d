//! The memory that connections share, and that a slow client cannot keep from the others.
//!
//! A buffer lives until its client has sent or taken it, so a limit alone lets a few slow clients
//! stall everyone. A full share closes the connections that hold it up. See journal/memory-pool.md.

use super::connection::ConnectionAccount;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Covers TCP's slow start, or a retransmission, between continents.
const MAX_LAG: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// A fixed part of the pool. None borrows from another, so a flood of one kind stops no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Share {
    /// Apps' small frames. They never wait for another connection.
    AppFrames,
    /// Uploads and long reads past their connection's guaranteed frames. Nothing waits for it.
    Backlog,
    /// Anonymous frames, and small responses. They never wait for another connection.
    SmallReads,
    LargeFrames,
    LargeResponses,
}

pub(super) const SHARE_COUNT: usize = 5;

impl Share {
    pub fn is_large(self) -> bool {
        matches!(self, Self::LargeFrames | Self::LargeResponses)
    }

    /// Whether a buffer is granted past the capacity, at the cost of an eviction.
    pub fn is_overcommitted(self) -> bool {
        matches!(self, Self::AppFrames | Self::SmallReads)
    }
}

struct ShareState {
    capacity: usize,
    used_bytes: AtomicUsize,
    /// Held by the first waiter, so that waiters are served in order.
    turn: tokio::sync::Mutex<()>,
    has_released: Notify,
    /// Also held during an eviction.
    next_eviction_at: Mutex<Instant>,
}

pub(super) struct MemoryPool {
    shares: [ShareState; SHARE_COUNT],
    /// By id. Read only when a share is full, so a buffer costs no entry in any table.
    pub connections: Mutex<BTreeMap<u64, Weak<ConnectionAccount>>>,
}

/// Bytes of one share, which count against one connection.
pub(super) struct Buffer {
    pub connection: Arc<ConnectionAccount>,
    share: Share,
    byte_count: usize,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let counted_bytes = self.connection.remove_buffer(self.share, self.byte_count);
        (self.connection.pool).release_bytes(self.share, counted_bytes);
    }
}

impl MemoryPool {
    /// `capacities` is indexed by [`Share`].
    pub fn new(capacities: [usize; SHARE_COUNT]) -> Self {
        Self {
            shares: capacities.map(|capacity| ShareState {
                capacity,
                used_bytes: AtomicUsize::new(0),
                turn: tokio::sync::Mutex::default(),
                has_released: Notify::new(),
                next_eviction_at: Mutex::new(Instant::now()),
            }),
            connections: Mutex::default(),
        }
    }

    fn get_state(&self, share: Share) -> &ShareState {
        &self.shares[share as usize]
    }

    pub fn get_capacity(&self, share: Share) -> usize {
        self.get_state(share).capacity
    }

    /// Zero while a buffer waits.
    pub fn get_free_bytes(&self, share: Share) -> usize {
        let state = self.get_state(share);
        let free_bytes = state.capacity.saturating_sub(state.used_bytes.load(SeqCst));
        state.turn.try_lock().map_or(0, |_| free_bytes)
    }

    pub fn release_bytes(&self, share: Share, byte_count: usize) {
        let state = self.get_state(share);
        state.used_bytes.fetch_sub(byte_count, SeqCst);
        if share.is_large() {
            state.has_released.notify_one();
        }
    }

    fn create_buffer(
        &self,
        share: Share,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> Buffer {
        if !connection.add_buffer(share, byte_count) {
            self.release_bytes(share, byte_count);
        }
        Buffer {
            connection: connection.clone(),
            share,
            byte_count,
        }
    }

    /// For a share that is overcommitted.
    pub fn reserve_small_buffer(
        &self,
        share: Share,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> Buffer {
        let state = self.get_state(share);
        let used_bytes = byte_count + state.used_bytes.fetch_add(byte_count, SeqCst);
        let buffer = self.create_buffer(share, connection, byte_count);
        if used_bytes > state.capacity {
            self.evict_largest_holders(share);
        }
        buffer
    }

    /// Overtakes no waiter.
    pub fn try_reserve_buffer(
        &self,
        share: Share,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> Option<Buffer> {
        drop(self.get_state(share).turn.try_lock().ok()?);
        (self.take_bytes(share, byte_count))
            .then(|| self.create_buffer(share, connection, byte_count))
    }

    pub async fn reserve_large_buffer(
        &self,
        share: Share,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
    ) -> Buffer {
        let state = self.get_state(share);
        let (_turn, byte_count) = (state.turn.lock().await, byte_count.min(state.capacity));
        let started_at = Instant::now();
        while !self.take_bytes(share, byte_count) {
            let _ = timeout(EVICTION_INTERVAL, state.has_released.notified()).await;
            if started_at.elapsed() >= EVICTION_INTERVAL {
                self.evict_lagging_holders(share);
            }
        }
        self.create_buffer(share, connection, byte_count)
    }

    fn take_bytes(&self, share: Share, byte_count: usize) -> bool {
        let state = self.get_state(share);
        let add = |used: usize| Some(used + byte_count).filter(|sum| *sum <= state.capacity);
        state.used_bytes.fetch_update(SeqCst, SeqCst, add).is_ok()
    }

    fn list_holders(&self, share: Share) -> Vec<(Arc<ConnectionAccount>, usize)> {
        // The drop of a connection takes this lock.
        let connections =
            Vec::from_iter(self.connections.lock().values().filter_map(Weak::upgrade));
        let add_bytes = |connection: Arc<ConnectionAccount>| {
            let byte_count = connection.get_share_bytes(share);
            (byte_count > 0).then_some((connection, byte_count))
        };
        connections.into_iter().filter_map(add_bytes).collect()
    }

    /// Ranks connections by the product of their owner's bytes in `share`, their own buffered bytes
    /// and their lag.
    fn evict_largest_holders(&self, share: Share) {
        let state = self.get_state(share);
        let _eviction = state.next_eviction_at.lock();
        if state.used_bytes.load(SeqCst) <= state.capacity {
            return;
        }
        let (mut owner_bytes, mut holders) = (BTreeMap::<_, u128>::new(), Vec::new());
        for (holder, byte_count) in self.list_holders(share) {
            let owner = holder.get_owner();
            *owner_bytes.entry(owner).or_default() += byte_count as u128;
            holders.push((holder, owner));
        }
        holders.sort_by_cached_key(|(holder, owner)| {
            let lag_ms = 1 + holder.get_lag().as_millis();
            Reverse(owner_bytes[owner] * holder.get_buffered_bytes() as u128 * lag_ms)
        });
        // Freeing an eighth at a time amortizes the sort.
        (holders.iter())
            .take_while(|_| state.used_bytes.load(SeqCst) > state.capacity / 8 * 7)
            .for_each(|(holder, _)| holder.evict());
    }

    /// Spares the oldest lagging buffers, or more slow clients than `share` holds would evict each
    /// other and none would finish: up to a quarter of it, and three quarters for those that advance.
    pub fn evict_lagging_holders(&self, share: Share) {
        let (state, now) = (self.get_state(share), Instant::now());
        let mut next_eviction_at = state.next_eviction_at.lock();
        if now < *next_eviction_at {
            return;
        }
        *next_eviction_at = now + EVICTION_INTERVAL;
        let mut holders = self.list_holders(share);
        holders.retain(|(holder, _)| holder.get_lag() > MAX_LAG);
        holders.sort_by_cached_key(|(holder, _)| holder.get_large_buffer_start());
        let mut spared_bytes = 0;
        for (holder, byte_count) in holders {
            let quarter_count = if holder.is_advancing() { 3 } else { 1 };
            match spared_bytes + byte_count > state.capacity / 4 * quarter_count {
                true => holder.evict(),
                false => spared_bytes += byte_count,
            }
        }
    }
}
