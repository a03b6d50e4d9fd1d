//! The HTTP connections without a request in progress. At the connection limit, the one that has been
//! without a write for longest is closed for a new one. It first finishes its response, unless its
//! client is slow to take that and no other connection can be closed.

use crate::routes::EVENT_STREAM_TYPE;
use axum::http::{Method, StatusCode, header};
use axum::response::Response;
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
    /// The closing connections that still send a response. A client that pipelines requests can leave
    /// any response unread, even a refusal.
    downloads: IdleTable,
    connection_count: u64,
}

pub struct ConnectionActivity {
    table: IdleTable,
    downloads: IdleTable,
    /// Of its last entry in either table.
    key: Mutex<IdleKey>,
    has_request: AtomicBool,
    /// Whether the latest request has a response, other than an event stream.
    has_response: AtomicBool,
    abort_token: CancellationToken,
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
            downloads: self.downloads.clone(),
            has_response: AtomicBool::new(false),
            abort_token: CancellationToken::new(),
            key: Mutex::new(key),
            has_request: AtomicBool::new(false),
            close_token,
        }
    }

    pub fn close_oldest_connections(&self, max_count: usize) {
        if cancel_due_entries(&self.table, max_count) == 0 {
            cancel_due_entries(&self.downloads, 1);
        }
    }
}

/// Returns how many it has cancelled.
fn cancel_due_entries(table: &IdleTable, max_count: usize) -> usize {
    let (mut table, now) = (table.lock(), Instant::now());
    let cancel_first = |_| {
        let entry = table.first_entry().filter(|entry| entry.key().0 <= now)?;
        entry.remove().cancel();
        Some(())
    };
    (0..max_count).map_while(cancel_first).count()
}

impl ConnectionActivity {
    /// Whether the headers of a first request have arrived.
    pub fn has_request(&self) -> bool {
        self.has_request.load(Ordering::Relaxed)
    }

    pub fn record_request(&self) {
        self.has_request.store(true, Ordering::Relaxed);
        self.has_response.store(false, Ordering::Relaxed);
        self.remove_entry(&self.key.lock());
    }

    /// Only a successful write extends the connection's time, or anonymous clients could keep every
    /// connection with one request a second. A refused client waits before its retry, so its
    /// connection may be closed at once. Event streams have a limit of their own, and stay open.
    pub fn record_response(&self, method: &Method, response: &Response) {
        let content_type = response.headers().get(header::CONTENT_TYPE);
        if method == Method::GET && content_type.is_some_and(|value| value == EVENT_STREAM_TYPE) {
            return;
        }
        self.has_response.store(true, Ordering::Relaxed);
        // It was closed just as this request arrived.
        if self.close_token.is_cancelled() {
            return self.register_download();
        }
        let (mut key, status) = (self.key.lock(), response.status());
        if status == StatusCode::TOO_MANY_REQUESTS {
            key.0 = Instant::now();
        } else if status.is_success() && !method.is_safe() {
            key.0 = Instant::now() + MIN_IDLE_DURATION;
        }
        self.table.lock().insert(*key, self.close_token.clone());
    }

    /// For a closing connection. Returns when it must abandon its response, and never before it has one.
    pub async fn wait_for_abort(&self) {
        if self.has_response.load(Ordering::Relaxed) {
            self.register_download();
        }
        self.abort_token.cancelled().await;
    }

    fn register_download(&self) {
        let mut key = self.key.lock();
        self.remove_entry(&key);
        key.0 = Instant::now() + MIN_IDLE_DURATION;
        self.downloads.lock().insert(*key, self.abort_token.clone());
    }

    fn remove_entry(&self, key: &IdleKey) {
        self.table.lock().remove(key);
        self.downloads.lock().remove(key);
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        self.remove_entry(&self.key.lock());
    }
}
