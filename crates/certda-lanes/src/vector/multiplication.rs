//! Scalar multiplication and the subgroup check, in any layout of the points.

use super::digits::{DIGIT_BITS, Digits};
use super::field::{LANE_COUNT, LaneMask, get_magnitude_mask, get_negative_mask};
use super::wide::WidePoints;
use macro_rules_attribute::apply;

/// The absolute value of the curve parameter `z`.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;
const TABLE_LENGTH: usize = (1 << (DIGIT_BITS - 1)) + 1;

/// `COUNT` points on the curve. Every method runs in constant time. A mask has the same bit in all
/// lanes of one point.
///
/// The methods are `unsafe` only because they need the backend's target features: Rust allows
/// none on a safe method of a trait.
pub trait Points: Copy {
    const COUNT: usize;

    /// Takes the `COUNT` points from `first_lane`, which is a multiple of `COUNT`.
    unsafe fn from_wide(points: &WidePoints, first_lane: usize) -> Self;
    /// Only the first `COUNT` lanes of the result are points.
    unsafe fn to_wide(&self) -> WidePoints;
    unsafe fn identity() -> Self;
    unsafe fn double(&self) -> Self;
    unsafe fn add(&self, other: &Self) -> Self;
    /// The curve's endomorphism, which multiplies a point of G1 by `-z^2`.
    unsafe fn multiply_by_lambda(&self) -> Self;
    unsafe fn negate_lanes(&self, mask: LaneMask) -> Self;
    /// Takes `other` in the lanes of `mask`.
    unsafe fn blend(&self, mask: LaneMask, other: &Self) -> Self;
}

/// The multiples of points by 0 to 16.
pub struct Table<P>([P; TABLE_LENGTH]);

impl<P: Points> Table<P> {
    #[apply(enable_features)]
    pub fn new(points: &P) -> Self {
        let mut table = Self([*points; TABLE_LENGTH]);
        // SAFETY: this function has the target features.
        unsafe {
            table.0[0] = P::identity();
            for index in 2..TABLE_LENGTH {
                table.0[index] = match index % 2 {
                    0 => table.0[index / 2].double(),
                    _ => table.0[index - 1].add(points),
                };
            }
        }
        table
    }

    /// Reads every entry. The digits only form masks.
    #[apply(enable_features)]
    fn select_multiples(&self, digits: &[i8; LANE_COUNT]) -> P {
        let mut result = self.0[0];
        // SAFETY: this function has the target features.
        unsafe {
            for (magnitude, entry) in (1..).zip(&self.0[1..]) {
                result = result.blend(get_magnitude_mask(digits, magnitude), entry);
            }
            result.negate_lanes(get_negative_mask(digits))
        }
    }
}

/// Returns the sum of each term's points of G1 times its scalars. The terms share the doublings.
/// The instructions and addresses depend only on `COUNT` and the number of terms.
#[apply(enable_features)]
pub fn sum_multiples<P: Points, const COUNT: usize>(terms: &[(Table<P>, &Digits<COUNT>)]) -> P {
    // SAFETY: this function has the target features.
    unsafe {
        let mut sum = P::identity();
        for index in (0..COUNT).rev() {
            for (table, digits) in terms {
                let low = table.select_multiples(&digits.low[index]);
                let high = table.select_multiples(&digits.high[index]);
                sum = sum.add(&low).add(&high.multiply_by_lambda());
            }
            if index > 0 {
                for _ in 0..DIGIT_BITS {
                    sum = sum.double();
                }
            }
        }
        sum
    }
}

/// Branches on the bits of `scalar`.
#[apply(enable_features)]
fn multiply_by_constant<P: Points>(points: &P, scalar: u64) -> P {
    let mut product = *points;
    for index in (0..scalar.ilog2()).rev() {
        // SAFETY: this function has the target features.
        unsafe {
            product = product.double();
            if scalar >> index & 1 == 1 {
                product = product.add(points);
            }
        }
    }
    product
}

#[apply(enable_features)]
pub fn clear_cofactor<P: Points>(points: &P) -> P {
    multiply_by_constant(points, CURVE_PARAMETER + 1)
}

/// Bit `i` is set if point `i` is in G1, by Scott's test (eprint 2021/1130).
#[apply(enable_features)]
pub fn get_subgroup_mask<P: Points>(points: &P) -> LaneMask {
    let product = multiply_by_constant(points, CURVE_PARAMETER);
    let product = multiply_by_constant(&product, CURVE_PARAMETER);
    // SAFETY: this function has the target features.
    let sum = unsafe { product.add(&points.multiply_by_lambda()).to_wide() };
    sum.z.get_zero_mask()
}
