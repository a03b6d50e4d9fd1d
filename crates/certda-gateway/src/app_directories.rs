//! Finds the app directories, and reads what identifies each one and authorizes its writes.

use crate::access::AppToken;
use crate::{APP_TOKEN_FILE, BearerToken, StartError};
use certda_client::{APP_KEY_FILE, FileError, KeyRole, read_key_file};
use certda_core::{AppId, Ed25519SecretKey};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const MAX_TOKEN_FILE_BYTES: u64 = 64 << 10;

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
    device: u64,
    inode: u64,
}

pub struct AppDirectory {
    pub has_key_file: bool,
    pub identity: Result<DirectoryIdentity, FileError>,
    pub token: AppToken,
}

impl AppSources {
    /// By canonical path, so a directory that is named twice counts once. Blocks on the file system.
    pub(crate) fn list_directories(&self) -> Result<BTreeMap<PathBuf, AppDirectory>, StartError> {
        let mut paths = self.directories.clone();
        if let Some(parent) = &self.parent_directory {
            let children = list_children(parent).map_err(|cause| StartError::ListApps {
                directory: parent.clone(),
                cause,
            });
            paths.extend(children?.into_iter().filter(|path| has_key_file(path)));
        }
        let paths = (paths.into_iter()).map(|path| path.canonicalize().unwrap_or(path));
        let read_directory = |path: PathBuf| {
            let directory = AppDirectory {
                has_key_file: has_key_file(&path),
                identity: read_identity(&path),
                token: read_token(&path.join(APP_TOKEN_FILE)),
            };
            (path, directory)
        };
        Ok(paths.map(read_directory).collect())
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
    let result = directory.join(APP_KEY_FILE).try_exists();
    result.unwrap_or_else(|error| error.kind() != ErrorKind::NotADirectory)
}

fn read_identity(directory: &Path) -> Result<DirectoryIdentity, FileError> {
    let seed = read_key_file(&directory.join(APP_KEY_FILE), KeyRole::App)?;
    let metadata = (directory.metadata()).map_err(|error| FileError::new(directory, error))?;
    Ok(DirectoryIdentity {
        app_id: Ed25519SecretKey::from_seed(seed).app_id(),
        device: metadata.dev(),
        inode: metadata.ino(),
    })
}

fn read_token(path: &Path) -> AppToken {
    let read_file = |file| io::read_to_string(io::Read::take(file, MAX_TOKEN_FILE_BYTES));
    let result = match File::open(path).and_then(read_file) {
        Ok(text) => BearerToken::parse(&text).map_err(|error| FileError::new(path, error)),
        Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => {
            return AppToken::Absent;
        }
        Err(error) => Err(FileError::new(path, error)),
    };
    result.map_or_else(AppToken::Unusable, AppToken::Valid)
}
