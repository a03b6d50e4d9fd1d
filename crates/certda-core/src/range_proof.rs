//! A certificate, with an opening of a byte range of its blob.

use crate::{
    BlobId, Certificate, CertificateError, CodecError, Network, OpeningError, RangeError,
    RangeOpening, Subject, Verified,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Proves that a certified blob id commits to some bytes at an offset.
///
/// **It also verifies for an invalid encoding,** whose bytes no reader can get.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    /// Of a blob or a state.
    pub certificate: Certificate,
    pub opening: RangeOpening,
}

/// What a valid [`RangeProof`] states. The blob may still be an invalid encoding.
#[derive(Clone, Debug)]
pub struct VerifiedRange {
    pub certificate: Verified<Certificate>,
    pub blob_size: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

/// Why a [`RangeProof`] cannot be built, or does not verify.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RangeProofError {
    #[error("the certificate states that blob {0} is an invalid encoding, which has no bytes")]
    InvalidEncodingSubject(BlobId),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Opening(#[from] OpeningError),
    #[error(transparent)]
    Codec(#[from] CodecError),
    #[error("the bytes have blob id {actual}, and the certificate has {expected}")]
    WrongBytes { expected: BlobId, actual: BlobId },
}

impl From<RangeError> for RangeProofError {
    fn from(error: RangeError) -> Self {
        Self::Opening(error.into())
    }
}

impl RangeProof {
    /// Proves `length` bytes at `offset` of `blob`, the whole blob of `certificate`. This encodes
    /// the blob, because the Merkle path includes hashes of its parity.
    pub fn build(
        network: &Network,
        certificate: Verified<Certificate>,
        blob: Bytes,
        offset: u64,
        length: u64,
    ) -> Result<Self, RangeProofError> {
        let expected = get_opened_blob_id(&certificate.subject)?;
        let blob = (network.codec()).encode_stored_blob(certificate.subject.app_id(), blob)?;
        let actual = blob.blob_id();
        if actual != expected {
            return Err(RangeProofError::WrongBytes { expected, actual });
        }
        Ok(Self {
            certificate: certificate.into_inner(),
            opening: blob.open_range(offset, length)?,
        })
    }

    pub fn verify(self, network: &Network) -> Result<VerifiedRange, RangeProofError> {
        let certificate = self.certificate.verify(network)?;
        let blob_id = get_opened_blob_id(&certificate.subject)?;
        Ok(VerifiedRange {
            bytes: network.codec().verify_opening(blob_id, &self.opening)?,
            certificate,
            blob_size: self.opening.header.size,
            offset: self.opening.offset,
        })
    }
}

fn get_opened_blob_id(subject: &Subject) -> Result<BlobId, RangeProofError> {
    match subject {
        Subject::InvalidEncoding { blob_id, .. } => {
            Err(RangeProofError::InvalidEncodingSubject(*blob_id))
        }
        _ => Ok(subject.blob_id()),
    }
}
