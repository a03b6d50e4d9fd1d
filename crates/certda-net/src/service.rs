//! A validator's view of its connections.

use crate::{Eviction, RequestClass, Responder, classify_request};
use certda_core::{AppId, ChannelBinding, Refusal, Request, Response, ValidatorIndex};
use futures::future::BoxFuture;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

/// Resources reserved for one request. Dropped once its response is written to the socket.
pub type Permit = Box<dyn Send + Sync>;

/// What a frame's header states. A payload that contradicts it never reaches `handle_request`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestMetadata {
    pub payload_bytes: usize,
    pub class: RequestClass,
    /// `None` unless the request has an app that has proved its key on the connection.
    pub app_id: Option<AppId>,
}

impl RequestMetadata {
    /// For a transport without frames, which does not track whether the app has proved its key.
    pub fn from_request(request: &Request, payload_bytes: usize) -> Self {
        let (class, app_id) = classify_request(request);
        Self {
            payload_bytes,
            class,
            app_id,
        }
    }
}

/// How a client is keeping up with its connection.
#[derive(Clone, Copy, Debug)]
pub struct ClientProgress {
    /// Since the last report. Received bytes do not count while responses wait for the socket.
    pub moved_bytes: u64,
    /// Whether the connection waits for the client to take responses or to finish a frame.
    pub is_waiting: bool,
}

/// Whose share of the server's resources a connection uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConnectionOwner {
    /// An IPv4 address, or an IPv6 /64 prefix, that has proved no key.
    Anonymous(IpAddr),
    /// One of the apps that proved their keys on the connection.
    App(AppId),
    Peer(ValidatorIndex),
}

impl ConnectionOwner {
    pub fn from_source(source: IpAddr) -> Self {
        Self::Anonymous(match source.to_canonical() {
            // One IPv6 subscriber has a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// Runs `remainder` up to its first wait, and returns it unless it has finished. It wakes nobody
/// until it is polled again.
pub fn poll_once(mut remainder: BoxFuture<'static, ()>) -> Option<BoxFuture<'static, ()>> {
    let poll = (remainder.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
    poll.is_pending().then_some(remainder)
}

pub trait Service: Send + Sync + 'static {
    fn open_session(self: Arc<Self>, source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session>;

    /// Called when the server has closed a connection because it is at its connection limit.
    fn handle_eviction(&self, _eviction: Eviction) {}
}

/// One connection. Dropped when it closes.
pub trait Session: Send + Sync + 'static {
    /// Called with a frame's header before its payload is allocated or read. The connection reads
    /// nothing while this is pending. After an error it sends the refusal and closes.
    fn admit_frame(
        self: Arc<Self>,
        metadata: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>>;

    /// Spares [`Self::admit_frame`] its future, if the frame has nothing to wait for.
    fn admit_frame_now(&self, _metadata: &RequestMetadata) -> Option<Permit> {
        None
    }

    /// Called in arrival order. The caller polls the future once before the next call, and to
    /// completion even if the connection closes.
    fn handle_request(
        self: Arc<Self>,
        request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response>;

    /// [`Self::handle_request`] for a caller that is told of the response, and so needs a future only
    /// for work that has to wait. The server calls this one.
    fn start_request(
        self: Arc<Self>,
        request: Request,
        responder: Responder,
    ) -> Option<BoxFuture<'static, ()>> {
        let response = self.handle_request(request, responder.is_one_way());
        Some(Box::pin(async { responder.send_response(response.await) }))
    }

    /// Called instead of `handle_request` for padding, a payload that does not decode or contradicts
    /// its header, and a request of another epoch.
    fn handle_malformed_frame(self: Arc<Self>, refusal: Refusal) -> BoxFuture<'static, Response> {
        Box::pin(std::future::ready(Response::Refused(refusal)))
    }

    /// Called whenever the connection has been polled. The owner changes when a key is proved.
    fn get_owner(&self) -> ConnectionOwner;

    /// Called before the connection is polled. See [`crate::prefetch_value`].
    fn prefetch_state(&self) {}

    /// Called whenever the connection has been polled. Ready if it must close to free its buffers.
    fn poll_eviction(&self, _context: &mut Context<'_>, _progress: ClientProgress) -> Poll<()> {
        Poll::Pending
    }
}
