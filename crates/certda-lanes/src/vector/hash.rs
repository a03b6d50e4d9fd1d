//! The map to the curve of RFC 9380: simplified SWU (appendix F.2) and the isogeny (appendix E.2).

use super::constants::*;
use super::field::{Fp, LANE_COUNT, Limbs};
use super::roots::raise_to_root_exponent;
use super::wide::WidePoints;
use crate::hint::MapInput;
use macro_rules_attribute::apply;

const HALF_LANE_COUNT: usize = LANE_COUNT / 2;

/// Maps up to `LANE_COUNT` inputs to the curve. The cofactor is not cleared.
#[apply(enable_features)]
pub fn map_to_curve(inputs: &[MapInput]) -> WidePoints {
    // The square roots take the same time for one lane as for all.
    let [first, second] = match inputs.iter().all(|input| input.points.is_some()) {
        true => import_hinted_points(inputs),
        false => compute_points(inputs),
    };
    apply_isogeny(&first.add_on_isogenous_curve(&second))
}

#[apply(enable_features)]
fn import_hinted_points(inputs: &[MapInput]) -> [WidePoints; 2] {
    std::array::from_fn(|half| {
        let [x, y, z] = std::array::from_fn(|coordinate| {
            let mut words = [[0; 6]; LANE_COUNT];
            for (words, points) in words.iter_mut().zip(inputs.iter().flat_map(|i| &i.points)) {
                *words = points[half][coordinate].l;
            }
            Fp::from_words(&words, &Fp::splat(&FROM_BLST))
        });
        WidePoints { x, y, z }
    })
}

#[apply(enable_features)]
fn compute_points(inputs: &[MapInput]) -> [WidePoints; 2] {
    let mut integers = [[[0; 64]; LANE_COUNT]; 2];
    for (lane, input) in inputs.iter().enumerate() {
        integers[0][lane].copy_from_slice(&input.bytes[..64]);
        integers[1][lane].copy_from_slice(&input.bytes[64..]);
    }
    let [mut first, second] = integers;
    if inputs.len() <= HALF_LANE_COUNT {
        // Both integers of every input fit into one vector, which halves the square roots.
        first[HALF_LANE_COUNT..].copy_from_slice(&second[..HALF_LANE_COUNT]);
        let [both] = map_to_isogenous_curve([reduce_integers(&first)]);
        let [x, y, z] = [both.x, both.y, both.z].map(|both| both.swap_halves());
        [both, WidePoints { x, y, z }]
    } else {
        map_to_isogenous_curve([reduce_integers(&first), reduce_integers(&second)])
    }
}

/// Reduces big-endian `integers` modulo `p`.
#[apply(enable_features)]
fn reduce_integers(integers: &[[u8; 64]; LANE_COUNT]) -> Fp {
    let high = integers.each_ref().map(|bytes| parse_words(&bytes[..32]));
    let low = integers.each_ref().map(|bytes| parse_words(&bytes[32..]));
    Fp::from_words(&high, &Fp::splat(&FROM_HIGH_INTEGER))
        .add(&Fp::from_words(&low, &Fp::splat(&FROM_INTEGER)))
}

/// The map's first candidate for `x`, and the `y^2` that belongs to it, as fractions.
struct Candidate {
    u: Fp,
    /// `Z u^2`, the ratio of the second candidate to the first.
    ratio: Fp,
    x_numerator: Fp,
    x_denominator: Fp,
    numerator: Fp,
    denominator: Fp,
}

impl Candidate {
    #[apply(enable_features)]
    fn new(u: Fp) -> Self {
        let [a, b, z] = [ISOGENOUS_A, ISOGENOUS_B, SSWU_Z].map(|limbs| Fp::splat(&limbs));
        let ratio = z.mul(&u.square());
        let sum = ratio.square().add(&ratio);
        let x_numerator = b.mul(&sum.add(&Fp::splat(&ONE)));
        let x_denominator = a.mul(&sum.negate().blend(sum.get_zero_mask(), &z));
        let square = x_denominator.square();
        let denominator = square.mul(&x_denominator);
        let factor = x_numerator.square().add(&a.mul(&square));
        Self {
            u,
            ratio,
            x_numerator,
            x_denominator,
            numerator: Fp::sum_products(&factor, &x_numerator, &b, &denominator),
            denominator,
        }
    }

    /// `root` is the square root of the fraction `y^2`, or else of its negation.
    #[apply(enable_features)]
    fn select_point(&self, root: &Fp) -> WidePoints {
        let difference = root.square().mul(&self.denominator).sub(&self.numerator);
        let is_square = difference.get_zero_mask();
        let second_x = self.ratio.mul(&self.x_numerator);
        let second_y = (root.mul(&Fp::splat(&ROOT_OF_MINUS_Z))).mul(&self.ratio.mul(&self.u));
        let y = second_y.blend(is_square, root);
        let y = y.blend(y.get_odd_mask() ^ self.u.get_odd_mask(), &y.negate());
        WidePoints {
            x: second_x.blend(is_square, &self.x_numerator),
            y: y.mul(&self.x_denominator),
            z: self.x_denominator,
        }
    }
}

#[apply(enable_features)]
fn map_to_isogenous_curve<const COUNT: usize>(inputs: [Fp; COUNT]) -> [WidePoints; COUNT] {
    let candidates = inputs.map(|u| Candidate::new(u));
    let products = (candidates.each_ref()).map(|square| square.numerator.mul(&square.denominator));
    let powers: [Fp; COUNT] = raise_to_root_exponent(std::array::from_fn(|index| {
        candidates[index].denominator.square().mul(&products[index])
    }));
    std::array::from_fn(|index| {
        candidates[index].select_point(&powers[index].mul(&products[index]))
    })
}

/// The denominators of `x` and `y` are the square and the cube of the kernel's polynomial. A point
/// of the kernel gives `z = 0`.
#[apply(enable_features)]
fn apply_isogeny(points: &WidePoints) -> WidePoints {
    let mut z_powers = [points.z; Y_NUMERATOR.len() - 1];
    for index in 1..z_powers.len() {
        z_powers[index] = match index % 2 {
            0 => z_powers[index - 1].mul(&points.z),
            _ => z_powers[index / 2].square(),
        };
    }
    let evaluate_polynomial = |coefficients: &[Limbs]| {
        let mut value = Fp::splat(&coefficients[coefficients.len() - 1]);
        for (coefficient, z_power) in coefficients.iter().rev().skip(1).zip(&z_powers) {
            value = Fp::sum_products(&value, &points.x, &Fp::splat(coefficient), z_power);
        }
        value
    };
    let kernel = evaluate_polynomial(&KERNEL_POLYNOMIAL);
    WidePoints {
        x: evaluate_polynomial(&X_NUMERATOR).mul(&kernel),
        y: evaluate_polynomial(&Y_NUMERATOR).mul(&points.y),
        z: kernel.square().mul(&kernel.mul(&points.z)),
    }
}

/// Reads a big-endian integer of at most 48 bytes, whose length is a multiple of 8.
pub fn parse_words(bytes: &[u8]) -> [u64; 6] {
    let mut words = [0; 6];
    for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0.iter().rev()) {
        *word = u64::from_be_bytes(*bytes);
    }
    words
}
