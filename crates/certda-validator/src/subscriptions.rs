//! Answers `WatchHeads` when an app's head changes. See journal/streams.md.

use crate::validator::Validator;
use certda_core::{
    AppId, ChangeLog, FeedCursor, HeadChanges, HeadQuery, List, MAX_LIST_LENGTH,
    MAX_QUERY_APP_COUNT, Refusal, Response, Timestamp, UnresolvedApp,
};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::timeout;

/// A request outlives its connection by at most this.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// Each batch of certificates wakes all of them. Further requests are answered without a wait.
const MAX_WAIT_COUNT: usize = 2048;
/// A further request ends the connection's oldest wait, which its client has usually abandoned.
const MAX_CONNECTION_WAIT_COUNT: usize = 4;

pub(crate) struct Subscriptions {
    /// Created by the first request, so a validator without subscribers records nothing.
    /// Locked after an app's state, never before.
    changes: OnceLock<Mutex<ChangeLog>>,
    has_changed: Notify,
    waits: Semaphore,
    is_closed: AtomicBool,
}

impl Default for Subscriptions {
    fn default() -> Self {
        Self {
            changes: OnceLock::new(),
            has_changed: Notify::new(),
            waits: Semaphore::new(MAX_WAIT_COUNT),
            is_closed: AtomicBool::new(false),
        }
    }
}

impl Subscriptions {
    /// The caller holds the app's state, in which it has moved the head.
    pub fn record_head(&self, app_id: AppId, timestamp: Timestamp) {
        if let Some(changes) = self.changes.get() {
            changes.lock().record_change(app_id, timestamp);
        }
    }

    /// Called once after a batch of [`Self::record_head`].
    pub fn wake_subscribers(&self) {
        if self.changes.get().is_some() {
            self.has_changed.notify_waiters();
        }
    }
}

/// The waits of one connection, newest first. Dropping a sender ends its wait.
#[derive(Default)]
pub(crate) struct ConnectionWaits(Mutex<VecDeque<oneshot::Sender<()>>>);

impl ConnectionWaits {
    fn add_wait(&self) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut senders) = (oneshot::channel(), self.0.lock());
        senders.retain(|sender| !sender.is_closed());
        senders.truncate(MAX_CONNECTION_WAIT_COUNT - 1);
        senders.push_front(sender);
        receiver
    }
}

impl Validator {
    /// Answers the waiting subscribers, and later ones at once, so that none delays a shutdown.
    pub fn end_subscriptions(&self) {
        self.subscriptions.is_closed.store(true, Ordering::SeqCst);
        self.subscriptions.has_changed.notify_waiters();
    }

    fn select_changes(&self, query: &HeadQuery) -> (Vec<AppId>, FeedCursor, bool) {
        let changes = self.subscriptions.changes.get().unwrap_or_else(|| {
            let apps = self.log.lock_apps();
            self.subscriptions.changes.get_or_init(|| {
                let mut changes = ChangeLog::default();
                for (app_id, state) in apps.list_apps(None) {
                    if let Some(head) = &state.head {
                        changes.record_change(*app_id, head.timestamp);
                    }
                }
                Mutex::new(changes)
            })
        });
        changes.lock().select_changes(self.get_feed_id(), query)
    }

    /// Returns once `query` has something to report, or at a limit. It holds no slot of the scheduler.
    pub(crate) async fn wait_for_head_changes(
        &self,
        connection_waits: &ConnectionWaits,
        query: &HeadQuery,
    ) -> Result<(), Refusal> {
        let app_count = query.app_ids.0.len();
        if app_count > MAX_QUERY_APP_COUNT {
            let cause = format!(
                "WatchHeads names {app_count} apps, and the limit is {MAX_QUERY_APP_COUNT}"
            );
            return Err(Refusal::MalformedRequest { cause });
        }
        let (Some(cursor), Ok(_permit)) = (query.cursor, self.subscriptions.waits.try_acquire())
        else {
            return Ok(());
        };
        let wait = async {
            let mut _interest = None;
            loop {
                let has_changed = self.subscriptions.has_changed.notified();
                if self.subscriptions.is_closed.load(Ordering::SeqCst)
                    || self.has_head_changes(query, cursor)
                {
                    return;
                }
                _interest.get_or_insert_with(|| {
                    self.certificates.submitted.watch_states(&query.app_ids.0)
                });
                has_changed.await;
            }
        };
        tokio::select! {
            biased;
            _ = timeout(MAX_WAIT, wait) => {}
            _ = connection_waits.add_wait() => {}
        }
        Ok(())
    }

    /// A listing is not examined here, because only the answer is charged to the reader.
    fn has_head_changes(&self, query: &HeadQuery, cursor: FeedCursor) -> bool {
        let changes = self.subscriptions.changes.get();
        changes.is_none_or(|changes| {
            cursor.feed_id != self.get_feed_id()
                || changes
                    .lock()
                    .has_changes(&query.app_ids.0, cursor.position)
        })
    }

    fn get_feed_id(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.boot_id.0[index]))
    }

    /// The fields `resolved_until` and `unresolved_apps` of an answer, if this validator can tell them.
    fn find_resolution(&self, since: Timestamp) -> Option<(Timestamp, Vec<UnresolvedApp>)> {
        self.can_vote().then_some(())?;
        let max_count = MAX_LIST_LENGTH + 1;
        let suspended = self.list_suspended_apps(max_count).into_iter();
        let (locked, lock_age) = self.completion.list_unresolved_apps(since, max_count)?;
        let mut apps = suspended
            .map(UnresolvedApp::from_unknown_votes)
            .chain(locked);
        let listed = Vec::from_iter(apps.by_ref().take(MAX_LIST_LENGTH));
        let time = self.environment.now() - (lock_age + self.network.parameters().vote_window);
        // The apps ascend by time, so the first omitted one bounds the rest.
        let time = apps.next().map_or(time, |app| app.resolved_until.min(time));
        Some((time, listed))
    }

    pub(crate) fn read_head_changes(&self, query: &HeadQuery) -> Response {
        // Sampled first, so that the heads include the certificates that resolved those votes.
        let resolution = (query.app_ids.0.is_empty()).then(|| self.find_resolution(query.since));
        let (app_ids, cursor, has_more) = self.select_changes(query);
        let heads = (app_ids.into_iter()).filter_map(|id| self.log.lock_app(id).head.clone());
        let (resolved_until, unresolved_apps) =
            (resolution.flatten().filter(|_| !has_more)).unwrap_or_default();
        Response::HeadChanges(Box::new(HeadChanges {
            heads: List(heads.collect()),
            cursor,
            has_more,
            resolved_until,
            unresolved_apps: List(unresolved_apps),
        }))
    }
}
