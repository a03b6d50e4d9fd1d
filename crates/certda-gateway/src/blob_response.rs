//! Serves verified bytes, with conditional and range requests.

use crate::error::Reason;
use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum_extra::TypedHeader;
use axum_extra::headers::{ContentRange, ETag, HeaderMapExt, IfNoneMatch, IfRange};
use bytes::Bytes;
use certda_core::BlobId;
use http_range_header::{EndPosition, StartPosition, parse_range_header};
use std::ops::Range;

pub trait DownloadContent {
    fn get_size(&self) -> usize;

    fn into_body(self, range: Range<usize>) -> Body;
}

impl DownloadContent for Bytes {
    fn get_size(&self) -> usize {
        self.len()
    }

    fn into_body(self, range: Range<usize>) -> Body {
        self.slice(range).into()
    }
}

/// Lets a cache keep a response that stays true for ever.
pub fn mark_immutable(response: impl IntoResponse) -> Response {
    let headers = [(header::CACHE_CONTROL, "public, max-age=31536000, immutable")];
    (headers, response).into_response()
}

/// For a cacheable `response` whose URL has a sequence. The URL names no network, so it gets other
/// content if a network is recreated with the same app keys.
pub fn limit_cache_age(mut response: Response) -> Response {
    if let Some(value) = response.headers_mut().get_mut(header::CACHE_CONTROL) {
        *value = HeaderValue::from_static("public, max-age=60");
    }
    response
}

pub fn create_download_response(content: impl DownloadContent) -> Response {
    let range = 0..content.get_size();
    create_attachment_response(content.into_body(range))
}

/// Apps choose the bytes, so a browser must download them and never interpret them.
pub fn create_attachment_response(body: Body) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::CONTENT_DISPOSITION, "attachment"),
    ];
    (headers, body).into_response()
}

pub fn create_blob_response(
    request: &HeaderMap,
    blob_id: BlobId,
    content: impl DownloadContent,
) -> Response {
    let entity_tag: ETag = format!("\"{blob_id}\"")
        .parse()
        .expect("quoted hex is a valid entity tag");
    let size = content.get_size();
    let is_cached = request
        .typed_get::<IfNoneMatch>()
        .is_some_and(|condition| !condition.precondition_passes(&entity_tag));
    let blob_headers = (
        [(header::ACCEPT_RANGES, "bytes")],
        TypedHeader(entity_tag.clone()),
    );
    let response = match select_range(request, &entity_tag, size) {
        _ if is_cached => StatusCode::NOT_MODIFIED.into_response(),
        None => create_download_response(content),
        Some(range) if range.is_empty() => {
            let message = format!("the range selects none of the blob's {size} bytes");
            let content_range = TypedHeader(ContentRange::unsatisfied_bytes(size as u64));
            let error = Reason::RangeNotSatisfiable.with_message(message);
            return (blob_headers, content_range, error).into_response();
        }
        Some(range) => {
            let content_range = format!("bytes {}-{}/{size}", range.start, range.end - 1);
            let headers = [(header::CONTENT_RANGE, content_range)];
            let download = create_attachment_response(content.into_body(range));
            (StatusCode::PARTIAL_CONTENT, headers, download).into_response()
        }
    };
    mark_immutable((blob_headers, response))
}

/// The requested range, clamped to `size`. `None` selects the whole blob: RFC 9110 lets a server
/// ignore a `Range` header that is malformed or has several ranges.
fn select_range(request: &HeaderMap, entity_tag: &ETag, size: usize) -> Option<Range<usize>> {
    let condition = request.typed_get::<IfRange>();
    let is_match =
        condition.is_some_and(|condition| !condition.is_modified(Some(entity_tag), None));
    if request.contains_key(header::IF_RANGE) && !is_match {
        return None;
    }
    let parsed = parse_range_header(request.get(header::RANGE)?.to_str().ok()?).ok()?;
    let [range] = parsed.ranges.as_slice() else {
        return None;
    };
    let clamp = |offset: u64| usize::try_from(offset).map_or(size, |offset| offset.min(size));
    let start = match range.start {
        StartPosition::Index(offset) => clamp(offset),
        StartPosition::FromLast(length) => size - clamp(length),
    };
    let end = match range.end {
        EndPosition::Index(offset) => clamp(offset.saturating_add(1)),
        EndPosition::LastByte => size,
    };
    Some(start..end)
}
