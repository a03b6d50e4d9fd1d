//! Miller loops over normalized lines, with one element of the target field in each lane.
//!
//! The field is `Fp2[w] / (w^6 - xi)`, where `xi = 1 + i`. A normalized line is `1 + b w^2 + c w^3`, so
//! it takes 18 sums of two products. Only public data is processed here.

use super::constants::{FROM_BLST, ONE};
use super::field::{Fp, LANE_COUNT, Sum};
use crate::lines::{LINE_COUNT, PairingFactor, compute_scales, is_squared_before};
use blst::blst_fp12;
use macro_rules_attribute::apply;
use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

const DEGREE: usize = 6;
/// Every lane has its own squarings, which fewer factors do not repay.
const MIN_FACTOR_COUNT: usize = 4 * LANE_COUNT;
/// A square is below `134p`, and each line adds less than `130p`. So the sum of two parts stays below
/// `2^12 p`, the limit for an operand, if a reduction follows this many lines.
const MAX_UNREDUCED_LINE_COUNT: usize = 14;

/// The real part, the imaginary part and their sum, which Karatsuba's method multiplies.
type Operand = [Fp; 3];

/// `coefficient * w^power`.
struct Monomial {
    power: usize,
    coefficient: Operand,
    /// `coefficient * xi`, for the products that pass `w^5`.
    wrapped: Operand,
}

impl Monomial {
    /// Both parts must be below `2p`.
    #[inline]
    #[apply(enable_features)]
    fn new(power: usize, [real, imaginary]: [Fp; 2]) -> Self {
        let sum = real.add(&imaginary);
        Self {
            power,
            coefficient: [real, imaginary, sum],
            wrapped: [real.sub(&imaginary), sum, real.add(&real)],
        }
    }

    /// The two operands whose product belongs to `w^power` in `self * element`.
    #[inline]
    fn select_operands<'a>(&'a self, element: &'a Operands, power: usize) -> [&'a Operand; 2] {
        match power.checked_sub(self.power) {
            Some(index) => [&element[index], &self.coefficient],
            None => [&element[power + DEGREE - self.power], &self.wrapped],
        }
    }
}

type Operands = [Operand; DEGREE];

/// Returns the coefficient of `w^power` in `element` times the sum of `monomials`. Its parts are
/// between `-4p` and `2p`.
#[inline]
#[apply(enable_features)]
fn multiply_by_binomial(element: &Operands, monomials: &[Monomial; 2], power: usize) -> [Sum; 2] {
    let [a, b] = monomials[0].select_operands(element, power);
    let [c, d] = monomials[1].select_operands(element, power);
    let real = Fp::sum_products(&a[0], &b[0], &c[0], &d[0]);
    let imaginary = Fp::sum_products(&a[1], &b[1], &c[1], &d[1]).times(-1);
    let sum = Fp::sum_products(&a[2], &b[2], &c[2], &d[2]);
    [
        real.times(1).add(imaginary),
        sum.times(1).add(real.times(-1)).add(imaginary),
    ]
}

/// Stores `parts`, which must be at least `-128p`.
#[inline]
#[apply(enable_features)]
fn store_operand(operand: &mut Operand, [real, imaginary]: [Sum; 2]) {
    operand[0] = real.add_offset().carry();
    operand[1] = imaginary.add_offset().carry();
    operand[2] = operand[0].add(&operand[1]);
}

#[apply(enable_features)]
fn multiply_by_line(element: &Operands, line: &[Monomial; 2], product: &mut Operands) {
    for (power, (own, product)) in element.iter().zip(product).enumerate() {
        let [real, imaginary] = multiply_by_binomial(element, line, power);
        let parts = [real.add(own[0].times(1)), imaginary.add(own[1].times(1))];
        store_operand(product, parts);
    }
}

/// `element` must be reduced.
#[apply(enable_features)]
fn square_element(element: &Operands, square: &mut Operands) {
    let create_monomial = |power| Monomial::new(power, [element[power][0], element[power][1]]);
    let binomials = [[0, 1], [2, 3], [4, 5]].map(|powers| powers.map(create_monomial));
    for (power, square) in square.iter_mut().enumerate() {
        let [a, b, c] = (binomials.each_ref()).map(|own| multiply_by_binomial(element, own, power));
        store_operand(square, [0, 1].map(|part| a[part].add(b[part]).add(c[part])));
    }
}

/// Brings both parts of each coefficient below `2p`.
#[apply(enable_features)]
fn reduce_element(element: &mut Operands) {
    let one = Fp::splat(&ONE);
    for [real, imaginary, sum] in element {
        (*real, *imaginary) = (real.mul(&one), imaginary.mul(&one));
        *sum = real.add(imaginary);
    }
}

/// Up to `LANE_COUNT` factors. The lines of the other lanes are 1.
struct FactorVector<'a> {
    factors: &'a [PairingFactor<'a>],
    /// The factors of `b` and `c`, which also convert from blst's radix.
    scales: [Fp; 2],
}

impl<'a> FactorVector<'a> {
    #[apply(enable_features)]
    fn new(factors: &'a [PairingFactor<'a>]) -> Self {
        let mut words = [[[0; 6]; LANE_COUNT]; 2];
        for (lane, (point, _)) in factors.iter().enumerate() {
            [words[0][lane], words[1][lane]] = compute_scales(point).map(|scale| scale.l);
        }
        let conversion = Fp::splat(&FROM_BLST);
        let scales = words.map(|words| Fp::from_words(&words, &conversion).mul(&conversion));
        Self { factors, scales }
    }

    /// Prefetches the next line, since the lines of a committee exceed the second-level cache.
    #[apply(enable_features)]
    fn load_line(&self, line_index: usize) -> [Monomial; 2] {
        let mut words = [[[0; 6]; LANE_COUNT]; 4];
        for (lane, (_, lines)) in self.factors.iter().enumerate() {
            let [_, b, c] = &lines.get_line(line_index).fp2;
            for (words, part) in words.iter_mut().zip(b.fp.iter().chain(&c.fp)) {
                words[lane] = part.l;
            }
            let next = std::ptr::from_ref(&lines.get_line((line_index + 1) % LINE_COUNT).fp2[1]);
            for offset in [0, 64, 128, 191] {
                _mm_prefetch::<_MM_HINT_T1>(next.cast::<i8>().wrapping_add(offset));
            }
        }
        let scale_part = |index: usize| Fp::from_words(&words[index], &self.scales[index / 2]);
        [
            Monomial::new(2, [scale_part(0), scale_part(1)]),
            Monomial::new(3, [scale_part(2), scale_part(3)]),
        ]
    }
}

#[apply(enable_features)]
fn run_loops(factors: &[PairingFactor]) -> blst_fp12 {
    let vectors = Vec::from_iter(factors.chunks(LANE_COUNT).map(|own| FactorVector::new(own)));
    let [mut product, mut next] = [[[Fp::zero(); 3]; DEGREE]; 2];
    let (mut product, mut next) = (&mut product, &mut next);
    product[0] = [Fp::splat(&ONE), Fp::zero(), Fp::splat(&ONE)];
    for line_index in 0..LINE_COUNT {
        if is_squared_before(line_index) {
            square_element(product, next);
            (product, next) = (next, product);
        }
        for vectors in vectors.chunks(MAX_UNREDUCED_LINE_COUNT) {
            for vector in vectors {
                multiply_by_line(product, &vector.load_line(line_index), next);
                (product, next) = (next, product);
            }
            reduce_element(product);
        }
    }
    let mut lanes = [blst_fp12::default(); LANE_COUNT];
    for (power, [real, imaginary, _]) in product.iter().enumerate() {
        let (real, imaginary) = (real.export(), imaginary.export());
        for (lane, element) in lanes.iter_mut().enumerate() {
            element.fp6[power % 2].fp2[power / 2].fp = [real[lane], imaginary[lane]];
        }
    }
    (lanes[1..].iter()).fold(lanes[0], |product, element| product * *element)
}

/// Runs the loops of the factors with normalized lines, if they are many. Returns their product,
/// before the conjugation, and the other factors.
#[apply(enable_features)]
pub fn run_normalized_loops<'a>(
    factors: &[PairingFactor<'a>],
) -> (Option<blst_fp12>, Vec<PairingFactor<'a>>) {
    let (normalized, others): (Vec<_>, _) = (factors.iter()).partition(|own| own.1.is_normalized());
    match normalized.len() >= MIN_FACTOR_COUNT {
        true => (Some(run_loops(&normalized)), others),
        false => (None, factors.to_vec()),
    }
}
