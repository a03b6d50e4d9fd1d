//! Tells a restore from a change of owner where the anchor cannot: on a file system without `fallocate`.
//!
//! The marker is an empty file that each commit renames to the log's record count. An overwrite of the
//! directory cannot take that name back, and a copy of the file has another identity than its name states.
//! See journal/bugs/change-of-owner-is-lock-loss.md.

use crate::disk::{Disk, DiskFile};
use crate::error::{allow_missing, is_disk_full};
use crate::log::segment::compute_salt;
use crate::mark::{Mark, RESTORE_REASON};
use std::{io, sync::Arc};

const MARKER_PREFIX: &str = "committed-";
const TEMPORARY_MARKER_FILE: &str = "committed.tmp";

#[derive(Clone, Copy)]
struct MarkerName {
    identity_hash: u64,
    /// Wraps, like `FrameCounts::record_count`.
    record_count: u32,
}

impl MarkerName {
    fn format_name(self) -> String {
        let (hash, count) = (self.identity_hash, self.record_count);
        format!("{MARKER_PREFIX}{hash:016x}-{count:010}")
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (hash, count) = name.strip_prefix(MARKER_PREFIX)?.split_once('-')?;
        let marker = Self {
            identity_hash: u64::from_str_radix(hash, 16).ok()?,
            record_count: count.parse().ok()?,
        };
        (marker.format_name() == name).then_some(marker)
    }
}

fn list_markers(disk: &dyn Disk) -> io::Result<Vec<MarkerName>> {
    let names = disk.list_files()?;
    Ok(Vec::from_iter(
        names.iter().filter_map(|name| MarkerName::parse_name(name)),
    ))
}

fn compute_identity_hash(file: &dyn DiskFile) -> io::Result<u64> {
    compute_salt(file, 0)
}

/// Adds a lock loss to `mark` if the log, of `record_count` records, was once longer, or if the anchor has
/// a new change time and no marker shows that it never was.
pub(crate) fn check_commit_markers(
    disk: &dyn Disk,
    mark: &mut Mark,
    record_count: u32,
) -> io::Result<()> {
    let markers = list_markers(disk)?;
    let mut is_restored = mark.has_new_change_time && markers.is_empty();
    for marker in markers {
        is_restored |= marker.record_count.wrapping_sub(record_count).cast_signed() > 0;
        if mark.has_new_change_time {
            let file = disk.open_file(&marker.format_name())?;
            is_restored |= compute_identity_hash(&*file)? != marker.identity_hash;
        }
    }
    if is_restored {
        mark.add_lock_loss(RESTORE_REASON);
    }
    Ok(())
}

fn is_marker_needed(mark: &Mark) -> bool {
    let anchor = mark.get_anchor_identity();
    !anchor.has_reserved_blocks && anchor.birth_time_ns != 0
}

fn create_marker(disk: &dyn Disk, record_count: u32) -> io::Result<MarkerName> {
    let file = disk.create_file(TEMPORARY_MARKER_FILE)?;
    file.sync_all()?;
    let name = MarkerName {
        identity_hash: compute_identity_hash(&*file)?,
        record_count,
    };
    disk.rename_file(TEMPORARY_MARKER_FILE, &name.format_name())?;
    disk.sync_directory().map_err(io::Error::other)?;
    Ok(name)
}

/// For a new directory, whose owner often changes before its first start.
pub(crate) fn create_initial_marker(disk: &dyn Disk, mark: &Mark) -> io::Result<()> {
    if is_marker_needed(mark) {
        create_marker(disk, 0)?;
    }
    Ok(())
}

pub(crate) struct CommitMarker {
    disk: Arc<dyn Disk>,
    name: MarkerName,
}

impl CommitMarker {
    /// Removes the markers of earlier runs. Returns a new one if the anchor needs it and the disk has space.
    pub fn replace_markers(
        disk: &Arc<dyn Disk>,
        mark: &mut Mark,
        record_count: u32,
    ) -> io::Result<Option<Self>> {
        let earlier_markers = list_markers(&**disk)?;
        let is_needed = is_marker_needed(mark);
        if is_needed || !earlier_markers.is_empty() {
            // The earlier markers, or their absence, may be the only sign of the loss.
            mark.save_lock_loss(&**disk)?;
        }
        let marker = match is_needed.then(|| create_marker(&**disk, record_count)) {
            Some(Err(error)) if is_disk_full(&error) => None,
            result => result.transpose()?,
        };
        for name in earlier_markers {
            // A file system without stable identities can repeat a name.
            if marker.map(MarkerName::format_name) != Some(name.format_name()) {
                disk.remove_file(&name.format_name())?;
                disk.sync_directory()?;
            }
        }
        let disk = disk.clone();
        Ok(marker.map(|name| Self { disk, name }))
    }

    /// Called once `record_count` records are durable, and before any vote on them leaves. A marker that
    /// cannot be renamed is removed, since an outdated one would hide a restore.
    pub fn advance_count(mut self, record_count: u32) -> io::Result<Option<Self>> {
        let previous_name = self.name.format_name();
        self.name.record_count = record_count;
        let result = (self.disk).rename_file(&previous_name, &self.name.format_name());
        if result.is_err() {
            allow_missing(self.disk.remove_file(&previous_name))?;
        }
        self.disk.sync_directory()?;
        Ok(result.is_ok().then_some(self))
    }
}
