//! The faults of validators, disks, clocks and links. Each ends by itself within the
//! scenario's `max_outage`.

use super::cluster::Loss;
use super::world::World;
use certda_core::{ValidatorIndex, to_milliseconds};
use certda_store::{Disk, MemoryDisk};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub(super) const MAX_FAULT_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Kill,
    PowerLoss,
    /// The power fails inside a write, a sync or a checkpoint.
    TornWrite,
    NetworkPowerLoss,
    Pause,
    Partition,
    OneWayPartition,
    Isolation,
    ClockStep,
    FullDisk,
    Wipe,
    RestoreCopy,
    /// A restore of the block device, after which the operator passes `--recover`.
    DeclaredRollback,
    UndetectedRollback,
    BitFlip,
    IndexCorruption,
}

impl Fault {
    pub const ALL: [Self; 16] = [
        Self::Kill,
        Self::PowerLoss,
        Self::TornWrite,
        Self::NetworkPowerLoss,
        Self::Pause,
        Self::Partition,
        Self::OneWayPartition,
        Self::Isolation,
        Self::ClockStep,
        Self::FullDisk,
        Self::Wipe,
        Self::RestoreCopy,
        Self::DeclaredRollback,
        Self::UndetectedRollback,
        Self::BitFlip,
        Self::IndexCorruption,
    ];

    /// How the fault counts against the budget. Those without a loss are unlimited.
    pub fn get_loss(self) -> Option<Loss> {
        match self {
            Self::Wipe | Self::RestoreCopy | Self::DeclaredRollback => Some(Loss::Detected),
            Self::BitFlip => Some(Loss::Latent),
            Self::UndetectedRollback | Self::IndexCorruption => Some(Loss::Permanent),
            _ => None,
        }
    }
}

pub(super) async fn inject_random_faults(world: Arc<World>) {
    let (scenario, random) = (&world.scenario, &world.random);
    let validators: Vec<_> = scenario.thresholds.validator_indexes().collect();
    loop {
        sleep(random.draw_duration(0..=2 * scenario.mean_fault_gap_ms)).await;
        if !world.is_injecting_faults() {
            return;
        }
        take_backup(&world, random.choose_item(&validators));
        let max_ms = random.choose_item(&[100, 2000, to_milliseconds(scenario.max_outage)]);
        let (fault, target) = (
            random.choose_item(&scenario.faults),
            random.choose_item(&validators),
        );
        inject_fault(&world, fault, target, random.draw_duration(0..=max_ms));
    }
}

/// A disk with latent damage is not copied, or a restore would bring the damage back uncounted.
pub(super) fn take_backup(world: &World, target: ValidatorIndex) {
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(target);
    if !node.is_faulty() {
        node.backup = Some(node.disk.take_snapshot());
    }
}

/// Returns `false`, and does nothing, if the budget does not allow the fault.
pub(super) fn inject_fault(
    world: &Arc<World>,
    fault: Fault,
    target: ValidatorIndex,
    duration: Duration,
) -> bool {
    let (scenario, random) = (&world.scenario, &world.random);
    if let Some(loss) = fault.get_loss() {
        let is_allowed =
            scenario.is_honest(target) && (loss == Loss::Detected || !scenario.is_over_budget);
        if !(is_allowed
            && (world.cluster.lock()).reserve_loss(target, loss, scenario.max_loss_count))
        {
            return false;
        }
    }
    tracing::info!(?fault, %target, ?duration, "fault");
    world.count_event(&format!("fault/{fault:?}"));
    world.record_fault(&[target.to_usize()], duration);
    let disk = world.cluster.lock().get_node(target).disk.clone();
    let stop_validator = || world.cluster.lock().get_node(target).stop_for(duration);
    match fault {
        Fault::Kill => stop_validator(),
        Fault::PowerLoss => cut_power(world, target, duration),
        Fault::TornWrite => {
            disk.fail_writes_after(Some(random.draw_count(0..=12) as u64));
            run_later(world, duration / 2, move |world| {
                cut_power(world, target, duration / 2)
            });
        }
        Fault::NetworkPowerLoss => {
            for validator in scenario.thresholds.validator_indexes() {
                cut_power(
                    world,
                    validator,
                    random.draw_duration(0..=to_milliseconds(duration)),
                );
            }
        }
        Fault::Pause => {
            if let Some(running) = &world.cluster.lock().get_node(target).running {
                running.process.pause_for(duration);
            }
        }
        Fault::Partition | Fault::OneWayPartition | Fault::Isolation => {
            let (first, second): (Vec<_>, Vec<_>) = (0..world.count_hosts()).partition(|host| {
                *host == target.to_usize() || (fault != Fault::Isolation && random.draw_chance(0.4))
            });
            world.block_links(&first, &second, duration);
            if fault != Fault::OneWayPartition {
                world.block_links(&second, &first, duration);
            }
        }
        Fault::ClockStep => world.skew_clock(target.to_usize()),
        Fault::FullDisk => {
            let spare_bytes = random.draw_count(0..=40_000) as u64;
            disk.set_capacity(Some(count_used_bytes(&disk) + spare_bytes));
            run_later(world, duration, move |_| disk.set_capacity(None));
        }
        Fault::Wipe => {
            stop_validator();
            disk.wipe();
        }
        Fault::RestoreCopy | Fault::DeclaredRollback | Fault::UndetectedRollback => {
            stop_validator();
            restore_backup(world, fault, target);
        }
        Fault::BitFlip => {
            let location = disk.flip_random_bit(random.draw_seed());
            tracing::info!(?location, "bit flipped");
            let restart_delay = random.draw_duration(1..=to_milliseconds(MAX_FAULT_DURATION));
            run_later(world, restart_delay, move |world| {
                cut_power(world, target, Duration::ZERO)
            });
        }
        Fault::IndexCorruption => disk.corrupt_random_index_entry(random.draw_seed()),
    }
    true
}

fn restore_backup(world: &World, fault: Fault, target: ValidatorIndex) {
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(target);
    match &node.backup {
        None => node.disk.wipe(),
        Some(backup) if fault == Fault::RestoreCopy => node.disk.restore_copy(backup),
        Some(backup) => node.disk.roll_back(backup),
    }
    node.recover |= fault == Fault::DeclaredRollback;
    if fault == Fault::UndetectedRollback {
        world.ledger.lock().add_rollback(target);
    }
}

fn cut_power(world: &World, target: ValidatorIndex, downtime: Duration) {
    world.record_fault(&[target.to_usize()], downtime);
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(target);
    node.stop_for(downtime);
    node.disk.crash(world.random.draw_seed());
}

pub(super) fn count_used_bytes(disk: &MemoryDisk) -> u64 {
    disk.set_capacity(None);
    (disk.get_space()).map_or(0, |space| space.total_bytes - space.free_bytes)
}

fn run_later(world: &Arc<World>, delay: Duration, action: impl FnOnce(&World) + Send + 'static) {
    let world = world.clone();
    tokio::spawn(async move {
        sleep(delay).await;
        action(&world);
    });
}
