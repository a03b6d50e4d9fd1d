//! A validator that has lost its seat hands out the amendments, and then stops (H1).

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{Epoch, Refusal, Request, ValidatorIndex};
use certda_net::CallError;
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_millis(250);

impl Validator {
    /// Returns once this validator has lost its seat, and `q` seats have the amendment.
    pub async fn wait_for_retirement(&self) {
        self.epochs
            .status
            .wait_for(|status| status.is_retired)
            .await;
        // The amendment is published under this lock.
        drop(self.epochs.file.lock().await);
        let thresholds = self.network.thresholds();
        let deliveries: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|seat| self.deliver_amendments(seat))
            .collect();
        deliveries.take(thresholds.quorum()).count().await;
    }

    /// Returns once the validator of `seat` is in this one's epoch, or a later one.
    async fn deliver_amendments(&self, seat: ValidatorIndex) {
        loop {
            match self.call_peer(seat, &Request::GetStatus).await {
                Ok(_) => return,
                Err(PeerError::Call(CallError::Refused(Refusal::WrongEpoch {
                    validator_epoch,
                    ..
                }))) => {
                    let epoch = Epoch(u16::try_from(validator_epoch).unwrap_or(u16::MAX));
                    let Some(next) = self.network.list_amendments(epoch).next().cloned() else {
                        return;
                    };
                    let request = Request::SubmitAmendment(Box::new(next));
                    let _ = self.call_peer(seat, &request).await;
                }
                Err(_) => {}
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
