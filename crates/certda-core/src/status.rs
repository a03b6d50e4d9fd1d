//! What a validator reports about itself.

use crate::{BootId, DraftId, Epoch, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ValidatorState {
    /// Does not vote yet.
    CatchingUp,
    /// Votes, and is comparing its inventory or restoring fragments.
    Repairing,
    /// Votes, and has restored what its last full comparison found missing. With no recorded loss,
    /// uncertified blobs may still await repair.
    Ready,
}

/// A validator's own, unverifiable report.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct ValidatorStatus {
    pub state: ValidatorState,
    pub boot_id: BootId,
    pub time: Timestamp,
    /// Why the validator needs its operator: a full, failed or stalled disk, a skewed clock, or too
    /// few descriptors.
    pub problem: Option<String>,
    /// Whether a current proposal would get a vote: it has caught up, its disk completes writes, the
    /// writers' timestamps are in its vote window, and its peers reach it. Writes succeed while a
    /// quorum reports this.
    pub accepts_writes: bool,
    /// What else needs attention: a slow disk, undecided blobs, or links that work in one direction.
    pub warning: Option<String>,
    /// Set unless `state` is `Ready`.
    pub recovery: Option<RecoveryProgress>,
    /// The version of the validator's build.
    pub version: String,
    pub app_count: u64,
    pub stored_bytes: u64,
    /// Blobs whose fragment is missing, without uncertified ones that repair has given up.
    pub repair_backlog: u64,
    /// The remaining fields count from the start of the process.
    pub vote_count: u64,
    pub repaired_fragment_count: u64,
    pub repaired_bytes: u64,
    /// Frame bytes exchanged with other validators, and with everyone else.
    pub peer_bytes_received: u64,
    pub client_bytes_received: u64,
    /// User and kernel time.
    pub cpu_time_us: u64,
    pub resident_bytes: u64,
    pub epoch: Epoch,
    pub agreement: AgreementStatus,
    /// The apps for which it neither votes nor counts, since its recovery met an unconfirmed head.
    pub suspended_app_count: u64,
    /// The time by which it deletes expired data, or 0 just after its start. Unlike `time`, it follows a
    /// forward step of the clocks only gradually.
    pub deletion_time: Timestamp,
}

impl ValidatorStatus {
    /// Whether the validator has recovered, votes and serves reads. The state `Ready` alone also
    /// holds with a failed disk or a wrong clock.
    pub fn is_ready_and_healthy(&self) -> bool {
        self.state == ValidatorState::Ready && self.accepts_writes && self.problem.is_none()
    }
}

/// A validator's part in the choice of the next amendment.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct AgreementStatus {
    /// It approves only a draft with a later attempt.
    pub current_attempt: Timestamp,
    /// That of its highest reservation. The next attempt can be approved whatever the clocks show.
    #[serde(default)]
    pub reserved_attempt: Timestamp,
    /// The draft that its operator has approved last.
    pub approval: Option<DraftId>,
    /// A draft that a quorum has approved. It approves no other amendment.
    pub lock: Option<DraftId>,
    /// It approves and commits nothing, since it has lost data.
    pub is_recovering: bool,
}

/// The current step of a validator that is not ready.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct RecoveryProgress {
    /// What the validator waits for, with the counts and their unit.
    pub reason: String,
    pub completed_count: u64,
    /// 0 if the size of the step is unknown.
    pub total_count: u64,
}
