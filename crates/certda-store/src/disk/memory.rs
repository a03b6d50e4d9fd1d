//! A deterministic disk in memory, for the simulation, crash tests and fuzzing.

use super::{
    BLOCK_BYTES, Changes, Disk, DiskFile, DiskSpace, ExpiryFilter, FileIdentity, KeyValue,
    KeyValueIndex, SECTOR_BYTES, SegmentDirectory, to_usize,
};
use crate::error::report_corrupt_index;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::{io, ops::Range, sync::Arc};

/// Small, so that short runs cross segment boundaries.
const SEGMENT_BYTES: u32 = 128 << 10;

/// Clones share one disk. Its faults are methods; drop the `Store` before one that stands for a
/// restart.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    pub(super) state: Arc<Mutex<DiskState>>,
}

#[derive(Default)]
pub(super) struct DiskState {
    pub content: DiskContent,
    /// Handles from before a crash or restore have an older epoch, and fail.
    pub epoch: u64,
    pub last_inode: u64,
    pub capacity_bytes: Option<u64>,
    pub rename_bytes: u64,
    pub writes_until_error: Option<u64>,
    pub is_failing_reads: bool,
    /// A prefix of file names, and the bytes of those files that cannot be read.
    pub unreadable_range: Option<(String, Range<u64>)>,
    /// Each with whether it is retiring.
    pub segment_directories: Vec<(MemoryDisk, bool)>,
    pub index_disk: Option<MemoryDisk>,
    pub lookup_hook: Option<Arc<dyn Fn() + Send + Sync>>,
    pub space_hook: Option<Arc<dyn Fn() + Send + Sync>>,
    /// With the epoch of the handle that set it. The next batch applies it, as a merge would.
    expiry_filter: Option<(u64, ExpiryFilter)>,
}

/// Releases the lock first, so that the hook can write to the disk.
fn run_lookup_hook(state: &Mutex<DiskState>) {
    let hook = state.lock().lookup_hook.clone();
    hook.inspect(|hook| hook());
}

#[derive(Clone, Default)]
pub(super) struct DiskContent {
    pub inodes: BTreeMap<String, u64>,
    /// Each earlier value of `inodes` since the last directory sync.
    pub unsynced_directories: Vec<BTreeMap<String, u64>>,
    pub files: BTreeMap<u64, FileContent>,
    pub index: BTreeMap<Vec<u8>, Vec<u8>>,
    pub index_bytes: u64,
    pub corrupt_keys: BTreeSet<Vec<u8>>,
}

#[derive(Clone, Default)]
pub(super) struct FileContent {
    pub bytes: Vec<u8>,
    pub synced_length: usize,
    /// The synced content of each sector written since the last sync, by offset.
    pub synced_sectors: BTreeMap<usize, Vec<u8>>,
    pub change_count: i128,
}

impl DiskState {
    fn count_used_bytes(&self) -> u64 {
        let files = self
            .content
            .inodes
            .values()
            .filter_map(|inode| self.content.files.get(inode));
        files.map(|file| file.bytes.len() as u64).sum::<u64>() + self.content.index_bytes
    }

    fn count_free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| {
            capacity.saturating_sub(self.count_used_bytes())
        })
    }

    /// Fails as injected, or if `added_bytes` do not fit.
    fn begin_write(&mut self, added_bytes: u64) -> io::Result<()> {
        if let Some(count) = &mut self.writes_until_error {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("injected write error"))?;
        }
        if added_bytes > self.count_free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn begin_read(&self) -> io::Result<()> {
        if self.is_failing_reads {
            return Err(io::Error::other("injected read error"));
        }
        Ok(())
    }

    fn begin_file_read(&self, inode: u64, range: Range<u64>) -> io::Result<()> {
        if let Some((prefix, unreadable)) = &self.unreadable_range
            && unreadable.start < range.end
            && range.start < unreadable.end
            && (self.content.inodes.iter())
                .any(|(name, other)| *other == inode && name.starts_with(prefix))
        {
            return Err(io::Error::other("injected read error"));
        }
        self.begin_read()
    }

    fn change_directory(&mut self) -> io::Result<&mut BTreeMap<String, u64>> {
        self.begin_write(0)?;
        let content = &mut self.content;
        content.unsynced_directories.push(content.inodes.clone());
        Ok(&mut content.inodes)
    }

    pub fn add_file(&mut self, name: &str, file: FileContent) -> u64 {
        self.last_inode += 1;
        self.content.inodes.insert(name.into(), self.last_inode);
        self.content.files.insert(self.last_inode, file);
        self.last_inode
    }
}

impl DiskContent {
    fn remove_index_entries(&mut self, is_expired: &ExpiryFilter) {
        self.index.retain(|key, value| {
            let is_kept = self.corrupt_keys.contains(key) || !is_expired(key, value);
            if !is_kept {
                self.index_bytes -= (key.len() + value.len()) as u64;
            }
            is_kept
        });
    }

    pub fn set_index_entry(&mut self, key: &[u8], value: Option<&[u8]>) {
        let count_bytes = |value: &[u8]| (key.len() + value.len()) as u64;
        self.index_bytes += value.map_or(0, count_bytes);
        let previous = match value {
            Some(value) => self.index.insert(key.into(), value.into()),
            None => self.index.remove(key),
        };
        self.index_bytes -= previous.as_deref().map_or(0, count_bytes);
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the segment directories of later starts, each with whether it is retiring. No fault of this
    /// disk affects them.
    pub fn set_segment_directories(&self, directories: Vec<(Self, bool)>) {
        self.state.lock().segment_directories = directories;
    }

    /// Sets the disk that later starts probe and measure as the index's. The entries stay on this one.
    pub fn set_index_disk(&self, disk: Self) {
        self.state.lock().index_disk = Some(disk);
    }

    fn create_handle(&self, state: &DiskState, inode: u64) -> MemoryHandle {
        MemoryHandle {
            state: self.state.clone(),
            epoch: state.epoch,
            inode,
        }
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let content = &self.state.lock().content;
        let mut names: Vec<String> = content.inodes.keys().cloned().collect();
        names.extend((!content.index.is_empty()).then(|| "index".into()));
        names.sort();
        Ok(names)
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.state.lock();
        state.change_directory()?;
        let inode = state.add_file(name, FileContent::default());
        Ok(Box::new(self.create_handle(&state, inode)))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        run_lookup_hook(&self.state);
        let state = self.state.lock();
        let inode = *state
            .content
            .inodes
            .get(name)
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(self.create_handle(&state, inode)))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.rename_bytes > state.count_free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inodes = state.change_directory()?;
        let inode = inodes.remove(from).ok_or(io::ErrorKind::NotFound)?;
        inodes.insert(to.into(), inode);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state
            .change_directory()?
            .remove(name)
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.begin_write(0)?;
        let content = &mut state.content;
        content.unsynced_directories.clear();
        let linked: BTreeSet<u64> = content.inodes.values().copied().collect();
        content.files.retain(|inode, _| linked.contains(inode));
        Ok(())
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let state = self.state.lock();
        let total_bytes = state.capacity_bytes.unwrap_or(u64::MAX);
        let free_bytes = total_bytes.saturating_sub(state.count_used_bytes());
        let hook = state.space_hook.clone();
        drop(state);
        hook.inspect(|hook| hook());
        Ok(DiskSpace {
            free_bytes,
            total_bytes,
        })
    }

    fn get_segment_bytes(&self) -> u32 {
        SEGMENT_BYTES
    }

    fn open_index(&self) -> io::Result<Arc<dyn KeyValueIndex>> {
        Ok(Arc::new(self.create_handle(&self.state.lock(), 0)))
    }

    fn remove_index(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.begin_write(0)?;
        state.content.index.clear();
        state.content.corrupt_keys.clear();
        state.content.index_bytes = 0;
        Ok(())
    }

    fn open_index_disk(&self) -> io::Result<Option<Arc<dyn Disk>>> {
        let disk = self.state.lock().index_disk.clone();
        Ok(disk.map(|disk| Arc::new(disk) as _))
    }

    fn list_segment_directories(&self) -> Vec<SegmentDirectory> {
        let directories = self.state.lock().segment_directories.clone();
        (directories.into_iter().zip(1..))
            .map(|((disk, is_retiring), number)| SegmentDirectory {
                name: format!("disk-{number}"),
                is_retiring,
                open_disk: Arc::new(move || Ok(Arc::new(disk.clone()))),
            })
            .collect()
    }
}

/// An open file, or the open index.
struct MemoryHandle {
    state: Arc<Mutex<DiskState>>,
    epoch: u64,
    inode: u64,
}

impl MemoryHandle {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.state.lock();
        if state.epoch != self.epoch {
            return Err(io::Error::other(
                "the handle is from before a crash or restore",
            ));
        }
        Ok(state)
    }

    /// A removed file stays usable through its handle, and is empty.
    fn inspect_file<T>(&self, inspect: impl FnOnce(&FileContent) -> T) -> io::Result<T> {
        Ok(inspect(
            self.lock_state()?
                .content
                .files
                .entry(self.inode)
                .or_default(),
        ))
    }

    /// Extends the file to at least `length`, then applies `change`.
    fn change_file(&self, length: usize, change: impl FnOnce(&mut FileContent)) -> io::Result<()> {
        let added_bytes = self.inspect_file(|file| length.saturating_sub(file.bytes.len()))?;
        let mut state = self.lock_state()?;
        state.begin_write(added_bytes as u64)?;
        if let Some((epoch, is_expired)) = state.expiry_filter.take()
            && epoch == state.epoch
        {
            state.content.remove_index_entries(&is_expired);
        }
        let file = state.content.files.entry(self.inode).or_default();
        file.bytes.resize(length.max(file.bytes.len()), 0);
        change(file);
        Ok(())
    }
}

impl DiskFile for MemoryHandle {
    fn read_range(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        (self.lock_state()?).begin_file_read(self.inode, offset..offset + length as u64)?;
        self.inspect_file(|file| {
            let rest = file.bytes.get(to_usize(offset)..).unwrap_or_default();
            Bytes::copy_from_slice(&rest[..length.min(rest.len())])
        })
    }

    fn write_blocks(&mut self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let mut bytes = parts.concat();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        // As on a real file system, the blocks that fit are written before the write fails.
        let free_bytes = self.lock_state()?.count_free_bytes();
        let room_bytes = self
            .get_length()?
            .saturating_add(free_bytes)
            .saturating_sub(offset);
        let is_complete = bytes.len() <= to_usize(room_bytes);
        bytes.truncate(to_usize(room_bytes) / BLOCK_BYTES * BLOCK_BYTES);
        let range = to_usize(offset)..to_usize(offset) + bytes.len();
        self.change_file(range.end, |file| {
            for start in range.clone().step_by(SECTOR_BYTES) {
                let sector = &file.bytes[start..start + SECTOR_BYTES];
                file.synced_sectors
                    .entry(start)
                    .or_insert_with(|| sector.to_vec());
            }
            file.bytes[range].copy_from_slice(&bytes);
            file.change_count += 1;
        })?;
        is_complete
            .then_some(())
            .ok_or(io::ErrorKind::StorageFull.into())
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.change_file(to_usize(length), |_| {})
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let length = to_usize(length);
        self.change_file(length, |file| {
            file.bytes.truncate(length);
            file.bytes.shrink_to_fit();
            file.synced_length = file.synced_length.min(length);
            file.synced_sectors
                .retain(|start, _| start + SECTOR_BYTES <= length);
        })
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inspect_file(|file| file.bytes.len() as u64)
    }

    fn get_identity(&self) -> io::Result<FileIdentity> {
        self.inspect_file(|file| FileIdentity {
            inode: self.inode,
            birth_time_ns: 0,
            change_time_ns: file.change_count,
            has_reserved_blocks: false,
        })
    }

    fn sync_data(&self) -> io::Result<()> {
        self.change_file(0, |file| {
            file.synced_length = file.bytes.len();
            file.synced_sectors.clear();
        })
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync_data()
    }
}

impl MemoryHandle {
    fn read_entries<'a>(
        state: &DiskState,
        entries: impl Iterator<Item = (&'a Vec<u8>, &'a Vec<u8>)>,
    ) -> io::Result<Vec<KeyValue>> {
        state.begin_read()?;
        entries
            .map(|(key, value)| {
                if state.content.corrupt_keys.contains(key) {
                    return Err(report_corrupt_index("injected checksum mismatch"));
                }
                Ok((key.clone(), value.clone()))
            })
            .collect()
    }
}

impl KeyValueIndex for MemoryHandle {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        run_lookup_hook(&self.state);
        let state = self.lock_state()?;
        let entry = state.content.index.get_key_value(key);
        Ok(Self::read_entries(&state, entry.into_iter())?
            .pop()
            .map(|(_, value)| value))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], limit: usize) -> io::Result<Vec<KeyValue>> {
        let state = self.lock_state()?;
        let entries = state
            .content
            .index
            .range::<[u8], _>((Included(start), Excluded(end)));
        Self::read_entries(&state, entries.take(limit))
    }

    fn write_batch(&self, changes: &Changes) -> io::Result<()> {
        let mut state = self.lock_state()?;
        let added_bytes: usize = changes.values().flatten().map(Vec::len).sum();
        state.begin_write(added_bytes as u64)?;
        for (key, value) in changes {
            state.content.set_index_entry(key, value.as_deref());
        }
        Ok(())
    }

    fn set_expiry_filter(&self, filter: Option<ExpiryFilter>) {
        if let Ok(mut state) = self.lock_state() {
            state.expiry_filter = filter.map(|filter| (state.epoch, filter));
        }
    }

    fn get_size_bytes(&self) -> u64 {
        self.state.lock().content.index_bytes
    }
}
