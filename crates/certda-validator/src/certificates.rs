//! Verification and storage of certificates.
//!
//! A submitted certificate normally arrives long before the next proposal needs it, so it waits for
//! a background batch. One that a request is waiting for joins an urgent batch, which starts as
//! soon as `batch_pacing` allows. Nothing unverified is stored, served or used for a vote (S6).

use crate::admission::AppAccount;
use crate::batch_pacing::BatchPacing;
use crate::submission_queue::{Submission, SubmissionQueue};
use crate::validator::Validator;
use certda_core::{
    AppId, BatchItem, Certificate, CertificateError, CertificateKey, Record, Refusal, StateHeader,
    Verified, verify_all_certificates, verify_certificates,
};
use certda_net::{JobClass, sleep_unless_zero};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

/// How long a reader waits for a submitted certificate.
const READER_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a proposal waits for a running batch, before its certificate is checked a second time.
const RUNNING_BATCH_TIMEOUT: Duration = Duration::from_millis(150);
/// Bounds how often readers can make a batch start early.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(40);
const MAX_BATCH_LENGTH: usize = 512;
const MAX_UNSAMPLED_IMPORT_LENGTH: usize = 32;

type VerificationResult = Result<Verified<Certificate>, CertificateError>;

#[derive(Default)]
pub(crate) struct CertificateQueue {
    submitted: SubmissionQueue,
    /// At most one for each app and peer, because each waits for its result under its order lock.
    urgent: Mutex<Vec<(BatchItem, oneshot::Sender<VerificationResult>)>>,
    has_urgent: Notify,
    pacing: Mutex<BatchPacing>,
}

impl CertificateQueue {
    pub fn is_congested(&self) -> bool {
        self.pacing.lock().is_congested()
    }
}

fn create_batch_items(batch: &[Submission]) -> Vec<BatchItem> {
    (batch.iter())
        .map(|(account, certificate)| account.create_batch_item(certificate.clone()))
        .collect()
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
        account.record_submitted_state(&certificate);
        let age_ms = (self.environment.now().0).saturating_sub(certificate.timestamp.0);
        let (app_id, age) = (certificate.subject.app_id(), Duration::from_millis(age_ms));
        self.repair.write_lag.record_submission(app_id, age);
        (self.certificates.submitted).push_certificate(account, certificate)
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
    pub(crate) async fn import_predecessor(
        &self,
        account: &AppAccount,
        header: &StateHeader,
        attached: Option<Certificate>,
    ) -> Result<(), Refusal> {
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
        let account = self.admission.find_account(app_id);
        if let Some(certificate) =
            account.and_then(|account| account.find_submitted_state(|_| true))
        {
            let verified = self
                .certificates
                .submitted
                .wait_for_certificate(&certificate);
            let _ = timeout(READER_TIMEOUT, verified).await;
        }
    }

    /// The caller holds the account's order lock.
    async fn verify_urgently(
        &self,
        account: &AppAccount,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let submitted = &self.certificates.submitted;
        let batch = submitted.take_certificate(&certificate);
        if batch.is_empty() {
            let verified = submitted.wait_for_certificate(&certificate);
            let _ = timeout(RUNNING_BATCH_TIMEOUT, verified).await;
        }
        let result = self.join_urgent_batch(account, certificate).await;
        submitted.finish_batch(&batch);
        result
    }

    async fn join_urgent_batch(
        &self,
        account: &AppAccount,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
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
            if urgent.is_empty() {
                continue;
            }
            let (mut items, senders): (Vec<_>, Vec<_>) = urgent.into_iter().unzip();
            let app_ids: Vec<_> = (items.iter())
                .map(|item| item.certificate.subject.app_id())
                .collect();
            // During congestion the submitted certificates share this batch's fixed cost.
            let submissions = if self.certificates.is_congested() {
                (self.certificates.submitted).take_shared_batch(MAX_BATCH_LENGTH)
            } else {
                Vec::new()
            };
            items.extend(create_batch_items(&submissions));
            let mut results = self.verify_batch(JobClass::Compute, items).await;
            let submission_results = results.split_off(senders.len());
            for (result, sender) in results.into_iter().zip(senders) {
                let _ = sender.send(result);
            }
            self.append_submissions(&submissions, submission_results)
                .await;
            let duration = started_at.elapsed();
            let interval = (self.certificates.pacing.lock()).compute_interval(app_ids, duration);
            sleep_unless_zero(interval.saturating_sub(duration)).await;
        }
    }

    pub(crate) async fn run_background_verification(self: Arc<Self>) {
        loop {
            let [jitter, ..] = self.environment.generate_seed();
            self.certificates.submitted.wait_for_deadline(jitter).await;
            let next_batch_at = Instant::now() + MIN_BATCH_INTERVAL;
            self.verify_submitted_certificates().await;
            tokio::time::sleep_until(next_batch_at).await;
        }
    }

    pub(crate) async fn verify_submitted_certificates(&self) {
        let batches = self
            .certificates
            .submitted
            .take_all_batches(MAX_BATCH_LENGTH);
        let verify = async |batch: &Vec<Submission>| {
            let results = self.verify_batch(JobClass::Background, create_batch_items(batch));
            self.append_submissions(batch, results.await).await;
        };
        futures::future::join_all(batches.iter().map(verify)).await;
        if let Err(refusal) = self.log.write(&[]).await {
            tracing::debug!(%refusal, "submitted certificates are not synced");
        }
    }

    async fn append_submissions(&self, batch: &[Submission], results: Vec<VerificationResult>) {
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
        self.certificates.submitted.finish_batch(batch);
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
