//! Asks each validator itself for its fragments. A status may be wrong, and a reader would silently
//! skip a missing or corrupt fragment.

use super::Run;
use super::cluster::POLL_INTERVAL;
use crate::checker::list_certificates;
use crate::history::{Inventory, InventoryKind, Operation};
use crate::trace::Condition;
use anyhow::{Context, Result, ensure};
use certda_core::{
    BlobId, Certificate, FragmentAnswer, List, MAX_LIST_LENGTH, Request, Response, Timestamp,
    ValidatorIndex, Verified,
};
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an audit asks a validator that does not answer. It then counts as a holder.
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(60);
const SPREAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// S11's limit for a blob whose certificate is hidden.
const MAX_SPREAD_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct HiddenBlobs {
    /// When the certificate was obtained, and the honest validators that have not served the blob.
    unspread: Mutex<BTreeMap<BlobId, (Instant, BTreeSet<ValidatorIndex>)>>,
    late_blobs: Mutex<Vec<(BlobId, Duration)>>,
}

impl HiddenBlobs {
    fn list_unserved(&self, validator: ValidatorIndex) -> BTreeSet<BlobId> {
        (self.unspread.lock().iter())
            .filter(|(_, (_, validators))| validators.contains(&validator))
            .map(|(blob_id, _)| *blob_id)
            .collect()
    }

    pub fn is_served_by(&self, validator: ValidatorIndex) -> bool {
        self.list_unserved(validator).is_empty()
    }

    /// Returns the time since the certificate, if `validator` was the last to serve the blob.
    fn record_holder(&self, blob_id: BlobId, validator: ValidatorIndex) -> Option<Duration> {
        let mut unspread = self.unspread.lock();
        let (certified_at, validators) = unspread.get_mut(&blob_id)?;
        validators.remove(&validator);
        let elapsed = validators.is_empty().then(|| certified_at.elapsed())?;
        unspread.remove(&blob_id);
        if elapsed > MAX_SPREAD_TIME {
            self.late_blobs.lock().push((blob_id, elapsed));
        }
        Some(elapsed)
    }

    pub fn check_spread_time(&self) -> Result<()> {
        let late_blobs = std::mem::take(&mut *self.late_blobs.lock());
        ensure!(
            late_blobs.is_empty(),
            "{} hidden blobs took over {MAX_SPREAD_TIME:?} to reach every honest validator; the slowest is {:?}",
            late_blobs.len(),
            late_blobs.last()
        );
        Ok(())
    }
}

impl Run {
    /// The unexpired certified blobs, and when a client first held a certificate for each.
    pub(super) fn list_saved_blobs(&self) -> BTreeMap<BlobId, Timestamp> {
        let parameters = self.cluster.localnet.network().parameters();
        let (now, mut saved_blobs) = (self.history.now(), BTreeMap::new());
        for (event, certificate) in list_certificates(&self.history.list_events()) {
            if !parameters.is_expired(certificate.timestamp, now + parameters.clock_allowance) {
                let entry = saved_blobs.entry(certificate.subject.blob_id());
                let saved_at = entry.or_insert(event.end_ms);
                *saved_at = event.end_ms.min(*saved_at);
            }
        }
        saved_blobs
    }

    /// Removes from `blob_ids` those that `validator` serves. Returns whether it answered for all.
    async fn remove_served_blobs(
        &self,
        validator: ValidatorIndex,
        blob_ids: &mut BTreeSet<BlobId>,
    ) -> Result<bool> {
        let (client, all_blob_ids) = (&self.cluster.client, Vec::from_iter(blob_ids.clone()));
        let (codec, mut remaining) = (client.network.codec(), all_blob_ids.as_slice());
        while !remaining.is_empty() {
            let request = Request::GetFragments {
                blob_ids: List(remaining[..remaining.len().min(MAX_LIST_LENGTH)].to_vec()),
            };
            let response = timeout(RESPONSE_TIMEOUT, client.transport.call(validator, &request));
            let answers = match response.await {
                Ok(Ok(Response::Fragments(List(answers)))) if !answers.is_empty() => answers,
                _ => return Ok(false),
            };
            let answered;
            (answered, remaining) = remaining.split_at(answers.len().min(remaining.len()));
            for (&blob_id, answer) in answered.iter().zip(answers) {
                let describe =
                    || format!("validator {validator} served a wrong fragment of blob {blob_id}");
                match answer {
                    FragmentAnswer::Found(fragment) => {
                        let expected_index = codec.assign_fragment(blob_id, validator);
                        ensure!(fragment.index == expected_index, describe());
                        (codec.verify_fragment(blob_id, fragment)).with_context(describe)?;
                    }
                    FragmentAnswer::InvalidEncoding(_) => {}
                    FragmentAnswer::NotFound | FragmentAnswer::CatchingUp => continue,
                }
                blob_ids.remove(&blob_id);
            }
        }
        Ok(true)
    }

    pub(super) async fn wait_for_fragments(
        &self,
        validator: ValidatorIndex,
        blob_ids: &mut BTreeSet<BlobId>,
    ) -> Result<()> {
        loop {
            self.remove_served_blobs(validator, blob_ids).await?;
            if blob_ids.is_empty() {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until a wiped validator reports ready, and records which earlier blobs it then lacks.
    pub(super) async fn observe_recovery(
        &self,
        validator: ValidatorIndex,
        wiped_at: Timestamp,
        saved_blobs: &BTreeMap<BlobId, Timestamp>,
    ) -> Result<()> {
        let earlier_blobs = (saved_blobs.iter()).filter(|(_, saved_at)| **saved_at < wiped_at);
        let mut missing_blob_ids = BTreeSet::from_iter(earlier_blobs.map(|(blob_id, _)| *blob_id));
        let mut has_regained = false;
        let ready_at = loop {
            let is_ready = self.is_condition_met(Condition::Ready, validator).await;
            let asked_at = self.history.now();
            let is_answered = (self.remove_served_blobs(validator, &mut missing_blob_ids)).await?;
            if missing_blob_ids.is_empty() && !std::mem::replace(&mut has_regained, true) {
                let elapsed = self.history.now().duration_since(wiped_at);
                self.measurements.lock().regain_times.record(elapsed);
            }
            if is_ready && is_answered {
                break asked_at;
            }
            sleep(POLL_INTERVAL).await;
        };
        let elapsed = ready_at.duration_since(wiped_at);
        self.measurements.lock().ready_times.record(elapsed);
        let inventory = Inventory {
            validator,
            kind: InventoryKind::ReadyAfterWipe,
            missing_blob_ids,
        };
        (self.history).record_operation(ready_at, Operation::Inventory(inventory));
        Ok(())
    }

    /// Records which saved blobs each running honest validator lacks.
    pub(super) async fn record_inventories(&self) -> Result<()> {
        let (start_ms, deadline) = (self.history.now(), Instant::now() + INVENTORY_TIMEOUT);
        let blob_ids = BTreeSet::from_iter(self.list_saved_blobs().into_keys());
        let record_inventory = async |validator| -> Result<()> {
            let mut missing_blob_ids = blob_ids.clone();
            while !(self.remove_served_blobs(validator, &mut missing_blob_ids)).await? {
                if Instant::now() >= deadline {
                    return Ok(());
                }
                sleep(POLL_INTERVAL).await;
            }
            let inventory = Inventory {
                validator,
                kind: InventoryKind::Audit,
                missing_blob_ids,
            };
            (self.history).record_operation(start_ms, Operation::Inventory(inventory));
            Ok(())
        };
        let validators = self.cluster.list_running_honest_validators();
        (try_join_all(validators.into_iter().map(record_inventory)).await).map(drop)
    }

    pub(super) fn watch_hidden_blobs(&self, certificates: &[Verified<Certificate>]) {
        let validators = BTreeSet::from_iter(self.cluster.list_honest_validators());
        let mut unspread = self.hidden_blobs.unspread.lock();
        for certificate in certificates {
            let blob_id = certificate.subject.blob_id();
            unspread.insert(blob_id, (Instant::now(), validators.clone()));
        }
    }

    /// Measures when each hidden blob has reached every honest validator. Returns only an error.
    pub(super) async fn poll_hidden_blobs(&self) -> Result<()> {
        let poll_validator = async |validator| -> Result<()> {
            loop {
                sleep(SPREAD_POLL_INTERVAL).await;
                let blob_ids = self.hidden_blobs.list_unserved(validator);
                let mut missing_blob_ids = blob_ids.clone();
                (self.remove_served_blobs(validator, &mut missing_blob_ids)).await?;
                for blob_id in blob_ids.difference(&missing_blob_ids) {
                    if let Some(elapsed) = self.hidden_blobs.record_holder(*blob_id, validator) {
                        self.measurements.lock().spread_times.record(elapsed);
                    }
                }
            }
        };
        let validators = self.cluster.list_honest_validators();
        (try_join_all(validators.into_iter().map(poll_validator)).await).map(drop)
    }
}
