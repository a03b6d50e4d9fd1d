//! Limits the writes that wait for an earlier sequence. Each occupies a connection, and the request
//! for that sequence needs one too.
//!
//! At the limit, the apps that have waited longest keep all their writes, and the others lose their highest
//! sequences. An equal share for every app would refuse most requests of each, and the rate of their
//! reconnections would then limit the goodput. See journal/overload.md.

use crate::error::{ApiError, Reason};
use crate::write_budget::MAX_WAITING_WRITES_PER_APP;
use certda_core::AppId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::oneshot;

/// An app's only write usually waits just for the writer's task or a takeover, so it is displaced this much later.
const ONLY_WRITE_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// Waiting writes leave this many connections to other requests, or half of a lower limit.
const RESERVED_CONNECTION_COUNT: usize = 512;
/// `max_count` divided by this is shared equally among all apps.
const EQUAL_SHARE_DIVISOR: usize = 4;
/// After this many writes have had their turn, an app ranks behind the others.
const WRITES_PER_RANK: usize = 1024;

/// A sequence, and the order of arrival.
type WriteKey = (u64, u64);

pub struct WaitingWrites {
    max_count: usize,
    /// This many are not displaced for a new connection.
    protected_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// An app without a waiting write has no entry.
    apps: BTreeMap<AppId, AppWrites>,
    write_count: usize,
    arrival_count: u64,
}

struct AppWrites {
    /// A sender ends its wait after a grace period.
    writes: BTreeMap<WriteKey, oneshot::Sender<Duration>>,
    /// The `arrival_count` when the app began to wait, or last went behind the others.
    rank: u64,
    finished_count: usize,
}

struct Registration<'a> {
    state: &'a Mutex<State>,
    app_id: AppId,
    key: WriteKey,
}

impl WaitingWrites {
    pub fn new(max_connections: usize) -> Self {
        Self {
            max_count: max_connections - RESERVED_CONNECTION_COUNT.min(max_connections / 2),
            protected_count: max_connections.div_ceil(2),
            state: Mutex::default(),
        }
    }

    /// For a connection beyond the limit, which may be that of a predecessor.
    pub fn release_connection(&self) {
        let mut state = self.state.lock();
        if state.write_count > self.protected_count
            && let Some(app_id) = state.select_app(self.max_count)
        {
            state.displace_write(app_id);
        }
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
            () = wait_for_displacement => Err(Reason::Overloaded.with_message(format!(
                "sequence {sequence} cannot wait for earlier ones: the limits are {} waiting writes, and {MAX_WAITING_WRITES_PER_APP} for each app; retry later",
                self.max_count
            ))),
            output = turn => Ok(output),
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
        let app = state.apps.entry(app_id).or_insert_with(|| AppWrites {
            writes: BTreeMap::new(),
            rank: key.1,
            finished_count: 0,
        });
        app.writes.insert(key, sender);
        if app.writes.len() > MAX_WAITING_WRITES_PER_APP {
            state.displace_write(app_id);
        } else if state.write_count > self.max_count {
            let displaced_app_id = state.select_app(self.max_count).unwrap_or(app_id);
            state.displace_write(displaced_app_id);
        }
        let state = &self.state;
        Registration { state, app_id, key }
    }
}

impl State {
    /// The last in rank of the apps above their equal share.
    fn select_app(&self, max_count: usize) -> Option<AppId> {
        let equal_share = (max_count / EQUAL_SHARE_DIVISOR / self.apps.len().max(1)).max(1);
        let apps = self.apps.iter();
        let app = apps.max_by_key(|(_, app)| (app.writes.len() > equal_share, app.rank));
        app.map(|(app_id, _)| *app_id)
    }

    /// Ends the wait of the highest sequence of `app_id`.
    fn displace_write(&mut self, app_id: AppId) -> Option<()> {
        let writes = &self.apps.get(&app_id)?.writes;
        let grace_period = ONLY_WRITE_GRACE_PERIOD * u32::from(writes.len() == 1);
        let key = *writes.last_key_value()?.0;
        self.remove_write(app_id, key)?.send(grace_period).ok()
    }

    fn remove_write(&mut self, app_id: AppId, key: WriteKey) -> Option<oneshot::Sender<Duration>> {
        let writes = &mut self.apps.get_mut(&app_id)?.writes;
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
        let state = &mut *self.state.lock();
        if state.remove_write(self.app_id, self.key).is_some()
            && let Some(app) = state.apps.get_mut(&self.app_id)
        {
            app.finished_count += 1;
            if app.finished_count.is_multiple_of(WRITES_PER_RANK) {
                app.rank = state.arrival_count;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    /// Starts `writes`, each an app and a sequence, in order. Returns those that were displaced.
    async fn list_displaced_writes(max_count: usize, writes: &[(u8, u64)]) -> Vec<(u8, u64)> {
        let waiting_writes = WaitingWrites::new(2 * max_count);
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
    async fn an_app_above_its_share_loses_its_highest_sequences() {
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
    async fn the_app_that_has_waited_longest_keeps_all_its_writes() {
        let writes = [(0, 1), (0, 2), (1, 1), (1, 2), (0, 3), (1, 3)];
        assert_eq!(list_displaced_writes(4, &writes).await, [(1, 2), (1, 3)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_connection_displaces_the_writes_beyond_half_of_the_limit() {
        let waiting_writes = WaitingWrites::new(4096);
        let waits = (0..3000u64).map(|index| {
            let app_id = AppId([u8::try_from(index % 30).unwrap(); 32]);
            waiting_writes.run_wait(app_id, index, tokio::time::sleep(Duration::from_secs(1)))
        });
        let accept_connections = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            (0..4096).for_each(|_| waiting_writes.release_connection());
        };
        let (results, ()) = tokio::join!(join_all(waits), accept_connections);
        assert_eq!(results.iter().flatten().count(), 2048);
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
