//! Rounds and marks: the order of an app's writers, and the end of a takeover (S18).

use crate::{
    AppId, AppSigner, Delegation, Ed25519Signature, KeyRank, NetworkId, WriterSignature, encode,
    encode_into,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cmp::Ordering;

/// Distinguishes two writers that take the same round number.
pub type RoundNonce = (u64, [u8; 16]);

/// One writer's turn. The rounds of an app are ordered by their [`KeyRank`], and then by their fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct WriterRound {
    pub app_id: AppId,
    pub number: u64,
    pub nonce: RoundNonce,
    /// Its key also signs the round's intents and its mark.
    pub signature: WriterSignature,
}

impl Ord for WriterRound {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.app_id.cmp(&other.app_id))
            .then_with(|| self.get_key_rank().cmp(&other.get_key_rank()))
            .then_with(|| (self.number, self.nonce).cmp(&(other.number, other.nonce)))
            .then_with(|| self.signature.cmp(&other.signature))
    }
}

impl PartialOrd for WriterRound {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Covers the whole delegation. With a second signature of that, a liar could otherwise derive a
/// higher round from each of the writer's own.
fn encode_round_message(
    network_id: NetworkId,
    fields: (AppId, u64, RoundNonce),
    delegation: Option<&Delegation>,
) -> Vec<u8> {
    let mut message = encode(&("certda/v1/round", network_id, fields));
    if let Some(delegation) = delegation {
        encode_into(delegation, &mut message);
    }
    message
}

impl WriterRound {
    pub fn sign(
        key: &impl AppSigner,
        network_id: NetworkId,
        number: u64,
        nonce: RoundNonce,
    ) -> Self {
        let app_id = key.get_app_id();
        let message =
            encode_round_message(network_id, (app_id, number, nonce), key.get_delegation());
        Self {
            app_id,
            number,
            nonce,
            signature: WriterSignature::sign(key, &message),
        }
    }

    pub fn get_key_rank(&self) -> KeyRank {
        self.signature.get_key_rank()
    }

    /// Checks the delegation too.
    pub fn is_signed_by(&self, app_id: AppId, network_id: NetworkId) -> bool {
        let fields = (self.app_id, self.number, self.nonce);
        let message = encode_round_message(network_id, fields, self.signature.delegation.as_ref());
        self.app_id == app_id && (self.signature).is_valid(app_id, network_id, &message, None)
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
        key: &impl AppSigner,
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
        mark.signature = (key.get_secret_key()).sign(&mark.encode_message(network_id));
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
            && (self.round.signature.get_public_key(app_id))
                .is_valid_signature(&message, &self.signature)
    }
}
