//! Keeps a server running while the consumer of its standard error is stalled.
//!
//! One thread writes the log. A caller waits briefly for its line, so that an abort loses none.

use parking_lot::{Condvar, Mutex, MutexGuard};
use std::io::{self, Write, stderr};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
const LINE_TIMEOUT: Duration = Duration::from_millis(20);
/// How long no caller waits after one has reached `LINE_TIMEOUT`.
const STALL_DURATION: Duration = Duration::from_secs(10);
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: LazyLock<LogQueue> = LazyLock::new(LogQueue::default);

#[derive(Default)]
struct LogQueue {
    state: Mutex<QueueState>,
    /// Notified when bytes are queued or written.
    change: Condvar,
}

#[derive(Default)]
struct QueueState {
    is_enabled: bool,
    bytes: Vec<u8>,
    /// Totals since the start.
    queued_byte_count: u64,
    written_byte_count: u64,
    dropped_line_count: u64,
    stalled_at: Option<Instant>,
}

/// From now on a [`LogWriter`] never blocks. Call it once, in a server.
pub fn enable_log_queue() -> io::Result<()> {
    let builder = std::thread::Builder::new().name("certda-log".to_owned());
    builder.spawn(write_queued_lines)?;
    QUEUE.state.lock().is_enabled = true;
    Ok(())
}

/// Gives the queued lines a bounded time to be written, before the process ends.
pub fn flush_log_queue() {
    wait_until_written(&mut QUEUE.state.lock(), EXIT_TIMEOUT);
}

/// Returns whether all that is queued now was written within `timeout`.
fn wait_until_written(state: &mut MutexGuard<'_, QueueState>, timeout: Duration) -> bool {
    let byte_count = state.queued_byte_count;
    let is_unwritten = |state: &mut QueueState| state.written_byte_count < byte_count;
    !(QUEUE.change.wait_while_for(state, is_unwritten, timeout)).timed_out()
}

fn write_queued_lines() {
    let mut state = QUEUE.state.lock();
    loop {
        (QUEUE.change).wait_while(&mut state, |state| state.bytes.is_empty());
        let bytes = std::mem::take(&mut state.bytes);
        let _ = MutexGuard::unlocked(&mut state, || stderr().write_all(&bytes));
        state.written_byte_count += bytes.len() as u64;
        QUEUE.change.notify_all();
        let line_count = std::mem::take(&mut state.dropped_line_count);
        if line_count > 0 {
            MutexGuard::unlocked(&mut state, || {
                tracing::warn!(
                    line_count,
                    "dropped log lines while standard error was blocked"
                );
            });
        }
    }
}

/// Standard error, through the queue if that is enabled. Each write must be a whole line.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = QUEUE.state.lock();
        if !state.is_enabled {
            drop(state);
            stderr().write_all(line)?;
        } else if state.bytes.len() >= MAX_QUEUED_BYTES {
            state.dropped_line_count += 1;
        } else {
            state.bytes.extend_from_slice(line);
            state.queued_byte_count += line.len() as u64;
            QUEUE.change.notify_all();
            let is_stalled = (state.stalled_at).is_some_and(|time| time.elapsed() < STALL_DURATION);
            if !is_stalled && !wait_until_written(&mut state, LINE_TIMEOUT) {
                state.stalled_at = Some(Instant::now());
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
