//! BLS12-381 keys and signatures (minimal signature size, proof-of-possession suite).

mod batch;
mod bisection;
mod curve;
mod pairing;

pub(crate) use batch::{find_points_outside_subgroup, generate_weights};
pub(crate) use bisection::{Bisection, find_invalid_items};
pub use curve::PointError;
pub(crate) use curve::{G1Point, G2Point};
pub(crate) use pairing::{Pair, PreparedG2Point, Residual};

use crate::encoding::define_byte_array;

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

impl BlsSignature {
    /// `None` unless this is a finite point on the curve.
    pub fn compute_hint(&self) -> Option<SignatureHint> {
        let bytes = G1Point::decompress_on_curve(&self.0).ok()?.serialize();
        bytes.last_chunk().copied().map(SignatureHint)
    }

    /// Accepts any finite point on the curve: the caller checks the subgroup.
    pub(crate) fn decode_point(&self, hint: Option<&SignatureHint>) -> Result<G1Point, PointError> {
        let hinted_point = hint.and_then(|hint| {
            let mut bytes = [self.0, hint.0];
            // An uncompressed point has none of the three flags.
            bytes[0][0] &= 0x1f;
            G1Point::deserialize(bytes.as_flattened().first_chunk()?)
        });
        (hinted_point.filter(|point| point.compress() == self.0))
            .map_or_else(|| G1Point::decompress_on_curve(&self.0), Ok)
    }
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
}

impl BlsPublicKey {
    /// The point that this key's proof of possession signs.
    pub(crate) fn hash_possession_message(&self) -> G1Point {
        G1Point::hash(&self.0, POSSESSION_DOMAIN)
    }
}

/// The point that a signature over `message` signs.
pub(crate) fn hash_message(message: &[u8]) -> G1Point {
    G1Point::hash(message, SIGNATURE_DOMAIN)
}
