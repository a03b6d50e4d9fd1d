//! Generates the traces of the standard fault tests, for any committee size.

mod unfinished_writes;

use crate::apps::AppBehavior;
use crate::trace::{Condition, CrashMode, FaultAction, Step, TraceEvent, ValidatorList};
use crate::validators::ValidatorBehavior;
use certda_core::{Parameters, Thresholds, ValidatorIndex, to_milliseconds};
use clap::ValueEnum;
use std::num::NonZeroU64;

const POST_INTERVAL_MS: NonZeroU64 = NonZeroU64::new(1000).unwrap();
/// A proof holds `k` fragments, and the history holds every proof.
const ATTACK_BLOB_BYTES: usize = 64 << 10;
const CRASH_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// f mixed Byzantine validators and every dishonest app, together
    Byzantine,
    /// Each kind of Byzantine validator in turn, while an honest one restarts
    Adversaries,
    /// An app tries to certify a second header while the signers of its first lose their disks
    LostLock,
    /// Every validator is wiped, f at a time; then k validators serve every blob
    WipeAll,
    /// Like wipe-all, with 20 of every 33 faults Byzantine, and hidden and invalid blobs
    WipeAllByzantine,
    /// Bits flip in the segments of running validators
    BitFlips,
    /// The disks of f + 1 validators fill up, and are freed. Needs permission to mount a tmpfs
    FullDisk,
    /// Posting processes are killed, and their directories moved, restored, emptied or shared
    AppCrashes,
    /// Like wipe-all-byzantine, while apps abandon uploads at their quotas and hide certificates
    AbandonedUploads,
    /// Apps hide states and chains, or publish only their top certificates; heads are read at once
    HiddenChains,
    /// Apps post windows of states, and fork or break their chains, while validators fail
    Pipelining,
    /// Gateways are killed with states in flight and lose their directories, while validators restart
    LostDirectories,
    /// The same with a fast quorum of q
    LostDirectoriesWithFastQuorum,
}

/// The honest write load of a scenario: each app posts one block a second.
#[derive(Clone, Copy, Debug)]
pub struct ScenarioLoad {
    pub app_count: usize,
    pub blob_size: usize,
    /// Of [`Scenario::AbandonedUploads`].
    pub abandoning_app_count: usize,
}

struct TraceBuilder {
    events: Vec<TraceEvent>,
    at_ms: u64,
    thresholds: Thresholds,
    load: ScenarioLoad,
    next_app: usize,
    honest: Vec<ValidatorIndex>,
}

pub fn generate_trace(
    scenario: Scenario,
    thresholds: Thresholds,
    parameters: &Parameters,
    load: ScenarioLoad,
) -> Vec<TraceEvent> {
    let mut builder = TraceBuilder {
        events: Vec::new(),
        at_ms: 0,
        thresholds,
        load,
        next_app: load.app_count,
        honest: thresholds.validator_indexes().collect(),
    };
    builder.start_load();
    let liar_count = (thresholds.max_faulty() * 20 / 33).max(1);
    match scenario {
        Scenario::Byzantine => builder.add_byzantine_scenario(),
        Scenario::Adversaries => builder.add_adversaries_scenario(),
        Scenario::LostLock => builder.add_lost_lock_scenario(parameters),
        Scenario::WipeAll => builder.add_wipe_scenario(0),
        Scenario::WipeAllByzantine => builder.add_wipe_scenario(liar_count),
        Scenario::BitFlips => builder.add_bit_flip_scenario(),
        Scenario::FullDisk => builder.add_full_disk_scenario(),
        Scenario::AppCrashes => builder.add_crash_scenario(),
        Scenario::AbandonedUploads => builder.add_abandoned_upload_scenario(liar_count),
        Scenario::HiddenChains => builder.add_hidden_chain_scenario(),
        Scenario::Pipelining => builder.add_pipelining_scenario(liar_count),
        Scenario::LostDirectories => builder.add_lost_directory_scenario(CrashMode::LostDirectory),
        Scenario::LostDirectoriesWithFastQuorum => {
            builder.add_lost_directory_scenario(CrashMode::LostDirectoryWithFastQuorum)
        }
    }
    builder.events
}

impl TraceBuilder {
    fn add_byzantine_scenario(&mut self) {
        self.make_byzantine(self.thresholds.max_faulty(), ValidatorBehavior::Mixed);
        self.at_ms += 2000;
        let attacks = AppBehavior::value_variants().iter();
        let apps: Vec<_> = attacks
            .filter(|behavior| !behavior.is_continuous())
            .map(|behavior| (*behavior, self.attack_with_new_app(*behavior)))
            .collect();
        self.wait_until(Condition::Idle, None);
        // Each reader reaches another window of `k` honest validators, and all Byzantine ones.
        let data_count = self.thresholds.data_fragment_count();
        for (behavior, app) in apps {
            if matches!(
                behavior,
                AppBehavior::InconsistentFragments | AppBehavior::NonZeroPadding
            ) {
                for offset in 0..self.honest.len() {
                    let mut exclude = self.honest.clone();
                    exclude.rotate_left(offset);
                    exclude.truncate(self.honest.len() - data_count);
                    self.push(Step::Read {
                        app,
                        sequence: 0,
                        exclude: ValidatorList(exclude),
                    });
                    self.at_ms += 50;
                }
                self.push(Step::Replay {
                    app,
                    from: 0,
                    to: 0,
                });
            }
        }
        self.read_honest_apps();
        self.at_ms += 5000;
        self.read_honest_apps();
    }

    fn add_adversaries_scenario(&mut self) {
        let byzantine =
            self.make_byzantine(self.thresholds.max_faulty(), ValidatorBehavior::Honest);
        self.at_ms += 2000;
        for (behavior, restarted) in ValidatorBehavior::list_adversaries()
            .iter()
            .zip(self.honest.clone().into_iter().cycle())
        {
            self.push(Step::Byzantine {
                behavior: *behavior,
                validator: byzantine.clone(),
            });
            self.apply_faults(&[FaultAction::Kill], &[restarted]);
            self.at_ms += 500;
            self.apply_faults(&[FaultAction::Restart], &[restarted]);
            self.wait_until(Condition::Ready, Some(&[restarted]));
            self.read_honest_apps();
            self.wait_until(Condition::Idle, None);
        }
    }

    fn add_lost_lock_scenario(&mut self, parameters: &Parameters) {
        use FaultAction::*;
        // Beside the rival locks, no completion gets a quorum, so only locks protect the first app's state.
        self.make_byzantine(self.thresholds.max_faulty(), ValidatorBehavior::SignForApps);
        // The hidden state's honest signers have the lowest indexes.
        let (wiped, restored) = ([self.honest[0]], [self.honest[1]]);
        self.apply_faults(&[Kill, Snapshot, Restart], &restored);
        self.wait_until(Condition::Voting, None);
        // The full pass that follows each start would spread the first lock, and weaken the attack.
        let full_pass_ms = 2000 + 250 * self.thresholds.validator_count() as u64;
        self.at_ms +=
            to_milliseconds(parameters.vote_window + 2 * parameters.clock_allowance) + full_pass_ms;
        let apps = [(); 2].map(|()| self.attack_with_new_app(AppBehavior::HiddenState));
        self.wait_until(Condition::Idle, None);
        self.add_attack(apps[0], AppBehavior::RivalHeader);
        self.at_ms += 500;
        for (action, validator) in [(Restore, restored), (Wipe, wiped)] {
            self.apply_faults(&[Kill, action, Restart], &validator);
            self.wait_until(Condition::Ready, Some(&validator));
            self.at_ms += 500;
        }
        for validator in self.honest.clone().into_iter().skip(1) {
            self.apply_faults(&[Kill, Wipe, Restart], &[validator]);
            self.wait_until(Condition::Voting, Some(&[validator]));
        }
        // Every disk that this app's first header was locked on is gone, and validators have completed it.
        self.add_attack(apps[1], AppBehavior::RivalHeader);
        self.at_ms += 1000;
        self.wait_until(Condition::Ready, None);
    }

    fn add_wipe_scenario(&mut self, byzantine_count: usize) {
        use AppBehavior::*;
        self.make_byzantine(byzantine_count, ValidatorBehavior::Mixed);
        self.at_ms += 3000;
        if byzantine_count > 0 {
            for behavior in [
                HiddenBlob,
                HiddenInvalidBlob,
                HiddenState,
                InconsistentFragments,
                NonZeroPadding,
            ] {
                self.attack_with_new_app(behavior);
            }
            self.wait_until(Condition::Idle, None);
        }
        for batch in self.list_wipe_batches() {
            self.wipe_validators(&batch);
        }
        self.audit_first_validators();
    }

    /// The honest validators, in groups that use up the faults that the Byzantine ones leave.
    fn list_wipe_batches(&self) -> Vec<Vec<ValidatorIndex>> {
        let byzantine_count = self.thresholds.validator_count() - self.honest.len();
        let batch_length = (self.thresholds.max_faulty() - byzantine_count).max(1);
        self.honest.chunks(batch_length).map(Vec::from).collect()
    }

    fn wipe_validators(&mut self, validators: &[ValidatorIndex]) {
        use FaultAction::*;
        self.apply_faults(&[Kill, Wipe, Restart], validators);
        self.wait_until(Condition::Ready, Some(validators));
    }

    /// Ends the load, kills all but the first `k` honest validators, and audits.
    fn audit_first_validators(&mut self) {
        self.push(Step::Stop);
        self.wait_until(Condition::Idle, None);
        self.wait_until(Condition::Ready, None);
        // These were wiped first, so all that they serve has been through repair.
        let survivors = self.honest[..self.thresholds.data_fragment_count()].to_vec();
        let killed: Vec<_> = self
            .thresholds
            .validator_indexes()
            .filter(|index| !survivors.contains(index))
            .collect();
        self.apply_faults(&[FaultAction::Kill], &killed);
        self.push(Step::Audit);
    }

    fn add_bit_flip_scenario(&mut self) {
        self.at_ms += 5000;
        // Nobody reads from the first, so only its scrubber can find the damage.
        let (scrubbed, read) = ([self.honest[0]], [self.honest[1]]);
        self.apply_faults(&[FaultAction::Corrupt], &scrubbed);
        self.wait_until(Condition::Scrubbed, Some(&scrubbed));
        self.wait_until(Condition::Repaired, Some(&scrubbed));
        self.apply_faults(&[FaultAction::Corrupt], &read);
        self.wait_until(Condition::Repaired, Some(&read));
        self.wait_until(Condition::Ready, None);
    }

    fn add_full_disk_scenario(&mut self) {
        let (full, others) = self.honest.split_at(self.thresholds.data_fragment_count());
        let (full, others) = (full.to_vec(), others.to_vec());
        let (app, size) = (self.add_app(), self.load.blob_size);
        self.push(Step::Post { app, size });
        self.wait_until(Condition::Idle, None);
        self.wait_until(Condition::Repaired, None);
        self.apply_faults(&[FaultAction::FillDisk], &full);
        self.wait_until(Condition::Problem, Some(&full));
        self.push(Step::Stop);
        self.push(Step::Post { app, size });
        self.push(Step::Read {
            app,
            sequence: 0,
            exclude: ValidatorList(others),
        });
        self.wait_until(Condition::Idle, None);
        self.apply_faults(&[FaultAction::FreeDisk], &full);
        self.wait_until(Condition::Ready, None);
        self.push(Step::Post { app, size });
        self.start_load();
        self.at_ms += 2000;
        self.wait_until(Condition::Repaired, None);
    }

    fn add_crash_scenario(&mut self) {
        use CrashMode::*;
        for mode in [
            Kill,
            MovedDirectory,
            StaleWriter,
            ReadOnlyFiles,
            TwoProcesses,
        ] {
            let (app, size) = (self.add_app(), self.load.blob_size);
            self.push(Step::CrashApp {
                app,
                mode,
                count: CRASH_COUNT,
                size,
            });
        }
        self.wait_until(Condition::Idle, None);
    }

    fn push(&mut self, step: Step) {
        self.events.push(TraceEvent {
            at_ms: self.at_ms,
            step,
        });
    }

    fn start_load(&mut self) {
        let ScenarioLoad {
            app_count,
            blob_size,
            ..
        } = self.load;
        self.push(Step::Load {
            apps: app_count,
            size: blob_size,
            interval_ms: POST_INTERVAL_MS,
        });
    }

    fn add_app(&mut self) -> usize {
        self.next_app += 1;
        self.next_app - 1
    }

    fn add_attack(&mut self, app: usize, behavior: AppBehavior) {
        self.push(Step::Attack {
            app,
            behavior,
            size: ATTACK_BLOB_BYTES,
        });
    }

    fn attack_with_new_app(&mut self, behavior: AppBehavior) -> usize {
        let app = self.add_app();
        self.add_attack(app, behavior);
        app
    }

    /// Takes the `count` validators with the highest indexes.
    fn make_byzantine(&mut self, count: usize, behavior: ValidatorBehavior) -> ValidatorList {
        let validator = ValidatorList(self.honest.split_off(self.honest.len() - count));
        self.push(Step::Byzantine {
            behavior,
            validator: validator.clone(),
        });
        validator
    }

    fn apply_faults(&mut self, actions: &[FaultAction], validators: &[ValidatorIndex]) {
        for &action in actions {
            self.push(Step::Fault {
                action,
                validator: ValidatorList(validators.to_vec()),
            });
        }
    }

    fn wait_until(&mut self, until: Condition, validators: Option<&[ValidatorIndex]>) {
        let validator = validators.map(|validators| ValidatorList(validators.to_vec()));
        self.push(Step::Wait { until, validator });
    }

    fn read_honest_apps(&mut self) {
        for app in 0..self.load.app_count {
            self.push(Step::Read {
                app,
                sequence: 0,
                exclude: ValidatorList::default(),
            });
            self.push(Step::Head { app });
            self.push(Step::Replay {
                app,
                from: 0,
                to: 1,
            });
            self.at_ms += 10;
        }
    }
}
