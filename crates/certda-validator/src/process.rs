//! A validator as an operating-system process: files, sockets, threads and signals.

use crate::config::ValidatorConfig;
use crate::epochs::{
    NextKeySource, Seat, find_seat, list_held_keys, load_stored_amendments, wait_for_seat,
};
use crate::key_files::KeyFiles;
use crate::listener::{bind_server, get_listen_address, serve_own_address};
use crate::monitoring::{serve_monitoring, serve_waiting_status};
use crate::validator::{StartError, Validator, ValidatorSetup};
use certda_client::read_network_file;
use certda_core::{Committee, Epoch, Network, SharedNetwork, ValidatorIndex, ValidatorKeys};
use certda_net::{
    JobClass, Service, SharedEnvironment, create_following_pool, get_aborting_environment,
    limit_retained_memory, release_free_memory, wait_before_polling,
};
use certda_store::{
    Disk, RecoveryFile, SegmentDirectory, Store, open_directory, open_validator_directory,
};
use futures::FutureExt;
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

/// How long a key without a seat is looked up in the peers' amendments, if a validator has used the directory.
const SEAT_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const INDEX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MEMORY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Above what nominal load needs, because a release costs page faults afterwards.
const MAX_UNRELEASED_BYTES: u64 = 96 << 20;

/// Writes the format mark, which states that this validator has never voted. Only for the set-up of
/// a new network: on a replacement disk it would skip the recovery of lost locks.
pub fn initialize_validator(config: &ValidatorConfig) -> Result<(), StartError> {
    let (network, _, index) = read_identity(config)?;
    if network.epoch() != Epoch::FIRST {
        return Err(StartError::LateInitialization(network.epoch()));
    }
    Store::initialize(&*open_directory(&config.data_directory)?, &network, index)?;
    Ok(get_recovery_file(config).remove()?)
}

fn get_recovery_file(config: &ValidatorConfig) -> RecoveryFile {
    let get_default = || config.key.with_added_extension("recovery");
    RecoveryFile(config.recovery_file.clone().unwrap_or_else(get_default))
}

/// Marks the existing directory `path`, so that the validator can tell it from an empty mount point.
pub fn initialize_segment_directory(
    config: &ValidatorConfig,
    path: &Path,
) -> Result<(), StartError> {
    let (network, _, index) = read_identity(config)?;
    let disk = (SegmentDirectory::from_path(path, false).open_disk)().map_err(Into::into);
    disk.and_then(|disk| Store::initialize_segment_directory(&*disk, &network, index))
        .map_err(StartError::SegmentDirectory)
}

fn open_disk(config: &ValidatorConfig) -> Result<Arc<dyn Disk>, StartError> {
    let active = config.segment_directories.iter().map(|path| (path, false));
    let retiring = config.retiring_directories.iter().map(|path| (path, true));
    let directories = (active.chain(retiring))
        .map(|(path, is_retiring)| SegmentDirectory::from_path(path, is_retiring));
    Ok(open_validator_directory(
        &config.data_directory,
        directories.collect(),
        Some(get_recovery_file(config)),
    )?)
}

/// Serves until SIGTERM, SIGINT or [`StartError::CorruptIndex`]. `recover` states that the disk may be stale.
pub fn run_validator(config: &ValidatorConfig, recover: bool) -> Result<(), StartError> {
    run_wrapped_validator(config, recover, |validator| validator)
}

/// [`run_validator`], with every connection served by what `wrap` returns.
pub fn run_wrapped_validator(
    config: &ValidatorConfig,
    recover: bool,
    wrap: impl FnOnce(Arc<Validator>) -> Arc<dyn Service>,
) -> Result<(), StartError> {
    let network = SharedNetwork::new(read_network_file(&config.network)?);
    let key_files = Arc::new(KeyFiles::new(config));
    let keys = key_files.read_current_keys()?;
    limit_retained_memory();
    let disk = open_disk(config)?;
    if !recover {
        Store::check_data_directory(&*disk)?;
    }
    let runtime = build_runtime(config.worker_threads).map_err(StartError::Runtime)?;
    let _context = runtime.enter();
    let mut terminate = signal(SignalKind::terminate()).map_err(StartError::Runtime)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(StartError::Runtime)?;
    let hangup = signal(SignalKind::hangup()).map_err(StartError::Runtime)?;

    // With a handler, a write past `RLIMIT_FSIZE` fails instead of ending the process.
    let file_size_signal = SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw());
    let _file_size_handler = signal(file_size_signal).map_err(StartError::Runtime)?;

    let shutdown = async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("shutting down");
    };
    let shutdown = shutdown.shared();
    let Some(seat) = runtime.block_on(async {
        tokio::select! {
            seat = resolve_seat(config, &network, &*disk, &key_files) => seat.map(Some),
            () = shutdown.clone() => Ok(None),
        }
    })?
    else {
        return Ok(());
    };
    let index = seat.index;
    // The seat's address is the successor's, which may run on this host. Retirement needs only outgoing calls.
    let address = match seat.is_retired {
        true => (Ipv4Addr::LOCALHOST, 0).into(),
        false => get_listen_address(config, &network, index)?,
    };
    let server = bind_server(config, &network, address, &keys)?;
    let validator = Validator::start(ValidatorSetup {
        transport: create_following_pool(network.clone(), None),
        environment: get_aborting_environment(),
        limits: config.limits,
        next_keys: Some(key_files),
        network,
        keys,
        disk,
        recover,
    })?;
    *validator.metrics.monitored_apps.lock() = config.monitored_apps.clone();
    runtime.block_on(async {
        if let Some(address) = config.metrics_listen {
            let listener = tokio::net::TcpListener::bind(address)
                .await
                .map_err(|cause| StartError::Listen { address, cause })?;
            (validator.environment).spawn(serve_monitoring(listener, validator.clone()));
        }
        tokio::spawn(run_reloads(hangup, config.path.clone(), validator.clone()));
        tokio::spawn(run_memory_release(validator.environment.clone()));
        tracing::info!(%index, %address, network_id = %validator.network.id(), "listening");
        let (signalled, mut result) = (shutdown.clone(), Ok(()));
        let shutdown = async {
            tokio::select! {
                () = shutdown => {}
                () = wait_for_corrupt_index(&validator.store) => result = Err(StartError::CorruptIndex),
                () = validator.wait_for_retirement() => {
                    tracing::warn!("an amendment has given this validator's seat to another key; stopping");
                }
            }
        };
        let shutdown = shutdown.map(|()| validator.end_subscriptions());
        let service = wrap(validator.clone());
        serve_own_address(config, &validator, (server, address), service, shutdown).await;
        if let Err(refusal) = validator.flush().await {
            tracing::warn!(%refusal, "final checkpoint failed; the next start replays the log");
        }
        signalled.now_or_never().map_or(result, Ok)
    })
}

async fn wait_for_corrupt_index(store: &Store) {
    while !store.needs_rebuild() {
        tokio::time::sleep(INDEX_CHECK_INTERVAL).await;
    }
}

/// Runs [`Validator::force_recovery`] on a stopped validator, without listening.
pub fn force_recovery(
    config: &ValidatorConfig,
    skipped_peers: &BTreeSet<ValidatorIndex>,
) -> Result<Vec<ValidatorIndex>, StartError> {
    let (network, key_files) = (read_network_file(&config.network)?, KeyFiles::new(config));
    let runtime = build_runtime(config.worker_threads).map_err(StartError::Runtime)?;
    let _context = runtime.enter();
    let network = SharedNetwork::new(network);
    let validator = Validator::start(ValidatorSetup {
        transport: create_following_pool(network.clone(), None),
        environment: get_aborting_environment(),
        limits: config.limits,
        disk: open_disk(config)?,
        recover: false,
        keys: key_files.read_current_keys()?,
        next_keys: Some(Arc::new(key_files)),
        network,
    })?;
    Ok(runtime.block_on(validator.force_recovery(skipped_peers))?)
}

async fn run_reloads(mut hangup: Signal, path: PathBuf, validator: Arc<Validator>) {
    while hangup.recv().await.is_some() {
        let path = path.clone();
        let read = move || ValidatorConfig::read(&path);
        match validator.environment.run_job(JobClass::Read, read).await {
            Ok(config) => {
                *validator.metrics.monitored_apps.lock() = config.monitored_apps;
                tracing::info!(
                    "reloaded monitored_apps; the other settings apply at the next start"
                );
            }
            Err(error) => tracing::warn!(%error, "the previous settings stay in force"),
        }
    }
}

async fn run_memory_release(environment: SharedEnvironment) {
    loop {
        tokio::time::sleep(MEMORY_CHECK_INTERVAL).await;
        let (_, resident_bytes) = environment.get_process_usage();
        if resident_bytes > MAX_UNRELEASED_BYTES {
            environment
                .run_job(JobClass::Background, release_free_memory)
                .await;
        }
    }
}

fn read_identity(
    config: &ValidatorConfig,
) -> Result<(Arc<Network>, ValidatorKeys, ValidatorIndex), StartError> {
    let network = read_network_file(&config.network)?;
    let keys = KeyFiles::new(config).read_current_keys()?;
    let seat = find_seat(&network, &[keys]).ok_or(StartError::UnknownKey)?;
    Ok((network, seat.keys, seat.index))
}

/// If no validator has used `disk`, waits for the amendment that gives the key a seat.
async fn resolve_seat(
    config: &ValidatorConfig,
    network: &SharedNetwork,
    disk: &dyn Disk,
    key_files: &KeyFiles,
) -> Result<Seat, StartError> {
    let stored = load_stored_amendments(disk, network)?;
    let keys = key_files.read_current_keys()?;
    let held_keys = list_held_keys(network, keys.clone(), key_files.read_next_keys())?;
    if find_seat(network, &held_keys).is_none() {
        let (identity_key, epoch) = (keys.identity_key.public_key(), network.epoch());
        tracing::warn!(%identity_key, %epoch, "the key has no seat; waiting for an amendment that gives it one");
        let limit = match Store::has_format_mark(disk)? {
            true => SEAT_LOOKUP_TIMEOUT,
            false => Duration::MAX,
        };
        let transport = create_following_pool(network.clone(), None);
        tokio::select! {
            _ = timeout(limit, wait_for_seat(network, &*transport, &keys)) => {}
            () = serve_waiting_status(config.metrics_listen) => {}
        }
    }
    let seat = find_seat(network, &held_keys)
        .ok_or_else(|| key_files.create_unknown_key_error(&config.data_directory))?;
    let is_outdated = |committee: &Committee| {
        let identity_key = committee.validators()[seat.index.to_usize()].identity_key;
        (held_keys.iter()).all(|keys| keys.identity_key.public_key() != identity_key)
    };
    // Such a start would retire the directory, after which the right key needs a full recovery.
    if let Some(file) = stored.filter(|file| seat.is_retired && !file.is_retired)
        && (network.get_committee(file.get_epoch())).is_some_and(is_outdated)
    {
        return Err(key_files.create_outdated_key_error(file.get_epoch()).into());
    }
    Ok(seat)
}

fn build_runtime(worker_threads: Option<usize>) -> std::io::Result<Runtime> {
    let thread_count =
        worker_threads.map_or_else(|| std::thread::available_parallelism().map(usize::from), Ok)?;
    let thread_count = certda_net::fit_worker_count(thread_count);
    let mut builder = match thread_count {
        0 | 1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    builder
        .worker_threads(thread_count.max(1))
        .on_thread_park(wait_before_polling)
        // A finished commit wakes its task through the global queue, into which a backlog of
        // connections overflows too. By default a busy worker hardly serves it. See journal/separate-clients.md.
        .global_queue_interval(2)
        .enable_all()
        .build()
}
