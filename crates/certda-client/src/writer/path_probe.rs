//! Measures the queue between a writer and a quorum with a request that has no fragment.
//!
//! Validators report their own queues, so this is only for one on the path, and for an app whose last
//! report is old. See journal/queue-reports.md.

use super::context::Context;
use super::error::WriteError;
use super::exchange::Exchange;
use certda_core::Request;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Returns the latency of a ping, and how much of that it has queued.
pub(super) async fn measure_probe(
    context: &Arc<Context>,
    deadline: Instant,
) -> Result<(Duration, Duration), WriteError> {
    let started_at = Instant::now();
    let mut probe = Exchange::from_request(context, Request::Ping);
    let quorum = probe.collect_acceptances(context.thresholds().quorum());
    let Ok(Ok(())) = timeout_at(deadline, quorum).await else {
        return Err(probe.collector().create_error());
    };
    let latency = started_at.elapsed();
    let min_latency = (context.observations.lock().fast_quorum_wait).record_quorum_latency(latency);
    // An app that starts into an overload has never seen a request without a queue.
    let min_latency = probe.find_min_round_trip_time().unwrap_or(min_latency);
    Ok((latency, latency.saturating_sub(min_latency / 8 * 9)))
}
