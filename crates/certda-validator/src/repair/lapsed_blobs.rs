//! Missing blobs that are within this validator's horizon, but past their certificates' promises (V7).
//!
//! Validators apply a change of the retention at different times, so the others may have deleted such a
//! blob. It may also have a hidden certificate with a longer promise, so repair tries it first.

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
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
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
    /// Queues the blob for the next check, if its promise may have ended.
    pub(super) fn record_failed_repair(&self, blob_id: BlobId, timestamp: Timestamp) {
        let retention = self.network.find_shortest_retention(Epoch::FIRST);
        let cutoff = (self.get_agreed_time().zip(retention)).map(|(now, period)| now - period);
        let mut failed = self.repair.lapsed_blobs.failed.lock();
        if Some(timestamp) < cutoff && !self.is_expired(timestamp) && failed.len() < MAX_BLOB_COUNT
        {
            failed.insert(blob_id, timestamp);
        }
    }

    pub(crate) async fn run_lapsed_blob_checks(self: Arc<Self>) {
        self.wait_for_later_epoch(Epoch::FIRST).await;
        let lapsed_blobs = &self.repair.lapsed_blobs;
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.store.get_statistics().missing_count == 0 {
                lapsed_blobs.claimed.lock().clear();
            }
            let failed = Vec::from_iter(std::mem::take(&mut *lapsed_blobs.failed.lock()));
            for keys in failed.chunks(MAX_LIST_LENGTH) {
                if let Err(refusal) = self.check_lapsed_blobs(keys.to_vec()).await {
                    tracing::debug!(%refusal, "cannot check the blobs past their promises");
                }
            }
        }
    }

    /// A promised blob has `k` correct holders, so one that cannot have `k` has no promise, hidden or not.
    async fn check_lapsed_blobs(self: &Arc<Self>, keys: Vec<MissingKey>) -> Result<(), Refusal> {
        let certificates = self.select_lapsed_certificates(keys).await?;
        if certificates.is_empty() {
            return Ok(());
        }
        let blobs = (certificates.iter()).map(|own| (own.subject.stored_blob_id(), None));
        let claims = self.poll_holders(&Vec::from_iter(blobs)).await;
        let mut deleted = Vec::new();
        for (certificate, holders) in certificates.into_iter().zip(claims.holders) {
            if self.is_short_of_holders(claims.answer_count, holders.len()) {
                deleted.push(certificate);
            } else if claims.answer_count >= self.network.thresholds().quorum()
                && self.is_certificate_expired(&certificate)
            {
                let key = (certificate.subject.stored_blob_id(), certificate.timestamp);
                self.repair.lapsed_blobs.record_claims(key);
            }
        }
        let remove = move |store: &Store| store.remove_missing_blobs(&deleted);
        self.run_on_store(JobClass::Background, remove).await
    }

    /// A certificate for each of `keys` whose stored certificates have all passed their promises.
    async fn select_lapsed_certificates(
        &self,
        keys: Vec<MissingKey>,
    ) -> Result<Vec<Certificate>, Refusal> {
        let (network, now) = (self.network.get_latest(), self.get_agreed_time());
        let select = move |store: &Store| {
            let has_lapsed = |certificate: &Certificate| {
                (network.compute_promise_end(certificate)).is_some_and(|end| Some(end) < now)
            };
            let mut selected = Vec::new();
            for key in keys {
                let mut certificates = read_certificates(store, key)?;
                if certificates.iter().all(has_lapsed) {
                    certificates.sort_by_key(|own| network.compute_expiry_time(own));
                    selected.extend(certificates.pop());
                }
            }
            Ok(selected)
        };
        self.run_on_store(JobClass::Background, select).await
    }
}
