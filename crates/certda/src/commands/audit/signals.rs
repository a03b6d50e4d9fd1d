//! SIGINT and SIGTERM during a replay.

use crate::exit::ExitReason;
use anyhow::Result;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a signal, standard output may stay full for this many consecutive polls.
const MAX_BLOCKED_POLL_COUNT: u32 = 50;

/// The replay cannot poll the result while it writes to a full pipe. So a task ends the process
/// if that lasts, which leaves an export as after a kill.
pub fn listen_for_signals() -> Result<BoxStream<'static, ()>> {
    let mut signals = open_signal_stream()?;
    tokio::spawn(async move {
        signals.next().await;
        let mut blocked_count = 0;
        while blocked_count < MAX_BLOCKED_POLL_COUNT {
            sleep(OUTPUT_POLL_INTERVAL).await;
            blocked_count = if is_output_full() {
                blocked_count + 1
            } else {
                0
            };
        }
        // SAFETY: `_exit` has no preconditions. `exit_process` would wait for standard output.
        unsafe { libc::_exit(ExitReason::Unavailable as i32) }
    });
    open_signal_stream()
}

fn open_signal_stream() -> Result<BoxStream<'static, ()>> {
    let listen = |kind| {
        signal(kind).map(|mut signal| stream::poll_fn(move |context| signal.poll_recv(context)))
    };
    let signals = stream::select(
        listen(SignalKind::interrupt())?,
        listen(SignalKind::terminate())?,
    );
    Ok(signals.boxed())
}

fn is_output_full() -> bool {
    let mut descriptor = libc::pollfd {
        fd: libc::STDOUT_FILENO,
        events: libc::POLLOUT,
        revents: 0,
    };
    // SAFETY: the pointer is to one initialized `pollfd`.
    unsafe { libc::poll(&raw mut descriptor, 1, 0) == 0 }
}
