//! Intents: how an app's successive writers agree on a header before one signs it (S18).
//!
//! A lock is permanent, so two signed headers with one predecessor can block a chain for good. An
//! intent can be overwritten, which lets the writers run Paxos for each sequence, with the validators
//! as acceptors. The app signs every intent, so a liar can only withhold them.
//!
//! A validator stores an intent from the app's own connection without checking that signature.
//! Whoever relies on a stored intent checks it, and holds an invalid one against nobody.

use crate::encoding::deserialize_list;
use crate::{
    AppGrant, AppId, AppSigner, BlobId, Certificate, Ed25519Signature, LOCK_WINDOW, Locks, Mark,
    NetworkId, StateHeader, StateRoot, StoredDenials, SubjectHash, Thresholds, Timestamp,
    WriterRound, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Format version 3 also kept the intent of the head.
#[expect(clippy::cast_possible_truncation, reason = "the window is small")]
const MAX_INTENT_COUNT: usize = 1 + LOCK_WINDOW as usize;
/// From the first sequence that a cancellation covers to its own.
const CANCELLATION_OFFSET: u64 = LOCK_WINDOW - 1;

/// The first two variants are those of format version 3. They are confirmed, and only read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum IntentKind {
    OrdinaryV3,
    ReplacementV3(Box<StoredDenials>),
    /// "I sign the header once `fast_quorum` validators have synced this and their fragments."
    Prepared {
        timestamp: Timestamp,
        is_replacement: bool,
        fast_quorum: u16,
    },
    /// "A quorum stores the blob from `timestamp`. I sign the header once a quorum has synced this."
    Confirmed {
        timestamp: Timestamp,
        is_replacement: bool,
    },
    /// Like `Confirmed`, and "a quorum has synced an intent for this header together with its fragments."
    ConfirmedUpload {
        timestamp: Timestamp,
        is_replacement: bool,
    },
}

/// The header that the writer of `round` is about to sign. It authorizes no vote for that header.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Intent {
    pub round: WriterRound,
    pub header: StateHeader,
    pub kind: IntentKind,
    pub signature: Ed25519Signature,
}

impl Intent {
    pub fn sign(
        key: &impl AppSigner,
        network_id: NetworkId,
        round: WriterRound,
        header: StateHeader,
        kind: IntentKind,
    ) -> Self {
        let mut intent = Self {
            round,
            header,
            kind,
            signature: Ed25519Signature::ZERO,
        };
        intent.signature = (key.get_secret_key()).sign(&intent.encode_message(network_id));
        intent
    }

    pub fn is_confirmed(&self) -> bool {
        !matches!(self.kind, IntentKind::Prepared { .. })
    }

    /// Whether the header will be signed as a replacement.
    pub fn is_replacement(&self) -> bool {
        match self.kind {
            IntentKind::OrdinaryV3 => false,
            IntentKind::ReplacementV3(_) => true,
            IntentKind::Prepared { is_replacement, .. }
            | IntentKind::Confirmed { is_replacement, .. }
            | IntentKind::ConfirmedUpload { is_replacement, .. } => is_replacement,
        }
    }

    /// The start of the blob's retention. `None` in format version 3.
    pub fn get_timestamp(&self) -> Option<Timestamp> {
        match self.kind {
            IntentKind::OrdinaryV3 | IntentKind::ReplacementV3(_) => None,
            IntentKind::Prepared { timestamp, .. }
            | IntentKind::Confirmed { timestamp, .. }
            | IntentKind::ConfirmedUpload { timestamp, .. } => Some(timestamp),
        }
    }

    /// If this many validators refuse the round and lack the intent, its header was never signed on
    /// its strength, and never will be. `None` if it is confirmed.
    pub fn compute_drop_threshold(&self, thresholds: Thresholds) -> Option<usize> {
        match self.kind {
            IntentKind::Prepared { fast_quorum, .. } => {
                Some(thresholds.drop_threshold(fast_quorum.into()))
            }
            _ => None,
        }
    }

    fn get_rank(&self) -> (WriterRound, bool, Option<Timestamp>) {
        (self.round, self.is_confirmed(), self.get_timestamp())
    }

    /// Format version 3 stored a mark as an intent for a header that follows no head. It cancels the
    /// intents of lower rounds from the returned sequence on.
    pub fn get_first_cancelled_sequence(&self) -> Option<u64> {
        let cancellation = StateHeader {
            previous_header_hash: SubjectHash([0xff; 32]),
            blob_id: BlobId([0xff; 32]),
            state_root: StateRoot([0xff; 32]),
            ..self.header
        };
        (self.header.sequence.checked_sub(CANCELLATION_OFFSET))
            .filter(|_| self.header == cancellation)
    }

    fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        let fields = (self.round, self.header, &self.kind);
        encode(&("certda/v1/intent", network_id, fields))
    }

    /// Checks the signature and the delegation of the round too, unless it is `verified_round`.
    pub fn is_signed_by(
        &self,
        app_id: AppId,
        network_id: NetworkId,
        verified_round: Option<WriterRound>,
    ) -> bool {
        let message = self.encode_message(network_id);
        self.header.app_id == app_id
            && (verified_round == Some(self.round) || self.round.is_signed_by(app_id, network_id))
            && (self.round.signature.get_public_key(app_id))
                .is_valid_signature(&message, &self.signature)
    }
}

/// The highest known round and mark of an app, and the highest intent for each sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Intents {
    pub round: Option<WriterRound>,
    /// Ascending by sequence, unless it was received from a liar. None has a round below the mark's.
    #[borsh(deserialize_with = "deserialize_list::<MAX_INTENT_COUNT, _, _>")]
    pub accepted: Vec<Intent>,
    pub mark: Option<Mark>,
}

impl Intents {
    pub const EMPTY: Self = Self {
        round: None,
        accepted: Vec::new(),
        mark: None,
    };

    fn find_index(&self, sequence: u64) -> Result<usize, usize> {
        (self.accepted).binary_search_by_key(&sequence, |held| held.header.sequence)
    }

    pub fn get_at_sequence(&self, sequence: u64) -> Option<&Intent> {
        self.accepted.get(self.find_index(sequence).ok()?)
    }

    /// Whether an intent has the round and the header of `intent`.
    pub fn contains_intent(&self, intent: &Intent) -> bool {
        (self.get_at_sequence(intent.header.sequence))
            .is_some_and(|held| (held.round, held.header) == (intent.round, intent.header))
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
        self.mark.is_none_or(|mark| mark.round <= intent.round)
            && (self.get_at_sequence(intent.header.sequence))
                .is_none_or(|held| held.get_rank() < intent.get_rank())
    }

    /// Whether [`Self::apply_mark`] would store `mark`.
    pub fn is_new_mark(&self, mark: &Mark) -> bool {
        self.mark.is_none_or(|held| held.round < mark.round)
    }

    pub fn raise_round(&mut self, round: WriterRound) {
        self.round = self.round.max(Some(round));
    }

    pub fn insert_intent(&mut self, intent: &Intent) {
        if self.is_new_intent(intent) {
            self.raise_round(intent.round);
            match self.find_index(intent.header.sequence) {
                Ok(index) => self.accepted[index] = intent.clone(),
                // Most apps have one intent at a time, and `insert` would allocate space for four.
                Err(_) if self.accepted.is_empty() => self.accepted = vec![intent.clone()],
                Err(index) => self.accepted.insert(index, intent.clone()),
            }
        }
    }

    /// The caller has a head that reaches the mark's next sequence.
    pub fn apply_mark(&mut self, mark: &Mark) {
        if self.is_new_mark(mark) {
            self.raise_round(mark.round);
            self.mark = Some(*mark);
            self.accepted.retain(|held| held.round >= mark.round);
        }
    }

    pub fn remove_below(&mut self, next_sequence: u64) {
        (self.accepted).retain(|held| held.header.sequence >= next_sequence);
        if self.accepted.is_empty() {
            self.accepted.shrink_to_fit();
        }
    }
}

/// What a validator held when it promised to accept nothing of a lower round. Unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RoundPromise {
    /// Stands for the intents that it covers.
    pub head: Option<Certificate>,
    pub intents: Intents,
    pub locks: Locks,
    /// The one that the validator enforces, which may be later than the writer's.
    pub grant: Option<AppGrant>,
    /// The time from the acceptance of the mark in `intents` to this answer, on a monotonic clock.
    /// `None` if the validator's process has not accepted that mark from its writer.
    pub mark_age_ms: Option<u64>,
}
