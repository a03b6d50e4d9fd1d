//! Two points, each with its `x`, `y` and `z` in three of four lanes: the layout for short batches.
//!
//! The formulas are those of [`super::wide`], but the independent products of one formula share a
//! vector multiplication. A doubling takes 2 of them instead of 7, and an addition 4 instead of 10.
//! The fourth lane holds intermediate values, and is ignored on input.

use super::constants::{BETA, ONE};
use super::field::{Fp, LaneMask, Sum};
use super::multiplication::Points;
use super::wide::WidePoints;

const X: i64 = 0;
const Y: i64 = 1;
const Z: i64 = 2;
const X_LANES: LaneMask = 0x11;
const Y_LANES: LaneMask = 0x22;
const Z_LANES: LaneMask = 0x44;
/// A term of [`gather_terms`] that is zero.
const NONE: (i64, i64) = (0, 0);

#[derive(Clone, Copy)]
pub struct NarrowPoints(Fp);

/// Applies the lane indexes of the first point to both.
const fn repeat_indexes([a, b, c, d]: [i64; 4]) -> [i64; 8] {
    [a, b, c, d, a + 4, b + 4, c + 4, d + 4]
}

/// For each of a point's four lanes, `terms` has a factor and the lane of `source` that it scales.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn gather_terms(source: Sum, [a, b, c, d]: [(i64, i64); 4]) -> Sum {
    let factors = [a.0, b.0, c.0, d.0, a.0, b.0, c.0, d.0];
    source.gather(repeat_indexes([a.1, b.1, c.1, d.1]), factors)
}

impl Points for NarrowPoints {
    const COUNT: usize = 2;

    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn from_wide(points: &WidePoints, first_lane: usize) -> Self {
        let indexes = [0, 0, 0, 0, 1, 1, 1, 1].map(|offset| (first_lane + offset) as i64);
        let xy = (points.x.permute(indexes)).blend(Y_LANES, &points.y.permute(indexes));
        Self(xy.blend(Z_LANES, &points.z.permute(indexes)))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn to_wide(&self) -> WidePoints {
        let [x, y, z] = [X, Y, Z].map(|lane| self.0.permute([lane, lane + 4, 0, 0, 0, 0, 0, 0]));
        WidePoints { x, y, z }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn identity() -> Self {
        Self(Fp::zero().blend(Y_LANES, &Fp::splat(&ONE)))
    }

    /// With `d = yy - 36zz`, the result is `(2xy d, (yy + 12zz) d + 12zz 8yy, yz 8yy)`. A limb is
    /// scaled by at most 37, and `37 * 31 * 2^52` is below 2^63.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn double(&self) -> Self {
        let (xy, yy, zz, yz) = (0, 1, 2, 3);
        let terms = (self.0.permute(repeat_indexes([X, Y, Z, Y])))
            .mul_without_carry(&self.0.permute(repeat_indexes([Y, Y, Z, Z])));
        let left = gather_terms(terms, [(2, xy), (1, yy), (1, yz), NONE])
            .add(gather_terms(terms, [NONE, (12, zz), NONE, (12, zz)]));
        let right = gather_terms(terms, [(1, yy), (1, yy), (8, yy), (8, yy)])
            .add(gather_terms(terms, [(-36, zz), (-36, zz), NONE, NONE]));
        let products = left.carry().mul_without_carry(&right.add_offset().carry());
        Self((products.add(gather_terms(products, [NONE, (1, 3), NONE, NONE]))).carry())
    }

    /// With `d = yy - 12zz` and `s = yy + 12zz`, the result is
    /// `(xy d - yz 12xz, 12xz 3xx + s d, yz s + xy 3xx)`, where `xy` is `x1 y2 + x2 y1`, and so on.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn add(&self, other: &Self) -> Self {
        let (xx, yy, zz) = (0, 1, 2);
        let squares = self.0.mul_without_carry(&other.0);
        let (xy, yz, xz) = (0, 1, 2);
        let rotation = repeat_indexes([Y, Z, X, X]);
        let (rotated, other_rotated) = (self.0.permute(rotation), other.0.permute(rotation));
        let cross = Fp::sum_products(&self.0, &other_rotated, &rotated, &other.0).times(1);

        let a = gather_terms(cross, [(1, xy), (12, xz), (1, yz), NONE]);
        let b = gather_terms(squares, [(1, yy), (3, xx), (1, yy), NONE])
            .add(gather_terms(squares, [(-12, zz), NONE, (12, zz), NONE]));
        let c = gather_terms(cross, [(-1, yz), NONE, (1, xy), NONE])
            .add(gather_terms(squares, [NONE, (1, yy), NONE, NONE]))
            .add(gather_terms(squares, [NONE, (12, zz), NONE, NONE]));
        let d = gather_terms(cross, [(12, xz), NONE, NONE, NONE])
            .add(gather_terms(squares, [NONE, (1, yy), (3, xx), NONE]))
            .add(gather_terms(squares, [NONE, (-12, zz), NONE, NONE]));
        Self(Fp::sum_products(
            &a.carry(),
            &b.add_offset().carry(),
            &c.add_offset().carry(),
            &d.add_offset().carry(),
        ))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn multiply_by_lambda(&self) -> Self {
        Self(self.0.blend(X_LANES, &self.0.mul(&Fp::splat(&BETA))))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn negate_lanes(&self, mask: LaneMask) -> Self {
        Self(self.0.blend(mask & Y_LANES, &self.0.negate()))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    unsafe fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self(self.0.blend(mask, &other.0))
    }
}
