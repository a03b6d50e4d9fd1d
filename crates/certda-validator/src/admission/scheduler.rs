//! Decides which waiting job starts next. See journal/fair-scheduler.md.
//!
//! A job belongs to a class, an owner and a connection. Each class has its own slots, so that one
//! whose jobs stall blocks no other. The readers' classes share the read rate equally, the owners
//! share their class equally, and the connections share their owner's part equally.

use super::connection::ConnectionAccount;
use super::fair_queue::FairQueue;
use super::read_rate::{Cost, ReadRate};
use certda_net::ConnectionOwner;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReadKind {
    /// Answered from memory: a head, the status or a page of apps.
    Head,
    /// Certificates and index entries, from the disk.
    Metadata,
    Fragment,
    FragmentList,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WorkClass {
    Read(ReadKind),
    /// Reads of a connection that has too many in progress, and requests that it may not send.
    /// While the read rate binds, also the other lists from the address of a flood of lists.
    Excess,
    /// The check of a state certificate that anyone may send.
    Relay,
    PeerRead(ReadKind),
    /// The wait for memory for an app's large frame.
    FrameBuffer,
    /// The wait for memory for a reader's large response.
    ResponseBuffer,
    /// The same for a connection that has already taken as many bytes, which costs more than an address.
    RepeatedResponseBuffer,
}

impl WorkClass {
    /// How many jobs of the class may run at once.
    fn get_slot_count(self) -> usize {
        match self {
            Self::Read(ReadKind::Head) | Self::PeerRead(ReadKind::Head) => usize::MAX,
            // These also wait for a sync.
            Self::Read(ReadKind::Metadata) => 32,
            // Half of the read threads, which start jobs in order.
            Self::Read(_) | Self::PeerRead(_) | Self::Excess => 8,
            // Forged certificates occupy one thread.
            Self::Relay => 1,
            // A pool serves its waiters in order, so the scheduler gives it one at a time.
            Self::FrameBuffer | Self::ResponseBuffer | Self::RepeatedResponseBuffer => 1,
        }
    }

    fn uses_read_rate(self) -> bool {
        matches!(self, Self::Read(_) | Self::Excess | Self::Relay)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FlowKey {
    Class(WorkClass),
    Owner(ConnectionOwner),
    Connection(u64),
}

struct Waiter {
    class: WorkClass,
    cost: Cost,
    start_sender: oneshot::Sender<()>,
}

pub(super) struct Scheduler {
    state: Mutex<State>,
    /// Notified when jobs wait for the read rate.
    timer_request: Notify,
}

struct State {
    /// Indexed by `WorkClass::uses_read_rate`.
    queues: [FairQueue<FlowKey, Waiter>; 2],
    running_counts: BTreeMap<WorkClass, usize>,
    rate: ReadRate,
    next_id: u64,
    /// When the read rate last left jobs waiting.
    rate_limited_at: Option<Instant>,
}

/// A job's entry in the queue, and then its slot. Dropping it frees either.
pub(super) struct Job<'a> {
    scheduler: &'a Scheduler,
    class: WorkClass,
    path: [FlowKey; 3],
    id: u64,
}

impl Scheduler {
    pub fn new(rate: ReadRate) -> Self {
        let state = State {
            queues: Default::default(),
            running_counts: BTreeMap::new(),
            rate,
            next_id: 0,
            rate_limited_at: None,
        };
        Self {
            state: Mutex::new(state),
            timer_request: Notify::new(),
        }
    }

    /// See [`ReadRate::set_write_rate`].
    pub fn set_write_rate(&self, write_rate: Option<u64>) -> Option<u64> {
        self.state.lock().rate.set_write_rate(write_rate)
    }

    /// Whether the read rate has left jobs waiting within the last `duration`.
    pub fn was_rate_limited(&self, duration: Duration) -> bool {
        (self.state.lock().rate_limited_at).is_some_and(|at| at.elapsed() <= duration)
    }

    /// Waits until the job may start. `cost` is the part of its cost that is known now.
    pub async fn start_job(
        &self,
        class: WorkClass,
        connection: &ConnectionAccount,
        cost: Cost,
    ) -> Job<'_> {
        let path = [
            FlowKey::Class(class),
            FlowKey::Owner(connection.get_owner()),
            FlowKey::Connection(connection.id),
        ];
        let (start_sender, start_receiver) = oneshot::channel();
        let waiter = Waiter {
            class,
            cost,
            start_sender,
        };
        let job = {
            let mut state = self.state.lock();
            let id = state.next_id;
            state.next_id += 1;
            (state.get_queue(class)).push_item(&path, id, cost.to_bytes(), waiter);
            self.dispatch_jobs(&mut state, class.uses_read_rate());
            Job {
                scheduler: self,
                class,
                path,
                id,
            }
        };
        // Only a dispatch and the drop of `job` take the sender from the queue.
        let _ = start_receiver.await;
        job
    }

    /// Starts the jobs that wait for the read rate. Never returns.
    pub async fn run_timer(&self) {
        loop {
            self.timer_request.notified().await;
            let delay = self.state.lock().rate.get_delay();
            sleep(delay).await;
            self.dispatch_jobs(&mut self.state.lock(), true);
        }
    }

    fn dispatch_jobs(&self, state: &mut State, uses_read_rate: bool) {
        let queue = &mut state.queues[usize::from(uses_read_rate)];
        while !queue.is_empty() {
            if uses_read_rate && !state.rate.get_delay().is_zero() {
                state.rate_limited_at = Some(Instant::now());
                return self.timer_request.notify_one();
            }
            let has_free_slot = |key: &FlowKey| {
                matches!(key, FlowKey::Class(class)
                    if *state.running_counts.get(class).unwrap_or(&0) < class.get_slot_count())
            };
            let Some((_, waiter)) = queue.pop_item(&has_free_slot) else {
                return;
            };
            *state.running_counts.entry(waiter.class).or_default() += 1;
            if uses_read_rate {
                state.rate.charge(waiter.cost);
            }
            let _ = waiter.start_sender.send(());
        }
    }
}

impl State {
    fn get_queue(&mut self, class: WorkClass) -> &mut FairQueue<FlowKey, Waiter> {
        &mut self.queues[usize::from(class.uses_read_rate())]
    }
}

impl Job<'_> {
    /// Charges the rest of the job's cost, and frees its slot.
    pub fn finish(self, cost: Cost) {
        let mut state = self.scheduler.state.lock();
        (state.get_queue(self.class)).charge_path(&self.path, cost.to_bytes());
        if self.class.uses_read_rate() {
            state.rate.charge(cost);
        }
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        let waiter = state.get_queue(self.class).remove_item(&self.path, self.id);
        if waiter.is_none() {
            *state.running_counts.entry(self.class).or_default() -= 1;
            (self.scheduler).dispatch_jobs(&mut state, self.class.uses_read_rate());
        }
    }
}
