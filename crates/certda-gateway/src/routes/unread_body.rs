//! Announces that a connection closes after a response that leaves its request's body unread.
//! Otherwise a proxy or a client's pool would send another request on it, and lose that.

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

pub async fn close_after_unread_body(request: Request, next: Next) -> Response {
    if request.body().is_end_stream() {
        return next.run(request).await;
    }
    let has_ended = Arc::new(AtomicBool::new(false));
    let request = request.map(|body| {
        let has_ended = has_ended.clone();
        Body::new(ObservedBody { body, has_ended })
    });
    let response = next.run(request).await;
    match has_ended.load(Relaxed) {
        true => response,
        false => ([(header::CONNECTION, "close")], response).into_response(),
    }
}

struct ObservedBody {
    body: Body,
    has_ended: Arc<AtomicBool>,
}

impl HttpBody for ObservedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.has_ended.store(frame.is_none(), Relaxed);
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
