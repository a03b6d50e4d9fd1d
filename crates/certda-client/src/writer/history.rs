//! Tells whether a post without a sequence is a retry. Free of I/O.
//!
//! Equal content proves nothing, since an app may post equal blocks. So only a state that this
//! writer has started, and that no writer can have returned, is a first attempt. Content that equals any
//! other state which the app may not know of needs a sequence.

use certda_core::{BlobId, StateHeader, StateRoot};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

const MAX_ATTEMPT_COUNT: usize = 1024;
const MAX_RANGE_COUNT: usize = 64;
/// One response holds at most this many certificates.
const MAX_SEARCHED_STATE_COUNT: u64 = 1024;

pub(super) type StateContent = (BlobId, StateRoot);

pub(super) fn get_content(header: &StateHeader) -> StateContent {
    (header.blob_id, header.state_root)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FirstAttempt {
    /// The call is a retry of this state.
    Certain { sequence: u64 },
    /// It may be a retry of this state, which is the latest equal one, or of one of too many to search.
    Possible { sequence: Option<u64> },
}

/// A header of this writer that no call has returned.
struct Attempt {
    header: StateHeader,
    /// Of the latest call for it.
    call_index: u64,
    /// The calls from this index on arrived after that call had ended.
    ended_before: Option<u64>,
    is_signed: bool,
    /// The app has started a new state instead of a retry.
    is_skipped: bool,
}

#[derive(Default)]
pub(super) struct PostHistory {
    attempts: BTreeMap<u64, Attempt>,
    /// Each state below is this writer's, reported, or among the foreign ones.
    known_end: u64,
    /// The foreign states whose content is unknown, ascending.
    foreign_ranges: Vec<Range<u64>>,
    foreign_states: BTreeMap<u64, StateContent>,
    /// Results of `synchronize`: the first call that follows each, and its next sequence.
    reports: VecDeque<(u64, u64)>,
}

impl PostHistory {
    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn record_attempt(&mut self, header: StateHeader, call_index: u64) {
        for attempt in self.attempts.values_mut() {
            attempt.is_skipped |= attempt.ended_before.is_some_and(|end| end <= call_index);
        }
        let attempt = Attempt {
            header,
            call_index,
            ended_before: None,
            is_signed: false,
            is_skipped: false,
        };
        self.attempts.insert(header.sequence, attempt);
        if self.attempts.len() > MAX_ATTEMPT_COUNT
            && let Some((sequence, _)) = self.attempts.pop_first()
        {
            self.insert_foreign_range(sequence..sequence + 1);
        }
    }

    /// For a header that a takeover finishes. `is_own` is whether its intent is of this writer.
    pub fn record_candidate(&mut self, header: &StateHeader, is_own: bool) {
        let attempt = self.attempts.get(&header.sequence);
        if !attempt.is_some_and(|own| is_own && own.header == *header) {
            self.attempts.remove(&header.sequence);
            self.known_end = self.known_end.min(header.sequence);
        }
    }

    pub fn record_signature(&mut self, header: &StateHeader) {
        if let Some(attempt) = self.attempts.get_mut(&header.sequence) {
            attempt.is_signed = true;
            self.known_end += u64::from(self.known_end == header.sequence);
        }
    }

    /// Every attempt is now certified or dropped. If another writer has been active, as a mark or a
    /// state shows, it may have returned them to the app.
    pub fn finish_takeover(&mut self, next_sequence: u64, has_foreign_mark: bool) {
        (self.attempts).retain(|sequence, own| own.is_signed && *sequence < next_sequence);
        if has_foreign_mark || self.known_end < next_sequence {
            for sequence in std::mem::take(&mut self.attempts).into_keys() {
                self.insert_foreign_range(sequence..self.known_end.min(sequence + 1));
            }
        }
        self.insert_foreign_range(self.known_end..next_sequence);
        self.known_end = next_sequence;
    }

    fn insert_foreign_range(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            let ranges = &mut self.foreign_ranges;
            ranges.insert(ranges.partition_point(|own| own.start < range.start), range);
            if ranges.len() > MAX_RANGE_COUNT {
                let second = ranges.remove(1);
                ranges[0].end = ranges[0].end.max(second.end);
            }
        }
    }

    /// `next_index` is that of the next call to arrive.
    pub fn end_call(&mut self, call_index: u64, next_index: u64) {
        for attempt in self
            .attempts
            .values_mut()
            .filter(|own| own.call_index == call_index)
        {
            attempt.ended_before = Some(next_index);
        }
    }

    /// A call with `content` has told the app what is at `sequence`.
    pub fn resolve_attempt(&mut self, sequence: u64, content: StateContent) {
        if (self.attempts.get(&sequence)).is_some_and(|own| get_content(&own.header) == content) {
            self.attempts.remove(&sequence);
        }
    }

    /// The calls from `next_index` on know of every state below `next_sequence`.
    pub fn record_report(&mut self, next_index: u64, next_sequence: u64) {
        self.reports.push_back((next_index, next_sequence));
    }

    /// No call before `call_index` waits for a sequence.
    pub fn apply_reports(&mut self, call_index: u64) {
        while let Some((_, end)) = self.reports.pop_front_if(|own| own.0 <= call_index) {
            self.attempts = self.attempts.split_off(&end);
            self.foreign_states = self.foreign_states.split_off(&end);
            self.remove_foreign_ranges(end);
        }
    }

    fn remove_foreign_ranges(&mut self, end: u64) {
        self.foreign_ranges.retain_mut(|range| {
            range.start = range.start.max(end);
            !Range::is_empty(range)
        });
    }

    fn list_retried(&self, call_index: u64) -> impl Iterator<Item = &Attempt> {
        let own = self
            .attempts
            .values()
            .filter(move |own| own.call_index == call_index);
        let is_ended = move |own: &&Attempt| own.ended_before.is_some_and(|end| end <= call_index);
        own.chain(self.attempts.values().filter(is_ended))
    }

    /// If not, the call is a new state whatever its blob is.
    pub fn may_be_retry(&self, call_index: u64, state_root: StateRoot) -> bool {
        !self.foreign_ranges.is_empty()
            || self.foreign_states.values().any(|own| own.1 == state_root)
            || (self.list_retried(call_index)).any(|own| own.header.state_root == state_root)
    }

    /// Takes over the attempt that it returns as certain. `next_sequence` follows the head.
    pub fn find_first_attempt(
        &mut self,
        call_index: u64,
        content: StateContent,
        next_sequence: u64,
    ) -> Option<FirstAttempt> {
        let is_equal = |own: &&Attempt| get_content(&own.header) == content;
        let equal_attempts = self.list_retried(call_index).filter(is_equal);
        let sequences = Vec::from_iter(equal_attempts.map(|own| own.header.sequence));
        if let Some(&sequence) = sequences.first()
            && let Some(attempt) = self.attempts.get_mut(&sequence)
            && !(attempt.is_skipped && sequence < next_sequence)
        {
            (attempt.call_index, attempt.ended_before, attempt.is_skipped) =
                (call_index, None, false);
            return Some(FirstAttempt::Certain { sequence });
        }
        let equal_states = self
            .foreign_states
            .iter()
            .filter(|(_, own)| **own == content);
        let sequence = equal_states
            .map(|(sequence, _)| *sequence)
            .chain(sequences)
            .max();
        sequence
            .is_some()
            .then_some(FirstAttempt::Possible { sequence })
    }

    pub fn is_unsearched(&self, sequence: u64) -> bool {
        (self.foreign_ranges.iter()).any(|range| range.contains(&sequence))
    }

    /// The foreign states that must still be read. `None` if they are too many.
    pub fn list_unsearched_ranges(&self) -> Option<Vec<Range<u64>>> {
        let counts = self.foreign_ranges.iter().map(|own| own.end - own.start);
        (counts.sum::<u64>() + self.foreign_states.len() as u64 <= MAX_SEARCHED_STATE_COUNT
            || self.foreign_ranges.is_empty())
        .then(|| self.foreign_ranges.clone())
    }

    /// `headers` are the known ones in `range`.
    pub fn record_search(&mut self, range: &Range<u64>, headers: &[StateHeader]) {
        self.foreign_ranges.retain(|own| own != range);
        (self.foreign_states).extend(headers.iter().map(|own| (own.sequence, get_content(own))));
    }
}
