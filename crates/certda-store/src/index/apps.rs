//! An app's entry in the index. One that has not changed since an earlier format version keeps it.

use super::{Index, Progress, keys, unseal_entry, version_1};
use crate::disk::Changes;
use crate::envelope::{read_version, seal_value, unseal_value};
use crate::retention::ExpiryClock;
use certda_core::{AppId, AppState, Intents, Timestamp, encode};
use std::io;

const ENTRY_NAME: &str = "an app's state";

pub(super) fn encode_app(app_id: AppId, state: &AppState) -> Vec<u8> {
    let unresolved = &state.unresolved;
    seal_value(&(
        (app_id, state, unresolved),
        (&state.attested, state.debt, &state.intents),
        (&unresolved.renewals, &unresolved.earlier_blobs),
        state.grant_standing,
    ))
}

pub(super) fn decode_app(bytes: &[u8]) -> io::Result<(AppId, AppState)> {
    let ((app_id, mut state, unresolved), later_fields, later_votes, standing): (
        (_, AppState, _),
        _,
        _,
        _,
    ) = match read_version(bytes) {
        Some(1) => return version_1::decode_app(bytes),
        Some(2 | 3) => {
            // The second group of fields is new in version 3, and the third in its last builds.
            let (first_fields, (attested, debt, round, accepted), later_votes) =
                if let Some(entry) = unseal_value(bytes, ENTRY_NAME)? {
                    entry
                } else if let Some((first, second)) = unseal_value(bytes, ENTRY_NAME)? {
                    (first, second, Default::default())
                } else {
                    let first = unseal_entry(bytes, ENTRY_NAME)?;
                    (first, Default::default(), Default::default())
                };
            let (app_id, (grant, head, locks, equivocation, fence), unresolved) = first_fields;
            let state = AppState {
                grant,
                head,
                locks,
                equivocation,
                fence,
                ..AppState::EMPTY
            };
            let intents = Intents {
                round,
                accepted,
                mark: None,
            };
            (
                (app_id, state, unresolved),
                (attested, debt, intents),
                later_votes,
                Default::default(),
            )
        }
        _ => unseal_entry(bytes, ENTRY_NAME)?,
    };
    state.unresolved = unresolved;
    (state.unresolved.renewals, state.unresolved.earlier_blobs) = later_votes;
    (state.attested, state.debt, state.intents) = later_fields;
    state.grant_standing = standing;
    // Version 3 also kept the intent of the head.
    state.intents.remove_below(state.next_sequence());
    Ok((app_id, state))
}

impl Index {
    /// A checkpoint of the apps' states, the agreement and the clock, without any segment. Reads no file.
    pub fn encode_lock_entries(&self, clock: ExpiryClock, horizon: Timestamp) -> Changes {
        let progress = Progress {
            cursor: self.progress.cursor,
            app_count: self.apps.count_apps() as u64,
            clock,
            horizon,
            ..Progress::default()
        };
        let app_entries = (self.apps.copy_states().into_iter()).map(|(app_id, state)| {
            (
                keys::encode_app_key(app_id),
                Some(encode_app(app_id, &state)),
            )
        });
        let other_entries = [
            (keys::AGREEMENT_KEY, self.tables.agreement_entry.clone()),
            (keys::LOG_ID_KEY, self.log_id.as_ref().map(encode)),
            (keys::CHECKPOINT_KEY, Some(seal_value(&progress))),
        ];
        (app_entries.chain(other_entries.map(|(key, value)| (key.to_vec(), value)))).collect()
    }
}
