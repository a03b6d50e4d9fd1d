//! The HTTP connections without a request in progress. At the connection limit, the one that has been
//! without a write for longest is closed for a new one.

use axum::http::{Method, StatusCode};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// A connection stays open for this long after its acceptance, and after a write. Without it, a full
/// listen backlog would close every connection after one response.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// From when a connection may be closed, and its index in the order of acceptance.
type IdleKey = (Instant, u64);
type IdleTable = Arc<Mutex<BTreeMap<IdleKey, CancellationToken>>>;

#[derive(Default)]
pub struct IdleConnections {
    table: IdleTable,
    connection_count: u64,
}

pub struct ConnectionActivity {
    table: IdleTable,
    /// Of its last entry in `table`.
    key: Mutex<IdleKey>,
    has_request: AtomicBool,
    /// Once it is cancelled, the connection takes no further request.
    pub close_token: CancellationToken,
}

impl IdleConnections {
    pub fn register_connection(&mut self, close_token: CancellationToken) -> ConnectionActivity {
        self.connection_count += 1;
        let key = (Instant::now() + MIN_IDLE_DURATION, self.connection_count);
        self.table.lock().insert(key, close_token.clone());
        ConnectionActivity {
            table: self.table.clone(),
            key: Mutex::new(key),
            has_request: AtomicBool::new(false),
            close_token,
        }
    }

    /// Each connection first finishes a response that it is still sending.
    pub fn close_oldest_connections(&self, max_count: usize) {
        let (mut table, now) = (self.table.lock(), Instant::now());
        for _ in 0..max_count {
            match table.first_entry() {
                Some(entry) if entry.key().0 <= now => entry.remove().cancel(),
                _ => return,
            }
        }
    }
}

impl ConnectionActivity {
    /// Whether the headers of a first request have arrived.
    pub fn has_request(&self) -> bool {
        self.has_request.load(Ordering::Relaxed)
    }

    pub fn record_request(&self) {
        self.has_request.store(true, Ordering::Relaxed);
        let key = *self.key.lock();
        self.table.lock().remove(&key);
    }

    /// Only a successful write extends the connection's time, or anonymous clients could keep every
    /// connection with one request a second. A refused client waits before its retry, so its
    /// connection may be closed at once.
    pub fn record_response(&self, method: &Method, status: StatusCode) {
        let mut key = self.key.lock();
        if status == StatusCode::TOO_MANY_REQUESTS {
            key.0 = Instant::now();
        } else if status.is_success() && !method.is_safe() {
            key.0 = Instant::now() + MIN_IDLE_DURATION;
        }
        self.table.lock().insert(*key, self.close_token.clone());
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        self.table.lock().remove(self.key.get_mut());
    }
}
