//! One point in each lane.
//!
//! Coordinates are homogeneous projective. The formulas are those of Renes, Costello and Batina
//! (eprint 2015/1060), which have no exceptional case on a curve of odd order.

use super::constants::{FROM_BLST, ISOGENOUS_3B, ISOGENOUS_A, ONE};
use super::field::{Fp, LANE_COUNT, LaneMask};
use crate::Point;
use macro_rules_attribute::apply;

#[derive(Clone, Copy)]
pub struct WidePoints {
    pub x: Fp,
    pub y: Fp,
    pub z: Fp,
}

impl WidePoints {
    /// Lanes beyond `points` hold infinity.
    #[apply(enable_features)]
    pub fn import(points: impl IntoIterator<Item = Point>) -> Self {
        let (mut x, mut y, mut finite_mask) = ([[0; 6]; LANE_COUNT], [[0; 6]; LANE_COUNT], 0);
        for (lane, point) in points.into_iter().enumerate() {
            (x[lane], y[lane]) = (point.x.l, point.y.l);
            finite_mask |= LaneMask::from(point.y.l != [0; 6]) << lane;
        }
        let one = Fp::splat(&ONE);
        Self {
            x: Fp::from_words(&x, &Fp::splat(&FROM_BLST)),
            y: one.blend(finite_mask, &Fp::from_words(&y, &Fp::splat(&FROM_BLST))),
            z: Fp::zero().blend(finite_mask, &one),
        }
    }

    /// Returns `x1 x2, y1 y2, z1 z2, x1 y2 + x2 y1, y1 z2 + y2 z1, x1 z2 + x2 z1`.
    #[inline]
    #[apply(enable_features)]
    pub fn compute_cross_terms(&self, other: &Self) -> [Fp; 6] {
        let xx = self.x.mul(&other.x);
        let yy = self.y.mul(&other.y);
        let zz = self.z.mul(&other.z);
        let xy = (self.x.add(&self.y)).mul_without_carry(&other.x.add(&other.y));
        let yz = (self.y.add(&self.z)).mul_without_carry(&other.y.add(&other.z));
        let xz = (self.x.add(&self.z)).mul_without_carry(&other.x.add(&other.z));
        let xy = xy.add(xx.times(-1)).add(yy.times(-1)).add_offset().carry();
        let yz = yz.add(yy.times(-1)).add(zz.times(-1)).add_offset().carry();
        let xz = xz.add(xx.times(-1)).add(zz.times(-1)).add_offset().carry();
        [xx, yy, zz, xy, yz, xz]
    }

    /// Addition on the curve that RFC 9380 maps to first.
    #[apply(enable_features)]
    pub fn add_on_isogenous_curve(&self, other: &Self) -> Self {
        let [xx, yy, zz, xy, yz, xz] = self.compute_cross_terms(other);
        let (a, b3) = (Fp::splat(&ISOGENOUS_A), Fp::splat(&ISOGENOUS_3B));
        let (offset, azz) = (Fp::sum_products(&a, &xz, &b3, &zz), a.mul(&zz));
        let (difference, sum) = (yy.sub(&offset), yy.add(&offset));
        let first = Fp::sum_products(&a, &xx.sub(&azz), &b3, &xz);
        let second = xx.times(3).add(azz.times(1)).carry();
        Self {
            x: Fp::sum_products(&xy, &difference, &yz, &first.negate()),
            y: Fp::sum_products(&sum, &difference, &second, &first),
            z: Fp::sum_products(&yz, &sum, &second, &xy),
        }
    }
}
