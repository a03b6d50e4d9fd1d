//! When one app's write may start: within its quota, after its pause, and within the client's congestion window.
//! A write that cannot finish in time is refused before it is encoded or sent.
//!
//! See journal/writer-window.md.

use super::congestion_window::{
    CongestionWindow, WindowPermit, WriteRequest, is_latency_spike, is_steady_latency,
};
use super::context::Context;
use super::error::WriteError;
use super::pacing::Pacer;
use super::path_probe::measure_probe;
use certda_core::{AppId, LOCK_WINDOW, Quota};
use certda_net::{RateLimiter, sleep_unless_zero};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// The share of the quota that an idle app saves. It is less than the validators allow, since
/// writes do not arrive there evenly.
const BYTE_BURST: Duration = Duration::from_secs(6);
const REQUEST_BURST: Duration = Duration::from_secs(3);
/// Validators limit an app's unresolved votes.
#[expect(clippy::cast_possible_truncation, reason = "the window is small")]
const MAX_RUNNING_COUNT: usize = LOCK_WINDOW as usize / 2;
/// A write is overdue after twice the recent latency, and this. The window reacts only once that
/// write has ended, so its app starts no upload until then.
const OVERDUE_MARGIN: Duration = Duration::from_millis(250);
/// Replaces `OVERDUE_MARGIN` before an upload of `LARGE_UPLOAD_BYTES` or more. The first uploads of
/// many clients would otherwise fill a shared link for longer than the timeout.
const LARGE_OVERDUE_MARGIN: Duration = Duration::from_millis(50);
const LARGE_UPLOAD_BYTES: u64 = 32 << 10;
/// Two uploads in a row that take over the timeout divided by this may have queued on the path.
const STANDING_QUEUE_DIVISOR: u32 = 8;
/// A probe waits for up to the timeout divided by this, so that not all apps find the same queue empty.
const PROBE_JITTER_DIVISOR: u32 = 128;
/// In two calls, or in one while a validator is down.
const BLOCK_ROUND_TRIP_COUNT: u32 = 3;

/// The write's sequence, and its index in the order of arrival.
type ReservationKey = (Option<u64>, u64);

pub(super) struct Admission {
    app_id: AppId,
    window: CongestionWindow,
    state: Mutex<AdmissionState>,
    /// Orders the waiting uploads.
    queue: tokio::sync::Mutex<()>,
    permit_released: Notify,
    pacer: Mutex<Pacer>,
}

struct AdmissionState {
    quota: Quota,
    bytes: RateLimiter,
    requests: RateLimiter,
    /// The upload bytes of each reservation, by its key.
    waiting_writes: BTreeMap<ReservationKey, u64>,
    waiting_bytes: u64,
    reservation_count: u64,
    /// When each write in flight started, in ascending order.
    start_times: VecDeque<Instant>,
    /// When a call last missed its start deadline because of the pause.
    shed_at: Option<Instant>,
}

/// A write that has not started.
pub(super) struct Reservation {
    admission: Arc<Admission>,
    key: ReservationKey,
    /// `None` for the state of a certified blob.
    upload_bytes: Option<u64>,
    /// Half of the call's timeout is left by then.
    pub start_deadline: Instant,
    deadline: Instant,
    timeout: Duration,
}

/// A write whose first request has no quorum yet.
pub(super) struct Permit {
    admission: Arc<Admission>,
    started_at: Instant,
    window_permit: Option<WindowPermit>,
    /// The call's timeout, if the write is an upload.
    upload_timeout: Option<Duration>,
    /// That of the write before, unless a smaller window could have helped this one.
    previous_latency: Option<Duration>,
    /// See `Exchange::get_queue_time`.
    pub queue_time: Duration,
}

impl AdmissionState {
    fn get_quota_delay(&self) -> Duration {
        let now = Instant::now();
        self.bytes.get_delay(now).max(self.requests.get_delay(now))
    }

    /// A lower bound on the time until the quota has admitted the writes that may start before
    /// one at `sequence`.
    fn estimate_queue_delay(&self, sequence: Option<u64>) -> Duration {
        let (mut write_count, mut byte_count) = (self.waiting_writes.len(), self.waiting_bytes);
        if sequence.is_some() {
            for (_, upload_bytes) in self.waiting_writes.range((sequence, u64::MAX)..) {
                (write_count, byte_count) = (write_count - 1, byte_count - upload_bytes);
            }
        }
        let estimate = |units: u64, units_per_second: u64, burst| {
            let delay_ms = units.saturating_mul(1000) / units_per_second.max(1);
            Duration::from_millis(delay_ms).saturating_sub(burst)
        };
        let request_rate = self.quota.requests_per_second.into();
        let byte_delay = estimate(byte_count, self.quota.bytes_per_second, BYTE_BURST);
        let request_delay = estimate(write_count as u64, request_rate, REQUEST_BURST);
        self.get_quota_delay().max(byte_delay).max(request_delay)
    }

    /// Returns the delay that was due before the charge.
    fn charge_write(&mut self, upload_bytes: u64) -> Duration {
        let now = Instant::now();
        (self.bytes.charge(upload_bytes, now)).max(self.requests.charge(1, now))
    }

    fn is_at_limit(&self, overdue_age: Duration, is_paced: bool) -> bool {
        self.start_times.len() >= if is_paced { 1 } else { MAX_RUNNING_COUNT }
            || (self.start_times.front()).is_some_and(|time| time.elapsed() > overdue_age)
    }

    fn create_quota_error(&self) -> WriteError {
        let cause = format!(
            "the app's quota of {} bytes and {} requests a second is exhausted",
            self.quota.bytes_per_second, self.quota.requests_per_second
        );
        WriteError::Overloaded { cause }
    }
}

impl Admission {
    pub fn new(app_id: AppId, quota: Quota, window: CongestionWindow) -> Arc<Self> {
        let state = Mutex::new(AdmissionState {
            quota,
            bytes: RateLimiter::new(quota.bytes_per_second, BYTE_BURST),
            requests: RateLimiter::new(quota.requests_per_second.into(), REQUEST_BURST),
            waiting_writes: BTreeMap::new(),
            waiting_bytes: 0,
            reservation_count: 0,
            start_times: VecDeque::new(),
            shed_at: None,
        });
        Arc::new(Self {
            app_id,
            window,
            state,
            queue: tokio::sync::Mutex::default(),
            permit_released: Notify::new(),
            pacer: Mutex::default(),
        })
    }

    pub fn is_quota_exhausted(&self) -> bool {
        !self.state.lock().get_quota_delay().is_zero()
    }

    pub fn set_quota(&self, quota: Quota) {
        let mut state = self.state.lock();
        state.quota = quota;
        state.bytes.set_rate(quota.bytes_per_second);
        state.requests.set_rate(quota.requests_per_second.into());
    }

    /// Refuses an upload that the quota cannot admit in the first half of the time until `deadline`.
    pub fn reserve_write(
        self: &Arc<Self>,
        upload_bytes: Option<u64>,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Result<Reservation, WriteError> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let mut state = self.state.lock();
        let max_delay = timeout / 2;
        if upload_bytes.is_some() && state.estimate_queue_delay(sequence) > max_delay {
            return Err(state.create_quota_error());
        }
        let key = (sequence, state.reservation_count);
        state.reservation_count += 1;
        state.waiting_writes.insert(key, upload_bytes.unwrap_or(0));
        state.waiting_bytes += upload_bytes.unwrap_or(0);
        Ok(Reservation {
            admission: self.clone(),
            key,
            upload_bytes,
            start_deadline: deadline - max_delay,
            deadline,
            timeout,
        })
    }
}

impl Reservation {
    /// The state of a certified blob finishes a block, so it precedes all waiting uploads.
    pub async fn acquire_permit(&self, context: &Arc<Context>) -> Result<Permit, WriteError> {
        let (admission, Some(upload_bytes)) = (&self.admission, self.upload_bytes) else {
            return self.wait_until_start_deadline(self.start_state()).await?;
        };
        let turn = self.wait_for_turn(context);
        let _queue_guard = self.wait_until_start_deadline(turn).await?;
        self.wait_for_pause_end(context).await?;
        let mut permit = self
            .wait_until_start_deadline(self.wait_for_window())
            .await?;
        self.check_remaining_time()?;
        admission.state.lock().charge_write(upload_bytes);
        permit.upload_timeout = Some(self.timeout);
        Ok(permit)
    }

    async fn wait_until_start_deadline<T>(
        &self,
        step: impl Future<Output = T>,
    ) -> Result<T, WriteError> {
        (timeout_at(self.start_deadline, step).await).map_err(|_| {
            let state = self.admission.state.lock();
            if !state.get_quota_delay().is_zero() {
                return state.create_quota_error();
            }
            drop(state);
            self.create_window_error("the congestion window is full of writes that await a quorum")
        })
    }

    /// For a call that has waited for earlier writes.
    pub fn create_window_error(&self, cause: &str) -> WriteError {
        match self.admission.window.is_in_outage(self.timeout) {
            true => WriteError::UNSENT_IN_OUTAGE,
            false => WriteError::Overloaded {
                cause: cause.to_owned(),
            },
        }
    }

    async fn start_state(&self) -> Result<Permit, WriteError> {
        let delay = {
            let mut state = self.admission.state.lock();
            // A refusal costs nothing, or the debt of a backlog would never be paid.
            if Instant::now() + state.get_quota_delay() > self.start_deadline.max(Instant::now()) {
                return Err(state.create_quota_error());
            }
            state.charge_write(0)
        };
        sleep_unless_zero(delay).await;
        Ok(self.wait_for_window().await)
    }

    /// Returns the guard that keeps later uploads waiting.
    async fn wait_for_turn(&self, context: &Context) -> tokio::sync::MutexGuard<'_, ()> {
        let admission = &self.admission;
        let margin = match self.upload_bytes >= Some(LARGE_UPLOAD_BYTES) {
            true => LARGE_OVERDUE_MARGIN,
            false => OVERDUE_MARGIN,
        };
        let queue_guard = admission.queue.lock().await;
        loop {
            // Before the first write, only the takeover has measured the path.
            let latency = (admission.window.get_latency().mean)
                .max(context.observations.lock().quorum_latency);
            let is_paced = admission.pacer.lock().is_active();
            let (is_at_limit, delay) = {
                let state = admission.state.lock();
                (
                    state.is_at_limit(2 * latency + margin, is_paced),
                    state.get_quota_delay(),
                )
            };
            if is_at_limit {
                admission.permit_released.notified().await;
            } else if delay.is_zero() {
                return queue_guard;
            } else {
                tokio::time::sleep(delay).await;
            }
        }
    }

    /// Refuses an upload whose start would be too late, but only on a recent measurement.
    async fn wait_for_pause_end(&self, context: &Arc<Context>) -> Result<(), WriteError> {
        let (pacer, arrived_at) = (&self.admission.pacer, self.deadline - self.timeout);
        loop {
            let (schedule, now) = (pacer.lock().get_schedule(), Instant::now());
            // Once a backlog loses calls, only its newer ones start, which have the time to finish.
            let is_shedding = self.admission.state.lock().shed_at > Some(arrived_at);
            let start_deadline = self.start_deadline - self.timeout / 4 * u32::from(is_shedding);
            if !schedule.pause.is_zero() && schedule.start_at.max(now) > start_deadline {
                if is_shedding || schedule.measured_at + self.timeout / 4 > arrived_at {
                    if !is_shedding {
                        self.admission.state.lock().shed_at = Some(now);
                    }
                    let cause = format!(
                        "the validators or the path to them have a queue, so the app pauses for \
                         {:.1?} between its uploads",
                        schedule.pause
                    );
                    return Err(WriteError::Overloaded { cause });
                }
                // An app that sends nothing gets no report.
                sleep_until(start_deadline).await;
                let probe = measure_probe(context, self.deadline).await?;
                pacer.lock().record_early_probe(probe);
            } else if now < schedule.start_at {
                sleep_until(schedule.start_at).await;
            } else if !schedule.needs_probe {
                return Ok(());
            } else if now > self.start_deadline {
                return Err(
                    self.create_window_error("the app's earlier calls have waited for probes")
                );
            } else {
                let [random, ..] = context.client.environment.generate_seed();
                sleep(self.timeout / PROBE_JITTER_DIVISOR / 256 * random.into()).await;
                let probe = measure_probe(context, self.deadline).await?;
                (pacer.lock()).record_probe(probe, self.timeout);
            }
        }
    }

    async fn wait_for_window(&self) -> Permit {
        let admission = self.admission.clone();
        let request = WriteRequest {
            app_id: admission.app_id,
            upload_bytes: self.upload_bytes,
            timeout: self.timeout,
        };
        let window_permit = admission.window.acquire_permit(request).await;
        let mut state = admission.state.lock();
        let started_at = Instant::now();
        state.start_times.push_back(started_at);
        drop(state);
        Permit {
            admission,
            started_at,
            previous_latency: window_permit.get_previous_latency_if_alone(),
            queue_time: Duration::ZERO,
            window_permit: Some(window_permit),
            upload_timeout: None,
        }
    }

    /// Under overload every call has waited, and without a margin each would barely fit.
    /// An app's only write passes if it has hardly waited, or an outdated latency would never be measured again.
    fn check_remaining_time(&self) -> Result<(), WriteError> {
        let remaining_time = self.deadline.saturating_duration_since(Instant::now());
        let running_count = self.admission.state.lock().start_times.len();
        // A state takes two round trips, so the chain passes half of its window in each.
        let round_trip_count =
            BLOCK_ROUND_TRIP_COUNT + u32::from(running_count > MAX_RUNNING_COUNT / 2);
        let latency = self.admission.window.get_latency();
        // A pause shortens the queue sooner than the window's estimate follows.
        let paced_time = {
            let pacer = self.admission.pacer.lock();
            pacer.is_active().then(|| pacer.get_round_trip_time())
        };
        let block_duration = round_trip_count
            * match remaining_time >= self.timeout / 10 * 9 {
                true if running_count == 1 => Duration::ZERO,
                true => paced_time.unwrap_or(latency.mean),
                false => paced_time.unwrap_or(latency.compute_upper_bound()),
            };
        if block_duration <= remaining_time {
            return Ok(());
        }
        let cause = format!(
            "{remaining_time:.1?} of the timeout remain, and a block takes {block_duration:.1?}"
        );
        Err(WriteError::Overloaded { cause })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        state.waiting_writes.remove(&self.key);
        state.waiting_bytes -= self.upload_bytes.unwrap_or(0);
    }
}

impl Permit {
    /// A quorum has answered the write's first request.
    pub fn record_quorum(mut self) {
        if let Some(permit) = self.window_permit.take() {
            permit.record_quorum();
        }
    }

    fn is_slow(&self, timeout: Duration) -> bool {
        let latency = self.started_at.elapsed();
        self.previous_latency.is_some_and(|previous| {
            !is_steady_latency(latency, previous)
                && !is_latency_spike(latency, previous)
                && (latency > timeout / BLOCK_ROUND_TRIP_COUNT
                    || previous.min(latency) > timeout / STANDING_QUEUE_DIVISOR)
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(timeout) = self.upload_timeout {
            let is_slow = self.is_slow(timeout);
            (self.admission.pacer.lock()).record_upload(
                self.started_at,
                self.queue_time,
                is_slow,
                timeout,
            );
        }
        let start_times = &mut self.admission.state.lock().start_times;
        if let Ok(index) = start_times.binary_search(&self.started_at) {
            start_times.remove(index);
        }
        self.admission.permit_released.notify_one();
    }
}
