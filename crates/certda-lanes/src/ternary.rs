//! A weighted sum by way of 84 sums with coefficients from {-1, 0, 1}, one for each ternary digit
//! of the weights. The same sums check the subgroup of all points.
//!
//! This module plans the additions, with buckets. An [`Arena`] makes them, many at a time, so that
//! they share an inversion. All inputs are public.

use crate::arena::{Arena, Handle, Lists, export_sums};
use crate::fallback::{convert_to_affine, multiply_by_lambda};
use crate::{Point, WeightedPoint};
use blst::blst_p1;

/// 41 balanced digits end just below 2^64.
const HALF_DIGIT_COUNT: usize = 42;
const DIGIT_COUNT: usize = 2 * HALF_DIGIT_COUNT;

/// For each digit, the sum of the points times that digit of their weights. The low halves' digits
/// come first, little-endian.
pub struct DigitSums(pub Vec<Point>);

impl DigitSums {
    /// The points may be outside G1, or infinite.
    pub fn new(terms: &[WeightedPoint], mut arena: impl Arena) -> Self {
        // A window takes an addition for each term, and fewer than one for each bucket.
        let estimate_additions = |width: &u32| {
            DIGIT_COUNT.div_ceil(*width as usize) * (terms.len() + 3_usize.pow(*width) / 2)
        };
        let width = (1..=7).min_by_key(estimate_additions).unwrap_or(1);
        let (digits, points): (Vec<_>, Vec<_>) = (terms.iter())
            .filter(|(_, point)| *point != Point::default())
            .map(|(weight, point)| (split_weight(*weight), *point))
            .unzip();
        arena.import_points(&points, estimate_additions(&width));
        let first_digits = (0..DIGIT_COUNT).step_by(width as usize);
        // A window has a bucket for each positive value `v` of its digits, at the index `v - 1`.
        let mut bucket_count = 3_usize.pow(width) / 2;
        let (mut lists, mut members) = (Lists::default(), vec![Vec::new(); bucket_count + 1]);
        for first_digit in first_digits.clone() {
            for (index, digits) in digits.iter().enumerate() {
                let window = digits[first_digit..].iter().take(width as usize);
                let value = window.rfold(0, |value, digit| 3 * value + isize::from(*digit));
                members[value.unsigned_abs()].push(Handle::new(index).negate_if(value < 0));
            }
            for members in &mut members[1..] {
                lists.push_list(members.drain(..));
            }
        }
        let mut buckets = lists.sum_lists(&mut arena);
        // The highest digit is 1 for the values around `power`. Removing it leaves a narrower window.
        let mut digit_terms = vec![Vec::new(); DIGIT_COUNT + width as usize];
        for digit_index in (0..width).rev() {
            let (power, mut lists) = (3_usize.pow(digit_index), Lists::default());
            for (first_digit, window) in first_digits.clone().zip(buckets.chunks(bucket_count)) {
                digit_terms[first_digit + digit_index as usize]
                    .extend(window[power / 2..].iter().flatten());
                for value in 1..=power / 2 {
                    let negated = window[power - value - 1].map(|handle| handle.negate_if(true));
                    let terms = [window[value - 1], window[power + value - 1], negated];
                    lists.push_list(terms.into_iter().flatten());
                }
            }
            (buckets, bucket_count) = (lists.sum_lists(&mut arena), power / 2);
        }
        Self(export_sums(digit_terms.drain(..DIGIT_COUNT), &mut arena))
    }

    /// The weighted sum of the terms, by Horner's rule.
    pub fn combine(&self) -> Point {
        let (low_sums, high_sums) = self.0.split_at(HALF_DIGIT_COUNT);
        let (mut total, mut doubled) = (blst_p1::default(), blst_p1::default());
        let pointer = &raw mut total;
        for (low, high) in low_sums.iter().zip(high_sums).rev() {
            // SAFETY: `pointer` is the only access to `total`, and an output may be an input.
            unsafe {
                blst::blst_p1_double(&mut doubled, pointer);
                blst::blst_p1_add_or_double(pointer, pointer, &doubled);
                blst::blst_p1_add_or_double_affine(pointer, pointer, low);
                blst::blst_p1_add_or_double_affine(pointer, pointer, &multiply_by_lambda(high));
            }
        }
        convert_to_affine(&[total])[0]
    }
}

fn split_weight(weight: u128) -> [i8; DIGIT_COUNT] {
    let mut digits = [0; DIGIT_COUNT];
    let bytes = weight.to_le_bytes();
    for (half, digits) in (bytes.as_chunks().0.iter()).zip(digits.chunks_mut(HALF_DIGIT_COUNT)) {
        let mut rest = u64::from_le_bytes(*half);
        for digit in digits {
            *digit = [0, 1, -1][(rest % 3) as usize];
            rest = rest / 3 + u64::from(*digit < 0);
        }
    }
    digits
}
