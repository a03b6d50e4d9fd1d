//! The validators' processes and disks, and the budget of `f` faulty validators.

use super::disk_check::{check_ready_disk, is_undecided_after_outage};
use super::probe::{check_signed_blobs, find_missing_blob};
use super::process::Process;
use super::transport::SimulatedTransport;
use super::world::{START_TIME, World};
use certda_core::{Network, Timestamp, ValidatorIndex, ValidatorState, ValidatorStatus};
use certda_net::Service;
use certda_store::{DiskSnapshot, MemoryDisk, Store};
use certda_validator::{Limits, Validator, ValidatorSetup};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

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
}

pub(super) struct Node {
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
    pub fn new(network: &Network) -> Self {
        let create_node = |index| {
            let disk = MemoryDisk::new();
            Store::initialize(&disk, network, index).expect("an empty disk has no faults");
            Node {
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

    pub fn get_service(&self, index: ValidatorIndex) -> Option<(Arc<Process>, Arc<dyn Service>)> {
        let running = self.nodes.get(index.to_usize())?.running.clone()?;
        Some((running.process, running.service))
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
            (None, _) if starts_at <= Instant::now() => start_validator(&world, index),
            (Some(running), Some(loss)) => follow_recovery(&world, index, &running, loss).await,
            _ => {}
        }
        sleep(SUPERVISION_INTERVAL).await;
    }
}

pub(super) fn start_validator(world: &Arc<World>, index: ValidatorIndex) {
    let (disk, recover, is_faulty) = {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(index);
        (node.disk.clone(), node.recover, node.is_faulty())
    };
    let process = Process::start(world, index.to_usize());
    let limits = world.cluster.lock().limits;
    let result = Validator::start(ValidatorSetup {
        network: certda_core::SharedNetwork::new(world.network.clone()),
        keys: world.validator_keys[index.to_usize()].clone(),
        next_keys: None,
        disk: Arc::new(disk),
        transport: SimulatedTransport::new(&process, None),
        environment: process.clone(),
        limits,
        recover,
    });
    let validator = match result {
        Ok(validator) => validator,
        // An injected disk fault is still active. A permanent failure fails the healing phase.
        Err(error) => return tracing::info!(%index, %error, "validator failed to start"),
    };
    tracing::info!(%index, "validator started");
    let running = RunningValidator {
        service: super::adversaries::wrap_validator(&process, index, validator.clone()),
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
