//! Keeps the apps' accounts in step with the log, which holds their grants and debts.

use crate::admission::AppAccount;
use crate::validator::Validator;
use certda_core::{AppGrant, Record, Refusal, Response};
use std::sync::Arc;
use std::time::Duration;

/// A crash forgives the charges of this long.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

impl Validator {
    /// Verifies and stores `grant`, and returns its app's account with the latest grant's quota.
    pub(crate) fn open_account(&self, grant: AppGrant) -> Result<Arc<AppAccount>, Refusal> {
        if self.log.lock_apps().get_state(grant.app_id).grant.as_ref() != Some(&grant) {
            grant.verify(&self.network)?;
        }
        let mut apps = self.log.lock_apps();
        let stored = apps.get_state(grant.app_id);
        let current = (stored.grant.as_ref()).filter(|_| !stored.is_new_grant(&grant));
        let quota = current.unwrap_or(&grant).quota;
        let debt = stored.debt.map(|debt| (debt, self.environment.now()));
        if current.is_none() {
            // A full disk must not fail the connection; the first vote appends the grant then.
            let _ = self.log.append(&mut apps, &[Record::Grant(grant.clone())]);
        }
        Ok(self.admission.open_account(grant, quota, debt))
    }

    /// Puts `grant` in force without its app, unless a later one is.
    pub(crate) async fn accept_grant(
        self: &Arc<Self>,
        grant: AppGrant,
    ) -> Result<Response, Refusal> {
        let app_id = grant.app_id;
        let is_new = || self.log.lock_apps().get_state(app_id).is_new_grant(&grant);
        let was_new = is_new();
        self.open_account(grant.clone())?;
        if was_new && !is_new() {
            self.forward_grant(app_id);
        }
        self.log.write(&[]).await?;
        let apps = self.log.lock_apps();
        let state = apps.get_state(app_id);
        match state.grant.as_ref() == Some(&grant) {
            true => Ok(Response::Done),
            false if state.is_new_grant(&grant) => Err(Refusal::Overloaded),
            false => Err(Refusal::InvalidGrant { app_id }),
        }
    }

    pub(crate) async fn run_account_sync(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SYNC_INTERVAL).await;
            self.sync_accounts();
        }
    }

    /// Applies the grants that catch-up has stored, and logs the debts that have changed.
    pub(crate) fn sync_accounts(&self) {
        for account in self.admission.list_accounts() {
            let (app_id, state) = (account.app_id, self.log.lock_app(account.app_id));
            let Some(grant) = &state.grant else {
                continue;
            };
            account.set_quota(grant.quota);
            let debt = account.find_unrecorded_debt(state.debt, self.environment.now());
            drop(state);
            if let Some(debt) = debt {
                // After a refusal, the next call tries again.
                let _ = self.log.append_unawaited(&[Record::Debt { app_id, debt }]);
            }
        }
    }
}
