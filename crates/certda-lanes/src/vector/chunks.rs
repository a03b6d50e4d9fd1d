//! The operations on at most `LANE_COUNT` inputs, in the layout `P`.

use super::digits::{Digits, KEY_DIGIT_COUNT};
use super::field::LANE_COUNT;
use super::hash;
use super::multiplication::{Points, Table, clear_cofactor, get_subgroup_mask, sum_multiples};
use super::wide::WidePoints;
use crate::Point;
use blst::blst_p1;
use macro_rules_attribute::apply;

/// Calls `visit` with the first `count` of `points` in the layout `P`, and the number in each call.
#[apply(enable_features)]
fn visit_vectors<P: Points>(points: &WidePoints, count: usize, mut visit: impl FnMut(P, usize)) {
    for first_lane in (0..count).step_by(P::COUNT) {
        // SAFETY: this function has the target features.
        let vector = unsafe { P::from_wide(points, first_lane) };
        visit(vector, P::COUNT.min(count - first_lane));
    }
}

#[apply(enable_features)]
fn export_points(points: &impl Points) -> [blst_p1; LANE_COUNT] {
    // SAFETY: this function has the target features.
    unsafe { points.to_wide() }.export()
}

#[apply(enable_features)]
pub fn map_chunk<P: Points>(inputs: &[[u8; 128]], output: &mut Vec<blst_p1>) {
    let points = hash::map_to_curve(inputs);
    visit_vectors(&points, inputs.len(), |points: P, count| {
        output.extend(&export_points(&clear_cofactor(&points))[..count]);
    });
}

/// On Intel CPUs without the flag `MCDT_NO`, a vector multiplication may take a cycle longer for
/// some operands unless MXCSR is `0x1fbf`: its default, with all exception flags set.
pub fn set_constant_time_mxcsr() {
    // SAFETY: the control bits keep the default that Rust requires, and the flags may change.
    unsafe { std::arch::asm!("ldmxcsr [{}]", "lfence", in(reg) &0x1fbf_u32, options(nostack)) };
}

#[apply(enable_features)]
pub fn sign_chunk<P: Points>(
    inputs: &[[u8; 128]],
    key: &Digits<KEY_DIGIT_COUNT>,
    output: &mut Vec<[blst_p1; 2]>,
) {
    let points = hash::map_to_curve(inputs);
    visit_vectors(&points, inputs.len(), |points: P, count| {
        let hashes = clear_cofactor(&points);
        let signatures = sum_multiples(&[(Table::new(&hashes), key)]);
        let (hashes, signatures) = (export_points(&hashes), export_points(&signatures));
        output.extend((0..count).map(|index| [hashes[index], signatures[index]]));
    });
}

#[apply(enable_features)]
pub fn check_chunk<P: Points>(points: &[Point], output: &mut Vec<bool>) {
    let imported = WidePoints::import(points.iter().copied());
    visit_vectors(&imported, points.len(), |points: P, count| {
        let mask = get_subgroup_mask(&points);
        output.extend((0..count).map(|index| mask >> index & 1 == 1));
    });
}
