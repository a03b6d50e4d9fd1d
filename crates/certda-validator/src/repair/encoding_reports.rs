//! Checks a blob that a client has reported as an invalid encoding, and certifies its proof.
//!
//! Anyone may report, and only a decoding tells whether a report is true. These rules bound the cost:
//!
//! - Only the holders of fragments `0..=f` take a report. One of them is correct.
//! - The holder of fragment `i` first waits for `i` certifications' worth of time. Each would find
//!   another proof, which all validators download and store, so usually only the first may act.
//! - A validator checks one blob at a time, at a fixed rate, in the order of the reports.
//! - Each source has one report waiting, so false ones delay a true one by one check for each source.
//! - Anyone can have many addresses, so the reports of admitted apps have a queue of their own.

use crate::validator::Validator;
use certda_client::{FetchOutcome, HolderPreference};
use certda_core::{
    BlobId, InvalidEncodingProof, List, Reconstruction, Refusal, Response, Verified,
};
use certda_net::{ConnectionOwner, JobClass, sleep_unless_zero};
use certda_store::Store;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const MAX_PENDING_REPORT_COUNT: usize = 16_384;
/// About what a validator receives at the nominal load.
const CHECK_BYTES_PER_SECOND: u64 = 4 << 20;
/// A check takes `k` requests, however small the blob is.
const MIN_CHECK_BYTES: u64 = 512 << 10;
/// What a certification takes beyond the transfer of its proof.
const CERTIFICATION_LATENCY: Duration = Duration::from_secs(1);
/// A read gets the repairer's timeout once more for each this many bytes.
const BYTES_PER_READ_TIMEOUT: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct EncodingReports {
    anonymous: ReportQueue,
    authenticated: ReportQueue,
}

impl EncodingReports {
    fn select_queue(&self, source: ConnectionOwner) -> &ReportQueue {
        match source {
            ConnectionOwner::Anonymous(_) => &self.anonymous,
            ConnectionOwner::App(_) | ConnectionOwner::Peer(_) => &self.authenticated,
        }
    }
}

#[derive(Default)]
struct ReportQueue {
    pending: Mutex<PendingReports>,
    /// Held during a check and the pause after it. It is granted in the order of the requests.
    check_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct PendingReports {
    sources: BTreeSet<ConnectionOwner>,
    blob_ids: BTreeSet<BlobId>,
}

impl PendingReports {
    /// Returns false if the blob has a pending report already.
    fn insert_report(&mut self, source: ConnectionOwner, blob_id: BlobId) -> Result<bool, Refusal> {
        if self.blob_ids.contains(&blob_id) {
            return Ok(false);
        }
        if self.sources.len() >= MAX_PENDING_REPORT_COUNT || !self.sources.insert(source) {
            return Err(Refusal::Overloaded);
        }
        Ok(self.blob_ids.insert(blob_id))
    }

    fn remove_report(&mut self, source: ConnectionOwner, blob_id: BlobId) {
        self.sources.remove(&source);
        self.blob_ids.remove(&blob_id);
    }
}

impl Validator {
    /// Returns the certificate of the blob's proof if that is of the current epoch, and otherwise
    /// schedules a check. A contract may no longer accept an earlier epoch's.
    pub(crate) async fn accept_encoding_report(
        self: &Arc<Self>,
        source: ConnectionOwner,
        blob_id: BlobId,
    ) -> Result<Response, Refusal> {
        let verdict = self.read_verdict(blob_id).await?;
        let proof_blob_id = verdict.as_ref().map(|own| own.subject.stored_blob_id());
        if let Some(certificate) = verdict.filter(|own| own.epoch >= self.network.epoch()) {
            return Ok(Response::Certificates(List(vec![certificate])));
        }
        let thresholds = self.network.thresholds();
        let fragment_index = self.network.codec().assign_fragment(blob_id, self.index);
        if fragment_index.to_usize() > thresholds.max_faulty() {
            return Err(Refusal::MalformedRequest {
                cause: format!(
                    "this validator holds fragment {fragment_index} of blob {blob_id}, and only \
                     the holders of fragments 0 to {} take reports",
                    thresholds.max_faulty()
                ),
            });
        }
        let size = match (self.estimate_certified_size(blob_id).await, proof_blob_id) {
            (Err(_), Some(proof_blob_id)) => self.estimate_certified_size(proof_blob_id).await,
            (result, _) => result,
        }?;
        let pending = &self.repair.encoding_reports.select_queue(source).pending;
        if !self.is_proof_queued(blob_id) && pending.lock().insert_report(source, blob_id)? {
            let delay = CERTIFICATION_LATENCY + self.estimate_proof_transfer(size);
            let validator = self.clone();
            self.environment.spawn(async move {
                sleep_unless_zero(delay * u32::from(fragment_index.0)).await;
                let queue = validator.repair.encoding_reports.select_queue(source);
                let _guard = queue.check_lock.lock().await;
                validator.check_reported_blob(blob_id, size).await;
                queue.pending.lock().remove_report(source, blob_id);
            });
        }
        Ok(Response::Done)
    }

    /// An upper bound of the blob's size. A blob without a certificate is left to completion, and
    /// one without a fragment here to repair. Both find an invalid encoding by themselves.
    async fn estimate_certified_size(&self, blob_id: BlobId) -> Result<u64, Refusal> {
        let read = move |store: &Store| {
            let certified = store.get_blob_status(blob_id)?.certified;
            Ok(certified.zip(store.get_fragment_record_bytes(blob_id)?))
        };
        let (_, record_bytes) = (self.run_on_store(JobClass::Read, read).await?)
            .filter(|(certified, _)| !self.is_expired(*certified))
            .ok_or(Refusal::MissingFragment { blob_id })?;
        Ok((record_bytes * self.network.thresholds().data_fragment_count()) as u64)
    }

    async fn check_reported_blob(self: &Arc<Self>, blob_id: BlobId, size: u64) {
        let Ok(verdict) = self.read_verdict(blob_id).await else {
            return;
        };
        let (epoch, proven_epoch) = (self.network.epoch(), verdict.map(|own| own.epoch));
        if proven_epoch >= Some(epoch) || self.is_proof_queued(blob_id) {
            return;
        }
        let duration_ms = size.max(MIN_CHECK_BYTES) * 1000 / CHECK_BYTES_PER_SECOND;
        let next_check_at = Instant::now() + Duration::from_millis(duration_ms);
        // After a failed read, or if the queue is full, the client reports the blob again.
        let proof = match proven_epoch {
            Some(_) => self.retrieve_proof(blob_id).await,
            None => self.find_encoding_proof(blob_id, size).await,
        };
        if let Some(proof) = proof {
            (self.enqueue_proof_from_epoch(self.index, proof, epoch)).await;
        }
        sleep_until(next_check_at).await;
    }

    async fn find_encoding_proof(
        &self,
        blob_id: BlobId,
        size: u64,
    ) -> Option<Verified<InvalidEncodingProof>> {
        let timeout_factor = u32::try_from(1 + size / BYTES_PER_READ_TIMEOUT).ok()?;
        let mut outcomes = (self.reader)
            .fetch_slow_fragments(&[blob_id], 0, HolderPreference::default(), timeout_factor)
            .await;
        match outcomes.pop()? {
            FetchOutcome::Fragments(fragments) => {
                self.metrics.decoded_blobs.inc();
                let codec = self.network.codec();
                let decode = move || match codec.reconstruct_blob(fragments).ok()? {
                    Reconstruction::Invalid(proof) => Some(proof),
                    Reconstruction::Valid(_) => None,
                };
                self.run_decoding_job(size, decode).await
            }
            FetchOutcome::InvalidEncoding(certificate) => {
                self.forward_invalid_encoding(self.index, certificate).await
            }
            FetchOutcome::NotFound | FetchOutcome::Unavailable { .. } => None,
        }
    }
}
