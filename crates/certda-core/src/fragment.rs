//! A blob's header, its fragments, and the proof that they are not a valid encoding.

use crate::encoding::{deserialize_bytes, deserialize_list, serialize_bytes};
use crate::{AppId, FragmentIndex, MAX_VALIDATOR_COUNT, MerkleHash};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub(crate) const MAX_MERKLE_PATH_LENGTH: usize = MAX_VALIDATOR_COUNT.ilog2() as usize;

/// The preimage of a blob id, apart from the network's encoding parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlobHeader {
    pub app_id: AppId,
    pub size: u64,
    pub merkle_root: MerkleHash,
}

/// One of a blob's `n` fragments. It can be checked against the blob id alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    pub header: BlobHeader,
    pub index: FragmentIndex,
    /// Sibling hashes, from the leaf up.
    #[borsh(deserialize_with = "deserialize_list::<MAX_MERKLE_PATH_LENGTH, _, _>")]
    pub merkle_path: Vec<MerkleHash>,
    #[borsh(
        serialize_with = "serialize_bytes",
        deserialize_with = "deserialize_bytes"
    )]
    pub data: Bytes,
}

/// `k` fragments of one blob that decode to bytes whose encoding has another Merkle root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InvalidEncodingProof {
    #[borsh(deserialize_with = "deserialize_list::<MAX_VALIDATOR_COUNT, _, _>")]
    pub fragments: Vec<Fragment>,
}
