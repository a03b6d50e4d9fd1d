//! Limits an app to less than one upload in flight, where many clients share a congested path.
//!
//! After a slow upload, each further one follows a request without a fragment, and starts only if that
//! met a short queue. These probes back off at random. See journal/separate-clients.md.

use super::congestion_window::is_steady_latency;
use super::context::Context;
use super::error::WriteError;
use super::exchange::Exchange;
use certda_core::Request;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Probing starts once the queue stays above the timeout divided by this. After a timeout, an app needs
/// about as many round trips to finish that block and post the next.
const STANDING_QUEUE_DIVISOR: u32 = 8;
/// While probing, an upload should take the timeout divided by this.
const TARGET_LATENCY_DIVISOR: u32 = 12;
/// An upload queues up to this many times as long as a probe, which passes a validator's run queue only once.
const MAX_LATENCY_RATIO: u32 = 12;
/// In two calls, or in one while a validator is down.
pub(super) const BLOCK_ROUND_TRIP_COUNT: u32 = 3;
/// The first backoff is the timeout divided by this.
const FIRST_BACKOFF_DIVISOR: u32 = 256;
/// Probing ends once the backoff is this factor below the first one. It also ends once the backoff is
/// this factor above the timeout, since the path is then slow without this app's uploads.
const BACKOFF_RANGE: u32 = 16;
/// In a known queue, a call waits for its probe for at most the timeout divided by this. It needs the rest
/// for the probe and three rounds.
const MAX_WAIT_DIVISOR: u32 = 4;
/// The path is idle if a probe has queued for at most the lowest `max_queueing` divided by this.
const IDLE_QUEUEING_DIVISOR: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct ProbeSchedule {
    backoff: Duration,
    next_probe_at: Instant,
    /// From then on, a call that the backoff would refuse first tests whether the path is idle.
    idle_test_at: Instant,
    /// Of the upload that started the probing, until a probe has been slow.
    upload_latency: Option<Duration>,
    probe_latency: Duration,
    /// A probe is fast if it has queued for at most this long.
    max_queueing: Duration,
}

/// The bounds of `max_queueing`. The upper one is also the most that an upload should take.
fn compute_queueing_range(timeout: Duration) -> (Duration, Duration) {
    let target = timeout / TARGET_LATENCY_DIVISOR;
    (target / MAX_LATENCY_RATIO, target)
}

fn is_path_idle(queueing: Duration, timeout: Duration) -> bool {
    queueing <= compute_queueing_range(timeout).0 / IDLE_QUEUEING_DIVISOR
}

impl ProbeSchedule {
    /// A large blob is slow without any queue, so only probes raise the backoff.
    /// `previous_latency` is that of the write before, if no smaller window could have helped this one.
    /// With `has_timely_answers`, one slow upload is an outage.
    pub fn from_slow_upload(
        latency: Duration,
        previous_latency: Option<Duration>,
        has_timely_answers: bool,
        timeout: Duration,
    ) -> Option<Self> {
        let is_standing_queue = previous_latency.is_some_and(|previous| {
            previous.min(latency) > timeout / STANDING_QUEUE_DIVISOR
                && !is_steady_latency(latency, previous)
        });
        let is_late = latency > timeout / BLOCK_ROUND_TRIP_COUNT && !has_timely_answers;
        (is_standing_queue || is_late).then(|| Self {
            backoff: timeout / FIRST_BACKOFF_DIVISOR,
            next_probe_at: Instant::now(),
            idle_test_at: Instant::now() + timeout,
            upload_latency: Some(latency),
            probe_latency: Duration::ZERO,
            max_queueing: compute_queueing_range(timeout).0,
        })
    }

    /// Scales the limit for probes by how much longer than its probe an upload took.
    pub fn record_upload(&mut self, latency: Duration, timeout: Duration) {
        let (min_queueing, target) = compute_queueing_range(timeout);
        let ratio = (self.probe_latency).div_duration_f64(latency.max(Duration::from_nanos(1)));
        self.max_queueing = target.mul_f64(ratio.min(1.0)).max(min_queueing);
    }

    /// Returns `None` if probing ends.
    fn record_probe(
        mut self,
        latency: Duration,
        queueing: Duration,
        is_slow: bool,
        timeout: Duration,
        random: u8,
    ) -> Option<Self> {
        let slow_latency = is_slow.then_some(latency);
        self.probe_latency = latency;
        // The quorum may have become more distant, which only an upload can show.
        if is_slow {
            self.max_queueing = (self.max_queueing / 3 * 4).min(compute_queueing_range(timeout).1);
        }
        let upload_latency = self.upload_latency.take_if(|_| slow_latency.is_some());
        let is_idle = is_path_idle(queueing, timeout);
        self.backoff = match (slow_latency, upload_latency) {
            // The overload has ended, so the backoff refuses no further call.
            (None, _) if is_idle => (self.backoff / 3 * 2).min(timeout / MAX_WAIT_DIVISOR),
            // Less than a slow probe adds, so that most probes are followed by an upload.
            (None, _) => self.backoff / 3 * 2,
            (Some(latency), None) => latency.max(2 * self.backoff),
            // Distance is steady, and a queue is not.
            (Some(latency), Some(previous)) if is_steady_latency(latency, previous) => return None,
            // The first slow probe may have spanned the end of an outage.
            (Some(_), Some(_)) => 2 * self.backoff,
        };
        self.next_probe_at = Instant::now() + self.backoff / 256 * random.into();
        self.idle_test_at = Instant::now() + timeout;
        let min_backoff = timeout / FIRST_BACKOFF_DIVISOR / BACKOFF_RANGE;
        (self.backoff > min_backoff && self.backoff / BACKOFF_RANGE < timeout).then_some(self)
    }
}

/// The round-trip time to the most distant validator that has answered `probe`. Nearer ones may be silent.
fn find_quorum_round_trip_time(context: &Context, probe: &Exchange) -> Option<Duration> {
    let unanswered = probe.collector().list_unanswered();
    (context.thresholds().validator_indexes())
        .filter(|validator| unanswered.binary_search(validator).is_err())
        .filter_map(|validator| context.client.transport.get_min_round_trip_time(validator))
        .max()
}

/// Returns the latency of a request without a fragment, and how much of that it has queued.
async fn measure_probe(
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
    let min_latency = find_quorum_round_trip_time(context, &probe).unwrap_or(min_latency);
    Ok((latency, latency.saturating_sub(min_latency / 8 * 9)))
}

/// A probe before its time, at most once in each timeout. It counts only if the path is idle, so it ends
/// the backoff of an overload that is over, and admits no upload to one that lasts.
async fn find_idle_path(
    context: &Arc<Context>,
    deadline: Instant,
    timeout: Duration,
) -> Option<(Duration, Duration)> {
    let now = Instant::now();
    let schedule = &context.admission.probe_schedule;
    (schedule.lock().as_mut())
        .filter(|current| current.idle_test_at <= now)?
        .idle_test_at = now + timeout;
    let probe = measure_probe(context, deadline.min(now + timeout / MAX_WAIT_DIVISOR));
    (probe.await.ok()).filter(|(_, queueing)| is_path_idle(*queueing, timeout))
}

/// Returns once an upload may start, or refuses it.
pub(super) async fn wait_for_short_queue(
    context: &Arc<Context>,
    deadline: Instant,
    timeout: Duration,
) -> Result<(), WriteError> {
    let schedule = &context.admission.probe_schedule;
    while let Some(current) = { *schedule.lock() } {
        let probe_at = current.next_probe_at.max(Instant::now());
        let min_remaining_time = timeout - timeout / MAX_WAIT_DIVISOR;
        let is_refused =
            current.upload_latency.is_none() && deadline - probe_at < min_remaining_time;
        let (latency, queueing) = if is_refused {
            let cause = "the path to the validators is congested, so the app backs off".to_owned();
            (find_idle_path(context, deadline, timeout).await)
                .ok_or(WriteError::Overloaded { cause })?
        } else {
            sleep_until(probe_at).await;
            measure_probe(context, deadline).await?
        };
        let is_slow = queueing > current.max_queueing || latency > timeout / BLOCK_ROUND_TRIP_COUNT;
        let [random, ..] = context.client.environment.generate_seed();
        *schedule.lock() = current.record_probe(latency, queueing, is_slow, timeout, random);
        if !is_slow {
            break;
        }
    }
    Ok(())
}
