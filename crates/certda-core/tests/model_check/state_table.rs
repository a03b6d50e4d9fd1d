//! Numbers each distinct `AppState`, and caches what the product's rules do with each input.

use crate::fixtures::*;
use certda_core::{
    AppState, Attestation, Ed25519Signature, Lock, LockKind, Parameters, RoundPromise, StateHeader,
    Timestamp, ValidatorIndex,
};
use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Later than every signature, and within the vote window of all of them. Every vote has this
/// timestamp, as in a completion.
const NOW: Timestamp = Timestamp(100);

/// The name of a header, as in [`create_header`]. The empty path is the predecessor of sequence 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Path([u8; 8]);

impl Path {
    pub fn new(path: &str) -> Self {
        path.bytes().fold(Self::default(), Self::append_letter)
    }

    pub fn from_header(header: &StateHeader) -> Self {
        Self(
            *header
                .state_root
                .0
                .first_chunk()
                .expect("a state root has 32 bytes"),
        )
    }

    pub fn truncate_to(mut self, length: usize) -> Self {
        self.0[length..].fill(0);
        self
    }

    pub fn append_letter(mut self, letter: u8) -> Self {
        self.0[self.len()] = letter;
        self
    }

    /// Also the sequence of its successors.
    pub fn len(self) -> usize {
        self.0.iter().take_while(|letter| **letter != 0).count()
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0[..self.len()]).expect("letters are ASCII")
    }

    pub fn starts_with(self, ancestor: Self) -> bool {
        self.0.starts_with(&ancestor.0[..ancestor.len()])
    }

    pub fn is_successor_of(self, previous: Self) -> bool {
        self.len() == previous.len() + 1 && self.starts_with(previous)
    }
}

impl std::fmt::Debug for Path {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// An index into a [`StateTable`]. The default is the empty state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignedPath {
    pub path: Path,
    pub timestamp: u8,
    pub is_replacement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IntendedPath {
    pub path: Path,
    pub round: u8,
    pub is_replacement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Round(u8),
    Intent(IntendedPath),
    /// A writer merges the promise of a validator with this state.
    Promise(StateId),
    Proposal(SignedPath),
    Certificate(Path),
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
}

impl StateTable {
    pub fn new(normalize_state: fn(&mut AppState)) -> Self {
        Self {
            states: IndexSet::from_iter([AppState::default()]),
            results: FxHashMap::default(),
            normalize_state,
        }
    }

    pub fn get_state(&self, id: StateId) -> &AppState {
        &self.states[id.0 as usize]
    }

    pub fn insert_state(&mut self, mut state: AppState) -> StateId {
        // No lock becomes stale before `NOW`, so its timestamp decides nothing.
        let clear_timestamp = |lock: &Lock| {
            let mut lock = lock.clone();
            lock.proposal.signed_header.timestamp = Timestamp(0);
            lock
        };
        state.locks = state.locks.iter().map(clear_timestamp).collect();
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
        let parameters = Parameters::default();
        let record = match input {
            Input::Proposal(signed) => {
                let timestamp = Timestamp(signed.timestamp.into());
                let proposal =
                    create_proposal(signed.path.as_str(), timestamp, signed.is_replacement);
                let result = state.handle_proposal(&proposal, NOW, &parameters, NOW);
                result.ok()?.record
            }
            Input::Round(number) => state.handle_round(create_round(number)).ok()?.record,
            Input::Intent(intended) => {
                let path = intended.path.as_str();
                let intent = create_intent(path, intended.round, intended.is_replacement);
                state.handle_intent(&intent).ok()?.record
            }
            Input::Promise(validator) => {
                let RoundPromise { head, intents, .. } =
                    self.get_state(validator).create_round_promise();
                let answer = AppState {
                    head,
                    intents,
                    ..AppState::EMPTY
                };
                merge_answer(&mut state, &answer, LockKind::Loss, None);
                None
            }
            Input::Attestations {
                peer,
                voter,
                timestamp,
            } => {
                let attestation = Attestation {
                    voter: ValidatorIndex(voter.into()),
                    timestamp: Timestamp(timestamp.into()),
                    signature: Ed25519Signature::ZERO,
                };
                merge_attestations(&mut state, self.get_state(peer), attestation);
                None
            }
            Input::Certificate(path) => Some(create_head_record(path.as_str())),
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
        let intents = (state.intents.accepted.iter()).map(|intent| {
            format!(
                "intent {} in {}",
                format_header(&intent.header),
                intent.round.number
            )
        });
        let items = head.chain(locks).chain(fence).chain(round).chain(intents);
        format!("[{}]", Vec::from_iter(items).join(", "))
    }
}
