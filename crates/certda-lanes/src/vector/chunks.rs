//! Hashing, signing and subgroup checks of a batch: splits it into vectors, and chooses their layout.

use super::MAX_NARROW_COUNT;
use super::field::LANE_COUNT;
use super::hash::map_to_curve;
use super::jacobian::JacobianPoints;
use super::narrow::{NARROW_COUNT, NarrowPoints};
use super::wide::WidePoints;
use crate::fallback::{self, convert_signed_messages, convert_to_affine};
use crate::hint::MapInput;
use crate::key_digits::KeyDigits;
use crate::{Point, SignedMessage};
use blst::{blst_p1, blst_scalar};
use macro_rules_attribute::apply;

/// Yields the first `count` of `points` in the narrow layout, with the number in each vector.
#[apply(enable_features)]
fn split_points(points: &WidePoints, count: usize) -> impl Iterator<Item = (NarrowPoints, usize)> {
    (0..count).step_by(NARROW_COUNT).map(move |first_lane| {
        let vector = NarrowPoints::from_wide(points, first_lane);
        (vector, NARROW_COUNT.min(count - first_lane))
    })
}

#[apply(enable_features)]
fn export_narrow(points: NarrowPoints) -> [blst_p1; LANE_COUNT] {
    JacobianPoints::from_wide(&points.to_wide()).export()
}

#[apply(enable_features)]
pub fn map_inputs(inputs: &[[u8; 128]]) -> Vec<Point> {
    let mut hashes = Vec::with_capacity(inputs.len());
    for chunk in inputs.chunks(LANE_COUNT) {
        let points = map_to_curve(&Vec::from_iter(chunk.iter().map(MapInput::from)));
        if chunk.len() > MAX_NARROW_COUNT {
            let points = JacobianPoints::from_wide(&points).clear_cofactor();
            hashes.extend(&points.export()[..chunk.len()]);
            continue;
        }
        for (points, count) in split_points(&points, chunk.len()) {
            hashes.extend(&export_narrow(points.clear_cofactor())[..count]);
        }
    }
    convert_to_affine(&hashes)
}

/// On Intel CPUs without the flag `MCDT_NO`, a vector multiplication may take a cycle longer for
/// some operands unless MXCSR is `0x1fbf`: its default, with all exception flags set.
fn set_constant_time_mxcsr() {
    // SAFETY: the control bits keep the default that Rust requires, and the flags may change.
    unsafe { std::arch::asm!("ldmxcsr [{}]", "lfence", in(reg) &0x1fbf_u32, options(nostack)) };
}

/// Never inlined, so that its frame lies in the stack that the caller zeroizes.
#[inline(never)]
#[apply(enable_features)]
pub fn sign_inputs(inputs: &[MapInput], key: &blst_scalar) -> Vec<SignedMessage> {
    set_constant_time_mxcsr();
    let digits = KeyDigits::new(&key.b);
    // The capacity is exact: a reallocation would leave projective coordinates behind.
    let mut pairs = Vec::with_capacity(inputs.len());
    for chunk in inputs.chunks(LANE_COUNT) {
        let points = map_to_curve(chunk);
        if chunk.len() > MAX_NARROW_COUNT {
            let hashes = JacobianPoints::from_wide(&points).clear_cofactor();
            let (signatures, hashes) = (hashes.multiply_by_key(&digits).export(), hashes.export());
            pairs.extend((0..chunk.len()).map(|lane| match signatures[lane].z.l {
                // Only for a hash at infinity, or one of fewer than 64 keys that anyone can guess.
                z if z.iter().fold(0, |union, word| union | word) == 0 => {
                    fallback::sign_input(&chunk[lane].bytes, key)
                }
                _ => [hashes[lane], signatures[lane]],
            }));
            continue;
        }
        for (points, count) in split_points(&points, chunk.len()) {
            let hashes = points.clear_cofactor();
            let signatures = export_narrow(hashes.multiply_by_key(&digits));
            let hashes = export_narrow(hashes);
            pairs.extend((0..count).map(|lane| [hashes[lane], signatures[lane]]));
        }
    }
    convert_signed_messages(pairs)
}

#[apply(enable_features)]
pub fn check_points(points: &[Point]) -> Vec<bool> {
    let mut results = Vec::with_capacity(points.len());
    for chunk in points.chunks(LANE_COUNT) {
        let imported = WidePoints::import(chunk.iter().copied());
        let mut append_mask = |mask, count| results.extend((0..count).map(|i| mask >> i & 1 == 1));
        if chunk.len() > MAX_NARROW_COUNT {
            let finite_mask = JacobianPoints::from_wide(&imported).get_subgroup_mask();
            append_mask(finite_mask | imported.z.get_zero_mask(), chunk.len());
            continue;
        }
        for (points, count) in split_points(&imported, chunk.len()) {
            append_mask(points.get_subgroup_mask(), count);
        }
    }
    results
}
