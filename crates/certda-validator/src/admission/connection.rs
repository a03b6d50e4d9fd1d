//! What one connection has buffered, and how far its client lags in sending or taking those bytes.

use super::budget::ByteBudget;
use super::pool::{MemoryPool, SHARE_COUNT, Share};
use super::scheduler::ReadKind;
use certda_core::{Refusal, ValidatorIndex};
use certda_net::{ClientProgress, ConnectionOwner};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

/// For each app of a connection, in each [`Lane`]: the upload that waits for its sync, and the next one.
const GUARANTEED_FRAMES_PER_APP: usize = 2;
/// A connection's reads between the scheduler's queue and the socket, of fragments and again of
/// anything else. So nothing is read for a client that takes no responses, and a head never waits
/// behind fragments.
const READ_SLOT_COUNT: usize = 8;
/// Holds a full fragment list for each of those reads.
pub(super) const LARGE_RESPONSE_BUDGET_BYTES: usize = 10 << 20;
/// A client does not lag if it moves bytes at a rate that would empty its buffers in this time. So
/// buffers cost their holder bandwidth in proportion to their size.
const DRAIN_TIME: Duration = Duration::from_secs(4);
/// A lagging client advances if it moves its buffered bytes in this time, a write's default timeout.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(30);

/// The kinds of small frames that are counted separately, so that reads cannot delay uploads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Upload,
    LongRead,
}

pub(crate) struct ConnectionAccount {
    pub(super) id: u64,
    pub(super) pool: Arc<MemoryPool>,
    pub(super) large_responses: ByteBudget,
    /// Indexed by `ReadKind::has_fragments`.
    read_slots: [Arc<Semaphore>; 2],
    /// Each fragment read in progress holds a clone.
    fragment_read_token: Arc<()>,
    owner: Mutex<ConnectionOwner>,
    /// Has no permits. An eviction closes it.
    eviction: Semaphore,
    waker: AtomicWaker,
    /// Wakes the frame that waits for the connection's earlier ones.
    has_released: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Includes what an eviction has removed from `share_bytes`.
    buffered_bytes: usize,
    /// Indexed by [`Share`].
    share_bytes: [usize; SHARE_COUNT],
    app_count: usize,
    /// The unused guaranteed frames, indexed by [`Lane`].
    free_frame_counts: [usize; 2],
    /// No frame is read until then, because of refused requests.
    paused_until: Option<Instant>,
    /// The time and `moved_bytes` when the connection last had no large buffer.
    large_buffer_start: Option<(Instant, u64)>,
    moved_bytes: u64,
    /// Of the large responses that the connection has released.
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

impl Drop for ConnectionAccount {
    fn drop(&mut self) {
        self.pool.connections.lock().remove(&self.id);
    }
}

impl ConnectionAccount {
    pub(super) fn new(id: u64, owner: ConnectionOwner, pool: &Arc<MemoryPool>) -> Arc<Self> {
        let connection = Arc::new(Self {
            id,
            pool: pool.clone(),
            large_responses: ByteBudget::new(LARGE_RESPONSE_BUDGET_BYTES),
            read_slots: std::array::from_fn(|_| Arc::new(Semaphore::new(READ_SLOT_COUNT))),
            fragment_read_token: Arc::default(),
            owner: Mutex::new(owner),
            eviction: Semaphore::new(0),
            waker: AtomicWaker::new(),
            has_released: Notify::new(),
            state: Mutex::default(),
        });
        pool.connections
            .lock()
            .insert(id, Arc::downgrade(&connection));
        connection
    }

    /// Called for each app that proves its key on the connection.
    pub fn add_guaranteed_frames(&self) {
        let mut state = self.state.lock();
        state.app_count += 1;
        for count in &mut state.free_frame_counts {
            *count += GUARANTEED_FRAMES_PER_APP;
        }
    }

    /// Whether several apps have proved their keys on the connection.
    pub fn is_shared(&self) -> bool {
        self.state.lock().app_count > 1
    }

    pub(super) fn take_guaranteed_frame(&self, lane: Lane) -> bool {
        let count = &mut self.state.lock().free_frame_counts[lane as usize];
        count
            .checked_sub(1)
            .inspect(|rest| *count = *rest)
            .is_some()
    }

    pub(super) fn release_guaranteed_frame(&self, lane: Lane) {
        self.state.lock().free_frame_counts[lane as usize] += 1;
    }

    /// Reads no frame for `delay`.
    pub fn pause(&self, delay: Duration) {
        if !delay.is_zero() {
            self.state.lock().paused_until = Some(Instant::now() + delay);
        }
    }

    pub(super) fn can_read_frame(&self, max_buffered_bytes: usize) -> bool {
        let mut state = self.state.lock();
        state.paused_until.take_if(|until| *until <= Instant::now());
        state.paused_until.is_none() && state.buffered_bytes < max_buffered_bytes
    }

    pub(super) async fn wait_until_unpaused(&self) {
        while let Some(until) = self.get_pause_end() {
            sleep_until(until).await;
        }
    }

    fn get_pause_end(&self) -> Option<Instant> {
        (self.state.lock().paused_until).filter(|until| *until > Instant::now())
    }

    /// Calls `attempt` until it succeeds, again after each buffer that the connection releases.
    pub(super) async fn retry_after_releases<T>(&self, attempt: impl Fn() -> Option<T>) -> T {
        loop {
            if let Some(output) = attempt() {
                return output;
            }
            self.has_released.notified().await;
            self.wait_until_unpaused().await;
        }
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

    /// The connection's overcommitted buffers count as free at once, so that no other is evicted for them.
    pub(super) fn evict(&self) {
        let mut state = self.state.lock();
        self.eviction.close();
        for share in [Share::AppFrames, Share::SmallReads] {
            let byte_count = std::mem::take(&mut state.share_bytes[share as usize]);
            self.pool.release_bytes(share, byte_count);
        }
        drop(state);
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

    /// Whether the client has taken large responses of `byte_count` in all, without an eviction.
    pub(super) fn has_finished_buffers(&self, byte_count: usize) -> bool {
        self.state.lock().finished_bytes >= byte_count
    }

    pub(super) fn get_share_bytes(&self, share: Share) -> usize {
        self.state.lock().share_bytes[share as usize]
    }

    pub(super) fn get_large_buffer_start(&self) -> Option<Instant> {
        self.state.lock().large_buffer_start.map(|(at, _)| at)
    }

    pub(super) fn is_advancing(&self) -> bool {
        let state = self.state.lock();
        state
            .large_buffer_start
            .is_some_and(|(started_at, moved_bytes)| {
                let moved_share =
                    (state.moved_bytes - moved_bytes) as f64 / state.buffered_bytes as f64;
                moved_share >= started_at.elapsed().div_duration_f64(MAX_TRANSFER_TIME)
            })
    }

    /// Returns whether the buffer counts against `share`.
    pub(super) fn add_buffer(&self, share: Share, byte_count: usize) -> bool {
        let mut state = self.state.lock();
        state.buffered_bytes += byte_count;
        if share.is_overcommitted() && self.is_evicted() {
            return false;
        }
        if share.is_large() && state.share_bytes[share as usize] == 0 {
            state.large_buffer_start = Some((Instant::now(), state.moved_bytes));
        }
        state.share_bytes[share as usize] += byte_count;
        true
    }

    /// Returns the bytes that still counted against `share`.
    pub(super) fn remove_buffer(&self, share: Share, byte_count: usize) -> usize {
        let mut state = self.state.lock();
        state.buffered_bytes -= byte_count;
        let counted_bytes = byte_count.min(state.share_bytes[share as usize]);
        state.share_bytes[share as usize] -= counted_bytes;
        if share == Share::LargeResponses {
            state.finished_bytes = state.finished_bytes.saturating_add(byte_count);
        }
        drop(state);
        self.has_released.notify_one();
        counted_bytes
    }
}
