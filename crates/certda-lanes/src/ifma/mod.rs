//! The operations in AVX-512 IFMA lanes: splits each batch into vectors and chooses their layout.

/// Gives the functions in `../vector/` the target features of this backend.
macro_rules! enable_features {
    ($function:item) => {
        #[target_feature(enable = "avx512ifma,avx512dq")]
        $function
    };
}

#[path = "../vector/affine.rs"]
mod affine;
#[path = "../vector/chunks.rs"]
mod chunks;
#[rustfmt::skip]
mod constants;
mod decompression;
#[path = "../vector/edwards.rs"]
mod edwards;
#[path = "../vector/edwards_field.rs"]
mod edwards_field;
mod edwards_limbs;
mod extension;
mod field;
#[path = "../vector/hash.rs"]
mod hash;
#[path = "../vector/jacobian.rs"]
mod jacobian;
#[path = "../vector/miller.rs"]
mod miller;
#[path = "../vector/narrow.rs"]
mod narrow;
mod pairing;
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
use field::LANE_COUNT;

/// For more points than this, one wide vector takes less time than the narrow ones.
const MAX_NARROW_COUNT: usize = 4;
/// Exceeds the 88 KiB of stack that [`chunks::sign_inputs`] uses. A test fails if it does not.
const SIGNING_STACK_BYTES: usize = 128 << 10;

/// Exists only if the CPU has the target features of this module's functions.
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<&'static Self> {
        (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq"))
            .then_some(&Self(()))
    }
}

impl Backend for Ifma {
    fn get_name(&self) -> &'static str {
        "AVX-512 IFMA"
    }

    fn get_edwards_backend(&self) -> Option<&dyn EdwardsBackend> {
        Some(self)
    }

    fn map_to_group(&self, inputs: &[[u8; 128]]) -> Vec<Point> {
        // SAFETY: `self` proves the target features.
        unsafe { chunks::map_inputs(inputs) }
    }

    fn sign_messages(
        &self,
        messages: &[HintedMessage],
        domain: &[u8],
        key: &SecretKey,
    ) -> Vec<SignedMessage> {
        let inputs = expand_hinted_messages(messages, domain);
        // SAFETY: `self` proves the target features.
        let signed = unsafe { chunks::sign_inputs(&inputs, key.into()) };
        // Copies of the digits, and partial products, remain in the frames that have just returned.
        zeroize::zeroize_stack::<SIGNING_STACK_BYTES>();
        signed
    }

    fn decompress_points(&self, encodings: &[[u8; 48]]) -> Vec<Result<Point, BLST_ERROR>> {
        let decompress_chunk = |chunk: &[[u8; 48]]| match chunk.len() {
            1 => BLST_BACKEND.decompress_points(chunk),
            // SAFETY: `self` proves the target features.
            _ => unsafe { decompression::decompress_points(chunk) },
        };
        (encodings.chunks(LANE_COUNT).flat_map(decompress_chunk)).collect()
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
        match groups.iter().map(|group| group.len()).sum() {
            ..=1_usize => BLST_BACKEND.sum_weighted(groups),
            // SAFETY: `self` proves the target features.
            _ => unsafe { weighted::sum_groups(groups) },
        }
    }

    fn multiply_pairings(&self, factors: &[PairingFactor]) -> blst_fp12 {
        // SAFETY: `self` proves the target features.
        unsafe { pairing::multiply_pairings(factors) }
    }

    fn estimate_pairing_cost(&self, normalized_count: usize, new_count: usize) -> usize {
        (34 * normalized_count).min(640 + 14 * normalized_count) + 130 * new_count
    }
}

impl EdwardsBackend for Ifma {
    fn build_table(&self, key: &[u8; 32]) -> Option<EdwardsTable> {
        // SAFETY: `self` proves the target features.
        unsafe { edwards::build_table(key) }
    }

    fn compute_commitment(&self, table: &EdwardsTable, h: &[u8; 32], s: &[u8; 32]) -> [u8; 32] {
        // SAFETY: `self` proves the target features.
        unsafe { edwards::compute_commitment(table, h, s) }
    }
}
