//! The steps that every write goes through: authorization, memory, and a task of its own.

use crate::access::AppToken;
use crate::budget::Reservation;
use crate::context::GatewayContext;
use crate::error::{ApiError, Reason};
use crate::held_apps::{HeldApp, UnloadedLog};
use crate::request_body::receive_body;
use crate::sequence_order::OrderedWrite;
use crate::write_budget::{AppShare, MAX_SMALL_BODY_BYTES, WriteKind};
use axum::extract::Request;
use axum::http::HeaderMap;
use bytes::Bytes;
use certda_client::WriteError;
use certda_core::{AppId, BlobId, Certificate, Verified};
use certda_net::ConnectionOwner;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

const CACHE_EVICTION_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough for a client to post the state of the blob that it has just posted.
const MIN_CACHED_BLOB_AGE: Duration = Duration::from_millis(200);

type WriteResult = Result<Verified<Certificate>, WriteError>;

impl GatewayContext {
    pub fn authorize_write(
        &self,
        app_id: AppId,
        headers: &HeaderMap,
    ) -> Result<Arc<HeldApp>, ApiError> {
        let app = self.apps.get_app(app_id);
        let token = (app.as_ref()).map_or(AppToken::Absent, |app| app.token.lock().clone());
        // Where no token could help, an app that is not held gets the more specific refusal.
        if app.is_some() || !self.access.lacks_token(&token) {
            self.access.authorize_write(&token, headers)?;
        }
        app.ok_or_else(|| {
            Reason::AppNotHeld.with_message(format!(
                "this gateway does not hold the key of app {app_id}"
            ))
        })
    }

    /// Waits until the state at `sequence` may reserve memory.
    pub async fn order_write(
        &self,
        app: &HeldApp,
        sequence: u64,
    ) -> Result<OrderedWrite, ApiError> {
        let is_stalled = app.is_stalled.load(Ordering::Relaxed);
        let permit = is_stalled.then(|| app.share.admit_waiting_write(WriteKind::State));
        let _permit = permit.transpose()?;
        self.reserve_log(app).await?;
        (app.order
            .wait_for_predecessor(sequence, self.write_budget.queue_timeout))
        .await
    }

    /// Refuses a state that would hold scarce memory while it waits for a missing sequence. That
    /// one's blob may need the memory, and a blob has no sequence by which it could take precedence.
    pub fn check_gap(&self, app: &HeldApp, write: &OrderedWrite) -> Result<(), ApiError> {
        if !self.write_budget.is_share_half_full(self.select_share(app)) || !write.is_after_gap() {
            return Ok(());
        }
        // Another copy of the app may have filled the gap.
        let _ = app.synchronization_requests.try_send(());
        Err(Reason::Overloaded.with_message(
            "an earlier sequence is missing, and the app's write budget is half full; retry later",
        ))
    }

    /// Must precede the first call about states, which loads and encodes the blocks in the log.
    pub async fn reserve_log(&self, app: &HeldApp) -> Result<(), ApiError> {
        let reserve = async {
            let mut log = app.unloaded_log.lock().await;
            let budget = &self.write_budget;
            let reservations = match &*log {
                None => return Ok(()),
                Some(UnloadedLog::Unread(size)) => self.reserve_unread_log(app, *size).await,
                Some(UnloadedLog::Stalled(blobs)) => budget.reserve_reload(&blobs.sizes).await,
            };
            app.pending_reservations.lock().extend(reservations);
            *log = None;
            Ok(())
        };
        let timeout = self.write_budget.queue_timeout;
        tokio::time::timeout(timeout, reserve).await.map_err(|_| {
            Reason::Overloaded.with_message(format!(
                "the app's pending blocks got no memory for {timeout:?}; retry later"
            ))
        })?
    }

    /// The files of a log are preallocated and never shrink, so their size counts only during the read.
    async fn reserve_unread_log(&self, app: &HeldApp, log_bytes: u64) -> Vec<Reservation> {
        let (budget, mut sizes) = (&self.write_budget, vec![log_bytes]);
        let read_reservations = match log_bytes > MAX_SMALL_BODY_BYTES {
            true => vec![budget.reserve_log_read(log_bytes).await],
            // A small log does not wait for the reads of large ones.
            false => budget.reserve_pending_blocks(&app.share, &sizes).await,
        };
        // After an error, the writer's next call reads the log again, and reports it.
        sizes = app.writer.read_pending_sizes().await.unwrap_or(sizes);
        drop(read_reservations);
        budget.reserve_pending_blocks(&app.share, &sizes).await
    }

    /// Frees the pending blobs of an app that cannot be synchronized, if others may need their memory.
    pub async fn unload_log(&self, app: &HeldApp) {
        if self.apps.count_apps() > 1 && self.write_budget.needs_unloading() {
            let mut log = app.unloaded_log.lock().await;
            app.is_stalled.store(true, Ordering::Relaxed);
            *log = Some(UnloadedLog::Stalled(app.writer.unload_blobs().await));
            app.pending_reservations.lock().clear();
        }
    }

    pub async fn receive_body(
        &self,
        app: &HeldApp,
        request: Request,
        kind: WriteKind,
        max_size: u64,
        ordered_write: Option<&OrderedWrite>,
    ) -> Result<Bytes, ApiError> {
        let (budget, share) = (&self.write_budget, self.select_share(app));
        let timeout = self.limits.client_timeout;
        receive_body(
            request,
            kind,
            max_size,
            budget,
            share,
            timeout,
            ordered_write,
        )
        .await
    }

    /// Reserves the memory of a blob that the writer will load or retrieve itself.
    pub async fn reserve_blob(
        &self,
        app: &HeldApp,
        size: u64,
    ) -> Result<Vec<Reservation>, ApiError> {
        let (budget, share) = (&self.write_budget, self.select_share(app));
        budget.reserve_body(share, WriteKind::State, size).await
    }

    /// Reserves the memory of a certified blob that the writer may retrieve. A certificate has no
    /// size, so a blob that was not recently posted here counts as a largest one, unless it has
    /// to wait for that much and a fragment meanwhile shows that it is small.
    pub async fn reserve_certified_blob(
        &self,
        app: &HeldApp,
        blob_id: BlobId,
    ) -> Result<Vec<Reservation>, ApiError> {
        let source = ConnectionOwner::App(app.writer.app_id());
        let size = match app.blob_sizes.find_size(blob_id) {
            Some(size) => size,
            None => tokio::select! {
                biased;
                result = self.reserve_blob(app, self.get_max_blob_bytes()) => return result,
                Some(size @ ..=MAX_SMALL_BODY_BYTES) = self.read_budget.fetch_size(&self.reader, source, blob_id) => size,
            },
        };
        self.reserve_blob(app, size).await
    }

    /// Runs `write` in its own task, which a disconnect does not cancel: the write proceeds as if
    /// the client were waiting, and a retry finds its result.
    pub async fn spawn_write(
        &self,
        body_size: u64,
        write: impl Future<Output = WriteResult> + Send + 'static,
    ) -> Result<Verified<Certificate>, ApiError> {
        let start = Instant::now();
        let certificate = self.write_tasks.spawn(write).await??;
        self.metrics.write_latency.record_since(start);
        self.metrics.posted_bytes.inc_by(body_size);
        Ok(certificate)
    }

    fn select_share<'a>(&self, app: &'a HeldApp) -> Option<&'a AppShare> {
        (self.apps.count_apps() > 1).then_some(&app.share)
    }
}

/// Runs `write`, which the writer then expects during its upload and after a retryable error.
pub async fn run_announced_write(
    app: &HeldApp,
    sequence: u64,
    write: impl Future<Output = Result<Verified<Certificate>, ApiError>>,
) -> Result<Verified<Certificate>, ApiError> {
    let announced_post = app.writer.announce_post(sequence);
    let result = write.await;
    announced_post.finish_post(result.as_ref().is_err_and(|error| error.is_retryable));
    result
}

/// Records the result of a state write. After a failure its header may be pending, and the writer
/// then holds the blob until a synchronization has finished that state.
pub fn finish_state_write(
    app: &HeldApp,
    ordered_write: &OrderedWrite,
    reservations: Vec<Reservation>,
    result: &WriteResult,
) {
    match result {
        Ok(_) | Err(WriteError::Conflict { .. }) => {
            ordered_write.record_certificate();
        }
        Err(
            WriteError::SequenceGap { .. }
            | WriteError::Overloaded { .. }
            | WriteError::WrongBlobCertificate { .. },
        ) => {}
        Err(_) => {
            app.pending_reservations.lock().extend(reservations);
            // A full channel already holds a request.
            let _ = app.synchronization_requests.try_send(());
        }
    }
}

/// Cached blobs occupy the write budget, so they are evicted early when it is half full.
pub async fn serve_cache_evictions(context: Arc<GatewayContext>) {
    loop {
        tokio::time::sleep(CACHE_EVICTION_INTERVAL).await;
        for app_id in context.apps.list_app_ids() {
            if let Some(app) = context.apps.get_app(app_id)
                && context.write_budget.needs_eviction(&app.share)
            {
                app.writer.evict_cached_blobs(MIN_CACHED_BLOB_AGE);
            }
        }
    }
}
