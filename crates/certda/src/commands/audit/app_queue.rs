//! The order in which a replay reads its apps.
//!
//! With a retention, an app's blocks expire while other apps are read. So each chain is read in
//! slices, and the next slice belongs to the app whose unread blocks are the oldest.

use certda_client::{ReplayItem, ReplayOptions};
use certda_core::{AppId, Timestamp};
use std::collections::{BTreeMap, BTreeSet};

/// Short, since every app's oldest blocks are about to be deleted. Each later slice is twice as long.
const FIRST_SLICE_LENGTH: u64 = 16;
/// One request for certificates.
const MAX_SLICE_LENGTH: u64 = 512;

struct QueuedApp {
    /// The rest of the requested range.
    options: ReplayOptions,
    /// The slice that reaches this sequence continues to the end of the range.
    sliced_end_sequence: u64,
    slice_length: u64,
    /// Of the last block that was read.
    timestamp: Option<Timestamp>,
}

/// Holds each app until its last slice starts.
#[derive(Default)]
pub struct AppQueue {
    apps: BTreeMap<AppId, QueuedApp>,
    waiting_apps: BTreeSet<(Option<Timestamp>, AppId)>,
}

impl AppQueue {
    /// With a `sliced_end_sequence` of 0, the whole range is one slice.
    pub fn add_app(&mut self, app_id: AppId, options: ReplayOptions, sliced_end_sequence: u64) {
        let app = QueuedApp {
            options,
            sliced_end_sequence,
            slice_length: FIRST_SLICE_LENGTH,
            timestamp: None,
        };
        self.apps.insert(app_id, app);
        self.waiting_apps.insert((None, app_id));
    }

    pub fn remove_app(&mut self, app_id: AppId) {
        self.apps.remove(&app_id);
    }

    pub fn take_slice(&mut self) -> Option<(AppId, ReplayOptions)> {
        let (_, app_id) = self.waiting_apps.pop_first()?;
        let mut app = self.apps.remove(&app_id)?;
        let mut options = app.options;
        let end_sequence = options.from.saturating_add(app.slice_length);
        if end_sequence < app.sliced_end_sequence {
            options.to = Some(end_sequence - 1);
            app.slice_length = MAX_SLICE_LENGTH.min(2 * app.slice_length);
            self.apps.insert(app_id, app);
        }
        Some((app_id, options))
    }

    pub fn record_item(&mut self, app_id: AppId, item: &ReplayItem) {
        let Some(app) = self.apps.get_mut(&app_id) else {
            return;
        };
        if let Some((sequence, header)) = item.get_last_state() {
            (app.options.from, app.options.previous) = (sequence.saturating_add(1), header);
        }
        if let ReplayItem::Block { certificate, .. }
        | ReplayItem::InvalidEncoding { certificate, .. } = item
        {
            app.timestamp = Some(certificate.timestamp);
        }
    }

    /// Call it when a slice has ended. Returns whether the app has another.
    pub fn queue_next_slice(&mut self, app_id: AppId) -> bool {
        let app = self.apps.get(&app_id);
        app.is_some_and(|app| self.waiting_apps.insert((app.timestamp, app_id)))
    }
}
