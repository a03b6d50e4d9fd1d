//! Makes a connection that floods reads cost less than one that keeps within the readers' rate.
//!
//! Refusing a read by itself takes two wake-ups and two packets, and a flood would also use all of
//! the readers' rate. So while apps write, a connection whose own queue of fragment reads is long
//! and late is throttled: it is read in batches, which pushes back through TCP, and its lists come
//! last. See journal/overload.md.

use super::connection::ConnectionAccount;
use super::read_lanes::READ_QUEUE_TIMEOUT;
use certda_net::{RateLimiter, sleep_unless_zero};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

/// The batches that a replay has in flight at most. So a flood beside it does not get it throttled.
const MAX_UNTHROTTLED_READ_COUNT: usize = 64;
/// For the wait behind the connection's own reads. A burst of a thousand reads stays below it.
const MAX_OWN_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Outlasts the interval between two batches of a connection that keeps flooding.
const THROTTLE_DURATION: Duration = Duration::from_secs(5);
/// The requests that a throttled connection may have in progress: 24 to 47 short ones.
const BATCH_BYTES: usize = 96 << 10;
/// All throttled connections together get this fraction of the readers' rate for their lists.
const RATE_DIVISOR: u64 = 4;
/// Beside throttled lists, the other lists cost this many times their size, which gives them about
/// a quarter of the rate too. Otherwise the last connections of a flood would never become late, and
/// would take all that the throttled ones leave.
const LIST_COST_FACTOR: u64 = 3;
/// That factor applies for this long after a throttled list.
const LIST_COST_DURATION: Duration = Duration::from_secs(1);

/// Decides whether one connection is throttled.
#[derive(Default)]
pub(super) struct ReadThrottle {
    read_count: AtomicUsize,
    active_until: parking_lot::Mutex<Option<Instant>>,
}

/// A fragment read, from its arrival to its response.
pub(super) struct TrackedRead<'a> {
    throttle: &'a ReadThrottle,
    queued_at: Instant,
}

impl ReadThrottle {
    pub fn is_active(&self) -> bool {
        (self.active_until.lock()).is_some_and(|until| Instant::now() < until)
    }

    pub fn track_read(&self) -> TrackedRead<'_> {
        self.read_count.fetch_add(1, Relaxed);
        TrackedRead {
            throttle: self,
            queued_at: Instant::now(),
        }
    }
}

impl TrackedRead<'_> {
    /// For a read that leaves its connection's queue. Batches keep that queue short, so once the
    /// connection is throttled a late read suffices.
    pub fn report_dequeue(&self) {
        let throttle = self.throttle;
        if self.queued_at.elapsed() > MAX_OWN_QUEUE_DELAY
            && (throttle.read_count.load(Relaxed) > MAX_UNTHROTTLED_READ_COUNT
                || throttle.is_active())
        {
            *throttle.active_until.lock() = Some(Instant::now() + THROTTLE_DURATION);
        }
    }
}

impl Drop for TrackedRead<'_> {
    fn drop(&mut self) {
        self.throttle.read_count.fetch_sub(1, Relaxed);
    }
}

/// The queue in which the fragment lists of throttled connections are served, one at a time.
pub(super) struct ThrottledLists {
    limiter: Mutex<RateLimiter>,
    last_turn_at: parking_lot::Mutex<Option<Instant>>,
}

pub(super) struct ThrottledTurn<'a>(MutexGuard<'a, RateLimiter>);

impl Default for ThrottledLists {
    fn default() -> Self {
        Self {
            limiter: Mutex::new(RateLimiter::new(1, Duration::ZERO)),
            last_turn_at: parking_lot::Mutex::default(),
        }
    }
}

impl ThrottledLists {
    pub async fn wait_for_turn(&self) -> ThrottledTurn<'_> {
        let limiter = self.limiter.lock().await;
        sleep_unless_zero(limiter.get_delay(Instant::now())).await;
        *self.last_turn_at.lock() = Some(Instant::now());
        ThrottledTurn(limiter)
    }

    /// What a list that is not throttled pays on top of its `cost_bytes`.
    pub fn compute_surcharge(&self, cost_bytes: u64) -> u64 {
        let is_flooded =
            (self.last_turn_at.lock()).is_some_and(|at| at.elapsed() < LIST_COST_DURATION);
        u64::from(is_flooded) * (LIST_COST_FACTOR - 1) * cost_bytes
    }
}

impl ThrottledTurn<'_> {
    /// `bytes_per_second` is the rate of all readers.
    pub fn charge_response(mut self, byte_count: u64, bytes_per_second: u64) {
        self.0.set_rate((bytes_per_second / RATE_DIVISOR).max(1));
        self.0.charge(byte_count, Instant::now());
    }
}

/// Once a throttled `connection` has a full batch, waits until its queue of fragment reads is empty.
/// A batch's reads time out together, so their refusals share one wake-up and one write.
pub(super) async fn wait_for_next_batch(connection: &ConnectionAccount) {
    let frames = &connection.anonymous_frames;
    if frames.get_capacity() - frames.get_free_bytes() > BATCH_BYTES
        && connection.throttle.is_active()
    {
        let queue_end = connection.fragment_reads.acquire();
        drop((connection.wait_in_queue(READ_QUEUE_TIMEOUT, queue_end)).await);
    }
}
