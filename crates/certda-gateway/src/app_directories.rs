//! Finds the app directories, and reads what identifies each one and authorizes its writes.

use crate::directory_cache::{DirectoryCache, ListedDirectory};
use crate::isolated_reads::{IsolatedReads, PathResult, create_stall_error};
use crate::token_file::{Token, read_app_token};
use crate::{APP_TOKEN_FILE, StartError};
use certda_client::{
    APP_GRANT_FILE, APP_KEY_FILE, DELEGATION_FILE, FileError, WRITER_KEY_FILE, read_grant_file,
    read_writer_key,
};
use certda_core::{AppGrant, AppId, AppSigner, KeyRank, WriterKey};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Where a gateway finds its apps. Without any, it is read-only.
#[derive(Clone, Default)]
pub struct AppSources {
    pub directories: Vec<PathBuf>,
    /// Each subdirectory with a key file is an app directory.
    pub parent_directory: Option<PathBuf>,
}

/// Changes when another directory or another key takes the path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DirectoryIdentity {
    pub app_id: AppId,
    pub key_rank: KeyRank,
    device: u64,
    inode: u64,
}

impl DirectoryIdentity {
    pub fn is_key_change_of(&self, previous: &Self) -> bool {
        self.app_id == previous.app_id && self.key_rank != previous.key_rank
    }
}

#[derive(Clone)]
pub struct ListedKey {
    pub identity: DirectoryIdentity,
    pub key: Arc<WriterKey>,
}

impl PartialEq for ListedKey {
    fn eq(&self, other: &Self) -> bool {
        self.identity == other.identity
    }
}

#[derive(Clone, PartialEq)]
pub struct AppDirectory {
    pub has_key_file: bool,
    pub key: Result<ListedKey, FileError>,
    pub grant: Result<Arc<AppGrant>, FileError>,
    pub token: Token,
}

pub type Listing = BTreeMap<PathBuf, AppDirectory>;

#[derive(Default)]
pub struct DirectoryLister {
    cache: Arc<DirectoryCache>,
    named_reads: IsolatedReads<Option<ListedDirectory>>,
    parent_reads: IsolatedReads<Result<Vec<PathBuf>, String>>,
    child_reads: IsolatedReads<Option<ListedDirectory>>,
}

impl DirectoryLister {
    /// By canonical path, so a directory that is named twice counts once.
    /// If `parent_directory` cannot be listed, returns that error and reads `held_paths` instead.
    pub async fn list_directories(
        &mut self,
        sources: &AppSources,
        held_paths: impl FnOnce() -> Vec<PathBuf>,
    ) -> (Listing, Option<StartError>) {
        let (children, error) = match self.list_parent(sources).await {
            Ok(children) => (children, None),
            Err(error) => (held_paths(), Some(error)),
        };
        self.cache.begin_scan(&children);
        let cache = self.cache.clone();
        let read_child =
            move |path: &Path| cache.read_directory(path, |path| read_listed_path(path, true));
        let read_named = |path: &Path| read_listed_path(path, false);
        let (named, children) = tokio::join!(
            (self.named_reads).read_paths(sources.directories.clone(), read_named),
            self.child_reads.read_paths(children, read_child)
        );
        let listing =
            (named.into_iter().chain(children)).filter_map(|(path, result)| match result {
                PathResult::Current(listed) => listed,
                PathResult::Stalled(last) => Some(describe_stalled_directory(
                    last.flatten()
                        .map_or(path, |(canonical_path, _)| canonical_path),
                )),
            });
        (listing.collect(), error)
    }

    async fn list_parent(&mut self, sources: &AppSources) -> Result<Vec<PathBuf>, StartError> {
        let parent = Vec::from_iter(sources.parent_directory.clone());
        let read_path = |path: &Path| list_children(path).map_err(|error| error.to_string());
        let (directory, cause) = match self.parent_reads.read_paths(parent, read_path).await.pop() {
            None => return Ok(Vec::new()),
            Some((_, PathResult::Current(Ok(children)))) => return Ok(children),
            Some((path, PathResult::Current(Err(cause)))) => (path, io::Error::other(cause)),
            Some((path, PathResult::Stalled(_))) => (path, ErrorKind::TimedOut.into()),
        };
        Err(StartError::ListApps { directory, cause })
    }
}

/// The app stays held, and its token may have been replaced.
fn describe_stalled_directory(path: PathBuf) -> ListedDirectory {
    let error = create_stall_error(&path);
    let directory = AppDirectory {
        has_key_file: true,
        key: Err(error.clone()),
        grant: Err(error.clone()),
        token: Token::Unreadable(error),
    };
    (path, directory)
}

pub fn read_listed_path(path: &Path, needs_key_file: bool) -> Option<ListedDirectory> {
    (!needs_key_file || has_key_file(path)).then(|| {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let directory = read_directory(&path);
        (path, directory)
    })
}

/// The token is read after the key, so a token that was replaced first never authorizes the new key.
fn read_directory(path: &Path) -> AppDirectory {
    let grant_path = path.join(APP_GRANT_FILE);
    let read_grant = |()| read_grant_file(&grant_path).map(Arc::new);
    AppDirectory {
        has_key_file: has_key_file(path),
        key: read_key(path),
        grant: refuse_special_file(&grant_path).and_then(read_grant),
        token: read_app_token(&path.join(APP_TOKEN_FILE)),
    }
}

fn list_children(parent: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = parent.read_dir()?.map(|entry| Ok(entry?.path()));
    let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
    // The root of a volume has this directory, which only the superuser can search.
    paths.retain(|path| !path.ends_with("lost+found"));
    Ok(paths)
}

/// True after an I/O error too, which must not read as the removal of an app.
fn has_key_file(directory: &Path) -> bool {
    [APP_KEY_FILE, WRITER_KEY_FILE].iter().any(|name| {
        let result = directory.join(name).try_exists();
        result.unwrap_or_else(|error| error.kind() != ErrorKind::NotADirectory)
    })
}

/// Opening a named pipe would block a thread. The caller's read reports a missing file.
pub fn refuse_special_file(path: &Path) -> Result<(), FileError> {
    match path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        true => Err(FileError::new(path, "expected a regular file")),
        false => Ok(()),
    }
}

fn read_key(directory: &Path) -> Result<ListedKey, FileError> {
    for name in [APP_KEY_FILE, WRITER_KEY_FILE, DELEGATION_FILE] {
        refuse_special_file(&directory.join(name))?;
    }
    let key = read_writer_key(directory)?;
    let metadata = (directory.metadata()).map_err(|error| FileError::new(directory, error))?;
    let identity = DirectoryIdentity {
        app_id: key.get_app_id(),
        key_rank: key.get_key_rank(),
        device: metadata.dev(),
        inode: metadata.ino(),
    };
    let key = Arc::new(key);
    Ok(ListedKey { identity, key })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_token_of_a_directory_that_was_moved_matches_nothing() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("moved-app");
        assert!(matches!(read_directory(&path).token, Token::Missing));
    }
}
