//! Asks all validators which blobs they hold, and checks the claims of those that have lied.
//!
//! A certificate may exist for a blob that `k` validators claim, and none exists while more than
//! `n - k` answer without a claim. In between, the missing answers decide.

use super::compute_transfer_timeout;
use crate::peers::PeerError;
use crate::tuning::{
    COMPLETION_CALL_TIMEOUT, MIN_RETRIEVAL_RATE, POLL_GRACE_PERIOD, PROBE_INTERVAL,
};
use crate::validator::Validator;
use certda_core::{
    AppId, BlobId, BlobProposal, FragmentAnswer, List, MAX_LIST_LENGTH, Refusal, Request, Response,
    Timestamp, ValidatorIndex, VerifiedFragment,
};
use certda_net::{CallError, JobClass};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The validators that claimed a fragment and did not deliver it, and when each is probed next.
/// Without this, one liar beside `k - 1` holders would make each of them download every abandoned upload.
#[derive(Default)]
pub(super) struct Suspects(Mutex<BTreeMap<ValidatorIndex, Instant>>);

impl Suspects {
    pub fn list_trusted(&self, holders: &[ValidatorIndex]) -> Vec<ValidatorIndex> {
        let suspects = self.0.lock();
        let trusted = holders
            .iter()
            .filter(|holder| !suspects.contains_key(holder));
        trusted.copied().collect()
    }

    pub fn add_suspect(&self, validator: ValidatorIndex) {
        (self.0.lock()).insert(validator, Instant::now() + PROBE_INTERVAL);
    }

    fn begin_probe(&self, validator: ValidatorIndex) -> bool {
        let is_due =
            (self.0.lock().get(&validator)).is_some_and(|due_at| *due_at <= Instant::now());
        if is_due {
            self.add_suspect(validator);
        }
        is_due
    }
}

/// When each validator last let a poll time out. A voter polls for one blob at a time, so it does not
/// wait for them again within `PROBE_INTERVAL`: each of an app's uploads would take the whole timeout.
#[derive(Default)]
pub(super) struct SilentPeers(Mutex<BTreeMap<ValidatorIndex, Instant>>);

impl SilentPeers {
    fn add_peers(&self, peers: &BTreeSet<ValidatorIndex>) {
        (self.0.lock()).extend(peers.iter().map(|peer| (*peer, Instant::now())));
    }

    fn contains_all(&self, peers: &BTreeSet<ValidatorIndex>) -> bool {
        let silent = self.0.lock();
        let is_recent = |timed_out_at: &Instant| timed_out_at.elapsed() < PROBE_INTERVAL;
        (peers.iter()).all(|peer| silent.get(peer).is_some_and(is_recent))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PollRole {
    Completer,
    Voter,
}

pub(crate) struct Claims {
    pub answer_count: usize,
    /// For each polled blob.
    pub holders: Vec<Vec<ValidatorIndex>>,
}

impl Validator {
    /// Whether `k` validators, and so a correct one, claim the blob from `timestamp`. A suspect's
    /// claim counts only if it delivers.
    pub(super) async fn is_widely_claimed(&self, blob_id: BlobId, timestamp: Timestamp) -> bool {
        let required_count = self.network.thresholds().data_fragment_count();
        let suspects = &self.completion.suspects;
        let is_proven =
            |holders: &[ValidatorIndex]| suspects.list_trusted(holders).len() >= required_count;
        let blobs = [(blob_id, Some(timestamp))];
        let claims = self
            .collect_promises(&blobs, is_proven, PollRole::Voter)
            .await;
        let holders = claims.holders.concat();
        if holders.len() >= required_count && !is_proven(&holders) {
            let trusted = suspects.list_trusted(&holders);
            let untrusted = holders.iter().filter(|holder| !trusted.contains(holder));
            let probe =
                |suspect: &_| self.probe_suspect(*suspect, blob_id, COMPLETION_CALL_TIMEOUT);
            join_all(untrusted.map(probe)).await;
        }
        is_proven(&holders)
    }

    /// Whether `k` validators, and so a correct one, have promised the blob from `timestamp` or later.
    pub(crate) async fn is_promised_from(&self, blob_id: BlobId, timestamp: Timestamp) -> bool {
        let blob_ids = List(vec![blob_id]);
        (self.has_correct_claimant(&Request::GetPromises { blob_ids }, timestamp)).await
    }

    /// Whether the validators' claims leave it possible that one of `blob_ids` has `k` holders.
    pub(crate) async fn may_any_have_enough_holders(&self, blob_ids: &[BlobId]) -> bool {
        let required_count = self.network.thresholds().data_fragment_count();
        let is_proven = |holders: &[ValidatorIndex]| holders.len() >= required_count;
        for chunk in blob_ids.chunks(MAX_LIST_LENGTH) {
            let blobs = Vec::from_iter(chunk.iter().map(|blob_id| (*blob_id, None)));
            let claims = (self.collect_promises(&blobs, is_proven, PollRole::Completer)).await;
            let is_short =
                |holders: &Vec<_>| self.is_short_of_holders(claims.answer_count, holders.len());
            if !claims.holders.iter().all(is_short) {
                return true;
            }
        }
        false
    }

    /// Whether `k` validators answer `request`, which names one blob, with `min_timestamp` or later.
    pub(crate) async fn has_correct_claimant(
        &self,
        request: &Request,
        min_timestamp: Timestamp,
    ) -> bool {
        let required_count = self.network.thresholds().data_fragment_count();
        let is_proven = |claimants: &[ValidatorIndex]| claimants.len() >= required_count;
        let claims =
            (self.collect_claims(request, &[min_timestamp], is_proven, PollRole::Voter)).await;
        is_proven(&claims.holders.concat())
    }

    /// Whether this validator or `k` others, and so a correct one, has an unsigned vote as late as `proposal`.
    /// A promise would not do: a liar could then choose the timestamp of a blob that its app did sign.
    pub(super) async fn has_unsigned_voter(&self, proposal: &BlobProposal) -> bool {
        let (app_id, blob_id) = (proposal.app_id, proposal.blob_id);
        if self.find_unsigned_vote(app_id, blob_id) >= Some(proposal.timestamp) {
            return true;
        }
        let request = Request::GetUnsignedVote { app_id, blob_id };
        self.has_correct_claimant(&request, proposal.timestamp)
            .await
    }

    pub(crate) fn find_unsigned_vote(&self, app_id: AppId, blob_id: BlobId) -> Option<Timestamp> {
        let apps = self.log.lock_apps();
        apps.get_state(app_id)
            .unresolved
            .find_unsigned_vote(blob_id)
    }

    /// Whether a quorum, and so `k` correct validators, claims the blob from any timestamp.
    pub(super) async fn is_claimed_by_quorum(&self, blob_id: BlobId) -> bool {
        let quorum = self.network.thresholds().quorum();
        let is_proven = |holders: &[ValidatorIndex]| holders.len() >= quorum;
        let blobs = [(blob_id, None)];
        let claims = (self.collect_promises(&blobs, is_proven, PollRole::Voter)).await;
        is_proven(&claims.holders.concat())
    }

    /// Polls for the holders of each blob: from its timestamp if it has one, and else of any promise.
    pub(crate) async fn poll_holders(
        self: &Arc<Self>,
        blobs: &[(BlobId, Option<Timestamp>)],
    ) -> Claims {
        let suspects = &self.completion.suspects;
        let required_count = self.network.thresholds().data_fragment_count();
        let is_proven =
            |holders: &[ValidatorIndex]| suspects.list_trusted(holders).len() >= required_count;
        let claims = (self.collect_promises(blobs, is_proven, PollRole::Completer)).await;
        let mut probes = BTreeMap::new();
        for ((blob_id, _), holders) in blobs.iter().zip(&claims.holders) {
            if holders.len() >= required_count && !is_proven(holders) {
                let due = holders
                    .iter()
                    .filter(|holder| suspects.begin_probe(**holder));
                probes.extend(due.map(|holder| (*holder, *blob_id)));
            }
        }
        for (suspect, blob_id) in probes {
            (self.environment).spawn(self.clone().run_background_probe(suspect, blob_id));
        }
        claims
    }

    /// A large fragment takes long, so the poll's other blobs do not wait for it.
    async fn run_background_probe(self: Arc<Self>, suspect: ValidatorIndex, blob_id: BlobId) {
        let own_bytes = self.run_on_store(JobClass::Read, move |store| {
            store.get_fragment_record_bytes(blob_id)
        });
        let byte_count = own_bytes.await.ok().flatten().unwrap_or(0) as u64;
        let timeout = compute_transfer_timeout(byte_count, MIN_RETRIEVAL_RATE);
        if let Some(due_at) = self.completion.suspects.0.lock().get_mut(&suspect) {
            *due_at = (Instant::now() + timeout).max(*due_at);
        }
        self.probe_suspect(suspect, blob_id, timeout).await;
    }

    async fn probe_suspect(&self, suspect: ValidatorIndex, blob_id: BlobId, timeout: Duration) {
        let fragment = self.fetch_claimed_fragment(suspect, blob_id, timeout);
        if fragment.await.is_some() {
            self.completion.suspects.0.lock().remove(&suspect);
        }
    }

    /// The suspects among `holders` that answer a request for their fragment without it. A correct
    /// validator that has its fragment delivers it, or else refuses.
    pub(super) async fn count_false_claims(
        &self,
        blob_id: BlobId,
        holders: &[ValidatorIndex],
    ) -> usize {
        let trusted = self.completion.suspects.list_trusted(holders);
        let suspects = holders.iter().filter(|holder| !trusted.contains(holder));
        let is_false = async |suspect: &ValidatorIndex| {
            let answer = self.request_fragment(*suspect, blob_id, COMPLETION_CALL_TIMEOUT);
            matches!(answer.await, Ok(None))
        };
        let results = join_all(suspects.map(is_false)).await;
        results.into_iter().filter(|is_false| *is_false).count()
    }

    /// Whether `holders` may be `k` together with the validators that have a vote and no readable fragment.
    pub(super) async fn may_have_enough_voters(
        &self,
        app_id: AppId,
        blob_id: BlobId,
        holders: &[ValidatorIndex],
    ) -> bool {
        let (thresholds, request) = (
            self.network.thresholds(),
            Request::GetBlobProposal { app_id, blob_id },
        );
        let mut calls: FuturesUnordered<_> = (thresholds.validator_indexes())
            .filter(|peer| !holders.contains(peer))
            .map(|peer| self.call_peer_within(COMPLETION_CALL_TIMEOUT, peer, &request))
            .collect();
        let mut voter_count = thresholds.validator_count();
        while voter_count >= thresholds.data_fragment_count() {
            match calls.next().await {
                Some(Err(PeerError::Call(CallError::Refused(Refusal::MissingFragment {
                    ..
                })))) => voter_count -= 1,
                Some(_) => {}
                None => return true,
            }
        }
        false
    }

    /// Whether `holder_count` claims among `answer_count` answers rule out `k` holders.
    pub(crate) fn is_short_of_holders(&self, answer_count: usize, holder_count: usize) -> bool {
        let thresholds = self.network.thresholds();
        let unanswered_count = thresholds.validator_count() - answer_count;
        holder_count + unanswered_count < thresholds.data_fragment_count()
    }

    /// Counts the promises that last as long as one from each blob's timestamp, if it has one.
    async fn collect_promises(
        &self,
        blobs: &[(BlobId, Option<Timestamp>)],
        is_proven: impl Fn(&[ValidatorIndex]) -> bool,
        role: PollRole,
    ) -> Claims {
        let request = Request::GetPromises {
            blob_ids: List(blobs.iter().map(|(blob_id, _)| *blob_id).collect()),
        };
        let has_expiry = self.network.has_expiry();
        let timestamps = Vec::from_iter(
            blobs
                .iter()
                .map(|(_, since)| since.filter(|_| has_expiry).unwrap_or_default()),
        );
        (self.collect_claims(&request, &timestamps, is_proven, role)).await
    }

    /// Counts the claims from each of `min_timestamps`, one for each blob of `request`. Returns
    /// soon after a quorum has answered and no further answer can change a result.
    async fn collect_claims(
        &self,
        request: &Request,
        min_timestamps: &[Timestamp],
        is_proven: impl Fn(&[ValidatorIndex]) -> bool,
        role: PollRole,
    ) -> Claims {
        let thresholds = self.network.thresholds();
        let ask_peer = |peer| {
            let response = self.transport.call(peer, request);
            async move { (peer, response.await) }
        };
        let mut calls: FuturesUnordered<_> = thresholds.validator_indexes().map(ask_peer).collect();
        let mut claims = Claims {
            answer_count: 0,
            holders: vec![Vec::new(); min_timestamps.len()],
        };
        let (mut deadline, mut decided_count) = (Instant::now() + COMPLETION_CALL_TIMEOUT, 0);
        let mut pending = BTreeSet::from_iter(thresholds.validator_indexes());
        let grace_period = POLL_GRACE_PERIOD * (role == PollRole::Completer).into();
        let (silent_peers, initial_deadline) = (&self.completion.silent_peers, deadline);
        while let Ok(Some((peer, response))) = timeout_at(deadline, calls.next()).await {
            pending.remove(&peer);
            let Ok(Response::Promises(List(promises))) = response else {
                continue;
            };
            claims.answer_count += 1;
            for ((holders, promised), since) in
                claims.holders.iter_mut().zip(promises).zip(min_timestamps)
            {
                holders.extend((promised >= Some(*since)).then_some(peer));
            }
            let is_decided = |holders: &&Vec<ValidatorIndex>| {
                self.is_short_of_holders(claims.answer_count, holders.len()) || is_proven(holders)
            };
            decided_count += (claims.holders[decided_count..]
                .iter()
                .take_while(is_decided))
            .count();
            let is_finished = decided_count == min_timestamps.len()
                || (role == PollRole::Voter && silent_peers.contains_all(&pending));
            if is_finished && claims.answer_count >= thresholds.quorum() {
                deadline = deadline.min(Instant::now() + grace_period);
            }
        }
        if initial_deadline <= Instant::now() {
            silent_peers.add_peers(&pending);
        }
        claims
    }

    /// Returns `holder`'s own fragment, so that distinct holders give distinct fragments.
    pub(super) async fn fetch_claimed_fragment(
        &self,
        holder: ValidatorIndex,
        blob_id: BlobId,
        timeout: Duration,
    ) -> Option<VerifiedFragment> {
        self.request_fragment(holder, blob_id, timeout).await.ok()?
    }

    /// `None` if `holder` answers without its valid fragment.
    async fn request_fragment(
        &self,
        holder: ValidatorIndex,
        blob_id: BlobId,
        timeout: Duration,
    ) -> Result<Option<VerifiedFragment>, PeerError> {
        let blob_ids = List(vec![blob_id]);
        let request = Request::GetFragments { blob_ids };
        let response = self.call_peer_within(timeout, holder, &request).await?;
        let Response::Fragments(List(mut answers)) = response else {
            return Ok(None);
        };
        let codec = self.network.codec();
        Ok(match answers.pop().ok_or(PeerError::UnexpectedResponse)? {
            FragmentAnswer::Found(fragment)
                if fragment.index == codec.assign_fragment(blob_id, holder) =>
            {
                let verify = move || codec.verify_fragment(blob_id, fragment).ok();
                self.environment.run_job(JobClass::Background, verify).await
            }
            _ => None,
        })
    }
}
