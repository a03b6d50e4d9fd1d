//! Scalars as signed digits, computed in constant time.

use super::field::LANE_COUNT;
use super::multiplication::CURVE_PARAMETER;
use std::hint::black_box;
use zeroize::Zeroize;

pub const DIGIT_BITS: usize = 5;
/// Leaves a spare bit for the carry into the highest digit.
pub const KEY_DIGIT_COUNT: usize = 128 / DIGIT_BITS + 1;

/// For each lane, a scalar `low + high * lambda` as `COUNT` little-endian digits from -16 to 16.
/// Zeroized when dropped.
pub struct Digits<const COUNT: usize> {
    pub low: [[i8; LANE_COUNT]; COUNT],
    pub high: [[i8; LANE_COUNT]; COUNT],
}

impl<const COUNT: usize> Drop for Digits<COUNT> {
    fn drop(&mut self) {
        self.low.zeroize();
        self.high.zeroize();
    }
}

impl Digits<KEY_DIGIT_COUNT> {
    /// Puts `key` into every lane. It is little-endian and below the group order, so below `z^4`.
    pub fn from_key(key: &[u8; 32]) -> Self {
        let (quotient, remainder) = divide_key(key);
        Self {
            low: recode_integer(remainder).map(|digit| [digit; LANE_COUNT]),
            // `lambda` is `-z^2`.
            high: recode_integer(quotient).map(|digit| [digit.wrapping_neg(); LANE_COUNT]),
        }
    }
}

/// Returns the quotient and the remainder of `key / z^2`, by binary long division.
fn divide_key(key: &[u8; 32]) -> (u128, u128) {
    let divisor = u128::from(CURVE_PARAMETER).pow(2);
    let (mut quotient, mut remainder) = (0_u128, 0_u128);
    for index in (0..256).rev() {
        let overflow = remainder >> 127;
        remainder = remainder << 1 | u128::from(key[index / 8] >> (index % 8) & 1);
        // `black_box` hides that this is 0 or 1, so that the subtraction does not become a branch.
        let bit = black_box(overflow | u128::from(!remainder.overflowing_sub(divisor).1));
        remainder = remainder.wrapping_sub(divisor & bit.wrapping_neg());
        quotient = quotient << 1 | bit;
    }
    (quotient, remainder)
}

/// The digits range from -15 to 16. The arithmetic wraps, because an overflow check is a branch.
pub fn recode_integer<const COUNT: usize>(integer: u128) -> [i8; COUNT] {
    let mut carry = 0_i8;
    std::array::from_fn(|index| {
        let digit = ((integer >> (DIGIT_BITS * index) & 31) as i8).wrapping_add(carry);
        carry = black_box(digit.wrapping_add(15) >> DIGIT_BITS);
        digit.wrapping_sub(carry << DIGIT_BITS)
    })
}
