//! The core's errors with the reason codes of the client's `VerificationError`.

use certda_core::{
    AmendmentError, ArtifactError, CertificateError, CodecError, ConfirmationError, DecodeError,
    NetworkError, OpeningError, RangeProofError,
};
use serde::Serialize;
use std::fmt::Display;

#[derive(Serialize)]
pub struct Failure {
    reason: &'static str,
    message: String,
}

impl Failure {
    pub fn new(reason: &'static str, message: impl Display) -> Self {
        let message = message.to_string();
        Self { reason, message }
    }
}

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        Self::new("malformed", error)
    }
}

impl From<NetworkError> for Failure {
    fn from(error: NetworkError) -> Self {
        Self::new("invalid_network", error)
    }
}

impl From<AmendmentError> for Failure {
    fn from(error: AmendmentError) -> Self {
        match error {
            AmendmentError::Conflict { .. } => Self::new("conflicting_amendment", error),
            _ => Self::new("invalid_amendment", error),
        }
    }
}

impl From<CodecError> for Failure {
    fn from(error: CodecError) -> Self {
        Self::new("wrong_blob_id", error)
    }
}

impl From<CertificateError> for Failure {
    fn from(error: CertificateError) -> Self {
        let reason = match error {
            CertificateError::UnknownEpoch { .. } => "unknown_epoch",
            CertificateError::BitmapLength { .. } => "bitmap_length",
            CertificateError::UnknownSigner { .. } => "unknown_signer",
            CertificateError::TooFewSigners { .. } => "too_few_signers",
            CertificateError::InvalidPoint(_) => "invalid_point",
            CertificateError::InvalidSignature => "invalid_signature",
        };
        Self::new(reason, error)
    }
}

impl From<ConfirmationError> for Failure {
    fn from(error: ConfirmationError) -> Self {
        match error {
            ConfirmationError::UnknownEpoch(_) => Self::new("unknown_epoch", error),
            _ => Self::new("invalid_signature", error),
        }
    }
}

impl From<ArtifactError> for Failure {
    fn from(error: ArtifactError) -> Self {
        let reason = match error {
            ArtifactError::WrongMagic => "wrong_magic",
            ArtifactError::Truncated { .. } => "truncated",
            ArtifactError::UnsupportedVersion(_) => "unsupported_version",
            ArtifactError::WrongNetwork { .. } => "wrong_network",
            _ => "malformed",
        };
        Self::new(reason, error)
    }
}

impl From<RangeProofError> for Failure {
    fn from(error: RangeProofError) -> Self {
        let reason = match error {
            RangeProofError::Certificate(error) => return error.into(),
            RangeProofError::InvalidEncodingSubject(_) => "wrong_subject",
            RangeProofError::Opening(OpeningError::Range(_)) => "invalid_range",
            RangeProofError::Opening(OpeningError::WrongDataLength { .. }) => "wrong_data_length",
            RangeProofError::Opening(OpeningError::WrongRoot) => "wrong_root",
            _ => "wrong_blob_id",
        };
        Self::new(reason, error)
    }
}
