//! What one app has sent and received, and its chain at the end.

use super::messages::{Breakpoint, ContentId, HeaderSummary, Operation, Outcome};
use serde::Serialize;

/// Microseconds since the app's start, on the app's clock. A call starts before its command is sent,
/// and an event happens once it has been read.
pub type Time = u128;

#[derive(Clone, Debug, Serialize)]
pub struct Call {
    pub process_index: usize,
    pub block_index: Option<usize>,
    pub operation: Operation,
    pub started_at: Time,
    /// `Time::MAX` while the call is open.
    pub ended_at: Time,
    pub outcome: Option<Outcome>,
    /// Its process had a breakpoint, or was paused, while the call was open.
    pub is_obstructed: bool,
}

/// What the app intends to add to its chain once, however many calls that takes.
#[derive(Clone, Debug, Serialize)]
pub struct Block {
    pub content: ContentId,
    /// For its next call.
    pub sequence: Option<u64>,
    pub certified_sequence: Option<u64>,
    /// The app does not retry it.
    pub is_abandoned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// SIGKILL.
    Kill,
    /// SIGSTOP. Its delayed requests are sent after SIGCONT.
    Pause,
    /// The process keeps running, and its requests arrive during or after a successor's takeover.
    Delay,
    /// The calls' futures are dropped, and the process stays in use.
    Cancel,
}

#[derive(Clone, Debug, Serialize)]
pub struct Interruption {
    pub time: Time,
    pub process_index: usize,
    pub action: Action,
    pub breakpoint: Breakpoint,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct AppRecord {
    /// The app has lowered `fast_quorum`, and a faulty validator may stay silent for a whole call.
    pub may_wait: bool,
    /// More than `f` validators are down at times, so a call may time out.
    pub has_outages: bool,
    pub blocks: Vec<Block>,
    pub calls: Vec<Call>,
    pub interruptions: Vec<Interruption>,
    pub announcements: Vec<(Time, HeaderSummary)>,
    pub signed_headers: Vec<HeaderSummary>,
    /// As a reader got it, by sequence.
    pub chain: Vec<HeaderSummary>,
    pub read_failures: Vec<String>,
    /// A reader got an equivocation proof.
    pub is_accused: bool,
    /// Why the app stopped early.
    pub failure: Option<String>,
}

impl Call {
    pub fn get_certified_header(&self) -> Option<&HeaderSummary> {
        match &self.outcome {
            Some(Outcome::Certified(header)) => Some(header),
            _ => None,
        }
    }

    /// An open call's outcome is unknown too.
    pub fn has_unknown_outcome(&self) -> bool {
        self.outcome.as_ref().is_none_or(Outcome::is_unknown)
    }

    pub fn matches_header(&self, header: &HeaderSummary) -> bool {
        matches!(self.operation, Operation::Post { content, sequence, .. }
            if content == header.content && sequence.is_none_or(|own| own == header.sequence))
    }

    pub fn may_have_added(&self, header: &HeaderSummary) -> bool {
        self.matches_header(header)
            && (self.has_unknown_outcome() || self.get_certified_header() == Some(header))
    }
}
