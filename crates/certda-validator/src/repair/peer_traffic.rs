//! Which peers are sending to this validator at their share of its link.
//!
//! A large fragment takes long on a narrow link, and its batch shows no result meanwhile. The bytes on
//! the repairer's connection tell such a batch from one that the repairer withholds.

use certda_core::{Thresholds, ValidatorIndex, to_milliseconds};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use tokio::time::Instant;

/// In bytes a second. It is the share of each of 76 connections on a link of 10 Mbit/s.
const MIN_SENDER_RATE: u64 = 16 << 10;
/// A sender must reach its share of the link's rate, divided by this.
const SHARE_DIVISOR: u64 = 5;
/// All senders together must reach the rate of a probe that competed with them, divided by this.
const PROBE_RATE_DIVISOR: u64 = 2;

/// The time that the slowest sender needs for `byte_count` bytes.
pub(super) fn compute_transfer_timeout(byte_count: u64) -> Duration {
    Duration::from_millis(byte_count.saturating_mul(1000) / MIN_SENDER_RATE)
}

/// The progress of the connection that each peer has opened, by validator index.
pub(crate) struct PeerTraffic(Vec<PeerProgress>);

#[derive(Default)]
struct PeerProgress {
    byte_count: AtomicU64,
    is_inside_frame: AtomicBool,
}

impl PeerTraffic {
    pub fn new(thresholds: Thresholds) -> Self {
        let peers = thresholds.validator_indexes();
        Self(peers.map(|_| PeerProgress::default()).collect())
    }

    pub fn record_progress(&self, peer: ValidatorIndex, byte_count: u64, is_inside_frame: bool) {
        if let Some(progress) = self.0.get(peer.to_usize()) {
            progress.byte_count.fetch_add(byte_count, Ordering::Relaxed);
            (progress.is_inside_frame).store(is_inside_frame, Ordering::Relaxed);
        }
    }

    pub fn get_byte_count(&self, peer: ValidatorIndex) -> u64 {
        (self.0.get(peer.to_usize()))
            .map_or(0, |progress| progress.byte_count.load(Ordering::Relaxed))
    }

    pub fn sum_byte_counts(&self) -> u64 {
        let byte_counts = self.0.iter().map(|progress| &progress.byte_count);
        byte_counts.map(|count| count.load(Ordering::Relaxed)).sum()
    }

    pub fn is_inside_frame(&self, peer: ValidatorIndex) -> bool {
        (self.0.get(peer.to_usize()))
            .is_some_and(|progress| progress.is_inside_frame.load(Ordering::Relaxed))
    }
}

pub(super) struct TrafficSampler {
    thresholds: Thresholds,
    byte_counts: Vec<u64>,
    sampled_at: Instant,
    /// The highest rate of a sample since more than `f` repairers last sent at once, in bytes a second.
    link_rate: u64,
    /// The same for probes. Unlike a sample's, a probe's rate cannot exceed the link's.
    pub probe_rate: u64,
}

impl TrafficSampler {
    pub fn new(thresholds: Thresholds) -> Self {
        Self {
            thresholds,
            byte_counts: vec![0; thresholds.validator_count()],
            sampled_at: Instant::now(),
            link_rate: 0,
            probe_rate: 0,
        }
    }

    /// Returns the peers that have sent at their share of the link since the previous call. `repairers`
    /// are those with an open batch.
    pub fn sample_senders(
        &mut self,
        traffic: &PeerTraffic,
        repairers: &BTreeSet<ValidatorIndex>,
    ) -> BTreeSet<ValidatorIndex> {
        let previous_at = std::mem::replace(&mut self.sampled_at, Instant::now());
        let elapsed_ms = to_milliseconds(self.sampled_at - previous_at).max(1);
        let mut rates = Vec::new();
        for (peer, previous) in (self.thresholds.validator_indexes()).zip(&mut self.byte_counts) {
            let byte_count = traffic.get_byte_count(peer);
            let rate = (byte_count - std::mem::replace(previous, byte_count)) * 1000 / elapsed_ms;
            rates.extend((rate >= MIN_SENDER_RATE).then_some((peer, rate)));
        }
        let total_rate = rates.iter().map(|(_, rate)| rate).sum();
        // A correct repairer sends as fast as it can, so the total is what the link carries now.
        let sending_repairers = rates.iter().filter(|(peer, _)| repairers.contains(peer));
        if sending_repairers.count() > self.thresholds.max_faulty() {
            (self.link_rate, self.probe_rate) = (0, 0);
        }
        self.link_rate = self.link_rate.max(total_rate);
        if total_rate < self.probe_rate / PROBE_RATE_DIVISOR {
            return BTreeSet::new();
        }
        let min_rate = self.link_rate / (SHARE_DIVISOR * rates.len().max(1) as u64);
        let senders = rates.into_iter().filter(|(_, rate)| *rate >= min_rate);
        senders.map(|(peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_more_than_f_repairers_lower_the_measured_rate() {
        let thresholds = Thresholds::new(7).unwrap();
        let (traffic, mut sampler) = (
            PeerTraffic::new(thresholds),
            TrafficSampler::new(thresholds),
        );
        let repairers = BTreeSet::from([0, 1, 2].map(ValidatorIndex));
        for (rates_kb, expected_count) in [
            ([1000, 1000, 0, 0], 2),
            ([1000, 1000, 100, 0], 2),
            ([100, 100, 0, 0], 0),
            ([100, 100, 0, 100], 0),
            ([100, 100, 100, 0], 3),
            ([100, 0, 0, 0], 1),
            ([10, 10, 10, 0], 0),
        ] {
            for (peer, rate_kb) in thresholds.validator_indexes().zip(rates_kb) {
                traffic.record_progress(peer, 1000 * rate_kb, false);
            }
            tokio::time::advance(Duration::from_secs(1)).await;
            let senders = sampler.sample_senders(&traffic, &repairers);
            assert_eq!(senders.len(), expected_count, "{rates_kb:?}");
        }
    }
}
