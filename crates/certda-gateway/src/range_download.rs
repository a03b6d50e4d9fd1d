//! Sends a replay of an app's blocks as frames, within the read budget.
//!
//! A download works in turns. It returns its memory when another read waits for it, or when it meets
//! a larger blob than the budget has free. A turn ends after a frame, or within one if the client is
//! slow. The next turn then reads that block again, and sends the rest of it.

use crate::budget::{Reservation, attach_guard};
use crate::context::GatewayContext;
use crate::download::MIN_SEND_DURATION;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::range_memory::{RangeMemory, compute_turn_bytes};
use crate::routes::confirm_expiry;
use crate::write_budget::MAX_SMALL_BODY_BYTES;
use axum::body::Body;
use bytes::Bytes;
use certda_client::{ReplayError, ReplayItem, ReplayOptions};
use certda_core::{AppId, Artifact, Certificate};
use certda_net::ConnectionOwner;
use futures::{FutureExt, StreamExt, stream};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

/// The two chunks that a stalled connection holds fit one unit of the read budget.
const CHUNK_BYTES: usize = 128 << 10;

#[derive(Clone, Copy)]
enum FrameKind {
    Block = 0,
    InvalidEncoding = 1,
    Expired = 2,
    End = 3,
    Error = 4,
}

enum Stop {
    Failed(ApiError),
    /// The client has left, or a suspended frame cannot be completed.
    Disconnected,
}

impl From<ApiError> for Stop {
    fn from(error: ApiError) -> Self {
        Self::Failed(error)
    }
}

#[derive(PartialEq)]
enum FrameProgress {
    Complete,
    Suspended,
}

/// Recognizes the payload of a frame whose start has been sent. The hash has a random key.
struct SuspendedFrame {
    hasher: RandomState,
    payload_length: usize,
    payload_hash: u64,
}

impl SuspendedFrame {
    fn new(payload: &[u8]) -> Self {
        let hasher = RandomState::new();
        let payload_hash = hasher.hash_one(payload);
        Self {
            hasher,
            payload_length: payload.len(),
            payload_hash,
        }
    }

    fn has_payload(&self, payload: &[u8]) -> bool {
        payload.len() == self.payload_length && self.hasher.hash_one(payload) == self.payload_hash
    }
}

struct RangeDownload {
    context: Arc<GatewayContext>,
    source: ConnectionOwner,
    app_id: AppId,
    /// The part of the range that has no frame yet.
    options: ReplayOptions,
    /// The largest blob that the next turn reserves for.
    max_blob_bytes: u64,
    chunk: Vec<u8>,
    chunk_reservation: Option<Arc<Reservation>>,
    has_frame: bool,
    /// The bytes of the latest frame's payload that have been written.
    payload_offset: usize,
    suspended_frame: Option<SuspendedFrame>,
    sender: mpsc::Sender<Result<Bytes, ApiError>>,
}

/// Returns once the first frame is ready, so that an earlier error has its HTTP status.
pub async fn start_range_download(
    context: Arc<GatewayContext>,
    source: ConnectionOwner,
    app_id: AppId,
    from: u64,
    to: Option<u64>,
) -> Result<Body, ApiError> {
    let (sender, mut chunks) = mpsc::channel(1);
    let download = RangeDownload::new(context, source, app_id, from, to, sender.clone());
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            () = download.send_range() => {}
        }
    });
    let first_chunk = chunks.recv().await.transpose()?;
    let chunks = stream::poll_fn(move |context| chunks.poll_recv(context));
    let chunks = stream::iter(first_chunk.map(Ok)).chain(chunks);
    Ok(Body::from_stream(chunks.map(|chunk| {
        chunk.map_err(|error| io::Error::other(error.message))
    })))
}

impl RangeDownload {
    fn new(
        context: Arc<GatewayContext>,
        source: ConnectionOwner,
        app_id: AppId,
        from: u64,
        to: Option<u64>,
        sender: mpsc::Sender<Result<Bytes, ApiError>>,
    ) -> Self {
        Self {
            max_blob_bytes: MAX_SMALL_BODY_BYTES.min(context.get_max_blob_bytes()),
            context,
            source,
            app_id,
            options: ReplayOptions {
                from,
                to,
                stop_at_head: true,
                ..ReplayOptions::default()
            },
            chunk: Vec::new(),
            chunk_reservation: None,
            has_frame: false,
            payload_offset: 0,
            suspended_frame: None,
            sender,
        }
    }

    async fn send_range(mut self) {
        let result = match self.run_turns().await {
            _ if self.suspended_frame.is_some() => Err(Stop::Disconnected),
            Err(Stop::Failed(error)) => {
                let error = confirm_expiry(&self.context, self.app_id, self.options.from, error);
                Err(Stop::Failed(error.await))
            }
            result => result,
        };
        let (kind, payload) = match result {
            Ok(()) => (FrameKind::End, Vec::new()),
            Err(Stop::Failed(error)) if self.has_frame => {
                let body = serde_json::json!(ErrorBody::from(error));
                (FrameKind::Error, body.to_string().into_bytes())
            }
            Err(stop) => {
                let error = match stop {
                    Stop::Failed(error) => error,
                    Stop::Disconnected => Reason::Overloaded.with_message("preempted in a frame"),
                };
                let sender = self.sender.clone();
                drop(self);
                return drop(sender.send(Err(error)).await);
            }
        };
        let sequence = self.options.from;
        if self.write_header(kind, sequence, None, &payload).is_ok()
            && self.write_payload(&payload).await.is_ok()
        {
            let _ = self.send_chunk().await;
        }
    }

    async fn run_turns(&mut self) -> Result<(), Stop> {
        while self.options.to.is_none_or(|to| self.options.from <= to) && self.run_turn().await? {
            self.send_chunk().await?;
        }
        Ok(())
    }

    /// Returns whether another turn must follow.
    async fn run_turn(&mut self) -> Result<bool, Stop> {
        let context = self.context.clone();
        let budget = &context.read_budget;
        let size = compute_turn_bytes(budget, self.max_blob_bytes);
        // Held while waiting, these units could keep a reservation of the whole budget from ever fitting.
        self.chunk_reservation = None;
        let mut reservation = match self.has_frame {
            true => budget.wait_for_memory(self.source, size).await,
            false => budget.reserve(self.source, size).await?,
        };
        self.chunk_reservation = Some(Arc::new(reservation.split_unit()));
        let failed_attempt = Arc::new(Notify::new());
        let (refusal_sender, mut refusals) = mpsc::channel(1);
        let memory = RangeMemory {
            reader: context.reader.with_failure_signal(failed_attempt.clone()),
            budget: budget.clone(),
            max_blob_bytes: self.max_blob_bytes,
            refusal_sender,
        };
        let auditor = memory.create_auditor(reservation);
        let mut items = auditor.replay_app(self.app_id, self.options);

        let preemption = async {
            sleep(MIN_SEND_DURATION).await;
            budget.wait_for_preemption(size).await;
        };
        let preemption = preemption.shared();
        // The fragments of an abandoned batch would still occupy the link.
        let mut abandonment = pin!(preemption.clone().then(async |()| {
            if auditor.has_pending_batch() {
                failed_attempt.notified().await;
            }
        }));
        let first_sequence = self.options.from;
        loop {
            let has_chunk = !self.chunk.is_empty();
            let item = tokio::select! {
                biased;
                () = context.drain_end.cancelled(), if self.suspended_frame.is_none() => {
                    let message = "the gateway is shutting down; request the rest of the range";
                    return Err(Reason::Unavailable.with_message(message).into());
                }
                // Without progress, the blob may be unavailable, and turns would follow for ever.
                () = &mut abandonment => return match self.options.from > first_sequence {
                    true => Ok(true),
                    false => Err(Stop::Failed(Reason::Overloaded.with_message(format!(
                        "another read needed the memory before block {first_sequence} arrived; retry later"
                    )))),
                },
                // Before `items`, which always has one for a slow client, and reports a refused blob as unavailable.
                Some(size) = refusals.recv() => {
                    self.raise_max_blob_bytes(size);
                    return Ok(true);
                }
                item = items.next() => item,
                result = self.send_chunk(), if has_chunk => {
                    result?;
                    continue;
                }
            };
            let Some(item) = item else {
                return Ok(false);
            };
            let deadline = preemption.clone().then(|()| sleep(MIN_SEND_DURATION));
            let progress = self.write_item(item.map_err(describe_replay_error)?, deadline);
            let is_suspended = progress.await? == FrameProgress::Suspended;
            let has_progress = self.options.from > first_sequence;
            if is_suspended || (has_progress && preemption.clone().now_or_never().is_some()) {
                return Ok(true);
            }
        }
    }

    fn raise_max_blob_bytes(&mut self, blob_bytes: u64) {
        let blob_bytes = blob_bytes
            .next_power_of_two()
            .min(self.context.get_max_blob_bytes());
        self.max_blob_bytes = self.max_blob_bytes.max(blob_bytes);
    }

    /// Writes the frame of `item`, or the rest of it, until `deadline`.
    async fn write_item(
        &mut self,
        item: ReplayItem,
        deadline: impl Future<Output = ()>,
    ) -> Result<FrameProgress, Stop> {
        let Some((sequence, header)) = item.get_last_state() else {
            return Ok(FrameProgress::Complete);
        };
        let (kind, certificate, payload) = match item {
            ReplayItem::Block { certificate, bytes } => {
                if self.suspended_frame.is_none() {
                    (self.context.metrics.retrieved_bytes).inc_by(bytes.len() as u64);
                }
                (FrameKind::Block, certificate, bytes)
            }
            ReplayItem::InvalidEncoding { certificate, proof } => {
                let proof = Artifact::InvalidEncodingProof(proof.into_inner());
                let file = proof.to_bytes(self.context.client.network.id());
                (FrameKind::InvalidEncoding, certificate, file.into())
            }
            ReplayItem::Expired { certificate, .. } => {
                (FrameKind::Expired, certificate, Bytes::new())
            }
            _ => return Ok(FrameProgress::Complete),
        };
        let header = header.filter(|_| self.options.to.is_none_or(|to| sequence <= to));
        let sequence = sequence.min(self.options.to.unwrap_or(u64::MAX));
        match self.suspended_frame.take() {
            None => self.write_header(kind, sequence, Some(certificate.into_inner()), &payload)?,
            Some(frame) if frame.has_payload(&payload) => {}
            // The blob has expired meanwhile, or other fragments prove its invalid encoding.
            Some(_) => return Err(Stop::Disconnected),
        }
        tokio::select! {
            biased;
            result = self.write_payload(&payload) => result?,
            // A frame whose last byte is in the chunk is complete. If an empty one were suspended, it
            // would match the item of later blocks that have expired meanwhile, and so skip those.
            () = deadline => if self.payload_offset < payload.len() {
                self.raise_max_blob_bytes(payload.len() as u64);
                self.suspended_frame = Some(SuspendedFrame::new(&payload));
                return Ok(FrameProgress::Suspended);
            }
        }
        (self.options.from, self.options.previous) = (sequence.saturating_add(1), header);
        Ok(FrameProgress::Complete)
    }

    fn write_header(
        &mut self,
        kind: FrameKind,
        sequence: u64,
        certificate: Option<Certificate>,
        payload: &[u8],
    ) -> Result<(), Stop> {
        let network_id = self.context.client.network.id();
        let file =
            certificate.map(|certificate| Artifact::Certificate(certificate).to_bytes(network_id));
        let file = file.unwrap_or_default();
        let (Ok(file_length), Ok(payload_length)) =
            (u32::try_from(file.len()), u32::try_from(payload.len()))
        else {
            let message = format!("the frame of sequence {sequence} exceeds 4 GiB");
            return Err(Reason::Internal.with_message(message).into());
        };
        (self.has_frame, self.payload_offset) = (true, 0);
        self.chunk.push(kind as u8);
        self.chunk.extend(sequence.to_le_bytes());
        self.chunk.extend(file_length.to_le_bytes());
        self.chunk.extend(payload_length.to_le_bytes());
        self.chunk.extend(file);
        Ok(())
    }

    /// Continues from `payload_offset`, after a cancellation too.
    async fn write_payload(&mut self, payload: &[u8]) -> Result<(), Stop> {
        loop {
            let rest = &payload[self.payload_offset..];
            let free_bytes = CHUNK_BYTES.saturating_sub(self.chunk.len());
            let part = &rest[..free_bytes.min(rest.len())];
            self.payload_offset += part.len();
            self.chunk.extend_from_slice(part);
            if self.chunk.len() < CHUNK_BYTES {
                return Ok(());
            }
            self.send_chunk().await?;
        }
    }

    /// A cancellation keeps the chunk.
    async fn send_chunk(&mut self) -> Result<(), Stop> {
        if self.chunk.is_empty() {
            return Ok(());
        }
        let slot = self
            .sender
            .reserve()
            .await
            .map_err(|_| Stop::Disconnected)?;
        let chunk = std::mem::take(&mut self.chunk);
        slot.send(Ok(attach_guard(
            chunk.into(),
            self.chunk_reservation.clone(),
        )));
        Ok(())
    }
}

fn describe_replay_error(error: ReplayError) -> ApiError {
    match error {
        ReplayError::Read { cause, .. } => cause.into(),
        ReplayError::BrokenLink(link) => Reason::Internal.with_message(link),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GatewayConfig;
    use certda_client::Client;
    use certda_core::testing::{certify_statement, create_network_with_retention};
    use certda_core::{BlobId, StateHeader, StateRoot, Subject, Timestamp};
    use std::future::{pending, ready};

    /// The client stalls in empty blocks, a turn ends, and all later blocks expire before the next.
    #[tokio::test]
    async fn blocks_that_expire_after_a_preempted_empty_block_get_their_frame() {
        const LAST_SEQUENCE: u64 = 100_000;
        let network = create_network_with_retention(4, None);
        let context = GatewayContext::new(Client::new(network.clone()), &GatewayConfig::default());
        let (context, (sender, mut chunks)) = (Arc::new(context.unwrap()), mpsc::channel(1));
        let source = ConnectionOwner::from_source([127, 0, 0, 1].into());
        let mut download = RangeDownload::new(context, source, AppId::ZERO, 0, None, sender);
        let header = StateHeader::new_successor(AppId::ZERO, None, BlobId::ZERO, StateRoot::ZERO);
        let certify_state = |sequence| {
            let subject = Subject::State(StateHeader { sequence, ..header });
            certify_statement(&network, subject, Timestamp(1))
        };

        // The header of block 0 fills the chunk, and the client has not taken the previous one.
        download.sender.try_send(Ok(Bytes::new())).unwrap();
        download.chunk = vec![0; CHUNK_BYTES - 1];
        let (certificate, bytes) = (certify_state(0), Bytes::new());
        let block = ReplayItem::Block { certificate, bytes };
        assert!(download.write_item(block, ready(())).await.is_ok());
        chunks.recv().await.unwrap().unwrap();
        assert!(download.send_chunk().await.is_ok());

        let expired = ReplayItem::Expired {
            first_sequence: download.options.from,
            last_sequence: LAST_SEQUENCE,
            certificate: certify_state(LAST_SEQUENCE),
        };
        assert!(download.write_item(expired, pending()).await.is_ok());
        let expected_start = certda_core::encode(&(FrameKind::Expired as u8, LAST_SEQUENCE));
        assert!(download.chunk.starts_with(&expected_start));
    }
}
