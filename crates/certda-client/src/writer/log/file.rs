//! The log's two files in the app directory, and the lock on that directory.

use super::{LogSlot, LogStorage};
use crate::{FileError, NEW_APP_FILE, WriteError};
use rustix::fs::{AtFlags, Mode, OFlags, openat, statat, unlinkat};
use rustix::io::Errno;
use std::fs::{File, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep};

/// The files of the write-ahead log in an app directory.
pub const LOG_FILES: [&str; 2] = ["wal.0", "wal.1"];
/// A record with a 512 KiB block. Syncing an overwrite needs no file system journal commit. A larger
/// record extends the file once.
const PREALLOCATED_BYTES: usize = 516 << 10;
/// A killed process keeps its lock until its last sync returns.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(in crate::writer) struct FileLog {
    path: PathBuf,
    /// The lock is on the directory itself, so deleting the log's files does not release it.
    directory: File,
    /// Opened on first use: a writer that posts only blobs has no log.
    files: [Option<File>; 2],
    /// Whether `NEW_APP_FILE` existed at the start, and has not been removed durably.
    is_new_app: bool,
}

impl FileLog {
    pub async fn open(path: &Path) -> Result<Self, WriteError> {
        let directory = File::open(path).map_err(|error| FileError::new(path, error))?;
        let (path, deadline) = (path.to_owned(), Instant::now() + LOCK_TIMEOUT);
        while let Err(error) = directory.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(FileError::new(&path, error).into()),
                _ if Instant::now() >= deadline => {
                    return Err(WriteError::DirectoryLocked { path });
                }
                _ => sleep(LOCK_POLL_INTERVAL).await,
            }
        }
        Ok(Self {
            is_new_app: statat(&directory, NEW_APP_FILE, AtFlags::empty()).is_ok(),
            path,
            directory,
            files: [None, None],
        })
    }

    /// Runs `operation` on the file of `slot`, and adds the file's path to an error.
    fn access_file<T>(
        &mut self,
        slot: LogSlot,
        operation: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        let name = LOG_FILES[slot as usize];
        let path = self.path.join(name);
        let result = match &mut self.files[slot as usize] {
            Some(file) => operation(file),
            entry => {
                open_slot_file(&self.directory, name).and_then(|file| operation(entry.insert(file)))
            }
        };
        result.map_err(|error| io::Error::new(error.kind(), FileError::new(&path, error)))
    }
}

impl LogStorage for FileLog {
    fn read_slot(&mut self, slot: LogSlot, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        self.access_file(slot, |mut file| {
            let mut bytes = Vec::new();
            file.seek(SeekFrom::Start(offset))?;
            file.take(max_bytes as u64).read_to_end(&mut bytes)?;
            Ok(bytes)
        })
    }

    fn write_slot(&mut self, slot: LogSlot, mut offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        if self.is_new_app {
            match unlinkat(&self.directory, NEW_APP_FILE, AtFlags::empty()) {
                Ok(()) | Err(Errno::NOENT) => self.directory.sync_all()?,
                Err(error) => return Err(error.into()),
            }
            self.is_new_app = false;
        }
        self.access_file(slot, |file| {
            for part in parts {
                file.write_all_at(part, offset)?;
                offset += part.len() as u64;
            }
            file.sync_data()
        })
    }

    fn read_identity(&mut self) -> io::Result<Option<[u8; 32]>> {
        let mut hasher = blake3::Hasher::new();
        for slot in [LogSlot::First, LogSlot::Second] {
            let metadata = self.access_file(slot, File::metadata)?;
            let created_at = metadata.created().unwrap_or(UNIX_EPOCH);
            let created_at = created_at.duration_since(UNIX_EPOCH).unwrap_or_default();
            hasher.update(&metadata.ino().to_le_bytes());
            hasher.update(&created_at.as_nanos().to_le_bytes());
        }
        Ok(Some(hasher.finalize().into()))
    }

    fn is_new_app(&mut self) -> io::Result<bool> {
        Ok(self.is_new_app)
    }

    /// A write sets both times alike. A tool that restores a file sets its modification time back.
    fn is_overwritten(&mut self) -> io::Result<bool> {
        let mut is_overwritten = false;
        for slot in [LogSlot::First, LogSlot::Second] {
            let file = self.access_file(slot, File::metadata)?;
            is_overwritten |=
                (file.mtime(), file.mtime_nsec()) != (file.ctime(), file.ctime_nsec());
        }
        Ok(is_overwritten)
    }
}

/// Syncs the file even if it exists: a killed process may have left a record in the page cache only.
fn open_slot_file(directory: &File, name: &str) -> io::Result<File> {
    // The locked directory may have been renamed, and another app's may have its path.
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC;
    let file = File::from(openat(directory, name, flags, Mode::from_raw_mode(0o666))?);
    if file.metadata()?.len() == 0 {
        file.write_all_at(&vec![0; PREALLOCATED_BYTES], 0)?;
    }
    file.sync_data()?;
    // After a failed sync Linux keeps the unwritten pages as clean ones, so reads must go to the disk.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    directory.sync_all()?;
    Ok(file)
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;
    use std::fs;
    use tempfile::TempDir;

    const RECORD: &[u8] = &[7; 256 << 10];

    /// The bytes that this thread has fetched from storage devices, if the kernel counts them.
    fn get_device_read_bytes() -> Option<usize> {
        let text = fs::read_to_string("/proc/thread-self/io").ok()?;
        let mut lines = text.lines();
        lines.find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
    }

    /// Whether `read_record` fetches most of the record from a device: eviction skips busy pages.
    fn is_read_from_device(read_record: impl FnOnce() -> io::Result<Vec<u8>>) -> bool {
        let start_bytes = get_device_read_bytes();
        assert!(read_record().unwrap() == RECORD);
        Option::zip(start_bytes, get_device_read_bytes())
            .is_some_and(|(start, end)| end - start > RECORD.len() / 2)
    }

    /// A directory in which an eviction is observable. On tmpfs the page cache is the only copy.
    fn create_device_directory() -> Option<TempDir> {
        let parents = [std::env::temp_dir(), "/var/tmp".into()].into_iter();
        let mut directories = parents.filter_map(|parent| tempfile::tempdir_in(parent).ok());
        directories.find(|directory| {
            let path = directory.path().join("probe");
            fs::write(&path, RECORD).unwrap();
            let file = File::open(&path).unwrap();
            file.sync_data().unwrap();
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            is_read_from_device(|| fs::read(&path))
        })
    }

    #[tokio::test]
    async fn a_reopened_log_is_read_from_the_device_and_not_the_page_cache() {
        let directory = create_device_directory();
        let directory = directory.expect("no eviction is observable in $TMPDIR or /var/tmp");
        for slot in [LogSlot::First, LogSlot::Second] {
            let mut log = FileLog::open(directory.path()).await.unwrap();
            log.write_slot(slot, 0, &[RECORD]).unwrap();
            drop(log);
            let mut log = FileLog::open(directory.path()).await.unwrap();
            assert!(is_read_from_device(|| log.read_slot(slot, 0, RECORD.len())));
        }
    }
}
