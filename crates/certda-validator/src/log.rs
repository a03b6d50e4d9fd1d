//! The apps' states in memory, kept in step with the store's log.

use crate::group_commit::GroupCommit;
use crate::validator::to_refusal;
use certda_core::{AppId, AppState, Record, Refusal, apply_to_apps};
use certda_store::{EncodedRecord, LogPosition, Store};
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

pub(crate) struct Log {
    store: Arc<Store>,
    /// Includes records that are not synced yet: catch-up answers must report those locks too.
    apps: Mutex<Apps>,
    pub group_commit: GroupCommit,
}

pub(crate) struct Apps {
    states: BTreeMap<AppId, AppState>,
    appended: LogPosition,
}

impl std::ops::Deref for Apps {
    type Target = BTreeMap<AppId, AppState>;

    fn deref(&self) -> &Self::Target {
        &self.states
    }
}

impl Apps {
    /// The state of `app_id`, which is empty for an app that has never been seen.
    pub fn get_state(&self, app_id: AppId) -> &AppState {
        static EMPTY: AppState = AppState::EMPTY;
        self.states.get(&app_id).unwrap_or(&EMPTY)
    }

    /// The apps after `after` that have a grant or a head, ascending. A torn write can keep a lock and
    /// lose the grant before it. No vote left with that lock, and a peer rejects a whole answer that
    /// has an app with no proof of admission.
    pub fn list_admitted(&self, after: Option<AppId>) -> impl Iterator<Item = (&AppId, &AppState)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        (self.states.range((start, Bound::Unbounded)))
            .filter(|(_, state)| state.grant.is_some() || state.head.is_some())
    }
}

impl Log {
    pub fn new(store: Arc<Store>, states: BTreeMap<AppId, AppState>) -> Self {
        let apps = Mutex::new(Apps {
            states,
            appended: LogPosition::default(),
        });
        Self {
            group_commit: GroupCommit::default(),
            store,
            apps,
        }
    }

    /// A decision and the append of its records happen under one guard.
    pub fn lock_apps(&self) -> MutexGuard<'_, Apps> {
        self.apps.lock()
    }

    pub fn get_record_count(&self) -> u64 {
        self.apps.lock().appended.0
    }

    /// Appends and applies all of `records`, or none. Returns the end of the log.
    pub fn append(&self, apps: &mut Apps, records: &[Record]) -> Result<LogPosition, Refusal> {
        self.append_encoded(apps, self.store.encode_records(records), records)
    }

    /// Appends `encoded`, and applies `records`, which include those of them that change an app's state.
    /// So the caller can encode a fragment before it takes the guard.
    pub fn append_encoded(
        &self,
        apps: &mut Apps,
        encoded: Vec<EncodedRecord>,
        records: &[Record],
    ) -> Result<LogPosition, Refusal> {
        if !encoded.is_empty() {
            apps.appended = self.store.append_encoded(encoded).map_err(to_refusal)?;
        }
        for record in records {
            apply_to_apps(&mut apps.states, record);
        }
        Ok(apps.appended)
    }

    /// Makes `records`, and everything appended before them, durable.
    pub async fn write(&self, records: &[Record]) -> Result<(), Refusal> {
        let encoded = self.store.encode_records(records);
        let position = self.append_encoded(&mut self.lock_apps(), encoded, records)?;
        self.sync(position).await
    }

    pub fn get_pending_commit_start(&self) -> Option<tokio::time::Instant> {
        self.group_commit.get_pending_commit_start()
    }

    /// Appends `records` and starts their commit, without waiting for it.
    pub fn append_unawaited(&self, records: &[Record]) -> Result<(), Refusal> {
        let position = self.append(&mut self.lock_apps(), records)?;
        drop(self.sync(position));
        Ok(())
    }

    /// Completes when `position` is durable. The commit is scheduled before this returns.
    pub fn sync(&self, position: LogPosition) -> impl Future<Output = Result<(), Refusal>> + use<> {
        self.group_commit.sync(position)
    }
}
