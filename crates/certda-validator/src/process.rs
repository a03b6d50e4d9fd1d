//! A validator as an operating-system process: files, sockets, threads and signals.

use crate::config::ValidatorConfig;
use crate::monitoring::serve_monitoring;
use crate::validator::{StartError, Validator, ValidatorSetup, find_own_index};
use certda_client::{KeyRole, read_key_file, read_network_file};
use certda_core::{Network, SharedNetwork, ValidatorIndex, ValidatorKeys};
use certda_net::{
    JobClass, Server, ServerLimits, Service, SharedEnvironment, create_following_pool,
    get_aborting_environment, limit_retained_memory, release_free_memory, wait_before_polling,
};
use certda_store::{Store, open_directory};
use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

const MEMORY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Above what nominal load needs, because a release costs page faults afterwards.
const MAX_UNRELEASED_BYTES: u64 = 96 << 20;

/// Writes the format mark, which states that this validator has never voted. Only for the set-up of
/// a new network: on a replacement disk it would skip the recovery of lost locks.
pub fn initialize_validator(config: &ValidatorConfig) -> Result<(), StartError> {
    let (network, _, index) = read_identity(config)?;
    Ok(Store::initialize(
        &*open_directory(&config.data_directory)?,
        &network,
        index,
    )?)
}

/// Serves until SIGTERM or SIGINT. `recover` states that the disk may be stale.
pub fn run_validator(config: &ValidatorConfig, recover: bool) -> Result<(), StartError> {
    run_wrapped_validator(config, recover, |validator| validator)
}

/// [`run_validator`], with every connection served by what `wrap` returns.
pub fn run_wrapped_validator(
    config: &ValidatorConfig,
    recover: bool,
    wrap: impl FnOnce(Arc<Validator>) -> Arc<dyn Service>,
) -> Result<(), StartError> {
    let (network, keys, index) = read_identity(config)?;
    let address = config.listen.map_or_else(
        || get_default_address(&network.validators()[index.to_usize()].address),
        Ok,
    )?;
    limit_retained_memory();
    let disk = open_directory(&config.data_directory)?;
    let runtime = build_runtime(config.worker_threads).map_err(StartError::Runtime)?;
    let _context = runtime.enter();
    let mut terminate = signal(SignalKind::terminate()).map_err(StartError::Runtime)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(StartError::Runtime)?;
    let hangup = signal(SignalKind::hangup()).map_err(StartError::Runtime)?;

    // With a handler, a write past `RLIMIT_FSIZE` fails instead of ending the process.
    let file_size_signal = SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw());
    let _file_size_handler = signal(file_size_signal).map_err(StartError::Runtime)?;

    let (shared_network, identity_key) = (
        SharedNetwork::new(network.clone()),
        keys.identity_key.clone(),
    );
    let server = Server::bind(address, network.id(), &keys.identity_key)
        .map_err(|cause| StartError::Listen { address, cause })?
        .with_network(shared_network.clone(), move |_| Some(identity_key.clone()))
        .with_limits(ServerLimits::new(config.limits.max_connections.get()));
    let validator = Validator::start(ValidatorSetup {
        transport: create_following_pool(shared_network.clone(), None),
        environment: get_aborting_environment(),
        limits: config.limits,
        network: shared_network,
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
        let shutdown = async move {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            tracing::info!("shutting down");
        };
        server.serve(wrap(validator.clone()), shutdown).await;
        if let Err(refusal) = validator.flush().await {
            tracing::warn!(%refusal, "final checkpoint failed; the next start replays the log");
        }
        Ok(())
    })
}

/// Runs [`Validator::force_recovery`] on a stopped validator, without listening.
pub fn force_recovery(
    config: &ValidatorConfig,
    skipped_peers: &BTreeSet<ValidatorIndex>,
) -> Result<Vec<ValidatorIndex>, StartError> {
    let (network, keys, _) = read_identity(config)?;
    let runtime = build_runtime(config.worker_threads).map_err(StartError::Runtime)?;
    let _context = runtime.enter();
    let network = SharedNetwork::new(network);
    let validator = Validator::start(ValidatorSetup {
        transport: create_following_pool(network.clone(), None),
        environment: get_aborting_environment(),
        limits: config.limits,
        disk: open_directory(&config.data_directory)?,
        recover: false,
        network,
        keys,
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
    let keys = ValidatorKeys::from_seed(read_key_file(&config.key, KeyRole::Validator)?);
    let index = find_own_index(&network, &keys)?;
    Ok((network, keys, index))
}

/// A name may resolve to either family, now or later, and an IPv6 listener accepts both.
fn get_default_address(advertised_address: &str) -> Result<SocketAddr, StartError> {
    let port = advertised_address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok());
    let port = port.ok_or_else(|| StartError::MissingPort {
        address: advertised_address.to_owned(),
    })?;
    let is_ipv6 = match advertised_address.parse::<SocketAddr>() {
        Ok(address) => address.is_ipv6(),
        Err(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok(),
    };
    Ok(match is_ipv6 {
        true => (Ipv6Addr::UNSPECIFIED, port).into(),
        false => (Ipv4Addr::UNSPECIFIED, port).into(),
    })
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
        .enable_all()
        .build()
}
