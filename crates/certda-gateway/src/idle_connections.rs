//! The HTTP connections without a request in progress, which are closed for new ones at the connection
//! limit. Those that have never had a successful write go first. A closed connection finishes its
//! response, unless its client is slow to take that.

use axum::http::{Method, StatusCode};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// A connection stays open for this long after its acceptance, and after a write. Without it, a full
/// listen backlog would close every connection after one response.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Replaces `GRACE_PERIOD` once anonymous connections have exceeded their share for that long, which
/// a burst of an app's connections does not. An app's new connection waits in the listen backlog behind
/// theirs, so the gateway must accept faster than they arrive.
const CROWDED_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// `max_connections` divided by this is that share.
const CONNECTIONS_PER_ANONYMOUS_ONE: usize = 32;
/// `max_connections` divided by this are closed together, since each takes a turn of the scheduler.
const CONNECTIONS_PER_EVICTION: usize = 64;

/// The end of a connection's `GRACE_PERIOD`, and its index in the order of acceptance.
type IdleKey = (Instant, u64);
type IdleTable = BTreeMap<IdleKey, CancellationToken>;

#[derive(Default)]
struct IdleTables {
    anonymous: IdleTable,
    writers: IdleTable,
    /// The closing connections that still send a response. A client that pipelines requests can leave
    /// any response unread, even a refusal.
    closing: IdleTable,
}

pub struct IdleConnections {
    tables: Arc<Mutex<IdleTables>>,
    anonymous_share: usize,
    eviction_count: usize,
    connection_count: u64,
    /// The first and the latest eviction that was crowded, with no gap of `GRACE_PERIOD` between them.
    crowded_period: Option<(Instant, Instant)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The headers of a first request have not arrived.
    New,
    Busy,
    Idle,
}

struct ActivityState {
    phase: Phase,
    has_written: bool,
    /// Its latest response was not that of a successful write.
    is_paced: bool,
    /// Of its last entry in any table.
    key: IdleKey,
}

pub struct ConnectionActivity {
    tables: Arc<Mutex<IdleTables>>,
    state: Mutex<ActivityState>,
    /// Once it is cancelled, the connection abandons its response.
    pub abort_token: CancellationToken,
    /// Once it is cancelled, the connection takes no further request.
    pub close_token: CancellationToken,
}

/// Its connection is busy until this is dropped.
pub struct BusyGuard(Arc<ConnectionActivity>);

impl IdleConnections {
    pub fn new(max_connections: usize) -> Self {
        Self {
            tables: Arc::default(),
            anonymous_share: max_connections.div_ceil(CONNECTIONS_PER_ANONYMOUS_ONE),
            eviction_count: max_connections.div_ceil(CONNECTIONS_PER_EVICTION),
            connection_count: 0,
            crowded_period: None,
        }
    }

    pub fn create_activity(&mut self, close_token: CancellationToken) -> ConnectionActivity {
        self.connection_count += 1;
        ConnectionActivity {
            tables: self.tables.clone(),
            state: Mutex::new(ActivityState {
                phase: Phase::New,
                has_written: false,
                is_paced: false,
                key: (Instant::now(), self.connection_count),
            }),
            abort_token: CancellationToken::new(),
            close_token,
        }
    }

    /// Whether anonymous clients have more idle or closing connections than their share.
    pub fn is_crowded(&self) -> bool {
        let tables = self.tables.lock();
        tables.anonymous.len().max(tables.closing.len()) > self.anonymous_share
    }

    /// Returns whether it has closed any.
    pub fn close_oldest_connections(&mut self) -> bool {
        let (is_crowded, now) = (self.is_crowded(), Instant::now());
        (self.crowded_period).take_if(|(_, latest)| now - *latest >= GRACE_PERIOD);
        if is_crowded {
            self.crowded_period.get_or_insert((now, now)).1 = now;
        }
        let is_flood = (self.crowded_period).is_some_and(|(first, _)| now - first >= GRACE_PERIOD);
        let share = if is_flood {
            self.anonymous_share
        } else {
            usize::MAX
        };
        let tables = &mut *self.tables.lock();
        let abort_count = tables.closing.len().saturating_sub(self.anonymous_share);
        let has_aborted = cancel_due_entries(&mut tables.closing, abort_count, share);
        cancel_due_entries(&mut tables.anonymous, self.eviction_count, share)
            || has_aborted
            || (!is_crowded
                && cancel_due_entries(&mut tables.writers, self.eviction_count, usize::MAX))
            || cancel_due_entries(&mut tables.closing, 1, share)
    }
}

/// Cancels up to `max_count` entries whose grace period has ended, which is shorter while `table` has
/// more than `share`. Returns whether there was any.
fn cancel_due_entries(table: &mut IdleTable, max_count: usize, share: usize) -> bool {
    let now = Instant::now();
    let cancel_first = |_| {
        let max_end = match table.len() > share {
            true => now + GRACE_PERIOD - CROWDED_GRACE_PERIOD,
            false => now,
        };
        let entry = (table.first_entry()).filter(|entry| entry.key().0 <= max_end)?;
        entry.remove().cancel();
        Some(())
    };
    (0..max_count).map_while(cancel_first).count() > 0
}

impl ConnectionActivity {
    /// Starts the grace period. Called just before the first read, so that a busy gateway closes no
    /// connection whose request it has not looked at.
    pub fn record_start(&self) {
        let mut state = self.state.lock();
        state.key.0 = Instant::now() + GRACE_PERIOD;
        self.insert_idle_entry(&state);
    }

    /// Whether the headers of a first request have arrived.
    pub fn has_request(&self) -> bool {
        self.state.lock().phase != Phase::New
    }

    /// Whether its next request waits for the [pacer](crate::request_pacer). A first request does not,
    /// since the listener accepts one connection at a time.
    pub fn is_paced(&self) -> bool {
        self.state.lock().is_paced
    }

    pub fn record_request(self: &Arc<Self>) -> BusyGuard {
        let mut state = self.state.lock();
        state.phase = Phase::Busy;
        self.remove_entry(&state.key);
        BusyGuard(self.clone())
    }

    /// For a closing connection. Once its last response is complete, that may be abandoned.
    pub fn record_closing(&self) {
        let mut state = self.state.lock();
        if state.phase == Phase::Idle {
            self.remove_entry(&state.key);
            state.key.0 = Instant::now() + GRACE_PERIOD;
            (self.tables.lock().closing).insert(state.key, self.abort_token.clone());
        }
    }

    fn insert_idle_entry(&self, state: &ActivityState) {
        let tables = &mut *self.tables.lock();
        let table = match state.has_written {
            true => &mut tables.writers,
            false => &mut tables.anonymous,
        };
        table.insert(state.key, self.close_token.clone());
    }

    fn remove_entry(&self, key: &IdleKey) {
        let tables = &mut *self.tables.lock();
        for table in [
            &mut tables.anonymous,
            &mut tables.writers,
            &mut tables.closing,
        ] {
            table.remove(key);
        }
    }
}

impl Drop for ConnectionActivity {
    fn drop(&mut self) {
        self.remove_entry(&self.state.lock().key);
    }
}

impl BusyGuard {
    /// Only a successful write extends the connection's time, or anonymous clients could keep every
    /// connection with one request a second. A refused client waits before its retry, so its
    /// connection may be closed at once.
    pub fn record_status(&self, method: &Method, status: StatusCode) {
        let mut state = self.0.state.lock();
        let is_successful_write = status.is_success() && !method.is_safe();
        state.is_paced = !is_successful_write;
        if status == StatusCode::TOO_MANY_REQUESTS {
            state.key.0 = Instant::now();
        } else if is_successful_write {
            (state.has_written, state.key.0) = (true, Instant::now() + GRACE_PERIOD);
        }
    }
}

impl Drop for BusyGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.phase = Phase::Idle;
        if self.0.close_token.is_cancelled() {
            drop(state);
            self.0.record_closing();
        } else {
            self.0.insert_idle_entry(&state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accept_connection(connections: &mut IdleConnections) -> Arc<ConnectionActivity> {
        let activity = Arc::new(connections.create_activity(CancellationToken::new()));
        activity.record_start();
        activity
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_flood_of_silent_connections_is_closed_early_and_no_idle_writer() {
        let mut connections = IdleConnections::new(64);
        let writer = accept_connection(&mut connections);
        (writer.record_request()).record_status(&Method::PUT, StatusCode::OK);
        for _flood in 0..2 {
            tokio::time::advance(10 * GRACE_PERIOD).await;
            for expected_lifetime in [GRACE_PERIOD, CROWDED_GRACE_PERIOD] {
                let silent = Vec::from_iter((0..63).map(|_| accept_connection(&mut connections)));
                let start = Instant::now();
                while connections.is_crowded() {
                    if !connections.close_oldest_connections() {
                        tokio::time::advance(Duration::from_millis(10)).await;
                    }
                }
                assert_eq!(start.elapsed(), expected_lifetime);
                let is_open = |other: &Arc<ConnectionActivity>| !other.close_token.is_cancelled();
                assert_eq!(silent.iter().position(is_open), Some(61));
                assert!(is_open(&writer));
            }
        }
    }
}
