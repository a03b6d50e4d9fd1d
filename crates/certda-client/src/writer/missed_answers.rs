//! Which validators did not answer a writer's recent proposals within the grace period.

use certda_core::ValidatorIndex;
use std::collections::{BTreeMap, BTreeSet};

/// A correct validator misses single proposals during congestion.
const MIN_UNRELIABLE_MISS_COUNT: u32 = 2;

/// One bit for each of the last 8 proposals, the latest lowest. Validators without a miss have no entry.
#[derive(Default)]
pub(super) struct MissedAnswers(BTreeMap<ValidatorIndex, u8>);

impl MissedAnswers {
    pub fn record_proposal(&mut self, unanswered: impl Iterator<Item = ValidatorIndex>) {
        self.0.retain(|_, misses| {
            *misses <<= 1;
            *misses != 0
        });
        for validator in unanswered {
            *self.0.entry(validator).or_default() |= 1;
        }
    }

    /// Those that missed the last proposal.
    pub fn list_silent(&self) -> BTreeSet<ValidatorIndex> {
        self.select_validators(|misses| misses & 1 != 0)
    }

    /// Those that missed several recent proposals, even if they answered the last.
    pub fn list_unreliable(&self) -> BTreeSet<ValidatorIndex> {
        self.select_validators(|misses| misses.count_ones() >= MIN_UNRELIABLE_MISS_COUNT)
    }

    fn select_validators(&self, is_selected: impl Fn(u8) -> bool) -> BTreeSet<ValidatorIndex> {
        let selected = self.0.iter().filter(|(_, misses)| is_selected(**misses));
        selected.map(|(validator, _)| *validator).collect()
    }
}
