//! Retrieving blobs, blocks, states and proofs.

use super::schemas::{
    AppPath, Binary, StateCertificate, StatePath, describe_state_certificate,
    encode_certificate_hex,
};
use super::{ApiPath, ApiQuery, SharedContext};
use crate::blob_response::{
    create_blob_response, create_download_response, limit_cache_age, mark_immutable,
};
use crate::context::GatewayContext;
use crate::download::Download;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::fair_share::RequestOrigin;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use axum_extra::extract::WithRejection;
use certda_client::{ReadError, Reader};
use certda_core::{AppId, Artifact, BlobId, Certificate, Verified};
use certda_net::ConnectionOwner;
use serde::Deserialize;
use std::ops::ControlFlow;
use std::time::Duration;
use utoipa::{IntoParams, IntoResponses};

const MAX_WAIT: Duration = Duration::from_secs(60);
/// A proxy such as nginx counts a server as failed after 60 s without a response.
const MAX_SERVED_WAIT: Duration = Duration::from_secs(50);

#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes responses")]
pub enum ReadFailures {
    /// `not_found`: a quorum of validators denied it.
    #[response(status = 404)]
    NotFound(ErrorBody),
    /// `expired`: its retention period has ended.
    #[response(status = 410)]
    Expired(ErrorBody),
    /// `pending` or `unavailable`. Retry later.
    #[response(status = 503)]
    Unavailable(ErrorBody),
    /// Refused: see `reason`.
    #[response(status = "default")]
    Refused(ErrorBody),
}

#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes responses")]
enum BlobResponses {
    /// The verified bytes. `ETag` is the blob id.
    #[response(status = 200, content_type = "application/octet-stream")]
    Whole(Binary),
    /// The bytes that `Range` selects. The whole blob was verified.
    #[response(status = 206, content_type = "application/octet-stream")]
    Partial(Binary),
    /// `If-None-Match` has the blob id.
    #[response(status = 304)]
    NotModified,
    /// `range_not_satisfiable`: `Range` starts after the last byte.
    #[response(status = 416)]
    RangeNotSatisfiable(ErrorBody),
    /// `invalid_encoding`: the app dispersed inconsistent fragments. `proof_url` names the proof.
    #[response(status = 422)]
    InvalidEncoding(ErrorBody),
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct BlobPath {
    /// 32 bytes of hex.
    #[param(value_type = String)]
    blob_id: BlobId,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// How long to wait for the state to exist, such as `10s` or `500ms`. At most `60s`; a wait ends after 50 s.
    #[serde(default, deserialize_with = "certda_core::deserialize_duration")]
    #[param(value_type = Option<String>)]
    wait: Duration,
}

impl WaitQuery {
    fn get_wait(&self) -> Result<Duration, ApiError> {
        match self.wait {
            wait if wait <= MAX_WAIT => Ok(wait.min(MAX_SERVED_WAIT)),
            wait => Err(Reason::InvalidRequest
                .with_message(format!("wait is {wait:?}, and the limit is {MAX_WAIT:?}"))),
        }
    }
}

/// For a header that is locked, has no certificate, and whose signature has expired.
fn create_unfinished_error() -> ApiError {
    Reason::Pending.with_message(
        "pending: the app has not finished a locked header within the retention; its next write or \
         `synchronize` may still certify that header",
    )
}

pub(super) async fn find_retained_state(
    context: &GatewayContext,
    origin: &RequestOrigin,
    app_id: AppId,
    sequence: u64,
    wait: Duration,
) -> Result<Verified<Certificate>, ApiError> {
    match context.find_state(origin, app_id, sequence, wait).await {
        Err(error) => find_expired_state(context, app_id, sequence, error).await,
        result => result,
    }
}

/// A sequence is reported as expired only with a certificate at or above it, since a reader then skips it.
/// The lookup of that certificate may find the state itself. Returns any other `error` unchanged.
async fn find_expired_state(
    context: &GatewayContext,
    app_id: AppId,
    sequence: u64,
    error: ApiError,
) -> Result<Verified<Certificate>, ApiError> {
    if error.reason != Reason::Expired {
        return Err(error);
    }
    let find = async |reader: Reader| reader.find_or_skip_state(app_id, sequence).await;
    resolve_expiry(error, context.run_lookup(find).await)
}

/// The result of a read that failed with `expiry`, given the `lookup` that followed it.
fn resolve_expiry<State>(
    expiry: ApiError,
    lookup: Result<ControlFlow<State, u64>, ApiError>,
) -> Result<State, ApiError> {
    match lookup {
        Ok(ControlFlow::Break(state)) => Ok(state),
        Ok(ControlFlow::Continue(next_sequence)) => Err(expiry.with_next_sequence(next_sequence)),
        Err(error) if matches!(error.reason, Reason::Expired | Reason::NotFound) => {
            Err(create_unfinished_error())
        }
        Err(error) => Err(error),
    }
}

/// [`find_expired_state`] for the `error` that ended a range at `sequence`, which a retry continues.
pub async fn confirm_expiry(
    context: &GatewayContext,
    app_id: AppId,
    sequence: u64,
    error: ApiError,
) -> ApiError {
    let result = find_expired_state(context, app_id, sequence, error).await;
    result.err().unwrap_or_else(create_unfinished_error)
}

/// Tells the reader of the expired block of a certified `sequence` where to continue.
pub(super) async fn describe_expiry<T>(
    context: &GatewayContext,
    app_id: AppId,
    sequence: u64,
    result: Result<T, ApiError>,
) -> Result<T, ApiError> {
    match result {
        Err(error) if error.reason == Reason::Expired => {
            let from = sequence.saturating_add(1);
            let skip = async |reader: Reader| reader.skip_expired_states(app_id, from).await;
            Err(error.with_next_sequence(context.run_lookup(skip).await.unwrap_or(from)))
        }
        result => result,
    }
}

/// Retrieves a blob
#[utoipa::path(
    get,
    path = "/v1/blobs/{blob_id}",
    tag = "reads",
    params(BlobPath),
    responses(BlobResponses, ReadFailures)
)]
pub async fn get_blob(
    State(context): SharedContext,
    Extension(source): Extension<ConnectionOwner>,
    WithRejection(Path(BlobPath { blob_id }), _): ApiPath<BlobPath>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let download = context.read_blob(source, blob_id).await?;
    Ok(create_blob_response(&headers, blob_id, download))
}

/// Retrieves the block of a state
///
/// The header `Certda-Certificate` has the state's certificate in hex.
#[utoipa::path(
    get,
    path = "/v1/apps/{app_id}/blocks/{sequence}",
    tag = "reads",
    params(StatePath, WaitQuery),
    responses(BlobResponses, ReadFailures)
)]
pub async fn get_block(
    State(context): SharedContext,
    Extension(origin): Extension<RequestOrigin>,
    WithRejection(Path(StatePath { app_id, sequence }), _): ApiPath<StatePath>,
    WithRejection(Query(query), _): ApiQuery<WaitQuery>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    // Two steps, so that a client that polls for a future block reserves no blob memory.
    let certificate =
        find_retained_state(&context, &origin, app_id, sequence, query.get_wait()?).await?;
    let blob_id = certificate.subject.blob_id();
    let result = context
        .read_certified_blob(origin.source, &certificate)
        .await;
    let download = describe_expiry(&context, app_id, sequence, result).await?;
    let response = limit_cache_age(create_blob_response(&headers, blob_id, download));
    let certificate_hex = encode_certificate_hex(&context, &certificate);
    Ok(([("certda-certificate", certificate_hex)], response).into_response())
}

/// Retrieves the proof that a blob is an invalid encoding
#[utoipa::path(
    get, path = "/v1/blobs/{blob_id}/proof", tag = "reads", params(BlobPath),
    responses(
        (status = 200, body = Binary, content_type = "application/octet-stream",
            description = "The proof file, as `certda verify` takes it."),
        ReadFailures
    )
)]
pub async fn get_invalid_encoding_proof(
    State(context): SharedContext,
    Extension(source): Extension<ConnectionOwner>,
    WithRejection(Path(BlobPath { blob_id }), _): ApiPath<BlobPath>,
) -> Result<Response, ApiError> {
    let read = async |reader: Reader| reader.get_blob(blob_id).await;
    let (result, reservation) = (context.read_budget)
        .run_read(&context.reader, source, blob_id, read)
        .await?;
    match result {
        Err(ReadError::InvalidEncoding { proof, .. }) => {
            let artifact = Artifact::InvalidEncodingProof(proof.into_inner());
            let bytes = artifact.to_bytes(context.client.network.id());
            Ok(mark_immutable(create_download_response(Download {
                bytes: bytes.into(),
                reservation,
                budget: context.read_budget.clone(),
                // Another read may use other fragments.
                origin: None,
            })))
        }
        Err(error) => Err(error.into()),
        Ok(_) => Err(Reason::NotFound.with_message(format!(
            "blob {blob_id} is a valid encoding, so no proof exists"
        ))),
    }
}

/// Retrieves the certificate of a state
#[utoipa::path(
    get, path = "/v1/apps/{app_id}/states/{sequence}", tag = "reads", params(StatePath, WaitQuery),
    responses((status = 200, body = StateCertificate, description = "The verified certificate."), ReadFailures)
)]
pub async fn get_state(
    State(context): SharedContext,
    Extension(origin): Extension<RequestOrigin>,
    WithRejection(Path(StatePath { app_id, sequence }), _): ApiPath<StatePath>,
    WithRejection(Query(query), _): ApiQuery<WaitQuery>,
) -> Result<Response, ApiError> {
    let certificate =
        find_retained_state(&context, &origin, app_id, sequence, query.get_wait()?).await?;
    let state = describe_state_certificate(&context, &certificate)?;
    Ok(limit_cache_age(mark_immutable(state)))
}

/// Retrieves the certificate of an app's latest state
#[utoipa::path(
    get, path = "/v1/apps/{app_id}/head", tag = "reads", params(AppPath),
    responses((status = 200, body = StateCertificate, description = "The verified certificate."), ReadFailures)
)]
pub async fn get_head(
    State(context): SharedContext,
    Extension(source): Extension<ConnectionOwner>,
    WithRejection(Path(AppPath { app_id }), _): ApiPath<AppPath>,
) -> Result<Json<StateCertificate>, ApiError> {
    // A certified head never expires.
    let certificate = match context.look_up_state(source, app_id, None).await {
        Err(error) if error.reason == Reason::Expired => Err(create_unfinished_error()),
        result => result,
    }?;
    describe_state_certificate(&context, &certificate)
}

#[test]
fn the_longest_wait_ends_well_before_a_default_proxy_timeout() {
    let get_seconds = |wait| {
        WaitQuery { wait }
            .get_wait()
            .map(|wait| wait.as_secs())
            .ok()
    };
    let waits = [10, 60, 61].map(Duration::from_secs);
    assert_eq!(waits.map(get_seconds), [Some(10), Some(50), None]);
}

#[test]
fn an_expired_state_is_pending_only_if_no_certificate_reaches_it() {
    let create_expiry = || Reason::Expired.with_message("expired");
    let resolve = |lookup| resolve_expiry(create_expiry(), lookup).map_err(|error| error.reason);
    assert_eq!(resolve(Ok(ControlFlow::Break("state"))), Ok("state"));
    assert_eq!(resolve(Ok(ControlFlow::Continue(2))), Err(Reason::Expired));
    assert_eq!(resolve(Err(create_expiry())), Err(Reason::Pending));
}
