//! One connection: who is on it, what it may send, and where each request goes.

mod authentication;
mod dispatch;
mod frames;

use crate::admission::{AppAccount, ConnectionAccount, Reservation};
use crate::validator::Validator;
use certda_core::{AppId, ChannelBinding, Refusal, Request, Response, ValidatorIndex};
use certda_net::{
    ClientProgress, ConnectionOwner, Eviction, Permit, RequestMetadata, Service, Session,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

struct ValidatorSession {
    validator: Arc<Validator>,
    connection: Arc<ConnectionAccount>,
    binding: ChannelBinding,
    state: Mutex<SessionState>,
    /// Makes a repairer's `GetNeeds` see the effect of its earlier `StoreFragments`.
    repair_order: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct SessionState {
    apps: BTreeMap<AppId, Arc<AppAccount>>,
    /// The app of `ConnectionOwner::App`, and the result of its `track_connection`.
    owner: Option<(Arc<AppAccount>, Arc<()>)>,
    peer: Option<ValidatorIndex>,
    /// Explains later refusals better than "unknown app" does.
    authentication_refusal: Option<Refusal>,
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
            binding,
            state: Mutex::default(),
            repair_order: tokio::sync::Mutex::default(),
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
            let reservation = Arc::new(match self.try_admit_frame(&metadata) {
                Some(reservation) => reservation,
                None => self.wait_for_admission(metadata).await?,
            });
            self.state.lock().reservation = Arc::downgrade(&reservation);
            Ok(Box::new(reservation) as Permit)
        })
    }

    fn handle_request(
        self: Arc<Self>,
        request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        let (reservation, peer) = {
            let state = self.state.lock();
            (state.reservation.upgrade().unwrap_or_default(), state.peer)
        };
        if let Some(peer) = peer {
            self.validator.links.record_request(peer);
        }
        // Completions have a budget of their own, so that their refusals cannot slow a peer's repair.
        let is_completion = matches!(
            request,
            Request::Complete(_)
                | Request::ProveAncestors { .. }
                | Request::RenewProof { .. }
                | Request::SubmitCertificate { .. }
        );
        Box::pin(async move {
            self.dispatch_request(request, is_one_way, &reservation)
                .await
                .unwrap_or_else(|refusal| {
                    self.charge_refusal(&refusal, reservation.frame_bytes, is_completion);
                    Response::Refused(refusal)
                })
        })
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

    fn get_owner(&self) -> ConnectionOwner {
        self.connection.get_owner()
    }

    fn poll_eviction(&self, context: &mut Context<'_>, progress: ClientProgress) -> Poll<()> {
        let eviction = self.connection.poll_eviction(context, progress);
        eviction.map(|()| {
            self.validator.metrics.evicted_connections.inc();
        })
    }
}

impl ValidatorSession {
    async fn dispatch_request(
        &self,
        request: Request,
        is_one_way: bool,
        reservation: &Reservation,
    ) -> Result<Response, Refusal> {
        let validator = &self.validator;
        match request {
            Request::Authenticate(authentication) => {
                let result = self.authenticate(authentication);
                result.inspect_err(|refusal| {
                    self.state.lock().authentication_refusal = Some(refusal.clone())
                })?;
                Ok(Response::Done)
            }
            Request::Propose(proposal) => {
                let account = self.get_account(proposal.body.subject().app_id()).await?;
                (validator
                    .handle_proposal(&self.connection, &account, proposal)
                    .await)
                    .map(Response::Vote)
            }
            Request::StoreBlob(proposal) => {
                let account = self.get_account(proposal.body.subject().app_id()).await?;
                (validator.store_blob(&self.connection, &account, proposal)).await?;
                Ok(Response::Done)
            }
            Request::Prepare { intent, fragment } => {
                let account = self.get_account(intent.header.app_id).await?;
                (validator.prepare_intent(&self.connection, &account, &intent, fragment)).await?;
                Ok(Response::Done)
            }
            Request::ConfirmIntent(intent) => {
                let account = self.get_account(intent.header.app_id).await?;
                validator.confirm_intent(&account, &intent).await?;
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
                    (validator.accept_certificate(
                        account,
                        certificate,
                        signature_hint,
                        is_one_way,
                    ))
                    .await?;
                }
                Ok(Response::Done)
            }
            // Boxed, so that the futures of the requests above stay small.
            request => Box::pin(self.dispatch_other_request(request, reservation)).await,
        }
    }
}
