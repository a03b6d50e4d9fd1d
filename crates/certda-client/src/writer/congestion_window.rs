//! The limit on the writes that all of a client's apps have in flight, and the order in which they start.
//!
//! A write is in flight until a quorum has answered its first request. If it took `latency` behind
//! `in_flight` bytes, the path carries `in_flight * target / latency` bytes within the target latency.
//! That is the window. See journal/writer-window.md.

use certda_core::AppId;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The bytes that stand for the signatures and messages of one write.
const WRITE_OVERHEAD_BYTES: u64 = 4 << 10;
/// 64 blocks of 4 KiB.
const INITIAL_WINDOW_BYTES: u64 = 512 << 10;
/// The target latency is the path's minimum, an eighth of that for jitter, and this.
const QUEUEING_TARGET: Duration = Duration::from_millis(500);
/// The target latency is at most the call's timeout divided by this, which leaves time for a block's
/// other round trips. Many clients that each take the others' queue for distance stop there.
const TIMEOUT_DIVISOR: u32 = 5;
/// A latency within this fraction of the last one before its write is no such queue, and doubles that cap.
const STEADY_LATENCY_DIVISOR: u32 = 64;
/// A latency above this multiple of the last one before its write may be an outage that has ended,
/// so it neither enters the estimate nor starts a probe. The next write shows whether it lasts.
const SPIKE_FACTOR: u32 = 8;
/// One round trip raises the window to at most this multiple of the bytes in flight.
const MAX_GAIN: f64 = 4.0;
/// Replaces `MAX_GAIN` for `OVERLOAD_MEMORY` after the validators have refused a write.
const MAX_GAIN_AFTER_OVERLOAD: f64 = 1.125;
const OVERLOAD_MEMORY: Duration = Duration::from_secs(10);
/// An app without a write in flight may exceed the window while fewer apps than this have one, so that
/// another app's large or stalled writes do not block it.
const MIN_ACTIVE_APP_COUNT: usize = 4;
/// Only this many waiters are checked for room within their apps' shares. With more, shares are small.
const MAX_SCANNED_WAITER_COUNT: usize = 16;

/// The congestion state of one [`Client`](crate::Client) and its clones.
#[derive(Clone, Default)]
pub struct CongestionWindow(Arc<Mutex<WindowState>>);

/// A write that asks for a share of the window.
#[derive(Clone, Copy)]
pub(super) struct WriteRequest {
    pub app_id: AppId,
    /// `None` for the state of a certified blob, which finishes a block.
    pub upload_bytes: Option<u64>,
    pub timeout: Duration,
}

/// As in RFC 6298. Distance is steady, and a queue is not.
#[derive(Clone, Copy, Default)]
pub(super) struct LatencyEstimate {
    pub mean: Duration,
    /// Only upward.
    pub deviation: Duration,
    last: Duration,
}

pub(super) fn is_steady_latency(latency: Duration, previous_latency: Duration) -> bool {
    latency.abs_diff(previous_latency) <= latency / STEADY_LATENCY_DIVISOR
}

pub(super) fn is_latency_spike(latency: Duration, previous_latency: Duration) -> bool {
    !previous_latency.is_zero() && latency > SPIKE_FACTOR * previous_latency
}

impl LatencyEstimate {
    fn record_sample(&mut self, latency: Duration, is_first: bool, is_steady: bool) {
        self.deviation = match is_first {
            _ if is_steady => Duration::ZERO,
            true => latency / 2,
            false => (self.deviation * 3 + latency.saturating_sub(self.mean)) / 4,
        };
        self.mean = if is_first {
            latency
        } else {
            (self.mean * 7 + latency) / 8
        };
    }

    pub fn compute_upper_bound(self) -> Duration {
        self.mean + 4 * self.deviation
    }
}

/// States precede uploads, each in the order of arrival.
type WaiterKey = (bool, u64);
type Waiter = (WriteRequest, oneshot::Sender<WindowPermit>);

struct WindowState {
    window_bytes: u64,
    in_flight_bytes: u64,
    /// The shortest latency since the window last held a single write.
    base_latency: Option<Duration>,
    latency: LatencyEstimate,
    overloaded_at: Option<Instant>,
    /// Since then, writes have been in flight or have timed out, and none has got a quorum.
    awaiting_since: Option<Instant>,
    /// The end and the latency of the last write that may have spanned an outage.
    last_spike: Option<(Instant, Duration)>,
    /// Each app that has bytes in flight.
    apps: BTreeMap<AppId, AppWrites>,
    waiters: BTreeMap<WaiterKey, Waiter>,
    arrival_count: u64,
    start_count: u64,
}

struct AppWrites {
    in_flight_bytes: u64,
    /// The app's permits with a lower index have left the window.
    first_index: u64,
}

/// A write in flight.
pub(super) struct WindowPermit {
    window: CongestionWindow,
    request: WriteRequest,
    /// In the order of all starts.
    index: u64,
    started_at: Instant,
    /// At its start, with its own.
    in_flight_bytes: u64,
    /// It filled the window by itself, so no smaller window could have shortened its latency.
    is_probe: bool,
    previous_latency: Duration,
    has_quorum: bool,
}

impl WriteRequest {
    fn compute_cost(&self) -> u64 {
        self.upload_bytes.unwrap_or(0) + WRITE_OVERHEAD_BYTES
    }
}

impl Default for WindowState {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            base_latency: None,
            latency: LatencyEstimate::default(),
            overloaded_at: None,
            awaiting_since: None,
            last_spike: None,
            apps: BTreeMap::new(),
            waiters: BTreeMap::new(),
            arrival_count: 0,
            start_count: 0,
        }
    }
}

impl WindowState {
    /// A state, and an app within its equal share, may exceed the window by as much again. So they do
    /// not wait behind other uploads, which get only what they leave.
    fn has_room(&self, request: &WriteRequest) -> bool {
        let app_bytes = (self.apps.get(&request.app_id)).map(|app| app.in_flight_bytes);
        let app_count = self.apps.len() + usize::from(app_bytes.is_none());
        let has_priority = request.upload_bytes.is_none()
            || app_bytes.unwrap_or(0) + request.compute_cost()
                <= self.window_bytes / app_count as u64;
        self.in_flight_bytes
            < self
                .window_bytes
                .saturating_mul(1 + u64::from(has_priority))
            || (app_bytes.is_none() && app_count <= MIN_ACTIVE_APP_COUNT)
    }

    fn is_in_outage(&self, timeout: Duration) -> bool {
        (self.awaiting_since).is_some_and(|time| time.elapsed() >= timeout / 2)
    }

    /// The latency of a spike that has ended within half of `timeout`, or zero.
    fn get_recent_spike(&self, timeout: Duration) -> Duration {
        let spike = (self.last_spike).filter(|(ended_at, _)| ended_at.elapsed() < timeout / 2);
        spike.map_or(Duration::ZERO, |(_, latency)| latency)
    }

    /// The first that has room or was cancelled.
    fn take_next_waiter(&mut self) -> Option<Waiter> {
        let (&key, _) = (self.waiters.iter().take(MAX_SCANNED_WAITER_COUNT))
            .find(|(_, (request, sender))| sender.is_closed() || self.has_room(request))?;
        self.waiters.remove(&key)
    }

    fn update_window(&mut self, write: &WindowPermit) {
        let latency = write.started_at.elapsed().max(Duration::from_micros(1));
        let is_steady = is_steady_latency(latency, write.previous_latency);
        if write.has_quorum {
            let base_latency = self.base_latency.filter(|_| !write.is_probe);
            // The new base may be a queue of other clients, so the window grows from this write again.
            if base_latency.is_none() && latency > QUEUEING_TARGET {
                self.window_bytes = self.window_bytes.min(write.in_flight_bytes);
            }
            if is_latency_spike(latency, write.previous_latency) {
                // The writes that end together with the longest one have waited for less.
                let previous = self.get_recent_spike(write.request.timeout);
                if latency > previous {
                    self.last_spike = Some((Instant::now(), latency));
                }
            } else {
                // Refused calls give no samples, so an estimate would outlast the end of its cause.
                let is_outdated = write.request.upload_bytes.is_some()
                    && SPIKE_FACTOR * latency < self.latency.mean;
                let is_first = base_latency.is_none() || is_outdated;
                self.latency.record_sample(latency, is_first, is_steady);
            }
            self.latency.last = latency;
            self.base_latency = Some(base_latency.map_or(latency, |base| base.min(latency)));
        }
        let base_latency = self.base_latency.unwrap_or_default();
        let unqueued_latency = base_latency * 9 / 8;
        let mut target = unqueued_latency + QUEUEING_TARGET;
        // Without a queue, the sample does not show the path's rate.
        if latency <= unqueued_latency {
            target = target.max(2 * latency);
        }
        let max_target = write.request.timeout / TIMEOUT_DIVISOR * (1 + u32::from(is_steady));
        let gain = target.min(max_target).div_duration_f64(latency);
        let max_gain = match self.overloaded_at {
            Some(time) if write.started_at <= time => 0.0,
            Some(time) if time.elapsed() < OVERLOAD_MEMORY => MAX_GAIN_AFTER_OVERLOAD,
            _ => MAX_GAIN,
        };
        #[expect(
            clippy::cast_possible_truncation,
            clippy::cast_sign_loss,
            reason = "the product is not negative, and the cast saturates"
        )]
        let scale = |gain: f64| (write.in_flight_bytes as f64 * gain) as u64;
        if gain < 1.0 {
            self.window_bytes = self.window_bytes.min(scale(gain));
        } else if write.has_quorum {
            self.window_bytes = self.window_bytes.max(scale(gain.min(max_gain)));
        }
    }
}

impl CongestionWindow {
    /// The recent time from a write's start to its first quorum.
    pub(super) fn get_latency(&self) -> LatencyEstimate {
        self.0.lock().latency
    }

    /// Whether the writes have got no quorum for half of `timeout`, in one outage or in two close ones.
    pub(super) fn is_in_outage(&self, timeout: Duration) -> bool {
        let state = self.0.lock();
        (state.awaiting_since)
            .is_some_and(|time| time.elapsed() + state.get_recent_spike(timeout) >= timeout / 2)
    }

    /// Waits for the write's turn. Cancel safe.
    pub(super) async fn acquire_permit(&self, request: WriteRequest) -> WindowPermit {
        let receiver = {
            let mut state = self.0.lock();
            if state.has_room(&request) {
                return self.start_write(&mut state, request);
            }
            let (sender, receiver) = oneshot::channel();
            state.arrival_count += 1;
            let key = (request.upload_bytes.is_some(), state.arrival_count);
            state.waiters.insert(key, (request, sender));
            receiver
        };
        (receiver.await).expect("a waiter is removed only with a permit or after its receiver")
    }

    /// More than `f` validators have refused a request from `sent_at` as overloaded. Halves the window,
    /// once for all requests that were in flight together.
    pub(super) fn record_overload(&self, sent_at: Instant) {
        let mut state = self.0.lock();
        if state.overloaded_at < Some(sent_at) {
            state.overloaded_at = Some(Instant::now());
            state.window_bytes = state.window_bytes.min(state.in_flight_bytes) / 2;
        }
    }

    /// More than `f` validators have refused a write because of its app's own limits. The app's writes
    /// then wait for those and not for the path, so they leave the window, and their latencies are no samples.
    pub(super) fn release_app_writes(&self, app_id: AppId) {
        let mut state = self.0.lock();
        if let Some(app) = state.apps.remove(&app_id) {
            state.in_flight_bytes -= app.in_flight_bytes;
            state.awaiting_since = (state.in_flight_bytes > 0).then(Instant::now);
            self.start_waiters(state);
        }
    }

    fn start_write(&self, state: &mut WindowState, request: WriteRequest) -> WindowPermit {
        let cost = request.compute_cost();
        let index = state.start_count;
        state.start_count += 1;
        let app = state.apps.entry(request.app_id).or_insert(AppWrites {
            in_flight_bytes: 0,
            first_index: index,
        });
        app.in_flight_bytes += cost;
        state.in_flight_bytes += cost;
        state.awaiting_since.get_or_insert_with(Instant::now);
        WindowPermit {
            window: self.clone(),
            request,
            index,
            started_at: Instant::now(),
            in_flight_bytes: state.in_flight_bytes,
            is_probe: state.window_bytes <= cost,
            previous_latency: state.latency.last,
            has_quorum: false,
        }
    }

    /// Takes the lock from the release, so that no new write overtakes the waiters.
    fn start_waiters(&self, mut state: MutexGuard<'_, WindowState>) {
        let mut started = Vec::new();
        while let Some((request, sender)) = state.take_next_waiter() {
            if !sender.is_closed() {
                started.push((sender, self.start_write(&mut state, request)));
            }
        }
        // A permit that cannot be sent is dropped, which takes the lock.
        drop(state);
        for (sender, permit) in started {
            let _ = sender.send(permit);
        }
    }
}

impl WindowPermit {
    /// The last latency before this write, unless the client had other writes in flight at its start.
    pub fn get_previous_latency_if_alone(&self) -> Option<Duration> {
        (self.in_flight_bytes == self.request.compute_cost()).then_some(self.previous_latency)
    }

    /// Ends the write, whose latency is then a sample of the path.
    pub fn record_quorum(mut self) {
        self.has_quorum = true;
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        let cost = self.request.compute_cost();
        match state.apps.entry(self.request.app_id) {
            Entry::Occupied(mut app) if app.get().first_index <= self.index => {
                app.get_mut().in_flight_bytes -= cost;
                if app.get().in_flight_bytes == 0 {
                    app.remove();
                }
            }
            _ => return,
        }
        state.update_window(self);
        state.in_flight_bytes -= cost;
        let is_empty = state.in_flight_bytes == 0;
        if self.has_quorum || (is_empty && !state.is_in_outage(self.request.timeout)) {
            state.awaiting_since = (!is_empty).then(Instant::now);
        }
        self.window.start_waiters(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_latency_that_spans_an_outage_does_not_enter_the_estimate() {
        let (window, round_trip) = (CongestionWindow::default(), Duration::from_millis(10));
        let request = WriteRequest {
            app_id: AppId([0; 32]),
            upload_bytes: Some(1000),
            timeout: Duration::from_secs(30),
        };
        for latency in [round_trip, Duration::from_secs(27)] {
            let permit = window.acquire_permit(request).await;
            tokio::time::advance(latency).await;
            permit.record_quorum();
            assert_eq!(window.get_latency().mean, round_trip);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_fast_upload_replaces_the_estimate_of_slow_ones() {
        let window = CongestionWindow::default();
        let request = WriteRequest {
            app_id: AppId([0; 32]),
            upload_bytes: Some(1000),
            timeout: Duration::from_secs(30),
        };
        for latency_ms in [4000, 5000, 10] {
            let permit = window.acquire_permit(request).await;
            tokio::time::advance(Duration::from_millis(latency_ms)).await;
            permit.record_quorum();
        }
        let upper_bound = window.get_latency().compute_upper_bound();
        assert!(upper_bound < Duration::from_millis(100), "{upper_bound:?}");
    }
}
