//! Products of pairings, on precomputed line functions.

use super::{G1Point, G2Point};
use blst::blst_fp12;
use certda_lanes::{Lines, get_backend};
use std::borrow::Cow;
use std::sync::LazyLock;

static NEGATED_GENERATOR: LazyLock<PreparedG2Point> = LazyLock::new(|| {
    // SAFETY: the constant is initialized at compile time and never written.
    PreparedG2Point::new(G2Point(unsafe { blst::BLS12_381_NEG_G2 }))
});

/// A G2 point with the part of a Miller loop that depends only on it, which takes 19 KiB.
#[derive(Clone, Debug)]
pub(crate) struct PreparedG2Point {
    point: G2Point,
    lines: Lines,
}

impl PreparedG2Point {
    pub fn new(point: G2Point) -> Self {
        let lines = Lines::new(&point.0);
        Self { point, lines }
    }

    /// For a point that will be paired many times, each time beside many others.
    pub fn new_normalized(point: G2Point) -> Self {
        let mut prepared = Self::new(point);
        prepared.lines.normalize();
        prepared
    }

    pub fn point(&self) -> G2Point {
        self.point
    }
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
        // A pairing with infinity is 1.
        let factors: Vec<_> = (pairs.iter().map(|(message, key)| (*message, &**key)))
            .chain([(signature, &*NEGATED_GENERATOR)])
            .filter(|(point, key)| !point.is_infinity() && !key.point.is_infinity())
            .map(|(point, key)| (point.0, &key.lines))
            .collect();
        Self(get_backend().multiply_pairings(&factors))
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
    fn pairs_with_infinity_do_not_change_a_residual() {
        let secret_key = BlsSecretKey::from_seed([1; 32]);
        let key = G2Point::decompress(&secret_key.public_key().0).unwrap();
        let message = hash_message(b"message");
        let (g1_infinity, g2_infinity) = (G1Point::default(), G2Point::default());
        let pairs = [(message, key), (g1_infinity, key), (message, g2_infinity)];
        assert!(Residual::compute(secret_key.sign_point(&message), pairs).is_valid());
        assert!(!Residual::compute(g1_infinity, pairs).is_valid());
    }
}
