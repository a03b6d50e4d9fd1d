//! A client's view of the validators.

use crate::{Replies, ReplyTag, SharedRequest};
use certda_core::{AppId, Credential, Fragment, Refusal, Request, Response, ValidatorIndex};
use futures::future::BoxFuture;
use std::sync::Arc;
use std::time::Duration;

/// How long [`Transport::notify_all`] may wait for another request to the same validator.
pub const MAX_NOTIFICATION_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("unreachable: {cause}")]
    Unreachable { cause: String },
    #[error("the queue to the validator is full")]
    QueueFull,
    #[error("invalid response: {cause}")]
    InvalidResponse { cause: String },
    /// The response was [`Response::Refused`].
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// Requests to one validator are delivered in the order of the calls, or not at all.
pub trait Transport: Send + Sync + 'static {
    /// Proves `credential` on every connection, present and future, before any later request of its principal.
    fn add_credential(&self, credential: Credential);

    /// Lets a transport drop the app's key, and omit it on future connections. Present ones keep its proof.
    fn remove_credential(&self, _app_id: AppId) {}

    /// Queues `request` before it returns. The future has no timeout, and dropping it discards the
    /// response but does not withdraw the request. Never yields `Ok(Response::Refused(_))`.
    /// A pool sends `GetAmendments` from the future instead, to whichever server has the address.
    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>>;

    /// Like [`Self::call`] for `tag.validator`, with the reply in `replies`. A request that has no
    /// field for a `fragment` is sent without it.
    fn send(
        &self,
        tag: ReplyTag,
        request: &SharedRequest,
        fragment: Option<Fragment>,
        replies: &mut Replies,
    ) {
        replies.add_future(
            tag,
            self.call(tag.validator, &request.attach_fragment(fragment)),
        );
    }

    /// Queues `request` one-way: there is no response, and no report of a failure.
    fn notify(&self, validator: ValidatorIndex, request: &Request);

    /// [`Self::notify`] for each of `validators`. On a busy transport, `request` may wait up to
    /// [`MAX_NOTIFICATION_DELAY`] to share a system call, and a wake-up, with the next request.
    fn notify_all(
        &self,
        validators: &mut dyn Iterator<Item = ValidatorIndex>,
        request: &SharedRequest,
    ) {
        validators.for_each(|validator| self.notify(validator, request.request()));
    }

    /// The shortest round trip to `validator`'s host, which includes no queue in its process. `None`
    /// without a connection, or if the transport cannot measure it.
    fn get_min_round_trip_time(&self, _validator: ValidatorIndex) -> Option<std::time::Duration> {
        None
    }

    /// The bytes that the connection to `validator` has received, including those of an incomplete
    /// response. Starts at 0 with each connection, and stays there if the transport cannot count them.
    fn count_received_bytes(&self, _validator: ValidatorIndex) -> u64 {
        0
    }

    /// The payload bytes of all responses received so far.
    fn received_bytes(&self) -> u64;
}

pub type SharedTransport = Arc<dyn Transport>;
