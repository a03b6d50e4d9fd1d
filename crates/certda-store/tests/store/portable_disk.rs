//! A real directory whose file identities depend only on the names, so that a copy of it opens as
//! the original would.

use bytes::Bytes;
use certda_store::{Disk, DiskFile, DiskSpace, FileIdentity, KeyValueIndex, open_directory};
use std::{io, path::Path, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

pub fn open_portable_disk(path: &Path) -> Arc<dyn Disk> {
    Arc::new(PortableDisk(open_directory(path).unwrap()))
}

struct PortableDisk(Arc<dyn Disk>);

struct PortableFile {
    file: Box<dyn DiskFile>,
    inode: u64,
}

fn wrap_file(file: Box<dyn DiskFile>, name: &str) -> Box<dyn DiskFile> {
    let inode = xxh3_64(name.as_bytes());
    Box::new(PortableFile { file, inode })
}

impl Disk for PortableDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(wrap_file(self.0.create_file(name)?, name))
    }
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(wrap_file(self.0.open_file(name)?, name))
    }
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
    fn get_space(&self) -> io::Result<DiskSpace> {
        self.0.get_space()
    }
    fn get_segment_bytes(&self) -> u32 {
        self.0.get_segment_bytes()
    }
    fn open_index(&self) -> io::Result<Arc<dyn KeyValueIndex>> {
        self.0.open_index()
    }
    fn remove_index(&self) -> io::Result<()> {
        self.0.remove_index()
    }
}

impl DiskFile for PortableFile {
    fn get_identity(&self) -> io::Result<FileIdentity> {
        Ok(FileIdentity {
            inode: self.inode,
            birth_time_ns: 1,
            change_time_ns: 2,
        })
    }
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.file.read_range(offset, length)
    }
    fn write_blocks(&mut self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.file.write_blocks(offset, parts)
    }
    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.file.allocate_space(length)
    }
    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }
    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
    fn sync_all(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}
