//! Which valid certificates may be believed (H5, H6 and H8 of journal/epochs.md).
//!
//! The keys of an epoch before the previous one may have leaked, so its certificates are *old*: their
//! signatures prove nothing without a confirmation.

use crate::{
    Certificate, CertificateCopies, CertificateKey, CertificateTimes, Epoch, EpochAnswers, Network,
    StateHeader, Subject, Timestamp, Verified,
};
use borsh::{BorshDeserialize, BorshSerialize};

impl Network {
    /// Whether `epoch` precedes the previous one.
    pub fn is_old_epoch(&self, epoch: Epoch) -> bool {
        epoch.0 < self.epoch().0.saturating_sub(1)
    }
}

/// A certificate that may be stored, be reported, and move a head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedCertificate(Verified<Certificate>);

impl AcceptedCertificate {
    /// Accepts a certificate of the current or the previous epoch.
    #[expect(clippy::result_large_err, reason = "both variants have the same size")]
    pub fn from_recent(
        network: &Network,
        certificate: Verified<Certificate>,
    ) -> Result<Self, OldCertificate> {
        match network.is_old_epoch(certificate.epoch) {
            true => Err(OldCertificate(certificate)),
            false => Ok(Self(certificate)),
        }
    }

    /// Only for a certificate that this node accepted before it stored it, or has built from fresh votes.
    pub fn new_unchecked(certificate: Verified<Certificate>) -> Self {
        Self(certificate)
    }

    pub fn into_verified(self) -> Verified<Certificate> {
        self.0
    }
}

impl std::ops::Deref for AcceptedCertificate {
    type Target = Verified<Certificate>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// What a validator asks its peers about an old certificate. A peer that stores a certificate with the
/// same subject and timestamp answers each kind with the timestamp and the epoch of that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CertificateClaim {
    Stored(CertificateKey),
    /// Otherwise a peer answers with its head, if that has `header`. A lock confirms nothing.
    Head {
        header: StateHeader,
        timestamp: Timestamp,
    },
    /// Otherwise a peer answers with its last expired state, if that reaches the sequence of `header`,
    /// or with its state at that sequence. That proves no header.
    Expired {
        header: StateHeader,
        timestamp: Timestamp,
    },
}

impl CertificateClaim {
    pub fn for_inventory(certificate: &Certificate) -> Self {
        Self::Stored(CertificateKey::from_certificate(certificate))
    }

    pub fn for_head(certificate: &Certificate) -> Self {
        match (certificate.subject, certificate.timestamp) {
            (Subject::State(header), timestamp) => Self::Head { header, timestamp },
            _ => Self::for_inventory(certificate),
        }
    }

    pub fn for_expiry(certificate: &Certificate) -> Self {
        match (certificate.subject, certificate.timestamp) {
            (Subject::State(header), timestamp) => Self::Expired { header, timestamp },
            _ => Self::for_inventory(certificate),
        }
    }

    pub fn get_key(&self) -> CertificateKey {
        match *self {
            Self::Stored(key) => key,
            Self::Head { header, timestamp } | Self::Expired { header, timestamp } => {
                CertificateKey {
                    timestamp,
                    subject_hash: Subject::State(header).compute_hash(),
                }
            }
        }
    }
}

/// An old certificate with a valid signature. One that an app has sent is never confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OldCertificate(Verified<Certificate>);

impl OldCertificate {
    /// What to ask the validators about.
    pub fn certificate(&self) -> &Certificate {
        &self.0
    }

    /// H5 and H8 among validators. `get_times` returns an answer to a [`CertificateClaim`] about this
    /// certificate.
    pub fn confirm_claim<T>(
        &self,
        answers: &EpochAnswers<T>,
        get_times: impl Fn(&T) -> Option<CertificateTimes>,
    ) -> Option<AcceptedCertificate> {
        let network = answers.network();
        let copies = CertificateCopies::from_iter(answers.answers().values().filter_map(get_times));
        let support = copies.count_support(CertificateTimes::from_certificate(network, &self.0));
        (support > network.thresholds().max_faulty()).then(|| AcceptedCertificate(self.0.clone()))
    }

    /// Only for a forced recovery.
    pub fn accept_unchecked(self) -> AcceptedCertificate {
        AcceptedCertificate(self.0)
    }
}
