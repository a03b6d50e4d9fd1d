//! The write-ahead log: two slots, overwritten in turn, each with one self-contained record.
//!
//! A torn write damages only the slot of a proposal that was never sent, and the other slot still
//! holds the record before it. See journal/write-ahead-log.md.

mod file;
mod memory;
mod record;

pub(super) use file::FileLog;
pub use memory::MemoryLog;
pub use record::{LogRecord, LogRecordError};

use super::WriteError;
use super::context::Context;
use bytes::Bytes;
use certda_core::{Certificate, Denials, StateHeader};
use certda_net::JobClass;
use std::error::Error;
use std::io;
use std::sync::Arc;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

/// Bounds a record apart from its block.
const MAX_METADATA_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogSlot {
    First = 0,
    Second = 1,
}

/// The bytes behind a write-ahead log. Its methods may block.
pub trait LogStorage: Send + 'static {
    /// The first `max_bytes` of `slot`, or fewer if it is shorter. They must survive a power loss.
    fn read_slot(&mut self, slot: LogSlot, max_bytes: usize) -> io::Result<Vec<u8>>;

    /// Overwrites the start of `slot` with the concatenation of `parts`, and syncs it. A crash or an
    /// error may leave any bytes in this slot, but does not change the other one.
    fn write_slot(&mut self, slot: LogSlot, parts: &[&[u8]]) -> io::Result<()>;
}

pub(super) struct WriteAheadLog {
    context: Arc<Context>,
    /// A job owns the guard, so the write of a dropped future ends before the next one starts.
    slots: Arc<Mutex<Slots>>,
}

struct Slots {
    storage: Box<dyn LogStorage>,
    next_generation: u64,
}

type LogResult<T> = Result<T, Box<dyn Error>>;

impl WriteAheadLog {
    pub fn new(context: Arc<Context>, storage: Box<dyn LogStorage>) -> Self {
        let slots = Arc::new(Mutex::new(Slots {
            storage,
            next_generation: 0,
        }));
        Self { context, slots }
    }

    /// Must succeed before the first write. `None` if neither slot holds a complete record.
    pub async fn read_latest_record(
        &self,
        deadline: Instant,
    ) -> Result<Option<LogRecord>, WriteError> {
        let network = &self.context.client.network;
        let (network_id, app_id) = (network.id(), self.context.app_id);
        let max_bytes = usize::try_from(network.parameters().max_blob_bytes)
            .map_or(usize::MAX, |bytes| bytes.saturating_add(MAX_METADATA_BYTES));
        self.run_log_job(deadline, move |slots| {
            let first = slots.read_record(LogSlot::First, max_bytes)?;
            let second = slots.read_record(LogSlot::Second, max_bytes)?;
            let Some(record) =
                (first.into_iter().chain(second)).max_by_key(|record| record.generation)
            else {
                return Ok(None);
            };
            if (record.network_id, record.app_id) != (network_id, app_id) {
                return Err(format!(
                    "it belongs to app {} on network {}, expected app {app_id} on network \
                     {network_id}; use a separate app directory for each",
                    record.app_id, record.network_id
                )
                .into());
            }
            slots.next_generation = record.generation.wrapping_add(1);
            Ok(Some(record))
        })
        .await
    }

    /// Returns once the record is on stable storage.
    pub async fn write_record(
        &self,
        head: Option<&Certificate>,
        pending: Option<StateHeader>,
        denials: Option<Denials>,
        block: Option<Bytes>,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        let mut record = LogRecord {
            generation: 0,
            network_id: self.context.client.network.id(),
            app_id: self.context.app_id,
            head: head.cloned(),
            pending,
            denials,
            block,
        };
        self.run_log_job(deadline, move |slots| {
            // After a failure the generation stays, so the last good slot is never the next target.
            record.generation = slots.next_generation;
            let slot = match record.generation % 2 {
                0 => LogSlot::First,
                _ => LogSlot::Second,
            };
            let (prefix, block) = record.encode_parts();
            slots.storage.write_slot(slot, &[&prefix, block])?;
            slots.next_generation = record.generation.wrapping_add(1);
            Ok(())
        })
        .await
    }

    async fn run_log_job<T: Send + 'static>(
        &self,
        deadline: Instant,
        job: impl FnOnce(&mut Slots) -> LogResult<T> + Send + 'static,
    ) -> Result<T, WriteError> {
        let result = async {
            let mut slots = self.slots.clone().lock_owned().await;
            let job = move || job(&mut slots).map_err(|error| error.to_string());
            let environment = &self.context.client.environment;
            environment.run_job(JobClass::Commit, job).await
        };
        let stage = "the write-ahead log's disk";
        let result = timeout_at(deadline, result).await;
        let result = result.map_err(|_| WriteError::Timeout { stage })?;
        result.map_err(|cause| WriteError::Log { cause })
    }
}

impl Slots {
    fn read_record(&mut self, slot: LogSlot, max_bytes: usize) -> LogResult<Option<LogRecord>> {
        let envelope = self.storage.read_slot(slot, record::ENVELOPE_BYTES)?;
        let Some(length) = record::parse_record_length(&envelope) else {
            return Ok(None);
        };
        let bytes = self.storage.read_slot(slot, length.min(max_bytes))?;
        Ok(LogRecord::decode_slot(bytes.into())?)
    }
}
