//! Decides how long a pool may leave replies unread and requests unwritten. Free of I/O.
//!
//! A wake-up or a system call costs more than the small message that causes it. A *broadcast*, one
//! request to many validators, needs no reply before it has enough of them, and concurrent
//! broadcasts can share system calls. The measurements are in journal/writer-cost.md.

use crate::MAX_NOTIFICATION_DELAY;
use crate::replies::Inbox;
use parking_lot::Mutex;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// No request waits longer than the age of the open broadcasts, divided by this.
const AGE_TO_DELAY_RATIO: u32 = 4;
/// A shorter pause costs more system calls than it saves.
const MIN_PAUSE: Duration = Duration::from_micros(100);
const MAX_PAUSE: Duration = Duration::from_millis(4);
/// Distant validators answer in bursts, which the rate so far does not predict.
const MAX_PAUSE_PER_MISSING_REPLY: Duration = Duration::from_micros(150);
/// A request waits for others if this many broadcasts are open that started within
/// `CONCURRENCY_PERIOD`. An app that posts one block at a time has fewer.
const MIN_CONCURRENT_BROADCAST_COUNT: usize = 4;
const CONCURRENCY_PERIOD: Duration = Duration::from_millis(32);
/// A notification waits for the next request if this many broadcasts started within `BUSY_PERIOD`.
/// That is more than one block takes, with its takeover.
const BUSY_BROADCAST_COUNT: usize = 8;
const BUSY_PERIOD: Duration = Duration::from_millis(160);
/// Bounds the time to select a pause. More broadcasts keep the poller busy without one.
const MAX_EXAMINED_BROADCAST_COUNT: usize = 256;

/// The progress of one broadcast.
pub(crate) struct Broadcast {
    started_at: Instant,
    /// Its replies may wait this long in any case, because the pool is busy.
    min_pause: Duration,
    first_reply_at: Option<Instant>,
    reply_count: u32,
}

impl Broadcast {
    fn new(started_at: Instant, min_pause: Duration) -> Self {
        Self {
            started_at,
            min_pause: min_pause.min(MAX_PAUSE),
            first_reply_at: None,
            reply_count: 0,
        }
    }

    pub fn record_reply(&mut self, now: Instant) {
        self.first_reply_at.get_or_insert(now);
        self.reply_count = self.reply_count.saturating_add(1);
    }

    /// The time in which half of `missing_count` replies arrive at the rate so far. It is zero if
    /// fewer than two would, so the last replies are read at once.
    fn compute_pause(&self, missing_count: usize, now: Instant) -> Duration {
        let count = u32::try_from(missing_count).unwrap_or(u32::MAX);
        let max_pause = MAX_PAUSE
            .min((now - self.started_at) / 2)
            .min(MAX_PAUSE_PER_MISSING_REPLY * count);
        let interval = (self.first_reply_at)
            .and_then(|first_at| (now - first_at).checked_div(self.reply_count - 1));
        let pause = interval.map_or(Duration::ZERO, |interval| {
            let pause = max_pause.min(interval.saturating_mul(count / 2));
            pause * u32::from(pause >= 2 * interval)
        });
        pause.max(self.min_pause)
    }
}

/// `None` if the inbox gives no reason for or against a pause: its task may be about to drop it.
fn compute_pause(inbox: &Mutex<Inbox>, now: Instant) -> Option<Duration> {
    let inbox = inbox.lock();
    let broadcast = inbox.broadcast.as_ref()?;
    match inbox.count_missing_replies() {
        Some(missing_count) => Some(broadcast.compute_pause(missing_count, now)),
        None => Some(broadcast.min_pause).filter(|pause| !pause.is_zero()),
    }
}

/// Shared by a pool's callers and its poller.
#[derive(Default)]
pub(crate) struct PollSchedule {
    /// Locked before any inbox.
    state: Mutex<State>,
    /// The calls with a future of their own. Their responses never wait.
    single_call_count: AtomicUsize,
    needs_silence_checks: AtomicBool,
    pub has_changed: Notify,
}

#[derive(Default)]
struct State {
    /// In the order of their starts.
    open_broadcasts: VecDeque<(Instant, Arc<Mutex<Inbox>>)>,
    /// Of the last `BUSY_BROADCAST_COUNT` broadcasts.
    start_times: VecDeque<Instant>,
    flush_deadlines: BTreeSet<Instant>,
    pause_end: Option<Instant>,
}

impl PollSchedule {
    /// Returns until when the requests for `inbox` may wait for others.
    pub fn add_broadcast(&self, inbox: &Arc<Mutex<Inbox>>) -> Option<Instant> {
        let mut state = self.state.lock();
        let (now, open) = (Instant::now(), &state.open_broadcasts);
        let first_index = open.partition_point(|(start, _)| now - *start > CONCURRENCY_PERIOD);
        let delay = (open.len() - first_index >= MIN_CONCURRENT_BROADCAST_COUNT)
            .then(|| (now - open[first_index].0) / AGE_TO_DELAY_RATIO);
        inbox.lock().broadcast = Some(Broadcast::new(now, delay.unwrap_or_default() / 2));
        state.open_broadcasts.push_back((now, inbox.clone()));
        if state.start_times.len() == BUSY_BROADCAST_COUNT {
            state.start_times.pop_front();
        }
        state.start_times.push_back(now);
        // tokio rounds a timer up to a millisecond.
        let deadline = now + delay.filter(|delay| delay.as_millis() > 0)?;
        let earlier_deadline = state.flush_deadlines.range(now..deadline).next().copied();
        Some(self.add_flush_deadline(&mut state, earlier_deadline.unwrap_or(deadline)))
    }

    pub fn remove_broadcast(&self, inbox: &Arc<Mutex<Inbox>>) {
        let open = &mut self.state.lock().open_broadcasts;
        if let Some(index) = open.iter().position(|(_, own)| Arc::ptr_eq(own, inbox)) {
            open.remove(index);
        }
    }

    /// Returns until when a one-way request may wait for the next request.
    pub fn select_notification_deadline(&self) -> Option<Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let times = &state.start_times;
        if times.len() < BUSY_BROADCAST_COUNT || now - times[0] > BUSY_PERIOD {
            return None;
        }
        // Sharing a deadline bounds the poller's passes.
        let deadline = now + MAX_NOTIFICATION_DELAY;
        let recent = (state.flush_deadlines.last().copied())
            .filter(|last| *last > deadline - MAX_NOTIFICATION_DELAY / AGE_TO_DELAY_RATIO);
        Some(self.add_flush_deadline(&mut state, recent.unwrap_or(deadline)))
    }

    fn add_flush_deadline(&self, state: &mut State, deadline: Instant) -> Instant {
        let deadlines = &mut state.flush_deadlines;
        if deadlines.insert(deadline) && deadlines.first() == Some(&deadline) {
            self.has_changed.notify_one();
        }
        deadline
    }

    /// Removes the deadlines up to `now`. Returns whether there were any, and the next one.
    pub fn take_flush_deadlines(&self, now: Instant) -> (bool, Option<Instant>) {
        let deadlines = &mut self.state.lock().flush_deadlines;
        let is_due = deadlines.first().is_some_and(|first| *first <= now);
        deadlines.retain(|deadline| *deadline > now);
        (is_due, deadlines.first().copied())
    }

    /// How long the poller ignores its sockets. Unless it `has_read`, it waits for the next message.
    pub fn select_pause(&self, has_read: bool) -> Option<Duration> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let open = &state.open_broadcasts;
        let may_pause =
            has_read && !self.has_single_calls() && open.len() <= MAX_EXAMINED_BROADCAST_COUNT;
        let pauses = (open.iter().take_while(|_| may_pause))
            .filter_map(|(_, inbox)| compute_pause(inbox, now));
        let pause = pauses.min().filter(|pause| *pause >= MIN_PAUSE);
        state.pause_end = pause.map(|pause| now + pause);
        pause
    }

    /// Ends a pause that is too long for the task which has just begun to wait for `inbox`.
    pub fn limit_pause(&self, inbox: &Mutex<Inbox>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        self.end_pause_if(&mut state, |end| {
            end > now + compute_pause(inbox, now).unwrap_or_default()
        });
    }

    fn end_pause_if(&self, state: &mut State, is_too_late: impl FnOnce(Instant) -> bool) {
        if state.pause_end.take_if(|end| is_too_late(*end)).is_some() {
            self.has_changed.notify_one();
        }
    }

    pub fn begin_single_call(&self) {
        if self.single_call_count.fetch_add(1, SeqCst) == 0 {
            self.end_pause_if(&mut self.state.lock(), |_| true);
        }
    }

    pub fn end_single_call(&self) {
        self.single_call_count.fetch_sub(1, SeqCst);
    }

    pub fn has_single_calls(&self) -> bool {
        self.single_call_count.load(SeqCst) > 0
    }

    pub fn start_silence_checks(&self) {
        if !self.needs_silence_checks() && !self.needs_silence_checks.swap(true, SeqCst) {
            self.has_changed.notify_one();
        }
    }

    /// Precedes a check, so that a call which the check misses starts them again.
    pub fn stop_silence_checks(&self) {
        self.needs_silence_checks.store(false, SeqCst);
    }

    pub fn needs_silence_checks(&self) -> bool {
        self.needs_silence_checks.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Reads replies that arrive from `first_us` on, `interval_us` apart, as the poller does. Returns
    /// its wake-ups, and how long the last needed reply was left unread.
    fn simulate_reads(needed_count: usize, first_us: u64, interval_us: u64) -> (usize, Duration) {
        let started_at = Instant::now();
        let get_arrival = |index: usize| {
            started_at + Duration::from_micros(first_us + interval_us * index as u64)
        };
        let mut broadcast = Broadcast::new(started_at, Duration::ZERO);
        let (mut now, mut read_count) = (get_arrival(0), 0);
        for wake_count in 1.. {
            let earlier_count = read_count;
            while get_arrival(read_count) <= now {
                broadcast.record_reply(now);
                read_count += 1;
            }
            if read_count >= needed_count {
                return (wake_count, now - get_arrival(needed_count - 1));
            }
            let pause = broadcast.compute_pause(needed_count - read_count, now);
            let is_paused = read_count > earlier_count && pause >= MIN_PAUSE;
            now = if is_paused {
                now + pause
            } else {
                get_arrival(read_count)
            };
        }
        unreachable!()
    }

    #[test]
    fn a_quorum_takes_few_wake_ups_and_is_read_at_once() {
        for (first_us, interval_us) in [(1000, 20), (5000, 80), (2000, 150), (60_000, 100)] {
            let (wake_count, delay) = simulate_reads(67, first_us, interval_us);
            assert!(wake_count <= 14, "{wake_count} at {interval_us} us");
            assert_eq!(delay, Duration::ZERO);
        }
    }

    #[test]
    fn sparse_replies_and_small_quorums_get_no_pause() {
        assert_eq!(simulate_reads(67, 1000, 3000), (67, Duration::ZERO));
        assert_eq!(simulate_reads(3, 5000, 100), (3, Duration::ZERO));
    }

    async fn start_broadcasts(schedule: &PollSchedule, count: usize) -> Vec<Option<Instant>> {
        let mut deadlines = Vec::new();
        for _ in 0..count {
            advance(4 * MILLISECOND).await;
            deadlines.push(schedule.add_broadcast(&Arc::default()));
        }
        deadlines
    }

    #[tokio::test(start_paused = true)]
    async fn one_block_at_a_time_is_never_deferred() {
        let schedule = PollSchedule::default();
        for _ in 0..3 {
            // The two-call flow has three broadcasts, and its last block's may still be open.
            assert_eq!(start_broadcasts(&schedule, 4).await, [None; 4]);
            assert_eq!(schedule.select_notification_deadline(), None);
            advance(200 * MILLISECOND).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_broadcast_whose_task_does_not_wait_starts_no_pause() {
        let (schedule, inbox) = (PollSchedule::default(), Arc::default());
        schedule.add_broadcast(&inbox);
        for _ in 0..20 {
            advance(MILLISECOND).await;
            let mut inbox = inbox.lock();
            (inbox.broadcast.as_mut().unwrap()).record_reply(Instant::now());
        }
        assert_eq!(schedule.select_pause(true), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_pool_defers_frames_for_a_bounded_time() {
        let schedule = PollSchedule::default();
        start_broadcasts(&schedule, 20).await;
        let deadlines = start_broadcasts(&schedule, 20).await;
        let distinct: BTreeSet<_> = deadlines.iter().map(|own| own.unwrap()).collect();
        assert!(distinct.len() <= 10);
        let now = Instant::now();
        assert!(*distinct.last().unwrap() <= now + CONCURRENCY_PERIOD / AGE_TO_DELAY_RATIO);
        let deadline = schedule.select_notification_deadline();
        assert_eq!(deadline, Some(now + MAX_NOTIFICATION_DELAY));
    }

    #[tokio::test(start_paused = true)]
    async fn a_single_call_ends_a_pause_and_prevents_the_next() {
        let schedule = PollSchedule::default();
        start_broadcasts(&schedule, 20).await;
        assert!(schedule.select_pause(true).is_some());
        schedule.begin_single_call();
        assert_eq!(schedule.state.lock().pause_end, None);
        assert_eq!(schedule.select_pause(true), None);
        schedule.end_single_call();
        assert!(schedule.select_pause(true).is_some());
    }
}
