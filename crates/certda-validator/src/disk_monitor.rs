//! Detects a failed, stalled or slow disk, with or without traffic. See journal/health-reporting.md.

use crate::validator::Validator;
use certda_net::JobClass;
use certda_store::StoreError;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A validator whose sync takes this long does not count toward the quorum.
const STALLED_SYNC_DURATION: Duration = Duration::from_secs(5);
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(250);
/// The disk is slow if this many consecutive probes are.
const SLOW_PROBE_COUNT: usize = 3;

/// Why the disk does not complete writes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum DiskProblem {
    #[error(transparent)]
    Refusing(StoreError),
    #[error("the disk is stalled: a write and sync takes more than {STALLED_SYNC_DURATION:?}")]
    Stalled,
}

#[derive(Default)]
pub(crate) struct DiskMonitor(Mutex<Probes>);

#[derive(Default)]
struct Probes {
    pending_since: Option<Instant>,
    /// The latest first.
    durations: [Duration; SLOW_PROBE_COUNT],
    latest_error: Option<StoreError>,
}

impl Validator {
    pub(crate) async fn run_disk_probes(self: Arc<Self>) {
        sleep(self.compute_phase_offset(PROBE_INTERVAL)).await;
        loop {
            sleep(PROBE_INTERVAL).await;
            let (store, started_at) = (self.store.clone(), Instant::now());
            self.health.disk.0.lock().pending_since = Some(started_at);
            let probe = (self.environment).run_job(JobClass::Commit, move || store.probe_disk());
            let result = probe.await;
            let mut probes = self.health.disk.0.lock();
            (probes.pending_since, probes.latest_error) = (None, result.err());
            probes.durations.rotate_right(1);
            probes.durations[0] = started_at.elapsed();
        }
    }

    /// The duration of the latest probe, or the age of a pending probe or commit if that is longer.
    pub(crate) fn get_sync_duration(&self) -> Duration {
        let commit_started_at = self.log.get_pending_commit_start();
        let probes = self.health.disk.0.lock();
        let starts = probes.pending_since.into_iter().chain(commit_started_at);
        (starts.map(|started_at| started_at.elapsed())).fold(probes.durations[0], Duration::max)
    }

    pub(crate) fn find_disk_problem(&self) -> Option<DiskProblem> {
        let statistics = self.store.get_statistics();
        let write_error =
            (statistics.write_error).or(statistics.lacks_space.then_some(StoreError::DiskFull));
        let is_stalled = self.get_sync_duration() > STALLED_SYNC_DURATION;
        (write_error.or_else(|| self.health.disk.0.lock().latest_error.clone()))
            .map(DiskProblem::Refusing)
            .or(is_stalled.then_some(DiskProblem::Stalled))
    }

    pub(crate) fn find_disk_warning(&self) -> Option<String> {
        let duration = self.health.disk.0.lock().durations.into_iter().min()?;
        (duration > SLOW_SYNC_DURATION).then(|| {
            let duration_ms = duration.as_millis();
            format!("the disk is slow: a write and sync takes {duration_ms} ms")
        })
    }
}
