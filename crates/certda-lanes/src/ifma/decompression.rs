//! The decompression of points.

use super::constants::{FROM_INTEGER, ONE};
use super::field::{Fp, LANE_COUNT};
use super::hash::parse_words;
use super::roots::raise_to_root_exponent;
use crate::Point;
use crate::fallback::decompress_point;
use blst::BLST_ERROR;
use blst::min_sig::Signature;

/// The three highest bits of a compressed point are flags.
const COORDINATE_MASK: u64 = u64::MAX >> 3;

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
