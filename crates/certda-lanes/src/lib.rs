//! Batched operations on G1 of BLS12-381, pairings, and the curve equation of Ed25519, in the lanes of
//! AVX-512 IFMA or AVX2.
//!
//! For BLS, blst is the fallback and the reference: all backends return the same bytes for every input.
//! The secret key is used only by [`Backend::sign_messages`], with no branch or memory address
//! that depends on it. Messages, and the number of inputs, are public.

mod arena;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg_attr(
    not(target_arch = "x86_64"),
    expect(dead_code, reason = "only lanes have tables")
)]
mod edwards;
mod element;
mod fallback;
#[cfg_attr(
    not(target_arch = "x86_64"),
    expect(dead_code, reason = "only lanes apply hints")
)]
mod hint;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(target_arch = "x86_64")]
mod key_digits;
mod lines;
mod self_test;
mod subsets;
mod ternary;

pub use edwards::{EdwardsBackend, EdwardsTable};
pub use hint::{HintedMessage, RootHint, compute_root_hint};
pub use lines::{Lines, PairingFactor};

use blst::min_sig::SecretKey;
use blst::{BLST_ERROR, blst_fp12, blst_p1_affine};
use std::sync::LazyLock;

/// If this environment variable is `1`, [`get_backend`] does not return the IFMA lanes.
pub const DISABLE_IFMA_VARIABLE: &str = "CERTDA_DISABLE_IFMA";
/// The same for the AVX2 lanes.
pub const DISABLE_AVX2_VARIABLE: &str = "CERTDA_DISABLE_AVX2";

/// A point on the curve of G1. The default is the point at infinity.
pub type Point = blst_p1_affine;

/// A point of G1 and its weight. The weight stands for the scalar `low + high * lambda`, where
/// `low` and `high` are its 64-bit halves and `lambda` is `-z^2` for the curve parameter `z`.
///
/// This takes half the doublings of a 128-bit scalar. Distinct weights give distinct scalars:
/// `lambda` is a cube root of unity, so `a + b * lambda` is zero only if the 255-bit group order
/// divides `a^2 - ab + b^2`, which is below 2^130.
pub type WeightedPoint = (u128, Point);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedMessage {
    pub hash: Point,
    pub signature: Point,
}

/// Why a process does not use the IFMA lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FallbackReason {
    UnsupportedCpu,
    /// See [`DISABLE_IFMA_VARIABLE`].
    Disabled,
    /// Lanes of either kind gave a wrong result, which points to a fault of the CPU or the compiler.
    /// The process uses blst alone.
    SelfTestFailed,
}

/// An implementation of the operations. A batch's results are in the order of its inputs.
pub trait Backend: Sync {
    fn get_name(&self) -> &'static str;

    /// `None` without lanes.
    fn get_edwards_backend(&self) -> Option<&dyn EdwardsBackend> {
        None
    }

    /// Hashes to G1 as RFC 9380 does for the suite `BLS12381G1_XMD:SHA-256_SSWU_RO_`.
    fn hash_messages(&self, messages: &[&[u8]], domain: &[u8]) -> Vec<Point> {
        let inputs = (messages.iter()).map(|message| fallback::expand_message(message, domain));
        self.map_to_group(&Vec::from_iter(inputs))
    }

    /// Maps the outputs of RFC 9380's `expand_message` to G1. No known message leads to the
    /// exceptional cases of the map, so they can be tested only through this step.
    fn map_to_group(&self, inputs: &[[u8; 128]]) -> Vec<Point>;

    /// Hashes each message, and multiplies the hash by `key` in constant time. A hint changes only
    /// the time that this takes.
    fn sign_messages(
        &self,
        messages: &[HintedMessage],
        domain: &[u8],
        key: &SecretKey,
    ) -> Vec<SignedMessage>;

    /// Does not check the subgroup.
    fn decompress_points(&self, encodings: &[[u8; 48]]) -> Vec<Result<Point, BLST_ERROR>>;

    /// Returns whether each point is in G1.
    fn check_subgroup(&self, points: &[Point]) -> Vec<bool>;

    /// Returns the weighted sum of each group.
    fn sum_weighted(&self, groups: &[&[WeightedPoint]]) -> Vec<Point>;

    /// Returns the sum of each subset, which lists distinct indexes of `points`.
    fn sum_subsets(&self, points: &[Point], subsets: &[&[usize]]) -> Vec<Point>;

    /// The step of [`Self::sum_and_check_subgroup`] that differs between backends.
    #[doc(hidden)]
    fn sum_digits(&self, terms: &[WeightedPoint]) -> ternary::DigitSums;

    /// Returns the weighted sum of points on the curve, or `None` if one is outside G1. It takes 84
    /// subgroup checks, whatever the number of terms.
    ///
    /// The weights must be random and secret, apart from at most one, which is 1. Then a point outside
    /// G1 passes with probability at most 2^-128: the cofactor is odd, so the multiples of its other
    /// component by -1, 0 and 1 differ, and the other terms cancel at most one in each digit's sum.
    /// So at most one weight passes.
    fn sum_and_check_subgroup(&self, terms: &[WeightedPoint]) -> Option<Point> {
        let sums = self.sum_digits(terms);
        let is_in_subgroup = !self.check_subgroup(&sums.0).contains(&false);
        is_in_subgroup.then(|| sums.combine())
    }

    /// Returns the product of the pairings, after the final exponentiation.
    fn multiply_pairings(&self, factors: &[PairingFactor]) -> blst_fp12;

    /// The relative time of Miller loops with `normalized_count` keys that have normalized lines, and
    /// `new_count` that must first be summed and prepared. The unit is about a microsecond.
    fn estimate_pairing_cost(&self, normalized_count: usize, new_count: usize) -> usize;
}

pub const BLST_BACKEND: &dyn Backend = &fallback::Blst;

/// The IFMA lanes if the CPU has them, whatever the environment says and without the self-test.
pub fn detect_ifma_backend() -> Option<&'static dyn Backend> {
    #[cfg(target_arch = "x86_64")]
    return ifma::Ifma::detect().map(|backend| backend as _);
    #[cfg(not(target_arch = "x86_64"))]
    None
}

/// Like [`detect_ifma_backend`], for the AVX2 lanes.
pub fn detect_avx2_backend() -> Option<&'static dyn Backend> {
    #[cfg(target_arch = "x86_64")]
    return avx2::Avx2::detect().map(|backend| backend as _);
    #[cfg(not(target_arch = "x86_64"))]
    None
}

static SELECTION: LazyLock<(&dyn Backend, Option<FallbackReason>)> = LazyLock::new(|| {
    let is_disabled = |variable| std::env::var_os(variable).is_some_and(|value| value == "1");
    let avx2 = detect_avx2_backend().filter(|_| !is_disabled(DISABLE_AVX2_VARIABLE));
    let (lanes, reason) = match detect_ifma_backend() {
        _ if is_disabled(DISABLE_IFMA_VARIABLE) => (avx2, Some(FallbackReason::Disabled)),
        None => (avx2, Some(FallbackReason::UnsupportedCpu)),
        ifma => (ifma, None),
    };
    match lanes {
        Some(backend) if !self_test::run_self_test(backend) => {
            (BLST_BACKEND, Some(FallbackReason::SelfTestFailed))
        }
        _ => (lanes.unwrap_or(BLST_BACKEND), reason),
    }
});

/// The backend of this process. The first call selects it and runs the self-test.
pub fn get_backend() -> &'static dyn Backend {
    SELECTION.0
}

/// `None` if [`get_backend`] returns the IFMA lanes.
pub fn get_fallback_reason() -> Option<FallbackReason> {
    SELECTION.1
}
