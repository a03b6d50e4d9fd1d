//! The format of one log record.
//!
//! ```text
//! envelope:  "certdwal" | payload length: u64 | BLAKE3 of the payload: 32 bytes
//! payload:   version: u32 | generation: u64 | network id | app id | optional head certificate | body
//! version 3: salt: 32 bytes | end sequence: u64 | replacement end: u64
//!            | list of (header, optional denials, optional block length: u64)
//!            | list of (sequence: u64, blob id, state root, may be returned: bool)
//!            | optional evicted sequence: u64 | optional storage identity: 32 bytes | the blocks
//! version 2: as version 3, without the three fields before the blocks
//! version 1: optional pending header | has block: bool | block, to the end
//! ```
//!
//! Fields are in Borsh. The envelope is the same in every version, so a torn record is never
//! mistaken for a newer format, nor a newer format for a torn record.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use certda_core::{
    AppId, BlobId, Certificate, Denials, NetworkId, StateHeader, StateRoot, decode, encode,
};
use std::io;

const MAGIC: [u8; 8] = *b"certdwal";
const VERSION: u32 = 3;
pub(super) const ENVELOPE_BYTES: usize = size_of::<Envelope>();

/// The magic, the payload's length and its checksum.
type Envelope = ([u8; 8], u64, [u8; 32]);
/// An entry, with the length of its block.
type EntryFields = (StateHeader, Option<Denials>, Option<u64>);

/// What one sync adds to the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    /// Counts the records.
    pub generation: u64,
    /// The network that the headers were signed for.
    pub network_id: NetworkId,
    /// The app that signed them.
    pub app_id: AppId,
    /// Random, and equal for the records of a slot, so that the remains of an overwritten block are
    /// never taken for one. `None` in format version 1, whose slots hold one record.
    pub salt: Option<[u8; 32]>,
    /// See [`LogStorage::read_identity`](super::LogStorage::read_identity). `None` before format version 3.
    pub storage_identity: Option<[u8; 32]>,
    /// With only the entries that no earlier record has.
    pub state: LogState,
}

/// Everything that a writer needs after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogState {
    /// The certificate of the latest state that the writer knows to be certified.
    pub head: Option<Certificate>,
    /// Each header between `head` and this sequence may have been signed and sent.
    pub end_sequence: u64,
    /// A lost log may have signed headers below this sequence.
    pub replacement_end: u64,
    /// The logged headers after `head`.
    pub entries: Vec<LogEntry>,
    /// The states that no caller had received. A header after `head` that is not listed may have
    /// been returned since.
    pub unreturned: Vec<UnreturnedState>,
    /// `unreturned` is incomplete up to this sequence.
    pub evicted_sequence: Option<u64>,
}

/// A state whose post had an unknown outcome when the record was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnreturnedState {
    /// The state's sequence.
    pub sequence: u64,
    /// The state's blob.
    pub blob_id: BlobId,
    /// The state's root.
    pub state_root: StateRoot,
    /// If `false`, no caller receives the state before a later record is synced.
    pub may_be_returned: bool,
}

/// A header that may have been signed and sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The header.
    pub header: StateHeader,
    /// Set for a replacement.
    pub denials: Option<Denials>,
    /// The header's blob, unless the validators keep it for ever.
    pub block: Option<Bytes>,
}

/// A record that has a valid checksum and still cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogRecordError {
    /// The record has this format version, which this build cannot read.
    #[error("expected format version 1 to {VERSION}, found {0}")]
    UnsupportedVersion(u32),
    /// The payload does not decode.
    #[error("malformed record: {0}")]
    Malformed(#[from] io::Error),
}

impl LogState {
    pub(in crate::writer) fn next_sequence(&self) -> u64 {
        let header = (self.head.as_ref()).and_then(|head| head.subject.state_header());
        header.map_or(0, |header| header.sequence.saturating_add(1))
    }
}

impl LogRecord {
    /// The record's bytes in the current version, in parts, so that no block is copied.
    pub fn encode_parts(&self) -> Vec<Bytes> {
        let state = &self.state;
        let get_fields = |entry: &LogEntry| -> EntryFields {
            let block_length = entry.block.as_ref().map(|block| block.len() as u64);
            (entry.header, entry.denials.clone(), block_length)
        };
        let fields = encode(&(
            (VERSION, self.generation, self.network_id, self.app_id),
            (&state.head, self.salt.unwrap_or_default()),
            (state.end_sequence, state.replacement_end),
            Vec::from_iter(state.entries.iter().map(get_fields)),
            (&state.unreturned, state.evicted_sequence),
            self.storage_identity,
        ));
        let blocks = state.entries.iter().filter_map(|entry| entry.block.clone());
        let mut hasher = blake3::Hasher::new();
        hasher.update(&fields);
        for block in blocks.clone() {
            hasher.update(&block);
        }
        let envelope: Envelope = (MAGIC, hasher.count(), hasher.finalize().into());
        let prefix = Bytes::from([encode(&envelope), fields].concat());
        std::iter::once(prefix).chain(blocks).collect()
    }

    /// Decodes the record at the start of `bytes`. `None` if it is absent, torn or damaged.
    pub fn decode_slot(bytes: Bytes) -> Result<Option<Self>, LogRecordError> {
        let payload = parse_envelope(&bytes).and_then(|(length, checksum)| {
            let payload = bytes.get(ENVELOPE_BYTES..length)?;
            (blake3::hash(payload) == checksum).then(|| bytes.slice_ref(payload))
        });
        payload.map(Self::decode_payload).transpose()
    }

    /// Decodes what the checksum covers. Public so that a fuzzer can get past the checksum.
    pub fn decode_payload(payload: Bytes) -> Result<Self, LogRecordError> {
        let mut remaining = &payload[..];
        let version = u32::deserialize(&mut remaining)?;
        if !(1..=VERSION).contains(&version) {
            return Err(LogRecordError::UnsupportedVersion(version));
        }
        let (generation, network_id, app_id, head) = BorshDeserialize::deserialize(&mut remaining)?;
        let mut state = LogState {
            head,
            ..LogState::default()
        };
        let (salt, entries): (_, Vec<EntryFields>);
        if version == 1 {
            let (pending, has_block): (Option<_>, bool) =
                BorshDeserialize::deserialize(&mut remaining)?;
            let block_length = has_block.then_some(remaining.len() as u64);
            entries = Vec::from_iter(pending.map(|header| (header, None, block_length)));
            state.end_sequence = state.next_sequence().saturating_add(entries.len() as u64);
            salt = None;
        } else {
            salt = Some(BorshDeserialize::deserialize(&mut remaining)?);
            (state.end_sequence, state.replacement_end, entries) =
                BorshDeserialize::deserialize(&mut remaining)?;
        }
        let mut storage_identity = None;
        if version >= 3 {
            (state.unreturned, state.evicted_sequence, storage_identity) =
                BorshDeserialize::deserialize(&mut remaining)?;
        }
        for (header, denials, block_length) in entries {
            let take_block = |length| {
                let length = usize::try_from(length).unwrap_or(usize::MAX);
                let block = remaining.split_off(..length);
                let block = block.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
                Ok::<_, io::Error>(payload.slice_ref(block))
            };
            let block = block_length.map(take_block).transpose()?;
            state.entries.push(LogEntry {
                header,
                denials,
                block,
            });
        }
        Ok(Self {
            generation,
            network_id,
            app_id,
            salt,
            storage_identity,
            state,
        })
    }
}

/// The length, envelope included, that the record at the start of `bytes` claims.
pub(super) fn parse_record_length(bytes: &[u8]) -> Option<usize> {
    parse_envelope(bytes).map(|(length, _)| length)
}

fn parse_envelope(bytes: &[u8]) -> Option<(usize, [u8; 32])> {
    let (magic, payload_bytes, checksum): Envelope = decode(bytes.get(..ENVELOPE_BYTES)?).ok()?;
    let length = (usize::try_from(payload_bytes).ok()?).checked_add(ENVELOPE_BYTES)?;
    (magic == MAGIC).then_some((length, checksum))
}
