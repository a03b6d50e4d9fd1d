//! The OP Stack Alt-DA server contract, as an adapter over blob writes and reads.
//!
//! Rollup nodes verify nothing, and some drop a commitment for good on status 418. That status is
//! therefore only for verdicts that no other gateway of the chain contradicts with a payload,
//! whatever its network file, version and clock.

use super::alt_da_commitment::{
    GENERIC_COMMITMENT_TYPE, KECCAK_REFUSAL, Origin, encode_commitment, parse_commitment,
};
use super::schemas::Binary;
use super::writes::post_blob;
use super::{ApiPath, ApiQuery, SharedContext};
use crate::blob_response::{create_download_response, mark_immutable};
use crate::context::{GatewayContext, InvalidCertificate};
use crate::error::{ApiError, ErrorBody, Reason};
use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use axum_extra::extract::WithRejection;
use bytes::Bytes;
use certda_core::NetworkId;
use certda_net::ConnectionOwner;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};

const DROP_UNPARSABLE_CERTIFICATE: u8 = 1;
const DROP_INVALID_CERTIFICATE: u8 = 3;
const DROP_INVALID_ENCODING: u8 = 4;

/// Tells the rollup node to skip the commitment.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "PascalCase")]
struct DropVerdict {
    /// 1: unparsable certificate; 3: invalid certificate; 4: invalid encoding.
    status_code: u8,
    msg: String,
}

/// Unknown parameters are ignored: some rollup nodes add their own.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CommitmentQuery {
    /// `standard` omits the first two bytes of the commitment, as eigenda-proxy does.
    commitment_mode: Option<String>,
}

impl CommitmentQuery {
    fn build_prefix(&self, context: &GatewayContext) -> Vec<u8> {
        match self.commitment_mode.as_deref() {
            Some("standard") => Vec::new(),
            _ => vec![GENERIC_COMMITMENT_TYPE, context.alt_da_layer],
        }
    }
}

/// The routes that the API description omits.
pub fn create_alias_router() -> Router<Arc<GatewayContext>> {
    let refuse_keccak = async || Reason::InvalidRequest.with_message(KECCAK_REFUSAL);
    Router::new()
        .route("/put", axum::routing::put(put_payload))
        .route("/put/{commitment}", post(refuse_keccak).put(refuse_keccak))
}

/// Posts an Alt-DA payload
///
/// `/put/` and the method PUT are equivalent.
#[utoipa::path(
    post, path = "/put", tag = "alt-da", params(CommitmentQuery),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses(
        (status = 200, body = Binary, content_type = "application/octet-stream", description = "The commitment, as raw bytes."),
        (status = 429, body = ErrorBody, description = "Overloaded. Retry."),
        (status = 503, body = ErrorBody, description = "No quorum. Retry, or fail over."),
        (status = "default", body = ErrorBody, description = "Refused: see `reason`.")
    ),
    security((), ("token" = []), ("token_as_password" = []))
)]
pub async fn put_payload(
    State(context): SharedContext,
    WithRejection(Query(query), _): ApiQuery<CommitmentQuery>,
    request: Request,
) -> Result<Response, ApiError> {
    let alt_da_app = *context.alt_da_app.lock();
    let app_id = alt_da_app.ok_or_else(|| {
        Reason::AppNotHeld.with_message(format!(
            "this gateway holds {} apps; Alt-DA writes need exactly one, or --alt-da-app",
            context.apps.count_apps()
        ))
    })?;
    let certificate = post_blob(&context, app_id, request).await?;
    let origin = Origin {
        network_id: context.client.network.id(),
        epoch: certificate.epoch.to_u64(),
    };
    let commitment = encode_commitment(&query.build_prefix(&context), origin, &certificate);
    Ok(create_download_response(Bytes::from(commitment)))
}

/// Retrieves an Alt-DA payload
#[utoipa::path(
    get, path = "/get/{commitment}", tag = "alt-da",
    params(("commitment" = String, Path, description = "The commitment in hex."), CommitmentQuery),
    responses(
        (status = 200, body = Binary, content_type = "application/octet-stream", description = "The verified payload."),
        (status = 400, body = ErrorBody, description = "The commitment is for another layer, version or network."),
        (status = 404, body = ErrorBody, description = "The retention period has ended on the clocks of a quorum."),
        (status = 418, body = DropVerdict, description = "The commitment can never yield a payload."),
        (status = 503, body = ErrorBody, description = "Too few validators answer in the gateway's epoch, or a commitment of version 0 may be another network's. Retry."),
        (status = "default", body = ErrorBody, description = "Refused: see `reason`.")
    )
)]
pub async fn get_payload(
    State(context): SharedContext,
    Extension(source): Extension<ConnectionOwner>,
    WithRejection(Path(commitment), _): ApiPath<String>,
    WithRejection(Query(query), _): ApiQuery<CommitmentQuery>,
) -> Result<Response, ApiError> {
    let commitment = parse_commitment(&commitment, &query.build_prefix(&context))?;
    if let Some(origin) = commitment.origin {
        if context.alt_da_skipped_networks.contains(&origin.network_id) {
            let cause = format!(
                "the chain skips the commitments of network {}",
                origin.network_id
            );
            return create_drop_response(&context, DROP_INVALID_CERTIFICATE, cause).await;
        }
        check_network_id(&context, origin.network_id)?;
        // Once a quorum has answered, no certificate of a still unknown epoch existed at this request.
        if origin.epoch > context.client.network.epoch().to_u64() {
            let cause = format!("the commitment names the unknown epoch {}", origin.epoch);
            let result = context.fetch_epoch(origin.epoch).await;
            result.map_err(|error| describe_unconfirmed_committee(&context, &cause, error))?;
        }
    }
    let is_network_confirmed = commitment.origin.is_some() || context.is_network_id_pinned;
    let certificate = match commitment.certificate {
        Ok(certificate) => certificate,
        Err(error) => {
            return create_drop_response(&context, DROP_UNPARSABLE_CERTIFICATE, error).await;
        }
    };
    let certificate = match context.verify_certificate(certificate).await? {
        Ok(certificate) => certificate,
        Err(invalid) if is_network_confirmed || invalid.is_invalid_on_every_network => {
            return create_drop_response(&context, DROP_INVALID_CERTIFICATE, invalid.error).await;
        }
        // Version 0 does not name its network, and a wrong verdict forks the rollup node.
        Err(InvalidCertificate { error, .. }) => {
            return Err(Reason::Unavailable.with_message(format!(
                "the certificate is invalid under network id {} ({error}), but may be another network's; a drop verdict needs --network-id with the id of the chain's network",
                context.client.network.id()
            )));
        }
    };
    match context.read_certified_blob(source, &certificate).await {
        Ok(download) => Ok(mark_immutable(create_download_response(download))),
        Err(error) => match error.reason {
            Reason::InvalidEncoding => {
                create_drop_response(&context, DROP_INVALID_ENCODING, error.message).await
            }
            Reason::Expired => Ok((StatusCode::NOT_FOUND, error).into_response()),
            _ => Err(error),
        },
    }
}

/// Another network is no verdict: this gateway's network file may be the wrong one.
fn check_network_id(context: &GatewayContext, network_id: NetworkId) -> Result<(), ApiError> {
    let own_id = context.client.network.id();
    if network_id != own_id {
        return Err(Reason::InvalidRequest.with_message(format!(
            "the commitment names network id {network_id}, and this gateway's network file has {own_id}; use the network file of the chain"
        )));
    }
    Ok(())
}

/// Under a wrong or outdated network file valid certificates fail, so a verdict needs a quorum of
/// validators that have just accepted the network id and the epoch.
fn describe_unconfirmed_committee(
    context: &GatewayContext,
    cause: &str,
    error: ApiError,
) -> ApiError {
    let network = &context.client.network;
    error.reason.with_message(format!(
        "{cause}, but no quorum has confirmed the network id {} of this gateway's network file, and epoch {}: {}",
        network.id(),
        network.epoch(),
        error.message
    ))
}

async fn create_drop_response(
    context: &GatewayContext,
    status_code: u8,
    cause: impl ToString,
) -> Result<Response, ApiError> {
    let msg = cause.to_string();
    let result = context.update_network().await;
    result.map_err(|error| describe_unconfirmed_committee(context, &msg, error))?;
    let verdict = DropVerdict { status_code, msg };
    Ok((StatusCode::IM_A_TEAPOT, Json(verdict)).into_response())
}
