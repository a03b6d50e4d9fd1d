//! A file of zeros, whose blocks the store frees when other files have taken its headroom.
//!
//! A program that keeps writing takes whatever is freed. So only the work that ends a full disk's
//! state, or that a restart needs, frees any, and only half of the file at a time.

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

/// Returns the bytes that it has freed.
fn halve_reserve(disk: &dyn Disk) -> io::Result<u64> {
    let Some(file) = allow_missing(disk.open_file(RESERVE_FILE))? else {
        return Ok(0);
    };
    let length = file.get_length()?;
    let kept_length = length / 2 / BLOCK_BYTES as u64 * BLOCK_BYTES as u64;
    if length > 0 {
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
        if let Some(disk) = &self.index_disk {
            self.maintain_reserve(&**disk, Self::compute_index_spare_bytes, is_requested)?;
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
