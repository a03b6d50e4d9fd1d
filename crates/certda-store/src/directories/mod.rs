//! Segments on further disks. See journal/several-disks.md.
//!
//! Every commit goes to the data directory. A closed segment that a checkpoint covers holds no lock that
//! the index lacks, and only such a segment moves to a *segment directory*. So whatever happens to that
//! directory costs fragments and certificates, which repair restores.
//!
//! No I/O on a segment directory happens under the index's lock, and all of it has a timeout, so a
//! stalled one delays no vote.
//! The lock order is `Directory::worker`, the maintenance, the index, and then the other locks of this module.

mod check;
mod marker;
mod read_slots;
mod transfer;

pub(crate) use marker::{LogStamp, check_marker_absent, is_directory_readable};
pub(crate) use transfer::remove_temporary_files;

use crate::device_file::has_device_changed;
use crate::disk::{BLOCK_BYTES, Disk, DiskFile, SegmentDirectory};
use crate::error::{
    allow_missing, is_absent, is_read_only, is_transient, make_transient, repeat_after_error,
};
use crate::index::Index;
use crate::log::SegmentId;
use crate::log::segment::{SEGMENT_HEADER_BYTES, format_segment_name, parse_file_name};
use crate::mark::{Mark, Owner, RESTORE_REASON};
use crate::{DirectoryStatistics, Store};
use marker::{is_directory_copied, read_marker};
use parking_lot::{Mutex, RwLock};
use read_slots::{ReadSlot, ReadSlots};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};
use transfer::Worker;

/// The salt tells the segments of different logs apart, so a listing suffices to locate each one.
fn format_moved_name(segment_id: SegmentId, salt: u64) -> String {
    format!("segment-{segment_id:010}-{salt:016x}.log")
}

/// The id and salt of each segment in a segment directory.
fn list_moved_files(disk: &dyn Disk) -> io::Result<BTreeSet<(SegmentId, u64)>> {
    let parse_name = |name: &String| {
        let (id, salt) = (name.strip_prefix("segment-")?.strip_suffix(".log")?).split_once('-')?;
        let (segment_id, salt) = (id.parse().ok()?, u64::from_str_radix(salt, 16).ok()?);
        (format_moved_name(segment_id, salt) == *name).then_some((segment_id, salt))
    };
    Ok(disk.list_files()?.iter().filter_map(parse_name).collect())
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Placement {
    directory_index: usize,
    salt: u64,
}

struct Directory {
    settings: SegmentDirectory,
    /// `None` while the directory has failed.
    disk: Mutex<Option<Arc<dyn Disk>>>,
    /// The stamp that the start compared with the index.
    initial_stamp: Option<LogStamp>,
    /// Held during a check or a step of a transfer, so that no check sees a half-finished one.
    worker: Mutex<Worker>,
    statistics: Mutex<DirectoryStatistics>,
    read_slots: ReadSlots,
}

impl Directory {
    /// Returns the disk and its stamp if it has this validator's marker.
    fn open_disk(&self, owner: Owner) -> io::Result<(Arc<dyn Disk>, Option<LogStamp>)> {
        let attached_disk = self.disk.lock().clone();
        let is_new = attached_disk.is_none();
        let disk = attached_disk.map_or_else(|| (self.settings.open_disk)(), Ok)?;
        let stamp = read_marker(&*disk, owner)?;
        if is_new {
            // A killed process may have left a rename unsynced, and the other copy is removed next.
            match disk.sync_directory() {
                Err(error) if is_read_only(&error) => {}
                result => result?,
            }
        }
        Ok((disk, stamp))
    }
}

/// Finds the file of each segment.
pub(crate) struct SegmentFiles {
    pub data_disk: Arc<dyn Disk>,
    owner: Owner,
    directories: Vec<Directory>,
    /// The other segments are in the data directory, or lost.
    placements: RwLock<BTreeMap<SegmentId, Placement>>,
    /// The segment that each directory's worker is copying.
    claims: Mutex<BTreeMap<usize, SegmentId>>,
}

impl SegmentFiles {
    /// A directory that cannot be opened fails no start.
    pub fn open(data_disk: Arc<dyn Disk>, owner: Owner) -> Self {
        let open_directory = |settings: SegmentDirectory| {
            let mut directory = Directory {
                statistics: Mutex::new(DirectoryStatistics {
                    name: settings.name.clone(),
                    is_retiring: settings.is_retiring,
                    ..DirectoryStatistics::default()
                }),
                settings,
                disk: Mutex::default(),
                initial_stamp: None,
                worker: Mutex::default(),
                read_slots: ReadSlots::default(),
            };
            if let Ok((disk, stamp)) = repeat_after_error(|| directory.open_disk(owner)) {
                (*directory.disk.get_mut(), directory.initial_stamp) = (Some(disk), stamp);
            }
            directory
        };
        let directories = data_disk.list_segment_directories().into_iter();
        Self {
            directories: directories.map(open_directory).collect(),
            data_disk,
            owner,
            placements: RwLock::default(),
            claims: Mutex::default(),
        }
    }

    pub fn has_directories(&self) -> bool {
        !self.directories.is_empty()
    }

    /// Before a replay, places the segments that the data directory lacks, and returns the ids of all
    /// files. A directory that has seen another or a longer log than `index` is a sign of lost locks.
    pub fn locate_segments(
        &self,
        index: &mut Index,
        mark: &mut Mark,
    ) -> io::Result<BTreeSet<SegmentId>> {
        let names = self.data_disk.list_files()?;
        let mut segment_ids: BTreeSet<SegmentId> = (names.iter())
            .filter_map(|name| parse_file_name(name, format_segment_name))
            .collect();
        let mut placements = BTreeMap::new();
        for (directory_index, directory) in self.directories.iter().enumerate() {
            let mut is_ahead = (directory.initial_stamp).is_some_and(|stamp| !stamp.matches(index));
            let disk = directory.disk.lock().clone();
            // A copy may have dropped or zeroed bytes. One without its marker has no stamp.
            let needs_verification = directory.initial_stamp.is_none()
                || (disk.as_deref()).is_some_and(|disk| {
                    is_directory_copied(disk).unwrap_or(true) || has_device_changed(disk)
                });
            let files = (disk.as_deref())
                .and_then(|disk| repeat_after_error(|| list_moved_files(disk)).ok());
            for (segment_id, salt) in files.unwrap_or_default() {
                let is_current = match index.segments.get(&segment_id) {
                    Some(segment) => segment.salt == salt,
                    None => !index.is_dropped(segment_id, salt),
                };
                is_ahead |= is_current && segment_id >= index.progress.cursor.segment_id;
                if is_current
                    && segment_ids.contains(&segment_id)
                    && !placements.contains_key(&segment_id)
                    && (disk.as_deref())
                        .is_some_and(|disk| self.is_restored_prefix(disk, segment_id, salt, index))
                {
                    // A transfer would otherwise replace the complete file with this one.
                    mark.add_lock_loss(RESTORE_REASON);
                    mark.save_lock_loss(&*self.data_disk)?;
                    self.data_disk
                        .remove_file(&format_segment_name(segment_id))?;
                    segment_ids.remove(&segment_id);
                }
                if is_current && segment_ids.insert(segment_id) {
                    index.mark_moved(segment_id, salt);
                    if needs_verification {
                        index.schedule_segment_verification(segment_id, SEGMENT_HEADER_BYTES);
                    }
                    let placement = Placement {
                        directory_index,
                        salt,
                    };
                    placements.insert(segment_id, placement);
                }
            }
            if is_ahead {
                mark.add_lock_loss(&format!(
                    "{} was last used with another or a later data directory",
                    directory.settings.name
                ));
            }
        }
        *self.placements.write() = placements;
        Ok(segment_ids)
    }

    /// Whether the data directory's copy of a segment ends before the file in `disk`, which was moved after its last write.
    fn is_restored_prefix(
        &self,
        disk: &dyn Disk,
        segment_id: SegmentId,
        salt: u64,
        index: &Index,
    ) -> bool {
        let compare_last_blocks = || {
            let moved_file = disk.open_file(&format_moved_name(segment_id, salt))?;
            let offset = moved_file.get_length()?.saturating_sub(BLOCK_BYTES as u64);
            let own_file = self.data_disk.open_file(&format_segment_name(segment_id))?;
            let count_used_bytes = |file: &dyn DiskFile| {
                io::Result::Ok(
                    file.read_range(offset, BLOCK_BYTES)?
                        .iter()
                        .rposition(|byte| *byte != 0),
                )
            };
            io::Result::Ok(count_used_bytes(&*own_file)? < count_used_bytes(&*moved_file)?)
        };
        segment_id >= index.progress.cursor.segment_id
            && index.segments.contains_key(&segment_id)
            && compare_last_blocks().unwrap_or(false)
    }

    fn get_placement(&self, segment_id: SegmentId) -> Option<Placement> {
        self.placements.read().get(&segment_id).copied()
    }

    /// The salt in the name of a file in a segment directory.
    pub fn get_moved_salt(&self, segment_id: SegmentId) -> Option<u64> {
        Some(self.get_placement(segment_id)?.salt)
    }

    /// Whether the segment's file is in a segment directory.
    pub fn is_placed(&self, segment_id: SegmentId) -> bool {
        self.get_placement(segment_id).is_some()
    }

    /// The segment directory that holds the segment.
    pub fn find_disk(&self, segment_id: SegmentId) -> Option<Arc<dyn Disk>> {
        let directory = &self.directories[self.get_placement(segment_id)?.directory_index];
        directory.disk.lock().clone()
    }

    /// Held during the read of a record of `byte_count` bytes. The data directory has no limit.
    pub fn acquire_read_slot(
        &self,
        segment_id: SegmentId,
        byte_count: u32,
    ) -> io::Result<Option<ReadSlot<'_>>> {
        let Some(placement) = self.get_placement(segment_id) else {
            return Ok(None);
        };
        let slots = &self.directories[placement.directory_index].read_slots;
        Ok(Some(slots.acquire_slot(byte_count)?))
    }

    /// `None` if the file is missing, or if its segment directory works and cannot open it.
    pub fn open_segment(&self, segment_id: SegmentId) -> io::Result<Option<Box<dyn DiskFile>>> {
        let mut placement = self.get_placement(segment_id);
        loop {
            let file = match placement {
                None => allow_missing(self.data_disk.open_file(&format_segment_name(segment_id)))?,
                Some(placement) => self.open_moved_file(segment_id, placement)?,
            };
            // A transfer changes the placement before it removes the source.
            let previous = std::mem::replace(&mut placement, self.get_placement(segment_id));
            if file.is_some() || previous == placement {
                return Ok(file);
            }
        }
    }

    fn open_moved_file(
        &self,
        segment_id: SegmentId,
        placement: Placement,
    ) -> io::Result<Option<Box<dyn DiskFile>>> {
        let directory = &self.directories[placement.directory_index];
        let Some(disk) = directory.disk.lock().clone() else {
            return Ok(None);
        };
        let open_file = || disk.open_file(&format_moved_name(segment_id, placement.salt));
        let result = match open_file() {
            Err(error) if !is_transient(&error) && !is_absent(&error) => {
                // The directory's checks decide whether an outage becomes a loss.
                if !is_directory_readable(&*disk, self.owner) {
                    return Err(make_transient(error));
                }
                open_file()
            }
            result => result,
        };
        match result {
            Err(error) if is_transient(&error) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// The file length of a segment for which `Index::is_moved` holds, or 0 if it has none.
    pub fn measure_moved_segment(&self, segment_id: SegmentId) -> io::Result<u64> {
        let file = self.open_segment(segment_id)?;
        match file.map_or(Ok(0), |file| repeat_after_error(|| file.get_length())) {
            Err(error) if is_absent(&error) => Ok(0),
            result => result.map_err(make_transient),
        }
    }
}

impl Store {
    pub fn count_segment_directories(&self) -> usize {
        self.files.directories.len()
    }

    /// The data directory, the segment directories, and then the index's if that is on another file
    /// system. Never blocks on the disk.
    pub fn get_directory_statistics(&self) -> Vec<DirectoryStatistics> {
        let others = (self.files.directories.iter()).map(|other| other.statistics.lock().clone());
        let statistics = self.published.lock().0.clone();
        let directories = std::iter::once(statistics.data_directory).chain(others);
        directories.chain(statistics.index_directory).collect()
    }

    pub(crate) fn has_failed_directory(&self) -> bool {
        (self.files.directories.iter()).any(|directory| directory.statistics.lock().has_failed)
    }

    /// The count and the bytes of the segments in a segment directory, or in the data directory for `None`.
    pub(crate) fn count_segments(
        &self,
        index: &Index,
        directory_index: Option<usize>,
    ) -> (u64, u64) {
        let placements = self.files.placements.read();
        let is_counted = |segment_id| {
            (placements.get(segment_id)).map(|placement| placement.directory_index)
                == directory_index
        };
        (index.segments.iter())
            .filter(|(segment_id, segment)| {
                is_counted(*segment_id) && (directory_index.is_some() || !segment.is_lost())
            })
            .fold((0, 0), |(count, bytes), (_, segment)| {
                (count + 1, bytes + u64::from(segment.length))
            })
    }
}
