//! Rounds and intents: how an app's successive writers agree on a header before one signs it (S18).
//!
//! A lock is permanent, so two signed headers with one predecessor can block a chain for good. An
//! intent can be overwritten, which lets the writers run Paxos for each sequence, with the validators
//! as acceptors. The app signs every round and intent, so a liar can only withhold them.

use crate::encoding::deserialize_list;
use crate::{
    AppId, BlobId, Certificate, Denials, Ed25519SecretKey, Ed25519Signature, LOCK_WINDOW,
    NetworkId, StateHeader, StateRoot, SubjectHash, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// For the head's sequence, and for the lock window.
#[expect(clippy::cast_possible_truncation, reason = "the window is small")]
const MAX_INTENT_COUNT: usize = 1 + LOCK_WINDOW as usize;
/// From the first sequence that a cancellation covers to its own. A writer's window is half as long,
/// so no intent overwrites a cancellation before the head covers the cancelled ones.
const CANCELLATION_OFFSET: u64 = LOCK_WINDOW - 1;

/// One writer's turn. The rounds of an app are ordered by their fields.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct WriterRound {
    pub app_id: AppId,
    pub number: u64,
    /// Below this sequence, this writer or an earlier one may sign headers without intents.
    pub replacement_end: u64,
    /// Distinguishes two writers that take the same `number`.
    pub nonce: [u8; 16],
    pub signature: Ed25519Signature,
}

impl WriterRound {
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        number: u64,
        replacement_end: u64,
        nonce: [u8; 16],
    ) -> Self {
        let mut round = Self {
            app_id: key.app_id(),
            number,
            replacement_end,
            nonce,
            signature: Ed25519Signature::ZERO,
        };
        round.signature = key.sign(&round.encode_message(network_id));
        round
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        let fields = (self.app_id, self.number, self.replacement_end, self.nonce);
        encode(&("certda/v1/round", network_id, fields))
    }

    pub fn is_signed_by(&self, app_id: AppId, network_id: NetworkId) -> bool {
        let message = self.encode_message(network_id);
        self.app_id == app_id && (app_id.public_key()).is_valid_signature(&message, &self.signature)
    }
}

/// "The writer of `round` signs `header` once a quorum has accepted this." A quorum stores its blob.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Intent {
    pub round: WriterRound,
    pub header: StateHeader,
    /// Set if `header` will be a replacement. They are verified with its proposal.
    pub denials: Option<Box<Denials>>,
    pub signature: Ed25519Signature,
}

impl Intent {
    pub fn sign(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        round: WriterRound,
        header: StateHeader,
        denials: Option<Denials>,
    ) -> Self {
        let mut intent = Self {
            round,
            header,
            denials: denials.map(Box::new),
            signature: Ed25519Signature::ZERO,
        };
        intent.signature = key.sign(&intent.encode_message(network_id));
        intent
    }

    /// "No intent of a round below `round` is to be finished at `first_sequence` or above."
    pub fn sign_cancellation(
        key: &Ed25519SecretKey,
        network_id: NetworkId,
        round: WriterRound,
        first_sequence: u64,
    ) -> Self {
        let sequence = first_sequence.saturating_add(CANCELLATION_OFFSET);
        let header = create_cancellation_header(key.app_id(), sequence);
        Self::sign(key, network_id, round, header, None)
    }

    /// The `first_sequence` of [`Self::sign_cancellation`], or `None` for any other intent.
    fn get_first_cancelled_sequence(&self) -> Option<u64> {
        let header = self.header;
        (header.sequence.checked_sub(CANCELLATION_OFFSET))
            .filter(|_| header == create_cancellation_header(header.app_id, header.sequence))
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        let fields = (self.round, self.header, &self.denials);
        encode(&("certda/v1/intent", network_id, fields))
    }

    /// Checks the signature of the round too, unless it is `verified_round`.
    pub fn is_signed_by(
        &self,
        app_id: AppId,
        network_id: NetworkId,
        verified_round: Option<WriterRound>,
    ) -> bool {
        let message = self.encode_message(network_id);
        self.header.app_id == app_id
            && (verified_round == Some(self.round) || self.round.is_signed_by(app_id, network_id))
            && (app_id.public_key()).is_valid_signature(&message, &self.signature)
    }
}

/// It follows no head, so it is never signed.
fn create_cancellation_header(app_id: AppId, sequence: u64) -> StateHeader {
    StateHeader {
        app_id,
        sequence,
        previous_header_hash: SubjectHash([0xff; 32]),
        blob_id: BlobId([0xff; 32]),
        state_root: StateRoot([0xff; 32]),
    }
}

/// The highest known round of an app, and for each sequence the intent with the highest round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Intents {
    pub round: Option<WriterRound>,
    /// Ascending by sequence, unless it was received from a liar.
    #[borsh(deserialize_with = "deserialize_list::<MAX_INTENT_COUNT, _, _>")]
    pub accepted: Vec<Intent>,
}

impl Intents {
    pub const EMPTY: Self = Self {
        round: None,
        accepted: Vec::new(),
    };

    fn find_index(&self, sequence: u64) -> Result<usize, usize> {
        (self.accepted).binary_search_by_key(&sequence, |held| held.header.sequence)
    }

    pub fn get_at_sequence(&self, sequence: u64) -> Option<&Intent> {
        self.accepted.get(self.find_index(sequence).ok()?)
    }

    /// The intent for another header with the predecessor of `header`.
    pub fn find_rival(&self, header: &StateHeader) -> Option<&Intent> {
        self.get_at_sequence(header.sequence).filter(|held| {
            held.header != *header
                && held.header.previous_header_hash == header.previous_header_hash
        })
    }

    /// Whether [`Self::insert_intent`] would store `intent`.
    pub fn is_new_intent(&self, intent: &Intent) -> bool {
        (self.get_at_sequence(intent.header.sequence)).is_none_or(|held| held.round < intent.round)
    }

    pub fn raise_round(&mut self, round: WriterRound) {
        self.round = self.round.max(Some(round));
    }

    pub fn insert_intent(&mut self, intent: &Intent) {
        self.raise_round(intent.round);
        match self.find_index(intent.header.sequence) {
            Ok(index) if self.is_new_intent(intent) => self.accepted[index] = intent.clone(),
            Ok(_) => {}
            Err(index) => self.accepted.insert(index, intent.clone()),
        }
    }

    pub fn remove_below(&mut self, next_sequence: u64) {
        (self.accepted).retain(|held| held.header.sequence >= next_sequence);
    }

    /// Removes the cancellations and the intents that they cover, and returns the sequence after the
    /// last of those intents, or 0. A cancelled header may be signed, so its rival needs denials.
    pub fn remove_cancelled(&mut self) -> u64 {
        let cancellations: Vec<_> = (self.accepted.iter())
            .filter_map(|held| Some((held.round, held.get_first_cancelled_sequence()?)))
            .collect();
        (self.accepted).retain(|held| held.get_first_cancelled_sequence().is_none());
        let is_cancelled = |held: &mut Intent| {
            (cancellations.iter()).any(|(round, first_sequence)| {
                held.round < *round && held.header.sequence >= *first_sequence
            })
        };
        let last_cancelled = self.accepted.extract_if(.., is_cancelled).last();
        last_cancelled.map_or(0, |held| held.header.sequence.saturating_add(1))
    }

    /// Keeps the intents that form a chain after `head`. In a quorum's promises no other can have been
    /// signed, because a writer signs a header only after its predecessor.
    pub fn retain_chain(&mut self, head: Option<&StateHeader>) {
        let mut previous = head.copied();
        self.accepted.retain(|held| {
            let is_linked = held.header.is_successor_of(previous.as_ref());
            previous = is_linked.then_some(held.header).or(previous);
            is_linked
        });
    }
}

/// A validator's promise to accept no intent of a round below `intents.round`. Unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundPromise {
    /// Stands for the intents that it covers.
    pub head: Option<Certificate>,
    pub intents: Intents,
}
