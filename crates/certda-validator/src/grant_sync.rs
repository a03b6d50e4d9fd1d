//! Compares the grants and delegations with one peer's after another (S19, S22). Forwarding is faster,
//! but its queues do not survive a restart, and it covers no grant that an app has only presented.

use crate::catch_up::LAST_APP_ID;
use crate::peer_state::PageCursor;
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{
    AppId, AppState, AppSummary, LockKind, MAX_LIST_LENGTH, ValidatorIndex, hash_with_domain,
};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Also the timeout of one comparison, which a faulty peer could prolong with further pages.
const SYNC_INTERVAL: Duration = Duration::from_secs(60);

/// Bounds the hashing that peers can cause.
const MAX_DIGEST_AGE: Duration = Duration::from_secs(5);

/// The last digest, and when it was computed.
pub(crate) type GrantDigestCache = Mutex<Option<(Instant, [u8; 32])>>;

impl Validator {
    pub(crate) fn get_grant_digest(&self) -> [u8; 32] {
        let mut cache = self.grant_digest.lock();
        cache.take_if(|(computed_at, _)| computed_at.elapsed() > MAX_DIGEST_AGE);
        (cache.get_or_insert_with(|| (Instant::now(), self.compute_grant_digest()))).1
    }

    /// Omits discarded grants, in which correct validators may differ for good. Votes proceed between the pages.
    fn compute_grant_digest(&self) -> [u8; 32] {
        let (mut digest, mut after) = ([0; 32], None);
        loop {
            let apps = self.log.lock_apps();
            let granted = (apps.list_apps(after))
                .filter(|(_, state)| !state.grant_standing.is_discarded())
                .filter_map(|(app_id, state)| {
                    Some((
                        *app_id,
                        state.grant.as_ref()?.signature,
                        state.get_key_rank(),
                    ))
                });
            let page = Vec::from_iter(granted.take(MAX_LIST_LENGTH));
            drop(apps);
            let Some((last_id, ..)) = page.last() else {
                return digest;
            };
            after = Some(*last_id);
            digest = hash_with_domain("certda/grant-digest", &(digest, page));
        }
    }

    pub(crate) async fn run_grant_sync(self: Arc<Self>) {
        let mut peers = Vec::new();
        loop {
            sleep(SYNC_INTERVAL).await;
            if peers.is_empty() {
                peers = self.shuffle_peers();
            }
            if let Some(peer) = peers.pop().filter(|_| self.can_vote())
                && let Ok(Err(error)) = timeout(SYNC_INTERVAL, self.merge_grants(peer)).await
            {
                tracing::debug!(%peer, %error, "cannot compare the grants");
            }
        }
    }

    async fn merge_grants(&self, peer: ValidatorIndex) -> Result<(), PeerError> {
        let mut cursor = PageCursor::new(Some(LAST_APP_ID));
        if self.fetch_summaries(peer, &mut cursor).await?.grant_digest == self.get_grant_digest() {
            return Ok(());
        }
        cursor = PageCursor::new(None);
        loop {
            let page = self.fetch_summaries(peer, &mut cursor).await?;
            let is_uncovered = |(app_id, summary): &&(AppId, AppSummary)| {
                !summary.is_authorization_covered_by(&self.log.lock_app(*app_id))
            };
            let app_ids = Vec::from_iter(page.apps.0.iter().filter(is_uncovered).map(|app| app.0));
            let mut app_ids = &app_ids[..];
            while !app_ids.is_empty() {
                let mut apps = (self.fetch_selected_apps(peer, page.boot_id, &mut app_ids)).await?;
                apps.retain(|(_, state)| state.grant.is_some());
                for (_, state) in &mut apps {
                    *state = AppState {
                        grant: state.grant.take(),
                        delegation: state.delegation,
                        ..AppState::EMPTY
                    };
                }
                self.merge_apps(&apps, LockKind::Restart).await?;
                self.log.write(&[]).await?;
            }
            if !page.has_more {
                return Ok(());
            }
        }
    }
}
