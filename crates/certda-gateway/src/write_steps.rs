//! The steps that every write goes through: authorization, its turn, memory, and a task of its own.
//!
//! The writer alone orders an app's states. Until all earlier blocks are in the writer's window, a
//! block gets memory only from a small part of the budget, so it never holds what an earlier one needs.

use crate::context::GatewayContext;
use crate::error::{ApiError, Reason};
use crate::held_apps::HeldApp;
use crate::preemption::PreemptionSignal;
use crate::request_body::RequestBody;
use crate::token_file::Token;
use crate::write_budget::{AppShare, WriteKind};
use axum::http::HeaderMap;
use bytes::Bytes;
use certda_client::WriteError;
use certda_core::{AppId, Certificate, Verified};
use std::sync::Arc;
use std::time::Instant;

impl GatewayContext {
    pub fn authorize_write(
        &self,
        app_id: AppId,
        headers: &HeaderMap,
    ) -> Result<Arc<HeldApp>, ApiError> {
        let app = self.apps.get_app(app_id);
        let token = (app.as_ref()).map_or(Token::Disabled, |app| app.token.lock().clone());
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

    /// Waits until the states before `sequence` are in the writer's window. May take a round.
    pub async fn wait_for_turn(&self, app: &HeldApp, sequence: u64) -> Result<(), ApiError> {
        let turn = app.writer.wait_for_turn(sequence);
        let result = (self.waiting_writes).run_wait(app.writer.app_id(), sequence, turn);
        result.await?.map_err(|error| match error {
            // Nothing of this write was sent, so its outcome is known.
            WriteError::Timeout { .. } => Reason::Overloaded.with_message(error),
            error => error.into(),
        })
    }

    fn select_share<'a>(&self, app: &'a HeldApp) -> Option<&'a AppShare> {
        (self.apps.count_apps() > 1).then_some(&app.share)
    }

    /// Returns the block once it is the turn of `sequence`. Small blocks are received meanwhile, so a
    /// distant client's uploads overlap.
    pub async fn receive_block(
        &self,
        app: &HeldApp,
        sequence: u64,
        body: RequestBody,
    ) -> Result<Bytes, ApiError> {
        let read_ahead = (body.get_declared_size()).and_then(|size| {
            (self.write_budget).try_reserve_read_ahead(self.select_share(app), size)
        });
        let (turn, bytes) = (
            self.wait_for_turn(app, sequence),
            self.receive_body(app, body, WriteKind::State),
        );
        match read_ahead {
            Some(_reservations) => Ok(tokio::try_join!(biased; turn, bytes)?.1),
            None => {
                turn.await?;
                bytes.await
            }
        }
    }

    pub async fn receive_body(
        &self,
        app: &HeldApp,
        body: RequestBody,
        kind: WriteKind,
    ) -> Result<Bytes, ApiError> {
        let share = self.select_share(app);
        (body.receive_bytes(kind, &self.write_budget, share, self.limits.client_timeout)).await
    }

    /// Runs `write` in its own task, which a disconnect does not cancel: the write proceeds as if
    /// the client were waiting, and a retry finds its result.
    pub async fn spawn_write(
        &self,
        body_size: u64,
        write: impl Future<Output = Result<Verified<Certificate>, ApiError>> + Send + 'static,
    ) -> Result<Verified<Certificate>, ApiError> {
        let start = Instant::now();
        let certificate = self.write_tasks.spawn(write).await??;
        self.metrics.write_latency.record_since(start);
        self.metrics.posted_bytes.inc_by(body_size);
        Ok(certificate)
    }
}

/// Runs `write`, which the writer then expects during its upload and after a retryable error.
/// `write` gets the signal that ends it, for the task that it spawns.
pub async fn run_announced_write<F: Future<Output = Result<Verified<Certificate>, ApiError>>>(
    app: &HeldApp,
    sequence: u64,
    write: impl FnOnce(PreemptionSignal) -> F,
) -> Result<Verified<Certificate>, ApiError> {
    let announced_post = app.writer.announce_post(sequence);
    let signal = app.preemption.create_signal();
    let write = write(signal.clone());
    let result = signal.run_write(write).await;
    announced_post.finish_post(result.as_ref().is_err_and(|error| error.is_retryable));
    result
}
