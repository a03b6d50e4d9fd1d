//! Reads through the product's `Reader`, compared with what the votes prove.

use super::ledger::Certifiable;
use super::process::Process;
use super::view_check::ViewChecker;
use super::world::World;
use certda_client::{ReadError, Reader};
use certda_core::{AppId, Certificate, Epoch, Timestamp};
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
    let view_checker = ViewChecker::new(&world, world.create_client(&process, None));
    let reader = &view_checker.reader;
    let read = async {
        while world.is_injecting_faults() {
            sleep(world.random.draw_duration(0..=3000)).await;
            let entries = world.ledger.lock().list_certifiable();
            let Some(latest) = entries.last().copied() else {
                continue;
            };
            let entry = (world.random).choose_item(&[latest, world.random.choose_item(&entries)]);
            match (entry.subject.state_header(), world.random.draw_count(0..=4)) {
                (Some(header), 0) => view_checker.check_view(header).await,
                (Some(header), 2) => {
                    check_head(
                        &world,
                        reader,
                        header.app_id,
                        Availability::MayBeUnavailable,
                    )
                    .await
                }
                (Some(_), 1) => {
                    check_state(&world, reader, &entry, Availability::MayBeUnavailable).await
                }
                _ => check_blob(&world, reader, &entry, Availability::MayBeUnavailable).await,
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
        Ok(certificate) if certificate.subject == entry.subject => {
            world.count_event("read/state");
            check_certificate_times(world, &certificate);
        }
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

/// S25: the timestamp and the end of the retention each lie between those of two true certificates.
/// Validators do not compare the times of expired ones.
pub(super) fn check_certificate_times(world: &World, certificate: &Certificate) {
    let true_times = world
        .ledger
        .lock()
        .list_certificate_times(certificate.subject);
    if !world.scenario.has_leaked_keys
        || (true_times.iter()).any(|(own, _)| world.may_be_expired(*own))
    {
        return;
    }
    let compute_times = |(timestamp, epoch): (Timestamp, Epoch)| {
        let retention = world.epochs.get_network(epoch).parameters().retention;
        [
            timestamp,
            retention.map_or(Timestamp(u64::MAX), |own| timestamp + own),
        ]
    };
    let times = compute_times((certificate.timestamp, certificate.epoch));
    let is_between = |index: usize| {
        let mut bounds = true_times.iter().map(|own| compute_times(*own)[index]);
        bounds.clone().any(|bound| bound <= times[index])
            && bounds.any(|bound| bound >= times[index])
    };
    if !(0..times.len()).all(is_between) {
        let detail = format!("{certificate:?} lies outside the certifiable times {true_times:?}");
        world.report_violation("forged_times", detail);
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
    if let Ok(head) = &result {
        check_certificate_times(world, head);
    }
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
