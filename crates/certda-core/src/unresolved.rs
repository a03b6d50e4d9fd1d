//! A validator's votes, apart from its locks, for which it has seen no certificate (S15).

use crate::{
    Authorization, BlobId, BlobProposal, Certificate, StateHeader, StateProposal, Subject,
    Timestamp,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// For one app. A certificate that the app hides may hold any of these votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct UnresolvedVotes {
    /// The latest proposal of each blob.
    pub blobs: BTreeMap<BlobId, BlobProposal>,
    /// Locks that a certificate at a later sequence ended. They are final if they are its ancestors.
    pub ancestors: BTreeMap<StateHeader, StateProposal>,
    /// The store encodes them after the intents.
    #[borsh(skip)]
    pub renewals: BTreeMap<StateHeader, StateRenewal>,
    /// The latest unsigned vote for a blob whose latest vote is signed, and the reverse. Voters need
    /// different evidence for the two, so neither stands for the other. Encoded after the renewals.
    #[borsh(skip)]
    pub earlier_blobs: BTreeMap<BlobId, BlobProposal>,
}

/// A vote for a header that is later than the header's certificate. With a retention, a hidden
/// certificate with that vote would outlast the known one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StateRenewal {
    pub proposal: StateProposal,
    /// Shows that the header is final, after its expiry too.
    pub certificate: Box<Certificate>,
}

fn is_unsigned(vote: &BlobProposal) -> bool {
    vote.authorization == Authorization::Unsigned
}

/// A map keeps its last node, which has space for eleven votes, and most apps have none.
fn release_if_empty<K, V>(votes: &mut BTreeMap<K, V>) {
    if votes.is_empty() {
        *votes = BTreeMap::new();
    }
}

impl UnresolvedVotes {
    pub const EMPTY: Self = Self {
        blobs: BTreeMap::new(),
        ancestors: BTreeMap::new(),
        renewals: BTreeMap::new(),
        earlier_blobs: BTreeMap::new(),
    };

    pub fn is_new_blob_vote(&self, proposal: &BlobProposal) -> bool {
        (self.find_blob_vote(proposal.blob_id, is_unsigned(proposal)))
            .is_none_or(|held| held.timestamp < proposal.timestamp)
    }

    /// The timestamp of the latest unsigned vote.
    pub fn find_unsigned_vote(&self, blob_id: BlobId) -> Option<Timestamp> {
        Some(self.find_blob_vote(blob_id, true)?.timestamp)
    }

    fn find_blob_vote(&self, blob_id: BlobId, expects_unsigned: bool) -> Option<&BlobProposal> {
        let mut votes =
            (self.blobs.get(&blob_id).into_iter()).chain(self.earlier_blobs.get(&blob_id));
        votes.find(|vote| is_unsigned(vote) == expects_unsigned)
    }

    pub fn is_new_renewal(&self, proposal: &StateProposal) -> bool {
        (self.renewals.get(proposal.header()))
            .is_none_or(|held| held.proposal.timestamp() < proposal.timestamp())
    }

    pub(crate) fn apply_renewal(&mut self, renewal: &StateRenewal) {
        if self.is_new_renewal(&renewal.proposal) {
            (self.renewals).insert(*renewal.proposal.header(), renewal.clone());
        }
    }

    pub(crate) fn apply_certificate(&mut self, certificate: &Certificate) {
        self.remove_blob_vote(certificate.subject.blob_id(), certificate.timestamp);
        self.remove_blob_vote(certificate.subject.stored_blob_id(), certificate.timestamp);
        if let Subject::State(certified) = certificate.subject {
            self.remove_renewal(&certified, certificate.timestamp);
            let latest = self.ancestors.remove(&certified);
            (self.ancestors).retain(|header, _| header.sequence != certified.sequence);
            release_if_empty(&mut self.ancestors);
            // A hidden certificate of a later round would promise the blob for longer.
            if let Some(latest) = latest.filter(|vote| vote.timestamp() > certificate.timestamp) {
                self.apply_blob_vote(&latest.into());
            }
        }
    }

    pub(crate) fn apply_blob_vote(&mut self, proposal: &BlobProposal) {
        if !self.is_new_blob_vote(proposal) {
            return;
        }
        let latest = self
            .blobs
            .entry(proposal.blob_id)
            .or_insert_with(|| proposal.clone());
        let mut earlier = proposal.clone();
        if latest.timestamp < earlier.timestamp {
            std::mem::swap(latest, &mut earlier);
        }
        if is_unsigned(latest) != is_unsigned(&earlier) {
            self.earlier_blobs.insert(proposal.blob_id, earlier);
        }
    }

    pub(crate) fn apply_settlement(&mut self, subject: &Subject, timestamp: Timestamp) {
        match subject {
            Subject::State(header) => {
                self.ancestors.remove(header);
                self.remove_renewal(header, timestamp);
            }
            _ => self.remove_blob_vote(subject.blob_id(), timestamp),
        }
    }

    fn remove_renewal(&mut self, header: &StateHeader, timestamp: Timestamp) {
        if (self.renewals.get(header)).is_some_and(|held| held.proposal.timestamp() <= timestamp) {
            self.renewals.remove(header);
        }
    }

    fn remove_blob_vote(&mut self, blob_id: BlobId, timestamp: Timestamp) {
        for votes in [&mut self.blobs, &mut self.earlier_blobs] {
            if (votes.get(&blob_id)).is_some_and(|vote| vote.timestamp <= timestamp) {
                votes.remove(&blob_id);
                release_if_empty(votes);
            }
        }
    }
}
