//! A validator's own settings. What all validators must agree on is in the network file.

use bytesize::ByteSize;
use certda_client::{FileError, read_text_file};
use certda_core::{AppId, parse_toml};
use certda_net::DEFAULT_MAX_CONNECTIONS;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

const MAX_SEGMENT_DIRECTORY_COUNT: usize = 64;
const MAX_MONITORED_APP_COUNT: usize = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    /// The file that this was read from.
    #[serde(skip)]
    pub path: PathBuf,
    pub network: PathBuf,
    pub key: PathBuf,
    pub data_directory: PathBuf,
    /// Further directories for closed segments, each marked by `--init-directory`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub segment_directories: Vec<PathBuf>,
    /// Former segment directories, whose segments move to the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retiring_directories: Vec<PathBuf>,
    /// Records the last recovery outside the data directory. By default, `key` with `.recovery` appended.
    pub recovery_file: Option<PathBuf>,
    /// By default, all interfaces at the port that the network file gives: only those of IPv4 if
    /// it gives an IPv4 address, or if the host has no IPv6.
    pub listen: Option<SocketAddr>,
    /// Serves `/metrics`, `/health` and `/ready` over plain HTTP.
    pub metrics_listen: Option<SocketAddr>,
    /// The apps that get a metric of their own. SIGHUP reloads it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub monitored_apps: BTreeSet<AppId>,
    /// Threads that serve connections and sign votes. By default, one for each core.
    pub worker_threads: Option<usize>,
    #[serde(default)]
    pub limits: Limits,
}

impl ValidatorConfig {
    /// The second seed of a key rotation: `key` with `.next` appended. It need not exist.
    pub fn get_next_key_path(&self) -> PathBuf {
        self.key.with_added_extension("next")
    }

    /// Reads a TOML file. Relative paths in it start at the file's directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let text = read_text_file(path)?;
        let mut config: Self = parse_toml(&text).map_err(|cause| FileError::new(path, cause))?;
        (config.limits.check_ranges()).map_err(|cause| FileError::new(path, cause))?;
        let app_count = config.monitored_apps.len();
        if app_count > MAX_MONITORED_APP_COUNT {
            let cause = format!(
                "monitored_apps has {app_count} apps, and the limit is {MAX_MONITORED_APP_COUNT}"
            );
            return Err(FileError::new(path, cause));
        }
        config.path = path.to_owned();
        let directory = path.parent().unwrap_or(Path::new(""));
        let listed_fields = (config.segment_directories.iter_mut())
            .map(|field| ("an entry of segment_directories", field))
            .chain(
                (config.retiring_directories.iter_mut())
                    .map(|field| ("an entry of retiring_directories", field)),
            );
        for (name, field) in [
            ("network", &mut config.network),
            ("key", &mut config.key),
            ("data_directory", &mut config.data_directory),
        ]
        .into_iter()
        .chain(listed_fields)
        .chain((config.recovery_file.as_mut()).map(|field| ("recovery_file", field)))
        {
            if field.as_os_str().is_empty() {
                return Err(FileError::new(
                    path,
                    format!("{name} is empty, expected a path"),
                ));
            }
            *field = directory.join(&*field);
        }
        (config.check_directories()).map_err(|cause| FileError::new(path, cause))?;
        Ok(config)
    }

    fn check_directories(&self) -> Result<(), String> {
        let count = self.segment_directories.len() + self.retiring_directories.len();
        if count > MAX_SEGMENT_DIRECTORY_COUNT {
            return Err(format!(
                "segment_directories and retiring_directories have {count} entries, and the limit is {MAX_SEGMENT_DIRECTORY_COUNT}"
            ));
        }
        let mut paths = BTreeSet::from([&self.data_directory]);
        let mut others = (self.segment_directories.iter()).chain(&self.retiring_directories);
        match others.find(|path| !paths.insert(path)) {
            Some(path) => Err(format!("directory {} is listed twice", path.display())),
            None => Ok(()),
        }
    }
}

/// Bounds on the validator's work. Writes are also bounded by their apps' grants.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// A setting of earlier releases, which has no effect.
    #[doc(hidden)]
    #[serde(skip_serializing)]
    pub commit_interval: IgnoredAny,
    /// Incoming connections, if the descriptor limit allows as many. Each may take 56 KiB.
    pub max_connections: NonZeroUsize,
    /// For all readers together.
    pub read_requests_per_second: NonZeroU64,
    /// For all readers together.
    pub read_bytes_per_second: ByteSize,
    /// For all readers together while apps write, or four times the fragment bytes written if that
    /// is more. The default is a fifth of a 1 Gbit/s uplink.
    #[serde(alias = "read_bytes_per_second_beside_writes")]
    pub read_bytes_per_second_while_writing: ByteSize,
    /// The fragments fetched and sent as a repairer. Each counts 2 KiB more than its data.
    pub repair_bytes_per_second: ByteSize,
    /// The same while apps write, or three times the fragment bytes written if that is more. The
    /// default is 40% of a 1 Gbit/s link, and rebuilds one of 100 validators at 20 times the nominal load.
    pub repair_bytes_per_second_while_writing: ByteSize,
    pub scrub_bytes_per_second: ByteSize,
    /// Decodes every missing blob here instead of asking repairers. It needs no help beyond
    /// fragment reads, but downloads `k` times as much, so it is off; turn it on to measure that
    /// difference, or if the peers' CPUs are scarcer than this link. See journal/repair.md.
    pub plain_repair: bool,
}

impl Limits {
    fn check_ranges(&self) -> Result<(), String> {
        // An operator may mean "unlimited" by 0, but it would stop that work.
        for (name, rate) in [
            ("read_bytes_per_second", self.read_bytes_per_second),
            ("repair_bytes_per_second", self.repair_bytes_per_second),
            (
                "repair_bytes_per_second_while_writing",
                self.repair_bytes_per_second_while_writing,
            ),
            ("scrub_bytes_per_second", self.scrub_bytes_per_second),
        ] {
            if rate.as_u64() == 0 {
                return Err(format!("limits.{name} is 0, expected a positive size"));
            }
        }
        Ok(())
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            commit_interval: IgnoredAny,
            max_connections: const { NonZeroUsize::new(DEFAULT_MAX_CONNECTIONS).unwrap() },
            read_requests_per_second: const { NonZeroU64::new(20_000).unwrap() },
            read_bytes_per_second: ByteSize::gib(2),
            read_bytes_per_second_while_writing: ByteSize::mib(24),
            repair_bytes_per_second: ByteSize::mib(256),
            repair_bytes_per_second_while_writing: ByteSize::mib(48),
            scrub_bytes_per_second: ByteSize::mib(32),
            plain_repair: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_error(text: &str) -> String {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        ValidatorConfig::read(file.path()).unwrap_err().cause
    }

    #[test]
    fn a_directory_that_is_listed_twice_is_refused() {
        let paths = "network = 'n'\nkey = 'k'\ndata_directory = '/data'\n";
        for (lists, path) in [
            ("segment_directories = ['/data/']", "/data/"),
            (
                "segment_directories = ['/a']\nretiring_directories = ['/a']",
                "/a",
            ),
        ] {
            let expected = format!("directory {path} is listed twice");
            assert_eq!(read_error(&format!("{paths}{lists}")), expected);
        }
    }

    #[test]
    fn empty_path_is_refused() {
        let cause = read_error("network = 'n'\nkey = 'k'\ndata_directory = ''");
        assert_eq!(cause, "data_directory is empty, expected a path");
    }

    #[test]
    fn the_commit_interval_of_earlier_releases_is_accepted() {
        parse_toml::<Limits>("commit_interval = '32ms'").unwrap();
    }

    #[test]
    fn the_former_name_of_the_read_rate_while_writing_is_accepted() {
        let limits: Limits = parse_toml("read_bytes_per_second_beside_writes = 7").unwrap();
        assert_eq!(limits.read_bytes_per_second_while_writing, ByteSize(7));
    }

    #[test]
    fn zero_rates_are_refused() {
        for work in ["read", "repair", "scrub"] {
            let name = format!("limits.{work}_bytes_per_second");
            let text = format!("network = 'n'\nkey = 'k'\ndata_directory = 'd'\n{name} = 0");
            let expected = format!("{name} is 0, expected a positive size");
            assert_eq!(read_error(&text), expected);
        }
    }

    #[test]
    fn error_names_the_line_without_quoting_it() {
        let cause = read_error("\nsecret_seed = 'abab'");
        assert!(
            cause.starts_with("line 2: ") && !cause.contains("abab"),
            "{cause}"
        );
    }
}
