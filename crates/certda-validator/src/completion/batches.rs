//! Completes the headers around a certified one together, instead of with a poll and a round each,
//! and likewise the blobs that a recovering peer waits for.

use super::Completer;
use super::attempt::RetrievedBlob;
use super::goals::{list_ancestors, list_descendants};
use super::schedule::Task;
use super::voter::Position;
use crate::certificates::{refuse_old_certificate, to_refusal};
use crate::epochs::BLOCKING_CONFIRMATION_TIMEOUT;
use crate::tuning::{
    COMPLETION_CALL_TIMEOUT, CONCURRENT_COMPLETION_COUNT, MAX_BATCHES_DURATION,
    MAX_COMPLETION_BATCH_LENGTH, MAX_PROVEN_ANCESTOR_COUNT, MIN_COMPLETION_AGE,
    MIN_STATE_VOTE_INTERVAL, PAIRING_COST, POLL_COST, POLL_GRACE_PERIOD, SMALL_BLOB_BYTES,
};
use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, BlobId, Certificate, CertificateClaim, List, ProposalBody, Reconstruction,
    Refusal, Request, Response, StateHeader, StateProposal, SubjectHash, ValidatorIndex,
};
use certda_net::JobClass;
use futures::future::{join_all, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::time::{Instant, sleep, timeout};

/// The blob of one round, if it was retrieved, and the validators that need no fragment of it.
#[derive(Default)]
struct Upload {
    blob: Option<RetrievedBlob>,
    holders: Vec<ValidatorIndex>,
}

/// The hashes of the latest headers that one peer has shown to be final.
#[derive(Default)]
pub(super) struct ProvenAncestors(Mutex<VecDeque<SubjectHash>>);

impl ProvenAncestors {
    pub fn contains_header(&self, header: &StateHeader) -> bool {
        self.0.lock().contains(&header.compute_hash())
    }

    fn add_hashes(&self, proven: impl IntoIterator<Item = SubjectHash>) {
        let mut hashes = self.0.lock();
        for hash in proven {
            hashes.truncate(CONCURRENT_COMPLETION_COUNT * MAX_PROVEN_ANCESTOR_COUNT - 1);
            hashes.push_front(hash);
        }
    }
}

impl Validator {
    /// If the blob of `certified` was on a quorum, those of its neighbors probably are, and are not retrieved.
    pub(super) async fn complete_neighbors(
        self: &Arc<Self>,
        certified: &StateHeader,
        is_on_quorum: bool,
    ) -> Result<(), Refusal> {
        let (parameters, now) = (self.network.parameters(), self.get_proposal_time());
        let (ancestors, descendants) = {
            let apps = self.log.lock_apps();
            let state = apps.get_state(certified.app_id);
            (
                list_ancestors(state, certified, MAX_PROVEN_ANCESTOR_COUNT),
                list_descendants(state, certified, now - MIN_COMPLETION_AGE),
            )
        };
        // Voters follow no chain of proposals that have left the vote window (S14).
        let is_old = |state: &StateProposal| state.timestamp() + parameters.vote_window < now;
        let max_length = match descendants.iter().any(is_old) {
            true => 1,
            false => MAX_COMPLETION_BATCH_LENGTH,
        };
        self.complete_in_batches(&descendants, max_length, is_on_quorum)
            .await?;
        if ancestors.len() > 1 {
            self.prove_ancestors(&ancestors).await;
        }
        (self.complete_in_batches(&ancestors, MAX_COMPLETION_BATCH_LENGTH, is_on_quorum)).await
    }

    /// Stops at the first failure. The batches double, so that a chain which is on fewer validators costs little.
    async fn complete_in_batches(
        self: &Arc<Self>,
        mut remaining: &[StateProposal],
        max_length: usize,
        is_on_quorum: bool,
    ) -> Result<(), Refusal> {
        let run_round = async |(state, upload): (&StateProposal, &Upload)| {
            let (body, now) = (ProposalBody::State(state.clone()), self.get_proposal_time());
            (self.collect_votes(&body, now, upload.blob.as_ref(), &upload.holders)).await
        };
        let (mut batch_length, deadline) = (1, Instant::now() + MAX_BATCHES_DURATION);
        while !remaining.is_empty() && Instant::now() < deadline {
            let batch = &remaining[..batch_length.min(remaining.len())];
            let uploads = match is_on_quorum {
                true => batch.iter().map(|_| Upload::default()).collect(),
                false => {
                    let blob_ids = batch.iter().map(|state| state.header().blob_id);
                    self.retrieve_batch(blob_ids.collect()).await?
                }
            };
            if uploads.is_empty() {
                break;
            }
            remaining = &remaining[uploads.len()..];
            let results = try_join_all(batch.iter().zip(&uploads).map(run_round)).await?;
            let certificates = Vec::from_iter(results.into_iter().map_while(Result::ok));
            let has_failed = certificates.len() < uploads.len();
            self.submit_completions(certificates).await?;
            if has_failed {
                // Voters would refuse the next attempt's timestamp.
                sleep(MIN_STATE_VOTE_INTERVAL).await;
                break;
            }
            batch_length = max_length.min(2 * batch_length);
        }
        Ok(())
    }

    /// Completes a prefix of the blobs of `tasks`, so that a slow holder delays them only once.
    /// Returns whether most rounds gave a certificate.
    pub(super) async fn complete_blobs(self: &Arc<Self>, tasks: &[Task]) -> Result<bool, Refusal> {
        let mut bodies = Vec::new();
        for task in tasks {
            let is_open = self.resolve_locally(task).await?.is_none();
            bodies.extend(is_open.then_some(&task.body));
        }
        let blob_ids = bodies.iter().map(|body| body.subject().blob_id());
        let uploads = self.retrieve_batch(blob_ids.collect()).await?;
        let now = self.get_proposal_time();
        let rounds = (bodies.iter().zip(&uploads)).map(|(body, upload)| {
            self.collect_votes(body, now, upload.blob.as_ref(), &upload.holders)
        });
        let certificates = Vec::from_iter(try_join_all(rounds).await?.into_iter().flatten());
        // Other holders complete some of them meanwhile.
        let is_success = bodies.is_empty() || 2 * certificates.len() > uploads.len();
        self.submit_completions(certificates).await?;
        Ok(is_success)
    }

    /// A prefix of the blobs of `blob_ids`, which together count as one small blob.
    async fn retrieve_batch(
        self: &Arc<Self>,
        blob_ids: Vec<BlobId>,
    ) -> Result<Vec<Upload>, Refusal> {
        let (mut blobs, mut total_size) = (Vec::new(), 0);
        for blob_id in blob_ids {
            let size = self.read_blob_size(blob_id).await?;
            if total_size + size > SMALL_BLOB_BYTES {
                break;
            }
            total_size += size;
            blobs.push((blob_id, None));
        }
        if blobs.is_empty() {
            return Ok(Vec::new());
        }
        let claims = self.poll_holders(&blobs).await;
        let started_at = Instant::now();
        let retrieve = async |((blob_id, _), holders): (_, Vec<ValidatorIndex>)| {
            let trusted = self.completion.suspects.list_trusted(&holders);
            if trusted.len() < self.network.thresholds().data_fragment_count() {
                return None;
            }
            let Reconstruction::Valid(encoded) =
                self.retrieve_blob(blob_id, &trusted, total_size).await?
            else {
                return None;
            };
            let retrieval_duration = started_at.elapsed();
            let blob = Some(RetrievedBlob {
                encoded,
                retrieval_duration,
            });
            Some(Upload { blob, holders })
        };
        let uploads = join_all(blobs.into_iter().zip(claims.holders).map(retrieve)).await;
        Ok(uploads.into_iter().map_while(|upload| upload).collect())
    }

    pub(super) async fn prove_ancestors(&self, ancestors: &[StateProposal]) {
        let headers = List(ancestors.iter().map(|state| *state.header()).collect());
        let (thresholds, request) = (
            self.network.thresholds(),
            Request::ProveAncestors { headers },
        );
        let mut responses: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|peer| self.call_peer_within(COMPLETION_CALL_TIMEOUT, peer, &request))
            .collect();
        responses.by_ref().take(thresholds.quorum()).count().await;
        let _ = timeout(POLL_GRACE_PERIOD, responses.count()).await;
    }

    /// An expired state certificate is not stored. It still shows that its header and that one's
    /// predecessor are final, so `completer` may complete later votes for them.
    pub(crate) async fn accept_expired_certificate(
        &self,
        completer: &Completer,
        certificate: Certificate,
    ) -> Result<(), Refusal> {
        let Some(&header) = certificate.subject.state_header() else {
            return Ok(());
        };
        completer.charge_cost(PAIRING_COST);
        let network = self.network.get_latest();
        let verify = move || certificate.verify(&network);
        let verified = self.environment.run_job(JobClass::Background, verify).await;
        if let Err(old) =
            AcceptedCertificate::from_recent(&self.network, verified.map_err(to_refusal)?)
        {
            completer.charge_cost(POLL_COST);
            let (epoch, timeout) = (old.certificate().epoch, BLOCKING_CONFIRMATION_TIMEOUT);
            let poll = self.confirm_certificates(vec![old], CertificateClaim::for_head, timeout);
            if poll.await.accepted.is_empty() {
                return Err(refuse_old_certificate(epoch));
            }
        }
        let hashes = [header.compute_hash(), header.previous_header_hash];
        completer.proven_ancestors.add_hashes(hashes);
        Ok(())
    }

    /// Lets `peer` complete each of `headers` before its successor has a certificate.
    pub(crate) async fn accept_ancestors(
        &self,
        peer: ValidatorIndex,
        headers: &[StateHeader],
    ) -> Result<Response, Refusal> {
        let completer = self.completion.get_completer(peer)?;
        drop(completer.certificate_order.lock().await);
        completer.reserve_cost(1 + (headers.len() / MAX_PROVEN_ANCESTOR_COUNT) as u64)?;
        // A completer that lacks this validator's head sends its pending headers beyond that too.
        let app_id = headers.first().ok_or(Refusal::WrongPredecessor)?.app_id;
        let next_sequence = self.log.lock_app(app_id).next_sequence();
        let pending = headers
            .iter()
            .take_while(|header| header.sequence >= next_sequence);
        let headers = &headers[pending.count()..];
        let highest = headers.first().ok_or(Refusal::WrongPredecessor)?;
        if !matches!(
            self.locate_header(highest).await?,
            Position::Ancestor(_) | Position::Certified(_)
        ) || !(headers.windows(2)).all(|pair| pair[0].is_successor_of(Some(&pair[1])))
        {
            return Err(Refusal::WrongPredecessor);
        }
        completer
            .proven_ancestors
            .add_hashes(headers.iter().map(StateHeader::compute_hash));
        Ok(Response::Done)
    }
}
