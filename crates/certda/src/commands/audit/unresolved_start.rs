//! Where the runs of an export were asked to start, until a run has recorded that as a request.

use certda_core::{AppId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each field is the minimum over the runs that have read no head. Times are by the local clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnresolvedStart {
    /// The time that `--since` named.
    pub since: Option<Timestamp>,
    /// The first sequence of a run without `--since`.
    pub from: Option<u64>,
    pub started_at: Option<Timestamp>,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnresolvedStarts {
    /// That of the runs with `--all`. An entry of `apps` includes it.
    all: UnresolvedStart,
    apps: BTreeMap<AppId, UnresolvedStart>,
}

/// The minimum of the values that are present.
pub fn get_minimum<T: Ord>(first: Option<T>, second: Option<T>) -> Option<T> {
    first.into_iter().chain(second).min()
}

impl UnresolvedStart {
    fn merge_start(&mut self, other: Self) {
        self.since = get_minimum(self.since, other.since);
        self.from = get_minimum(self.from, other.from);
        self.started_at = get_minimum(self.started_at, other.started_at);
    }
}

impl UnresolvedStarts {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn get_start(&self, app_id: AppId) -> UnresolvedStart {
        self.apps.get(&app_id).copied().unwrap_or(self.all)
    }

    /// Records `start` for `app_ids`, or for all apps if it is empty.
    pub fn add_start(&mut self, app_ids: &[AppId], start: UnresolvedStart) {
        if app_ids.is_empty() {
            self.all.merge_start(start);
            (self.apps.values_mut()).for_each(|app| app.merge_start(start));
        }
        for &app_id in app_ids {
            (self.apps.entry(app_id).or_insert(self.all)).merge_start(start);
        }
    }

    /// Removes the entries of `app_ids`, or everything if it is empty.
    pub fn remove_starts(&mut self, app_ids: &[AppId]) {
        match app_ids {
            [] => *self = Self::default(),
            _ => self.apps.retain(|app_id, _| !app_ids.contains(app_id)),
        }
    }

    /// Gives `app_id` no start, not even that of `--all`.
    pub fn exclude_app(&mut self, app_id: AppId) {
        self.apps.insert(app_id, UnresolvedStart::default());
    }
}
