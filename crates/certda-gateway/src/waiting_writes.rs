//! Limits the writes that wait for an earlier sequence. Each occupies a connection, and the request
//! for that sequence needs one too.
//!
//! At the limit, the app with the most waiting writes loses its highest sequence, which is the
//! furthest from its turn. So the sequences that can start next keep their connections.

use crate::error::{ApiError, Reason};
use crate::write_budget::MAX_WAITING_WRITES_PER_APP;
use certda_core::AppId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::oneshot;

/// An app's only write usually waits just for the writer's task or a takeover, so it is displaced this much later.
const ONLY_WRITE_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// A sequence, and the order of arrival.
type WriteKey = (u64, u64);

pub struct WaitingWrites {
    max_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A sender ends its wait after a grace period. An app without a waiting write has no entry.
    apps: BTreeMap<AppId, BTreeMap<WriteKey, oneshot::Sender<Duration>>>,
    write_count: usize,
    arrival_count: u64,
}

struct Registration<'a> {
    state: &'a Mutex<State>,
    app_id: AppId,
    key: WriteKey,
}

impl WaitingWrites {
    pub fn new(max_count: usize) -> Self {
        let state = Mutex::default();
        Self { max_count, state }
    }

    /// Returns the output of `turn`, or `overloaded` once this write is displaced.
    pub async fn run_wait<T>(
        &self,
        app_id: AppId,
        sequence: u64,
        turn: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let wait_for_displacement = async {
            let (sender, receiver) = oneshot::channel();
            let _registration = self.register_write(app_id, sequence, sender);
            certda_net::sleep_unless_zero(receiver.await.unwrap_or_default()).await;
        };
        tokio::select! {
            biased;
            output = turn => Ok(output),
            () = wait_for_displacement => Err(Reason::Overloaded.with_message(format!(
                "sequence {sequence} cannot wait for earlier ones: the limits are {} waiting writes, and {MAX_WAITING_WRITES_PER_APP} for each app; retry later",
                self.max_count
            ))),
        }
    }

    fn register_write(
        &self,
        app_id: AppId,
        sequence: u64,
        sender: oneshot::Sender<Duration>,
    ) -> Registration<'_> {
        let mut state = self.state.lock();
        state.arrival_count += 1;
        state.write_count += 1;
        let key = (sequence, state.arrival_count);
        let writes = state.apps.entry(app_id).or_default();
        writes.insert(key, sender);
        if writes.len() > MAX_WAITING_WRITES_PER_APP || state.write_count > self.max_count {
            state.displace_write();
        }
        let state = &self.state;
        Registration { state, app_id, key }
    }
}

impl State {
    /// Among apps with equally many writes, the one whose highest sequence arrived last loses it.
    fn displace_write(&mut self) {
        let candidates = self.apps.iter().filter_map(|(app_id, writes)| {
            let (key, _) = writes.last_key_value()?;
            Some((writes.len(), key.1, *app_id, *key))
        });
        if let Some((write_count, _, app_id, key)) = candidates.max()
            && let Some(sender) = self.remove_write(app_id, key)
        {
            let _ = sender.send(ONLY_WRITE_GRACE_PERIOD * u32::from(write_count == 1));
        }
    }

    fn remove_write(&mut self, app_id: AppId, key: WriteKey) -> Option<oneshot::Sender<Duration>> {
        let writes = self.apps.get_mut(&app_id)?;
        let sender = writes.remove(&key)?;
        self.write_count -= 1;
        if writes.is_empty() {
            self.apps.remove(&app_id);
        }
        Some(sender)
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.state.lock().remove_write(self.app_id, self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    /// Starts `writes`, each an app and a sequence, in order. Returns those that were displaced.
    async fn list_displaced_writes(max_count: usize, writes: &[(u8, u64)]) -> Vec<(u8, u64)> {
        let waiting_writes = WaitingWrites::new(max_count);
        let waits = writes.iter().map(async |&(app, sequence)| {
            let turn = tokio::time::sleep(Duration::from_secs(1));
            let result = waiting_writes.run_wait(AppId([app; 32]), sequence, turn);
            result.await.is_err().then_some((app, sequence))
        });
        let displaced_writes = join_all(waits).await.into_iter().flatten().collect();
        let state = waiting_writes.state.lock();
        assert_eq!((state.write_count, state.apps.len()), (0, 0));
        displaced_writes
    }

    #[tokio::test(start_paused = true)]
    async fn the_app_with_the_most_waiting_writes_loses_its_highest_sequences() {
        let writes = [(0, 9), (0, 7), (0, 8), (1, 50), (0, 6), (2, 90)];
        assert_eq!(list_displaced_writes(4, &writes).await, [(0, 9), (0, 8)]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_only_write_of_an_app_is_displaced_after_a_grace_period() {
        assert_eq!(
            list_displaced_writes(1, &[(0, 0), (1, 0), (2, 0)]).await,
            []
        );
        let (waiting_writes, started_at) = (WaitingWrites::new(0), tokio::time::Instant::now());
        let wait = waiting_writes.run_wait(AppId([0; 32]), 1, std::future::pending::<()>());
        assert!(wait.await.is_err());
        assert_eq!(started_at.elapsed(), ONLY_WRITE_GRACE_PERIOD);
    }

    #[tokio::test(start_paused = true)]
    async fn one_app_has_a_limit_of_its_own() {
        let max_sequence = MAX_WAITING_WRITES_PER_APP as u64;
        let writes = Vec::from_iter((0..=max_sequence).rev().map(|sequence| (0, sequence)));
        assert_eq!(
            list_displaced_writes(4096, &writes).await,
            [(0, max_sequence)]
        );
    }
}
