//! Sends a replay of an app's blocks as frames, within the read budget.
//!
//! A download reserves its read-ahead, and works in turns: it returns that memory when another read
//! waits for it, or when it meets a larger blob than it has reserved for.

use crate::budget::{Reservation, attach_guard};
use crate::context::GatewayContext;
use crate::download::MIN_SEND_DURATION;
use crate::error::{ApiError, ErrorBody, Reason};
use crate::routes::confirm_expiry;
use crate::write_budget::MAX_SMALL_BODY_BYTES;
use axum::body::Body;
use bytes::Bytes;
use certda_client::{Auditor, ReplayError, ReplayItem, ReplayOptions};
use certda_core::{AppId, Artifact, Certificate};
use certda_net::ConnectionOwner;
use futures::{FutureExt, StreamExt, stream};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::mpsc;
use tokio::time::sleep;

/// The two chunks that a stalled connection holds fit one unit of the read budget.
const CHUNK_BYTES: usize = 128 << 10;
const BATCH_BYTES: u64 = 8 << 20;
const MAX_BATCH_COUNT: u64 = 5;
/// Sizes the reads of certificates that run at once.
const CORE_COUNT: usize = 8;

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
    /// The client has left, or was too slow to finish a frame for a waiting read.
    Disconnected,
}

impl From<ApiError> for Stop {
    fn from(error: ApiError) -> Self {
        Self::Failed(error)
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
    let download = RangeDownload {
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
        sender: sender.clone(),
    };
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
    async fn send_range(mut self) {
        let result = match self.run_turns().await {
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
        if (self.write_frame(kind, sequence, None, &payload).await).is_ok() {
            let _ = self.send_chunk().await;
        }
    }

    async fn run_turns(&mut self) -> Result<(), Stop> {
        while self.options.to.is_none_or(|to| self.options.from <= to) && self.run_turn().await? {
            self.send_chunk().await?;
        }
        Ok(())
    }

    /// The number of batches and their size. Each may exceed its size by a blob.
    fn plan_batches(&self) -> (u64, u64) {
        let ReplayOptions { from, to, .. } = self.options;
        let block_count = to.map_or(u64::MAX, |to| (to - from).saturating_add(1));
        let range_bytes = block_count.saturating_mul(self.max_blob_bytes);
        // A third, so that a second download and single blocks fit beside this one.
        let share_bytes = self.context.read_budget.get_large_capacity_bytes() / 3;
        let batch_bytes = BATCH_BYTES.min(range_bytes).min(share_bytes);
        let batch_count = (share_bytes / (batch_bytes + self.max_blob_bytes))
            .min(range_bytes.div_ceil(batch_bytes.max(1)));
        (batch_count.clamp(1, MAX_BATCH_COUNT), batch_bytes)
    }

    /// Returns whether another turn must follow.
    async fn run_turn(&mut self) -> Result<bool, Stop> {
        let (context, (batch_count, batch_bytes)) = (self.context.clone(), self.plan_batches());
        let (budget, max_blob_bytes) = (&context.read_budget, self.max_blob_bytes);
        let size = batch_count * (batch_bytes + max_blob_bytes);
        let size = size.min(budget.get_large_capacity_bytes());
        // Held while waiting, these units could keep a reservation of the whole budget from ever fitting.
        self.chunk_reservation = None;
        let mut reservation = match self.has_frame {
            true => budget.wait_for_memory(self.source, size).await,
            false => budget.reserve(self.source, size).await?,
        };
        self.chunk_reservation = Some(Arc::new(reservation.split_unit()));
        let (refusal_sender, mut refusals) = mpsc::channel(1);
        let reader = (context.reader.with_permit(reservation)).with_reservation(move |size| {
            if size > max_blob_bytes {
                let _ = refusal_sender.try_send(size);
            }
            size <= max_blob_bytes
        });
        let [batch_count, batch_bytes] =
            [batch_count, batch_bytes].map(|value| usize::try_from(value).unwrap_or(1));
        let auditor = Auditor::with_batches(reader, CORE_COUNT, batch_count, batch_bytes);
        let mut items = auditor.replay_app(self.app_id, self.options);

        let preemption = async {
            sleep(MIN_SEND_DURATION).await;
            budget.wait_for_preemption(size).await;
        };
        let preemption = preemption.shared();
        let mut deadline = pin!(preemption.clone().then(|()| sleep(MIN_SEND_DURATION)));
        let mut preemption = pin!(preemption);
        let first_sequence = self.options.from;
        loop {
            let has_chunk = !self.chunk.is_empty();
            let item = tokio::select! {
                biased;
                // Without progress, the blob may be unavailable, and turns would follow for ever.
                () = &mut preemption => return match self.options.from > first_sequence {
                    true => Ok(true),
                    false => Err(Stop::Failed(Reason::Overloaded.with_message(format!(
                        "another read needed the memory before block {first_sequence} arrived; retry later"
                    )))),
                },
                // Before `items`, which always has one for a slow client, and reports a refused blob as unavailable.
                Some(size) = refusals.recv() => {
                    self.max_blob_bytes = size.next_power_of_two().min(context.get_max_blob_bytes());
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
            tokio::select! {
                biased;
                result = self.write_item(item.map_err(describe_replay_error)?) => result?,
                () = &mut deadline => return Err(Stop::Disconnected),
            }
        }
    }

    async fn write_item(&mut self, item: ReplayItem) -> Result<(), Stop> {
        let Some((sequence, header)) = item.get_last_state() else {
            return Ok(());
        };
        let (kind, certificate, payload) = match item {
            ReplayItem::Block { certificate, bytes } => {
                (self.context.metrics.retrieved_bytes).inc_by(bytes.len() as u64);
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
            _ => return Ok(()),
        };
        let header = header.filter(|_| self.options.to.is_none_or(|to| sequence <= to));
        let sequence = sequence.min(self.options.to.unwrap_or(u64::MAX));
        (self.write_frame(kind, sequence, Some(certificate.into_inner()), &payload)).await?;
        (self.options.from, self.options.previous) = (sequence.saturating_add(1), header);
        Ok(())
    }

    async fn write_frame(
        &mut self,
        kind: FrameKind,
        sequence: u64,
        certificate: Option<Certificate>,
        mut payload: &[u8],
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
        self.has_frame = true;
        self.chunk.push(kind as u8);
        self.chunk.extend(sequence.to_le_bytes());
        self.chunk.extend(file_length.to_le_bytes());
        self.chunk.extend(payload_length.to_le_bytes());
        self.chunk.extend(file);
        loop {
            let free_bytes = CHUNK_BYTES.saturating_sub(self.chunk.len());
            let (part, rest) = payload.split_at(free_bytes.min(payload.len()));
            self.chunk.extend_from_slice(part);
            if self.chunk.len() < CHUNK_BYTES {
                return Ok(());
            }
            self.send_chunk().await?;
            payload = rest;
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
