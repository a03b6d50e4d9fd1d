//! P3 as an honest app sees it: each block is in its chain at most once, and a free sequence stays free.
//!
//! Every block of a run has a state root of its own. `saved` finds a post that is answered with
//! another block's state.

use super::chains::KnownHeaders;
use super::{has_concurrent_writers, list_unreliable_apps};
use crate::history::{Event, Operation};
use certda_core::{Network, StateHeader};
use std::collections::{BTreeMap, BTreeSet};

pub(super) fn check_blocks(network: &Network, events: &[Event]) -> Vec<String> {
    let unreliable_apps = list_unreliable_apps(events);
    let mut headers = KnownHeaders::collect(events).list_final_headers(network, events);
    headers.retain(|header| !unreliable_apps.contains(&header.app_id));
    let mut messages = check_doubled_blocks(&headers);
    messages.extend(check_free_sequences(&headers, events));
    messages
}

fn check_doubled_blocks(final_headers: &BTreeSet<StateHeader>) -> Vec<String> {
    let (mut sequences, mut messages) = (BTreeMap::new(), Vec::new());
    for header in final_headers {
        let (app_id, sequence, state_root) = (header.app_id, header.sequence, header.state_root);
        let other = sequences.insert((app_id, header.blob_id, state_root), sequence);
        if let Some(other) = other.filter(|other| *other != sequence) {
            messages.push(format!(
                "app {app_id} has the block with state_root {state_root} at sequences {other} and {sequence}"
            ));
        }
    }
    messages
}

/// No header whose intent precedes a `synchronize` is final at or above the sequence that it returned.
fn check_free_sequences(final_headers: &BTreeSet<StateHeader>, events: &[Event]) -> Vec<String> {
    let mut intent_times = BTreeMap::<_, Vec<_>>::new();
    for event in events {
        if let Operation::Intent { header, .. } = &event.operation
            && final_headers.contains(&header.0)
        {
            let intents = intent_times.entry(header.0.app_id).or_default();
            intents.push((header.0.sequence, event.end_ms));
        }
    }
    let check_event = |event: &Event| {
        let Operation::Synchronize {
            app_id,
            next_sequence,
        } = event.operation
        else {
            return None;
        };
        let (sequence, _) = (intent_times.get(&app_id)?.iter())
            .find(|(sequence, sent_ms)| *sequence >= next_sequence && *sent_ms < event.start_ms)?;
        (!has_concurrent_writers(events, app_id, event)).then(|| {
            format!(
                "app {app_id} was told at {} that sequence {next_sequence} is free, and an earlier block took sequence {sequence}",
                event.end_ms
            )
        })
    };
    events.iter().filter_map(check_event).collect()
}
