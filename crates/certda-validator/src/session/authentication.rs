//! The keys that a connection has proved.

use super::ValidatorSession;
use crate::admission::AppAccount;
use certda_core::{AppId, Authentication, Principal, Refusal, ValidatorIndex};
use certda_net::ConnectionOwner;
use std::sync::Arc;

/// Bounds the apps that one gateway proves on one connection.
const MAX_APP_COUNT: usize = 16_384;

impl ValidatorSession {
    pub(super) fn authenticate(&self, authentication: Authentication) -> Result<(), Refusal> {
        let validator = &self.validator;
        authentication.verify(&validator.network, &self.binding)?;
        let grant = match authentication.principal {
            Principal::Validator(peer) => {
                let mut state = self.state.lock();
                if state.peer.replace(peer).is_some() {
                    validator.admission.charge_peer_penalty(peer);
                }
                self.connection.set_owner(ConnectionOwner::Peer(peer));
                return Ok(());
            }
            Principal::App(grant) => grant,
        };
        let app_id = grant.app_id;
        let account = validator.open_account(grant)?;
        let mut state = self.state.lock();
        if state.apps.len() >= MAX_APP_COUNT {
            return Err(Refusal::Overloaded);
        }
        if state.peer.is_none() && state.owner.is_none() {
            state.set_owner(&self.connection, account.clone());
        }
        match state.apps.insert(app_id, account) {
            // Proving a key twice on one connection only uses up CPU.
            Some(_) => state.charge_wasted_frame(&self.connection, 0),
            None => self.connection.add_guaranteed_frames(),
        }
        Ok(())
    }

    pub(super) async fn get_account(&self, app_id: AppId) -> Result<Arc<AppAccount>, Refusal> {
        let (account, refusal) = {
            let state = self.state.lock();
            (
                state.apps.get(&app_id).cloned(),
                state.authentication_refusal.clone(),
            )
        };
        match account {
            Some(account) => Ok(account),
            None => Err(self
                .delay_refusal(refusal.unwrap_or(Refusal::UnknownApp { app_id }))
                .await),
        }
    }

    pub(super) async fn get_peer(&self) -> Result<ValidatorIndex, Refusal> {
        let peer = self.state.lock().peer;
        match peer {
            Some(peer) => Ok(peer),
            None => Err(self.delay_refusal(Refusal::NotAValidator).await),
        }
    }

    /// Makes requests that a connection has no right to send cost their source.
    pub(super) async fn delay_refusal(&self, refusal: Refusal) -> Refusal {
        self.validator
            .admission
            .wait_for_penalty(&self.connection)
            .await;
        refusal
    }
}
