//! Receives a request body, if it is whole and unaltered, within its size limit, its deadline and the write budget.

use crate::body_digest::{DeclaredDigest, check_digests, list_digest_trailers, parse_digests};
use crate::error::{ApiError, Reason};
use crate::transfer_deadline::{MIN_BYTES_PER_SECOND, TransferDeadline};
use crate::write_budget::{AppShare, MAX_SMALL_BODY_BYTES, WriteBudget, WriteKind};
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{Version, header};
use bytes::Bytes;
use http_body_util::BodyExt;
use std::time::Duration;

/// Clients of the partial and resumable upload protocols describe their part with these headers,
/// and clients of object stores name a source in place of a body.
const PARTIAL_UPLOAD_HEADERS: [&str; 14] = [
    "content-range",
    "range",
    "x-content-range",
    "x-update-range",
    "upload-offset",
    "upload-length",
    "upload-defer-length",
    "upload-concat",
    "x-upload-content-length",
    "x-ms-range",
    "x-ms-copy-source",
    "x-amz-copy-source",
    "x-goog-upload-command",
    "x-amz-decoded-content-length",
];

/// With any other value of these headers, the body is a part or a transformation of the blob.
const WHOLE_BODY_VALUES: [(&str, &[&str]); 5] = [
    ("content-encoding", &["identity"]),
    ("content-transfer-encoding", &["binary", "8bit", "7bit"]),
    ("transfer-encoding", &["chunked"]),
    ("upload-complete", &["?1"]),
    ("upload-incomplete", &["?0"]),
];

/// A certified state cannot be withdrawn, so a body that may not be the whole blob is refused.
fn check_body_is_whole(request: &Request) -> Result<(), ApiError> {
    let refuse = |cause: String| {
        Err(Reason::InvalidRequest.with_message(format!(
            "{cause}, so its body may not be the whole blob; send all of the blob's bytes, unaltered, in one request"
        )))
    };
    for (name, value) in request.headers() {
        let text = String::from_utf8_lossy(value.as_bytes()).to_ascii_lowercase();
        let is_other_value = |(other, expected): &(&str, &[&str])| {
            name == other && !expected.contains(&text.as_str())
        };
        if PARTIAL_UPLOAD_HEADERS.contains(&name.as_str())
            || WHOLE_BODY_VALUES.iter().any(is_other_value)
            || (name == header::CONTENT_TYPE && text.starts_with("multipart/"))
        {
            return refuse(format!("the request has the header `{name}: {text:.100}`"));
        }
    }
    // Such a client ends its body by closing the connection, which HTTP reads as an empty body.
    let has_length = request.headers().contains_key(header::CONTENT_LENGTH);
    if request.version() < Version::HTTP_11 && !has_length {
        return refuse("the HTTP/1.0 request has no Content-Length".to_owned());
    }
    Ok(())
}

fn check_size(size: u64, max_size: u64) -> Result<u64, ApiError> {
    match size <= max_size {
        true => Ok(size),
        false => Err(Reason::BodyTooLarge.with_message(format!(
            "a body of at least {size} bytes exceeds the limit of {max_size} bytes"
        ))),
    }
}

/// The unread body of a request whose headers are acceptable.
pub struct RequestBody {
    body: Body,
    declared_size: Option<u64>,
    max_size: u64,
    digests: Vec<DeclaredDigest>,
    missing_trailers: Vec<String>,
}

impl RequestBody {
    /// Precedes every wait, so a request that its headers rule out takes no round.
    pub fn from_request(request: Request, max_size: u64) -> Result<Self, ApiError> {
        check_body_is_whole(&request)?;
        let declared_size = request.body().size_hint().exact();
        Ok(Self {
            digests: parse_digests(request.headers())?,
            missing_trailers: list_digest_trailers(request.headers()),
            declared_size: (declared_size.map(|size| check_size(size, max_size))).transpose()?,
            max_size,
            body: request.into_body(),
        })
    }

    pub fn get_declared_size(&self) -> Option<u64> {
        self.declared_size
    }

    /// Reserves the body's size before its memory is allocated. A body of unknown length reserves
    /// more as it grows, and returns the excess at its end. The reservation lasts until the last
    /// slice of the result is dropped, so it also covers the writer's window and background uploads.
    pub async fn receive_bytes(
        self,
        kind: WriteKind,
        budget: &WriteBudget,
        share: Option<&AppShare>,
        client_timeout: Duration,
    ) -> Result<Bytes, ApiError> {
        let Self {
            mut body,
            declared_size,
            max_size,
            mut digests,
            mut missing_trailers,
        } = self;
        let initial_size = declared_size.unwrap_or(MAX_SMALL_BODY_BYTES.min(max_size));
        let mut reservation = budget.reserve_body(share, kind, initial_size).await?;
        let capacity = declared_size.and_then(|size| usize::try_from(size).ok());
        let mut bytes = Vec::with_capacity(capacity.unwrap_or(0));

        let mut deadline = TransferDeadline::start(client_timeout);
        while let Some(frame) = tokio::time::timeout_at(deadline.get_expiry(), body.frame())
            .await
            .map_err(|_| {
                Reason::RequestTimeout.with_message(format!(
                    "the body fell {client_timeout:?} behind the minimum rate of {MIN_BYTES_PER_SECOND} bytes per second"
                ))
            })?
        {
            // A client whose connection broke gets no response.
            let frame = frame.map_err(|error| {
                let mut error = Reason::InvalidRequest.with_message(format!("incomplete body: {error}"));
                error.is_retryable = true;
                error
            })?;
            if let Some(trailers) = frame.trailers_ref() {
                digests.extend(parse_digests(trailers)?);
                missing_trailers.retain(|name| !trailers.contains_key(name));
            }
            let chunk = frame.into_data().unwrap_or_default();
            let size = check_size((bytes.len() + chunk.len()) as u64, max_size)?;
            if size > reservation.get_size() {
                budget.grow_body(share, kind, &mut reservation, size).await?;
                // The wait for the budget does not count against the client.
                deadline = TransferDeadline::start(client_timeout);
            }
            deadline.record_progress(chunk.len());
            bytes.extend_from_slice(&chunk);
        }
        if let Some(name) = missing_trailers.first() {
            return Err(Reason::InvalidRequest.with_message(format!(
                "the announced trailer {name:.100} is missing; a proxy may drop trailers, so send it as a header"
            )));
        }
        bytes.shrink_to_fit();
        check_digests(reservation.attach_to(bytes.into()), digests).await
    }
}
