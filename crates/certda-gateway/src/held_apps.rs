//! The apps whose keys the gateway holds at present.

use crate::preemption::Preemption;
use crate::token_file::Token;
use crate::write_budget::AppShare;
use certda_client::Writer;
use certda_core::AppId;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::Arc;

/// An idle app is only this memory: it has no descriptor and no task.
pub struct HeldApp {
    pub writer: Writer,
    pub token: Mutex<Token>,
    /// `share` protects the other apps, so it does not limit the only app.
    pub share: AppShare,
    pub preemption: Preemption,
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

    /// Writes in progress keep the app until they end.
    pub fn remove_app(&self, app_id: AppId) -> Option<Arc<HeldApp>> {
        self.0.write().remove(&app_id)
    }
}
