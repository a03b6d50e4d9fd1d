//! The operations in four AVX2 lanes. Those that gain nothing from the lanes call blst.

#![expect(
    clippy::duplicate_mod,
    reason = "each backend compiles `../vector/` with its own field"
)]

/// Gives the functions in `../vector/` the target features of this backend.
macro_rules! enable_features {
    ($function:item) => {
        #[target_feature(enable = "avx2")]
        $function
    };
}

#[path = "../vector/affine.rs"]
mod affine;
#[path = "../vector/chunks.rs"]
mod chunks;
#[rustfmt::skip]
mod constants;
#[path = "../vector/edwards.rs"]
mod edwards;
#[path = "../vector/edwards_field.rs"]
mod edwards_field;
mod edwards_limbs;
mod field;
#[path = "../vector/hash.rs"]
mod hash;
#[path = "../vector/jacobian.rs"]
mod jacobian;
#[path = "../vector/miller.rs"]
mod miller;
#[path = "../vector/narrow.rs"]
mod narrow;
mod products;
#[path = "../vector/roots.rs"]
mod roots;
#[path = "../vector/weighted.rs"]
mod weighted;
#[path = "../vector/wide.rs"]
mod wide;

use crate::edwards::{EdwardsBackend, EdwardsTable};
use crate::hint::expand_hinted_messages;
use crate::subsets::sum_subsets;
use crate::ternary::DigitSums;
use crate::{
    BLST_BACKEND, Backend, HintedMessage, PairingFactor, Point, SignedMessage, WeightedPoint,
};
use blst::min_sig::SecretKey;
use blst::{BLST_ERROR, blst_fp12};

/// For more points than this, one wide vector takes less time than the narrow ones.
const MAX_NARROW_COUNT: usize = 2;
/// For a longer weighted sum, the buckets of blst take less time than the tables of the lanes.
const MAX_LANE_GROUP_LENGTH: usize = 32;
/// Exceeds the stack that [`chunks::sign_inputs`] uses. A test fails if it does not.
const SIGNING_STACK_BYTES: usize = 128 << 10;

/// Exists only if the CPU has AVX2.
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<&'static Self> {
        is_x86_feature_detected!("avx2").then_some(&Self(()))
    }
}

impl Backend for Avx2 {
    fn get_name(&self) -> &'static str {
        "AVX2"
    }

    fn get_edwards_backend(&self) -> Option<&dyn EdwardsBackend> {
        Some(self)
    }

    fn map_to_group(&self, inputs: &[[u8; 128]]) -> Vec<Point> {
        match inputs {
            // blst takes less time for the square roots of one input.
            [_] => BLST_BACKEND.map_to_group(inputs),
            // SAFETY: `self` proves the target features.
            _ => unsafe { chunks::map_inputs(inputs) },
        }
    }

    fn sign_messages(
        &self,
        messages: &[HintedMessage],
        domain: &[u8],
        key: &SecretKey,
    ) -> Vec<SignedMessage> {
        let inputs = expand_hinted_messages(messages, domain);
        if matches!(inputs[..], [input] if input.points.is_none()) {
            return BLST_BACKEND.sign_messages(messages, domain, key);
        }
        // SAFETY: `self` proves the target features.
        let signed = unsafe { chunks::sign_inputs(&inputs, key.into()) };
        // Copies of the digits, and partial products, remain in the frames that have just returned.
        zeroize::zeroize_stack::<SIGNING_STACK_BYTES>();
        signed
    }

    fn decompress_points(&self, encodings: &[[u8; 48]]) -> Vec<Result<Point, BLST_ERROR>> {
        BLST_BACKEND.decompress_points(encodings)
    }

    fn check_subgroup(&self, points: &[Point]) -> Vec<bool> {
        // SAFETY: `self` proves the target features.
        unsafe { chunks::check_points(points) }
    }

    fn sum_subsets(&self, points: &[Point], subsets: &[&[usize]]) -> Vec<Point> {
        // SAFETY: `self` proves the target features.
        sum_subsets(points, subsets, unsafe { affine::LaneArena::new() })
    }

    fn sum_digits(&self, terms: &[WeightedPoint]) -> DigitSums {
        // SAFETY: `self` proves the target features.
        DigitSums::new(terms, unsafe { affine::LaneArena::new() })
    }

    fn sum_weighted(&self, groups: &[&[WeightedPoint]]) -> Vec<Point> {
        let is_short = |group: &[WeightedPoint]| group.len() <= MAX_LANE_GROUP_LENGTH;
        let (short, long): (Vec<_>, Vec<_>) = groups.iter().partition(|group| is_short(group));
        if short.iter().map(|group: &&[_]| group.len()).sum::<usize>() <= 1 {
            return BLST_BACKEND.sum_weighted(groups);
        }
        // SAFETY: `self` proves the target features.
        let short_sums = unsafe { weighted::sum_groups(&short) };
        let mut sums = [BLST_BACKEND.sum_weighted(&long), short_sums].map(Vec::into_iter);
        (groups.iter())
            .filter_map(|group| sums[usize::from(is_short(group))].next())
            .collect()
    }

    fn multiply_pairings(&self, factors: &[PairingFactor]) -> blst_fp12 {
        // SAFETY: `self` proves the target features.
        let (partial_product, factors) = unsafe { miller::run_normalized_loops(factors) };
        crate::lines::multiply_pairings(&factors, partial_product)
    }

    fn estimate_pairing_cost(&self, normalized_count: usize, new_count: usize) -> usize {
        (90 * normalized_count).min(650 + 50 * normalized_count) + 190 * new_count
    }
}

impl EdwardsBackend for Avx2 {
    fn build_table(&self, key: &[u8; 32]) -> Option<EdwardsTable> {
        // SAFETY: `self` proves the target features.
        unsafe { edwards::build_table(key) }
    }

    fn compute_commitment(&self, table: &EdwardsTable, h: &[u8; 32], s: &[u8; 32]) -> [u8; 32] {
        // SAFETY: `self` proves the target features.
        unsafe { edwards::compute_commitment(table, h, s) }
    }
}
