//! Collects the signatures that prove an old state to a client that cannot reach the validators.

use super::poll::Poll;
use super::retry::retry_read;
use super::{ReadError, Reader};
use certda_core::{AppId, List, Refusal, Request, Response, StateConfirmation, SubjectHash};
use std::collections::{BTreeMap, BTreeSet};

impl Reader {
    /// Returns the signatures of `f + 1` current validators that store the state with `header_hash`.
    /// They prove it to a third party even if the keys of its certificate's epoch have leaked.
    pub async fn confirm_state(
        &self,
        app_id: AppId,
        sequence: u64,
        header_hash: SubjectHash,
    ) -> Result<StateConfirmation, ReadError> {
        let thresholds = self.client.network.thresholds();
        let required_count = thresholds.max_faulty() + 1;
        let collect_signatures = |attempt| async move {
            let request = Request::ConfirmState {
                app_id,
                sequence,
                header_hash,
            };
            let mut poll = Poll::new(self, request, required_count, attempt);
            let (network, epoch) = (poll.network().clone(), poll.network().epoch());
            let is_valid = |signed| {
                StateConfirmation::is_valid_signature(&network, epoch, header_hash, signed)
            };
            let (mut signatures, mut deniers) = (BTreeMap::new(), BTreeSet::new());
            while let Some(answer) = poll.receive_answer().await {
                let validator = answer.validator;
                match answer.response {
                    Response::StateSignature(signature) if is_valid((validator, signature)) => {
                        signatures.insert(validator, signature);
                    }
                    Response::Done => {
                        deniers.insert(validator);
                    }
                    // A validator signs with its next key at the end of an epoch.
                    _ => poll.reject_answer(validator, Refusal::CatchingUp),
                }
                if signatures.len() == required_count {
                    let signatures = List(signatures.into_iter().collect());
                    return Ok(StateConfirmation { epoch, signatures });
                }
                if deniers.len() == thresholds.quorum() {
                    return Err(ReadError::NotFound);
                }
            }
            Err(ReadError::Unavailable {
                cause: format!(
                    "{} validators confirm state {sequence} of app {app_id}, expected \
                     {required_count}, and {} deny it",
                    signatures.len(),
                    deniers.len()
                ),
            })
        };
        retry_read(self.client.timeout, collect_signatures).await
    }
}
