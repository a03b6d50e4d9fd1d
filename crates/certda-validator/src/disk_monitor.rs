//! Detects a failed, stalled or slow disk, with or without traffic. See journal/health-reporting.md.

use crate::validator::Validator;
use certda_core::Refusal;
use certda_net::JobClass;
use certda_store::{LogPosition, Store, StoreError};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A validator whose sync takes this long does not count toward the quorum.
const STALLED_SYNC_DURATION: Duration = Duration::from_secs(5);
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(250);
/// The disk is slow if this many consecutive probes are.
const SLOW_PROBE_COUNT: usize = 3;
/// Reads or checkpoints are stalled if none ends during this many probes. It exceeds the time for which
/// a stalled segment directory holds an ordinary read.
const STALLED_PROBE_COUNT: u32 = 10;
/// Fewer failed steps of one relocation are no problem.
const REPORTED_RELOCATION_FAILURE_COUNT: u32 = 10;

/// Why the validator's storage does not complete writes or reads.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum DiskProblem {
    #[error(transparent)]
    Refusing(StoreError),
    #[error(transparent)]
    Stalled(Stall),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Stall {
    #[error("the disk is stalled: a write and sync takes more than {STALLED_SYNC_DURATION:?}")]
    Sync,
    #[error(
        "the index's disk is stalled: a write and sync takes more than {STALLED_SYNC_DURATION:?}"
    )]
    IndexSync,
    #[error("the disk is stalled: writes are refused until a checkpoint of the index ends")]
    Checkpoint,
    #[error("the disk is stalled: no read ends")]
    Reads,
}

#[derive(Default)]
pub(crate) struct DiskMonitor {
    probes: Mutex<Probes>,
    started_read_count: AtomicU64,
    finished_read_count: Arc<AtomicU64>,
    /// The failed steps since the relocation last had no work, and the latest error.
    relocation_failures: Mutex<Option<(u32, Refusal)>>,
    /// Why the latest attempt to record the end of a recovery failed.
    pub recovery_error: Mutex<Option<StoreError>>,
}

#[derive(Default)]
struct Probes {
    pending_since: Option<Instant>,
    /// Whether the pending or the latest probe took longest on the index's disk.
    is_index_slower: bool,
    /// The latest first.
    durations: [Duration; SLOW_PROBE_COUNT],
    latest_error: Option<StoreError>,
    checkpoints: Progress<LogPosition>,
    reads: Progress<u64>,
}

/// Counts the consecutive probes at which work was pending at the same position.
#[derive(Default)]
struct Progress<T> {
    position: Option<T>,
    probe_count: u32,
}

impl<T: PartialEq> Progress<T> {
    /// `position` is `None` if no work is pending.
    fn record_position(&mut self, position: Option<T>) {
        let is_unchanged = position.is_some() && position == self.position;
        self.probe_count = u32::from(is_unchanged) * self.probe_count.saturating_add(1);
        self.position = position;
    }

    fn is_stalled(&self) -> bool {
        self.probe_count >= STALLED_PROBE_COUNT
    }
}

/// A queued or running read of fragments.
pub(crate) struct PendingRead(Arc<AtomicU64>);

impl Drop for PendingRead {
    fn drop(&mut self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

impl DiskMonitor {
    pub fn start_read(&self) -> PendingRead {
        self.started_read_count.fetch_add(1, Ordering::Relaxed);
        PendingRead(self.finished_read_count.clone())
    }

    /// `result` says whether the step had work.
    pub fn record_relocation_step(&self, result: &Result<bool, Refusal>) {
        let mut failures = self.relocation_failures.lock();
        match result {
            // A scan starts again after an error, so its first steps succeed each time.
            Ok(true) => {}
            Ok(false) => *failures = None,
            Err(error) => {
                let count = failures
                    .take()
                    .map_or(1, |(count, _)| count.saturating_add(1));
                if count == REPORTED_RELOCATION_FAILURE_COUNT {
                    tracing::warn!(%error, "relocation keeps failing");
                }
                *failures = Some((count, error.clone()));
            }
        }
    }

    pub fn find_relocation_problem(&self) -> Option<String> {
        let (count, error) = self.relocation_failures.lock().clone()?;
        (count >= REPORTED_RELOCATION_FAILURE_COUNT)
            .then(|| format!("cannot free the expired part of a segment: {error}"))
    }
}

impl Validator {
    pub(crate) async fn run_disk_probes(self: Arc<Self>) {
        let monitor = &self.health.disk;
        sleep(self.compute_phase_offset(PROBE_INTERVAL)).await;
        loop {
            sleep(PROBE_INTERVAL).await;
            let started_at = Instant::now();
            monitor.probes.lock().pending_since = Some(started_at);
            monitor.probes.lock().is_index_slower = false;
            let mut result = self.run_probe(Store::probe_disk).await;
            if self.store.has_index_disk() {
                let is_data_disk_fast = started_at.elapsed() <= SLOW_SYNC_DURATION;
                monitor.probes.lock().is_index_slower = is_data_disk_fast;
                result = result.and(self.run_probe(Store::probe_index_disk).await);
            }
            let blocking_checkpoint = self.store.get_statistics().blocking_checkpoint;
            let finished_count = monitor.finished_read_count.load(Ordering::Relaxed);
            let has_reads = monitor.started_read_count.load(Ordering::Relaxed) > finished_count;
            let mut probes = monitor.probes.lock();
            (probes.pending_since, probes.latest_error) = (None, result.err());
            probes.durations.rotate_right(1);
            probes.durations[0] = started_at.elapsed();
            probes.checkpoints.record_position(blocking_checkpoint);
            (probes.reads).record_position(has_reads.then_some(finished_count));
        }
    }

    async fn run_probe(
        &self,
        probe: fn(&Store) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let store = self.store.clone();
        let job = move || probe(&store);
        self.environment.run_job(JobClass::Commit, job).await
    }

    /// The duration of the latest probe, or the age of a pending probe or commit if that is longer.
    pub(crate) fn get_sync_duration(&self) -> Duration {
        let commit_started_at = self.log.get_pending_commit_start();
        let probes = self.health.disk.probes.lock();
        let starts = probes.pending_since.into_iter().chain(commit_started_at);
        (starts.map(|started_at| started_at.elapsed())).fold(probes.durations[0], Duration::max)
    }

    /// The one source of `problem`, `accepts_writes` and the metrics, as far as they concern storage.
    pub(crate) fn find_disk_problem(&self) -> Option<DiskProblem> {
        let statistics = self.store.get_statistics();
        let write_error =
            (statistics.write_error).or(statistics.lacks_space.then_some(StoreError::DiskFull));
        let is_sync_stalled = self.get_sync_duration() > STALLED_SYNC_DURATION;
        let probes = self.health.disk.probes.lock();
        let stalls = [
            (is_sync_stalled && probes.is_index_slower, Stall::IndexSync),
            (is_sync_stalled, Stall::Sync),
            (probes.checkpoints.is_stalled(), Stall::Checkpoint),
            (probes.reads.is_stalled(), Stall::Reads),
        ];
        let stall = stalls.into_iter().find(|(is_stalled, _)| *is_stalled);
        (write_error.or_else(|| probes.latest_error.clone()))
            .or_else(|| self.health.disk.recovery_error.lock().clone())
            .map(DiskProblem::Refusing)
            .or(stall.map(|(_, stall)| DiskProblem::Stalled(stall)))
    }

    pub(crate) fn find_disk_warning(&self) -> Option<String> {
        let duration = self.health.disk.probes.lock().durations.into_iter().min()?;
        (duration > SLOW_SYNC_DURATION).then(|| {
            let duration_ms = duration.as_millis();
            format!("the disk is slow: a write and sync takes {duration_ms} ms")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relocation_that_fails_in_every_scan_is_reported_until_it_has_no_work() {
        let monitor = DiskMonitor::default();
        for _ in 0..REPORTED_RELOCATION_FAILURE_COUNT {
            assert_eq!(monitor.find_relocation_problem(), None);
            monitor.record_relocation_step(&Err(Refusal::DiskFull));
            monitor.record_relocation_step(&Ok(true));
        }
        assert!(monitor.find_relocation_problem().unwrap().contains("full"));
        monitor.record_relocation_step(&Ok(false));
        assert_eq!(monitor.find_relocation_problem(), None);
    }
}
