//! The header rules of all routes: cross-origin reads, `If-Match`, and the defaults for browsers.

use crate::error::Reason;
use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum_extra::headers::{ETag, HeaderMapExt, IfMatch};

/// Unless its handler says otherwise, a response is not cached, and a browser runs nothing in it.
pub const DEFAULT_HEADERS: [(HeaderName, &str); 3] = [
    (header::CACHE_CONTROL, "no-store"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; sandbox",
    ),
];

/// Reads are public and carry no credentials, so any page may see their responses.
pub const CROSS_ORIGIN_HEADERS: [(HeaderName, &str); 2] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (header::ACCESS_CONTROL_EXPOSE_HEADERS, "*"),
];

/// The wildcard excludes `Authorization`, so a page can neither use PUT nor send a token.
const PREFLIGHT_HEADERS: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "*"),
    (header::ACCESS_CONTROL_MAX_AGE, "86400"),
];

pub async fn add_response_headers(request: Request, next: Next) -> Response {
    let is_read = request.method().is_safe();
    let preflight_method = request.headers().get(header::ACCESS_CONTROL_REQUEST_METHOD);
    let is_read_preflight = request.method() == Method::OPTIONS
        && preflight_method.is_some_and(|method| method == "GET" || method == "HEAD");
    let mut response = match is_read_preflight {
        true => (StatusCode::NO_CONTENT, PREFLIGHT_HEADERS).into_response(),
        false => next.run(request).await,
    };
    let cross_origin_headers = CROSS_ORIGIN_HEADERS.into_iter().filter(|_| is_read);
    for (name, value) in DEFAULT_HEADERS.into_iter().chain(cross_origin_headers) {
        let entry = response.headers_mut().entry(name);
        entry.or_insert(HeaderValue::from_static(value));
    }
    response
}

/// RFC 9110 evaluates `If-Match` before the other conditions and the range, and ignores it if the
/// request fails for another reason.
pub async fn check_if_match(request: Request, next: Next) -> Response {
    if !request.headers().contains_key(header::IF_MATCH) {
        return next.run(request).await;
    }
    let refuse = |message| {
        Reason::PreconditionFailed
            .with_message(message)
            .into_response()
    };
    if !request.method().is_safe() {
        return refuse("a write replaces nothing, so If-Match cannot hold; omit the header");
    }
    let condition = request.headers().typed_get::<IfMatch>();
    let response = next.run(request).await;
    let entity_tag = response.headers().typed_get::<ETag>();
    let has_representation = response.status().is_success() || entity_tag.is_some();
    let is_match = condition.is_some_and(|condition| {
        condition.is_any() || entity_tag.is_some_and(|tag| condition.precondition_passes(&tag))
    });
    match has_representation && !is_match {
        true => refuse("If-Match does not have the entity tag of this resource"),
        false => response,
    }
}
