//! When a write may start: within the app's quota, and within limits on concurrency and bytes that
//! follow the latency. A write that cannot start in time is refused before anything is signed or sent.
//!
//! See journal/writer-window.md.

use super::error::WriteError;
use certda_core::{LOCK_WINDOW, Quota};
use certda_net::{RateLimiter, sleep_unless_zero};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The share of the quota that an idle app saves. It is less than the validators allow, since
/// writes do not arrive there evenly.
const BYTE_BURST: Duration = Duration::from_secs(6);
const REQUEST_BURST: Duration = Duration::from_secs(3);
/// A full window of states, and as many blobs for the next ones.
#[expect(clippy::cast_possible_truncation, reason = "the window is small")]
const MAX_CONCURRENCY: usize = LOCK_WINDOW as usize;
/// Half a window, so that the state of a blob does not wait for the window.
const MAX_CONCURRENCY_NEAR_TIMEOUT: usize = MAX_CONCURRENCY / 4;
/// Doubles to a full window within three writes.
const RESTART_CONCURRENCY: usize = 8;
/// No write with a shorter mean round trip lowers the concurrency limit.
const MIN_SLOW_LATENCY: Duration = Duration::from_secs(1);
/// A write that starts without a base latency lowers the limit if its mean round trip reaches this.
const INITIAL_TARGET_LATENCY: Duration = Duration::from_secs(2);
/// A running write above the target is late after this long. It then stops new uploads, without
/// waiting for its own end to lower the limit.
const MIN_LATE_DURATION: Duration = Duration::from_millis(250);
/// A longer write lowers the byte limit to the running uploads' bytes, and any other write adds its own.
/// The concurrency limit does not bound a queue that many writers share: each takes it for its base latency.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(7500);
const MIN_BYTE_LIMIT: u64 = 64 << 10;

/// The round trips of a state, after that of its blob.
pub(super) const STATE_ROUND_TRIP_COUNT: u32 = 2;

/// The write's sequence, and its index in the order of arrival.
type ReservationKey = (Option<u64>, u64);

pub(super) struct Admission {
    state: Mutex<AdmissionState>,
    /// Orders the waiting uploads.
    queue: tokio::sync::Mutex<()>,
    permit_released: Notify,
}

struct AdmissionState {
    quota: Quota,
    bytes: RateLimiter,
    requests: RateLimiter,
    /// The upload bytes of each reservation, by its key.
    waiting_writes: BTreeMap<ReservationKey, u64>,
    waiting_bytes: u64,
    reservation_count: u64,
    /// In the order of their starts.
    running: VecDeque<RunningWrite>,
    concurrency_limit: usize,
    /// No upload starts while the running ones have this many bytes.
    byte_limit: u64,
    /// The shortest round trip of a certified write, since the last that had no other one ahead of it.
    base_latency: Option<Duration>,
    /// The round trip of the last certified write.
    last_latency: Duration,
    /// The shorter of that one and the last one before its start, so that one pause does not count.
    sustained_latency: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct RunningWrite {
    started_at: Instant,
    round_trip_count: u32,
    upload_bytes: u64,
}

impl RunningWrite {
    /// The mean of its round trips, if it ends now.
    fn compute_latency(&self) -> Duration {
        self.started_at.elapsed() / self.round_trip_count
    }
}

/// A write that has not started.
pub(super) struct Reservation {
    admission: Arc<Admission>,
    key: ReservationKey,
    /// `None` for the state of a certified blob.
    upload_bytes: Option<u64>,
    /// Half of the call's timeout is left by then.
    pub start_deadline: Instant,
    arrived_at: Instant,
    timeout: Duration,
    /// For the rest of the block, even if that takes another call.
    block_round_trip_count: u32,
}

/// A write that has started. Dropping it reports its latency.
pub(super) struct Permit {
    admission: Arc<Admission>,
    write: RunningWrite,
    is_first_in_flight: bool,
    had_base_latency: bool,
    previous_latency: Duration,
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

    fn is_above_target(&self, write: &RunningWrite) -> bool {
        let target_latency = (self.base_latency).map_or(MIN_LATE_DURATION, |base| base * 3 / 2);
        write.compute_latency() > target_latency
    }

    fn count_running_bytes(&self) -> u64 {
        self.running.iter().map(|write| write.upload_bytes).sum()
    }

    fn is_at_limit(&self) -> bool {
        let is_late = |write: &RunningWrite| {
            write.started_at.elapsed() > MIN_LATE_DURATION && self.is_above_target(write)
        };
        self.running.len() >= self.concurrency_limit
            || self.count_running_bytes() >= self.byte_limit
            || self.running.get(1).is_some_and(is_late)
    }

    fn create_error(&self) -> WriteError {
        let cause = if self.is_at_limit() {
            format!("{} earlier writes await a quorum", self.running.len())
        } else {
            format!(
                "the app's quota of {} bytes and {} requests a second is exhausted",
                self.quota.bytes_per_second, self.quota.requests_per_second
            )
        };
        WriteError::Overloaded { cause }
    }
}

impl Admission {
    pub fn new(quota: Quota) -> Arc<Self> {
        let state = Mutex::new(AdmissionState {
            quota,
            bytes: RateLimiter::new(quota.bytes_per_second, BYTE_BURST),
            requests: RateLimiter::new(quota.requests_per_second.into(), REQUEST_BURST),
            waiting_writes: BTreeMap::new(),
            waiting_bytes: 0,
            reservation_count: 0,
            running: VecDeque::new(),
            base_latency: None,
            last_latency: Duration::ZERO,
            sustained_latency: Duration::ZERO,
            concurrency_limit: MAX_CONCURRENCY,
            byte_limit: u64::MAX,
        });
        Arc::new(Self {
            state,
            queue: tokio::sync::Mutex::default(),
            permit_released: Notify::new(),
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
            return Err(state.create_error());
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
            arrived_at: Instant::now(),
            timeout,
            // Those of a block in two calls, which is never faster than one.
            block_round_trip_count: STATE_ROUND_TRIP_COUNT + u32::from(upload_bytes.is_some()),
        })
    }

    fn create_permit(self: &Arc<Self>, round_trip_count: u32, upload_bytes: u64) -> Permit {
        let mut state = self.state.lock();
        let write = RunningWrite {
            started_at: Instant::now(),
            round_trip_count,
            upload_bytes,
        };
        state.running.push_back(write);
        Permit {
            admission: self.clone(),
            write,
            is_first_in_flight: state.running.len() == 1,
            had_base_latency: state.base_latency.is_some(),
            previous_latency: state.last_latency,
        }
    }
}

impl Reservation {
    /// The state of a certified blob finishes a block. It takes its share of the quota before all
    /// waiting uploads, and counts toward the concurrency limit without waiting for it.
    pub async fn acquire_permit(&self, round_trip_count: u32) -> Result<Permit, WriteError> {
        let admission = &self.admission;
        if let Some(upload_bytes) = self.upload_bytes {
            let permit = self.wait_for_upload(upload_bytes, round_trip_count);
            let result = timeout_at(self.start_deadline, permit).await;
            return result.map_err(|_| admission.state.lock().create_error())?;
        }
        let delay = {
            let mut state = admission.state.lock();
            let max_delay = self
                .start_deadline
                .saturating_duration_since(Instant::now());
            // A refusal costs nothing, or the debt of a backlog would never be paid.
            if state.get_quota_delay() > max_delay {
                return Err(state.create_error());
            }
            state.charge_write(0)
        };
        sleep_unless_zero(delay).await;
        Ok(admission.create_permit(round_trip_count, 0))
    }

    /// Requires twice the duration of recent blocks. A call that has hardly waited passes below
    /// `MAX_CONCURRENCY_NEAR_TIMEOUT`, or an outdated latency would never be measured again. The only
    /// write needs no margin: after its refusal the later calls would start a takeover, and delay its retry again.
    fn check_remaining_time(&self) -> Result<(), WriteError> {
        let state = self.admission.state.lock();
        let (delay, block_duration) = (
            self.arrived_at.elapsed(),
            state.sustained_latency * self.block_round_trip_count,
        );
        let is_exempt =
            delay <= self.timeout / 10 && state.running.len() < MAX_CONCURRENCY_NEAR_TIMEOUT;
        let margin_factor = if state.running.is_empty() { 1 } else { 2 };
        if is_exempt || delay + margin_factor * block_duration <= self.timeout {
            return Ok(());
        }
        let cause =
            format!("the call has waited for {delay:.1?}, and a block takes {block_duration:.1?}");
        Err(WriteError::Overloaded { cause })
    }

    async fn wait_for_upload(
        &self,
        upload_bytes: u64,
        round_trip_count: u32,
    ) -> Result<Permit, WriteError> {
        let admission = &self.admission;
        let _queue_guard = admission.queue.lock().await;
        loop {
            let (is_at_limit, delay) = {
                let state = admission.state.lock();
                (state.is_at_limit(), state.get_quota_delay())
            };
            if is_at_limit {
                admission.permit_released.notified().await;
            } else if delay.is_zero() {
                self.check_remaining_time()?;
                admission.state.lock().charge_write(upload_bytes);
                return Ok(admission.create_permit(round_trip_count, upload_bytes));
            } else {
                tokio::time::sleep(delay).await;
            }
        }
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
    /// Replaces the prediction with which the write started.
    pub fn set_round_trip_count(&mut self, round_trip_count: u32) {
        let mut state = self.admission.state.lock();
        if let Some(write) = state.running.iter_mut().find(|own| **own == self.write) {
            write.round_trip_count = round_trip_count;
        }
        self.write.round_trip_count = round_trip_count;
    }

    pub fn record_certificate(&self) {
        let mut state = self.admission.state.lock();
        let latency = self.write.compute_latency();
        state.last_latency = latency;
        state.sustained_latency = latency.min(self.previous_latency);
        let base_latency = state.base_latency.filter(|_| !self.is_first_in_flight);
        state.base_latency = Some(base_latency.map_or(latency, |base| base.min(latency)));
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        if let Some(index) = state.running.iter().position(|write| *write == self.write) {
            state.running.remove(index);
        }
        let latency = self.write.compute_latency();
        let is_slow = latency > MIN_SLOW_LATENCY;
        let is_above_target = state.is_above_target(&self.write)
            || (!self.had_base_latency && latency >= INITIAL_TARGET_LATENCY);
        // A higher base may be other apps' queue, so the limit grows again from the part in use.
        if self.is_first_in_flight && is_slow {
            let used_count = state.running.len().max(RESTART_CONCURRENCY);
            state.concurrency_limit = state.concurrency_limit.min(used_count);
        }
        state.concurrency_limit = match is_slow && is_above_target {
            true => state.concurrency_limit.min(state.running.len()).max(1),
            false => MAX_CONCURRENCY.min(state.concurrency_limit + 1),
        };
        state.byte_limit = match self.write.started_at.elapsed() > MAX_WRITE_DURATION {
            true => (state.byte_limit.min(state.count_running_bytes())).max(MIN_BYTE_LIMIT),
            false => state.byte_limit.saturating_add(self.write.upload_bytes),
        };
        self.admission.permit_released.notify_one();
    }
}
