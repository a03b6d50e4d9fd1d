//! Eight elements of the base field, one in each lane, as eight 52-bit limbs.
//!
//! Elements are in Montgomery form with the radix 2^416, which is 2^35 times `p`. So a product, or
//! a sum of products, is below `2p` as long as the operands are below `2^16 p`, and additions need
//! no modular reduction. Nothing here branches on an element or a mask, or derives an address from one.

use super::constants::{MODULUS, NEGATED_INVERSE, SUBTRACTION_OFFSET, TO_BLST, TO_INTEGER};
use blst::blst_fp;
use std::arch::asm;
use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 8;
pub const LIMB_BITS: usize = 52;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// A little-endian integer.
pub type Limbs = [u64; 8];
/// Bit `i` stands for lane `i`.
pub type LaneMask = u8;

/// Every limb is below 2^52, as IFMA operands must be.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Fp([__m512i; 8]);

/// An integer with signed limbs whose carries are not propagated. Limbs must stay below 2^63.
#[derive(Clone, Copy)]
pub struct Sum([__m512i; 8]);

/// The compiler does not unroll the nested loops by itself, and then keeps the columns in memory.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => { for_each_limb!($index, $body, 0 1 2 3 4 5 6 7) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}

/// Adds the two halves of `$left * $right` to the columns `$index` and `$index + 1`.
macro_rules! add_limb_product {
    ($columns:ident, $index:expr, $left:expr, $right:expr) => {
        $columns[$index] = _mm512_madd52lo_epu64($columns[$index], $left, $right);
        $columns[$index + 1] = _mm512_madd52hi_epu64($columns[$index + 1], $left, $right);
    };
}

macro_rules! add_product {
    ($columns:ident, $left:ident, $right:ident) => {
        for_each_limb!(i, {
            for_each_limb!(j, {
                add_limb_product!($columns, i + j, $left.0[i], $right.0[j]);
            });
        });
    };
}

/// Montgomery reduction. A macro, because a function with target features cannot force its inlining.
macro_rules! reduce_columns {
    ($columns:ident) => {{
        for_each_limb!(i, {
            let zero = _mm512_setzero_si512();
            let quotient = _mm512_madd52lo_epu64(zero, $columns[i], splat_word(NEGATED_INVERSE));
            // Adding `quotient * p` rounds column `i` up to a multiple of 2^52.
            let rounded = _mm512_add_epi64($columns[i], splat_word(LIMB_MASK));
            $columns[i + 1] = _mm512_add_epi64($columns[i + 1], _mm512_srli_epi64::<52>(rounded));
            for_each_limb!(j, {
                add_limb_product!($columns, i + j, quotient, splat_word(MODULUS[j]));
            });
        });
        Sum(std::array::from_fn(|index| $columns[8 + index]))
    }};
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn splat_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word.cast_signed())
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn load_lanes([a, b, c, d, e, f, g, h]: [i64; LANE_COUNT]) -> __m512i {
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

/// The lanes whose digit is `magnitude` or its negation. The digits stay in a vector register.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn get_magnitude_mask(digits: &[i8; LANE_COUNT], magnitude: i64) -> LaneMask {
    let magnitudes = _mm512_abs_epi64(load_lanes(digits.map(i64::from)));
    _mm512_cmpeq_epi64_mask(magnitudes, _mm512_set1_epi64(magnitude))
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn get_negative_mask(digits: &[i8; LANE_COUNT]) -> LaneMask {
    _mm512_movepi64_mask(load_lanes(digits.map(i64::from)))
}

impl Sum {
    /// The value must not be negative, except in [`Fp::reduce_fully`].
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn carry(mut self) -> Fp {
        for i in 0..7 {
            self.0[i + 1] = _mm512_add_epi64(self.0[i + 1], _mm512_srai_epi64::<52>(self.0[i]));
            self.0[i] = _mm512_and_si512(self.0[i], splat_word(LIMB_MASK));
        }
        Fp(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(mut self, other: Sum) -> Sum {
        for_each_limb!(i, {
            self.0[i] = _mm512_add_epi64(self.0[i], other.0[i]);
        });
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn sub(mut self, other: Sum) -> Sum {
        for_each_limb!(i, {
            self.0[i] = _mm512_sub_epi64(self.0[i], other.0[i]);
        });
        self
    }

    /// Reduces a value between `2p` and `256p`, with limbs below 2^62, to one below `2p`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(mut self) -> Fp {
        // The lower limbs carry less than 2^11 into the highest, so the quotient is never too large.
        // It is too small by less than 1.1, since the highest limb of `p` exceeds 2^16.
        let highest_limb = _mm512_sub_epi64(self.0[7], splat_word(1 << 11));
        let reciprocal = splat_word((1 << LIMB_BITS) / (MODULUS[7] + 1));
        let quotient = _mm512_madd52hi_epu64(_mm512_setzero_si512(), highest_limb, reciprocal);
        for_each_limb!(i, {
            let multiple = _mm512_mullo_epi64(quotient, splat_word(MODULUS[i]));
            self.0[i] = _mm512_sub_epi64(self.0[i], multiple);
        });
        self.carry()
    }

    /// Adds `128p`, which makes up for subtracted terms of at most that much.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_offset(self) -> Sum {
        self.add(Fp::splat(&SUBTRACTION_OFFSET).times(1))
    }

    /// Lane `i` of the result is lane `indexes[i]` times `factors[i]`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn gather(mut self, indexes: [i64; LANE_COUNT], factors: [i64; LANE_COUNT]) -> Sum {
        for_each_limb!(i, {
            let limb = _mm512_permutexvar_epi64(load_lanes(indexes), self.0[i]);
            self.0[i] = _mm512_mullo_epi64(limb, load_lanes(factors));
        });
        self
    }

    /// Lane `i` of the result is lane `indexes[i]` if it is in the public `mask`, and else zero.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn select_lanes(mut self, indexes: [i64; LANE_COUNT], mask: LaneMask) -> Sum {
        for_each_limb!(i, {
            self.0[i] = _mm512_maskz_permutexvar_epi64(mask, load_lanes(indexes), self.0[i]);
        });
        self
    }
}

impl Fp {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn splat(limbs: &Limbs) -> Fp {
        let mut result = [_mm512_setzero_si512(); 8];
        for_each_limb!(i, {
            result[i] = splat_word(limbs[i]);
        });
        Fp(result)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn zero() -> Fp {
        Fp::splat(&[0; 8])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn times(&self, factor: i64) -> Sum {
        let mut result = self.0;
        for_each_limb!(i, {
            result[i] = _mm512_mullo_epi64(result[i], _mm512_set1_epi64(factor));
        });
        Sum(result)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Fp) -> Fp {
        self.times(1).add(other.times(1)).carry()
    }

    /// `other` must be at most `128p`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn sub(&self, other: &Fp) -> Fp {
        self.times(1).add(other.times(-1)).add_offset().carry()
    }

    /// `self` must be at most `128p`, and so is the result.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn negate(&self) -> Fp {
        self.times(-1).add_offset().carry()
    }

    /// The limbs of the result are at most `31 * 2^52`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul_without_carry(&self, other: &Fp) -> Sum {
        let mut columns = [_mm512_setzero_si512(); 16];
        add_product!(columns, self, other);
        reduce_columns!(columns)
    }

    /// A product for [`Sum::gather`] with factors that add up to at most 37: `37 * 31 * 2^52 < 2^63`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul_for_gather(&self, other: &Fp) -> Sum {
        self.mul_without_carry(other)
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Fp) -> Fp {
        let mut columns = [_mm512_setzero_si512(); 16];
        add_product!(columns, self, other);
        reduce_columns!(columns).carry()
    }

    /// Returns `a * b + c * d` with one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn sum_products(a: &Fp, b: &Fp, c: &Fp, d: &Fp) -> Fp {
        let mut columns = [_mm512_setzero_si512(); 16];
        add_product!(columns, a, b);
        add_product!(columns, c, d);
        reduce_columns!(columns).carry()
    }

    /// Returns the sum of the products of at most 64 `pairs`, with one reduction.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn sum_all_products(pairs: impl Iterator<Item = (Fp, Fp)>) -> Fp {
        let mut columns = [_mm512_setzero_si512(); 16];
        for (left, right) in pairs {
            add_product!(columns, left, right);
        }
        reduce_columns!(columns).carry()
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Fp {
        let mut columns = [_mm512_setzero_si512(); 16];
        for_each_limb!(i, {
            for_each_limb!(j, {
                if j > i {
                    add_limb_product!(columns, i + j, self.0[i], self.0[j]);
                }
            });
        });
        for_each_limb!(i, {
            columns[2 * i] = _mm512_slli_epi64::<1>(columns[2 * i]);
            columns[2 * i + 1] = _mm512_slli_epi64::<1>(columns[2 * i + 1]);
            add_limb_product!(columns, 2 * i, self.0[i], self.0[i]);
        });
        reduce_columns!(columns).carry()
    }

    /// Lane `i` of the result is lane `indexes[i] % LANE_COUNT` of `vectors[indexes[i] / LANE_COUNT]`.
    /// The indexes must be public.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn gather_lanes(vectors: &[Fp], indexes: [usize; LANE_COUNT]) -> Fp {
        let sources = indexes.map(|index| {
            let words = std::ptr::from_ref(&vectors[index / LANE_COUNT]).cast::<i64>();
            words.wrapping_add(index % LANE_COUNT)
        });
        let mut result = Fp::zero();
        for_each_limb!(i, {
            // SAFETY: each word is in the vector that `sources` has indexed.
            let words = sources.map(|source| unsafe { *source.add(i * LANE_COUNT) });
            result.0[i] = load_lanes(words);
        });
        result
    }

    /// Lane `i` of the result is lane `indexes[i]`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn permute(&self, indexes: [i64; LANE_COUNT]) -> Fp {
        Fp(self.times(1).gather(indexes, [1; LANE_COUNT]).0)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn swap_halves(&self) -> Fp {
        self.permute([4, 5, 6, 7, 0, 1, 2, 3])
    }

    /// Like [`Self::permute`], where the indexes 8 to 15 stand for the lanes of `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn permute_with(&self, other: &Fp, indexes: [i64; LANE_COUNT]) -> Fp {
        let mut result = self.0;
        for_each_limb!(i, {
            result[i] = _mm512_permutex2var_epi64(result[i], load_lanes(indexes), other.0[i]);
        });
        Fp(result)
    }

    /// Takes `other` in the lanes of `mask`, and reads both operands whatever `mask` is.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn blend(&self, mask: LaneMask, other: &Fp) -> Fp {
        let mut selector = _mm512_movm_epi64(mask);
        // SAFETY: the template is a comment. It hides that `selector` is a mask, so the compiler can
        // emit neither a branch nor a masked load, which may skip the memory access.
        unsafe {
            asm!("/* {0} */", inout(zmm_reg) selector, options(pure, nomem, nostack, preserves_flags));
        }
        let mut result = self.0;
        for_each_limb!(i, {
            // 0xca is the truth table of `selector ? other : self`.
            result[i] = _mm512_ternarylogic_epi64::<0xca>(selector, other.0[i], result[i]);
        });
        Fp(result)
    }

    /// Returns `self * factor / 2^416`, below `p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn reduce_fully(&self, factor: &Limbs) -> Fp {
        let product = self.mul(&Fp::splat(factor));
        let difference = product.times(1).add(Fp::splat(&MODULUS).times(-1)).carry();
        difference.blend(_mm512_movepi64_mask(difference.0[7]), &product)
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn get_zero_mask(&self) -> LaneMask {
        let integer = self.reduce_fully(&TO_INTEGER);
        let mut mask = LaneMask::MAX;
        for_each_limb!(i, {
            mask &= _mm512_testn_epi64_mask(integer.0[i], integer.0[i]);
        });
        mask
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn get_odd_mask(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.reduce_fully(&TO_INTEGER).0[0], splat_word(1))
    }

    /// Returns integers of little-endian 64-bit `words` times `factor / 2^416`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_words(words: &[[u64; 6]; LANE_COUNT], factor: &Fp) -> Fp {
        let mut integer = Fp::zero();
        for_each_limb!(i, {
            let (index, shift) = (LIMB_BITS * i / 64, LIMB_BITS * i % 64);
            integer.0[i] = load_lanes(std::array::from_fn(|lane| {
                let next_word = words[lane].get(index + 1).unwrap_or(&0);
                let limb = words[lane][index] >> shift | next_word << 1 << (63 - shift);
                (limb & LIMB_MASK).cast_signed()
            }));
        });
        integer.mul(factor)
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn export(&self) -> [blst_fp; LANE_COUNT] {
        // SAFETY: both types are 512 bytes that are valid for any bit pattern.
        let limbs: [[u64; LANE_COUNT]; 8] =
            unsafe { std::mem::transmute(self.reduce_fully(&TO_BLST).0) };
        std::array::from_fn(|lane| {
            let mut element = blst_fp::default();
            for_each_limb!(i, {
                let (index, shift) = (LIMB_BITS * i / 64, LIMB_BITS * i % 64);
                element.l[index] |= limbs[i][lane] << shift;
                if let Some(next_word) = element.l.get_mut(index + 1) {
                    *next_word |= limbs[i][lane] >> 1 >> (63 - shift);
                }
            });
            element
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::element::Element;

    /// The largest integer with `highest_limb`, and its value, which blst alone computes.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn create_operand(highest_limb: u64) -> (Fp, Element) {
        let mut limbs = [LIMB_MASK; 8];
        limbs[7] = highest_limb;
        let convert_word = |word| Element::from_words([word, 0, 0, 0, 0, 0]);
        let inverse_base = convert_word(1 << LIMB_BITS).invert();
        let add_limb = |sum, limb: &u64| (sum + convert_word(*limb)) * inverse_base;
        (
            Fp::splat(&limbs),
            limbs.iter().fold(Element::default(), add_limb),
        )
    }

    /// Random operands stay far below the bounds of the columns.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn compare_largest_operands() {
        let (large, value) = create_operand((MODULUS[7] << 16) - 1);
        let (subtrahend, subtrahend_value) = create_operand(SUBTRACTION_OFFSET[7] - 1);
        let square = value * value;
        let gathered = (large.mul_for_gather(&large)).gather([0; LANE_COUNT], [-37; LANE_COUNT]);
        for (actual, expected) in [
            (large.square(), square),
            (large.mul(&large), square),
            (
                Fp::sum_products(&large, &large, &large, &large),
                square + square,
            ),
            (
                gathered.add_offset().carry(),
                -square * Element::from_words([37, 0, 0, 0, 0, 0]),
            ),
            (subtrahend.negate(), -subtrahend_value),
            (
                subtrahend.times(2).reduce(),
                subtrahend_value + subtrahend_value,
            ),
        ] {
            assert_eq!(actual.export(), [expected.0; LANE_COUNT]);
        }
        for zero in [Fp::zero(), Fp::splat(&MODULUS), Fp::zero().negate()] {
            assert_eq!(zero.get_zero_mask(), LaneMask::MAX);
            assert_eq!(zero.export(), [blst_fp::default(); LANE_COUNT]);
        }
    }

    #[test]
    fn largest_operands_give_the_results_of_blst() {
        if super::super::Ifma::detect().is_some() {
            // SAFETY: the CPU has the target features.
            unsafe { compare_largest_operands() }
        }
    }
}
