//! The facts that a validator writes to its log.

use crate::{
    AgreementState, AppGrant, AppId, AttestedHeader, BlobId, BlobProposal, Certificate, Debt,
    Delegation, EquivocationProof, Fragment, GrantStanding, Intent, Lock, Mark, SignedHeader,
    StateHeader, StateRenewal, Subject, Timestamp, WriterRound,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// Everything in a record was verified before it was written, except the signature of an intent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// This validator's fragment, to be kept for the retention period from `timestamp`.
    Fragment {
        fragment: Fragment,
        timestamp: Timestamp,
    },
    /// A later promise for a fragment that an earlier record holds.
    Promise {
        blob_id: BlobId,
        timestamp: Timestamp,
    },
    /// A lock of format version 1, which does not say whether it is a vote. Only read.
    LockV1(SignedHeader),
    Certificate(Certificate),
    Grant(AppGrant),
    Equivocation(EquivocationProof),
    Lock(Lock),
    /// A vote for a blob, which stays unresolved until a certificate or a settlement follows.
    BlobVote(BlobProposal),
    /// Of format versions 2 and 3. Only read.
    Fence {
        app_id: AppId,
        timestamp: Timestamp,
    },
    /// The unresolved vote for `subject`, at `timestamp` or before, needs no completion.
    Settlement {
        subject: Subject,
        timestamp: Timestamp,
    },
    AttestedHeader(AttestedHeader),
    /// Replaces the app's earlier debt.
    Debt {
        app_id: AppId,
        debt: Debt,
    },
    /// A promise to accept no intent of a lower round.
    Round(WriterRound),
    Intent(Intent),
    /// Stays unresolved until a state certificate that is as late, or a settlement, follows.
    StateRenewal(StateRenewal),
    /// Follows a head that reaches its next sequence.
    Mark(Mark),
    /// Removes this prepared intent, whose header was never signed on this validator's answer.
    IntentOmission(Intent),
    /// Removes the adopted binding lock on this header, which stands for no certified vote (S21).
    LockOmission(StateHeader),
    /// Ends the app's keys of a lower rank (S22).
    Delegation {
        app_id: AppId,
        delegation: Delegation,
    },
    /// Replaces the one with a lower `revision`.
    Agreement {
        revision: u64,
        state: Box<AgreementState>,
    },
    /// Takes the place of `Grant` once the network's admin key has changed.
    RankedGrant {
        grant: AppGrant,
        standing: GrantStanding,
    },
}

impl Record {
    /// The app whose [`AppState`](crate::AppState) this record can change.
    pub fn app_id(&self) -> Option<AppId> {
        match self {
            Self::Fragment { .. } | Self::Promise { .. } | Self::Agreement { .. } => None,
            Self::LockV1(signed_header) => Some(signed_header.header.app_id),
            Self::Certificate(certificate) => Some(certificate.subject.app_id()),
            Self::Grant(grant) | Self::RankedGrant { grant, .. } => Some(grant.app_id),
            Self::Equivocation(proof) => Some(proof.first.header.app_id),
            Self::Lock(lock) => Some(lock.header().app_id),
            Self::AttestedHeader(attested) => Some(attested.proposal.header().app_id),
            Self::Round(round) => Some(round.app_id),
            Self::Mark(mark) => Some(mark.round.app_id),
            Self::Intent(intent) | Self::IntentOmission(intent) => Some(intent.header.app_id),
            Self::LockOmission(header) => Some(header.app_id),
            Self::StateRenewal(renewal) => Some(renewal.proposal.header().app_id),
            Self::BlobVote(proposal) => Some(proposal.app_id),
            Self::Fence { app_id, .. } | Self::Debt { app_id, .. } => Some(*app_id),
            Self::Delegation { app_id, .. } => Some(*app_id),
            Self::Settlement { subject, .. } => Some(subject.app_id()),
        }
    }

    /// The delegation that this record puts in force: its own, or that of its signature.
    pub fn get_delegation(&self) -> Option<&Delegation> {
        let signature = match self {
            Self::Delegation { delegation, .. } => return Some(delegation),
            Self::Lock(lock) => &lock.proposal.signed_header.signature,
            Self::BlobVote(proposal) => proposal.get_signature()?,
            Self::Round(round) => &round.signature,
            Self::Intent(intent) => &intent.round.signature,
            Self::Mark(mark) => &mark.round.signature,
            _ => return None,
        };
        signature.delegation.as_ref()
    }

    /// Whether the loss of this record is a loss of locks (S10).
    pub fn is_lock_record(&self) -> bool {
        match self {
            Self::Certificate(certificate) => certificate.subject.state_header().is_some(),
            Self::LockV1(_) | Self::Lock(_) | Self::Grant(_) | Self::Equivocation(_) => true,
            Self::Round(_) | Self::Intent(_) | Self::Mark(_) | Self::Delegation { .. } => true,
            Self::Agreement { .. } | Self::RankedGrant { .. } => true,
            _ => false,
        }
    }
}
