//! Missing blobs that are within this validator's horizon, but past their certificates' promises (V7).
//!
//! Validators apply a change of the retention at different times, so the others may have deleted such a
//! blob. It may also have a hidden certificate with a longer promise, so only a poll of its holders removes it.

use crate::validator::Validator;
use certda_core::{
    BlobId, Certificate, CertificateKey, Epoch, MAX_LIST_LENGTH, Refusal, SubjectHash, Timestamp,
};
use certda_net::JobClass;
use certda_store::{Store, StoreError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// How often the records of claims are dropped, once no blob is missing.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// How long such a blob delays `ready` if it is neither delivered nor ruled out, once it has expired for readers.
const READY_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds each map. A blob that does not fit is added after a later failure.
const MAX_BLOB_COUNT: usize = 65_536;

/// A blob, and the timestamp from which it is missing.
type MissingKey = (BlobId, Timestamp);

#[derive(Default)]
pub(super) struct LapsedBlobs {
    /// Those whose repair has failed since the last check.
    failed: Mutex<BTreeMap<BlobId, Timestamp>>,
    has_failed: Notify,
    /// The first and the latest poll that a quorum answered without ruling the blob out.
    claimed: Mutex<BTreeMap<MissingKey, (Instant, Instant)>>,
}

impl LapsedBlobs {
    /// Whether `ready` has stopped waiting for the blob. Its repair continues.
    pub fn is_overdue(&self, key: MissingKey) -> bool {
        (self.claimed.lock().get(&key))
            .is_some_and(|(first, latest)| *first + READY_TIMEOUT <= *latest)
    }

    fn record_claims(&self, key: MissingKey) {
        let (mut claimed, now) = (self.claimed.lock(), Instant::now());
        if claimed.len() < MAX_BLOB_COUNT || claimed.contains_key(&key) {
            claimed.entry(key).or_insert((now, now)).1 = now;
        }
    }
}

/// The stored certificates from which the blob is missing.
fn read_certificates(
    store: &Store,
    (blob_id, timestamp): MissingKey,
) -> Result<Vec<Certificate>, StoreError> {
    let after = CertificateKey {
        timestamp,
        subject_hash: SubjectHash::ZERO,
    };
    let until = timestamp + Duration::from_millis(1);
    let mut certificates = Vec::new();
    for key in store.list_certificate_keys(&after, until, usize::MAX)? {
        let certificate = store.read_certificate(&key)?;
        certificates.extend(certificate.filter(|own| own.subject.stored_blob_id() == blob_id));
    }
    Ok(certificates)
}

impl Validator {
    /// Whether some epoch's retention from `timestamp` has ended, and this validator's has not.
    fn may_have_lapsed(&self, timestamp: Timestamp) -> bool {
        let retention = self.network.find_shortest_retention(Epoch::FIRST);
        let cutoff = (self.get_agreed_time().zip(retention)).map(|(now, period)| now - period);
        Some(timestamp) < cutoff && !self.is_expired(timestamp)
    }

    /// Queues the blob for the next check, if its promise may have ended.
    pub(super) fn record_failed_repair(&self, blob_id: BlobId, timestamp: Timestamp) {
        let lapsed_blobs = &self.repair.lapsed_blobs;
        if self.may_have_lapsed(timestamp) && lapsed_blobs.failed.lock().len() < MAX_BLOB_COUNT {
            lapsed_blobs.failed.lock().insert(blob_id, timestamp);
            lapsed_blobs.has_failed.notify_one();
        }
    }

    /// After a longer retention, most of the `candidates` for a first repair are deleted. Otherwise few
    /// are, and a check would cost a rebuild one more read for each blob.
    pub(super) async fn remove_deleted_candidates(
        self: &Arc<Self>,
        candidates: impl Iterator<Item = MissingKey>,
    ) -> Result<(), Refusal> {
        if self.get_expiry_cutoff().decrease_count == 0 {
            return Ok(());
        }
        let keys = Vec::from_iter(candidates.filter(|(_, since)| self.may_have_lapsed(*since)));
        self.check_candidates(&keys).await.map(drop)
    }

    /// Returns whether it removed one of `keys` from the missing list.
    async fn check_candidates(self: &Arc<Self>, keys: &[MissingKey]) -> Result<bool, Refusal> {
        let mut has_found_deleted = false;
        for chunk in keys.chunks(MAX_LIST_LENGTH) {
            has_found_deleted |= self.check_lapsed_blobs(chunk.to_vec()).await?;
        }
        Ok(has_found_deleted)
    }

    pub(crate) async fn run_lapsed_blob_checks(self: Arc<Self>) {
        self.wait_for_later_epoch(Epoch::FIRST).await;
        loop {
            let _ = timeout(
                CLEANUP_INTERVAL,
                self.repair.lapsed_blobs.has_failed.notified(),
            )
            .await;
            if self.store.get_statistics().missing_count == 0 {
                self.repair.lapsed_blobs.claimed.lock().clear();
            }
            if let Err(refusal) = self.check_failed_blobs().await {
                tracing::debug!(%refusal, "cannot check the blobs past their promises");
            }
        }
    }

    /// Peers delete whole periods, so one deleted blob starts a check of the whole missing list.
    async fn check_failed_blobs(self: &Arc<Self>) -> Result<(), Refusal> {
        let failed = Vec::from_iter(std::mem::take(&mut *self.repair.lapsed_blobs.failed.lock()));
        if !self.check_candidates(&failed).await? {
            return Ok(());
        }
        let mut cursor = None;
        loop {
            let list = move |store: &Store| store.list_missing(cursor.as_ref(), MAX_LIST_LENGTH);
            let page = self.run_on_store(JobClass::Background, list).await?;
            let Some(last) = page.last() else {
                return Ok(());
            };
            cursor = Some(*last);
            let keys = page.iter().map(|blob| (blob.blob_id, blob.timestamp));
            let keys = keys.filter(|(_, timestamp)| self.may_have_lapsed(*timestamp));
            self.check_lapsed_blobs(keys.collect()).await?;
        }
    }

    /// A promised blob has `k` correct holders, so one that cannot have `k` has no promise, hidden or not.
    /// Returns whether it removed such a blob from the missing list.
    async fn check_lapsed_blobs(self: &Arc<Self>, keys: Vec<MissingKey>) -> Result<bool, Refusal> {
        // A full comparison brings back each certificate that the peers still list.
        let has_all_certificates = self.is_inventory_scanned();
        let lapsed = self.select_lapsed_blobs(keys).await?;
        if lapsed.is_empty() {
            return Ok(false);
        }
        let blobs = Vec::from_iter(lapsed.iter().map(|((blob_id, _), _)| (*blob_id, None)));
        let claims = self.poll_holders(&blobs).await;
        let mut deleted = Vec::new();
        for ((key, certificate), holders) in lapsed.into_iter().zip(claims.holders) {
            let is_expired = certificate
                .as_ref()
                .map_or(has_all_certificates, |own| self.is_certificate_expired(own));
            if self.is_short_of_holders(claims.answer_count, holders.len()) {
                deleted.push((key, certificate));
            } else if is_expired && claims.answer_count >= self.network.thresholds().quorum() {
                self.repair.lapsed_blobs.record_claims(key);
            }
        }
        let has_deleted = !deleted.is_empty();
        let remove = move |store: &Store| {
            deleted.into_iter().try_for_each(
                |((blob_id, timestamp), certificate)| match certificate {
                    Some(certificate) => store.remove_missing_blobs(&[certificate]),
                    None => store.forget_certificate(blob_id, timestamp),
                },
            )
        };
        self.run_on_store(JobClass::Background, remove).await?;
        Ok(has_deleted)
    }

    /// Those of `keys` whose stored certificates have all passed their promises, each with the one that
    /// expires last. A blob's entry outlives a certificate that expired before the horizon decreased.
    async fn select_lapsed_blobs(
        &self,
        keys: Vec<MissingKey>,
    ) -> Result<Vec<(MissingKey, Option<Certificate>)>, Refusal> {
        let (network, now) = (self.network.get_latest(), self.get_agreed_time());
        let select = move |store: &Store| {
            let has_lapsed = |certificate: &Certificate| {
                (network.compute_promise_end(certificate)).is_some_and(|end| Some(end) < now)
            };
            let mut selected = Vec::new();
            for key in keys {
                let certificates = read_certificates(store, key)?;
                if certificates.iter().all(has_lapsed) {
                    let last = certificates
                        .into_iter()
                        .max_by_key(|own| network.compute_expiry_time(own));
                    selected.push((key, last));
                }
            }
            Ok(selected)
        };
        self.run_on_store(JobClass::Background, select).await
    }
}
