//! Sends a blob in chunks, so that a slow client need not keep its memory from other reads. A
//! preempted download drops the blob, and reads it again when its client has taken the last chunk.

use crate::blob_response::DownloadContent;
use crate::budget::attach_guard;
use crate::read_budget::{ReadBudget, ReadReservation};
use axum::body::{Body, HttpBody};
use bytes::Bytes;
use certda_client::Reader;
use certda_core::BlobId;
use certda_net::ConnectionOwner;
use hyper::body::{Frame, SizeHint};
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::sync::{Mutex, mpsc};

/// A chunk has no parity or fragments, so one unit of the read budget covers it.
const CHUNK_BYTES: usize = 256 << 10;
/// A download is not preempted sooner after a read of its blob.
pub const MIN_SEND_DURATION: Duration = Duration::from_secs(2);

pub struct Download {
    pub bytes: Bytes,
    pub reservation: ReadReservation,
    pub budget: Arc<ReadBudget>,
    /// How to read `bytes` again. Without it, a preemption closes the connection.
    pub origin: Option<(Reader, ConnectionOwner, BlobId)>,
}

impl DownloadContent for Download {
    fn get_size(&self) -> usize {
        self.bytes.len()
    }

    fn into_body(self, range: Range<usize>) -> Body {
        let (sender, chunks) = mpsc::channel(1);
        let remaining_bytes = range.len();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                _ = self.send_chunks(range, &sender) => {}
            }
        });
        Body::new(ChunkedBody {
            chunks,
            remaining_bytes,
        })
    }
}

impl Download {
    /// Returns `None` if the download cannot be resumed.
    async fn send_chunks(
        self,
        mut range: Range<usize>,
        sender: &mpsc::Sender<Bytes>,
    ) -> Option<()> {
        let (mut bytes, mut reservation) = (self.bytes, self.reservation);
        let size = bytes.len() as u64;
        // Each chunk holds this lock until the socket has taken it.
        let chunk_lock = Arc::new(Mutex::new(()));
        loop {
            let chunk_reservation = Arc::new(reservation.split_unit());
            let send_range = async {
                while !range.is_empty() {
                    let guard = chunk_lock.clone().lock_owned().await;
                    let end = range.end.min(range.start + CHUNK_BYTES);
                    let chunk = Bytes::copy_from_slice(&bytes[range.start..end]);
                    let guards = (chunk_reservation.clone(), guard);
                    let _ = sender.send(attach_guard(chunk, guards)).await;
                    range.start = end;
                }
            };
            let preemption = async {
                tokio::time::sleep(MIN_SEND_DURATION).await;
                self.budget.wait_for_preemption(size).await;
            };
            tokio::select! {
                biased;
                () = send_range => return Some(()),
                () = preemption => drop((bytes, reservation, chunk_reservation)),
            }
            let (reader, source, blob_id) = self.origin.as_ref()?;
            drop(chunk_lock.lock().await);
            (bytes, reservation) =
                (self.budget.repeat_read(reader, *source, *blob_id, size)).await?;
        }
    }
}

struct ChunkedBody {
    chunks: mpsc::Receiver<Bytes>,
    remaining_bytes: usize,
}

impl HttpBody for ChunkedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.is_end_stream() {
            return Poll::Ready(None);
        }
        let Some(chunk) = ready!(self.chunks.poll_recv(context)) else {
            let error = io::Error::other("cannot resume a preempted download");
            return Poll::Ready(Some(Err(error)));
        };
        self.remaining_bytes -= chunk.len();
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining_bytes == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_bytes as u64)
    }
}
