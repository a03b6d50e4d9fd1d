//! The self-describing file format of certificates and proofs.

use crate::{
    BlobId, Certificate, CertificateError, CodecError, DecodeError, Epoch, EquivocationProof,
    EquivocationProofError, HexError, InvalidEncodingProof, KeyRank, Network, NetworkId,
    RangeProof, RangeProofError, Verified, VerifiedRange, decode, encode, parse_hex,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::Read;

/// Not a hex string, so the binary and the text form cannot be confused.
const MAGIC: [u8; 6] = *b"certda";
/// Has no epoch, and is written whenever that is 0, so that released verifiers read the file.
const FIRST_FORMAT_VERSION: u8 = 1;
/// For a certificate of a later epoch or a writer key's signature, and only for those: each artifact has one encoding.
const FORMAT_VERSION: u8 = 2;

/// The variant's index is the file's kind byte.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "one is decoded for each file")]
pub enum Artifact {
    Certificate(Certificate),
    InvalidEncodingProof(InvalidEncodingProof),
    EquivocationProof(EquivocationProof),
    RangeProof(RangeProof),
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "one is decoded for each file")]
pub enum VerifiedArtifact {
    Certificate(Verified<Certificate>),
    InvalidEncodingProof(BlobId, Verified<InvalidEncodingProof>),
    EquivocationProof(Verified<EquivocationProof>),
    /// The blob may still be an invalid encoding.
    RangeProof(VerifiedRange),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ArtifactError {
    #[error(
        "not a certificate or proof in binary or ASCII hex (of a JSON result, pass the `certificate` field): {0}"
    )]
    InvalidHex(#[from] HexError),
    #[error("not a certificate or proof: the hex text does not encode the \"certda\" prefix")]
    WrongMagic,
    #[error("certificate or proof is truncated after {size} bytes")]
    Truncated { size: usize },
    #[error(
        "certificate or proof has format version {0}, and this build reads versions 1 to {FORMAT_VERSION}"
    )]
    UnsupportedVersion(u8),
    #[error("certificate or proof is for network {actual}, expected network {expected}")]
    WrongNetwork {
        expected: NetworkId,
        actual: NetworkId,
    },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("invalid encoding proof does not hold: {0}")]
    InvalidEncodingProof(#[from] CodecError),
    #[error("equivocation proof does not hold: {0}")]
    EquivocationProof(#[from] EquivocationProofError),
    #[error("range proof does not hold: {0}")]
    RangeProof(#[from] RangeProofError),
}

impl Artifact {
    /// Magic, format version, `network_id`, kind, body.
    pub fn to_bytes(&self, network_id: NetworkId) -> Vec<u8> {
        encode(&(MAGIC, self.get_format_version(), network_id, self))
    }

    /// Parses the binary form or its hex text, and checks that it is for `network_id`.
    pub fn from_bytes(bytes: &[u8], network_id: NetworkId) -> Result<Self, ArtifactError> {
        if has_magic(bytes) {
            return Self::from_binary(bytes, network_id);
        }
        let binary = parse_hex(&String::from_utf8_lossy(bytes))?;
        if !has_magic(&binary) {
            return Err(ArtifactError::WrongMagic);
        }
        Self::from_binary(&binary, network_id)
    }

    pub fn verify(self, network: &Network) -> Result<VerifiedArtifact, ArtifactError> {
        Ok(match self {
            Self::Certificate(certificate) => {
                VerifiedArtifact::Certificate(certificate.verify(network)?)
            }
            Self::InvalidEncodingProof(proof) => {
                let (blob_id, proof) = network.codec().verify_proof(proof)?;
                VerifiedArtifact::InvalidEncodingProof(blob_id, proof)
            }
            Self::EquivocationProof(proof) => {
                VerifiedArtifact::EquivocationProof(proof.verify(network.id())?)
            }
            Self::RangeProof(proof) => VerifiedArtifact::RangeProof(proof.verify(network)?),
        })
    }

    /// The epoch of the certificate in this artifact, if it has one.
    pub fn get_epoch(&self) -> Option<Epoch> {
        match self {
            Self::Certificate(certificate) => Some(certificate.epoch),
            Self::RangeProof(proof) => Some(proof.certificate.epoch),
            Self::InvalidEncodingProof(_) | Self::EquivocationProof(_) => None,
        }
    }

    fn get_format_version(&self) -> u8 {
        if let Self::EquivocationProof(proof) = self
            && proof.get_key_rank() != Some(KeyRank::APP_KEY)
        {
            return FORMAT_VERSION;
        }
        match self.get_epoch() {
            None | Some(Epoch::FIRST) => FIRST_FORMAT_VERSION,
            Some(_) => FORMAT_VERSION,
        }
    }

    fn from_binary(bytes: &[u8], expected: NetworkId) -> Result<Self, ArtifactError> {
        let truncated = || ArtifactError::Truncated { size: bytes.len() };
        let (&[.., version], rest) = bytes
            .split_first_chunk::<{ MAGIC.len() + 1 }>()
            .ok_or_else(truncated)?;
        if !(FIRST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(ArtifactError::UnsupportedVersion(version));
        }
        let (network_id, body) = rest.split_first_chunk().ok_or_else(truncated)?;
        let actual = NetworkId(*network_id);
        if actual != expected {
            return Err(ArtifactError::WrongNetwork { expected, actual });
        }
        let artifact: Self = decode(body).map_err(|error| {
            if is_truncated(body) {
                truncated()
            } else {
                error.into()
            }
        })?;
        let expected_version = artifact.get_format_version();
        if version != expected_version {
            return Err(ArtifactError::Malformed(DecodeError {
                type_name: "Artifact",
                cause: format!(
                    "format version is {version}, expected {expected_version} for its content"
                ),
            }));
        }
        Ok(artifact)
    }
}

/// Whether `bytes` starts with the magic, or ends within it.
fn has_magic(bytes: &[u8]) -> bool {
    bytes.starts_with(&MAGIC) || MAGIC.starts_with(bytes)
}

/// Whether decoding `body` reads past its end, which shows as the consumption of an appended byte.
fn is_truncated(body: &[u8]) -> bool {
    let mut reader = body.chain(&[0][..]);
    let _ = Artifact::deserialize_reader(&mut reader);
    reader.get_ref().1.is_empty()
}
