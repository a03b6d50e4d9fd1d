//! Keeps `f` validators faulty.

use crate::validators::ValidatorBehavior;
use anyhow::Result;
use certda::localnet::Localnet;
use certda_client::write_file_atomically;
use certda_core::ValidatorIndex;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::sleep;

const BEHAVIOR_DURATION: Duration = Duration::from_millis(1500);
const RESTART_INTERVAL: Duration = Duration::from_secs(2);
/// Those that are selected more often than the other adversaries.
const WRITER_ADVERSARIES: [ValidatorBehavior; 4] = [
    ValidatorBehavior::SignEverything,
    ValidatorBehavior::DiscardPrepares,
    ValidatorBehavior::PromiseLies,
    ValidatorBehavior::FalsePreemptions,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ValidatorFault {
    /// Every validator is correct
    None,
    /// f validators are paused, and others after 1.5 times the timeout
    Paused,
    /// Any number of validators are killed and started again, every 2 s
    Restarted,
    /// f validators lose their disks, and others as soon as those are ready
    Wiped,
    /// f validators change between the Byzantine behaviors
    Lying,
    /// Half of the f validators lie, and the others are wiped
    LyingAndWiped,
}

impl ValidatorFault {
    /// The liars have the lowest indexes.
    pub(super) fn count_liars(self, max_faulty: usize) -> usize {
        match self {
            Self::Lying => max_faulty,
            Self::LyingAndWiped => max_faulty / 2,
            _ => 0,
        }
    }
}

pub(super) fn get_control_file(localnet: &Localnet, index: ValidatorIndex) -> PathBuf {
    let layout = localnet.layout().validator(index);
    layout.directory().join("behavior")
}

/// Returns only with an error. Adds each pause, restart, wipe and change of behavior to `fault_count`.
pub(super) async fn inject_faults(
    localnet: &Localnet,
    fault: ValidatorFault,
    pause_duration: Duration,
    mut random: fastrand::Rng,
    fault_count: &AtomicUsize,
) -> Result<()> {
    let max_faulty = localnet.network().thresholds().max_faulty();
    let (mut liars, mut liar_random) = (localnet.list_validators(), random.fork());
    let mut others = liars.split_off(fault.count_liars(max_faulty));
    let change_behaviors = async {
        loop {
            for index in &liars {
                let behaviors = match liar_random.bool() {
                    true => &WRITER_ADVERSARIES,
                    false => ValidatorBehavior::list_adversaries(),
                };
                let name = behaviors[liar_random.usize(..behaviors.len())].to_string();
                write_file_atomically(&get_control_file(localnet, *index), name.as_bytes())?;
                fault_count.fetch_add(1, Ordering::Relaxed);
            }
            sleep(BEHAVIOR_DURATION).await;
        }
    };
    let interrupt_validators = async {
        loop {
            random.shuffle(&mut others);
            let indexes = match fault {
                ValidatorFault::Restarted => &others[..random.usize(1..=others.len())],
                _ => &others[..max_faulty - liars.len()],
            };
            if indexes.is_empty() || fault == ValidatorFault::None {
                return std::future::pending().await;
            }
            fault_count.fetch_add(indexes.len(), Ordering::Relaxed);
            if fault == ValidatorFault::Paused {
                localnet.pause_validators(indexes)?;
                sleep(pause_duration).await;
                localnet.resume_validators(indexes)?;
            } else if fault == ValidatorFault::Restarted {
                localnet.kill_validators(indexes).await?;
                localnet.start_validators(indexes).await?;
                localnet.wait_until_voting(indexes).await?;
                sleep(RESTART_INTERVAL).await;
            } else {
                localnet.wipe_validators(indexes).await?;
                localnet.start_validators(indexes).await?;
                localnet.wait_until_ready(indexes).await?;
            }
        }
    };
    tokio::select! {
        result = change_behaviors => result,
        result = interrupt_validators => result,
    }
}
