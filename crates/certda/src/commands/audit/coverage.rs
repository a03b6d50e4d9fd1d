//! The range that a replay was asked for, and how much of it is verified.

use super::manifest::AppRequest;
use crate::exit::ExitReason;
use anyhow::Result;
use certda_client::ReplayItem;
use certda_core::AppId;
use serde::Serialize;
use std::collections::BTreeMap;

/// The first block of an app that a replay should have verified, and has not.
#[derive(Clone, Copy, Serialize)]
pub struct UnverifiedState {
    pub app_id: AppId,
    pub sequence: u64,
}

pub struct AppCoverage {
    pub request: AppRequest,
    /// The sequence after the last one that was verified or had expired.
    pub next_sequence: u64,
    /// The end of the sequences that were locked at the start, or that `--to` demands, and are not ruled out.
    pub locked_end_sequence: u64,
    /// Whether `--from oldest` may still move the start.
    pub is_before_first_block: bool,
    /// Whether a follower is retrying a read that has timed out.
    pub is_unavailable: bool,
    /// Whether the replay failed at a state that exists or may exist.
    pub has_failed: bool,
    /// Whether that failure is an expiry or a broken link, which another run would repeat.
    pub has_permanent_error: bool,
    pub has_equivocation: bool,
    /// Whether the validators did not know the app at the start, and no state has arrived since.
    pub is_unknown: bool,
    /// The sequence after the last state that is known to exist, or is locked and precedes the range.
    pub state_count: u64,
    /// The sequence up to which the progress bar's length counts the app's blocks.
    pub counted_end_sequence: u64,
}

impl AppCoverage {
    pub fn record_item(&mut self, item: &ReplayItem) {
        if let Some((sequence, _)) = item.get_last_state() {
            self.next_sequence = sequence.saturating_add(1);
            self.state_count = self.state_count.max(self.next_sequence);
            self.is_unknown = false;
        }
        if let ReplayItem::UnavailableSequence(sequence) = item {
            self.is_unavailable = sequence.is_some();
        }
    }

    pub fn has_unknown_end(&self) -> bool {
        self.is_unavailable
            || self.has_failed
            || self.next_sequence.max(self.request.end_sequence) < self.locked_end_sequence
    }

    /// Whether another run may verify more of an incomplete app. After its last certified state, an
    /// equivocation can leave a state pending for ever.
    pub fn is_retryable(&self, is_pending: bool) -> bool {
        let is_at_pending_end = !self.is_unavailable
            && (is_pending || !self.has_failed)
            && self.next_sequence >= self.request.end_sequence;
        !(self.has_permanent_error || (self.has_equivocation && is_at_pending_end))
    }

    pub fn is_complete(&self) -> bool {
        !(self.is_unavailable || self.has_failed)
            && self.next_sequence >= self.request.end_sequence.max(self.locked_end_sequence)
    }
}

/// Turns blocks that were not verified into exit code 3.
pub fn check_no_unverified_states(states: &[UnverifiedState]) -> Result<()> {
    let Some(UnverifiedState { app_id, sequence }) = states.first() else {
        return Ok(());
    };
    Err(ExitReason::Unavailable.to_error(format!(
        "apps whose replay ended early: {}, the first before sequence {sequence} of app {app_id}; \
         run the replay again",
        states.len()
    )))
}

/// Turns a replay that had nothing to verify into exit code 4: one of an unknown app, or one whose
/// apps all have fewer than `min_state_count` states.
pub fn check_range_exists(apps: &BTreeMap<AppId, AppCoverage>, min_state_count: u64) -> Result<()> {
    let state_count = apps.values().map(|app| app.state_count).max().unwrap_or(0);
    let message = match apps.iter().find(|(_, app)| app.is_unknown) {
        Some((app_id, _)) => format!("the validators did not know app {app_id}"),
        None if state_count < min_state_count => {
            format!("--from is beyond the head: no selected app has more than {state_count} states")
        }
        None => return Ok(()),
    };
    Err(ExitReason::NotFound.to_error(message))
}
