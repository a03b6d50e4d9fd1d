//! Charges each request to the [shares of the connections](crate::connection_shares).

use super::SharedContext;
use super::events::refuse_read;
use crate::connection::attach_body_guard;
use crate::fair_share::RequestOrigin;
use axum::Extension;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;

/// They end within seconds. If readers could get them refused, a proxy would disable the gateway.
const EXEMPT_PATHS: [&str; 3] = ["/health", "/ready", "/metrics"];

pub async fn admit_request(
    State(context): SharedContext,
    Extension(origin): Extension<RequestOrigin>,
    request: Request,
    next: Next,
) -> Response {
    if !request.method().is_safe() {
        let _permit = context.connection_shares.admit_write();
        return next.run(request).await;
    }
    if EXEMPT_PATHS.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    match context.connection_shares.admit_read(&origin) {
        Ok(permit) => attach_body_guard(next.run(request).await, permit),
        Err(refusal) => refuse_read(request.uri(), request.headers(), refusal),
    }
}
