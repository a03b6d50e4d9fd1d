//! The certificates that a validator's unresolved votes need.

use certda_core::{
    AppState, Authorization, BlobId, BlobProposal, LockKind, ProposalBody, StateHeader,
    StateProposal, Timestamp,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Goal {
    /// A certificate for a pending header that follows the head, the top of a run of ancestors, or a renewal.
    State(StateHeader),
    /// A certificate for the blob of a lock, an ancestor or a renewal.
    HeaderBlob(StateHeader),
    Blob(BlobId),
    /// A certificate that covers a vote in `earlier_blobs`.
    EarlierBlob(BlobId),
    /// A certificate for the blob of an intent. A takeover may have to finish its header, so the blob
    /// must outlast replaced disks. No vote stands behind it, so it hides no certificate.
    IntentBlob(StateHeader),
}

/// The vote behind a goal.
#[derive(Clone, Copy)]
pub(super) struct UnresolvedVote {
    pub timestamp: Timestamp,
    pub is_ancestor: bool,
    /// Its header has a certificate already, so no state is lost if the vote is settled.
    pub is_renewal: bool,
    /// This validator promised the fragment, and cannot have adopted the vote.
    pub is_own: bool,
    /// It is among the app's overdue votes while it is recent. The lock window bounds the locks,
    /// and a liar chooses the timestamp of an unsigned vote.
    pub is_limited: bool,
}

impl Goal {
    pub fn blob_id(&self) -> BlobId {
        match self {
            Self::State(header) | Self::HeaderBlob(header) | Self::IntentBlob(header) => {
                header.blob_id
            }
            Self::Blob(blob_id) | Self::EarlierBlob(blob_id) => *blob_id,
        }
    }

    pub fn is_blob(&self) -> bool {
        !matches!(self, Self::State(_))
    }

    pub fn is_intent(&self) -> bool {
        matches!(self, Self::IntentBlob(_))
    }

    /// That of an intent is unverified.
    pub fn find_body(&self, state: &AppState) -> Option<ProposalBody> {
        let find_proposal = |header| {
            let lock = state.locks.find_lock(header).map(|lock| &lock.proposal);
            lock.or(state.find_unresolved_state(header)).cloned()
        };
        Some(match self {
            Self::State(header) => ProposalBody::State(find_proposal(header)?),
            Self::HeaderBlob(header) => ProposalBody::Blob(find_proposal(header)?.into()),
            Self::Blob(blob_id) => ProposalBody::Blob(state.unresolved.blobs.get(blob_id)?.clone()),
            Self::EarlierBlob(blob_id) => {
                ProposalBody::Blob(state.unresolved.earlier_blobs.get(blob_id)?.clone())
            }
            Self::IntentBlob(header) => {
                let intent = state.intents.get_at_sequence(header.sequence);
                let intent = intent.filter(|intent| intent.header == *header)?;
                ProposalBody::Blob(BlobProposal::from_intent(intent)?)
            }
        })
    }
}

pub(super) fn list_goals(state: &AppState) -> Vec<(Goal, UnresolvedVote)> {
    let mut goals = Vec::new();
    let mut add_header = |proposal: &StateProposal, is_eligible: bool, is_ancestor, is_own| {
        let vote = UnresolvedVote {
            timestamp: proposal.timestamp(),
            is_ancestor,
            is_renewal: false,
            is_own,
            is_limited: is_ancestor,
        };
        goals.push((Goal::HeaderBlob(*proposal.header()), vote));
        let vote = UnresolvedVote {
            is_own: false,
            ..vote
        };
        goals.extend(is_eligible.then_some((Goal::State(*proposal.header()), vote)));
    };
    for lock in state.locks.iter().filter(|lock| lock.is_binding()) {
        let is_eligible = lock.header().is_successor_of(state.head_header());
        let is_own = lock.kind == LockKind::Own;
        add_header(&lock.proposal, is_eligible, false, is_own);
    }
    let ancestors = &state.unresolved.ancestors;
    let sequences = BTreeSet::from_iter(ancestors.keys().map(|header| header.sequence));
    for (header, proposal) in ancestors {
        let is_eligible = !sequences.contains(&(header.sequence + 1));
        add_header(proposal, is_eligible, true, false);
    }
    for (header, renewal) in &state.unresolved.renewals {
        let vote = UnresolvedVote {
            timestamp: renewal.proposal.timestamp(),
            is_ancestor: true,
            is_renewal: true,
            is_own: false,
            is_limited: !state.unresolved.blobs.contains_key(&header.blob_id),
        };
        goals.extend([Goal::HeaderBlob(*header), Goal::State(*header)].map(|goal| (goal, vote)));
    }
    let latest =
        (state.unresolved.blobs.iter()).map(|(blob_id, vote)| (Goal::Blob(*blob_id), vote));
    let earlier = (state.unresolved.earlier_blobs.iter())
        .map(|(blob_id, vote)| (Goal::EarlierBlob(*blob_id), vote));
    goals.extend(latest.chain(earlier).map(|(goal, proposal)| {
        let vote = UnresolvedVote {
            timestamp: proposal.timestamp,
            is_ancestor: false,
            is_renewal: false,
            is_own: true,
            is_limited: proposal.authorization != Authorization::Unsigned,
        };
        (goal, vote)
    }));
    goals.extend(state.intents.accepted.iter().filter_map(|intent| {
        let vote = UnresolvedVote {
            timestamp: intent.get_timestamp()?,
            is_ancestor: false,
            is_renewal: false,
            // A confirmed or an adopted intent comes without a fragment.
            is_own: false,
            is_limited: false,
        };
        Some((Goal::IntentBlob(intent.header), vote))
    }));
    goals
}

/// The chain of own votes after `head`, as far as the app's timestamps are at most `max_timestamp`.
pub(super) fn list_descendants(
    state: &AppState,
    head: &StateHeader,
    max_timestamp: Timestamp,
) -> Vec<StateProposal> {
    let find_successor = |header: &StateHeader| {
        let locks = state.locks.get_at_sequence(header.sequence.checked_add(1)?);
        locks
            .iter()
            .find(|lock| lock.kind == LockKind::Own && lock.header().is_successor_of(Some(header)))
    };
    std::iter::successors(find_successor(head), |lock| find_successor(lock.header()))
        .take_while(|lock| lock.proposal.timestamp() <= max_timestamp)
        .map(|lock| lock.proposal.clone())
        .collect()
}

/// The chain of unresolved ancestors below `certified`, descending.
pub(super) fn list_ancestors(
    state: &AppState,
    certified: &StateHeader,
    max_count: usize,
) -> Vec<StateProposal> {
    let ancestors = state.unresolved.ancestors.iter();
    let by_hash =
        BTreeMap::from_iter(ancestors.map(|(header, proposal)| (header.compute_hash(), proposal)));
    let find_predecessor =
        |header: &StateHeader| by_hash.get(&header.previous_header_hash).copied();
    std::iter::successors(find_predecessor(certified), |proposal| {
        find_predecessor(proposal.header())
    })
    .take(max_count)
    .cloned()
    .collect()
}
