//! The full pass of a validator that already votes (S9): it compares summaries of the apps' states
//! with one peer's, and merges only the states that add something. See journal/background-work.md.

use crate::peer_state::PageCursor;
use crate::peers::PeerError;
use crate::tuning::SUBMISSION_POLL_INTERVAL;
use crate::validator::Validator;
use certda_core::{
    AppId, AppSummariesPage, AppSummary, BootId, List, LockKind, MAX_LIST_LENGTH, Refusal, Request,
    Response, ValidatorIndex,
};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

impl Validator {
    pub(crate) fn list_app_summaries(&self, after: Option<AppId>) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        let apps = self.log.lock_apps();
        let mut remaining = (apps.list_admitted(after))
            .map(|(app_id, state)| (*app_id, AppSummary::from_state(state)));
        Ok(Response::AppSummaries(AppSummariesPage {
            boot_id: self.boot_id,
            apps: List(remaining.by_ref().take(MAX_LIST_LENGTH).collect()),
            has_more: remaining.next().is_some(),
        }))
    }

    /// Has the effect of [`Self::merge_peer_state`] with `LockKind::Restart`.
    pub(crate) async fn merge_uncovered_apps(
        &self,
        peer: ValidatorIndex,
        after: Option<AppId>,
        merge_lock: &Mutex<()>,
    ) -> Result<BootId, PeerError> {
        let mut cursor = PageCursor::new(after);
        loop {
            let request = Request::ListAppSummaries {
                after: cursor.after,
            };
            let Response::AppSummaries(page) = self.call_peer(peer, &request).await? else {
                return Err(PeerError::UnexpectedResponse);
            };
            cursor.advance_past_page(page.boot_id, &page.apps.0, page.has_more)?;
            let app_ids = self.wait_for_coverage(page.apps.0).await;
            (self.merge_selected_apps(peer, page.boot_id, &app_ids, merge_lock)).await?;
            if !page.has_more {
                self.log.write(&[]).await?;
                return Ok(page.boot_id);
            }
        }
    }

    /// Under load a peer is always a few writes ahead, whose certificates the apps send to this validator
    /// too. Returns the apps whose `summaries` are still not covered after the grace period for those.
    async fn wait_for_coverage(&self, mut summaries: Vec<(AppId, AppSummary)>) -> Vec<AppId> {
        self.remove_covered_summaries(&mut summaries);
        let started_at = Instant::now();
        while !summaries.is_empty() && started_at.elapsed() < self.compute_submission_grace_period()
        {
            sleep(SUBMISSION_POLL_INTERVAL).await;
            self.remove_covered_summaries(&mut summaries);
        }
        summaries.into_iter().map(|(app_id, _)| app_id).collect()
    }

    fn remove_covered_summaries(&self, summaries: &mut Vec<(AppId, AppSummary)>) {
        let own_apps = self.log.lock_apps();
        summaries.retain(|(app_id, summary)| {
            (own_apps.find_state(*app_id)).is_none_or(|own| !summary.is_covered_by(own))
        });
    }

    /// The peer must deliver every one of `app_ids`, so invented summaries end its answer.
    async fn merge_selected_apps(
        &self,
        peer: ValidatorIndex,
        boot_id: BootId,
        mut app_ids: &[AppId],
        merge_lock: &Mutex<()>,
    ) -> Result<(), PeerError> {
        while !app_ids.is_empty() {
            let request = Request::CatchUpApps {
                app_ids: List(app_ids.to_vec()),
            };
            let page = self.fetch_apps_page(peer, &request).await?;
            let received_ids = Vec::from_iter(page.apps.0.iter().map(|(app_id, _)| *app_id));
            app_ids = (app_ids.strip_prefix(&received_ids[..]))
                .filter(|_| page.boot_id == boot_id && !received_ids.is_empty())
                .ok_or(PeerError::UnexpectedResponse)?;
            (self.merge_page(page.apps.0, LockKind::Restart, merge_lock)).await?;
        }
        Ok(())
    }
}
