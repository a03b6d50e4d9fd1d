//! Recently posted blobs, which save `post_state` a retrieval.
//!
//! A process may host thousands of writers, so an entry lives only for seconds.

use certda_core::{BlobId, EncodedBlob};
use certda_net::SharedEnvironment;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const MAX_AGE: Duration = Duration::from_secs(3);
/// Blob bytes, which take three times as much when encoded. The newest blob is kept at any size.
const MAX_BLOB_BYTES: u64 = 8 << 20;
const MAX_BLOB_COUNT: usize = 64;

pub(super) struct BlobCache {
    environment: SharedEnvironment,
    state: Arc<Mutex<CacheState>>,
}

#[derive(Default)]
struct CacheState {
    /// With their expiry times, oldest first.
    blobs: VecDeque<(Instant, EncodedBlob)>,
    has_expiry_task: bool,
}

impl BlobCache {
    pub fn new(environment: SharedEnvironment) -> Self {
        Self {
            environment,
            state: Arc::default(),
        }
    }

    pub fn insert_blob(&self, blob: EncodedBlob) {
        let mut state = self.state.lock();
        state.blobs.push_back((Instant::now() + MAX_AGE, blob));
        while state.blobs.len() > 1 && state.is_over_limit() {
            state.blobs.pop_front();
        }
        if !std::mem::replace(&mut state.has_expiry_task, true) {
            drop(state);
            let task = expire_blobs(Arc::downgrade(&self.state));
            self.environment.spawn(task);
        }
    }

    pub fn take_blob(&self, blob_id: BlobId) -> Option<EncodedBlob> {
        self.take_blob_if(blob_id, |_| true)
    }

    pub fn take_blob_if(
        &self,
        blob_id: BlobId,
        is_size_accepted: impl Fn(u64) -> bool,
    ) -> Option<EncodedBlob> {
        let blobs = &mut self.state.lock().blobs;
        let index = (blobs.iter()).position(|(_, blob)| {
            blob.blob_id() == blob_id && is_size_accepted(blob.header().size)
        });
        blobs.remove(index?).map(|(_, blob)| blob)
    }

    pub fn evict_blobs(&self, min_age: Duration) {
        let remaining_lifetime = MAX_AGE.saturating_sub(min_age);
        let max_expiry = Instant::now() + remaining_lifetime;
        (self.state.lock().blobs).retain(|(expires_at, _)| *expires_at > max_expiry);
    }
}

impl CacheState {
    fn is_over_limit(&self) -> bool {
        let sizes = self.blobs.iter().map(|(_, blob)| blob.header().size);
        self.blobs.len() > MAX_BLOB_COUNT || sizes.sum::<u64>() > MAX_BLOB_BYTES
    }

    /// Returns the next expiry time. Without one, the expiry task must end.
    fn remove_expired_blobs(&mut self) -> Option<Instant> {
        let now = Instant::now();
        self.blobs.retain(|(expires_at, _)| *expires_at > now);
        self.has_expiry_task = !self.blobs.is_empty();
        self.blobs.front().map(|(expires_at, _)| *expires_at)
    }
}

async fn expire_blobs(state: Weak<Mutex<CacheState>>) {
    let remove_expired_blobs = || state.upgrade()?.lock().remove_expired_blobs();
    while let Some(expires_at) = remove_expired_blobs() {
        sleep_until(expires_at).await;
    }
}
