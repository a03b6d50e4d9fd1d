//! Openings of a byte range against a blob id, specified in `docs/range-proofs.md`.
//!
//! The code is systematic, so a blob's bytes are the bytes of its data fragments. Each Merkle leaf
//! is the root of BLAKE3's own tree over 1 KiB chunks. An opening holds the chunks that overlap the
//! range, and the hash of each maximal subtree that does not.

use super::merkle::{
    compute_padded_length, hash_chunk_parent, hash_chunks, hash_leaf_chunk, hash_node,
};
use super::{Codec, EncodedBlob, narrow_to_u16};
use crate::encoding::{deserialize_bytes, deserialize_list, serialize_bytes};
use crate::{BlobHeader, BlobId, FragmentIndex, MerkleHash};
use blake3::CHUNK_LEN;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::ops::Range;

/// The largest `length` of one opening.
pub const MAX_RANGE_BYTES: u64 = 1 << 20;
/// Each end of a range needs one hash a level: at most 10 in the Merkle tree and 20 in a fragment.
/// The zero extension of each fragment in it needs up to 3. Only a fragment above 4 KiB has one, so
/// a range covers at most 257 of those.
const MAX_SIBLING_COUNT: usize = 1024;

/// Shows that a blob id commits to `length` bytes at `offset`. It does not show that the blob is a
/// valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeOpening {
    pub header: BlobHeader,
    pub offset: u64,
    pub length: u64,
    /// The hashes of the subtrees outside the range, from left to right.
    #[borsh(deserialize_with = "deserialize_list::<MAX_SIBLING_COUNT, _, _>")]
    pub siblings: Vec<MerkleHash>,
    /// The blob's bytes in the chunks that overlap the range.
    #[borsh(
        serialize_with = "serialize_bytes",
        deserialize_with = "deserialize_bytes"
    )]
    pub data: Bytes,
}

/// A range that cannot be opened.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RangeError {
    #[error("length is {0}, expected 1 to {MAX_RANGE_BYTES} bytes")]
    InvalidLength(u64),
    #[error("offset {offset} plus length {length} exceeds the blob's size of {size} bytes")]
    OutOfBounds { offset: u64, length: u64, size: u64 },
}

/// Why a [`RangeOpening`] does not verify.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpeningError {
    #[error("the header is that of blob {actual}, expected blob {expected}")]
    WrongBlobId { expected: BlobId, actual: BlobId },
    #[error("blob of {size} bytes exceeds the network's limit of {max_size} bytes")]
    BlobTooLarge { size: u64, max_size: u64 },
    #[error(transparent)]
    Range(#[from] RangeError),
    #[error("data has {actual} bytes, expected {expected}")]
    WrongDataLength { expected: usize, actual: usize },
    #[error("data and siblings do not hash to the blob's Merkle root")]
    WrongRoot,
}

/// The check of a range that does not need the blob's size.
pub fn check_range_length(length: u64) -> Result<(), RangeError> {
    match length {
        1..=MAX_RANGE_BYTES => Ok(()),
        _ => Err(RangeError::InvalidLength(length)),
    }
}

impl EncodedBlob {
    pub fn open_range(&self, offset: u64, length: u64) -> Result<RangeOpening, RangeError> {
        let header = *self.header();
        let layout = Layout::new(&self.codec, header.size, offset, length)?;
        // A copy, so that the opening does not keep the blob in memory.
        let data = Bytes::copy_from_slice(&self.bytes()[layout.data.clone()]);
        let mut siblings = Vec::new();
        let root = layout.compute_root(&data, |subtree| {
            siblings.push(self.hash_subtree(subtree));
            siblings.last().copied()
        });
        debug_assert_eq!(root, Some(header.merkle_root));
        Ok(RangeOpening {
            header,
            offset,
            length,
            siblings,
            data,
        })
    }

    fn hash_subtree(&self, subtree: Subtree) -> MerkleHash {
        match subtree {
            Subtree::Leaves(leaves) => self.commitment.tree.get_node(leaves),
            Subtree::Chunks(index, span) => {
                let fragment = &self.commitment.fragments[index.to_usize()];
                let bytes = slice_clamped(fragment, span.clone());
                hash_chunks(index, span, bytes)
            }
        }
    }
}

impl Codec {
    /// Returns the bytes of the range. **This also succeeds for an invalid encoding,** of which
    /// no reader gets any bytes.
    pub fn verify_opening(
        &self,
        blob_id: BlobId,
        opening: &RangeOpening,
    ) -> Result<Bytes, OpeningError> {
        let (expected, actual) = (blob_id, self.compute_blob_id(&opening.header));
        if actual != expected {
            return Err(OpeningError::WrongBlobId { expected, actual });
        }
        let (size, max_size) = (opening.header.size, self.max_stored_blob_bytes());
        if size > max_size {
            return Err(OpeningError::BlobTooLarge { size, max_size });
        }
        let layout = Layout::new(self, size, opening.offset, opening.length)?;
        let (expected, actual) = (layout.data.len(), opening.data.len());
        if actual != expected {
            return Err(OpeningError::WrongDataLength { expected, actual });
        }
        let mut siblings = opening.siblings.iter().copied();
        let root = layout.compute_root(&opening.data, |_| siblings.next());
        if root != Some(opening.header.merkle_root) || siblings.next().is_some() {
            return Err(OpeningError::WrongRoot);
        }
        let start = layout.range.start - layout.data.start;
        Ok(opening.data.slice(start..start + layout.range.len()))
    }
}

/// A node outside the range.
enum Subtree {
    /// The Merkle node above these fragment indexes.
    Leaves(Range<usize>),
    /// The BLAKE3 node above these bytes of a zero-extended fragment.
    Chunks(FragmentIndex, Range<usize>),
}

/// The position of a range in the tree. The blob's size determines the tree's shape.
struct Layout {
    leaf_count: usize,
    fragment_length: usize,
    /// In the blob.
    range: Range<usize>,
    /// `range`, extended to chunk boundaries.
    data: Range<usize>,
}

impl Layout {
    fn new(codec: &Codec, size: u64, offset: u64, length: u64) -> Result<Self, RangeError> {
        check_range_length(length)?;
        if offset.checked_add(length).is_none_or(|end| end > size) {
            return Err(RangeError::OutOfBounds {
                offset,
                length,
                size,
            });
        }
        let fragment_length = codec.compute_fragment_length(size);
        let [start, end, size] = [offset, offset + length, size]
            .map(|value| usize::try_from(value).expect("size is at most max_stored_blob_bytes"));
        let find_chunk_start = |offset: usize| offset - offset % fragment_length % CHUNK_LEN;
        let data_end = (find_chunk_start(end - 1) + CHUNK_LEN)
            .min(end.next_multiple_of(fragment_length))
            .min(size);
        Ok(Self {
            leaf_count: codec.thresholds.validator_count().next_power_of_two(),
            fragment_length,
            range: start..end,
            data: find_chunk_start(start)..data_end,
        })
    }

    /// Calls `get_sibling` for the subtrees outside the range from left to right, and returns
    /// `None` if it does.
    fn compute_root(
        &self,
        data: &[u8],
        get_sibling: impl FnMut(Subtree) -> Option<MerkleHash>,
    ) -> Option<MerkleHash> {
        let mut traversal = Traversal {
            layout: self,
            data,
            get_sibling,
        };
        traversal.visit_leaves(0..self.leaf_count)
    }

    /// The offsets in the blob of `span` of a zero-extended fragment, without the extension.
    fn locate_span(&self, index: FragmentIndex, span: &Range<usize>) -> Range<usize> {
        let locate = |offset: usize| {
            index.to_usize() * self.fragment_length + offset.min(self.fragment_length)
        };
        locate(span.start)..locate(span.end)
    }

    fn overlaps(&self, offsets: &Range<usize>) -> bool {
        offsets.start.max(self.range.start) < offsets.end.min(self.range.end)
    }
}

/// The depth-first traversal that the prover and the verifier share.
struct Traversal<'a, F> {
    layout: &'a Layout,
    data: &'a [u8],
    get_sibling: F,
}

impl<F: FnMut(Subtree) -> Option<MerkleHash>> Traversal<'_, F> {
    fn visit_leaves(&mut self, leaves: Range<usize>) -> Option<MerkleHash> {
        let fragment_length = self.layout.fragment_length;
        let offsets = leaves.start.saturating_mul(fragment_length)
            ..leaves.end.saturating_mul(fragment_length);
        if !self.layout.overlaps(&offsets) {
            return (self.get_sibling)(Subtree::Leaves(leaves));
        }
        if leaves.len() == 1 {
            let index = FragmentIndex(narrow_to_u16(leaves.start));
            return self.visit_chunks(index, 0..compute_padded_length(fragment_length), true);
        }
        let middle = leaves.start.midpoint(leaves.end);
        let left = self.visit_leaves(leaves.start..middle)?;
        Some(hash_node(left, self.visit_leaves(middle..leaves.end)?))
    }

    /// `is_leaf`: whether `span` is the whole zero-extended fragment.
    fn visit_chunks(
        &mut self,
        index: FragmentIndex,
        span: Range<usize>,
        is_leaf: bool,
    ) -> Option<MerkleHash> {
        let offsets = self.layout.locate_span(index, &span);
        if !self.layout.overlaps(&offsets) {
            return (self.get_sibling)(Subtree::Chunks(index, span));
        }
        if span.len() <= CHUNK_LEN {
            let start = offsets.start - self.layout.data.start;
            let bytes = slice_clamped(self.data, start..start + offsets.len());
            return Some(match is_leaf {
                true => hash_leaf_chunk(index, span.len(), bytes),
                false => hash_chunks(index, span, bytes),
            });
        }
        let middle = span.start + span.len().next_power_of_two() / 2;
        let left = self.visit_chunks(index, span.start..middle, false)?;
        let right = self.visit_chunks(index, middle..span.end, false)?;
        Some(hash_chunk_parent(index, left, right, is_leaf))
    }
}

/// The part of `range` that lies in `bytes`.
fn slice_clamped(bytes: &[u8], range: Range<usize>) -> &[u8] {
    &bytes[range.start.min(bytes.len())..range.end.min(bytes.len())]
}
