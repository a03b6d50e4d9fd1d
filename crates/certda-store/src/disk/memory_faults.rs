//! The faults of a [`MemoryDisk`]. The same seed gives the same fault.

use super::memory::{DiskContent, FileContent, MemoryDisk};
use super::{BLOCK_BYTES, SECTOR_BYTES, to_usize};
use xxhash_rust::xxh3::xxh3_64;

/// The content of a [`MemoryDisk`] at one moment.
#[derive(Clone)]
pub struct DiskSnapshot(DiskContent);

struct SeededRandom(u64);

impl SeededRandom {
    /// A value below `bound`, which is above 0.
    fn draw_below(&mut self, bound: usize) -> usize {
        self.0 = xxh3_64(&self.0.to_le_bytes());
        to_usize(self.0 % bound as u64)
    }
}

impl MemoryDisk {
    /// A power loss. Unsynced sectors, lengths and directory changes are dropped, kept or partly
    /// kept. Injected errors end. After a process kill, just drop the `Store` instead.
    pub fn crash(&self, seed: u64) {
        let mut random = SeededRandom(seed);
        let mut state = self.state.lock();
        state.epoch += 1;
        state.writes_until_error = None;
        state.is_failing_reads = false;
        let content = &mut state.content;
        let directories = std::mem::take(&mut content.unsynced_directories);
        let kept_change_count = random.draw_below(directories.len() + 1);
        if let Some(inodes) = directories.into_iter().nth(kept_change_count) {
            content.inodes = inodes;
        }
        for file in content.files.values_mut() {
            tear_file(file, &mut random);
        }
    }

    pub fn take_snapshot(&self) -> DiskSnapshot {
        DiskSnapshot(self.state.lock().content.clone())
    }

    /// An independent disk with the same content and file identities, and no faults.
    pub fn duplicate(&self) -> Self {
        let (disk, state) = (Self::new(), self.state.lock());
        disk.roll_back(&DiskSnapshot(state.content.clone()));
        disk.state.lock().last_inode = state.last_inode;
        let directories = state.segment_directories.iter();
        disk.set_segment_directories(Vec::from_iter(
            directories.map(|(directory, is_retiring)| (directory.duplicate(), *is_retiring)),
        ));
        disk
    }

    /// A restore by copying files: each gets a new identity, which the store detects.
    pub fn restore_copy(&self, snapshot: &DiskSnapshot) {
        self.roll_back(snapshot);
        let mut state = self.state.lock();
        state.content.unsynced_directories.clear();
        let mut files = std::mem::take(&mut state.content.files);
        for (name, inode) in std::mem::take(&mut state.content.inodes) {
            let bytes = files.remove(&inode).unwrap_or_default().bytes;
            state.add_file(&name, create_synced_file(bytes));
        }
    }

    /// A restore of the block device: identities are kept, so the store cannot detect it.
    pub fn roll_back(&self, snapshot: &DiskSnapshot) {
        let mut state = self.state.lock();
        state.epoch += 1;
        state.content = snapshot.0.clone();
    }

    /// Replaces the disk with an empty one.
    pub fn wipe(&self) {
        self.roll_back(&DiskSnapshot(DiskContent::default()));
    }

    /// Flips one bit of one file, in front of its trailing zeros. Returns the name and offset.
    pub fn flip_random_bit(&self, seed: u64) -> Option<(String, usize)> {
        let content = &mut self.state.lock().content;
        let count_used = |inode| {
            let last = content
                .files
                .get(inode)?
                .bytes
                .iter()
                .rposition(|byte| *byte != 0)?;
            Some(last + 1)
        };
        let total_bytes: usize = content.inodes.values().filter_map(count_used).sum();
        let mut random = SeededRandom(seed);
        let mut offset = random.draw_below(total_bytes.max(1));
        let (name, inode) = content.inodes.iter().find(|(_, inode)| {
            let rest = offset.checked_sub(count_used(inode).unwrap_or(0));
            offset = rest.unwrap_or(offset);
            rest.is_none()
        })?;
        content.files.get_mut(inode)?.bytes[offset] ^= 1 << random.draw_below(8);
        Some((name.clone(), offset))
    }

    /// Makes one index entry fail its checksum whenever it is read.
    pub fn corrupt_random_index_entry(&self, seed: u64) {
        let content = &mut self.state.lock().content;
        let position = SeededRandom(seed).draw_below(content.index.len().max(1));
        content
            .corrupt_keys
            .extend(content.index.keys().nth(position).cloned());
    }

    /// Writes that would take the used bytes past `capacity_bytes` fail as on a full disk.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Renames fail as on a full disk unless `rename_bytes` are free, as when a directory must grow.
    pub fn set_rename_bytes(&self, rename_bytes: u64) {
        self.state.lock().rename_bytes = rename_bytes;
    }

    /// After `write_count` more writes, syncs and directory changes, all of them fail. `None`
    /// ends the fault. Followed by [`Self::crash`], it is a power loss inside an operation.
    pub fn fail_writes_after(&self, write_count: Option<u64>) {
        self.state.lock().writes_until_error = write_count;
    }

    pub fn fail_reads(&self, is_failing: bool) {
        self.state.lock().is_failing_reads = is_failing;
    }

    /// Reads fail if they overlap `range` of a file whose name starts with `name_prefix`. An empty
    /// `range` ends the fault, which a crash does not.
    pub fn fail_file_reads(&self, name_prefix: &str, range: std::ops::Range<u64>) {
        self.state.lock().unreadable_range =
            (!range.is_empty()).then(|| (name_prefix.to_owned(), range));
    }

    /// Calls `hook` before each lookup of a file or an index key. It stands for another thread
    /// that runs in the middle of a store's method.
    pub fn set_lookup_hook(&self, hook: impl Fn() + Send + Sync + 'static) {
        self.state.lock().lookup_hook = Some(std::sync::Arc::new(hook));
    }

    /// Calls `hook` after each measurement of the free space, before its result is returned.
    pub fn set_space_hook(&self, hook: impl Fn() + Send + Sync + 'static) {
        self.state.lock().space_hook = Some(std::sync::Arc::new(hook));
    }

    pub fn get_file_content(&self, name: &str) -> Option<Vec<u8>> {
        let content = &self.state.lock().content;
        Some(content.files.get(content.inodes.get(name)?)?.bytes.clone())
    }

    /// Sets a file's durable content. An existing file keeps its identity, as under bit rot.
    pub fn set_file_content(&self, name: &str, bytes: Vec<u8>) {
        let mut state = self.state.lock();
        let inode = state.content.inodes.get(name).copied();
        let inode = inode.unwrap_or_else(|| state.add_file(name, FileContent::default()));
        let file = state.content.files.entry(inode).or_default();
        *file = FileContent {
            change_count: file.change_count,
            ..create_synced_file(bytes)
        };
    }

    pub fn list_index_entries(&self) -> Vec<super::KeyValue> {
        self.state
            .lock()
            .content
            .index
            .clone()
            .into_iter()
            .collect()
    }

    /// Sets or removes an index entry, below the index's own checksums.
    pub fn set_index_entry(&self, key: &[u8], value: Option<&[u8]>) {
        self.state.lock().content.set_index_entry(key, value);
    }
}

fn create_synced_file(bytes: Vec<u8>) -> FileContent {
    FileContent {
        synced_length: bytes.len(),
        bytes,
        ..FileContent::default()
    }
}

fn tear_file(file: &mut FileContent, random: &mut SeededRandom) {
    let sectors = std::mem::take(&mut file.synced_sectors);
    let mode = random.draw_below(4);
    let prefix_length = random.draw_below(sectors.len() + 1);
    for (position, (start, synced)) in sectors.into_iter().enumerate() {
        let is_kept = match mode {
            0 => false,
            1 => true,
            2 => position < prefix_length,
            _ => random.draw_below(2) == 0,
        };
        if !is_kept {
            file.bytes[start..start + SECTOR_BYTES].copy_from_slice(&synced);
        }
    }
    let unsynced_block_count = (file.bytes.len() - file.synced_length) / BLOCK_BYTES;
    if random.draw_below(2) == 0 {
        let dropped_bytes = random.draw_below(unsynced_block_count + 1) * BLOCK_BYTES;
        file.bytes.truncate(file.bytes.len() - dropped_bytes);
    }
    file.synced_length = file.bytes.len();
}
