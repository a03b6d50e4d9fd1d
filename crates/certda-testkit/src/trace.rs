//! The trace format: JSON Lines, sorted by time. `docs/testing.md` describes each event.

use crate::apps::AppBehavior;
use crate::validators::ValidatorBehavior;
use anyhow::{Context, Result, bail, ensure};
use certda_core::{Thresholds, ValidatorIndex};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, Read};
use std::num::NonZeroU64;
use std::ops::Range;

const MAX_LINE_BYTES: u64 = 64 << 10;
const MAX_EVENT_COUNT: usize = 10_000_000;
const MAX_APP_COUNT: usize = 10_000;
/// 30 days.
const MAX_TIME_MS: u64 = 30 * 24 * 3_600_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceEvent {
    pub at_ms: u64,
    #[serde(flatten)]
    pub step: Step,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Step {
    Post {
        app: usize,
        size: usize,
    },
    Read {
        app: usize,
        sequence: u64,
        /// Validators that this reader cannot reach, so that it decodes from other fragments.
        #[serde(default)]
        exclude: ValidatorList,
    },
    Head {
        app: usize,
    },
    Replay {
        app: usize,
        from: u64,
        to: u64,
    },
    /// Apps `0..apps` each post at this interval until `Stop`.
    Load {
        apps: usize,
        size: usize,
        interval_ms: NonZeroU64,
    },
    /// Ends every `Load`, and every continuous attack.
    Stop,
    Fault {
        action: FaultAction,
        validator: ValidatorList,
    },
    Byzantine {
        behavior: ValidatorBehavior,
        validator: ValidatorList,
    },
    Attack {
        app: usize,
        behavior: AppBehavior,
        size: usize,
    },
    CrashApp {
        app: usize,
        mode: CrashMode,
        count: usize,
        size: usize,
    },
    /// Suspends the trace's clock. By default it concerns every honest validator that runs.
    Wait {
        until: Condition,
        validator: Option<ValidatorList>,
    },
    /// Reads back everything certified so far, and suspends the trace's clock meanwhile.
    Audit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Restart,
    Pause,
    Resume,
    Wipe,
    Snapshot,
    Restore,
    Corrupt,
    FillDisk,
    FreeDisk,
}

/// What happens around each SIGKILL of an app's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashMode {
    Kill,
    MovedDirectory,
    /// The process is stopped while another one posts, and then continues with its outdated chain.
    StaleWriter,
    /// Only the key, the grant and the token file survive, without write permission.
    ReadOnlyFiles,
    /// A second process posts while the first one does.
    TwoProcesses,
    /// The process is a gateway with a window of blocks in flight. Only its key, grant and token file
    /// survive, and a validator restarts before or while the next one starts.
    LostDirectory,
    /// Like `LostDirectory`, with a `fast_quorum` of `q`.
    LostDirectoryWithFastQuorum,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Every earlier event has finished, apart from those that `Stop` ends.
    Idle,
    Voting,
    /// Ready, and reporting no problem. After a wipe, the history records the blobs that it then lacks.
    Ready,
    /// Reporting a problem, such as a full disk.
    Problem,
    /// Has repaired a fragment since its last `Corrupt`.
    Scrubbed,
    /// Serves a valid fragment of every blob certified so far.
    Repaired,
    /// Has served the blob of every hidden certificate. Fails for a blob that took over 60 s.
    Spread,
}

/// One index, or a list of indexes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "OneOrMany")]
pub struct ValidatorList(pub Vec<ValidatorIndex>);

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "expected a validator index from 0 to 65535, or a list of them"
)]
enum OneOrMany {
    One(ValidatorIndex),
    Many(Vec<ValidatorIndex>),
}

impl From<OneOrMany> for ValidatorList {
    fn from(value: OneOrMany) -> Self {
        match value {
            OneOrMany::One(index) => Self(vec![index]),
            OneOrMany::Many(indexes) => Self(indexes),
        }
    }
}

/// Who holds an app's key. Two holders would make an honest app equivocate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppRole {
    Honest,
    Dishonest,
    Crashing,
}

/// A checked trace, and what its network needs.
#[derive(Debug, Default)]
pub struct Trace {
    pub events: Vec<TraceEvent>,
    pub app_count: usize,
    pub app_roles: BTreeMap<usize, AppRole>,
    pub byzantine_validators: BTreeSet<ValidatorIndex>,
    /// The validators of `FillDisk`, which must never fill the host's disk.
    pub small_disk_validators: BTreeSet<ValidatorIndex>,
    killed_validators: BTreeSet<ValidatorIndex>,
    snapshot_validators: BTreeSet<ValidatorIndex>,
}

impl Trace {
    pub fn parse(
        mut input: impl BufRead,
        thresholds: Thresholds,
        max_blob_bytes: u64,
    ) -> Result<Self> {
        let (mut trace, mut line) = (Self::default(), String::new());
        for line_number in 1_u64.. {
            line.clear();
            let mut parse_line = || {
                let length = input
                    .by_ref()
                    .take(MAX_LINE_BYTES + 1)
                    .read_line(&mut line)?;
                ensure!(
                    length as u64 <= MAX_LINE_BYTES,
                    "the line exceeds {MAX_LINE_BYTES} bytes"
                );
                let text = line.trim_start_matches('\u{feff}').trim();
                if !text.is_empty() {
                    // Through a value, so that a field's error names no misleading line of its own.
                    let value: serde_json::Value =
                        serde_json::from_str(text).context("invalid JSON")?;
                    trace.push_event(serde_json::from_value(value)?, thresholds, max_blob_bytes)?;
                }
                Ok(length == 0)
            };
            if parse_line().with_context(|| format!("line {line_number}"))? {
                break;
            }
        }
        Ok(trace)
    }

    pub fn push_event(
        &mut self,
        event: TraceEvent,
        thresholds: Thresholds,
        max_blob_bytes: u64,
    ) -> Result<()> {
        let (at_ms, previous_ms) = (event.at_ms, self.events.last().map_or(0, |last| last.at_ms));
        ensure!(
            at_ms >= previous_ms,
            "at_ms is {at_ms}, but the previous event is at {previous_ms}"
        );
        ensure!(
            at_ms <= MAX_TIME_MS,
            "at_ms is {at_ms}, and the limit is {MAX_TIME_MS}"
        );
        ensure!(
            self.events.len() < MAX_EVENT_COUNT,
            "the trace exceeds {MAX_EVENT_COUNT} events"
        );
        let validator_count = thresholds.validator_count();
        for index in event.step.list_validators() {
            ensure!(
                index.to_usize() < validator_count,
                "validator {index} is not below the validator count {validator_count}"
            );
        }
        let only = |app: usize| app..app.saturating_add(1);
        let (apps, role, size) = match event.step {
            Step::Post { app, size } => (only(app), Some(AppRole::Honest), size),
            Step::Load { apps, size, .. } => (0..apps, Some(AppRole::Honest), size),
            Step::Attack { app, size, .. } => (only(app), Some(AppRole::Dishonest), size),
            Step::CrashApp { app, size, .. } => (only(app), Some(AppRole::Crashing), size),
            Step::Replay { from, to, .. } if to < from => bail!("to is {to}, below from {from}"),
            Step::Read { app, .. } | Step::Head { app } | Step::Replay { app, .. } => {
                (only(app), None, 0)
            }
            _ => (0..0, None, 0),
        };
        ensure!(
            size as u64 <= max_blob_bytes,
            "size is {size}, and the network's limit is {max_blob_bytes} bytes"
        );
        self.add_apps(apps, role)?;
        match &event.step {
            Step::Byzantine { validator, .. } => self.byzantine_validators.extend(&validator.0),
            Step::Fault { action, validator } => {
                validator
                    .0
                    .iter()
                    .try_for_each(|index| self.add_fault(*action, *index))?;
            }
            _ => {}
        }
        self.events.push(event);
        Ok(())
    }

    fn add_apps(&mut self, apps: Range<usize>, role: Option<AppRole>) -> Result<()> {
        ensure!(
            apps.end <= MAX_APP_COUNT,
            "app {} is not below the limit of {MAX_APP_COUNT} apps",
            apps.end.saturating_sub(1)
        );
        self.app_count = self.app_count.max(apps.end);
        for (app, role) in apps.filter_map(|app| Some((app, role?))) {
            let first_role = *self.app_roles.entry(app).or_insert(role);
            ensure!(
                first_role == role,
                "app {app} has the role {role:?} here and {first_role:?} earlier"
            );
        }
        Ok(())
    }

    fn add_fault(&mut self, action: FaultAction, index: ValidatorIndex) -> Result<()> {
        use FaultAction::*;
        let needs_kill = matches!(action, Wipe | Snapshot | Restore);
        ensure!(
            !needs_kill || self.killed_validators.contains(&index),
            "{action:?} needs validator {index} to be killed first"
        );
        match action {
            Kill => drop(self.killed_validators.insert(index)),
            Restart => drop(self.killed_validators.remove(&index)),
            Snapshot => drop(self.snapshot_validators.insert(index)),
            FillDisk => drop(self.small_disk_validators.insert(index)),
            Restore => ensure!(
                self.snapshot_validators.contains(&index),
                "validator {index} has no snapshot to restore"
            ),
            Pause | Resume | Wipe | Corrupt | FreeDisk => {}
        }
        Ok(())
    }
}

impl Step {
    pub fn list_validators(&self) -> &[ValidatorIndex] {
        match self {
            Self::Fault { validator, .. }
            | Self::Byzantine { validator, .. }
            | Self::Wait {
                validator: Some(validator),
                ..
            }
            | Self::Read {
                exclude: validator, ..
            } => &validator.0,
            _ => &[],
        }
    }
}
