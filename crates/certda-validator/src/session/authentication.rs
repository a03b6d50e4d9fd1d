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
    /// The app's last `Authenticate` had a grant that this validator could not verify yet.
    has_refused_grant: bool,
}

impl AuthenticatedApp {
    /// A connection whose key a delegation has replaced may use nothing of the app's account.
    pub fn check_key(&self) -> Result<(), Refusal> {
        if self.has_refused_grant {
            let app_id = self.account.app_id;
            return Err(Refusal::UnknownApp { app_id });
        }
        self.account.keys.check_rank(self.key_rank)
    }
}

impl ValidatorSession {
    pub(super) fn authenticate(&self, authentication: Authentication) -> Result<(), Refusal> {
        let app_id = authentication.principal.get_app_id();
        self.admit_principal(authentication).inspect_err(|refusal| {
            let state = &mut *self.state.lock();
            state.is_penalized = true;
            match (app_id, refusal) {
                (Some(app_id), Refusal::KeyReplaced { .. }) => {
                    state.replaced_key = Some((app_id, refusal.clone()));
                }
                (Some(app_id), Refusal::InvalidGrant { .. }) => {
                    state.replaced_key.take_if(|(own, _)| *own == app_id);
                    (state.apps.entry(app_id)).and_modify(|app| app.has_refused_grant = true);
                }
                _ => {}
            }
        })
    }

    fn admit_principal(&self, authentication: Authentication) -> Result<(), Refusal> {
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
        let account = validator.open_client_account(grant.clone())?;
        validator.admit_key(&account, delegation.as_ref())?;
        *account.keys.presented_grant.lock() = (grant != account.grant).then(|| Box::new(grant));
        let mut state = self.state.lock();
        if state.apps.len() >= MAX_APP_COUNT {
            return Err(Refusal::Overloaded);
        }
        let key_rank = (state.apps.get(&app_id)).map_or(key_rank, |own| own.key_rank.max(key_rank));
        let app = AuthenticatedApp {
            account,
            key_rank,
            has_refused_grant: false,
        };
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

    /// A refusal that may end is `UnknownApp`, after which a client authenticates the app again.
    pub(super) async fn get_account(&self, app_id: AppId) -> Result<Arc<AppAccount>, Refusal> {
        let result = {
            let state = self.state.lock();
            match (state.apps.get(&app_id), &state.replaced_key) {
                (Some(app), _) => app.check_key().map(|()| app.account.clone()),
                (None, Some((own, refusal))) if *own == app_id => Err(refusal.clone()),
                (None, _) => Err(Refusal::UnknownApp { app_id }),
            }
        };
        match result {
            Ok(account) => Ok(account),
            Err(refusal) => Err(self.delay_refusal(refusal).await),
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
