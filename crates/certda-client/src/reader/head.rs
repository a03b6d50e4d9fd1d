//! Current heads (S17): no head is older than a write that was acknowledged before the read began.
//!
//! `q` validators voted for such a write, and any `q` current answers include a correct one of
//! them, with a binding lock on the header or a head that covers it. So a header that `q` current
//! answers lack is *ruled out*, and the *target* is the highest sequence with one that is not.
//!
//! Only each validator's first current answer counts. The first `q` thus rule out every header that
//! they do not hold, and later proposals never raise the target.

use super::claims::{Claim, ClaimVerifier, get_sequence};
use super::expired_locks::LockedBlob;
use super::poll::Poll;
use super::retry::{Attempt, retry_read};
use super::{ReadError, Reader};
use crate::old_certificates::find_unaccepted_sequence;
use certda_core::{
    AppId, Certificate, LOCK_WINDOW, Locks, Network, Request, Response, StateHeader, StatesAnswer,
    ValidatorIndex, Verified,
};
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

impl Reader {
    /// The app's latest state, at least as recent as every write that returned before this call.
    ///
    /// Waits for the certificate of a locked header that may have one, and is `Pending` if none
    /// arrives within the timeout, or `Expired` once that header is.
    /// [`Self::get_app`] returns the head and the locks without waiting.
    pub async fn get_head(&self, app_id: AppId) -> Result<Verified<Certificate>, ReadError> {
        let (result, head) = self.wait_for_target(app_id).await;
        result.and(head.ok_or(ReadError::NotFound))
    }

    /// Whether the head reached the target, and the highest certificate that was seen.
    pub(crate) async fn wait_for_target(
        &self,
        app_id: AppId,
    ) -> (Result<(), ReadError>, Option<Verified<Certificate>>) {
        let evidence = HeadEvidence::new(self.client.network.get_latest(), app_id);
        let evidence = Arc::new(Mutex::new(evidence));
        let poll = |attempt| self.poll_head(app_id, &evidence, attempt);
        let result = retry_read(self.client.timeout, poll).await;
        (result, evidence.lock().head.take())
    }

    async fn poll_head(
        &self,
        app_id: AppId,
        evidence: &Arc<Mutex<HeadEvidence>>,
        attempt: Attempt,
    ) -> Result<(), ReadError> {
        let request = Request::GetStates {
            app_id,
            from: 0,
            count: 0,
        };
        let mut poll = Poll::new_broadcast(self, request, attempt);
        evidence.lock().enter_epoch(poll.network());
        while let Some(answer) = poll.receive_answer().await {
            let Response::States(states) = answer.response else {
                continue;
            };
            if !states.is_app_state_current || !states.app_state.locks.is_empty() {
                poll.repeat_request(answer.validator);
            }
            if evidence.lock().add_answer(answer.validator, *states) {
                let job_evidence = evidence.clone();
                let target = self.run_compute_job(move |_| job_evidence.lock().find_target());
                if target.await.is_none() && evidence.lock().has_quorum() {
                    return Ok(());
                }
            }
        }
        if !evidence.lock().has_quorum() || poll.has_epoch_ended() {
            return Err(poll.describe_missing_quorum(evidence.lock().count_current_answers()));
        }
        let evidence = evidence.clone();
        let list_blobs = move || evidence.lock().list_locked_blobs();
        Err(self.explain_locks(list_blobs, attempt).await)
    }
}

/// One epoch's answers about one app since a read began.
pub(super) struct HeadEvidence {
    app_id: AppId,
    quorum: usize,
    pub verifier: ClaimVerifier,
    head: Option<Verified<Certificate>>,
    /// Each validator's highest claim above `head`. [`Self::find_target`] leaves only the old ones.
    unverified_heads: BTreeMap<ValidatorIndex, Certificate>,
    /// From each validator's first current answer.
    locks: BTreeMap<ValidatorIndex, Locks>,
    /// Those of the validators whose old heads [`Self::find_target`] has not accepted (H6).
    uncounted_locks: BTreeMap<ValidatorIndex, Locks>,
}

impl HeadEvidence {
    pub fn new(network: Arc<Network>, app_id: AppId) -> Self {
        Self {
            app_id,
            quorum: network.thresholds().quorum(),
            verifier: ClaimVerifier::new(network),
            head: None,
            unverified_heads: BTreeMap::new(),
            locks: BTreeMap::new(),
            uncounted_locks: BTreeMap::new(),
        }
    }

    /// Discards the answers of an earlier epoch, and keeps the accepted head.
    fn enter_epoch(&mut self, network: &Arc<Network>) {
        if network.epoch() != self.verifier.network().epoch() {
            *self = Self {
                head: self.head.take(),
                ..Self::new(network.clone(), self.app_id)
            };
        }
    }

    /// Returns whether there is a quorum, and `answer` can change the result of [`Self::find_target`].
    pub fn add_answer(&mut self, validator: ValidatorIndex, answer: StatesAnswer) -> bool {
        let is_first = answer.is_app_state_current
            && !self.locks.contains_key(&validator)
            && !self.uncounted_locks.contains_key(&validator);
        if is_first {
            self.locks.insert(validator, answer.app_state.locks);
        }
        // A power loss can lower a validator's head. The earlier head must stay, because it
        // replaced a lock that the validator's first answer therefore lacks.
        let get_rank = |head: &Certificate| (get_sequence(self.app_id, head), head.epoch);
        let claimed_rank = self.unverified_heads.get(&validator).map(get_rank);
        let is_higher = |head: &_| {
            get_rank(head).0 > self.get_head_sequence() && Some(get_rank(head)) > claimed_rank
        };
        let higher_head = answer.app_state.head.filter(is_higher);
        let is_new = is_first || higher_head.is_some();
        (self.unverified_heads).extend(higher_head.map(|head| (validator, head)));
        is_new && self.locks.len() + self.uncounted_locks.len() >= self.quorum
    }

    pub fn count_current_answers(&self) -> usize {
        self.locks.len()
    }

    /// Applies H6 only to the answers before the last [`Self::find_target`].
    pub fn has_quorum(&self) -> bool {
        self.count_current_answers() >= self.quorum
    }

    pub fn get_head_sequence(&self) -> Option<u64> {
        get_sequence(self.app_id, self.head.as_ref()?)
    }

    /// Verifies the highest head, and returns the target if it is above that head.
    pub fn find_target(&mut self) -> Option<u64> {
        let claims = (self.unverified_heads.iter()).map(|(validator, head)| (*validator, head));
        if let Some(head) = (self.verifier).find_accepted_state(self.app_id, claims.collect()) {
            self.head = Some(head);
        }
        let next_sequence = (self.get_head_sequence()).map_or(0, |own| own.saturating_add(1));
        let (network, heads) = (self.verifier.network(), &mut self.unverified_heads);
        heads.retain(|_, head| find_unaccepted_sequence(network, head, next_sequence).is_some());
        self.locks.append(&mut self.uncounted_locks);
        let uncounted = (self.locks).extract_if(.., |validator, _| heads.contains_key(validator));
        self.uncounted_locks.extend(uncounted);
        let head = (self.head.as_ref()).and_then(|head| head.subject.state_header());
        // With fewer holders, `quorum` answers lack the header.
        let min_holder_count = (self.locks.len() + 1).saturating_sub(self.quorum);
        let (verifier, locks) = (&mut self.verifier, &mut self.locks);
        find_highest_lock(verifier, self.app_id, head, locks, min_holder_count)
    }

    /// Those of the binding locks that [`Self::find_target`] left. `None` if one may have been discarded.
    pub fn list_locked_blobs(&mut self) -> Option<Vec<LockedBlob>> {
        let mut claims_by_header = BTreeMap::<_, Vec<Claim<_>>>::new();
        for (&validator, locks) in &self.locks {
            for lock in locks.iter().filter(|lock| lock.is_binding()) {
                let claim = (validator, &lock.proposal);
                if locks.may_have_discarded(lock.header().sequence)
                    && (self.verifier.find_valid_proposal(self.app_id, &[claim])).is_some()
                {
                    return None;
                }
                claims_by_header
                    .entry(lock.header())
                    .or_default()
                    .push(claim);
            }
        }
        let blobs = claims_by_header.into_values().filter_map(|mut claims| {
            claims.sort_by_key(|(_, proposal)| Reverse(proposal.timestamp()));
            let proposal = self.verifier.find_valid_proposal(self.app_id, &claims)?;
            Some((proposal.header().blob_id, proposal.timestamp()))
        });
        // An app and liars could make a reader verify and fetch a window for each liar.
        let blobs = Vec::from_iter(blobs.zip(0..=LOCK_WINDOW).map(|(blob, _)| blob));
        (blobs.len() as u64 <= LOCK_WINDOW).then_some(blobs)
    }
}

/// The highest sequence with an app-signed header that may descend from `head`, and that
/// `min_holder_count` of `answers` hold. Removes from `answers` the locks that `head` ends.
///
/// An answer holds a header if it has a binding lock on it, or may have discarded one.
pub(super) fn find_highest_lock(
    verifier: &mut ClaimVerifier,
    app_id: AppId,
    head: Option<&StateHeader>,
    answers: &mut BTreeMap<ValidatorIndex, Locks>,
    min_holder_count: usize,
) -> Option<u64> {
    if let Some(head) = head {
        (answers.values_mut()).for_each(|locks| drop(locks.apply_head(head)));
    }
    answers.values().find(|locks| !locks.is_empty())?;
    let first_sequence = head.map_or(0, |head| head.sequence.saturating_add(1));
    (first_sequence..first_sequence.saturating_add(LOCK_WINDOW)).rfind(|&sequence| {
        let mut claims_by_header = BTreeMap::<_, Vec<Claim<_>>>::new();
        for (&validator, locks) in &*answers {
            let locks = locks.get_at_sequence(sequence).iter();
            for lock in locks.filter(|lock| lock.is_binding()) {
                let claims = claims_by_header.entry(lock.header()).or_default();
                claims.push((validator, &lock.proposal));
            }
        }
        let is_saturated = |locks: &Locks| locks.may_have_discarded(sequence);
        let saturated_count = answers.values().filter(|locks| is_saturated(locks)).count();
        claims_by_header.values().any(|claims| {
            let holders = claims.iter().map(|(validator, _)| &answers[validator]);
            let unsaturated_count = holders.filter(|locks| !is_saturated(locks)).count();
            saturated_count + unsaturated_count >= min_holder_count
                && verifier.find_valid_proposal(app_id, claims).is_some()
        })
    })
}
