//! The apps' states as of the last folded record. The validator has a copy of each, so those of idle
//! apps are kept encoded, in a fraction of the memory.

use super::apps::{decode_app, encode_app};
use certda_core::{AppId, AppState, Record, apply_to_apps};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// No app is in both maps.
#[derive(Default)]
pub(crate) struct AppTable {
    active: BTreeMap<AppId, Box<AppState>>,
    /// Each entry has been decoded before.
    idle: BTreeMap<AppId, Box<[u8]>>,
    /// The idle apps with a lock or an intent.
    unfinished: BTreeSet<AppId>,
    /// The active apps that have changed since the last checkpoint.
    changed: BTreeSet<AppId>,
}

fn decode_idle(entry: &[u8]) -> AppState {
    (decode_app(entry).expect("an idle entry has been decoded before")).1
}

fn has_unfinished_header(state: &AppState) -> bool {
    !state.locks.is_empty() || !state.intents.accepted.is_empty()
}

impl AppTable {
    pub fn count_apps(&self) -> usize {
        self.active.len() + self.idle.len()
    }

    /// `entry` is from the checkpoint, and decodes to `state`.
    pub fn insert_idle(&mut self, app_id: AppId, entry: &[u8], state: &AppState) {
        self.idle.insert(app_id, entry.into());
        (self.unfinished).extend(has_unfinished_header(state).then_some(app_id));
    }

    /// The states with a lock or an intent.
    pub fn list_unfinished_states(&self) -> impl Iterator<Item = Cow<'_, AppState>> {
        let active = (self.active.values()).filter(|state| has_unfinished_header(state));
        let idle = (self.unfinished.iter()).filter_map(|app_id| self.get_state(*app_id));
        active.map(|state| Cow::Borrowed(&**state)).chain(idle)
    }

    pub fn get_state(&self, app_id: AppId) -> Option<Cow<'_, AppState>> {
        match self.active.get(&app_id) {
            Some(state) => Some(Cow::Borrowed(state)),
            None => Some(Cow::Owned(decode_idle(self.idle.get(&app_id)?))),
        }
    }

    pub fn copy_states(&self) -> BTreeMap<AppId, AppState> {
        let active = (self.active.iter()).map(|(app_id, state)| (*app_id, AppState::clone(state)));
        let idle = (self.idle.iter()).map(|(app_id, entry)| (*app_id, decode_idle(entry)));
        active.chain(idle).collect()
    }

    /// The next checkpoint writes the state.
    pub fn change_state(&mut self, app_id: AppId) -> Option<&mut AppState> {
        self.activate_app(app_id);
        let state = self.active.get_mut(&app_id)?;
        self.changed.insert(app_id);
        Some(state)
    }

    pub fn apply_record(&mut self, record: &Record) {
        if let Some(app_id) = record.app_id() {
            self.activate_app(app_id);
            self.changed.extend(apply_to_apps(&mut self.active, record));
        }
    }

    fn activate_app(&mut self, app_id: AppId) {
        if let Some(entry) = self.idle.remove(&app_id) {
            self.unfinished.remove(&app_id);
            self.active.insert(app_id, Box::new(decode_idle(&entry)));
        }
    }

    /// Passes the entry of each changed app to `save_entry`. The other apps become idle.
    pub fn save_changes(&mut self, mut save_entry: impl FnMut(AppId, Vec<u8>)) {
        let changed = std::mem::take(&mut self.changed);
        self.active.retain(|app_id, state| {
            let entry = encode_app(*app_id, state);
            if changed.contains(app_id) {
                save_entry(*app_id, entry);
                return true;
            }
            let is_exact = decode_app(&entry).is_ok_and(|(_, decoded)| decoded == **state);
            self.idle.extend(is_exact.then(|| (*app_id, entry.into())));
            (self.unfinished).extend((is_exact && has_unfinished_header(state)).then_some(*app_id));
            !is_exact
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::Timestamp;

    #[test]
    fn an_app_is_encoded_after_a_checkpoint_without_a_change_and_keeps_its_state() {
        let (mut table, app_id) = (AppTable::default(), AppId([1; 32]));
        let mut saved_count = 0;
        for timestamp in [Timestamp(7), Timestamp(9), Timestamp(8)] {
            table.apply_record(&Record::Fence { app_id, timestamp });
            for expected_idle_count in [0, 1] {
                table.save_changes(|_, _| saved_count += 1);
                assert_eq!(table.idle.len(), expected_idle_count);
                assert_eq!(table.count_apps(), 1);
            }
        }
        assert_eq!(saved_count, 3);
        assert_eq!(table.get_state(app_id).unwrap().fence, Some(Timestamp(9)));
    }
}
