//! Retrieving many blocks in one response.

use super::reads::ReadFailures;
use super::schemas::{AppPath, Binary};
use super::{ApiPath, ApiQuery, SharedContext};
use crate::blob_response::create_attachment_response;
use crate::error::{ApiError, Reason};
use crate::range_download::start_range_download;
use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use axum_extra::extract::WithRejection;
use certda_net::ConnectionOwner;
use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SequenceQuery {
    /// The first sequence.
    #[serde(default)]
    #[param(default = 0)]
    from: u64,
    /// The last sequence. The response ends at the app's head if that is lower, and by default.
    to: Option<u64>,
}

/// Retrieves consecutive blocks with their certificates
///
/// The body is a series of frames, whose integers are little-endian: `kind` (1 byte), `sequence` (8),
/// `certificate_length` (4), `payload_length` (4), the certificate file, and the payload.
/// Kind 0 is a block. Kind 1 is an invalid encoding, with the proof file as its payload. Kind 2 stands
/// for the expired blocks through `sequence`. The last frame has the next sequence, and kind 3 at the
/// end of the range, or kind 4 with a JSON error as its payload.
#[utoipa::path(
    get, path = "/v1/apps/{app_id}/blocks", tag = "reads", params(AppPath, SequenceQuery),
    responses(
        (status = 200, body = Binary, content_type = "application/octet-stream",
            description = "The frames. Every certificate and block is verified, and the headers are linked."),
        ReadFailures
    )
)]
pub async fn get_blocks(
    State(context): SharedContext,
    Extension(source): Extension<ConnectionOwner>,
    WithRejection(Path(AppPath { app_id }), _): ApiPath<AppPath>,
    WithRejection(Query(SequenceQuery { from, to }), _): ApiQuery<SequenceQuery>,
) -> Result<Response, ApiError> {
    if let Some(to) = to.filter(|to| *to < from) {
        let message = format!("from={from} is above to={to}");
        return Err(Reason::InvalidRequest.with_message(message));
    }
    let body = start_range_download(context, source, app_id, from, to).await?;
    Ok(create_attachment_response(body))
}
