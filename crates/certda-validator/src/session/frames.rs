//! Which account pays for a connection's frames and refused requests.

use super::authentication::AuthenticatedApp;
use super::{SessionState, ValidatorSession};
use crate::admission::{AppAccount, ConnectionAccount, Reservation};
use certda_core::Refusal;
use certda_net::{ConnectionOwner, RequestMetadata};
use std::net::IpAddr;
use std::sync::Arc;

impl SessionState {
    pub(super) fn set_owner(&mut self, connection: &ConnectionAccount, app: AuthenticatedApp) {
        connection.set_owner(ConnectionOwner::App(app.account.app_id));
        let token = app.account.track_connection();
        self.owner = Some((app, token));
    }

    /// The apps whose keys no delegation has replaced.
    fn list_current_apps(&self) -> impl Iterator<Item = &AuthenticatedApp> {
        self.apps.values().filter(|app| app.check_key().is_ok())
    }

    /// An owner's connections divide its share, so a shared one moves to its app with the fewest others.
    /// Returns `None` for a peer and for an anonymous client, which one with only replaced keys becomes.
    fn select_owner(
        &mut self,
        connection: &ConnectionAccount,
        source: IpAddr,
    ) -> Option<&Arc<AppAccount>> {
        let (owner, _) = self.owner.as_ref().filter(|_| self.peer.is_none())?;
        let (other_count, key_check) = (owner.account.count_connections() - 1, owner.check_key());
        if other_count > 0 || key_check.is_err() {
            let count_connections = |app: &AuthenticatedApp| app.account.count_connections();
            let best = (self.list_current_apps()).min_by_key(|app| count_connections(app));
            match (best, key_check) {
                (Some(app), Ok(())) if count_connections(app) >= other_count => {}
                (Some(app), _) => self.set_owner(connection, app.clone()),
                (None, _) => {
                    connection.set_owner(ConnectionOwner::from_source(source));
                    (self.owner, self.is_penalized) = (None, true);
                }
            }
        }
        self.owner.as_ref().map(|(app, _)| &app.account)
    }

    /// Charges a refused frame to the connection's app with the least debt for refusals, and pauses the
    /// connection for that debt. So only a holder of all its apps' keys can lengthen the pause.
    ///
    /// On a shared connection the frame's size costs nothing. A writer cannot know that its quota was cut
    /// or spent elsewhere, and two of its large uploads would pause the other apps for seconds.
    pub(super) fn charge_wasted_frame(&self, connection: &ConnectionAccount, frame_bytes: usize) {
        let apps = || self.list_current_apps().map(|app| &app.account);
        let payer = (apps().find(|app| app.get_refusal_delay().is_zero()))
            .or_else(|| apps().min_by_key(|app| app.get_refusal_delay()));
        if let Some(payer) = payer {
            payer.charge_refusal(frame_bytes * usize::from(!connection.is_shared()));
            if apps().all(|app| !app.get_refusal_delay().is_zero()) {
                connection.pause(payer.get_refusal_delay());
            }
        }
    }
}

/// Whether the sender could have avoided `refusal`, and no quota has paid for it.
fn is_avoidable(refusal: &Refusal) -> bool {
    use Refusal::*;
    matches!(
        refusal,
        QuotaExceeded { .. }
            | TooManyUnresolved { .. }
            | BlobTooLarge { .. }
            | InvalidAuthentication
            | InvalidGrant { .. }
            | InvalidFragment { .. }
            | UnknownApp { .. }
            | NotAValidator
            | Revoked
            | KeyReplaced { .. }
    )
}

impl ValidatorSession {
    /// Admits an app's frame that has nothing to wait for. After `None`, call `wait_for_admission`.
    pub(super) fn try_admit_frame(&self, metadata: &RequestMetadata) -> Option<Reservation> {
        self.state
            .lock()
            .select_owner(&self.connection, self.source)?;
        let reservation =
            (self.validator.admission).try_admit_app_frame(&self.connection, metadata)?;
        (self.validator.metrics.client_request_bytes).inc_by(metadata.payload_bytes as u64);
        Some(reservation)
    }

    /// Admits any frame. After a refusal the connection must close.
    pub(super) async fn wait_for_admission(
        &self,
        metadata: RequestMetadata,
    ) -> Result<Reservation, Refusal> {
        let (admission, metrics) = (&self.validator.admission, &self.validator.metrics);
        let (connection, frame_bytes) = (&self.connection, metadata.payload_bytes);
        let (peer, owner, is_penalized) = {
            let mut state = self.state.lock();
            let owner = state.select_owner(connection, self.source).cloned();
            (state.peer, owner, state.is_penalized)
        };
        match peer {
            Some(_) => metrics.peer_request_bytes.inc_by(frame_bytes as u64),
            None => metrics.client_request_bytes.inc_by(frame_bytes as u64),
        };
        let result = match (peer, owner) {
            (Some(peer), _) => admission.admit_peer_frame(peer, frame_bytes).await,
            (_, Some(owner)) => (admission.admit_app_frame(connection, &owner, &metadata)).await,
            (None, None) => {
                if is_penalized {
                    admission.wait_for_penalty(connection).await;
                }
                (admission.admit_anonymous_frame(connection, frame_bytes)).await
            }
        };
        result.inspect_err(|refusal| metrics.count_refusal(refusal))
    }

    /// Counts `refusal`, and makes its sender pay if it could have avoided it.
    pub(super) fn charge_refusal(
        &self,
        refusal: &Refusal,
        frame_bytes: usize,
        is_completion: bool,
    ) {
        self.validator.metrics.count_refusal(refusal);
        let state = self.state.lock();
        match state.peer {
            Some(peer) if !is_completion => self.validator.admission.charge_peer_penalty(peer),
            None if is_avoidable(refusal) => {
                state.charge_wasted_frame(&self.connection, frame_bytes)
            }
            _ => {}
        }
    }
}
