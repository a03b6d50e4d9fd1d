//! Tells a client that has finished sending from one that has gone.
//!
//! TCP shows both as the end of the input. It normally cancels the request, so that the retries of
//! clients with a timeout do not pile up. After a request that says that it is its connection's last,
//! the end of the input is expected, and only a body that it cuts short fails.

use axum::body::Body;
use axum::http::{Request, Version};
use axum_extra::headers::{Connection, HeaderMapExt};
use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame, Incoming, SizeHint};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// The state that one connection's stream and requests share.
#[derive(Clone, Default)]
pub struct HalfClose {
    is_last_request: Arc<AtomicBool>,
    end_of_input: CancellationToken,
}

impl HalfClose {
    pub fn wrap_stream<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> impl AsyncRead + AsyncWrite + Unpin + use<S> {
        let (reader, writer) = tokio::io::split(stream);
        let state = self.clone();
        tokio::io::join(Input { reader, state }, writer)
    }

    pub fn observe_request(&self, request: Request<Incoming>) -> Request<Body> {
        let options = request.headers().typed_get::<Connection>();
        let has_option = |name| {
            options
                .as_ref()
                .is_some_and(|options| options.contains(name))
        };
        if !has_option("close")
            && (request.version() > Version::HTTP_10 || has_option("keep-alive"))
        {
            return request.map(Body::new);
        }
        self.is_last_request.store(true, Relaxed);
        let end_of_input = Box::pin(self.end_of_input.clone().cancelled_owned());
        request.map(|body| Body::new(LastBody { body, end_of_input }))
    }
}

struct Input<R> {
    reader: R,
    state: HalfClose,
}

impl<R: AsyncRead + Unpin> AsyncRead for Input<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer))?;
        if buffer.filled().len() > previous_length || !self.state.is_last_request.load(Relaxed) {
            return Poll::Ready(Ok(()));
        }
        // The connection closes after the response, without another read.
        self.state.end_of_input.cancel();
        Poll::Pending
    }
}

struct LastBody {
    body: Incoming,
    end_of_input: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl HttpBody for LastBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        // Checked first: the connection passes on all that it has before it reads again.
        let has_ended = self.end_of_input.as_mut().poll(context).is_ready();
        match Pin::new(&mut self.body).poll_frame(context) {
            Poll::Pending if has_ended => {
                Poll::Ready(Some(Err(io::ErrorKind::UnexpectedEof.into())))
            }
            poll => poll.map_err(io::Error::other),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
