//! The headers that may be in an app's chain although no reader can get their certificates.

use super::poll::Poll;
use super::retry::retry_read;
use super::{ReadError, Reader};
use certda_core::{AppId, Request, Response, StateHeader};
use std::collections::BTreeMap;

impl Reader {
    /// The headers that more than `f` validators have locked, ascending by sequence. While all correct
    /// validators answer, that includes every header above their heads with a hidden certificate.
    ///
    /// Unlike [`AppView::pending`](super::AppView::pending), it waits for more than a quorum, and
    /// liars can neither add a header nor displace one.
    pub async fn list_pending_headers(&self, app_id: AppId) -> Result<Vec<StateHeader>, ReadError> {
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
                    answers.insert(answer.validator, states.app_state.locks);
                }
            }
            if answers.len() < thresholds.quorum() || poll.has_epoch_ended() {
                return Err(poll.describe_missing_quorum(answers.len()));
            }
            let mut holder_counts = BTreeMap::<StateHeader, usize>::new();
            for lock in answers.values().flat_map(|locks| locks.iter()) {
                *holder_counts.entry(*lock.header()).or_default() += usize::from(lock.is_binding());
            }
            holder_counts.retain(|_, count| *count > thresholds.max_faulty());
            Ok(holder_counts.into_keys().collect())
        };
        retry_read(self.client.timeout, list_headers).await
    }
}
