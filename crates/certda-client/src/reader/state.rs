//! Reads state certificates by sequence, and explains a missing one (S7).
//!
//! A certified header was locked by `q` validators, so any `q` current answers include an honest
//! one with that lock, that certificate or a later one. Only without all three is it `NotFound`.
//! A later certificate proves that the state exists (S3), so below the head nothing is `NotFound`.

use super::app_view::{ClaimVerifier, get_sequence};
use super::poll::Poll;
use super::ranking::Failure;
use super::retry::{Attempt, retry_read};
use super::{ReadError, Reader};
use certda_core::{
    AppId, AppState, Certificate, Network, Request, Response, StatesAnswer, Timestamp,
    ValidatorIndex, Verified, verify_all_certificates,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// One certificate is enough; the second request hides a slow validator.
const FIRST_WAVE_SIZE: usize = 2;

pub(crate) enum StateRange {
    /// Not empty, and consecutive from the requested sequence.
    Certified(Vec<Verified<Certificate>>),
    /// The retention of this state, at the requested sequence or a later one, has ended.
    Expired(Verified<Certificate>),
}

impl Reader {
    /// The state certificate at `sequence`. Waits briefly for one that is `Pending`.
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

    pub(super) async fn read_state(
        &self,
        app_id: AppId,
        sequence: u64,
        attempt: Attempt,
    ) -> Result<Verified<Certificate>, ReadError> {
        match self.read_states(app_id, sequence, 1, attempt).await? {
            StateRange::Certified(mut certificates) => Ok(certificates.swap_remove(0)),
            StateRange::Expired(certificate) => Err(ReadError::Expired {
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
        let quorum = self.client.network.thresholds().quorum();
        let mut poll = Poll::new(self, request, FIRST_WAVE_SIZE, attempt);
        let mut absence = Absence::new(app_id, from);
        let mut non_holders = BTreeMap::new();
        while let Some(answer) = poll.receive_answer().await {
            let (validator, sent_at) = (answer.validator, answer.sent_at);
            let ranking = &self.state_ranking;
            let Response::States(mut states) = answer.response else {
                ranking.record_failure(validator, sent_at, Failure::InvalidAnswer);
                continue;
            };
            let run = take_consecutive_states(&mut states, app_id, from, count);
            if run.is_empty() {
                non_holders.insert(validator, sent_at);
                if !states.is_app_state_current {
                    poll.repeat_request(validator);
                }
                let has_new_quorum = absence.add_answer(validator, *states, quorum);
                if has_new_quorum && let Ok(result) = self.explain_absence(&absence, attempt).await
                {
                    return result;
                }
                continue;
            }
            let Some(certificates) = self.verify_all_certificates(run).await else {
                ranking.record_failure(validator, sent_at, Failure::InvalidAnswer);
                continue;
            };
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
            Err(Inconclusive::TooFewAnswers) => {
                Err(poll.describe_missing_quorum(absence.current_count))
            }
            Err(Inconclusive::BelowHead { head_sequence }) => Err(ReadError::Unavailable {
                cause: format!(
                    "no validator served sequence {from} of app {app_id}, whose head is at \
                     sequence {head_sequence}, or a certificate that shows its expiry; {} \
                     validators lack it in a complete history",
                    absence.denial_count
                ),
            }),
        }
    }

    /// Asks one random validator for states that may not exist yet. `None` proves nothing, and
    /// costs one request where a proof of absence costs `n`.
    pub(crate) async fn probe_states(
        &self,
        app_id: AppId,
        from: u64,
        count: u16,
    ) -> Option<Vec<Verified<Certificate>>> {
        let request = Request::GetStates {
            app_id,
            from,
            count,
        };
        let attempt = Attempt::new(self.client.timeout, Duration::ZERO);
        let answer = Poll::new_single(self, request, attempt)
            .receive_answer()
            .await?;
        let Response::States(mut states) = answer.response else {
            return None;
        };
        let run = take_consecutive_states(&mut states, app_id, from, count);
        if run.is_empty() {
            return None;
        }
        let certificates = self.verify_all_certificates(run).await;
        let (ranking, validator) = (&self.state_ranking, answer.validator);
        match certificates {
            Some(_) => ranking.record_success(validator, answer.sent_at, answer.latency),
            None => ranking.record_failure(validator, answer.sent_at, Failure::InvalidAnswer),
        }
        certificates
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

    async fn explain_absence(&self, absence: &Absence, attempt: Attempt) -> Explanation {
        let now = match absence.has_later_state() {
            true => self.read_expiry_time(attempt).await,
            false => None,
        };
        let absence = absence.clone();
        self.run_compute_job(move |network| absence.determine_result(network, now))
            .await
    }
}

/// The certificates of `answer` for `from` and the sequences that directly follow it. The head and
/// the last expired state are among the candidates, since they outlive the history.
fn take_consecutive_states(
    answer: &mut StatesAnswer,
    app_id: AppId,
    from: u64,
    count: u16,
) -> Vec<Certificate> {
    let history = std::mem::take(&mut answer.certificates.0);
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
    TooFewAnswers,
    BelowHead { head_sequence: u64 },
}

type Explanation = Result<Result<StateRange, ReadError>, Inconclusive>;

/// The answers that hold no certificate for `sequence`. A validator's answer replaces its previous
/// one, which was not current, so that no validator counts twice.
#[derive(Clone)]
struct Absence {
    app_id: AppId,
    sequence: u64,
    states: BTreeMap<ValidatorIndex, AppState>,
    last_expired: BTreeMap<ValidatorIndex, Certificate>,
    current_count: usize,
    /// Complete histories that reach past `sequence` and lack it.
    denial_count: usize,
}

impl Absence {
    fn new(app_id: AppId, sequence: u64) -> Self {
        Self {
            app_id,
            sequence,
            states: BTreeMap::new(),
            last_expired: BTreeMap::new(),
            current_count: 0,
            denial_count: 0,
        }
    }

    /// Returns whether this answer completes a quorum of current answers.
    fn add_answer(
        &mut self,
        validator: ValidatorIndex,
        answer: StatesAnswer,
        quorum: usize,
    ) -> bool {
        let is_current = answer.is_app_state_current;
        let is_denial = is_current
            && answer.is_history_complete
            && answer.app_state.next_sequence() > self.sequence;
        self.current_count += usize::from(is_current);
        self.denial_count += usize::from(is_denial);
        self.states.insert(validator, answer.app_state);
        self.last_expired
            .extend(answer.last_expired.map(|expired| (validator, expired)));
        is_current && self.current_count == quorum
    }

    /// Whether any validator claims a state whose expiry would explain the absence.
    fn has_later_state(&self) -> bool {
        let heads = self.states.values().filter_map(|state| state.head.as_ref());
        (heads.chain(self.last_expired.values()))
            .any(|certificate| get_sequence(self.app_id, certificate) >= Some(self.sequence))
    }

    fn determine_result(&self, network: &Network, now: Option<Timestamp>) -> Explanation {
        let mut verifier = ClaimVerifier::new(network);
        if let Some(now) = now
            && let Some(expired) = self.find_expired_range(&mut verifier, network, now)
        {
            return Ok(Ok(expired));
        }
        let quorum = network.thresholds().quorum();
        let view = verifier.merge_app_states(self.app_id, &Vec::from_iter(self.states.clone()));
        match view.head_header().map(|head| head.sequence) {
            Some(head_sequence) if head_sequence >= self.sequence => {
                Err(Inconclusive::BelowHead { head_sequence })
            }
            _ if view.next_sequence() == self.sequence && !view.pending.is_empty() => {
                Ok(Err(ReadError::Pending))
            }
            _ if self.current_count >= quorum => Ok(Err(ReadError::NotFound)),
            _ => Err(Inconclusive::TooFewAnswers),
        }
    }

    /// An app can date a state before its predecessor, by up to the width of the vote window. So a
    /// later state that has only just expired counts only with a quorum of answers, current or not.
    /// They include a correct signer of the successor, which has stored the requested state (S3).
    fn find_expired_range(
        &self,
        verifier: &mut ClaimVerifier,
        network: &Network,
        now: Timestamp,
    ) -> Option<StateRange> {
        let parameters = network.parameters();
        let checked_time = if self.states.len() >= network.thresholds().quorum() {
            now
        } else {
            now - parameters.vote_window - parameters.clock_allowance
        };
        let states = self.states.iter();
        let heads =
            states.filter_map(|(validator, state)| Some((*validator, state.head.as_ref()?)));
        let last_expired = self.last_expired.iter();
        let candidates = heads
            .chain(last_expired.map(|(validator, certificate)| (*validator, certificate)))
            .filter(|(_, certificate)| {
                get_sequence(self.app_id, certificate) >= Some(self.sequence)
                    && parameters.is_expired(certificate.timestamp, checked_time)
            });
        let certificate = verifier.find_highest_state(self.app_id, candidates.collect());
        certificate.map(StateRange::Expired)
    }
}
