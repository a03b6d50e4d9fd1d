//! Waits until the validators have what a writer sent, so that its process can exit.
//!
//! Requests to a validator arrive in order, so its answer to the last certificate also shows that
//! it has received the fragments and certificates before it.

use super::context::Context;
use super::exchange::Exchange;
use certda_core::{Certificate, Request};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The longest wait for the next acknowledgement.
const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest one, which applies when only silent validators remain.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
/// Bounds the delay that faulty validators can cause by answering one at a time.
const TIMEOUT_AFTER_QUORUM: Duration = Duration::from_secs(3);

pub(super) async fn flush_submissions(context: &Arc<Context>, deadline: Instant) {
    let _ = timeout_at(deadline, context.submissions.finish_background_tasks()).await;
    let certificates = context
        .submissions
        .take_unacknowledged_certificates()
        .into_iter();
    join_all(certificates.map(|own| await_acknowledgements(context, own, deadline))).await;
}

async fn await_acknowledgements(
    context: &Arc<Context>,
    certificate: Certificate,
    mut deadline: Instant,
) {
    let mut exchange = Exchange::from_request(context, Request::from_certificate(certificate));
    exchange.limit_retries();
    let (mut previous_count, mut idle_deadline) = (usize::MAX, deadline);
    loop {
        let (now, unanswered) = (Instant::now(), exchange.collector().list_unanswered());
        if unanswered.len() < previous_count {
            let observations = context.observations.lock();
            let is_silent = |validator| observations.silent_validators.contains(validator);
            idle_deadline = now
                + match unanswered.iter().all(is_silent) {
                    true => {
                        (2 * observations.quorum_latency).clamp(MIN_IDLE_TIMEOUT, MAX_IDLE_TIMEOUT)
                    }
                    false => MAX_IDLE_TIMEOUT,
                };
            previous_count = unanswered.len();
        }
        if unanswered.len() <= context.thresholds().max_faulty() {
            deadline = deadline.min(now + TIMEOUT_AFTER_QUORUM);
        }
        let wake_at = deadline.min(idle_deadline);
        if unanswered.is_empty()
            || now >= wake_at
            || exchange.receive_responses(0, Some(wake_at)).await.is_err()
        {
            return;
        }
    }
}
