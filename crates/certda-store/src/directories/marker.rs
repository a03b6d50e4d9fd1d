//! The file that tells a segment directory from an empty mount point, and from another validator's.

use crate::disk::{BLOCK_BYTES, Disk, SECTOR_BYTES};
use crate::envelope::{seal_value, unseal_value};
use crate::error::{allow_missing, report_absent_directory};
use crate::index::Index;
use crate::log::SegmentId;
use crate::log::segment::{compute_salt, is_own_salt};
use crate::mark::{MARK_FILE, Mark, Owner};
use crate::{Store, StoreError};
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{Network, ValidatorIndex};
use std::io;

const MARKER_FILE: &str = "segment-directory";
const TEMPORARY_MARKER_FILE: &str = "segment-directory.tmp";
/// A second envelope here holds a hash of the marker file's own identity.
const IDENTITY_OFFSET: usize = SECTOR_BYTES;

/// The log that last used a directory, and a segment that a checkpoint of that log had reached.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogStamp {
    pub log_id: u64,
    pub segment_id: SegmentId,
}

impl LogStamp {
    /// False if the data directory of `index` was exchanged or rolled back.
    pub fn matches(self, index: &Index) -> bool {
        index.log_id == Some(self.log_id) && self.segment_id <= index.progress.cursor.segment_id
    }
}

/// The stamp is `None` until a validator has used the directory.
pub(super) fn read_marker(disk: &dyn Disk, owner: Owner) -> io::Result<Option<LogStamp>> {
    let (found_owner, stamp) = decode_marker(disk)?;
    match found_owner == owner {
        true => Ok(stamp),
        false => Err(report_absent_directory(format!(
            "it belongs to validator {} of network {}",
            found_owner.validator, found_owner.network_id
        ))),
    }
}

fn decode_marker(disk: &dyn Disk) -> io::Result<(Owner, Option<LogStamp>)> {
    let file = allow_missing(disk.open_file(MARKER_FILE))?;
    let bytes = file.map(|file| file.read_range(0, BLOCK_BYTES));
    let marker = unseal_value(&bytes.transpose()?.unwrap_or_default(), MARKER_FILE)?;
    marker.ok_or_else(|| {
        let message = format!(
            "it has no intact `{MARKER_FILE}` file: mount its disk, or run `certda validator --init-directory` for a new one"
        );
        io::Error::new(io::ErrorKind::NotFound, message)
    })
}

pub(super) fn write_marker(
    disk: &dyn Disk,
    owner: Owner,
    stamp: Option<LogStamp>,
) -> io::Result<()> {
    let mut file = disk.create_file(TEMPORARY_MARKER_FILE)?;
    let mut marker = seal_value(&(owner, stamp));
    marker.resize(IDENTITY_OFFSET, 0);
    file.write_blocks(0, &[&marker, &seal_value(&compute_salt(&*file, 0)?)])?;
    file.sync_all()?;
    disk.rename_file(TEMPORARY_MARKER_FILE, MARKER_FILE)?;
    disk.sync_directory()
}

/// Whether the directory's files were copied since its last stamp. A marker of release 0.3.0 cannot tell.
pub(super) fn is_directory_copied(disk: &dyn Disk) -> io::Result<bool> {
    let file = disk.open_file(MARKER_FILE)?;
    let bytes = file.read_range(IDENTITY_OFFSET as u64, SECTOR_BYTES)?;
    match unseal_value(&bytes, MARKER_FILE)? {
        Some(identity_hash) => Ok(!is_own_salt(&*file, 0, identity_hash)?),
        None => Ok(false),
    }
}

pub(crate) fn is_directory_readable(disk: &dyn Disk, owner: Owner) -> bool {
    read_marker(disk, owner).is_ok()
}

impl Store {
    /// Marks `disk` as a segment directory of this validator. It keeps the segments that `disk` holds,
    /// and changes nothing if `disk` is marked already.
    pub fn initialize_segment_directory(
        disk: &dyn Disk,
        network: &Network,
        validator: ValidatorIndex,
    ) -> Result<(), StoreError> {
        let owner = Owner {
            network_id: network.id(),
            validator,
        };
        match read_marker(disk, owner) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => return Ok(result.map(drop)?),
        }
        if Mark::load(disk, owner)?.was_stored() {
            let message = "it is a data directory, and cannot also be a segment directory";
            return Err(StoreError::Failed(message.into()));
        }
        Ok(write_marker(disk, owner, None)?)
    }

    /// Whether a validator has been initialized or started on `disk`.
    pub fn has_format_mark(disk: &dyn Disk) -> Result<bool, StoreError> {
        Ok(allow_missing(disk.open_file(MARK_FILE))?.is_some())
    }

    /// Fails if `disk` has no format mark, unless all of its segment directories are marked and unused.
    /// It is then an empty mount point, unless the operator states that the disk was replaced.
    pub fn check_data_directory(disk: &dyn Disk) -> Result<(), StoreError> {
        check_marker_absent(disk)?;
        if Self::has_format_mark(disk)? {
            return Ok(());
        }
        for directory in disk.list_segment_directories() {
            let problem = match (directory.open_disk)().and_then(|disk| decode_marker(&*disk)) {
                Ok((_, None)) => continue,
                Ok(_) => "has been in use",
                Err(_) => "is unavailable too",
            };
            return Err(StoreError::Failed(format!(
                "it has no format mark, and {} {problem}: mount its disk, or start once with --recover if that was replaced",
                directory.name
            )));
        }
        Ok(())
    }
}

/// No stamp would record a run on a segment directory, so the return to the data directory would be an undetected rollback.
pub(crate) fn check_marker_absent(data_disk: &dyn Disk) -> Result<(), StoreError> {
    match allow_missing(data_disk.open_file(MARKER_FILE))? {
        None => Ok(()),
        Some(_) => Err(StoreError::Failed(format!(
            "it is a segment directory: check the mount points, or empty it, its `{MARKER_FILE}` file included"
        ))),
    }
}
