//! The format of one log record.
//!
//! ```text
//! envelope: "certdwal" | payload length: u64 | BLAKE3 of the payload: 32 bytes
//! payload:  version: u32 | generation: u64 | network id | app id | optional head certificate
//!           | optional pending header | has block: bool | block, to the end
//! ```
//!
//! Fields are in Borsh. The envelope is the same in every version, so a torn record is never
//! mistaken for a newer format, nor a newer format for a torn record.

use borsh::BorshDeserialize;
use bytes::Bytes;
use certda_core::{AppId, Certificate, Denials, NetworkId, StateHeader, decode, encode};

const MAGIC: [u8; 8] = *b"certdwal";
const VERSION: u32 = 2;
pub(super) const ENVELOPE_BYTES: usize = size_of::<Envelope>();

/// The magic, the payload's length and its checksum.
type Envelope = ([u8; 8], u64, [u8; 32]);

/// Everything that a writer needs after a restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogRecord {
    /// Counts the records. Its parity selects the slot.
    pub generation: u64,
    pub network_id: NetworkId,
    pub app_id: AppId,
    pub head: Option<Certificate>,
    /// The successor of `head` that may have been signed and sent.
    pub pending: Option<StateHeader>,
    /// Set if `pending` is a replacement.
    pub denials: Option<Denials>,
    /// The blob of `pending`, unless the validators keep it for ever.
    pub block: Option<Bytes>,
}

/// A record that has a valid checksum and still cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum LogRecordError {
    #[error("expected format version {VERSION}, found {0}")]
    UnsupportedVersion(u32),
    #[error("malformed record: {0}")]
    Malformed(#[from] std::io::Error),
}

impl LogRecord {
    /// The record's bytes in two parts, so that the block is not copied.
    pub fn encode_parts(&self) -> (Vec<u8>, &[u8]) {
        let ids = (self.generation, self.network_id, self.app_id);
        let fields = encode(&(
            VERSION,
            ids,
            &self.head,
            self.pending,
            self.block.is_some(),
            &self.denials,
        ));
        let block = self.block.as_deref().unwrap_or_default();
        let mut hasher = blake3::Hasher::new();
        let checksum = hasher.update(&fields).update(block).finalize();
        let envelope: Envelope = (MAGIC, hasher.count(), checksum.into());
        ([encode(&envelope), fields].concat(), block)
    }

    /// Decodes the record at the start of `bytes`. `None` if the slot is empty, torn or damaged.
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
        let (generation, network_id, app_id, head, pending, has_block) =
            BorshDeserialize::deserialize(&mut remaining)?;
        let denials = match version {
            1 => None,
            _ => BorshDeserialize::deserialize(&mut remaining)?,
        };
        Ok(Self {
            denials,
            generation,
            network_id,
            app_id,
            head,
            pending,
            block: bool::then(has_block, || payload.slice_ref(remaining)),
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
