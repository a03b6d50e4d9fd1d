//! Lets an idle runtime sleep outside `epoll_wait`, where an arriving message does not wake it.
//!
//! A wake-up costs more CPU than the message that causes it. See journal/write-path.md.

use parking_lot::{Condvar, Mutex};
use std::cell::Cell;
use std::time::{Duration, Instant};

/// tokio rounds a timer up to this. Polling earlier would take a second sleep for the timer.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

static STATE: Mutex<State> = Mutex::new(State {
    deadline: None,
    finished_job_count: 0,
});
static JOB_FINISHED: Condvar = Condvar::new();

thread_local! {
    /// Every worker must react to every job, since tokio may have picked any of them for its result.
    static OBSERVED_JOB_COUNT: Cell<u64> = const { Cell::new(0) };
}

struct State {
    deadline: Option<Instant>,
    finished_job_count: u64,
}

pub(crate) fn set_deadline(deadline: Instant) {
    let mut state = STATE.lock();
    state.deadline = Some(deadline + TIMER_RESOLUTION);
    // The jobs so far have woken their tasks, which this thread runs before it parks.
    OBSERVED_JOB_COUNT.set(state.finished_job_count);
}

pub(crate) fn report_finished_job() {
    STATE.lock().finished_job_count += 1;
    JOB_FINISHED.notify_all();
}

/// For a runtime's `on_thread_park`. Blocks until a job finishes, or until the deadline of the last
/// [`crate::Environment::defer_polling`].
pub fn wait_before_polling() {
    let mut state = STATE.lock();
    if let Some(deadline) = state.deadline.filter(|deadline| Instant::now() < *deadline) {
        let is_unchanged = |state: &mut State| state.finished_job_count == OBSERVED_JOB_COUNT.get();
        JOB_FINISHED.wait_while_until(&mut state, is_unchanged, deadline);
    }
    OBSERVED_JOB_COUNT.set(state.finished_job_count);
}
