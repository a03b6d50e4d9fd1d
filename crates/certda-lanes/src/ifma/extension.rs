//! One element of the degree-12 extension field, with a coefficient in each of six lanes.
//!
//! The field is `Fp2[w] / (w^6 - xi)`, where `xi = 1 + i`. Lane `k` holds the coefficient of `w^k`.
//! Every coefficient is below `2p`. Only public data is processed here.

use super::constants::FROM_BLST;
use super::field::{Fp, LANE_COUNT, Sum};
use blst::blst_fp12;

const DEGREE: usize = 6;
const ALL_LANES: [i64; LANE_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7];

#[derive(Clone, Copy)]
pub struct Fp12 {
    real: Fp,
    imaginary: Fp,
}

/// Elements of `Fp2` whose parts are between `-64p` and `64p`.
#[derive(Clone, Copy)]
struct Fp2Sum {
    real: Sum,
    imaginary: Sum,
}

/// The real parts, the imaginary parts and their sums, which Karatsuba's method multiplies.
type Operand = [Fp; 3];

impl Fp2Sum {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add(self, other: Self) -> Self {
        Self {
            real: self.real.add(other.real),
            imaginary: self.imaginary.add(other.imaginary),
        }
    }

    /// See [`Sum::gather`].
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn gather(self, indexes: [i64; LANE_COUNT], factors: [i64; LANE_COUNT]) -> Self {
        Self {
            real: self.real.gather(indexes, factors),
            imaginary: self.imaginary.gather(indexes, factors),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_xi(self) -> Self {
        Self {
            real: self.real.sub(self.imaginary),
            imaginary: self.real.add(self.imaginary),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn to_operand(self) -> Operand {
        [
            self.real.add_offset().carry(),
            self.imaginary.add_offset().carry(),
            self.real.add(self.imaginary).add_offset().carry(),
        ]
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn reduce(self) -> Fp12 {
        Fp12 {
            real: self.real.add_offset().reduce(),
            imaginary: self.imaginary.add_offset().reduce(),
        }
    }

    /// Combines the three products of two operands. The result is between `-4p` and `2p`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_products([real, imaginary, sum]: Operand) -> Self {
        let (real, imaginary) = (real.times(1), imaginary.times(1));
        Self {
            real: real.sub(imaginary),
            imaginary: sum.times(1).sub(real).sub(imaginary),
        }
    }
}

impl Fp12 {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn import(element: &blst_fp12) -> Self {
        let [real, imaginary] = [0, 1].map(|part| {
            let mut words = [[0; 6]; LANE_COUNT];
            for (power, words) in words[..DEGREE].iter_mut().enumerate() {
                *words = element.fp6[power % 2].fp2[power / 2].fp[part].l;
            }
            Fp::from_words(&words, &Fp::splat(&FROM_BLST))
        });
        Self { real, imaginary }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn export(&self) -> blst_fp12 {
        let (real, imaginary) = (self.real.export(), self.imaginary.export());
        let mut element = blst_fp12::default();
        for power in 0..DEGREE {
            element.fp6[power % 2].fp2[power / 2].fp = [real[power], imaginary[power]];
        }
        element
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn to_sum(self) -> Fp2Sum {
        Fp2Sum {
            real: self.real.times(1),
            imaginary: self.imaginary.times(1),
        }
    }

    /// Negates `w`. In the cyclotomic subgroup, this is the inverse.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn conjugate(&self) -> Self {
        let signs = [1, -1, 1, -1, 1, -1, 0, 0];
        self.to_sum().gather(ALL_LANES, signs).reduce()
    }

    /// Multiplies by the sum of `c * w^power` for each `(power, lane)` of `terms`, where `c` is
    /// that lane of `coefficients`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_terms(&self, coefficients: &Operand, terms: &[(i64, i64)]) -> Self {
        let plain = self.to_sum().to_operand();
        let wrapped = self.to_sum().multiply_by_xi().to_operand();
        let products = std::array::from_fn(|part| {
            Fp::sum_all_products(terms.iter().map(|&(power, lane)| {
                // A coefficient that passes `w^5` comes from `wrapped`, whose lanes are 8 to 15.
                let indexes = ALL_LANES.map(|k| if k < power { k + 14 - power } else { k - power });
                let shifted = plain[part].permute_with(&wrapped[part], indexes);
                (shifted, coefficients[part].permute([lane; LANE_COUNT]))
            }))
        });
        Fp2Sum::from_products(products).reduce()
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn mul(&self, other: &Self) -> Self {
        let terms = [(0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)];
        self.multiply_by_terms(&other.to_sum().to_operand(), &terms)
    }

    /// `line` holds the real and the imaginary coefficient of `1`, of `w^2` and of `w^3`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_line(&self, line: &Fp) -> Self {
        let imaginary = line.permute([1, 1, 3, 3, 5, 5, 7, 7]);
        let coefficients = [*line, imaginary, line.add(&imaginary)];
        self.multiply_by_terms(&coefficients, &[(0, 0), (2, 2), (3, 4)])
    }

    /// Squares an element of the cyclotomic subgroup, by Granger and Scott (eprint 2009/565).
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_cyclotomic(&self) -> Self {
        // For `a` in lane `k` and `b` in lane `k + 3`, these lanes compute `(a + b)(a + xi b)` and `ab`.
        let element = self.to_sum();
        let (high_lanes, low_only) = ([3, 4, 5, 0, 0, 0, 0, 0], [1, 1, 1, 0, 0, 0, 0, 0]);
        let left = (element.gather([0, 1, 2, 0, 1, 2, 0, 0], [1; LANE_COUNT]))
            .add(element.gather(high_lanes, low_only));
        let right = element.add(element.multiply_by_xi().gather(high_lanes, low_only));
        let (left, right) = (left.to_operand(), right.to_operand());
        let products = Fp2Sum::from_products([0, 1, 2].map(|part| left[part].mul(&right[part])));

        // Even powers are `3(a^2 + xi b^2)`, and odd ones `6ab`, with `xi` for the power 1.
        let ab_lanes = [3, 5, 4, 3, 5, 4, 0, 0];
        (products.gather([0, 0, 1, 0, 2, 0, 0, 0], [3, 0, 3, 0, 3, 0, 0, 0]))
            .add(products.gather(ab_lanes, [-3, 0, -3, 6, -3, 6, 0, 0]))
            .add((products.multiply_by_xi()).gather(ab_lanes, [-3, 6, -3, 0, -3, 0, 0, 0]))
            .add(element.gather(ALL_LANES, [-2, 2, -2, 2, -2, 2, 0, 0]))
            .reduce()
    }
}
