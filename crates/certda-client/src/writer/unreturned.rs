//! The states that no caller has received. They decide whether a call without a sequence is a retry.
//!
//! See journal/bugs/retry-without-sequence.md.

use super::WriteError;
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
    /// The highest sequence whose record was evicted before `synchronize` reported it.
    evicted_sequence: Option<u64>,
    call_count: u64,
}

struct Record {
    content: (BlobId, StateRoot),
    /// The call that waits for the state. Once it has ended, equal content is its retry.
    call_id: CallId,
    status: ReturnStatus,
    /// An earlier process posted the state.
    is_inherited: bool,
    /// Can be upgraded while a [`PendingReturn`] includes the state.
    return_token: Weak<()>,
    /// `synchronize` has reported the state, so only a call with a lower index can be its retry.
    end_call_index: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReturnStatus {
    /// Logged as not returned, so the log must be synced again before it is.
    Withheld,
    /// Posted with a sequence. Logged as possibly returned from the start, which saves that sync.
    Sequenced,
    /// Another process may have returned it, or the app may have read it from the chain.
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
        self.status != ReturnStatus::Withheld || self.return_token.strong_count() > 0
    }

    fn has_call(&self) -> bool {
        self.call_id.strong_count() > 0
    }
}

fn get_content(header: &StateHeader) -> (BlobId, StateRoot) {
    (header.blob_id, header.state_root)
}

impl UnreturnedStates {
    pub fn allocate_call_index(&mut self) -> u64 {
        self.call_count += 1;
        self.call_count - 1
    }

    pub fn insert_header(&mut self, header: &StateHeader, call_id: CallId, status: ReturnStatus) {
        self.insert_record(header.sequence, get_content(header), call_id, status);
    }

    fn insert_record(
        &mut self,
        sequence: u64,
        content: (BlobId, StateRoot),
        call_id: CallId,
        status: ReturnStatus,
    ) {
        let record = Record {
            content,
            is_inherited: call_id.ptr_eq(&CallId::new()),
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

    /// Removes the reported states that no call from `first_call_index` on can retry.
    pub fn remove_reported(&mut self, first_call_index: u64) {
        (self.records).retain(|_, own| own.end_call_index.is_none_or(|end| end > first_call_index));
    }

    /// The sequence of the state that `call` repeats, which then belongs to `call`.
    pub fn claim_first_attempt(
        &mut self,
        call: &Call,
        header: &StateHeader,
    ) -> Result<Option<u64>, WriteError> {
        let first_attempt = self.records.iter_mut().find(|(_, record)| {
            record.content == get_content(header)
                && !record.has_call()
                && record.end_call_index.is_none_or(|end| call.index < end)
        });
        let ambiguous_sequence = match first_attempt {
            Some((sequence, record)) if record.status != ReturnStatus::Unknown => {
                record.call_id = call.id.clone();
                return Ok(Some(*sequence));
            }
            Some((sequence, _)) => Some(*sequence),
            None if self.evicted_sequence.is_some() => None,
            None => return Ok(None),
        };
        Err(WriteError::SequenceRequired {
            equal_sequence: ambiguous_sequence,
            next_sequence: header.sequence,
        })
    }

    /// `synchronize` is about to return `next_sequence`.
    pub fn begin_report(&mut self, next_sequence: u64) -> PendingReturn {
        PendingReturn::new(self.records.range_mut(..next_sequence).map(|(_, own)| own))
    }

    /// A post is about to return the state at `sequence`, which its caller chose if `is_explicit`.
    pub fn begin_return(&mut self, sequence: u64, is_explicit: bool) -> PendingReturn {
        PendingReturn::new(self.list_disclosed_records(sequence, is_explicit))
    }

    /// A caller has the outcome of the post at `sequence`. By choosing that sequence, it has also
    /// shown that it had the outcome of any earlier equal state.
    pub fn finish_return(&mut self, sequence: u64, is_explicit: bool) {
        let content = self.records.get(&sequence).map(|record| record.content);
        self.records.retain(|other_sequence, record| {
            *other_sequence >= sequence
                || record.status != ReturnStatus::Unknown
                || Some(record.content) != content
        });
        for record in self.list_disclosed_records(sequence, is_explicit) {
            record.status = ReturnStatus::Unknown;
        }
        self.records.remove(&sequence);
    }

    /// The record at `sequence`, and the earlier ones that the app may have resolved with a read: it
    /// has chosen a later sequence, or posted a new state after a restart, without retrying them.
    fn list_disclosed_records(
        &mut self,
        sequence: u64,
        is_explicit: bool,
    ) -> impl Iterator<Item = &mut Record> {
        let is_new = (self.records.get(&sequence)).is_some_and(|record| !record.is_inherited);
        let records = self.records.range_mut(..=sequence);
        records.filter_map(move |(other_sequence, record)| {
            let is_skipped = !record.has_call() && (is_explicit || (is_new && record.is_inherited));
            (*other_sequence == sequence || is_skipped).then_some(record)
        })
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
