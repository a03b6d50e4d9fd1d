//! Drafts of an amendment, and the first round of signatures on them (A1, A2).

use crate::{
    Amendment, AmendmentError, AmendmentHash, Certificate, CommitStatement, Epoch, Network,
    NetworkId, Statement, Timestamp, Verified, Vote, VoteAggregator, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub amendment: Amendment,
    /// The time at which the draft was made, or just above the attempts before it. A retry has a later one.
    pub attempt: Timestamp,
}

/// The identity of a [`Draft`]. Ordered by attempt first.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct DraftId {
    pub attempt: Timestamp,
    pub amendment_hash: AmendmentHash,
}

impl Draft {
    pub fn compute_id(&self) -> DraftId {
        DraftId {
            attempt: self.attempt,
            amendment_hash: self.amendment.compute_hash(),
        }
    }

    pub fn create_statement(&self) -> ApprovalStatement {
        ApprovalStatement {
            amendment_hash: self.amendment.compute_hash(),
        }
    }

    /// Collects approvals into this draft's prepare certificate.
    pub fn create_aggregator(&self, network: Arc<Network>) -> VoteAggregator<ApprovalStatement> {
        VoteAggregator::new(network, self.create_statement(), self.attempt)
    }
}

/// What an approval signs. The attempt is its timestamp, since approvals may be days apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovalStatement {
    pub amendment_hash: AmendmentHash,
}

impl Statement for ApprovalStatement {
    fn encode_vote_message(
        &self,
        network_id: NetworkId,
        epoch: Epoch,
        attempt: Timestamp,
    ) -> Vec<u8> {
        encode(&(
            "certda/v1/approval",
            network_id,
            epoch.to_u64(),
            attempt,
            self,
        ))
    }
}

/// One validator's signature on a draft, in the epoch that the amendment ends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub draft: Draft,
    pub vote: Vote,
}

/// A quorum's approvals of one draft. Its timestamp is the attempt.
pub type PrepareCertificate = Certificate<ApprovalStatement>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreparedAmendment {
    pub amendment: Amendment,
    pub certificate: PrepareCertificate,
}

impl PreparedAmendment {
    /// Checks that the amendment is valid as the next one, and that the latest committee has approved it.
    pub fn verify(self, network: &Network) -> Result<Verified<Self>, AmendmentError> {
        network.verify_amendment(&self.amendment, &self.certificate, self.amendment_hash())?;
        Ok(Verified::new_unchecked(self))
    }

    pub fn attempt(&self) -> Timestamp {
        self.certificate.timestamp
    }

    pub fn amendment_hash(&self) -> AmendmentHash {
        self.certificate.subject.amendment_hash
    }

    pub fn draft_id(&self) -> DraftId {
        DraftId {
            attempt: self.attempt(),
            amendment_hash: self.amendment_hash(),
        }
    }

    /// The subject of the commits, for a [`VoteAggregator`].
    pub fn create_commit_statement(&self) -> CommitStatement {
        CommitStatement {
            attempt: self.attempt(),
            amendment_hash: self.amendment_hash(),
        }
    }
}
