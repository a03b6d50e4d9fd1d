//! The apps' states in memory, kept in step with the store's log.

use crate::app_states::{AllAppsGuard, AppGuard, AppStates, StatesGuard};
use crate::group_commit::GroupCommit;
use crate::validator::to_refusal;
use certda_core::{AppId, AppState, Record, Refusal};
use certda_store::{EncodedRecord, LogPosition, Store};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A decision and the append of its records happen under one guard.
pub(crate) struct Log {
    store: Arc<Store>,
    /// Includes records that are not synced yet: catch-up answers must report those locks too.
    apps: AppStates,
    /// The end of the log. It covers a record before the guard of its append is released.
    record_count: AtomicU64,
    pub group_commit: GroupCommit,
}

impl Log {
    pub fn new(store: Arc<Store>, states: BTreeMap<AppId, AppState>) -> Self {
        Self {
            store,
            apps: AppStates::new(states),
            record_count: AtomicU64::new(0),
            group_commit: GroupCommit::default(),
        }
    }

    pub fn lock_apps(&self) -> AllAppsGuard<'_> {
        self.apps.lock_all()
    }

    /// Unlike [`Self::lock_apps`], delays few other apps.
    pub fn lock_app(&self, app_id: AppId) -> AppGuard<'_> {
        self.apps.lock_one(app_id)
    }

    pub fn get_record_count(&self) -> u64 {
        self.record_count.load(Ordering::SeqCst)
    }

    /// Appends and applies all of `records`, or none. Returns a position that covers them, and all
    /// earlier records of the apps in `guard`.
    pub fn append(
        &self,
        guard: &mut impl StatesGuard,
        records: &[Record],
    ) -> Result<LogPosition, Refusal> {
        self.append_encoded(guard, self.store.encode_records(records), records)
    }

    /// Appends `encoded`, and applies `records`, which include those of them that change an app's state.
    /// So the caller can encode a fragment before it takes `guard`.
    pub fn append_encoded(
        &self,
        guard: &mut impl StatesGuard,
        encoded: Vec<EncodedRecord>,
        records: &[Record],
    ) -> Result<LogPosition, Refusal> {
        if !records.iter().all(|record| guard.covers_record(record)) {
            let cause = "a record belongs to an app whose state is not locked".to_owned();
            return Err(Refusal::StorageFailed { cause });
        }
        if !encoded.is_empty() {
            let position = self.store.append_encoded(encoded).map_err(to_refusal)?;
            self.record_count.fetch_max(position.0, Ordering::SeqCst);
        }
        records.iter().for_each(|record| guard.apply_record(record));
        Ok(LogPosition(self.get_record_count()))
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
