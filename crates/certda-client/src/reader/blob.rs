//! From fragments to a blob's bytes, or to the proof that it is an invalid encoding (S1, S12).

use super::fetch::PartialFetch;
use super::retry::{Attempt, retry_read};
use super::{FetchOutcome, ReadError, Reader};
use bytes::Bytes;
use certda_core::{
    AppId, BlobId, Certificate, Network, Reconstruction, Subject, Verified, VerifiedFragment,
    decode,
};
use parking_lot::Mutex;

const SLOW_LINK_HINT: &str = "; others were still arriving, so this link needs a longer timeout";

/// What a read keeps from one attempt to the next.
#[derive(Default)]
struct PartialFragments {
    blob: Mutex<Option<PartialFetch>>,
    proof: Mutex<Option<PartialFetch>>,
}

impl Reader {
    /// A blob id carries no timestamp, so a blob that expiry has dropped is `NotFound`.
    pub async fn get_blob(&self, blob_id: BlobId) -> Result<Bytes, ReadError> {
        let partial = &PartialFragments::default();
        retry_read(self.client.timeout, |attempt| async move {
            let result = self.read_blob(blob_id, partial, attempt).await;
            if let Err(ReadError::Unavailable { .. }) = result {
                // Before the first sample, the local clock decides whether a proof has expired.
                self.read_expiry_time(attempt).await;
            }
            result
        })
        .await
    }

    /// Like `get_blob`, but never `NotFound`: the certificate's timestamp and the validators'
    /// clocks decide between `Expired` and `Unavailable`. A state's latest certificate counts.
    pub async fn get_certified_blob(
        &self,
        certificate: &Verified<Certificate>,
    ) -> Result<Bytes, ReadError> {
        let partial = PartialFragments::default();
        retry_read(self.client.timeout, |attempt| {
            self.read_certified_blob(certificate, &partial, attempt)
        })
        .await
    }

    /// The state certificate at `sequence`, and the bytes of its blob.
    pub async fn get_block(
        &self,
        app_id: AppId,
        sequence: u64,
    ) -> Result<(Verified<Certificate>, Bytes), ReadError> {
        let started_at = tokio::time::Instant::now();
        let certificate = self.get_state(app_id, sequence).await?;
        let timeout = self.client.timeout.saturating_sub(started_at.elapsed());
        let partial = PartialFragments::default();
        let read = |attempt| self.read_certified_blob(&certificate, &partial, attempt);
        let bytes = retry_read(timeout, read).await?;
        Ok((certificate, bytes))
    }

    async fn read_certified_blob(
        &self,
        certificate: &Verified<Certificate>,
        partial: &PartialFragments,
        attempt: Attempt,
    ) -> Result<Bytes, ReadError> {
        let blob_id = certificate.subject.blob_id();
        let result = match certificate.subject {
            Subject::InvalidEncoding { .. } => {
                Err(self.read_proof(certificate, partial, attempt).await)
            }
            _ => self.read_blob(blob_id, partial, attempt).await,
        };
        let is_denied = matches!(result, Err(ReadError::NotFound));
        let cause = match result {
            Err(ReadError::NotFound) => {
                format!("a quorum of validators denies the certified blob {blob_id}")
            }
            Err(ReadError::Unavailable { cause }) => cause,
            result => return result,
        };
        let (network, now) = (&self.client.network, self.read_expiry_time(attempt).await);
        let is_expired = |own: &Certificate| now.is_some_and(|now| network.is_expired(own, now));
        let mut latest = Certificate::clone(certificate);
        if let Subject::State(header) = &certificate.subject
            && is_expired(&latest)
        {
            let states = std::slice::from_mut(&mut latest);
            (self.apply_renewals(header.app_id, header.sequence, states, attempt)).await?;
        }
        if is_expired(&latest) {
            let timestamp = latest.timestamp;
            return Err(ReadError::Expired { timestamp });
        }
        // The read is repeated after a denial too, since the certificate contradicts it.
        if let Some(signal) = self.failure_signal.as_ref().filter(|_| is_denied) {
            signal.notify_one();
        }
        Err(ReadError::Unavailable { cause })
    }

    async fn read_blob(
        &self,
        blob_id: BlobId,
        partial: &PartialFragments,
        attempt: Attempt,
    ) -> Result<Bytes, ReadError> {
        match self.fetch_blob(blob_id, &partial.blob, attempt).await {
            FetchOutcome::Fragments(fragments) => {
                self.run_compute_job(move |network| decode_blob(network, blob_id, fragments))
                    .await
            }
            FetchOutcome::InvalidEncoding(certificate) => {
                Err(self.read_proof(&certificate, partial, attempt).await)
            }
            FetchOutcome::NotFound => Err(ReadError::NotFound),
            FetchOutcome::Unavailable { fragment_count } => {
                self.check_old_proofs(partial, attempt).await?;
                let hint = match &*partial.blob.lock() {
                    Some(fetch) if fetch.was_response_arriving => SLOW_LINK_HINT,
                    _ => "",
                };
                Err(ReadError::Unavailable {
                    cause: format!(
                        "retrieved {fragment_count} of the {} fragments that rebuild blob {blob_id}{hint}",
                        self.client.network.thresholds().data_fragment_count()
                    ),
                })
            }
        }
    }

    /// Returns the first proof that holds, of those that the attempt's old certificates name. The order
    /// is random, since leaked keys can name any blob.
    async fn check_old_proofs(
        &self,
        partial: &PartialFragments,
        attempt: Attempt,
    ) -> Result<(), ReadError> {
        let take_certificates = |own: &mut PartialFetch| std::mem::take(&mut own.old_certificates);
        let certificates = partial.blob.lock().as_mut().map(take_certificates);
        let Some(mut certificates) = certificates.filter(|own| !own.is_empty()) else {
            return Ok(());
        };
        certificates.sort_by_key(|own| own.subject.stored_blob_id());
        certificates.dedup_by_key(|own| own.subject.stored_blob_id());
        self.create_random_generator().shuffle(&mut certificates);
        for certificate in certificates {
            let error = self.read_proof(&certificate, partial, attempt).await;
            if let ReadError::InvalidEncoding { .. } = error {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Follows a `Subject::InvalidEncoding` certificate to its proof, and verifies that.
    async fn read_proof(
        &self,
        certificate: &Verified<Certificate>,
        partial: &PartialFragments,
        attempt: Attempt,
    ) -> ReadError {
        let blob_id = certificate.subject.blob_id();
        let proof_blob_id = certificate.subject.stored_blob_id();
        let proof = match self
            .fetch_blob(proof_blob_id, &partial.proof, attempt)
            .await
        {
            FetchOutcome::Fragments(fragments) => {
                self.run_compute_job(move |network| {
                    let bytes = decode_blob(network, proof_blob_id, fragments).ok()?;
                    network.codec().verify_proof(decode(&bytes).ok()?).ok()
                })
                .await
            }
            _ => None,
        };
        match proof {
            Some((proven_blob_id, proof)) if proven_blob_id == blob_id => {
                let proof = Box::new(proof);
                ReadError::InvalidEncoding { blob_id, proof }
            }
            _ => ReadError::Unavailable {
                cause: format!(
                    "blob {blob_id} is certified as an invalid encoding, but no proof of that \
                     was retrieved from blob {proof_blob_id}"
                ),
            },
        }
    }
}

/// Decodes, re-encodes and compares the Merkle roots. No read skips this.
pub(crate) fn decode_blob(
    network: &Network,
    blob_id: BlobId,
    fragments: Vec<VerifiedFragment>,
) -> Result<Bytes, ReadError> {
    match network.codec().reconstruct_blob(fragments) {
        Ok(Reconstruction::Valid(blob)) => Ok(blob.bytes()),
        Ok(Reconstruction::Invalid(proof)) => Err(ReadError::InvalidEncoding {
            blob_id,
            proof: Box::new(proof),
        }),
        Err(error) => Err(ReadError::Unavailable {
            cause: format!("cannot decode blob {blob_id}: {error}"),
        }),
    }
}
