//! Reads state certificates by sequence, and explains a missing one (S7).
//!
//! A state is `NotFound` only if `q` current answers rule out every header at its sequence and above
//! (S17). A later certificate proves that the state exists (S3), so below the head nothing is
//! `NotFound`, although the state's own certificate may follow only seconds later (S15).

use super::claims::{Claim, ClaimVerifier, get_sequence};
use super::head::HeadEvidence;
use super::poll::Poll;
use super::ranking::Failure;
use super::retry::{Attempt, retry_read};
use super::{ReadError, Reader};
use certda_core::{
    AppId, Certificate, Network, Request, Response, StatesAnswer, Timestamp, ValidatorIndex,
    Verified, verify_all_certificates,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

/// One certificate is enough; the second request hides a slow validator.
const FIRST_WAVE_SIZE: usize = 2;

pub(crate) enum StateRange {
    /// Not empty, and consecutive from the requested sequence.
    Certified(Vec<Verified<Certificate>>),
    /// No state up to `last_sequence` is retained. `certificate` has expired, and is at that
    /// sequence or a later one.
    Expired {
        last_sequence: u64,
        certificate: Box<Verified<Certificate>>,
    },
}

impl Reader {
    /// The state certificate at `sequence`. Waits for one that may exist, up to the timeout.
    pub async fn get_state(
        &self,
        app_id: AppId,
        sequence: u64,
    ) -> Result<Verified<Certificate>, ReadError> {
        retry_read(self.client.timeout, |attempt| {
            self.read_state(app_id, sequence, attempt)
        })
        .await
    }

    /// The first sequence from `from` whose state is not known to have expired. Its block may have.
    pub async fn skip_expired_states(&self, app_id: AppId, from: u64) -> Result<u64, ReadError> {
        match self.find_or_skip_state(app_id, from).await {
            Ok(ControlFlow::Continue(next_sequence)) => Ok(next_sequence),
            Ok(ControlFlow::Break(_)) | Err(ReadError::NotFound) => Ok(from),
            Err(error) => Err(error),
        }
    }

    /// The state at `sequence`, or else the sequence after the expired states from there. Validators
    /// delete at different times, so two reads of an expired state can differ in that.
    #[doc(hidden)]
    pub async fn find_or_skip_state(
        &self,
        app_id: AppId,
        sequence: u64,
    ) -> Result<ControlFlow<Verified<Certificate>, u64>, ReadError> {
        let read = |attempt| self.read_states(app_id, sequence, 1, attempt);
        Ok(match retry_read(self.client.timeout, read).await? {
            StateRange::Certified(mut states) => ControlFlow::Break(states.swap_remove(0)),
            StateRange::Expired { last_sequence, .. } => {
                ControlFlow::Continue(last_sequence.saturating_add(1))
            }
        })
    }

    async fn read_state(
        &self,
        app_id: AppId,
        sequence: u64,
        attempt: Attempt,
    ) -> Result<Verified<Certificate>, ReadError> {
        match self.read_states(app_id, sequence, 1, attempt).await? {
            StateRange::Certified(mut certificates) => Ok(certificates.swap_remove(0)),
            StateRange::Expired { certificate, .. } => Err(ReadError::Expired {
                timestamp: certificate.timestamp,
            }),
        }
    }

    /// Up to `count` states from the first validator that has the one at `from`.
    pub(crate) async fn read_states(
        &self,
        app_id: AppId,
        from: u64,
        count: u16,
        attempt: Attempt,
    ) -> Result<StateRange, ReadError> {
        let request = Request::GetStates {
            app_id,
            from,
            count,
        };
        let mut poll = Poll::new(self, request, FIRST_WAVE_SIZE, attempt);
        let evidence = HeadEvidence::new(poll.network().clone(), app_id);
        let absence = Arc::new(Mutex::new(Absence::new(app_id, from, evidence)));
        let mut non_holders = BTreeMap::new();
        while let Some(answer) = poll.receive_answer().await {
            let (validator, sent_at) = (answer.validator, answer.sent_at);
            let ranking = &self.state_ranking;
            let Response::States(mut states) = answer.response else {
                ranking.record_failure(validator, sent_at, Failure::InvalidAnswer);
                continue;
            };
            let run = take_consecutive_states(&mut states, app_id, from, count);
            let is_expired = (run.first()).is_some_and(|first| self.is_expired(first));
            let certificates = match self.accept_states(run, attempt).await {
                Ok(certificates) => certificates,
                // The other validators may have deleted this old state, and then none confirms it.
                Err(Failure::NotServed) if is_expired => Vec::new(),
                Err(failure) => {
                    ranking.record_failure(validator, sent_at, failure);
                    continue;
                }
            };
            if certificates.is_empty() {
                non_holders.insert(validator, sent_at);
                let app_state = &states.app_state;
                let expects_certificate = app_state.next_sequence() > from
                    || !app_state.locks.get_at_sequence(from).is_empty();
                if !states.is_app_state_current || expects_certificate {
                    poll.repeat_request(validator);
                }
                let is_new_evidence = absence.lock().add_answer(validator, *states);
                if is_new_evidence && let Ok(result) = self.explain_absence(&absence, attempt).await
                {
                    return result;
                }
                continue;
            }
            non_holders.remove(&validator);
            if certificates.len() < usize::from(count) {
                non_holders.insert(validator, sent_at);
            }
            ranking.record_success(validator, sent_at, answer.latency);
            for (validator, sent_at) in non_holders {
                ranking.record_failure(validator, sent_at, Failure::NotServed);
            }
            return Ok(StateRange::Certified(certificates));
        }
        match self.explain_absence(&absence, attempt).await {
            Ok(result) => result,
            Err(Inconclusive::TooFewAnswers { current_count }) => {
                Err(poll.describe_missing_quorum(current_count))
            }
            Err(Inconclusive::Locked) => {
                let list_blobs = move || absence.lock().evidence.list_locked_blobs();
                Err(self.explain_locks(list_blobs, attempt).await)
            }
            Err(Inconclusive::BelowHead { head_sequence }) => Err(ReadError::Unavailable {
                cause: format!(
                    "no validator served sequence {from} of app {app_id}, whose head is at \
                     sequence {head_sequence}, or a certificate that shows its expiry; {} \
                     validators lack it in a complete history",
                    absence.lock().deniers.len()
                ),
            }),
        }
    }

    /// Verifies `certificates` in one batch. `None` if any is invalid.
    pub(crate) async fn verify_all_certificates(
        &self,
        certificates: Vec<Certificate>,
    ) -> Option<Vec<Verified<Certificate>>> {
        let seed = self.client.environment.generate_seed();
        self.run_compute_job(move |network| {
            verify_all_certificates(network, certificates, seed).ok()
        })
        .await
    }

    async fn explain_absence(
        &self,
        absence: &Arc<Mutex<Absence>>,
        attempt: Attempt,
    ) -> Explanation {
        let has_later_state = absence.lock().has_later_state();
        let now = match has_later_state {
            true => self.read_expiry_time(attempt).await,
            false => None,
        };
        let absence = absence.clone();
        self.run_compute_job(move |network| absence.lock().determine_result(network, now))
            .await
    }
}

/// The certificates of `answer` for `from` and the sequences that directly follow it. The head and
/// the last expired state are among the candidates, since they outlive the history. The first
/// certificate of the history stays in `answer`.
fn take_consecutive_states(
    answer: &mut StatesAnswer,
    app_id: AppId,
    from: u64,
    count: u16,
) -> Vec<Certificate> {
    let history = std::mem::take(&mut answer.certificates.0);
    answer.certificates.0.extend(history.first().cloned());
    let kept_states = answer.last_expired.iter().chain(&answer.app_state.head);
    let mut run = Vec::new();
    for certificate in history.into_iter().chain(kept_states.cloned()) {
        let offset = get_sequence(app_id, &certificate).and_then(|other| other.checked_sub(from));
        if offset == Some(run.len() as u64) && run.len() < usize::from(count) {
            run.push(certificate);
        }
    }
    run
}

/// Why more answers are needed.
enum Inconclusive {
    TooFewAnswers { current_count: usize },
    BelowHead { head_sequence: u64 },
    Locked,
}

type Explanation = Result<Result<StateRange, ReadError>, Inconclusive>;

/// The answers that hold no certificate for `sequence`.
struct Absence {
    app_id: AppId,
    sequence: u64,
    evidence: HeadEvidence,
    /// The head, the last expired state and the next stored one of each answer, current or not.
    kept_states: BTreeMap<ValidatorIndex, [Option<Certificate>; 3]>,
    /// The validators whose complete history reaches past `sequence` and lacks it.
    deniers: BTreeSet<ValidatorIndex>,
}

impl Absence {
    fn new(app_id: AppId, sequence: u64, evidence: HeadEvidence) -> Self {
        Self {
            app_id,
            sequence,
            evidence,
            kept_states: BTreeMap::new(),
            deniers: BTreeSet::new(),
        }
    }

    /// Returns whether there is a quorum of current answers, and `answer` adds to it.
    fn add_answer(&mut self, validator: ValidatorIndex, mut answer: StatesAnswer) -> bool {
        if answer.is_app_state_current
            && answer.is_history_complete
            && answer.app_state.next_sequence() > self.sequence
        {
            self.deniers.insert(validator);
        }
        let kept_states = [
            answer.app_state.head.clone(),
            answer.last_expired.take(),
            answer.certificates.0.pop(),
        ];
        self.kept_states.insert(validator, kept_states);
        self.evidence.add_answer(validator, answer)
    }

    /// Whether any validator claims a state whose expiry would explain the absence.
    fn has_later_state(&self) -> bool {
        (self.kept_states.values().flatten().flatten())
            .any(|certificate| get_sequence(self.app_id, certificate) >= Some(self.sequence))
    }

    fn determine_result(&mut self, network: &Network, now: Option<Timestamp>) -> Explanation {
        if let Some(expired) = now.and_then(|now| self.find_expired_range(network, now)) {
            return Ok(Ok(expired));
        }
        let target = self.evidence.find_target();
        match self.evidence.get_head_sequence() {
            Some(head_sequence) if head_sequence >= self.sequence => {
                Err(Inconclusive::BelowHead { head_sequence })
            }
            _ if !self.evidence.has_quorum() => Err(Inconclusive::TooFewAnswers {
                current_count: self.evidence.count_current_answers(),
            }),
            _ if target >= Some(self.sequence) => Err(Inconclusive::Locked),
            _ => Ok(Err(ReadError::NotFound)),
        }
    }

    /// A state can have a later timestamp than its successor: its app can date it so, and a
    /// completion does (S15). So an expired later state counts only if a quorum of answers, current
    /// or not, lack the requested one, and the range ends before the first state that is retained
    /// or still stored. An answer shows only its first stored state, which may precede retained ones.
    fn find_expired_range(&mut self, network: &Network, now: Timestamp) -> Option<StateRange> {
        if self.kept_states.len() < network.thresholds().quorum() {
            return None;
        }
        let (expired, mut retained): (_, Vec<_>) = (self.kept_states.iter())
            .flat_map(|(validator, states)| {
                states.iter().flatten().map(|state| (*validator, state))
            })
            .filter(|(_, state)| get_sequence(self.app_id, state) >= Some(self.sequence))
            .partition(|(_, state)| network.is_expired(state, now));
        for (validator, [.., first_stored]) in &self.kept_states {
            retained.extend(first_stored.iter().map(|state| (*validator, state)));
        }
        let verifier = &mut self.evidence.verifier;
        let (expired_sequence, certificate) = find_expired_state(verifier, self.app_id, expired)?;
        let candidates = self.sequence.saturating_add(1)..=expired_sequence;
        let retained_sequence = verifier.find_lowest_sequence(self.app_id, retained, candidates);
        Some(StateRange::Expired {
            last_sequence: retained_sequence.map_or(expired_sequence, |sequence| sequence - 1),
            certificate: Box::new(certificate),
        })
    }
}

/// The highest sequence that the `expired` claims prove, and a certificate at it or above.
///
/// Validators expire states at different times, so `f + 1` of them may not agree on an old one. Their
/// claims then prove the sequence that they all reach (H8), but no header. So the certificate is a
/// later one, to which no caller links the next header.
fn find_expired_state(
    verifier: &mut ClaimVerifier,
    app_id: AppId,
    mut expired: Vec<Claim<&Certificate>>,
) -> Option<(u64, Verified<Certificate>)> {
    expired.sort_by_key(|(validator, state)| (*validator, state.subject));
    if let Some(certificate) = verifier.find_accepted_state(app_id, expired.clone()) {
        return Some((get_sequence(app_id, &certificate)?, certificate));
    }
    expired.sort_by_key(|(_, state)| get_sequence(app_id, state));
    let mut highest_sequences = BTreeMap::new();
    for (validator, state) in &expired {
        highest_sequences.insert(*validator, get_sequence(app_id, state)?);
    }
    let mut sequences = Vec::from_iter(highest_sequences.into_values());
    sequences.sort_unstable();
    let sequence = *(sequences.iter()).nth_back(verifier.network().thresholds().max_faulty())?;
    expired.retain(|(_, state)| get_sequence(app_id, state) > Some(sequence));
    let certificate =
        verifier.find_valid(&expired, |network, own| own.clone().verify(network).ok());
    Some((sequence, certificate?))
}
