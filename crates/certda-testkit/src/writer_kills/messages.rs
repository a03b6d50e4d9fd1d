//! The JSON lines between an app and its writer process.

use certda::bench::Payload;
use certda_core::{StateHeader, SubjectHash, ValidatorIndex};
use serde::{Deserialize, Serialize};

const BLOCK_SIZES: [usize; 4] = [1, 3000, 70_000, 300_000];

/// Determines a block's bytes and state root. Equal blocks share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContentId(pub u16);

impl ContentId {
    pub fn create_payload(self) -> Payload {
        let mut seed = [0; 32];
        seed[..2].copy_from_slice(&self.0.to_le_bytes());
        let size = BLOCK_SIZES[usize::from(self.0) % BLOCK_SIZES.len()];
        Payload { seed, size }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderSummary {
    pub sequence: u64,
    pub content: ContentId,
    pub hash: SubjectHash,
    pub previous_hash: SubjectHash,
}

impl From<&StateHeader> for HeaderSummary {
    fn from(header: &StateHeader) -> Self {
        let [low, high, ..] = header.state_root.0;
        Self {
            sequence: header.sequence,
            content: ContentId(u16::from_le_bytes([low, high])),
            hash: header.compute_hash(),
            previous_hash: header.previous_header_hash,
        }
    }
}

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    PostBlob,
    Prepare,
    Confirm,
    Propose,
    Submit,
    Promise,
    StoreCandidate,
    RetrieveCandidate,
    ConfirmCandidate,
    ProposeCandidate,
    Mark,
    /// For a retry's first attempt.
    ReadStates,
}

/// Where the writer's requests stop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Breakpoint {
    pub id: u64,
    pub step: Step,
    /// This many requests of `step` pass first.
    pub skip_count: usize,
    /// The next one reaches only these validators, and no later request reaches any.
    pub receivers: Vec<ValidatorIndex>,
    /// These get no earlier request either.
    pub excluded: Vec<ValidatorIndex>,
    /// The writer does not get the answers of `receivers`.
    pub drops_answers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Synchronize,
    Post {
        content: ContentId,
        sequence: Option<u64>,
        is_two_call: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Call(usize, Operation),
    SetBreakpoint(Breakpoint),
    /// Removes the breakpoint, and sends the requests that it has delayed.
    Continue,
    /// Drops the futures of all calls, and the delayed requests.
    CancelCalls,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Certified(HeaderSummary),
    Synchronized {
        next_sequence: u64,
    },
    Conflict(HeaderSummary),
    SequenceGap {
        next_sequence: u64,
    },
    SequenceRequired {
        equal_sequence: Option<u64>,
        next_sequence: u64,
    },
    /// Any other error that is not retryable.
    Refused(String),
    Preempted,
    Overloaded,
    PendingUnrecoverable,
    /// Any other retryable error.
    TimedOut(String),
    Cancelled,
    Killed,
}

impl Outcome {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Certified(_) => "certified",
            Self::Synchronized { .. } => "synchronized",
            Self::Conflict(_) => "conflict",
            Self::SequenceGap { .. } => "sequence_gap",
            Self::SequenceRequired { .. } => "sequence_required",
            Self::Refused(_) => "refused",
            Self::Preempted => "preempted",
            Self::Overloaded => "overloaded",
            Self::PendingUnrecoverable => "pending_unrecoverable",
            Self::TimedOut(_) => "timed_out",
            Self::Cancelled => "cancelled",
            Self::Killed => "killed",
        }
    }

    /// Whether the call may have added a state that it has not returned.
    pub fn is_unknown(&self) -> bool {
        use Outcome::*;
        matches!(
            self,
            Preempted | Overloaded | PendingUnrecoverable | TimedOut(_) | Cancelled | Killed
        )
    }

    /// The first sequence that the outcome reports as free.
    pub fn get_next_sequence(&self) -> Option<u64> {
        match *self {
            Self::Synchronized { next_sequence }
            | Self::SequenceGap { next_sequence }
            | Self::SequenceRequired { next_sequence, .. } => Some(next_sequence),
            _ => None,
        }
    }
}

/// An event about a request is printed before the request leaves the process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Returned(usize, Outcome),
    /// The intent of a call, as opposed to that of a takeover's candidate.
    Announced(HeaderSummary),
    Signed(HeaderSummary),
    BreakpointHit(u64),
}

impl Event {
    /// Exits if the app has closed the pipe.
    pub fn print_line(&self) {
        let line = serde_json::to_string(self).unwrap_or_default() + "\n";
        if certda::output::write_standard_output(line.as_bytes()).is_err() {
            std::process::exit(1);
        }
    }
}
