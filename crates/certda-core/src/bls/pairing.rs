//! Products of pairings, on precomputed line functions.
//!
//! blst either precomputes the lines of a G2 point or shares the squarings between Miller loops.
//! [`run_miller_loops`] calls blst's steps in an order that does both. It depends on the layout of
//! blst's lines, which is why that dependency is pinned, and tested against blst's own loop.

use super::{G1Point, G2Point};
use blst::{blst_fp, blst_fp6, blst_fp12};
use std::borrow::Cow;
use std::sync::LazyLock;

/// The line functions in one Miller loop.
const LINE_COUNT: usize = 68;
/// The lines that no squaring precedes: the first, and those of the five addition steps.
const UNSQUARED_LINE_INDEXES: [usize; 6] = [0, 1, 4, 8, 18, 51];

static NEGATED_GENERATOR: LazyLock<PreparedG2Point> = LazyLock::new(|| {
    // SAFETY: the constant is initialized at compile time and never written.
    PreparedG2Point::new(G2Point(unsafe { blst::BLS12_381_NEG_G2 }))
});

/// A G2 point with the part of a Miller loop that depends only on it, which takes 19 KiB.
#[derive(Clone, Debug)]
pub(crate) struct PreparedG2Point {
    point: G2Point,
    lines: Box<[blst_fp6; LINE_COUNT]>,
}

impl PreparedG2Point {
    pub fn new(point: G2Point) -> Self {
        let mut lines = Box::new([blst_fp6::default(); LINE_COUNT]);
        // SAFETY: blst writes exactly `LINE_COUNT` lines.
        unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), &point.0) };
        Self { point, lines }
    }

    pub fn point(&self) -> G2Point {
        self.point
    }
}

/// One pairing of a product.
struct Factor<'a> {
    lines: &'a [blst_fp6; LINE_COUNT],
    /// `-2x` and `2y` of the G1 point, by which blst scales a line's second and third coefficient.
    scales: [blst_fp; 2],
}

impl<'a> Factor<'a> {
    /// Returns `None` for a pairing with infinity, which is 1.
    fn new(g1_point: G1Point, g2_point: &'a PreparedG2Point) -> Option<Self> {
        if g1_point.is_infinity() || g2_point.point.is_infinity() {
            return None;
        }
        let [mut double_x, mut x_scale, mut y_scale] = [blst_fp::default(); 3];
        // SAFETY: all pointers are references.
        unsafe {
            blst::blst_fp_lshift(&mut double_x, &g1_point.0.x, 1);
            blst::blst_fp_cneg(&mut x_scale, &double_x, true);
            blst::blst_fp_lshift(&mut y_scale, &g1_point.0.y, 1);
        }
        Some(Self {
            lines: &g2_point.lines,
            scales: [x_scale, y_scale],
        })
    }

    fn evaluate_line(&self, line_index: usize) -> blst_fp6 {
        let mut line = self.lines[line_index];
        for (coefficient, scale) in line.fp2[1..].iter_mut().zip(&self.scales) {
            for component in &mut coefficient.fp {
                let component: *mut blst_fp = component;
                // SAFETY: the pointers come from references, and blst allows them to be equal.
                unsafe { blst::blst_fp_mul(component, component, scale) };
            }
        }
        line
    }
}

fn run_miller_loops(factors: &[Factor]) -> blst_fp12 {
    // The default is 1.
    let mut product = blst_fp12::default();
    let pointer = &raw mut product;
    // SAFETY: `pointer` is the only access to `product`, and blst allows an output to be an input.
    unsafe {
        for line_index in 0..LINE_COUNT {
            if !UNSQUARED_LINE_INDEXES.contains(&line_index) {
                blst::blst_fp12_sqr(pointer, pointer);
            }
            for factor in factors {
                blst::blst_fp12_mul_by_xy00z0(pointer, pointer, &factor.evaluate_line(line_index));
            }
        }
        // The curve's parameter is negative.
        blst::blst_fp12_conjugate(pointer);
    }
    product
}

/// A message and the key that it is paired with.
pub(crate) type Pair<'a> = (G1Point, Cow<'a, PreparedG2Point>);

/// `e(signature, -generator)` times the product of `e(message, key)`: 1 exactly when the signature
/// is valid. The residual of a union of disjoint sets is the product of their residuals.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Residual(blst_fp12);

impl Residual {
    pub fn compute(
        signature: G1Point,
        pairs: impl IntoIterator<Item = (G1Point, G2Point)>,
    ) -> Self {
        let pairs: Vec<_> = (pairs.into_iter())
            .map(|(message, key)| (message, Cow::Owned(PreparedG2Point::new(key))))
            .collect();
        Self::compute_prepared(signature, &pairs)
    }

    pub fn compute_prepared(signature: G1Point, pairs: &[Pair]) -> Self {
        let factors: Vec<_> = (pairs.iter())
            .filter_map(|(message, key)| Factor::new(*message, key))
            .chain(Factor::new(signature, &NEGATED_GENERATOR))
            .collect();
        Self(run_miller_loops(&factors).final_exp())
    }

    pub fn is_valid(&self) -> bool {
        // SAFETY: the argument is a reference.
        unsafe { blst::blst_fp12_is_one(&self.0) }
    }

    /// The residual of this set without the subset whose residual is `subset`.
    pub fn remove_subset(self, mut subset: Self) -> Self {
        // SAFETY: the argument is a reference. In the target group, the conjugate is the inverse.
        unsafe { blst::blst_fp12_conjugate(&mut subset.0) };
        Self(self.0 * subset.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bls::{BlsSecretKey, hash_message};

    #[test]
    fn miller_loops_equal_those_of_blst_and_skip_infinity() {
        let mut pairs = Vec::new();
        let mut expected = blst_fp12::default();
        for seed in 0..4 {
            let key = BlsSecretKey::from_seed([seed; 32]).public_key();
            let (message, key) = (hash_message(&[seed]), G2Point::decompress(&key.0).unwrap());
            expected *= blst_fp12::miller_loop(&key.0, &message.0);
            pairs.extend([
                (message, PreparedG2Point::new(key)),
                (G1Point::default(), PreparedG2Point::new(key)),
                (message, PreparedG2Point::new(G2Point::default())),
            ]);
            let factors: Vec<_> = (pairs.iter())
                .filter_map(|(message, key)| Factor::new(*message, key))
                .collect();
            assert_eq!(run_miller_loops(&factors), expected);
        }
    }
}
