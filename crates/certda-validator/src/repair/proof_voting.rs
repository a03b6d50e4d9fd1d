//! Votes for the proof of an invalid encoding that another validator proposes (S12).
//!
//! A proof is as large as its blob, so it is not part of the proposal. The voter downloads it from
//! the proposer, however long that takes, and then votes at any timestamp in the vote window.

use crate::completion::{is_ahead, is_kept_from};
use crate::promises::Promise;
use crate::validator::Validator;
use certda_core::{
    Authorization, BlobHeader, BlobId, BlobProposal, Certificate, CodecError, Fragment,
    InvalidEncodingProof, List, Reconstruction, Record, Refusal, Response, Subject, Thresholds,
    Timestamp, ValidatorIndex, Verified, check_vote_window,
};
use certda_net::JobClass;
use certda_store::BlobStatus;
use parking_lot::Mutex;

pub(super) struct ProofVoting {
    /// By validator index, so that no proposer can delay or evict what belongs to another.
    proposers: Vec<Proposer>,
}

#[derive(Default)]
struct Proposer {
    /// Held while one of its proposals is handled.
    proposal_lock: tokio::sync::Mutex<()>,
    /// The blob of its latest proposal.
    proposed: Mutex<Option<BlobId>>,
    /// The subject of its latest valid proof. An honest validator proposes one at a time.
    verified: Mutex<Option<Subject>>,
}

impl ProofVoting {
    pub fn new(thresholds: Thresholds) -> Self {
        let indexes = thresholds.validator_indexes();
        Self {
            proposers: indexes.map(|_| Proposer::default()).collect(),
        }
    }

    /// Whether some validator's latest proposal is about `blob_id`.
    pub fn is_proposed(&self, blob_id: BlobId) -> bool {
        (self.proposers.iter()).any(|proposer| *proposer.proposed.lock() == Some(blob_id))
    }

    fn is_verified(&self, subject: Subject) -> bool {
        (self.proposers.iter()).any(|proposer| *proposer.verified.lock() == Some(subject))
    }

    fn get_proposer(&self, index: ValidatorIndex) -> Result<&Proposer, Refusal> {
        (self.proposers.get(index.to_usize())).ok_or(Refusal::NotAValidator)
    }
}

pub(super) fn refuse_proof(cause: impl ToString) -> Refusal {
    Refusal::InvalidFragment {
        cause: cause.to_string(),
    }
}

fn create_unsigned_vote(proof: Subject, timestamp: Timestamp) -> BlobProposal {
    BlobProposal {
        app_id: proof.app_id(),
        blob_id: proof.stored_blob_id(),
        timestamp,
        authorization: Authorization::Unsigned,
    }
}

impl Validator {
    pub(crate) async fn vote_on_invalid_encoding(
        &self,
        proposer: ValidatorIndex,
        header: BlobHeader,
        proof_blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Result<Response, Refusal> {
        self.check_can_vote()?;
        let voting = &self.repair.proof_voting;
        let state = voting.get_proposer(proposer)?;
        let _guard = state
            .proposal_lock
            .try_lock()
            .map_err(|_| Refusal::Overloaded)?;
        let blob_id = self.network.codec().compute_blob_id(&header);
        *state.proposed.lock() = Some(blob_id);
        let (obligation, certificate) = self.find_obligation(blob_id).await?;
        // The proposer may not accept an old certificate (H1).
        let certificate = certificate.filter(|stored| !self.network.is_old_epoch(stored.epoch));
        // A contract stops accepting an ended epoch, so each epoch certifies the proof once more.
        let proven_at = (certificate.as_ref())
            .filter(|stored| stored.epoch >= self.network.epoch())
            .map(|stored| stored.timestamp);
        if (obligation.is_none() || proven_at.is_some())
            && !self.admit_proof(proposer, header, proven_at).await?
        {
            let certificate = certificate.ok_or(Refusal::MissingFragment { blob_id })?;
            return Ok(Response::Certificates(List(vec![certificate])));
        }
        self.open_missing_account(header.app_id).await?;
        let subject = Subject::InvalidEncoding {
            app_id: header.app_id,
            blob_id,
            proof_blob_id,
        };
        if !voting.is_verified(subject)
            || self
                .read_blob_status(proof_blob_id)
                .await?
                .promised
                .is_none()
        {
            self.download_proof(proposer, header, subject, timestamp)
                .await?;
        }
        // The proposer can withhold the certificate and ask again, which must not store a copy.
        let promise = self.create_promise(&subject, timestamp, None).await?;
        let fragment_bytes = (self.network.codec()).compute_fragment_length(promise.header.size);
        self.admission.charge_peer_vote(proposer, fragment_bytes);
        self.vote_for_proof(subject, timestamp, promise).await
    }

    /// The proposer can hide the certificate, so the vote for the proof's blob stays unresolved
    /// until a certificate covers that blob (S15).
    pub(crate) async fn vote_for_proof(
        &self,
        subject: Subject,
        timestamp: Timestamp,
        promise: Promise,
    ) -> Result<Response, Refusal> {
        let vote = create_unsigned_vote(subject, timestamp);
        let is_future = self
            .needs_future_proof(subject.blob_id(), timestamp)
            .await?;
        let position = {
            let mut apps = self.log.lock_apps();
            if !is_future {
                check_vote_window(self.network.parameters(), timestamp, self.environment.now())?;
            }
            let voted_at =
                (apps.get_state(vote.app_id).unresolved).find_unsigned_vote(vote.blob_id);
            (self.completion.vote_windows.lock()).record_unknown_window(vote.blob_id);
            let mut records = vec![promise.record];
            match is_kept_from(&self.network, voted_at, timestamp) {
                true => (self.completion).record_repeated_vote(vote.blob_id, timestamp),
                false => records.push(Record::BlobVote(vote)),
            }
            self.log.append(&mut apps, &records)?
        };
        let vote = self.sign_after_sync(position, &subject, timestamp).await?;
        Ok(Response::Vote(vote))
    }

    /// Whether `timestamp` is ahead, and a certificate of the blob that no proof covers may have it:
    /// the stored one, or a hidden one, whose timestamp a correct validator has promised.
    async fn needs_future_proof(
        &self,
        blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Result<bool, Refusal> {
        let parameters = self.network.parameters();
        if !is_ahead(parameters, timestamp, self.environment.now()) {
            return Ok(false);
        }
        let status = self.read_blob_status(blob_id).await?;
        let proven_at = status.invalid_encoding.map(|key| key.timestamp);
        Ok(status.certified == Some(timestamp)
            || (self.network.has_expiry()
                && proven_at < Some(timestamp)
                && self.is_promised_from(blob_id, timestamp).await))
    }

    /// The present time, unless a proof from then would expire before a certificate of the blob.
    pub(super) async fn select_proof_timestamp(
        &self,
        blob_id: BlobId,
    ) -> Result<Timestamp, Refusal> {
        let status = self.read_blob_status(blob_id).await?;
        for timestamp in [status.promised.max(status.certified), status.certified]
            .into_iter()
            .flatten()
        {
            if self.needs_future_proof(blob_id, timestamp).await? {
                return Ok(timestamp);
            }
        }
        Ok(self.get_proposal_time())
    }

    /// The latest timestamp from which this validator must keep the blob, if it knows of it, and
    /// the stored certificate of its proof, if that is as late.
    pub(super) async fn find_obligation(
        &self,
        blob_id: BlobId,
    ) -> Result<(Option<Timestamp>, Option<Certificate>), Refusal> {
        self.run_on_store(JobClass::Read, move |store| {
            let status = store.get_blob_status(blob_id)?;
            let timestamp = status.promised.max(status.certified).max(status.missing);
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

    pub(crate) async fn read_blob_status(&self, blob_id: BlobId) -> Result<BlobStatus, Refusal> {
        self.run_on_store(JobClass::Read, move |store| store.get_blob_status(blob_id))
            .await
    }

    /// Stores this validator's fragment of the proof, if the proof supports `subject`.
    async fn download_proof(
        &self,
        proposer: ValidatorIndex,
        header: BlobHeader,
        subject: Subject,
        timestamp: Timestamp,
    ) -> Result<(), Refusal> {
        let (codec, blob_id) = (self.network.codec(), subject.blob_id());
        let required_count = self.network.thresholds().data_fragment_count();
        let proof_bytes =
            (codec.compute_fragment_length(header.size)).saturating_mul(required_count);
        self.admission.reserve_proof(proposer, proof_bytes)?;
        let (fragments, _permit) = self.fetch_proof(proposer, subject, proof_bytes).await?;
        let reconstruct = move || codec.reconstruct_blob(fragments);
        let proof = match self.run_coding_job(reconstruct).await? {
            Reconstruction::Invalid(proof) => proof,
            Reconstruction::Valid(_) => {
                return Err(refuse_proof(CodecError::EncodingIsValid { blob_id }));
            }
        };
        let (proof_blob_id, fragment) = self.encode_proof(proof).await?;
        if proof_blob_id != subject.stored_blob_id() {
            return Err(refuse_proof(CodecError::WrongBlobId {
                expected: subject.stored_blob_id(),
                actual: proof_blob_id,
            }));
        }
        self.store_proof_fragment(proposer, subject, fragment, timestamp)
            .await
    }

    async fn run_coding_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, CodecError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let _guard = self.repair.coding_lock.lock().await;
        let result = self.environment.run_job(JobClass::Background, job).await;
        result.map_err(refuse_proof)
    }

    /// Returns the id of the proof's blob, and this validator's fragment of it.
    pub(super) async fn encode_proof(
        &self,
        proof: Verified<InvalidEncodingProof>,
    ) -> Result<(BlobId, Fragment), Refusal> {
        let (codec, index) = (self.network.codec(), self.index);
        self.run_coding_job(move || {
            let blob = codec.encode_proof_blob(&proof)?;
            let mut fragment = blob.get_fragment(index);
            // Copied, because a slice would keep the whole encoding in memory.
            fragment.data = fragment.data.to_vec().into();
            Ok((blob.blob_id(), fragment))
        })
        .await
    }

    /// Lets later proposals of `subject` get a vote without a download. The caller has checked its proof.
    pub(super) async fn store_proof_fragment(
        &self,
        proposer: ValidatorIndex,
        subject: Subject,
        fragment: Fragment,
        timestamp: Timestamp,
    ) -> Result<(), Refusal> {
        let status = self.read_blob_status(subject.stored_blob_id()).await?;
        if status.promised.is_none() {
            // Each validator receives the whole proof, which is `k` times its usual share of a blob.
            let fragment_count = self.network.thresholds().data_fragment_count() as u64;
            let traffic = fragment.header.size.saturating_mul(fragment_count);
            self.admission.charge_repair(subject.app_id(), traffic);
            let timestamp = self.choose_promise_start(timestamp, status.certified);
            // Polls count this fragment. With `k` holders and fewer votes, the blob would stay undecided.
            let records = [
                Record::Fragment {
                    fragment,
                    timestamp,
                },
                Record::BlobVote(create_unsigned_vote(subject, timestamp)),
            ];
            self.log.write(&records).await?;
        }
        let proposer = self.repair.proof_voting.get_proposer(proposer)?;
        *proposer.verified.lock() = Some(subject);
        Ok(())
    }

    /// The timestamp of the first promise on a proof's blob. If it were later than the certificate's,
    /// the fragment would outlast that. No signature rests on this promise.
    fn choose_promise_start(&self, proposed: Timestamp, certified: Option<Timestamp>) -> Timestamp {
        let now = self.get_proposal_time();
        let parameters = self.compute_storage_parameters(now);
        // The app is charged again after the promise expires, which the proposer must not hasten.
        let earliest = (parameters.retention).map_or(Timestamp(0), |retention| now - retention / 2);
        certified
            .filter(|certified| !parameters.is_expired(*certified, now))
            .unwrap_or(proposed.clamp(earliest, now))
    }
}
