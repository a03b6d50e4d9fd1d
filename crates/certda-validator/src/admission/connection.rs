//! What one connection has buffered, and how far its client lags in sending or taking those bytes.

use super::budget::ByteBudget;
use super::scheduler::ReadKind;
use certda_core::{Refusal, ValidatorIndex};
use certda_net::{ClientProgress, ConnectionOwner};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// For the requests of an anonymous connection that are in progress: about 250 small ones. Past it,
/// the connection is not read.
const ANONYMOUS_BUDGET_BYTES: usize = 512 << 10;
/// A connection's reads between the scheduler's queue and the socket, of fragments and again of
/// anything else. So nothing is read for a client that takes no responses, and a head never waits
/// behind fragments.
const READ_SLOT_COUNT: usize = 8;
/// Holds a full fragment list for each of those reads.
pub(super) const LARGE_RESPONSE_BUDGET_BYTES: usize = 10 << 20;
/// A client does not lag if it moves bytes at a rate that would empty its buffers in this time. So
/// buffers cost their holder bandwidth in proportion to their size.
const DRAIN_TIME: Duration = Duration::from_secs(4);

pub(crate) struct ConnectionAccount {
    pub(super) id: u64,
    pub(super) anonymous_frames: ByteBudget,
    pub(super) large_responses: ByteBudget,
    /// Indexed by `ReadKind::has_fragments`.
    read_slots: [Arc<Semaphore>; 2],
    /// Each fragment read in progress holds a clone.
    fragment_read_token: Arc<()>,
    owner: Mutex<ConnectionOwner>,
    /// Has no permits. An eviction closes it.
    eviction: Semaphore,
    waker: AtomicWaker,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    buffered_bytes: usize,
    moved_bytes: u64,
    /// Of the large buffers that the connection has released.
    finished_bytes: usize,
    /// Up to `waiting_since`.
    lag: Duration,
    /// The time of the last report, if the connection has waited for its client since.
    waiting_since: Option<Instant>,
}

impl State {
    fn get_lag(&self) -> Duration {
        self.lag + (self.waiting_since).map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl ConnectionAccount {
    pub(super) fn new(id: u64, owner: ConnectionOwner) -> Arc<Self> {
        Arc::new(Self {
            id,
            anonymous_frames: ByteBudget::new(ANONYMOUS_BUDGET_BYTES),
            large_responses: ByteBudget::new(LARGE_RESPONSE_BUDGET_BYTES),
            read_slots: std::array::from_fn(|_| Arc::new(Semaphore::new(READ_SLOT_COUNT))),
            fragment_read_token: Arc::default(),
            owner: Mutex::new(owner),
            eviction: Semaphore::new(0),
            waker: AtomicWaker::new(),
            state: Mutex::default(),
        })
    }

    pub fn get_owner(&self) -> ConnectionOwner {
        *self.owner.lock()
    }

    pub fn set_owner(&self, owner: ConnectionOwner) {
        *self.owner.lock() = owner;
    }

    pub fn get_peer(&self) -> Option<ValidatorIndex> {
        match self.get_owner() {
            ConnectionOwner::Peer(peer) => Some(peer),
            _ => None,
        }
    }

    pub(super) fn get_read_slots(&self, kind: ReadKind) -> &Arc<Semaphore> {
        &self.read_slots[usize::from(kind.has_fragments())]
    }

    /// The read is in `count_fragment_reads` until the result is dropped.
    pub(super) fn track_fragment_read(&self) -> Arc<()> {
        self.fragment_read_token.clone()
    }

    pub(super) fn count_fragment_reads(&self) -> usize {
        Arc::strong_count(&self.fragment_read_token) - 1
    }

    /// Records `progress`. Ready once the connection is evicted.
    pub fn poll_eviction(&self, context: &mut Context<'_>, progress: ClientProgress) -> Poll<()> {
        self.waker.register(context.waker());
        let mut state = self.state.lock();
        state.moved_bytes += progress.moved_bytes;
        if state.buffered_bytes == 0 {
            (state.lag, state.waiting_since) = (Duration::ZERO, None);
        } else {
            let moved_share = progress.moved_bytes as f64 / state.buffered_bytes as f64;
            let credit = DRAIN_TIME.mul_f64(moved_share.min(1.0));
            state.lag = state.get_lag().saturating_sub(credit);
            state.waiting_since = progress.is_waiting.then(Instant::now);
        }
        if self.is_evicted() {
            return Poll::Ready(());
        }
        Poll::Pending
    }

    /// Waits for `admission` for at most `max_delay`. An eviction ends the wait, because the
    /// connection's requests count against no pool afterwards.
    pub async fn wait_in_queue<T>(
        &self,
        max_delay: Duration,
        admission: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            _ = self.eviction.acquire() => Err(Refusal::Overloaded),
            result = timeout(max_delay, admission) => result.map_err(|_| Refusal::Overloaded),
        }
    }

    pub(super) fn evict(&self) {
        self.eviction.close();
        self.waker.wake();
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.eviction.is_closed()
    }

    /// The time that the connection has waited for its client, less the credit for moved bytes.
    pub(super) fn get_lag(&self) -> Duration {
        self.state.lock().get_lag()
    }

    pub(super) fn get_buffered_bytes(&self) -> usize {
        self.state.lock().buffered_bytes
    }

    /// The bytes that the client has sent and taken since it connected.
    pub(super) fn get_moved_bytes(&self) -> u64 {
        self.state.lock().moved_bytes
    }

    /// Whether the client has finished large buffers of `byte_count` in all, without an eviction.
    pub(super) fn has_finished_buffers(&self, byte_count: usize) -> bool {
        self.state.lock().finished_bytes >= byte_count
    }

    pub(super) fn record_finished_buffer(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.finished_bytes = state.finished_bytes.saturating_add(byte_count);
    }

    pub(super) fn add_buffer(&self, byte_count: usize) {
        self.state.lock().buffered_bytes += byte_count;
    }

    pub(super) fn remove_buffer(&self, byte_count: usize) {
        self.state.lock().buffered_bytes -= byte_count;
    }
}
