//! The limbs and the product of the field of Ed25519: ten of 26 and 25 bits in turn.

use super::edwards_field::carry_limbs;
use super::field::{LANE_COUNT, LaneMask};
use crate::edwards::Words;
use std::arch::x86_64::*;

pub const LIMB_COUNT: usize = 10;
pub type Vector = __m256i;

/// The compiler does not unroll these loops by itself.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => { for_each_limb!($index, $body, 0 1 2 3 4 5 6 7 8 9) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index: usize = $value; $body })* };
}
pub(super) use for_each_limb;

pub fn store_vector(vector: Vector) -> [u64; LANE_COUNT] {
    // SAFETY: both types have the same size, and are valid for any bit pattern.
    unsafe { std::mem::transmute(vector) }
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn splat_vector(word: u64) -> Vector {
    _mm256_set1_epi64x(word.cast_signed())
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn add_vectors(left: Vector, right: Vector) -> Vector {
    _mm256_add_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn subtract_vectors(left: Vector, right: Vector) -> Vector {
    _mm256_sub_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn mask_vector(vector: Vector, mask: u64) -> Vector {
    _mm256_and_si256(vector, splat_vector(mask))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn shift_left(vector: Vector, count: usize) -> Vector {
    _mm256_sllv_epi64(vector, splat_vector(count as u64))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn shift_right(vector: Vector, count: usize) -> Vector {
    _mm256_srlv_epi64(vector, splat_vector(count as u64))
}

/// Takes `other` in the lanes of `mask`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn blend_vectors(vector: Vector, mask: LaneMask, other: Vector) -> Vector {
    let lane_bits = _mm256_setr_epi64x(1, 2, 4, 8);
    let selector = _mm256_cmpeq_epi64(mask_vector(lane_bits, mask.into()), lane_bits);
    _mm256_blendv_epi8(vector, other, selector)
}

/// Lane `i` of the result is lane `i ^ distance`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn swap_lanes(vector: Vector, distance: usize) -> Vector {
    let halves = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    let flipped_bits = splat_vector(distance as u64 * 0x2_0000_0002);
    _mm256_permutevar8x32_epi32(vector, _mm256_xor_si256(halves, flipped_bits))
}

/// Vector `i` has word `i` of each lane.
#[inline]
#[target_feature(enable = "avx2")]
pub fn transpose_words(lanes: [&Words; LANE_COUNT]) -> [Vector; 4] {
    // SAFETY: both types are 32 bytes that are valid for any bit pattern.
    let rows = lanes.map(|words| unsafe { std::mem::transmute::<Words, __m256i>(*words) });
    let [a, b, c, d] = rows;
    let even = [_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d)];
    let odd = [_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d)];
    [
        _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
        _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
        _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
        _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
    ]
}

/// 19 times a limb is below 2^32, and a column is below 2^60. Two carries leave an excess below 2^14.
#[inline]
#[target_feature(enable = "avx2")]
pub fn multiply_limbs(
    left: &[Vector; LIMB_COUNT],
    right: &[Vector; LIMB_COUNT],
) -> [Vector; LIMB_COUNT] {
    // Limb `i` of `left` times factor `k + LIMB_COUNT - i` belongs to column `k`.
    let mut factors = [splat_vector(0); 2 * LIMB_COUNT];
    for_each_limb!(j, {
        factors[j] = _mm256_mul_epu32(right[j], splat_vector(19));
        factors[LIMB_COUNT + j] = right[j];
    });
    let mut columns = [splat_vector(0); LIMB_COUNT];
    for_each_limb!(i, {
        // The offsets of two odd limbs add up to one more than that of their column.
        let doubled = shift_left(left[i], i % 2);
        for_each_limb!(k, {
            let limb = if k.is_multiple_of(2) {
                doubled
            } else {
                left[i]
            };
            columns[k] = multiply_add(columns[k], limb, &factors[k + LIMB_COUNT - i]);
        });
    });
    carry_limbs(carry_limbs(columns))
}

/// Returns `sum + left * right`. With intrinsics, the compiler reorders the products and spills them.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_add(sum: Vector, left: Vector, right: &Vector) -> Vector {
    let mut product = _mm256_mul_epu32(left, *right);
    // SAFETY: the instruction touches only its operands.
    unsafe {
        std::arch::asm!("vpaddq {0}, {0}, {1}", inout(ymm_reg) product, in(ymm_reg) sum, options(pure, nomem, nostack, preserves_flags));
    }
    product
}
