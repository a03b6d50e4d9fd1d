//! Finishes the states that a crash or a failed write left pending, without waiting for the app's
//! next write. Their blobs occupy the write budget until then, unless other apps need it.

use crate::budget::Reservation;
use crate::context::GatewayContext;
use crate::held_apps::HeldApp;
use crate::synchronization_limit::SynchronizationLimit;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::mpsc;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After an error that needs an operator.
const LONG_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Synchronizes at once and after each of `requests`, until the app is dropped. Repeats until the
/// validators answer: after a power loss they may start later than the gateway.
pub async fn serve_synchronizations(
    context: Arc<GatewayContext>,
    app: Weak<HeldApp>,
    mut requests: mpsc::Receiver<()>,
    limit: Arc<SynchronizationLimit>,
) {
    while let Some(held_app) = app.upgrade() {
        // Before the permit, whose holders thus never wait for memory.
        if context.reserve_log(&held_app).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        }
        // A failed write's body is only in the share, and a stalled app's reload only in the list.
        let reserved_bytes = (held_app.pending_reservations.lock().iter())
            .map(Reservation::get_size)
            .fold(held_app.share.get_reserved_bytes(), u64::max);
        drop(held_app);
        let synchronization = limit.run_synchronization(reserved_bytes, async {
            let held_app = app.upgrade()?;
            let reservations = std::mem::take(&mut *held_app.pending_reservations.lock());
            let result = held_app.writer.synchronize().await;
            Some((held_app, reservations, result))
        });
        let Some((held_app, reservations, result)) = synchronization.await else {
            return;
        };
        match result {
            Ok(next_sequence) => {
                held_app.order.advance_to(next_sequence);
                held_app.is_stalled.store(false, Ordering::Relaxed);
                drop((reservations, held_app));
                if requests.recv().await.is_none() {
                    return;
                }
            }
            Err(error) => {
                let retry_delay = match error.is_retryable() {
                    true => RETRY_DELAY,
                    false => LONG_RETRY_DELAY,
                };
                let app_id = held_app.writer.app_id();
                tracing::warn!(%app_id, %error, ?retry_delay, "cannot synchronize the app with the validators");
                held_app.pending_reservations.lock().extend(reservations);
                context.unload_log(&held_app).await;
                drop(held_app);
                tokio::time::sleep(retry_delay).await;
            }
        }
    }
}
