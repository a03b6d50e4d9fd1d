//! Confirms the old state certificates that one validator has served (H8 of journal/epochs.md).

use super::Reader;
use super::claims::{Claim, get_sequence};
use super::poll::Poll;
use super::ranking::Failure;
use super::retry::Attempt;
use crate::old_certificates::OldClaims;
use certda_core::{AppId, Certificate, Request, Response, StatesAnswer, ValidatorIndex, Verified};
use std::collections::BTreeMap;

impl Reader {
    /// Verifies `run`, which has consecutive states of one app. If some are old, the result has the
    /// copies that `f + 1` validators support, and ends before the first state without one.
    pub(super) async fn accept_states(
        &self,
        run: Vec<Certificate>,
        attempt: Attempt,
    ) -> Result<Vec<Verified<Certificate>>, Failure> {
        if run.is_empty() {
            return Ok(Vec::new());
        }
        let mut states = (self.verify_all_certificates(run).await).ok_or(Failure::InvalidAnswer)?;
        let network = self.client.network.get_latest();
        let Some(old_index) = (states.iter()).rposition(|own| network.is_old_epoch(own.epoch))
        else {
            return Ok(states);
        };
        let mut recent_states = states.split_off(old_index + 1);
        let mut confirmed = self.read_confirmed_states(&states, attempt).await;
        if confirmed.len() == states.len() {
            confirmed.append(&mut recent_states);
        }
        match confirmed.is_empty() {
            true => Err(Failure::NotServed),
            false => Ok(confirmed),
        }
    }

    /// A recent or supported certificate for each sequence of a prefix of `states`.
    async fn read_confirmed_states(
        &self,
        states: &[Verified<Certificate>],
        attempt: Attempt,
    ) -> Vec<Verified<Certificate>> {
        let Some(first) = states.first().and_then(|own| own.subject.state_header()) else {
            return Vec::new();
        };
        let (app_id, from) = (first.app_id, first.sequence);
        let request = Request::GetStates {
            app_id,
            from,
            count: u16::try_from(states.len()).unwrap_or(u16::MAX),
        };
        let thresholds = self.client.network.thresholds();
        let mut poll = Poll::new(self, request, thresholds.max_faulty() + 1, attempt);
        let network = poll.network().clone();
        let mut copies = StateCopies {
            app_id,
            from,
            by_state: vec![BTreeMap::new(); states.len()],
        };
        let mut unanswered_count = thresholds.validator_count();
        let mut verifier = self.create_verifier();
        let mut confirmed = Vec::new();
        while let Some(state) = states.get(confirmed.len()) {
            let claims = copies.list_claims(confirmed.len());
            let old_claims = OldClaims::new(&network, claims.iter().map(|(_, own)| own));
            if old_claims.is_credible(state) {
                confirmed.push(state.clone());
                continue;
            }
            let holder_count = claims.len();
            if claims.iter().any(|(_, own)| old_claims.is_credible(own)) {
                let verify = self.run_compute_job(move |_| {
                    let claims = claims.iter().map(|(validator, own)| (*validator, own));
                    (
                        verifier.find_accepted_state(app_id, claims.collect()),
                        verifier,
                    )
                });
                let (accepted, returned) = verify.await;
                verifier = returned;
                if let Some(accepted) = accepted {
                    confirmed.push(accepted);
                    continue;
                }
            }
            // A forgery is refuted without the silent validators, since they and the liars are at most `f`.
            if holder_count + unanswered_count <= thresholds.max_faulty() {
                break;
            }
            let Some(answer) = poll.receive_answer().await else {
                break;
            };
            unanswered_count = unanswered_count.saturating_sub(1);
            if let Response::States(states) = answer.response {
                copies.add_answer(answer.validator, *states);
            }
        }
        confirmed
    }
}

/// Each validator's certificate for each state from sequence `from`. None is verified.
struct StateCopies {
    app_id: AppId,
    from: u64,
    by_state: Vec<BTreeMap<ValidatorIndex, Certificate>>,
}

impl StateCopies {
    fn add_answer(&mut self, validator: ValidatorIndex, answer: StatesAnswer) {
        let kept_states = answer.last_expired.into_iter().chain(answer.app_state.head);
        for state in answer.certificates.0.into_iter().chain(kept_states) {
            let offset =
                get_sequence(self.app_id, &state).and_then(|own| own.checked_sub(self.from));
            let index = offset.and_then(|own| usize::try_from(own).ok());
            if let Some(copies) = index.and_then(|own| self.by_state.get_mut(own)) {
                copies.entry(validator).or_insert(state);
            }
        }
    }

    fn list_claims(&self, index: usize) -> Vec<Claim<Certificate>> {
        Vec::from_iter(self.by_state[index].clone())
    }
}
