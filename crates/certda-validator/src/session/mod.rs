//! One connection: who is on it, what it may send, and where each request goes.

mod authentication;
mod dispatch;
mod frames;
mod writes;

use crate::admission::{ConnectionAccount, Reservation};
use crate::subscriptions::ConnectionWaits;
use crate::validator::Validator;
use authentication::AuthenticatedApp;
use certda_core::{AppId, ChannelBinding, Refusal, Request, Response, ValidatorIndex};
use certda_net::{
    ClientProgress, ConnectionOwner, Eviction, Permit, RequestMetadata, Responder, Service,
    Session, poll_once, prefetch_value,
};
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use writes::find_writing_app;

struct ValidatorSession {
    validator: Arc<Validator>,
    connection: Arc<ConnectionAccount>,
    source: IpAddr,
    binding: ChannelBinding,
    state: Mutex<SessionState>,
    waits: ConnectionWaits,
}

#[derive(Default)]
struct SessionState {
    apps: BTreeMap<AppId, AuthenticatedApp>,
    /// The app of `ConnectionOwner::App`, and the result of its `track_connection`.
    owner: Option<(AuthenticatedApp, Arc<()>)>,
    peer: Option<ValidatorIndex>,
    /// An authentication was refused, or the last key has ended. A frame then costs a penalty, unless it has an owner.
    is_penalized: bool,
    /// The last app that has presented a replaced key, and that refusal, which is final.
    replaced_key: Option<(AppId, Refusal)>,
    /// The reservation of the frame that was admitted last. Only its permit owns it, because a
    /// payload that does not decode never reaches `handle_request`.
    reservation: Weak<Reservation>,
}

impl Service for Validator {
    fn open_session(self: Arc<Self>, source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session> {
        self.metrics.connections.inc();
        Arc::new(ValidatorSession {
            connection: (self.admission).open_connection(ConnectionOwner::from_source(source)),
            validator: self,
            source,
            binding,
            state: Mutex::default(),
            waits: ConnectionWaits::default(),
        })
    }

    fn handle_eviction(&self, eviction: Eviction) {
        self.metrics.evicted_connections.inc();
        self.admission.connection_limit.record_eviction(eviction);
    }
}

impl Drop for ValidatorSession {
    fn drop(&mut self) {
        self.validator.metrics.connections.dec();
    }
}

impl Session for ValidatorSession {
    fn admit_frame(
        self: Arc<Self>,
        metadata: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        Box::pin(async move {
            let reservation = match self.try_admit_frame(&metadata) {
                Some(reservation) => reservation,
                None => self.wait_for_admission(metadata).await?,
            };
            Ok(self.create_permit(reservation))
        })
    }

    fn admit_frame_now(&self, metadata: &RequestMetadata) -> Option<Permit> {
        Some(self.create_permit(self.try_admit_frame(metadata)?))
    }

    fn handle_request(
        self: Arc<Self>,
        request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        let (responder, response) = Responder::create_channel(is_one_way);
        let remainder = self.start_request(request, responder);
        let remainder = OptionFuture::from(remainder.and_then(poll_once));
        Box::pin(remainder.then(|_| response))
    }

    fn start_request(
        self: Arc<Self>,
        request: Request,
        responder: Responder,
    ) -> Option<BoxFuture<'static, ()>> {
        // Writers send it in an overload, so it must cost far less than a scheduled read.
        if matches!(request, Request::Ping) && !self.state.lock().apps.is_empty() {
            responder.send_response(Response::Done);
            return None;
        }
        let (reservation, peer, app) = {
            let state = self.state.lock();
            let app = find_writing_app(&request).and_then(|app_id| state.apps.get(&app_id));
            (
                state.reservation.upgrade().unwrap_or_default(),
                state.peer,
                app.filter(|app| app.check_key().is_ok()).cloned(),
            )
        };
        if let Some(peer) = peer {
            self.validator.links.record_request(peer);
        }
        let is_submission = matches!(request, Request::SubmitCertificate { .. });
        if let Some(app) =
            app.filter(|_| !is_submission || (peer.is_none() && responder.is_one_way()))
        {
            return self.start_write(app, request, responder, reservation.frame_bytes);
        }
        // Completions have a budget of their own, so that their refusals cannot slow a peer's repair.
        let is_completion = is_submission
            || matches!(
                request,
                Request::Complete(_) | Request::ProveAncestors { .. } | Request::RenewProof { .. }
            );
        Some(Box::pin(async move {
            let result = self.dispatch_request(request, &reservation).await;
            responder.send_response(result.unwrap_or_else(|refusal| {
                self.charge_refusal(&refusal, reservation.frame_bytes, is_completion);
                Response::Refused(refusal)
            }));
        }))
    }

    /// Only an authenticated client sends padding.
    fn handle_malformed_frame(self: Arc<Self>, refusal: Refusal) -> BoxFuture<'static, Response> {
        Box::pin(async move {
            if let ConnectionOwner::App(_) | ConnectionOwner::Peer(_) = self.get_owner() {
                return Response::Refused(refusal);
            }
            self.validator.metrics.count_refusal(&refusal);
            Response::Refused(self.delay_refusal(refusal).await)
        })
    }

    fn prefetch_state(&self) {
        prefetch_value(&*self.connection);
        if let Some((app, token)) = &self.state.lock().owner {
            prefetch_value(&*app.account);
            prefetch_value(&**token);
        }
    }

    fn get_owner(&self) -> ConnectionOwner {
        self.connection.get_owner()
    }

    fn poll_eviction(&self, context: &mut Context<'_>, progress: ClientProgress) -> Poll<()> {
        if let Some(peer) = self.connection.get_peer() {
            (self.validator.repair.peer_traffic).record_progress(
                peer,
                progress.moved_bytes,
                progress.is_waiting,
            );
        }
        let eviction = self.connection.poll_eviction(context, progress);
        eviction.map(|()| {
            self.validator.metrics.evicted_connections.inc();
        })
    }
}

impl ValidatorSession {
    fn create_permit(&self, reservation: Reservation) -> Permit {
        let reservation = Arc::new(reservation);
        self.state.lock().reservation = Arc::downgrade(&reservation);
        Box::new(reservation)
    }

    async fn dispatch_request(
        &self,
        request: Request,
        reservation: &Reservation,
    ) -> Result<Response, Refusal> {
        let validator = &self.validator;
        match request {
            Request::Authenticate(authentication) => {
                self.authenticate(authentication)?;
                Ok(Response::Done)
            }
            Request::SubmitCertificate {
                certificate,
                signature_hint,
            } => {
                let peer = self.state.lock().peer;
                if let Some(peer) = peer {
                    Box::pin(validator.accept_peer_certificate(peer, certificate)).await?;
                } else {
                    let account = self.get_account(certificate.subject.app_id()).await?;
                    (validator.accept_certificate(&account, certificate, signature_hint)).await?;
                }
                Ok(Response::Done)
            }
            request => match find_writing_app(&request) {
                // `start_request` has found no account with a key in force. The app may have proved one since.
                Some(app_id) => {
                    (self.get_account(app_id).await).and(Err(Refusal::UnknownApp { app_id }))
                }
                None => Box::pin(self.dispatch_other_request(request, reservation)).await,
            },
        }
    }
}
