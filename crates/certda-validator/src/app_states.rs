//! Every app's state, in shards, so that decisions for different apps run in parallel.

use certda_core::{AppId, AppState, Record, apply_to_apps};
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::ops::{Bound, Deref};

const SHARD_COUNT: usize = 16;

static EMPTY_STATE: AppState = AppState::EMPTY;

type States = BTreeMap<AppId, Box<AppState>>;

/// Aligned, so that two cores which lock different shards share no cache line.
#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<States>);

/// The shards are ranges of ids, so their concatenation is in ascending order.
fn compute_shard_index(app_id: AppId) -> usize {
    usize::from(app_id.0[0]) * SHARD_COUNT / 256
}

/// A thread holds at most one guard at a time.
pub(crate) struct AppStates([Shard; SHARD_COUNT]);

impl AppStates {
    pub fn new(states: BTreeMap<AppId, AppState>) -> Self {
        let mut shards: [Shard; SHARD_COUNT] = Default::default();
        for (app_id, state) in states {
            (shards[compute_shard_index(app_id)].0.get_mut()).insert(app_id, Box::new(state));
        }
        Self(shards)
    }

    pub fn lock_all(&self) -> AllAppsGuard<'_> {
        AllAppsGuard(self.0.each_ref().map(|shard| shard.0.lock()))
    }

    pub fn lock_one(&self, app_id: AppId) -> AppGuard<'_> {
        let states = self.0[compute_shard_index(app_id)].0.lock();
        AppGuard { app_id, states }
    }
}

pub(crate) trait StatesGuard {
    /// Whether this guard holds the state that `record` can change.
    fn covers_record(&self, record: &Record) -> bool;

    /// `record` is covered.
    fn apply_record(&mut self, record: &Record);
}

/// Dereferences to one app's state, which is empty for an app that has never been seen.
pub(crate) struct AppGuard<'states> {
    app_id: AppId,
    states: MutexGuard<'states, States>,
}

impl Deref for AppGuard<'_> {
    type Target = AppState;

    fn deref(&self) -> &AppState {
        (self.states.get(&self.app_id)).map_or(&EMPTY_STATE, Box::as_ref)
    }
}

impl StatesGuard for AppGuard<'_> {
    fn covers_record(&self, record: &Record) -> bool {
        record.app_id().is_none_or(|app_id| app_id == self.app_id)
    }

    fn apply_record(&mut self, record: &Record) {
        apply_to_apps(&mut self.states, record);
    }
}

/// While it is held, no app's request is decided.
pub(crate) struct AllAppsGuard<'states>([MutexGuard<'states, States>; SHARD_COUNT]);

impl AllAppsGuard<'_> {
    /// The state of `app_id`, which is empty for an app that has never been seen.
    pub fn get_state(&self, app_id: AppId) -> &AppState {
        self.find_state(app_id).unwrap_or(&EMPTY_STATE)
    }

    pub fn find_state(&self, app_id: AppId) -> Option<&AppState> {
        (self.0[compute_shard_index(app_id)].get(&app_id)).map(Box::as_ref)
    }

    pub fn count_apps(&self) -> usize {
        self.0.iter().map(|states| states.len()).sum()
    }

    /// The apps after `after`, ascending.
    pub fn list_apps(&self, after: Option<AppId>) -> impl Iterator<Item = (&AppId, &AppState)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let shards = self.0[after.map_or(0, compute_shard_index)..].iter();
        (shards.flat_map(move |states| states.range((start, Bound::Unbounded))))
            .map(|(app_id, state)| (app_id, &**state))
    }

    /// Those of [`Self::list_apps`] that have a grant or a head. A torn write can keep a lock and
    /// lose the grant before it. No vote left with that lock, and a peer rejects a whole answer that
    /// has an app with no proof of admission.
    pub fn list_admitted(&self, after: Option<AppId>) -> impl Iterator<Item = (&AppId, &AppState)> {
        (self.list_apps(after)).filter(|(_, state)| state.grant.is_some() || state.head.is_some())
    }
}

impl StatesGuard for AllAppsGuard<'_> {
    fn covers_record(&self, _: &Record) -> bool {
        true
    }

    fn apply_record(&mut self, record: &Record) {
        if let Some(app_id) = record.app_id() {
            apply_to_apps(&mut self.0[compute_shard_index(app_id)], record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::Timestamp;

    #[test]
    fn apps_are_listed_in_ascending_order_across_shards() {
        let app_ids = Vec::from_iter((0..=255).step_by(5).map(|byte| AppId([byte; 32])));
        let states = AppStates::new(app_ids.iter().map(|id| (*id, AppState::EMPTY)).collect());
        let apps = states.lock_all();
        assert_eq!(apps.count_apps(), app_ids.len());
        for after in (0..=255).map(|byte| Some(AppId([byte; 32]))).chain([None]) {
            let expected = app_ids.iter().filter(|app_id| Some(**app_id) > after);
            assert!(apps.list_apps(after).map(|(id, _)| id).eq(expected));
        }
    }

    #[test]
    fn both_guards_see_one_state_and_an_app_guard_covers_no_other_app() {
        let (states, app_id) = (AppStates::new(BTreeMap::new()), AppId([200; 32]));
        let timestamp = Timestamp(7);
        let record = Record::Fence { app_id, timestamp };
        assert!(!states.lock_one(AppId([201; 32])).covers_record(&record));
        states.lock_one(app_id).apply_record(&record);
        assert_eq!(states.lock_all().get_state(app_id).fence, Some(timestamp));
    }
}
