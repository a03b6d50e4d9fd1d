//! Certificates: a quorum's aggregate signature over a subject and a timestamp.

use crate::bls::{G1Point, hash_message};
use crate::{
    BlsSignature, Committee, Epoch, MAX_VALIDATOR_COUNT, Network, NetworkId, PointError, Statement,
    Subject, Thresholds, Timestamp, ValidatorIndex, Verified,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

const MAX_BITMAP_BYTES: usize = MAX_VALIDATOR_COUNT / 8;

/// A set of validators: bit `i % 8` of byte `i / 8` stands for validator `i`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignerBitmap(pub Vec<u8>);

impl SignerBitmap {
    pub fn from_signers(
        thresholds: Thresholds,
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Self {
        let mut bytes = vec![0; thresholds.validator_count().div_ceil(8)];
        for signer in signers {
            if let Some(byte) = bytes.get_mut(signer.to_usize() / 8) {
                *byte |= 1 << (signer.0 % 8);
            }
        }
        Self(bytes)
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0
            .get(validator.to_usize() / 8)
            .is_some_and(|byte| byte >> (validator.0 % 8) & 1 == 1)
    }

    pub fn signer_count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

/// Encoded as `subject`, `timestamp`, the bitmap's length as a `u16`, `epoch`, the bitmap and
/// `signature`. The first releases wrote that length as a `u32`, so their certificates are of epoch 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Certificate<S = Subject> {
    pub subject: S,
    pub timestamp: Timestamp,
    /// Names the committee that `signers` refers to.
    pub epoch: Epoch,
    pub signers: SignerBitmap,
    pub signature: BlsSignature,
}

impl<S: BorshSerialize> BorshSerialize for Certificate<S> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let bitmap_length = u16::try_from(self.signers.0.len()).map_err(io::Error::other)?;
        (&self.subject, self.timestamp, bitmap_length, self.epoch).serialize(writer)?;
        writer.write_all(&self.signers.0)?;
        self.signature.serialize(writer)
    }
}

impl<S: BorshDeserialize> BorshDeserialize for Certificate<S> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (subject, timestamp, bitmap_length, epoch): (_, _, u16, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        if usize::from(bitmap_length) > MAX_BITMAP_BYTES {
            let message = format!(
                "signer bitmap of {bitmap_length} bytes exceeds the limit of {MAX_BITMAP_BYTES}"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut bitmap = vec![0; bitmap_length.into()];
        reader.read_exact(&mut bitmap)?;
        Ok(Self {
            subject,
            timestamp,
            epoch,
            signers: SignerBitmap(bitmap),
            signature: BlsSignature::deserialize_reader(reader)?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// No proof that the certificate is invalid: the verifier may lack an amendment.
    #[error(
        "certificate is of epoch {epoch}, and the network file ends at epoch {latest_epoch}: a newer file may verify it"
    )]
    UnknownEpoch { epoch: Epoch, latest_epoch: Epoch },
    #[error("certificate's signer bitmap has {actual} bytes, expected {expected}")]
    BitmapLength { expected: usize, actual: usize },
    #[error("certificate's signer bitmap has a bit set beyond the {validator_count} validators")]
    UnknownSigner { validator_count: usize },
    #[error("certificate has {signer_count} signers, and the quorum is {quorum}")]
    TooFewSigners { signer_count: usize, quorum: usize },
    #[error("certificate's aggregate signature {0}")]
    InvalidPoint(#[from] PointError),
    #[error("certificate's aggregate signature is invalid")]
    InvalidSignature,
}

impl<S: Statement> Certificate<S> {
    pub fn verify(self, network: &Network) -> Result<Verified<Self>, CertificateError> {
        let committee = self.check_committee(network)?;
        let signature = G1Point::decompress(&self.signature.0)?;
        let message = hash_message(&self.encode_message(network.id()));
        let keys = committee.vote_keys();
        if keys
            .compute_residual(&self.signers, message, signature)
            .is_valid()
        {
            Ok(Verified::new_unchecked(self))
        } else {
            Err(CertificateError::InvalidSignature)
        }
    }

    /// Whether `verify` fails whatever the network's id, keys and size.
    pub fn is_invalid_on_every_network(&self) -> bool {
        let mut all_thresholds = (0..=MAX_VALIDATOR_COUNT).flat_map(Thresholds::new);
        all_thresholds.all(|thresholds| self.check_signers(thresholds).is_err())
            || G1Point::decompress(&self.signature.0).is_err()
    }

    /// The message that the signature is over.
    pub(crate) fn encode_message(&self, network_id: NetworkId) -> Vec<u8> {
        self.subject
            .encode_vote_message(network_id, self.epoch, self.timestamp)
    }

    /// Makes every check that does not involve the signature, and returns the committee of `epoch`.
    pub(crate) fn check_committee<'a>(
        &self,
        network: &'a Network,
    ) -> Result<&'a Committee, CertificateError> {
        self.check_signers(network.thresholds())?;
        let (epoch, latest_epoch) = (self.epoch, network.epoch());
        (network.get_committee(epoch)).ok_or(CertificateError::UnknownEpoch {
            epoch,
            latest_epoch,
        })
    }

    fn check_signers(&self, thresholds: Thresholds) -> Result<(), CertificateError> {
        let validator_count = thresholds.validator_count();
        let (expected, actual) = (validator_count.div_ceil(8), self.signers.0.len());
        if actual != expected {
            return Err(CertificateError::BitmapLength { expected, actual });
        }
        let signer_count = self.signers.signer_count();
        let members = thresholds.validator_indexes();
        if members
            .filter(|member| self.signers.contains(*member))
            .count()
            != signer_count
        {
            return Err(CertificateError::UnknownSigner { validator_count });
        }
        let quorum = thresholds.quorum();
        if signer_count < quorum {
            return Err(CertificateError::TooFewSigners {
                signer_count,
                quorum,
            });
        }
        Ok(())
    }
}
