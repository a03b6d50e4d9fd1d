//! The base field of BLS12-381 in blst's Montgomery form, for a target without carry flags or a
//! 128-bit product. All inputs are public, so the time may depend on them.
//!
//! A product uses 13 limbs of 30 bits: the 13 terms of a column fit in a `u64`, so it needs no carry
//! between them. That divides by 2^390 and not by blst's 2^384, so each factor is first multiplied by 8.

use std::num::Wrapping;

/// Little-endian words.
pub type Element = [u64; 6];

const LIMB_COUNT: usize = 13;
const LIMB_BITS: usize = 30;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const FACTOR_SHIFT: usize = 3;

type Limbs = [u64; LIMB_COUNT];
/// The limbs of a product. Each is below 2^32.
type WideLimbs = [u64; 2 * LIMB_COUNT];

const MODULUS: Element = [
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
];
const MODULUS_LIMBS: Limbs = split_limbs(MODULUS, 0);
/// `-1 / MODULUS` modulo 2^30.
const NEGATED_INVERSE: u64 = 0x3ffc_fffd;

/// Repeats `body` for each `index` below `count`, which is at most 26. The compiler does not unroll
/// loops of this size, and only constant indexes keep the limbs out of memory.
macro_rules! unroll {
    ($index:ident < $count:expr, $body:block) => {
        unroll!($index, $count, $body,
            0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25)
    };
    ($index:ident, $count:expr, $body:block, $($value:literal)*) => {
        // `identity` hides the value from the lints about branches that are never taken.
        $(let $index: usize = std::convert::identity($value);
        if $index < $count $body)*
    };
}

/// `a` must be reduced. The result is reduced if `b` is: blst adds any 384 bits when it converts a hash.
#[inline(always)]
pub fn add(a: Element, b: Element) -> Element {
    let sum = add_words(a, b);
    // The top word of `a` is far below 2^64, so that of the sum falls exactly if the sum wraps.
    let has_wrapped = sum[5] < b[5];
    if sum[5] == MODULUS[5] && !has_wrapped {
        return subtract_modulus_once(sum);
    }
    subtract_words(sum, select_modulus(has_wrapped | (sum[5] > MODULUS[5]))).0
}

/// `a` and `b` must be reduced.
#[inline(always)]
pub fn subtract(a: Element, b: Element) -> Element {
    let (difference, has_wrapped) = subtract_words(a, b);
    add_words(difference, select_modulus(has_wrapped))
}

/// The modulus or zero. A branch would be mispredicted for half of all sums.
#[inline(always)]
fn select_modulus(is_selected: bool) -> Element {
    let mask = u64::from(is_selected).wrapping_neg();
    MODULUS.map(|word| word & mask)
}

/// One of `a` and `b` must be reduced.
#[inline(always)]
pub fn multiply(a: Element, b: Element) -> Element {
    finish_product(multiply_limbs(split_factor(a), split_factor(b)))
}

/// `a` must be reduced.
#[inline(always)]
pub fn square(a: Element) -> Element {
    finish_product(square_limbs(split_factor(a)))
}

/// `a^(2^count) * b`, without leaving the limbs. `a` and `b` must be reduced.
#[inline(always)]
pub fn square_and_multiply(a: Element, count: usize, b: Element) -> Element {
    // The power keeps its factor of 64, since `(64x)^2 / 2^390` is `64 * x^2 / 2^384`. It stays below
    // `64 * MODULUS`.
    let mut power = split_limbs(a, 2 * FACTOR_SHIFT);
    for _ in 0..count {
        power = reduce_product(square_limbs(power));
    }
    finish_product(multiply_limbs(power, split_limbs(b, 0)))
}

/// The product in the quadratic extension, with two reductions. The components must be reduced.
#[inline(always)]
pub fn multiply_complex([a, b]: [Element; 2], [c, d]: [Element; 2]) -> [Element; 2] {
    // The real part is `c(a + b) - b(c + d)`, and the imaginary part `c(a + b) + a(d - c)`.
    let shared = multiply_factors(c, add_words(a, b));
    let negated_sum = subtract_words(add_words(MODULUS, MODULUS), add_words(c, d)).0;
    let difference = subtract_words(add_words(d, MODULUS), c).0;
    // Each sum is below 4 MODULUS^2, which is less than MODULUS * 2^384.
    let add_product = |left, right| {
        let mut sum = multiply_factors(left, right);
        unroll!(index < 2 * LIMB_COUNT, {
            sum[index] += shared[index];
        });
        finish_product(sum)
    };
    [add_product(b, negated_sum), add_product(a, difference)]
}

#[inline(always)]
fn multiply_factors(a: Element, b: Element) -> WideLimbs {
    multiply_limbs(split_factor(a), split_factor(b))
}

/// Wraps at 2^384.
#[inline(always)]
fn add_words(mut a: Element, b: Element) -> Element {
    let mut has_carry = false;
    for (word, term) in a.iter_mut().zip(b) {
        (*word, has_carry) = word.carrying_add(term, has_carry);
    }
    a
}

/// Wraps at 2^384, and returns whether it did.
#[inline(always)]
fn subtract_words(mut a: Element, b: Element) -> (Element, bool) {
    let mut has_borrow = false;
    for (word, term) in a.iter_mut().zip(b) {
        (*word, has_borrow) = word.borrowing_sub(term, has_borrow);
    }
    (a, has_borrow)
}

#[inline(always)]
fn subtract_modulus_once(a: Element) -> Element {
    if a[5] < MODULUS[5] {
        return a;
    }
    match subtract_words(a, MODULUS) {
        (difference, false) => difference,
        (_, true) => a,
    }
}

#[inline(always)]
fn split_factor(words: Element) -> Limbs {
    split_limbs(words, FACTOR_SHIFT)
}

/// The limbs of `words << shift`.
#[inline(always)]
const fn split_limbs(words: Element, shift: usize) -> Limbs {
    let mut limbs = [(words[0] << shift) & LIMB_MASK; LIMB_COUNT];
    unroll!(index < LIMB_COUNT - 1, {
        let start = (index + 1) * LIMB_BITS - shift;
        let (word_index, offset) = (start / 64, start % 64);
        let mut bits = words[word_index] >> offset;
        if offset + LIMB_BITS > 64 && word_index < 5 {
            bits |= words[word_index + 1] << (64 - offset);
        }
        limbs[index + 1] = bits & LIMB_MASK;
    });
    limbs
}

/// The value must be below 2^384.
#[inline(always)]
fn join_limbs(limbs: Limbs) -> Element {
    let mut words = [0; 6];
    unroll!(index < LIMB_COUNT, {
        let (word_index, offset) = (index * LIMB_BITS / 64, index * LIMB_BITS % 64);
        words[word_index] |= limbs[index] << offset;
        if offset + LIMB_BITS > 64 && word_index < 5 {
            words[word_index + 1] |= limbs[index] >> (64 - offset);
        }
    });
    words
}

/// The sum of `a[index] * b[column - index]` for each `index` below `end`.
#[inline(always)]
fn sum_column(a: &Limbs, b: &Limbs, column: usize, end: usize) -> u64 {
    let mut sum = 0;
    unroll!(index < LIMB_COUNT, {
        if index < end && index <= column && column - index < LIMB_COUNT {
            sum += a[index] * b[column - index];
        }
    });
    sum
}

#[inline(always)]
fn multiply_limbs(a: Limbs, b: Limbs) -> WideLimbs {
    let (mut product, mut sum) = ([0; 2 * LIMB_COUNT], 0);
    unroll!(column < 2 * LIMB_COUNT, {
        sum = sum_column(&a, &b, column, LIMB_COUNT) + (sum >> LIMB_BITS);
        product[column] = sum & LIMB_MASK;
    });
    product
}

#[inline(always)]
fn square_limbs(a: Limbs) -> WideLimbs {
    let (mut product, mut sum) = ([0; 2 * LIMB_COUNT], 0);
    unroll!(column < 2 * LIMB_COUNT, {
        sum = 2 * sum_column(&a, &a, column, column.div_ceil(2)) + (sum >> LIMB_BITS);
        if column.is_multiple_of(2) {
            sum += a[column / 2] * a[column / 2];
        }
        product[column] = sum & LIMB_MASK;
    });
    product
}

/// `product` must be below `MODULUS * 2^390`.
#[inline(always)]
fn finish_product(product: WideLimbs) -> Element {
    subtract_modulus_once(join_limbs(reduce_product(product)))
}

/// Montgomery's reduction. The result is below `product / 2^390 + MODULUS`.
#[inline(always)]
fn reduce_product(product: WideLimbs) -> Limbs {
    let (mut quotient, mut result, mut sum) = ([0; LIMB_COUNT], [0; LIMB_COUNT], 0);
    unroll!(column < 2 * LIMB_COUNT, {
        let multiples = sum_column(&quotient, &MODULUS_LIMBS, column, column);
        sum = product[column] + multiples + (sum >> LIMB_BITS);
        if column < LIMB_COUNT {
            quotient[column] = (Wrapping(sum) * Wrapping(NEGATED_INVERSE)).0 & LIMB_MASK;
            sum += quotient[column] * MODULUS_LIMBS[0];
        }
        // The upper half overwrites the lower one, which is zero.
        result[column % LIMB_COUNT] = sum & LIMB_MASK;
    });
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use blst::{blst_fp, blst_fp2};

    /// Reduced values near 0, the modulus and each power of two, then random ones.
    fn list_elements(random_count: usize) -> Vec<Element> {
        let one = [1, 0, 0, 0, 0, 0];
        let mut elements = vec![[0; 6]];
        for exponent in 0..381 {
            let mut power = [0; 6];
            power[exponent / 64] = 1 << (exponent % 64);
            let [below, negated] =
                [(power, one), (MODULUS, power)].map(|(a, b)| subtract_words(a, b).0);
            elements.extend([power, below, negated]);
        }
        let mut random = fastrand::Rng::with_seed(1);
        elements.extend((0..random_count).map(|_| {
            let mut words = [(); 6].map(|()| random.u64(..));
            words[5] %= MODULUS[5];
            words
        }));
        elements
    }

    type Operation<T> = unsafe extern "C" fn(*mut T, *const T, *const T);

    fn call_blst<T: Default>(operation: Operation<T>, a: T, b: T) -> T {
        let mut output = T::default();
        // SAFETY: all pointers are references.
        unsafe { operation(&mut output, &a, &b) };
        output
    }

    fn compute_expected(operation: Operation<blst_fp>, a: Element, b: Element) -> Element {
        call_blst(operation, blst_fp { l: a }, blst_fp { l: b }).l
    }

    #[test]
    fn base_field_operations_equal_those_of_blst() {
        let elements = list_elements(300);
        for &a in &elements {
            let expected_square = compute_expected(blst::blst_fp_mul, a, a);
            assert_eq!(square(a), expected_square);
            let eighth_power = square(square(expected_square));
            for &b in &elements {
                assert_eq!(square_and_multiply(a, 3, b), multiply(eighth_power, b));
                assert_eq!(add(a, b), compute_expected(blst::blst_fp_add, a, b));
                assert_eq!(subtract(a, b), compute_expected(blst::blst_fp_sub, a, b));
                assert_eq!(multiply(a, b), compute_expected(blst::blst_fp_mul, a, b));
            }
        }
    }

    #[test]
    fn one_operand_may_be_unreduced() {
        let largest = [u64::MAX; 6];
        let reduce = |value| (0..9).fold(value, |value, _| subtract_modulus_once(value));
        let reduced = reduce(largest);
        for b in list_elements(300) {
            let expected = compute_expected(blst::blst_fp_mul, reduced, b);
            assert_eq!([multiply(largest, b), multiply(b, largest)], [expected; 2]);
            let expected = compute_expected(blst::blst_fp_add, b, reduced);
            assert_eq!(reduce(add(b, largest)), expected);
        }
    }

    #[test]
    fn complex_products_equal_those_of_blst() {
        let (elements, mut random) = (list_elements(1000), fastrand::Rng::with_seed(2));
        // The first round takes only 0, 1 and `MODULUS - 1`.
        for (element_count, case_count) in [(4, 5000), (elements.len(), 200_000)] {
            for _ in 0..case_count {
                let [a, b] = [[(); 2]; 2]
                    .map(|parts| parts.map(|()| elements[random.usize(..element_count)]));
                let convert = |parts: [Element; 2]| blst_fp2 {
                    fp: parts.map(|l| blst_fp { l }),
                };
                let expected = call_blst(blst::blst_fp2_mul, convert(a), convert(b));
                assert_eq!(convert(multiply_complex(a, b)), expected);
            }
        }
    }
}
