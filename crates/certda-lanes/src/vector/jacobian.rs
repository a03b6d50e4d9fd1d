//! Multiplications with one point in each lane, in Jacobian coordinates: the fewest products.
//!
//! The formulas do not involve the curve's constant. So the `x` and `y` of any point are an affine
//! point of an isomorphic curve, and multiplying a result's `z` by that point's `z` leads back. All
//! additions have such an affine operand.
//!
//! Adding equal or opposite points gives `z = 0`, which stays. Callers check the result for it.

use super::constants::{BETA, BETA_SQUARED, ONE};
use super::field::{Fp, LANE_COUNT, LaneMask, get_magnitude_mask, get_negative_mask};
use super::wide::WidePoints;
use crate::key_digits::{CURVE_PARAMETER, DIGIT_BITS, Digit, KeyDigits, TABLE_LENGTH, TABLE_STEPS};
use blst::blst_p1;
use macro_rules_attribute::apply;

/// `x` and `y` are below `256p`, and `z` is below `4p`.
#[derive(Clone, Copy)]
pub struct JacobianPoints {
    x: Fp,
    y: Fp,
    z: Fp,
}

impl JacobianPoints {
    /// Infinity gives `z = 0`.
    #[apply(enable_features)]
    pub fn from_wide(points: &WidePoints) -> Self {
        Self {
            x: points.x.mul(&points.z),
            y: points.y.mul(&points.z.square()),
            z: points.z,
        }
    }

    #[apply(enable_features)]
    pub fn export(&self) -> [blst_p1; LANE_COUNT] {
        let [x, y, z] = [&self.x, &self.y, &self.z].map(|coordinate| coordinate.export());
        std::array::from_fn(|lane| blst_p1 {
            x: x[lane],
            y: y[lane],
            z: z[lane],
        })
    }

    /// The point with `z = 1` on the isomorphic curve.
    #[apply(enable_features)]
    fn drop_z(&self) -> Self {
        let z = Fp::splat(&ONE);
        Self { z, ..*self }
    }

    /// The result is `(9x^4 - 8xy^2, 3x^2 (12xy^2 - 9x^4) - 8y^4, 2yz)`.
    #[apply(enable_features)]
    fn double(&mut self) {
        let (xx, yy) = (self.x.square(), self.y.square());
        let yz = self.y.mul_without_carry(&self.z);
        let (xyy, xxxx) = (self.x.mul(&yy), xx.square());
        let factor = xyy.times(36).add(xxxx.times(-27)).add_offset().carry();
        self.x = xxxx.times(9).add(xyy.times(-8)).add_offset().carry();
        self.z = yz.add(yz).carry();
        self.y = Fp::sum_products(&xx, &factor, &yy, &yy.times(-8).add_offset().carry());
    }

    /// Adds the affine point `(x, y)`, and returns the ratio of the new `z` to the old one.
    #[apply(enable_features)]
    fn add_affine(&mut self, x: &Fp, y: &Fp) -> Fp {
        let zz = self.z.square();
        let [run, rise] = [(x, &zz, &self.x), (y, &zz.mul(&self.z), &self.y)].map(|(a, b, c)| {
            let difference = a.mul_without_carry(b).add(c.times(-1));
            difference.add_offset().add_offset().carry()
        });
        let (run_square, rise_square) = (run.square(), rise.square());
        let (run_cube, scaled_x) = (run_square.mul(&run), run_square.mul(&self.x));
        let new_x = (rise_square.times(1).add(run_cube.times(-1))).add(scaled_x.times(-2));
        let factor = (scaled_x.times(3).add(run_cube.times(1))).add(rise_square.times(-1));
        self.x = new_x.add_offset().carry();
        self.y = Fp::sum_products(
            &rise,
            &factor.add_offset().carry(),
            &self.y,
            &run_cube.negate(),
        );
        self.z = self.z.mul(&run);
        run
    }

    /// Branches on the bits of `scalar`.
    #[apply(enable_features)]
    fn multiply_by_constant(&self, scalar: u64) -> Self {
        let mut product = self.drop_z();
        for index in (0..scalar.ilog2()).rev() {
            product.double();
            if scalar >> index & 1 == 1 {
                product.add_affine(&self.x, &self.y);
            }
        }
        product.z = product.z.mul(&self.z);
        product
    }

    /// Gives `z = 0` only for a point without a component in G1, whose result is infinity.
    #[apply(enable_features)]
    pub fn clear_cofactor(&self) -> Self {
        self.multiply_by_constant(CURVE_PARAMETER + 1)
    }

    /// The lanes with a finite point of G1, by Scott's test `z^2 P = -lambda P` (eprint 2021/1130).
    /// No addition is exceptional for such a point.
    #[apply(enable_features)]
    pub fn get_subgroup_mask(&self) -> LaneMask {
        let product = self.drop_z().multiply_by_constant(CURVE_PARAMETER);
        let product = product.multiply_by_constant(CURVE_PARAMETER);
        let zz = product.z.square();
        let x_difference = product.x.sub(&self.x.mul(&Fp::splat(&BETA)).mul(&zz));
        let y_sum = product.y.add(&self.y.mul(&zz.mul(&product.z)));
        let is_exceptional = product.z.mul(&self.z).get_zero_mask();
        x_difference.get_zero_mask() & y_sum.get_zero_mask() & !is_exceptional
    }

    /// Multiplies points of G1. The instructions and addresses do not depend on `key`.
    ///
    /// Before the last digit, the sum and the digit are too short to be equal or opposite modulo the
    /// group order. So `z = 0` needs a key that is twice its own last digit, which fewer than 64 are.
    #[apply(enable_features)]
    pub fn multiply_by_key(&self, key: &KeyDigits) -> Self {
        let table = Table::new(self);
        let [lower_digits @ .., highest_digit] = &key.0;
        let (mut sum, mut is_infinite) = table.select_multiple(*highest_digit);
        for digit in lower_digits.iter().rev() {
            for _ in 0..DIGIT_BITS {
                sum.double();
            }
            let (term, is_zero) = table.select_multiple(*digit);
            let mut next = sum;
            next.add_affine(&term.x, &term.y);
            sum = next.blend(is_zero, &sum).blend(is_infinite, &term);
            is_infinite &= is_zero;
        }
        sum.z = sum.z.mul(&table.z);
        sum
    }

    #[inline]
    #[apply(enable_features)]
    fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
        }
    }
}

/// The multiples of [`crate::key_digits`], with one `z` for all.
struct Table {
    entries: [[Fp; 2]; TABLE_LENGTH],
    z: Fp,
}

impl Table {
    #[apply(enable_features)]
    fn new(points: &JacobianPoints) -> Self {
        let [once, twice] = [BETA, BETA_SQUARED].map(|factor| points.x.mul(&Fp::splat(&factor)));
        let (rotated_x, signed_y) = ([points.x, once, twice], [points.y, points.y.negate()]);
        let mut multiple = points.drop_z();
        multiple.double();
        let mut entries = [[multiple.x, multiple.y]; TABLE_LENGTH];
        entries[0] = [points.x, points.y];
        // Ratio `i` leads from the `z` of entry `i` to that of the next.
        let mut z_ratios = [multiple.z; TABLE_LENGTH - 1];
        for (index, unit) in (2..).zip(TABLE_STEPS) {
            let y = &signed_y[usize::from(unit.is_negative)];
            z_ratios[index - 1] = multiple.add_affine(&rotated_x[unit.rotation], y);
            entries[index] = [multiple.x, multiple.y];
        }
        let mut scale = Fp::splat(&ONE);
        for ([x, y], ratio) in entries.iter_mut().zip(&z_ratios).rev() {
            scale = scale.mul(ratio);
            let square = scale.square();
            (*x, *y) = (x.mul(&square), y.mul(&square.mul(&scale)));
        }
        let z = multiple.z.mul(&points.z);
        Self { entries, z }
    }

    /// Returns an affine point, and a full mask instead if `digit` is zero. Reads every entry.
    #[apply(enable_features)]
    fn select_multiple(&self, digit: Digit) -> (JacobianPoints, LaneMask) {
        let multiples = &[digit.multiple; LANE_COUNT];
        let [x, y] = [0, 1].map(|coordinate| {
            let mut selected = self.entries[0][coordinate];
            for (magnitude, entry) in (2..).zip(&self.entries[1..]) {
                let mask = get_magnitude_mask(multiples, magnitude);
                selected = selected.blend(mask, &entry[coordinate]);
            }
            selected
        });
        let points = JacobianPoints {
            x: x.mul(&select_rotation(digit)),
            y: y.blend(get_negative_mask(multiples), &y.negate()),
            z: Fp::splat(&ONE),
        };
        (points, get_magnitude_mask(multiples, 0))
    }
}

/// The factor of `x` that multiplies a point by `lambda^rotation`, in constant time.
#[inline]
#[apply(enable_features)]
pub fn select_rotation(digit: Digit) -> Fp {
    let rotations = &[digit.rotation; LANE_COUNT];
    (Fp::splat(&ONE).blend(get_magnitude_mask(rotations, 1), &Fp::splat(&BETA)))
        .blend(get_magnitude_mask(rotations, 2), &Fp::splat(&BETA_SQUARED))
}
