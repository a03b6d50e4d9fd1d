//! One line of a history file.

use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{
    AppId, BlobId, Certificate, InvalidEncodingProof, StateHeader, StateRoot, Timestamp,
    ValidatorIndex, decode, encode, parse_hex,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub start_ms: Timestamp,
    pub end_ms: Timestamp,
    #[serde(flatten)]
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operation {
    Post(Post),
    Read(Read),
    Votes(VoteTally),
    /// A writer sent an intent for `header`. `fast_quorum` is `None` if it was confirmed.
    Intent {
        header: Encoded<StateHeader>,
        fast_quorum: Option<u16>,
    },
    /// `synchronize` reported `next_sequence` as free.
    Synchronize {
        app_id: AppId,
        next_sequence: u64,
    },
    /// The validator's key counts as the adversary's for the whole history.
    Byzantine {
        validator: ValidatorIndex,
    },
    /// The validator was not both honest and voting at some time between start and end.
    Outage {
        validator: ValidatorIndex,
        cause: String,
    },
    /// These validators accepted a request that an honest validator must refuse.
    InvalidRequestAccepted {
        validators: BTreeSet<ValidatorIndex>,
        request: String,
    },
    /// The app is dishonest, so it may sign conflicting headers.
    UnreliableApp {
        app_id: AppId,
    },
    /// Several writers of the app ran between start and end, so one may take a sequence that another
    /// has reported as free.
    ConcurrentWriters {
        app_id: AppId,
    },
    /// A reader's view of the app had an equivocation proof.
    EquivocationFinding {
        app_id: AppId,
        sequence: u64,
    },
    Inventory(Inventory),
}

/// The result of asking one validator for its fragments of saved blobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    pub validator: ValidatorIndex,
    pub kind: InventoryKind,
    /// The blobs of which it served neither a valid fragment nor an invalid-encoding certificate.
    pub missing_blob_ids: BTreeSet<BlobId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InventoryKind {
    /// Of every saved blob. The inventories of one audit have the same `start_ms`.
    Audit,
    /// Of the blobs that were saved before the validator's wipe, once it reported ready.
    ReadyAfterWipe,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Post {
    pub app_id: AppId,
    /// Posted through the SDK. Only such a post is promised progress, and submits its certificate.
    pub is_honest: bool,
    /// `None` for a blob without a state.
    pub state_root: Option<StateRoot>,
    pub sequence: Option<u64>,
    pub content: Content,
    pub result: PostResult,
}

/// What every reader of a blob must get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Bytes { size: usize, blake3: String },
    InvalidEncoding,
}

impl Content {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::Bytes {
            size: bytes.len(),
            blake3: blake3::hash(bytes).to_string(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PostResult {
    Certificate(Box<Encoded<Certificate>>),
    /// Another writer of the app took a round, and may have finished the post.
    Preempted,
    Error(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub app_id: AppId,
    pub target: ReadTarget,
    /// The read ran when it had to succeed, so even a retryable error is a violation.
    pub is_audit: bool,
    /// The state certificate that the read returned.
    pub certificate: Option<Box<Encoded<Certificate>>>,
    pub result: ReadResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadTarget {
    Blob(BlobId),
    State(u64),
    Head,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadResult {
    /// The result of a state or head read is its certificate.
    Certificate,
    Bytes {
        content: Content,
        /// The id of the returned bytes, from a new encoding by the test kit.
        encoded_blob_id: Option<BlobId>,
    },
    InvalidEncoding(Encoded<InvalidEncodingProof>),
    Expired,
    Pending,
    NotFound,
    Unavailable(String),
}

/// The validators whose vote for one proposal reached a client. Empty if the proposal got none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoteTally {
    pub header: Encoded<StateHeader>,
    pub timestamp: Timestamp,
    pub voters: BTreeSet<ValidatorIndex>,
}

/// A protocol value, written as the hex of its binary encoding.
#[derive(Clone, Debug, PartialEq)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        let bytes = parse_hex(&text).map_err(Error::custom)?;
        decode(&bytes).map(Self).map_err(Error::custom)
    }
}
