//! The timeout for slow clients, in both directions.
//!
//! An idle timeout alone would let a client hold a 64 MiB reservation indefinitely by moving one
//! byte at a time, and a fixed total would cut off large transfers on ordinary links.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep};

pub const MIN_BYTES_PER_SECOND: u32 = 64 << 10;

/// Expires once a transfer is `timeout` behind [`MIN_BYTES_PER_SECOND`].
pub struct TransferDeadline {
    timeout: Duration,
    expiry: Instant,
}

impl TransferDeadline {
    pub fn start(timeout: Duration) -> Self {
        let expiry = Instant::now() + timeout;
        Self { timeout, expiry }
    }

    pub fn get_expiry(&self) -> Instant {
        self.expiry
    }

    /// Credit is capped, so a fast start does not pay for a later stall.
    pub fn record_progress(&mut self, byte_count: usize) {
        let credit = Duration::from_secs(byte_count as u64) / MIN_BYTES_PER_SECOND;
        self.expiry = (self.expiry + credit).min(Instant::now() + self.timeout);
    }
}

/// A socket whose writes fail once the response in progress has passed its [`TransferDeadline`].
pub struct DeadlineStream<'a> {
    socket: &'a mut TcpStream,
    timeout: Duration,
    /// Runs from the first write that blocks until the next request.
    deadline: Option<(TransferDeadline, Pin<Box<Sleep>>)>,
    /// From a flush until the next write, the client waits for the gateway, and `deadline` is paused.
    flushed_at: Option<Instant>,
}

impl<'a> DeadlineStream<'a> {
    pub fn new(socket: &'a mut TcpStream, timeout: Duration) -> Self {
        Self {
            socket,
            timeout,
            deadline: None,
            flushed_at: None,
        }
    }

    fn poll_expiry(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let (deadline, timer) = self.deadline.get_or_insert_with(|| {
            let timer = Box::pin(tokio::time::sleep(self.timeout));
            (TransferDeadline::start(self.timeout), timer)
        });
        timer.as_mut().reset(deadline.get_expiry());
        ready!(timer.as_mut().poll(context));
        Poll::Ready(io::ErrorKind::TimedOut.into())
    }
}

impl AsyncRead for DeadlineStream<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = ready!(Pin::new(&mut self.socket).poll_read(context, buffer));
        if self.flushed_at.is_some() {
            self.deadline = None;
        }
        Poll::Ready(result)
    }
}

impl AsyncWrite for DeadlineStream<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let (Some(flushed_at), Some((deadline, _))) =
            (self.flushed_at.take(), &mut self.deadline)
        {
            deadline.expiry += flushed_at.elapsed();
        }
        let byte_count = match Pin::new(&mut self.socket).poll_write_vectored(context, buffers)? {
            Poll::Ready(byte_count) => byte_count,
            Poll::Pending => {
                let error = ready!(self.poll_expiry(context));
                // The kernel reports a socket as writable only once a third of its buffer is free,
                // which is over 1 MiB. A write shows what the client has taken below that.
                rustix::io::writev(&*self.socket, buffers).map_err(|_| error)?
            }
        };
        if let Some((deadline, _)) = &mut self.deadline {
            deadline.record_progress(byte_count);
        }
        Poll::Ready(Ok(byte_count))
    }

    /// Without this, hyper copies each response body into its own buffer, outside the byte budget.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.flushed_at.get_or_insert_with(Instant::now);
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, up to 1000, until a transfer at `bytes_per_second` expires.
    async fn measure_lifetime_seconds(initial_bytes: usize, bytes_per_second: usize) -> usize {
        let mut deadline = TransferDeadline::start(Duration::from_secs(10));
        deadline.record_progress(initial_bytes);
        let mut seconds = 0;
        while Instant::now() < deadline.get_expiry() && seconds < 1000 {
            tokio::time::advance(Duration::from_secs(1)).await;
            deadline.record_progress(bytes_per_second);
            seconds += 1;
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn only_transfers_below_the_minimum_rate_expire() {
        assert_eq!(measure_lifetime_seconds(0, 64 << 10).await, 1000);
        assert_eq!(measure_lifetime_seconds(0, 32 << 10).await, 20);
        assert_eq!(measure_lifetime_seconds(60 << 20, 0).await, 10);
    }
}
