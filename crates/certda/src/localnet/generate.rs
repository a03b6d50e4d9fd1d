//! Writes a whole network's keys, grants and configuration. Only for tests and benchmarks: one
//! party holds every key.

use super::NetworkLayout;
use super::layout::{DATA_DIRECTORY, INCOMPLETE_MARKER_FILE, NETWORK_FILE, VALIDATOR_KEY_FILE};
use crate::resources::{get_core_count, map_in_parallel};
use anyhow::{Context, Result, ensure};
use certda_client::{
    APP_GRANT_FILE, APP_KEY_FILE, KeyRole, create_directory, create_key_file, read_key_file,
    write_file_atomically, write_grant_file,
};
use certda_core::{
    AppGrant, Ed25519SecretKey, Network, NetworkId, Parameters, Quota, Thresholds, ValidatorIndex,
    ValidatorKeys,
};
use certda_validator::{ValidatorConfig, initialize_validator};
use std::net::SocketAddr;
use std::path::Path;

/// Every file is synced, and the file system merges concurrent syncs.
const WRITER_THREAD_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub struct NetworkSpec {
    /// `host:port` of each validator.
    pub addresses: Vec<String>,
    pub app_count: usize,
    pub parameters: Parameters,
    pub quota: Quota,
}

/// Writes a network for other hosts. Each validator still needs `certda validator --init` on its
/// own host, because a copied data directory counts as a restored backup.
pub fn generate_network(directory: &Path, spec: &NetworkSpec) -> Result<Network> {
    write_new_network(directory, spec, |layout, index| {
        write_config(layout, index, toml::Table::new())
    })
}

/// Writes a network of loopback addresses, with initialized data directories.
pub(super) fn generate_local_network(
    directory: &Path,
    spec: &NetworkSpec,
    metrics_addresses: &[SocketAddr],
) -> Result<Network> {
    let worker_threads = i64::try_from((get_core_count() / spec.addresses.len()).max(1))?;
    write_new_network(directory, spec, |layout, index| {
        let listen = spec.addresses[index.to_usize()].as_str();
        let metrics_listen = metrics_addresses[index.to_usize()].to_string();
        let settings = toml::toml! {
            listen = listen
            metrics_listen = metrics_listen
            worker_threads = worker_threads
        };
        write_config(layout, index, settings)?;
        let config = ValidatorConfig::read(&layout.validator(index).config_file())?;
        Ok(initialize_validator(&config)?)
    })
}

/// Creates those of the first `app_count` app directories that have no grant yet.
pub fn generate_apps(
    layout: &NetworkLayout,
    network_id: NetworkId,
    app_count: usize,
    quota: Quota,
) -> Result<()> {
    let missing_indexes: Vec<usize> = (0..app_count)
        .filter(|index| !layout.app_directory(*index).join(APP_GRANT_FILE).exists())
        .collect();
    if missing_indexes.is_empty() {
        return Ok(());
    }
    let admin_seed = read_key_file(&layout.admin_key_file(), KeyRole::Admin)?;
    let admin_key = Ed25519SecretKey::from_seed(admin_seed);
    map_in_parallel(&missing_indexes, WRITER_THREAD_COUNT, |index| {
        let directory = layout.app_directory(*index);
        create_directory(&directory)?;
        let key_path = directory.join(APP_KEY_FILE);
        let seed = if key_path.exists() {
            read_key_file(&key_path, KeyRole::App)?
        } else {
            create_key_file(&key_path, KeyRole::App)?
        };
        let app_id = Ed25519SecretKey::from_seed(seed).app_id();
        let label = format!("app-{index}");
        let grant = AppGrant::sign(&admin_key, network_id, app_id, label, 0, quota);
        Ok(write_grant_file(&directory.join(APP_GRANT_FILE), &grant)?)
    })
    .map(drop)
}

/// Refuses a partly written network, whose uninitialized validators would never vote.
pub(super) fn check_not_incomplete(directory: &Path) -> Result<()> {
    ensure!(
        !directory.join(INCOMPLETE_MARKER_FILE).exists(),
        "the creation of the network in {} is still running or was interrupted; to start again, \
         delete its {INCOMPLETE_MARKER_FILE}, {NETWORK_FILE}, admin.key and validators/",
        directory.display()
    );
    Ok(())
}

/// Refuses to touch an existing network, and removes what it wrote if it fails.
fn write_new_network(
    directory: &Path,
    spec: &NetworkSpec,
    configure_validator: impl Fn(&NetworkLayout, ValidatorIndex) -> Result<()> + Sync,
) -> Result<Network> {
    let indexes: Vec<_> = Thresholds::new(spec.addresses.len())?
        .validator_indexes()
        .collect();
    check_not_incomplete(directory)?;
    let layout = NetworkLayout::new(directory);
    let paths = [
        layout.network_file(),
        layout.admin_key_file(),
        layout.validators_directory(),
        layout.apps_directory(),
    ];
    for path in &paths {
        ensure!(
            !path.exists(),
            "cannot create a network: {} already exists",
            path.display()
        );
    }
    create_directory(directory)?;
    let incomplete_marker = tempfile::Builder::new()
        .prefix(INCOMPLETE_MARKER_FILE)
        .rand_bytes(0)
        .tempfile_in(directory)
        .context("cannot create a network")?;
    // Never overwrites, so only one of two concurrent calls continues.
    let admin_seed = create_key_file(&layout.admin_key_file(), KeyRole::Admin)?;
    let admin_key = Ed25519SecretKey::from_seed(admin_seed).public_key();

    let write_files = || {
        let validators = map_in_parallel(&indexes, WRITER_THREAD_COUNT, |index| {
            let validator = layout.validator(*index);
            create_directory(validator.directory())?;
            let seed = create_key_file(&validator.key_file(), KeyRole::Validator)?;
            let address = spec.addresses[index.to_usize()].clone();
            Ok(ValidatorKeys::from_seed(seed).to_info(address))
        })?;
        let network = Network::new(admin_key, spec.parameters, validators)?;
        write_file_atomically(&layout.network_file(), network.to_toml().as_bytes())?;
        map_in_parallel(&indexes, WRITER_THREAD_COUNT, |index| {
            configure_validator(&layout, *index)
        })?;
        // A repeated `localnet up` adds the apps that are missing.
        incomplete_marker.close()?;
        generate_apps(&layout, network.id(), spec.app_count, spec.quota)?;
        Ok(network)
    };
    write_files().inspect_err(|_| {
        for path in &paths {
            // The error of the failed write is the one to report.
            let _ = std::fs::remove_file(path).or_else(|_| std::fs::remove_dir_all(path));
        }
    })
}

/// All paths are relative, so that the directory can move.
fn write_config(
    layout: &NetworkLayout,
    index: ValidatorIndex,
    settings: toml::Table,
) -> Result<()> {
    let network = format!("../../{NETWORK_FILE}");
    let mut config = toml::toml! {
        network = network
        key = VALIDATOR_KEY_FILE
        data_directory = DATA_DIRECTORY
    };
    config.extend(settings);
    let path = layout.validator(index).config_file();
    Ok(write_file_atomically(&path, config.to_string().as_bytes())?)
}

#[test]
fn partly_written_network_is_neither_opened_nor_created_again() {
    use super::{LaunchCommand, Localnet};

    let directory = tempfile::tempdir().unwrap();
    let spec = NetworkSpec {
        addresses: (1..=4).map(|port| format!("127.0.0.1:{port}")).collect(),
        app_count: 1,
        parameters: Parameters::default(),
        quota: Quota::default(),
    };
    let open_localnet = || Localnet::open(directory.path(), LaunchCommand::for_certda("certda"));
    // The callback sees the files that a signal would leave at that point.
    write_new_network(directory.path(), &spec, |_, _| {
        let create_error = generate_network(directory.path(), &spec).err();
        for error in [open_localnet().err(), create_error] {
            assert!(error.unwrap().to_string().contains("was interrupted"));
        }
        Ok(())
    })
    .unwrap();
    open_localnet().unwrap();
}
