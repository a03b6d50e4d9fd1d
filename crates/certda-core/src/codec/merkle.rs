//! The Merkle tree over a blob's fragments. BLAKE3 keys separate leaves from inner nodes.

use crate::{FragmentIndex, MerkleHash};
use blake3::hazmat::{self, HasherExt};
use std::ops::Range;

/// A leaf's key is this prefix followed by its fragment index.
const LEAF_KEY_PREFIX: &[u8; 30] = b"certda/merkle-tree/leaf/index=";
const NODE_KEY: &[u8; 32] = b"certda/merkle-tree/internal-node";

/// BLAKE3 hashes 16 chunks of 1 KiB in one SIMD pass, and an incomplete batch in several narrower
/// passes that take up to three times as long in total (journal/codec.md).
const BATCH_BYTES: usize = 16 << 10;
/// Zero-extending a shorter tail would gain little with AVX-512, and cost much without it.
const MAX_UNPADDED_TAIL_BYTES: usize = 4 << 10;

#[repr(align(64))]
struct Batch([u8; BATCH_BYTES]);

fn build_leaf_key(index: FragmentIndex) -> [u8; blake3::KEY_LEN] {
    let mut key = [0; blake3::KEY_LEN];
    let (key_prefix, key_index) = key.split_at_mut(LEAF_KEY_PREFIX.len());
    key_prefix.copy_from_slice(LEAF_KEY_PREFIX);
    key_index.copy_from_slice(&index.0.to_le_bytes());
    key
}

/// The length of a fragment with the zeros that its leaf hashes.
pub(super) fn compute_padded_length(fragment_length: usize) -> usize {
    match fragment_length % BATCH_BYTES {
        ..=MAX_UNPADDED_TAIL_BYTES => fragment_length,
        _ => fragment_length.next_multiple_of(BATCH_BYTES),
    }
}

/// Hashes a fragment. The zero extension is unambiguous, because the blob id fixes `data.len()`.
pub(super) fn hash_leaf(index: FragmentIndex, data: &[u8]) -> MerkleHash {
    let key = build_leaf_key(index);
    if compute_padded_length(data.len()) == data.len() {
        return MerkleHash(blake3::keyed_hash(&key, data).into());
    }
    let (batches, tail) = data.as_chunks::<BATCH_BYTES>();
    let mut last_batch = Batch([0; BATCH_BYTES]);
    last_batch.0[..tail.len()].copy_from_slice(tail);
    let mut hasher = blake3::Hasher::new_keyed(&key);
    hasher.update(batches.as_flattened()).update(&last_batch.0);
    MerkleHash(hasher.finalize().into())
}

/// The leaf of a fragment of one chunk: `bytes`, then zeros up to `fragment_length`.
pub(super) fn hash_leaf_chunk(
    index: FragmentIndex,
    fragment_length: usize,
    bytes: &[u8],
) -> MerkleHash {
    let hasher = create_span_hasher(index, 0..fragment_length, bytes);
    MerkleHash(hasher.finalize().into())
}

/// The chaining value of the BLAKE3 subtree over `span` of a fragment: `bytes`, then zeros.
pub(super) fn hash_chunks(index: FragmentIndex, span: Range<usize>, bytes: &[u8]) -> MerkleHash {
    MerkleHash(create_span_hasher(index, span, bytes).finalize_non_root())
}

fn create_span_hasher(index: FragmentIndex, span: Range<usize>, bytes: &[u8]) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_keyed(&build_leaf_key(index));
    hasher.set_input_offset(span.start as u64).update(bytes);
    hasher.update(&vec![0; span.len() - bytes.len()]);
    hasher
}

/// A parent in a fragment's BLAKE3 tree, whose root is the Merkle leaf.
pub(super) fn hash_chunk_parent(
    index: FragmentIndex,
    left: MerkleHash,
    right: MerkleHash,
    is_leaf: bool,
) -> MerkleHash {
    let key = build_leaf_key(index);
    let mode = hazmat::Mode::KeyedHash(&key);
    MerkleHash(match is_leaf {
        true => hazmat::merge_subtrees_root(&left.0, &right.0, mode).into(),
        false => hazmat::merge_subtrees_non_root(&left.0, &right.0, mode),
    })
}

pub(super) fn hash_node(left: MerkleHash, right: MerkleHash) -> MerkleHash {
    MerkleHash(blake3::keyed_hash(NODE_KEY, [left.0, right.0].as_flattened()).into())
}

/// The length of every path in a tree of `leaf_count` leaves.
pub(super) fn compute_depth(leaf_count: usize) -> usize {
    leaf_count.next_power_of_two().ilog2() as usize
}

/// The root that `path` leads to from `leaf` at `index`.
pub(super) fn compute_root(
    index: FragmentIndex,
    leaf: MerkleHash,
    path: &[MerkleHash],
) -> MerkleHash {
    let mut node = leaf;
    let mut position = index.0;
    for &sibling in path {
        node = if position.is_multiple_of(2) {
            hash_node(node, sibling)
        } else {
            hash_node(sibling, node)
        };
        position /= 2;
    }
    node
}

/// A perfect binary tree, filled up with zero leaves.
pub(super) struct MerkleTree {
    /// The root is at 1, and the children of `i` are at `2i` and `2i + 1`.
    nodes: Vec<MerkleHash>,
}

impl MerkleTree {
    pub(super) fn new(leaves: impl ExactSizeIterator<Item = MerkleHash>) -> Self {
        let width = leaves.len().next_power_of_two();
        let mut nodes = vec![MerkleHash::ZERO; 2 * width];
        for (node, leaf) in nodes[width..].iter_mut().zip(leaves) {
            *node = leaf;
        }
        for parent in (1..width).rev() {
            nodes[parent] = hash_node(nodes[2 * parent], nodes[2 * parent + 1]);
        }
        Self { nodes }
    }

    pub(super) fn root(&self) -> MerkleHash {
        self.nodes[1]
    }

    /// The node above `leaves`, whose count is a power of two that divides their start.
    pub(super) fn get_node(&self, leaves: Range<usize>) -> MerkleHash {
        self.nodes[(self.nodes.len() / 2 + leaves.start) / leaves.len()]
    }

    /// The siblings of leaf `index` and of its ancestors, from the leaf up.
    pub(super) fn get_path(&self, index: FragmentIndex) -> Vec<MerkleHash> {
        let width = self.nodes.len() / 2;
        let position = width + index.to_usize();
        (0..compute_depth(width))
            .map(|level| self.nodes[(position >> level) ^ 1])
            .collect()
    }
}
