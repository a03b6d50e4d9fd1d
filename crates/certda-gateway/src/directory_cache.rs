//! Lets a scan of many app directories read only those whose files have changed.

use crate::APP_TOKEN_FILE;
use crate::app_directories::AppDirectory;
use crate::token_file::Token;
use certda_client::{APP_GRANT_FILE, APP_KEY_FILE, DELEGATION_FILE, WRITER_KEY_FILE};
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A scan also reads about this many unchanged directories, in turn, since a network file system may
/// report outdated metadata. With no more directories than this, nothing is cached.
const REREAD_COUNT: usize = 1024;

/// The device, inode, length and change time of a file.
type FileVersion = (u64, u64, u64, i64, i64);

fn read_version(path: &Path) -> Option<FileVersion> {
    let file = path.metadata().ok()?;
    Some((
        file.dev(),
        file.ino(),
        file.len(),
        file.ctime(),
        file.ctime_nsec(),
    ))
}

/// A canonical path, and what it holds.
pub type ListedDirectory = (PathBuf, AppDirectory);

struct Entry {
    /// Of the directory, and of the files that it had. A new file changes the directory's.
    versions: Vec<(PathBuf, FileVersion)>,
    /// `None` until two scans have seen `versions`, since a second write within the resolution of the
    /// change time would not show.
    listed: Option<ListedDirectory>,
    /// Selects the scans that read the directory although it is unchanged.
    turn: usize,
}

#[derive(Default)]
pub struct DirectoryCache(Mutex<CacheState>);

#[derive(Default)]
struct CacheState {
    entries: HashMap<PathBuf, Entry>,
    created_count: usize,
    scan_count: usize,
    /// The number of scans in which every directory is read once.
    period: usize,
}

impl DirectoryCache {
    pub fn begin_scan(&self, paths: &[PathBuf]) {
        let (mut state, paths) = (self.0.lock(), HashSet::<_>::from_iter(paths));
        (state.scan_count, state.period) =
            (state.scan_count + 1, paths.len().div_ceil(REREAD_COUNT));
        let is_enabled = state.period > 1;
        (state.entries).retain(|path, _| is_enabled && paths.contains(path));
    }

    /// The result of `read_path` for `path`. Blocks on the file system.
    pub fn read_directory(
        &self,
        path: &Path,
        read_path: impl Fn(&Path) -> Option<ListedDirectory>,
    ) -> Option<ListedDirectory> {
        let (earlier_entry, scan_count, period) = {
            let mut state = self.0.lock();
            (state.entries.remove(path), state.scan_count, state.period)
        };
        if period <= 1 {
            return read_path(path);
        }
        let is_unchanged = |entry: &Entry| {
            (entry.versions.iter()).all(|(path, version)| read_version(path) == Some(*version))
        };
        let (entry, listed) = match earlier_entry.filter(is_unchanged) {
            Some(mut entry) => {
                let is_due = entry.turn % period == scan_count % period;
                let cached = entry.listed.take().filter(|_| !is_due);
                let listed = cached.or_else(|| read_path(path));
                entry.listed = listed.clone().filter(|(_, found)| is_cacheable(found));
                (entry, listed)
            }
            None => (create_entry(path, self.assign_turn()), read_path(path)),
        };
        self.0.lock().entries.insert(path.to_owned(), entry);
        listed
    }

    fn assign_turn(&self) -> usize {
        let mut state = self.0.lock();
        state.created_count += 1;
        state.created_count
    }
}

fn create_entry(directory: &Path, turn: usize) -> Entry {
    let files = [
        APP_KEY_FILE,
        WRITER_KEY_FILE,
        DELEGATION_FILE,
        APP_TOKEN_FILE,
        APP_GRANT_FILE,
    ];
    let paths = std::iter::once(directory.to_owned()).chain(files.map(|name| directory.join(name)));
    let versions = paths.filter_map(|path| read_version(&path).map(|version| (path, version)));
    Entry {
        versions: versions.collect(),
        listed: None,
        turn,
    }
}

/// An I/O error may end without a change of the file.
fn is_cacheable(directory: &AppDirectory) -> bool {
    directory.key.is_ok()
        && directory.grant.is_ok()
        && !matches!(directory.token, Token::Unreadable(_))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::app_directories::read_listed_path;
    use certda_client::{KeyRole, NO_TOKEN, create_key_file, format_grant_file};
    use certda_core::{AppGrant, Ed25519SecretKey, NetworkId, Quota};
    use std::{cell::Cell, fs};

    #[test]
    fn a_scan_reads_the_changed_directories_and_a_bounded_number_of_others() {
        let parent = tempfile::tempdir().unwrap();
        let key = Ed25519SecretKey::from_seed([1; 32]);
        let grant = AppGrant::sign(
            &key,
            NetworkId::ZERO,
            key.app_id(),
            String::new(),
            0,
            Quota::default(),
        );
        let grant_text = format_grant_file(parent.path(), &grant).unwrap();
        let paths = Vec::from_iter((0..3 * REREAD_COUNT).map(|index| {
            let path = parent.path().join(index.to_string());
            fs::create_dir(&path).unwrap();
            if index == 0 {
                create_key_file(&path.join(APP_KEY_FILE), KeyRole::App).unwrap();
            } else {
                let key_path = parent.path().join("0").join(APP_KEY_FILE);
                fs::hard_link(key_path, path.join(APP_KEY_FILE)).unwrap();
            }
            fs::write(path.join(APP_TOKEN_FILE), NO_TOKEN).unwrap();
            fs::write(path.join(APP_GRANT_FILE), &grant_text).unwrap();
            path
        }));
        let cache = DirectoryCache::default();
        let scan = || {
            let read_count = Cell::new(0);
            let read_path = |path: &Path| {
                read_count.set(read_count.get() + 1);
                read_listed_path(path, true)
            };
            cache.begin_scan(&paths);
            let listing = Vec::from_iter(
                paths
                    .iter()
                    .filter_map(|path| cache.read_directory(path, read_path)),
            );
            let is_open = |(_, found): &&ListedDirectory| found.token == Token::Disabled;
            (
                read_count.get(),
                listing.len(),
                listing.iter().filter(is_open).count(),
            )
        };
        let count = paths.len();
        let expected = [count, count, REREAD_COUNT].map(|read_count| (read_count, count, count));
        assert_eq!([scan(), scan(), scan()], expected);
        // Each kind of change hits one directory of each turn.
        for [rewritten, removed, keyless] in
            paths[..9].as_chunks().0.iter().map(|part| part.each_ref())
        {
            fs::write(rewritten.join(APP_TOKEN_FILE), "a".repeat(32)).unwrap();
            fs::remove_file(removed.join(APP_TOKEN_FILE)).unwrap();
            fs::remove_dir_all(keyless).unwrap();
        }
        let (_, listed_count, open_count) = scan();
        assert_eq!((listed_count, open_count), (count - 3, count - 9));
    }
}
