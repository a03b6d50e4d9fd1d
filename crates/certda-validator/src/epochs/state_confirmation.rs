//! Signs that this validator stores a state, for clients behind a gateway (H5).

use crate::validator::Validator;
use certda_core::{AppId, Certificate, Refusal, Response, StateConfirmation, SubjectHash};

impl Validator {
    /// Signs for exactly the certificates that `GetStates` reports, which are all accepted ones.
    pub(crate) async fn confirm_state(
        &self,
        app_id: AppId,
        sequence: u64,
        header_hash: SubjectHash,
    ) -> Result<Response, Refusal> {
        let answer = self.read_states(app_id, sequence, 1).await?;
        let has_header = |state: &Certificate| state.subject.compute_hash() == header_hash;
        let mut states = (answer.certificates.0.iter())
            .chain(&answer.last_expired)
            .chain(&answer.app_state.head);
        if states.any(has_header) {
            let (keys, network) = (self.get_keys(), self.network.get_latest());
            let signature =
                StateConfirmation::sign_header(&keys.identity_key, &network, header_hash);
            return Ok(Response::StateSignature(signature));
        }
        match answer.is_app_state_current && answer.is_history_complete {
            true => Ok(Response::Done),
            false => Err(Refusal::CatchingUp),
        }
    }
}
