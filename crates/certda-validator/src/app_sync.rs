//! Fetches the heads, marks and confirmed intents that a running validator has missed.
//!
//! A writer sends those only until a quorum has them, and an expired head is in no inventory. No lock
//! is fetched, since a liar could plant one.

use crate::app_summaries::MergedStates;
use crate::peer_state::PageCursor;
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{AppId, AppState, LockKind, Request, Response, ValidatorIndex};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

/// With the limit below, this bounds what dishonest apps can make a validator download.
const QUERY_INTERVAL: Duration = Duration::from_millis(50);
const CONCURRENT_QUERY_COUNT: usize = 32;
/// The time between two comparisons of all heads, each with one peer.
const HEAD_COMPARISON_INTERVAL: Duration = Duration::from_secs(20);

/// The apps whose states a refusal has shown to be possibly outdated.
#[derive(Default)]
pub(crate) struct OutdatedApps {
    /// Served in turn, each with the peers that were not asked yet.
    queue: Mutex<VecDeque<(AppId, Vec<ValidatorIndex>)>>,
    has_new_app: Notify,
}

impl OutdatedApps {
    fn take_query(&self) -> Option<(AppId, ValidatorIndex)> {
        let mut queue = self.queue.lock();
        let (app_id, mut peers) = queue.pop_front()?;
        let peer = peers.pop()?;
        queue.extend((!peers.is_empty()).then_some((app_id, peers)));
        Some((app_id, peer))
    }
}

impl Validator {
    /// Has every peer asked for the head, the mark and the intents of `app_id`, in the background.
    pub(crate) fn request_app_sync(&self, app_id: AppId) {
        let mut queue = self.outdated_apps.queue.lock();
        if !queue.iter().any(|(queued_id, _)| *queued_id == app_id) {
            queue.push_back((app_id, self.shuffle_peers()));
            self.outdated_apps.has_new_app.notify_one();
        }
    }

    pub(crate) async fn run_app_sync(self: Arc<Self>) {
        let validator = &self;
        let queries = futures::stream::unfold((), async |()| {
            loop {
                sleep(QUERY_INTERVAL).await;
                match validator.outdated_apps.take_query() {
                    Some(query) => return Some((query, ())),
                    None => validator.outdated_apps.has_new_app.notified().await,
                }
            }
        });
        let merge = |(app_id, peer)| async move {
            if let Some(report) = validator.fetch_peer_intents(peer, app_id).await {
                validator.merge_peer_intents(&report).await;
            }
        };
        (queries.for_each_concurrent(CONCURRENT_QUERY_COUNT, merge)).await;
    }

    /// The unverified head and intents that `peer` has of `app_id`.
    pub(crate) async fn fetch_peer_intents(
        &self,
        peer: ValidatorIndex,
        app_id: AppId,
    ) -> Option<(AppId, AppState)> {
        let request = Request::GetIntents { app_id };
        let Ok(Response::RoundPromise(report)) = self.call_peer(peer, &request).await else {
            return None;
        };
        let state = AppState {
            head: report.head,
            intents: report.intents,
            ..AppState::EMPTY
        };
        Some((app_id, state))
    }

    /// Merges the head, the round, the mark and the confirmed intents. Returns whether `report` counts (H6).
    pub(crate) async fn merge_peer_intents(&self, report: &(AppId, AppState)) -> bool {
        let uncounted = self.merge_apps(std::slice::from_ref(report), LockKind::Restart);
        uncounted.await.is_ok_and(|app_ids| app_ids.is_empty())
    }

    /// A slow peer delays only the next comparison with itself.
    pub(crate) async fn run_head_comparisons(self: Arc<Self>) {
        let (mut peers, mut busy_peers) = (Vec::new(), BTreeSet::new());
        let mut comparisons = FuturesUnordered::new();
        let offset = self.compute_phase_offset(HEAD_COMPARISON_INTERVAL);
        let mut due_at = Instant::now() + HEAD_COMPARISON_INTERVAL + offset;
        while self.network.has_expiry() {
            tokio::select! {
                biased;
                Some((peer, result)) = comparisons.next() => {
                    busy_peers.remove(&peer);
                    if let Err::<(), PeerError>(error) = result {
                        tracing::debug!(%peer, %error, "head comparison failed");
                    }
                }
                () = sleep_until(due_at) => {
                    due_at = Instant::now() + HEAD_COMPARISON_INTERVAL;
                    if peers.is_empty() {
                        peers = self.shuffle_peers();
                    }
                    if let Some(peer) = peers.pop().filter(|peer| self.can_vote() && busy_peers.insert(*peer)) {
                        let validator = &self;
                        comparisons.push(async move { (peer, validator.merge_peer_heads(peer).await) });
                    }
                }
            }
        }
    }

    async fn merge_peer_heads(&self, peer: ValidatorIndex) -> Result<(), PeerError> {
        let (mut cursor, merge_lock) = (PageCursor::new(None), tokio::sync::Mutex::new(()));
        loop {
            let page = self.fetch_summaries(peer, &mut cursor).await?;
            let merged_states = MergedStates::default();
            let app_ids = self.wait_for_coverage(page.apps.0, &merged_states).await;
            let mut app_ids = &app_ids[..];
            while !app_ids.is_empty() {
                let mut apps = (self.fetch_selected_apps(peer, page.boot_id, &mut app_ids)).await?;
                for (_, state) in &mut apps {
                    *state = AppState {
                        grant: state.grant.take(),
                        head: state.head.take(),
                        ..AppState::EMPTY
                    };
                }
                (self.merge_page(apps, LockKind::Restart, &merge_lock)).await?;
            }
            if !page.has_more {
                // Readers see only committed records.
                return Ok(self.log.append_unawaited(&[])?);
            }
        }
    }
}
