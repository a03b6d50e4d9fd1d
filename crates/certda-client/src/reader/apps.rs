//! Reads that need a quorum's answers: what is known about an app, and the validators' statuses.

use super::app_view::count_unconfirmed_heads;
use super::poll::Poll;
use super::retry::{Attempt, retry_read};
use super::{AppView, ReadError, Reader};
use certda_core::{AppId, Request, Response, ValidatorIndex, ValidatorStatus};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, timeout, timeout_at};

impl Reader {
    /// What a quorum knows about `app_id`. The view of an unknown app is empty.
    ///
    /// Does not wait for certificates, so its head may be older than that of [`Self::get_head`].
    pub async fn get_app(&self, app_id: AppId) -> Result<AppView, ReadError> {
        self.get_app_with_grace_period(app_id, Duration::ZERO).await
    }

    /// Also merges the answers that follow the quorum within `grace_period`. A lock that `f` or
    /// fewer validators hold may be in none of the others.
    pub(crate) async fn get_app_with_grace_period(
        &self,
        app_id: AppId,
        grace_period: Duration,
    ) -> Result<AppView, ReadError> {
        retry_read(self.client.timeout, |attempt| {
            self.read_app(app_id, attempt, grace_period)
        })
        .await
    }

    /// Each validator's own report, by index, or why it gave none within the timeout.
    pub async fn get_validator_statuses(&self) -> Vec<Result<ValidatorStatus, String>> {
        let get_statuses = || {
            let validators = self.client.network.thresholds().validator_indexes();
            join_all(validators.map(|validator| self.get_validator_status(validator)))
        };
        self.client.repeat_across_epochs(get_statuses).await
    }

    async fn get_validator_status(
        &self,
        validator: ValidatorIndex,
    ) -> Result<ValidatorStatus, String> {
        let response = (self.client).call_in_latest_epoch(validator, &Request::GetStatus);
        match timeout(self.client.timeout, response).await {
            Ok(Ok(Response::Status(status))) => Ok(*status),
            Ok(Ok(_)) => Err("the response to GetStatus is not Status".to_owned()),
            Ok(Err(error)) => Err(error.to_string()),
            Err(_) => {
                // The timeout may be shorter than that of a connection to an outdated address.
                let cause = format!("no response within {:?}", self.client.timeout);
                let error = certda_net::CallError::Unreachable {
                    cause: cause.clone(),
                };
                self.client.handle_call_error(validator, &error);
                Err(cause)
            }
        }
    }

    async fn read_app(
        &self,
        app_id: AppId,
        attempt: Attempt,
        grace_period: Duration,
    ) -> Result<AppView, ReadError> {
        let request = Request::GetStates {
            app_id,
            from: 0,
            count: 0,
        };
        let mut poll = Poll::new_broadcast(self, request, attempt);
        let mut states = BTreeMap::new();
        let mut current_count = 0;
        let quorum = self.client.network.thresholds().quorum();
        while current_count < quorum
            || current_count - quorum < count_unconfirmed_heads(poll.network(), states.values())
        {
            let Some(answer) = poll.receive_answer().await else {
                if current_count >= quorum && !poll.has_epoch_ended() {
                    break;
                }
                return Err(poll.describe_missing_quorum(current_count));
            };
            if let Response::States(states_answer) = answer.response {
                current_count += usize::from(states_answer.is_app_state_current);
                if !states_answer.is_app_state_current {
                    poll.repeat_request(answer.validator);
                }
                states.insert(answer.validator, states_answer.app_state);
            }
        }
        let grace_deadline = Instant::now() + grace_period;
        while !grace_period.is_zero()
            && let Ok(Some(answer)) = timeout_at(grace_deadline, poll.receive_answer()).await
        {
            if let Response::States(states_answer) = answer.response {
                states.insert(answer.validator, states_answer.app_state);
            }
        }
        let states = Vec::from_iter(states);
        let mut verifier = self.create_verifier();
        let view = self.run_compute_job(move |_| {
            AppView::merge_states(&mut verifier, app_id, &states, current_count - quorum)
        });
        Ok(view.await)
    }
}
