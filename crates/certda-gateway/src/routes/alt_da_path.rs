//! The paths that an Alt-DA client requests when its server URL has more than a host and a port.
//!
//! The client appends `/get/0x...` or `/put` to that URL as text. A rollup node stops on status 404
//! and takes any body with status 200 as the payload, so no such request may reach another route.

use crate::error::{ApiError, Reason};
use axum::extract::Request;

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
