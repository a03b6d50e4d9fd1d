//! Products of pairings. The steps, and so the result, are those of blst.

use super::constants::{FROM_BLST, ONE};
use super::extension::Fp12;
use super::field::{Fp, LANE_COUNT};
use super::miller::run_normalized_loops;
use crate::Point;
use crate::key_digits::CURVE_PARAMETER;
use crate::lines::{LINE_COUNT, PairingFactor, is_squared_before};
use blst::blst_fp12;

#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_pairings(factors: &[PairingFactor]) -> blst_fp12 {
    let (partial_product, factors) = run_normalized_loops(factors);
    let scales: Vec<_> = (factors.iter().map(|(point, _)| compute_scales(point))).collect();
    // The default is 1.
    let mut product = Fp12::import(&blst_fp12::default());
    for line_index in 0..LINE_COUNT {
        if is_squared_before(line_index) {
            product = product.mul(&product);
        }
        for ((_, lines), scales) in factors.iter().zip(&scales) {
            let [a, b, c] = lines.get_line(line_index).fp2.map(|fp2| fp2.fp);
            let words = [
                a[0].l, a[1].l, b[0].l, b[1].l, c[0].l, c[1].l, [0; 6], [0; 6],
            ];
            // The line stays in blst's radix. The final exponentiation removes that constant factor.
            product = product.multiply_by_line(&Fp::from_words(&words, scales));
        }
    }
    if let Some(partial_product) = partial_product {
        product = product.mul(&Fp12::import(&partial_product));
    }
    // The curve's parameter is negative.
    raise_to_final_exponent(&product.conjugate()).export()
}

/// The factors of a line's three coefficients, two lanes each: 1, `-2x` and `2y`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn compute_scales(point: &Point) -> Fp {
    let mut words = [[0; 6]; LANE_COUNT];
    (words[1], words[2]) = (point.x.l, point.y.l);
    let values = Fp::from_words(&words, &Fp::splat(&FROM_BLST)).blend(1, &Fp::splat(&ONE));
    let scales = (values.times(1)).gather([0, 0, 1, 1, 2, 2, 0, 0], [1, 1, -2, -2, 2, 2, 0, 0]);
    scales.add_offset().carry()
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn invert_element(element: &Fp12) -> Fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: both pointers are references.
    unsafe { blst::blst_fp12_inverse(&mut inverse, &element.export()) };
    Fp12::import(&inverse)
}

/// Raises `element` to `p^POWER`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn apply_frobenius<const POWER: usize>(element: &Fp12) -> Fp12 {
    const { assert!(matches!(POWER, 1..=3)) };
    let mut image = blst_fp12::default();
    // SAFETY: both pointers are references, and blst has the coefficients for `POWER`.
    unsafe { blst::blst_fp12_frobenius_map(&mut image, &element.export(), POWER) };
    Fp12::import(&image)
}

/// Raises an element of the cyclotomic subgroup to `-magnitude`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_to_negative(base: &Fp12, magnitude: u64) -> Fp12 {
    let mut power = *base;
    for index in (0..magnitude.ilog2()).rev() {
        power = power.square_cyclotomic();
        if magnitude >> index & 1 == 1 {
            power = power.mul(base);
        }
    }
    power.conjugate()
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_to_final_exponent(element: &Fp12) -> Fp12 {
    let raise_to_z = |base: &Fp12| raise_to_negative(base, CURVE_PARAMETER);
    // The exponent `(p^6 - 1)(p^2 + 1)` leads into the cyclotomic subgroup.
    let unitary = element.conjugate().mul(&invert_element(element));
    let base = unitary.mul(&apply_frobenius::<2>(&unitary));
    // The rest, `3(p^4 - p^2 + 1) / r`, has the digits `d0` to `d3` in base `p`. Each name below
    // holds `base` to that digit: `d3 = (z - 1)^2`, `d2 = z d3`, `d1 = z d2 - d3`, `d0 = z d1 + 3`.
    let d3 = raise_to_negative(&base, CURVE_PARAMETER + 1);
    let d3 = raise_to_negative(&d3, CURVE_PARAMETER + 1);
    let d2 = raise_to_z(&d3);
    let d1 = raise_to_z(&d2).mul(&d3.conjugate());
    let d0 = raise_to_z(&d1).mul(&base.square_cyclotomic()).mul(&base);
    (d0.mul(&apply_frobenius::<1>(&d1)))
        .mul(&apply_frobenius::<2>(&d2))
        .mul(&apply_frobenius::<3>(&d3))
}
