//! A file of zeros, whose blocks the store frees when other files have taken its headroom.
//!
//! A program that keeps writing takes whatever is freed. So only the work that ends a full disk's
//! state, or that a restart needs, frees any, and only half of the file at a time.
//! A second file keeps the space for a rebuild of a large index, and only that frees it.

use crate::disk::{BLOCK_BYTES, Disk, DiskSpace};
use crate::error::allow_missing;
use crate::log::segment::round_up_to_block;
use crate::{Store, StoreError};
use std::{io, sync::atomic::Ordering};

const RESERVE_FILE: &str = "reserve";
const MIN_RESERVE_BYTES: u64 = 4 << 20;
/// About twice the largest checkpoint.
const MAX_RESERVE_BYTES: u64 = 64 << 20;
/// Between those bounds the reserve grows with the store, since a busy store has larger checkpoints.
const STORED_BYTES_DIVISOR: u64 = 64;
const MAX_DISK_SHARE_DIVISOR: u64 = 32;
const INDEX_RESERVE_FILE: &str = "index-reserve";
/// A smaller index has so few entries that a rebuild can keep them in memory.
const MIN_RESERVED_INDEX_BYTES: u64 = 16 << 20;
/// The index reserve exceeds the index by the reciprocal of this, so that it is extended rarely.
const INDEX_GROWTH_DIVISOR: u64 = 8;

/// Called before a rebuild of the index of the data directory `disk`.
pub(crate) fn free_index_reserve(disk: &dyn Disk) -> io::Result<()> {
    let index_disk = disk.open_index_disk()?;
    shrink_file(
        index_disk.as_deref().unwrap_or(disk),
        INDEX_RESERVE_FILE,
        |_| 0,
    )
    .map(drop)
}

fn compute_reserve_bytes(disk: &dyn Disk, space: DiskSpace, stored_bytes: u64) -> u64 {
    let bytes = (stored_bytes / STORED_BYTES_DIVISOR).next_power_of_two();
    let max_bytes =
        (space.total_bytes / MAX_DISK_SHARE_DIVISOR).min(disk.get_segment_bytes().into());
    round_up_to_block(
        bytes
            .clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES)
            .min(max_bytes),
    )
}

fn halve_reserve(disk: &dyn Disk) -> io::Result<u64> {
    shrink_file(disk, RESERVE_FILE, |length| length / 2)
}

/// Returns the bytes that it has freed.
fn shrink_file(
    disk: &dyn Disk,
    name: &str,
    compute_length: impl Fn(u64) -> u64,
) -> io::Result<u64> {
    let Some(file) = allow_missing(disk.open_file(name))? else {
        return Ok(0);
    };
    let length = file.get_length()?;
    let kept_length = compute_length(length).min(length) / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
    if kept_length < length {
        file.set_length(kept_length)?;
        // A journaling file system reuses the blocks only after a commit.
        file.sync_all()?;
    }
    Ok(length - kept_length)
}

impl Store {
    /// Refills the reserve files while their disks have space. If a completion or a commit has found
    /// none, frees their first halves. Called about once a second.
    pub fn maintain_reserves(&self) -> Result<(), StoreError> {
        let _lock = self.reserve_lock.lock();
        let is_requested = self.log.take_space_request();
        match self.maintain_reserve(&*self.disk, Self::compute_spare_bytes, is_requested)? {
            Some(bytes) => _ = self.freed_reserve_bytes.fetch_add(bytes, Ordering::Relaxed),
            None => self.freed_reserve_bytes.store(0, Ordering::Relaxed),
        }
        let Some(disk) = &self.index_disk else {
            return Ok(self.maintain_index_reserve(&*self.disk, Self::compute_spare_bytes)?);
        };
        self.maintain_reserve(&**disk, Self::compute_index_spare_bytes, is_requested)?;
        Ok(self.maintain_index_reserve(&**disk, Self::compute_index_spare_bytes)?)
    }

    /// Keeps the file between the size of the index and twice that. It takes at most half of the spare bytes.
    fn maintain_index_reserve(
        &self,
        disk: &dyn Disk,
        compute_spare_bytes: fn(&Self, DiskSpace) -> u64,
    ) -> io::Result<()> {
        let index_bytes = Some(self.get_index_bytes())
            .filter(|bytes| *bytes >= MIN_RESERVED_INDEX_BYTES)
            .unwrap_or(0);
        let full_length = round_up_to_block(index_bytes + index_bytes / INDEX_GROWTH_DIVISOR);
        let file = allow_missing(disk.open_file(INDEX_RESERVE_FILE))?;
        let length = file.as_ref().map_or(Ok(0), |file| file.get_length())?;
        if length > 2 * index_bytes {
            shrink_file(disk, INDEX_RESERVE_FILE, |_| full_length)?;
        } else if length < index_bytes
            && compute_spare_bytes(self, disk.get_space()?) >= 2 * (full_length - length)
        {
            let file = file.map_or_else(|| disk.create_file(INDEX_RESERVE_FILE), Ok)?;
            file.allocate_space(full_length)?;
        }
        Ok(())
    }

    /// Returns the bytes that it has freed, or `None` if the disk has space for a full reserve.
    fn maintain_reserve(
        &self,
        disk: &dyn Disk,
        compute_spare_bytes: fn(&Self, DiskSpace) -> u64,
        is_requested: bool,
    ) -> io::Result<Option<u64>> {
        let (space, stored_bytes) = (disk.get_space()?, self.published.lock().0.stored_bytes);
        let full_length = compute_reserve_bytes(disk, space, stored_bytes);
        let file = allow_missing(disk.open_file(RESERVE_FILE))?;
        let length = file.as_ref().map_or(Ok(0), |file| file.get_length())?;
        if compute_spare_bytes(self, space) >= 2 * full_length {
            if length < full_length {
                let file = file.map_or_else(|| disk.create_file(RESERVE_FILE), Ok)?;
                file.allocate_space(full_length)?;
            }
            return Ok(None);
        }
        match is_requested && space.free_bytes < length && length > full_length / 2 {
            true => halve_reserve(disk).map(Some),
            false => Ok(Some(0)),
        }
    }

    /// Repeats `operation` with more of the reserves freed, for as long as it finds a disk full.
    pub(crate) fn run_with_reserve(
        &self,
        mut operation: impl FnMut() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        loop {
            match operation() {
                Err(StoreError::DiskFull) if self.halve_reserves() => {}
                result => return result,
            }
        }
    }

    /// Returns whether it has freed a block.
    fn halve_reserves(&self) -> bool {
        let _lock = self.reserve_lock.lock();
        let halve_reserve = |disk: &dyn Disk| halve_reserve(disk).unwrap_or(0);
        let freed_bytes = halve_reserve(&*self.disk);
        self.freed_reserve_bytes
            .fetch_add(freed_bytes, Ordering::Relaxed);
        freed_bytes + self.index_disk.as_deref().map_or(0, halve_reserve) > 0
    }
}
