//! Keeps a fragment to one round trip on a distant link, without privileges or system settings.
//!
//! A fragment is larger than TCP's initial window, to which CUBIC returns after an idle second. BBR
//! keeps its window, but paces the fragment over a third of a round trip. The measurements are in
//! `journal/tcp-idle-restart.md`.

use rustix::net::sockopt::set_tcp_congestion;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// Below this round-trip time, the delay that a strategy saves is not worth its system calls.
const MIN_DISTANT_RTT: Duration = Duration::from_millis(10);
/// Smaller writes fit in the initial window, and are paced only briefly.
pub(crate) const LARGE_WRITE_BYTES: usize = 8 << 10;
/// At this pacing rate a fragment takes a sixteenth of a round trip, so BBR is left alone.
const SUFFICIENT_BYTES_PER_RTT: u64 = 256 << 10;
/// Linux restarts the window after an idle time of one round trip plus at least 200 ms.
const KEEP_WARM_BASE_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WindowStrategy {
    /// The peer is near.
    None,
    /// BBR, with [`raise_pacing_rate`] before each large write.
    RestartBbr,
    /// BBR is not permitted, so a client sends an empty frame at this interval while it is in use.
    KeepWarm { interval: Duration },
}

/// Switches `socket` to BBR if that is permitted, and chooses by the handshake's round-trip time.
pub(crate) fn select_window_strategy(socket: &impl AsFd) -> WindowStrategy {
    let rtt = get_min_rtt(socket);
    let uses_bbr = set_tcp_congestion(socket, "bbr").is_ok();
    if rtt < MIN_DISTANT_RTT {
        WindowStrategy::None
    } else if uses_bbr {
        WindowStrategy::RestartBbr
    } else {
        let interval = KEEP_WARM_BASE_INTERVAL + rtt;
        WindowStrategy::KeepWarm { interval }
    }
}

/// Restarts BBR on an idle socket, if that raises its pacing rate.
///
/// BBR paces at 2.89 times the delivery rate, which for one fragment a round trip reflects the
/// application and not the link. A restart sets the rate to 2.89 windows a round trip instead. The
/// window itself, and the reaction to loss, are unchanged.
pub(crate) fn raise_pacing_rate(socket: &impl AsFd) {
    let info = get_tcp_info(socket);
    let bytes_per_rtt = info.tcpi_pacing_rate.saturating_mul(info.tcpi_rtt.into()) / 1_000_000;
    let window_bytes = u64::from(info.tcpi_snd_cwnd) * u64::from(info.tcpi_snd_mss);
    if info.tcpi_unacked == 0 && bytes_per_rtt < SUFFICIENT_BYTES_PER_RTT.min(window_bytes / 2 * 5)
    {
        let _ = set_tcp_congestion(socket, "reno").and_then(|()| set_tcp_congestion(socket, "bbr"));
    }
}

pub(crate) fn get_min_rtt(socket: &impl AsFd) -> Duration {
    Duration::from_micros(get_tcp_info(socket).tcpi_min_rtt.into())
}

/// Fields that the kernel does not report are zero.
fn get_tcp_info(socket: &impl AsFd) -> libc::tcp_info {
    let mut length = libc::socklen_t::try_from(size_of::<libc::tcp_info>()).unwrap_or(0);
    // SAFETY: `tcp_info` consists of integers, so any bytes are valid. The descriptor is open, and
    // the kernel writes at most `length` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, pointer) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut length,
        );
        info
    }
}
