//! Compares a validator's `ready` with the bytes on its disk.

use super::cluster::Loss;
use super::ledger::Certifiable;
use super::world::{START_TIME, World};
use certda_core::ValidatorIndex;
use certda_store::{Store, StoreError};
use std::{sync::Arc, time::Duration};

/// The 60 s of S11, less the duration of the last poll.
const MIN_UNDECIDED_AGE: Duration = Duration::from_secs(50);

/// Reports a violation unless the disk holds a valid fragment of every certifiable blob that the validator
/// signed, or that was certifiable before its start. It reads a duplicate, since a read through the validator would reveal a loss to it and start repair.
pub(super) fn check_ready_disk(world: &World, index: ValidatorIndex) {
    let loss = world.cluster.lock().get_node(index).get_loss();
    let has_hidden_loss = loss.is_some_and(|(loss, _)| loss != Loss::Detected);
    if has_hidden_loss || world.scenario.is_over_budget || !world.scenario.is_honest(index) {
        return;
    }
    match find_absent_fragment(world, index) {
        Ok(None) => {}
        Ok(Some(detail)) => world.report_violation("P1_ready_too_early", detail),
        Err(error) => world.report_violation("P1_ready_too_early", error.to_string()),
    }
}

fn list_required_entries(world: &World, index: ValidatorIndex) -> Vec<Certifiable> {
    let running = world.cluster.lock().get_node(index).running.clone();
    let started_at = running.map_or(START_TIME, |running| {
        START_TIME + (running.process.started_at - world.started_at)
    });
    let ledger = world.ledger.lock();
    let mut entries = ledger.list_certifiable();
    entries.retain(|entry| entry.since < started_at || ledger.list_voters(entry).contains(&index));
    entries
}

pub(super) fn find_absent_fragment(
    world: &World,
    index: ValidatorIndex,
) -> Result<Option<String>, StoreError> {
    let disk = world.cluster.lock().get_node(index).disk.duplicate();
    let store = Store::open(Arc::new(disk), world.network.clone(), index)?.store;
    // The checkpoint may list records as damaged that the validator has reinstated since.
    store.recheck_damage(u64::MAX)?;
    let codec = world.network.codec();
    for entry in list_required_entries(world, index) {
        let blob_id = entry.subject.blob_id();
        let is_held = store.read_fragment(blob_id)?.is_some_and(|(fragment, _)| {
            fragment.index == codec.assign_fragment(blob_id, index)
                && codec.verify_fragment(blob_id, fragment).is_ok()
        });
        // `check_signed_blobs` looks for the fragments of proofs.
        if !is_held
            && store.get_blob_status(blob_id)?.invalid_encoding.is_none()
            && !is_undecided_after_outage(world, index, &entry)
            && !world.may_be_expired(entry.timestamp)
            && !world.ledger.lock().is_erased_vote(index, &entry)
        {
            return Ok(Some(format!(
                "the disk of validator {index} has no fragment for {entry:?}"
            )));
        }
    }
    Ok(None)
}

/// Whether validator `index` may be `Ready` without the blob (S11). It must hold the blob as undecided, and the
/// injected faults must explain that: they have spared fewer than `k` correct signers since the vote, and one
/// was unreachable for the poll that gave up.
pub(super) fn is_undecided_after_outage(
    world: &World,
    index: ValidatorIndex,
    entry: &Certifiable,
) -> bool {
    let mut holders = world.ledger.lock().list_voters(entry);
    holders.retain(|holder| *holder != index && world.scenario.is_honest(*holder));
    let mut cluster = world.cluster.lock();
    let fault_ends = Vec::from_iter(
        holders
            .iter()
            .map(|holder| cluster.get_node(*holder).fault_end),
    );
    let spared = fault_ends.iter().filter(|end| **end < entry.vote_timestamp);
    let running = cluster.get_node(index).running.as_ref();
    spared.count() < world.scenario.thresholds.data_fragment_count()
        && fault_ends
            .iter()
            .any(|end| *end >= entry.vote_timestamp + MIN_UNDECIDED_AGE)
        && running.is_some_and(|running| running.validator.is_undecided(entry.subject.blob_id()))
}
