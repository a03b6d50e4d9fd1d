//! The state certificates that are in the log and not yet in the store's index, which shows committed
//! records only. A read by sequence waits for those that it would miss, and for no other record.

use certda_core::{AppId, Record};
use certda_store::LogPosition;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::ops::Range;

struct UncommittedState {
    app_id: AppId,
    sequence: u64,
    position: LogPosition,
}

/// In the order of the appends. Those of the last two commits remain, so a scan is short.
#[derive(Default)]
pub(crate) struct UncommittedStates(Mutex<VecDeque<UncommittedState>>);

impl UncommittedStates {
    /// Adds the state certificates among `records`, which `position` covers.
    pub fn add_records(
        &self,
        records: &[Record],
        position: LogPosition,
        get_synced_position: impl Fn() -> LogPosition,
    ) {
        for record in records {
            if let Record::Certificate(certificate) = record
                && let Some(header) = certificate.subject.state_header()
            {
                let synced_position = get_synced_position();
                let mut states = self.0.lock();
                while (states.front()).is_some_and(|state| state.position <= synced_position) {
                    states.pop_front();
                }
                states.push_back(UncommittedState {
                    app_id: header.app_id,
                    sequence: header.sequence,
                    position,
                });
            }
        }
    }

    /// The sequence and the position of each of the app's states in `sequences` after `synced_position`.
    pub fn list_states(
        &self,
        app_id: AppId,
        sequences: Range<u64>,
        synced_position: LogPosition,
    ) -> Vec<(u64, LogPosition)> {
        let states = self.0.lock();
        let selected = states.iter().filter(|state| {
            state.app_id == app_id
                && sequences.contains(&state.sequence)
                && state.position > synced_position
        });
        Vec::from_iter(selected.map(|state| (state.sequence, state.position)))
    }
}
