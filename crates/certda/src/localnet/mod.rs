//! A network on loopback with one process for each validator.
//!
//! All state is in the network's directory, so any process can control the validators, and they
//! outlive the process that started them.

mod amend;
mod generate;
mod layout;
mod port_claims;
mod ports;
mod process;
mod status;

pub use generate::{NetworkSpec, generate_apps, generate_network};
pub use layout::{NetworkLayout, ValidatorLayout, get_app_directory};
pub use ports::find_free_ports;
pub use process::LaunchCommand;
pub use status::{NodeState, NodeStatus};

use crate::exit::ExitReason;
use anyhow::{Context, Result};
use certda_client::read_network_file;
use certda_core::{Network, Parameters, Quota, Thresholds, ValidatorIndex};
use futures::future::try_join_all;
use process::ValidatorProcess;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::Instant;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the wait for processes to listen, to exit or to vote. Generous, because a whole network
/// may share two cores.
pub const DEFAULT_PROCESS_TIMEOUT: Duration = Duration::from_secs(120);
/// The time between SIGTERM and SIGKILL.
const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(15);

/// What [`Localnet::create`] builds.
#[derive(Clone, Debug)]
pub struct LocalnetSpec {
    pub validator_count: usize,
    pub app_count: usize,
    /// Validator `i` listens on `base_port + i`, and serves metrics on
    /// `base_port + validator_count + i`. `None` selects a free range.
    pub base_port: Option<u16>,
    pub parameters: Parameters,
    pub quota: Quota,
}

impl LocalnetSpec {
    pub fn new(validator_count: usize, app_count: usize) -> Self {
        Self {
            validator_count,
            app_count,
            base_port: None,
            parameters: Parameters::default(),
            quota: Quota::default(),
        }
    }
}

/// A handle on a local network. Dropping it leaves the validators running.
#[derive(Clone)]
pub struct Localnet {
    layout: NetworkLayout,
    network: Arc<Network>,
    default_command: LaunchCommand,
    commands: BTreeMap<ValidatorIndex, LaunchCommand>,
    timeout: Duration,
}

impl Localnet {
    /// Writes a new network into `directory`, and starts nothing.
    pub fn create(directory: &Path, spec: &LocalnetSpec, command: LaunchCommand) -> Result<Self> {
        Thresholds::new(spec.validator_count)?;
        // Held while the keys are written, so that a concurrent call selects other ports.
        let reservation = ports::reserve_ports(spec.base_port, 2 * spec.validator_count)?;
        let (addresses, metrics_addresses) = reservation.addresses.split_at(spec.validator_count);
        let network_spec = NetworkSpec {
            addresses: addresses.iter().map(SocketAddr::to_string).collect(),
            app_count: spec.app_count,
            parameters: spec.parameters,
            quota: spec.quota,
        };
        generate::generate_local_network(directory, &network_spec, metrics_addresses)?;
        reservation.claim_ports(directory);
        Self::open(directory, command)
    }

    /// `command` starts each validator that has no command of its own.
    pub fn open(directory: &Path, command: LaunchCommand) -> Result<Self> {
        generate::check_not_incomplete(directory)?;
        let layout = NetworkLayout::new(std::path::absolute(directory)?);
        let network = read_network_file(&layout.network_file())
            .with_context(|| format!("{} holds no local network", directory.display()))?;
        Ok(Self {
            layout,
            network,
            default_command: command,
            commands: BTreeMap::new(),
            timeout: DEFAULT_PROCESS_TIMEOUT,
        })
    }

    /// Bounds each wait for processes to listen, to exit or to vote.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Applies to later starts of `index` through this handle.
    pub fn set_launch_command(&mut self, index: ValidatorIndex, command: LaunchCommand) {
        self.commands.insert(index, command);
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn layout(&self) -> &NetworkLayout {
        &self.layout
    }

    pub fn list_validators(&self) -> Vec<ValidatorIndex> {
        self.network.thresholds().validator_indexes().collect()
    }

    /// Starts or resumes every validator, and returns when all vote.
    pub async fn start_all_validators(&self) -> Result<()> {
        let indexes = self.list_validators();
        self.resume_validators(&indexes)?;
        self.start_validators(&indexes).await?;
        self.wait_until_voting(&indexes).await
    }

    /// Starts those of `indexes` that are stopped, and returns once they listen.
    pub async fn start_validators(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        let mut stopped = Vec::new();
        for process in self.get_processes(indexes)? {
            if process.find_pid()?.is_none() {
                stopped.push((process.check_ports()?, process));
            }
        }
        for (_, process) in &stopped {
            let command = self.commands.get(&process.index);
            process.spawn(command.unwrap_or(&self.default_command))?;
        }
        let waits = stopped
            .iter()
            .map(|(address, process)| self.wait_until_listening(process, *address));
        try_join_all(waits).await.map(drop)
    }

    /// Sends SIGKILL, and returns once the processes have exited.
    pub async fn kill_validators(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.send_signal(indexes, Signal::KILL)?;
        self.wait_until_stopped(indexes, self.timeout).await
    }

    /// Sends SIGTERM, then SIGKILL to the processes that outlast the grace period.
    pub async fn stop_validators(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.send_signal(indexes, Signal::TERM)?;
        self.resume_validators(indexes)?;
        if let Err(error) = self
            .wait_until_stopped(indexes, SHUTDOWN_GRACE_PERIOD)
            .await
        {
            tracing::warn!("{error:#}; sending SIGKILL");
            self.kill_validators(indexes).await?;
        }
        Ok(())
    }

    /// Sends SIGSTOP. The connections stay open.
    pub fn pause_validators(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.send_signal(indexes, Signal::STOP)
    }

    pub fn resume_validators(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.send_signal(indexes, Signal::CONT)
    }

    /// Simulates a disk loss: kills the processes and empties their data directories.
    pub async fn wipe_validators(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.kill_validators(indexes).await?;
        for index in indexes {
            let directory = self.layout.validator(*index).data_directory();
            match std::fs::remove_dir_all(&directory) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
                _ => std::fs::create_dir(&directory),
            }
            .with_context(|| format!("cannot wipe {}", directory.display()))?;
        }
        Ok(())
    }

    /// Checks every index before the caller acts on any, and drops duplicates.
    fn get_processes(&self, indexes: &[ValidatorIndex]) -> Result<Vec<ValidatorProcess>> {
        let validator_count = self.network.thresholds().validator_count();
        let unique_indexes = std::collections::BTreeSet::from_iter(indexes);
        let get_process = |index: &ValidatorIndex| {
            if index.to_usize() >= validator_count {
                return Err(ExitReason::Usage.to_error(format!(
                    "validator index {index} is out of range: the network has {validator_count} validators"
                )));
            }
            Ok(ValidatorProcess::new(*index, self.layout.validator(*index)))
        };
        unique_indexes.into_iter().map(get_process).collect()
    }

    fn send_signal(&self, indexes: &[ValidatorIndex], signal: Signal) -> Result<()> {
        let processes = self.get_processes(indexes)?;
        processes
            .iter()
            .try_for_each(|process| process.send_signal(signal))
    }

    async fn wait_until_listening(
        &self,
        process: &ValidatorProcess,
        address: SocketAddr,
    ) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        while TcpStream::connect(address).await.is_err() {
            process.check_running()?;
            if Instant::now() >= deadline {
                return Err(ExitReason::Unavailable.to_error(format!(
                    "validator {} does not listen on {address} after {:?}",
                    process.index, self.timeout
                )));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn wait_until_stopped(
        &self,
        indexes: &[ValidatorIndex],
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        for process in self.get_processes(indexes)? {
            while let Some(pid) = process.find_pid()? {
                anyhow::ensure!(
                    Instant::now() < deadline,
                    "validator {} (pid {pid}) has not exited after {timeout:?}",
                    process.index
                );
                tokio::time::sleep(POLL_INTERVAL / 4).await;
            }
        }
        Ok(())
    }
}
