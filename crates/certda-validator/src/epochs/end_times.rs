//! Records when each epoch with a longer retention than its successor's ended (V7).
//!
//! The store keeps that retention until the end time is recorded, so a late record only costs space.

use crate::expiry::compute_max_lag;
use crate::validator::Validator;
use certda_core::{CertificateKey, Epoch, Network, Refusal, SubjectHash, Timestamp};
use certda_net::JobClass;
use certda_store::{EpochFile, Store};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

fn list_undated_epochs(network: &Network, file: &EpochFile) -> Vec<Epoch> {
    let epochs = (network.list_shortened_epochs()).map(|committee| committee.epoch());
    Vec::from_iter(epochs.filter(|epoch| !file.end_times.contains_key(epoch)))
}

impl Validator {
    pub(crate) async fn run_end_time_recording(self: Arc<Self>) {
        loop {
            let epoch = self.network.epoch();
            match self.record_end_times().await {
                Ok(true) => self.wait_for_later_epoch(epoch).await,
                Ok(false) => sleep(RETRY_INTERVAL).await,
                Err(refusal) => {
                    tracing::debug!(%refusal, "cannot record the end time of an epoch");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Returns whether every epoch that needs an end time has one.
    async fn record_end_times(&self) -> Result<bool, Refusal> {
        let file = self.epochs.file.clone().lock_owned().await;
        let network = self.network.get_latest();
        let epochs = list_undated_epochs(&network, &file);
        if epochs.is_empty() {
            return Ok(true);
        }
        let Some(end_time) = self.find_end_time().await? else {
            return Ok(false);
        };
        let mut content = file.clone();
        (content.end_times).extend(epochs.into_iter().map(|epoch| (epoch, end_time)));
        self.replace_epoch_file(file, content, network).await?;
        tracing::info!(%end_time, "the longer retention of an earlier epoch counts from this time");
        Ok(true)
    }

    /// A time after every vote of this seat so far. The own clock alone may be behind, and so may all
    /// clocks if a certificate is ahead of them. A recovering validator has neither bound yet.
    async fn find_end_time(&self) -> Result<Option<Timestamp>, Refusal> {
        let now = self.get_corrected_time();
        let Some(now) = now.filter(|_| self.can_vote() && self.is_inventory_scanned()) else {
            return Ok(None);
        };
        let after = CertificateKey {
            timestamp: now + compute_max_lag(self.network.parameters()),
            subject_hash: SubjectHash::ZERO,
        };
        let list = move |store: &Store| store.list_certificate_keys(&after, Timestamp(u64::MAX), 1);
        let later_keys = self.run_on_store(JobClass::Read, list).await?;
        Ok(later_keys.is_empty().then_some(after.timestamp))
    }
}
