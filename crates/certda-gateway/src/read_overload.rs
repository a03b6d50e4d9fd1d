//! Tells validators that are overloaded from validators that are down. A read times out in both
//! cases, but some Alt-DA clients take 503 for an outage of the network.

use certda_core::{Credential, Refusal, Request, Response, Thresholds, ValidatorIndex};
use certda_net::{CallError, SharedTransport, Transport};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A later response has waited in the validator's queue, or behind others on its connection.
const MAX_PROMPT_LATENCY: Duration = Duration::from_secs(2);

/// A transport that records each validator's latest [`Refusal::Overloaded`] or late response.
pub struct OverloadMonitor {
    transport: SharedTransport,
    thresholds: Thresholds,
    overload_times: Arc<Mutex<BTreeMap<ValidatorIndex, Instant>>>,
}

impl OverloadMonitor {
    pub fn new(transport: SharedTransport, thresholds: Thresholds) -> Self {
        Self {
            transport,
            thresholds,
            overload_times: Arc::default(),
        }
    }

    /// Whether more than `f` validators, and so a correct one, were overloaded since `start`.
    pub fn was_overloaded_since(&self, start: Instant) -> bool {
        let times = self.overload_times.lock();
        times.values().filter(|time| **time > start).count() > self.thresholds.max_faulty()
    }
}

impl Transport for OverloadMonitor {
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (overload_times, start) = (self.overload_times.clone(), Instant::now());
        let is_wait = matches!(request, Request::WatchHeads(_));
        let record_overload = move |result: &Result<_, _>| {
            if matches!(result, Err(CallError::Refused(Refusal::Overloaded)))
                || (result.is_ok() && !is_wait && start.elapsed() > MAX_PROMPT_LATENCY)
            {
                overload_times.lock().insert(validator, Instant::now());
            }
        };
        let call = self.transport.call(validator, request);
        call.inspect(record_overload).boxed()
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Validator 0 is catching up, and the others are overloaded.
    struct RefusingTransport;

    impl Transport for RefusingTransport {
        fn add_credential(&self, _: Credential) {}

        fn call(
            &self,
            validator: ValidatorIndex,
            _: &Request,
        ) -> BoxFuture<'static, Result<Response, CallError>> {
            let refusal = match validator.0 {
                0 => Refusal::CatchingUp,
                _ => Refusal::Overloaded,
            };
            std::future::ready(Err(refusal.into())).boxed()
        }

        fn notify(&self, _: ValidatorIndex, _: &Request) {}

        fn received_bytes(&self) -> u64 {
            0
        }
    }

    #[tokio::test]
    async fn an_overload_needs_refusals_of_more_than_f_validators_during_the_read() {
        let monitor =
            OverloadMonitor::new(Arc::new(RefusingTransport), Thresholds::new(4).unwrap());
        let start = Instant::now() - Duration::from_millis(1);
        for (index, expected) in [(0, false), (1, false), (1, false), (2, true)] {
            assert!(
                monitor
                    .call(ValidatorIndex(index), &Request::GetStatus)
                    .await
                    .is_err()
            );
            assert_eq!(monitor.was_overloaded_since(start), expected);
        }
        assert!(!monitor.was_overloaded_since(Instant::now()));
    }
}
