//! A part of an export: an uncompressed tar archive. The open part grows. A sealed part ends with
//! a manifest of its own, and never changes.

use crate::input::read_bounded;
use anyhow::{Context, Result, ensure};
use certda_net::get_system_environment;
use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tar::{Archive, EntryType, Header};

/// Index 0 stands for the files of format version 1.
pub const FIRST_PART_INDEX: u32 = 1;
/// Bounds the index that a verification keeps in memory, to about 50 MB.
pub const MAX_PART_FILES: usize = 250_000;
const TAR_RECORD_BYTES: usize = 512;
/// Larger blobs are written without a copy.
const WRITE_BUFFER_BYTES: usize = 128 << 10;

pub fn get_sealed_path(directory: &Path, part_index: u32) -> PathBuf {
    directory.join(format!("part-{part_index:010}.tar"))
}

pub fn get_open_path(directory: &Path, part_index: u32) -> PathBuf {
    get_sealed_path(directory, part_index).with_extension("open")
}

/// The indexes of the sealed parts in `directory`.
pub fn list_sealed_parts(directory: &Path) -> Result<BTreeSet<u32>> {
    let parse_index = |name: &str| {
        name.strip_prefix("part-")?
            .strip_suffix(".tar")?
            .parse::<u32>()
            .ok()
    };
    let list_indexes = || {
        let mut indexes = BTreeSet::new();
        for entry in directory.read_dir()? {
            indexes.extend(entry?.file_name().to_str().and_then(parse_index));
        }
        io::Result::Ok(indexes)
    };
    list_indexes().with_context(|| format!("cannot list {}", directory.display()))
}

pub struct PartWriter {
    path: PathBuf,
    file: BufWriter<File>,
    pub length: u64,
    pub file_count: usize,
}

impl PartWriter {
    /// Opens or creates the part, and discards what follows its first `synced_bytes`.
    pub fn open(path: PathBuf, synced_bytes: u64) -> Result<Self> {
        let open_file = || {
            let mut options = File::options();
            let options = options.read(true).append(true).create(synced_bytes == 0);
            let file = options.open(&path)?;
            let length = file.metadata()?.len();
            ensure!(
                length >= synced_bytes,
                "it has {length} bytes, and the manifest lists {synced_bytes}"
            );
            file.set_len(synced_bytes)?;
            Ok((index_files(&file, synced_bytes)?.len(), file))
        };
        let (file_count, file) =
            open_file().with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self {
            path,
            file: BufWriter::with_capacity(WRITE_BUFFER_BYTES, file),
            length: synced_bytes,
            file_count,
        })
    }

    /// `tar::Builder` would copy `bytes` through a small buffer, and end the archive when dropped.
    pub fn append_file(&mut self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut header = Header::new_ustar();
        header.set_path(name)?;
        header.set_entry_type(EntryType::Regular);
        header.set_mode(0o644);
        header.set_uid(0);
        header.set_gid(0);
        header.set_mtime(get_system_environment().now().0 / 1000);
        header.set_size(bytes.len() as u64);
        header.set_cksum();
        let padding_bytes = bytes.len().next_multiple_of(TAR_RECORD_BYTES) - bytes.len();
        self.write_bytes(header.as_bytes())?;
        self.write_bytes(bytes)?;
        self.file_count += 1;
        self.write_bytes(&[0; TAR_RECORD_BYTES][..padding_bytes])
    }

    pub fn append_end_marker(&mut self) -> Result<()> {
        self.write_bytes(&[0; 2 * TAR_RECORD_BYTES])
    }

    /// Flushes the buffer, and returns a handle for a sync on another thread.
    pub fn flush_buffer(&mut self) -> Result<File> {
        (self.file.flush())
            .and_then(|()| self.file.get_ref().try_clone())
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.length += bytes.len() as u64;
        (self.file.write_all(bytes))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// The offset and the size of each file.
type FileIndex = HashMap<String, (u64, u64)>;

/// Indexes the files that start in the first `length` bytes. Refuses links, extension headers and
/// repeated names, with which `tar` would extract other bytes than a verification has read.
fn index_files(file: &File, length: u64) -> Result<FileIndex> {
    let mut archive = Archive::new(file);
    let mut entries = archive.entries_with_seek()?.raw(true);
    let (mut index, mut next_offset) = (FileIndex::new(), 0);
    while next_offset < length
        && let Some(entry) = entries.next()
    {
        let entry = entry?;
        let name = String::from_utf8(entry.path_bytes().into())?;
        let (offset, size) = (entry.raw_file_position(), entry.size());
        ensure!(
            entry.header().entry_type() == EntryType::Regular && !index.contains_key(&name),
            "the entry {name:?} is repeated or is not a regular file"
        );
        ensure!(
            index.len() < MAX_PART_FILES,
            "the part has more than {MAX_PART_FILES} files"
        );
        index.insert(name, (offset, size));
        next_offset = (offset.saturating_add(size))
            .checked_next_multiple_of(TAR_RECORD_BYTES as u64)
            .unwrap_or(u64::MAX);
    }
    Ok(index)
}

/// The files that a manifest of version 1 lists.
pub enum ExportFiles {
    Directory(PathBuf),
    Part(File, FileIndex),
}

impl ExportFiles {
    /// Reads the open part up to `synced_bytes`, and a sealed part to its end.
    pub fn open_part(path: &Path, synced_bytes: Option<u64>) -> Result<Self> {
        // A replay may have renamed it since the caller looked.
        let file = File::open(path).or_else(|error| match path.extension() {
            Some(extension) if extension == "open" => File::open(path.with_extension("tar")),
            _ => Err(error),
        })?;
        let index = index_files(&file, synced_bytes.unwrap_or(u64::MAX))?;
        Ok(Self::Part(file, index))
    }

    /// `None` for a directory, where a crash can leave files that the manifest does not list.
    pub fn count_files(&self) -> Option<u64> {
        match self {
            Self::Directory(_) => None,
            Self::Part(_, index) => Some(index.len() as u64),
        }
    }

    pub fn read_file(&self, name: &str, max_bytes: u64) -> Result<Vec<u8>> {
        let bytes = match self {
            Self::Directory(directory) => read_bounded(&directory.join(name), max_bytes)?,
            Self::Part(file, index) => match index.get(name) {
                None => anyhow::bail!("{name} is missing"),
                Some(&(_, size)) if size > max_bytes => None,
                Some(&(offset, size)) => {
                    let mut bytes = vec![0; usize::try_from(size)?];
                    file.read_exact_at(&mut bytes, offset)
                        .with_context(|| format!("cannot read {name}"))?;
                    Some(bytes)
                }
            },
        };
        bytes.with_context(|| format!("{name} exceeds {max_bytes} bytes"))
    }
}
