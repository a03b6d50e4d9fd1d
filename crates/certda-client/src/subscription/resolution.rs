//! Up to which time the validators' feeds have reported each app's states. See journal/streams.md.

use super::Checkpoint;
use certda_core::{AppId, EpochAnswers, Timestamp, UnresolvedApp};
use std::collections::BTreeMap;
use std::time::Duration;

/// A validator whose time is further behind the quorum's is left out, like a silent one. Correct
/// ones differ by the intervals between their answers.
const MAX_VALIDATOR_LAG: Duration = Duration::from_secs(30);

/// One validator's word, as in `HeadChanges`, or a quorum's.
pub(super) struct Resolution {
    pub resolved_until: Timestamp,
    pub unresolved_apps: Vec<UnresolvedApp>,
}

impl Resolution {
    /// Any `q` validators of one epoch include a correct voter of each certificate (H4), so what `q`
    /// of them say about an app holds for all its certificates. `None` with fewer answers.
    pub fn from_answers(answers: &EpochAnswers<Self>) -> Option<Self> {
        let quorum = answers.network().thresholds().quorum();
        let mut answers = Vec::from_iter(answers.answers().values());
        answers.sort_by_key(|answer| answer.resolved_until);
        let min_time = answers.iter().nth_back(quorum - 1)?.resolved_until - MAX_VALIDATOR_LAG;
        answers.retain(|answer| answer.resolved_until >= min_time);

        let mut reports = BTreeMap::<AppId, Vec<&UnresolvedApp>>::new();
        for app in answers.iter().flat_map(|answer| &answer.unresolved_apps) {
            reports.entry(app.app_id).or_default().push(app);
        }
        // A quorum remains without this many reports, so each bound omits the worst ones.
        let spare_count = answers.len() - quorum;
        let merge_reports = |(app_id, mut reports): (_, Vec<&UnresolvedApp>)| {
            reports.sort_by_key(|report| report.resolved_until);
            let resolved_until = reports.get(spare_count)?.resolved_until;
            reports.sort_by_key(|report| report.latest_timestamp);
            Some(UnresolvedApp {
                app_id,
                resolved_until,
                latest_timestamp: reports.iter().nth_back(spare_count)?.latest_timestamp,
            })
        };
        Some(Self {
            resolved_until: answers[0].resolved_until,
            unresolved_apps: reports.into_iter().filter_map(merge_reports).collect(),
        })
    }

    /// A validator could otherwise count as several by repeating an app.
    pub fn from_report(resolved_until: Timestamp, mut unresolved_apps: Vec<UnresolvedApp>) -> Self {
        unresolved_apps.sort_by_key(|app| (app.app_id, app.resolved_until));
        unresolved_apps.dedup_by(|repeated, first| {
            let is_repeated = repeated.app_id == first.app_id;
            if is_repeated {
                first.latest_timestamp = first.latest_timestamp.max(repeated.latest_timestamp);
            }
            is_repeated
        });
        Self {
            resolved_until,
            unresolved_apps,
        }
    }

    pub fn get_earliest_time(&self) -> Timestamp {
        let times = self.unresolved_apps.iter().map(|app| app.resolved_until);
        times.fold(self.resolved_until, Timestamp::min)
    }

    /// Moves each app of `checkpoint` as far as this resolution allows. A vote that is older than an
    /// app's time by more than `max_backdating` is neither for a state from that time on, nor for a descendant.
    pub fn advance_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        max_backdating: Duration,
    ) -> Checkpoint {
        let mut times = checkpoint.exceptions.clone();
        (times.values_mut()).for_each(|time| *time = self.resolved_until.max(*time));
        for app in &self.unresolved_apps {
            let time = checkpoint.get_start_time(app.app_id);
            if app.latest_timestamp >= time - max_backdating {
                let resolved_until = app.resolved_until.min(self.resolved_until);
                times.insert(app.app_id, time.max(resolved_until));
            }
        }
        let since = checkpoint.since.max(self.resolved_until);
        Checkpoint::from_times(since, checkpoint.since, times)
    }
}
