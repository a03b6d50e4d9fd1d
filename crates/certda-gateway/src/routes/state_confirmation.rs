//! Serving the validators' confirmation of a state, for clients that verify certificates themselves.

use super::reads::{ReadFailures, find_retained_state};
use super::schemas::StatePath;
use super::{ApiPath, ApiQuery, SharedContext};
use crate::error::{ApiError, Reason};
use crate::fair_share::RequestOrigin;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use axum_extra::extract::WithRejection;
use certda_client::Reader;
use certda_core::{SubjectHash, encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ConfirmationQuery {
    /// The state's `header_hash`: 32 bytes of hex.
    #[param(value_type = String)]
    header_hash: SubjectHash,
}

#[derive(Serialize, ToSchema)]
pub struct ConfirmationBody {
    /// The epoch and the signatures of f + 1 validators, in hex.
    confirmation: String,
}

/// Retrieves the current validators' confirmation of a state
///
/// A certificate from before the previous epoch may be signed with leaked keys. A client that does not
/// trust the gateway accepts it only with this confirmation, or as an ancestor of a state that it has accepted.
#[utoipa::path(
    get, path = "/v1/apps/{app_id}/states/{sequence}/confirmation", tag = "reads",
    params(StatePath, ConfirmationQuery),
    responses((status = 200, body = ConfirmationBody, description = "The validators store that state."), ReadFailures)
)]
pub async fn get_state_confirmation(
    State(context): SharedContext,
    Extension(origin): Extension<RequestOrigin>,
    WithRejection(Path(StatePath { app_id, sequence }), _): ApiPath<StatePath>,
    WithRejection(Query(ConfirmationQuery { header_hash }), _): ApiQuery<ConfirmationQuery>,
) -> Result<Json<ConfirmationBody>, ApiError> {
    let confirm =
        |reader: Reader| async move { reader.confirm_state(app_id, sequence, header_hash).await };
    let look_up = || context.run_state_lookup(origin.source, app_id, Some(sequence), confirm);
    let confirmation = match look_up().await {
        // Validators also deny a true state that is still pending, or that they have deleted.
        Err(error) if error.reason == Reason::NotFound => {
            let state =
                find_retained_state(&context, &origin, app_id, sequence, Duration::ZERO).await?;
            if state.subject.compute_hash() != header_hash {
                let message = format!("the chain has another state at sequence {sequence}");
                return Err(Reason::NotFound.with_message(message));
            }
            look_up().await
        }
        result => result,
    }?;
    Ok(Json(ConfirmationBody {
        confirmation: hex::encode(encode(&confirmation)),
    }))
}
