//! What every batched check shares: the weights and the subgroup check.

use super::G1Point;

/// A round misses a point outside the subgroup with probability at most 1/3, and 3^81 > 2^128.
const SUBGROUP_ROUND_COUNT: usize = 81;
/// For fewer points, the rounds take longer than a subgroup check for each point. The IFMA lanes
/// check each point faster than the rounds, whatever the number of points.
const MIN_SUBGROUP_BATCH_LENGTH: usize = 144;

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

/// Returns the indexes of the points outside the prime-order subgroup, ascending.
pub(crate) fn find_points_outside_subgroup(points: &[G1Point], seed: &[u8; 32]) -> Vec<usize> {
    if certda_lanes::get_fallback_reason().is_some()
        && points.len() >= MIN_SUBGROUP_BATCH_LENGTH
        && are_all_in_subgroup(points, seed)
    {
        return Vec::new();
    }
    let results = G1Point::check_subgroup(points.iter().copied());
    (0..points.len()).filter(|index| !results[*index]).collect()
}

/// Checks sums with random coefficients from {-1, 0, 1}. The cofactor is odd, so the three
/// multiples of a component outside the subgroup differ, and the other points cancel at most one.
/// Larger coefficients would gain nothing, because the curve has points of order 3.
fn are_all_in_subgroup(points: &[G1Point], seed: &[u8; 32]) -> bool {
    let key = blake3::derive_key("certda/v1/subgroup-coefficients", seed);
    let mut output = blake3::Hasher::new_keyed(&key).finalize_xof();
    let blocks = std::iter::repeat_with(|| {
        let mut block = [0; 1024];
        output.fill(&mut block);
        block
    });
    // The 255 other values are uniform modulo 3.
    let mut bytes = blocks.flatten().filter(|byte| *byte != u8::MAX);
    let sums = (0..SUBGROUP_ROUND_COUNT).map(|_| {
        let terms = (points.iter().zip(&mut bytes)).filter_map(|(point, byte)| match byte % 3 {
            0 => None,
            1 => Some(*point),
            _ => Some(point.negate()),
        });
        G1Point::sum(terms)
    });
    !G1Point::check_subgroup(sums).contains(&false)
}
