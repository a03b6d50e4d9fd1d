//! A validator's calls to its peers, none of which succeeds across a change of its epoch (H2).
//!
//! So the answers to requests that are sent together are of one epoch. A count that spans several
//! rounds of requests must still compare the epoch itself.

use super::discovery::EpochHints;
use certda_core::{Credential, Request, Response, SharedNetwork, ValidatorIndex};
use certda_net::{CallError, SharedTransport, Transport, is_bound_to_epoch};
use futures::future::BoxFuture;
use std::sync::Arc;

pub(crate) struct PeerTransport {
    pub transport: SharedTransport,
    pub network: SharedNetwork,
    pub hints: Arc<EpochHints>,
}

impl Transport for PeerTransport {
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (network, hints) = (self.network.clone(), self.hints.clone());
        let epoch = network.epoch();
        let response = self.transport.call(validator, request);
        if !is_bound_to_epoch(request) {
            return response;
        }
        Box::pin(async move {
            let result = response.await;
            if network.epoch() != epoch {
                let cause = format!("epoch {epoch} ended during the call");
                return Err(CallError::Unreachable { cause });
            }
            result.inspect_err(|error| hints.record_error(validator, error))
        })
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        self.transport.notify(validator, request);
    }

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        self.transport.count_received_bytes(validator)
    }

    fn received_bytes(&self) -> u64 {
        self.transport.received_bytes()
    }
}
