//! The network file, secret key files and app directories.

use crate::access_rights::copy_access_rights;
use certda_core::{AppGrant, MAX_NETWORK_FILE_BYTES, Network, parse_hex_array, parse_toml};
use certda_net::get_system_environment;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tempfile::NamedTempFile;

/// The name of the key file in an app directory, which also holds the grant.
pub const APP_KEY_FILE: &str = "app.key";
/// The name of the grant file in an app directory.
pub const APP_GRANT_FILE: &str = "grant.toml";

/// The format version of key files and grant files.
const FILE_VERSION: u32 = 1;
/// A network file of the largest committee has about 0.5 MiB.
const MAX_TEXT_FILE_BYTES: u64 = 4 << 20;
const SECRET_FILE_MODE: u32 = 0o600;
/// Before the umask.
const PUBLIC_FILE_MODE: u32 = 0o666;

/// A file that could not be read, parsed or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    /// The file or directory.
    pub path: PathBuf,
    /// The reason, which quotes no secret.
    pub cause: String,
}

impl FileError {
    /// Stores `cause` as text.
    pub fn new(path: &Path, cause: impl std::fmt::Display) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}

/// What a secret key file is for. A file of another role is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyRole {
    /// Signs grants.
    Admin,
    /// Signs an app's blobs and headers.
    App,
    /// Signs votes, and identifies a validator on its connections.
    Validator,
    /// Signs an app's blobs and headers in place of its own key, under a delegation.
    Writer,
}

impl std::fmt::Display for KeyRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Has no `Debug`, so that it cannot be logged.
#[derive(Serialize, Deserialize)]
struct KeyFile {
    role: KeyRole,
    secret_seed: String,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    content: T,
}

/// Reads and validates a network file.
pub fn read_network_file(path: &Path) -> Result<Arc<Network>, FileError> {
    Network::from_toml(&read_bounded_text(path, MAX_NETWORK_FILE_BYTES as u64)?)
        .map(Arc::new)
        .map_err(|error| FileError::new(path, error))
}

/// A file in an app directory with the token for the app's writes through a gateway, or with [`NO_TOKEN`].
pub const APP_TOKEN_FILE: &str = "gateway.token";
/// The text of the [`APP_TOKEN_FILE`] of an app without a token.
pub const NO_TOKEN: &str = "none";

/// Generates a seed and writes it durably with mode 0600. Never overwrites a file. An app's or
/// a writer's key gets an [`APP_TOKEN_FILE`] beside it, unless there is one.
pub fn create_key_file(path: &Path, role: KeyRole) -> Result<[u8; 32], FileError> {
    let seed = get_system_environment().generate_seed();
    let secret_seed = hex::encode(seed);
    let text = format_versioned_file(path, KeyFile { role, secret_seed })?;
    write_temporary_file(path, text.as_bytes(), SECRET_FILE_MODE)
        .and_then(|file| Ok(file.persist_noclobber(path)?))
        .and_then(|_| match role {
            KeyRole::App | KeyRole::Writer => {
                create_token_file(&path.with_file_name(APP_TOKEN_FILE))
            }
            _ => Ok(()),
        })
        .and_then(|()| sync_parent_directory(path))
        .map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => {
                FileError::new(path, "the file exists, and a key file is never overwritten")
            }
            _ => FileError::new(path, error),
        })?;
    Ok(seed)
}

/// Its mode is that of a secret, since a shell redirection that adds a token keeps the mode.
fn create_token_file(path: &Path) -> io::Result<()> {
    let file = write_temporary_file(path, format!("{NO_TOKEN}\n").as_bytes(), SECRET_FILE_MODE)?;
    match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}

/// Returns the secret seed, if the file has `role`.
pub fn read_key_file(path: &Path, role: KeyRole) -> Result<[u8; 32], FileError> {
    let file: KeyFile = read_versioned_file(path, "key")?;
    if file.role != role {
        let cause = format!("expected a key with role {role}, found role {}", file.role);
        return Err(FileError::new(path, cause));
    }
    parse_hex_array(&file.secret_seed)
        .map_err(|error| FileError::new(path, format!("secret_seed: {error}")))
}

/// Whether `path` is a secret key file of any role and format version.
pub fn is_key_file(path: &Path) -> bool {
    // Opening a pipe would block.
    path.is_file()
        && read_text_file(path).is_ok_and(|text| {
            toml::from_str::<toml::Table>(&text).is_ok_and(|file| file.contains_key("secret_seed"))
        })
}

/// Replaces `path` atomically with `grant`.
pub fn write_grant_file(path: &Path, grant: &AppGrant) -> Result<(), FileError> {
    write_file_atomically(path, format_grant_file(path, grant)?.as_bytes())
}

/// The text that [`read_grant_file`] reads. `path` only names the file in an error.
pub fn format_grant_file(path: &Path, grant: &AppGrant) -> Result<String, FileError> {
    format_versioned_file(path, grant)
}

/// Parses a grant file. [`AppGrant::verify`] checks its signature.
pub fn read_grant_file(path: &Path) -> Result<AppGrant, FileError> {
    read_versioned_file(path, "grant")
}

/// Replaces `path` durably, so that a failure leaves the old file or none. The new file gets the old
/// one's owner, group, mode and ACL. A device or a pipe, such as `/dev/null`, is written to and not replaced.
pub fn write_file_atomically(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let replace_file = |file: NamedTempFile| {
        file.persist(path)?;
        sync_parent_directory(path)
    };
    let result = match path.metadata() {
        Ok(metadata) if !metadata.is_file() => std::fs::write(path, bytes),
        Ok(metadata) => write_temporary_file(path, bytes, SECRET_FILE_MODE).and_then(|file| {
            copy_access_rights(path, &metadata, file.as_file())?;
            file.as_file().sync_all()?;
            replace_file(file)
        }),
        Err(_) => write_temporary_file(path, bytes, PUBLIC_FILE_MODE).and_then(replace_file),
    };
    result.map_err(|error| FileError::new(path, error))
}

/// Creates `path` and its missing ancestors durably. Syncing a file and its directory does not
/// make that directory's own entry durable.
pub fn create_directory(path: &Path) -> Result<(), FileError> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let new_directories: Vec<&Path> = path.ancestors().take_while(is_missing).collect();
    std::fs::create_dir_all(path)
        .and_then(|()| {
            new_directories
                .into_iter()
                .try_for_each(sync_parent_directory)
        })
        .map_err(|error| FileError::new(path, format!("cannot create the directory: {error}")))
}

/// Reads a UTF-8 file of at most 4 MiB, without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String, FileError> {
    read_bounded_text(path, MAX_TEXT_FILE_BYTES)
}

fn read_bounded_text(path: &Path, max_bytes: u64) -> Result<String, FileError> {
    let mut text = String::new();
    let mut reader = File::open(path)
        .map_err(|error| FileError::new(path, error))?
        .take(max_bytes + 1);
    let result = reader.read_to_string(&mut text);
    if reader.limit() == 0 {
        let cause = format!("the file exceeds the limit of {max_bytes} bytes");
        return Err(FileError::new(path, cause));
    }
    result.map_err(|error| FileError::new(path, error))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Makes the directory entry of `path` durable.
fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path))?.sync_all()
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Writes and syncs a file beside `path`, which is deleted unless it is persisted.
fn write_temporary_file(path: &Path, bytes: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(get_parent_directory(path))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

pub(crate) fn format_versioned_file(
    path: &Path,
    content: impl Serialize,
) -> Result<String, FileError> {
    let version = FILE_VERSION;
    toml::to_string(&Versioned { version, content }).map_err(|error| FileError::new(path, error))
}

pub(crate) fn read_versioned_file<T: DeserializeOwned>(
    path: &Path,
    kind: &str,
) -> Result<T, FileError> {
    let text = read_text_file(path)?;
    let describe_error = |cause| FileError::new(path, format!("not a {kind} file: {cause}"));
    let Versioned::<toml::Table> { version, content } =
        parse_toml(&text).map_err(describe_error)?;
    if version != FILE_VERSION {
        let cause = format!("expected {kind} file version {FILE_VERSION}, found {version}");
        return Err(FileError::new(path, cause));
    }
    (content.try_into()).map_err(|error| describe_error(error.message().to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::{Ed25519SecretKey, NetworkId, Quota};

    const SEED_HEX: &str = "ABABABABABABABABABABABABABABABABABABABABABABABABABABABABABABABAB";

    fn read_key_text(text: &str) -> Result<[u8; 32], FileError> {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_key_file(file.path(), KeyRole::App)
    }

    #[test]
    fn key_file_is_private_bound_to_its_role_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(APP_KEY_FILE);
        let seed = create_key_file(&path, KeyRole::App).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(create_key_file(&path, KeyRole::App).is_err());
        assert_eq!(read_key_file(&path, KeyRole::App).unwrap(), seed);
        assert_eq!(
            read_key_file(&path, KeyRole::Admin).unwrap_err().cause,
            "expected a key with role admin, found role app"
        );
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }

    #[test]
    fn an_app_key_gets_a_private_token_file_and_replaces_none() {
        let directory = tempfile::tempdir().unwrap();
        let [path, token_path] =
            [APP_KEY_FILE, APP_TOKEN_FILE].map(|name| directory.path().join(name));
        create_key_file(&path, KeyRole::App).unwrap();
        assert_eq!(
            token_path.metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
        std::fs::remove_file(&token_path).unwrap();
        assert!(create_key_file(&path, KeyRole::App).is_err());
        assert!(!token_path.exists());

        std::fs::remove_file(&path).unwrap();
        std::fs::write(&token_path, "token").unwrap();
        create_key_file(&path, KeyRole::App).unwrap();
        assert_eq!(read_text_file(&token_path).unwrap(), "token");
    }

    #[test]
    fn key_file_accepts_byte_order_mark_crlf_and_hex_prefix() {
        let text =
            format!("\u{feff}version = 1\r\n\r\nrole = 'app'\r\nsecret_seed = '0x{SEED_HEX}'\r\n");
        assert_eq!(read_key_text(&text).unwrap(), [0xab; 32]);
    }

    #[test]
    fn key_file_errors_omit_the_secret() {
        for text in [
            format!("version = 1\nrole = 'app'\nsecret_seed = '{SEED_HEX}"),
            format!("version = 1\nrole = 'app'\nsecret_seed = '{SEED_HEX}00'"),
            format!("version = 2\nrole = 'app'\nsecret_seed = '{SEED_HEX}'"),
            SEED_HEX.to_owned(),
        ] {
            let error = read_key_text(&text).unwrap_err();
            assert!(!format!("{error} {error:?}").contains("ABAB"), "{error}");
        }
    }

    #[test]
    fn grant_file_round_trips() {
        let key = Ed25519SecretKey::from_seed([1; 32]);
        let label = "a \"quoted\"\nlabel".to_owned();
        let quota = Quota::default();
        let grant = AppGrant::sign(&key, NetworkId::ZERO, key.app_id(), label, 7, quota);
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(APP_GRANT_FILE);
        write_grant_file(&path, &grant).unwrap();
        assert_eq!(read_grant_file(&path).unwrap(), grant);
        assert!(read_key_file(&path, KeyRole::App).is_err());
    }

    #[test]
    fn oversized_text_file_is_refused() {
        let file = NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_TEXT_FILE_BYTES + 1).unwrap();
        let error = read_text_file(file.path()).unwrap_err();
        assert!(error.cause.contains("exceeds the limit"), "{error}");
    }
}
