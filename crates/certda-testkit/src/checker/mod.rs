//! Judges a history against the promises P1 to P4, one file each.
//!
//! The checker trusts no result of the SDK: it verifies every certificate and proof again.

mod blocks;
mod chains;
mod one_result;
mod one_state;
mod progress;
mod saved;

use crate::history::{Event, Operation, Post, PostResult, Read, VoteTally};
use certda_core::{AppId, Certificate, Network, ValidatorIndex};
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    /// A certified write stays retrievable.
    P1,
    /// Every retrieval of a blob has the same result.
    P2,
    /// An app has one chain of states.
    P3,
    /// An honest app makes progress.
    P4,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

pub fn check_history(network: &Network, events: &[Event]) -> Vec<Violation> {
    [
        (Promise::P1, saved::check_saved(network, events)),
        (Promise::P2, one_result::check_one_result(network, events)),
        (Promise::P3, one_state::check_one_state(network, events)),
        (Promise::P3, blocks::check_blocks(network, events)),
        (Promise::P4, progress::check_progress(network, events)),
    ]
    .into_iter()
    .flat_map(|(promise, messages)| {
        messages
            .into_iter()
            .map(move |message| Violation { promise, message })
    })
    .collect()
}

/// Every certificate that a post or a read returned, unverified.
pub fn list_certificates(events: &[Event]) -> impl Iterator<Item = (&Event, &Certificate)> {
    events.iter().filter_map(|event| match &event.operation {
        Operation::Post(Post {
            result: PostResult::Certificate(certificate),
            ..
        })
        | Operation::Read(Read {
            certificate: Some(certificate),
            ..
        }) => Some((event, &certificate.0)),
        _ => None,
    })
}

pub fn list_posts(events: &[Event]) -> impl Iterator<Item = (&Event, &Post)> {
    events.iter().filter_map(|event| match &event.operation {
        Operation::Post(post) => Some((event, post)),
        _ => None,
    })
}

pub fn list_reads(events: &[Event]) -> impl Iterator<Item = (&Event, &Read)> {
    events.iter().filter_map(|event| match &event.operation {
        Operation::Read(read) => Some((event, read)),
        _ => None,
    })
}

pub fn list_tallies(events: &[Event]) -> impl Iterator<Item = &VoteTally> {
    events.iter().filter_map(|event| match &event.operation {
        Operation::Votes(tally) => Some(tally),
        _ => None,
    })
}

fn list_byzantine_validators(events: &[Event]) -> BTreeSet<ValidatorIndex> {
    let get_validator = |event: &Event| match event.operation {
        Operation::Byzantine { validator } => Some(validator),
        _ => None,
    };
    events.iter().filter_map(get_validator).collect()
}

fn list_unreliable_apps(events: &[Event]) -> BTreeSet<AppId> {
    let get_app_id = |event: &Event| match event.operation {
        Operation::UnreliableApp { app_id } => Some(app_id),
        _ => None,
    };
    events.iter().filter_map(get_app_id).collect()
}

/// Whether the app had several writers when `event` began.
fn has_concurrent_writers(events: &[Event], app_id: AppId, event: &Event) -> bool {
    events.iter().any(|other| {
        other.operation == Operation::ConcurrentWriters { app_id }
            && (other.start_ms..=other.end_ms).contains(&event.start_ms)
    })
}
