//! Why a validator did not carry out a request.

use crate::{AppId, BlobId, Certificate, StateProposal, Timestamp, WriterRound};
use borsh::{BorshDeserialize, BorshSerialize};

/// A refusal is one validator's word. Only the certificates and signed headers in it prove
/// anything, and only after verification.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("malformed request: {cause}")]
    MalformedRequest { cause: String },
    #[error("frame of {size} bytes exceeds this connection's limit of {max_size} bytes")]
    FrameTooLarge { size: u64, max_size: u64 },
    #[error("the grant of app {app_id} is not signed by this network's admin key")]
    InvalidGrant { app_id: AppId },
    #[error("the authentication signature is invalid for this network and connection")]
    InvalidAuthentication,
    #[error("unknown app {app_id}: it has not presented a valid grant on this connection")]
    UnknownApp { app_id: AppId },
    #[error("this request is only for authenticated validators")]
    NotAValidator,
    #[error("the proposal does not have the signature of app {app_id} for this network")]
    InvalidAppSignature { app_id: AppId },
    #[error("blob of {size} bytes exceeds the network's limit of {max_size} bytes")]
    BlobTooLarge { size: u64, max_size: u64 },
    #[error("invalid fragment or proof: {cause}")]
    InvalidFragment { cause: String },
    #[error("invalid certificate: {cause}")]
    InvalidCertificate { cause: String },
    #[error("no fragment of blob {blob_id} is stored")]
    MissingFragment { blob_id: BlobId },
    #[error(
        "the predecessor has neither a certificate nor a recent vote here; the next sequence is {next_sequence}"
    )]
    MissingPredecessor { next_sequence: u64 },
    #[error("previous_header_hash is not the hash of the certified predecessor")]
    WrongPredecessor,
    #[error("another header is certified at this or a later sequence")]
    SequenceCertified { head: Box<Certificate> },
    #[error("another header is locked at sequence {}", lock.header().sequence)]
    Locked { lock: Box<StateProposal> },
    #[error("timestamp is outside the vote window; the validator's time is {validator_time}")]
    OutsideVoteWindow { validator_time: Timestamp },
    #[error("the validator is catching up")]
    CatchingUp,
    #[error("the app's quota is exhausted; retry after {retry_after_ms} ms")]
    QuotaExceeded { retry_after_ms: u64 },
    #[error("the validator is overloaded; retry later")]
    Overloaded,
    #[error("the validator's disk is full")]
    DiskFull,
    #[error("the validator's storage failed: {cause}")]
    StorageFailed { cause: String },
    #[error("the validator is shutting down")]
    ShuttingDown,
    #[error("the app has withdrawn the headers that it signed up to {fence}")]
    Fenced { fence: Timestamp },
    #[error(
        "{count} earlier proposals of the app have no certificate; retry once they are resolved"
    )]
    TooManyUnresolved { count: u32 },
    #[error("another writer of the app has taken round {}", promised.number)]
    StaleRound { promised: Box<WriterRound> },
    #[error("the app has announced a replacement of this header")]
    Replaced,
    #[error(
        "the request is for epoch {request_epoch}, but the validator is in epoch {validator_epoch}"
    )]
    WrongEpoch {
        request_epoch: u32,
        validator_epoch: u32,
    },
    #[error("the network's admin has revoked the app's grant")]
    Revoked,
    #[error("the app has replaced this key, by the delegation with serial number {serial_number}")]
    KeyReplaced { serial_number: u64 },
    /// A rule of the choice of an amendment. With `is_temporary`, the same request may succeed later.
    #[error("{cause}")]
    Agreement { cause: String, is_temporary: bool },
}

/// In bytes. Holds the message of an I/O error with its path.
const MAX_CAUSE_LENGTH: usize = 512;

impl Refusal {
    /// Bounds the free text, since a caller may keep every validator's refusal of every request.
    pub fn truncate_cause(mut self) -> Self {
        if let Self::MalformedRequest { cause }
        | Self::InvalidFragment { cause }
        | Self::InvalidCertificate { cause }
        | Self::Agreement { cause, .. }
        | Self::StorageFailed { cause } = &mut self
        {
            let characters = cause.char_indices();
            let kept = characters.take_while(|(offset, _)| *offset < MAX_CAUSE_LENGTH);
            *cause = kept.map(|(_, character)| character).collect();
        }
        self
    }

    /// A stable name for metrics and machine-readable output.
    pub const fn reason_code(&self) -> &'static str {
        match self {
            Self::MalformedRequest { .. } => "malformed_request",
            Self::FrameTooLarge { .. } => "frame_too_large",
            Self::InvalidGrant { .. } => "invalid_grant",
            Self::InvalidAuthentication => "invalid_authentication",
            Self::UnknownApp { .. } => "unknown_app",
            Self::NotAValidator => "not_a_validator",
            Self::InvalidAppSignature { .. } => "invalid_app_signature",
            Self::BlobTooLarge { .. } => "blob_too_large",
            Self::InvalidFragment { .. } => "invalid_fragment",
            Self::InvalidCertificate { .. } => "invalid_certificate",
            Self::MissingFragment { .. } => "missing_fragment",
            Self::MissingPredecessor { .. } => "missing_predecessor",
            Self::WrongPredecessor => "wrong_predecessor",
            Self::SequenceCertified { .. } => "sequence_certified",
            Self::Locked { .. } => "locked",
            Self::OutsideVoteWindow { .. } => "outside_vote_window",
            Self::CatchingUp => "catching_up",
            Self::QuotaExceeded { .. } => "quota_exceeded",
            Self::Overloaded => "overloaded",
            Self::DiskFull => "disk_full",
            Self::StorageFailed { .. } => "storage_failed",
            Self::ShuttingDown => "shutting_down",
            Self::Fenced { .. } => "fenced",
            Self::TooManyUnresolved { .. } => "too_many_unresolved",
            Self::StaleRound { .. } => "stale_round",
            Self::Replaced => "replaced",
            Self::WrongEpoch { .. } => "wrong_epoch",
            Self::Revoked => "revoked",
            Self::KeyReplaced { .. } => "key_replaced",
            Self::Agreement { .. } => "agreement",
        }
    }
}
