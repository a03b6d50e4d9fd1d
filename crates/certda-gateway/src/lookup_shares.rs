//! Shares of the lookup budget. A lookup of a pending state lasts for the client's whole timeout,
//! so without them the readers of one stalled app could occupy the budget.

use crate::error::{ApiError, Reason};
use certda_core::AppId;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scope {
    App(AppId),
    /// `None` is the head.
    State(AppId, Option<u64>),
}

pub struct LookupShares {
    max_lookup_count: usize,
    semaphores: Mutex<HashMap<Scope, Weak<Semaphore>>>,
}

impl LookupShares {
    pub fn new(max_lookup_count: u64) -> Self {
        Self {
            max_lookup_count: usize::try_from(max_lookup_count).unwrap_or(usize::MAX),
            semaphores: Mutex::default(),
        }
    }

    /// One state, or the head for `None`, may take a quarter of the lookups, and its app half.
    pub async fn acquire_permits(
        &self,
        app_id: AppId,
        sequence: Option<u64>,
        timeout: Duration,
    ) -> Result<Vec<OwnedSemaphorePermit>, ApiError> {
        let deadline = tokio::time::Instant::now() + timeout;
        let mut permits = Vec::new();
        for (scope, divisor) in [(Scope::State(app_id, sequence), 4), (Scope::App(app_id), 2)] {
            let permit_count = self.max_lookup_count.div_ceil(divisor);
            let permit = self.get_semaphore(scope, permit_count).acquire_owned();
            let Ok(Ok(permit)) = tokio::time::timeout_at(deadline, permit).await else {
                return Err(Reason::Overloaded.with_message(format!(
                    "{permit_count} lookups for app {app_id} are in progress; retry later"
                )));
            };
            permits.push(permit);
        }
        Ok(permits)
    }

    fn get_semaphore(&self, scope: Scope, permit_count: usize) -> Arc<Semaphore> {
        let mut semaphores = self.semaphores.lock();
        if let Some(semaphore) = semaphores.get(&scope).and_then(Weak::upgrade) {
            return semaphore;
        }
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(Semaphore::new(permit_count.min(Semaphore::MAX_PERMITS)));
        semaphores.insert(scope, Arc::downgrade(&semaphore));
        semaphore
    }
}
