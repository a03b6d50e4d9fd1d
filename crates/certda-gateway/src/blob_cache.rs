//! The blobs that were read in the last seconds, so that a hot block is fetched and decoded once.

use bytes::Bytes;
use certda_core::BlobId;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A blob is kept for this long after its last use, and `MAX_AGE` at most.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);
const MAX_AGE: Duration = Duration::from_secs(60);
/// A blob that may have expired is served only if validators delivered it this recently.
const MAX_EXPIRABLE_AGE: Duration = Duration::from_secs(1);
/// How long a read waits for an earlier one of the same blob before it runs beside it.
const MAX_SHARED_READ_WAIT: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Charged to each blob for its bookkeeping, and for the padding of its fragments.
const ENTRY_BYTES: u64 = 8 << 10;

pub struct BlobCache {
    capacity_bytes: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<BlobId, Entry>,
    /// The keys of `entries`, oldest first.
    order: VecDeque<BlobId>,
    used_bytes: u64,
    /// Cancelled when the read ends.
    reads: BTreeMap<BlobId, CancellationToken>,
}

struct Entry {
    bytes: Bytes,
    read_at: Instant,
    used_at: Instant,
}

/// The codec rounds a buffer up by at most a quarter.
fn compute_charge(bytes: &Bytes) -> u64 {
    (bytes.len() + bytes.len() / 4) as u64 + ENTRY_BYTES
}

impl State {
    fn find_blob(&mut self, blob_id: BlobId, may_be_expired: bool) -> Option<Bytes> {
        let entry = (self.entries.get_mut(&blob_id))
            .filter(|entry| !may_be_expired || entry.read_at.elapsed() < MAX_EXPIRABLE_AGE)?;
        entry.used_at = Instant::now();
        Some(entry.bytes.clone())
    }
}

pub enum CacheLookup<'cache> {
    Hit(Bytes),
    /// Other reads of the blob wait while the caller holds the guard.
    Miss(Option<ReadGuard<'cache>>),
}

pub struct ReadGuard<'cache> {
    cache: &'cache BlobCache,
    blob_id: BlobId,
}

impl Drop for ReadGuard<'_> {
    fn drop(&mut self) {
        let end_token = self.cache.state.lock().reads.remove(&self.blob_id);
        end_token.inspect(CancellationToken::cancel);
    }
}

impl BlobCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            state: Mutex::default(),
        }
    }

    /// Waits for a read of the blob that is in progress. If that fails, each waiter reads for
    /// itself, since their errors depend on their certificates.
    pub async fn find_blob(&self, blob_id: BlobId, may_be_expired: bool) -> CacheLookup<'_> {
        let end_token = {
            let mut state = self.state.lock();
            if let Some(bytes) = state.find_blob(blob_id, may_be_expired) {
                return CacheLookup::Hit(bytes);
            }
            let Some(end_token) = state.reads.get(&blob_id) else {
                state.reads.insert(blob_id, CancellationToken::new());
                let cache = self;
                return CacheLookup::Miss(Some(ReadGuard { cache, blob_id }));
            };
            end_token.clone()
        };
        let _ = timeout(MAX_SHARED_READ_WAIT, end_token.cancelled()).await;
        let bytes = self.state.lock().find_blob(blob_id, may_be_expired);
        bytes.map_or(CacheLookup::Miss(None), CacheLookup::Hit)
    }

    /// `bytes` are verified. Removes the oldest blobs to make room.
    pub fn insert_blob(&self, blob_id: BlobId, bytes: Bytes) {
        let (charge, state) = (compute_charge(&bytes), &mut *self.state.lock());
        if let Some(entry) = state.entries.get_mut(&blob_id) {
            (entry.read_at, entry.used_at) = (Instant::now(), Instant::now());
            return;
        }
        if charge > self.capacity_bytes {
            return;
        }
        state.used_bytes += charge;
        while state.used_bytes > self.capacity_bytes
            && let Some(oldest) = state.order.pop_front()
            && let Some(entry) = state.entries.remove(&oldest)
        {
            state.used_bytes -= compute_charge(&entry.bytes);
        }
        let (read_at, used_at) = (Instant::now(), Instant::now());
        let entry = Entry {
            bytes,
            read_at,
            used_at,
        };
        state.entries.insert(blob_id, entry);
        state.order.push_back(blob_id);
    }

    /// Never returns.
    pub async fn run_sweeps(&self) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let (now, state) = (Instant::now(), &mut *self.state.lock());
            state.entries.retain(|_, entry| {
                let is_kept =
                    now < (entry.used_at + MAX_IDLE_DURATION).min(entry.read_at + MAX_AGE);
                state.used_bytes -= if is_kept {
                    0
                } else {
                    compute_charge(&entry.bytes)
                };
                is_kept
            });
            (state.order).retain(|blob_id| state.entries.contains_key(blob_id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn is_cached(cache: &BlobCache, index: u8) -> bool {
        let lookup = cache.find_blob(BlobId([index; 32]), false).now_or_never();
        matches!(lookup, Some(CacheLookup::Hit(_)))
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_reads_share_the_first_unless_it_fails() {
        let (cache, blob_id) = (BlobCache::new(1 << 20), BlobId::ZERO);
        for is_successful in [false, true] {
            let guard = cache.find_blob(blob_id, true).await;
            assert!(matches!(guard, CacheLookup::Miss(Some(_))));
            let first_read = async {
                sleep(Duration::from_secs(1)).await;
                if is_successful {
                    cache.insert_blob(blob_id, Bytes::from_static(b"block"));
                }
                drop(guard);
            };
            let started_at = Instant::now();
            let (lookup, ()) = tokio::join!(cache.find_blob(blob_id, true), first_read);
            assert_eq!(matches!(lookup, CacheLookup::Hit(_)), is_successful);
            assert_eq!(started_at.elapsed(), Duration::from_secs(1));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_blob_that_may_be_expired_is_read_again_and_then_shared_again() {
        let (cache, blob_id) = (BlobCache::new(1 << 20), BlobId::ZERO);
        let is_hit = async || matches!(cache.find_blob(blob_id, true).await, CacheLookup::Hit(_));
        for _ in 0..2 {
            cache.insert_blob(blob_id, Bytes::from_static(b"block"));
            assert!(is_hit().await);
            sleep(MAX_EXPIRABLE_AGE).await;
            assert!(!is_hit().await);
            assert!(is_cached(&cache, 0));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_cache_keeps_to_its_capacity_and_to_both_ages() {
        let cache = BlobCache::new(2 * (1250 + ENTRY_BYTES));
        for (index, size) in [(0, 1000), (1, 1000), (2, 1000), (3, 100_000)] {
            cache.insert_blob(BlobId([index; 32]), vec![0; size].into());
        }
        let list_cached = || [0, 1, 2, 3].map(|index| is_cached(&cache, index));
        assert_eq!(list_cached(), [false, true, true, false]);
        let checks = async {
            for _ in 0..14 {
                sleep(Duration::from_secs(4)).await;
                assert!(is_cached(&cache, 1));
            }
            assert_eq!(list_cached(), [false, true, false, false]);
            sleep(Duration::from_millis(4500)).await;
            assert_eq!(list_cached(), [false; 4]);
            assert_eq!(cache.state.lock().used_bytes, 0);
        };
        tokio::select! {
            () = cache.run_sweeps() => {}
            () = checks => {}
        }
    }
}
