//! Shares of the lookup budget. A lookup of a pending state lasts for the client's whole timeout,
//! so without them the readers of stalled apps could occupy the budget. Client addresses take turns in
//! every queue, so a flood delays another address by one lookup for each of its own addresses.

use crate::budget::{ByteBudget, Reservation};
use crate::error::{ApiError, Reason};
use crate::memory::LOOKUP_BYTES;
use certda_core::AppId;
use certda_net::ConnectionOwner;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Above a round trip to a quorum between continents, with a hedge.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scope {
    Budget,
    App(AppId),
    /// `None` is the head.
    State(AppId, Option<u64>),
}

/// With an address, it names that address's turn to wait in the scope's queue.
type SemaphoreKey = (Scope, Option<ConnectionOwner>);

pub struct LookupShares {
    max_lookup_count: usize,
    /// Half of the lookups, for those of all apps that have run for `SLOW_LOOKUP_DURATION`.
    slow_lookups: Semaphore,
    semaphores: Mutex<HashMap<SemaphoreKey, Weak<Semaphore>>>,
}

impl LookupShares {
    pub fn new(max_lookup_count: u64) -> Self {
        let max_lookup_count =
            (usize::try_from(max_lookup_count).unwrap_or(usize::MAX)).min(Semaphore::MAX_PERMITS);
        Self {
            max_lookup_count,
            slow_lookups: Semaphore::new(max_lookup_count.div_ceil(2)),
            semaphores: Mutex::default(),
        }
    }

    /// Runs `look_up` for the state at `sequence`, or the head for `None`, with a reservation from
    /// `budget`. Each wait for a share or the budget lasts up to `timeout`.
    ///
    /// A slow lookup that finds no free slot in `slow_lookups` is dropped with its reservation, and
    /// starts again once it has a slot. It keeps its app's permit, so a stalled app starts few others.
    pub async fn run_lookup<F: Future>(
        &self,
        budget: &ByteBudget,
        source: ConnectionOwner,
        (app_id, sequence): (AppId, Option<u64>),
        timeout: Duration,
        look_up: impl Fn(Reservation) -> F,
    ) -> Result<F::Output, ApiError> {
        let _permits = self
            .acquire_permits(source, app_id, sequence, timeout)
            .await?;
        let reserve = || {
            budget.run_wait(
                LOOKUP_BYTES,
                timeout,
                self.run_in_turn(source, Scope::Budget, budget.wait_for_bytes(LOOKUP_BYTES)),
            )
        };
        {
            let mut lookup = pin!(look_up(reserve().await?));
            if let Ok(output) = tokio::time::timeout(SLOW_LOOKUP_DURATION, &mut lookup).await {
                return Ok(output);
            }
            if let Ok(_slot) = self.slow_lookups.try_acquire() {
                return Ok(lookup.await);
            }
        }
        let Ok(_slot) = tokio::time::timeout(timeout, self.slow_lookups.acquire()).await else {
            return Err(Reason::Overloaded.with_message(format!(
                "{} lookups have run for more than {SLOW_LOOKUP_DURATION:?}, as did this one for app {app_id}; retry later",
                self.max_lookup_count.div_ceil(2)
            )));
        };
        Ok(look_up(reserve().await?).await)
    }

    /// One state, or the head for `None`, may take a quarter of the lookups, and its app half.
    async fn acquire_permits(
        &self,
        source: ConnectionOwner,
        app_id: AppId,
        sequence: Option<u64>,
        timeout: Duration,
    ) -> Result<Vec<OwnedSemaphorePermit>, ApiError> {
        let deadline = tokio::time::Instant::now() + timeout;
        let mut permits = Vec::new();
        for (scope, divisor) in [(Scope::State(app_id, sequence), 4), (Scope::App(app_id), 2)] {
            let permit_count = self.max_lookup_count.div_ceil(divisor);
            let permit = self
                .get_semaphore((scope, None), permit_count)
                .acquire_owned();
            let permit = self.run_in_turn(source, scope, permit);
            let Ok(Ok(permit)) = tokio::time::timeout_at(deadline, permit).await else {
                return Err(Reason::Overloaded.with_message(format!(
                    "{permit_count} lookups for app {app_id} are in progress; retry later"
                )));
            };
            permits.push(permit);
        }
        Ok(permits)
    }

    async fn run_in_turn<F: Future>(
        &self,
        source: ConnectionOwner,
        scope: Scope,
        wait: F,
    ) -> F::Output {
        let _turn = (self.get_semaphore((scope, Some(source)), 1).acquire_owned()).await;
        wait.await
    }

    fn get_semaphore(&self, key: SemaphoreKey, permit_count: usize) -> Arc<Semaphore> {
        let mut semaphores = self.semaphores.lock();
        if let Some(semaphore) = semaphores.get(&key).and_then(Weak::upgrade) {
            return semaphore;
        }
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(Semaphore::new(permit_count));
        semaphores.insert(key, Arc::downgrade(&semaphore));
        semaphore
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    const LOOKUP_COUNT: u64 = 8;
    const TIMEOUT: Duration = Duration::from_secs(5);

    fn create_source(host: u8) -> ConnectionOwner {
        ConnectionOwner::from_source([192, 0, 2, host].into())
    }

    async fn hold_reservation(_reservation: Reservation, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    #[tokio::test(start_paused = true)]
    async fn lookups_are_served_while_clients_keep_repeating_those_of_stalled_apps() {
        for stalled_app_count in [2, 6] {
            let shares = LookupShares::new(LOOKUP_COUNT);
            let budget = ByteBudget::new("test", LOOKUP_COUNT * LOOKUP_BYTES);
            let run_lookup = |app_index, sequence, duration| {
                let key = (AppId([app_index; 32]), Some(sequence));
                shares.run_lookup(
                    &budget,
                    create_source(0),
                    key,
                    TIMEOUT,
                    move |reservation| hold_reservation(reservation, duration),
                )
            };
            let repeat_stalled_lookup = async |index: u8| loop {
                let duration = Duration::from_secs(30);
                let _ = run_lookup(index % stalled_app_count, index.into(), duration).await;
            };
            let look_up_other_app = async {
                for sequence in 0..200 {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    let lookup = run_lookup(u8::MAX, sequence, Duration::from_millis(50));
                    assert!(lookup.await.is_ok(), "{stalled_app_count}: {sequence}");
                }
            };
            tokio::select! {
                _ = join_all((0..120).map(repeat_stalled_lookup)) => {}
                () = look_up_other_app => {}
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_lookups_gets_no_other_address_refused() {
        for flooded_app_count in [1, 200] {
            let shares = LookupShares::new(LOOKUP_COUNT);
            let budget = ByteBudget::new("test", LOOKUP_COUNT * LOOKUP_BYTES);
            let look_up = |reservation| hold_reservation(reservation, SLOW_LOOKUP_DURATION / 2);
            let look_up_head = |host, app_index| {
                let key = (AppId([app_index; 32]), None);
                shares.run_lookup(&budget, create_source(host), key, TIMEOUT, look_up)
            };
            let repeat_lookup = async |index: u8| loop {
                let _ = look_up_head(index % 4, index % flooded_app_count).await;
            };
            let look_up_flooded_head = async {
                for _ in 0..20 {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    assert!(look_up_head(4, 0).await.is_ok(), "{flooded_app_count}");
                }
            };
            tokio::select! {
                _ = join_all((0..200).map(repeat_lookup)) => {}
                () = look_up_flooded_head => {}
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_lookups_beyond_their_share_finish_in_turn() {
        let shares = LookupShares::new(LOOKUP_COUNT);
        let budget = ByteBudget::new("test", LOOKUP_COUNT * LOOKUP_BYTES);
        let look_up = |reservation| hold_reservation(reservation, 2 * SLOW_LOOKUP_DURATION);
        let run_lookup = |index| {
            shares.run_lookup(
                &budget,
                create_source(0),
                (AppId([index; 32]), None),
                TIMEOUT,
                look_up,
            )
        };
        assert!(
            join_all((0..8).map(run_lookup))
                .await
                .iter()
                .all(Result::is_ok)
        );
    }
}
