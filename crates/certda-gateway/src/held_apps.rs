//! The apps whose keys the gateway holds at present.

use crate::access::AppToken;
use crate::budget::Reservation;
use crate::sequence_order::SequenceOrder;
use crate::write_budget::AppShare;
use certda_client::{UnloadedBlobs, Writer};
use certda_core::{AppId, BlobId};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use tokio::sync::mpsc;

const MAX_RECENT_BLOB_COUNT: usize = 256;

pub struct HeldApp {
    pub writer: Writer,
    pub token: Mutex<AppToken>,
    /// `share` protects the other apps, so it does not limit the only app.
    pub share: AppShare,
    pub blob_sizes: RecentBlobSizes,
    pub order: Arc<SequenceOrder>,
    /// Set while the writer's next call about states needs memory for its pending blobs.
    pub unloaded_log: tokio::sync::Mutex<Option<UnloadedLog>>,
    /// The pending blobs were unloaded, and no synchronization has succeeded since.
    pub is_stalled: AtomicBool,
    /// For blobs that the writer has loaded itself. The next synchronization frees them.
    pub pending_reservations: Mutex<Vec<Reservation>>,
    pub synchronization_requests: mpsc::Sender<()>,
}

pub enum UnloadedLog {
    /// With the size of the larger file of the write-ahead log, which is not 0.
    Unread(u64),
    Stalled(UnloadedBlobs),
}

/// The sizes of recent blobs, newest first.
#[derive(Default)]
pub struct RecentBlobSizes(Mutex<VecDeque<(BlobId, u64)>>);

impl RecentBlobSizes {
    pub fn record_size(&self, blob_id: BlobId, size: u64) {
        let mut sizes = self.0.lock();
        sizes.retain(|(other, _)| *other != blob_id);
        sizes.truncate(MAX_RECENT_BLOB_COUNT - 1);
        sizes.push_front((blob_id, size));
    }

    pub fn find_size(&self, blob_id: BlobId) -> Option<u64> {
        (self.0.lock().iter()).find_map(|(other, size)| (*other == blob_id).then_some(*size))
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
