//! Gives an expired state of an old epoch a timestamp that lies within the correct peers' copies (S25).
//!
//! Any expired copy confirms such a state, so a liar with leaked keys could otherwise choose its date.

use super::confirmation::{Confirmations, PollKind};
use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, Certificate, CertificateClaim, CertificateCopies, CertificateTimes,
    EpochAnswers, MAX_LIST_LENGTH, OldCertificate, Request, Response,
};
use certda_net::JobClass;
use futures::stream::{self, FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::sleep;

const CONCURRENT_FETCH_COUNT: usize = 16;

/// Each peer's copy of each polled state.
type StateAnswers = EpochAnswers<Vec<Option<CertificateTimes>>>;

impl Validator {
    /// Accepts each of the expired `states` whose timestamp the peers confirm, or else a better copy of it.
    pub(crate) async fn confirm_expired_states(
        &self,
        states: Vec<OldCertificate>,
        create_claim: fn(&Certificate) -> CertificateClaim,
        timeout: Duration,
    ) -> Confirmations {
        if self.is_trusting_old_certificates() {
            return self
                .confirm_certificates(states, create_claim, timeout)
                .await;
        }
        let (mut result, thresholds) = (Confirmations::default(), self.network.thresholds());
        for chunk in states.chunks(MAX_LIST_LENGTH) {
            let answers =
                (self.poll_claims(chunk, create_claim, PollKind::SelectCopy, timeout)).await;
            let answer_count = answers.answers().len();
            // A full pass waits for that many peers anyway, and `f + 1` of them are correct.
            let min_answer_count = match self.check_has_locks() {
                Ok(()) => thresholds.restart_peer_count(),
                Err(_) => thresholds.full_pass_peer_count(),
            };
            let (mut fetches, first_index) = (Vec::new(), result.accepted.len());
            for (index, old) in chunk.iter().enumerate() {
                match old.confirm_claim(&answers, |copies| copies[index]) {
                    Some(state) => result.accepted.push(state),
                    None => {
                        result.unconfirmed.push(old.certificate().clone());
                        let claim = create_claim(old.certificate());
                        let is_complete = answer_count >= min_answer_count;
                        fetches.push(self.fetch_best_copy(
                            old,
                            claim,
                            &answers,
                            index,
                            is_complete,
                            timeout,
                        ));
                    }
                }
            }
            let fetches = stream::iter(fetches).buffer_unordered(CONCURRENT_FETCH_COUNT);
            let fetched: Vec<_> = fetches.take_until(sleep(2 * timeout)).collect().await;
            result.accepted.extend(fetched.into_iter().flatten());
            result.is_inconclusive |= result.accepted.len() - first_index < chunk.len()
                && answer_count < thresholds.restart_peer_count();
        }
        result
    }

    /// The copy of `offered` with the highest support in `answers` at `index`, of those that the peers deliver.
    ///
    /// If `f + 1` correct peers hold a copy, one of theirs has more support than any copy outside their
    /// range. A liar can withhold the median, so a support of at most `f` suffices if the poll `is_complete`.
    async fn fetch_best_copy(
        &self,
        offered: &OldCertificate,
        claim: CertificateClaim,
        answers: &StateAnswers,
        index: usize,
        is_complete: bool,
        timeout: Duration,
    ) -> Option<AcceptedCertificate> {
        let (network, subject) = (answers.network(), offered.certificate().subject);
        let max_faulty = network.thresholds().max_faulty();
        let holders =
            (answers.answers().iter()).filter_map(|(peer, copies)| Some((*peer, copies[index]?)));
        let (holders, times): (Vec<_>, Vec<_>) = holders.unzip();
        if holders.len() <= max_faulty {
            return None;
        }
        let copies = CertificateCopies::from_iter(times);
        let count_support = |own: &Certificate| {
            copies.count_support(CertificateTimes::from_certificate(network, own))
        };
        let confirm_copy = |old: &OldCertificate| {
            let own = CertificateTimes::from_certificate(network, old.certificate());
            let is_expired = self.is_certificate_expired(old.certificate());
            old.confirm_claim(answers, |copies| {
                Some(self.equate_expired_times(copies[index]?, own, is_expired))
            })
        };
        let is_head = matches!(claim, CertificateClaim::Head { .. });
        let request = Request::GetStates {
            app_id: subject.app_id(),
            from: subject.state_header()?.sequence,
            count: (!is_head).into(),
        };
        let mut missing_count = holders.len();
        let mut responses: FuturesUnordered<_> = (holders.into_iter())
            .map(|peer| self.call_peer_within(timeout, peer, &request))
            .collect();
        let mut best = confirm_copy(offered).map(|state| (count_support(&state), state));
        while let Some(response) = responses.next().await {
            let Ok(Response::States(answer)) = response else {
                continue;
            };
            missing_count -= 1;
            let mut states = (answer.app_state.head.into_iter().chain(answer.last_expired))
                .chain(answer.certificates.0);
            let Some(copy) = states.find(|copy| {
                copy.subject == subject
                    && (is_head || self.is_certificate_expired(copy))
                    && Some(count_support(copy)) > best.as_ref().map(|(support, _)| *support)
            }) else {
                continue;
            };
            let (support, verifier) = (count_support(&copy), network.clone());
            let job = (self.environment).run_job(JobClass::Compute, move || copy.verify(&verifier));
            let accepted = job.await.ok().and_then(|verified| {
                AcceptedCertificate::from_recent(&self.network, verified)
                    .map_or_else(|old| confirm_copy(&old), Some)
            });
            match accepted {
                Some(state) if support > max_faulty => return Some(state),
                Some(state) => best = Some((support, state)),
                None => {}
            }
        }
        (best.filter(|_| is_complete && missing_count <= max_faulty)).map(|(_, state)| state)
    }
}
