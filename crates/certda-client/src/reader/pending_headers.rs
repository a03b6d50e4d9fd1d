//! The headers that may be in an app's chain although no reader can get their certificates.

use super::claims::{Claim, ClaimVerifier};
use super::poll::Poll;
use super::retry::retry_read;
use super::{ReadError, Reader};
use certda_core::{AppId, AppState, Request, Response, StateHeader, ValidatorIndex};
use std::collections::BTreeMap;

impl Reader {
    /// Every locked header that may have a hidden certificate, ascending by sequence. A header is
    /// omitted only if the answers prove that it has none, or that a quorum's heads have reached it.
    ///
    /// Unlike [`AppView::pending`](super::AppView::pending), it waits for more than a quorum, and
    /// liars cannot displace a header. They can add only one that the app has signed.
    pub async fn list_pending_headers(&self, app_id: AppId) -> Result<Vec<StateHeader>, ReadError> {
        let signer_counts = self.count_pending_signers(app_id).await?;
        Ok(signer_counts.into_keys().collect())
    }

    /// For each header of [`Self::list_pending_headers`], the validators whose answers show a lock on
    /// it. Below `k`, it has a certificate only if a correct signer is silent, or has a head that has reached it.
    ///
    /// Heads do not count, since one false head would count for every header below it.
    pub async fn count_pending_signers(
        &self,
        app_id: AppId,
    ) -> Result<BTreeMap<StateHeader, usize>, ReadError> {
        let thresholds = self.client.network.thresholds();
        let list_headers = |attempt| async move {
            let request = Request::GetStates {
                app_id,
                from: 0,
                count: 0,
            };
            let (mut poll, mut answers) =
                (Poll::new_broadcast(self, request, attempt), BTreeMap::new());
            while let Some(answer) = poll.receive_answer().await {
                if let Response::States(states) = answer.response
                    && states.is_app_state_current
                {
                    answers.insert(answer.validator, states.app_state);
                }
            }
            if answers.len() < thresholds.quorum() || poll.has_epoch_ended() {
                return Err(poll.describe_missing_quorum(answers.len()));
            }
            let verifier = self.create_verifier();
            let select = move |_: &_| select_possible_headers(verifier, app_id, &answers);
            Ok(self.run_compute_job(select).await)
        };
        retry_read(self.client.timeout, list_headers).await
    }
}

/// A certificate has `k` correct signers, and each keeps its lock until its head reaches the header.
/// Any of them may be among the validators that `answers` lacks.
fn select_possible_headers(
    mut verifier: ClaimVerifier,
    app_id: AppId,
    answers: &BTreeMap<ValidatorIndex, AppState>,
) -> BTreeMap<StateHeader, usize> {
    let thresholds = verifier.network().thresholds();
    let mut groups = BTreeMap::<StateHeader, BTreeMap<_, _>>::new();
    for (validator, state) in answers {
        for lock in state.locks.iter().filter(|lock| lock.is_binding()) {
            let group = groups.entry(*lock.header()).or_default();
            group.insert(*validator, &lock.proposal);
        }
    }
    let count_signers = |(header, group): (StateHeader, BTreeMap<ValidatorIndex, _>)| {
        let (ahead, behind): (Vec<_>, Vec<_>) =
            (answers.iter()).partition(|(_, state)| state.next_sequence() > header.sequence);
        let deniers = behind.iter().filter(|(own, _)| !group.contains_key(*own));
        let (denier_count, signer_count) = (deniers.count(), group.len());
        let proposals: Vec<Claim<_>> = Vec::from_iter(group);
        let is_possible = ahead.len() < thresholds.quorum()
            && thresholds.validator_count() - denier_count >= thresholds.data_fragment_count()
            && verifier.find_valid_proposal(app_id, &proposals).is_some();
        is_possible.then_some((header, signer_count))
    };
    groups.into_iter().filter_map(count_signers).collect()
}
