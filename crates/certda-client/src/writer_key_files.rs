//! The files of an app directory that hold the key with which a writer signs.

use crate::files::{format_versioned_file, read_versioned_file};
use crate::{APP_KEY_FILE, FileError, KeyRole, read_key_file, read_text_file};
use certda_core::{AppId, Delegation, Ed25519SecretKey, WriterKey};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The name of a writer key's file in an app directory, which then needs no [`APP_KEY_FILE`].
pub const WRITER_KEY_FILE: &str = "writer.key";
/// The name of the file with the delegation to that key.
pub const DELEGATION_FILE: &str = "delegation.toml";

/// The content of a delegation file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppDelegation {
    /// The app whose key has signed.
    pub app_id: AppId,
    /// [`Delegation::verify`] checks its signature.
    #[serde(flatten)]
    pub delegation: Delegation,
}

/// The text that [`read_delegation_file`] reads. `path` only names the file in an error.
pub fn format_delegation_file(path: &Path, content: &AppDelegation) -> Result<String, FileError> {
    format_versioned_file(path, content)
}

/// Parses a delegation file.
pub fn read_delegation_file(path: &Path) -> Result<AppDelegation, FileError> {
    read_versioned_file(path, "delegation")
}

/// Whether `path` names a writer key, as no grant file does.
pub fn is_delegation_file(path: &Path) -> bool {
    // A pipe can be read only once.
    path.is_file()
        && read_text_file(path).is_ok_and(|text| {
            toml::from_str::<toml::Table>(&text).is_ok_and(|file| file.contains_key("writer_key"))
        })
}

/// Returns the writer key with its delegation if `app_directory` has one, and otherwise the app's key.
pub fn read_writer_key(app_directory: &Path) -> Result<WriterKey, FileError> {
    let [app_key_path, writer_key_path, delegation_path] =
        [APP_KEY_FILE, WRITER_KEY_FILE, DELEGATION_FILE].map(|name| app_directory.join(name));
    let exists = |path: &Path| (path.try_exists()).map_err(|error| FileError::new(path, error));
    let read_key = |path, role| read_key_file(path, role).map(Ed25519SecretKey::from_seed);
    let (has_writer_key, has_delegation) = (exists(&writer_key_path)?, exists(&delegation_path)?);
    let secret_key = match (has_writer_key, has_delegation) {
        (false, false) => return read_key(&app_key_path, KeyRole::App).map(WriterKey::from),
        (true, false) => {
            let cause = format!(
                "the file does not exist, and {WRITER_KEY_FILE} needs it; `certda app delegate` creates it"
            );
            return Err(FileError::new(&delegation_path, cause));
        }
        // An app can delegate to its own key.
        (false, true) if exists(&app_key_path)? => read_key(&app_key_path, KeyRole::App)?,
        (_, true) => read_key(&writer_key_path, KeyRole::Writer)?,
    };
    let AppDelegation { app_id, delegation } = read_delegation_file(&delegation_path)?;
    WriterKey::new(app_id, secret_key, delegation)
        .map_err(|error| FileError::new(&delegation_path, error))
}
