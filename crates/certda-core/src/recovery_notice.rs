//! A validator's signed statement that it has recovered on a data directory (S10).
//!
//! Its peers keep the latest one. A directory that has a lower number has missed the votes of another.

use crate::{Ed25519PublicKey, Ed25519SecretKey, Ed25519Signature, NetworkId, encode};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecoveryNotice {
    pub identity_key: Ed25519PublicKey,
    /// Above that of each earlier notice of `identity_key`.
    pub number: u64,
    pub signature: Ed25519Signature,
}

fn encode_message(network_id: NetworkId, number: u64) -> Vec<u8> {
    encode(&("certda/v1/recovery", network_id, number))
}

impl RecoveryNotice {
    pub fn sign(identity_key: &Ed25519SecretKey, network_id: NetworkId, number: u64) -> Self {
        Self {
            identity_key: identity_key.public_key(),
            number,
            signature: identity_key.sign(&encode_message(network_id, number)),
        }
    }

    pub fn has_valid_signature(&self, network_id: NetworkId) -> bool {
        let message = encode_message(network_id, self.number);
        (self.identity_key).is_valid_signature(&message, &self.signature)
    }
}
