//! Which account pays for a connection's frames.

use super::{SessionState, ValidatorSession};
use crate::admission::{AppAccount, ConnectionAccount, FrameAccount, Reservation};
use certda_core::Refusal;
use certda_net::{ConnectionOwner, RequestMetadata};
use std::sync::Arc;

impl SessionState {
    pub(super) fn set_owner(&mut self, connection: &ConnectionAccount, app: Arc<AppAccount>) {
        connection.set_owner(ConnectionOwner::App(app.app_id));
        let token = app.track_connection();
        self.owner = Some((app, token));
    }

    /// An owner's connections divide its share, so a shared one moves to its app with the fewest others.
    fn select_owner(&mut self, connection: &ConnectionAccount) {
        let other_count = (self.owner.as_ref()).map_or(0, |(app, _)| app.count_connections() - 1);
        if other_count > 0
            && self.peer.is_none()
            && let Some(app) = self.apps.values().min_by_key(|app| app.count_connections())
            && app.count_connections() < other_count
        {
            self.set_owner(connection, app.clone());
        }
    }

    /// A shared connection leaves an account that other connections use, for that of another of its
    /// apps. So only a holder of all its apps' keys can slow it from elsewhere.
    fn select_frame_account(
        &mut self,
        connection: &ConnectionAccount,
    ) -> Option<Arc<FrameAccount>> {
        let account = self.owner_account.as_mut()?;
        if self.apps.len() > 1 && !account.try_claim(connection) {
            let mut accounts = self.apps.values().map(|app| app.get_frame_account(true));
            if let Some(unused) = accounts.find(|other| other.try_claim(connection)) {
                *account = unused.clone();
            }
        }
        Some(account.clone())
    }
}

impl ValidatorSession {
    /// Admits an app's frame that has nothing to wait for. After `None`, call `wait_for_admission`.
    pub(super) fn try_admit_frame(&self, metadata: &RequestMetadata) -> Option<Reservation> {
        let account = {
            let mut state = self.state.lock();
            state.select_owner(&self.connection);
            let account = state.select_frame_account(&self.connection);
            account.filter(|_| state.peer.is_none())?
        };
        let reservation = Reservation::new(metadata.payload_bytes);
        let (connection, reserved_frames) = (&self.connection, &self.reserved_frames);
        let admission = &self.validator.admission;
        admission.try_admit_app_frame(connection, &account, reserved_frames, &reservation)?;
        (self.validator.metrics.client_request_bytes).inc_by(metadata.payload_bytes as u64);
        Some(reservation)
    }

    /// Admits any frame. After a refusal the connection must close.
    pub(super) async fn wait_for_admission(
        &self,
        metadata: RequestMetadata,
    ) -> Result<Reservation, Refusal> {
        let reservation = Reservation::new(metadata.payload_bytes);
        let admitted = self.reserve_frame(&reservation).await;
        admitted.inspect_err(|refusal| self.validator.metrics.count_refusal(refusal))?;
        Ok(reservation)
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
        if let Some(account) = &state.owner_account {
            account.charge_refusal(&self.connection, refusal, frame_bytes);
        }
        if let Some(peer) = state.peer.filter(|_| !is_completion) {
            self.validator.admission.charge_peer_penalty(peer);
        }
    }

    async fn reserve_frame(&self, reservation: &Reservation) -> Result<(), Refusal> {
        let (admission, metrics) = (&self.validator.admission, &self.validator.metrics);
        let (peer, owner_account) = {
            let mut state = self.state.lock();
            state.select_owner(&self.connection);
            (state.peer, state.select_frame_account(&self.connection))
        };
        let frame_bytes = reservation.frame_bytes as u64;
        if let Some(peer) = peer {
            metrics.peer_request_bytes.inc_by(frame_bytes);
            return admission.admit_peer_frame(peer, reservation).await;
        }
        metrics.client_request_bytes.inc_by(frame_bytes);
        if let Some(account) = owner_account {
            let (connection, reserved_frames) = (&self.connection, &self.reserved_frames);
            return (admission.admit_app_frame(connection, &account, reserved_frames, reservation))
                .await;
        }
        let authentication_refusal = self.state.lock().authentication_refusal.clone();
        if let Err(refusal) = admission.check_anonymous_frame(reservation) {
            return Err(authentication_refusal.unwrap_or(refusal));
        }
        if authentication_refusal.is_some() {
            admission.wait_for_penalty(&self.connection).await;
        }
        admission
            .reserve_anonymous_frame(&self.connection, reservation)
            .await;
        Ok(())
    }
}
