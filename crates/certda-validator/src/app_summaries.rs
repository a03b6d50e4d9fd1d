//! The full pass of a validator that already votes (S9): it compares summaries of the apps' states
//! with one peer's, and merges only the states that add something. See journal/background-work.md.

use crate::peer_state::PageCursor;
use crate::peers::PeerError;
use crate::tuning::SUBMISSION_POLL_INTERVAL;
use crate::validator::Validator;
use certda_core::{
    AppId, AppState, AppSummariesPage, AppSummary, BootId, List, LockKind, MAX_LIST_LENGTH,
    Refusal, Request, Response, ValidatorIndex, hash_pending_state,
};
use std::collections::BTreeMap;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// A page ends with the app that takes it past this many locks and intents, which are hashed while
/// no vote can be decided.
const MAX_PAGE_PENDING_COUNT: usize = 2048;
/// Correct peers differ in how far each abandoned write got, which makes a few states.
const MAX_MERGED_STATE_COUNT: usize = 16;

/// The hashes of each app's pending states that one pass has merged. To skip such a state at a later
/// peer is the same as if that peer had answered at the earlier time, which is in the pass too.
#[derive(Default)]
pub(crate) struct MergedStates(parking_lot::Mutex<BTreeMap<AppId, Vec<[u8; 32]>>>);

impl MergedStates {
    fn insert_hashes(&self, hashes: Vec<(AppId, [u8; 32])>) {
        let mut apps = self.0.lock();
        for (app_id, hash) in hashes {
            let merged = apps.entry(app_id).or_default();
            if merged.len() < MAX_MERGED_STATE_COUNT && !merged.contains(&hash) {
                merged.push(hash);
            }
        }
    }

    fn remove_merged_summaries(&self, summaries: &mut Vec<(AppId, AppSummary)>) {
        let apps = self.0.lock();
        summaries.retain(|(app_id, summary)| {
            (apps.get(app_id).zip(summary.pending_hash))
                .is_none_or(|(merged, hash)| !merged.contains(&hash))
        });
    }
}

impl Validator {
    pub(crate) fn list_app_summaries(&self, after: Option<AppId>) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        let grant_digest = self.get_grant_digest();
        let apps = self.log.lock_apps();
        let mut remaining = apps.list_admitted(after);
        let (mut summaries, mut pending_count) = (Vec::new(), 0);
        while summaries.len() < MAX_LIST_LENGTH
            && pending_count < MAX_PAGE_PENDING_COUNT
            && let Some((app_id, state)) = remaining.next()
        {
            pending_count += state.locks.iter().count() + state.intents.accepted.len();
            summaries.push((*app_id, AppSummary::from_state(state)));
        }
        Ok(Response::AppSummaries(AppSummariesPage {
            boot_id: self.boot_id,
            apps: List(summaries),
            has_more: remaining.next().is_some(),
            grant_digest,
        }))
    }

    /// Has the effect of [`Self::merge_peer_state`] with `LockKind::Restart`.
    pub(crate) async fn merge_uncovered_apps(
        &self,
        peer: ValidatorIndex,
        after: Option<AppId>,
        merge_lock: &Mutex<()>,
        merged_states: &MergedStates,
    ) -> Result<BootId, PeerError> {
        let mut cursor = PageCursor::new(after);
        loop {
            let page = self.fetch_summaries(peer, &mut cursor).await?;
            let app_ids = self.wait_for_coverage(page.apps.0, merged_states).await;
            (self.merge_selected_apps(peer, page.boot_id, &app_ids, merge_lock, merged_states))
                .await?;
            if !page.has_more {
                self.log.write(&[]).await?;
                return Ok(page.boot_id);
            }
        }
    }

    /// Returns the page at `cursor`, and advances that.
    pub(crate) async fn fetch_summaries(
        &self,
        peer: ValidatorIndex,
        cursor: &mut PageCursor,
    ) -> Result<AppSummariesPage, PeerError> {
        let request = Request::ListAppSummaries {
            after: cursor.after,
        };
        let Response::AppSummaries(page) = self.call_peer(peer, &request).await? else {
            return Err(PeerError::UnexpectedResponse);
        };
        cursor.advance_past_page(page.boot_id, &page.apps.0, page.has_more)?;
        Ok(page)
    }

    /// Under load a peer is always a few writes ahead, whose certificates the apps send to this validator
    /// too. Returns the apps whose `summaries` are still not covered after the grace period for those.
    pub(crate) async fn wait_for_coverage(
        &self,
        mut summaries: Vec<(AppId, AppSummary)>,
        merged_states: &MergedStates,
    ) -> Vec<AppId> {
        self.remove_covered_summaries(&mut summaries, merged_states);
        let started_at = Instant::now();
        while !summaries.is_empty() && started_at.elapsed() < self.compute_submission_grace_period()
        {
            sleep(SUBMISSION_POLL_INTERVAL).await;
            self.remove_covered_summaries(&mut summaries, merged_states);
        }
        summaries.into_iter().map(|(app_id, _)| app_id).collect()
    }

    fn remove_covered_summaries(
        &self,
        summaries: &mut Vec<(AppId, AppSummary)>,
        merged_states: &MergedStates,
    ) {
        merged_states.remove_merged_summaries(summaries);
        let own_apps = self.log.lock_apps();
        summaries.retain(|(app_id, summary)| {
            (own_apps.find_state(*app_id)).is_none_or(|own| !summary.is_covered_by(own))
        });
    }

    /// Returns the states of a prefix of `app_ids`, and removes that. The peer must deliver every one,
    /// so invented summaries end its answer.
    pub(crate) async fn fetch_selected_apps(
        &self,
        peer: ValidatorIndex,
        boot_id: BootId,
        app_ids: &mut &[AppId],
    ) -> Result<Vec<(AppId, AppState)>, PeerError> {
        let request = Request::CatchUpApps {
            app_ids: List(app_ids.to_vec()),
        };
        let page = self.fetch_apps_page(peer, &request).await?;
        let received_ids = Vec::from_iter(page.apps.0.iter().map(|(app_id, _)| *app_id));
        *app_ids = (app_ids.strip_prefix(&received_ids[..]))
            .filter(|_| page.boot_id == boot_id && !received_ids.is_empty())
            .ok_or(PeerError::UnexpectedResponse)?;
        Ok(page.apps.0)
    }

    async fn merge_selected_apps(
        &self,
        peer: ValidatorIndex,
        boot_id: BootId,
        mut app_ids: &[AppId],
        merge_lock: &Mutex<()>,
        merged_states: &MergedStates,
    ) -> Result<(), PeerError> {
        while !app_ids.is_empty() {
            let apps = self
                .fetch_selected_apps(peer, boot_id, &mut app_ids)
                .await?;
            // Computed here, because the peer's summaries need not match what it delivers.
            let hashes = (apps.iter())
                .filter_map(|(app_id, state)| Some((*app_id, hash_pending_state(state)?)));
            let hashes = hashes.collect();
            (self.merge_page(apps, LockKind::Restart, merge_lock)).await?;
            merged_states.insert_hashes(hashes);
        }
        Ok(())
    }
}
