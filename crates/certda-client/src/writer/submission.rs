//! Hands certificates to the validators: states in sequence order, and a blob only if no state covers it.

use crate::Client;
use certda_core::{Certificate, Request, Subject, Timestamp};
use certda_net::SharedRequest;
use parking_lot::Mutex;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// A background task takes one permit for each started unit of its blob.
const BYTES_PER_PERMIT: u64 = 256 << 10;
const PERMIT_COUNT: u32 = 512;

type CertificateKey = (Subject, Timestamp);

fn get_key(certificate: &Certificate) -> CertificateKey {
    (certificate.subject, certificate.timestamp)
}

pub(super) struct Submissions {
    client: Client,
    state: Mutex<SubmissionState>,
    permits: Arc<Semaphore>,
    pub flush_requested: Arc<Notify>,
}

#[derive(Default)]
struct SubmissionState {
    /// Blob certificates that a background task will submit, unless they are removed first.
    scheduled_blobs: BTreeSet<CertificateKey>,
    /// In sequence order, each with its final form once that is known.
    scheduled_states: VecDeque<(CertificateKey, Option<Certificate>)>,
    last_submitted_state: Option<Certificate>,
    /// The latest state certificate and blob certificate that no flush has sent.
    unacknowledged_state: Option<Certificate>,
    unacknowledged_blob: Option<Certificate>,
}

impl Submissions {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            state: Mutex::default(),
            permits: Arc::new(Semaphore::new(PERMIT_COUNT as usize)),
            flush_requested: Arc::default(),
        }
    }

    /// The last submitted state certificate, if it is below `sequence`.
    pub fn find_ancestor(&self, sequence: u64) -> Option<Certificate> {
        let state = self.state.lock();
        let submitted = state.last_submitted_state.as_ref()?;
        (submitted.subject.state_header()?.sequence < sequence).then(|| submitted.clone())
    }

    /// `None` beyond the memory bound of the background tasks, and during a flush.
    pub fn acquire_permit(&self, blob_bytes: u64) -> Option<OwnedSemaphorePermit> {
        let count = u32::try_from(blob_bytes.div_ceil(BYTES_PER_PERMIT)).unwrap_or(u32::MAX);
        let permits = self.permits.clone();
        (permits.try_acquire_many_owned(count.clamp(1, PERMIT_COUNT))).ok()
    }

    /// Ends the delay of blob certificates, and waits for the background tasks that have started.
    pub async fn finish_background_tasks(&self) {
        self.flush_requested.notify_waiters();
        drop(self.permits.acquire_many(PERMIT_COUNT).await);
    }

    pub fn take_unacknowledged_certificates(&self) -> Vec<Certificate> {
        let mut state = self.state.lock();
        let blob_certificate = state.unacknowledged_blob.take();
        let state_certificate = state.unacknowledged_state.take();
        (blob_certificate.into_iter().chain(state_certificate)).collect()
    }

    /// A state certificate also certifies its blob, so it replaces earlier blob certificates.
    pub fn schedule_certificate(&self, certificate: &Certificate) {
        let mut state = self.state.lock();
        if let Subject::State(header) = certificate.subject {
            let (app_id, blob_id) = (header.app_id, header.blob_id);
            state.scheduled_blobs.retain(|(subject, timestamp)| {
                *subject != Subject::Blob { app_id, blob_id } || *timestamp > certificate.timestamp
            });
            (state.scheduled_states).push_back((get_key(certificate), None));
        } else {
            state.scheduled_blobs.insert(get_key(certificate));
        }
    }

    pub fn is_blob_scheduled(&self, certificate: &Certificate) -> bool {
        (self.state.lock().scheduled_blobs).contains(&get_key(certificate))
    }

    /// Submits `certificate` to every validator, after the states that are scheduled.
    pub fn submit_certificate(&self, certificate: &Certificate) {
        self.schedule_certificate(certificate);
        self.submit_if_scheduled(certificate);
    }

    /// `certificate` may have more signers than the scheduled one.
    pub fn submit_if_scheduled(&self, certificate: &Certificate) {
        // Held while sending, so that a proposal which omits this certificate is queued after it.
        let (mut state, key) = (self.state.lock(), get_key(certificate));
        if state.scheduled_blobs.remove(&key) {
            self.broadcast_certificate(certificate);
            state.unacknowledged_blob = Some(certificate.clone());
        }
        for (_, final_form) in (state.scheduled_states.iter_mut()).filter(|own| own.0 == key) {
            final_form.get_or_insert_with(|| certificate.clone());
        }
        while let Some((_, Some(certificate))) =
            state.scheduled_states.pop_front_if(|own| own.1.is_some())
        {
            self.broadcast_certificate(&certificate);
            state.last_submitted_state = Some(certificate.clone());
            state.unacknowledged_state = Some(certificate);
        }
    }

    fn broadcast_certificate(&self, certificate: &Certificate) {
        let request = SharedRequest::new(Request::SubmitCertificate {
            certificate: certificate.clone(),
            signature_hint: certificate.signature.compute_hint(),
        });
        let mut validators = self.client.network.thresholds().validator_indexes();
        (self.client.transport).notify_all(&mut validators, &request);
    }
}
