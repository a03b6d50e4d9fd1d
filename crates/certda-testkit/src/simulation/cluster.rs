//! The validators' processes and disks, and the budget of `f` faulty validators.

use super::disk_check::{check_ready_disk, is_undecided_after_outage};
use super::epochs::KeyFiles;
use super::leaked_keys::Forger;
use super::probe::{check_signed_blobs, find_missing_blob};
use super::process::Process;
use super::transport::SimulatedTransport;
use super::world::{START_TIME, World};
use certda_core::{
    Network, SharedNetwork, Timestamp, ValidatorIndex, ValidatorKeys, ValidatorState,
    ValidatorStatus,
};
use certda_net::Service;
use certda_store::{DiskSnapshot, MemoryDisk, Store};
use certda_validator::{Limits, StartError, Validator, ValidatorSetup, wait_for_seat};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Faults affect the wait for a seat only between two of these.
const SEAT_WAIT_DURATION: Duration = Duration::from_secs(2);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);

/// Why an honest validator counts among the `f`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loss {
    /// Wiped or restored. It counts until it reports `Ready`.
    Detected,
    /// Has damage that it may not have found. It counts until it has restarted, reports `Ready`
    /// and serves what it signed for.
    Latent,
    /// Rolled back without a sign, or has a corrupt index entry. It counts until the run ends.
    Permanent,
}

#[derive(Clone)]
pub(super) struct RunningValidator {
    pub process: Arc<Process>,
    pub validator: Arc<Validator>,
    pub service: Arc<dyn Service>,
    pub forger: Option<Arc<Forger>>,
}

/// One seat, and the machine of its latest operator.
pub(super) struct Node {
    pub address: String,
    pub key_files: Arc<KeyFiles>,
    pub network_file: Arc<Network>,
    /// The validators of earlier operators, by address. Each runs until it has retired.
    predecessors: Vec<(String, RunningValidator)>,
    pub disk: MemoryDisk,
    pub backup: Option<DiskSnapshot>,
    pub running: Option<RunningValidator>,
    /// The next start passes `--recover`.
    pub recover: bool,
    /// The latest end of an injected fault that affects this validator.
    pub fault_end: Timestamp,
    /// The kind and the time of the last loss.
    loss: Option<(Loss, Instant)>,
    has_ever_lost_data: bool,
    /// The last loss is one that the validator can detect.
    is_loss_detectable: bool,
    first_start_after_loss: Option<Instant>,
    starts_at: Instant,
}

pub(super) struct Cluster {
    nodes: Vec<Node>,
    /// For the validators that start from now on.
    pub limits: Limits,
}

impl Node {
    /// Kills the process. What it wrote without a sync stays in the page cache.
    pub fn stop_for(&mut self, downtime: Duration) {
        if let Some(running) = self.running.take() {
            running.process.kill();
        }
        self.starts_at = Instant::now() + downtime;
    }

    /// The previous operator's validator keeps running if `address` is another one.
    pub fn replace_operator(&mut self, address: String, keys: ValidatorKeys) {
        let previous_address = std::mem::replace(&mut self.address, address);
        if let Some(running) = self.running.take_if(|_| previous_address != self.address) {
            let (process, validator) = (running.process.clone(), running.validator.clone());
            running.process.spawn(async move {
                validator.wait_for_retirement().await;
                process.world.count_event("epoch/retired");
                let mut cluster = process.world.cluster.lock();
                let predecessors = &mut cluster.nodes[process.host].predecessors;
                predecessors.retain(|(_, running)| !Arc::ptr_eq(&running.process, &process));
                process.kill();
            });
            self.predecessors.push((previous_address, running));
        }
        self.stop_for(Duration::ZERO);
        (self.disk, self.backup, self.recover) = (MemoryDisk::new(), None, false);
        self.key_files = KeyFiles::new(keys);
    }

    /// The seat's validator, or else the latest predecessor that still runs.
    pub fn find_any_process(&self) -> Option<RunningValidator> {
        let predecessor = self.predecessors.last().map(|(_, running)| running);
        self.running.as_ref().or(predecessor).cloned()
    }

    pub fn get_loss(&self) -> Option<(Loss, Instant)> {
        self.loss
    }

    pub fn is_faulty(&self) -> bool {
        self.loss.is_some()
    }

    pub fn get_status(&self) -> Option<ValidatorStatus> {
        Some(self.running.as_ref()?.validator.get_status())
    }
}

impl Cluster {
    pub fn new(network: &Arc<Network>, keys: &[ValidatorKeys]) -> Self {
        let create_node = |index: ValidatorIndex| {
            let disk = MemoryDisk::new();
            Store::initialize(&disk, network, index).expect("an empty disk has no faults");
            Node {
                address: network.validators()[index.to_usize()].address.clone(),
                key_files: KeyFiles::new(keys[index.to_usize()].clone()),
                network_file: network.clone(),
                predecessors: Vec::new(),
                disk,
                backup: None,
                running: None,
                recover: false,
                fault_end: Timestamp(0),
                loss: None,
                has_ever_lost_data: false,
                is_loss_detectable: false,
                first_start_after_loss: None,
                starts_at: Instant::now(),
            }
        };
        let indexes = network.thresholds().validator_indexes();
        Self {
            nodes: indexes.map(create_node).collect(),
            limits: Limits::default(),
        }
    }

    pub fn get_node(&mut self, index: ValidatorIndex) -> &mut Node {
        &mut self.nodes[index.to_usize()]
    }

    /// The validator of seat `index` that listens at `address`.
    pub fn find_server(&self, index: ValidatorIndex, address: &str) -> Option<RunningValidator> {
        let node = self.nodes.get(index.to_usize())?;
        if node.address == address {
            return node.running.clone();
        }
        let predecessor = (node.predecessors.iter()).find(|(listed, _)| listed == address);
        predecessor.map(|(_, running)| running.clone())
    }

    /// Whether `process` is the validator of an earlier operator of its seat.
    pub fn is_predecessor(&self, process: &Process) -> bool {
        let mut predecessors = self.nodes[process.host].predecessors.iter();
        predecessors.any(|(_, running)| std::ptr::eq(&*running.process, process))
    }

    pub fn has_ever_lost_data(&self, index: ValidatorIndex) -> bool {
        self.nodes[index.to_usize()].has_ever_lost_data
    }

    /// Whether `process` started on the disk that a wipe or a restore left.
    pub fn follows_detected_loss(&self, process: &Process) -> bool {
        let node = &self.nodes[process.host];
        node.is_loss_detectable && node.first_start_after_loss == Some(process.started_at)
    }

    /// Counts `index` among at most `max_count` honest validators with a loss, if there is room.
    pub fn reserve_loss(&mut self, index: ValidatorIndex, loss: Loss, max_count: usize) -> bool {
        let count = self.nodes.iter().filter(|node| node.is_faulty()).count();
        let node = self.get_node(index);
        if count >= max_count && !node.is_faulty() {
            return false;
        }
        (node.is_loss_detectable, node.first_start_after_loss) = (loss == Loss::Detected, None);
        let loss = node.loss.map_or(loss, |(earlier, _)| earlier.max(loss));
        node.loss = Some((loss, Instant::now()));
        node.has_ever_lost_data = true;
        true
    }

    /// Ends the reference cycles between the world and the validators.
    pub fn stop_all(&mut self) {
        for node in &mut self.nodes {
            node.stop_for(Duration::ZERO);
            (node.predecessors.drain(..)).for_each(|(_, running)| running.process.kill());
        }
    }
}

/// Does an operator's work: starts the validator, and restarts it after a storage failure.
pub(super) async fn supervise_validator(world: Arc<World>, index: ValidatorIndex) {
    let mut ready_boot_id = None;
    loop {
        let (running, loss, starts_at) = {
            let mut cluster = world.cluster.lock();
            let node = cluster.get_node(index);
            (node.running.clone(), node.loss, node.starts_at)
        };
        let status = running
            .as_ref()
            .map(|running| running.validator.get_status());
        let boot_id = (status.filter(|status| status.state == ValidatorState::Ready))
            .map(|status| status.boot_id);
        if std::mem::replace(&mut ready_boot_id, boot_id) != boot_id && boot_id.is_some() {
            check_ready_disk(&world, index);
        }
        match (running, loss) {
            (None, _) if starts_at <= Instant::now() => {
                if let Err(StartError::UnknownKey) = try_start_validator(&world, index) {
                    fetch_seat(&world, index).await;
                }
            }
            (Some(running), Some(loss)) => follow_recovery(&world, index, &running, loss).await,
            _ => {}
        }
        sleep(SUPERVISION_INTERVAL).await;
    }
}

/// What a validator process does while its key has no seat in its network file.
async fn fetch_seat(world: &Arc<World>, index: ValidatorIndex) {
    let (network, key_files) = {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(index);
        (
            SharedNetwork::new(node.network_file.clone()),
            node.key_files.clone(),
        )
    };
    let (process, keys) = (
        Process::start(world, index.to_usize()),
        key_files.current.lock().clone(),
    );
    let transport = SimulatedTransport::new(&process, network.clone(), None);
    let wait = timeout(
        SEAT_WAIT_DURATION,
        wait_for_seat(&network, &*transport, &keys),
    );
    process.run_task(wait).await;
    process.kill();
    world.count_event("epoch/seat_wait");
    world.cluster.lock().get_node(index).network_file = network.get_latest();
}

#[cfg(test)]
pub(super) fn start_validator(world: &Arc<World>, index: ValidatorIndex) {
    let _ = try_start_validator(world, index);
}

/// An injected disk fault may still be active. A permanent failure fails the healing phase.
fn try_start_validator(world: &Arc<World>, index: ValidatorIndex) -> Result<(), StartError> {
    let (disk, recover, is_faulty, key_files, network) = {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(index);
        (
            node.disk.clone(),
            node.recover,
            node.is_faulty(),
            node.key_files.clone(),
            SharedNetwork::new(node.network_file.clone()),
        )
    };
    let process = Process::start(world, index.to_usize());
    let limits = world.cluster.lock().limits;
    let keys = key_files.current.lock().clone();
    let result = Validator::start(ValidatorSetup {
        transport: SimulatedTransport::new(&process, network.clone(), None),
        network,
        keys,
        next_keys: Some(key_files),
        disk: Arc::new(disk),
        environment: process.clone(),
        limits,
        recover,
    });
    let validator =
        result.inspect_err(|error| tracing::info!(%index, %error, "validator failed to start"))?;
    let is_forger = world.scenario.has_leaked_keys && !world.scenario.is_honest(index);
    tracing::info!(%index, "validator started");
    let running = RunningValidator {
        service: super::adversaries::wrap_validator(&process, index, validator.clone()),
        forger: is_forger.then(|| Forger::start(&process, validator.clone(), index)),
        process,
        validator,
    };
    if !is_faulty && world.scenario.is_honest(index) {
        let (world, running) = (world.clone(), running.clone());
        tokio::spawn(async move {
            let mut signed = world.ledger.lock().list_signed_by(index);
            signed.retain(|entry| !world.ledger.lock().is_erased_vote(index, entry));
            check_signed_blobs(&world, index, &running, signed, "P1_lost_in_restart").await;
        });
    }
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(index);
    (node.first_start_after_loss).get_or_insert(running.process.started_at);
    (node.running, node.recover) = (Some(running), false);
    Ok(())
}

/// Returns the validator's share of the budget once it has recovered.
async fn follow_recovery(
    world: &World,
    index: ValidatorIndex,
    running: &RunningValidator,
    loss: (Loss, Instant),
) {
    let status = running.validator.get_status();
    if (status.problem).is_some_and(|problem| problem.contains("restart the validator")) {
        return (world.cluster.lock().get_node(index)).stop_for(Duration::ZERO);
    }
    let is_recovered = match loss {
        (Loss::Permanent, _) => false,
        _ if world.scenario.is_over_budget => status.state != ValidatorState::CatchingUp,
        _ if status.state != ValidatorState::Ready => false,
        (Loss::Detected, _) => {
            let signed = world.ledger.lock().list_signed_by(index);
            // It is `Ready` without an undecided blob (S11), and must have that once it is decided.
            let (undecided, signed): (Vec<_>, _) = (signed.into_iter())
                .partition(|entry| is_undecided_after_outage(world, index, entry));
            check_signed_blobs(world, index, running, signed, "P1_ready_too_early").await
                && find_missing_blob(world, index, running, &undecided).await == Some(Ok(()))
        }
        (Loss::Latent, damaged_at) => {
            let signed = world.ledger.lock().list_signed_by(index);
            damaged_at < running.process.started_at
                && find_missing_blob(world, index, running, &signed).await == Some(Ok(()))
        }
    };
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(index);
    if is_recovered && node.loss == Some(loss) {
        tracing::info!(%index, "validator recovered");
        world.count_event("recovery");
        node.loss = None;
        if let (Loss::Detected, lost_at) = loss {
            let lost_at = START_TIME + (lost_at - world.started_at);
            world.ledger.lock().add_recovery(index, lost_at);
        }
    }
}
