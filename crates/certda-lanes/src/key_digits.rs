//! The secret key as digits in base 8 that are Eisenstein integers, computed in constant time.
//!
//! `lambda` is a cube root of unity, so a scalar `a + b lambda` is an Eisenstein integer. Multiplying a
//! point by one of the six units takes at most one product. The 63 nonzero residues modulo 8 are unit
//! multiples of 11 integers, so a table of 11 points and 43 digits cover a key.

use std::hint::black_box;
use zeroize::Zeroize;

/// The absolute value of the curve parameter `z`.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;
pub const DIGIT_BITS: usize = 3;
/// The magnitude is at most `z^2`, or `2.69 * 8^42`. A digit's is at most 4.36, so less than
/// `2.69 + 4.36 / 7` remains for the highest digit, and every integer below 4 is a digit.
const DIGIT_COUNT: usize = 43;
pub const TABLE_LENGTH: usize = 11;

/// `lambda^rotation`, or its negation.
#[derive(Clone, Copy)]
pub struct Unit {
    pub rotation: usize,
    pub is_negative: bool,
}

/// The table begins with 1 and 2. Each further entry is its predecessor plus one of these units.
pub const TABLE_STEPS: [Unit; TABLE_LENGTH - 2] = {
    const fn create_unit(rotation: usize, is_negative: bool) -> Unit {
        Unit {
            rotation,
            is_negative,
        }
    }
    [
        create_unit(1, false),
        create_unit(0, false),
        create_unit(1, true),
        create_unit(0, false),
        create_unit(1, false),
        create_unit(2, true),
        create_unit(0, true),
        create_unit(0, true),
        create_unit(2, true),
    ]
};

/// The table's entry `|multiple| - 1`, times `lambda^rotation` and the sign of `multiple`. It is zero
/// if `multiple` is.
#[derive(Clone, Copy)]
pub struct Digit {
    pub multiple: i8,
    pub rotation: i8,
}

/// Returns `(a + b lambda) unit`, by `lambda^2 = -1 - lambda`.
const fn multiply_by_unit([mut a, mut b]: [i8; 2], unit: Unit) -> [i8; 2] {
    let mut count = 0;
    while count < unit.rotation {
        (a, b, count) = (-b, a - b, count + 1);
    }
    if unit.is_negative { [-a, -b] } else { [a, b] }
}

/// For the residue of `a + b lambda`, at `a + 8b`: the bytes of its digit's `a`, `b`, `multiple` and
/// `rotation`.
#[expect(clippy::cast_possible_truncation, reason = "the indexes are below 11")]
const RESIDUE_DIGITS: [u32; 64] = {
    let (mut digits, mut entry, mut index) = ([0; 64], [1, 0], 0);
    while index < TABLE_LENGTH {
        let mut unit_index = 0;
        while unit_index < 6 {
            let (rotation, is_negative) = (unit_index / 2, unit_index % 2 == 1);
            let unit = Unit {
                rotation,
                is_negative,
            };
            let [a, b] = multiply_by_unit(entry, unit);
            let multiple = (index as i8 + 1) * if is_negative { -1 } else { 1 };
            digits[(a & 7) as usize + 8 * (b & 7) as usize] =
                u32::from_le_bytes([a as u8, b as u8, multiple as u8, rotation as u8]);
            unit_index += 1;
        }
        let step = match index {
            1..=9 => multiply_by_unit([1, 0], TABLE_STEPS[index - 1]),
            _ => [1, 0],
        };
        (entry, index) = ([entry[0] + step[0], entry[1] + step[1]], index + 1);
    }
    digits
};

/// Little-endian. Zeroized when dropped.
pub struct KeyDigits(pub [Digit; DIGIT_COUNT]);

impl Drop for KeyDigits {
    fn drop(&mut self) {
        for digit in &mut self.0 {
            digit.multiple.zeroize();
            digit.rotation.zeroize();
        }
    }
}

impl KeyDigits {
    /// `key` is little-endian and below the group order, so below `z^4 - z^2 + 1`. The arithmetic
    /// wraps, because an overflow check is a branch.
    pub fn new(key: &[u8; 32]) -> Self {
        // With `lambda = -z^2`, the negated key is `(z^2 - remainder) + (quotient + 1) lambda`. Both
        // parts are from 1 to `z^2`, and then the magnitude is at most `z^2`.
        let (quotient, remainder) = divide_key(key);
        let divisor = u128::from(CURVE_PARAMETER).pow(2);
        let parts = [divisor.wrapping_sub(remainder), quotient.wrapping_add(1)];
        let mut carries = [0_i8; 2];
        Self(std::array::from_fn(|index| {
            let values = [0, 1].map(|part| {
                ((parts[part] >> (DIGIT_BITS * index) & 7) as i8).wrapping_add(carries[part])
            });
            let [a, b, multiple, rotation] = select_digit(values[0] & 7 | (values[1] & 7) << 3);
            carries = [values[0].wrapping_sub(a), values[1].wrapping_sub(b)]
                .map(|difference| difference >> DIGIT_BITS);
            Digit {
                multiple: multiple.wrapping_neg(),
                rotation,
            }
        }))
    }
}

/// Reads every entry of [`RESIDUE_DIGITS`].
fn select_digit(residue: i8) -> [i8; 4] {
    // `black_box` hides that one mask is set, so that the loop does not become a lookup.
    let masks: [u32; 64] = black_box(std::array::from_fn(|index| {
        ((i32::from(index.to_le_bytes()[0]) ^ i32::from(residue)).wrapping_sub(1) >> 31)
            .cast_unsigned()
    }));
    let selected = (masks.iter().zip(&RESIDUE_DIGITS)).map(|(mask, digit)| mask & digit);
    let word = selected.fold(0, |union, digit| union | digit);
    word.to_le_bytes().map(u8::cast_signed)
}

/// Returns the quotient and the remainder of `key / z^2`, by binary long division.
fn divide_key(key: &[u8; 32]) -> (u128, u128) {
    let divisor = u128::from(CURVE_PARAMETER).pow(2);
    let (halves, _) = key.as_chunks();
    // The high half is below 2^127, so below the divisor.
    let (mut quotient, mut remainder) = (0_u128, u128::from_le_bytes(halves[1]));
    for index in (0..128).rev() {
        let overflow = remainder >> 127;
        remainder = remainder << 1 | u128::from(key[index / 8] >> (index % 8) & 1);
        // `black_box` hides that this is 0 or 1, so that the subtraction does not become a branch.
        let bit = black_box(overflow | u128::from(!remainder.overflowing_sub(divisor).1));
        remainder = remainder.wrapping_sub(divisor & bit.wrapping_neg());
        quotient = quotient << 1 | bit;
    }
    (quotient, remainder)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_residue_has_a_short_digit_and_every_short_integer_is_a_digit() {
        let compute_norm = |a: i8, b: i8| a * a - a * b + b * b;
        for (a, b) in (-4..=4).flat_map(|a| (-4..=4).map(move |b| (a, b))) {
            let [digit_a, digit_b, ..] = select_digit(a & 7 | (b & 7) << 3);
            assert_eq!((digit_a & 7, digit_b & 7), (a & 7, b & 7));
            assert!(compute_norm(digit_a, digit_b) <= 19);
            assert!(compute_norm(a, b) >= 16 || (digit_a, digit_b) == (a, b));
        }
    }
}
