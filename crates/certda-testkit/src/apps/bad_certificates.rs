//! Makes the validators' batch verification (S6) fail with forged certificates.

use super::{Certificates, DishonestApp};
use crate::forgery::{forge_certificate, forge_header};
use certda_core::{Certificate, Request, Subject};

const ONE_WAY_CERTIFICATE_COUNT: usize = 4;

impl DishonestApp {
    /// The one-way certificates share background batches with those of honest apps.
    pub(super) async fn submit_bad_certificates(&self, head: Option<&Certificate>) -> Certificates {
        let (network, environment) = (&self.client.network.get_latest(), &self.client.environment);
        let previous = head.and_then(|head| head.subject.state_header());
        let forge_next_state = || {
            let header = forge_header(self.app_id(), previous, environment.generate_seed());
            forge_certificate(network, Subject::State(header), environment.now())
        };
        for _ in 0..ONE_WAY_CERTIFICATE_COUNT {
            let request = Request::from_certificate(forge_next_state());
            for validator in self.list_validators() {
                self.client.transport.notify(validator, &request);
            }
        }
        let validators = self.submit_certificate(&forge_next_state()).await;
        self.record_acceptance(validators, "a forged certificate");
        Vec::new()
    }
}
