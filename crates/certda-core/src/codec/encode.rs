//! From a blob's bytes to its committed fragments.

use super::error::check_fragment_count;
use super::merkle::{MerkleTree, hash_leaf};
use super::reed_solomon::ReedSolomon;
use super::{Codec, CodecError, check_blob_size, narrow_to_u16};
use crate::{
    AppId, BlobHeader, BlobId, Fragment, FragmentIndex, InvalidEncodingProof, MerkleHash,
    ValidatorIndex, Verified,
};
use bytes::Bytes;
use std::fmt;
use std::sync::Arc;

/// `n` fragments under one Merkle root, whether or not they are a codeword.
pub(super) struct Commitment {
    header: BlobHeader,
    pub(super) fragments: Vec<Bytes>,
    pub(super) tree: MerkleTree,
}

impl Commitment {
    fn new(
        app_id: AppId,
        size: u64,
        fragments: Vec<Bytes>,
        compute_leaf: impl Fn(FragmentIndex, &[u8]) -> MerkleHash,
    ) -> Self {
        let leaves = (fragments.iter().enumerate())
            .map(|(index, data)| compute_leaf(FragmentIndex(narrow_to_u16(index)), data));
        let tree = MerkleTree::new(leaves);
        let header = BlobHeader {
            app_id,
            size,
            merkle_root: tree.root(),
        };
        Self {
            header,
            fragments,
            tree,
        }
    }

    fn get_fragment(&self, index: FragmentIndex) -> Fragment {
        Fragment {
            header: self.header,
            index,
            merkle_path: self.tree.get_path(index),
            data: self.fragments[index.to_usize()].clone(),
        }
    }
}

/// All `n` fragments of a valid encoding. Cheap to clone.
#[derive(Clone)]
pub struct EncodedBlob {
    pub(super) codec: Codec,
    blob_id: BlobId,
    bytes: Bytes,
    pub(super) commitment: Arc<Commitment>,
}

impl EncodedBlob {
    pub fn blob_id(&self) -> BlobId {
        self.blob_id
    }

    pub fn header(&self) -> &BlobHeader {
        &self.commitment.header
    }

    /// The blob's bytes. They do not keep the parity fragments in memory.
    pub fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// The fragment that `validator` stores. Its data is a slice of the blob or of all its parity,
    /// and keeps that in memory: copy it to hold single fragments of many blobs.
    pub fn get_fragment(&self, validator: ValidatorIndex) -> Fragment {
        let index = self.codec.assign_fragment(self.blob_id, validator);
        self.commitment.get_fragment(index)
    }
}

impl fmt::Debug for EncodedBlob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("EncodedBlob")
            .field("blob_id", &self.blob_id)
            .field("header", self.header())
            .finish_non_exhaustive()
    }
}

impl Codec {
    pub fn encode_blob(&self, app_id: AppId, bytes: Bytes) -> Result<EncodedBlob, CodecError> {
        check_blob_size(bytes.len() as u64, self.max_blob_bytes)?;
        self.encode_stored_blob(app_id, bytes)
    }

    /// Like [`Self::encode_blob`], but up to the size of a proof's blob, which can have a certificate too.
    pub fn encode_stored_blob(
        &self,
        app_id: AppId,
        bytes: Bytes,
    ) -> Result<EncodedBlob, CodecError> {
        check_blob_size(bytes.len() as u64, self.max_stored_blob_bytes())?;
        Ok(self.build_encoding(app_id, bytes, hash_leaf))
    }

    /// Encodes `encode(proof)` as a blob of the same app.
    pub fn encode_proof_blob(
        &self,
        proof: &Verified<InvalidEncodingProof>,
    ) -> Result<EncodedBlob, CodecError> {
        check_fragment_count(self.thresholds.data_fragment_count(), proof.fragments.len())?;
        let bytes = Bytes::from(crate::encode(&**proof));
        self.encode_stored_blob(proof.fragments[0].header.app_id, bytes)
    }

    /// Commits to `n` arbitrary fragments of the right length, in fragment index order.
    pub fn commit_fragments(
        &self,
        app_id: AppId,
        size: u64,
        fragments: Vec<Bytes>,
    ) -> Result<Vec<Fragment>, CodecError> {
        check_blob_size(size, self.max_stored_blob_bytes())?;
        check_fragment_count(self.thresholds.validator_count(), fragments.len())?;
        let indexes = (0..narrow_to_u16(fragments.len())).map(FragmentIndex);
        for (index, data) in indexes.clone().zip(&fragments) {
            self.check_fragment_length(size, index, data)?;
        }
        let commitment = Commitment::new(app_id, size, fragments, hash_leaf);
        Ok(indexes
            .map(|index| commitment.get_fragment(index))
            .collect())
    }

    /// `compute_leaf` must return what [`hash_leaf`] would; a reader passes a cached version.
    pub(super) fn build_encoding(
        &self,
        app_id: AppId,
        bytes: Bytes,
        compute_leaf: impl Fn(FragmentIndex, &[u8]) -> MerkleHash,
    ) -> EncodedBlob {
        let size = bytes.len() as u64;
        let fragment_length = self.compute_fragment_length(size);
        let mut fragments: Vec<Bytes> = (0..self.thresholds.data_fragment_count())
            .map(|index| slice_zero_padded(&bytes, index * fragment_length, fragment_length))
            .collect();
        let parity = ReedSolomon::new(self.thresholds, fragment_length).compute_parity(&fragments);
        fragments.extend(parity);
        let commitment = Commitment::new(app_id, size, fragments, compute_leaf);
        EncodedBlob {
            codec: *self,
            blob_id: self.compute_blob_id(&commitment.header),
            bytes,
            commitment: Arc::new(commitment),
        }
    }
}

/// Shares the memory of `bytes`, unless the range extends past its end.
fn slice_zero_padded(bytes: &Bytes, start: usize, length: usize) -> Bytes {
    if start + length <= bytes.len() {
        return bytes.slice(start..start + length);
    }
    let remainder = bytes.get(start..).unwrap_or_default();
    let mut padded = vec![0; length];
    padded[..remainder.len()].copy_from_slice(remainder);
    padded.into()
}
