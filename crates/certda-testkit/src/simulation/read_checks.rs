//! Reads through the product's `Reader`, compared with what the votes prove.

use super::ledger::Certifiable;
use super::process::Process;
use super::world::World;
use certda_client::{ReadError, Reader};
use certda_core::{AppId, Epoch, StateHeader};
use std::sync::Arc;
use tokio::time::sleep;

/// Which results other than the data are correct.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Availability {
    MayBeUnavailable,
    /// A quorum must answer, but a head may be `ReadError::Pending`.
    MayBePending,
    Required,
}

/// Reads random certifiable subjects while faults are injected.
pub(super) async fn read_during_faults(world: Arc<World>) {
    let process = Process::start(&world, world.add_host());
    let reader = Reader::new(world.create_client(&process, None));
    let read = async {
        while world.is_injecting_faults() {
            sleep(world.random.draw_duration(0..=3000)).await;
            let entries = world.ledger.lock().list_certifiable();
            let Some(latest) = entries.last().copied() else {
                continue;
            };
            let entry = (world.random).choose_item(&[latest, world.random.choose_item(&entries)]);
            match (entry.subject.state_header(), world.random.draw_count(0..=4)) {
                (Some(header), 0) => check_view(&world, &reader, header).await,
                (Some(header), 2) => {
                    check_head(
                        &world,
                        &reader,
                        header.app_id,
                        Availability::MayBeUnavailable,
                    )
                    .await
                }
                (Some(_), 1) => {
                    check_state(&world, &reader, &entry, Availability::MayBeUnavailable).await
                }
                _ => check_blob(&world, &reader, &entry, Availability::MayBeUnavailable).await,
            }
        }
    };
    process.run_task(read).await;
    process.kill();
}

pub(super) async fn check_blob(
    world: &World,
    reader: &Reader,
    entry: &Certifiable,
    availability: Availability,
) {
    let (app_id, blob_id) = (entry.subject.app_id(), entry.subject.blob_id());
    let codec = world.network.codec();
    let (is_valid, is_correct) = match reader.get_blob(blob_id).await {
        Ok(bytes) => {
            let blob = codec.encode_blob(app_id, bytes);
            (true, blob.is_ok_and(|blob| blob.blob_id() == blob_id))
        }
        Err(ReadError::InvalidEncoding { proof, .. }) => {
            let is_proven = (codec.verify_proof(proof.into_inner()))
                .is_ok_and(|(proven_blob_id, _)| proven_blob_id == blob_id);
            (
                false,
                is_proven && !world.proposals.lock().is_honest_app(app_id),
            )
        }
        Err(_) if world.scenario.is_over_budget => return,
        Err(error) => return check_error(world, entry, &error, availability),
    };
    world.count_event(if is_valid {
        "read/bytes"
    } else {
        "read/invalid_encoding"
    });
    if !(is_correct && world.ledger.lock().add_blob_result(blob_id, is_valid)) {
        let detail =
            format!("a read of {entry:?} returned a wrong result with is_valid = {is_valid}");
        world.report_violation("P2_wrong_result", detail);
    }
}

pub(super) async fn check_state(
    world: &World,
    reader: &Reader,
    entry: &Certifiable,
    availability: Availability,
) {
    let Some(header) = entry.subject.state_header() else {
        return;
    };
    match reader.get_state(header.app_id, header.sequence).await {
        Ok(certificate) if certificate.subject == entry.subject => world.count_event("read/state"),
        Ok(certificate) => {
            let detail = format!("a read of {entry:?} returned {certificate:?}");
            world.report_violation("P3_wrong_state", detail);
        }
        Err(ReadError::Pending) if availability == Availability::MayBeUnavailable => {
            world.count_event("read/pending");
        }
        Err(error) => check_error(world, entry, &error, availability),
    }
}

/// A view that is requested after `header` became certifiable shows it, a lock at its sequence,
/// or a later state.
async fn check_view(world: &World, reader: &Reader, header: &StateHeader) {
    let Ok(view) = reader.get_app(header.app_id).await else {
        return world.count_event("read/unavailable");
    };
    world.count_event("read/view");
    if view.equivocation.is_some() && world.proposals.lock().is_honest_app(header.app_id) {
        world.report_violation("honest_app_accused", format!("{view:?}"));
    }
    let locked_ends = view.pending.iter().map(|lock| lock.header().sequence + 1);
    // A head that is old and unconfirmed shows only in this bound (H6).
    let has_old_epoch = world.epochs.network.is_old_epoch(Epoch::FIRST);
    let bound = (view.highest_locked_sequence).filter(|_| has_old_epoch);
    let locked_ends = locked_ends.chain(bound.map(|sequence| sequence + 1));
    if locked_ends.fold(view.next_sequence(), u64::max) <= header.sequence {
        world.report_violation("stale_view", format!("{view:?} omits {header:?}"));
    }
}

/// A head covers every state that was certifiable, and so every write that was acknowledged,
/// before the read began.
pub(super) async fn check_head(
    world: &World,
    reader: &Reader,
    app_id: AppId,
    availability: Availability,
) {
    let state_count = world.ledger.lock().count_final_states().remove(&app_id);
    let result = reader.get_head(app_id).await;
    let check = match (result.as_ref()).map(|head| head.subject.state_header()) {
        Ok(Some(header)) if !world.ledger.lock().is_final(header) => "P3_wrong_state",
        Ok(Some(header)) if Some(header.sequence + 1) >= state_count => {
            return world.count_event("read/head");
        }
        Err(ReadError::NotFound) if state_count.is_none() => return,
        Err(ReadError::Expired { timestamp })
            if availability != Availability::Required && world.may_be_expired(*timestamp) =>
        {
            return world.count_event("read/expired");
        }
        Err(ReadError::Pending) if availability != Availability::Required => {
            return world.count_event("read/pending");
        }
        Err(ReadError::Unavailable { .. }) if availability == Availability::MayBeUnavailable => {
            return world.count_event("read/unavailable");
        }
        Err(ReadError::Pending | ReadError::Unavailable { .. }) => "P1_unavailable",
        _ => "stale_head",
    };
    let detail = format!("app {app_id} had {state_count:?} final states; its head is {result:?}");
    world.report_violation(check, detail);
}

fn check_error(world: &World, entry: &Certifiable, error: &ReadError, availability: Availability) {
    let check = match error {
        _ if world.may_be_expired(entry.timestamp) => return world.count_event("read/expired"),
        ReadError::Unavailable { .. } if availability == Availability::MayBeUnavailable => {
            return world.count_event("read/unavailable");
        }
        ReadError::NotFound => "P1_not_found",
        _ => "P1_unavailable",
    };
    world.report_violation(check, format!("a read of {entry:?} failed: {error}"));
}
