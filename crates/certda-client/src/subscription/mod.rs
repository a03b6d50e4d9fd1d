//! New state certificates, as validators report them. See journal/streams.md.
//!
//! All followers of a [`Reader`] and of its clones share one subscription, which verifies each
//! certificate once. It reports heads only: a follower reads the states between two heads by
//! sequence, so no validator can cause a gap.

mod all_apps;
mod app_watch;
mod checkpoint;
mod feeds;
mod resolution;
mod state_stream;
mod time_search;

pub use app_watch::AppWatch;
pub use checkpoint::{Checkpoint, InvalidCheckpoint};
pub use state_stream::StateEvent;

use crate::{AppView, Reader};
use app_watch::WatchedApp;
use certda_core::{AppId, Certificate, ChangeLog, MAX_QUERY_APP_COUNT, Verified};
use parking_lot::Mutex;
use resolution::Resolution;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep};

/// A subscription ends when it has had no follower at two checks in a row.
const USE_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// A state stays in memory for one to two of these, and a head for as long as its app is selected.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The permits of each kind: for first lookups, gaps between new heads, and older states.
const MAX_READ_COUNT: usize = 32;

/// Empty while the reader has no follower.
pub(crate) type SubscriptionSlot = Arc<Mutex<Option<Arc<Subscription>>>>;

/// The apps that the validators are asked about.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Selection {
    Apps(BTreeSet<AppId>),
    /// Lists the heads that are at most `age` old at `selected_at`.
    All {
        selected_at: Instant,
        age: Duration,
    },
}

pub(crate) struct Subscription {
    /// The followers of all apps wait for its changes.
    heads: watch::Sender<Heads>,
    /// Changed under the lock of `heads`. Each change starts the feeds again.
    selection: watch::Sender<Selection>,
    lookup_permits: Semaphore,
    gap_permits: Semaphore,
    history_permits: Semaphore,
}

#[derive(Default)]
struct Heads {
    apps: BTreeMap<AppId, Arc<WatchedApp>>,
    changes: ChangeLog,
    /// Numbers the apps densely, in the order of their first change.
    indexes: BTreeMap<AppId, usize>,
    /// `changes` covers every state that has a certificate from before its app's time in this, unless
    /// the selection's `age` excludes it.
    resolution: Option<Arc<Resolution>>,
}

impl Reader {
    /// Starts the subscription if it has ended.
    fn get_subscription(&self) -> Arc<Subscription> {
        let start = || {
            let subscription = Arc::new(Subscription {
                heads: watch::Sender::default(),
                selection: watch::Sender::new(Selection::Apps(BTreeSet::new())),
                lookup_permits: Semaphore::new(MAX_READ_COUNT),
                gap_permits: Semaphore::new(MAX_READ_COUNT),
                history_permits: Semaphore::new(MAX_READ_COUNT),
            });
            let (reader, running) = (self.without_permits(), subscription.clone());
            self.client().environment.spawn(async move {
                tokio::select! {
                    biased;
                    () = running.wait_until_unused(&reader.subscription) => {}
                    () = feeds::run_feeds(&reader, &running) => {}
                }
            });
            subscription
        };
        self.subscription.lock().get_or_insert_with(start).clone()
    }
}

impl Subscription {
    /// Sweeps meanwhile, and then empties `slot`.
    async fn wait_until_unused(self: &Arc<Self>, slot: &SubscriptionSlot) {
        let (mut was_unused, mut swept_at) = (false, Instant::now());
        loop {
            sleep(USE_CHECK_INTERVAL).await;
            if swept_at.elapsed() >= SWEEP_INTERVAL {
                swept_at = Instant::now();
                self.sweep_apps();
            }
            let mut slot = slot.lock();
            // One reference is the slot's, and one is this task's.
            let is_unused = Arc::strong_count(self) == 2;
            if is_unused && was_unused {
                *slot = None;
                return;
            }
            was_unused = is_unused;
        }
    }

    fn sweep_apps(&self) {
        self.heads.send_if_modified(|heads| {
            // An app with a state stays, because `changes` names it. Anyone can invent the others.
            (heads.apps).retain(|_, app| app.sweep_states() || Arc::strong_count(app) > 1);
            false
        });
    }

    /// Makes the validators report the heads of `app_id`.
    fn select_app(&self, app_id: AppId) -> Arc<WatchedApp> {
        let mut selected = None;
        self.heads.send_if_modified(|heads| {
            selected = Some(heads.apps.entry(app_id).or_default().clone());
            self.selection.send_if_modified(|selection| {
                let Selection::Apps(app_ids) = selection else {
                    return false;
                };
                let is_new = app_ids.insert(app_id);
                if app_ids.len() > MAX_QUERY_APP_COUNT {
                    let (selected_at, age) = (Instant::now(), Duration::ZERO);
                    *selection = Selection::All { selected_at, age };
                    heads.resolution = None;
                }
                is_new
            });
            false
        });
        selected.unwrap_or_default()
    }

    /// Makes the validators report every app whose head is now at most `min_age` old, or changes later.
    fn select_all_apps(&self, min_age: Duration) {
        self.heads.send_if_modified(|heads| {
            self.selection.send_if_modified(|selection| {
                if matches!(selection, Selection::All { selected_at, age }
                    if age.saturating_add(selected_at.elapsed()) >= min_age)
                {
                    return false;
                }
                // Doubled, so that followers can make the validators repeat their listing only a few times.
                let (selected_at, age) = (Instant::now(), min_age.saturating_mul(2));
                *selection = Selection::All { selected_at, age };
                heads.resolution = None;
                true
            });
            false
        });
    }

    /// The sequence after the highest known state of `app_id`.
    fn get_end_sequence(&self, app_id: AppId) -> u64 {
        (self.heads.borrow().apps.get(&app_id)).map_or(0, |app| app.get_end_sequence())
    }

    /// Records the result of a lookup of `app_id`.
    fn publish_view(&self, app_id: AppId, view: AppView) {
        self.publish_heads(view.head);
        if let Some(app) = self.heads.borrow().apps.get(&app_id) {
            app.set_locked_sequence(view.highest_locked_sequence);
        }
    }

    /// The apps that have a follower, and a state that has been pending since their latest lookup.
    fn list_pending_apps(&self) -> Vec<AppId> {
        (self.heads.borrow().apps.iter())
            .filter(|(_, app)| Arc::strong_count(app) > 1 && app.has_pending_state())
            .map(|(app_id, _)| *app_id)
            .collect()
    }

    /// `certificates` are accepted states. Returns whether any is above its app's known head.
    fn publish_heads(&self, certificates: impl IntoIterator<Item = Verified<Certificate>>) -> bool {
        let mut new_heads = Vec::new();
        self.heads.send_if_modified(|heads| {
            for certificate in certificates {
                let (app_id, timestamp) = (certificate.subject.app_id(), certificate.timestamp);
                let app = heads.apps.entry(app_id).or_default();
                if app.insert_head(certificate) {
                    new_heads.push(app.clone());
                    heads.changes.record_change(app_id, timestamp);
                    let index = heads.indexes.len();
                    heads.indexes.entry(app_id).or_insert(index);
                }
            }
            !new_heads.is_empty()
        });
        new_heads.iter().for_each(|app| app.wake_followers());
        !new_heads.is_empty()
    }
}
