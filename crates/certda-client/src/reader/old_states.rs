//! Confirms the old state certificates that one validator has served (H8 of journal/epochs.md).

use super::Reader;
use super::claims::get_sequence;
use super::poll::Poll;
use super::ranking::Failure;
use super::retry::Attempt;
use certda_core::{AppId, Certificate, CertificateKey, Request, Response, Verified};
use std::collections::BTreeMap;

impl Reader {
    /// Verifies `run`, which has consecutive states of one app. Its old certificates must lead by their
    /// hashes to a recent one, or to one that `f + 1` validators store.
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
        let Some(old_index) = states
            .iter()
            .rposition(|own| network.is_old_epoch(own.epoch))
        else {
            return Ok(states);
        };
        if let [last] = &mut states[old_index..] {
            let header = last.subject.state_header().ok_or(Failure::InvalidAnswer)?;
            let stored = self.read_confirmed_state(header.app_id, header.sequence, attempt);
            *last = stored.await.ok_or(Failure::NotServed)?;
        }
        let headers = (states.iter().take(old_index + 2)).map(|own| own.subject.state_header());
        let is_linked = headers
            .is_sorted_by(|previous, next| next.is_some_and(|own| own.is_successor_of(*previous)));
        is_linked.then_some(states).ok_or(Failure::InvalidAnswer)
    }

    /// A certificate at `sequence` that is recent, or whose subject and timestamp `f + 1` validators store.
    async fn read_confirmed_state(
        &self,
        app_id: AppId,
        sequence: u64,
        attempt: Attempt,
    ) -> Option<Verified<Certificate>> {
        let request = Request::GetStates {
            app_id,
            from: sequence,
            count: 1,
        };
        let thresholds = self.client.network.thresholds();
        let required_count = thresholds.max_faulty() + 1;
        let mut poll = Poll::new(self, request, required_count, attempt);
        let mut copies_by_key = BTreeMap::<_, Vec<_>>::new();
        let mut unanswered_count = thresholds.validator_count();
        let mut verifier = self.create_verifier();
        // A forgery is refuted without the silent validators, since they and the liars are at most `f`.
        while copies_by_key.values().map(Vec::len).max().unwrap_or(0) + unanswered_count
            >= required_count
        {
            let answer = poll.receive_answer().await?;
            unanswered_count = unanswered_count.saturating_sub(1);
            let Response::States(states) = answer.response else {
                continue;
            };
            let kept_states = states.last_expired.into_iter().chain(states.app_state.head);
            let Some(state) = (states.certificates.0.into_iter().chain(kept_states))
                .find(|own| get_sequence(app_id, own) == Some(sequence))
            else {
                continue;
            };
            let is_old = poll.network().is_old_epoch(state.epoch);
            let key = CertificateKey::from_certificate(&state);
            let copies = copies_by_key.entry(key).or_default();
            copies.push((answer.validator, state));
            let candidates = match copies.len() >= required_count {
                true => copies.clone(),
                false if is_old => continue,
                false => Vec::from_iter(copies.last().cloned()),
            };
            let verify = self.run_compute_job(move |_| {
                let claims = candidates.iter().map(|(validator, own)| (*validator, own));
                (
                    verifier.find_highest_state(app_id, claims.collect()),
                    verifier,
                )
            });
            match verify.await {
                (Some(state), _) => return Some(state),
                (None, returned) => verifier = returned,
            }
        }
        None
    }
}
