//! A transport that loses chosen requests without an error, as a host does that fails while it sends.

use certda_client::Client;
use certda_core::{Credential, Request, Response, ValidatorIndex};
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::BoxFuture;
use std::sync::Arc;

/// The requests of the returned client reach a validator only if `is_delivered` accepts them.
pub(super) fn filter_requests(
    client: Client,
    is_delivered: impl Fn(ValidatorIndex, &Request) -> bool + Send + Sync + 'static,
) -> Client {
    let transport = Arc::new(RequestFilter {
        inner: client.transport.clone(),
        is_delivered,
    });
    Client {
        transport,
        ..client
    }
}

struct RequestFilter<F> {
    inner: SharedTransport,
    is_delivered: F,
}

impl<F: Fn(ValidatorIndex, &Request) -> bool + Send + Sync + 'static> Transport
    for RequestFilter<F>
{
    fn add_credential(&self, credential: Credential) {
        self.inner.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        match (self.is_delivered)(validator, request) {
            true => self.inner.call(validator, request),
            false => Box::pin(std::future::pending()),
        }
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if (self.is_delivered)(validator, request) {
            self.inner.notify(validator, request);
        }
    }

    fn received_bytes(&self) -> u64 {
        self.inner.received_bytes()
    }
}
