//! Serving the amendments, for clients that verify certificates themselves.

use super::{ApiQuery, SharedContext};
use crate::error::{ApiError, ErrorBody};
use axum::Json;
use axum::extract::{Query, State};
use axum_extra::extract::WithRejection;
use certda_core::{Epoch, encode};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AmendmentQuery {
    /// The latest epoch that the client knows.
    #[serde(default)]
    #[param(maximum = 65535, default = 0)]
    after_epoch: u16,
}

#[derive(Serialize, ToSchema)]
pub struct AmendmentPage {
    /// The latest epoch that the gateway knows. If the page ends before it, ask again.
    epoch: u16,
    /// The certified amendments from epoch `after_epoch + 1` on, each in hex as in a network file.
    amendments: Vec<String>,
}

/// Lists the amendments after an epoch
///
/// A page ends at about 256 KiB of amendments. It is empty only if a quorum of validators has just
/// answered in `epoch`.
#[utoipa::path(
    get, path = "/v1/amendments", tag = "reads", params(AmendmentQuery),
    responses(
        (status = 200, body = AmendmentPage, description = "One page."),
        (status = 503, body = ErrorBody, description = "`unavailable`: the gateway knows no later epoch, and no quorum confirms that. Retry."),
        (status = "default", body = ErrorBody, description = "Refused: see `reason`.")
    )
)]
pub async fn list_amendments(
    State(context): SharedContext,
    WithRejection(Query(query), _): ApiQuery<AmendmentQuery>,
) -> Result<Json<AmendmentPage>, ApiError> {
    let (after_epoch, mut network) = (
        Epoch(query.after_epoch),
        context.client.network.get_latest(),
    );
    if network.epoch() <= after_epoch {
        network = context.update_network().await?;
    }
    let page = network.create_amendment_page(after_epoch);
    Ok(Json(AmendmentPage {
        epoch: network.epoch().0,
        amendments: page.iter().map(encode).map(hex::encode).collect(),
    }))
}
