//! A weighted sum by way of 84 sums with coefficients from {-1, 0, 1}, one for each ternary digit
//! of the weights. The same sums check the subgroup of all points.
//!
//! This module plans the additions, with buckets. An [`Arena`] makes them, many at a time, so that
//! they share an inversion. All inputs are public.

use crate::fallback::{convert_to_affine, multiply_by_lambda};
use crate::{Point, WeightedPoint};
use blst::blst_p1;

/// 41 balanced digits end just below 2^64.
const HALF_DIGIT_COUNT: usize = 42;
const DIGIT_COUNT: usize = 2 * HALF_DIGIT_COUNT;

/// A finite point of an [`Arena`], or its negation.
#[derive(Clone, Copy)]
pub struct Handle {
    pub index: usize,
    pub is_negated: bool,
}

impl Handle {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            is_negated: false,
        }
    }

    fn negate_if(self, condition: bool) -> Self {
        let is_negated = self.is_negated != condition;
        Self { is_negated, ..self }
    }
}

/// Holds points in a backend's representation.
pub trait Arena {
    /// Called first, and once. `points[i]` gets the index `i`. About `addition_count` sums follow.
    fn import_points(&mut self, points: &[Point], addition_count: usize);
    /// Returns the sum of each pair. `None` is infinity.
    fn add_pairs(&mut self, pairs: &[[Handle; 2]]) -> Vec<Option<Handle>>;
    fn export_points(&self, handles: &[Handle]) -> Vec<Point>;
}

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
        let mut lists = Lists::default();
        for terms in digit_terms.drain(..DIGIT_COUNT) {
            lists.push_list(terms);
        }
        let sums = lists.sum_lists(&mut arena);
        let handles = Vec::from_iter(sums.iter().flatten().copied());
        let mut points = arena.export_points(&handles).into_iter();
        let get_point =
            |sum: &Option<_>| sum.and_then(|_: Handle| points.next()).unwrap_or_default();
        Self(sums.iter().map(get_point).collect())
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

/// Lists of points, one after the other.
#[derive(Default)]
struct Lists {
    handles: Vec<Handle>,
    lengths: Vec<usize>,
}

impl Lists {
    fn push_list(&mut self, handles: impl IntoIterator<Item = Handle>) {
        let start = self.handles.len();
        self.handles.extend(handles);
        self.lengths.push(self.handles.len() - start);
    }

    fn iterate_lists(&self) -> impl Iterator<Item = &[Handle]> {
        let mut rest = self.handles.as_slice();
        (self.lengths.iter()).map(move |length| rest.split_off(..*length).unwrap_or_default())
    }

    /// Returns the sum of each list. Every round halves all lists.
    fn sum_lists(mut self, arena: &mut impl Arena) -> Vec<Option<Handle>> {
        while self.lengths.iter().any(|length| *length > 1) {
            let pairs = self.iterate_lists().flat_map(|list| list.as_chunks().0);
            let mut sums = arena.add_pairs(&Vec::from_iter(pairs.copied())).into_iter();
            let mut halved = Self::default();
            for (pairs, rest) in self.iterate_lists().map(<[_]>::as_chunks::<2>) {
                let sums = sums.by_ref().take(pairs.len()).flatten();
                halved.push_list(sums.chain(rest.iter().copied()));
            }
            self = halved;
        }
        (self.iterate_lists().map(|list| list.first().copied())).collect()
    }
}
