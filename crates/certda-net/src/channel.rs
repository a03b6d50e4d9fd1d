//! An established TLS connection, with one system call for each message in each direction.

use crate::Permit;
use crate::channel_socket::ChannelSocket;
use crate::congestion::{
    LARGE_WRITE_BYTES, WindowStrategy, raise_pacing_rate, select_window_strategy,
};
use crate::read_buffer::ReadBuffer;
use std::collections::VecDeque;
use std::io::{self, BufRead, IoSlice, Write};
use std::ops::Range;
use std::task::{Context, Poll, ready};
use tokio::net::TcpStream;

/// The plaintext that is encrypted for one system call.
const WRITE_BATCH_BYTES: usize = 128 << 10;
const WRITE_BATCH_FRAMES: usize = 32;
/// Bounds the time that one wake-up spends writing.
const MAX_BATCHES_PER_POLL: usize = 4;
/// rustls accepts any number of key updates between records that are almost or wholly empty, and
/// admission never sees them. So ciphertext needs credit, which only plaintext earns. The cap holds
/// two full records, and the rate pays for an empty frame in a record of its own.
const MAX_CIPHERTEXT_CREDIT_BYTES: usize = 34 << 10;
const CREDIT_PER_PLAINTEXT_BYTE: usize = 4;

/// Frames that are not encrypted yet, in order.
#[derive(Default)]
pub(crate) struct SendQueue {
    frames: VecDeque<(Vec<u8>, Option<Permit>)>,
    /// The bytes of the first frame that are already encrypted.
    front_offset: usize,
    byte_count: usize,
}

impl SendQueue {
    /// `permit` is dropped once the frame is written to the socket.
    pub fn push_frame(&mut self, frame: Vec<u8>, permit: Option<Permit>) {
        self.byte_count += frame.len();
        self.frames.push_back((frame, permit));
    }

    /// Moves the frames of `other`, none of which is partly written, to the end.
    pub fn append_queue(&mut self, other: &mut Self) {
        self.byte_count += std::mem::take(&mut other.byte_count);
        self.frames.append(&mut other.frames);
    }

    pub fn frame_count(&self) -> usize {
        self.frames.len()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }
}

pub(crate) struct Channel<Socket = TcpStream> {
    socket: Socket,
    tls: rustls::Connection,
    read_buffer: ReadBuffer,
    /// The ciphertext in `read_buffer` that rustls has not taken yet.
    unprocessed: Range<usize>,
    ciphertext_credit_bytes: usize,
    /// The permits of frames whose ciphertext is not completely written.
    encrypted_permits: Vec<Permit>,
    received_bytes: u64,
    written_bytes: u64,
    window_strategy: WindowStrategy,
}

impl<Socket: ChannelSocket> Channel<Socket> {
    pub fn new(socket: Socket, mut tls: rustls::Connection) -> Self {
        tls.set_buffer_limit(Some(WRITE_BATCH_BYTES));
        Self {
            window_strategy: select_window_strategy(&socket),
            socket,
            tls,
            read_buffer: ReadBuffer::default(),
            unprocessed: 0..0,
            ciphertext_credit_bytes: MAX_CIPHERTEXT_CREDIT_BYTES,
            encrypted_permits: Vec::new(),
            received_bytes: 0,
            written_bytes: 0,
        }
    }

    pub fn socket_mut(&mut self) -> &mut Socket {
        &mut self.socket
    }

    /// The ciphertext bytes that were read from the socket.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// The ciphertext bytes that the socket has accepted.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn window_strategy(&self) -> WindowStrategy {
        self.window_strategy
    }

    pub fn has_unwritten_ciphertext(&self) -> bool {
        self.tls.wants_write()
    }

    /// Returns received plaintext, never empty. The end of the stream is an error.
    pub fn poll_plaintext(&mut self, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        while let Err(error) = self.tls.reader().into_first_chunk() {
            if error.kind() != io::ErrorKind::WouldBlock {
                return Poll::Ready(Err(error));
            }
            if self.unprocessed.is_empty() {
                ready!(self.poll_ciphertext(context))?;
            }
            let mut ciphertext = &self.read_buffer.as_mut()[self.unprocessed.clone()];
            let byte_count = self.tls.read_tls(&mut ciphertext)?;
            self.unprocessed.start += byte_count;
            self.ciphertext_credit_bytes = (self.ciphertext_credit_bytes.checked_sub(byte_count))
                .ok_or_else(|| {
                io::Error::other("the TLS records carry too little plaintext")
            })?;
            if self.unprocessed.is_empty() {
                self.read_buffer = ReadBuffer::default();
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
        Poll::Ready(match self.tls.reader().into_first_chunk() {
            Ok([]) => Err(create_closed_error()),
            result => result,
        })
    }

    pub fn consume_plaintext(&mut self, byte_count: usize) {
        self.tls.reader().consume(byte_count);
        self.ciphertext_credit_bytes = MAX_CIPHERTEXT_CREDIT_BYTES
            .min(self.ciphertext_credit_bytes + CREDIT_PER_PLAINTEXT_BYTE * byte_count);
    }

    /// Fills `read_buffer` with at least one byte.
    fn poll_ciphertext(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_readable(context))?;
            let mut buffer = ReadBuffer::acquire();
            match self.socket.receive_bytes(buffer.as_mut()) {
                Ok(0) => return Poll::Ready(Err(create_closed_error())),
                Ok(length) => {
                    (self.read_buffer, self.unprocessed) = (buffer, 0..length);
                    self.received_bytes += length as u64;
                    return Poll::Ready(Ok(()));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
    }

    /// Encrypts and writes at most one batch of `queue`. Returns whether nothing is left to write.
    pub fn write_batch(&mut self, queue: &mut SendQueue) -> io::Result<bool> {
        if !self.tls.wants_write() && !queue.frames.is_empty() {
            if self.window_strategy == WindowStrategy::RestartBbr
                && queue.byte_count >= LARGE_WRITE_BYTES
            {
                raise_pacing_rate(&self.socket);
            }
            self.encrypt_batch(queue)?;
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut SocketWriter(&mut self.socket)) {
                Ok(byte_count) => self.written_bytes += byte_count as u64,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        self.encrypted_permits.clear();
        Ok(queue.frames.is_empty())
    }

    /// Writes all of `queue`.
    pub fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        queue: &mut SendQueue,
    ) -> Poll<io::Result<()>> {
        for _ in 0..MAX_BATCHES_PER_POLL {
            if self.write_batch(queue)? {
                return Poll::Ready(Ok(()));
            }
            ready!(self.socket.poll_writable(context))?;
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn encrypt_batch(&mut self, queue: &mut SendQueue) -> io::Result<()> {
        let mut slices = [IoSlice::new(&[]); WRITE_BATCH_FRAMES];
        let mut offset = queue.front_offset;
        for (slice, (frame, _)) in slices.iter_mut().zip(&queue.frames) {
            *slice = IoSlice::new(&frame[std::mem::take(&mut offset)..]);
        }
        let slices = &slices[..queue.frames.len().min(WRITE_BATCH_FRAMES)];
        queue.front_offset += self.tls.writer().write_vectored(slices)?;
        while let Some((frame, permit)) = queue
            .frames
            .pop_front_if(|(frame, _)| frame.len() <= queue.front_offset)
        {
            queue.front_offset -= frame.len();
            queue.byte_count -= frame.len();
            self.encrypted_permits.extend(permit);
        }
        Ok(())
    }

    /// Ends the stream, and discards input until the peer ends its own. Closing a socket that has
    /// unread input sends a reset, which can destroy the frames that were written last.
    pub async fn close_gracefully(mut self) -> io::Result<()> {
        self.tls.send_close_notify();
        self.write_batch(&mut SendQueue::default())?;
        rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Write)?;
        tokio::io::copy(&mut self.socket.into_stream()?, &mut tokio::io::sink()).await?;
        Ok(())
    }
}

fn create_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed by peer")
}

struct SocketWriter<'socket, Socket>(&'socket mut Socket);

impl<Socket: ChannelSocket> Write for SocketWriter<'_, Socket> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(buffer)])
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.send_bytes(buffers)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
