//! Hashing, signing and subgroup checks in four AVX2 lanes. The other operations gain nothing over blst.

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

#[path = "../vector/chunks.rs"]
mod chunks;
#[rustfmt::skip]
mod constants;
#[path = "../vector/digits.rs"]
mod digits;
mod field;
#[path = "../vector/hash.rs"]
mod hash;
#[path = "../vector/multiplication.rs"]
mod multiplication;
#[path = "../vector/roots.rs"]
mod roots;
#[path = "../vector/wide.rs"]
mod wide;

use crate::fallback::{self, convert_signed_messages, convert_to_affine, expand_messages};
use crate::{BLST_BACKEND, Backend, PairingFactor, Point, SignedMessage, WeightedPoint};
use blst::min_sig::SecretKey;
use blst::{BLST_ERROR, blst_fp12, blst_scalar};
use chunks::{check_chunk, map_chunk, set_constant_time_mxcsr, sign_chunk};
use digits::Digits;
use field::LANE_COUNT;
use wide::WidePoints;

/// For fewer inputs, blst takes less time than a vector with empty lanes.
const MIN_CHUNK_LENGTH: usize = 3;
/// Exceeds the stack that [`sign_inputs`] uses. A test fails if it does not.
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

    fn hash_messages(&self, messages: &[&[u8]], domain: &[u8]) -> Vec<Point> {
        self.map_to_group(&expand_messages(messages, domain))
    }

    fn map_to_group(&self, inputs: &[[u8; 128]]) -> Vec<Point> {
        let mut points = Vec::with_capacity(inputs.len());
        for chunk in inputs.chunks(LANE_COUNT) {
            match chunk.len() {
                ..MIN_CHUNK_LENGTH => points.extend(chunk.iter().map(fallback::map_input)),
                // SAFETY: `self` proves the target features.
                _ => unsafe { map_chunk::<WidePoints>(chunk, &mut points) },
            }
        }
        convert_to_affine(&points)
    }

    fn sign_messages(
        &self,
        messages: &[&[u8]],
        domain: &[u8],
        key: &SecretKey,
    ) -> Vec<SignedMessage> {
        // SAFETY: `self` proves the target features.
        let signed = unsafe { sign_inputs(&expand_messages(messages, domain), key.into()) };
        // Copies of the digits, and partial products, remain in the frames that have just returned.
        zeroize::zeroize_stack::<SIGNING_STACK_BYTES>();
        signed
    }

    fn decompress_points(&self, encodings: &[[u8; 48]]) -> Vec<Result<Point, BLST_ERROR>> {
        BLST_BACKEND.decompress_points(encodings)
    }

    fn check_subgroup(&self, points: &[Point]) -> Vec<bool> {
        let mut results = Vec::with_capacity(points.len());
        for chunk in points.chunks(LANE_COUNT) {
            match chunk.len() {
                ..MIN_CHUNK_LENGTH => results.extend(BLST_BACKEND.check_subgroup(chunk)),
                // SAFETY: `self` proves the target features.
                _ => unsafe { check_chunk::<WidePoints>(chunk, &mut results) },
            }
        }
        results
    }

    fn sum_weighted(&self, groups: &[&[WeightedPoint]]) -> Vec<Point> {
        BLST_BACKEND.sum_weighted(groups)
    }

    fn multiply_pairings(&self, factors: &[PairingFactor]) -> blst_fp12 {
        BLST_BACKEND.multiply_pairings(factors)
    }
}

/// Never inlined, so that its frame lies in the stack that the caller zeroizes.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn sign_inputs(inputs: &[[u8; 128]], key: &blst_scalar) -> Vec<SignedMessage> {
    set_constant_time_mxcsr();
    let digits = Digits::from_key(&key.b);
    // The capacity is exact: a reallocation would leave projective coordinates behind.
    let mut pairs = Vec::with_capacity(inputs.len());
    for chunk in inputs.chunks(LANE_COUNT) {
        match chunk.len() {
            ..MIN_CHUNK_LENGTH => {
                pairs.extend(chunk.iter().map(|input| fallback::sign_input(input, key)));
            }
            _ => sign_chunk::<WidePoints>(chunk, &digits, &mut pairs),
        }
    }
    convert_signed_messages(pairs)
}
