//! Waits for a state that does not exist yet.

use super::Reader;
use certda_core::{AppId, Certificate, Verified};
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Reader {
    /// Asks one validator after another for the state at `sequence`, until one serves it.
    ///
    /// The client's timeout does not apply: drop the future to end the wait. It never completes for
    /// an expired state, so call [`Self::get_state`] first.
    pub async fn wait_for_state(&self, app_id: AppId, sequence: u64) -> Verified<Certificate> {
        let states = self.wait_for_states(app_id, sequence, 1, PROBE_INTERVAL);
        states.await.swap_remove(0)
    }

    /// Returns 1 to `count` states. Earlier probes stay in flight, so a round trip may be longer
    /// than `probe_interval`.
    pub(crate) async fn wait_for_states(
        &self,
        app_id: AppId,
        from: u64,
        count: u16,
        probe_interval: Duration,
    ) -> Vec<Verified<Certificate>> {
        let mut probes = FuturesUnordered::new();
        let mut next_probe_at = Instant::now() + probe_interval;
        loop {
            tokio::select! {
                biased;
                Some(result) = probes.next() => {
                    if let Some(states) = result {
                        return states;
                    }
                }
                () = sleep_until(next_probe_at) => {
                    next_probe_at = Instant::now() + probe_interval;
                    probes.push(self.probe_states(app_id, from, count));
                }
            }
        }
    }
}
