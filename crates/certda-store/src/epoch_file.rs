//! The file `epochs`: the certified amendments, and what else a validator must know of its epochs.
//!
//! It exists from epoch 1 on. The format mark has its epoch, so that a deleted or stale file is noticed.

use crate::disk::{Disk, to_usize};
use crate::envelope::{seal_value, unseal_value};
use crate::error::allow_missing;
use crate::{Store, StoreError};
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{
    AppId, Bucket, CertificateKey, CertifiedAmendment, Epoch, EpochEndTimes, MAX_LIST_LENGTH,
    MAX_NETWORK_FILE_BYTES, NetworkId, Parameters, SubjectHash, Timestamp,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

const EPOCH_FILE: &str = "epochs";
const TEMPORARY_EPOCH_FILE: &str = "epochs.tmp";
/// Bounds the read of a file with a damaged length.
const MAX_EPOCH_FILE_BYTES: usize = 8 * MAX_NETWORK_FILE_BYTES;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochFile {
    /// From epoch 1 on.
    pub amendments: Vec<CertifiedAmendment>,
    /// Since this epoch, every vote of the seat was cast from this directory, or before a known loss.
    pub first_seat_epoch: Epoch,
    /// The directory's validator has lost its seat.
    pub is_retired: bool,
    /// The apps whose locks the last recovery could not restore.
    pub suspended_app_ids: BTreeSet<AppId>,
    /// Only of the epochs whose successors have a shorter retention, and empty after a loss.
    pub end_times: EpochEndTimes,
}

impl EpochFile {
    /// Returns the default if there is no file, and `None` if it is damaged or of another network.
    pub fn read(disk: &dyn Disk, network_id: NetworkId) -> Result<Option<Self>, StoreError> {
        let Some(file) = allow_missing(disk.open_file(EPOCH_FILE))? else {
            return Ok(Some(Self::default()));
        };
        let bytes = file.read_range(0, to_usize(file.get_length()?).min(MAX_EPOCH_FILE_BYTES))?;
        let content: Option<(NetworkId, Self)> = unseal_value(&bytes, EPOCH_FILE)?;
        Ok(content.and_then(|(found_id, content)| (found_id == network_id).then_some(content)))
    }

    pub fn get_epoch(&self) -> Epoch {
        (self.amendments.last()).map_or(Epoch::FIRST, |certified| certified.amendment.epoch)
    }
}

impl Store {
    /// Replaces the file atomically. Calls must not overlap.
    pub fn write_epoch_file(&self, content: &EpochFile) -> Result<(), StoreError> {
        self.run_with_reserve(|| {
            let mut file = self.disk.create_file(TEMPORARY_EPOCH_FILE)?;
            file.write_blocks(0, &[&seal_value(&(self.owner.network_id, content))])?;
            file.sync_data()?;
            Ok(self.disk.rename_file(TEMPORARY_EPOCH_FILE, EPOCH_FILE)?)
        })?;
        Ok(self.disk.sync_directory()?)
    }

    /// The epoch file has had at least this epoch.
    pub fn get_marked_epoch(&self) -> Epoch {
        self.mark.lock().epoch
    }

    /// Raises the marked epoch, which a lock loss may have taken, to that of the agreement record or
    /// of the latest certificates, since release 0.3.0 wrote no such record at a change of the epoch.
    /// Precedes the first [`Self::mark_epoch`].
    pub fn restore_marked_epoch(
        &self,
        parameters: &Parameters,
        now: Timestamp,
    ) -> Result<(), StoreError> {
        self.update_summaries()?;
        // Votes of two epochs can have timestamps this far out of order.
        let window = parameters.vote_window + 2 * parameters.clock_allowance;
        // The highest timestamp may be of an earlier epoch, from clocks that were ahead.
        let limits = [Some(Timestamp(u64::MAX)), Some(now), self.get_expiry_time()];
        let find_start = |limit| self.read_index(|index| index.find_latest_leaf_start(limit));
        let starts = limits.into_iter().flatten().map(find_start);
        let mut epoch = self.read_agreement()?.1.epoch;
        for start in starts.collect::<Result<BTreeSet<_>, _>>()? {
            let until = Bucket::from_timestamp(start, 0).time_range().end;
            epoch = epoch.max(self.find_highest_epoch(start - window..until)?);
        }
        let mut mark = self.mark.lock();
        if mark.epoch < epoch {
            (mark.epoch, mark.is_saved) = (epoch, false);
            self.is_schedule_stale.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Of the readable certificates in `range`. A bad sector must not prevent the start that repairs it.
    fn find_highest_epoch(&self, range: Range<Timestamp>) -> Result<Epoch, StoreError> {
        let mut after = CertificateKey {
            timestamp: range.start,
            subject_hash: SubjectHash::ZERO,
        };
        let mut epoch = Epoch::FIRST;
        while let keys = self.list_certificate_keys(&after, range.end, MAX_LIST_LENGTH)?
            && let Some(last) = keys.last()
        {
            after = *last;
            let readable = (keys.iter()).filter_map(|key| self.read_certificate(key).ok()?);
            epoch = readable.map(|own| own.epoch).fold(epoch, Epoch::max);
        }
        Ok(epoch)
    }

    /// Records that an epoch file with `epoch` is durable, and that the store has its retention schedule.
    /// The marked epoch never decreases, and nothing expires until `epoch` has reached it.
    pub fn mark_epoch(&self, epoch: Epoch) -> Result<(), StoreError> {
        let mut mark = self.mark.lock();
        if mark.epoch <= epoch {
            self.is_schedule_stale.store(false, Ordering::Release);
        }
        if mark.epoch < epoch {
            (mark.epoch, mark.is_saved) = (epoch, false);
            self.run_with_reserve(|| Ok(mark.save(&*self.disk)?))?;
        }
        Ok(())
    }
}
