//! Square roots, and the decompression of points.

use super::constants::{FROM_INTEGER, ONE, ROOT_EXPONENT};
use super::field::{Fp, LANE_COUNT, LIMB_BITS, parse_words};
use crate::Point;
use crate::fallback::decompress_point;
use blst::BLST_ERROR;
use blst::min_sig::Signature;

const ROOT_EXPONENT_BITS: usize = 379;
const WINDOW_BITS: usize = 5;
/// The three highest bits of a compressed point are flags.
const COORDINATE_MASK: u64 = u64::MAX >> 3;

/// Raises `bases` to `(p - 3) / 4` with a sliding window. Interleaved chains hide their latency.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn raise_to_root_exponent<const COUNT: usize>(bases: [Fp; COUNT]) -> [Fp; COUNT] {
    let is_set = |index: usize| ROOT_EXPONENT[index / LIMB_BITS] >> (index % LIMB_BITS) & 1 == 1;
    let mut odd_powers = [bases; 1 << (WINDOW_BITS - 1)];
    for chain in 0..COUNT {
        let square = bases[chain].square();
        for index in 1..odd_powers.len() {
            odd_powers[index][chain] = odd_powers[index - 1][chain].mul(&square);
        }
    }
    let (mut powers, mut end) = (bases, ROOT_EXPONENT_BITS - 1);
    while end > 0 {
        // A window is a single zero bit, or begins and ends with a set bit.
        let start = (end.saturating_sub(WINDOW_BITS)..end)
            .find(|index| is_set(*index) && is_set(end - 1))
            .unwrap_or(end - 1);
        let mut window = 0;
        for index in (start..end).rev() {
            for power in &mut powers {
                *power = power.square();
            }
            window = window << 1 | usize::from(is_set(index));
        }
        if window != 0 {
            for (power, factor) in powers.iter_mut().zip(&odd_powers[window / 2]) {
                *power = power.mul(factor);
            }
        }
        end = start;
    }
    powers
}

/// Decompresses up to eight points. The lanes only propose a point: blst checks it, and decides
/// every encoding for which that check fails.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn decompress_points(encodings: &[[u8; 48]]) -> Vec<Result<Point, BLST_ERROR>> {
    let mut words = [[0; 6]; LANE_COUNT];
    for (words, encoding) in words.iter_mut().zip(encodings) {
        *words = parse_words(encoding);
        words[5] &= COORDINATE_MASK;
    }
    let x = Fp::from_words(&words, &Fp::splat(&FROM_INTEGER));
    let y_squared = (x.square().mul_without_carry(&x))
        .add(Fp::splat(&ONE).times(4))
        .carry();
    let y = raise_to_root_exponent([y_squared])[0].mul(&y_squared);
    let (x, roots) = (x.export(), [y.export(), y.negate().export()]);
    let select_point = |(lane, encoding): (usize, &[u8; 48])| {
        let mut candidates = roots.iter().map(|y| Point {
            x: x[lane],
            y: y[lane],
        });
        let point = candidates.find(|point| Signature::from(*point).compress() == *encoding);
        // SAFETY: the argument is a reference.
        let is_on_curve = |point: &Point| unsafe { blst::blst_p1_affine_on_curve(point) };
        // blst refuses the two points with `x = 0`.
        (point.filter(|point| point.x.l != [0; 6] && is_on_curve(point)))
            .map_or_else(|| decompress_point(encoding), Ok)
    };
    encodings.iter().enumerate().map(select_point).collect()
}
