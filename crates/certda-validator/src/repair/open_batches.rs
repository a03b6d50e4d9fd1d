//! The batches that a validator has requested, and which of them are late.
//!
//! A batch is late while its repairer has been silent for much longer than repairers usually are. The
//! time in which it sends at its share of the link does not count. A late batch leaves the window, and
//! keeps its blobs until the link has capacity for a second copy of them.

use super::link_probe::{Probe, ProbeSchedule};
use super::peer_traffic::{PeerTraffic, TrafficSampler};
use certda_core::{BlobId, Thresholds, ValidatorIndex};
use futures::future::AbortHandle;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A request ends when its repairer has been silent for this long, unless more than `f` are late.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// A batch whose fragments take this long to arrive shows that the link is full.
const LONG_TRANSFER_DURATION: Duration = Duration::from_secs(1);
/// The sign of a full link must outlast the start of the next batches, and a retransmission timeout.
const FULL_LINK_TTL: Duration = Duration::from_secs(3);

pub(super) struct OpenBatch {
    pub repairer: ValidatorIndex,
    /// Empty once they are released to other repairers.
    pub blob_ids: Vec<BlobId>,
    pub started_at: Instant,
    pub was_late: bool,
    is_late: bool,
    /// The first and the latest sample in which the repairer was sending.
    transfer: Option<(Instant, Instant)>,
    /// The repairer's count in `PeerTraffic` at the start.
    initial_byte_count: u64,
    request: AbortHandle,
}

impl OpenBatch {
    /// The time until the repairer began to send, which does not depend on the requester's link.
    pub fn compute_response_time(&self) -> Duration {
        self.transfer.map_or_else(Instant::now, |(first, _)| first) - self.started_at
    }

    pub fn has_long_transfer(&self) -> bool {
        (self.transfer).is_some_and(|(first, latest)| latest - first >= LONG_TRANSFER_DURATION)
    }

    /// A connection that loses packets on a full link pauses, and its pauses grow with the transfer.
    fn may_resume(&self, traffic: &PeerTraffic) -> bool {
        traffic.is_inside_frame(self.repairer)
            && (self.transfer).is_some_and(|(first, latest)| latest.elapsed() < latest - first)
    }

    fn is_released(&self) -> bool {
        self.blob_ids.is_empty()
    }
}

pub(super) struct OpenBatches {
    batches: BTreeMap<u64, OpenBatch>,
    next_id: u64,
    own_index: ValidatorIndex,
    max_faulty: usize,
    /// Further bytes from a repairer cannot be those of its batches, and are no progress.
    max_transfer_bytes: u64,
    sampler: TrafficSampler,
    pub next_sample_at: Instant,
    late_repairers: BTreeSet<ValidatorIndex>,
    /// The latest sample in which a long transfer continued.
    link_full_at: Option<Instant>,
    /// The repairers that have had a long transfer since the link became full.
    long_senders: BTreeSet<ValidatorIndex>,
    probes: ProbeSchedule,
}

impl OpenBatches {
    pub fn new(thresholds: Thresholds, own_index: ValidatorIndex, max_transfer_bytes: u64) -> Self {
        Self {
            batches: BTreeMap::new(),
            next_id: 0,
            own_index,
            max_faulty: thresholds.max_faulty(),
            max_transfer_bytes,
            sampler: TrafficSampler::new(thresholds),
            next_sample_at: Instant::now(),
            late_repairers: BTreeSet::new(),
            link_full_at: None,
            long_senders: BTreeSet::new(),
            probes: ProbeSchedule::new(0),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Returns the id for [`Self::remove_batch`].
    pub fn insert_batch(
        &mut self,
        repairer: ValidatorIndex,
        blob_ids: Vec<BlobId>,
        request: AbortHandle,
        traffic: &PeerTraffic,
    ) -> u64 {
        // The link may have changed since the previous repair.
        if self.is_empty() {
            self.sampler.probe_rate = 0;
        }
        let batch = OpenBatch {
            repairer,
            blob_ids,
            started_at: Instant::now(),
            was_late: false,
            is_late: false,
            transfer: None,
            initial_byte_count: traffic.get_byte_count(repairer),
            request,
        };
        self.next_id += 1;
        self.batches.insert(self.next_id, batch);
        self.next_id
    }

    pub fn remove_batch(&mut self, id: u64) -> Option<OpenBatch> {
        let batch = self.batches.remove(&id);
        self.update_late_repairers();
        batch
    }

    fn update_late_repairers(&mut self) {
        let late = self.batches.values().filter(|batch| batch.is_late);
        self.late_repairers = late.map(|batch| batch.repairer).collect();
    }

    pub fn is_repairer_late(&self, repairer: ValidatorIndex) -> bool {
        self.late_repairers.contains(&repairer)
    }

    /// More than `f` late repairers include a correct one, so others would be no faster.
    fn is_delay_shared(&self) -> bool {
        self.late_repairers.len() > self.max_faulty
    }

    /// The batches that count against the window.
    pub fn count_active_batches(&self) -> usize {
        let is_active =
            |batch: &&OpenBatch| !batch.is_late || (self.is_delay_shared() && !batch.is_released());
        self.batches.values().filter(is_active).count()
    }

    pub fn is_link_full(&self) -> bool {
        !self.is_empty()
            && (self.link_full_at).is_some_and(|instant| instant.elapsed() < FULL_LINK_TTL)
    }

    /// Call it after each sample. Returns a probe, if one is due because `f` faulty repairers
    /// could have caused the sign of a full link.
    pub fn take_due_probe(&mut self, traffic: &PeerTraffic) -> Option<Probe> {
        let byte_count = traffic.sum_byte_counts();
        if !self.is_link_full() {
            self.probes = ProbeSchedule::new(byte_count);
            self.long_senders.clear();
        } else if self.long_senders.len() > self.max_faulty {
            // One of them is correct, and has raised the rate as far as the link allows.
            return None;
        }
        self.probes.take_due_probe(byte_count)
    }

    /// `rate` is in bytes a second.
    pub fn record_probe_rate(&mut self, rate: u64) {
        self.sampler.probe_rate = self.sampler.probe_rate.max(rate);
    }

    /// Each blob that is not released, with its repairer.
    pub fn list_requested_blobs(&self) -> BTreeSet<(ValidatorIndex, BlobId)> {
        let list_blobs = |batch: &OpenBatch| {
            Vec::from_iter(batch.blob_ids.iter().map(|id| (batch.repairer, *id)))
        };
        self.batches.values().flat_map(list_blobs).collect()
    }

    /// Whether a peer is still expected to deliver a batch.
    pub fn is_awaiting_peer(&self) -> bool {
        (self.batches.values())
            .any(|batch| batch.repairer != self.own_index && !batch.is_released())
    }

    /// Marks as late the batches whose repairers have been silent for `max_silence`, and ends the
    /// requests past `SILENCE_TIMEOUT`. Returns the repairer of each batch that is late for the first time.
    pub fn sample_progress(
        &mut self,
        traffic: &PeerTraffic,
        max_silence: Duration,
    ) -> Vec<ValidatorIndex> {
        let repairers = self.batches.values().map(|batch| batch.repairer).collect();
        let senders = self.sampler.sample_senders(traffic, &repairers);
        let now = Instant::now();
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let (mut newly_late, is_delay_shared) = (Vec::new(), self.is_delay_shared());
        // This validator is the last resort, so nothing takes over from it.
        for batch in (self.batches.values_mut()).filter(|batch| batch.repairer != self.own_index) {
            let byte_count = traffic.get_byte_count(batch.repairer) - batch.initial_byte_count;
            if senders.contains(&batch.repairer)
                && (1..=self.max_transfer_bytes).contains(&byte_count)
            {
                batch.transfer = Some((batch.transfer.map_or(now, |(first, _)| first), now));
                if batch.has_long_transfer() {
                    self.link_full_at = Some(now);
                    self.long_senders.insert(batch.repairer);
                }
            }
            let silence = now
                - batch
                    .transfer
                    .map_or(batch.started_at, |(_, latest)| latest);
            if silence >= SILENCE_TIMEOUT && !is_delay_shared {
                batch.request.abort();
            }
            batch.is_late = silence >= max_silence;
            if batch.is_late && !std::mem::replace(&mut batch.was_late, true) {
                newly_late.push(batch.repairer);
            }
        }
        self.update_late_repairers();
        newly_late
    }

    /// Takes the blobs of the late batches, with their repairers, unless a second request for them would
    /// only wait in the same queue.
    pub fn release_late_blobs(
        &mut self,
        traffic: &PeerTraffic,
    ) -> Vec<(ValidatorIndex, Vec<BlobId>)> {
        if self.is_delay_shared() || self.is_link_full() {
            return Vec::new();
        }
        (self.batches.values_mut())
            .filter(|batch| batch.is_late && !batch.is_released() && !batch.may_resume(traffic))
            .map(|batch| (batch.repairer, std::mem::take(&mut batch.blob_ids)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_transfer_that_pauses_keeps_its_blobs_for_as_long_as_it_had_run() {
        let (thresholds, repairer) = (Thresholds::new(4).unwrap(), ValidatorIndex(1));
        let traffic = PeerTraffic::new(thresholds);
        let mut batches = OpenBatches::new(thresholds, ValidatorIndex(0), u64::MAX);
        let (request, _) = AbortHandle::new_pair();
        batches.insert_batch(repairer, vec![BlobId::ZERO], request, &traffic);
        // The repairer sends in seconds 1 to 10, so its transfer has a span of 9 s.
        for second in 1..=19 {
            tokio::time::advance(Duration::from_secs(1)).await;
            traffic.record_progress(repairer, if second <= 10 { 100_000 } else { 0 }, true);
            batches.sample_progress(&traffic, Duration::from_secs(1));
            assert_eq!(batches.is_repairer_late(repairer), second > 10);
            assert_eq!(
                batches.release_late_blobs(&traffic).len(),
                usize::from(second == 19)
            );
        }
    }

    /// The liar sends `liar_rate` bytes a second for a minute, and a probe gets the rest of 10 Mbit/s.
    async fn is_liar_late(liar_rate: u64) -> bool {
        let (thresholds, liar) = (Thresholds::new(4).unwrap(), ValidatorIndex(1));
        let traffic = PeerTraffic::new(thresholds);
        let mut batches = OpenBatches::new(thresholds, ValidatorIndex(0), 148 << 20);
        let (request, _) = AbortHandle::new_pair();
        batches.insert_batch(liar, vec![BlobId::ZERO], request, &traffic);
        batches.record_probe_rate(1_250_000 - liar_rate);
        for _ in 0..60 {
            tokio::time::advance(Duration::from_secs(1)).await;
            traffic.record_progress(liar, liar_rate, true);
            batches.sample_progress(&traffic, Duration::from_secs(1));
        }
        batches.is_repairer_late(liar)
    }

    #[tokio::test(start_paused = true)]
    async fn a_liar_that_uses_a_quarter_of_a_narrow_link_loses_its_batch() {
        assert!(is_liar_late(1_250_000 / 4).await);
    }

    /// The requester does not know the fragment's size, so any bytes up to the limit count as progress.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: a liar with half of the link keeps its batch")]
    async fn known_issue_a_liar_that_fills_a_narrow_link_loses_its_batch() {
        assert!(
            is_liar_late(1_250_000 / 2).await,
            "known issue: a liar with half of the link keeps its batch"
        );
    }
}
