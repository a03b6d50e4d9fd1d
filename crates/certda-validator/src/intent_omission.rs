//! Removes the prepared intents whose fragments this validator lacks, once that is safe (S18).
//!
//! A takeover drops a prepared intent that enough validators lack, or else retrieves its blob. A
//! validator with the intent and no fragment counts toward neither. That follows a recovery, which
//! adopts every reported intent, or damage. The recovery does not wait for the outcome, since an app
//! can make an intent that can be neither omitted nor completed.

use crate::validator::Validator;
use certda_core::{AppId, CatchUp, Intent, Locks, Record, Refusal, Response, RoundPromise};
use futures::stream::{self, FuturesUnordered, StreamExt};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// How often the validator looks for a new loss.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const VOTING_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_APP_COUNT: usize = 16;

impl Validator {
    pub(crate) fn read_intents(&self, app_id: AppId) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        self.check_not_suspended(app_id)?;
        let apps = self.log.lock_apps();
        let state = apps.get_state(app_id);
        Ok(Response::RoundPromise(Box::new(RoundPromise {
            head: state.head.clone(),
            intents: state.intents.clone(),
            locks: Locks::EMPTY,
            grant: None,
            mark_age_ms: None,
        })))
    }

    /// Begins again after each loss.
    pub(crate) async fn run_intent_omission(self: Arc<Self>) {
        loop {
            let loss_counts = self.get_loss_counts();
            let wait_for_loss = async {
                while self.get_loss_counts() == loss_counts {
                    sleep(LOSS_CHECK_INTERVAL).await;
                }
            };
            let omit_intents = async {
                self.omit_all_intents(loss_counts).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = wait_for_loss => {}
                () = omit_intents => {}
            }
        }
    }

    /// Of locks, and of fragments.
    fn get_loss_counts(&self) -> (u32, u64) {
        let lock_loss_count = self.catch_up.borrow().loss_count;
        (lock_loss_count, self.store.get_statistics().damage_count)
    }

    async fn omit_all_intents(&self, loss_counts: (u32, u64)) {
        // Until then, a writer may add later answers to one that this validator gave before the loss.
        let (thresholds, parameters) = (self.network.thresholds(), self.network.parameters());
        sleep(CatchUp::new(thresholds, parameters, true).full_pass_delay()).await;
        // A second waiter on the watch channel would wake in a random order, which no simulation replays.
        while !self.can_vote() {
            sleep(VOTING_CHECK_INTERVAL).await;
        }
        let mut app_ids = Vec::from_iter(
            self.log
                .lock_apps()
                .list_apps(None)
                .map(|(app_id, _)| *app_id),
        );
        let mut retry_delay = MIN_RETRY_DELAY;
        while !app_ids.is_empty() {
            let omit = |app_id| async move {
                let result = self.omit_app_intents(app_id, loss_counts).await;
                (result != Ok(true)).then_some(app_id)
            };
            let results = (stream::iter(app_ids).map(omit)).buffer_unordered(CONCURRENT_APP_COUNT);
            app_ids = results.filter_map(std::future::ready).collect().await;
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// Returns whether the app has no further prepared intent without a fragment.
    async fn omit_app_intents(
        &self,
        app_id: AppId,
        loss_counts: (u32, u64),
    ) -> Result<bool, Refusal> {
        // The end of a suspension adopts further intents.
        self.check_not_suspended(app_id)?;
        let mut intents = self
            .log
            .lock_apps()
            .get_state(app_id)
            .intents
            .accepted
            .clone();
        intents.retain(|intent| !intent.is_confirmed());
        let intents = self.remove_stored_intents(intents).await?;
        if intents.is_empty() {
            return Ok(true);
        }
        let unsigned = self.find_unsigned_intents(app_id, &intents).await;
        let is_complete = unsigned.len() == intents.len();
        // The app may have repeated its request meanwhile, and the answer to that counts.
        let unsigned = self.remove_stored_intents(unsigned).await?;
        let mut apps = self.log.lock_apps();
        if self.get_loss_counts() != loss_counts {
            return Ok(false);
        }
        let records = (unsigned.into_iter())
            .filter(|intent| (self.store.get_recent_fragment(intent.header.blob_id)).is_none())
            .map(Record::IntentOmission);
        let position = self.log.append(&mut apps, &Vec::from_iter(records))?;
        drop(apps);
        drop(self.log.sync(position));
        Ok(is_complete)
    }

    /// Returns those of `intents` whose fragments are not stored.
    async fn remove_stored_intents(&self, intents: Vec<Intent>) -> Result<Vec<Intent>, Refusal> {
        if intents.is_empty() {
            return Ok(intents);
        }
        // The store's lookups see committed records only.
        self.log.write(&[]).await?;
        let blob_ids = intents.iter().map(|intent| intent.header.blob_id).collect();
        let statuses = self.read_blob_statuses(blob_ids).await?;
        let unstored =
            (intents.into_iter().zip(statuses)).filter(|(_, status)| status.promised.is_none());
        Ok(unstored.map(|(intent, _)| intent).collect())
    }

    /// Those of `intents` that their drop threshold of peers lack. A peer counts only once whatever
    /// has superseded the intent there is merged: its head, its mark or a confirmed intent.
    async fn find_unsigned_intents(&self, app_id: AppId, intents: &[Intent]) -> Vec<Intent> {
        let thresholds = self.network.thresholds();
        let get_threshold = |intent: &Intent| intent.compute_drop_threshold(thresholds);
        let mut remaining_counts = Vec::from_iter(intents.iter().map(get_threshold));
        let mut reports: FuturesUnordered<_> = (self.shuffle_peers().into_iter())
            .map(|peer| self.fetch_peer_intents(peer, app_id))
            .collect();
        while remaining_counts.iter().any(|count| *count > Some(0))
            && let Some(report) = reports.next().await
        {
            if let Some(report) = report
                && self.merge_peer_intents(&report).await
            {
                for (intent, count) in intents.iter().zip(&mut remaining_counts) {
                    let is_absent = !report.1.intents.contains_intent(intent);
                    *count = count.map(|count| count.saturating_sub(is_absent.into()));
                }
            }
        }
        let unsigned =
            (intents.iter().zip(remaining_counts)).filter(|(_, count)| *count == Some(0));
        unsigned.map(|(intent, _)| intent.clone()).collect()
    }
}
