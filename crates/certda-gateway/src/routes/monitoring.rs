//! The status page, the health and readiness checks, metrics and the API description.

use super::{SharedContext, generate_openapi};
use crate::context::GatewayContext;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::status::NetworkStatus;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use serde::Serialize;
use std::sync::Arc;
use utoipa::ToSchema;

/// The page loads only its own files, and no string can become markup.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
    require-trusted-types-for 'script'";

pub fn create_asset_router() -> Router<Arc<GatewayContext>> {
    let page = include_str!("../../assets/status.html");
    let style = include_str!("../../assets/status.css");
    let script = include_str!("../../assets/status.js");
    let patch_script = include_str!("../../assets/patch.js");
    let assets: [(&str, &str, Bytes); 5] = [
        ("/", "text/html; charset=utf-8", page.into()),
        ("/status.css", "text/css; charset=utf-8", style.into()),
        (
            "/status.js",
            "text/javascript; charset=utf-8",
            script.into(),
        ),
        (
            "/patch.js",
            "text/javascript; charset=utf-8",
            patch_script.into(),
        ),
        (
            "/openapi.json",
            "application/json",
            generate_openapi().into(),
        ),
    ];
    let mut router = Router::new();
    for (path, content_type, bytes) in assets {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, PAGE_POLICY),
        ];
        router = router.route(path, get((headers, bytes)));
    }
    router
}

/// Describes the validators, the apps and this gateway's latency
///
/// All clients share one snapshot for two seconds.
#[utoipa::path(
    get, path = "/v1/status", tag = "monitoring",
    responses((status = 200, body = NetworkStatus, description = "The latest snapshot."))
)]
pub async fn get_status(State(context): SharedContext) -> impl IntoResponse {
    let json = context.status.get_snapshot().await;
    ([(header::CONTENT_TYPE, "application/json")], json)
}

#[derive(Serialize, ToSchema)]
pub struct HealthBody {
    network_id: String,
    /// The apps whose keys the gateway holds.
    app_ids: Vec<String>,
    max_blob_bytes: u64,
}

/// Reports that the gateway is serving
///
/// Contacts no validator: restarting a gateway does not help when the network is down.
#[utoipa::path(
    get, path = "/health", tag = "monitoring",
    responses((status = 200, body = HealthBody, description = "The gateway is serving."))
)]
pub async fn get_health(State(context): SharedContext) -> Json<HealthBody> {
    Json(HealthBody {
        network_id: context.client.network.id().to_string(),
        app_ids: context
            .apps
            .list_app_ids()
            .iter()
            .map(ToString::to_string)
            .collect(),
        max_blob_bytes: context.get_max_blob_bytes(),
    })
}

/// Reports whether a load balancer should send requests here
///
/// Asks the validators, at most once a second, and waits up to 3 s for a quorum.
#[utoipa::path(
    get, path = "/ready", tag = "monitoring",
    responses(
        (status = 200, body = String, content_type = "text/plain", description = "A quorum of validators answers this gateway."),
        (status = 503, body = ErrorBody, description = "`unavailable`: no quorum answers, or the gateway is shutting down.")
    )
)]
pub async fn get_readiness(State(context): SharedContext) -> Result<&'static str, ApiError> {
    let quorum = context.client.network.thresholds().quorum();
    let probe = (context.quorum_probe).count_reachable_validators(&context);
    match context.shutdown.run_until_cancelled(probe).await {
        Some(count) if count >= quorum => Ok("ready\n"),
        Some(count) => Err(Reason::Unavailable.with_message(format!(
            "{count} validators answer this gateway, and the quorum is {quorum}"
        ))),
        None => Err(Reason::Unavailable.with_message("the gateway is shutting down")),
    }
}

/// Exports Prometheus metrics
#[utoipa::path(
    get, path = "/metrics", tag = "monitoring",
    responses((status = 200, body = String, content_type = "application/openmetrics-text", description = "The metrics."))
)]
pub async fn get_metrics(State(context): SharedContext) -> impl IntoResponse {
    let metrics = &context.metrics;
    for (gauge, reserved_bytes) in [
        (
            &metrics.buffered_write_bytes,
            context.write_budget.get_reserved_bytes(),
        ),
        (
            &metrics.buffered_read_bytes,
            context.read_budget.get_reserved_bytes(),
        ),
    ] {
        gauge.set(reserved_bytes.cast_signed());
    }
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    (
        [(header::CONTENT_TYPE, content_type)],
        metrics.encode_text(),
    )
}
