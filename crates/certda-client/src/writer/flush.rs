//! Waits until the validators have what a writer sent, so that its process can exit.
//!
//! Requests to a validator arrive in order, so its answer to the last certificate also shows that
//! it has received the fragments and certificates before it.

use super::context::Context;
use certda_core::Request;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The longest wait for the next acknowledgement.
const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest one, which applies when only silent validators remain.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
/// Bounds the delay that faulty validators can cause by answering one at a time.
const TIMEOUT_AFTER_QUORUM: Duration = Duration::from_secs(3);

pub(super) async fn flush_submissions(context: &Context, mut deadline: Instant) {
    let _ = timeout_at(deadline, context.submissions.finish_background_tasks()).await;
    let certificates = context.submissions.take_unacknowledged_certificates();
    let requests: Vec<_> = (certificates.into_iter().map(Request::from_certificate)).collect();
    let thresholds = context.thresholds();
    let mut answers: FuturesUnordered<_> = (thresholds.validator_indexes())
        .map(|validator| {
            let call = |request| context.client.transport.call(validator, request);
            let calls: Vec<_> = requests.iter().map(call).collect();
            futures::future::try_join_all(calls).map(move |_| validator)
        })
        .collect();

    let (silent_validators, quorum_latency) = {
        let observations = context.observations.lock();
        let silent_validators = observations.silent_validators.clone();
        (silent_validators, observations.quorum_latency)
    };
    let mut responsive_count = answers.len() - silent_validators.len();
    loop {
        let idle_timeout = match responsive_count {
            0 => (2 * quorum_latency).clamp(MIN_IDLE_TIMEOUT, MAX_IDLE_TIMEOUT),
            _ => MAX_IDLE_TIMEOUT,
        };
        let answer = timeout_at(deadline.min(Instant::now() + idle_timeout), answers.next());
        let Ok(Some(validator)) = answer.await else {
            return;
        };
        responsive_count -= usize::from(!silent_validators.contains(&validator));
        if answers.len() == thresholds.max_faulty() {
            deadline = deadline.min(Instant::now() + TIMEOUT_AFTER_QUORUM);
        }
    }
}
