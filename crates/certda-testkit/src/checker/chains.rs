//! The headers of a history, and which of them are final.
//!
//! A header is *certifiable* if a call returned its certificate, or if the votes seen for one of its
//! timestamps make a quorum together with the keys of all Byzantine validators. It is *final* if it
//! is certifiable or an ancestor of a certifiable header (S14).

use super::{list_byzantine_validators, list_certificates, list_tallies};
use crate::history::Event;
use certda_core::{Network, StateHeader, SubjectHash};
use std::collections::{BTreeMap, BTreeSet};

/// Every header that was proposed or certified, by its hash.
pub(super) struct KnownHeaders(BTreeMap<SubjectHash, StateHeader>);

impl KnownHeaders {
    pub fn collect(events: &[Event]) -> Self {
        let proposed = list_tallies(events).map(|tally| tally.header.0);
        let headers = BTreeSet::from_iter(proposed.chain(list_certified_headers(events)));
        let with_hash = |header: StateHeader| (header.compute_hash(), header);
        Self(headers.into_iter().map(with_hash).collect())
    }

    pub fn find_predecessor(&self, header: &StateHeader) -> Option<StateHeader> {
        let previous = self.0.get(&header.previous_header_hash);
        previous
            .filter(|_| header.is_successor_of(previous))
            .copied()
    }

    /// Adds `header` and its known ancestors to `headers`, and returns those that were not in it.
    pub fn insert_chain(
        &self,
        headers: &mut BTreeSet<StateHeader>,
        header: StateHeader,
    ) -> Vec<StateHeader> {
        std::iter::successors(Some(header), |header| self.find_predecessor(header))
            .take_while(|header| headers.insert(*header))
            .collect()
    }

    pub fn list_final_headers(&self, network: &Network, events: &[Event]) -> BTreeSet<StateHeader> {
        let byzantine_validators = list_byzantine_validators(events);
        let mut signers = BTreeMap::new();
        for tally in list_tallies(events) {
            (signers.entry((tally.header.0, tally.timestamp)))
                .or_insert_with(|| byzantine_validators.clone())
                .extend(&tally.voters);
        }
        signers.retain(|_, signers| signers.len() >= network.thresholds().quorum());
        let voted_headers = signers.into_keys().map(|(header, _)| header);
        let mut final_headers = BTreeSet::new();
        for header in voted_headers.chain(list_certified_headers(events)) {
            self.insert_chain(&mut final_headers, header);
        }
        final_headers
    }
}

fn list_certified_headers(events: &[Event]) -> impl Iterator<Item = StateHeader> {
    list_certificates(events)
        .filter_map(|(_, certificate)| certificate.subject.state_header().copied())
}
