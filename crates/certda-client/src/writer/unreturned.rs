//! The states that no caller has received. They decide whether a call without a sequence is a retry.
//!
//! A call that equals such a state is its retry only while the app cannot mean a new state: it has
//! certainly not received the state, and has not continued the chain instead of retrying. Otherwise
//! the call needs a sequence. See journal/bugs/retry-without-sequence.md.

use super::log::{LogState, UnreturnedState};
use super::state_post::{Call, CallId};
use certda_core::{BlobId, StateHeader, StateRoot};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

const MAX_RECORD_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct UnreturnedStates {
    /// By sequence.
    records: BTreeMap<u64, Record>,
    /// Up to this sequence, records were evicted or lost before `synchronize` reported them.
    evicted_sequence: Option<u64>,
    call_count: u64,
}

pub(super) type StateContent = (BlobId, StateRoot);

/// An earlier state that a call without a sequence may repeat.
pub(super) enum FirstAttempt {
    Certain {
        sequence: u64,
    },
    /// `sequence` is `None` if the search for it is too long.
    Possible {
        sequence: Option<u64>,
    },
}

struct Record {
    content: StateContent,
    /// The call that waits for the state. Once it has ended, equal content is its retry.
    call_id: CallId,
    status: ReturnStatus,
    /// Can be upgraded while a [`PendingReturn`] includes the state.
    return_token: Weak<()>,
    /// The index of the first call that arrived after the end of `call_id`. No earlier one is a retry.
    first_call_index: Option<u64>,
    /// A call from `first_call_index` on has become a new state.
    is_skipped: bool,
    /// The state is skipped and certified, so a call from this index on may mean a new state.
    ambiguous_call_index: Option<u64>,
    /// `synchronize` has reported the state, so only a call with a lower index can be its retry.
    end_call_index: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReturnStatus {
    /// Logged as not returned, so the log must be synced again before it is.
    Withheld,
    /// Posted with a sequence. Logged as possibly returned from the start, which saves that sync.
    Sequenced,
    /// Another process may have returned it, or skipped its retry.
    Unknown,
}

/// While it exists, its withheld states are logged as possibly returned. So a call that ends without
/// a result leaves them withheld.
pub(super) struct PendingReturn(Vec<Arc<()>>);

impl PendingReturn {
    fn new<'a>(records: impl Iterator<Item = &'a mut Record>) -> Self {
        let withheld_records = records.filter(|record| record.status == ReturnStatus::Withheld);
        Self(withheld_records.map(Record::acquire_return_token).collect())
    }

    /// Whether the log must be synced before the call returns.
    pub fn needs_sync(&self) -> bool {
        !self.0.is_empty()
    }
}

impl Record {
    fn acquire_return_token(&mut self) -> Arc<()> {
        let token = self.return_token.upgrade().unwrap_or_default();
        self.return_token = Arc::downgrade(&token);
        token
    }

    fn may_be_returned(&self) -> bool {
        self.status != ReturnStatus::Withheld
            || self.is_skipped
            || self.return_token.strong_count() > 0
    }

    fn has_call(&self) -> bool {
        self.call_id.strong_count() > 0
    }

    fn has_ended_before(&self, call_index: u64) -> bool {
        (self.first_call_index).is_some_and(|first_index| first_index <= call_index)
    }
}

pub(super) fn get_content(header: &StateHeader) -> StateContent {
    (header.blob_id, header.state_root)
}

impl UnreturnedStates {
    pub fn allocate_call_index(&mut self) -> u64 {
        for record in self.records.values_mut().filter(|own| !own.has_call()) {
            record.first_call_index.get_or_insert(self.call_count);
        }
        self.call_count += 1;
        self.call_count - 1
    }

    pub fn insert_header(&mut self, header: &StateHeader, call_id: CallId, status: ReturnStatus) {
        self.insert_record(header.sequence, get_content(header), call_id, status);
    }

    fn insert_record(
        &mut self,
        sequence: u64,
        content: StateContent,
        call_id: CallId,
        status: ReturnStatus,
    ) {
        let record = Record {
            content,
            // The call of an earlier process has ended before all calls of this one.
            first_call_index: call_id.ptr_eq(&CallId::new()).then_some(0),
            is_skipped: false,
            ambiguous_call_index: None,
            return_token: Weak::new(),
            call_id,
            status,
            end_call_index: None,
        };
        self.records.insert(sequence, record);
        if self.records.len() > MAX_RECORD_COUNT {
            let evicted_sequence = self.records.pop_first().map(|(sequence, _)| sequence);
            self.evicted_sequence = self.evicted_sequence.max(evicted_sequence);
        }
    }

    /// Removes the headers that are not going to be certified.
    pub fn truncate_records(&mut self, end_sequence: u64) {
        self.records.split_off(&end_sequence);
    }

    /// Another copy of the app has continued the chain, and may have returned any of these states.
    pub fn mark_returns_unknown(&mut self) {
        for record in self.records.values_mut().filter(|own| !own.has_call()) {
            record.status = ReturnStatus::Unknown;
        }
    }

    /// The log lacks `head`, and may lack any state from `next_sequence` on.
    pub fn insert_unlogged_head(&mut self, head: &StateHeader, next_sequence: u64) {
        // The logged headers below `head` may be its ancestors, so their records stay.
        self.truncate_records(head.sequence);
        self.insert_header(head, CallId::new(), ReturnStatus::Unknown);
        if head.sequence > next_sequence {
            self.evicted_sequence = Some(head.sequence - 1);
        }
    }

    /// A state below this sequence may be unreturned without a record.
    pub fn get_unrecorded_end(&self) -> u64 {
        (self.evicted_sequence).map_or(0, |sequence| sequence.saturating_add(1))
    }

    pub fn has_ended_post(&self, call_index: u64, state_root: StateRoot) -> bool {
        (self.records.values())
            .any(|own| own.content.1 == state_root && own.has_ended_before(call_index))
    }

    /// Removes the reported states that no call from `first_call_index` on can retry.
    pub fn remove_reported(&mut self, first_call_index: u64) {
        (self.records).retain(|_, own| own.end_call_index.is_none_or(|end| end > first_call_index));
    }

    pub fn find_first_attempt(
        &self,
        call_index: u64,
        content: StateContent,
    ) -> Option<FirstAttempt> {
        let is_before = |end_index: Option<u64>| end_index.is_none_or(|end| call_index < end);
        let (&sequence, record) = self.records.iter().find(|(_, own)| {
            own.content == content
                && own.has_ended_before(call_index)
                && is_before(own.end_call_index)
        })?;
        let is_certain =
            record.status != ReturnStatus::Unknown && is_before(record.ambiguous_call_index);
        Some(match is_certain {
            true => FirstAttempt::Certain { sequence },
            false => FirstAttempt::Possible {
                sequence: Some(sequence),
            },
        })
    }

    /// The state at `sequence` belongs to its retry `call` from now on.
    pub fn assign_call(&mut self, sequence: u64, call: &Call) {
        if let Some(record) = self.records.get_mut(&sequence) {
            (record.call_id, record.is_skipped) = (call.id.clone(), false);
            (record.first_call_index, record.ambiguous_call_index) = (None, None);
        }
    }

    /// The call at `call_index` becomes a new state. So the app has skipped the retry of each post
    /// that had ended before that call.
    pub fn mark_skipped_retries(&mut self, call_index: u64, next_sequence: u64) {
        for record in self.records.values_mut() {
            record.is_skipped |= record.has_ended_before(call_index);
        }
        self.end_skipped_retries(next_sequence);
    }

    /// The states below `next_sequence` are certified.
    fn end_skipped_retries(&mut self, next_sequence: u64) {
        for (_, record) in self.records.range_mut(..next_sequence) {
            if record.is_skipped {
                record.ambiguous_call_index.get_or_insert(self.call_count);
            }
        }
    }

    /// `synchronize` is about to return `next_sequence`.
    pub fn begin_report(&mut self, next_sequence: u64) -> PendingReturn {
        PendingReturn::new(self.records.range_mut(..next_sequence).map(|(_, own)| own))
    }

    /// A post is about to return the state at `sequence`.
    pub fn begin_return(&mut self, sequence: u64) -> PendingReturn {
        PendingReturn::new(self.records.get_mut(&sequence).into_iter())
    }

    /// A caller has the outcome of the post at `sequence`. An earlier state with equal content keeps
    /// its record, since its retry may still follow.
    pub fn finish_return(&mut self, sequence: u64) {
        self.end_skipped_retries(sequence);
        self.records.remove(&sequence);
    }

    /// The call has got a final error, so no retry follows.
    pub fn remove_call(&mut self, call_id: &CallId) {
        (self.records).retain(|_, record| !record.call_id.ptr_eq(call_id));
    }

    /// `synchronize` has returned `next_sequence`.
    pub fn finish_report(&mut self, next_sequence: u64) {
        self.evicted_sequence.take_if(|own| *own < next_sequence);
        for (_, record) in self.records.range_mut(..next_sequence) {
            if !record.has_call() {
                record.end_call_index.get_or_insert(self.call_count);
            }
        }
    }

    /// Omits a pending header that may have been returned, since [`Self::load_records`] assumes that.
    pub fn store_records(&self, state: &mut LogState) {
        let next_sequence = state.next_sequence();
        state.evicted_sequence = self.evicted_sequence;
        state.unreturned = (self.records.range(..state.end_sequence))
            .filter(|(_, record)| record.end_call_index.is_none())
            .map(|(sequence, record)| UnreturnedState {
                sequence: *sequence,
                blob_id: record.content.0,
                state_root: record.content.1,
                may_be_returned: record.may_be_returned(),
            })
            .filter(|logged| logged.sequence < next_sequence || !logged.may_be_returned)
            .collect();
    }

    pub fn load_records(&mut self, state: &LogState) {
        self.evicted_sequence = state.evicted_sequence;
        for entry in &state.entries {
            self.insert_header(&entry.header, CallId::new(), ReturnStatus::Unknown);
        }
        for logged in &state.unreturned {
            let status = match logged.may_be_returned {
                true => ReturnStatus::Unknown,
                false => ReturnStatus::Withheld,
            };
            let content = (logged.blob_id, logged.state_root);
            self.insert_record(logged.sequence, content, CallId::new(), status);
        }
        // A damaged log has lost the later headers.
        self.truncate_records((state.next_sequence()).saturating_add(state.entries.len() as u64));
    }
}
