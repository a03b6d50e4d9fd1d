//! The limbs and the product of the field of Ed25519: five of 51 bits.

use super::edwards_field::{carry_limbs, multiply_by_19};
use super::field::{LANE_COUNT, LaneMask};
use crate::edwards::Words;
use std::arch::x86_64::*;

pub const LIMB_COUNT: usize = 5;
pub type Vector = __m512i;

/// The compiler does not unroll these loops by itself.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => { for_each_limb!($index, $body, 0 1 2 3 4) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}
pub(super) use for_each_limb;

pub fn store_vector(vector: Vector) -> [u64; LANE_COUNT] {
    // SAFETY: both types have the same size, and are valid for any bit pattern.
    unsafe { std::mem::transmute(vector) }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn splat_vector(word: u64) -> Vector {
    _mm512_set1_epi64(word.cast_signed())
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn add_vectors(left: Vector, right: Vector) -> Vector {
    _mm512_add_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn subtract_vectors(left: Vector, right: Vector) -> Vector {
    _mm512_sub_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn mask_vector(vector: Vector, mask: u64) -> Vector {
    _mm512_and_si512(vector, splat_vector(mask))
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn shift_left(vector: Vector, count: usize) -> Vector {
    _mm512_sllv_epi64(vector, splat_vector(count as u64))
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn shift_right(vector: Vector, count: usize) -> Vector {
    _mm512_srlv_epi64(vector, splat_vector(count as u64))
}

/// Takes `other` in the lanes of `mask`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn blend_vectors(vector: Vector, mask: LaneMask, other: Vector) -> Vector {
    _mm512_mask_blend_epi64(mask, vector, other)
}

/// Lane `i` of the result is lane `i ^ distance`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn swap_lanes(vector: Vector, distance: usize) -> Vector {
    let lanes = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7);
    _mm512_permutexvar_epi64(
        _mm512_xor_si512(lanes, splat_vector(distance as u64)),
        vector,
    )
}

/// Vector `i` has word `i` of each lane.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn transpose_words(lanes: [&Words; LANE_COUNT]) -> [Vector; 4] {
    // SAFETY: both types are 32 bytes that are valid for any bit pattern.
    let rows = lanes.map(|words| unsafe { std::mem::transmute::<Words, __m256i>(*words) });
    let [a, b, c, d] = [0, 1, 2, 3]
        .map(|lane| _mm512_inserti64x4::<1>(_mm512_castsi256_si512(rows[lane]), rows[lane + 4]));
    let even = [_mm512_unpacklo_epi64(a, b), _mm512_unpacklo_epi64(c, d)];
    let odd = [_mm512_unpackhi_epi64(a, b), _mm512_unpackhi_epi64(c, d)];
    let low = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
    let high = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
    [(even, low), (odd, low), (even, high), (odd, high)]
        .map(|([first, second], indexes)| _mm512_permutex2var_epi64(first, indexes, second))
}

/// A column is below `15 * 2^52`, so below 2^61 with 19 times another one.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_limbs(
    left: &[Vector; LIMB_COUNT],
    right: &[Vector; LIMB_COUNT],
) -> [Vector; LIMB_COUNT] {
    let [mut low, mut high] = [[splat_vector(0); 2 * LIMB_COUNT]; 2];
    for_each_limb!(i, {
        for_each_limb!(j, {
            low[i + j] = _mm512_madd52lo_epu64(low[i + j], left[i], right[j]);
            high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], left[i], right[j]);
        });
    });
    // The high half of a product begins at bit 52, and a limb has 51.
    let get_column = |index: usize| add_vectors(low[index], shift_left(high[index], 1));
    let mut limbs = *left;
    for_each_limb!(i, {
        limbs[i] = add_vectors(get_column(i), multiply_by_19(get_column(i + LIMB_COUNT)));
    });
    carry_limbs(limbs)
}
