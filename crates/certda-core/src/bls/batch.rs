//! What every batched check shares: the weights and the subgroup check.

use super::G1Point;

/// For fewer points, a subgroup check of each takes less time than those of the weighted sum.
const MIN_SUBGROUP_BATCH_LENGTH: usize = 96;

/// Pseudorandom 128-bit weights. The first is 1, which saves its multiplications: an error in the
/// first item can only be cancelled by another item, whose weight is random.
pub(crate) fn generate_weights(seed: &[u8; 32]) -> impl Iterator<Item = u128> + use<> {
    let mut output = blake3::Hasher::new_keyed(seed).finalize_xof();
    std::iter::once(1).chain(std::iter::repeat_with(move || {
        let mut bytes = [0; 16];
        output.fill(&mut bytes);
        u128::from_le_bytes(bytes).max(1)
    }))
}

pub(crate) enum SubgroupResult {
    /// All points are in the prime-order subgroup, and this is their weighted sum.
    Sum(G1Point),
    /// Whether each point is in the prime-order subgroup.
    Each(Vec<bool>),
}

/// The weights of `terms` must be from [`generate_weights`], with a fresh and secret seed.
pub(crate) fn check_weighted_points(terms: &[(u128, G1Point)]) -> SubgroupResult {
    if terms.len() >= MIN_SUBGROUP_BATCH_LENGTH {
        let terms = Vec::from_iter(terms.iter().map(|(weight, point)| (*weight, point.0)));
        if let Some(sum) = certda_lanes::get_backend().sum_and_check_subgroup(&terms) {
            return SubgroupResult::Sum(G1Point(sum));
        }
    }
    SubgroupResult::Each(G1Point::check_subgroup(terms.iter().map(|term| term.1)))
}
