//! P3: at most one header at each sequence is final, it links to its predecessor, and an honest app
//! never equivocates.

use super::chains::KnownHeaders;
use super::{list_byzantine_validators, list_reads, list_tallies, list_unreliable_apps};
use crate::history::{Event, Operation, ReadTarget};
use certda_core::{AppId, Network, StateHeader};
use std::collections::{BTreeMap, BTreeSet};

pub(super) fn check_one_state(network: &Network, events: &[Event]) -> Vec<String> {
    let mut messages = check_invalid_requests(events);
    messages.extend(check_honest_apps(events));
    messages.extend(check_chains(network, events));
    messages.extend(check_state_reads(events));
    messages
}

fn check_invalid_requests(events: &[Event]) -> Vec<String> {
    let byzantine_validators = list_byzantine_validators(events);
    let mut messages = Vec::new();
    for event in events {
        if let Operation::InvalidRequestAccepted {
            validators,
            request,
        } = &event.operation
        {
            let describe = |validator| format!("honest validator {validator} accepted {request}");
            messages.extend(validators.difference(&byzantine_validators).map(describe));
        }
    }
    messages
}

/// A run loses no blob, so an honest app never has a reason to sign a second header.
fn check_honest_apps(events: &[Event]) -> Vec<String> {
    let unreliable_apps = list_unreliable_apps(events);
    let mut signed_headers = BTreeMap::<(AppId, u64), BTreeSet<StateHeader>>::new();
    for header in list_tallies(events).map(|tally| tally.header.0) {
        let key = (header.app_id, header.sequence);
        signed_headers.entry(key).or_default().insert(header);
    }
    let mut messages = Vec::new();
    for ((app_id, sequence), headers) in signed_headers {
        if headers.len() > 1 && !unreliable_apps.contains(&app_id) {
            messages.push(format!(
                "honest app {app_id} signed {} headers at sequence {sequence}",
                headers.len()
            ));
        }
    }
    for event in events {
        if let Operation::EquivocationFinding { app_id, sequence } = event.operation
            && !unreliable_apps.contains(&app_id)
        {
            messages.push(format!(
                "a reader found honest app {app_id} to equivocate at sequence {sequence}"
            ));
        }
    }
    messages
}

fn check_chains(network: &Network, events: &[Event]) -> Vec<String> {
    let known_headers = KnownHeaders::collect(events);
    let mut final_headers = BTreeMap::<_, Vec<StateHeader>>::new();
    let mut messages = Vec::new();
    for header in known_headers.list_final_headers(network, events) {
        let (app_id, sequence) = (header.app_id, header.sequence);
        if !header.is_successor_of(known_headers.find_predecessor(&header).as_ref()) {
            messages.push(format!(
                "app {app_id} has a final header at sequence {sequence} whose previous_header_hash {} is no header of the sequence before",
                header.previous_header_hash
            ));
        }
        (final_headers.entry((app_id, sequence)).or_default()).push(header);
    }
    for ((app_id, sequence), headers) in final_headers {
        if headers.len() > 1 {
            let hashes: Vec<_> = headers.iter().map(StateHeader::compute_hash).collect();
            messages.push(format!(
                "app {app_id} has the final headers {hashes:?} at sequence {sequence}"
            ));
        }
    }
    messages
}

/// A read must return the state that it asked for.
fn check_state_reads(events: &[Event]) -> impl Iterator<Item = String> {
    list_reads(events).filter_map(|(_, read)| {
        let subject = read.certificate.as_ref()?.0.subject;
        let is_match = subject.state_header().is_some_and(|header| {
            header.app_id == read.app_id
                && [ReadTarget::Head, ReadTarget::State(header.sequence)].contains(&read.target)
        });
        (!is_match).then(|| {
            format!(
                "the read of {:?} of app {} returned {subject:?}",
                read.target, read.app_id
            )
        })
    })
}
