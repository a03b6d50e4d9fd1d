//! Four elements of the base field, one in each lane, as fourteen 29-bit limbs.
//!
//! Elements are in Montgomery form with the radix 2^406, which exceeds 2^25 times `p`. So a product,
//! or a sum of two, is below `2p` as long as the operands are below `2^12 p`, and additions need no
//! modular reduction. Nothing here branches on an element or a mask, or derives an address from one.

use super::constants::{MODULUS, SUBTRACTION_OFFSET, TO_BLST, TO_INTEGER};
use super::products;
use blst::blst_fp;
use std::arch::asm;
use std::arch::x86_64::*;

pub const LANE_COUNT: usize = 4;
pub const LIMB_BITS: usize = 29;
const LIMB_COUNT: usize = 14;
const HIGHEST_LIMB: usize = LIMB_COUNT - 1;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// AVX2 has no arithmetic shift for a negative carry. So [`Sum::add_offset`] moves this many units
/// of each limb into the one below, where they outweigh every subtracted limb.
const BORROWED_UNITS: u64 = 1 << 11;

/// A little-endian integer.
pub type Limbs = [u64; LIMB_COUNT];
/// Bit `i` stands for lane `i`.
pub type LaneMask = u8;
pub type Columns = [__m256i; LIMB_COUNT];

/// Every limb is below 2^29, so a column of 64 bits holds the 42 products of [`Fp::sum_products`].
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Fp(Columns);

/// An integer whose carries are not propagated. Its limbs wrap modulo 2^64.
#[derive(Clone, Copy)]
pub struct Sum(Columns);

/// The compiler does not unroll these loops by itself.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => { for_each_limb!($index, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ const $index: usize = $value; $body })* };
}

#[inline]
const fn load_lanes(words: [u64; LANE_COUNT]) -> __m256i {
    // SAFETY: both types are 32 bytes that are valid for any bit pattern.
    unsafe { std::mem::transmute(words) }
}

#[inline]
pub const fn splat_word(word: u64) -> __m256i {
    load_lanes([word; LANE_COUNT])
}

#[inline]
#[target_feature(enable = "avx2")]
fn mask_limb(column: __m256i) -> __m256i {
    _mm256_and_si256(column, splat_word(LIMB_MASK))
}

#[inline]
#[target_feature(enable = "avx2")]
fn permute_lanes(words: __m256i, indexes: [i64; LANE_COUNT]) -> __m256i {
    let halves = indexes.map(|index| (2 * index + ((2 * index + 1) << 32)).cast_unsigned());
    _mm256_permutevar8x32_epi32(words, load_lanes(halves))
}

/// The lanes whose highest bit is set.
#[inline]
#[target_feature(enable = "avx2")]
fn get_sign_mask(words: __m256i) -> LaneMask {
    _mm256_movemask_pd(_mm256_castsi256_pd(words)).to_le_bytes()[0]
}

#[inline]
#[target_feature(enable = "avx2")]
fn load_digits(digits: &[i8; LANE_COUNT]) -> __m128i {
    _mm_cvtsi32_si128(i32::from_le_bytes(digits.map(i8::cast_unsigned)))
}

/// The lanes whose digit is `magnitude` or its negation. The digits stay in a vector register.
#[inline]
#[target_feature(enable = "avx2")]
pub fn get_magnitude_mask(digits: &[i8; LANE_COUNT], magnitude: i64) -> LaneMask {
    let magnitudes = _mm256_cvtepi8_epi64(_mm_abs_epi8(load_digits(digits)));
    get_sign_mask(_mm256_cmpeq_epi64(
        magnitudes,
        _mm256_set1_epi64x(magnitude),
    ))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn get_negative_mask(digits: &[i8; LANE_COUNT]) -> LaneMask {
    get_sign_mask(_mm256_cvtepi8_epi64(load_digits(digits)))
}

impl Sum {
    /// Neither the value nor a limb below the highest may be negative.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn carry(mut self) -> Fp {
        for i in 0..HIGHEST_LIMB {
            self.0[i + 1] = _mm256_add_epi64(self.0[i + 1], _mm256_srli_epi64::<29>(self.0[i]));
            self.0[i] = mask_limb(self.0[i]);
        }
        Fp(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(mut self, other: Sum) -> Sum {
        for_each_limb!(I, {
            self.0[I] = _mm256_add_epi64(self.0[I], other.0[I]);
        });
        self
    }

    /// Adds `128p`, which makes up for subtracted terms of at most that much, whose factors add up
    /// to at most [`BORROWED_UNITS`].
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add_offset(self) -> Sum {
        const OFFSET: Sum = {
            let (mut limbs, mut index) = (SUBTRACTION_OFFSET, 0);
            while index < HIGHEST_LIMB {
                limbs[index] = limbs[index].wrapping_add(BORROWED_UNITS << LIMB_BITS);
                limbs[index + 1] = limbs[index + 1].wrapping_sub(BORROWED_UNITS);
                index += 1;
            }
            Sum(Fp::splat(&limbs).0)
        };
        self.add(OFFSET)
    }

    /// Lane `i` of the result is lane `indexes[i]` times `factors[i]`. Limbs must be below 2^31.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn gather(mut self, indexes: [i64; LANE_COUNT], factors: [i64; LANE_COUNT]) -> Sum {
        let factors = load_lanes(factors.map(i64::cast_unsigned));
        for_each_limb!(I, {
            self.0[I] = _mm256_mul_epi32(permute_lanes(self.0[I], indexes), factors);
        });
        self
    }

    /// Lane `i` of the result is lane `indexes[i]` if it is in the public `mask`, and else zero.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn select_lanes(mut self, indexes: [i64; LANE_COUNT], mask: LaneMask) -> Sum {
        let selector = load_lanes([0, 1, 2, 3].map(|lane| u64::from(mask >> lane & 1) * u64::MAX));
        for_each_limb!(I, {
            self.0[I] = _mm256_and_si256(permute_lanes(self.0[I], indexes), selector);
        });
        self
    }
}

impl Fp {
    #[inline]
    pub const fn splat(limbs: &Limbs) -> Fp {
        let mut result = Self::zero();
        for_each_limb!(I, {
            result.0[I] = splat_word(limbs[I]);
        });
        result
    }

    #[inline]
    pub const fn zero() -> Fp {
        Fp([splat_word(0); LIMB_COUNT])
    }

    /// Branches on `factor`, which is a constant of a formula.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn times(&self, factor: i64) -> Sum {
        let mut result = self.0;
        for_each_limb!(I, {
            if factor.abs() != 1 {
                result[I] = _mm256_mul_epu32(result[I], splat_word(factor.unsigned_abs()));
            }
            if factor < 0 {
                result[I] = _mm256_sub_epi64(splat_word(0), result[I]);
            }
        });
        Sum(result)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Fp) -> Fp {
        self.times(1).add(other.times(1)).carry()
    }

    /// `other` must be at most `128p`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn sub(&self, other: &Fp) -> Fp {
        self.times(1).add(other.times(-1)).add_offset().carry()
    }

    /// `self` must be at most `128p`, and so is the result.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn negate(&self) -> Fp {
        self.times(-1).add_offset().carry()
    }

    /// The limbs of the result are below 2^63.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn mul_without_carry(&self, other: &Fp) -> Sum {
        Sum(products::multiply_elements(self, other))
    }

    /// A product for [`Sum::gather`].
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn mul_for_gather(&self, other: &Fp) -> Sum {
        self.mul(other).times(1)
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn mul(&self, other: &Fp) -> Fp {
        Sum(products::multiply_elements(self, other)).carry()
    }

    /// Returns `a * b + c * d` with one reduction.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn sum_products(a: &Fp, b: &Fp, c: &Fp, d: &Fp) -> Fp {
        Sum(products::sum_products(a, b, c, d)).carry()
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn square(&self) -> Fp {
        Sum(products::square_element(self)).carry()
    }

    /// Lane `i` of the result is lane `indexes[i] % LANE_COUNT` of `vectors[indexes[i] / LANE_COUNT]`.
    /// The indexes must be public.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn gather_lanes(vectors: &[Fp], indexes: [usize; LANE_COUNT]) -> Fp {
        let sources = indexes.map(|index| {
            let words = std::ptr::from_ref(&vectors[index / LANE_COUNT]).cast::<u64>();
            words.wrapping_add(index % LANE_COUNT)
        });
        let mut result = Fp::zero();
        for_each_limb!(I, {
            // SAFETY: each word is in the vector that `sources` has indexed.
            let words = sources.map(|source| unsafe { *source.add(I * LANE_COUNT) });
            result.0[I] = load_lanes(words);
        });
        result
    }

    /// Lane `i` of the result is lane `indexes[i]`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn permute(&self, indexes: [i64; LANE_COUNT]) -> Fp {
        Fp(self.times(1).select_lanes(indexes, LaneMask::MAX).0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn swap_halves(&self) -> Fp {
        Fp(self.0.map(|limb| _mm256_permute4x64_epi64::<0x4e>(limb)))
    }

    /// Takes `other` in the lanes of `mask`, and reads both operands whatever `mask` is.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn blend(&self, mask: LaneMask, other: &Fp) -> Fp {
        let lane_bits = load_lanes([1, 2, 4, 8]);
        let set_bits = _mm256_and_si256(splat_word(mask.into()), lane_bits);
        let mut selector = _mm256_cmpeq_epi64(set_bits, lane_bits);
        // SAFETY: the template is a comment. It hides that `selector` is a mask, so the compiler can
        // emit neither a branch nor a masked load, which may skip the memory access.
        unsafe {
            asm!("/* {0} */", inout(ymm_reg) selector, options(pure, nomem, nostack, preserves_flags));
        }
        let mut result = self.0;
        for_each_limb!(I, {
            let difference = _mm256_xor_si256(result[I], other.0[I]);
            result[I] = _mm256_xor_si256(result[I], _mm256_and_si256(selector, difference));
        });
        Fp(result)
    }

    /// Returns `self * factor / 2^406`, below `p`.
    #[target_feature(enable = "avx2")]
    fn reduce_fully(&self, factor: &Limbs) -> Fp {
        // 2^406 - p. The lowest limb of `p` is not zero, so adding 1 carries nothing.
        let mut complement = MODULUS.map(|limb| LIMB_MASK - limb);
        complement[0] += 1;
        let product = self.mul(&Fp::splat(factor));
        let mut difference = product.add(&Fp::splat(&complement));
        let overflow = _mm256_slli_epi64::<{ 63 - 29 }>(difference.0[HIGHEST_LIMB]);
        difference.0[HIGHEST_LIMB] = mask_limb(difference.0[HIGHEST_LIMB]);
        product.blend(get_sign_mask(overflow), &difference)
    }

    #[target_feature(enable = "avx2")]
    pub fn get_zero_mask(&self) -> LaneMask {
        let limbs = self.reduce_fully(&TO_INTEGER).0.into_iter();
        let union = limbs.fold(splat_word(0), |union, limb| _mm256_or_si256(union, limb));
        get_sign_mask(_mm256_cmpeq_epi64(union, splat_word(0)))
    }

    #[target_feature(enable = "avx2")]
    pub fn get_odd_mask(&self) -> LaneMask {
        get_sign_mask(_mm256_slli_epi64::<63>(self.reduce_fully(&TO_INTEGER).0[0]))
    }

    /// Returns integers of little-endian 64-bit `words` times `factor / 2^406`.
    #[target_feature(enable = "avx2")]
    pub fn from_words(words: &[[u64; 6]; LANE_COUNT], factor: &Fp) -> Fp {
        let limbs = std::array::from_fn(|limb_index| {
            let (index, shift) = (LIMB_BITS * limb_index / 64, LIMB_BITS * limb_index % 64);
            load_lanes(words.map(|words| {
                let next_word = words.get(index + 1).unwrap_or(&0);
                (words[index] >> shift | next_word << 1 << (63 - shift)) & LIMB_MASK
            }))
        });
        Fp(limbs).mul(factor)
    }

    #[target_feature(enable = "avx2")]
    pub fn export(&self) -> [blst_fp; LANE_COUNT] {
        // SAFETY: both types are 448 bytes that are valid for any bit pattern.
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] =
            unsafe { std::mem::transmute(self.reduce_fully(&TO_BLST).0) };
        std::array::from_fn(|lane| {
            let mut element = blst_fp::default();
            for (limb_index, limb) in limbs.iter().enumerate() {
                let (index, shift) = (LIMB_BITS * limb_index / 64, LIMB_BITS * limb_index % 64);
                element.l[index] |= limb[lane] << shift;
                if let Some(next_word) = element.l.get_mut(index + 1) {
                    *next_word |= limb[lane] >> 1 >> (63 - shift);
                }
            }
            element
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Random operands stay far below the bounds of the columns and of the borrowed units.
    #[target_feature(enable = "avx2")]
    fn compare_largest_operands() {
        // `2^12 p` has the highest limb 53,256, and `128p` has 1,664.
        let [large, subtrahend] = [53_255, 1_663].map(|highest_limb| {
            let mut limbs = [LIMB_MASK; LIMB_COUNT];
            limbs[HIGHEST_LIMB] = highest_limb;
            Fp::splat(&limbs)
        });
        let [mut square, mut sum, mut negation] = [blst_fp::default(); 3];
        // SAFETY: all pointers are references.
        unsafe {
            blst::blst_fp_sqr(&mut square, &large.export()[0]);
            blst::blst_fp_add(&mut sum, &square, &square);
            blst::blst_fp_cneg(&mut negation, &subtrahend.export()[0], true);
        }
        for (actual, expected) in [
            (large.square(), square),
            (large.mul(&large), square),
            (large.mul_without_carry(&large).carry(), square),
            (Fp::sum_products(&large, &large, &large, &large), sum),
            (subtrahend.negate(), negation),
        ] {
            assert_eq!(actual.export(), [expected; LANE_COUNT]);
        }
        for zero in [Fp::zero(), Fp::splat(&MODULUS), Fp::zero().negate()] {
            assert_eq!(zero.get_zero_mask(), 0b1111);
            assert_eq!(zero.export(), [blst_fp::default(); LANE_COUNT]);
        }
    }

    #[test]
    fn largest_operands_give_the_results_of_blst() {
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the target feature.
            unsafe { compare_largest_operands() }
        }
    }
}
