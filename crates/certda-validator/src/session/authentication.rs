//! The keys that a connection has proved.

use super::ValidatorSession;
use crate::admission::AppAccount;
use certda_core::{AppId, Authentication, KeyRank, Principal, Refusal, ValidatorIndex};
use certda_net::ConnectionOwner;
use std::sync::Arc;

/// Bounds the apps that one gateway proves on one connection.
const MAX_APP_COUNT: usize = 32_768;

/// An app, and the highest of its keys that the connection has proved.
#[derive(Clone)]
pub(super) struct AuthenticatedApp {
    pub account: Arc<AppAccount>,
    pub key_rank: KeyRank,
}

impl AuthenticatedApp {
    /// A connection whose key a delegation has replaced may use nothing of the app's account.
    pub fn check_key(&self) -> Result<(), Refusal> {
        self.account.keys.check_rank(self.key_rank)
    }
}

impl ValidatorSession {
    pub(super) fn authenticate(&self, authentication: Authentication) -> Result<(), Refusal> {
        let validator = &self.validator;
        authentication.verify(&validator.network, &self.binding)?;
        let delegation = authentication.principal.get_delegation().copied();
        let key_rank = authentication.principal.get_key_rank();
        let grant = match authentication.principal {
            Principal::Validator(peer) => {
                let mut state = self.state.lock();
                if state.peer.replace(peer).is_some() {
                    validator.admission.charge_peer_penalty(peer);
                }
                self.connection.set_owner(ConnectionOwner::Peer(peer));
                return Ok(());
            }
            Principal::App(grant) | Principal::Writer(grant, _) => grant,
        };
        let app_id = grant.app_id;
        let account = validator.open_client_account(grant)?;
        validator.admit_key(&account, delegation.as_ref())?;
        let mut state = self.state.lock();
        if state.apps.len() >= MAX_APP_COUNT {
            return Err(Refusal::Overloaded);
        }
        let key_rank = (state.apps.get(&app_id)).map_or(key_rank, |own| own.key_rank.max(key_rank));
        let app = AuthenticatedApp { account, key_rank };
        if state.peer.is_none() && state.owner.is_none() {
            state.set_owner(&self.connection, app.clone());
        }
        match state.apps.insert(app_id, app) {
            // Proving a key twice on one connection only uses up CPU.
            Some(_) => state.charge_wasted_frame(&self.connection, 0),
            None => self.connection.add_guaranteed_frames(),
        }
        Ok(())
    }

    pub(super) async fn get_account(&self, app_id: AppId) -> Result<Arc<AppAccount>, Refusal> {
        let (app, refusal) = {
            let state = self.state.lock();
            (
                state.apps.get(&app_id).cloned(),
                state.authentication_refusal.clone(),
            )
        };
        match app {
            Some(app) => match app.check_key() {
                Ok(()) => Ok(app.account),
                Err(refusal) => Err(self.delay_refusal(refusal).await),
            },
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
