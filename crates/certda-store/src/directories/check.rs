//! Compares a segment directory's listing with the index: at the start, and then periodically.

use super::marker::{LogStamp, write_marker};
use super::transfer::{Worker, compute_directory_spare_bytes};
use super::{Placement, format_moved_name, list_moved_files};
use crate::device_file::record_device;
use crate::disk::Disk;
use crate::error::{allow_missing, is_absent, is_stall, is_transient, report_absent_directory};
use crate::index::Index;
use crate::log::SegmentId;
use crate::log::segment::{measure_segment, round_up_to_block};
use crate::{DirectoryStatistics, Store};
use std::collections::BTreeSet;
use std::io;

/// After this many consecutive failed checks, a directory counts as failed. It is high, because repair
/// then starts. A count of checks, unlike a duration, does not grow during a pause of the process.
const MAX_FAILED_CHECK_COUNT: u32 = 30;

impl Store {
    /// Records what a segment directory has lost or regained, and removes its expired segments. An absent
    /// disk, or an error that lasts, detaches the directory until a later call succeeds. Called about once a second.
    pub fn check_directory(&self, directory_index: usize) {
        let directory = &self.files.directories[directory_index];
        let mut worker = directory.worker.lock();
        let error = match self.inspect_directory(directory_index, &mut worker) {
            Ok(()) => return worker.failed_check_count = 0,
            // The process lacks a resource, which says nothing about the directory.
            Err(error) if is_transient(&error) && !is_stall(&error) => return,
            Err(error) => error,
        };
        worker.failed_check_count += 1;
        let problem = error.to_string();
        if is_absent(&error)
            || worker.failed_check_count >= MAX_FAILED_CHECK_COUNT
            || directory.disk.lock().is_none()
        {
            self.cancel_transfer(directory_index, &mut worker);
            *worker = Worker::default();
            self.detach_directory(directory_index, &problem);
            return;
        }
        if worker.failed_check_count == 1 {
            let name = &directory.settings.name;
            tracing::warn!(directory = name, problem, "cannot read a segment directory");
        }
        directory.statistics.lock().problem = Some(problem);
    }

    /// Counts all segments of the directory as lost.
    fn detach_directory(&self, directory_index: usize, problem: &str) {
        let directory = &self.files.directories[directory_index];
        let disk = directory.disk.lock().take();
        self.remove_absent_placements(directory_index, &BTreeSet::new());
        let mut statistics = directory.statistics.lock();
        if !statistics.has_failed || statistics.problem.as_deref() != Some(problem) {
            let name = &directory.settings.name;
            tracing::error!(directory = name, problem, "segment directory failed");
        }
        *statistics = DirectoryStatistics {
            name: directory.settings.name.clone(),
            is_retiring: directory.settings.is_retiring,
            has_failed: true,
            problem: Some(problem.to_owned()),
            ..DirectoryStatistics::default()
        };
        drop(statistics);
        drop(disk);
    }

    fn inspect_directory(&self, directory_index: usize, worker: &mut Worker) -> io::Result<()> {
        let directory = &self.files.directories[directory_index];
        let (disk, stamp) = directory.open_disk(self.owner)?;
        let is_foreign = |stamp: LogStamp| !self.peek_index(|index| stamp.matches(index));
        if stamp != directory.initial_stamp && stamp.is_some_and(is_foreign) {
            return Err(report_absent_directory(
                "it was last used with another or a later data directory: restart the validator to use it",
            ));
        }
        let mut files = list_moved_files(&*disk)?;
        let space = disk.get_space()?;
        *directory.disk.lock() = Some(disk.clone());
        disk.shorten_read_timeout();
        self.remove_absent_placements(directory_index, &files);
        self.check_next_length(directory_index, &files, worker)?;
        self.peek_index(|index| {
            let placements = self.files.placements.read();
            files.retain(|&(segment_id, salt)| {
                let placement = Placement {
                    directory_index,
                    salt,
                };
                placements.get(&segment_id) != Some(&placement)
                    || index.is_dropped(segment_id, salt)
            })
        });
        let mut write_result = match self.get_log_stamp() {
            Some(current) if stamp != Some(current) => {
                record_device(&*disk);
                write_marker(&*disk, self.owner, Some(current))
            }
            _ => Ok(()),
        };
        for (segment_id, salt) in files {
            let placement = Placement {
                directory_index,
                salt,
            };
            write_result = write_result.and(self.resolve_file(&*disk, segment_id, placement));
        }
        worker.count_check();
        let (segment_count, stored_bytes) =
            self.peek_index(|index| self.count_segments(index, Some(directory_index)));
        let write_problem = write_result.err().map(|error| error.to_string());
        let mut statistics = directory.statistics.lock();
        if std::mem::take(&mut statistics.has_failed) {
            tracing::info!(directory = statistics.name, "segment directory is back");
        }
        statistics.problem = write_problem
            .or_else(|| worker.get_problem())
            .or(directory.read_slots.take_problem());
        (statistics.segment_count, statistics.stored_bytes) = (segment_count, stored_bytes);
        statistics.set_space(space, compute_directory_spare_bytes(space));
        Ok(())
    }

    /// Records the loss of the segments that are placed in the directory, and are not among `files`.
    fn remove_absent_placements(&self, directory_index: usize, files: &BTreeSet<(SegmentId, u64)>) {
        let is_absent = |segment_id: &SegmentId, placement: &Placement| {
            placement.directory_index == directory_index
                && !files.contains(&(*segment_id, placement.salt))
        };
        if !(self.files.placements.read().iter()).any(|(id, placement)| is_absent(id, placement)) {
            return;
        }
        let lost_count = self.lock_index(|index| {
            let mut placements = self.files.placements.write();
            (placements.extract_if(.., |segment_id, placement| is_absent(segment_id, placement)))
                .map(|(segment_id, _)| index.check_moved_length(segment_id, 0))
                .count()
        });
        let name = &self.files.directories[directory_index].settings.name;
        tracing::warn!(directory = name, lost_count, "segments are lost");
    }

    /// Looks for a truncation in one more file.
    fn check_next_length(
        &self,
        directory_index: usize,
        files: &BTreeSet<(SegmentId, u64)>,
        worker: &mut Worker,
    ) -> io::Result<()> {
        let next_file = files.range((worker.next_checked_id, 0)..).next();
        worker.next_checked_id = next_file.map_or(0, |(id, _)| id.saturating_add(1));
        match next_file {
            Some(&(segment_id, _))
                if (self.files.get_placement(segment_id))
                    .is_some_and(|placement| placement.directory_index == directory_index) =>
            {
                self.check_moved_file(segment_id)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn check_moved_file(&self, segment_id: SegmentId) -> io::Result<()> {
        let file_length = self.files.measure_moved_segment(segment_id)?;
        self.lock_index(|index| index.check_moved_length(segment_id, file_length));
        Ok(())
    }

    /// Handles a file that no read uses. It is removed if it has expired or duplicates an intact one, and
    /// used again if its segment was lost. Any other is left to the next start, which indexes it.
    fn resolve_file(
        &self,
        disk: &dyn Disk,
        segment_id: SegmentId,
        placement: Placement,
    ) -> io::Result<()> {
        let name = format_moved_name(segment_id, placement.salt);
        if self.peek_index(|index| index.is_dropped(segment_id, placement.salt)) {
            allow_missing(disk.remove_file(&name))?;
            self.lock_index(|index| {
                index.remove_moved_segment(segment_id);
                self.files.placements.write().remove(&segment_id);
            });
            return Ok(());
        }
        let get_segment = |index: &Index| index.segments.get(&segment_id).cloned();
        let Some(segment) =
            (self.peek_index(get_segment)).filter(|segment| segment.salt == placement.salt)
        else {
            return Ok(());
        };
        // In this order, since a transfer from the data directory places a segment before it removes the source.
        if measure_segment(&*self.disk, segment_id)? == 0 && !self.files.is_placed(segment_id) {
            self.lock_index(|index| {
                if index.segments.contains_key(&segment_id) {
                    index.mark_moved(segment_id, placement.salt);
                    (self.files.placements.write().entry(segment_id)).or_insert(placement);
                    // This makes the validator read the damaged ranges again at once.
                    index.count_damage();
                }
            });
            return self.check_moved_file(segment_id);
        }
        // A longer file has records that a data directory lost in a rollback.
        let max_length = round_up_to_block(segment.length.into());
        if segment.damaged_ranges.is_empty()
            && self.files.measure_moved_segment(segment_id)? >= segment.length.into()
            && disk.open_file(&name)?.get_length()? <= max_length
        {
            disk.remove_file(&name)?;
        }
        Ok(())
    }
}
