//! Verification and storage of certificates.
//!
//! A submitted certificate normally arrives long before the next proposal needs it, so it waits for
//! a background batch. One that a request is waiting for joins an urgent batch, which starts as
//! soon as `batch_pacing` allows. Nothing unverified is stored, served or used for a vote (S6).

use crate::admission::{AppAccount, wait_out};
use crate::batch_pacing::BatchPacing;
use crate::validator::Validator;
use certda_core::{
    AppId, BatchItem, Certificate, CertificateError, CertificateKey, Record, Refusal, StateHeader,
    Verified, verify_all_certificates, verify_certificates,
};
use certda_net::JobClass;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

/// How long a reader waits for one background batch.
const READER_TIMEOUT: Duration = Duration::from_millis(250);
/// Bounds how often readers can make a batch start early.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(40);
const MAX_BATCH_LENGTH: usize = 512;
const MAX_UNSAMPLED_IMPORT_LENGTH: usize = 32;
/// Further submissions are dropped; anti-entropy fetches them later.
const MAX_SUBMITTED_COUNT: usize = 16_384;

type VerificationResult = Result<Verified<Certificate>, CertificateError>;

#[derive(Default)]
pub(crate) struct CertificateQueue {
    submitted: Mutex<BTreeMap<AppId, Submissions>>,
    /// When the next background batch starts. `None` if nothing has been submitted for it.
    batch_deadline: Mutex<Option<Instant>>,
    has_earlier_deadline: Notify,
    has_finished_batch: Notify,
    /// At most one for each app and peer, because each waits for its result under its order lock.
    urgent: Mutex<Vec<(BatchItem, oneshot::Sender<VerificationResult>)>>,
    has_urgent: Notify,
    pacing: Mutex<BatchPacing>,
}

impl CertificateQueue {
    pub fn is_congested(&self) -> bool {
        self.pacing.lock().is_congested()
    }

    fn limit_batch_deadline(&self, deadline: Instant) {
        let mut current = self.batch_deadline.lock();
        if current.is_none_or(|current| deadline < current) {
            *current = Some(deadline);
            self.has_earlier_deadline.notify_one();
        }
    }

    async fn wait_for_batch_deadline(&self) {
        loop {
            let deadline = *self.batch_deadline.lock();
            let has_earlier_deadline = self.has_earlier_deadline.notified();
            let Some(deadline) = deadline else {
                has_earlier_deadline.await;
                continue;
            };
            if timeout_at(deadline, has_earlier_deadline).await.is_err() {
                *self.batch_deadline.lock() = None;
                return;
            }
        }
    }
}

struct Submissions {
    account: Arc<AppAccount>,
    certificates: Vec<Certificate>,
}

fn to_refusal(error: CertificateError) -> Refusal {
    Refusal::InvalidCertificate {
        cause: error.to_string(),
    }
}

impl Validator {
    /// Queues a certificate that its app sent one-way.
    pub(crate) fn enqueue_certificate(
        &self,
        account: &Arc<AppAccount>,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        account.reserve_certificate()?;
        account.remember_submitted_state(&certificate);
        let mut submitted = self.certificates.submitted.lock();
        let share = MAX_SUBMITTED_COUNT / (submitted.len() + 1);
        let submissions = submitted
            .entry(account.app_id)
            .or_insert_with(|| Submissions {
                account: account.clone(),
                certificates: Vec::new(),
            });
        if submissions.certificates.len() > share {
            return Err(Refusal::Overloaded);
        }
        submissions.certificates.push(certificate);
        (self.certificates).limit_batch_deadline(account.compute_batch_deadline());
        Ok(())
    }

    /// Verifies, stores and syncs a certificate whose sender waits for the result.
    pub(crate) async fn accept_certificate(
        &self,
        account: &AppAccount,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        account.reserve_certificate()?;
        {
            let _turn = account.order.lock().await;
            self.verify_urgently(account, certificate).await?;
        }
        self.log.write(&[]).await
    }

    /// Like [`Self::accept_certificate`] for a peer, which has no quota on the disk. So a
    /// certificate that adds nothing is neither verified nor stored.
    pub(crate) async fn accept_peer_certificate(
        &self,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let key = CertificateKey::from_certificate(&certificate);
        let app_id = certificate.subject.app_id();
        let is_new_head = (self.log.lock_apps().get_state(app_id)).is_new_head(&certificate);
        let is_expired =
            (self.network.parameters()).is_expired(key.timestamp, self.environment.now());
        let is_stored = self.run_on_store(JobClass::Read, move |store| {
            store.contains_certificate(&key)
        });
        if (is_stored.await? || is_expired) && !is_new_head {
            return Ok(());
        }
        self.import_certificates(JobClass::Background, vec![certificate])
            .await?;
        self.log.write(&[]).await
    }

    /// Makes the predecessor of `header` the app's head, if it is not yet and the app has sent it.
    pub(crate) async fn learn_predecessor(
        &self,
        account: &AppAccount,
        header: &StateHeader,
        attached: Option<Certificate>,
    ) -> Result<(), Refusal> {
        account.record_state_proposal();
        if header.sequence
            <= self
                .log
                .lock_apps()
                .get_state(header.app_id)
                .next_sequence()
        {
            return Ok(());
        }
        let is_predecessor =
            |certificate: &Certificate| header.is_successor_of(certificate.subject.state_header());
        match attached {
            Some(certificate) if !is_predecessor(&certificate) => Err(Refusal::WrongPredecessor),
            attached => match attached.or_else(|| account.find_submitted_state(is_predecessor)) {
                Some(certificate) => self.verify_urgently(account, certificate).await,
                None => Ok(()),
            },
        }
    }

    /// Waits until a state that the app has already submitted is verified, so that a reader who
    /// learned of it from the app finds it.
    pub(crate) async fn wait_for_submitted_state(&self, app_id: AppId) {
        let Some(account) = self.admission.find_account(app_id) else {
            return;
        };
        let is_new = |certificate: &Certificate| {
            self.log
                .lock_apps()
                .get_state(app_id)
                .is_new_head(certificate)
        };
        let Some(certificate) = account.find_submitted_state(|_| true) else {
            return;
        };
        // It is in the running batch or in the next one.
        for _ in 0..2 {
            let finished = self.certificates.has_finished_batch.notified();
            if !is_new(&certificate) {
                return;
            }
            self.certificates.limit_batch_deadline(Instant::now());
            let _ = tokio::time::timeout(READER_TIMEOUT, finished).await;
        }
    }

    /// The caller holds the account's order lock.
    async fn verify_urgently(
        &self,
        account: &AppAccount,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        if let Some(submissions) = self.certificates.submitted.lock().get_mut(&account.app_id) {
            submissions
                .certificates
                .retain(|queued| *queued != certificate);
        }
        if self.log.lock_apps().get_state(account.app_id).head.as_ref() == Some(&certificate) {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        self.certificates
            .urgent
            .lock()
            .push((account.create_batch_item(certificate), sender));
        self.certificates.has_urgent.notify_one();
        let result = receiver.await.map_err(|_| Refusal::ShuttingDown)?;
        let certificate = result
            .inspect_err(|_| account.charge_invalid_certificate())
            .map_err(to_refusal)?;
        self.append_certificates(vec![certificate]).await
    }

    pub(crate) async fn run_urgent_verification(self: Arc<Self>) {
        loop {
            self.certificates.has_urgent.notified().await;
            let started_at = Instant::now();
            let urgent = std::mem::take(&mut *self.certificates.urgent.lock());
            let (items, senders): (Vec<_>, Vec<_>) = urgent.into_iter().unzip();
            let app_ids: Vec<_> = (items.iter())
                .map(|item| item.certificate.subject.app_id())
                .collect();
            let results = self.verify_batch(JobClass::Compute, items).await;
            for (result, sender) in results.into_iter().zip(senders) {
                let _ = sender.send(result);
            }
            if !app_ids.is_empty() {
                let duration = started_at.elapsed();
                let interval =
                    (self.certificates.pacing.lock()).compute_interval(app_ids, duration);
                wait_out(interval.saturating_sub(duration)).await;
            }
        }
    }

    pub(crate) async fn run_background_verification(self: Arc<Self>) {
        let queue = &self.certificates;
        loop {
            queue.wait_for_batch_deadline().await;
            let next_batch_at = Instant::now() + MIN_BATCH_INTERVAL;
            self.verify_submitted_certificates().await;
            queue.has_finished_batch.notify_waiters();
            tokio::time::sleep_until(next_batch_at).await;
        }
    }

    pub(crate) async fn verify_submitted_certificates(&self) {
        let submitted = std::mem::take(&mut *self.certificates.submitted.lock());
        let mut shared = Vec::new();
        let mut isolated = Vec::new();
        for Submissions {
            account,
            certificates,
        } in submitted.into_values()
        {
            let entries = certificates
                .into_iter()
                .map(|certificate| (account.clone(), certificate));
            // An app that has sent an invalid certificate no longer makes shared batches bisect.
            if account.has_sent_invalid_certificate() {
                isolated.push(entries.collect::<Vec<_>>());
            } else {
                shared.extend(entries);
            }
        }
        let batches = shared
            .chunks(MAX_BATCH_LENGTH)
            .chain(isolated.iter().map(Vec::as_slice));
        futures::future::join_all(batches.map(|batch| self.verify_submitted_batch(batch))).await;
        if let Err(refusal) = self.log.write(&[]).await {
            tracing::debug!(%refusal, "submitted certificates are not synced");
        }
    }

    async fn verify_submitted_batch(&self, batch: &[(Arc<AppAccount>, Certificate)]) {
        let items = batch
            .iter()
            .map(|(account, certificate)| account.create_batch_item(certificate.clone()));
        let results = self
            .verify_batch(JobClass::Background, items.collect())
            .await;
        let verified = results
            .into_iter()
            .zip(batch)
            .filter_map(|(result, (account, _))| {
                result
                    .inspect_err(|_| account.charge_invalid_certificate())
                    .ok()
            });
        if let Err(refusal) = self.append_certificates(verified.collect()).await {
            tracing::debug!(%refusal, "submitted certificates are left to anti-entropy");
        }
    }

    /// Verifies and appends certificates from a peer. Of a long list one is tried first, so that a list of
    /// forgeries is cheap to refuse.
    pub(crate) async fn import_certificates(
        &self,
        class: JobClass,
        mut certificates: Vec<Certificate>,
    ) -> Result<(), Refusal> {
        if certificates.is_empty() {
            return Ok(());
        }
        let (network, seed) = (self.network.clone(), self.environment.generate_seed());
        self.metrics.certificate_batches.inc();
        self.metrics
            .checked_certificates
            .inc_by(certificates.len() as u64);
        let verify = move || {
            let sample_count = usize::from(certificates.len() > MAX_UNSAMPLED_IMPORT_LENGTH);
            let rest = certificates.split_off(sample_count);
            let mut verified = verify_all_certificates(&network, certificates, seed)?;
            verified.extend(verify_all_certificates(&network, rest, seed)?);
            Ok(verified)
        };
        let result = self.environment.run_job(class, verify).await;
        let verified = result.map_err(|error| {
            self.metrics.invalid_certificates.inc();
            to_refusal(error)
        })?;
        self.append_certificates(verified).await
    }

    async fn verify_batch(
        &self,
        class: JobClass,
        items: Vec<BatchItem>,
    ) -> Vec<VerificationResult> {
        if items.is_empty() {
            return Vec::new();
        }
        let (network, seed) = (self.network.clone(), self.environment.generate_seed());
        let results = self
            .environment
            .run_job(class, move || verify_certificates(&network, items, seed))
            .await;
        let invalid_count = results.iter().filter(|result| result.is_err()).count();
        self.metrics.certificate_batches.inc();
        self.metrics
            .checked_certificates
            .inc_by(results.len() as u64);
        self.metrics
            .invalid_certificates
            .inc_by(invalid_count as u64);
        results
    }

    /// The one way by which a certificate enters the log. It does not wait for the sync.
    pub(crate) async fn append_certificates(
        &self,
        certificates: Vec<Verified<Certificate>>,
    ) -> Result<(), Refusal> {
        let has_unrecorded_vote = {
            let apps = self.log.lock_apps();
            certificates.iter().any(|certificate| {
                apps.get_state(certificate.subject.app_id())
                    .is_unrecorded_vote(certificate, self.index)
            })
        };
        if has_unrecorded_vote {
            // Marked first, because the certificate, once it is the head, hides the evidence.
            self.report_lock_loss("a certificate holds a vote of which the log has no record")
                .await?;
        }
        let records: Vec<_> = certificates
            .into_iter()
            .map(|certificate| Record::Certificate(certificate.into_inner()))
            .collect();
        self.log
            .append(&mut self.log.lock_apps(), &records)
            .map(drop)
    }
}
