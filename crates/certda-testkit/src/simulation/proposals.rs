//! What the apps have signed and sent.

use certda_core::{AppId, BlobId, Network, ProposalBody, StateHeader, StateProposal, Timestamp};
use std::collections::{BTreeMap, BTreeSet};

struct SentHeader {
    header: StateHeader,
    has_ordinary_signature: bool,
    /// It or an ancestor was signed with valid denials.
    is_on_replaced_branch: bool,
}

/// A request for a vote on the proof of an invalid encoding.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ProofRequest {
    pub invalid_blob_id: BlobId,
    pub proof_blob_id: BlobId,
    pub timestamp: Timestamp,
}

#[derive(Default)]
pub(super) struct Proposals {
    /// The headers of each honest app, by sequence, in the order in which they were first sent.
    honest_headers: BTreeMap<AppId, BTreeMap<u64, Vec<SentHeader>>>,
    /// Signatures of honest apps that were checked.
    checked: BTreeSet<(StateHeader, Timestamp, bool)>,
    /// The latest timestamp of a proposal that names each blob.
    blob_timestamps: BTreeMap<BlobId, Timestamp>,
    /// The requests that honest validators received and did not refuse, by the proof's blob. An
    /// unanswered one counts, because a validator can crash after it logs its vote.
    proof_requests: BTreeMap<BlobId, Vec<ProofRequest>>,
}

impl Proposals {
    pub fn add_honest_app(&mut self, app_id: AppId) {
        self.honest_headers.insert(app_id, BTreeMap::new());
    }

    pub fn is_honest_app(&self, app_id: AppId) -> bool {
        self.honest_headers.contains_key(&app_id)
    }

    pub fn add_signature(&mut self, body: &ProposalBody) {
        let latest = self.blob_timestamps.entry(body.subject().blob_id());
        let latest = latest.or_default();
        *latest = body.timestamp().max(*latest);
    }

    pub fn add_proof_request(&mut self, request: ProofRequest) {
        let requests = self.proof_requests.entry(request.proof_blob_id);
        requests.or_default().push(request);
    }

    /// Removes one validator's copy of `request`.
    pub fn remove_proof_request(&mut self, request: ProofRequest) {
        if let Some(requests) = self.proof_requests.get_mut(&request.proof_blob_id)
            && let Some(index) = requests.iter().rposition(|other| *other == request)
        {
            requests.remove(index);
        }
    }

    /// The latest timestamp at which an honest validator may have voted for the proof, if an app
    /// proposed the invalid blob.
    pub fn find_latest_proof_timestamp(&self, proof_blob_id: BlobId) -> Option<Timestamp> {
        (self.proof_requests.get(&proof_blob_id)?.iter())
            .filter(|request| self.blob_timestamps.contains_key(&request.invalid_blob_id))
            .map(|request| request.timestamp)
            .max()
    }

    pub fn find_latest_timestamp(&self, blob_id: BlobId) -> Option<Timestamp> {
        self.blob_timestamps.get(&blob_id).copied()
    }

    /// An honest app signs a second header at a sequence only as a valid replacement or a
    /// descendant of one, and never gives two siblings ordinary signatures.
    pub fn check_header(
        &mut self,
        network: &Network,
        proposal: &StateProposal,
    ) -> Result<(), String> {
        let (header, is_replacement) = (*proposal.header(), proposal.denials.is_some());
        let Some(headers) = self.honest_headers.get_mut(&header.app_id) else {
            return Ok(());
        };
        if !(self.checked).insert((header, proposal.timestamp(), is_replacement)) {
            return Ok(());
        }
        if is_replacement && let Err(refusal) = proposal.clone().verify(network) {
            return Err(format!("the replacement {header:?} is invalid: {refusal}"));
        }
        let previous = (header.sequence.checked_sub(1)).and_then(|index| headers.get(&index));
        let is_on_replaced_branch = is_replacement
            || (previous.into_iter().flatten()).any(|previous| {
                previous.is_on_replaced_branch && header.is_successor_of(Some(&previous.header))
            });
        let sent = headers.entry(header.sequence).or_default();
        let index = sent.iter().position(|other| other.header == header);
        let is_conflict = |other: &&SentHeader| {
            let is_sibling = other.header.previous_header_hash == header.previous_header_hash;
            other.header != header
                && ((is_sibling && other.has_ordinary_signature && !is_replacement)
                    || (index.is_none() && !is_on_replaced_branch))
        };
        if let Some(other) = sent.iter().find(is_conflict) {
            return Err(format!("the app signed {:?} and {header:?}", other.header));
        }
        match index.map(|index| &mut sent[index]) {
            Some(own) => {
                own.has_ordinary_signature |= !is_replacement;
                own.is_on_replaced_branch |= is_on_replaced_branch;
            }
            None => sent.push(SentHeader {
                header,
                has_ordinary_signature: !is_replacement,
                is_on_replaced_branch,
            }),
        }
        Ok(())
    }
}
