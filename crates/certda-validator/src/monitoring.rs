//! The HTTP endpoint for metrics, health and readiness.

use crate::directories::DirectoryStatus;
use crate::validator::Validator;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::serve::Listener;
use axum::{Json, Router};
use certda_core::ValidatorStatus;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::timeout;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_CONNECTION_COUNT: usize = 32;
/// For a connection's one request and its response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HEADER_BYTES: usize = 16 << 10;

/// Never returns.
pub(crate) async fn serve_monitoring(listener: TcpListener, validator: Arc<Validator>) {
    serve_router(listener, create_router(validator)).await;
}

/// For a process that waits for its seat. Never returns. The seat's previous validator may still hold `address`.
pub(crate) async fn serve_waiting_status(address: Option<SocketAddr>) {
    let report = |status_code| {
        let body = Json(BTreeMap::from([("state", "waiting_for_seat")]));
        get(async move || (status_code, body.clone()))
    };
    let router = Router::new()
        .route("/metrics", report(StatusCode::SERVICE_UNAVAILABLE))
        .route("/health", report(StatusCode::OK))
        .route("/ready", report(StatusCode::SERVICE_UNAVAILABLE));
    if let Some(address) = address {
        match TcpListener::bind(address).await {
            Ok(listener) => serve_router(listener, router).await,
            Err(error) => tracing::warn!(%error, %address, "cannot bind metrics_listen yet"),
        }
    }
    std::future::pending().await
}

/// Never returns. At the limit the oldest connection is closed, so that idle ones lock out no scrape.
async fn serve_router(mut listener: TcpListener, router: Router) {
    let mut tasks = VecDeque::<JoinHandle<_>>::new();
    loop {
        let (socket, _) = Listener::accept(&mut listener).await;
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTION_COUNT
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(
                TokioIo::new(socket),
                TowerToHyperService::new(router.clone()),
            );
        tasks.push_back(tokio::spawn(timeout(CONNECTION_TIMEOUT, connection)));
    }
}

fn create_router(validator: Arc<Validator>) -> Router {
    type Shared = State<Arc<Validator>>;
    let get_metrics = async |State(validator): Shared| {
        (
            [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
            validator.encode_metrics(),
        )
    };
    let get_health = async |State(validator): Shared| {
        report_status(&validator, |status| status.problem.is_none())
    };
    let get_readiness = async |State(validator): Shared| {
        report_status(&validator, ValidatorStatus::is_ready_and_healthy)
    };
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/health", get(get_health))
        .route("/ready", get(get_readiness))
        .with_state(validator)
}

#[derive(serde::Serialize)]
struct HealthReport {
    #[serde(flatten)]
    status: ValidatorStatus,
    directories: Vec<DirectoryStatus>,
}

fn report_status(
    validator: &Validator,
    condition: fn(&ValidatorStatus) -> bool,
) -> impl IntoResponse + use<> {
    let status = validator.get_status();
    let is_ok = condition(&status);
    (
        if is_ok {
            StatusCode::OK
        } else {
            StatusCode::SERVICE_UNAVAILABLE
        },
        Json(HealthReport {
            status,
            directories: validator.list_directories(),
        }),
    )
}
