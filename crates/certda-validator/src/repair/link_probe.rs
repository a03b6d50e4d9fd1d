//! Measures this validator's link while at most `f` repairers are in a long transfer.
//!
//! Their bytes alone do not tell a narrow link from slow or faulty repairers. So the validator downloads
//! a little from all its peers, and most of that arrives at the link's rate whatever `f` of them do.
//! A probe that adds to the repairers' rate, instead of displacing it, was limited by the round trip,
//! and is repeated at twice the size.

use crate::validator::Validator;
use certda_core::{FRAGMENT_LIST_BYTES, Request, Response, to_milliseconds};
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// A tenth of what 10 Mbit/s carry before the first probe.
const MIN_PROBE_BYTES: u64 = 128 << 10;
/// A probe occupies a full link for the time since the previous one, divided by this.
const INTERVAL_DIVISOR: u32 = 16;
const MAX_PROBE_DURATION: Duration = Duration::from_millis(500);
const FIRST_INTERVAL: Duration = Duration::from_secs(1);
/// A probe with this multiple of the repairers' rate shows that they are slow, and grows no further.
const SUFFICIENT_RATE_FACTOR: u64 = 4;

pub(super) struct Probe {
    byte_count: u64,
    /// The peers' mean rate before the probe, in bytes a second.
    peer_rate: u64,
}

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

    /// Returns the probe that is due, if any. Its size follows the mean rate, since a connection that
    /// recovers from a lost packet delivers at many times the link's rate for one sample.
    pub fn take_due_probe(&mut self, byte_count: u64) -> Option<Probe> {
        if Instant::now() < self.next_probe_at {
            return None;
        }
        let duration = MAX_PROBE_DURATION.min(self.interval / INTERVAL_DIVISOR);
        self.interval *= 2;
        self.next_probe_at = Instant::now() + self.interval;
        let peer_rate = compute_rate(byte_count - self.initial_byte_count, self.started_at);
        Some(Probe {
            byte_count: MIN_PROBE_BYTES.max(peer_rate * to_milliseconds(duration) / 1000),
            peer_rate,
        })
    }
}

fn compute_rate(byte_count: u64, started_at: Instant) -> u64 {
    byte_count * 1000 / (to_milliseconds(started_at.elapsed()) + 1)
}

impl Validator {
    /// Returns a lower bound of the link's rate, in bytes a second.
    pub(super) async fn probe_link(&self, mut probe: Probe) -> u64 {
        let (traffic, mut previous_rate) = (&self.repair.peer_traffic, 0);
        loop {
            let (started_at, initial_bytes) = (Instant::now(), traffic.sum_byte_counts());
            let rate = self.download_probe_data(probe.byte_count).await;
            let peer_rate = compute_rate(traffic.sum_byte_counts() - initial_bytes, started_at);
            let is_faster_than = |other_rate: u64| 4 * rate > 5 * other_rate;
            // A liar can pause during the probe, but a full link does not carry more than before.
            let is_link_full =
                peer_rate + rate / 2 < probe.peer_rate && !is_faster_than(probe.peer_rate);
            if is_link_full
                || !is_faster_than(previous_rate)
                || rate >= SUFFICIENT_RATE_FACTOR * probe.peer_rate
            {
                return rate.max(previous_rate);
            }
            (previous_rate, probe.byte_count) = (rate, 2 * probe.byte_count);
        }
    }

    /// Requests `total_bytes` from the peers in equal parts, and returns the highest mean rate up to a
    /// response. The last `f` peers get as long again as the others took.
    async fn download_probe_data(&self, total_bytes: u64) -> u64 {
        let peers = self.shuffle_peers();
        let part_bytes = (total_bytes / peers.len().max(1) as u64).min(FRAGMENT_LIST_BYTES as u64);
        let request = Request::GetProbeData {
            byte_count: u32::try_from(part_bytes).unwrap_or(u32::MAX),
        };
        let responses = peers.into_iter().map(|peer| self.call_peer(peer, &request));
        let mut responses = FuturesUnordered::from_iter(responses);
        let (started_at, mut received_bytes, mut max_rate) = (Instant::now(), 0, 0);
        let mut record_response = |response| {
            if let Ok(Response::ProbeData(data)) = response {
                received_bytes += data.len() as u64;
                max_rate = compute_rate(received_bytes, started_at).max(max_rate);
            }
        };
        while responses.len() > self.network.thresholds().max_faulty()
            && let Some(response) = responses.next().await
        {
            record_response(response);
        }
        let deadline = Instant::now() + started_at.elapsed();
        while let Ok(Some(response)) = timeout_at(deadline, responses.next()).await {
            record_response(response);
        }
        max_rate
    }
}
