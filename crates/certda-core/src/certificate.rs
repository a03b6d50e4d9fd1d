//! Certificates: a quorum's aggregate signature over a subject and a timestamp.

use crate::bls::G1Point;
use crate::{
    BlsSignature, MAX_VALIDATOR_COUNT, Network, PointError, SignatureHint, Statement, Subject,
    Thresholds, Timestamp, ValidatorIndex, Verified, VoteMessage,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// A set of validators: bit `i % 8` of byte `i / 8` stands for validator `i`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignerBitmap(
    #[borsh(
        deserialize_with = "crate::encoding::deserialize_list::<{ MAX_VALIDATOR_COUNT / 8 }, _, _>"
    )]
    pub Vec<u8>,
);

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

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate<S = Subject> {
    pub subject: S,
    pub timestamp: Timestamp,
    pub signers: SignerBitmap,
    pub signature: BlsSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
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
        let signature = self.decode_signature(network.thresholds(), None)?;
        if !signature.is_in_subgroup() {
            return Err(PointError::NotInSubgroup.into());
        }
        let message = VoteMessage::resolve_point(None, network.id(), &self);
        let keys = network.vote_keys();
        if keys
            .compute_residual(&self.signers, message, signature)
            .is_valid()
        {
            Ok(Verified::new_unchecked(self))
        } else {
            Err(CertificateError::InvalidSignature)
        }
    }

    /// Makes every check before those of the subgroup and the pairing, cheapest first.
    pub(crate) fn decode_signature(
        &self,
        thresholds: Thresholds,
        hint: Option<&SignatureHint>,
    ) -> Result<G1Point, CertificateError> {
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
        Ok(self.signature.decode_point(hint)?)
    }
}
