//! Makes the proof of an invalid encoding outlive the blob's fragments (S12).
//!
//! Lost fragments of such a blob cannot be rebuilt. The repairer sends the proof to all validators.
//! Each checks it, encodes it as an ordinary blob, keeps its own fragment and votes. The certificate
//! links the invalid blob to the proof's blob, which is read and repaired like any other.

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_client::ReadError;
use certda_core::{
    BlobId, Certificate, CodecError, Fragment, InvalidEncodingProof, List, Record, Refusal,
    Request, Response, Subject, Timestamp, ValidatorIndex, Verified, VoteAggregator,
    check_vote_window,
};
use certda_net::JobClass;
use certda_store::Store;
use futures::stream::StreamExt;
use std::time::Duration;

const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the copies of a large proof that are being sent.
const UPLOAD_BUDGET_BYTES: usize = 128 << 20;

impl Validator {
    /// Checks `proof`, and returns the subject that it supports with this validator's fragment.
    async fn encode_proof(
        &self,
        proof: InvalidEncodingProof,
    ) -> Result<(Subject, Fragment), Refusal> {
        let (codec, index) = (self.network.codec(), self.index);
        let encode = move || {
            let (blob_id, proof) = codec.verify_proof(proof)?;
            let blob = codec.encode_proof_blob(&proof)?;
            let subject = Subject::InvalidEncoding {
                app_id: blob.header().app_id,
                blob_id,
                proof_blob_id: blob.blob_id(),
            };
            Ok::<_, CodecError>((subject, blob.get_fragment(index)))
        };
        let result = self.environment.run_job(JobClass::Background, encode).await;
        result.map_err(|error| Refusal::InvalidFragment {
            cause: error.to_string(),
        })
    }

    /// The latest timestamp from which this validator must keep the blob, if it knows of it, and
    /// the stored certificate of its proof, if that is as late.
    async fn find_obligation(
        &self,
        blob_id: BlobId,
    ) -> Result<(Option<Timestamp>, Option<Certificate>), Refusal> {
        let expected = self.repair.uncertified.get_expected_timestamp(blob_id);
        self.run_on_store(JobClass::Read, move |store| {
            let status = store.get_blob_status(blob_id)?;
            let timestamp = status
                .promised
                .max(status.certified)
                .max(status.missing)
                .max(expected);
            let key = status
                .invalid_encoding
                .filter(|key| Some(key.timestamp) >= timestamp);
            Ok((
                timestamp,
                key.map(|key| store.read_certificate(&key))
                    .transpose()?
                    .flatten(),
            ))
        })
        .await
    }

    async fn is_widely_claimed(&self, blob_id: BlobId) -> bool {
        let results = self.poll_claims(&[(blob_id, Timestamp(0))]).await;
        results.iter().any(|result| result.proven.is_some())
    }

    pub(crate) async fn vote_on_invalid_encoding(
        &self,
        proof: InvalidEncodingProof,
        timestamp: Timestamp,
    ) -> Result<Response, Refusal> {
        self.check_can_vote()?;
        let first = proof.fragments.first().ok_or(Refusal::InvalidFragment {
            cause: "the proof has no fragments".to_owned(),
        })?;
        let blob_id = self.network.codec().compute_blob_id(&first.header);
        match self.find_obligation(blob_id).await? {
            (_, Some(certificate)) => return Ok(Response::Certificates(List(vec![certificate]))),
            (Some(_), None) => {}
            // Anyone can make up an invalid blob in an app's name. Only one that it posted counts.
            (None, None) if !self.is_widely_claimed(blob_id).await => {
                return Err(Refusal::MissingFragment { blob_id });
            }
            (None, None) => {}
        }
        let (subject, fragment) = self.encode_proof(proof).await?;
        // The proposer can withhold the certificate and ask again, which must not store a copy.
        let renew = move |store: &Store| store.create_renewal(subject.stored_blob_id(), timestamp);
        let renewal = self.run_on_store(JobClass::Read, renew).await?;
        check_vote_window(self.network.parameters(), timestamp, self.environment.now())?;
        if renewal.is_none() {
            // Each validator received the whole proof, which is `k` times its usual share of a blob.
            let fragment_count = self.network.thresholds().data_fragment_count() as u64;
            let traffic = fragment.header.size.saturating_mul(fragment_count);
            self.admission.charge_repair(subject.app_id(), traffic);
        }
        let record = renewal.map_or(
            Record::Fragment {
                fragment,
                timestamp,
            },
            |(record, _)| record,
        );
        let position = self.log.append(&mut self.log.lock_apps(), &[record])?;
        self.sign_after_sync(position, &subject, timestamp, None)
            .await
            .map(Response::from_vote)
    }

    /// Hands an existing certificate to `requester`, or renews it if the app has posted the blob again.
    pub(super) async fn forward_invalid_encoding(
        &self,
        requester: ValidatorIndex,
        certificate: Verified<Certificate>,
    ) {
        let blob_id = certificate.subject.blob_id();
        let is_outdated = self
            .find_obligation(blob_id)
            .await
            .is_ok_and(|(timestamp, _)| timestamp > Some(certificate.timestamp));
        self.deliver_certificate(requester, certificate).await;
        if is_outdated
            && let Err(ReadError::InvalidEncoding { proof, .. }) =
                self.reader.get_blob(blob_id).await
        {
            self.certify_invalid_encoding(requester, *proof).await;
        }
    }

    pub(super) async fn certify_invalid_encoding(
        &self,
        requester: ValidatorIndex,
        proof: Verified<InvalidEncodingProof>,
    ) {
        match self
            .collect_invalid_encoding_votes(proof.into_inner())
            .await
        {
            Ok(certificate) => {
                tracing::warn!(app_id = %certificate.subject.app_id(), blob_id = %certificate.subject.blob_id(), "certified an invalid encoding");
                self.metrics.invalid_encodings.inc();
                let request = Request::from_certificate(Certificate::clone(&certificate));
                for peer in self
                    .network
                    .thresholds()
                    .validator_indexes()
                    .filter(|peer| *peer != requester)
                {
                    self.transport.notify(peer, &request);
                }
                self.deliver_certificate(requester, certificate).await;
            }
            Err(error) => tracing::debug!(%error, "invalid encoding not certified"),
        }
    }

    async fn deliver_certificate(
        &self,
        requester: ValidatorIndex,
        certificate: Verified<Certificate>,
    ) {
        // The requester asks again if this fails.
        let _ = self
            .call_peer(
                requester,
                &Request::from_certificate(certificate.into_inner()),
            )
            .await;
    }

    /// Returns a new certificate, or else the latest that a validator already has.
    async fn collect_invalid_encoding_votes(
        &self,
        proof: InvalidEncodingProof,
    ) -> Result<Verified<Certificate>, PeerError> {
        let proof_bytes: usize = proof
            .fragments
            .iter()
            .map(|fragment| fragment.data.len())
            .sum();
        let (subject, _) = self.encode_proof(proof.clone()).await?;
        let (obligation, mut existing) = self.find_obligation(subject.blob_id()).await?;
        let timestamp = self.environment.now();
        let request = Request::ProposeInvalidEncoding { proof, timestamp };
        let mut aggregator = VoteAggregator::new(self.network.clone(), subject, timestamp);
        let voters = self
            .shuffle_peers()
            .into_iter()
            .chain([self.index])
            .filter(|_| existing.is_none())
            .collect::<Vec<_>>();
        let request = &request;
        let ask_voter = |voter| async move {
            (
                voter,
                self.call_peer_within(VOTE_TIMEOUT, voter, request).await,
            )
        };
        let mut responses = futures::stream::iter(voters)
            .map(ask_voter)
            .buffer_unordered((UPLOAD_BUDGET_BYTES / proof_bytes.max(1)).max(2));
        loop {
            let is_adequate = |certificate: &Certificate| {
                matches!(certificate.subject, Subject::InvalidEncoding { blob_id, .. } if blob_id == subject.blob_id())
                    && Some(certificate.timestamp) >= obligation
            };
            if let Some(certificate) = existing
                .take()
                .filter(is_adequate)
                .and_then(|certificate| certificate.verify(&self.network).ok())
            {
                return Ok(certificate);
            }
            match responses
                .next()
                .await
                .ok_or(PeerError::Timeout(VOTE_TIMEOUT))?
            {
                (voter, Ok(Response::Vote { vote, .. })) => {
                    aggregator.add_vote(voter, &vote);
                    if let Some(certificate) = aggregator.build_certificate() {
                        return Ok(certificate);
                    }
                }
                (_, Ok(Response::Certificates(List(mut certificates)))) => {
                    existing = certificates.pop()
                }
                _ => {}
            }
        }
    }
}
