//! Checks an app's record against the SDK's promises.

use super::messages::{HeaderSummary, Outcome};
use super::record::{AppRecord, Call};
use certda_core::SubjectHash;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A returned header is not the chain's, or not that of the call.
    WrongHeader,
    DoubledBlock,
    /// Two blocks were answered with one state.
    DroppedBlock,
    /// A sequence that was reported as free has a block whose calls had all ended before.
    TakenSequence,
    /// Only calls with errors that are not retryable can have added a state.
    StateOfFailedCall,
    RivalSignatures,
    Accusation,
    UnreadableBlock,
    /// A call failed, or the chain stopped, outside the waits of the fault model.
    NoProgress,
}

type Findings = Vec<(Violation, String)>;

pub fn check_record(record: &AppRecord) -> Findings {
    let mut findings = Vec::new();
    for (index, call) in record.calls.iter().enumerate() {
        let violations = check_call(record, call).into_iter();
        findings.extend(violations.map(|own| (own, format!("call {index}: {call:?}"))));
    }
    check_blocks(record, &mut findings);
    let (mut successors, mut previous_hash) = (BTreeMap::new(), SubjectHash::ZERO);
    for header in &record.signed_headers {
        let first = *successors.entry(header.previous_hash).or_insert(header);
        if first != header {
            findings.push((Violation::RivalSignatures, format!("{first:?}, {header:?}")));
        }
    }
    for header in &record.chain {
        if header.previous_hash != std::mem::replace(&mut previous_hash, header.hash) {
            findings.push((Violation::WrongHeader, format!("unlinked {header:?}")));
        }
        // A later call only reads the state.
        let announcements = record.announcements.iter().filter(|own| own.1 == *header);
        let announced_at = announcements.map(|own| own.0).max();
        let is_origin =
            |call: &Call| Some(call.started_at) <= announced_at && call.may_have_added(header);
        if !record.calls.iter().any(is_origin) {
            findings.push((Violation::StateOfFailedCall, format!("{header:?}")));
        }
    }
    if record.is_accused {
        findings.push((Violation::Accusation, "an equivocation proof".to_owned()));
    }
    let read_failures = record.read_failures.iter().cloned();
    findings.extend(read_failures.map(|cause| (Violation::UnreadableBlock, cause)));
    findings.extend((record.failure.clone()).map(|cause| (Violation::NoProgress, cause)));
    findings
}

fn check_call(record: &AppRecord, call: &Call) -> Option<Violation> {
    let is_in_chain = |header| record.chain.contains(header);
    let outcome = call.outcome.as_ref()?;
    if let Some(next_sequence) = outcome.get_next_sequence() {
        let is_earlier = |header: &HeaderSummary| {
            let earlier_calls = record.calls.iter().filter(|own| own.may_have_added(header));
            let (ended, later): (Vec<_>, Vec<_>) =
                earlier_calls.partition(|own| own.ended_at < call.started_at);
            later.is_empty() || ended.iter().any(|own| !own.has_unknown_outcome())
        };
        let mut free_states = (record.chain.iter()).filter(|own| own.sequence >= next_sequence);
        if free_states.any(is_earlier) {
            return Some(Violation::TakenSequence);
        }
    }
    let (is_violated, violation) = match outcome {
        Outcome::Certified(header) => (
            !is_in_chain(header) || !call.matches_header(header),
            Violation::WrongHeader,
        ),
        Outcome::Conflict(header) => (
            !is_in_chain(header) || call.matches_header(header),
            Violation::WrongHeader,
        ),
        Outcome::Synchronized { next_sequence } => (
            *next_sequence > record.chain.len() as u64,
            Violation::WrongHeader,
        ),
        Outcome::Refused(_) => (true, Violation::NoProgress),
        Outcome::TimedOut(_) if record.has_outages => return None,
        Outcome::PendingUnrecoverable if record.may_wait => return None,
        Outcome::TimedOut(_) | Outcome::PendingUnrecoverable => {
            (!call.is_obstructed, Violation::NoProgress)
        }
        _ => return None,
    };
    is_violated.then_some(violation)
}

fn check_blocks(record: &AppRecord, findings: &mut Findings) {
    let (mut block_indexes, mut sequences) = (BTreeMap::new(), BTreeMap::new());
    for call in &record.calls {
        let (Some(index), Some(header)) = (call.block_index, call.get_certified_header()) else {
            continue;
        };
        let sequence = header.sequence;
        let first = *sequences.entry(index).or_insert(sequence);
        if first != sequence {
            let cause = format!("block {index} has sequences {first} and {sequence}");
            findings.push((Violation::DoubledBlock, cause));
        }
        if !record.blocks[index].is_abandoned {
            let first = *block_indexes.entry(sequence).or_insert(index);
            if first != index {
                let cause = format!("blocks {first} and {index} have sequence {sequence}");
                findings.push((Violation::DroppedBlock, cause));
            }
        }
    }
    // Each of the other states needs a block that has none yet.
    let is_unplaced = |index: &usize| !block_indexes.values().any(|own| own == index);
    let unplaced_indexes = (0..record.blocks.len()).filter(is_unplaced);
    let mut contents = Vec::from_iter(unplaced_indexes.map(|index| record.blocks[index].content));
    for header in (record.chain.iter()).filter(|own| !block_indexes.contains_key(&own.sequence)) {
        match contents.iter().position(|own| *own == header.content) {
            Some(index) => drop(contents.swap_remove(index)),
            None => findings.push((Violation::DoubledBlock, format!("surplus {header:?}"))),
        }
    }
}

#[cfg(test)]
mod tests;
