//! The real index: an LSM tree without a journal or a memtable. A batch becomes one sorted table.

use super::compaction::{
    LEVEL_COUNT, Levels, Merge, choose_any_batch_merge, choose_any_level_merge, choose_batch_merge,
    choose_level_merge,
};
use super::directory::{describe_error, measure_space};
use super::merge_filter::MergeFilterSource;
use super::table_check::TableCheck;
use super::{Changes, ExpiryFilter, KeyValue, KeyValueIndex};
use crate::error::{
    allow_missing, is_corrupt_index, is_disk_full, make_transient, report_corrupt_index,
};
use certda_core::encode;
use lsm_tree::compaction::PullDown;
use lsm_tree::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy,
};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, Guard, SeqNo,
    SequenceNumberCounter,
};
use parking_lot::Mutex;
use rustix::io::Errno;
use std::io::Write;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::{fs, io, thread};
use xxhash_rust::xxh3::xxh3_128;

const MANIFEST_POINTER_FILE: &str = "current";
/// Names the manifest of the last change that succeeded. The library never overwrites that one.
const CONFIRMED_POINTER_FILE: &str = "confirmed";
const TABLES_DIRECTORY: &str = "tables";
const CACHE_BYTES: u64 = 8 << 20;
const MAX_OPEN_TABLE_COUNT: usize = 128;
const BLOOM_BITS_PER_KEY: f32 = 10.0;
/// Reached only while merges do not fit on the disk. The manifest counts runs in one byte.
const MAX_UNMERGED_BATCH_COUNT: usize = 200;
/// Covers a table's metadata and the new version file.
pub(crate) const BATCH_OVERHEAD_BYTES: u64 = 256 << 10;
/// After that, a failed merge of the batches fails the next batch, and is repeated with it.
const MAX_BATCH_MERGE_RETRY_COUNT: u32 = 5;

/// The id of the current manifest, its checksum, and the type of that checksum.
type ManifestPointer = (u64, u128, u8);
const XXH3_CHECKSUM_TYPE: u8 = 0;

pub(super) struct LsmIndex {
    shared: Arc<SharedTree>,
    merge_filter: Arc<MergeFilterSource>,
    table_check: Mutex<TableCheck>,
    batch_merge_backoff: Mutex<MergeBackoff>,
    is_full_merge_requested: AtomicBool,
    /// Each message says whether the merge is a full one.
    compactor: Option<(mpsc::SyncSender<bool>, thread::JoinHandle<()>)>,
}

struct SharedTree {
    tree: AnyTree,
    path: PathBuf,
    sequence: SequenceNumberCounter,
    busy_levels: Mutex<[bool; LEVEL_COUNT]>,
    /// The corruption that a background merge found. The next batch reports it.
    merge_error: Mutex<Option<io::Error>>,
}

/// The consecutive failures of one kind of merge, such as in an outage of the disk's reads.
/// Each leaves its partial tables behind until the next open, so the delay doubles.
#[derive(Default)]
struct MergeBackoff {
    /// Without it, only corruption is an error.
    max_retry_count: Option<u32>,
    failure_count: u32,
    /// Batches until the next attempt.
    remaining_batch_count: u32,
}

impl LsmIndex {
    /// Without one, [`Self::open`] writes an empty tree to `path`.
    pub(super) fn has_manifest(path: &Path) -> io::Result<bool> {
        fs::exists(path.join(MANIFEST_POINTER_FILE)).map_err(describe_error("access", path))
    }

    pub(super) fn open(path: PathBuf) -> io::Result<Self> {
        move_foreign_entries(&path)?;
        check_manifest(&path).map_err(|error| convert_error(&path)(error.into()))?;
        let sequence = SequenceNumberCounter::default();
        let bloom = BloomConstructionPolicy::BitsPerKey(BLOOM_BITS_PER_KEY);
        let merge_filter = Arc::new(MergeFilterSource::default());
        // Partitioned and unpinned filters and block indexes live in the cache, so memory does
        // not grow with the tree.
        let tree = Config::new(&path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_COUNT))))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(bloom)))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .with_compaction_filter_factory(Some(merge_filter.clone()))
            .open()
            .map_err(convert_error(&path))?;
        sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        let shared = Arc::new(SharedTree {
            tree,
            path,
            sequence,
            busy_levels: Mutex::default(),
            merge_error: Mutex::default(),
        });
        let (sender, receiver) = mpsc::sync_channel(1);
        let thread_shared = shared.clone();
        let thread = thread::Builder::new()
            .name("index-compactor".into())
            .spawn(move || {
                let mut backoff = MergeBackoff::default();
                for is_full_merge in receiver {
                    let choose = if is_full_merge {
                        choose_any_level_merge
                    } else {
                        choose_level_merge
                    };
                    if let Err(error) = thread_shared.run_merges(choose, &mut backoff) {
                        *thread_shared.merge_error.lock() = Some(error);
                    }
                }
            })?;
        Ok(Self {
            shared,
            merge_filter,
            table_check: Mutex::default(),
            batch_merge_backoff: Mutex::new(MergeBackoff {
                max_retry_count: Some(MAX_BATCH_MERGE_RETRY_COUNT),
                ..MergeBackoff::default()
            }),
            is_full_merge_requested: AtomicBool::new(false),
            compactor: Some((sender, thread)),
        })
    }
}

impl Drop for LsmIndex {
    /// No thread may write to the directory after its lock is released.
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.compactor.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

impl SharedTree {
    /// Runs the merges that `choose` returns. Those that do not fit on the disk wait.
    fn run_merges(
        &self,
        choose: fn(&Levels) -> Option<Merge>,
        backoff: &mut MergeBackoff,
    ) -> io::Result<()> {
        backoff.remaining_batch_count = backoff.remaining_batch_count.saturating_sub(1);
        if backoff.remaining_batch_count > 0 {
            return Ok(());
        }
        while let Some(Merge { source, target }) = self.claim_merge(choose)? {
            let to_level = |level| u8::try_from(level).unwrap_or(u8::MAX);
            let strategy = Arc::new(PullDown(to_level(source), to_level(target)));
            let result = self.change_version(|| self.tree.compact(strategy, self.sequence.get()));
            let mut busy_levels = self.busy_levels.lock();
            (busy_levels[source], busy_levels[target]) = (false, false);
            match result.map_err(convert_error(&self.path)) {
                Err(error) if is_disk_full(&error) => break,
                Err(error)
                    if !is_corrupt_index(&error)
                        && backoff.max_retry_count != Some(backoff.failure_count) =>
                {
                    tracing::warn!(%error, "a merge of the index failed, and will be repeated");
                    backoff.failure_count += 1;
                    backoff.remaining_batch_count = 2_u32.saturating_pow(backoff.failure_count);
                    break;
                }
                result => result?,
            }
            backoff.failure_count = 0;
        }
        Ok(())
    }

    fn claim_merge(&self, choose: fn(&Levels) -> Option<Merge>) -> io::Result<Option<Merge>> {
        let mut busy_levels = self.busy_levels.lock();
        let mut levels = Levels::default();
        let version = self.tree.current_version();
        for ((state, level), is_busy) in levels
            .iter_mut()
            .zip(version.iter_levels())
            .zip(*busy_levels)
        {
            (state.bytes, state.run_count, state.is_busy) =
                (level.size(), level.run_count(), is_busy);
        }
        let Some(merge @ Merge { source, target }) = choose(&levels) else {
            return Ok(None);
        };
        if !self.has_room(levels[source].bytes + levels[target].bytes)? {
            return Ok(None);
        }
        (busy_levels[source], busy_levels[target]) = (true, true);
        Ok(Some(merge))
    }

    /// A write that runs out of space leaves its partial tables behind until the next open.
    fn has_room(&self, bytes: u64) -> io::Result<bool> {
        Ok(measure_space(&self.path)?.free_bytes >= bytes + BATCH_OVERHEAD_BYTES)
    }

    /// Removes the manifest and the tables that a failed batch or its merge has left.
    fn discard_failed_batch(&self) -> io::Result<()> {
        let busy_levels = self.busy_levels.lock();
        self.restore_manifest_pointer(true)?;
        let version = self.tree.current_version();
        // The unfinished tables of a merge look the same. The next open removes what is left.
        if !busy_levels.contains(&true) {
            let last_id = version.iter_tables().map(|table| table.id()).max();
            for entry in fs::read_dir(self.path.join("tables"))? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().parse().ok() > last_id {
                    fs::remove_file(entry.path())?;
                }
            }
        }
        Ok(())
    }

    /// Each step leaves the pointer at a whole manifest, so a failed call can be repeated.
    fn remove_failed_manifest(&self) -> io::Result<()> {
        let result = self.restore_manifest_pointer(true);
        result.map_err(|error| match convert_error(&self.path)(error.into()) {
            error if is_disk_full(&error) => error,
            error => make_transient(error),
        })
    }

    fn ingest_changes(&self, changes: &Changes) -> lsm_tree::Result<()> {
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in changes {
            match value {
                Some(value) => ingestion.write(&key[..], &value[..])?,
                None => ingestion.write_tombstone(&key[..])?,
            }
        }
        self.change_version(|| ingestion.finish())
    }

    /// Runs `change`, which writes the next manifest. The library can fail after its pointer names
    /// that manifest, and its next change would truncate it.
    fn change_version(
        &self,
        change: impl FnOnce() -> lsm_tree::Result<()>,
    ) -> lsm_tree::Result<()> {
        self.restore_manifest_pointer(false)?;
        change().inspect_err(|_| {
            // For a change that is running on the other thread. A later one tries again.
            let _ = self.restore_manifest_pointer(false);
        })?;
        // An earlier confirmed pointer is safe too: the log is replayed from its checkpoint.
        let _ = self.confirm_version();
        Ok(())
    }

    fn confirm_version(&self) -> io::Result<()> {
        let version_id = self.tree.current_version().id();
        let checksum = hash_manifest(&self.path, version_id)?;
        let path = self.path.join(CONFIRMED_POINTER_FILE);
        let mut file = (fs::File::options().write(true).create(true).truncate(false)).open(path)?;
        file.write_all(&encode(&(version_id, checksum, XXH3_CHECKSUM_TYPE)))?;
        file.sync_data()
    }

    /// Makes the pointer name the manifest of the version in memory, if a failed change left a later one.
    /// With `should_remove_manifest`, it then removes that one.
    fn restore_manifest_pointer(&self, should_remove_manifest: bool) -> io::Result<()> {
        // Every change takes a sequence number, and writes its manifest, under this lock.
        let (version_id, _version_lock) = loop {
            let sequence = self.sequence.get();
            let version_id = self.tree.current_version().id();
            let version_lock = self.tree.get_version_history_lock();
            if self.sequence.get() == sequence {
                break (version_id, version_lock);
            }
        };
        let failed_manifest_path = self.path.join(format!("v{}", version_id + 1));
        if !fs::exists(&failed_manifest_path)? {
            return Ok(());
        }
        let pointer_path = self.path.join(MANIFEST_POINTER_FILE);
        let (named_id, ..): ManifestPointer = borsh::from_slice(&fs::read(&pointer_path)?)?;
        if named_id != version_id {
            write_pointer(&self.path, version_id)?;
        }
        fs::File::open(&self.path)?.sync_all()?;
        match should_remove_manifest {
            true => fs::remove_file(failed_manifest_path),
            false => Ok(()),
        }
    }
}

impl KeyValueIndex for LsmIndex {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let value = self.shared.tree.get(key, SeqNo::MAX);
        let value = value.map_err(convert_error(&self.shared.path))?;
        Ok(value.map(|value| value.to_vec()))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], limit: usize) -> io::Result<Vec<KeyValue>> {
        let entries = self.shared.tree.range(start..end, SeqNo::MAX, None);
        entries
            .take(limit)
            .map(|entry| {
                entry
                    .into_inner()
                    .map(|(key, value)| (key.to_vec(), value.to_vec()))
            })
            .collect::<Result<_, _>>()
            .map_err(convert_error(&self.shared.path))
    }

    fn write_batch(&self, changes: &Changes) -> io::Result<()> {
        let shared = &self.shared;
        shared.merge_error.lock().take().map_or(Ok(()), Err)?;
        // The tree in memory is whole, and each repetition first makes the pointer name it.
        let discard_tables = |error| {
            let _ = shared.discard_failed_batch();
            match is_disk_full(&error) {
                true => error,
                false => make_transient(error),
            }
        };
        shared.remove_failed_manifest()?;
        let is_full_merge = self.is_full_merge_requested.swap(false, Ordering::Relaxed);
        let choose = if is_full_merge {
            choose_any_batch_merge
        } else {
            choose_batch_merge
        };
        (shared.run_merges(choose, &mut self.batch_merge_backoff.lock()))
            .map_err(discard_tables)?;
        let batch_bytes: usize = changes
            .iter()
            .map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len))
            .sum();
        if shared.tree.l0_run_count() >= MAX_UNMERGED_BATCH_COUNT
            || !shared.has_room(2 * batch_bytes as u64)?
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        shared.remove_failed_manifest()?;
        shared
            .ingest_changes(changes)
            .map_err(convert_error(&shared.path))
            .map_err(discard_tables)?;
        if let Some((sender, _)) = &self.compactor {
            // A full channel already holds a request.
            let _ = sender.try_send(is_full_merge);
        }
        Ok(())
    }

    fn set_expiry_filter(&self, filter: Option<ExpiryFilter>) {
        *self.merge_filter.0.lock() = filter;
    }

    fn get_size_bytes(&self) -> u64 {
        self.shared.tree.disk_space()
    }

    fn request_full_merge(&self) {
        self.is_full_merge_requested.store(true, Ordering::Relaxed);
    }

    fn scrub_files(&self, max_bytes: u64) -> io::Result<()> {
        let result = self
            .table_check
            .lock()
            .check_tables(&self.shared.tree, max_bytes);
        result.map_err(|error| convert_error(&self.shared.path)(error.into()))
    }
}

fn hash_manifest(path: &Path, version_id: u64) -> io::Result<u128> {
    Ok(xxh3_128(&fs::read(path.join(format!("v{version_id}")))?))
}

/// The caller syncs the directory.
fn write_pointer(path: &Path, version_id: u64) -> io::Result<()> {
    let checksum = hash_manifest(path, version_id)?;
    let pointer_path = path.join(MANIFEST_POINTER_FILE);
    let new_path = pointer_path.with_extension("new");
    let mut file = fs::File::create(&new_path)?;
    file.write_all(&encode(&(version_id, checksum, XXH3_CHECKSUM_TYPE)))?;
    file.sync_all()?;
    fs::rename(new_path, pointer_path)
}

/// The id of the manifest that `pointer` names. The library writes a checksum of its manifest, but does
/// not check it. A flipped sequence number there would silently bring back old values.
fn check_pointer(path: &Path, pointer: &[u8]) -> io::Result<u64> {
    let (version_id, checksum, _checksum_type): ManifestPointer = borsh::from_slice(pointer)?;
    if hash_manifest(path, version_id)? != checksum {
        return Err(io::Error::other(format!(
            "manifest v{version_id} fails its checksum"
        )));
    }
    Ok(version_id)
}

/// A merge that was running during a failed batch can overwrite the manifest that the pointer names.
/// After a crash at that moment, this returns to the confirmed one.
fn check_manifest(path: &Path) -> io::Result<()> {
    let Some(pointer) = allow_missing(fs::read(path.join(MANIFEST_POINTER_FILE)))? else {
        return Ok(());
    };
    let error = match check_pointer(path, &pointer) {
        Err(error) if is_caused_by_damage(&error) => error,
        result => return result.map(drop),
    };
    let confirmed_pointer = fs::read(path.join(CONFIRMED_POINTER_FILE));
    let version_id =
        (confirmed_pointer.and_then(|pointer| check_pointer(path, &pointer))).map_err(|_| error)?;
    write_pointer(path, version_id)?;
    fs::File::open(path)?.sync_all()
}

/// Whether the tree creates `name` in its directory: the tables, the manifest pointer, a manifest,
/// or a temporary file of the `tempfile` crate.
pub(super) fn is_tree_entry(name: &str) -> bool {
    let is_manifest = (name.strip_prefix('v')).is_some_and(|id| id.parse::<u64>().is_ok());
    let is_temporary = (name.strip_prefix(".tmp")).is_some_and(|suffix| suffix.len() == 6);
    is_manifest
        || is_temporary
        || [
            TABLES_DIRECTORY,
            MANIFEST_POINTER_FILE,
            CONFIRMED_POINTER_FILE,
        ]
        .contains(&name)
}

/// The tree takes a file in `tables/` that is no table for corruption, which would be a lock loss,
/// and panics on a directory. In `path`, it deletes every other file whose name starts with `v`.
/// Such entries belong to other programs, so they are moved, not deleted.
fn move_foreign_entries(path: &Path) -> io::Result<()> {
    move_entries(&path.join(TABLES_DIRECTORY), path, |source, name| {
        name.parse::<u64>().is_err() || source.is_dir()
    })?;
    move_entries(path, path, |source, name| {
        name.starts_with('v') && !is_tree_entry(name) && (source.is_symlink() || !source.is_dir())
    })
}

fn move_entries(
    directory: &Path,
    index_path: &Path,
    is_foreign: fn(&Path, &str) -> bool,
) -> io::Result<()> {
    let entries = allow_missing(fs::read_dir(directory).and_then(Iterator::collect));
    let entries: Option<Vec<fs::DirEntry>> =
        entries.map_err(|error| convert_error(index_path)(error.into()))?;
    for entry in entries.unwrap_or_default() {
        let (source, name) = (entry.path(), entry.file_name());
        let name = name.to_string_lossy();
        if is_foreign(&source, &name) {
            // The inode keeps an entry apart from an earlier one of the same name.
            let target = index_path.join(format!("foreign-{}-{name:.50}", entry.ino()));
            fs::rename(&source, target).map_err(describe_error("move", &source))?;
        }
    }
    Ok(())
}

/// Everything but a refusal by the operating system means that the tree's files are damaged.
fn convert_error(path: &Path) -> impl Fn(lsm_tree::Error) -> io::Error {
    move |error| match error {
        // The creation of a temporary file failed, and the kind does not say for lack of what.
        lsm_tree::Error::Io(error)
            if error.raw_os_error().is_none() && error.kind() == Errno::MFILE.kind() =>
        {
            describe_error("access", path)(io::Error::new(io::ErrorKind::ResourceBusy, error))
        }
        lsm_tree::Error::Io(error) if !is_caused_by_damage(&error) => {
            describe_error("access", path)(error)
        }
        error => report_corrupt_index(format_args!("{}: {error}", path.display())),
    }
}

/// The `tempfile` crate, through which the tree replaces its manifest, keeps an error's kind but not its errno.
fn is_caused_by_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, Other, UnexpectedEof};
    matches!(
        error.kind(),
        InvalidData | InvalidInput | NotFound | Other | UnexpectedEof
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use io::ErrorKind::{QuotaExceeded, ResourceBusy, StorageFull};

    #[test]
    fn a_lack_of_resources_is_no_corruption_although_its_errno_is_hidden() {
        for (errno, expected) in [
            (Errno::NOSPC, StorageFull),
            (Errno::DQUOT, QuotaExceeded),
            (Errno::MFILE, ResourceBusy),
        ] {
            let error = io::Error::new(errno.kind(), "wrapped by the tempfile crate");
            assert_eq!(
                convert_error(Path::new("index"))(error.into()).kind(),
                expected
            );
        }
    }
}
