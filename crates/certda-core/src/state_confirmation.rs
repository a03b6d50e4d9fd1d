//! Validators' signed statements that they store a certified state.
//!
//! The keys of an old epoch may leak, so its certificates count only if `f + 1` current validators
//! support them (H5). These signatures show that to a client that cannot reach the validators.

use crate::{
    Ed25519SecretKey, Ed25519Signature, Epoch, List, Network, SubjectHash, ValidatorIndex, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// "In `epoch`, I store a certificate of the header with this hash", from `f + 1` validators. It proves
/// the header and its ancestors, and no timestamp.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateConfirmation {
    pub epoch: Epoch,
    /// By the identity keys of `epoch`, strictly ascending by validator.
    pub signatures: List<(ValidatorIndex, Ed25519Signature)>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfirmationError {
    #[error("the confirmation is of the unknown epoch {0}")]
    UnknownEpoch(Epoch),
    #[error("the confirmation is of the old epoch {0}")]
    OldEpoch(Epoch),
    #[error("the confirmation has {actual} signers, expected {expected}")]
    SignerCount { actual: usize, expected: usize },
    #[error("the signers of the confirmation are not strictly ascending")]
    UnorderedSigners,
    #[error("the confirmation has an invalid signature of validator {0}")]
    InvalidSignature(ValidatorIndex),
}

fn encode_message(network: &Network, epoch: Epoch, header_hash: SubjectHash) -> Vec<u8> {
    let domain = "certda/v1/state-confirmation";
    encode(&(domain, network.id(), epoch.to_u64(), header_hash))
}

impl StateConfirmation {
    /// Signs in the latest epoch of `network`.
    pub fn sign_header(
        identity_key: &Ed25519SecretKey,
        network: &Network,
        header_hash: SubjectHash,
    ) -> Ed25519Signature {
        identity_key.sign(&encode_message(network, network.epoch(), header_hash))
    }

    pub fn is_valid_signature(
        network: &Network,
        epoch: Epoch,
        header_hash: SubjectHash,
        (signer, signature): (ValidatorIndex, Ed25519Signature),
    ) -> bool {
        let message = encode_message(network, epoch, header_hash);
        (network.get_committee(epoch))
            .and_then(|committee| committee.validators().get(signer.to_usize()))
            .is_some_and(|own| own.identity_key.is_valid_signature(&message, &signature))
    }

    pub fn verify(
        &self,
        network: &Network,
        header_hash: SubjectHash,
    ) -> Result<(), ConfirmationError> {
        let (epoch, signatures) = (self.epoch, &self.signatures.0);
        if epoch > network.epoch() {
            return Err(ConfirmationError::UnknownEpoch(epoch));
        }
        if network.is_old_epoch(epoch) {
            return Err(ConfirmationError::OldEpoch(epoch));
        }
        let (actual, expected) = (signatures.len(), network.thresholds().max_faulty() + 1);
        if actual != expected {
            return Err(ConfirmationError::SignerCount { actual, expected });
        }
        if !signatures.is_sorted_by(|earlier, later| earlier.0 < later.0) {
            return Err(ConfirmationError::UnorderedSigners);
        }
        let is_valid = |signed| Self::is_valid_signature(network, epoch, header_hash, signed);
        match signatures.iter().find(|signed| !is_valid(**signed)) {
            Some((signer, _)) => Err(ConfirmationError::InvalidSignature(*signer)),
            None => Ok(()),
        }
    }
}
