//! Finds the app directories, and reads what identifies each one and authorizes its writes.

use crate::directory_cache::{DirectoryCache, ListedDirectory};
use crate::token_file::{Token, read_app_token};
use crate::{APP_TOKEN_FILE, StartError};
use certda_client::{APP_KEY_FILE, DELEGATION_FILE, FileError, WRITER_KEY_FILE, read_writer_key};
use certda_core::{AppId, AppSigner, KeyRank};
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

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

#[derive(Clone, PartialEq)]
pub struct AppDirectory {
    pub has_key_file: bool,
    pub identity: Result<DirectoryIdentity, FileError>,
    pub token: Token,
}

pub type Listing = BTreeMap<PathBuf, AppDirectory>;

impl AppSources {
    /// By canonical path, so a directory that is named twice counts once. Blocks on the file system.
    /// If `parent_directory` cannot be listed, returns that error and reads `held_paths` instead.
    pub(crate) fn list_directories(
        &self,
        held_paths: Vec<PathBuf>,
        cache: &mut DirectoryCache,
    ) -> (Listing, Option<StartError>) {
        let named_paths = self.directories.iter();
        let mut listing =
            Vec::from_iter(named_paths.filter_map(|path| read_listed_path(path, false)));
        let mut error = None;
        if let Some(directory) = self.parent_directory.clone() {
            let children = list_children(&directory).unwrap_or_else(|cause| {
                error = Some(StartError::ListApps { directory, cause });
                held_paths
            });
            listing.extend(cache.read_directories(children, |path| read_listed_path(path, true)));
        }
        (Listing::from_iter(listing), error)
    }
}

pub fn read_listed_path(path: &Path, needs_key_file: bool) -> Option<ListedDirectory> {
    (!needs_key_file || has_key_file(path)).then(|| {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        let directory = read_directory(&path);
        (path, directory)
    })
}

fn read_directory(path: &Path) -> AppDirectory {
    AppDirectory {
        has_key_file: has_key_file(path),
        identity: read_identity(path),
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

/// Opening a named pipe would block the scan of all apps. The caller's read reports a missing file.
pub fn refuse_special_file(path: &Path) -> Result<(), FileError> {
    match path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        true => Err(FileError::new(path, "expected a regular file")),
        false => Ok(()),
    }
}

fn read_identity(directory: &Path) -> Result<DirectoryIdentity, FileError> {
    for name in [APP_KEY_FILE, WRITER_KEY_FILE, DELEGATION_FILE] {
        refuse_special_file(&directory.join(name))?;
    }
    let key = read_writer_key(directory)?;
    let metadata = (directory.metadata()).map_err(|error| FileError::new(directory, error))?;
    Ok(DirectoryIdentity {
        app_id: key.get_app_id(),
        key_rank: key.get_key_rank(),
        device: metadata.dev(),
        inode: metadata.ino(),
    })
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
