//! What the apps have signed and sent.

use certda_core::{
    AppId, BlobId, Intent, IntentKind, NetworkId, ProposalBody, StateHeader, StateProposal,
    Timestamp,
};
use std::collections::{BTreeMap, BTreeSet, HashSet};

struct SentHeader {
    header: StateHeader,
    has_ordinary_signature: bool,
    /// It or an ancestor was signed in the place of a header whose blob may be lost.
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
    /// Those that a thief has signed with an honest app's replaced key.
    stolen_headers: BTreeSet<StateHeader>,
    /// How many writers each honest app has started.
    writer_counts: BTreeMap<AppId, usize>,
    /// Every intent that was sent, even with an invalid signature.
    intents: HashSet<Intent>,
    /// The earliest timestamp of a valid intent or a signature of each header.
    header_timestamps: BTreeMap<StateHeader, Timestamp>,
    /// The latest timestamp of a proposal or a valid intent that names each blob.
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

    pub fn add_stolen_header(&mut self, header: StateHeader) {
        self.stolen_headers.insert(header);
    }

    pub fn add_writer(&mut self, app_id: AppId) {
        *self.writer_counts.entry(app_id).or_default() += 1;
    }

    pub fn has_rival_writers(&self, app_id: AppId) -> bool {
        self.writer_counts.get(&app_id) > Some(&1)
    }

    pub fn add_signature(&mut self, body: &ProposalBody) {
        let subject = body.subject();
        self.add_timestamp(subject.blob_id(), subject.state_header(), body.timestamp());
    }

    pub fn add_intent(&mut self, network_id: NetworkId, intent: &Intent) {
        let header = &intent.header;
        if self.intents.insert(intent.clone())
            && intent.is_signed_by(header.app_id, network_id, Some(intent.round))
            && let Some(timestamp) = intent.get_timestamp()
        {
            self.add_timestamp(header.blob_id, Some(header), timestamp);
        }
    }

    fn add_timestamp(
        &mut self,
        blob_id: BlobId,
        header: Option<&StateHeader>,
        timestamp: Timestamp,
    ) {
        let latest = self.blob_timestamps.entry(blob_id).or_default();
        *latest = timestamp.max(*latest);
        if let Some(header) = header {
            let first = self.header_timestamps.entry(*header).or_insert(timestamp);
            *first = timestamp.min(*first);
        }
    }

    pub fn find_first_timestamp(&self, header: &StateHeader) -> Option<Timestamp> {
        self.header_timestamps.get(header).copied()
    }

    pub fn find_latest_successor(&self, header: &StateHeader) -> Option<StateHeader> {
        let successors = (self.header_timestamps.iter())
            .filter(|(own, _)| own.is_successor_of(Some(header)))
            .map(|(own, timestamp)| (*timestamp, *own));
        successors.max().map(|(_, successor)| successor)
    }

    pub fn find_lowest_fast_quorum(&self, header: &StateHeader) -> Option<usize> {
        let get_fast_quorum = |intent: &Intent| match intent.kind {
            IntentKind::Prepared { fast_quorum, .. } if intent.header == *header => {
                Some(fast_quorum.into())
            }
            _ => None,
        };
        self.intents.iter().filter_map(get_fast_quorum).min()
    }

    /// Whether a dishonest app has announced a replacement of `header`, which then gets no further vote.
    pub fn is_dishonestly_replaced(&self, header: &StateHeader) -> bool {
        let is_rival = |own: &StateHeader| {
            own != header && (own.app_id, own.sequence) == (header.app_id, header.sequence)
        };
        !self.is_honest_app(header.app_id)
            && (self.intents.iter()).any(|own| own.is_replacement() && is_rival(&own.header))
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

    /// An honest app signs a second header at a sequence only as the replacement of one that
    /// `may_be_lost`, or as a descendant of that. It never gives two siblings ordinary signatures.
    /// `may_be_lost` gets the first timestamp of the header.
    pub fn check_header(
        &mut self,
        proposal: &StateProposal,
        may_be_lost: impl Fn(Timestamp) -> bool,
    ) -> Result<(), String> {
        let (header, is_replacement) = (*proposal.header(), proposal.is_replacement());
        let Some(headers) = self.honest_headers.get_mut(&header.app_id) else {
            return Ok(());
        };
        if self.stolen_headers.contains(&header)
            || !(self.checked).insert((header, proposal.timestamp(), is_replacement))
        {
            return Ok(());
        }
        let previous = (header.sequence.checked_sub(1)).and_then(|index| headers.get(&index));
        let has_replaced_parent = (previous.into_iter().flatten()).any(|previous| {
            previous.is_on_replaced_branch && header.is_successor_of(Some(&previous.header))
        });
        let sent = headers.entry(header.sequence).or_default();
        let index = sent.iter().position(|other| other.header == header);
        let is_conflict = |other: &&SentHeader| {
            let is_sibling = other.header.previous_header_hash == header.previous_header_hash;
            let is_allowed = match is_sibling {
                true => is_replacement && may_be_lost(self.header_timestamps[&other.header]),
                false => has_replaced_parent,
            };
            other.header != header
                && ((is_sibling && other.has_ordinary_signature && !is_replacement)
                    || (index.is_none() && !is_allowed))
        };
        if let Some(other) = sent.iter().find(is_conflict) {
            return Err(format!("the app signed {:?} and {header:?}", other.header));
        }
        let is_on_replaced_branch =
            has_replaced_parent || sent.iter().any(|other| other.header != header);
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
