//! A real directory with edited file identities.

use bytes::Bytes;
use certda_store::{Disk, DiskFile, DiskSpace, FileIdentity, KeyValueIndex, open_directory};
use std::{io, path::Path, sync::Arc};
use xxhash_rust::xxh3::xxh3_64;

/// Receives the file's name and its real identity.
pub type IdentityEdit = fn(&str, FileIdentity) -> FileIdentity;

/// Identities depend only on the names, so that a copy of `path` opens as the original would.
pub fn open_portable_disk(path: &Path) -> Arc<dyn Disk> {
    open_edited_disk(path, create_portable_identity)
}

pub fn create_portable_identity(name: &str, _: FileIdentity) -> FileIdentity {
    FileIdentity {
        inode: xxh3_64(name.as_bytes()),
        birth_time_ns: 1,
        change_time_ns: 2,
        has_reserved_blocks: false,
    }
}

pub fn open_edited_disk(path: &Path, edit: IdentityEdit) -> Arc<dyn Disk> {
    Arc::new(PortableDisk(open_directory(path).unwrap(), edit))
}

struct PortableDisk(Arc<dyn Disk>, IdentityEdit);

struct PortableFile {
    file: Box<dyn DiskFile>,
    name: String,
    edit: IdentityEdit,
}

impl PortableDisk {
    fn wrap_file(&self, file: Box<dyn DiskFile>, name: &str) -> Box<dyn DiskFile> {
        let (name, edit) = (name.to_owned(), self.1);
        Box::new(PortableFile { file, name, edit })
    }
}

impl Disk for PortableDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.wrap_file(self.0.create_file(name)?, name))
    }
    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.wrap_file(self.0.open_file(name)?, name))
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
        Ok((self.edit)(&self.name, self.file.get_identity()?))
    }
    fn reserve_blocks(&self) {
        self.file.reserve_blocks();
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
