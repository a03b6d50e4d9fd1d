//! The apps' states in memory, kept in step with the store's log.

use crate::app_states::{AllAppsGuard, AppGuard, AppStates, StatesGuard};
use crate::group_commit::GroupCommit;
use crate::tuning::RECORDS_PER_MAINTENANCE;
use crate::uncommitted_states::UncommittedStates;
use crate::validator::to_refusal;
use certda_core::{AppGrant, AppId, AppState, Epoch, Record, Refusal};
use certda_store::{EncodedRecord, LogPosition, SpaceClass, Store};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::Notify;

/// A decision and the append of its records happen under one guard.
pub(crate) struct Log {
    store: Arc<Store>,
    /// Includes records that are not synced yet: catch-up answers must report those locks too.
    apps: AppStates,
    uncommitted_states: UncommittedStates,
    /// The end of the log. It covers a record before the guard of its append is released.
    record_count: AtomicU64,
    /// The append that takes `record_count` to this signals `needs_maintenance`.
    maintenance_record_count: AtomicU64,
    /// No stored grant was verified in an earlier epoch. Changed only under a guard of `apps`.
    min_grant_epoch: Mutex<Epoch>,
    pub needs_maintenance: Notify,
    pub group_commit: GroupCommit,
}

impl Log {
    pub fn new(store: Arc<Store>, states: BTreeMap<AppId, AppState>) -> Self {
        Self {
            store,
            apps: AppStates::new(states),
            uncommitted_states: UncommittedStates::default(),
            record_count: AtomicU64::new(0),
            maintenance_record_count: AtomicU64::new(RECORDS_PER_MAINTENANCE),
            min_grant_epoch: Mutex::new(Epoch::FIRST),
            needs_maintenance: Notify::new(),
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

    /// The stored grants that were last verified before `epoch`. Once there is none, it locks no app
    /// until another grant is stored.
    pub fn list_grants_verified_before(&self, epoch: Epoch) -> Vec<AppGrant> {
        if *self.min_grant_epoch.lock() >= epoch {
            return Vec::new();
        }
        let apps = self.lock_apps();
        let grants: Vec<_> = (apps.list_apps(None))
            .filter(|(_, state)| state.grant_standing.verified_in < epoch)
            .filter_map(|(_, state)| state.grant.clone())
            .collect();
        if grants.is_empty() {
            *self.min_grant_epoch.lock() = epoch;
        }
        grants
    }

    pub fn get_record_count(&self) -> u64 {
        self.record_count.load(Ordering::SeqCst)
    }

    /// `needs_maintenance` is signalled again after `RECORDS_PER_MAINTENANCE` more records.
    pub fn record_maintenance_start(&self) {
        let due_count = self.get_record_count() + RECORDS_PER_MAINTENANCE;
        (self.maintenance_record_count).store(due_count, Ordering::Relaxed);
    }

    /// Appends and applies all of `records`, or none. Returns a position that covers them, and all
    /// earlier records of the apps in `guard`. They finish earlier work, so a full disk takes some.
    pub fn append(
        &self,
        guard: &mut impl StatesGuard,
        records: &[Record],
    ) -> Result<LogPosition, Refusal> {
        self.append_encoded(
            guard,
            self.store.encode_records(records),
            records,
            SpaceClass::Completion,
        )
    }

    /// Appends `encoded`, and applies `records`, which include those of them that change an app's state.
    /// So the caller can encode a fragment before it takes `guard`.
    pub fn append_encoded(
        &self,
        guard: &mut impl StatesGuard,
        encoded: Vec<EncodedRecord>,
        records: &[Record],
        class: SpaceClass,
    ) -> Result<LogPosition, Refusal> {
        if !records.iter().all(|record| guard.covers_record(record)) {
            let cause = "a record belongs to an app whose state is not locked".to_owned();
            return Err(Refusal::StorageFailed { cause });
        }
        if !encoded.is_empty() {
            let position = self
                .store
                .append_encoded(encoded, class)
                .map_err(to_refusal)?;
            let get_synced_position = || self.group_commit.get_synced_position();
            (self.uncommitted_states).add_records(records, position, get_synced_position);
            let previous_count = self.record_count.fetch_max(position.0, Ordering::SeqCst);
            let due_count = self.maintenance_record_count.load(Ordering::Relaxed);
            if previous_count < due_count && due_count <= position.0 {
                self.needs_maintenance.notify_one();
            }
        }
        for record in records {
            guard.apply_record(record);
            if let Record::Grant(_) | Record::RankedGrant { .. } = record {
                *self.min_grant_epoch.lock() = Epoch::FIRST;
            }
        }
        Ok(LogPosition(self.get_record_count()))
    }

    /// Makes `records`, and everything appended before them, durable.
    pub async fn write(&self, records: &[Record]) -> Result<(), Refusal> {
        self.write_in_class(records, SpaceClass::Completion).await
    }

    pub async fn write_in_class(
        &self,
        records: &[Record],
        class: SpaceClass,
    ) -> Result<(), Refusal> {
        let encoded = self.store.encode_records(records);
        let position = self.append_encoded(&mut self.lock_apps(), encoded, records, class)?;
        self.sync(position).await
    }

    /// The sequence and the position of each of the app's states in `sequences` that the store lacks yet.
    pub fn list_uncommitted_states(
        &self,
        app_id: AppId,
        sequences: Range<u64>,
    ) -> Vec<(u64, LogPosition)> {
        let synced_position = self.group_commit.get_synced_position();
        (self.uncommitted_states).list_states(app_id, sequences, synced_position)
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

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::testing::{create_admin_key, create_network_with_retention};
    use certda_core::{BlobId, NetworkId, Quota, Timestamp, ValidatorIndex};
    use certda_store::MemoryDisk;
    use futures::FutureExt;
    use std::time::Duration;

    fn create_log() -> Log {
        let (network, disk) = (create_network_with_retention(4, None), MemoryDisk::new());
        Store::initialize(&disk, &network, ValidatorIndex(0)).unwrap();
        let opened = Store::open(Arc::new(disk), network, ValidatorIndex(0)).unwrap();
        Log::new(Arc::new(opened.store), opened.apps)
    }

    #[test]
    fn grants_are_scanned_again_only_after_a_new_one() {
        let (log, epoch, app_id) = (Arc::new(create_log()), Epoch(1), AppId([1; 32]));
        assert_eq!(log.list_grants_verified_before(epoch), []);
        let (mut state, own_log) = (log.lock_app(app_id), log.clone());
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(own_log.list_grants_verified_before(epoch)));
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(vec![]));
        let (key, quota) = (create_admin_key(), Quota::default());
        let grant = AppGrant::sign(&key, NetworkId::ZERO, app_id, String::new(), 0, quota);
        (log.append(&mut state, &[Record::Grant(grant.clone())])).unwrap();
        drop(state);
        assert_eq!(log.list_grants_verified_before(epoch), [grant]);
    }

    #[test]
    fn a_burst_of_records_signals_maintenance_without_a_timer() {
        let log = create_log();
        let records = [Record::Promise {
            blob_id: BlobId::ZERO,
            timestamp: Timestamp(1),
        }];
        let is_signalled = |_: &u64| {
            log.append(&mut log.lock_apps(), &records).unwrap();
            log.needs_maintenance.notified().now_or_never().is_some()
        };
        for _ in 0..2 {
            let counts = (1..RECORDS_PER_MAINTENANCE + 10).filter(is_signalled);
            assert_eq!(Vec::from_iter(counts), [RECORDS_PER_MAINTENANCE]);
            log.record_maintenance_start();
        }
    }
}
