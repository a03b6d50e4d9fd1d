//! The apps whose keys the gateway holds at present.

use crate::access::AppToken;
use crate::write_budget::AppShare;
use certda_client::Writer;
use certda_core::{AppId, BlobId};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_RECENT_BLOB_COUNT: usize = 256;
/// The writer keeps the encoding of its newest blob for longer than this.
const CACHED_BLOB_TTL: Duration = Duration::from_secs(2);

pub struct HeldApp {
    pub writer: Writer,
    pub token: Mutex<AppToken>,
    /// `share` protects the other apps, so it does not limit the only app.
    pub share: AppShare,
    pub blob_sizes: RecentBlobSizes,
}

/// The sizes and completion times of an app's latest blob posts, newest first.
#[derive(Default)]
pub struct RecentBlobSizes(Mutex<VecDeque<(BlobId, u64, Instant)>>);

impl RecentBlobSizes {
    pub fn record_size(&self, blob_id: BlobId, size: u64) {
        let mut sizes = self.0.lock();
        sizes.truncate(MAX_RECENT_BLOB_COUNT - 1);
        sizes.push_front((blob_id, size, Instant::now()));
    }

    /// The blob bytes that a state post may have to retrieve: 0 for a blob that the writer still holds.
    pub fn get_retrieval_size(&self, blob_id: BlobId) -> Option<u64> {
        let sizes = self.0.lock();
        let index = sizes.iter().position(|(other, ..)| *other == blob_id)?;
        let (_, size, posted_at) = sizes[index];
        let is_cached = index == 0 && posted_at.elapsed() < CACHED_BLOB_TTL;
        Some(if is_cached { 0 } else { size })
    }
}

#[derive(Default)]
pub struct HeldApps(RwLock<BTreeMap<AppId, Arc<HeldApp>>>);

impl HeldApps {
    pub fn get_app(&self, app_id: AppId) -> Option<Arc<HeldApp>> {
        self.0.read().get(&app_id).cloned()
    }

    pub fn count_apps(&self) -> usize {
        self.0.read().len()
    }

    /// In ascending order.
    pub fn list_app_ids(&self) -> Vec<AppId> {
        self.0.read().keys().copied().collect()
    }

    pub fn list_writers(&self) -> Vec<Writer> {
        let apps = self.0.read();
        apps.values().map(|app| app.writer.clone()).collect()
    }

    pub fn insert_app(&self, app: Arc<HeldApp>) {
        self.0.write().insert(app.writer.app_id(), app);
    }

    /// Writes in progress keep the app, and the lock on its directory, until they end.
    pub fn remove_app(&self, app_id: AppId) -> Option<Arc<HeldApp>> {
        self.0.write().remove(&app_id)
    }
}
