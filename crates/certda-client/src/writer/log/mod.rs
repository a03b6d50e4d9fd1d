//! The write-ahead log: two slots of page-aligned records, each with the headers that one sync adds.
//!
//! A record overwrites the start of the other slot if that holds no pending header, and is appended
//! to the current slot otherwise. So a torn write damages only headers that were never signed, or
//! that a logged certificate covers. See journal/writer-window.md.

mod file;
mod memory;
mod record;

pub(super) use file::FileLog;
pub use file::LOG_FILES;
pub use memory::MemoryLog;
pub use record::{LogEntry, LogRecord, LogRecordError, LogState, UnreturnedState};

use super::WriteError;
use super::chain::WINDOW_LENGTH;
use super::context::Context;
use bytes::Bytes;
use certda_core::{AppId, NetworkId, StateHeader};
use certda_net::JobClass;
use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::sync::{Arc, Weak};
use tokio::sync::{Mutex, OwnedMutexGuard};

/// The `stage` of a timeout behind a log job.
pub(super) const LOG_STAGE: &str = "the write-ahead log's disk";
/// No write touches a page of an earlier record that is still needed.
const PAGE_BYTES: u64 = 4096;

/// One of the two byte sequences of a [`LogStorage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogSlot {
    /// `wal.0` in an app directory.
    First = 0,
    /// `wal.1` in an app directory.
    Second = 1,
}

/// The bytes behind a write-ahead log. Its methods may block. Offsets are multiples of 4096.
pub trait LogStorage: Send + 'static {
    /// `max_bytes` of `slot` from `offset`, or fewer if it is shorter. They must survive a power loss.
    fn read_slot(&mut self, slot: LogSlot, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>>;

    /// Writes the concatenation of `parts` at `offset`, which may be past the end of `slot`, and
    /// syncs it. A crash or an error may leave any bytes from `offset` on, and changes no others.
    fn write_slot(&mut self, slot: LogSlot, offset: u64, parts: &[&[u8]]) -> io::Result<()>;

    /// A value that differs in a copy of the storage, if there is one. A copy may be an old backup.
    fn read_identity(&mut self) -> io::Result<Option<[u8; 32]>> {
        Ok(None)
    }

    /// Whether something other than [`Self::write_slot`] made the last change to a slot.
    fn is_overwritten(&mut self) -> io::Result<bool> {
        Ok(false)
    }

    /// Whether an empty log means that the app has signed no header, and not that its log is lost.
    fn is_new_app(&mut self) -> io::Result<bool> {
        Ok(true)
    }
}

/// Owned by the writer's handles alone, so that dropping the last one unlocks the directory.
/// A job holds the guard, so the write of a dropped future ends before the next one starts.
pub(super) type SharedSlots = Arc<Mutex<Slots>>;

#[derive(Clone)]
pub(super) struct WriteAheadLog {
    context: Arc<Context>,
    slots: Weak<Mutex<Slots>>,
}

/// Describes the synced records. A failed write changes nothing, so the next one overwrites it.
pub(super) struct Slots {
    storage: Box<dyn LogStorage>,
    storage_identity: Option<[u8; 32]>,
    next_generation: u64,
    /// The position after the latest record.
    end: Position,
    /// Which slot has the entry of each pending sequence.
    entry_slots: BTreeMap<u64, LogSlot>,
    /// Of the latest record, without its entries.
    state: LogState,
}

#[derive(Clone, Copy)]
struct Position {
    slot: LogSlot,
    offset: u64,
    salt: Option<[u8; 32]>,
}

type LogResult<T> = Result<T, Box<dyn Error>>;

impl Position {
    fn new(slot: LogSlot, salt: Option<[u8; 32]>) -> Self {
        let offset = 0;
        Self { slot, offset, salt }
    }

    fn skip_record(self, length: usize) -> Self {
        let offset = self.offset + (length as u64).next_multiple_of(PAGE_BYTES);
        Self { offset, ..self }
    }
}

impl WriteAheadLog {
    pub fn new(context: Arc<Context>, storage: Box<dyn LogStorage>) -> (Self, SharedSlots) {
        let shared_slots = Arc::new(Mutex::new(Slots {
            storage,
            storage_identity: None,
            next_generation: 0,
            end: Position::new(LogSlot::Second, None),
            entry_slots: BTreeMap::new(),
            state: LogState::default(),
        }));
        let slots = Arc::downgrade(&shared_slots);
        (Self { context, slots }, shared_slots)
    }

    /// The latest state with all its pending entries. Must succeed before the first write.
    pub async fn read_state(&self) -> Result<LogState, WriteError> {
        let (network_id, app_id) = (self.context.client.network.id(), self.context.app_id);
        let mut slots = self.lock_slots().await?;
        let job = move || slots.read_state(network_id, app_id);
        let result = self.run_log_job(JobClass::Commit, job).await;
        result.map_err(|cause| WriteError::Log { cause })
    }

    /// The blocks of `headers` that intact records have. No caller accounts for the memory of the
    /// log's other blocks, so only a `JobClass::Read` job holds them, of which few run at once.
    pub async fn read_blocks(
        &self,
        headers: Vec<StateHeader>,
    ) -> Result<BTreeMap<StateHeader, Bytes>, WriteError> {
        let mut slots = self.lock_slots().await?;
        let job = move || {
            let (mut records, _) = slots.read_records(LogSlot::First)?;
            records.extend(slots.read_records(LogSlot::Second)?.0);
            let entries = records
                .into_iter()
                .flat_map(|(record, _)| record.state.entries);
            Ok(entries
                .filter(|entry| headers.contains(&entry.header))
                .filter_map(|entry| Some((entry.header, entry.block?)))
                .collect())
        };
        let result = self.run_log_job(JobClass::Read, job).await;
        result.map_err(|cause| WriteError::Log { cause })
    }

    /// `state` has the entries that are new. Returns once the record is on stable storage.
    pub async fn write_state(&self, mut state: LogState) -> Result<(), WriteError> {
        let slots = self.lock_slots().await?;
        // Under the lock, so that no record has older unreturned states than its predecessor.
        self.context.unreturned.lock().store_records(&mut state);
        if state == slots.state {
            return Ok(());
        }
        self.write_record(slots, state).await
    }

    /// Returns once the log denies the return of no state that is being returned. Concurrent calls
    /// share one sync.
    pub async fn sync_returns(&self) -> Result<(), WriteError> {
        let slots = self.lock_slots().await?;
        let mut state = slots.state.clone();
        self.context.unreturned.lock().store_records(&mut state);
        let is_current = |logged: &UnreturnedState| {
            let index =
                (state.unreturned).binary_search_by_key(&logged.sequence, |own| own.sequence);
            logged.may_be_returned || index.is_ok_and(|index| state.unreturned[index] == *logged)
        };
        if slots.state.unreturned.iter().all(is_current) {
            return Ok(());
        }
        self.write_record(slots, state).await
    }

    async fn write_record(
        &self,
        mut slots: OwnedMutexGuard<Slots>,
        state: LogState,
    ) -> Result<(), WriteError> {
        let client = &self.context.client;
        let record = LogRecord {
            generation: 0,
            network_id: client.network.id(),
            app_id: self.context.app_id,
            salt: Some(client.environment.generate_seed()),
            storage_identity: slots.storage_identity,
            state,
        };
        let job = move || slots.write_record(record);
        let result = self.run_log_job(JobClass::Commit, job).await;
        result.map_err(|cause| WriteError::LogWrite { cause })
    }

    async fn lock_slots(&self) -> Result<OwnedMutexGuard<Slots>, WriteError> {
        let slots = self.slots.upgrade().ok_or_else(|| WriteError::Log {
            cause: "the writer was dropped".to_owned(),
        })?;
        Ok(slots.lock_owned().await)
    }

    async fn run_log_job<T: Send + 'static>(
        &self,
        class: JobClass,
        job: impl FnOnce() -> LogResult<T> + Send + 'static,
    ) -> Result<T, String> {
        let job = move || job().map_err(|error| error.to_string());
        let environment = &self.context.client.environment;
        environment.run_job(class, job).await
    }
}

impl Slots {
    fn read_state(&mut self, network_id: NetworkId, app_id: AppId) -> LogResult<LogState> {
        let (mut records, is_first_damaged) = self.read_records(LogSlot::First)?;
        let (second_records, is_second_damaged) = self.read_records(LogSlot::Second)?;
        let has_empty_slot = records.is_empty() || second_records.is_empty();
        records.extend(second_records);
        records.sort_by_key(|(record, _)| record.generation);
        self.storage_identity = self.storage.read_identity()?;
        // A synced record that was damaged looks like a torn one, and a copy like an old backup.
        let mut may_lack_headers = is_first_damaged || is_second_damaged;
        if let Some((latest, _)) = records.last() {
            may_lack_headers |= (has_empty_slot && latest.generation > 0)
                || (latest.storage_identity).is_some_and(|own| Some(own) != self.storage_identity)
                || self.storage.is_overwritten()?;
        } else {
            may_lack_headers |= !self.storage.is_new_app()?;
        }
        // A repeated read may find fewer records than were written.
        (self.end, self.entry_slots) = (Position::new(LogSlot::Second, None), BTreeMap::new());
        let (mut state, mut entries) = (LogState::default(), BTreeMap::new());
        for (record, end) in records {
            if (record.network_id, record.app_id) != (network_id, app_id) {
                return Err(format!(
                    "it belongs to app {} on network {}, expected app {app_id} on network \
                     {network_id}; use a separate app directory for each",
                    record.app_id, record.network_id
                )
                .into());
            }
            self.apply_record(&record, end);
            state = record.state;
            let new_entries = state.entries.drain(..);
            entries.extend(new_entries.map(|entry| (entry.header.sequence, entry)));
        }
        let mut previous =
            (state.head.as_ref()).and_then(|head| head.subject.state_header().copied());
        for sequence in state.next_sequence()..state.end_sequence {
            let entry = entries.remove(&sequence);
            let Some(entry) = entry.filter(|entry| entry.header.is_successor_of(previous.as_ref()))
            else {
                // A damaged record is a loss of the headers from here on.
                may_lack_headers = true;
                break;
            };
            previous = Some(entry.header);
            state.entries.push(entry);
        }
        if may_lack_headers {
            // A missing record may have preceded the return of any of these states.
            for unreturned in &mut state.unreturned {
                unreturned.may_be_returned = true;
            }
            let end = state.end_sequence.saturating_add(WINDOW_LENGTH);
            state.replacement_end = state.replacement_end.max(end);
            // Any next record removes the evidence, so it must have the result.
            self.state.replacement_end = state.replacement_end;
        }
        Ok(state)
    }

    /// The records since `slot` was last overwritten, each with the position after it, and whether
    /// a damaged one follows them.
    fn read_records(&mut self, slot: LogSlot) -> LogResult<(Vec<(LogRecord, Position)>, bool)> {
        let (mut records, mut position) = (Vec::new(), Position::new(slot, None));
        let mut next_generation = None;
        loop {
            let envelope =
                (self.storage).read_slot(slot, position.offset, record::ENVELOPE_BYTES)?;
            let Some(length) = record::parse_record_length(&envelope) else {
                let is_damaged = records.is_empty() && envelope.iter().any(|byte| *byte != 0);
                return Ok((records, is_damaged));
            };
            let bytes = self.storage.read_slot(slot, position.offset, length)?;
            let record = match (LogRecord::decode_slot(bytes.into()), next_generation) {
                (Ok(Some(record)), None) => record,
                (Ok(Some(record)), Some(generation))
                    if (record.generation, record.salt) == (generation, position.salt) =>
                {
                    record
                }
                (Err(error), None) => return Err(error.into()),
                (result, _) => return Ok((records, matches!(result, Ok(None)))),
            };
            next_generation = Some(record.generation.wrapping_add(1));
            position.salt = record.salt;
            position = position.skip_record(length);
            records.push((record, position));
            if position.salt.is_none() {
                return Ok((records, false));
            }
        }
    }

    fn write_record(&mut self, mut record: LogRecord) -> LogResult<()> {
        let other_slot = match self.end.slot {
            LogSlot::First => LogSlot::Second,
            LogSlot::Second => LogSlot::First,
        };
        let start = match self.entry_slots.values().any(|slot| *slot == other_slot) {
            true => self.end,
            false => Position::new(other_slot, record.salt),
        };
        (record.generation, record.salt) = (self.next_generation, start.salt);
        let parts = record.encode_parts();
        let parts = Vec::from_iter(parts.iter().map(|part| &part[..]));
        self.storage.write_slot(start.slot, start.offset, &parts)?;
        let length = parts.iter().map(|part| part.len()).sum();
        self.apply_record(&record, start.skip_record(length));
        Ok(())
    }

    fn apply_record(&mut self, record: &LogRecord, end: Position) {
        (self.next_generation, self.end) = (record.generation.wrapping_add(1), end);
        let state = &record.state;
        let sequences = state.entries.iter().map(|entry| entry.header.sequence);
        (self.entry_slots).extend(sequences.map(|sequence| (sequence, end.slot)));
        let pending_sequences = state.next_sequence()..state.end_sequence;
        (self.entry_slots).retain(|sequence, _| pending_sequences.contains(sequence));
        self.state = LogState {
            entries: Vec::new(),
            ..state.clone()
        };
    }
}
