//! The exponentiation behind square roots.

use super::constants::ROOT_EXPONENT;
use super::field::{Fp, LIMB_BITS};
use macro_rules_attribute::apply;

const ROOT_EXPONENT_BITS: usize = 379;
const WINDOW_BITS: usize = 5;

/// Raises `bases` to `(p - 3) / 4` with a sliding window. Interleaved chains hide their latency.
#[apply(enable_features)]
pub fn raise_to_root_exponent<const COUNT: usize>(bases: [Fp; COUNT]) -> [Fp; COUNT] {
    let is_set = |index: usize| ROOT_EXPONENT[index / LIMB_BITS] >> (index % LIMB_BITS) & 1 == 1;
    let mut odd_powers = [bases; 1 << (WINDOW_BITS - 1)];
    for chain in 0..COUNT {
        let square = bases[chain].square();
        for index in 1..odd_powers.len() {
            odd_powers[index][chain] = odd_powers[index - 1][chain].mul(&square);
        }
    }
    let (mut powers, mut end) = (bases, ROOT_EXPONENT_BITS - 1);
    while end > 0 {
        // A window is a single zero bit, or begins and ends with a set bit.
        let start = (end.saturating_sub(WINDOW_BITS)..end)
            .find(|index| is_set(*index) && is_set(end - 1))
            .unwrap_or(end - 1);
        let mut window = 0;
        for index in (start..end).rev() {
            for power in &mut powers {
                *power = power.square();
            }
            window = window << 1 | usize::from(is_set(index));
        }
        if window != 0 {
            for (power, factor) in powers.iter_mut().zip(&odd_powers[window / 2]) {
                *power = power.mul(factor);
            }
        }
        end = start;
    }
    powers
}
