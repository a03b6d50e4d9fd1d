//! Looks at what an honest validator stores, past the simulated network and its faults.

use super::cluster::RunningValidator;
use super::ledger::Certifiable;
use super::world::World;
use certda_core::{
    AppId, AppState, BlobId, FragmentAnswer, List, Request, Response, ValidatorIndex,
    ValidatorState,
};
use certda_net::Service;
use std::net::Ipv4Addr;

/// `None` if the process ends first.
pub(super) async fn query_validator(
    running: &RunningValidator,
    request: Request,
) -> Option<Response> {
    let session = (running.validator.clone()).open_session(Ipv4Addr::LOCALHOST.into(), [0; 32]);
    (running
        .process
        .run_task(session.handle_request(request, false)))
    .await
}

/// Describes the first unexpired blob of `entries` of which the validator serves neither its
/// fragment nor its fragment of the proof. `None` if it crashes or cannot read its disk.
pub(super) async fn find_missing_blob(
    world: &World,
    index: ValidatorIndex,
    running: &RunningValidator,
    entries: &[Certifiable],
) -> Option<Result<(), String>> {
    let read_fragments = async |blob_ids: Vec<BlobId>| {
        let request = Request::GetFragments {
            blob_ids: List(blob_ids),
        };
        match query_validator(running, request).await? {
            Response::Fragments(List(answers)) => Some(answers),
            _ => None,
        }
    };
    let codec = world.network.codec();
    let blob_ids = Vec::from_iter(entries.iter().map(|entry| entry.subject.blob_id()));
    let mut answers = Vec::new();
    while answers.len() < blob_ids.len() {
        answers.extend(read_fragments(blob_ids[answers.len()..].to_vec()).await?);
    }
    for (entry, mut answer) in entries.iter().zip(answers) {
        let mut blob_id = entry.subject.blob_id();
        if let FragmentAnswer::InvalidEncoding(certificate) = &answer {
            blob_id = certificate.subject.stored_blob_id();
            answer = read_fragments(vec![blob_id]).await?.pop()?;
        }
        let is_held = matches!(&answer, FragmentAnswer::Found(fragment)
            if fragment.index == codec.assign_fragment(blob_id, index)
                && codec.verify_fragment(blob_id, fragment.clone()).is_ok());
        if !is_held && !world.may_be_expired(entry.timestamp) {
            let detail =
                format!("validator {index} answers {answer:?} for blob {blob_id} of {entry:?}");
            return Some(Err(detail));
        }
    }
    Some(Ok(()))
}

/// A validator votes for the state of an invalid encoding on the certificate of its proof. Unless
/// it signed that too, it has promised no fragment.
async fn remove_proven_states(
    index: ValidatorIndex,
    running: &RunningValidator,
    entries: Vec<Certifiable>,
) -> Vec<Certifiable> {
    let is_promised = async |entry: &Certifiable| {
        if !entry.is_completed_state() {
            return true;
        }
        let blob_ids = List(vec![entry.subject.blob_id()]);
        let response = query_validator(running, Request::GetFragments { blob_ids }).await;
        !matches!(response, Some(Response::Fragments(List(answers)))
            if matches!(&answers[..], [FragmentAnswer::InvalidEncoding(certificate)]
                if !certificate.signers.contains(index)))
    };
    let mut promised = Vec::new();
    for entry in entries {
        promised.extend(is_promised(&entry).await.then_some(entry));
    }
    promised
}

/// Reports `check` unless the validator holds every certifiable blob that it voted for, among
/// `signed`. Returns whether it does.
pub(super) async fn check_signed_blobs(
    world: &World,
    index: ValidatorIndex,
    running: &RunningValidator,
    mut signed: Vec<Certifiable>,
    check: &'static str,
) -> bool {
    let loss_before = world.cluster.lock().get_node(index).get_loss();
    if running.validator.get_status().state != ValidatorState::Ready {
        signed = remove_proven_states(index, running, signed).await;
    }
    let result = find_missing_blob(world, index, running, &signed).await;
    let has_new_loss = world.cluster.lock().get_node(index).get_loss() != loss_before;
    if let Some(Err(detail)) = &result
        && !has_new_loss
        && !world.scenario.is_over_budget
    {
        world.report_violation(check, detail.clone());
    }
    result == Some(Ok(()))
}

/// What each running honest validator knows about the app.
pub(super) async fn list_app_states(world: &World, app_id: AppId) -> Vec<AppState> {
    let mut states = Vec::new();
    for index in world.scenario.list_honest() {
        states.extend(query_app_state(world, index, app_id).await);
    }
    states
}

pub(super) async fn query_app_state(
    world: &World,
    index: ValidatorIndex,
    app_id: AppId,
) -> Option<AppState> {
    let request = Request::GetStates {
        app_id,
        from: 0,
        count: 0,
    };
    match query_index(world, index, request).await? {
        Response::States(answer) => Some(answer.app_state),
        _ => None,
    }
}

/// `None` if the validator is not running.
pub(super) async fn query_index(
    world: &World,
    index: ValidatorIndex,
    request: Request,
) -> Option<Response> {
    let running = world.cluster.lock().get_node(index).running.clone()?;
    query_validator(&running, request).await
}

/// The honest validators that serve a valid fragment of the blob.
pub(super) async fn list_holders(world: &World, blob_id: BlobId) -> Vec<ValidatorIndex> {
    let (codec, mut holders) = (world.network.codec(), Vec::new());
    for index in world.scenario.list_honest() {
        let blob_ids = List(vec![blob_id]);
        if let Some(Response::Fragments(List(mut answers))) =
            query_index(world, index, Request::GetFragments { blob_ids }).await
            && let Some(FragmentAnswer::Found(fragment)) = answers.pop()
            && fragment.index == codec.assign_fragment(blob_id, index)
            && codec.verify_fragment(blob_id, fragment).is_ok()
        {
            holders.push(index);
        }
    }
    holders
}
