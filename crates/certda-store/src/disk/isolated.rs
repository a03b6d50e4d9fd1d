//! A segment directory whose operations run on its [`DiskThreads`], so that no caller blocks for long.

use super::threads::{DiskThreads, OperationKind, StallTimeouts};
use super::{Disk, DiskFile, DiskSpace, FileIdentity, KeyValueIndex, SegmentDirectory};
use bytes::Bytes;
use parking_lot::RwLock;
use std::{io, sync::Arc};

const LOOKUP: OperationKind = OperationKind::Read { byte_count: 0 };

impl SegmentDirectory {
    /// Runs every operation on threads that serve this directory alone. An operation that exceeds
    /// its entry in `timeouts` fails, and so does every later one until it has returned.
    pub fn isolate_operations(self, timeouts: StallTimeouts) -> Self {
        let (threads, open_disk) = (Arc::new(DiskThreads::new(timeouts)), self.open_disk);
        let open_isolated_disk = move || {
            let (open_disk, disk_threads) = (open_disk.clone(), threads.clone());
            let open = move || Ok(Isolated::new(open_disk()?, disk_threads));
            let disk: Arc<dyn Disk> = Arc::new(threads.run_operation(LOOKUP, open)?);
            Ok(disk)
        };
        Self {
            open_disk: Arc::new(open_isolated_disk),
            ..self
        }
    }
}

/// An open directory or file.
struct Isolated<T: ?Sized + Send + Sync + 'static> {
    /// `None` only during the drop.
    handle: Option<Arc<T>>,
    threads: Arc<DiskThreads>,
}

type IsolatedFile = Isolated<RwLock<Box<dyn DiskFile>>>;

impl<T: ?Sized + Send + Sync> Isolated<T> {
    fn new(handle: Arc<T>, threads: Arc<DiskThreads>) -> Self {
        let handle = Some(handle);
        Self { handle, threads }
    }

    fn run_operation<R: Send + 'static>(
        &self,
        kind: OperationKind,
        operation: impl FnOnce(&T) -> io::Result<R> + Send + 'static,
    ) -> io::Result<R> {
        let handle = self.handle.clone().ok_or(io::ErrorKind::NotConnected)?;
        (self.threads).run_operation(kind, move || operation(&handle))
    }
}

impl<T: ?Sized + Send + Sync> Drop for Isolated<T> {
    /// On a network file system, a close blocks like any other operation.
    fn drop(&mut self) {
        self.threads.close_handle(self.handle.take());
    }
}

impl Isolated<dyn Disk> {
    fn open_isolated_file(
        &self,
        kind: OperationKind,
        name: &str,
        open: fn(&dyn Disk, &str) -> io::Result<Box<dyn DiskFile>>,
    ) -> io::Result<Box<dyn DiskFile>> {
        let (name, threads) = (name.to_owned(), self.threads.clone());
        let file: IsolatedFile = self.run_operation(kind, move |disk| {
            let file = Arc::new(RwLock::new(open(disk, &name)?));
            Ok(Isolated::new(file, threads))
        })?;
        Ok(Box::new(file))
    }
}

impl Disk for Isolated<dyn Disk> {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.run_operation(LOOKUP, |disk| disk.list_files())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_isolated_file(OperationKind::Write, name, |disk, name| {
            disk.create_file(name)
        })
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.open_isolated_file(LOOKUP, name, |disk, name| disk.open_file(name))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.run_operation(OperationKind::Write, move |disk| {
            disk.rename_file(&from, &to)
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.run_operation(OperationKind::Write, move |disk| disk.remove_file(&name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.run_operation(OperationKind::Write, |disk| disk.sync_directory())
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.run_operation(LOOKUP, |disk| disk.get_space())
    }

    fn get_segment_bytes(&self) -> u32 {
        (self.handle.as_ref()).map_or(0, |disk| disk.get_segment_bytes())
    }

    /// A segment directory has no index.
    fn open_index(&self) -> io::Result<Arc<dyn KeyValueIndex>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn remove_index(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn get_device_id(&self) -> Option<u64> {
        self.run_operation(LOOKUP, |disk| Ok(disk.get_device_id()))
            .ok()?
    }

    fn shorten_read_timeout(&self) {
        self.threads.shorten_read_timeout();
    }
}

impl DiskFile for IsolatedFile {
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let kind = OperationKind::Read { byte_count: length };
        self.run_operation(kind, move |file| file.read().read_range(offset, length))
    }

    fn write_blocks(&mut self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let bytes = parts.concat();
        self.run_operation(OperationKind::Write, move |file| {
            file.write().write_blocks(offset, &[&bytes])
        })
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.run_operation(OperationKind::Write, move |file| {
            file.read().allocate_space(length)
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_operation(OperationKind::Write, move |file| {
            file.read().set_length(length)
        })
    }

    fn get_length(&self) -> io::Result<u64> {
        self.run_operation(LOOKUP, |file| file.read().get_length())
    }

    fn get_identity(&self) -> io::Result<FileIdentity> {
        self.run_operation(LOOKUP, |file| file.read().get_identity())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.run_operation(OperationKind::Write, |file| file.read().sync_data())
    }

    fn sync_all(&self) -> io::Result<()> {
        self.run_operation(OperationKind::Write, |file| file.read().sync_all())
    }
}
