//! A validator that has lost its seat hands out the amendments, and then stops (H1).

use crate::validator::Validator;
use certda_core::{Request, ValidatorIndex};
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_millis(250);

impl Validator {
    /// Returns once this validator has lost its seat, and `q` seats have the amendment.
    pub async fn wait_for_retirement(&self) {
        let mut statuses = self.epochs.status.subscribe();
        let _ = statuses.wait_for(|status| status.is_retired).await;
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
            if self.call_peer(seat, &Request::GetStatus).await.is_ok() {
                return;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
