//! The steps that every write goes through: authorization, memory, and a task of its own.

use crate::access::AppToken;
use crate::budget::Reservation;
use crate::context::GatewayContext;
use crate::error::{ApiError, Reason};
use crate::held_apps::HeldApp;
use crate::request_body::{ReceivedBody, receive_body};
use crate::write_budget::AppShare;
use axum::extract::Request;
use bytes::Bytes;
use certda_client::Writer;
use certda_core::{AppId, BlobId, Certificate, Subject, Verified};
use std::sync::Arc;
use std::time::Instant;

type WriteResult = Result<Verified<Certificate>, ApiError>;

impl GatewayContext {
    /// Authorizes `request`, receives its body, and passes it to `post` with the app's writer.
    pub async fn run_write<F: Future<Output = WriteResult> + Send + 'static>(
        &self,
        app_id: AppId,
        request: Request,
        max_body_bytes: u64,
        post: impl FnOnce(Writer, Bytes) -> F,
    ) -> WriteResult {
        let (app, body) = self.receive_write(app_id, request, max_body_bytes).await?;
        let size = body.bytes.len() as u64;
        let write = post(app.writer.clone(), body.bytes);
        let certificate = self.spawn_write(size, body.reservations, write).await?;
        if let Subject::Blob { blob_id, .. } = certificate.subject {
            app.blob_sizes.record_size(blob_id, size);
        }
        Ok(certificate)
    }

    /// Authorizes `request` and receives its body.
    pub async fn receive_write(
        &self,
        app_id: AppId,
        request: Request,
        max_body_bytes: u64,
    ) -> Result<(Arc<HeldApp>, ReceivedBody), ApiError> {
        let app = self.apps.get_app(app_id);
        let token = (app.as_ref()).map_or(AppToken::Absent, |app| app.token.lock().clone());
        // Where no token could help, an app that is not held gets the more specific refusal.
        if app.is_some() || !self.access.lacks_token(&token) {
            self.access.authorize_write(&token, request.headers())?;
        }
        let app = app.ok_or_else(|| {
            Reason::AppNotHeld.with_message(format!(
                "this gateway does not hold the key of app {app_id}"
            ))
        })?;
        let (budget, share) = (&self.write_budget, self.select_share(&app));
        let client_timeout = self.limits.client_timeout;
        let body = receive_body(request, max_body_bytes, budget, share, client_timeout).await?;
        Ok((app, body))
    }

    /// Reserves the memory of a state post, for which the writer may retrieve and encode the blob.
    /// A certificate has no size, so a blob that was not recently posted here counts as a largest one.
    pub async fn reserve_blob(
        &self,
        app: &HeldApp,
        blob_id: BlobId,
    ) -> Result<Vec<Reservation>, ApiError> {
        let size =
            (app.blob_sizes.get_retrieval_size(blob_id)).unwrap_or(self.get_max_blob_bytes());
        (self.write_budget.reserve_body(self.select_share(app), size)).await
    }

    /// Runs `write` in its own task, which a disconnect does not cancel: the write proceeds as if
    /// the client were waiting, and a retry finds its result.
    pub async fn spawn_write(
        &self,
        body_size: u64,
        reservations: Vec<Reservation>,
        write: impl Future<Output = WriteResult> + Send + 'static,
    ) -> WriteResult {
        let start = Instant::now();
        let task = self.write_tasks.spawn(async move {
            let _reservations = reservations;
            write.await
        });
        let certificate = task.await??;
        self.metrics.write_latency.record_since(start);
        self.metrics.posted_bytes.inc_by(body_size);
        Ok(certificate)
    }

    fn select_share<'a>(&self, app: &'a HeldApp) -> Option<&'a AppShare> {
        (self.apps.count_apps() > 1).then_some(&app.share)
    }
}
