//! Verification and storage of certificates. Nothing unverified is stored, served or used for a vote (S6).

use crate::admission::{AppAccount, ConnectionAccount};
use crate::epochs::BLOCKING_CONFIRMATION_TIMEOUT;
use crate::submission_queue::{Round, Submission, SubmissionQueue};
use crate::tuning::{
    MAX_BATCH_JITTER, MAX_UNSAMPLED_IMPORT_LENGTH, MIN_BATCH_INTERVAL, PAIRING_COST,
    PEER_COMPLETION_RATE, POLL_COST, READER_TIMEOUT,
};
use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, AppId, Certificate, CertificateError, CertificateKey, Epoch,
    OldCertificate, Record, Refusal, SignatureHint, ValidatorIndex, verify_all_certificates,
    verify_certificates,
};
use certda_net::JobClass;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, Notify, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

#[derive(Default)]
pub(crate) struct CertificateQueue {
    pub submitted: SubmissionQueue,
    pub has_appended: Notify,
    /// Held by the round that runs on the background threads.
    background_round: Arc<Mutex<()>>,
}

pub(crate) fn to_refusal(error: CertificateError) -> Refusal {
    Refusal::InvalidCertificate {
        cause: error.to_string(),
    }
}

/// Says nothing against the sender, whose certificate may be true.
pub(crate) fn refuse_old_certificate(epoch: Epoch) -> Refusal {
    let cause =
        format!("a certificate of the old epoch {epoch} needs the confirmation of the validators");
    Refusal::InvalidCertificate { cause }
}

impl Validator {
    /// Waits until an app's certificate is verified and synced.
    pub(crate) async fn accept_certificate(
        &self,
        account: &Arc<AppAccount>,
        certificate: Certificate,
        signature_hint: Option<SignatureHint>,
    ) -> Result<(), Refusal> {
        let (reply, result) = oneshot::channel();
        self.submit_certificate(account, certificate, signature_hint, Some(reply))?;
        result.await.map_err(|_| Refusal::ShuttingDown)??;
        self.log.write(&[]).await
    }

    /// Queues an app's certificate for a batch. `reply` gets the result once it is appended.
    pub(crate) fn submit_certificate(
        &self,
        account: &Arc<AppAccount>,
        certificate: Certificate,
        signature_hint: Option<SignatureHint>,
        reply: Option<oneshot::Sender<Result<(), Refusal>>>,
    ) -> Result<(), Refusal> {
        account.reserve_certificate()?;
        if self.log.lock_app(account.app_id).head.as_ref() == Some(&certificate) {
            let _ = reply.map(|reply| reply.send(Ok(())));
            return Ok(());
        }
        let write_age = account.take_write_age();
        if reply.is_none() {
            let age = self.environment.now().duration_since(certificate.timestamp);
            (self.admission.write_lag).record_submission(account.app_id, age, write_age);
        }
        self.certificates.submitted.push_submission(Submission {
            item: account.create_batch_item(certificate, signature_hint),
            account: account.clone(),
            reply,
        })?;
        account.has_new_predecessor.notify_waiters();
        Ok(())
    }

    /// A peer has no quota on the disk, so a certificate that adds nothing is neither verified nor stored.
    pub(crate) async fn accept_peer_certificate(
        &self,
        peer: ValidatorIndex,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let completer = self.completion.get_completer(peer)?;
        let order = completer.certificate_order.lock().await;
        completer.reserve_cost(1)?;
        let key = CertificateKey::from_certificate(&certificate);
        let app_id = certificate.subject.app_id();
        let is_new_head = (self.log.lock_apps().get_state(app_id)).is_new_head(&certificate);
        let is_stored = self.run_on_store(JobClass::Read, move |store| {
            store.contains_certificate(&key)
        });
        if is_stored.await? && !is_new_head {
            return Ok(());
        }
        if self.is_expired(key.timestamp) && !is_new_head {
            return self
                .accept_expired_certificate(completer, certificate)
                .await;
        }
        completer.charge_cost(PAIRING_COST);
        let old = (self
            .import_certificates(JobClass::Background, vec![certificate])
            .await)
            .inspect_err(|_| completer.charge_cost(PEER_COMPLETION_RATE))?;
        completer.charge_cost(POLL_COST * old.len() as u64);
        let confirmations = self
            .import_old_certificates(old, BLOCKING_CONFIRMATION_TIMEOUT)
            .await?;
        if let Some(unconfirmed) = confirmations.unconfirmed.first() {
            return Err(refuse_old_certificate(unconfirmed.epoch));
        }
        // The sync is inside the order, because the store's lookups see committed records only.
        let result = self.log.write(&[]).await;
        drop(order);
        result
    }

    /// Stores a state that its app has shown only to others, such as a contract. As the new head it
    /// ends rival locks, so that its ancestors get certificates, which a challenge needs.
    pub(crate) async fn accept_relayed_state(
        &self,
        connection: &ConnectionAccount,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let slot = self.admission.admit_relay(connection).await?;
        let Some(&header) = certificate.subject.state_header() else {
            return Err(Refusal::MalformedRequest {
                cause: "RelayState needs the certificate of a state".to_owned(),
            });
        };
        if (self.log.lock_apps().get_state(header.app_id)).is_new_head(&certificate) {
            let old = (self.import_certificates(JobClass::Background, vec![certificate])).await?;
            if let Some(old) = old.first() {
                return Err(refuse_old_certificate(old.certificate().epoch));
            }
        }
        drop(slot);
        self.log.write(&[]).await
    }

    /// Waits until a state that the app has already submitted is verified, so that a reader who
    /// learned of it from the app finds it.
    pub(crate) async fn wait_for_submitted_state(&self, app_id: AppId) {
        let verified = self.certificates.submitted.wait_for_states(app_id);
        let _ = timeout(READER_TIMEOUT, verified).await;
    }

    pub(crate) async fn run_background_verification(self: Arc<Self>) {
        loop {
            let [draw, ..] = self.environment.generate_seed();
            let jitter: Duration = MAX_BATCH_JITTER * draw.into() / u8::MAX.into();
            self.certificates.submitted.wait_for_deadline(jitter).await;
            let next_batch_at = Instant::now() + MIN_BATCH_INTERVAL;
            let round = self.certificates.submitted.take_round();
            // The background threads yield to all other work, so nothing may have to wait for them.
            match self.certificates.background_round.clone().try_lock_owned() {
                Ok(guard) if !round.is_urgent => {
                    let validator = self.clone();
                    self.environment.spawn(async move {
                        validator.verify_round(JobClass::Background, round).await;
                        drop(guard);
                    });
                }
                _ => self.verify_round(JobClass::Compute, round).await,
            }
            sleep_until(next_batch_at).await;
        }
    }

    pub(crate) async fn verify_submitted_certificates(&self) {
        let round = self.certificates.submitted.take_round();
        self.verify_round(JobClass::Compute, round).await;
        drop(self.certificates.background_round.lock().await);
    }

    async fn verify_round(&self, class: JobClass, mut round: Round) {
        let batches = round.batches.drain(..);
        join_all(batches.map(|batch| self.verify_submissions(class, batch))).await;
        self.certificates.submitted.finish_round(&round);
        // No vote waits for this commit, but readers see only committed records.
        drop(self.log.append_unawaited(&[]));
    }

    async fn verify_submissions(&self, class: JobClass, batch: Vec<Submission>) {
        let split =
            |submission: Submission| (submission.item, (submission.account, submission.reply));
        let (items, senders): (Vec<_>, Vec<_>) = batch.into_iter().map(split).unzip();
        self.count_batch(items.len());
        let (network, seed) = (self.network.get_latest(), self.environment.generate_seed());
        let verify = move || verify_certificates(&network, items, seed);
        let results = self.environment.run_job(class, verify).await;
        let (mut verified, mut replies) = (Vec::new(), Vec::new());
        for (result, (account, reply)) in results.into_iter().zip(senders) {
            match result {
                Ok(valid) => match AcceptedCertificate::from_recent(&self.network, valid) {
                    Ok(certificate) => {
                        verified.push(certificate);
                        replies.extend(reply);
                    }
                    // No old certificate is taken from an app (H8), so the peers must supply a true head.
                    Err(old) => {
                        if (self.log.lock_app(account.app_id)).is_new_head(old.certificate()) {
                            self.request_app_sync(account.app_id);
                        }
                        let _ = reply.map(|reply| reply.send(Err(Refusal::CatchingUp)));
                    }
                },
                Err(error) => {
                    self.metrics.invalid_certificates.inc();
                    account.charge_invalid_certificate();
                    let _ = reply.map(|reply| reply.send(Err(to_refusal(error))));
                }
            }
        }
        let result = (self.append_certificates(verified).await).inspect_err(|refusal| {
            tracing::debug!(%refusal, "submitted certificates are left to anti-entropy");
        });
        for reply in replies {
            let _ = reply.send(result.clone());
        }
    }

    /// Verifies certificates from a peer, and fails unless all are valid. Appends the recent ones, and
    /// returns the others for [`Self::import_old_certificates`].
    pub(crate) async fn import_certificates(
        &self,
        class: JobClass,
        mut certificates: Vec<Certificate>,
    ) -> Result<Vec<OldCertificate>, Refusal> {
        if certificates.is_empty() {
            return Ok(Vec::new());
        }
        let (network, seed) = (self.network.get_latest(), self.environment.generate_seed());
        self.count_batch(certificates.len());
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
        let (mut recent, mut old) = (Vec::with_capacity(verified.len()), Vec::new());
        for certificate in verified {
            match AcceptedCertificate::from_recent(&self.network, certificate) {
                Ok(accepted) => recent.push(accepted),
                Err(unconfirmed) => old.push(unconfirmed),
            }
        }
        self.append_certificates(recent).await.map(|()| old)
    }

    fn count_batch(&self, length: usize) {
        self.metrics.certificate_batches.inc();
        self.metrics.checked_certificates.inc_by(length as u64);
    }

    /// The one way by which a certificate enters the log. It does not wait for the sync.
    pub(crate) async fn append_certificates(
        &self,
        certificates: Vec<AcceptedCertificate>,
    ) -> Result<(), Refusal> {
        let unrecorded = certificates.iter().filter(|certificate| {
            self.is_own_epoch(certificate.epoch)
                && !self.is_suspended(certificate.subject.app_id())
                && (self.log.lock_app(certificate.subject.app_id()))
                    .is_unrecorded_vote(certificate, self.index)
        });
        if let Some(timestamp) = unrecorded.map(|certificate| certificate.timestamp).max() {
            // Marked first, because the certificate, once it is the head, hides the evidence.
            self.report_unrecorded_vote(timestamp).await?;
        }
        for certificate in certificates {
            let mut state = self.log.lock_app(certificate.subject.app_id());
            // It comes first, because the certificate ends the lock.
            let renewal = (certificate.subject.state_header())
                .and_then(|header| state.find_unresolved_state(header))
                .and_then(|vote| state.create_renewal(vote, &certificate, &self.network));
            let new_head = (state.is_new_head(&certificate))
                .then(|| (certificate.subject.app_id(), certificate.timestamp));
            let record = Record::Certificate(certificate.into_verified().into_inner());
            let records = Vec::from_iter(renewal.into_iter().chain([record]));
            self.log.append(&mut state, &records)?;
            if let Some((app_id, timestamp)) = new_head {
                self.subscriptions.record_head(app_id, timestamp);
            }
        }
        self.subscriptions.wake_subscribers();
        self.certificates.has_appended.notify_waiters();
        Ok(())
    }
}
