//! The store's life cycle and write path. Its other methods are in `reads`, `maintenance`, `relocation` and `scrub`.

use crate::commit_marker::{CommitMarker, create_initial_marker};
use crate::device_file::record_device;
use crate::directories::{SegmentFiles, check_marker_absent, remove_temporary_files};
use crate::epoch_file::EpochFile;
use crate::error::{is_corrupt_index, make_transient};
use crate::log::writer::Log;
use crate::maintenance::Maintenance;
use crate::mark::{Mark, Owner};
use crate::phase::Phase;
use crate::relocation::Relocation;
use crate::replay::recover_index;
use crate::retention::Retention;
use crate::saved_locks::SavedLocks;
use crate::scratch::{ScratchFiles, remove_scratch_files};
use crate::synced_count::SyncedCountWriter;
use crate::{
    Disk, EarlyExpiredCertificate, EncodedRecord, FragmentInfo, LogPosition, OpenedStore,
    SpaceClass, StoreError, StoreStatistics, index::Index,
};
use certda_core::{
    BlobId, Certificate, Codec, Network, Record, RetentionSchedule, Timestamp, ValidatorIndex,
};
use parking_lot::{Mutex, RwLock};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{io, sync::Arc};

/// Has no clock, and only its real disks have threads. Methods block on the disk unless they say otherwise. A read that
/// finds damage records it, and answers as if the record were absent.
pub struct Store {
    pub(crate) codec: Codec,
    pub(crate) owner: Owner,
    /// Offsets the periodic disk work from that of the other validators.
    pub(crate) phase: Phase,
    /// Replaced only under the lock of `maintenance`. `None` if nothing ever expires.
    pub(crate) schedule: Mutex<Option<Arc<RetentionSchedule>>>,
    /// The mark has a later epoch than the network, so `schedule` may lack a longer retention.
    pub(crate) is_schedule_stale: AtomicBool,
    pub(crate) log: Log,
    index: RwLock<Index>,
    /// Records are out of `Log::unfolded`, and not all in the index.
    has_unfinished_fold: AtomicBool,
    pub(crate) mark: Mutex<Mark>,
    pub(crate) maintenance: Mutex<Maintenance>,
    pub(crate) relocation: Mutex<Relocation>,
    /// Held while a reserve file changes its length.
    pub(crate) reserve_lock: Mutex<()>,
    /// What the data directory's reserve file has lost since it was last full. Votes get none of it.
    pub(crate) freed_reserve_bytes: AtomicU64,
    pub(crate) scratch_files: Mutex<ScratchFiles>,
    pub(crate) early_expired: Mutex<Vec<EarlyExpiredCertificate>>,
    /// Copies from the index, for the methods that never block on the disk.
    pub(crate) published: Mutex<(StoreStatistics, Timestamp, Option<Retention>)>,
    proven_horizon_ms: AtomicU64,
    /// See [`Disk::open_index_disk`].
    pub(crate) index_disk: Option<Arc<dyn Disk>>,
    /// These two are last, so that the directory stays locked until the index is closed.
    pub(crate) files: SegmentFiles,
    pub(crate) disk: Arc<dyn Disk>,
}

impl Store {
    /// Marks an empty `disk` as that of a validator of a new network.
    pub fn initialize(
        disk: &dyn Disk,
        network: &Network,
        validator: ValidatorIndex,
    ) -> Result<(), StoreError> {
        if let Some(name) = disk.list_files()?.first() {
            return Err(StoreError::Failed(format!(
                "cannot initialize a data directory that is not empty: it contains `{name}`; \
                 a validator that was initialized or has run before needs no initialization"
            )));
        }
        Index::new(disk.open_index()?, None).write_checkpoint()?;
        let network_id = network.id();
        let mut mark = Mark::new(Owner {
            network_id,
            validator,
        });
        mark.upgraded_at = Some(Timestamp(0));
        mark.save(disk)?;
        Ok(create_initial_marker(disk, &mark)?)
    }

    /// Opens a disk in any state. Only another validator's data, a later format version and an
    /// I/O error fail.
    pub fn open(
        disk: Arc<dyn Disk>,
        network: Arc<Network>,
        validator: ValidatorIndex,
    ) -> Result<OpenedStore, StoreError> {
        let network_id = network.id();
        let owner = Owner {
            network_id,
            validator,
        };
        match Self::open_once(disk.clone(), &network, owner) {
            // The first checkpoint reads parts of the index that the replay did not.
            Err(_) if Mark::load(&*disk, owner)?.is_index_corrupt => {
                Self::open_once(disk, &network, owner)
            }
            result => result,
        }
    }

    fn open_once(
        disk: Arc<dyn Disk>,
        network: &Network,
        owner: Owner,
    ) -> Result<OpenedStore, StoreError> {
        check_marker_absent(&*disk)?;
        let mut mark = Mark::load(&*disk, owner)?;
        if let Some(file) = disk.get_recovery_file() {
            file.check_mark(owner, &mut mark)?;
        }
        remove_scratch_files(&*disk)?;
        remove_temporary_files(&*disk)?;
        let files = SegmentFiles::open(disk.clone(), owner);
        let epoch_file = EpochFile::read(&*disk, owner.network_id)?.unwrap_or_default();
        let schedule = RetentionSchedule::new(network, &epoch_file.end_times);
        let index = recover_index(&*disk, &files, network, schedule.as_ref(), owner, &mut mark)?;
        let apps = index.apps.copy_states();
        let lock_loss = mark.lock_loss.clone();
        let record_count = index.progress.cursor.counts.record_count;
        let is_first_open = record_count == 0 && index.segments.is_empty() && lock_loss.is_none();
        let store = Self {
            codec: network.codec(),
            owner,
            phase: Phase::new(network.thresholds(), owner.validator),
            schedule: Mutex::new(schedule.map(Arc::new)),
            is_schedule_stale: AtomicBool::new(network.epoch() < mark.epoch),
            log: Log::new(index.progress.cursor.counts),
            maintenance: Mutex::new(Maintenance::new(&index)),
            relocation: Mutex::default(),
            reserve_lock: Mutex::default(),
            freed_reserve_bytes: AtomicU64::new(0),
            scratch_files: Mutex::default(),
            early_expired: Mutex::default(),
            published: Mutex::new((StoreStatistics::default(), Timestamp(0), index.retention)),
            index: RwLock::new(index),
            has_unfinished_fold: AtomicBool::new(false),
            mark: Mutex::new(mark),
            proven_horizon_ms: AtomicU64::new(0),
            index_disk: disk.open_index_disk()?,
            files,
            disk,
        };
        // Starts a new segment, so that nothing is ever appended after a torn write.
        match store.run_with_reserve(|| store.flush()) {
            Ok(()) => {
                SavedLocks::remove(&*store.disk)?;
                record_device(&*store.disk);
            }
            Err(StoreError::DiskFull) => {}
            Err(error) => return Err(error),
        }
        let marker =
            CommitMarker::replace_markers(&store.disk, &mut store.mark.lock(), record_count)?;
        store.log.set_commit_marker(marker);
        let synced_count =
            SyncedCountWriter::open(store.disk.clone(), &mut store.mark.lock(), record_count)?;
        store.log.set_synced_count_writer(synced_count);
        // This stamps each directory before the first vote.
        (0..store.count_segment_directories()).for_each(|index| store.check_directory(index));
        Ok(OpenedStore {
            store,
            apps,
            lock_loss,
            is_first_open,
        })
    }

    /// Makes every later `open` report `reason`. On a full disk the loss is durable at once,
    /// and the reason when `maintain_storage` finds free space.
    pub fn mark_lock_loss(&self, reason: &str) -> Result<(), StoreError> {
        self.lock_index(|index| index.schedule_verification(0));
        let mut mark = self.mark.lock();
        mark.add_lock_loss(reason);
        Ok(mark.save_lock_loss(&*self.disk)?)
    }

    /// First flushes, so that the recovered locks are durable and the signs of loss are behind the
    /// checkpoint. Fragments that were lost with the locks may still be missing.
    /// Every lost vote has a timestamp before `recovered_until`, and no later vote will.
    pub fn clear_lock_loss(&self, recovered_until: Timestamp) -> Result<(), StoreError> {
        self.lock_index(|index| index.progress.is_restored = false);
        self.run_with_reserve(|| self.flush())?;
        if let Some(file) = self.disk.get_recovery_file() {
            file.record_recovery(self.owner, recovered_until)?;
        }
        let mut mark = self.mark.lock();
        (mark.lock_loss, mark.is_saved) = (None, false);
        mark.recovered_until = recovered_until;
        self.run_with_reserve(|| Ok(mark.save(&*self.disk)?))
    }

    /// The argument of the last `clear_lock_loss` on this disk, or zero.
    pub fn get_recovered_until(&self) -> Timestamp {
        self.mark.lock().recovered_until
    }

    /// Every header of an earlier release was signed before this. It is zero after [`Self::initialize`],
    /// and `None` for a new or migrated directory until [`Self::set_upgrade_time`].
    pub fn get_upgrade_time(&self) -> Option<Timestamp> {
        self.mark.lock().upgraded_at
    }

    /// Keeps an earlier value.
    pub fn set_upgrade_time(&self, upgraded_at: Timestamp) -> Result<(), StoreError> {
        let mut mark = self.mark.lock();
        if mark.upgraded_at.is_none() {
            (mark.upgraded_at, mark.is_saved) = (Some(upgraded_at), false);
            mark.save(&*self.disk)?;
        }
        Ok(())
    }

    /// Records whether every loss so far has been repaired. `is_restored` runs with the index locked,
    /// so that no loss falls between its result and the record, and must not read the index.
    pub fn mark_restored(&self, is_restored: impl FnOnce() -> bool) -> Result<(), StoreError> {
        self.lock_index(|index| index.progress.is_restored = is_restored());
        self.flush()
    }

    /// Buffers all of `records` or none, as [`SpaceClass::Vote`]. Never blocks on the disk.
    pub fn append(&self, records: &[Record]) -> Result<LogPosition, StoreError> {
        self.append_encoded(self.encode_records(records), SpaceClass::Vote)
    }

    /// The part of [`Self::append`] whose time grows with the records' size.
    pub fn encode_records(&self, records: &[Record]) -> Vec<EncodedRecord> {
        let encode_record = |record| EncodedRecord::new(record, &self.codec);
        records.iter().map(encode_record).collect()
    }

    /// The rest of [`Self::append`].
    pub fn append_encoded(
        &self,
        records: Vec<EncodedRecord>,
        class: SpaceClass,
    ) -> Result<LogPosition, StoreError> {
        self.log.append_records(records, class)
    }

    /// Whether the store has space for `class`, and has not failed. Never blocks on the disk.
    pub fn can_append(&self, class: SpaceClass) -> bool {
        let maintenance_error = self.published.lock().0.write_error.clone();
        self.log.can_append(class) && !matches!(maintenance_error, Some(StoreError::Failed(_)))
    }

    /// Writes and syncs everything appended so far. After `DiskFull` the records stay buffered for the next call.
    pub fn commit(&self) -> Result<LogPosition, StoreError> {
        self.log.commit_group()
    }

    /// Finds a fragment appended in the last seconds, committed or not. Never blocks on the disk.
    pub fn get_recent_fragment(&self, blob_id: BlobId) -> Option<FragmentInfo> {
        // Read first, because the recent fragments are cleared before a lower horizon is published.
        let horizon = self.published.lock().1;
        let info = self.log.get_recent_fragment(blob_id)?;
        (info.stored_timestamp >= horizon).then_some(info)
    }

    /// Whether a `Record::Promise` at `timestamp` keeps the fragment long enough; otherwise the caller appends a new copy.
    pub fn can_extend_promise(&self, fragment: &FragmentInfo, timestamp: Timestamp) -> bool {
        let (_, horizon, retention) = *self.published.lock();
        retention.is_none_or(|own| own.can_extend(fragment.stored_timestamp, timestamp, horizon))
    }

    /// `None` if no epoch has a finite retention. Never blocks on the disk.
    pub fn get_retention_schedule(&self) -> Option<Arc<RetentionSchedule>> {
        self.schedule.lock().clone()
    }

    /// On return, the store keeps what `schedule` requires. A lower horizon is a loss, like that of a
    /// clock that was set back: the inventory lacks what had expired before.
    pub fn set_retention_schedule(&self, schedule: RetentionSchedule) -> Result<(), StoreError> {
        if self.get_retention_schedule().as_deref() == Some(&schedule) {
            return Ok(());
        }
        let _maintenance = self.maintenance.lock();
        self.update_index(|index| index.apply_schedule(&schedule))?;
        *self.schedule.lock() = Some(Arc::new(schedule));
        Ok(())
    }

    pub(crate) fn get_retention(&self) -> Option<Retention> {
        self.published.lock().2
    }

    /// Ends the repair of the blobs of `certificates`, which stay in the inventory. A later certificate
    /// makes its blob missing again.
    pub fn remove_missing_blobs(&self, certificates: &[Certificate]) -> Result<(), StoreError> {
        let remove = |own| self.update_index(|index| index.remove_missing_blob(own));
        Ok(certificates.iter().try_for_each(remove)?)
    }

    /// Certificates and promises below this are not kept. It is zero while only the own clock supports
    /// expiry, because a new record lowers such a horizon. Never blocks on the disk.
    pub fn get_horizon(&self) -> Timestamp {
        Timestamp(self.proven_horizon_ms.load(Ordering::SeqCst))
    }

    /// Never blocks on the disk.
    pub fn get_statistics(&self) -> StoreStatistics {
        let write_error = self.log.get_error();
        let mut statistics = self.published.lock().0.clone();
        // Maintenance that fails on a full disk ends before it measures the space.
        if write_error == Some(StoreError::DiskFull) {
            statistics.writable_bytes = 0;
        }
        StoreStatistics {
            write_error: write_error.or(statistics.write_error),
            lacks_space: self.log.lacks_space(),
            blocking_checkpoint: self.log.get_blocking_checkpoint(),
            committed_bytes: self.log.get_committed().bytes,
            ..statistics
        }
    }

    /// Runs `read` on an index that holds every committed record. Readers do the folding, so a
    /// commit never waits for the index.
    pub(crate) fn read_index<T>(
        &self,
        read: impl FnOnce(&Index) -> io::Result<T>,
    ) -> io::Result<T> {
        if !self.log.unfolded.lock().is_empty() || self.has_unfinished_fold.load(Ordering::SeqCst) {
            self.update_index(|_| Ok(()))?;
        }
        self.peek_index(read)
            .map_err(make_transient)
            .inspect_err(|error| self.handle_index_error(error))
    }

    /// Runs `read` on the index as it is.
    pub(crate) fn peek_index<T>(&self, read: impl FnOnce(&Index) -> T) -> T {
        read(&self.index.read())
    }

    /// Folds every committed record, then runs `update` with exclusive access.
    pub(crate) fn update_index<T>(
        &self,
        update: impl FnOnce(&mut Index) -> io::Result<T>,
    ) -> io::Result<T> {
        self.lock_index(|index| self.fold_committed(index).and_then(|()| update(index)))
            .map_err(make_transient)
            .inspect_err(|error| self.handle_index_error(error))
    }

    /// Runs `update` with exclusive access, and publishes its effects.
    pub(crate) fn lock_index<T>(&self, update: impl FnOnce(&mut Index) -> T) -> T {
        let mut index = self.index.write();
        let result = update(&mut index);
        let (statistics, horizon, retention) = &mut *self.published.lock();
        *retention = index.retention;
        if statistics.damage_count != index.damage_count || index.progress.horizon < *horizon {
            self.log.clear_recent_fragments();
        }
        statistics.damage_count = index.damage_count;
        statistics.has_unchecked_entries = index.has_unchecked_entries();
        statistics.is_restored = index.progress.is_restored;
        statistics.missing_count = index.progress.missing_count;
        statistics.segment_count = index.segments.len() as u64;
        *horizon = index.progress.horizon;
        let proven_ms = if index.progress.clock.is_provisional() {
            0
        } else {
            horizon.0
        };
        self.proven_horizon_ms.store(proven_ms, Ordering::SeqCst);
        result
    }

    fn fold_committed(&self, index: &mut Index) -> io::Result<()> {
        self.has_unfinished_fold.store(true, Ordering::SeqCst);
        let mut records = std::mem::take(&mut *self.log.unfolded.lock());
        while let Some(record) = records.front() {
            if let Err(error) = index.fold_record(record) {
                let mut unfolded = self.log.unfolded.lock();
                records.append(&mut unfolded);
                *unfolded = records;
                return Err(error);
            }
            records.pop_front();
        }
        self.has_unfinished_fold.store(false, Ordering::SeqCst);
        Ok(())
    }

    /// Whether the index is corrupt, and the next `open` will rebuild it.
    pub fn needs_rebuild(&self) -> bool {
        // A caller that holds the lock is writing the mark.
        (self.mark.try_lock()).is_some_and(|mark| mark.is_index_corrupt && mark.is_saved)
    }

    /// A corrupt index stops writes, and makes the next `open` rebuild it from the locks in memory.
    pub(crate) fn handle_index_error(&self, error: &io::Error) {
        if !is_corrupt_index(error) {
            return;
        }
        let message = format!("{error}; restart the validator to rebuild it");
        self.log.refuse_appends(StoreError::Failed(message));
        let is_new = !self.mark.lock().is_index_corrupt;
        let locks =
            is_new.then(|| self.peek_index(|index| SavedLocks::from_index(index, self.owner)));
        let mut mark = self.mark.lock();
        if let Some(locks) = locks.filter(|_| !mark.is_index_corrupt) {
            locks.write(&*self.disk);
        }
        mark.is_saved &= mark.is_index_corrupt;
        mark.is_index_corrupt = true;
        if let Err(error) = mark.save(&*self.disk) {
            tracing::error!(%error, "cannot record that the index is corrupt");
        }
    }
}
