//! Periodic tasks: checkpoints and expiry, relocation, and the scrubber.

use crate::validator::Validator;
use certda_core::Refusal;
use certda_net::JobClass;
use certda_store::{Phase, SpaceClass, Store, StoreError};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

pub(crate) const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// With the store's step of 1 MiB, relocation reads at most 40 MiB a second: 8 times the nominal ingest.
const RELOCATION_STEP_INTERVAL: Duration = Duration::from_millis(25);

impl Validator {
    pub(crate) fn compute_phase_offset(&self, period: Duration) -> Duration {
        Phase::new(self.network.thresholds(), self.index).compute_offset(period)
    }

    pub(crate) async fn run_maintenance(self: Arc<Self>) {
        let started_at = Instant::now();
        let mut last_error: Option<Refusal> = None;
        let mut due_at = started_at + self.compute_phase_offset(CHECKPOINT_INTERVAL);
        loop {
            let class = tokio::select! {
                biased;
                // At such a rate, appends are refused as soon as the checkpoints fall behind.
                () = self.log.needs_maintenance.notified() => JobClass::Compute,
                () = sleep_until(due_at) => JobClass::Background,
            };
            due_at = Instant::now() + CHECKPOINT_INTERVAL;
            self.log.record_maintenance_start();
            self.metrics.update_repair_rate();
            let may_expire = !self.may_lack_longer_retention();
            let (now, agreed_time) = (self.advance_deletion_time(), self.get_agreed_time());
            if may_expire {
                self.settle_deletable_votes();
            }
            let elapsed = started_at.elapsed();
            let maintain = move |store: &Store| {
                // A full disk stores no certificate, which is the usual evidence of time.
                if let Some(agreed_time) = agreed_time
                    && store.get_statistics().write_error == Some(StoreError::DiskFull)
                {
                    store.record_quorum_time(agreed_time.min(now));
                }
                let evidence_result =
                    agreed_time.map_or(Ok(()), |time| store.restore_time_evidence(time.min(now)));
                let reserve_result = store.maintain_reserves();
                (store.maintain_storage_until(may_expire.then_some(now), elapsed))
                    .and(evidence_result)
                    .and(reserve_result)
            };
            let error = self.run_on_store(class, maintain).await.err();
            match &error {
                _ if error == last_error => {}
                Some(error) => tracing::error!(%error, "store maintenance failed"),
                None => tracing::info!("store maintenance resumed"),
            }
            last_error = error;
        }
    }

    /// Whether an amendment of the retention may have been lost with the locks. An agreed time ends
    /// that, since it takes the answers of a quorum in this validator's epoch.
    fn may_lack_longer_retention(&self) -> bool {
        self.network.has_expiry()
            && self.catch_up.borrow().has_lost_locks
            && self.get_agreed_time().is_none()
    }

    pub(crate) async fn run_relocation(self: Arc<Self>) {
        let mut next_step_at = Instant::now() + self.compute_phase_offset(CHECKPOINT_INTERVAL);
        while self.network.has_expiry() || self.store.count_segment_directories() > 0 {
            sleep_until(next_step_at).await;
            let started_at = Instant::now();
            let result = self.relocate_records().await;
            self.health.disk.record_relocation_step(&result);
            next_step_at = started_at
                + match result {
                    Ok(true) => RELOCATION_STEP_INTERVAL,
                    _ => CHECKPOINT_INTERVAL,
                };
        }
    }

    /// Returns whether there was work.
    async fn relocate_records(&self) -> Result<bool, Refusal> {
        let step = self.run_on_store(JobClass::Background, Store::prepare_relocation);
        let Some(records) = step.await? else {
            return Ok(false);
        };
        if !records.is_empty() {
            let record_count = records.len() as u64;
            match self.log.write_in_class(&records, SpaceClass::Vote).await {
                Err(Refusal::DiskFull) => {
                    let commit = move |store: &Store| store.commit_copies(&records);
                    self.run_on_store(JobClass::Commit, commit).await?;
                }
                result => result?,
            }
            self.metrics.relocated_records.inc_by(record_count);
        }
        Ok(true)
    }
}
