//! Keeps the apps' accounts in step with the log, which holds their grants and debts.

use crate::admission::{AccountHistory, AppAccount};
use crate::validator::Validator;
use certda_core::{
    AppGrant, AppId, AppState, Epoch, GrantStanding, Quota, Record, Refusal, Request, Response,
};
use std::sync::Arc;
use std::time::Duration;

/// A crash forgives the charges of this long.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// Whether nothing in `state` shows that its app was ever admitted.
pub(crate) fn is_unknown_app(state: &AppState) -> bool {
    state.grant.is_none() && state.head.is_none()
}

impl Validator {
    /// Verifies and stores `grant`, and returns its app's account with the latest grant's quota. A
    /// discarded grant is accepted too, since the completion of its app's writes needs it.
    pub(crate) fn open_account(&self, grant: AppGrant) -> Result<Arc<AppAccount>, Refusal> {
        let is_stored = self.log.lock_app(grant.app_id).grant.as_ref() == Some(&grant);
        let standing = (!is_stored).then(|| grant.find_standing(&self.network.get_latest()));
        let standing = standing.transpose()?;
        let mut state = self.log.lock_app(grant.app_id);
        let mut quota = state.find_quota().unwrap_or(Quota::ZERO);
        let history = state.grant.is_some().then(|| AccountHistory {
            debt: state.debt,
            time: self.environment.now(),
        });
        if let Some(standing) = standing.filter(|standing| state.is_new_grant(&grant, *standing)) {
            quota = standing.limit_quota(grant.quota);
            // A full disk must not fail the connection; the first vote appends the grant then.
            let _ = (self.log).append(&mut state, &[standing.create_record(grant.clone())]);
        }
        Ok(self.admission.open_account(grant, quota, history))
    }

    /// [`Self::open_account`] for a client. The thief of an earlier admin key can add no app.
    pub(crate) fn open_client_account(&self, grant: AppGrant) -> Result<Arc<AppAccount>, Refusal> {
        let network = &self.network.get_latest();
        if network.find_admin_epoch() != Epoch::FIRST
            && self.log.lock_app(grant.app_id).grant.is_none()
        {
            grant.verify(network)?;
        }
        self.open_account(grant)
    }

    /// Whether the thief of an earlier admin key may have invented the app of `grant`.
    pub(crate) fn is_unproven_app(&self, grant: &AppGrant) -> bool {
        let is_unknown = is_unknown_app(&self.log.lock_app(grant.app_id));
        is_unknown
            && (grant.find_standing(&self.network.get_latest()))
                .is_ok_and(GrantStanding::is_discarded)
    }

    /// Refuses unless `f + 1` peers have a grant of `app_id`, as the signers of any certificate do.
    pub(crate) async fn confirm_app(&self, app_id: AppId) -> Result<(), Refusal> {
        let request = Request::GetStates {
            app_id,
            from: 0,
            count: 0,
        };
        let has_grant = |response: &Response| matches!(response, Response::States(answer) if answer.app_state.grant.is_some());
        let is_confirmed = self.is_claimed_by_correct_peer(&request, has_grant).await;
        is_confirmed
            .then_some(())
            .ok_or(Refusal::UnknownApp { app_id })
    }

    /// Puts `grant` in force without its app, unless a later one is.
    pub(crate) async fn accept_grant(
        self: &Arc<Self>,
        grant: AppGrant,
    ) -> Result<Response, Refusal> {
        let (app_id, standing) = (
            grant.app_id,
            grant.find_standing(&self.network.get_latest())?,
        );
        if standing.is_discarded() {
            return Err(Refusal::InvalidGrant { app_id });
        }
        let is_new = || self.log.lock_app(app_id).is_new_grant(&grant, standing);
        let was_new = is_new();
        self.open_account(grant.clone())?;
        if was_new && !is_new() {
            self.forward_grant(app_id);
        }
        self.log.write(&[]).await?;
        let state = self.log.lock_app(app_id);
        match state.grant.as_ref() == Some(&grant) {
            true => Ok(Response::Done),
            false if state.is_new_grant(&grant, standing) => Err(Refusal::Overloaded),
            false => Err(Refusal::InvalidGrant { app_id }),
        }
    }

    /// Verifies the grants again that were stored under an earlier admin key, which ends the keys of
    /// the apps whose grants the amendment has not kept (V4).
    pub(crate) fn rank_stored_grants(self: &Arc<Self>) {
        let network = &self.network.get_latest();
        let grants = (self.log).list_grants_verified_before(network.find_admin_epoch());
        // The app's own grant may be a kept one that a discarded one had outranked.
        let accounts =
            (grants.iter()).filter_map(|grant| self.admission.find_account(grant.app_id));
        let presented = Vec::from_iter(accounts.flat_map(|account| {
            let last = account.keys.presented_grant.lock().as_deref().cloned();
            [account.grant.clone()].into_iter().chain(last)
        }));
        let all_grants = grants.iter().chain(&presented);
        let records = Vec::from_iter(all_grants.flat_map(|grant| grant.create_record(network)));
        // After a refusal, the next call tries again.
        if records.is_empty() || self.log.append_unawaited(&records).is_err() {
            return;
        }
        for previous in grants {
            // The app may have presented the restored grant to few validators.
            if self.log.lock_app(previous.app_id).grant.as_ref() != Some(&previous) {
                self.forward_grant(previous.app_id);
            }
        }
    }

    pub(crate) async fn run_account_sync(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SYNC_INTERVAL).await;
            self.sync_accounts();
        }
    }

    /// Applies the grants that catch-up has stored, and logs the debts that have changed.
    pub(crate) fn sync_accounts(self: &Arc<Self>) {
        self.rank_stored_grants();
        for account in self.admission.list_accounts() {
            let (app_id, state) = (account.app_id, self.log.lock_app(account.app_id));
            let Some(quota) = state.find_quota() else {
                continue;
            };
            account.set_quota(quota);
            let debt = account.find_unrecorded_debt(state.debt, self.environment.now());
            drop(state);
            if let Some(debt) = debt {
                // After a refusal, the next call tries again.
                let _ = self.log.append_unawaited(&[Record::Debt { app_id, debt }]);
            }
        }
    }
}
