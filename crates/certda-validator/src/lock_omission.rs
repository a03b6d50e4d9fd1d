//! Removes an ended key's adopted binding locks that stand for no certified vote (S21).
//!
//! A recovery adopts every signed header that a peer reports, so a liar can plant what a thief
//! signed after its end. Readers would report it as pending, and the app would have to
//! finish it.

use crate::validator::Validator;
use certda_core::{
    AppId, AppState, BootId, CatchUp, Certificate, List, Record, Request, StateHeader,
    ValidatorIndex,
};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const SCAN_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_APP_COUNT: usize = 16;

impl Validator {
    pub(crate) async fn run_lock_omission(self: Arc<Self>) {
        let (thresholds, parameters) = (self.network.thresholds(), self.network.parameters());
        let full_pass_delay = CatchUp::new(thresholds, parameters, true).full_pass_delay();
        loop {
            sleep(SCAN_INTERVAL).await;
            let status = *self.catch_up.borrow();
            let candidates = Vec::from_iter(
                (self.log.lock_apps().list_apps(None))
                    .map(|(app_id, state)| (*app_id, state.list_omissible_locks()))
                    .filter(|(_, headers)| !headers.is_empty()),
            );
            if candidates.is_empty() || !status.can_vote {
                continue;
            }
            // Until then, a peer may add a vote to one that such a lock stands for.
            sleep(full_pass_delay).await;
            let omit = |(app_id, headers)| self.omit_locks(app_id, headers, status.loss_count);
            (stream::iter(candidates).for_each_concurrent(CONCURRENT_APP_COUNT, omit)).await;
        }
    }

    /// Like a full pass, counts the peers that answer before and after one instant without a restart.
    async fn omit_locks(&self, app_id: AppId, mut headers: Vec<StateHeader>, loss_count: u32) {
        let epoch = self.network.epoch();
        let first_answers = self.fetch_peer_states(app_id).await;
        let mut answers = self.fetch_peer_states(app_id).await;
        answers.retain(|process, _| first_answers.contains_key(process));
        let mut own = self.log.lock_app(app_id);
        if self.catch_up.borrow().loss_count != loss_count || self.network.epoch() != epoch {
            return;
        }
        // H6: such a head may be a forgery, or hide a vote.
        let is_unaccepted =
            |head: &Certificate| own.is_new_head(head) && self.network.is_old_epoch(head.epoch);
        answers.retain(|_, peer| !peer.head.as_ref().is_some_and(is_unaccepted));
        headers.retain(|header| {
            let refutations =
                (answers.values()).filter(|peer| own.is_lock_refuted_by(header, peer));
            refutations.count() >= self.network.thresholds().full_pass_peer_count()
        });
        let records = Vec::from_iter(headers.into_iter().map(Record::LockOmission));
        // After a failure, the next scan finds the locks again.
        if let Ok(position) = self.log.append(&mut own, &records) {
            drop(own);
            drop(self.log.sync(position));
        }
    }

    /// The unverified state of `app_id` at each peer that has its locks.
    async fn fetch_peer_states(
        &self,
        app_id: AppId,
    ) -> BTreeMap<(ValidatorIndex, BootId), AppState> {
        let app_ids = List(vec![app_id]);
        let request = &Request::CatchUpApps { app_ids };
        let fetch_state = |peer| async move {
            let (page, suspended) = (self.fetch_page_with_suspensions(peer, request).await).ok()?;
            let state = page.apps.0.into_iter().next().map(|(_, state)| state);
            (suspended.is_empty()).then(|| ((peer, page.boot_id), state.unwrap_or_default()))
        };
        let answers = join_all(self.shuffle_peers().into_iter().map(fetch_state)).await;
        answers.into_iter().flatten().collect()
    }
}
