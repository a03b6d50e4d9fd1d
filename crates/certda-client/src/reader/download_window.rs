//! Bounds the bytes that all replays of one reader have requested by those that arrived in the last
//! second. So the read-ahead starts at one block, doubles with each round trip, and ends at a queue of
//! one second on any link. A fetch that other fetches did not delay shows that the round trip is the
//! limit and not the link, so its bytes count several times.

use crate::Client;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Above a distant validator's latency, and below the silence after which a request is late.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// Fetches that wait for silent validators do not use the link. So one more starts after each
/// interval with fewer received bytes than this.
pub(crate) const MAX_IDLE_BYTES: u64 = 64 << 10;
/// So that the others keep the link busy while one fetch waits for its last response.
const FETCHES_PER_WINDOW: usize = 4;
/// A fetch that started behind others is undelayed within this multiple of the shortest fetch.
const MAX_UNDELAYED_FACTOR: f64 = 1.5;
/// Its bytes count this many times, and for its own duration if that exceeds `RATE_INTERVAL`.
const UNDELAYED_GAIN: usize = 4;

#[derive(Default)]
pub(crate) struct DownloadWindow {
    state: Mutex<State>,
    /// Makes the fetches start in the order of their arrival.
    queue_lock: tokio::sync::Mutex<()>,
    has_finished_fetch: Notify,
}

#[derive(Default)]
struct State {
    requested_bytes: usize,
    /// Until when each recent fetch counts, and with how many bytes.
    deliveries: Vec<(Instant, usize)>,
    /// Of the fetches since the window was last unused.
    min_duration: Option<Duration>,
}

impl State {
    fn update_window_bytes(&mut self) -> usize {
        let now = Instant::now();
        self.deliveries.retain(|(expires_at, _)| now <= *expires_at);
        self.deliveries
            .iter()
            .map(|(_, byte_count)| byte_count)
            .sum()
    }
}

impl DownloadWindow {
    /// The most that a fetch of more than one blob should request.
    pub fn compute_fetch_bytes(&self) -> usize {
        self.state.lock().update_window_bytes() / FETCHES_PER_WINDOW
    }

    /// Waits until the requested bytes are within the window, and adds the result of `estimate_bytes`
    /// to them. The fetches that end meanwhile can improve that estimate.
    pub async fn acquire_permit(
        self: &Arc<Self>,
        client: &Client,
        estimate_bytes: impl FnOnce() -> usize,
    ) -> DownloadPermit {
        let _queue_guard = self.queue_lock.lock().await;
        loop {
            let has_finished_fetch = self.has_finished_fetch.notified();
            if self.has_free_bytes() {
                break;
            }
            let initial_bytes = count_received_bytes(client);
            if timeout(RATE_INTERVAL, has_finished_fetch).await.is_err()
                && count_received_bytes(client).abs_diff(initial_bytes) < MAX_IDLE_BYTES
            {
                break;
            }
        }
        let (byte_count, mut state) = (estimate_bytes(), self.state.lock());
        let is_behind_others = state.requested_bytes > 0;
        if !is_behind_others && state.update_window_bytes() == 0 {
            state.min_duration = None;
        }
        state.requested_bytes += byte_count;
        DownloadPermit {
            window: self.clone(),
            byte_count,
            started_at: Instant::now(),
            is_behind_others,
        }
    }

    fn has_free_bytes(&self) -> bool {
        let mut state = self.state.lock();
        state.update_window_bytes() >= state.requested_bytes
    }
}

pub(crate) fn count_received_bytes(client: &Client) -> u64 {
    let validators = client.network.thresholds().validator_indexes();
    (validators.map(|validator| client.transport.count_received_bytes(validator))).sum()
}

pub(crate) struct DownloadPermit {
    window: Arc<DownloadWindow>,
    byte_count: usize,
    started_at: Instant,
    is_behind_others: bool,
}

impl DownloadPermit {
    pub fn record_delivery(self, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        let (mut state, duration) = (self.window.state.lock(), self.started_at.elapsed());
        let is_undelayed = self.is_behind_others
            && (state.min_duration)
                .is_some_and(|min| duration <= min.mul_f64(MAX_UNDELAYED_FACTOR));
        state.min_duration = Some(duration.min(state.min_duration.unwrap_or(duration)));
        let (lifetime, gain) = match is_undelayed {
            true => (RATE_INTERVAL.max(duration), UNDELAYED_GAIN),
            false => (RATE_INTERVAL, 1),
        };
        (state.deliveries).push((Instant::now() + lifetime, byte_count * gain));
    }
}

impl Drop for DownloadPermit {
    fn drop(&mut self) {
        self.window.state.lock().requested_bytes -= self.byte_count;
        self.window.has_finished_fetch.notify_waiters();
    }
}
