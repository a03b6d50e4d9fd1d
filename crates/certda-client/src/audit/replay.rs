//! An app's blocks as an ordered stream, fetched and decoded in parallel, in bounded memory.
//!
//! One task walks the chain of certificates, a step ahead, and cuts it into batches. Each batch
//! reserves its bytes in the auditor's buffer and in the reader's download window, and runs as a task
//! of its own. The stream drains the batches in order.

use super::Auditor;
use super::chain::{BrokenLink, ChainCursor, ChainEvent, Reported};
use super::follower::Follower;
use super::read_ahead::{
    BatchMemory, BlobSizeEstimate, BlobSizeReporter, count_blob_bytes, estimate_blob_bytes,
};
use crate::reader::{DownloadPermit, decode_blob};
use crate::{FetchOutcome, ReadError, Reader};
use bytes::Bytes;
use certda_core::{
    AppId, Certificate, EquivocationProof, InvalidEncodingProof, StateHeader, Verified,
};
use futures::future::join;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use std::sync::Arc;
use tokio::sync::{Notify, mpsc};

/// Bounds the batches ahead of the consumer when blobs are too small to fill the buffer.
const MAX_QUEUED_BATCHES: usize = 64;

/// The range of a replay. The default is from sequence 0 to the head.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplayOptions {
    /// The first sequence.
    pub from: u64,
    /// The last sequence. Without it, the replay covers every state that was certified when it
    /// started, or fails with `Pending` at the first one that may be and has no certificate.
    pub to: Option<u64>,
    /// Ends at the head if the range reaches past it, instead of failing with `NotFound`.
    pub stop_at_head: bool,
    /// Waits for new states, until `to` or for ever, and outlasts unavailability.
    pub follow: bool,
    /// The header at `from - 1`, which the first header must link to.
    pub previous: Option<StateHeader>,
}

/// One element of a replay's stream.
#[derive(Clone, Debug)]
pub enum ReplayItem {
    /// A certified state with its verified blob.
    Block {
        /// The state's certificate.
        certificate: Verified<Certificate>,
        /// The blob.
        bytes: Bytes,
    },
    /// The state is certified, but its blob is not the encoding of any bytes.
    InvalidEncoding {
        /// The state's certificate.
        certificate: Verified<Certificate>,
        /// The fragments that show the inconsistency.
        proof: Verified<InvalidEncodingProof>,
    },
    /// The blobs from `first_sequence` to `last_sequence` are past their retention.
    Expired {
        /// The first expired sequence.
        first_sequence: u64,
        /// The last expired sequence.
        last_sequence: u64,
        /// The expired certificate of `last_sequence`, or of a later one if the state after
        /// `last_sequence` is still stored.
        certificate: Verified<Certificate>,
    },
    /// The app signed two headers with one predecessor. Reported once, whatever the range.
    Equivocation(Box<Verified<EquivocationProof>>),
    /// Only with `follow`, which keeps waiting: the state at this sequence may be certified, and its
    /// certificate did not arrive within the timeout. `None` once it has arrived or is ruled out.
    PendingSequence(Option<u64>),
    /// Only with `follow`, which keeps retrying: the block at this sequence, or the head that shows
    /// whether it exists, could not be read within the timeout. `None` once it has been read.
    UnavailableSequence(Option<u64>),
    /// For progress displays: the sequence after the last one that the replay now expects.
    EndSequence(u64),
}

impl ReplayItem {
    /// The last sequence that this item accounts for, with its header if that is known. A later
    /// replay continues with `from` one above it, and the header as `previous`.
    pub fn get_last_state(&self) -> Option<(u64, Option<StateHeader>)> {
        let (certificate, sequence) = match self {
            Self::Block { certificate, .. } | Self::InvalidEncoding { certificate, .. } => {
                (certificate, None)
            }
            Self::Expired {
                certificate,
                last_sequence,
                ..
            } => (certificate, Some(*last_sequence)),
            _ => return None,
        };
        let header = *certificate.subject.state_header()?;
        let sequence = sequence.unwrap_or(header.sequence);
        Some((sequence, (header.sequence == sequence).then_some(header)))
    }
}

/// Ends a replay. Every item before `sequence` has been delivered.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReplayError {
    /// A certificate or blob could not be read.
    #[error("sequence {sequence}: {cause}")]
    Read {
        /// The first sequence that was not delivered.
        sequence: u64,
        /// The error of the read.
        cause: ReadError,
    },
    /// A certified header does not link to its predecessor.
    #[error(transparent)]
    BrokenLink(#[from] BrokenLink),
}

impl ReplayError {
    pub(super) fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Read {
                cause: ReadError::Unavailable { .. } | ReadError::Pending,
                ..
            }
        )
    }
}

pub(super) type ReplayResult = Result<ReplayItem, ReplayError>;
pub(super) type ItemStream = BoxStream<'static, ReplayResult>;

impl Auditor {
    /// Verifies the chain of `app_id` and every blob, in order. Dropping the stream ends its tasks.
    pub fn replay_app(&self, app_id: AppId, options: ReplayOptions) -> ItemStream {
        match options.follow {
            true => Follower::follow_app(self.clone(), app_id, options),
            false => self.start_replay(app_id, options, Reported::default()),
        }
    }

    /// Ends at the first read that stays unavailable, with `follow` too. With `follow`, it also yields
    /// [`ReplayItem::UnavailableSequence`] before a block whose first attempts have failed.
    pub(super) fn start_replay(
        &self,
        app_id: AppId,
        options: ReplayOptions,
        reported: Reported,
    ) -> ItemStream {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_BATCHES);
        let cursor = ChainCursor::new(self, app_id, options, reported);
        let walk = self
            .clone()
            .walk_chain(cursor, options.follow, sender.clone());
        self.spawn_producer(sender, walk);
        // Dropping the items at the first error releases the buffer of the batches after it.
        let items = receive_all(receiver).flatten().boxed();
        stream::unfold(Some(items), |items| async move {
            let mut items = items?;
            let item = items.next().await?;
            let remaining_items = item.is_ok().then_some(items);
            Some((item, remaining_items))
        })
        .boxed()
    }

    /// Runs `producer` until it ends or nobody listens to `sender`.
    fn spawn_producer<T: Send + 'static>(
        &self,
        sender: mpsc::Sender<T>,
        producer: impl Future<Output = Option<()>> + Send + 'static,
    ) {
        self.reader.client().environment.spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                _ = producer => {}
            }
        });
    }

    async fn walk_chain(
        self,
        mut cursor: ChainCursor,
        follows: bool,
        sender: mpsc::Sender<ItemStream>,
    ) -> Option<()> {
        let (mut events, mut blob_size) = (Vec::new(), BlobSizeEstimate::default());
        loop {
            let sending = self.send_events(events, &mut blob_size, follows, &sender);
            let (sent, next_events) = join(sending, cursor.read_events()).await;
            sent?;
            events = match next_events {
                Ok(events) => events?,
                Err(error) => return sender.send(stream::iter([Err(error)]).boxed()).await.ok(),
            };
        }
    }

    async fn send_events(
        &self,
        events: Vec<ChainEvent>,
        blob_size: &mut BlobSizeEstimate,
        follows: bool,
        sender: &mpsc::Sender<ItemStream>,
    ) -> Option<()> {
        for event in events {
            match event {
                ChainEvent::Item(item) => {
                    sender.send(stream::iter([Ok(*item)]).boxed()).await.ok()?;
                }
                ChainEvent::States(mut states) => {
                    while !states.is_empty() {
                        let slot = sender.reserve().await.ok()?;
                        slot.send(self.start_batch(&mut states, blob_size, follows).await?);
                    }
                }
            }
        }
        Some(())
    }

    /// Starts fetching the first of `states`, and removes them.
    async fn start_batch(
        &self,
        states: &mut Vec<Verified<Certificate>>,
        blob_size: &mut BlobSizeEstimate,
        follows: bool,
    ) -> Option<ItemStream> {
        let blob_bytes = blob_size.wait_for_estimate().await;
        let memory = self.reserve_batch(blob_bytes, states.len()).await?;
        let estimate_bytes = || match blob_bytes {
            Some(_) => memory.max_bytes,
            None => estimate_blob_bytes(&self.reader).unwrap_or(memory.max_bytes),
        };
        let permit = acquire_download_permit(&self.reader, estimate_bytes).await;
        let batch = Batch {
            reader: memory.reader.clone(),
            states: states.drain(..memory.blob_count).collect(),
            max_bytes: memory.max_bytes,
            size_reporter: blob_size.create_reporter(),
            follows,
        };
        let (sender, receiver) = mpsc::channel(1);
        self.spawn_producer(sender.clone(), batch.read_all(sender, permit));
        Some(drain_batch(receiver, memory))
    }
}

async fn acquire_download_permit(
    reader: &Reader,
    estimate_bytes: impl FnOnce() -> usize,
) -> DownloadPermit {
    let window = &reader.download_window;
    window.acquire_permit(reader.client(), estimate_bytes).await
}

fn receive_all<T>(mut receiver: mpsc::Receiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Holds `memory` until the consumer has taken the batch's last item.
fn drain_batch(receiver: mpsc::Receiver<ReplayResult>, memory: BatchMemory) -> ItemStream {
    let items = receive_all(receiver).inspect(move |_| {
        let _held_memory = &memory;
    });
    items.boxed()
}

struct Batch {
    reader: Reader,
    states: Vec<Verified<Certificate>>,
    max_bytes: usize,
    size_reporter: BlobSizeReporter,
    follows: bool,
}

impl Batch {
    /// Takes one fetch unless the blobs are larger than estimated. Each block is sent as soon as it
    /// is decoded, so that a fast consumer frees its buffer for the next one.
    async fn read_all(
        mut self,
        sender: mpsc::Sender<ReplayResult>,
        permit: DownloadPermit,
    ) -> Option<()> {
        let mut first_permit = Some(permit);
        while !self.states.is_empty() {
            // A further fetch waits until the consumer has received the last one's blocks.
            drop(sender.reserve().await.ok()?);
            let permit = match first_permit.take() {
                Some(permit) => permit,
                None => acquire_download_permit(&self.reader, || self.max_bytes).await,
            };
            let states = self.states.iter();
            let blob_ids: Vec<_> = states.map(|state| state.subject.blob_id()).collect();
            let fetch = self.reader.fetch_fragments(&blob_ids, self.max_bytes, &[]);
            let mut outcomes = fetch.await;
            let sizes = outcomes.iter().filter_map(count_blob_bytes);
            self.size_reporter.report_size(sizes.clone().max());
            permit.record_delivery(sizes.sum());
            if outcomes.is_empty() {
                // The reader's reservation has refused the size of a blob.
                outcomes.push(FetchOutcome::Unavailable { fragment_count: 0 });
            }
            let start_decoding = |(blob_id, outcome)| match outcome {
                FetchOutcome::Fragments(fragments) => {
                    let decode = move |network: &_| decode_blob(network, blob_id, fragments);
                    Some(self.reader.run_compute_job(decode))
                }
                _ => None,
            };
            let jobs: Vec<_> = blob_ids
                .into_iter()
                .zip(outcomes)
                .map(start_decoding)
                .collect();
            let states: Vec<_> = self.states.drain(..jobs.len()).collect();
            for (state, job) in states.into_iter().zip(jobs) {
                let decoded = match job {
                    Some(job) => create_item(&state, job.await).ok(),
                    None => None,
                };
                let item = match decoded {
                    Some(item) => Ok(item),
                    // One at a time, since their sizes are unknown.
                    None => create_item(&state, self.read_blob(&state, &sender).await),
                };
                let has_failed = item.is_err();
                sender.send(item).await.ok()?;
                if has_failed {
                    return None;
                }
            }
        }
        Some(())
    }

    /// Tells a follower of the first failed attempt, so that it returns its read-ahead to other apps.
    async fn read_blob(
        &self,
        state: &Verified<Certificate>,
        sender: &mpsc::Sender<ReplayResult>,
    ) -> Result<Bytes, ReadError> {
        if !self.follows {
            return self.reader.get_certified_blob(state).await;
        }
        let failed_attempt = Arc::new(Notify::new());
        let reader = self.reader.with_failure_signal(failed_attempt.clone());
        let report_failure = async {
            failed_attempt.notified().await;
            let sequence = state.subject.state_header().map(|header| header.sequence);
            drop((sender.send(Ok(ReplayItem::UnavailableSequence(sequence)))).await);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = reader.get_certified_blob(state) => result,
            result = report_failure => result,
        }
    }
}

fn create_item(state: &Verified<Certificate>, result: Result<Bytes, ReadError>) -> ReplayResult {
    let sequence = state
        .subject
        .state_header()
        .map_or(0, |header| header.sequence);
    let certificate = state.clone();
    match result {
        Ok(bytes) => Ok(ReplayItem::Block { certificate, bytes }),
        Err(ReadError::InvalidEncoding { proof, .. }) => Ok(ReplayItem::InvalidEncoding {
            certificate,
            proof: *proof,
        }),
        Err(ReadError::Expired { .. }) => Ok(ReplayItem::Expired {
            first_sequence: sequence,
            last_sequence: sequence,
            certificate,
        }),
        Err(cause) => Err(ReplayError::Read { sequence, cause }),
    }
}
