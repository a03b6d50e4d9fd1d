//! Small names for what an app signs, which the models keep in their states.

use crate::fixtures::*;
use certda_core::{
    AppId, BlobId, Intent, IntentKind, LOCK_WINDOW, Lock, LockKind, Record, StateHeader, StateRoot,
    SubjectHash, Timestamp,
};

/// The name of a header, as in [`create_header`]. The empty path is the predecessor of sequence 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Path([u8; 8]);

impl Path {
    pub fn new(path: &str) -> Self {
        path.bytes().fold(Self::default(), Self::append_letter)
    }

    pub fn from_header(header: &StateHeader) -> Self {
        Self(
            *header
                .state_root
                .0
                .first_chunk()
                .expect("a state root has 32 bytes"),
        )
    }

    pub fn truncate_to(mut self, length: usize) -> Self {
        self.0[length..].fill(0);
        self
    }

    pub fn append_letter(mut self, letter: u8) -> Self {
        self.0[self.len()] = letter;
        self
    }

    /// Also the sequence of its successors.
    pub fn len(self) -> usize {
        self.0.iter().take_while(|letter| **letter != 0).count()
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0[..self.len()]).expect("letters are ASCII")
    }

    pub fn starts_with(self, ancestor: Self) -> bool {
        self.0.starts_with(&ancestor.0[..ancestor.len()])
    }

    pub fn is_successor_of(self, previous: Self) -> bool {
        self.len() == previous.len() + 1 && self.starts_with(previous)
    }
}

impl std::fmt::Debug for Path {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignedPath {
    pub path: Path,
    pub timestamp: u8,
    pub is_replacement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum IntentStage {
    Prepared {
        fast_quorum: u8,
        timestamp: u8,
    },
    Confirmed,
    ConfirmedUpload,
    /// Of format version 3.
    Stored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IntendedPath {
    pub path: Path,
    pub round: u8,
    pub is_replacement: bool,
    pub stage: IntentStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Certificate(Path),
    Mark {
        round: u8,
        head: Path,
        replacement_end: u8,
    },
    Intent(IntendedPath),
    /// Of format version 3, from sequence 0 on.
    Cancellation {
        round: u8,
    },
    Proposal(SignedPath),
    /// A denial of format version 3.
    Fence {
        timestamp: u8,
    },
}

impl IntendedPath {
    fn create_intent(self) -> Intent {
        let is_replacement = self.is_replacement;
        let intent = create_intent(self.path.as_str(), self.round, is_replacement);
        let kind = match self.stage {
            IntentStage::Confirmed => return intent,
            IntentStage::ConfirmedUpload => IntentKind::ConfirmedUpload {
                timestamp: intent.get_timestamp().unwrap_or_default(),
                is_replacement,
            },
            IntentStage::Prepared {
                fast_quorum,
                timestamp,
            } => IntentKind::Prepared {
                timestamp: Timestamp(timestamp.into()),
                is_replacement,
                fast_quorum: fast_quorum.into(),
            },
            IntentStage::Stored if is_replacement => {
                let denials = create_certificate((AppId::ZERO, intent.header.sequence));
                IntentKind::ReplacementV3(Box::new(denials))
            }
            IntentStage::Stored => IntentKind::OrdinaryV3,
        };
        Intent { kind, ..intent }
    }
}

impl Message {
    /// What a validator stores if it accepts the message. A mark follows its head.
    pub fn list_records(self) -> Vec<Record> {
        match self {
            Self::Certificate(path) if path.len() == 0 => Vec::new(),
            Self::Certificate(path) => vec![create_head_record(path.as_str())],
            Self::Mark {
                round,
                head,
                replacement_end,
            } => {
                let mark = create_mark(round, head.len() as u64, replacement_end.into());
                [
                    Self::Certificate(head).list_records(),
                    vec![Record::Mark(mark)],
                ]
                .concat()
            }
            Self::Intent(intended) => vec![Record::Intent(intended.create_intent())],
            Self::Cancellation { round } => vec![Record::Intent(Intent {
                header: StateHeader {
                    sequence: LOCK_WINDOW - 1,
                    previous_header_hash: SubjectHash([0xff; 32]),
                    blob_id: BlobId([0xff; 32]),
                    state_root: StateRoot([0xff; 32]),
                    ..create_header("a")
                },
                kind: IntentKind::OrdinaryV3,
                ..create_intent("a", round, false)
            })],
            Self::Proposal(signed) => {
                let timestamp = Timestamp((signed.timestamp % KEY_STEP).into());
                let mut proposal =
                    create_proposal(signed.path.as_str(), timestamp, signed.is_replacement)
                        .into_inner();
                proposal.signed_header.signature = create_signature(signed.timestamp);
                vec![Record::Lock(Lock {
                    proposal,
                    kind: LockKind::Own,
                })]
            }
            Self::Fence { timestamp } => vec![create_fence(Timestamp(timestamp.into()))],
        }
    }
}
