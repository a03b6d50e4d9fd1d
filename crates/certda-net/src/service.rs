//! A validator's view of its connections.

use certda_core::{ChannelBinding, Refusal, Request, Response};
use futures::future::BoxFuture;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

/// Resources reserved for one request. Dropped once its response is written to the socket.
pub type Permit = Box<dyn Send + Sync>;

/// How a client is keeping up with its connection.
#[derive(Clone, Copy, Debug)]
pub struct ClientProgress {
    /// Since the last report. Received bytes do not count while responses wait for the socket.
    pub moved_bytes: u64,
    /// Whether the connection waits for the client to take responses or to finish a frame.
    pub is_waiting: bool,
}

pub trait Service: Send + Sync + 'static {
    fn open_session(self: Arc<Self>, source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session>;
}

/// One connection. Dropped when it closes.
pub trait Session: Send + Sync + 'static {
    /// Called with a frame's size before its payload is allocated or read. The connection reads
    /// nothing while this is pending. After an error it sends the refusal and closes.
    fn admit_frame(
        self: Arc<Self>,
        payload_bytes: usize,
    ) -> BoxFuture<'static, Result<Permit, Refusal>>;

    /// Called in arrival order. The server polls the future once before it reads the next frame,
    /// and to completion even if the connection closes.
    fn handle_request(
        self: Arc<Self>,
        request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response>;

    /// Whether an app or a validator has proved its key. Only other connections are evicted for new ones.
    fn is_authenticated(&self) -> bool;

    /// Called whenever the connection has been polled. Ready if it must close to free its buffers.
    fn poll_eviction(&self, _context: &mut Context<'_>, _progress: ClientProgress) -> Poll<()> {
        Poll::Pending
    }
}
