//! From `k` verified fragments to a few others, without decoding the blob.
//!
//! A fragment that leads to the blob's Merkle root is the one that the writer committed to, whether
//! or not the encoding is valid. So a repairer interpolates only the requested fragments, and those
//! whose leaves their paths need. The paths of the `k` fragments supply the other nodes.

use super::merkle::{PartialTree, hash_leaf};
use super::reed_solomon::ReedSolomon;
use super::{Codec, CodecError, Reconstruction, VerifiedFragment};
use crate::{Fragment, FragmentIndex, InvalidEncodingProof, ValidatorIndex, Verified};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// Decoding and encoding the whole blob costs about as much as this many interpolated fragments.
const MAX_INTERPOLATED_COUNT: usize = 16;

/// The fragments in the order of their validators, or the proof that the encoding is invalid.
type Restoration = Result<Vec<Fragment>, Verified<InvalidEncodingProof>>;

impl Codec {
    /// Computes the fragments that `validators` store from `k` distinct `fragments` of one blob.
    /// That is cheapest if their indexes are evenly spread. Success does not show that the encoding is valid.
    pub fn restore_fragments(
        &self,
        fragments: Vec<VerifiedFragment>,
        validators: &[ValidatorIndex],
    ) -> Result<Restoration, CodecError> {
        let fragments = self.select_fragments(fragments)?;
        if let Some(restored) = self.interpolate_fragments(&fragments, validators) {
            return Ok(Ok(restored));
        }
        Ok(match self.reconstruct_blob(fragments)? {
            Reconstruction::Invalid(proof) => Err(proof),
            // Copied, because a slice would keep the whole encoding in memory.
            Reconstruction::Valid(blob) => Ok((validators.iter())
                .map(|validator| blob.get_fragment(*validator))
                .map(|fragment| Fragment {
                    data: Bytes::copy_from_slice(&fragment.data),
                    ..fragment
                })
                .collect()),
        })
    }

    /// `None` if too many leaves are unknown, or if an interpolated one is not the committed one.
    fn interpolate_fragments(
        &self,
        fragments: &[VerifiedFragment],
        validators: &[ValidatorIndex],
    ) -> Option<Vec<Fragment>> {
        let (blob_id, header) = (fragments[0].blob_id(), fragments[0].fragment().header);
        let mut tree = PartialTree::new(self.thresholds.validator_count());
        for verified in fragments {
            let fragment = verified.fragment();
            tree.insert_path(fragment.index, verified.leaf, &fragment.merkle_path);
        }
        let indexes = (validators.iter()).map(|index| self.assign_fragment(blob_id, *index));
        let required: BTreeSet<FragmentIndex> = (indexes.clone())
            .flat_map(|index| tree.list_required_leaves(index))
            .collect();
        if required.len() > MAX_INTERPOLATED_COUNT {
            return None;
        }
        let indexed_data: Vec<(usize, &[u8])> = (fragments.iter().map(VerifiedFragment::fragment))
            .map(|fragment| (fragment.index.to_usize(), &fragment.data[..]))
            .collect();
        let code = ReedSolomon::new(self.thresholds, self.compute_fragment_length(header.size));
        let targets = required.iter().map(|index| index.to_usize());
        let interpolated = code.interpolate_fragments(&indexed_data, targets);
        let data: BTreeMap<_, _> = required.iter().copied().zip(interpolated).collect();
        for (index, data) in &data {
            tree.insert_leaf(*index, hash_leaf(*index, data));
        }
        let create_fragment = |index| {
            let fragment = Fragment {
                header,
                index,
                merkle_path: tree.compute_path(index)?,
                data: data.get(&index)?.clone(),
            };
            Some(
                self.verify_fragment(blob_id, fragment)
                    .ok()?
                    .into_fragment(),
            )
        };
        indexes.map(create_fragment).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AppId, Thresholds};

    fn verify_fragments(
        codec: &Codec,
        fragments: impl Iterator<Item = Fragment>,
    ) -> Vec<VerifiedFragment> {
        let verify = |fragment: Fragment| {
            let blob_id = codec.compute_blob_id(&fragment.header);
            codec.verify_fragment(blob_id, fragment).unwrap()
        };
        codec
            .select_fragments(fragments.map(verify).collect())
            .unwrap()
    }

    #[test]
    fn every_fragment_is_interpolated_from_evenly_spread_holders() {
        for (validator_count, size) in [(4, 70_000), (5, 0), (7, 999), (25, 5000), (100, 9000)] {
            let thresholds = Thresholds::new(validator_count).unwrap();
            let codec = Codec::new(thresholds, 1 << 20);
            let bytes =
                Vec::from_iter((0..size).map(|index: usize| (index % 251).to_le_bytes()[0]));
            let blob = codec.encode_blob(AppId::ZERO, bytes.into()).unwrap();
            let validators = Vec::from_iter(thresholds.validator_indexes());
            let holder_count = thresholds.data_fragment_count();
            let holders = (0..holder_count).map(|rank| rank * validator_count / holder_count);
            let fragments = holders.map(|index| blob.get_fragment(validators[index]));
            let fragments = verify_fragments(&codec, fragments);
            for &validator in &validators {
                let restored = codec.interpolate_fragments(&fragments, &[validator]);
                assert_eq!(restored, Some(vec![blob.get_fragment(validator)]));
            }
            let expected = validators.iter().map(|index| blob.get_fragment(*index));
            let restored = codec.restore_fragments(fragments, &validators).unwrap();
            assert_eq!(restored.unwrap(), Vec::from_iter(expected));
        }
    }

    #[test]
    fn an_invalid_encoding_yields_the_committed_fragment_or_a_proof() {
        let thresholds = Thresholds::new(13).unwrap();
        let codec = Codec::new(thresholds, 1 << 20);
        let blob = codec.encode_blob(AppId::ZERO, vec![7; 900].into()).unwrap();
        for corrupt_index in 0..13 {
            let mut data = blob.commitment.fragments.clone();
            data[corrupt_index] = vec![1; data[0].len()].into();
            let committed = codec.commit_fragments(AppId::ZERO, 900, data).unwrap();
            let fragments = verify_fragments(&codec, committed.iter().step_by(3).cloned());
            for expected in &committed {
                let validator = codec.locate_fragment(fragments[0].blob_id(), expected.index);
                match codec.restore_fragments(fragments.clone(), &[validator]) {
                    Ok(Ok(restored)) => assert_eq!(restored, std::slice::from_ref(expected)),
                    Ok(Err(proof)) => assert!(codec.verify_proof(proof.into_inner()).is_ok()),
                    Err(error) => panic!("{error}"),
                }
            }
        }
    }
}
