//! A directory of the real file system.

use super::deferred_index::DeferredIndex;
use super::device_id::read_device_id;
use super::identity::RESERVED_BYTES;
use super::lsm_index::{LsmIndex, is_tree_entry};
use super::{
    BLOCK_BYTES, Disk, DiskFile, DiskSpace, FileIdentity, KeyValueIndex, SegmentDirectory,
    StallTimeouts, to_usize,
};
use crate::error::{allow_missing, is_read_only, report_absent_directory};
use crate::{RecoveryFile, StoreError};
use bytes::Bytes;
use rustix::io::Errno;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{io, sync::Arc, time::UNIX_EPOCH};

const INDEX_DIRECTORY: &str = "index";
const MIN_SEGMENT_BYTES: u32 = 1 << 20;
const MAX_SEGMENT_BYTES: u32 = 1 << 30;
/// A relocation needs space for the copies of one segment, so none may be a large part of the disk.
const MIN_SEGMENTS_PER_DISK: u64 = 32;
/// Bounds the aligned copy of a write.
const MAX_WRITE_BYTES: usize = 1 << 20;
/// Shorter extensions always reserve their blocks, which the format mark needs on a full disk.
const MIN_SPARSE_EXTENSION_BYTES: u64 = 1 << 20;
/// Far above the headroom and the largest preallocation, so the reservations resume before a disk is full.
const MIN_SPARSE_FREE_BYTES: u64 = 4 << 30;
const TMPFS_MAGIC: u64 = 0x0102_1994;
/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;

/// The directory `path`, created if missing, and locked against other processes.
pub fn open_directory(path: &Path) -> Result<Arc<dyn Disk>, StoreError> {
    open_data_directory(path, Vec::new())
}

/// [`open_directory`], extended by `segment_directories`.
pub fn open_data_directory(
    path: &Path,
    segment_directories: Vec<SegmentDirectory>,
) -> Result<Arc<dyn Disk>, StoreError> {
    open_validator_directory(path, segment_directories, None)
}

/// [`open_data_directory`], compared with `recovery_file` at each start.
pub fn open_validator_directory(
    path: &Path,
    segment_directories: Vec<SegmentDirectory>,
    recovery_file: Option<RecoveryFile>,
) -> Result<Arc<dyn Disk>, StoreError> {
    // lsm-tree resolves its default relative path even if it is given another, and panics if it cannot.
    std::env::current_dir().map_err(|error| {
        StoreError::Failed(format!("cannot resolve the working directory: {error}"))
    })?;
    let directory = create_directory(path).map_err(describe_error("open", path))?;
    let mut disk = DirectoryDisk::lock(path, directory, "data directory")?;
    disk.segment_directories = segment_directories;
    disk.recovery_file = recovery_file;
    Ok(Arc::new(disk))
}

impl SegmentDirectory {
    /// The directory is never created. Its lock also keeps two paths from naming one directory.
    pub fn from_path(path: &Path, is_retiring: bool) -> Self {
        let path = path.to_owned();
        let directory = Self {
            name: path.display().to_string(),
            is_retiring,
            open_disk: Arc::new(move || {
                let directory = File::open(&path).map_err(describe_error("open", &path))?;
                let mut disk = DirectoryDisk::lock(&path, directory, "segment directory")?;
                let metadata = disk.directory.metadata()?;
                disk.required_identity = Some((metadata.dev(), metadata.ino()));
                Ok(Arc::new(disk))
            }),
        };
        directory.isolate_operations(StallTimeouts::default())
    }
}

fn compute_segment_bytes(disk_bytes: u64) -> u32 {
    let share_bytes = u32::try_from(disk_bytes / MIN_SEGMENTS_PER_DISK).unwrap_or(u32::MAX);
    share_bytes.clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)
}

/// Syncs the parent of each directory that it creates, or a power loss could drop the whole store.
fn create_directory(path: &Path) -> io::Result<File> {
    let path = std::path::absolute(path)?;
    if let Some(parent) = path.parent().filter(|_| !path.exists()) {
        let parent = create_directory(parent)?;
        fs::create_dir_all(&path)?;
        parent.sync_all()?;
    }
    File::open(path)
}

/// Adds the operation and path to an error, and gives a lack of descriptors or memory its own kind.
pub(crate) fn describe_error(operation: &str, path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        let kind = match Errno::from_io_error(&error) {
            Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => io::ErrorKind::ResourceBusy,
            _ => error.kind(),
        };
        let message = format!("cannot {operation} {}: {error}", path.display());
        io::Error::new(kind, message)
    }
}

pub(super) fn measure_space(path: &Path) -> io::Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(path)
        .map_err(|error| describe_error("measure the free space of", path)(error.into()))?;
    // A file system without a size limit, such as ramfs, reports no blocks at all.
    let to_bytes = |block_count: u64| match statistics.f_blocks {
        0 => u64::MAX,
        _ => block_count.saturating_mul(statistics.f_frsize),
    };
    Ok(DiskSpace {
        free_bytes: to_bytes(statistics.f_bavail),
        total_bytes: to_bytes(statistics.f_blocks),
    })
}

struct DirectoryDisk {
    segment_bytes: u32,
    path: PathBuf,
    directory: File,
    /// The device and inode that `path` must still lead to.
    required_identity: Option<(u64, u64)>,
    segment_directories: Vec<SegmentDirectory>,
    recovery_file: Option<RecoveryFile>,
}

impl Drop for DirectoryDisk {
    /// Closing is not enough while a child process between fork and exec shares the descriptor.
    fn drop(&mut self) {
        let _ = self.directory.unlock();
    }
}

impl DirectoryDisk {
    fn lock(path: &Path, directory: File, role: &str) -> io::Result<Self> {
        match directory.try_lock() {
            Ok(()) => Ok(Self {
                path: path.to_owned(),
                directory,
                segment_bytes: compute_segment_bytes(measure_space(path)?.total_bytes),
                required_identity: None,
                segment_directories: Vec::new(),
                recovery_file: None,
            }),
            Err(TryLockError::WouldBlock) => Err(io::Error::other(format!(
                "{role} {} is in use by another process",
                path.display()
            ))),
            Err(TryLockError::Error(error)) => Err(describe_error("lock", path)(error)),
        }
    }

    /// Fails once the path of a segment directory leads to another directory than the locked one.
    fn resolve_path(&self) -> io::Result<&Path> {
        if let Some(identity) = self.required_identity {
            let metadata = fs::metadata(&self.path).map_err(describe_error("stat", &self.path))?;
            if (metadata.dev(), metadata.ino()) != identity {
                let message = format!("{} was unmounted or replaced", self.path.display());
                return Err(report_absent_directory(message));
            }
        }
        Ok(&self.path)
    }

    fn open_with(&self, name: &str, is_new: bool) -> io::Result<Box<dyn DiskFile>> {
        let path = self.resolve_path()?.join(name);
        let result = File::options()
            .read(true)
            .write(true)
            .create(is_new)
            .truncate(is_new)
            .open(&path);
        // After an error, ext4 remounts itself read-only, and its files are still intact.
        let is_read_only = !is_new && result.as_ref().is_err_and(is_read_only);
        let result = if is_read_only {
            File::open(&path)
        } else {
            result
        };
        let file = result.map_err(describe_error("open", &path))?;
        // A file system without O_DIRECT refuses the flag, and the file stays buffered.
        #[cfg(target_os = "linux")]
        if get_direct_alignment(&file) <= BLOCK_BYTES {
            let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT);
        }
        Ok(Box::new(DirectFile {
            file,
            path,
            is_read_only,
            write_buffer: Vec::new(),
        }))
    }
}

/// What `O_DIRECT` requires of offsets and buffers, or 0 if the kernel does not say.
#[cfg(target_os = "linux")]
fn get_direct_alignment(file: &File) -> usize {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).map_or(0, |status| {
        status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize
    })
}

/// There a reservation saves no journal commit. It clears pages long before they are written, and some
/// that never are. See journal/disk-write-method.md.
fn is_spacious_tmpfs(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|statistics| {
        let block_bytes = u64::try_from(statistics.f_bsize).unwrap_or(0);
        u64::try_from(statistics.f_type) == Ok(TMPFS_MAGIC)
            && statistics.f_bavail.saturating_mul(block_bytes) >= MIN_SPARSE_FREE_BYTES
    })
}

/// The entries of the directory `path`, without that which a file system has at its root.
fn list_entries(path: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries: Vec<fs::DirEntry> = fs::read_dir(path)?.collect::<io::Result<_>>()?;
    entries.retain(|entry| entry.file_name() != "lost+found");
    Ok(entries)
}

/// Keeps `path` itself, which may be a mount point or a link to another disk, and others' files in it.
fn remove_tree_entries(path: &Path) -> io::Result<()> {
    let mut entries = list_entries(path)?;
    entries.retain(|entry| is_tree_entry(&entry.file_name().to_string_lossy()));
    for entry in entries {
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    File::open(path)?.sync_all()
}

impl Disk for DirectoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let entries =
            list_entries(self.resolve_path()?).map_err(describe_error("list", &self.path))?;
        let is_empty_index = |entry: &fs::DirEntry| {
            entry.file_name() == INDEX_DIRECTORY
                && list_entries(&entry.path()).is_ok_and(|entries| entries.is_empty())
        };
        let mut names: Vec<String> = (entries.iter())
            .filter(|entry| !is_empty_index(entry))
            .map(|entry| entry.file_name().to_string_lossy().into_owned())
            .collect();
        names.sort();
        Ok(names)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_with(name, true)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_with(name, false)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.resolve_path()?.join(from);
        fs::rename(&path, self.path.join(to)).map_err(describe_error("rename", &path))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.resolve_path()?.join(name);
        fs::remove_file(&path).map_err(describe_error("remove", &path))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let result = self.directory.sync_all();
        result.map_err(describe_error("sync", &self.path))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        measure_space(&self.path)
    }

    fn get_segment_bytes(&self) -> u32 {
        self.segment_bytes
    }

    fn open_index(&self) -> io::Result<Arc<dyn KeyValueIndex>> {
        let path = self.path.join(INDEX_DIRECTORY);
        Ok(match LsmIndex::has_manifest(&path)? {
            true => Arc::new(LsmIndex::open(path)?),
            false => Arc::new(DeferredIndex::new(path)),
        })
    }

    fn remove_index(&self) -> io::Result<()> {
        let path = self.path.join(INDEX_DIRECTORY);
        allow_missing(remove_tree_entries(&path)).map_err(describe_error("empty", &path))?;
        Ok(())
    }

    fn open_index_disk(&self) -> io::Result<Option<Arc<dyn Disk>>> {
        let path = self.path.join(INDEX_DIRECTORY);
        let directory = allow_missing(File::open(&path)).map_err(describe_error("open", &path))?;
        match directory {
            Some(directory) if directory.metadata()?.dev() != self.directory.metadata()?.dev() => {
                let disk = Self::lock(&path, directory, "index directory")?;
                Ok(Some(Arc::new(disk)))
            }
            _ => Ok(None),
        }
    }

    fn get_device_id(&self) -> Option<u64> {
        read_device_id(rustix::fs::fstat(&self.directory).ok()?.st_dev)
    }

    fn list_segment_directories(&self) -> Vec<SegmentDirectory> {
        self.segment_directories.clone()
    }

    fn get_recovery_file(&self) -> Option<&RecoveryFile> {
        self.recovery_file.as_ref()
    }
}

/// Reads and writes whole aligned blocks, so it works with and without `O_DIRECT`.
struct DirectFile {
    file: File,
    path: PathBuf,
    is_read_only: bool,
    write_buffer: Vec<u8>,
}

impl DirectFile {
    /// The descriptor's own error, `EBADF`, would not name the cause.
    fn check_writable(&self) -> io::Result<()> {
        match self.is_read_only {
            true => Err(describe_error("write", &self.path)(Errno::ROFS.into())),
            false => Ok(()),
        }
    }
}

/// Fills `blocks` and returns the length read.
fn read_blocks(file: &impl FileExt, blocks: &mut [u8], offset: u64) -> io::Result<usize> {
    let mut filled = 0;
    while filled < blocks.len() && filled.is_multiple_of(BLOCK_BYTES) {
        match file.read_at(&mut blocks[filled..], offset + filled as u64)? {
            0 => break,
            length => filled += length,
        }
    }
    Ok(filled)
}

impl DiskFile for DirectFile {
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let skipped = to_usize(offset % BLOCK_BYTES as u64);
        let block_bytes = (skipped + length).next_multiple_of(BLOCK_BYTES);
        let mut buffer = vec![0; block_bytes + BLOCK_BYTES];
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut buffer[start..][..block_bytes];
        let filled = read_blocks(&self.file, blocks, offset - skipped as u64)
            .map_err(describe_error("read", &self.path))?;
        let end = start + filled.clamp(skipped, skipped + length);
        Ok(Bytes::from(buffer).slice(start + skipped..end))
    }

    fn write_blocks(&mut self, mut offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.check_writable()?;
        let total_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let capacity = total_bytes
            .next_multiple_of(BLOCK_BYTES)
            .min(MAX_WRITE_BYTES);
        if self.write_buffer.len() < capacity + BLOCK_BYTES {
            self.write_buffer = vec![0; capacity + BLOCK_BYTES];
        }
        let start = self.write_buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut self.write_buffer[start..][..capacity];
        let (mut filled, mut remaining) = (0, total_bytes);
        for mut part in parts.iter().copied() {
            while !part.is_empty() {
                let (piece, rest) = part.split_at(part.len().min(capacity - filled));
                blocks[filled..][..piece.len()].copy_from_slice(piece);
                (part, filled, remaining) = (rest, filled + piece.len(), remaining - piece.len());
                if filled == capacity || remaining == 0 {
                    let end = filled.next_multiple_of(BLOCK_BYTES);
                    blocks[filled..end].fill(0);
                    let result = self.file.write_all_at(&blocks[..end], offset);
                    result.map_err(describe_error("write", &self.path))?;
                    (offset, filled) = (offset + end as u64, 0);
                }
            }
        }
        Ok(())
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        // Not from offset 0, since tmpfs would visit every page of the file.
        let start = self.get_length()?;
        if start >= length {
            return Ok(());
        }
        if length - start >= MIN_SPARSE_EXTENSION_BYTES && is_spacious_tmpfs(&self.file) {
            let result = self.file.set_len(length);
            return result.map_err(describe_error("extend", &self.path));
        }
        let flags = rustix::fs::FallocateFlags::empty();
        match rustix::fs::fallocate(&self.file, flags, start, length - start) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(describe_error("extend", &self.path)(error.into())),
        }
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.check_writable()?;
        let result = self.file.set_len(length);
        result.map_err(describe_error("truncate", &self.path))
    }

    fn get_length(&self) -> io::Result<u64> {
        let metadata = self.file.metadata();
        Ok(metadata.map_err(describe_error("stat", &self.path))?.len())
    }

    #[cfg(target_os = "linux")]
    fn reserve_blocks(&self) {
        let flags = rustix::fs::FallocateFlags::KEEP_SIZE;
        // After a failure, `get_identity` reports no reservation.
        let _ = rustix::fs::fallocate(&self.file, flags, 0, RESERVED_BYTES);
    }

    fn get_identity(&self) -> io::Result<FileIdentity> {
        let metadata = self.file.metadata();
        let metadata = metadata.map_err(describe_error("stat", &self.path))?;
        let birth_time = metadata.created().unwrap_or(UNIX_EPOCH);
        Ok(FileIdentity {
            inode: metadata.ino(),
            birth_time_ns: birth_time
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_nanos(),
            change_time_ns: i128::from(metadata.ctime()) * 1_000_000_000
                + i128::from(metadata.ctime_nsec()),
            has_reserved_blocks: metadata.len() == 0
                && metadata.blocks() >= RESERVED_BYTES / STAT_BLOCK_BYTES,
        })
    }

    fn sync_data(&self) -> io::Result<()> {
        let result = self.file.sync_data();
        result.map_err(describe_error("sync", &self.path))
    }

    fn sync_all(&self) -> io::Result<()> {
        let result = self.file.sync_all();
        result.map_err(describe_error("sync", &self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every block but the first fails with `EIO`.
    struct FailingFile;

    impl FileExt for FailingFile {
        fn read_at(&self, _: &mut [u8], offset: u64) -> io::Result<usize> {
            match offset {
                0 => Ok(BLOCK_BYTES),
                _ => Err(Errno::IO.into()),
            }
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn an_unreadable_block_fails_the_read() {
        let results = [1, 2].map(|block_count| {
            read_blocks(&FailingFile, &mut vec![0; block_count * BLOCK_BYTES], 0)
                .map_err(|error| Errno::from_io_error(&error))
        });
        assert_eq!(results, [Ok(BLOCK_BYTES), Err(Some(Errno::IO))]);
    }
}
