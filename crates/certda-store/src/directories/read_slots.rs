//! Limits the threads that wait for records of one segment directory, since all disks share the readers' 16.
//! See journal/bugs/stalled-directory-takes-all-threads.md.

use crate::error::SlowDirectoryError;
use parking_lot::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// Further reads wait for a slot, until one of these is slow.
const MAX_READ_COUNT: usize = 12;
/// While the directory is slow, further reads fail at once.
const MAX_SLOW_READ_COUNT: usize = 4;
const SLOW_READ_DURATION: Duration = Duration::from_millis(500);
/// A read may take that long once more for each multiple of this.
const BYTES_PER_SLOW_DURATION: f64 = (1 << 20) as f64;

#[derive(Default)]
pub(super) struct ReadSlots {
    state: Mutex<State>,
    has_free_slot: Condvar,
}

#[derive(Default)]
struct State {
    /// When each running read becomes slow.
    deadlines: Vec<Instant>,
    was_last_read_slow: bool,
    has_refused_read: bool,
}

pub(crate) struct ReadSlot<'slots> {
    slots: &'slots ReadSlots,
    deadline: Instant,
}

impl ReadSlots {
    pub fn acquire_slot(&self, byte_count: u32) -> Result<ReadSlot<'_>, SlowDirectoryError> {
        let mut state = self.state.lock();
        while state.deadlines.len() >= MAX_SLOW_READ_COUNT
            && let Some(&deadline) = state.deadlines.iter().min()
        {
            if state.was_last_read_slow || deadline <= Instant::now() {
                state.has_refused_read = true;
                return Err(SlowDirectoryError);
            }
            if state.deadlines.len() < MAX_READ_COUNT {
                break;
            }
            self.has_free_slot.wait_until(&mut state, deadline);
        }
        let factor = 1.0 + f64::from(byte_count) / BYTES_PER_SLOW_DURATION;
        let deadline = Instant::now() + SLOW_READ_DURATION.mul_f64(factor);
        state.deadlines.push(deadline);
        Ok(ReadSlot {
            slots: self,
            deadline,
        })
    }

    /// The error of the reads that were refused since the last call.
    pub fn take_problem(&self) -> Option<String> {
        std::mem::take(&mut self.state.lock().has_refused_read)
            .then(|| SlowDirectoryError.to_string())
    }
}

impl Drop for ReadSlot<'_> {
    fn drop(&mut self) {
        let mut state = self.slots.state.lock();
        if let Some(index) = state.deadlines.iter().position(|own| *own == self.deadline) {
            state.deadlines.swap_remove(index);
        }
        state.was_last_read_slow = self.deadline <= Instant::now();
        self.slots.has_free_slot.notify_one();
    }
}
