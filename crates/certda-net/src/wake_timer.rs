//! Measures how long a task waits in its runtime's run queue, which is where an overload of the CPU queues.

use parking_lot::Mutex;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;
use tokio::time::Instant;

/// A waker that forwards to one task's waker.
pub(crate) struct WakeTimer {
    task_waker: Waker,
    /// The first wake-up since the start of the last poll.
    woken_at: Mutex<Option<Instant>>,
}

impl WakeTimer {
    pub fn new(task_waker: Waker) -> Arc<Self> {
        Arc::new(Self {
            task_waker,
            woken_at: Mutex::default(),
        })
    }

    /// Must be called at the start of each poll. Returns the time since the wake-up that caused it.
    pub fn take_queue_time(&self) -> Duration {
        let woken_at = self.woken_at.lock().take();
        woken_at.map_or(Duration::ZERO, |time| time.elapsed())
    }
}

impl Wake for WakeTimer {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.woken_at.lock().get_or_insert_with(Instant::now);
        self.task_waker.wake_by_ref();
    }
}
