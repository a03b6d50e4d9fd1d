//! The order in which a fetch asks the validators for a blob. Each list ends with the first to be asked.

use certda_core::{BlobId, Network, ValidatorIndex};
use std::cmp::Reverse;

/// Which validators a fetch asks first and last.
#[derive(Clone, Copy, Debug, Default)]
pub struct HolderPreference<'a> {
    /// Asked for every blob in this order, unless they have failed recently, so that a list of blobs
    /// takes `k` requests. If it is empty, each blob is read from its systematic fragments.
    pub preferred: &'a [ValidatorIndex],
    /// Asked last.
    pub deprioritized: &'a [ValidatorIndex],
}

impl HolderPreference<'_> {
    /// The order that all blobs share, if there is one.
    pub(super) fn order_candidates(
        &self,
        network: &Network,
        penalties: &[u8],
    ) -> Option<Vec<ValidatorIndex>> {
        self.preferred.first()?;
        let mut candidates: Vec<_> = network.thresholds().validator_indexes().collect();
        candidates.sort_by_cached_key(|validator| {
            let rank = self.preferred.iter().position(|index| index == validator);
            Reverse((penalties[validator.to_usize()], rank.unwrap_or(usize::MAX)))
        });
        Some(candidates)
    }
}

/// Prefers low `penalties`, then systematic fragments, which need no decoding. The order of
/// the parity fragments is random, which spreads the load and splits runs of faulty validators.
pub(super) fn order_systematic_first(
    network: &Network,
    blob_id: BlobId,
    penalties: &[u8],
    random: &mut fastrand::Rng,
) -> Vec<ValidatorIndex> {
    let (thresholds, codec) = (network.thresholds(), network.codec());
    let mut candidates: Vec<_> = thresholds.validator_indexes().collect();
    candidates.sort_by_cached_key(|&validator| {
        let index = codec.assign_fragment(blob_id, validator).to_usize();
        let is_parity = index >= thresholds.data_fragment_count();
        Reverse((penalties[validator.to_usize()], is_parity, random.u16(..)))
    });
    candidates
}
