//! One app's recent states, which its followers share.

use super::Subscription;
use crate::reader::{StateRange, retry_read};
use crate::{Auditor, ReadError, Reader};
use certda_core::{AppId, Certificate, Verified};
use futures::FutureExt;
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::{sleep, timeout};

/// Only states this close to the head are kept and shared.
const MAX_RECENT_STATE_COUNT: u64 = 512;
/// A search for the end of the expired states releases its permit after this many.
const SKIPPED_STATES_PER_PERMIT: u64 = 4096;
/// An app can withhold a state, so a read keeps a permit that all apps share only this long.
const MAX_SHARED_PERMIT_DURATION: Duration = Duration::from_millis(200);
/// One app's concurrent reads of states that are not kept.
const MAX_HISTORY_READ_COUNT: usize = 4;
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct WatchedApp {
    states: RwLock<RecentStates>,
    has_new_head: Notify,
    /// Set once a quorum has been asked for the head.
    lookup: OnceCell<()>,
    permits: AppPermits,
}

/// A read holds one of these until it ends. With a single permit, the next read finds its result.
struct AppPermits {
    /// For the states between new heads, so that a follower that is behind never delays one that is not.
    gap: Semaphore,
    /// For the other recent states.
    recent: Semaphore,
    history: Semaphore,
}

impl Default for AppPermits {
    fn default() -> Self {
        Self {
            gap: Semaphore::new(1),
            recent: Semaphore::new(1),
            history: Semaphore::new(MAX_HISTORY_READ_COUNT),
        }
    }
}

/// Starts `read` with one of the shared `permits`. The caller holds a permit of the app.
async fn run_with_shared_permit<T>(permits: &Semaphore, read: impl Future<Output = T>) -> T {
    let (permit, mut read) = (permits.acquire().await, pin!(read));
    if let Ok(result) = timeout(MAX_SHARED_PERMIT_DURATION, &mut read).await {
        return result;
    }
    drop(permit);
    read.await
}

#[derive(Default)]
struct RecentStates {
    /// By sequence, with gaps. The last one is the head.
    certificates: BTreeMap<u64, Verified<Certificate>>,
    /// The head's sequence at the latest sweep.
    swept_sequence: u64,
    /// That of the first reported head, or of the head at the sweep before the latest.
    oldest_head_sequence: u64,
    /// The highest locked sequence at the latest lookup.
    locked_sequence: Option<u64>,
}

impl RecentStates {
    fn get_end_sequence(&self) -> u64 {
        (self.certificates.last_key_value()).map_or(0, |(last, _)| last.saturating_add(1))
    }

    fn remove_below(&mut self, sequence: u64) {
        while let Some(first) = self.certificates.first_entry()
            && *first.key() < sequence
        {
            first.remove();
        }
    }
}

impl WatchedApp {
    pub fn get_end_sequence(&self) -> u64 {
        self.states.read().get_end_sequence()
    }

    /// Whether the state at `sequence` stays in memory after a read.
    pub fn is_recent(&self, sequence: u64) -> bool {
        sequence.saturating_add(MAX_RECENT_STATE_COUNT) >= self.get_end_sequence()
    }

    /// Returns whether `certificate` is above the known head.
    pub fn insert_head(&self, certificate: Verified<Certificate>) -> bool {
        let mut states = self.states.write();
        let sequence = (certificate.subject.state_header()).map(|header| header.sequence);
        let Some(sequence) = sequence.filter(|new| *new >= states.get_end_sequence()) else {
            return false;
        };
        if states.certificates.is_empty() {
            states.oldest_head_sequence = sequence;
        }
        states.certificates.insert(sequence, certificate);
        states.remove_below(sequence.saturating_sub(MAX_RECENT_STATE_COUNT));
        true
    }

    pub fn set_locked_sequence(&self, sequence: Option<u64>) {
        self.states.write().locked_sequence = sequence;
    }

    /// Whether the latest lookup found a lock that is still above the known head.
    pub fn has_pending_state(&self) -> bool {
        let states = self.states.read();
        states.locked_sequence >= Some(states.get_end_sequence())
    }

    pub fn wake_followers(&self) {
        self.has_new_head.notify_waiters();
    }

    /// Removes the states below the head of the previous sweep. Returns whether any state remains.
    pub fn sweep_states(&self) -> bool {
        let mut states = self.states.write();
        let head_sequence = states.get_end_sequence().saturating_sub(1);
        let previous_sequence = std::mem::replace(&mut states.swept_sequence, head_sequence);
        states.oldest_head_sequence = states.oldest_head_sequence.max(previous_sequence);
        states.remove_below(previous_sequence);
        !states.certificates.is_empty()
    }

    fn find_states(&self, from: u64, count: u16) -> Option<StateRange> {
        let states = self.states.read();
        let run = (0..count.into())
            .map_while(|offset| states.certificates.get(&from.checked_add(offset)?).cloned());
        Some(Vec::from_iter(run))
            .filter(|run| !run.is_empty())
            .map(StateRange::Certified)
    }
}

/// Keeps a reader subscribed to one app's new states.
#[derive(Clone)]
pub struct AppWatch {
    pub(super) reader: Reader,
    pub(super) subscription: Arc<Subscription>,
    pub(super) app_id: AppId,
    pub(super) app: Arc<WatchedApp>,
}

impl Reader {
    /// Subscribes to the new states of `app_id`. The reader and its clones share one subscription.
    pub fn watch_app(&self, app_id: AppId) -> AppWatch {
        let subscription = self.get_subscription();
        AppWatch {
            reader: self.clone(),
            app: subscription.select_app(app_id),
            subscription,
            app_id,
        }
    }

    /// Returns as soon as a validator reports the state at `sequence`, or a later one.
    ///
    /// The client's timeout does not apply: drop the future to end the wait. It never completes for
    /// an expired state, so call [`Self::get_state`] first.
    pub async fn wait_for_state(&self, app_id: AppId, sequence: u64) -> Verified<Certificate> {
        let watch = self.watch_app(app_id);
        loop {
            match watch.wait_for_state(sequence).await {
                Ok(certificate) => return certificate,
                Err(ReadError::Expired { .. }) => std::future::pending().await,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

impl AppWatch {
    /// The sequence after the highest known state. Only an app's first follower asks a quorum, so
    /// the result may lag behind [`Reader::get_head`] by the subscription's delay.
    pub async fn get_end_sequence(&self) -> Result<u64, ReadError> {
        if !self.app.lookup.initialized() {
            let watch = self.clone();
            let lookup = async move {
                let look_up = async || {
                    let _permit = watch.subscription.lookup_permits.acquire().await;
                    let view = watch.reader.get_app(watch.app_id).await?;
                    watch.subscription.publish_view(watch.app_id, view);
                    Ok(())
                };
                watch.app.lookup.get_or_try_init(look_up).await.copied()
            };
            self.run_in_task(lookup).await?;
        }
        Ok(self.app.get_end_sequence())
    }

    /// Returns once the state at `sequence` is known to exist. The client's timeout does not apply.
    pub(super) async fn wait_for_sequence(&self, sequence: u64) {
        let look_up = async {
            while self.get_end_sequence().await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = self.wait_for_report(sequence) => {}
            () = look_up => {}
        }
    }

    /// Waits without a timeout until the state at `sequence` exists, and then reads it.
    pub async fn wait_for_state(&self, sequence: u64) -> Result<Verified<Certificate>, ReadError> {
        self.wait_for_sequence(sequence).await;
        match self.read_states(sequence, 1).await? {
            StateRange::Certified(mut states) => Ok(states.swap_remove(0)),
            StateRange::Expired { certificate, .. } => Err(ReadError::Expired {
                timestamp: certificate.timestamp,
            }),
        }
    }

    /// [`Self::wait_for_sequence`] for a caller that has looked the head up after it created this watch.
    pub(crate) async fn wait_for_report(&self, sequence: u64) {
        loop {
            let has_new_head = self.app.has_new_head.notified();
            if self.app.get_end_sequence() > sequence {
                return;
            }
            has_new_head.await;
        }
    }

    /// Up to `count` states from `from`, which is known to exist.
    pub(crate) async fn read_states(&self, from: u64, count: u16) -> Result<StateRange, ReadError> {
        match self.app.find_states(from, count) {
            Some(range) => Ok(range),
            None => (self.run_in_task(self.clone().fetch_states(from, count))).await,
        }
    }

    async fn fetch_states(self, from: u64, count: u16) -> Result<StateRange, ReadError> {
        let (app, subscription) = (&self.app, &self.subscription);
        let is_recent = app.is_recent(from);
        let is_gap = from > app.states.read().oldest_head_sequence;
        let (app_permits, shared_permits) = match (is_recent, is_gap) {
            (true, true) => (&app.permits.gap, &subscription.gap_permits),
            (true, false) => (&app.permits.recent, &subscription.history_permits),
            (false, _) => (&app.permits.history, &subscription.history_permits),
        };
        let _permit = app_permits.acquire().await;
        if let Some(range) = app.find_states(from, count) {
            return Ok(range);
        }
        let next_known =
            (app.states.read().certificates.range(from..).next()).map(|(next, _)| *next);
        let gap_length = next_known.and_then(|next| u16::try_from(next - from).ok());
        let count = gap_length.map_or(count, |length| length.clamp(1, count.max(1)));
        let read = |attempt| self.reader.read_states(self.app_id, from, count, attempt);
        let read = async { retry_read(self.reader.client().timeout, read).await };
        let range = run_with_shared_permit(shared_permits, read).await?;
        if is_recent && let StateRange::Certified(certificates) = &range {
            let mut states = app.states.write();
            // Only `publish_heads` may move the head.
            let sequences = from..states.get_end_sequence();
            (states.certificates).extend(sequences.zip(certificates.iter().cloned()));
        }
        Ok(range)
    }

    /// The first of `sequences` that is not known to have expired, or their end. Fails only if it
    /// cannot judge the first.
    pub(super) async fn skip_expired_states(
        &self,
        sequences: Range<u64>,
    ) -> Result<u64, ReadError> {
        let watch = self.clone();
        let skip_states = async move {
            let (auditor, mut from) = (Auditor::new(watch.reader.clone(), 1), sequences.start);
            while from < sequences.end {
                let _permit = watch.app.permits.history.acquire().await;
                let now = watch.reader.get_validator_time().await?;
                let end = (sequences.end).min(from.saturating_add(SKIPPED_STATES_PER_PERMIT));
                let read = auditor.read_expired_prefix(watch.app_id, from..end, now);
                let shared_permits = &watch.subscription.history_permits;
                from = match run_with_shared_permit(shared_permits, read).await {
                    Ok(prefix) => prefix.end_sequence,
                    Err((sequence, _)) if sequence > sequences.start => sequence,
                    Err((_, error)) => return Err(error),
                };
                if from < end {
                    break;
                }
            }
            Ok(from)
        };
        self.run_in_task(skip_states).await
    }

    /// For work that holds what other followers wait for: a slow follower may stop polling at any
    /// point. Dropping the result cancels the task.
    fn run_in_task<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> impl Future<Output = T> {
        let (task, result) = work.remote_handle();
        self.reader.client().environment.spawn(task);
        result
    }
}
