//! Proving a byte range of a block.

use super::reads::{ReadFailures, describe_expiry, find_retained_state};
use super::schemas::{Binary, StatePath};
use super::{ApiPath, ApiQuery, SharedContext};
use crate::blob_response::{create_download_response, limit_cache_age, mark_immutable};
use crate::download::Download;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::fair_share::RequestOrigin;
use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use axum_extra::TypedHeader;
use axum_extra::extract::WithRejection;
use axum_extra::headers::ContentRange;
use certda_core::{Artifact, OpeningError, RangeProof, RangeProofError, check_range_length};
use certda_net::JobClass;
use serde::Deserialize;
use std::time::Duration;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RangeQuery {
    /// The first byte of the range, from 0.
    offset: u64,
    /// The number of bytes.
    #[param(minimum = 1, maximum = 1_048_576)]
    length: u64,
}

/// Proves that a byte range is in the block of a state
///
/// The gateway proves only blocks that it has verified in full. A range proof from another source
/// also verifies for an invalid encoding, whose bytes no reader can get.
#[utoipa::path(
    get, path = "/v1/apps/{app_id}/blocks/{sequence}/range-proof", tag = "reads",
    params(StatePath, RangeQuery),
    responses(
        (status = 200, body = Binary, content_type = "application/octet-stream",
            description = "The proof file, as `certda verify` takes it."),
        (status = 416, body = ErrorBody,
            description = "`range_not_satisfiable`: the range ends after the block's last byte."),
        (status = 422, body = ErrorBody,
            description = "`invalid_encoding`: the app dispersed inconsistent fragments. `proof_url` names the proof."),
        ReadFailures
    )
)]
pub async fn get_range_proof(
    State(context): SharedContext,
    Extension(origin): Extension<RequestOrigin>,
    WithRejection(Path(StatePath { app_id, sequence }), _): ApiPath<StatePath>,
    WithRejection(Query(RangeQuery { offset, length }), _): ApiQuery<RangeQuery>,
) -> Result<Response, ApiError> {
    check_range_length(length).map_err(|error| Reason::InvalidRequest.with_message(error))?;
    let certificate =
        find_retained_state(&context, &origin, app_id, sequence, Duration::ZERO).await?;
    let result = context
        .read_certified_blob(origin.source, &certificate)
        .await;
    let block = describe_expiry(&context, app_id, sequence, result).await?;
    let size = block.bytes.len() as u64;

    // The job owns the read's reservation, which covers the parity that it computes.
    let network = context.client.network.get_latest();
    let job = move || {
        let proof = RangeProof::build(&network, certificate, block.bytes, offset, length)?;
        Ok(Download {
            bytes: Artifact::RangeProof(proof).to_bytes(network.id()).into(),
            // Reading the blob again would not give these bytes.
            origin: None,
            ..block
        })
    };
    let environment = &context.client.environment;
    match environment.run_job(JobClass::Compute, job).await {
        Ok(download) => Ok(limit_cache_age(mark_immutable(create_download_response(
            download,
        )))),
        Err(RangeProofError::Opening(OpeningError::Range(error))) => {
            let content_range = TypedHeader(ContentRange::unsatisfied_bytes(size));
            let error = Reason::RangeNotSatisfiable.with_message(error);
            Ok((content_range, error).into_response())
        }
        Err(error) => Err(Reason::Internal.with_message(error)),
    }
}
