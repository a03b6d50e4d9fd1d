//! Bounds the requests in progress whose target and headers exceed a connection's share of memory.

use super::events::refuse_read;
use crate::error::Reason;
use crate::fair_share::{FairShare, RequestOrigin};
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A request keeps the buffer with its head, and its connection fills another with the next request.
const MAX_SMALL_HEAD_BYTES: usize = 8 << 10;
/// What a field takes besides its name and value, as HTTP/2 counts it.
const FIELD_OVERHEAD_BYTES: usize = 32;
/// Each takes up to about 330 KiB, of the gateway's base memory.
const MAX_LARGE_HEAD_COUNT: usize = 64;

/// Reads and writes each have the limit, so that anonymous readers cannot exhaust the writers'.
pub struct LargeHeadLimits {
    reads: FairShare,
    writes: Semaphore,
}

impl Default for LargeHeadLimits {
    fn default() -> Self {
        Self {
            reads: FairShare::default(),
            writes: Semaphore::new(MAX_LARGE_HEAD_COUNT),
        }
    }
}

pub async fn limit_large_heads(
    State(limits): State<Arc<LargeHeadLimits>>,
    Extension(origin): Extension<RequestOrigin>,
    request: Request,
    next: Next,
) -> Response {
    let fields = request.headers().iter();
    let field_bytes: usize = fields
        .map(|(name, value)| name.as_str().len() + value.len() + FIELD_OVERHEAD_BYTES)
        .sum();
    if request.uri().to_string().len() + field_bytes <= MAX_SMALL_HEAD_BYTES {
        return next.run(request).await;
    }
    let refusal = Reason::Overloaded.with_message(format!(
        "{MAX_LARGE_HEAD_COUNT} requests with a URL and headers above {MAX_SMALL_HEAD_BYTES} bytes are in progress; retry later"
    ));
    let response = match request.method().is_safe() {
        true => match limits.reads.try_acquire(&origin, 1, MAX_LARGE_HEAD_COUNT) {
            Some(_permit) => next.run(request).await,
            None => refuse_read(request.uri(), request.headers(), refusal),
        },
        false => match limits.writes.try_acquire() {
            Ok(_permit) => next.run(request).await,
            Err(_) => refusal.into_response(),
        },
    };
    // An open connection would keep its enlarged buffer.
    ([(header::CONNECTION, "close")], response).into_response()
}
