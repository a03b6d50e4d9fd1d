//! Inversion modulo `2^255 - 19` by the division steps of Bernstein and Yang (eprint 2019/266), in
//! variable time. It takes a quarter of the time of an exponentiation.

#![expect(
    clippy::cast_possible_truncation,
    reason = "the algorithm works on the low bits of its integers"
)]

use super::Words;

const LIMB_BITS: u32 = 62;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const MODULUS: Integer = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, 127];
/// `1/19`, which is `-1/p`, modulo 2^64.
const NEGATED_INVERSE: i64 = 0x86bc_a1af_286b_ca1b_u64.cast_signed();

/// Little-endian limbs of 62 bits. The highest has the sign.
type Integer = [i64; 5];

/// Runs 62 steps on the low bits of `f` and `g`. Returns the matrix that leads to `2^62 (f, g)`.
fn run_steps(eta: &mut i64, mut f: i64, mut g: i64) -> [[i64; 2]; 2] {
    let (mut f_row, mut g_row, mut remaining_count) = ([1_i64, 0], [0_i64, 1], LIMB_BITS);
    loop {
        let zero_count = (g | -1 << remaining_count).trailing_zeros();
        (g, f_row) = (g >> zero_count, f_row.map(|factor| factor << zero_count));
        (*eta, remaining_count) = (*eta - i64::from(zero_count), remaining_count - zero_count);
        if remaining_count == 0 {
            return [f_row, g_row];
        }
        if *eta < 0 {
            (*eta, f, g) = (-*eta, g, f.wrapping_neg());
            (f_row, g_row) = (g_row, f_row.map(|factor| -factor));
        }
        // Clears up to 6 bits of `g` at once: `f (f^2 - 2)` is `-1/f` modulo 64.
        let bit_count = (*eta + 1).min(remaining_count.min(6).into());
        let negated_inverse = f.wrapping_mul(f.wrapping_mul(f).wrapping_sub(2));
        let multiple = g.wrapping_mul(negated_inverse) & ((1 << bit_count) - 1);
        g = g.wrapping_add(f.wrapping_mul(multiple));
        g_row = [0, 1].map(|index| g_row[index] + f_row[index] * multiple);
    }
}

/// Returns the sum of `factors[i] * integers[i]`, with one more limb at the low end.
fn sum_multiples<const COUNT: usize>(
    factors: [i64; COUNT],
    integers: [&Integer; COUNT],
) -> [i64; 6] {
    let (mut sum, mut carry) = ([0; 6], 0_i128);
    for (index, limb) in sum[..5].iter_mut().enumerate() {
        for (factor, integer) in factors.iter().zip(integers) {
            carry += i128::from(*factor) * i128::from(integer[index]);
        }
        (*limb, carry) = (carry as i64 & LIMB_MASK, carry >> LIMB_BITS);
    }
    sum[5] = carry as i64;
    sum
}

/// Divides by 2^62.
fn drop_lowest_limb([_, limbs @ ..]: [i64; 6]) -> Integer {
    limbs
}

/// Returns `sign * integer + multiple * p`.
fn add_modulus(sign: i64, integer: &Integer, multiple: i64) -> Integer {
    let [a, b, c, d, e, carry] = sum_multiples([sign, multiple], [integer, &MODULUS]);
    [a, b, c, d, e + (carry << LIMB_BITS)]
}

/// Zero gives zero.
pub fn invert_words(words: &Words) -> Words {
    let get_word = |index: usize| u128::from(words.get(index).copied().unwrap_or(0));
    let mut g: Integer = std::array::from_fn(|index| {
        let (word_index, shift) = (62 * index / 64, 62 * index % 64);
        ((get_word(word_index) | get_word(word_index + 1) << 64) >> shift) as i64 & LIMB_MASK
    });
    // `f = d * input` and `g = e * input` modulo `p`. Each of at most 12 rounds adds less than `p` to
    // the magnitudes of `d` and `e`.
    let (mut f, mut d, mut e, mut eta) = (MODULUS, [0; 5], [1, 0, 0, 0, 0], -1);
    while g != [0; 5] {
        let matrix = run_steps(&mut eta, f[0], g[0]);
        [f, g] = matrix.map(|row| drop_lowest_limb(sum_multiples(row, [&f, &g])));
        [d, e] = matrix.map(|[u, v]| {
            let low_bits = u.wrapping_mul(d[0]).wrapping_add(v.wrapping_mul(e[0]));
            let multiple = low_bits.wrapping_mul(NEGATED_INVERSE) & LIMB_MASK;
            drop_lowest_limb(sum_multiples([u, v, multiple], [&d, &e, &MODULUS]))
        });
    }
    // `f` is 1 or -1. The multiples of 2^255 give a quotient that is too small by at most 1.
    let signed = add_modulus(if f[4] < 0 { -1 } else { 1 }, &d, 16);
    let larger = add_modulus(1, &signed, -(signed[4] >> 7));
    let smaller = add_modulus(1, &larger, -1);
    let limbs = (if smaller[4] < 0 { larger } else { smaller }).map(i64::cast_unsigned);
    std::array::from_fn(|index| limbs[index] >> (2 * index) | limbs[index + 1] << (62 - 2 * index))
}
