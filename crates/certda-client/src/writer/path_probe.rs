//! Measures the queue between a writer and a quorum with a request that has no fragment.
//!
//! Validators report their own queues, so this is only for one on the path, and for an app whose last
//! report is old. See journal/queue-reports.md.

use super::context::Context;
use super::error::WriteError;
use super::exchange::Exchange;
use super::pacing::Probe;
use certda_core::Request;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

pub(super) async fn measure_probe(
    context: &Arc<Context>,
    deadline: Instant,
) -> Result<Probe, WriteError> {
    let started_at = Instant::now();
    let mut probe = Exchange::from_request(context, Request::Ping);
    let quorum = probe.collect_acceptances(context.thresholds().quorum());
    let Ok(Ok(())) = timeout_at(deadline, quorum).await else {
        return Err(probe.collector().create_error());
    };
    let latency = started_at.elapsed();
    let min_latency = (context.observations.lock().fast_quorum_wait).record_quorum_latency(latency);
    // An app that starts into an overload has never seen a request without a queue.
    let distance = probe.find_min_round_trip_time().unwrap_or(min_latency);
    let queue_time = latency.saturating_sub(distance / 8 * 9);
    Ok(Probe {
        latency,
        min_latency,
        queue_time,
    })
}
