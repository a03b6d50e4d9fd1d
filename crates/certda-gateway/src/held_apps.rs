//! The apps whose keys the gateway holds at present.

use crate::error::{ApiError, Reason};
use crate::preemption::Preemption;
use crate::token_file::Token;
use crate::write_budget::AppShare;
use certda_client::Writer;
use certda_core::AppId;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// Bounds the wait for the next scan of the app directories.
const SCAN_TIMEOUT: Duration = Duration::from_secs(10);

/// An idle app is only this memory: it has no descriptor and no task.
pub struct HeldApp {
    pub writer: Writer,
    pub token: Mutex<Token>,
    /// `share` protects the other apps, so it does not limit the only app.
    pub share: AppShare,
    pub preemption: Preemption,
}

#[derive(Default)]
pub struct HeldApps {
    apps: RwLock<BTreeMap<AppId, Arc<HeldApp>>>,
    scans: watch::Sender<ScanCounts>,
}

#[derive(Default)]
struct ScanCounts {
    started: u64,
    ended: u64,
}

impl HeldApps {
    pub fn get_app(&self, app_id: AppId) -> Option<Arc<HeldApp>> {
        self.apps.read().get(&app_id).cloned()
    }

    pub fn count_apps(&self) -> usize {
        self.apps.read().len()
    }

    /// In ascending order.
    pub fn list_app_ids(&self) -> Vec<AppId> {
        self.apps.read().keys().copied().collect()
    }

    pub fn list_writers(&self) -> Vec<Writer> {
        let apps = self.apps.read();
        apps.values().map(|app| app.writer.clone()).collect()
    }

    pub fn insert_app(&self, app: Arc<HeldApp>) {
        self.apps.write().insert(app.writer.app_id(), app);
    }

    pub fn record_scan_start(&self) {
        self.scans.send_modify(|counts| counts.started += 1);
    }

    pub fn record_scan_end(&self) {
        self.scans.send_modify(|counts| counts.ended += 1);
    }

    /// Returns the `result` of a request of `app`. `key_replaced` is final, so it becomes `preempted` if
    /// the app's directory has a later key. Another gateway may have put that in force before the next scan.
    pub async fn check_key_change<T>(
        &self,
        app: &HeldApp,
        result: Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        if !(result.as_ref()).is_err_and(|error| error.reason == Reason::KeyReplaced) {
            return result;
        }
        let has_later_key = || {
            (self.get_app(app.writer.app_id()))
                .is_some_and(|held| held.writer.get_key_rank() > app.writer.get_key_rank())
        };
        if !has_later_key() {
            let (mut scans, started) = (self.scans.subscribe(), self.scans.borrow().started);
            let scan = scans.wait_for(|counts| counts.ended > started);
            let _ = tokio::time::timeout(SCAN_TIMEOUT, scan).await;
        }
        match has_later_key() {
            true => Err(Reason::Preempted
                .with_message("outcome unknown, retry later: the app has a new key")),
            false => result,
        }
    }

    /// Writes in progress keep the app until they end.
    pub fn remove_app(&self, app_id: AppId) -> Option<Arc<HeldApp>> {
        self.apps.write().remove(&app_id)
    }
}
