//! Bounds the bytes that all replays of one reader have requested by those that arrived in the last
//! second. So the read-ahead starts at one block, doubles with each round trip, and ends at a queue of
//! one second on any link.

use crate::Client;
use parking_lot::Mutex;
use std::collections::VecDeque;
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
    /// The end and the bytes of recent fetches, oldest first, and the sum of those bytes.
    deliveries: VecDeque<(Instant, usize)>,
    delivered_bytes: usize,
}

impl State {
    fn update_window_bytes(&mut self) -> usize {
        while let Some(&(delivered_at, byte_count)) = self.deliveries.front()
            && delivered_at.elapsed() > RATE_INTERVAL
        {
            self.deliveries.pop_front();
            self.delivered_bytes -= byte_count;
        }
        self.delivered_bytes
    }
}

impl DownloadWindow {
    /// The most that a fetch of more than one blob should request.
    pub fn compute_fetch_bytes(&self) -> usize {
        self.state.lock().update_window_bytes() / FETCHES_PER_WINDOW
    }

    /// Waits until the requested bytes are within the window, and adds `byte_count` to them.
    pub async fn acquire_permit(
        self: &Arc<Self>,
        client: &Client,
        byte_count: usize,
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
        self.state.lock().requested_bytes += byte_count;
        DownloadPermit {
            window: self.clone(),
            byte_count,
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
}

impl DownloadPermit {
    pub fn record_delivery(self, byte_count: usize) {
        let mut state = self.window.state.lock();
        state.deliveries.push_back((Instant::now(), byte_count));
        state.delivered_bytes += byte_count;
    }
}

impl Drop for DownloadPermit {
    fn drop(&mut self) {
        self.window.state.lock().requested_bytes -= self.byte_count;
        self.window.has_finished_fetch.notify_waiters();
    }
}
