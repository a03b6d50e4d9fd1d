//! From `k` verified fragments to the blob, or to the proof that its encoding is invalid (S1).

use super::error::check_fragment_count;
use super::merkle::hash_leaf;
use super::reed_solomon::ReedSolomon;
use super::verify::check_blob_id;
use super::{Codec, CodecError, EncodedBlob, VerifiedFragment};
use crate::{BlobId, InvalidEncodingProof, Verified};

/// The verdict on a blob. It is the same for every choice of `k` fragments.
#[derive(Clone, Debug)]
pub enum Reconstruction {
    Valid(EncodedBlob),
    Invalid(Verified<InvalidEncodingProof>),
}

impl Codec {
    /// Decodes from `k` distinct fragments of one blob, re-encodes, and compares the roots.
    ///
    /// Of more than `k` fragments it uses those with the lowest indexes, which decode fastest.
    pub fn reconstruct_blob(
        &self,
        fragments: Vec<VerifiedFragment>,
    ) -> Result<Reconstruction, CodecError> {
        let fragments = self.select_fragments(fragments)?;
        let header = fragments[0].fragment().header;

        let indexed_data: Vec<(usize, &[u8])> = (fragments.iter().map(VerifiedFragment::fragment))
            .map(|fragment| (fragment.index.to_usize(), &fragment.data[..]))
            .collect();
        let code = ReedSolomon::new(self.thresholds, self.compute_fragment_length(header.size));
        let mut bytes = code.decode_data(&indexed_data);
        // Non-zero padding is dropped here, and so changes the root below.
        bytes.truncate(usize::try_from(header.size).unwrap_or(usize::MAX));

        // A leaf is reused only for equal bytes, so the verdict never relies on the decoder.
        let blob = self.build_encoding(header.app_id, bytes, |index, data| {
            match fragments.binary_search_by_key(&index, |verified| verified.fragment().index) {
                Ok(position) if fragments[position].fragment().data == data => {
                    fragments[position].leaf
                }
                _ => hash_leaf(index, data),
            }
        });
        if *blob.header() == header {
            return Ok(Reconstruction::Valid(blob));
        }
        let fragments = fragments.into_iter().map(VerifiedFragment::into_fragment);
        let proof = InvalidEncodingProof {
            fragments: fragments.collect(),
        };
        Ok(Reconstruction::Invalid(Verified::new_unchecked(proof)))
    }

    /// Returns the id of the blob that `proof` shows to be invalid, and the proof with its
    /// fragments in index order.
    pub fn verify_proof(
        &self,
        proof: InvalidEncodingProof,
    ) -> Result<(BlobId, Verified<InvalidEncodingProof>), CodecError> {
        check_fragment_count(self.thresholds.data_fragment_count(), proof.fragments.len())?;
        let blob_id = self.compute_blob_id(&proof.fragments[0].header);
        let fragments = (proof.fragments.into_iter())
            .map(|fragment| self.verify_fragment(blob_id, fragment))
            .collect::<Result<_, _>>()?;
        match self.reconstruct_blob(fragments)? {
            Reconstruction::Valid(_) => Err(CodecError::EncodingIsValid { blob_id }),
            Reconstruction::Invalid(proof) => Ok((blob_id, proof)),
        }
    }

    /// Returns exactly `k` fragments of one blob of this codec, in strictly ascending index order.
    fn select_fragments(
        &self,
        mut fragments: Vec<VerifiedFragment>,
    ) -> Result<Vec<VerifiedFragment>, CodecError> {
        let required_count = self.thresholds.data_fragment_count();
        check_fragment_count(required_count, fragments.len().min(required_count))?;
        // The id binds `n` and `k`, so this also refuses what another network's codec verified.
        let blob_id = self.compute_blob_id(&fragments[0].fragment().header);
        for verified in &fragments {
            check_blob_id(blob_id, verified.blob_id())?;
        }
        fragments.sort_unstable_by_key(|verified| verified.fragment().index);
        for [previous, next] in fragments.array_windows() {
            let index = next.fragment().index;
            if previous.fragment().index == index {
                return Err(CodecError::DuplicateIndex { index });
            }
        }
        fragments.truncate(required_count);
        Ok(fragments)
    }
}
