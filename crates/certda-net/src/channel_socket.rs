//! The two sources of a socket's readiness: tokio for a server, and a pool's poller for a client.

use rustix::event::epoll::EventFlags;
use rustix::net::{RecvFlags, SendFlags};
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::task::{Context, Poll};
use tokio::io::Interest;
use tokio::net::TcpStream;

/// A non-blocking TCP socket. A short read has emptied it, and clears its readiness. That saves the
/// read which would return `EAGAIN`.
pub(crate) trait ChannelSocket: AsFd {
    fn poll_readable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>>;

    fn poll_writable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>>;

    fn receive_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize>;

    fn send_bytes(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize>;

    fn into_stream(self) -> io::Result<TcpStream>;
}

fn call_recv(socket: impl AsFd, buffer: &mut [u8]) -> io::Result<usize> {
    Ok(rustix::net::recv(socket, buffer, RecvFlags::empty())?.0)
}

/// Unlike `writev`, these calls never raise SIGPIPE.
fn call_send(socket: impl AsFd, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
    let flags = SendFlags::NOSIGNAL;
    Ok(match buffers {
        [buffer] => rustix::net::send(socket, buffer, flags),
        _ => rustix::net::sendmsg(socket, buffers, &mut Default::default(), flags),
    }?)
}

impl ChannelSocket for TcpStream {
    fn poll_readable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_read_ready(context)
    }

    fn poll_writable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_write_ready(context)
    }

    fn receive_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut short_length = None;
        let result = self.try_io(Interest::READABLE, || {
            let length = call_recv(&*self, buffer)?;
            if length < buffer.len() {
                short_length = Some(length);
                return Err(io::ErrorKind::WouldBlock.into());
            }
            Ok(length)
        });
        short_length.map_or(result, Ok)
    }

    fn send_bytes(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        self.try_io(Interest::WRITABLE, || call_send(&*self, buffers))
    }

    fn into_stream(self) -> io::Result<TcpStream> {
        Ok(self)
    }
}

/// Registers no waker: its owner polls again after each [`Self::record_event`]. An event may be
/// spurious, or belong to the link's previous socket.
pub(crate) struct PolledSocket {
    socket: std::net::TcpStream,
    is_readable: bool,
    is_writable: bool,
    /// The end of the stream may follow a short read without a further event.
    may_be_closed: bool,
}

impl PolledSocket {
    pub fn from_stream(stream: TcpStream) -> io::Result<Self> {
        Ok(Self {
            socket: stream.into_std()?,
            is_readable: false,
            is_writable: true,
            may_be_closed: false,
        })
    }

    pub fn record_event(&mut self, flags: EventFlags) {
        let is_closed = flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
        self.may_be_closed |= is_closed;
        self.is_readable |= is_closed || flags.contains(EventFlags::IN);
        self.is_writable |= is_closed || flags.contains(EventFlags::OUT);
    }
}

impl AsFd for PolledSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn to_poll(is_ready: bool) -> Poll<io::Result<()>> {
    match is_ready {
        true => Poll::Ready(Ok(())),
        false => Poll::Pending,
    }
}

impl ChannelSocket for PolledSocket {
    fn poll_readable(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        to_poll(self.is_readable)
    }

    fn poll_writable(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        to_poll(self.is_writable)
    }

    fn receive_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = call_recv(&self.socket, buffer);
        self.is_readable =
            matches!(result, Ok(length) if length == buffer.len() || self.may_be_closed);
        result
    }

    fn send_bytes(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        if !self.is_writable {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        call_send(&self.socket, buffers).inspect_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => self.is_writable = false,
            // The peer may have sent a refusal before it closed the connection.
            _ => self.record_event(EventFlags::ERR),
        })
    }

    fn into_stream(self) -> io::Result<TcpStream> {
        TcpStream::from_std(self.socket)
    }
}
