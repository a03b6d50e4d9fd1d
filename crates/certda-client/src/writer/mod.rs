//! Posting blobs and states.
//!
//! One block passes through these files: `state_post` queues its call, `preparation` takes it
//! through `admission` and gives it a sequence, `log` syncs it while `blob_storage` has a quorum
//! store its blob, `intent` announces its header, `dispersal` collects a quorum of votes for that,
//! and `submission` hands the certificate to the validators after the call has returned.
//! `pipeline` overlaps these steps for a window of blocks, which `chain` holds. `recovery` runs
//! first after a restart or a failed call, and takes a `round`.

mod admission;
mod blob_cache;
mod blob_storage;
mod chain;
mod clock_offset;
mod context;
mod dispersal;
mod error;
mod expected_posts;
mod first_attempt;
mod flush;
mod grant_refresh;
mod holders;
mod intent;
mod log;
mod pipeline;
mod preparation;
mod quorum_call;
mod recovery;
mod replacement;
mod restoration;
mod round;
mod send_order;
mod state_blobs;
mod state_post;
mod submission;
mod takeover_budget;
mod unloading;
mod unreturned;
mod vote_request;

pub use error::WriteError;
pub use expected_posts::AnnouncedPost;
pub use log::{
    LOG_FILES, LogEntry, LogRecord, LogRecordError, LogSlot, LogState, LogStorage, MemoryLog,
    UnreturnedState,
};
pub use takeover_budget::{MemoryGuard, TakeoverBudget};
pub use unloading::UnloadedBlobs;

use crate::{
    APP_GRANT_FILE, APP_KEY_FILE, Client, KeyRole, SINGLE_ROUND_TRIP_FILE, read_grant_file,
    read_key_file,
};
use bytes::Bytes;
use certda_core::{
    AppGrant, AppId, BlobId, Certificate, Credential, Ed25519SecretKey, EncodedBlob, Principal,
    StateRoot, Subject, Verified,
};
use certda_net::JobClass;
use chain::Chain;
use context::Context;
use dispersal::{Upload, certify_blob};
use futures::future::{FutureExt, OptionFuture};
use log::{FileLog, SharedSlots, WriteAheadLog};
use state_blobs::BlobReservation;
use state_post::{BlobSource, ChainHandle, Content};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout_at;

/// One app's writer. Cheap to clone; blobs are dispersed concurrently, and states are pipelined in
/// call order.
///
/// Every call ends within the client's timeout, and its future may be dropped at any point. In both
/// cases the outcome is unknown, and repeating the call is safe.
#[derive(Clone)]
pub struct Writer {
    context: Arc<Context>,
    chain: ChainHandle,
    _log_slots: SharedSlots,
}

impl Writer {
    /// Locks `app_directory`, reads its key and grant, and starts to connect. The write-ahead log
    /// is read by the first call that concerns states.
    pub async fn open(client: Client, app_directory: &Path) -> Result<Self, WriteError> {
        let directory = app_directory.to_owned();
        let read_files = move || -> Result<_, WriteError> {
            let seed = read_key_file(&directory.join(APP_KEY_FILE), KeyRole::App)?;
            let grant = read_grant_file(&directory.join(APP_GRANT_FILE))?;
            Ok((seed, grant, directory.join(SINGLE_ROUND_TRIP_FILE).exists()))
        };
        let environment = &client.environment;
        let (seed, grant, is_single_round_trip) =
            environment.run_job(JobClass::Commit, read_files).await?;
        let log = FileLog::open(app_directory).await?;
        let writer = Self::with_log(client, Ed25519SecretKey::from_seed(seed), grant, log)?;
        Ok(writer.with_single_round_trip(is_single_round_trip))
    }

    /// A writer whose write-ahead log is in `log`. The caller ensures that no other writer uses `key`.
    pub fn with_log(
        client: Client,
        key: Ed25519SecretKey,
        grant: AppGrant,
        log: impl LogStorage,
    ) -> Result<Self, WriteError> {
        let app_id = key.app_id();
        if grant.app_id != app_id {
            let cause = format!("it is for app {}", grant.app_id);
            return Err(WriteError::InvalidGrant { app_id, cause });
        }
        if grant.verify(&client.network).is_err() {
            let cause = "it is not signed by this network's admin key".to_owned();
            return Err(WriteError::InvalidGrant { app_id, cause });
        }
        let context = Arc::new(Context::new(client, key.clone(), &grant));
        let principal = Principal::App(grant);
        (context.client.transport).add_credential(Credential { principal, key });
        let (log, _log_slots) = WriteAheadLog::new(context.clone(), Box::new(log));
        let chain = ChainHandle::new(Chain::new(context.clone(), log));
        Ok(Self {
            context,
            chain,
            _log_slots,
        })
    }

    /// Sends each header with its blob's fragments, instead of after a quorum has stored them and its
    /// intent. Applies to every clone of this writer.
    ///
    /// This saves [`Self::post_block`] two round trips, and each validator a vote and two syncs. It is off
    /// because an app that then loses its directory can leave a locked header whose blob nobody has,
    /// which blocks its chain until it posts the same bytes. Turn it on only for an app that keeps its
    /// blocks elsewhere. See journal/blob-before-header.md.
    pub fn with_single_round_trip(self, is_enabled: bool) -> Self {
        self.context.set_single_round_trip(is_enabled);
        self
    }

    /// Finishes the pending blocks of a lost log in parts that fit `budget`, instead of all at once.
    /// Applies to every clone of this writer. A later call has no effect.
    pub fn with_takeover_budget(self, budget: impl TakeoverBudget + 'static) -> Self {
        self.context
            .takeover_budget
            .get_or_init(|| Box::new(budget));
        self
    }

    /// The public key of the app that this writer signs for.
    pub fn app_id(&self) -> AppId {
        self.context.app_id
    }

    /// Asks the validators for the head, finishes the pending proposals, and returns the next
    /// sequence. The first state post does this itself.
    ///
    /// The result reports the outcome of all earlier posts: no later call without a sequence is a
    /// retry of one.
    pub async fn synchronize(&self) -> Result<u64, WriteError> {
        let deadline = self.context.compute_deadline();
        self.chain.synchronize_chain(deadline).await
    }

    /// For a caller that is still receiving the block for `sequence`: calls with later sequences get
    /// a retryable error instead of [`WriteError::SequenceGap`].
    pub fn announce_post(&self, sequence: u64) -> AnnouncedPost {
        self.context.expected_posts.announce_post(sequence)
    }

    async fn run_announced_post(
        &self,
        sequence: Option<u64>,
        post: impl Future<Output = Result<Verified<Certificate>, WriteError>>,
    ) -> Result<Verified<Certificate>, WriteError> {
        self.context.start_grant_refresh();
        let announced_post = sequence.map(|sequence| self.announce_post(sequence));
        let result = post.await;
        if let Some(announced_post) = announced_post {
            announced_post.finish_post(result.as_ref().is_err_and(WriteError::is_retryable));
        }
        result
    }

    /// Stores `bytes` and returns the blob certificate. Does not use the write-ahead log.
    pub async fn post_blob(&self, bytes: Bytes) -> Result<Verified<Certificate>, WriteError> {
        self.context.start_grant_refresh();
        let deadline = self.context.compute_deadline();
        let size = self.context.check_blob_size(&bytes)?;
        let reservation = self.context.reserve_write(Some(size), None, deadline)?;
        let permit = reservation.acquire_permit(1).await?;
        drop(reservation);
        let blob = self.context.encode_blob(bytes).await?;
        let certificate =
            certify_blob(&self.context, blob.clone(), Upload::Eager, deadline).await?;
        permit.record_certificate();
        self.context.blob_cache.insert_blob(blob);
        Ok(certificate)
    }

    /// Certifies the next state over a blob that this app has posted.
    ///
    /// With `sequence`, a repeated call returns the same state, and other content is a conflict.
    /// Without it, only the retry of a call with an unknown outcome returns the same state, and
    /// a call that may or may not be one is [`WriteError::SequenceRequired`].
    pub async fn post_state(
        &self,
        blob_certificate: &Verified<Certificate>,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        // Taken before the wait for earlier states, during which the entry would expire.
        let memory = BlobReservation::new(self.context.clone());
        let cached_blob = memory.take_cached_blob(blob_certificate.subject.blob_id());
        let post = self.certify_state(
            blob_certificate,
            cached_blob,
            Some(&memory),
            state_root,
            sequence,
        );
        self.run_announced_post(sequence, post).await
    }

    /// Removes the encoding of a blob that was posted in the last seconds from the writer's cache.
    pub fn take_cached_blob(&self, blob_id: BlobId) -> Option<EncodedBlob> {
        self.context.blob_cache.take_blob(blob_id)
    }

    /// Frees the encodings that have been cached for at least `min_age`.
    pub fn evict_cached_blobs(&self, min_age: Duration) {
        self.context.blob_cache.evict_blobs(min_age);
    }

    /// Waits for the calls about states to end, and frees the blobs of the states that stay pending.
    pub async fn unload_blobs(&self) -> UnloadedBlobs {
        self.chain.unload_blobs().await
    }

    /// The sizes of the pending blocks that the next call about states loads from the write-ahead log.
    /// Before the first such call it reads the log, and keeps none of its blocks.
    pub async fn read_pending_sizes(&self) -> Result<Vec<u64>, WriteError> {
        let deadline = self.context.compute_deadline();
        self.chain.read_pending_sizes(deadline).await
    }

    /// [`Self::post_state`] for a caller that accounts for memory: the blob is retrieved only if
    /// `cached_blob` is not its encoding.
    pub async fn post_state_with_blob(
        &self,
        blob_certificate: &Verified<Certificate>,
        cached_blob: Option<EncodedBlob>,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        let post = self.certify_state(blob_certificate, cached_blob, None, state_root, sequence);
        self.run_announced_post(sequence, post).await
    }

    async fn certify_state(
        &self,
        blob_certificate: &Verified<Certificate>,
        cached_blob: Option<EncodedBlob>,
        memory: Option<&Arc<BlobReservation>>,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (app_id, subject) = (self.app_id(), blob_certificate.subject);
        if !matches!(subject, Subject::Blob { .. }) || subject.app_id() != app_id {
            let subject = Box::new(subject);
            return Err(WriteError::WrongBlobCertificate { app_id, subject });
        }
        let deadline = self.context.compute_deadline();
        let reservation = self.context.reserve_write(None, sequence, deadline)?;
        let cached_blob = cached_blob.filter(|blob| blob.blob_id() == subject.blob_id());
        let mut prefetch = None;
        let blob = match cached_blob.clone() {
            Some(blob) => std::future::ready(Ok(blob)).boxed(),
            None => {
                let (context, certificate) = (self.context.clone(), blob_certificate.clone());
                let reader = context.create_reader(deadline);
                let [memory, due_memory] = [memory.cloned(), memory.cloned()];
                let retrieval = async move {
                    match memory {
                        Some(memory) => memory.retrieve_blob(&certificate, deadline).await,
                        None => reader.get_certified_blob(&certificate).await,
                    }
                };
                let retrieval = retrieval.boxed().shared();
                prefetch = Some(retrieval.clone().map(drop));
                Box::pin(async move {
                    due_memory.inspect(|memory| memory.is_due.notify_one());
                    context.encode_blob(retrieval.await?).await
                })
            }
        };
        let content = Content {
            blob: blob.shared(),
            source: BlobSource::Certified(subject.blob_id(), blob_certificate.timestamp),
            state_root,
            reservation: Some(reservation.into()),
            is_dispersed: Arc::default(),
        };
        // The chain prepares one call at a time, so the waiting ones retrieve their blobs themselves.
        let mut post = std::pin::pin!(self.chain.post_state(content, sequence, deadline));
        let result = tokio::select! {
            biased;
            result = &mut post => result,
            _ = OptionFuture::from(prefetch) => post.await,
        };
        // The caller's retry needs the blob.
        if let Some(blob) = cached_blob.filter(|_| result.is_err()) {
            self.context.blob_cache.insert_blob(blob);
        }
        result
    }

    /// [`Self::post_blob`] and [`Self::post_state`] in one call, for one request of the quota.
    pub async fn post_block(
        &self,
        bytes: Bytes,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        let post = self.certify_block(bytes, state_root, sequence);
        self.run_announced_post(sequence, post).await
    }

    async fn certify_block(
        &self,
        bytes: Bytes,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        let deadline = self.context.compute_deadline();
        let (context, size) = (self.context.clone(), self.context.check_blob_size(&bytes)?);
        let reservation = context.reserve_write(Some(size), sequence, deadline)?;
        let blob = async move { context.encode_blob(bytes).await };
        let content = Content {
            blob: blob.boxed().shared(),
            source: BlobSource::New { size },
            state_root,
            reservation: Some(reservation.into()),
            is_dispersed: Arc::default(),
        };
        self.chain.post_state(content, sequence, deadline).await
    }

    /// [`Self::flush`] for a caller that could not pass the last certificate on. The return is not
    /// logged, so a later process needs a sequence to post equal content.
    pub async fn flush_submissions(&self) {
        flush::flush_submissions(&self.context, self.context.compute_deadline()).await;
    }

    /// Waits until the responsive validators have acknowledged the remaining fragments and
    /// certificates, and logs that the last state was returned. Call it before the process exits.
    pub async fn flush(&self) {
        self.flush_submissions().await;
        // Last, so that the repeat of a process that is killed in that wait needs a sequence.
        let deadline = self.context.compute_deadline();
        if let Ok(Err(error)) = timeout_at(deadline, self.chain.log_returned_head()).await {
            tracing::warn!(%error, "cannot log the last state certificate");
        }
    }
}
