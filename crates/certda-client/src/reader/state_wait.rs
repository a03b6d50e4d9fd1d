//! Waits for a state that does not exist yet.

use super::Reader;
use certda_core::{AppId, Certificate, Verified};
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Reader {
    /// Asks one validator after another for the state at `sequence`, until one serves it.
    ///
    /// The client's timeout does not apply: drop the future to end the wait. It never completes for
    /// an expired state, so call [`Self::get_state`] first.
    pub async fn wait_for_state(&self, app_id: AppId, sequence: u64) -> Verified<Certificate> {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let states = self.probe_states(app_id, sequence, 1).await;
            if let Some(certificate) = states.into_iter().flatten().next() {
                return certificate;
            }
        }
    }
}
