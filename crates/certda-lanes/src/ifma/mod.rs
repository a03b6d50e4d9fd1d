//! The operations in AVX-512 IFMA lanes: splits each batch into vectors and chooses their layout.

#[rustfmt::skip]
mod constants;
mod digits;
mod extension;
mod field;
mod hash;
mod multiplication;
mod narrow;
mod pairing;
mod roots;
mod wide;

use crate::fallback::{convert_signed_messages, convert_to_affine, expand_messages};
use crate::{BLST_BACKEND, Backend, PairingFactor, Point, SignedMessage, WeightedPoint};
use blst::min_sig::SecretKey;
use blst::{BLST_ERROR, blst_fp12, blst_p1, blst_scalar};
use digits::{Digits, KEY_DIGIT_COUNT};
use field::LANE_COUNT;
use multiplication::{Points, Table, clear_cofactor, get_subgroup_mask, sum_multiples};
use narrow::NarrowPoints;
use wide::WidePoints;

/// For more points than this, one wide vector takes less time than the narrow ones.
const MAX_NARROW_COUNT: usize = 4;
/// The terms of a weighted sum that share a lane and its doublings. Each takes a table of 26 KiB.
const MAX_TERMS_PER_LANE: usize = 8;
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
            _ => unsafe { roots::decompress_points(chunk) },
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

/// Calls `visit` with the first `count` of `points` in the layout `P`, and the number in each call.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn visit_vectors<P: Points>(points: &WidePoints, count: usize, mut visit: impl FnMut(P, usize)) {
    for first_lane in (0..count).step_by(P::COUNT) {
        // SAFETY: this function has the target features.
        let vector = unsafe { P::from_wide(points, first_lane) };
        visit(vector, P::COUNT.min(count - first_lane));
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn export_points(points: &impl Points) -> [blst_p1; LANE_COUNT] {
    // SAFETY: this function has the target features.
    unsafe { points.to_wide() }.export()
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn map_chunk<P: Points>(inputs: &[[u8; 128]], output: &mut Vec<blst_p1>) {
    let points = hash::map_to_curve(inputs);
    visit_vectors(&points, inputs.len(), |points: P, count| {
        output.extend(&export_points(&clear_cofactor(&points))[..count]);
    });
}

/// On Intel CPUs without the flag `MCDT_NO`, a vector multiplication may take a cycle longer for
/// some operands unless MXCSR is `0x1fbf`: its default, with all exception flags set.
fn set_constant_time_mxcsr() {
    // SAFETY: the control bits keep the default that Rust requires, and the flags may change.
    unsafe { std::arch::asm!("ldmxcsr [{}]", "lfence", in(reg) &0x1fbf_u32, options(nostack)) };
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

#[target_feature(enable = "avx512ifma,avx512dq")]
fn sign_chunk<P: Points>(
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

#[target_feature(enable = "avx512ifma,avx512dq")]
fn check_chunk<P: Points>(points: &[Point], output: &mut Vec<bool>) {
    let imported = WidePoints::import(points.iter().copied());
    visit_vectors(&imported, points.len(), |points: P, count| {
        let mask = get_subgroup_mask(&points);
        output.extend((0..count).map(|index| mask >> index & 1 == 1));
    });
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
