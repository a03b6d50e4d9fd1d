//! The validator processes of a run, their faults, and the outages that the checker must know.

use super::{RunOptions, disks};
use crate::history::{History, Operation};
use crate::trace::{FaultAction, Step, Trace};
use crate::validators::ValidatorBehavior;
use anyhow::{Result, ensure};
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec, NodeState};
use certda_client::{Client, write_file_atomically};
use certda_core::{Request, Response, Timestamp, ValidatorIndex, ValidatorState, ValidatorStatus};
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Cluster {
    pub localnet: Localnet,
    pub executable: PathBuf,
    pub client: Client,
    history: History,
    byzantine_validators: BTreeSet<ValidatorIndex>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    killed_validators: BTreeSet<ValidatorIndex>,
    outages: BTreeMap<ValidatorIndex, Outage>,
    fault_count: u64,
    mounted_directories: Vec<PathBuf>,
    /// Each validator's count of repaired fragments when it was last corrupted.
    repaired_counts: BTreeMap<ValidatorIndex, u64>,
    /// The wipes that no wait has checked yet.
    wipe_times: BTreeMap<ValidatorIndex, Timestamp>,
}

struct Outage {
    start_ms: Timestamp,
    cause: FaultAction,
    /// Identifies the latest fault, so that the recovery from an earlier one does not end the outage.
    fault_number: u64,
}

impl Cluster {
    pub fn create(trace: &Trace, options: &RunOptions, history: History) -> Result<Self> {
        let spec = LocalnetSpec {
            parameters: options.parameters,
            quota: options.quota,
            ..LocalnetSpec::new(options.validator_count, trace.app_count)
        };
        let command = LaunchCommand {
            executable: options.executable.clone(),
            arguments: vec!["validator".into(), "--exit-with-parent".into()],
        };
        let mut localnet = Localnet::create(&options.directory, &spec, command.clone())?;
        for index in &trace.byzantine_validators {
            let mut command = command.clone();
            command.arguments.extend([
                "--control-file".into(),
                get_control_file(&localnet, *index).into(),
            ]);
            localnet.set_launch_command(*index, command);
        }
        Ok(Self {
            client: Client::new(localnet.network().clone()),
            executable: options.executable.clone(),
            byzantine_validators: trace.byzantine_validators.clone(),
            state: Mutex::default(),
            localnet,
            history,
        })
    }

    /// Returns once the honest validators are ready. Those that are Byzantine at time 0 start so.
    pub async fn start_validators(&self, trace: &Trace) -> Result<()> {
        for index in &trace.small_disk_validators {
            let layout = self.localnet.layout().validator(*index);
            disks::mount_small_disk(&layout).await?;
            self.state
                .lock()
                .mounted_directories
                .push(layout.data_directory());
            certda_validator::initialize_validator(&certda_validator::ValidatorConfig::read(
                &layout.config_file(),
            )?)?;
        }
        for event in trace.events.iter().take_while(|event| event.at_ms == 0) {
            if let Step::Byzantine {
                behavior,
                validator,
            } = &event.step
            {
                self.set_behavior(*behavior, &validator.0)?;
            }
        }
        tracing::info!(directory = %self.localnet.layout().directory().display(), "starting the validators");
        self.localnet
            .start_validators(&self.localnet.list_validators())
            .await?;
        self.localnet
            .wait_until_ready(&self.list_running_honest_validators())
            .await
    }

    pub fn list_honest_validators(&self) -> Vec<ValidatorIndex> {
        let mut validators = self.localnet.list_validators();
        validators.retain(|index| !self.byzantine_validators.contains(index));
        validators
    }

    pub fn list_running_honest_validators(&self) -> Vec<ValidatorIndex> {
        let mut validators = self.list_honest_validators();
        let killed_validators = &self.state.lock().killed_validators;
        validators.retain(|index| !killed_validators.contains(index));
        validators
    }

    pub fn set_behavior(
        &self,
        behavior: ValidatorBehavior,
        validators: &[ValidatorIndex],
    ) -> Result<()> {
        for &validator in validators {
            self.history
                .record_operation(self.history.now(), Operation::Byzantine { validator });
            write_file_atomically(
                &get_control_file(&self.localnet, validator),
                behavior.to_string().as_bytes(),
            )?;
        }
        Ok(())
    }

    pub async fn apply_fault(
        self: &Arc<Self>,
        action: FaultAction,
        validators: &[ValidatorIndex],
    ) -> Result<()> {
        use FaultAction::*;
        tracing::info!(?action, validator_count = validators.len(), first = ?validators.first(), "fault");
        let localnet = &self.localnet;
        if matches!(action, Kill | Pause | FillDisk) {
            self.begin_outages(action, validators);
        }
        match action {
            Kill => {
                self.state.lock().killed_validators.extend(validators);
                localnet.kill_validators(validators).await?;
            }
            Restart => {
                localnet.start_validators(validators).await?;
                self.state
                    .lock()
                    .killed_validators
                    .retain(|index| !validators.contains(index));
            }
            Pause => localnet.pause_validators(validators)?,
            Resume => localnet.resume_validators(validators)?,
            Wipe => {
                localnet.wipe_validators(validators).await?;
                let wipes = validators.iter().map(|index| (*index, self.history.now()));
                self.state.lock().wipe_times.extend(wipes);
            }
            Snapshot | Restore | Corrupt | FillDisk | FreeDisk => {
                try_join_all(
                    validators
                        .iter()
                        .map(|index| self.change_disk(action, *index)),
                )
                .await?;
            }
        }
        if matches!(action, Restart | Resume | FreeDisk) {
            for validator in validators {
                tokio::spawn(self.clone().end_outage_when_voting(*validator));
            }
        }
        Ok(())
    }

    async fn change_disk(&self, action: FaultAction, index: ValidatorIndex) -> Result<()> {
        if action == FaultAction::Corrupt {
            let repaired_count = self
                .get_status(index)
                .await
                .map_or(0, |status| status.repaired_fragment_count);
            self.state
                .lock()
                .repaired_counts
                .insert(index, repaired_count);
        }
        if action == FaultAction::Restore {
            self.take_wipe_time(index);
        }
        disks::change_disk(action, &self.localnet.layout().validator(index)).await
    }

    pub fn take_wipe_time(&self, index: ValidatorIndex) -> Option<Timestamp> {
        self.state.lock().wipe_times.remove(&index)
    }

    pub fn get_repaired_count_at_corruption(&self, index: ValidatorIndex) -> u64 {
        self.state
            .lock()
            .repaired_counts
            .get(&index)
            .copied()
            .unwrap_or(0)
    }

    pub async fn get_status(&self, index: ValidatorIndex) -> Option<ValidatorStatus> {
        match timeout(
            STATUS_TIMEOUT,
            self.client.transport.call(index, &Request::GetStatus),
        )
        .await
        {
            Ok(Ok(Response::Status(status))) => Some(*status),
            _ => None,
        }
    }

    /// Brings every validator back, as P1 assumes.
    pub async fn heal_validators(self: &Arc<Self>) -> Result<()> {
        let validators = self.localnet.list_validators();
        self.localnet.resume_validators(&validators)?;
        self.apply_fault(FaultAction::Restart, &validators).await
    }

    /// Whether a quorum is honest and in no outage, as the read of a head needs.
    pub fn has_honest_quorum(&self) -> bool {
        let mut validators = self.list_honest_validators();
        validators.retain(|index| !self.state.lock().outages.contains_key(index));
        validators.len() >= self.localnet.network().thresholds().quorum()
    }

    /// Fails if a validator has exited by itself.
    pub async fn check_processes(&self) -> Result<()> {
        for status in self
            .localnet
            .get_statuses(&self.localnet.list_validators())
            .await?
        {
            ensure!(
                status.state != NodeState::Stopped
                    || self.state.lock().killed_validators.contains(&status.index),
                "validator {} exited by itself; see {}",
                status.index,
                self.localnet
                    .layout()
                    .validator(status.index)
                    .log_file()
                    .display()
            );
        }
        Ok(())
    }

    pub async fn shut_down(&self) -> Result<()> {
        self.localnet
            .kill_validators(&self.localnet.list_validators())
            .await?;
        let directories = std::mem::take(&mut self.state.lock().mounted_directories);
        try_join_all(
            directories
                .iter()
                .map(|directory| disks::unmount_disk(directory)),
        )
        .await
        .map(drop)
    }

    fn begin_outages(&self, cause: FaultAction, validators: &[ValidatorIndex]) {
        let mut state = self.state.lock();
        state.fault_count += 1;
        let (start_ms, fault_number) = (self.history.now(), state.fault_count);
        for validator in validators {
            let outage = state.outages.entry(*validator).or_insert(Outage {
                start_ms,
                cause,
                fault_number,
            });
            outage.fault_number = fault_number;
        }
    }

    async fn end_outage_when_voting(self: Arc<Self>, validator: ValidatorIndex) {
        let get_fault_number = || Some(self.state.lock().outages.get(&validator)?.fault_number);
        let fault_number = get_fault_number();
        let mut is_voting = false;
        while fault_number.is_some() && get_fault_number() == fault_number {
            if is_voting {
                return self.end_outage(validator);
            }
            sleep(POLL_INTERVAL).await;
            let status = self.get_status(validator).await;
            is_voting = status.is_some_and(|status| {
                status.state != ValidatorState::CatchingUp && status.problem.is_none()
            });
        }
    }

    fn end_outage(&self, validator: ValidatorIndex) {
        if let Some(outage) = self.state.lock().outages.remove(&validator) {
            let cause = format!("{:?}", outage.cause);
            self.history
                .record_operation(outage.start_ms, Operation::Outage { validator, cause });
        }
    }

    pub fn end_all_outages(&self) {
        self.localnet
            .list_validators()
            .into_iter()
            .for_each(|validator| self.end_outage(validator));
    }
}

fn get_control_file(localnet: &Localnet, index: ValidatorIndex) -> PathBuf {
    localnet
        .layout()
        .validator(index)
        .directory()
        .join("behavior")
}
