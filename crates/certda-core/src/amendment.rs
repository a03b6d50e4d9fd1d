//! Amendments: each ends one epoch and defines the committee of the next. See journal/epochs.md.

use crate::encoding::{define_byte_array, deserialize_list};
use crate::{
    BlsPublicKey, BlsSignature, Certificate, CertificateError, Ed25519PublicKey, Ed25519SecretKey,
    Ed25519Signature, Epoch, MAX_VALIDATOR_COUNT, NetworkError, NetworkId, SmallOrderKeyError,
    Statement, Timestamp, ValidatorIndex, ValidatorKeys, encode, hash_with_domain,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Two encoded amendments fit in one message.
pub const MAX_AMENDMENT_BYTES: usize = 640 << 10;
pub const MAX_KEPT_GRANT_COUNT: usize = 1 << 14;

define_byte_array!(
    /// The identity of an [`Amendment`], whatever its attempt and its signers.
    AmendmentHash, 32
);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// The epoch that it defines. The committee of the epoch before signs it.
    pub epoch: Epoch,
    /// The hash of the previous amendment, or the network id.
    pub previous_hash: AmendmentHash,
    /// By seat: a new `host:port`, or an empty string if the seat keeps its address.
    #[borsh(deserialize_with = "deserialize_list::<MAX_VALIDATOR_COUNT, _, _>")]
    pub addresses: Vec<String>,
    /// Ascending by seat. The other seats keep their keys.
    #[borsh(deserialize_with = "deserialize_list::<MAX_VALIDATOR_COUNT, _, _>")]
    pub seat_changes: Vec<SeatChange>,
    pub admin_change: Option<AdminChange>,
    /// `None` is unlimited.
    pub retention_ms: Option<u64>,
}

impl Amendment {
    pub fn compute_hash(&self) -> AmendmentHash {
        AmendmentHash(hash_with_domain("certda/v1/amendment", self))
    }
}

/// The new keys of one seat. Their owner signs them once, before the amendment exists.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeatChange {
    pub seat: ValidatorIndex,
    pub identity_key: Ed25519PublicKey,
    pub vote_key: BlsPublicKey,
    pub proof_of_possession: BlsSignature,
    /// By `identity_key`.
    pub signature: Ed25519Signature,
}

impl SeatChange {
    pub fn sign(keys: &ValidatorKeys, network_id: NetworkId, seat: ValidatorIndex) -> Self {
        let mut change = Self {
            seat,
            identity_key: keys.identity_key.public_key(),
            vote_key: keys.vote_key.public_key(),
            proof_of_possession: keys.vote_key.prove_possession(),
            signature: Ed25519Signature::ZERO,
        };
        change.signature = keys.identity_key.sign(&change.encode_message(network_id));
        change
    }

    pub(crate) fn has_valid_signature(&self, network_id: NetworkId) -> bool {
        (self.identity_key).is_valid_signature(&self.encode_message(network_id), &self.signature)
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        let fields = (self.seat, self.identity_key, self.vote_key);
        encode(&("certda/v1/new-validator", network_id, fields))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AdminChange {
    pub admin_key: Ed25519PublicKey,
    /// By `admin_key`, over that key alone.
    pub signature: Ed25519Signature,
    /// The grants of earlier admin keys that stay in force (V4), ascending.
    #[borsh(deserialize_with = "deserialize_list::<MAX_KEPT_GRANT_COUNT, _, _>")]
    pub kept_grant_hashes: Vec<[u8; 32]>,
}

impl AdminChange {
    /// Keeps no grant.
    pub fn sign(admin_key: &Ed25519SecretKey, network_id: NetworkId) -> Self {
        Self {
            admin_key: admin_key.public_key(),
            signature: admin_key.sign(&encode_admin_message(network_id, admin_key.public_key())),
            kept_grant_hashes: Vec::new(),
        }
    }

    pub(crate) fn has_valid_signature(&self, network_id: NetworkId) -> bool {
        let message = encode_admin_message(network_id, self.admin_key);
        self.admin_key.is_valid_signature(&message, &self.signature)
    }
}

fn encode_admin_message(network_id: NetworkId, admin_key: Ed25519PublicKey) -> Vec<u8> {
    encode(&("certda/v1/new-admin", network_id, admin_key))
}

/// What a commit signs (A3), together with its epoch and its timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitStatement {
    pub attempt: Timestamp,
    pub amendment_hash: AmendmentHash,
}

impl Statement for CommitStatement {
    fn encode_vote_message(
        &self,
        network_id: NetworkId,
        epoch: Epoch,
        timestamp: Timestamp,
    ) -> Vec<u8> {
        encode(&(
            "certda/v1/commit",
            network_id,
            epoch.to_u64(),
            self,
            timestamp,
        ))
    }
}

/// An amendment with a quorum's commits. [`Network::apply_amendments`](crate::Network::apply_amendments) verifies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedAmendment {
    pub amendment: Amendment,
    pub certificate: Certificate<CommitStatement>,
}

#[derive(Debug, thiserror::Error)]
pub enum AmendmentError {
    #[error("the amendment is for epoch {epoch}, which does not follow epoch {latest_epoch}")]
    WrongEpoch { epoch: Epoch, latest_epoch: Epoch },
    #[error("the amendment has previous_hash {actual}, expected {expected}")]
    WrongPreviousHash {
        expected: AmendmentHash,
        actual: AmendmentHash,
    },
    #[error("epoch {epoch} is defined by hash {known_hash}, and the amendment has hash {hash}")]
    Conflict {
        epoch: Epoch,
        known_hash: AmendmentHash,
        hash: AmendmentHash,
    },
    #[error("the amendment has {size} bytes, and the limit is {MAX_AMENDMENT_BYTES} bytes")]
    TooLarge { size: usize },
    #[error("the amendment has {actual} addresses, expected {expected}")]
    AddressCount { expected: usize, actual: usize },
    #[error("the amendment changes the keys of {count} seats, and the limit is {max_count}")]
    TooManySeats { count: usize, max_count: usize },
    #[error("the changed seats must be strictly ascending and below {validator_count}")]
    InvalidSeats { validator_count: usize },
    #[error("kept_grant_hashes must be strictly ascending, and at most {MAX_KEPT_GRANT_COUNT}")]
    InvalidKeptGrants,
    #[error("a finite retention cannot follow an unlimited one")]
    FiniteRetention,
    #[error("key {key} is not new to this network")]
    ReusedKey { key: String },
    #[error("key {key} has not signed its role in this network")]
    InvalidKeySignature { key: Ed25519PublicKey },
    #[error(transparent)]
    SmallOrderKey(#[from] SmallOrderKeyError),
    #[error(transparent)]
    InvalidCommittee(#[from] NetworkError),
    #[error(
        "the certificate is of epoch {actual}, expected the epoch {expected} that the amendment ends"
    )]
    WrongSigningEpoch { expected: Epoch, actual: Epoch },
    #[error("the certificate is for amendment {actual}, expected {expected}")]
    WrongHash {
        expected: AmendmentHash,
        actual: AmendmentHash,
    },
    #[error(transparent)]
    InvalidCertificate(#[from] CertificateError),
}
