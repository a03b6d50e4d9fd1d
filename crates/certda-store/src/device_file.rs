//! The file `device` reveals that a directory's block device was copied, which may have zeroed sectors.
//! See journal/bugs/copied-segment-directory-is-not-verified.md.

use crate::atomic_file::replace_file;
use crate::disk::{BLOCK_BYTES, Disk};
use crate::envelope::{seal_value, unseal_value};
use crate::error::allow_missing;
use std::io;

const DEVICE_FILE: &str = "device";

fn read_recorded_id(disk: &dyn Disk) -> io::Result<Option<Option<u64>>> {
    let file = allow_missing(disk.open_file(DEVICE_FILE))?;
    let bytes = file
        .map(|file| file.read_range(0, BLOCK_BYTES))
        .transpose()?;
    bytes
        .map(|bytes| unseal_value(&bytes, DEVICE_FILE))
        .transpose()
}

/// A damaged file counts as a change, since the copy may have zeroed it. A missing one is no evidence.
pub(crate) fn has_device_changed(disk: &dyn Disk) -> bool {
    disk.get_device_id().is_some_and(|device_id| {
        read_recorded_id(disk).map_or(true, |recorded| {
            recorded.is_some_and(|id| id != Some(device_id))
        })
    })
}

/// Called once a checkpoint has the verification that a change requires. After a failure, the next start repeats that.
pub(crate) fn record_device(disk: &dyn Disk) {
    let Some(device_id) = disk.get_device_id() else {
        return;
    };
    if read_recorded_id(disk).is_ok_and(|recorded| recorded == Some(Some(device_id))) {
        return;
    }
    if let Err(error) = replace_file(disk, DEVICE_FILE, &seal_value(&device_id)) {
        tracing::debug!(%error, "cannot record the device");
    }
}
