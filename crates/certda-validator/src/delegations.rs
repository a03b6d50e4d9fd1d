//! Stores an app's highest delegation, which ends its earlier keys (S22).

use crate::admission::AppAccount;
use crate::validator::Validator;
use certda_core::{AppGrant, Delegation, KeyRank, Record, Refusal, Response};
use std::sync::Arc;

impl Validator {
    /// Verifies and appends `delegation` if it is new, and returns whether it was.
    pub(crate) fn store_delegation(
        &self,
        account: &AppAccount,
        delegation: Delegation,
    ) -> Result<bool, Refusal> {
        let app_id = account.app_id;
        let is_new = self.log.lock_app(app_id).is_new_delegation(&delegation);
        if is_new {
            delegation.verify(app_id, self.network.id())?;
        }
        let mut state = self.log.lock_app(app_id);
        let is_new = is_new && state.is_new_delegation(&delegation);
        if is_new {
            account.keys.reserve_delegation()?;
            (self.log).append(&mut state, &[Record::Delegation { app_id, delegation }])?;
            let serial_number = delegation.serial_number;
            tracing::info!(%app_id, serial_number, "stored a delegation");
        }
        account.keys.raise_rank(state.get_key_rank());
        Ok(is_new)
    }

    /// Puts `delegation` in force without its writer, unless a later one is.
    pub(crate) async fn accept_delegation(
        self: &Arc<Self>,
        grant: AppGrant,
        delegation: Delegation,
    ) -> Result<Response, Refusal> {
        let app_id = grant.app_id;
        let stored_grant = self.log.lock_app(app_id).grant.clone();
        let account = self.open_client_account(stored_grant.unwrap_or(grant))?;
        if self.store_delegation(&account, delegation)? {
            self.forward_delegation(app_id);
        }
        self.log.write(&[]).await?;
        let current_rank = self.log.lock_app(app_id).get_key_rank();
        KeyRank::from_delegation(Some(&delegation)).check_against(current_rank)?;
        Ok(Response::Done)
    }

    /// Refuses the authentication of a replaced key, which could otherwise use up the app's quota.
    pub(crate) fn admit_key(
        self: &Arc<Self>,
        account: &AppAccount,
        delegation: Option<&Delegation>,
    ) -> Result<(), Refusal> {
        // After a failure, the key's first round or vote puts its delegation in force.
        if delegation.is_some_and(|own| self.store_delegation(account, *own) == Ok(true)) {
            self.forward_delegation(account.app_id);
        }
        (account.keys).raise_rank(self.log.lock_app(account.app_id).get_key_rank());
        (account.keys).check_rank(KeyRank::from_delegation(delegation))
    }
}
