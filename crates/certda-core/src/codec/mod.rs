//! Verifiable erasure coding (AVID-M): systematic Reed-Solomon under a Merkle root.
//!
//! A writer commits to `n` fragments, and nobody checks at write time that they form a codeword.
//! A reader therefore decodes `k` of them, encodes the result again and compares the roots (S1).
//! If the roots are equal, the committed fragments are that codeword, so every other choice of `k`
//! gives the same bytes. If they differ, no choice of `k` can give equal roots.
//!
//! `docs/encoding.md` specifies the format.

mod buffer;
mod encode;
mod error;
mod merkle;
mod range;
mod reconstruct;
mod reed_solomon;
mod verify;

pub use encode::EncodedBlob;
pub use error::CodecError;
pub use range::{MAX_RANGE_BYTES, OpeningError, RangeError, RangeOpening, check_range_length};
pub use reconstruct::Reconstruction;
pub use verify::VerifiedFragment;

use crate::{
    AppId, BlobHeader, BlobId, Fragment, FragmentIndex, MerkleHash, Thresholds, ValidatorIndex,
    hash_with_domain,
};
use bytes::Bytes;

/// Part of every blob id. Any change to the fragments or the tree needs a new version.
pub const CODEC_VERSION: u16 = 1;

const BLOB_ID_DOMAIN: &str = "certda/v1/blob-id";

/// The encoding of one network.
#[derive(Clone, Copy, Debug)]
pub struct Codec {
    thresholds: Thresholds,
    max_blob_bytes: u64,
}

impl Codec {
    pub fn new(thresholds: Thresholds, max_blob_bytes: u64) -> Self {
        Self {
            thresholds,
            max_blob_bytes,
        }
    }

    /// The size limit of any stored blob: the proof about a blob of the largest size is larger.
    pub fn max_stored_blob_bytes(&self) -> u64 {
        let fragment_without_data = Fragment {
            header: BlobHeader {
                app_id: AppId::ZERO,
                size: 0,
                merkle_root: MerkleHash::ZERO,
            },
            index: FragmentIndex(0),
            merkle_path: vec![MerkleHash::ZERO; self.compute_path_length()],
            data: Bytes::new(),
        };
        let list_prefix_bytes = size_of::<u32>();
        self.compute_fragment_length(self.max_blob_bytes)
            .saturating_add(crate::encode(&fragment_without_data).len())
            .saturating_mul(self.thresholds.data_fragment_count())
            .saturating_add(list_prefix_bytes) as u64
    }

    /// The length of each fragment of a blob: a positive multiple of 64 bytes.
    pub fn compute_fragment_length(&self, blob_size: u64) -> usize {
        let row_bytes = self.thresholds.data_fragment_count() * reed_solomon::BLOCK_BYTES;
        let block_count = blob_size.div_ceil(row_bytes as u64).max(1);
        usize::try_from(block_count)
            .unwrap_or(usize::MAX)
            .saturating_mul(reed_solomon::BLOCK_BYTES)
    }

    pub fn compute_blob_id(&self, header: &BlobHeader) -> BlobId {
        let preimage = (
            CODEC_VERSION,
            narrow_to_u16(self.thresholds.validator_count()),
            narrow_to_u16(self.thresholds.data_fragment_count()),
            header,
        );
        BlobId(hash_with_domain(BLOB_ID_DOMAIN, &preimage))
    }

    /// The index of the fragment that `validator` stores.
    pub fn assign_fragment(&self, blob_id: BlobId, validator: ValidatorIndex) -> FragmentIndex {
        FragmentIndex(self.rotate_index(validator.0, self.compute_rotation(blob_id)))
    }

    /// The validator that stores fragment `index`.
    pub fn locate_fragment(&self, blob_id: BlobId, index: FragmentIndex) -> ValidatorIndex {
        let inverse_rotation = self.thresholds.validator_count() - self.compute_rotation(blob_id);
        ValidatorIndex(self.rotate_index(index.0, inverse_rotation))
    }

    /// Readers prefer systematic fragments, so these must not always be on the same validators.
    fn compute_rotation(&self, blob_id: BlobId) -> usize {
        let [byte_0, byte_1, byte_2, byte_3, ..] = blob_id.0;
        u32::from_le_bytes([byte_0, byte_1, byte_2, byte_3]) as usize
            % self.thresholds.validator_count()
    }

    fn rotate_index(&self, index: u16, rotation: usize) -> u16 {
        narrow_to_u16((usize::from(index) + rotation) % self.thresholds.validator_count())
    }

    fn compute_path_length(&self) -> usize {
        merkle::compute_depth(self.thresholds.validator_count())
    }
}

fn narrow_to_u16(value: usize) -> u16 {
    u16::try_from(value).expect("fragment counts and indexes are at most MAX_VALIDATOR_COUNT")
}

fn check_blob_size(size: u64, max_size: u64) -> Result<(), CodecError> {
    if size > max_size {
        return Err(CodecError::BlobTooLarge { size, max_size });
    }
    Ok(())
}
