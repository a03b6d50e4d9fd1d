//! Moves closed segments between the data directory and one segment directory, in bounded steps.
//!
//! A directory takes a segment whenever it is no fuller than the data directory, so all fill to the same
//! share of their sizes. A retiring one returns its segments, and the others take them from there.

use super::marker::read_marker;
use super::{Placement, format_moved_name};
use crate::Store;
use crate::disk::{BLOCK_BYTES, Disk, DiskFile, DiskSpace, to_usize};
use crate::error::{allow_missing, is_absent, is_transient};
use crate::index::Index;
use crate::log::SegmentId;
use crate::log::segment::{SegmentInfo, format_segment_name, round_up_to_block};
use crate::run_check::{find_intact_run, read_each_block};
use crate::space::compute_headroom_bytes;
use bytes::Bytes;
use std::collections::BTreeSet;
use std::{io, sync::Arc};

const TEMPORARY_PREFIX: &str = "incoming-";
const STEP_BYTES: u64 = 4 << 20;
/// How much fuller than the data directory a directory may become. Two on one file system count as equal.
const FILL_TOLERANCE: f64 = 0.02;
/// A retiring directory leaves this share of the data directory to new writes.
const MIN_SPARE_SHARE: f64 = 0.1;
/// After an error, this many checks pass before the next transfer.
const RETRY_CHECK_COUNT: u32 = 10;

/// The state of one directory's periodic work. It is not stored: a restart repeats the transfer.
#[derive(Default)]
pub(super) struct Worker {
    pub next_checked_id: SegmentId,
    /// Consecutive ones.
    pub failed_check_count: u32,
    transfer: Option<Transfer>,
    /// Segments whose transfer failed. They are tried again once no other is left.
    skipped_ids: BTreeSet<SegmentId>,
    /// Segments with a block that could not be read. They wait until repair has replaced its records.
    unreadable_ids: BTreeSet<SegmentId>,
    problem: Option<String>,
    remaining_check_count: u32,
    has_removed_temporary_files: bool,
}

impl Worker {
    pub fn count_check(&mut self) {
        self.remaining_check_count = self.remaining_check_count.saturating_sub(1);
    }

    pub fn get_problem(&self) -> Option<String> {
        self.problem.clone()
    }
}

struct Transfer {
    segment_id: SegmentId,
    salt: u64,
    source: Box<dyn DiskFile>,
    target: Box<dyn DiskFile>,
    offset: u64,
    length: u64,
}

fn format_temporary_name(directory_index: usize) -> String {
    format!("{TEMPORARY_PREFIX}{directory_index}.tmp")
}

/// Removes the unfinished copies of an earlier process.
pub(crate) fn remove_temporary_files(disk: &dyn Disk) -> io::Result<()> {
    let parse_name = |name: String| {
        let digits = name.strip_prefix(TEMPORARY_PREFIX)?.strip_suffix(".tmp")?;
        (format_temporary_name(digits.parse().ok()?) == name).then_some(name)
    };
    let mut names = disk.list_files()?.into_iter().filter_map(parse_name);
    names.try_for_each(|name| disk.remove_file(&name))
}

pub(super) fn compute_directory_spare_bytes(space: DiskSpace) -> u64 {
    (space.free_bytes).saturating_sub(compute_headroom_bytes(space))
}

fn compute_share(bytes: u64, space: DiskSpace) -> f64 {
    bytes as f64 / space.total_bytes.max(1) as f64
}

impl Store {
    /// Takes one step of a transfer to the segment directory, or from it if it is retiring. Returns
    /// whether there was work. An error leaves the segment where it was, and shows in the statistics.
    pub fn transfer_segments(&self, directory_index: usize) -> bool {
        let directory = &self.files.directories[directory_index];
        let mut worker = directory.worker.lock();
        let disk = directory.disk.lock().clone();
        let Some(disk) =
            disk.filter(|_| worker.remaining_check_count + worker.failed_check_count == 0)
        else {
            return false;
        };
        let result = self.advance_transfer(directory_index, &disk, &mut worker);
        result.unwrap_or_else(|error| {
            let problem = format!("cannot move a segment: {error}");
            if worker.problem.as_ref() != Some(&problem) {
                tracing::warn!(directory = directory.settings.name, "{problem}");
            }
            (worker.problem, worker.remaining_check_count) = (Some(problem), RETRY_CHECK_COUNT);
            let claim = self.files.claims.lock().get(&directory_index).copied();
            worker.skipped_ids.extend(claim);
            self.cancel_transfer(directory_index, &mut worker);
            false
        })
    }

    pub(super) fn cancel_transfer(&self, directory_index: usize, worker: &mut Worker) {
        (worker.transfer, worker.has_removed_temporary_files) = (None, false);
        if self.files.claims.lock().remove(&directory_index).is_some() {
            // After a failure, the next start removes it.
            let _ = (self.disk).remove_file(&format_temporary_name(directory_index));
        }
    }

    fn advance_transfer(
        &self,
        directory_index: usize,
        disk: &Arc<dyn Disk>,
        worker: &mut Worker,
    ) -> io::Result<bool> {
        let Some(mut transfer) = worker.transfer.take() else {
            read_marker(&**disk, self.owner)?;
            if !worker.has_removed_temporary_files {
                remove_temporary_files(&**disk)?;
                worker.has_removed_temporary_files = true;
            }
            worker.transfer = self.start_transfer(directory_index, disk, worker)?;
            return Ok(worker.transfer.is_some());
        };
        let length = STEP_BYTES.min(transfer.length - transfer.offset);
        let Some(bytes) = self.read_source(&transfer, to_usize(length))? else {
            worker.unreadable_ids.insert(transfer.segment_id);
            worker.skipped_ids.insert(transfer.segment_id);
            worker.remaining_check_count = RETRY_CHECK_COUNT;
            self.cancel_transfer(directory_index, worker);
            return Ok(false);
        };
        if bytes.len() as u64 != length {
            let name = format_segment_name(transfer.segment_id);
            return Err(io::Error::other(format!("{name} was truncated")));
        }
        (transfer.target).write_blocks(transfer.offset, &[&bytes])?;
        transfer.offset += length;
        if transfer.offset < transfer.length {
            worker.transfer = Some(transfer);
            return Ok(true);
        }
        transfer.target.sync_all()?;
        self.finish_transfer(directory_index, disk, transfer.segment_id, transfer.salt)?;
        self.files.claims.lock().remove(&directory_index);
        worker.unreadable_ids.remove(&transfer.segment_id);
        worker.problem = None;
        Ok(true)
    }

    /// Reads an unreadable block as zeros once repair has replaced its records. Until then the block may
    /// hold the last copy and become readable again, so this reports the error and returns `None`.
    fn read_source(&self, transfer: &Transfer, length: usize) -> io::Result<Option<Bytes>> {
        let error = match transfer.source.read_range(transfer.offset, length) {
            Err(error) if !is_transient(&error) && !is_absent(&error) => error,
            result => return result.map(Some),
        };
        let (segment_id, mut bad_blocks) = (transfer.segment_id, BTreeSet::new());
        let bytes = read_each_block(&*transfer.source, transfer.offset, length, &mut bad_blocks)?;
        let (intact_run, is_restored) = self.peek_index(|index| {
            let intact_run = bad_blocks.iter().find_map(|offset| {
                let range = [*offset, offset + BLOCK_BYTES as u64];
                let [start, end] = range.map(|bound| u32::try_from(bound).unwrap_or(u32::MAX));
                find_intact_run(index, segment_id, start..end)
            });
            (intact_run, index.progress.is_restored)
        });
        if let Some(run) = intact_run {
            self.report_read_error(segment_id, run.range.start, &error);
            return Ok(None);
        }
        Ok((is_restored || bad_blocks.is_empty()).then_some(bytes))
    }

    fn start_transfer(
        &self,
        directory_index: usize,
        disk: &Arc<dyn Disk>,
        worker: &mut Worker,
    ) -> io::Result<Option<Transfer>> {
        let is_retiring = self.files.directories[directory_index].settings.is_retiring;
        let (space, data_space) = (disk.get_space()?, self.disk.get_space()?);
        let spare_bytes = compute_directory_spare_bytes(space);
        let data_spare_bytes = self.compute_spare_bytes(data_space);
        let has_space = |segment: &SegmentInfo| {
            let length = round_up_to_block(segment.length.into());
            let compute_rest = |bytes: u64, space| {
                (bytes.checked_sub(length)).map(|rest| compute_share(rest, space))
            };
            match is_retiring {
                true => compute_rest(data_spare_bytes, data_space) >= Some(MIN_SPARE_SHARE),
                false => compute_rest(spare_bytes, space).is_some_and(|share| {
                    share + FILL_TOLERANCE >= compute_share(data_spare_bytes, data_space)
                }),
            }
        };
        let covered_id = self.get_log_stamp().map_or(0, |stamp| stamp.segment_id);
        let candidate = self.peek_index(|index| {
            let mut claims = self.files.claims.lock();
            let is_free = |segment_id| {
                !worker.skipped_ids.contains(&segment_id)
                    && (index.progress.is_restored || !worker.unreadable_ids.contains(&segment_id))
                    && !claims.values().any(|claimed| *claimed == segment_id)
            };
            let source_index = is_retiring.then_some(directory_index);
            let (segment_id, segment) =
                self.find_segment(index, source_index, covered_id, is_free)?;
            let claim = has_space(&segment).then(|| claims.insert(directory_index, segment_id));
            Some(claim.map(|_| (segment_id, segment)))
        });
        let Some(Some((segment_id, segment))) = candidate else {
            if candidate.is_some() && is_retiring {
                worker.problem =
                    Some("the other directories have no space for its segments".into());
            } else if std::mem::take(&mut worker.skipped_ids).is_empty() {
                worker.problem = None;
            }
            return Ok(None);
        };
        if !is_retiring {
            // From here on, a start does not take the file's absence for a lock loss.
            self.lock_index(|index| index.mark_moved(segment_id, segment.salt));
            self.run_with_reserve(|| self.force_checkpoint())
                .map_err(io::Error::other)?;
        }
        let source = self.files.open_segment(segment_id)?.ok_or_else(|| {
            io::Error::other(format!("{} is missing", format_segment_name(segment_id)))
        })?;
        let length = round_up_to_block(segment.length.into()).min(source.get_length()?);
        let target_disk = if is_retiring { &self.disk } else { disk };
        let target = target_disk.create_file(&format_temporary_name(directory_index))?;
        target.allocate_space(length)?;
        Ok(Some(Transfer {
            segment_id,
            salt: segment.salt,
            source,
            target,
            offset: 0,
            length,
        }))
    }

    /// The oldest segment below `covered_id` in a segment directory, or in the data directory for `None`.
    /// So recent blobs, which are read most, stay on the disk that takes the commits.
    fn find_segment(
        &self,
        index: &Index,
        source_index: Option<usize>,
        covered_id: SegmentId,
        is_free: impl Fn(SegmentId) -> bool,
    ) -> Option<(SegmentId, SegmentInfo)> {
        let placements = self.files.placements.read();
        let is_expiring = |segment: &SegmentInfo| {
            (index.retention).is_some_and(|_| segment.latest_promise < index.progress.horizon)
        };
        let mut segments = index.segments.range(..covered_id);
        let (segment_id, segment) = segments.find(|(segment_id, segment)| {
            let placement = placements.get(segment_id);
            placement.map(|placement| placement.directory_index) == source_index
                && (source_index.is_some()
                    || !(segment.is_empty() || segment.is_lost() || is_expiring(segment)))
                && is_free(**segment_id)
        })?;
        Some((*segment_id, segment.clone()))
    }

    /// Makes the synced copy durable under its name, directs reads to it, and removes the source.
    fn finish_transfer(
        &self,
        directory_index: usize,
        disk: &Arc<dyn Disk>,
        segment_id: SegmentId,
        salt: u64,
    ) -> io::Result<()> {
        let directory = &self.files.directories[directory_index];
        let is_retiring = directory.settings.is_retiring;
        let mut source = (&self.disk, format_segment_name(segment_id));
        let mut target = (disk, format_moved_name(segment_id, salt));
        if is_retiring {
            std::mem::swap(&mut source, &mut target);
        }
        (target.0).rename_file(&format_temporary_name(directory_index), &target.1)?;
        target.0.sync_directory()?;
        // The disk may have been unmounted since the start of the transfer.
        read_marker(&**disk, self.owner)?;
        let (unused_disk, unused_name) = self.lock_index(|index| {
            let mut placements = self.files.placements.write();
            if !index.segments.contains_key(&segment_id) {
                &target
            } else if is_retiring {
                placements.remove(&segment_id);
                &source
            } else if directory.disk.lock().is_some() {
                let placement = Placement {
                    directory_index,
                    salt,
                };
                placements.insert(segment_id, placement);
                &source
            } else {
                &target
            }
        });
        allow_missing(unused_disk.remove_file(unused_name)).map(drop)
    }
}
