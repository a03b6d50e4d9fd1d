//! Rounds and marks: the order of an app's writers, and the end of a takeover (S18).

use crate::{AppId, Ed25519SecretKey, Ed25519Signature, NetworkId, encode};
use borsh::{BorshDeserialize, BorshSerialize};

/// Distinguishes two writers that take the same round number.
pub type RoundNonce = (u64, [u8; 16]);

/// One writer's turn. The rounds of an app are ordered by their fields.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct WriterRound {
    pub app_id: AppId,
    pub number: u64,
    pub nonce: RoundNonce,
    pub signature: Ed25519Signature,
}

impl WriterRound {
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        number: u64,
        nonce: RoundNonce,
    ) -> Self {
        let mut round = Self {
            app_id: key.app_id(),
            number,
            nonce,
            signature: Ed25519Signature::ZERO,
        };
        round.signature = key.sign(&round.encode_message(network_id));
        round
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        let fields = (self.app_id, self.number, self.nonce);
        encode(&("certda/v1/round", network_id, fields))
    }

    pub fn is_signed_by(&self, app_id: AppId, network_id: NetworkId) -> bool {
        let message = self.encode_message(network_id);
        self.app_id == app_id && (app_id.public_key()).is_valid_signature(&message, &self.signature)
    }
}

/// "Every header of a lower round is either certified below `next_sequence`, or dropped." It counts
/// only beside a head that reaches `next_sequence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub round: WriterRound,
    pub next_sequence: u64,
    /// A dropped header below this sequence may be signed, so writers sign replacements there.
    pub replacement_end: u64,
    pub signature: Ed25519Signature,
}

impl Mark {
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        round: WriterRound,
        next_sequence: u64,
        replacement_end: u64,
    ) -> Self {
        let mut mark = Self {
            round,
            next_sequence,
            replacement_end,
            signature: Ed25519Signature::ZERO,
        };
        mark.signature = key.sign(&mark.encode_message(network_id));
        mark
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        let fields = (self.round, self.next_sequence, self.replacement_end);
        encode(&("certda/v1/mark", network_id, fields))
    }

    /// Checks the signature of the round too.
    pub fn is_signed_by(&self, app_id: AppId, network_id: NetworkId) -> bool {
        let message = self.encode_message(network_id);
        self.round.is_signed_by(app_id, network_id)
            && (app_id.public_key()).is_valid_signature(&message, &self.signature)
    }
}
