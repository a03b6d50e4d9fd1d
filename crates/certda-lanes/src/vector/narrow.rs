//! A point's `x`, `y` and `z` in three of four lanes: the layout for short batches.
//!
//! Coordinates are homogeneous, with the complete formulas of Renes, Costello and Batina (eprint
//! 2015/1060). The independent products of one formula share a vector multiplication, so a doubling
//! takes 2 of them and an addition 4. The fourth lane holds intermediate values, and is ignored on input.

use super::constants::{BETA, BETA_SQUARED, ONE};
use super::field::{Fp, LANE_COUNT, LaneMask, Sum, get_magnitude_mask, get_negative_mask};
use super::jacobian::select_rotation;
use super::wide::WidePoints;
use crate::key_digits::{CURVE_PARAMETER, DIGIT_BITS, KeyDigits, TABLE_LENGTH, TABLE_STEPS};
use macro_rules_attribute::apply;

pub const NARROW_COUNT: usize = LANE_COUNT / 4;
const X: i64 = 0;
const Y: i64 = 1;
const Z: i64 = 2;
const X_LANES: LaneMask = 0x11;
const Y_LANES: LaneMask = 0x22;
const Z_LANES: LaneMask = 0x44;
/// A term of [`gather_terms`] that is zero.
const NONE: (i64, i64) = (0, 0);

/// [`NARROW_COUNT`] points.
#[derive(Clone, Copy)]
pub struct NarrowPoints(Fp);

/// Applies the lane indexes of the first point to all.
#[inline]
fn repeat_indexes(indexes: [i64; 4]) -> [i64; LANE_COUNT] {
    std::array::from_fn(|lane| indexes[lane % 4] + (lane / 4 * 4) as i64)
}

/// For each of a point's four lanes, `terms` has a factor and the lane of `source` that it scales.
#[inline]
#[apply(enable_features)]
fn gather_terms(source: Sum, terms: [(i64, i64); 4]) -> Sum {
    let factors = std::array::from_fn(|lane| terms[lane % 4].0);
    source.gather(repeat_indexes(terms.map(|term| term.1)), factors)
}

impl NarrowPoints {
    /// Takes the points from `first_lane` on.
    #[apply(enable_features)]
    pub fn from_wide(points: &WidePoints, first_lane: usize) -> Self {
        let indexes = std::array::from_fn(|lane| (first_lane + lane / 4) as i64);
        let xy = (points.x.permute(indexes)).blend(Y_LANES, &points.y.permute(indexes));
        Self(xy.blend(Z_LANES, &points.z.permute(indexes)))
    }

    /// The points are in the first lanes of the result.
    #[apply(enable_features)]
    pub fn to_wide(self) -> WidePoints {
        let [x, y, z] = [X, Y, Z].map(|coordinate| {
            let indexes = std::array::from_fn(|lane| coordinate + (4 * lane % LANE_COUNT) as i64);
            self.0.permute(indexes)
        });
        WidePoints { x, y, z }
    }

    /// With `d = yy - 36zz`, the result is `(2xy d, (yy + 12zz) d + 12zz 8yy, yz 8yy)`.
    #[apply(enable_features)]
    fn double(&self) -> Self {
        let (xy, yy, zz, yz) = (0, 1, 2, 3);
        let terms = (self.0.permute(repeat_indexes([X, Y, Z, Y])))
            .mul_for_gather(&self.0.permute(repeat_indexes([Y, Y, Z, Z])));
        let left = gather_terms(terms, [(2, xy), (1, yy), (1, yz), NONE])
            .add(gather_terms(terms, [NONE, (12, zz), NONE, (12, zz)]));
        let right = gather_terms(terms, [(1, yy), (1, yy), (8, yy), (8, yy)])
            .add(gather_terms(terms, [(-36, zz), (-36, zz), NONE, NONE]));
        let products = left.carry().mul_without_carry(&right.add_offset().carry());
        let addend = products.select_lanes(repeat_indexes([3; 4]), Y_LANES);
        Self(products.add(addend).carry())
    }

    /// With `d = yy - 12zz` and `s = yy + 12zz`, the result is
    /// `(xy d - yz 12xz, 12xz 3xx + s d, yz s + xy 3xx)`, where `xy` is `x1 y2 + x2 y1`, and so on.
    #[apply(enable_features)]
    fn add(&self, other: &Self) -> Self {
        let (xx, yy, zz) = (0, 1, 2);
        let squares = self.0.mul_for_gather(&other.0);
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

    /// Multiplies `x` by `x_factor`, and negates the points in the lanes of `negation_mask`.
    #[apply(enable_features)]
    fn multiply_by_unit(&self, x_factor: &Fp, negation_mask: LaneMask) -> Self {
        let rotated = self.0.blend(X_LANES, &self.0.mul(x_factor));
        Self(rotated.blend(negation_mask & Y_LANES, &self.0.negate()))
    }

    /// Branches on the bits of `scalar`.
    #[apply(enable_features)]
    fn multiply_by_constant(&self, scalar: u64) -> Self {
        let mut product = *self;
        for index in (0..scalar.ilog2()).rev() {
            product = product.double();
            if scalar >> index & 1 == 1 {
                product = product.add(self);
            }
        }
        product
    }

    #[apply(enable_features)]
    pub fn clear_cofactor(&self) -> Self {
        self.multiply_by_constant(CURVE_PARAMETER + 1)
    }

    /// Bit `i` is set if point `i` is in G1, by Scott's test (eprint 2021/1130).
    #[apply(enable_features)]
    pub fn get_subgroup_mask(&self) -> LaneMask {
        let product = self.multiply_by_constant(CURVE_PARAMETER);
        let product = product.multiply_by_constant(CURVE_PARAMETER);
        let sum = product.add(&self.multiply_by_unit(&Fp::splat(&BETA), 0));
        sum.to_wide().z.get_zero_mask()
    }

    /// Multiplies points of G1. The instructions and addresses do not depend on `key`.
    #[apply(enable_features)]
    pub fn multiply_by_key(&self, key: &KeyDigits) -> Self {
        let mut table = [*self; TABLE_LENGTH];
        table[1] = self.double();
        for (index, unit) in (2..).zip(TABLE_STEPS) {
            let x_factor = Fp::splat(&[ONE, BETA, BETA_SQUARED][unit.rotation]);
            let step = self.multiply_by_unit(&x_factor, LaneMask::from(unit.is_negative) * Y_LANES);
            table[index] = table[index - 1].add(&step);
        }
        let infinity = Fp::zero().blend(Y_LANES, &Fp::splat(&ONE));
        let mut terms = key.0.iter().rev().map(|digit| {
            let (multiples, mut selected) = (&[digit.multiple; LANE_COUNT], infinity);
            for (magnitude, entry) in (1..).zip(&table) {
                selected = selected.blend(get_magnitude_mask(multiples, magnitude), &entry.0);
            }
            Self(selected).multiply_by_unit(&select_rotation(*digit), get_negative_mask(multiples))
        });
        let mut sum = terms.next().unwrap_or(Self(infinity));
        for term in terms {
            for _ in 0..DIGIT_BITS {
                sum = sum.double();
            }
            sum = sum.add(&term);
        }
        sum
    }
}
