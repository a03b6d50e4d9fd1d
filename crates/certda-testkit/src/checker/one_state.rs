//! P3: at most one header at each sequence is final, it links to its predecessor, and an honest app
//! never equivocates.

use super::chains::KnownHeaders;
use super::{list_byzantine_validators, list_reads, list_tallies};
use crate::history::{Event, Operation, ReadTarget, VoteTally};
use certda_core::{AppId, Denial, Network, StateHeader};
use std::collections::{BTreeMap, BTreeSet};

pub(super) fn check_one_state(network: &Network, events: &[Event]) -> Vec<String> {
    let mut messages = check_invalid_requests(events);
    messages.extend(check_honest_apps(network, events));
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

fn check_honest_apps(network: &Network, events: &[Event]) -> Vec<String> {
    let (mut unreliable_apps, mut lost_log_apps) = (BTreeSet::new(), BTreeSet::new());
    let mut accused_apps = BTreeSet::new();
    for event in events {
        match event.operation {
            Operation::UnreliableApp { app_id } => unreliable_apps.insert(app_id),
            Operation::LostLog { app_id } => lost_log_apps.insert(app_id),
            Operation::EquivocationFinding { app_id, sequence } => {
                accused_apps.insert((app_id, sequence))
            }
            _ => continue,
        };
    }
    let mut tallies = BTreeMap::<(AppId, u64), Vec<&VoteTally>>::new();
    for tally in list_tallies(events) {
        let key = (tally.header.0.app_id, tally.header.0.sequence);
        tallies.entry(key).or_default().push(tally);
    }
    tallies.retain(|(app_id, _), _| !unreliable_apps.contains(app_id));
    accused_apps.retain(|(app_id, _)| !unreliable_apps.contains(app_id));
    let mut messages = Vec::new();
    for ((app_id, sequence), tallies) in tallies {
        let header_count = BTreeSet::from_iter(tallies.iter().map(|tally| tally.header.0)).len();
        if header_count > 1 && !lost_log_apps.contains(&app_id) {
            messages.push(format!(
                "honest app {app_id} signed {header_count} headers at sequence {sequence}"
            ));
        } else if header_count > 1 && has_fork_attempt(network, &tallies) {
            messages.push(format!(
                "honest app {app_id} signed two headers with one predecessor at sequence {sequence}, and neither has valid denials"
            ));
        }
    }
    messages.extend(accused_apps.iter().map(|(app_id, sequence)| {
        format!("a reader found honest app {app_id} to equivocate at sequence {sequence}")
    }));
    messages
}

/// Whether the proposals of one sequence include two siblings, neither of which is a replacement (S16).
fn has_fork_attempt(network: &Network, tallies: &[&VoteTally]) -> bool {
    let mut originals = BTreeMap::new();
    (tallies.iter())
        .filter(|tally| !is_valid_replacement(network, tally))
        .map(|tally| tally.header.0)
        .any(|header| {
            *originals
                .entry(header.previous_header_hash)
                .or_insert(header)
                != header
        })
}

fn is_valid_replacement(network: &Network, tally: &VoteTally) -> bool {
    let (app_id, sequence) = (tally.header.0.app_id, tally.header.0.sequence);
    tally.denials.as_ref().is_some_and(|denials| {
        denials.0.subject == Denial { app_id, sequence }
            && denials.0.timestamp < tally.timestamp
            && denials.0.clone().verify(network).is_ok()
    })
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
