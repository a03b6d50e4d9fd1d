//! The replacement of a small file.

use crate::disk::Disk;
use std::io;

/// Atomic, and durable on return. A failure leaves no temporary file, unless its removal fails too.
pub(crate) fn replace_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let temporary_name = format!("{name}.tmp");
    let write_file = || {
        let mut file = disk.create_file(&temporary_name)?;
        file.write_blocks(0, &[bytes])?;
        file.sync_all()?;
        disk.rename_file(&temporary_name, name)
    };
    write_file().inspect_err(|_| drop(disk.remove_file(&temporary_name)))?;
    disk.sync_directory()
}
