//! A transport that cannot reach some validators.

use certda_core::{Credential, Request, Response, ValidatorIndex};
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::BoxFuture;
use parking_lot::Mutex;

pub(crate) struct PartialTransport {
    pub transport: SharedTransport,
    pub excluded_validators: Mutex<Vec<ValidatorIndex>>,
}

impl Transport for PartialTransport {
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        if self.excluded_validators.lock().contains(&validator) {
            let cause = "excluded by the trace".to_owned();
            return Box::pin(std::future::ready(Err(CallError::Unreachable { cause })));
        }
        self.transport.call(validator, request)
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if !self.excluded_validators.lock().contains(&validator) {
            self.transport.notify(validator, request);
        }
    }

    fn received_bytes(&self) -> u64 {
        self.transport.received_bytes()
    }
}
