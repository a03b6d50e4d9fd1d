//! The check of one fragment against a blob id.

use super::merkle::{compute_root, hash_leaf};
use super::{Codec, CodecError, check_blob_size};
use crate::{BlobId, Fragment, FragmentIndex, MerkleHash};

/// A fragment whose Merkle path has been checked against `blob_id`.
#[derive(Clone, Debug)]
pub struct VerifiedFragment {
    blob_id: BlobId,
    fragment: Fragment,
    /// Kept so that the re-encoding check need not hash the same bytes again.
    pub(super) leaf: MerkleHash,
}

impl VerifiedFragment {
    pub fn blob_id(&self) -> BlobId {
        self.blob_id
    }

    pub fn fragment(&self) -> &Fragment {
        &self.fragment
    }

    pub fn into_fragment(self) -> Fragment {
        self.fragment
    }
}

impl Codec {
    /// Checks that `blob_id` commits to `fragment`.
    ///
    /// This accepts blobs of up to [`max_stored_blob_bytes`](Self::max_stored_blob_bytes) and any
    /// index. A validator also checks an app's blob against the network's `max_blob_bytes`, and
    /// the index against [`assign_fragment`](Self::assign_fragment).
    pub fn verify_fragment(
        &self,
        blob_id: BlobId,
        fragment: Fragment,
    ) -> Result<VerifiedFragment, CodecError> {
        let Fragment { header, index, .. } = fragment;
        check_blob_id(blob_id, self.compute_blob_id(&header))?;
        // The stored limit is the larger one, and costs an allocation to compute.
        if header.size > self.max_blob_bytes {
            check_blob_size(header.size, self.max_stored_blob_bytes())?;
        }
        let fragment_count = self.thresholds.validator_count();
        if index.to_usize() >= fragment_count {
            return Err(CodecError::IndexOutOfRange {
                index,
                fragment_count,
            });
        }
        self.check_fragment_length(header.size, index, &fragment.data)?;
        if fragment.merkle_path.len() != self.compute_path_length() {
            return Err(CodecError::WrongPathLength {
                index,
                expected: self.compute_path_length(),
                actual: fragment.merkle_path.len(),
            });
        }
        let leaf = hash_leaf(index, &fragment.data);
        if compute_root(index, leaf, &fragment.merkle_path) != header.merkle_root {
            return Err(CodecError::InvalidMerklePath { index });
        }
        Ok(VerifiedFragment {
            blob_id,
            fragment,
            leaf,
        })
    }

    pub fn check_fragment_length(
        &self,
        blob_size: u64,
        index: FragmentIndex,
        data: &[u8],
    ) -> Result<(), CodecError> {
        let expected = self.compute_fragment_length(blob_size);
        if data.len() != expected {
            return Err(CodecError::WrongFragmentLength {
                index,
                expected,
                actual: data.len(),
            });
        }
        Ok(())
    }
}

pub(super) fn check_blob_id(expected: BlobId, actual: BlobId) -> Result<(), CodecError> {
    if expected != actual {
        return Err(CodecError::WrongBlobId { expected, actual });
    }
    Ok(())
}
