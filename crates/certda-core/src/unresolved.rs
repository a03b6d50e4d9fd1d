//! A validator's votes, apart from its locks, for which it has seen no certificate (S15).

use crate::{BlobId, BlobProposal, Certificate, StateHeader, StateProposal, Subject, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// For one app. A certificate that the app hides may hold any of these votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct UnresolvedVotes {
    /// The latest proposal of each blob.
    pub blobs: BTreeMap<BlobId, BlobProposal>,
    /// Locks that a certificate at a later sequence ended. They are final if they are its ancestors.
    pub ancestors: BTreeMap<StateHeader, StateProposal>,
}

impl UnresolvedVotes {
    pub const EMPTY: Self = Self {
        blobs: BTreeMap::new(),
        ancestors: BTreeMap::new(),
    };

    pub fn is_new_blob_vote(&self, proposal: &BlobProposal) -> bool {
        (self.blobs.get(&proposal.blob_id)).is_none_or(|held| held.timestamp < proposal.timestamp)
    }

    pub(crate) fn apply_certificate(&mut self, certificate: &Certificate) {
        self.remove_blob_vote(certificate.subject.blob_id(), certificate.timestamp);
        self.remove_blob_vote(certificate.subject.stored_blob_id(), certificate.timestamp);
        if let Subject::State(certified) = certificate.subject {
            let latest = self.ancestors.remove(&certified);
            (self.ancestors).retain(|header, _| header.sequence != certified.sequence);
            // A hidden certificate of a later round would promise the blob for longer.
            if let Some(latest) = latest.filter(|vote| vote.timestamp() > certificate.timestamp) {
                self.apply_blob_vote(&latest.into());
            }
        }
    }

    pub(crate) fn apply_blob_vote(&mut self, proposal: &BlobProposal) {
        if self.is_new_blob_vote(proposal) {
            self.blobs.insert(proposal.blob_id, proposal.clone());
        }
    }

    pub(crate) fn apply_settlement(&mut self, subject: &Subject, timestamp: Timestamp) {
        match subject {
            Subject::State(header) => drop(self.ancestors.remove(header)),
            _ => self.remove_blob_vote(subject.blob_id(), timestamp),
        }
    }

    fn remove_blob_vote(&mut self, blob_id: BlobId, timestamp: Timestamp) {
        if (self.blobs.get(&blob_id)).is_some_and(|vote| vote.timestamp <= timestamp) {
            self.blobs.remove(&blob_id);
        }
    }
}
