//! The Ed25519 library: AWS-LC, or ed25519-dalek in WebAssembly.
//!
//! Both require a reduced `s`, and compare the encoding of `sB - hA` with the bytes of `R`.

#[cfg(not(target_family = "wasm"))]
pub(crate) use aws_lc::*;
#[cfg(target_family = "wasm")]
pub(crate) use dalek::*;

#[cfg(not(target_family = "wasm"))]
mod aws_lc {
    use aws_lc_rs::digest::{Context, SHA512};
    use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair as _, UnparsedPublicKey};

    pub struct KeyPair(Ed25519KeyPair);

    impl KeyPair {
        pub fn from_seed(seed: &[u8; 32]) -> Self {
            let key_pair = Ed25519KeyPair::from_seed_unchecked(seed);
            Self(key_pair.expect("every 32-byte seed is a valid key"))
        }

        pub fn get_public_key(&self) -> [u8; 32] {
            let mut bytes = [0; 32];
            bytes.copy_from_slice(self.0.public_key().as_ref());
            bytes
        }

        pub fn sign_message(&self, message: &[u8]) -> [u8; 64] {
            let mut bytes = [0; 64];
            bytes.copy_from_slice(self.0.sign(message).as_ref());
            bytes
        }
    }

    pub fn is_valid_signature(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        (UnparsedPublicKey::new(&ED25519, key).verify(message, signature)).is_ok()
    }

    pub fn hash_sha512(parts: [&[u8]; 3]) -> [u8; 64] {
        let (mut hasher, mut digest) = (Context::new(&SHA512), [0; 64]);
        for part in parts {
            hasher.update(part);
        }
        digest.copy_from_slice(hasher.finish().as_ref());
        digest
    }
}

#[cfg(target_family = "wasm")]
mod dalek {
    use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
    use sha2::{Digest, Sha512};

    pub struct KeyPair(SigningKey);

    impl KeyPair {
        pub fn from_seed(seed: &[u8; 32]) -> Self {
            Self(SigningKey::from_bytes(seed))
        }

        pub fn get_public_key(&self) -> [u8; 32] {
            self.0.verifying_key().to_bytes()
        }

        pub fn sign_message(&self, message: &[u8]) -> [u8; 64] {
            self.0.sign(message).to_bytes()
        }
    }

    pub fn is_valid_signature(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        VerifyingKey::from_bytes(key).is_ok_and(|key| {
            key.verify(message, &Signature::from_bytes(signature))
                .is_ok()
        })
    }

    pub fn hash_sha512(parts: [&[u8]; 3]) -> [u8; 64] {
        let hasher = parts.into_iter().fold(Sha512::new(), Sha512::chain_update);
        hasher.finalize().into()
    }
}
