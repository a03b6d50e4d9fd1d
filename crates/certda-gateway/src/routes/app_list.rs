//! Listing the apps, with what each has stored.

use super::schemas::{StateCertificate, describe_state_certificate};
use super::{ApiQuery, SharedContext};
use crate::context::GatewayContext;
use crate::error::{ApiError, ErrorBody, Reason};
use axum::Json;
use axum::extract::{Query, State};
use axum_extra::extract::WithRejection;
use certda_client::AppSummary;
use certda_core::AppId;
use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;
use utoipa::{IntoParams, ToSchema};

const DEFAULT_LIMIT: usize = 100;
/// The head of each app costs a pairing.
const MAX_LIMIT: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// Lists only higher app ids: the `next_after` of the previous page.
    #[param(value_type = Option<String>)]
    after: Option<AppId>,
    /// The most apps in the page.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct AppPage {
    /// Ascending by app id.
    apps: Vec<ListedApp>,
    /// The `after` of the next page; null on the last.
    #[schema(required = true)]
    next_after: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct ListedApp {
    app_id: String,
    /// Null, like `quota`, if no validator that answered has the app's grant.
    #[schema(required = true)]
    label: Option<String>,
    #[schema(required = true)]
    quota: Option<AppQuota>,
    /// Whether the admin has revoked the app, so that its writes get `revoked`.
    is_revoked: bool,
    /// The highest state certificate that a quorum knows; null if there is none.
    #[schema(required = true)]
    head: Option<StateCertificate>,
    /// Whether a later state may be certified. The app's `head` route waits for it.
    has_pending_state: bool,
    /// Distinct certified blobs that have not expired, with or without a state.
    certified_blob_count: u64,
    /// The sum of their sizes.
    certified_bytes: u64,
}

#[derive(Serialize, ToSchema)]
struct AppQuota {
    bytes_per_second: u64,
    requests_per_second: u32,
}

/// Lists the apps and their usage
///
/// The usage is the median of a quorum's reports, so faulty validators cannot move it outside the range of the correct ones.
#[utoipa::path(
    get, path = "/v1/apps", tag = "reads", params(PageQuery),
    responses(
        (status = 200, body = AppPage, description = "One page of apps."),
        (status = 503, body = ErrorBody, description = "`unavailable` or `overloaded`. Retry later."),
        (status = "default", body = ErrorBody, description = "Refused: see `reason`.")
    )
)]
pub async fn list_apps(
    State(context): SharedContext,
    WithRejection(Query(query), _): ApiQuery<PageQuery>,
) -> Result<Json<AppPage>, ApiError> {
    let limit = query.limit.unwrap_or(DEFAULT_LIMIT);
    let Some(limit) = NonZeroUsize::new(limit).filter(|limit| limit.get() <= MAX_LIMIT) else {
        let message = format!("limit is {limit}, expected 1 to {MAX_LIMIT}");
        return Err(Reason::InvalidRequest.with_message(message));
    };
    let reader = context.reserve_app_listing().await?;
    let page = reader.list_app_summaries(query.after, limit).await?;
    let apps = page.apps.into_iter().map(|app| describe_app(&context, app));
    Ok(Json(AppPage {
        apps: apps.collect::<Result<_, _>>()?,
        next_after: page.next_after.map(|app_id| app_id.to_string()),
    }))
}

fn describe_app(context: &GatewayContext, app: AppSummary) -> Result<ListedApp, ApiError> {
    let view = app.view;
    let is_revoked = view.is_revoked();
    let head = (view.head).map(|head| describe_state_certificate(context, &head));
    Ok(ListedApp {
        app_id: app.app_id.to_string(),
        quota: view.grant.as_ref().map(|grant| AppQuota {
            bytes_per_second: grant.quota.bytes_per_second,
            requests_per_second: grant.quota.requests_per_second,
        }),
        label: view.grant.map(|grant| grant.label),
        is_revoked,
        head: head.transpose()?.map(|Json(head)| head),
        has_pending_state: view.highest_locked_sequence.is_some(),
        certified_blob_count: app.usage.blob_count,
        certified_bytes: app.usage.blob_bytes,
    })
}
