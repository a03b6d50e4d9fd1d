//! Makes the proof of an invalid encoding outlive the blob's fragments (S12).
//!
//! Lost fragments of such a blob cannot be rebuilt. The repairer proposes the proof to all
//! validators, serves it to them, and repeats the proposal with a new timestamp until a quorum votes
//! (`proof_voting`). The certificate links the invalid blob to the proof's blob, which is read and
//! repaired like any other.

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_client::ReadError;
use certda_core::{
    BlobHeader, BlobId, Certificate, Epoch, Fragment, FragmentAnswer, InvalidEncodingProof, List,
    Refusal, Request, Response, Subject, ValidatorIndex, Verified, VoteAggregator,
};
use certda_net::{CallError, JobClass};
use certda_store::Store;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{MutexGuard, oneshot};
use tokio::time::{Instant, sleep};

const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// A queue takes a further proof if that keeps it within both limits, or if it is empty.
const MAX_QUEUED_COUNT: usize = 16;
const MAX_QUEUED_BYTES: u64 = 64 << 20;
/// The uplink that is assumed of another proposer. A slower one only causes a second proposal.
const EXPECTED_BYTES_PER_SECOND: u64 = 128 << 20;
/// A deferral is a random multiple of the expected duration, so that the deferred do not start together.
const MAX_DEFERRAL_FACTOR: u8 = 8;
/// Voters may never learn of a blob without a certificate, so its proof is given up after this time
/// plus that of the uploads at the minimum rate, or as soon as a certified blob's proof is waiting.
const UNCERTIFIED_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct ProofQueue {
    /// By invalid blob. Includes the proof that is being proposed.
    entries: Mutex<BTreeMap<BlobId, QueuedProof>>,
    /// One proof is proposed at a time, because voters remember one for each proposer.
    proposal_lock: tokio::sync::Mutex<()>,
    /// The blob id and the fragments of that proof.
    served: Mutex<Option<(BlobId, Vec<Fragment>)>>,
}

struct QueuedProof {
    size: u64,
    /// Certified blobs have a queue of their own, which proofs that never get a quorum cannot fill.
    is_certified: bool,
}

enum RoundOutcome {
    Certified(Box<Verified<Certificate>>),
    /// More than `f` voters, and so a correct one, have no evidence that the app posted the blob.
    Unclaimed,
    ShortOfVotes,
}

impl ProofQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.lock().is_empty()
    }

    pub fn contains_blob(&self, blob_id: &BlobId) -> bool {
        self.entries.lock().contains_key(blob_id)
    }

    fn contains_certified_blob(&self) -> bool {
        self.entries.lock().values().any(|entry| entry.is_certified)
    }

    fn try_insert(&self, blob_id: BlobId, proof: QueuedProof) -> bool {
        let mut entries = self.entries.lock();
        let queue = (entries.values()).filter(|entry| entry.is_certified == proof.is_certified);
        let queued_bytes: u64 = queue.clone().map(|entry| entry.size).sum();
        queue.count() < MAX_QUEUED_COUNT
            && (queued_bytes == 0 || queued_bytes + proof.size <= MAX_QUEUED_BYTES)
            && !entries.contains_key(&blob_id)
            && entries.insert(blob_id, proof).is_none()
    }
}

impl Validator {
    /// The stored certificate that the blob is an invalid encoding, if that is old. A fetch of fragments
    /// reports no such certificate (H8), and a later state on the blob needs its renewal.
    pub(super) async fn find_old_proof(&self, blob_id: BlobId) -> Option<Verified<Certificate>> {
        if !self.network.is_old_epoch(Epoch::FIRST) {
            return None;
        }
        let stored = self.read_verdict(blob_id).await.ok()?;
        let old = stored.filter(|stored| self.network.is_old_epoch(stored.epoch));
        old.map(Verified::new_unchecked)
    }

    /// The latest stored certificate that the blob is an invalid encoding, even if a later promise
    /// on the blob has outdated it for repair.
    pub(super) async fn read_verdict(
        &self,
        blob_id: BlobId,
    ) -> Result<Option<Certificate>, Refusal> {
        let read = move |store: &Store| match store.get_blob_status(blob_id)?.invalid_encoding {
            Some(key) => store.read_certificate(&key),
            None => Ok(None),
        };
        self.run_on_store(JobClass::Read, read).await
    }

    /// Returns the proof that renews `certificate`, if the app has posted the blob again.
    pub(super) async fn forward_invalid_encoding(
        &self,
        requester: ValidatorIndex,
        certificate: Verified<Certificate>,
    ) -> Option<Verified<InvalidEncodingProof>> {
        let blob_id = certificate.subject.blob_id();
        let is_outdated = self
            .find_obligation(blob_id)
            .await
            .is_ok_and(|(timestamp, _)| timestamp > Some(certificate.timestamp));
        self.deliver_certificate(requester, certificate.into_inner())
            .await;
        if !is_outdated {
            return None;
        }
        self.retrieve_proof(blob_id).await
    }

    /// Reads the proof from its own blob, or builds it from the fragments of `blob_id`.
    pub(super) async fn retrieve_proof(
        &self,
        blob_id: BlobId,
    ) -> Option<Verified<InvalidEncodingProof>> {
        let _guard = self.repair.coding_lock.lock().await;
        match self.reader.get_blob(blob_id).await {
            Err(ReadError::InvalidEncoding { proof, .. }) => Some(*proof),
            _ => None,
        }
    }

    /// Certifies `proof` in a task that outlives the request. The receiver is ready when the task
    /// ends. If the queue is full, `proof` is dropped, and the requester asks again.
    pub(crate) async fn enqueue_proof(
        self: &Arc<Self>,
        requester: ValidatorIndex,
        proof: Verified<InvalidEncodingProof>,
    ) -> Option<oneshot::Receiver<()>> {
        (self.enqueue_proof_from_epoch(requester, proof, Epoch::FIRST)).await
    }

    /// Like [`Self::enqueue_proof`], but no certificate of an epoch before `min_epoch` suffices.
    pub(super) async fn enqueue_proof_from_epoch(
        self: &Arc<Self>,
        requester: ValidatorIndex,
        proof: Verified<InvalidEncodingProof>,
        min_epoch: Epoch,
    ) -> Option<oneshot::Receiver<()>> {
        let header = proof.fragments.first()?.header;
        let blob_id = self.network.codec().compute_blob_id(&header);
        let entry = QueuedProof {
            size: header.size,
            is_certified: (self.has_uncovered_certificate(blob_id, min_epoch).await).ok()?,
        };
        if !self.repair.proof_queue.try_insert(blob_id, entry) {
            return None;
        }
        let (validator, (sender, receiver)) = (self.clone(), oneshot::channel());
        self.environment.spawn(async move {
            let queue = &validator.repair.proof_queue;
            let guard = validator.lock_proposals(blob_id, header.size).await;
            let result = (validator.certify_proof(blob_id, header, proof, min_epoch)).await;
            *queue.served.lock() = None;
            queue.entries.lock().remove(&blob_id);
            drop(guard);
            match result {
                Ok(certificate) => validator.deliver_certificate(requester, certificate).await,
                Err(refusal) => tracing::debug!(%refusal, "invalid encoding not certified"),
            }
            let _ = sender.send(());
        });
        Some(receiver)
    }

    pub(crate) fn read_proof_fragments(
        &self,
        proof_blob_id: BlobId,
        offset: u16,
        list_bytes: usize,
    ) -> Result<Response, Refusal> {
        let served = self.repair.proof_queue.served.lock();
        let (_, fragments) = (served.as_ref())
            .filter(|(served_id, _)| *served_id == proof_blob_id)
            .ok_or(Refusal::MissingFragment {
                blob_id: proof_blob_id,
            })?;
        let fragment_bytes = fragments.first().map_or(0, |first| first.data.len());
        let list = (fragments.iter().skip(offset.into()))
            .take(list_bytes / fragment_bytes.max(1) + 1)
            .map(|fragment| FragmentAnswer::Found(fragment.clone()));
        Ok(Response::Fragments(List(list.collect())))
    }

    async fn deliver_certificate(&self, requester: ValidatorIndex, certificate: Certificate) {
        // The requester asks again if this fails.
        let request = Request::from_certificate(certificate);
        let _ = self.call_peer(requester, &request).await;
    }

    /// Whether the blob has an unexpired certificate that is later than that of any proof from
    /// `min_epoch` on. Every honest validator then learns of the blob, and so votes in the end.
    async fn has_uncovered_certificate(
        &self,
        blob_id: BlobId,
        min_epoch: Epoch,
    ) -> Result<bool, Refusal> {
        let status = self.read_blob_status(blob_id).await?;
        let certified = (status.certified).filter(|since| !self.is_expired(*since));
        let mut proven_at = status.invalid_encoding.map(|key| key.timestamp);
        if min_epoch > Epoch::FIRST {
            let verdict = self.read_verdict(blob_id).await?;
            proven_at = proven_at.filter(|_| verdict.is_some_and(|own| own.epoch >= min_epoch));
        }
        Ok(certified > proven_at)
    }

    /// How long it takes to send a proof about a blob of `size` bytes to all validators.
    fn compute_upload_duration(&self, size: u64, bytes_per_second: u64) -> Duration {
        let validator_count = self.network.thresholds().validator_count() as u64;
        Duration::from_millis(size.saturating_mul(1000 * validator_count) / bytes_per_second)
    }

    /// How long a correct proposer takes to send such a proof.
    pub(super) fn estimate_proof_transfer(&self, size: u64) -> Duration {
        self.compute_upload_duration(size, EXPECTED_BYTES_PER_SECOND)
    }

    /// Defers once to another validator's proposal about `blob_id`, and lets other proofs go first
    /// meanwhile. That is decided with the lock held, because the wait for it may be long.
    async fn lock_proposals(&self, blob_id: BlobId, size: u64) -> MutexGuard<'_, ()> {
        let proposal_lock = &self.repair.proof_queue.proposal_lock;
        let guard = proposal_lock.lock().await;
        if !self.repair.proof_voting.is_proposed(blob_id) {
            return guard;
        }
        drop(guard);
        self.wait_for_other_proposer(blob_id, size).await;
        proposal_lock.lock().await
    }

    /// Requesters move on to further repairers within seconds, and each may have another proof. The
    /// wait is bounded, because the validator that proposed first may be faulty.
    async fn wait_for_other_proposer(&self, blob_id: BlobId, size: u64) {
        let expected = self.estimate_proof_transfer(size);
        let factor = 1 + self.environment.generate_seed()[0] % MAX_DEFERRAL_FACTOR;
        let deadline = Instant::now() + (MIN_ROUND_INTERVAL + expected) * u32::from(factor);
        while Instant::now() < deadline
            && matches!(self.find_obligation(blob_id).await, Ok((_, None)))
        {
            sleep(MIN_ROUND_INTERVAL).await;
        }
    }

    /// Returns a new certificate, or else one that a validator already has.
    async fn certify_proof(
        &self,
        blob_id: BlobId,
        header: BlobHeader,
        proof: Verified<InvalidEncodingProof>,
        min_epoch: Epoch,
    ) -> Result<Certificate, Refusal> {
        if let (_, Some(certificate)) = self.find_obligation(blob_id).await?
            && certificate.epoch >= min_epoch
        {
            return Ok(certificate);
        }
        self.open_missing_account(header.app_id).await?;
        let fragments = proof.fragments.clone();
        let (proof_blob_id, fragment) = self.encode_proof(proof).await?;
        *self.repair.proof_queue.served.lock() = Some((proof_blob_id, fragments));
        let subject = Subject::InvalidEncoding {
            app_id: header.app_id,
            blob_id,
            proof_blob_id,
        };
        // A quorum does not need this validator's vote.
        let now = self.get_proposal_time();
        let _ = (self.store_proof_fragment(self.index, subject, fragment, now)).await;
        let upload_duration = self.compute_upload_duration(header.size, MIN_BYTES_PER_SECOND);
        let deadline = Instant::now() + UNCERTIFIED_TIMEOUT + upload_duration;
        let mut interval = MIN_ROUND_INTERVAL;
        loop {
            let outcome = self.run_voting_round(header, subject, min_epoch).await?;
            let is_unclaimed = matches!(outcome, RoundOutcome::Unclaimed);
            (self.completion.unclaimed_proofs).record_round(blob_id, is_unclaimed);
            if let RoundOutcome::Certified(certificate) = outcome {
                tracing::warn!(app_id = %header.app_id, %blob_id, "certified an invalid encoding");
                self.metrics.invalid_encodings.inc();
                self.broadcast_certificate(Certificate::clone(&certificate));
                return Ok(certificate.into_inner());
            }
            // The queue includes this blob, so one whose certificate has expired ends here too.
            if (is_unclaimed
                || Instant::now() >= deadline
                || self.repair.proof_queue.contains_certified_blob())
                && !self.has_uncovered_certificate(blob_id, min_epoch).await?
            {
                return Err(Refusal::Overloaded);
            }
            sleep(interval).await;
            interval = MAX_ROUND_INTERVAL.min(2 * interval);
        }
    }

    /// Asks all validators for their votes at the current time. One that lacks the proof starts to
    /// download it, and goes on after the round.
    async fn run_voting_round(
        &self,
        header: BlobHeader,
        subject: Subject,
        min_epoch: Epoch,
    ) -> Result<RoundOutcome, Refusal> {
        let (obligation, _) = self.find_obligation(subject.blob_id()).await?;
        let is_adequate = |certificate: &Certificate| {
            matches!(certificate.subject, Subject::InvalidEncoding { blob_id, .. } if blob_id == subject.blob_id())
                && Some(certificate.timestamp) >= obligation
                && certificate.epoch >= min_epoch
        };
        let timestamp = self.select_proof_timestamp(subject.blob_id()).await?;
        let request = &Request::ProposeInvalidEncoding {
            header,
            proof_blob_id: subject.stored_blob_id(),
            timestamp,
        };
        let ask_voter = |voter| async move {
            let response = self.call_peer_within(VOTE_TIMEOUT, voter, request);
            (voter, response.await)
        };
        let voters = self.network.thresholds().validator_indexes();
        let mut responses: FuturesUnordered<_> = voters.map(ask_voter).collect();
        let mut aggregator = VoteAggregator::new(self.network.get_latest(), subject, timestamp);
        let (thresholds, mut unclaimed_count) = (self.network.thresholds(), 0);
        while let Some((voter, response)) = responses.next().await {
            unclaimed_count += usize::from(match &response {
                Err(PeerError::Call(CallError::Refused(Refusal::MissingFragment { blob_id }))) => {
                    *blob_id == subject.blob_id()
                }
                // An adequate one ends the round.
                response => matches!(response, Ok(Response::Certificates(_))),
            });
            let certificate = match response {
                Ok(Response::Vote(vote)) => {
                    aggregator.add_vote(voter, &vote);
                    aggregator.build_certificate()
                }
                Ok(Response::Certificates(List(mut certificates))) => (certificates.pop())
                    .filter(is_adequate)
                    .filter(|certificate| !self.network.is_old_epoch(certificate.epoch))
                    .and_then(|certificate| certificate.verify(&self.network).ok()),
                _ => None,
            };
            if let Some(certificate) = certificate {
                return Ok(RoundOutcome::Certified(Box::new(certificate)));
            }
            if thresholds.validator_count() - unclaimed_count < thresholds.quorum() {
                return Ok(RoundOutcome::Unclaimed);
            }
        }
        Ok(RoundOutcome::ShortOfVotes)
    }
}
