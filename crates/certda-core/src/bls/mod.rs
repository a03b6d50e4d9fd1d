//! BLS12-381 keys and signatures (minimal signature size, proof-of-possession suite).

mod batch;
mod bisection;
mod curve;
mod pairing;

pub(crate) use batch::{SubgroupResult, check_weighted_points, generate_weights};
pub(crate) use bisection::{Bisection, find_invalid_items};
pub use certda_lanes::{FallbackReason, get_backend, get_fallback_reason};
pub use curve::PointError;
pub(crate) use curve::{G1Point, G2Point};
pub(crate) use pairing::{Pair, PreparedG2Point, Residual};

use crate::encoding::define_byte_array;
use certda_lanes::HintedMessage;

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

define_byte_array!(
    /// A compressed G2 point.
    BlsPublicKey, 96
);
define_byte_array!(
    /// A compressed G1 point.
    BlsSignature, 48
);

define_byte_array!(
    /// The `y` coordinate of a signature. It saves the receiver a square root, which is a fifth of a
    /// batched certificate check. A wrong one is ignored.
    SignatureHint, 48
);

define_byte_array!(
    /// The square roots of a message's hash to the curve, which are a quarter of a vote. The signer
    /// checks them, and ignores wrong ones.
    HashHint, 48
);

impl HashHint {
    pub fn compute(message: &[u8]) -> Self {
        Self(certda_lanes::compute_root_hint(message, SIGNATURE_DOMAIN))
    }
}

impl BlsSignature {
    /// `None` unless this is a finite point on the curve.
    pub fn compute_hint(&self) -> Option<SignatureHint> {
        let bytes = G1Point::decompress_on_curve(&self.0).ok()?.serialize();
        bytes.last_chunk().copied().map(SignatureHint)
    }

    /// The point of this signature, if `hint` is right. The caller checks the subgroup.
    fn apply_hint(&self, hint: &SignatureHint) -> Option<G1Point> {
        let mut bytes = [self.0, hint.0];
        // An uncompressed point has none of the three flags.
        bytes[0][0] &= 0x1f;
        let point = G1Point::deserialize(bytes.as_flattened().first_chunk()?)?;
        (point.compress() == self.0).then_some(point)
    }
}

/// Accepts any finite point on the curve: the caller checks the subgroup.
pub(crate) fn decode_signatures(
    signatures: &[(BlsSignature, Option<SignatureHint>)],
) -> Vec<Result<G1Point, PointError>> {
    let lookups = (signatures.iter()).map(|(signature, hint)| {
        (hint.and_then(|hint| signature.apply_hint(&hint)))
            .map(Ok)
            .ok_or(signature.0)
    });
    compute_missing(lookups, G1Point::decompress_all_on_curve)
}

/// Replaces each `Err(input)` of `lookups` with its result from one call of `compute_batch`.
pub(crate) fn compute_missing<T, I: Clone>(
    lookups: impl Iterator<Item = Result<T, I>>,
    compute_batch: impl FnOnce(&[I]) -> Vec<T>,
) -> Vec<T> {
    let lookups: Vec<_> = lookups.collect();
    let inputs = lookups.iter().filter_map(|lookup| lookup.as_ref().err());
    let mut results = compute_batch(&Vec::from_iter(inputs.cloned())).into_iter();
    let mut get_result = |_| results.next().expect("a batch has a result for each input");
    (lookups.into_iter())
        .map(|lookup| lookup.unwrap_or_else(&mut get_result))
        .collect()
}

/// Zeroed when dropped.
#[derive(Clone)]
pub struct BlsSecretKey(blst::min_sig::SecretKey);

impl BlsSecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key = blst::min_sig::SecretKey::key_gen(&seed, &[]);
        Self(key.expect("key generation fails only for a seed of fewer than 32 bytes"))
    }

    pub fn public_key(&self) -> BlsPublicKey {
        BlsPublicKey(self.0.sk_to_pk().compress())
    }

    pub fn prove_possession(&self) -> BlsSignature {
        let message = self.public_key().hash_possession_message();
        BlsSignature(self.sign_point(&message).compress())
    }

    pub(crate) fn sign_point(&self, message: &G1Point) -> G1Point {
        message.sign(&self.0)
    }

    /// Returns the hash and the signature of each message.
    pub(crate) fn sign_messages(&self, messages: &[HintedMessage]) -> Vec<(G1Point, G1Point)> {
        let backend = certda_lanes::get_backend();
        (backend
            .sign_messages(messages, SIGNATURE_DOMAIN, &self.0)
            .into_iter())
        .map(|signed| (G1Point(signed.hash), G1Point(signed.signature)))
        .collect()
    }
}

impl BlsPublicKey {
    /// The real and the imaginary part of `x`, then those of `y`, each big-endian.
    pub fn to_coordinates(&self) -> Result<[[u8; 48]; 4], PointError> {
        let bytes = blst::min_sig::PublicKey::from(G2Point::decompress(&self.0)?.0).serialize();
        let (parts, _) = bytes.as_chunks();
        // The serialization has the imaginary parts first.
        Ok([1, 0, 3, 2].map(|index| parts[index]))
    }

    /// The point that this key's proof of possession signs.
    pub(crate) fn hash_possession_message(&self) -> G1Point {
        G1Point::hash(&self.0, POSSESSION_DOMAIN)
    }
}

/// The point that a signature over `message` signs.
pub(crate) fn hash_message(message: &[u8]) -> G1Point {
    G1Point::hash(message, SIGNATURE_DOMAIN)
}

/// [`hash_message`] for each of `messages`.
pub(crate) fn hash_messages(messages: &[Vec<u8>]) -> Vec<G1Point> {
    let messages: Vec<_> = messages.iter().map(Vec::as_slice).collect();
    G1Point::hash_all(&messages, SIGNATURE_DOMAIN)
}
