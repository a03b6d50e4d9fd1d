//! What votes and certificates are about.

use crate::{
    AppId, BlobId, Epoch, NetworkId, StateRoot, SubjectHash, Timestamp, encode, hash_with_domain,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// One link of an app's state chain.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct StateHeader {
    pub app_id: AppId,
    pub sequence: u64,
    /// The hash of the header at `sequence - 1`; all zeros at sequence 0.
    pub previous_header_hash: SubjectHash,
    pub blob_id: BlobId,
    pub state_root: StateRoot,
}

impl StateHeader {
    /// The header that follows `previous`, or the first header if there is none.
    pub fn new_successor(
        app_id: AppId,
        previous: Option<&Self>,
        blob_id: BlobId,
        state_root: StateRoot,
    ) -> Self {
        Self {
            app_id,
            sequence: previous.map_or(0, |previous| previous.sequence.saturating_add(1)),
            previous_header_hash: previous.map_or(SubjectHash::ZERO, Self::compute_hash),
            blob_id,
            state_root,
        }
    }

    pub fn compute_hash(&self) -> SubjectHash {
        Subject::State(*self).compute_hash()
    }

    /// Whether this header directly follows `previous` in the same app's chain.
    pub fn is_successor_of(&self, previous: Option<&Self>) -> bool {
        let app_id = previous.map_or(self.app_id, |previous| previous.app_id);
        *self == Self::new_successor(app_id, previous, self.blob_id, self.state_root)
    }
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Subject {
    /// The blob is stored.
    Blob { app_id: AppId, blob_id: BlobId },
    /// The header is the only one at its sequence, and its blob is stored.
    State(StateHeader),
    /// `blob_id` is an invalid encoding, and the blob `proof_blob_id`, which is stored, holds the
    /// encoded [`InvalidEncodingProof`](crate::InvalidEncodingProof).
    InvalidEncoding {
        app_id: AppId,
        blob_id: BlobId,
        proof_blob_id: BlobId,
    },
}

/// What validators can vote for.
pub trait Statement: Copy {
    /// The bytes that a validator signs in `epoch`.
    fn encode_vote_message(
        &self,
        network_id: NetworkId,
        epoch: Epoch,
        timestamp: Timestamp,
    ) -> Vec<u8>;
}

impl Statement for Subject {
    fn encode_vote_message(
        &self,
        network_id: NetworkId,
        epoch: Epoch,
        timestamp: Timestamp,
    ) -> Vec<u8> {
        self.encode_message("certda/v1/vote", network_id, epoch.to_u64(), timestamp)
    }
}

impl Subject {
    pub fn app_id(&self) -> AppId {
        match self {
            Self::Blob { app_id, .. } | Self::InvalidEncoding { app_id, .. } => *app_id,
            Self::State(header) => header.app_id,
        }
    }

    /// The blob that the app posted.
    pub fn blob_id(&self) -> BlobId {
        match self {
            Self::Blob { blob_id, .. } | Self::InvalidEncoding { blob_id, .. } => *blob_id,
            Self::State(header) => header.blob_id,
        }
    }

    /// The blob of which every signer promised to keep a fragment.
    pub fn stored_blob_id(&self) -> BlobId {
        match self {
            Self::InvalidEncoding { proof_blob_id, .. } => *proof_blob_id,
            _ => self.blob_id(),
        }
    }

    pub fn state_header(&self) -> Option<&StateHeader> {
        match self {
            Self::State(header) => Some(header),
            _ => None,
        }
    }

    pub fn compute_hash(&self) -> SubjectHash {
        SubjectHash(hash_with_domain("certda/v1/subject", self))
    }

    /// `signer_number` is the epoch in a vote, and the serial number of the delegation, or 0, in an app's proposal.
    pub(crate) fn encode_message(
        &self,
        domain: &str,
        network_id: NetworkId,
        signer_number: u64,
        timestamp: Timestamp,
    ) -> Vec<u8> {
        let kind: u8 = match self {
            Self::Blob { .. } => 0,
            Self::State(_) => 1,
            Self::InvalidEncoding { .. } => 2,
        };
        encode(&(
            domain,
            network_id,
            signer_number,
            kind,
            self.compute_hash(),
            timestamp,
        ))
    }
}
