//! Which seat a validator's keys have, and whether its directory has had that seat without a gap.

use crate::validator::StartError;
use certda_client::FileError;
use certda_core::{
    Committee, Epoch, Network, RetentionSchedule, SharedNetwork, ValidatorIndex, ValidatorKeys,
};
use certda_store::{Disk, EpochFile, Store, StoreError};
use std::sync::Arc;

/// Where a validator finds the second seed of a rotation. Both methods may block.
pub trait NextKeySource: Send + Sync + 'static {
    /// `None` only if there is no such seed.
    fn read_next_keys(&self) -> Result<Option<ValidatorKeys>, FileError>;

    /// Makes the next keys those of every later start. The amendment that rotates to them is synced.
    fn erase_previous_keys(&self);
}

pub(crate) struct Seat {
    pub index: ValidatorIndex,
    /// Those of `last_epoch`.
    pub keys: ValidatorKeys,
    /// `keys` are not the first of the held ones.
    pub uses_next_keys: bool,
    /// The held keys have the seat in every epoch from this to `last_epoch`.
    first_epoch: Epoch,
    last_epoch: Epoch,
    /// `last_epoch` is not the latest one.
    pub is_retired: bool,
}

/// The index of the seat in `committee`, and of its keys in `held_keys`.
fn match_keys(committee: &Committee, held_keys: &[ValidatorKeys]) -> Option<(usize, usize)> {
    held_keys.iter().enumerate().find_map(|(key_index, keys)| {
        let public_keys = (keys.identity_key.public_key(), keys.vote_key.public_key());
        let seat_index = (committee.validators().iter())
            .position(|info| (info.identity_key, info.vote_key) == public_keys);
        Some((seat_index?, key_index))
    })
}

/// The last seat that any of `held_keys` had in `network`.
pub(crate) fn find_seat(network: &Network, held_keys: &[ValidatorKeys]) -> Option<Seat> {
    let mut matches = (0..=network.epoch().0).rev().map(Epoch).map(|epoch| {
        let (seat_index, key_index) = match_keys(network.get_committee(epoch)?, held_keys)?;
        Some((epoch, seat_index, key_index))
    });
    let (last_epoch, seat_index, key_index) = matches.by_ref().flatten().next()?;
    let earlier = matches.map_while(|found| found.filter(|(_, index, _)| *index == seat_index));
    Some(Seat {
        index: ValidatorIndex(u16::try_from(seat_index).ok()?),
        keys: held_keys[key_index].clone(),
        uses_next_keys: key_index > 0,
        first_epoch: earlier.last().map_or(last_epoch, |(epoch, ..)| epoch),
        last_epoch,
        is_retired: last_epoch < network.epoch(),
    })
}

/// `keys`, and any `next_keys`. Fails if those are unreadable and `keys` have no seat in the latest
/// epoch of `network`, since a rotation would then look like the loss of the seat.
pub(crate) fn list_held_keys(
    network: &Network,
    keys: ValidatorKeys,
    next_keys: Result<Option<ValidatorKeys>, FileError>,
) -> Result<Vec<ValidatorKeys>, FileError> {
    let mut held_keys = vec![keys];
    match next_keys {
        Ok(next_keys) => held_keys.extend(next_keys),
        Err(error) if match_keys(network.committee(), &held_keys).is_none() => return Err(error),
        Err(error) => tracing::error!(%error, "cannot read the next key"),
    }
    Ok(held_keys)
}

/// Advances `network` to the epoch of the data directory, if that is later. Returns its epoch file,
/// unless that is damaged.
pub fn load_stored_amendments(
    disk: &dyn Disk,
    network: &SharedNetwork,
) -> Result<Option<EpochFile>, StartError> {
    let file = EpochFile::read(disk, network.id())?;
    let amendments = file.iter().flat_map(|file| file.amendments.clone());
    network.publish_network(Arc::new(network.apply_amendments(amendments)?))?;
    Ok(file)
}

pub(super) fn apply_retention(
    store: &Store,
    network: &Network,
    file: &EpochFile,
) -> Result<(), StoreError> {
    let schedule = RetentionSchedule::new(network, &file.end_times);
    schedule.map_or(Ok(()), |schedule| store.set_retention_schedule(schedule))
}

impl Seat {
    /// Whether the held keys have the seat in `epoch`, and in every later one.
    pub fn is_held_since(&self, epoch: Epoch) -> bool {
        !self.is_retired && (self.first_epoch..=self.last_epoch).contains(&epoch)
    }

    /// Brings the `stored` epoch file to the epoch of `network`, before the validator answers anything.
    /// Sets `lock_loss` unless the directory has every vote of the seat (H3).
    pub fn update_directory(
        &self,
        store: &Store,
        network: &Network,
        stored: Option<EpochFile>,
        next_keys: Option<&dyn NextKeySource>,
        lock_loss: &mut Option<String>,
    ) -> Result<EpochFile, StoreError> {
        let intact = stored.filter(|file| file.get_epoch() >= store.get_marked_epoch());
        let mut file = intact.clone().unwrap_or_default();
        let has_gap = file.is_retired || !self.is_held_since(file.get_epoch());
        let reason = match intact {
            None => Some("the file `epochs` is missing, stale or damaged"),
            Some(_) => has_gap.then_some("the data directory has not had its seat in every epoch"),
        };
        if let Some(reason) = reason {
            store.mark_lock_loss(lock_loss.get_or_insert_with(|| reason.to_owned()))?;
            file.first_seat_epoch = network.epoch();
        }
        if lock_loss.is_some() {
            // The seat may have voted in those epochs since this directory left them (V7).
            file.end_times.clear();
        }
        file.amendments = network.list_amendments(Epoch::FIRST).cloned().collect();
        file.is_retired = self.is_retired;
        if intact.as_ref() != Some(&file) {
            store.write_epoch_file(&file)?;
        }
        apply_retention(store, network, &file)?;
        if let Some(source) = next_keys.filter(|_| self.uses_next_keys) {
            source.erase_previous_keys();
        }
        match store.mark_epoch(network.epoch()) {
            Ok(()) | Err(StoreError::DiskFull) => Ok(file),
            Err(error) => Err(error),
        }
    }
}
