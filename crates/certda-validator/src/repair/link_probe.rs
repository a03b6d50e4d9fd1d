//! Measures this validator's link while at most `f` repairers are in a long transfer.
//!
//! Their bytes alone do not tell a narrow link from slow or faulty repairers. So the validator downloads
//! a little from all its peers, and most of that arrives at the link's rate whatever `f` of them do.

use crate::validator::Validator;
use certda_core::{Request, Response, to_milliseconds};
use futures::stream::{BoxStream, FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::Instant;

/// A tenth of what 10 Mbit/s carry before the first probe.
const MIN_PROBE_BYTES: u64 = 128 << 10;
/// A probe occupies a full link for the time since the previous one, divided by this.
const INTERVAL_DIVISOR: u32 = 16;
const MAX_PROBE_DURATION: Duration = Duration::from_millis(500);
const FIRST_INTERVAL: Duration = Duration::from_secs(1);

/// The intervals double, and the sizes with them, since a probe
/// shows a faster link only if the known rate would need several round trips for it.
pub(super) struct ProbeSchedule {
    next_probe_at: Instant,
    interval: Duration,
    started_at: Instant,
    initial_byte_count: u64,
}

impl ProbeSchedule {
    /// `byte_count` is the total of all peers in `PeerTraffic`.
    pub fn new(byte_count: u64) -> Self {
        Self {
            next_probe_at: Instant::now() + FIRST_INTERVAL,
            interval: FIRST_INTERVAL,
            started_at: Instant::now(),
            initial_byte_count: byte_count,
        }
    }

    /// Returns the size of the probe that is due, if any. It follows the mean rate, since a connection that
    /// recovers from a lost packet delivers at many times the link's rate for one sample.
    pub fn take_due_probe(&mut self, byte_count: u64) -> Option<u64> {
        if Instant::now() < self.next_probe_at {
            return None;
        }
        let duration = MAX_PROBE_DURATION.min(self.interval / INTERVAL_DIVISOR);
        self.interval *= 2;
        self.next_probe_at = Instant::now() + self.interval;
        let elapsed_ms = to_milliseconds(self.started_at.elapsed()).max(1);
        let bytes_per_ms = (byte_count - self.initial_byte_count) / elapsed_ms;
        Some(MIN_PROBE_BYTES.max(bytes_per_ms * to_milliseconds(duration)))
    }
}

impl Validator {
    /// Requests `total_bytes` from the peers in equal parts. After each response, the stream yields a
    /// lower bound of the link's rate, in bytes a second.
    pub(super) fn probe_link(&self, total_bytes: u64) -> BoxStream<'static, u64> {
        let peers = self.shuffle_peers();
        let part_bytes = total_bytes / peers.len().max(1) as u64;
        let request = Request::GetProbeData {
            byte_count: u32::try_from(part_bytes).unwrap_or(u32::MAX),
        };
        let (started_at, mut received_bytes) = (Instant::now(), 0);
        let responses = peers.into_iter().map(|peer| self.call_peer(peer, &request));
        let rates = FuturesUnordered::from_iter(responses).map(move |response| {
            if let Ok(Response::ProbeData(data)) = response {
                received_bytes += data.len() as u64;
            }
            received_bytes * 1000 / (to_milliseconds(started_at.elapsed()) + 1)
        });
        rates.boxed()
    }
}
