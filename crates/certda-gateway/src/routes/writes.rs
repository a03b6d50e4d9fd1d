//! Posting blobs, blocks and states, and synchronizing an app.

use super::schemas::{
    AppPath, Binary, BlobCertificate, StateCertificate, StatePath, describe_blob_certificate,
    describe_state_certificate,
};
use super::{ApiPath, ApiQuery, SharedContext};
use crate::context::GatewayContext;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::held_apps::HeldApp;
use crate::preemption::PreemptionSignal;
use crate::request_body::RequestBody;
use crate::write_budget::WriteKind;
use crate::write_steps::run_announced_write;
use axum::Json;
use axum::extract::{Path, Query, Request, State};
use axum::http::HeaderMap;
use axum_extra::extract::WithRejection;
use certda_client::StatePost;
use certda_core::{AppId, Artifact, Certificate, NetworkId, StateRoot, Verified};
use certda_net::JobClass;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, IntoResponses, ToSchema};

const MAX_STATE_BODY_BYTES: u64 = 16 << 10;

#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes responses")]
enum WriteFailures {
    /// `overloaded`. Retry the same request.
    #[response(status = 429)]
    Overloaded(ErrorBody),
    /// `outcome_unknown`, `preempted`, `unavailable` or `refused_by_validators`. Retry the same request.
    #[response(status = 503)]
    OutcomeUnknown(ErrorBody),
    /// Refused: see `reason`.
    #[response(status = "default")]
    Refused(ErrorBody),
}

/// Posts a blob
#[utoipa::path(
    put, path = "/v1/apps/{app_id}/blobs", tag = "writes", params(AppPath),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = 200, body = BlobCertificate, description = "A quorum has stored the blob."),
        WriteFailures
    ),
    security((), ("token" = []), ("token_as_password" = []))
)]
pub async fn put_blob(
    State(context): SharedContext,
    WithRejection(Path(AppPath { app_id }), _): ApiPath<AppPath>,
    request: Request,
) -> Result<Json<BlobCertificate>, ApiError> {
    let certificate = post_blob(&context, app_id, request).await?;
    Ok(Json(describe_blob_certificate(&context, &certificate)))
}

pub async fn post_blob(
    context: &GatewayContext,
    app_id: AppId,
    request: Request,
) -> Result<Verified<Certificate>, ApiError> {
    let app = context.authorize_write(app_id, request.headers())?;
    let body = RequestBody::from_request(request, context.get_max_blob_bytes())?;
    let bytes = context.receive_body(&app, body, WriteKind::Blob).await?;
    let size = bytes.len() as u64;
    let writer = app.writer.clone();
    let write = async move { Ok(writer.post_blob(bytes).await?) };
    let result = context.spawn_write(size, write).await;
    context.apps.check_key_change(&app, result).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BlockQuery {
    /// The app's commitment to its state after the block: 32 bytes of hex.
    #[param(value_type = String)]
    state_root: StateRoot,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PreconditionQuery {
    /// Add the state only after one with this root, or at sequence 0: 32 bytes of hex. Required for
    /// the 63 sequences after the `next_sequence` of a `synchronize`.
    #[param(value_type = Option<String>)]
    previous_state_root: Option<StateRoot>,
}

impl PreconditionQuery {
    fn begin_post(&self, app: &HeldApp, sequence: u64) -> StatePost {
        (app.writer.begin_request(sequence)).with_previous_state_root(self.previous_state_root)
    }
}

/// Posts a block and its state root
///
/// Repeating the request returns the same state. Other content at the sequence is a conflict.
#[utoipa::path(
    put, path = "/v1/apps/{app_id}/blocks/{sequence}", tag = "writes", params(StatePath, BlockQuery, PreconditionQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = 200, body = StateCertificate, description = "A quorum has stored the state."),
        (status = 409, body = ErrorBody, description = "`conflict`, `wrong_predecessor`, `sequence_gap` or `sequence_blocked`."),
        (status = 428, body = ErrorBody, description = "`precondition_required`: add `previous_state_root`."),
        WriteFailures
    ),
    security((), ("token" = []), ("token_as_password" = []))
)]
pub async fn put_block(
    State(context): SharedContext,
    WithRejection(Path(StatePath { app_id, sequence }), _): ApiPath<StatePath>,
    WithRejection(Query(BlockQuery { state_root }), _): ApiQuery<BlockQuery>,
    WithRejection(Query(precondition), _): ApiQuery<PreconditionQuery>,
    request: Request,
) -> Result<Json<StateCertificate>, ApiError> {
    let app = context.authorize_write(app_id, request.headers())?;
    let post = precondition.begin_post(&app, sequence);
    let write = |signal| write_block(&context, &app, sequence, post, state_root, request, signal);
    let result = run_announced_write(&app, sequence, write).await;
    let certificate = context.apps.check_key_change(&app, result).await?;
    describe_state_certificate(&context, &certificate)
}

async fn write_block(
    context: &GatewayContext,
    app: &HeldApp,
    sequence: u64,
    post: StatePost,
    state_root: StateRoot,
    request: Request,
    signal: PreemptionSignal,
) -> Result<Verified<Certificate>, ApiError> {
    let body = RequestBody::from_request(request, context.get_max_blob_bytes())?;
    let bytes = context.receive_block(app, sequence, body).await?;
    let size = bytes.len() as u64;
    let write = post.post_block(bytes, state_root);
    context.spawn_write(size, signal.run_write(write)).await
}

#[derive(Deserialize, ToSchema)]
struct StateBody {
    /// The `certificate` that posting the blob returned.
    blob_certificate: String,
    /// 32 bytes of hex.
    #[schema(value_type = String)]
    state_root: StateRoot,
    /// Only read to refuse it: an ignored precondition would mislead.
    #[schema(ignore, value_type = Option<String>)]
    previous_state_root: Option<serde::de::IgnoredAny>,
}

/// Posts a state for a blob that is already certified
///
/// Repeating the request returns the same state. Other content at the sequence is a conflict.
#[utoipa::path(
    put, path = "/v1/apps/{app_id}/states/{sequence}", tag = "writes", params(StatePath, PreconditionQuery),
    request_body = StateBody,
    responses(
        (status = 200, body = StateCertificate, description = "A quorum has stored the state."),
        (status = 409, body = ErrorBody, description = "`conflict`, `wrong_predecessor`, `sequence_gap` or `sequence_blocked`."),
        (status = 428, body = ErrorBody, description = "`precondition_required`: add `previous_state_root`."),
        WriteFailures
    ),
    security((), ("token" = []), ("token_as_password" = []))
)]
pub async fn put_state(
    State(context): SharedContext,
    WithRejection(Path(StatePath { app_id, sequence }), _): ApiPath<StatePath>,
    WithRejection(Query(precondition), _): ApiQuery<PreconditionQuery>,
    request: Request,
) -> Result<Json<StateCertificate>, ApiError> {
    let app = context.authorize_write(app_id, request.headers())?;
    let post = precondition.begin_post(&app, sequence);
    let write = |signal| write_state(&context, &app, sequence, post, request, signal);
    let result = run_announced_write(&app, sequence, write).await;
    let certificate = context.apps.check_key_change(&app, result).await?;
    describe_state_certificate(&context, &certificate)
}

async fn write_state(
    context: &GatewayContext,
    app: &HeldApp,
    sequence: u64,
    post: StatePost,
    request: Request,
    signal: PreemptionSignal,
) -> Result<Verified<Certificate>, ApiError> {
    let network_id = context.client.network.id();
    let body = RequestBody::from_request(request, MAX_STATE_BODY_BYTES)?;
    let bytes = context.receive_body(app, body, WriteKind::State).await?;
    let size = bytes.len() as u64;
    // The job frees the body's memory before the wait.
    let parse = move || parse_state_body(network_id, &bytes);
    let (blob, state_root) = (context.client.environment.run_job(JobClass::Compute, parse)).await?;
    let reader = context.reader.clone().with_job_class(JobClass::Compute);
    let blob = (reader.verify_certificate(blob).await?).map_err(reject_blob_certificate)?;
    context.wait_for_turn(app, sequence).await?;
    let write = async move { post.post_state(&blob, state_root).await };
    context.spawn_write(size, signal.run_write(write)).await
}

fn reject_blob_certificate(cause: impl std::fmt::Display) -> ApiError {
    Reason::InvalidCertificate.with_message(format!("blob_certificate: {cause}"))
}

fn parse_state_body(
    network_id: NetworkId,
    bytes: &[u8],
) -> Result<(Certificate, StateRoot), ApiError> {
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let body: StateBody = serde_json::from_slice(json).map_err(|error| {
        Reason::InvalidRequest.with_message(format!(
            "expected a JSON object with blob_certificate and state_root: {error}"
        ))
    })?;
    if body.previous_state_root.is_some() {
        let message = "previous_state_root is a query parameter, and no field of the body";
        return Err(Reason::InvalidRequest.with_message(message));
    }
    match Artifact::from_bytes(body.blob_certificate.as_bytes(), network_id) {
        Ok(Artifact::Certificate(certificate)) => Ok((certificate, body.state_root)),
        Ok(_) => Err(reject_blob_certificate(
            "expected a certificate, found a proof",
        )),
        Err(error) => Err(reject_blob_certificate(error)),
    }
}

#[derive(Serialize, ToSchema)]
pub struct Synchronization {
    /// The first sequence without a state.
    next_sequence: u64,
    /// The root of the state before `next_sequence`. Omitted if that is 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    previous_state_root: Option<StateRoot>,
    /// Of the states that an earlier key left unfinished, and that this gateway has finished. Omitted if empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    inherited_sequences: Vec<u64>,
}

/// Finishes or drops an app's pending writes, and returns its next sequence
///
/// For an app that has restarted. It preempts the block and state requests that have reached any gateway.
/// The 63 sequences after `next_sequence` then need `previous_state_root`.
#[utoipa::path(
    post, path = "/v1/apps/{app_id}/synchronize", tag = "writes", params(AppPath),
    responses(
        (status = 200, body = Synchronization, description = "The writes that had started are finished or dropped."),
        (status = 409, body = ErrorBody, description = "`sequence_blocked`."),
        WriteFailures
    ),
    security((), ("token" = []), ("token_as_password" = []))
)]
pub async fn synchronize_app(
    State(context): SharedContext,
    WithRejection(Path(AppPath { app_id }), _): ApiPath<AppPath>,
    headers: HeaderMap,
) -> Result<Json<Synchronization>, ApiError> {
    let app = context.authorize_write(app_id, &headers)?;
    let _permit = app.share.admit_synchronization()?;
    app.preemption.preempt_writes().await;
    let result = app.writer.synchronize_requests().await.map_err(Into::into);
    let head = context.apps.check_key_change(&app, result).await?;
    let header = head.as_ref().and_then(|head| head.subject.state_header());
    let inherited = app.writer.list_inherited_headers();
    Ok(Json(Synchronization {
        next_sequence: header.map_or(0, |header| header.sequence.saturating_add(1)),
        previous_state_root: header.map(|header| header.state_root),
        inherited_sequences: inherited.iter().map(|header| header.sequence).collect(),
    }))
}
