//! Numbers each distinct `AppState`, and caches what the product's rules do with each input.

use crate::fixtures::*;
use crate::messages::{Message, Path};
use crate::takeover::FIRST_ROUND;
use certda_core::{
    Accepted, AppState, Attestation, Ed25519Signature, Epoch, Intent, LockKind, Locks, Parameters,
    Record, Refusal, StateHeader, Timestamp, ValidatorIndex, Verified,
};
use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::time::Duration;

/// Later than every signature, and within the vote window of all of them. Every vote has this
/// timestamp, as in a completion.
const NOW: Timestamp = Timestamp(100);

/// An index into a [`StateTable`]. The default is the empty state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Round(u8),
    /// The voting rule decides on it.
    Request(Message),
    /// Its records are applied without a decision, as by a liar.
    Claim(Message),
    /// Of the intent at this sequence.
    Omission(usize),
    /// Leaves what the answer to `GetIntents` has.
    WithoutLocks,
    /// See [`merge_attestations`].
    Attestations {
        peer: StateId,
        voter: u8,
        timestamp: u8,
    },
    /// See [`merge_answer`].
    Answer {
        answer: StateId,
        kind: LockKind,
        concurrent_head: Option<Path>,
    },
}

pub struct StateTable {
    states: IndexSet<AppState, FxBuildHasher>,
    results: FxHashMap<(StateId, Input), Option<StateId>>,
    /// Drops what the model's rules and invariants do not read, so that equivalent states are one.
    normalize_state: fn(&mut AppState),
    upgraded_at: Timestamp,
}

fn decide_on_record(
    state: &AppState,
    record: Record,
    upgraded_at: Timestamp,
) -> Result<Accepted, Refusal> {
    match record {
        Record::Lock(lock) => {
            let proposal = Verified::new_unchecked(lock.proposal);
            let mut parameters = Parameters::default();
            // An upgrade takes longer than the vote window. A first header has no ancestor in that window.
            if proposal.timestamp().0 < FIRST_ROUND.into() && proposal.header().sequence == 0 {
                parameters.vote_window = Duration::ZERO;
            }
            state.handle_proposal(&proposal, NOW, upgraded_at, &parameters, NOW)
        }
        Record::Intent(intent) => state.handle_intent(&intent),
        Record::Mark(mark) => state.handle_mark(mark),
        record => Ok(Accepted {
            record: Some(record),
        }),
    }
}

impl StateTable {
    pub fn new(upgraded_at: Timestamp, normalize_state: fn(&mut AppState)) -> Self {
        Self {
            states: IndexSet::from_iter([AppState::default()]),
            results: FxHashMap::default(),
            normalize_state,
            upgraded_at,
        }
    }

    pub fn get_state(&self, id: StateId) -> &AppState {
        &self.states[id.0 as usize]
    }

    pub fn insert_state(&mut self, mut state: AppState) -> StateId {
        state.unresolved.blobs.clear();
        (self.normalize_state)(&mut state);
        let index = self.states.insert_full(state).0;
        StateId(u32::try_from(index).expect("the table is small"))
    }

    /// `None` if the rules refuse `input`.
    pub fn apply_input(&mut self, id: StateId, input: Input) -> Option<StateId> {
        if let Some(result) = self.results.get(&(id, input)) {
            return *result;
        }
        let state = self.compute_state(self.get_state(id).clone(), input);
        let result = state.map(|state| self.insert_state(state));
        self.results.insert((id, input), result);
        result
    }

    fn compute_state(&self, mut state: AppState, input: Input) -> Option<AppState> {
        let record = match input {
            Input::Round(number) => state.handle_round(create_round(number)).ok()?.record,
            Input::Request(message) => {
                for record in message.list_records() {
                    let record = decide_on_record(&state, record, self.upgraded_at)
                        .ok()?
                        .record;
                    record.iter().for_each(|record| state.apply_record(record));
                }
                None
            }
            Input::Claim(message) => {
                (message.list_records().iter()).for_each(|record| state.apply_record(record));
                None
            }
            Input::WithoutLocks => {
                state.locks = Locks::EMPTY;
                None
            }
            Input::Omission(sequence) => {
                let intent = state.intents.get_at_sequence(sequence as u64)?;
                Some(Record::IntentOmission(intent.clone()))
            }
            Input::Attestations {
                peer,
                voter,
                timestamp,
            } => {
                let attestation = Attestation {
                    voter: ValidatorIndex(voter.into()),
                    timestamp: Timestamp(timestamp.into()),
                    epoch: Epoch::FIRST,
                    signature: Ed25519Signature::ZERO,
                };
                merge_attestations(&mut state, self.get_state(peer), attestation);
                None
            }
            Input::Answer {
                answer,
                kind,
                concurrent_head,
            } => {
                let peer = self.get_state(answer);
                let mut answer = peer.create_report();
                answer.intents = peer.intents.clone();
                let record = concurrent_head.map(|path| create_head_record(path.as_str()));
                merge_answer(&mut state, &answer, kind, record.as_ref());
                None
            }
        };
        record.iter().for_each(|record| state.apply_record(record));
        Some(state)
    }

    pub fn format_state(&self, id: StateId) -> String {
        let format_header =
            |header: &StateHeader| String::from_utf8_lossy(&header.state_root.0).replace('\0', "");
        let state = self.get_state(id);
        let head =
            (state.head_header().into_iter()).map(|head| format!("head {}", format_header(head)));
        let locks = (state.locks.iter())
            .map(|lock| format!("{:?} {}", lock.kind, format_header(lock.header())));
        let fence = (state.fence.iter()).map(|fence| format!("fence {}", fence.0));
        let round = (state.intents.round.iter()).map(|round| format!("round {}", round.number));
        let mark = (state.intents.mark.iter()).map(|mark| format!("mark {}", mark.round.number));
        let format_intent = |intent: &Intent| {
            let stage = if intent.is_confirmed() {
                "confirmed"
            } else {
                "prepared"
            };
            let header = match intent.get_first_cancelled_sequence() {
                Some(_) => "cancellation".to_owned(),
                None => format_header(&intent.header),
            };
            format!("{stage} {header} in {}", intent.round.number)
        };
        let intents = state.intents.accepted.iter().map(format_intent);
        let items = (head.chain(locks).chain(fence).chain(round).chain(mark)).chain(intents);
        format!("[{}]", Vec::from_iter(items).join(", "))
    }
}
