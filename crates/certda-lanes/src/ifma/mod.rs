//! The operations in AVX-512 IFMA lanes: splits each batch into vectors and chooses their layout.

/// Gives the functions in `../vector/` the target features of this backend.
macro_rules! enable_features {
    ($function:item) => {
        #[target_feature(enable = "avx512ifma,avx512dq")]
        $function
    };
}

#[path = "../vector/chunks.rs"]
mod chunks;
#[rustfmt::skip]
mod constants;
mod decompression;
#[path = "../vector/digits.rs"]
mod digits;
mod extension;
mod field;
#[path = "../vector/hash.rs"]
mod hash;
#[path = "../vector/multiplication.rs"]
mod multiplication;
mod narrow;
mod pairing;
#[path = "../vector/roots.rs"]
mod roots;
#[path = "../vector/wide.rs"]
mod wide;

use crate::fallback::{convert_signed_messages, convert_to_affine, expand_messages};
use crate::{BLST_BACKEND, Backend, PairingFactor, Point, SignedMessage, WeightedPoint};
use blst::min_sig::SecretKey;
use blst::{BLST_ERROR, blst_fp12, blst_p1, blst_scalar};
use chunks::{check_chunk, map_chunk, set_constant_time_mxcsr, sign_chunk};
use digits::{DIGIT_BITS, Digits, recode_integer};
use field::LANE_COUNT;
use multiplication::{Table, sum_multiples};
use narrow::NarrowPoints;
use wide::WidePoints;

/// For more points than this, one wide vector takes less time than the narrow ones.
const MAX_NARROW_COUNT: usize = 4;
/// The terms of a weighted sum that share a lane and its doublings. Each takes a table of 26 KiB.
const MAX_TERMS_PER_LANE: usize = 8;
/// Leaves a spare bit for the carry into the highest digit of half a weight.
const WEIGHT_DIGIT_COUNT: usize = 64 / DIGIT_BITS + 1;
/// Exceeds the 88 KiB of stack that [`sign_inputs`] uses. A test fails if it does not.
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

    fn hash_messages(&self, messages: &[&[u8]], domain: &[u8]) -> Vec<Point> {
        self.map_to_group(&expand_messages(messages, domain))
    }

    fn map_to_group(&self, inputs: &[[u8; 128]]) -> Vec<Point> {
        let mut points = Vec::with_capacity(inputs.len());
        for chunk in inputs.chunks(LANE_COUNT) {
            // SAFETY: `self` proves the target features.
            unsafe {
                match chunk.len() {
                    ..=MAX_NARROW_COUNT => map_chunk::<NarrowPoints>(chunk, &mut points),
                    _ => map_chunk::<WidePoints>(chunk, &mut points),
                }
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
        let decompress_chunk = |chunk: &[[u8; 48]]| match chunk.len() {
            1 => BLST_BACKEND.decompress_points(chunk),
            // SAFETY: `self` proves the target features.
            _ => unsafe { decompression::decompress_points(chunk) },
        };
        (encodings.chunks(LANE_COUNT).flat_map(decompress_chunk)).collect()
    }

    fn check_subgroup(&self, points: &[Point]) -> Vec<bool> {
        let mut results = Vec::with_capacity(points.len());
        for chunk in points.chunks(LANE_COUNT) {
            // SAFETY: `self` proves the target features.
            unsafe {
                match chunk.len() {
                    ..=MAX_NARROW_COUNT => check_chunk::<NarrowPoints>(chunk, &mut results),
                    _ => check_chunk::<WidePoints>(chunk, &mut results),
                }
            }
        }
        results
    }

    fn sum_weighted(&self, groups: &[&[WeightedPoint]]) -> Vec<Point> {
        let term_count: usize = groups.iter().map(|group| group.len()).sum();
        if term_count <= 1 {
            return BLST_BACKEND.sum_weighted(groups);
        }
        // A lane sums one run of a group's terms. Runs of similar lengths share a vector.
        let run_length = term_count.div_ceil(LANE_COUNT).min(MAX_TERMS_PER_LANE);
        let mut runs: Vec<_> = (groups.iter().enumerate())
            .flat_map(|(index, group)| group.chunks(run_length).map(move |run| (index, run)))
            .collect();
        runs.sort_by_key(|(_, run)| std::cmp::Reverse(run.len()));
        let mut sums = vec![blst_p1::default(); groups.len()];
        for chunk in runs.chunks(LANE_COUNT) {
            let lanes: Vec<_> = chunk.iter().map(|(_, run)| *run).collect();
            // SAFETY: `self` proves the target features.
            let run_sums = unsafe { sum_runs(&lanes) };
            for ((group_index, _), run_sum) in chunk.iter().zip(&run_sums) {
                let sum = &raw mut sums[*group_index];
                // SAFETY: the pointers come from references, and blst allows them to be equal.
                unsafe { blst::blst_p1_add_or_double(sum, sum, run_sum) };
            }
        }
        convert_to_affine(&sums)
    }

    fn multiply_pairings(&self, factors: &[PairingFactor]) -> blst_fp12 {
        // SAFETY: `self` proves the target features.
        unsafe { pairing::multiply_pairings(factors) }
    }
}

/// Never inlined, so that its frame lies in the stack that the caller zeroizes.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn sign_inputs(inputs: &[[u8; 128]], key: &blst_scalar) -> Vec<SignedMessage> {
    set_constant_time_mxcsr();
    let digits = Digits::from_key(&key.b);
    // The capacity is exact: a reallocation would leave projective coordinates behind.
    let mut pairs = Vec::with_capacity(inputs.len());
    for chunk in inputs.chunks(LANE_COUNT) {
        match chunk.len() {
            ..=MAX_NARROW_COUNT => sign_chunk::<NarrowPoints>(chunk, &digits, &mut pairs),
            _ => sign_chunk::<WidePoints>(chunk, &digits, &mut pairs),
        }
    }
    convert_signed_messages(pairs)
}

impl Digits<WEIGHT_DIGIT_COUNT> {
    /// Lanes beyond `weights` hold zero.
    fn from_weights(weights: impl IntoIterator<Item = u128>) -> Self {
        let mut digits = Self {
            low: [[0; LANE_COUNT]; WEIGHT_DIGIT_COUNT],
            high: [[0; LANE_COUNT]; WEIGHT_DIGIT_COUNT],
        };
        for (lane, weight) in weights.into_iter().enumerate() {
            let low: [i8; WEIGHT_DIGIT_COUNT] = recode_integer(weight & u128::from(u64::MAX));
            let high: [i8; WEIGHT_DIGIT_COUNT] = recode_integer(weight >> 64);
            for index in 0..WEIGHT_DIGIT_COUNT {
                (digits.low[index][lane], digits.high[index][lane]) = (low[index], high[index]);
            }
        }
        digits
    }
}

/// Sums up to eight `runs`, which are ordered by descending length.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn sum_runs(runs: &[&[WeightedPoint]]) -> [blst_p1; LANE_COUNT] {
    let get_terms = |index| runs.iter().map_while(move |run| run.get(index));
    let digits: Vec<_> = (0..runs[0].len())
        .map(|index| Digits::from_weights(get_terms(index).map(|term: &WeightedPoint| term.0)))
        .collect();
    let terms: Vec<_> = (digits.iter().enumerate())
        .map(|(index, digits)| {
            let points = WidePoints::import(get_terms(index).map(|term| term.1));
            (Table::new(&points), digits)
        })
        .collect();
    sum_multiples(&terms).export()
}
