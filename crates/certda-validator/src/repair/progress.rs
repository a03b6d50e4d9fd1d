//! The stage that the latest full comparison has reached, on which denials (S7) and `ready` depend.

use super::rounds::RoundProgress;
use crate::validator::Validator;
use certda_core::RecoveryProgress;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

/// The losses that a full comparison covers. It is out of date once a count rises. No
/// count falls, so the current comparison is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Comparison {
    pub lock_loss_count: u32,
    pub damage_count: u64,
    /// See `ExpiryCutoff::decrease_count`.
    pub cutoff_decrease_count: u64,
}

/// In ascending order. A stage allows everything that the earlier ones allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// The certificates of enough peers are stored.
    HistoryCompared,
    /// So are the certificates of the votes that those peers had not resolved, if there was a loss.
    Scanned,
    /// So are those of all votes that peers can have added to one from before this validator's start.
    VoteWindowClosed,
    /// So are the fragments that were missing then.
    Restored,
}

#[derive(Default)]
pub(super) struct ComparisonProgress {
    latest: Mutex<Option<(Comparison, Stage)>>,
    /// The highest `lock_loss_count` of a comparison that reached [`Stage::Restored`].
    restored_lock_loss_count: AtomicU32,
    pub rounds: RoundProgress,
}

impl ComparisonProgress {
    /// Has no effect if `comparison` has passed `stage`, or a later comparison has reached any stage.
    pub fn record_stage(&self, comparison: Comparison, stage: Stage) {
        let mut latest = self.latest.lock();
        *latest = Some((comparison, stage)).max(*latest);
        if stage == Stage::Restored {
            (self.restored_lock_loss_count).fetch_max(comparison.lock_loss_count, Ordering::SeqCst);
        }
    }

    pub fn has_unrestored_lock_loss(&self, comparison: Comparison) -> bool {
        comparison.lock_loss_count > self.restored_lock_loss_count.load(Ordering::SeqCst)
    }

    pub fn has_reached(&self, comparison: Comparison, stage: Stage) -> bool {
        (self.latest.lock())
            .is_some_and(|(latest, reached)| latest == comparison && reached >= stage)
    }
}

impl Validator {
    pub(crate) fn describe_comparison(&self) -> RecoveryProgress {
        self.repair.progress.rounds.describe_wait()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAGES: [Stage; 4] = [
        Stage::HistoryCompared,
        Stage::Scanned,
        Stage::VoteWindowClosed,
        Stage::Restored,
    ];

    fn create_comparison(lock_loss_count: u32, damage_count: u64) -> Comparison {
        Comparison {
            lock_loss_count,
            damage_count,
            cutoff_decrease_count: 0,
        }
    }

    fn list_reached(progress: &ComparisonProgress, comparison: Comparison) -> Vec<Stage> {
        let is_reached = |stage: &Stage| progress.has_reached(comparison, *stage);
        STAGES.into_iter().filter(is_reached).collect()
    }

    #[test]
    fn a_stage_includes_the_earlier_stages_only() {
        let (progress, comparison) = (ComparisonProgress::default(), create_comparison(0, 0));
        assert_eq!(list_reached(&progress, comparison), []);
        for (index, stage) in STAGES.into_iter().enumerate() {
            progress.record_stage(comparison, stage);
            assert_eq!(list_reached(&progress, comparison), STAGES[..=index]);
        }
    }

    #[test]
    fn an_earlier_stage_does_not_replace_a_later_one() {
        let (progress, comparison) = (ComparisonProgress::default(), create_comparison(0, 0));
        for stage in STAGES.into_iter().rev() {
            progress.record_stage(comparison, stage);
            assert_eq!(list_reached(&progress, comparison), STAGES);
        }
    }

    #[test]
    fn an_outdated_comparison_neither_advances_nor_replaces_the_current_one() {
        let outdated = create_comparison(1, 1);
        for current in [create_comparison(2, 1), create_comparison(1, 2)] {
            let progress = ComparisonProgress::default();
            progress.record_stage(outdated, Stage::Restored);
            assert_eq!(list_reached(&progress, current), []);
            progress.record_stage(current, Stage::HistoryCompared);
            progress.record_stage(outdated, Stage::Restored);
            assert_eq!(list_reached(&progress, current), [Stage::HistoryCompared]);
            assert_eq!(list_reached(&progress, outdated), []);
        }
    }
}
