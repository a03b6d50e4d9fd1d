//! Ed25519 keys: apps, the admin, and validators' connection identities.

use crate::ed25519_backend::{self, KeyPair};
use crate::{AppId, encoding::define_byte_array};

define_byte_array!(Ed25519PublicKey, 32);
define_byte_array!(Ed25519Signature, 64);

/// The y coordinates of the eight points whose order divides 8, then the two that have a second
/// encoding above the field's prime.
const SMALL_ORDER_COORDINATES: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} is a point of small order, for which anyone can sign")]
pub struct SmallOrderKeyError(pub Ed25519PublicKey);

pub struct Ed25519SecretKey {
    seed: [u8; 32],
    key_pair: KeyPair,
}

impl Ed25519SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = KeyPair::from_seed(&seed);
        Self { seed, key_pair }
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public_key(&self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.key_pair.get_public_key())
    }

    pub fn app_id(&self) -> AppId {
        AppId(self.public_key().0)
    }

    pub fn sign(&self, message: &[u8]) -> Ed25519Signature {
        Ed25519Signature(self.key_pair.sign_message(message))
    }
}

impl Clone for Ed25519SecretKey {
    fn clone(&self) -> Self {
        Self::from_seed(self.seed)
    }
}

impl Ed25519PublicKey {
    /// Refuses a key for which anyone can sign, such as the placeholder of 32 zero bytes.
    pub fn check_order(self) -> Result<(), SmallOrderKeyError> {
        let mut coordinate = self;
        coordinate.0[31] &= 0x7f;
        match SMALL_ORDER_COORDINATES.contains(&coordinate.to_string().as_str()) {
            true => Err(SmallOrderKeyError(self)),
            false => Ok(()),
        }
    }

    /// Omits [`Self::check_order`], so that peers still accept the stored headers of such an app.
    pub fn is_valid_signature(&self, message: &[u8], signature: &Ed25519Signature) -> bool {
        ed25519_backend::is_valid_signature(&self.0, message, &signature.0)
    }
}

impl AppId {
    pub fn public_key(self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.0)
    }
}
