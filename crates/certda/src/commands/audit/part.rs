//! A part of an export: an uncompressed tar archive. The open part grows. A sealed part ends with
//! a manifest of its own, and never changes.

use super::manifest::MANIFEST_FILE;
use crate::input::read_bounded;
use anyhow::{Context, Result, ensure};
use certda_net::get_system_environment;
use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use tar::{EntryType, Header};
use tempfile::NamedTempFile;

/// Index 0 stands for the files of format version 1.
pub const FIRST_PART_INDEX: u32 = 1;
/// Bounds the index that a verification keeps in memory, to about 50 MB.
pub const MAX_PART_FILES: usize = 250_000;
const TAR_RECORD_BYTES: usize = 512;
const END_MARKER: [u8; 2 * TAR_RECORD_BYTES] = [0; 2 * TAR_RECORD_BYTES];
/// Larger blobs are written without a copy.
const WRITE_BUFFER_BYTES: usize = 128 << 10;

pub fn get_sealed_path(directory: &Path, part_index: u32) -> PathBuf {
    directory.join(format!("part-{part_index:010}.tar"))
}

pub fn get_open_path(directory: &Path, part_index: u32) -> PathBuf {
    get_sealed_path(directory, part_index).with_extension("open")
}

/// The paths in `directory` that the pattern `part-*.tar` matches, with the index of each one that
/// has the name of a sealed part.
pub fn list_tar_files(directory: &Path) -> Result<Vec<(PathBuf, Option<u32>)>> {
    let describe_file = |path: PathBuf| {
        let name = path.file_name()?.to_string_lossy();
        let index = name
            .strip_prefix("part-")?
            .strip_suffix(".tar")?
            .parse()
            .ok();
        let is_exact =
            |index: &u32| *index >= FIRST_PART_INDEX && get_sealed_path(directory, *index) == path;
        let index = index.filter(is_exact);
        Some((path, index))
    };
    let list_files = || {
        let mut files = Vec::new();
        for entry in directory.read_dir()? {
            files.extend(describe_file(entry?.path()));
        }
        io::Result::Ok(files)
    };
    list_files().with_context(|| format!("cannot list {}", directory.display()))
}

/// The indexes of the sealed parts in `directory`.
pub fn list_sealed_parts(directory: &Path) -> Result<BTreeSet<u32>> {
    let files = list_tar_files(directory)?.into_iter();
    Ok(files.filter_map(|(_, index)| index).collect())
}

/// Whether a part is sealed, and still has only its open name. A copy of an export that is updated
/// without deletions also has older, shorter files under that name.
pub fn is_rename_pending(directory: &Path, part_index: u32) -> Result<bool> {
    let path = get_open_path(directory, part_index);
    let check_file = || {
        if get_sealed_path(directory, part_index).try_exists()? {
            return Ok(false);
        }
        match File::open(&path)
            .map_err(anyhow::Error::from)
            .and_then(|file| index_files(&file, None))
        {
            Ok(index) => Ok(index.contains_key(MANIFEST_FILE)),
            Err(error) if error.is::<io::Error>() && !is_not_found(&error) => Err(error),
            Err(_) => Ok(false),
        }
    };
    check_file().with_context(|| format!("cannot read {}", path.display()))
}

pub fn is_not_found(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<io::Error>()).is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Another link to an open part, as `cp -l` makes, may be a sealed part of another export by now.
fn replace_with_copy(path: &Path, file: &File, length: u64) -> Result<()> {
    let mut copy = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    io::copy(&mut file.take(length), copy.as_file_mut())?;
    copy.as_file()
        .set_permissions(file.metadata()?.permissions())?;
    copy.as_file().sync_all()?;
    copy.persist(path)?;
    Ok(())
}

fn create_header(name: &str, size: u64, mtime: u64) -> io::Result<Header> {
    let mut header = Header::new_ustar();
    header.set_path(name)?;
    header.set_entry_type(EntryType::Regular);
    header.set_mode(0o644);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(mtime);
    header.set_size(size);
    header.set_cksum();
    Ok(header)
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
            let mut file = options.open(&path)?;
            let length = file.metadata()?.len();
            ensure!(
                length >= synced_bytes,
                "it has {length} bytes, and the manifest lists {synced_bytes}"
            );
            if file.metadata()?.nlink() > 1 {
                replace_with_copy(&path, &file, synced_bytes)?;
                file = options.open(&path)?;
            }
            file.set_len(synced_bytes)?;
            Ok((index_files(&file, Some(synced_bytes))?.len(), file))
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
        let mtime = get_system_environment().now().0 / 1000;
        let header = create_header(name, bytes.len() as u64, mtime)?;
        let padding_bytes = bytes.len().next_multiple_of(TAR_RECORD_BYTES) - bytes.len();
        self.write_bytes(header.as_bytes())?;
        self.write_bytes(bytes)?;
        self.file_count += 1;
        self.write_bytes(&[0; TAR_RECORD_BYTES][..padding_bytes])
    }

    pub fn append_end_marker(&mut self) -> Result<()> {
        self.write_bytes(&END_MARKER)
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

/// The name and size of an entry. `None` unless `record` is exactly what `append_file` writes, since
/// readers of tar archives disagree on other headers.
fn parse_header(record: &[u8; TAR_RECORD_BYTES]) -> Option<(String, u64)> {
    let header = Header::from_byte_slice(record);
    let name = String::from_utf8(header.path_bytes().into()).ok()?;
    let size = header.entry_size().ok()?;
    let expected = create_header(&name, size, header.mtime().ok()?).ok()?;
    (expected.as_bytes() == record).then_some((name, size))
}

/// Indexes the whole files in the first `synced_bytes` of an open part, or those of a sealed part.
/// Refuses every byte that `PartWriter` would not write, so `tar` extracts what a verification reads.
fn index_files(file: &File, synced_bytes: Option<u64>) -> Result<FileIndex> {
    let file_bytes = file.metadata()?.len();
    let length = match synced_bytes {
        Some(synced_bytes) => synced_bytes.min(file_bytes),
        None => file_bytes.saturating_sub(END_MARKER.len() as u64),
    };
    let has_zeros = |offset: u64, end_offset: u64| {
        let mut buffer = END_MARKER;
        let bytes = &mut buffer[..usize::try_from(end_offset - offset)?];
        file.read_exact_at(bytes, offset)?;
        anyhow::Ok(bytes.iter().all(|byte| *byte == 0))
    };
    let record_bytes = TAR_RECORD_BYTES as u64;
    let (mut index, mut next_offset) = (FileIndex::new(), 0);
    while length - next_offset >= record_bytes {
        let mut record = [0; TAR_RECORD_BYTES];
        file.read_exact_at(&mut record, next_offset)?;
        let (name, size) = parse_header(&record)
            .with_context(|| format!("offset {next_offset} has no header that a replay writes"))?;
        let offset = next_offset + record_bytes;
        let end_offset = offset
            .saturating_add(size)
            .checked_next_multiple_of(record_bytes);
        let Some(end_offset) = end_offset.filter(|end_offset| *end_offset <= length) else {
            break;
        };
        ensure!(!index.contains_key(&name), "the entry {name:?} is repeated");
        ensure!(
            has_zeros(offset + size, end_offset)?,
            "the padding of the entry {name:?} is not zero"
        );
        ensure!(
            index.len() < MAX_PART_FILES,
            "the part has more than {MAX_PART_FILES} files"
        );
        index.insert(name, (offset, size));
        next_offset = end_offset;
    }
    ensure!(
        synced_bytes.is_some() || (next_offset == length && has_zeros(length, file_bytes)?),
        "the part does not end with its last entry and an end marker"
    );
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
        let index = index_files(&file, synced_bytes)?;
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
