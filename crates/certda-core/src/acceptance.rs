//! Which valid certificates may be believed (H5, H6 and H8 of journal/epochs.md).
//!
//! The keys of an epoch before the previous one may have leaked, so its certificates are *old*: their
//! signatures prove nothing without a confirmation.

use crate::{
    Certificate, CertificateKey, Epoch, EpochAnswers, InvalidEncodingProof, Network, StateHeader,
    Subject, Timestamp, ValidatorIndex, Verified,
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
/// same subject and timestamp confirms each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CertificateClaim {
    Stored(CertificateKey),
    /// So does one that has `header` as its head, from `timestamp` or later. A lock confirms nothing.
    Head {
        header: StateHeader,
        timestamp: Timestamp,
    },
    /// So does one whose last expired state reaches the sequence of `header`. That proves no header.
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

    /// H5 and H8 among validators: `f + 1` answers confirm a [`CertificateClaim`] about this certificate.
    pub fn confirm_claim<T>(
        &self,
        answers: &EpochAnswers<T>,
        is_confirmation: impl Fn(&T) -> bool,
    ) -> Option<AcceptedCertificate> {
        self.accept_if(answers.is_confirmed(is_confirmation))
    }

    /// Only for a forced recovery.
    pub fn accept_unchecked(self) -> AcceptedCertificate {
        AcceptedCertificate(self.0)
    }

    /// H5: `f + 1` answers have this header as their head. `get_head` must not return a lock.
    pub fn confirm_head<T>(
        &self,
        answers: &EpochAnswers<T>,
        get_head: impl Fn(&T) -> Option<&StateHeader>,
    ) -> Option<AcceptedCertificate> {
        let header = self.0.subject.state_header()?;
        self.accept_if(answers.is_confirmed(|answer| get_head(answer) == Some(header)))
    }

    /// H8: `f + 1` answers store a certificate with this subject and timestamp. That cannot move a
    /// head, so a state must also be the app's `accepted_head`, or be below it.
    pub fn confirm_stored<T>(
        &self,
        answers: &EpochAnswers<T>,
        contains_key: impl Fn(&T, &CertificateKey) -> bool,
        accepted_head: Option<&StateHeader>,
    ) -> Option<AcceptedCertificate> {
        let is_covered = self.0.subject.state_header().is_none_or(|header| {
            accepted_head.is_some_and(|head| {
                head == header || (head.app_id == header.app_id && head.sequence > header.sequence)
            })
        });
        let key = CertificateKey::from_certificate(&self.0);
        self.accept_if(is_covered && answers.is_confirmed(|answer| contains_key(answer, &key)))
    }

    /// H8: the hashes lead from this state through the ascending `intermediate_headers` to `descendant`.
    pub fn confirm_ancestor(
        &self,
        intermediate_headers: &[StateHeader],
        descendant: &AcceptedCertificate,
    ) -> Option<AcceptedCertificate> {
        let (first, last) = (
            self.0.subject.state_header()?,
            descendant.subject.state_header()?,
        );
        let chain = [first]
            .into_iter()
            .chain(intermediate_headers)
            .chain([last]);
        self.accept_if(chain.is_sorted_by(|previous, next| next.is_successor_of(Some(previous))))
    }

    /// H8: `proof` is the content of the blob that this certificate names, and is about its invalid blob.
    /// This encodes the proof.
    pub fn confirm_invalid_encoding(
        &self,
        network: &Network,
        proof: &Verified<InvalidEncodingProof>,
    ) -> Option<AcceptedCertificate> {
        let (codec, header) = (network.codec(), proof.fragments.first()?.header);
        let proven_subject = Subject::InvalidEncoding {
            app_id: header.app_id,
            blob_id: codec.compute_blob_id(&header),
            proof_blob_id: codec.encode_proof_blob(proof).ok()?.blob_id(),
        };
        self.accept_if(proven_subject == self.0.subject)
    }

    fn accept_if(&self, is_confirmed: bool) -> Option<AcceptedCertificate> {
        is_confirmed.then(|| AcceptedCertificate(self.0.clone()))
    }
}

/// What the answers of one epoch show about one app's head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeadSelection {
    /// The highest accepted head.
    pub head: Option<AcceptedCertificate>,
    /// The validators whose heads are not above `head`, ascending. Only their answers count (H6).
    pub counted_validators: Vec<ValidatorIndex>,
}

/// Applies H5 and H6. `get_head` returns an answer's state certificate of the app, and `known_head`
/// is the one that this node has accepted before.
pub fn select_head<T>(
    answers: &EpochAnswers<T>,
    get_head: impl Fn(&T) -> Option<&Verified<Certificate>>,
    known_head: Option<AcceptedCertificate>,
) -> HeadSelection {
    let get_sequence = |head: Option<&Verified<Certificate>>| {
        head?.subject.state_header().map(|header| header.sequence)
    };
    let mut head = known_head;
    for candidate in answers.answers().values().filter_map(&get_head) {
        if get_sequence(Some(candidate)) > get_sequence(head.as_deref()) {
            let accepted = AcceptedCertificate::from_recent(answers.network(), candidate.clone())
                .map_or_else(
                    |old| {
                        old.confirm_head(answers, |answer| get_head(answer)?.subject.state_header())
                    },
                    Some,
                );
            head = accepted.or(head);
        }
    }
    let counted_validators = (answers.answers().iter())
        .filter(|(_, answer)| get_sequence(get_head(answer)) <= get_sequence(head.as_deref()))
        .map(|(validator, _)| *validator)
        .collect();
    HeadSelection {
        head,
        counted_validators,
    }
}
