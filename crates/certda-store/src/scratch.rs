//! Temporary files for data that would otherwise wait in memory. They are never synced, and their
//! content has no checksum, so the user verifies what it reads back.

use crate::disk::DiskFile;
use crate::error::allow_missing;
use crate::log::segment::round_up_to_block;
use crate::{Disk, Store, StoreError};
use bytes::Bytes;
use std::io;
use std::sync::{Arc, Weak};

const SCRATCH_PREFIX: &str = "scratch-";

/// Maintenance removes it after it is dropped, so that a drop never blocks on the disk.
pub struct ScratchFile {
    file: Box<dyn DiskFile>,
    /// The offset and length of each part. A part starts at a block.
    parts: Vec<(u64, usize)>,
    _token: Arc<()>,
}

#[derive(Default)]
pub(crate) struct ScratchFiles {
    next_id: u64,
    /// Each file's name, reserved bytes and token.
    entries: Vec<(String, u64, Weak<()>)>,
}

impl ScratchFile {
    pub fn append_part(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        let end = (self.parts.last()).map_or(0, |(offset, length)| offset + *length as u64);
        let offset = round_up_to_block(end);
        self.file.write_blocks(offset, &[bytes])?;
        self.parts.push((offset, bytes.len()));
        Ok(())
    }

    pub fn read_parts(self) -> Result<Vec<Bytes>, StoreError> {
        let read_part = |&(offset, length)| Ok(self.file.read_range(offset, length)?);
        self.parts.iter().map(read_part).collect()
    }
}

impl Store {
    /// `None` if the scratch files, with `byte_count` more, would take over half of the writable bytes.
    pub fn create_scratch_file(&self, byte_count: u64) -> Result<Option<ScratchFile>, StoreError> {
        let (mut files, token) = (self.scratch_files.lock(), Arc::new(()));
        let reserved_bytes: u64 = files.entries.iter().map(|(_, bytes, _)| bytes).sum();
        if reserved_bytes.saturating_add(byte_count) > self.get_statistics().writable_bytes / 2 {
            return Ok(None);
        }
        let name = format!("{SCRATCH_PREFIX}{}", files.next_id);
        files.next_id += 1;
        (files.entries).push((name.clone(), byte_count, Arc::downgrade(&token)));
        Ok(Some(ScratchFile {
            file: self.disk.create_file(&name)?,
            parts: Vec::new(),
            _token: token,
        }))
    }

    /// The next call repeats a removal that failed.
    pub(crate) fn remove_dropped_scratch_files(&self) {
        self.scratch_files
            .lock()
            .entries
            .retain(|(name, _, token)| {
                token.strong_count() > 0 || allow_missing(self.disk.remove_file(name)).is_err()
            });
    }
}

/// Removes those of an earlier process.
pub(crate) fn remove_scratch_files(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list_files()? {
        if (name.strip_prefix(SCRATCH_PREFIX)).is_some_and(|id| id.parse::<u64>().is_ok())
            && let Err(error) = disk.remove_file(&name)
        {
            tracing::warn!(%error, "a scratch file remains");
        }
    }
    Ok(())
}
