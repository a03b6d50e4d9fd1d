//! Gives the validators a state certificate that its app has published elsewhere.

use super::retry::{Attempt, retry_read};
use super::{ReadError, Reader};
use crate::failures::{NO_RESPONSE, describe_call_error, format_failures};
use certda_core::{Certificate, Request, Response, Verified};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

impl Reader {
    /// Returns once a quorum has the state `certificate`, or a later one, as its app's head.
    /// The validators then certify its ancestors, which a dishonest app can otherwise keep pending.
    ///
    /// They refuse a certificate of another kind, which gives [`ReadError::Unavailable`].
    pub async fn relay_state(&self, certificate: &Verified<Certificate>) -> Result<(), ReadError> {
        let request = Request::RelayState(Certificate::clone(certificate));
        let send = |attempt| self.send_to_quorum(&request, attempt);
        retry_read(self.client.timeout, send).await
    }

    async fn send_to_quorum(&self, request: &Request, attempt: Attempt) -> Result<(), ReadError> {
        let (thresholds, epoch) = (
            self.client.network.thresholds(),
            self.client.network.epoch(),
        );
        let deadline = (attempt.deadline).min(Instant::now() + attempt.straggler_timeout);
        let call_validator = |validator| async move {
            let call = self.client.call(validator, request);
            let cause = match timeout_at(deadline, call).await {
                Ok(Ok(Response::Done)) => return None,
                Ok(Ok(_)) => "invalid response".to_owned(),
                Ok(Err(error)) => describe_call_error(&error),
                Err(_) => NO_RESPONSE.to_owned(),
            };
            Some((validator, cause))
        };
        let mut calls: FuturesUnordered<_> =
            thresholds.validator_indexes().map(call_validator).collect();
        let (mut stored_count, mut failures) = (0, Vec::new());
        while let Some(failure) = calls.next().await {
            if self.client.network.epoch() != epoch {
                break;
            }
            stored_count += usize::from(failure.is_none());
            if stored_count == thresholds.quorum() {
                return Ok(());
            }
            failures.extend(failure);
        }
        failures.sort();
        Err(ReadError::Unavailable {
            cause: format!(
                "{stored_count} validators have stored the state, expected {}: {}",
                thresholds.quorum(),
                format_failures(&failures)
            ),
        })
    }
}
