//! The paths that an Alt-DA client requests when its server URL has more than a host and a port.
//!
//! The client appends `/get/0x...` or `/put` to that URL as text. A rollup node stops on status 404
//! and takes any body with status 200 as the payload, so no such request may reach another route.

use crate::error::{ApiError, ErrorHeaders, Reason};
use axum::body::Body;
use axum::extract::Request;
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

/// Runs before routing. Rewrites the path to the canonical one, or refuses the request.
pub async fn normalize_alt_da_path(mut request: Request) -> Result<Request, ApiError> {
    let refuse = || {
        Reason::InvalidRequest.with_message(
            "expected GET /get/0x{commitment} or POST /put; set the Alt-DA server URL to http://HOST:PORT",
        )
    };
    let uri = request.uri();
    if uri.query().is_some_and(|query| query.contains("/get/0x")) {
        return Err(refuse());
    }
    let segments: Vec<_> = (uri.path().split('/'))
        .filter(|segment| !segment.is_empty())
        .collect();
    let path = match segments[..] {
        [.., "get", commitment] => format!("/get/{commitment}"),
        // Without a prefix, which would let a write pass a proxy that blocks `/put`.
        ["put"] | ["put", _] => format!("/{}", segments.join("/")),
        _ if segments.contains(&"get") || segments.contains(&"put") => return Err(refuse()),
        _ => return Ok(request),
    };
    let query = uri.query().map(|query| format!("?{query}"));
    let target = path + &query.unwrap_or_default();
    *request.uri_mut() = target.parse().map_err(|_| refuse())?;
    Ok(request)
}

/// The OP Stack's client does not close the error response of a read, so each one that has a body
/// would cost the rollup node a descriptor. A drop verdict is no [`ApiError`], and keeps its body.
pub async fn move_read_errors_to_headers(request: Request, next: Next) -> Response {
    let target = request.uri().path_and_query();
    let is_alt_da_read = target.is_some_and(|target| target.as_str().contains("/get/"));
    let mut response = next.run(request).await;
    match response.extensions_mut().remove() {
        Some(ErrorHeaders(headers)) if is_alt_da_read => {
            response.headers_mut().remove(header::CONTENT_TYPE);
            response
                .headers_mut()
                .insert(header::CONTENT_LENGTH, 0.into());
            (headers, response.map(|_| Body::empty())).into_response()
        }
        _ => response,
    }
}
