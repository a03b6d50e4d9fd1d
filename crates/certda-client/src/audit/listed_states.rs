//! The sequences whose certificates an inventory listed. A final state that is not among them has
//! expired, or still lacks a certificate of its own (S14).

use certda_core::{AppId, StateHeader};
use std::collections::BTreeMap;
use std::ops::Range;

/// Maps the start of each run of consecutive sequences to its exclusive end.
#[derive(Default)]
pub(super) struct ListedStates(BTreeMap<(AppId, u64), u64>);

impl ListedStates {
    pub fn insert_state(&mut self, header: &StateHeader) {
        let (app_id, sequence) = (header.app_id, header.sequence);
        let start = match self.0.range((app_id, 0)..=(app_id, sequence)).next_back() {
            Some((_, &end)) if end > sequence => return,
            Some((&(_, start), &end)) if end == sequence => start,
            _ => sequence,
        };
        let next_sequence = sequence.saturating_add(1);
        let end = self.0.remove(&(app_id, next_sequence));
        self.0.insert((app_id, start), end.unwrap_or(next_sequence));
    }

    /// The unlisted sequences of `app_id` below `state_count`, ascending.
    pub fn list_gaps(&self, app_id: AppId, state_count: u64) -> Vec<Range<u64>> {
        let (mut gaps, mut gap_start) = (Vec::new(), 0);
        for (&(_, start), &end) in self.0.range((app_id, 0)..(app_id, state_count)) {
            gaps.push(gap_start..start);
            gap_start = end;
        }
        gaps.push(gap_start..state_count);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }
}
