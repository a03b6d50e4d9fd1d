//! The requests of an ordinary write. They need no future, unless they have to wait.

use super::ValidatorSession;
use super::authentication::AuthenticatedApp;
use crate::answers::AppRequest;
use crate::voting::Decision;
use certda_core::{AppId, Refusal, Request, Response};
use certda_net::Responder;
use futures::future::BoxFuture;
use std::sync::Arc;
use tokio::time::Instant;

/// The app of `request`, if that is a step of a write.
pub(super) fn find_writing_app(request: &Request) -> Option<AppId> {
    match request {
        Request::Propose(proposal) | Request::StoreBlob(proposal) => {
            Some(proposal.body.subject().app_id())
        }
        Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) => {
            Some(intent.header.app_id)
        }
        Request::SubmitCertificate { certificate, .. } => Some(certificate.subject.app_id()),
        _ => None,
    }
}

impl ValidatorSession {
    /// The app is that of [`find_writing_app`], and a submission is one-way.
    pub(super) fn start_write(
        self: Arc<Self>,
        AuthenticatedApp {
            account, key_rank, ..
        }: AuthenticatedApp,
        request: Request,
        responder: Responder,
        frame_bytes: usize,
    ) -> Option<BoxFuture<'static, ()>> {
        let (validator, connection) = (&self.validator, &self.connection);
        let arrived_at = Instant::now();
        let started = match request {
            // Only the connection's key vouches for an intent, and a later key's round is no secret.
            Request::Prepare { intent, .. } | Request::ConfirmIntent(intent)
                if intent.round.get_key_rank() > key_rank =>
            {
                let app_id = account.app_id;
                Err(Refusal::InvalidAppSignature { app_id })
            }
            Request::Prepare { intent, fragment } => {
                validator.start_preparation(connection, &account, *intent, fragment)
            }
            Request::ConfirmIntent(intent) => validator.start_confirmation(&account, *intent),
            Request::Propose(proposal) => validator.start_proposal(connection, &account, proposal),
            Request::StoreBlob(proposal) => {
                validator.start_blob_storage(connection, &account, proposal)
            }
            Request::SubmitCertificate {
                certificate,
                signature_hint,
            } => match validator.submit_certificate(&account, certificate, signature_hint, None) {
                Ok(()) => {
                    responder.send_response(Response::Done);
                    return None;
                }
                Err(refusal) => Err(refusal),
            },
            _ => Err(Refusal::MalformedRequest {
                cause: "the request is not a write".to_owned(),
            }),
        };
        let (kind, decision) = match started {
            Ok(started) => started,
            Err(refusal) => {
                self.refuse_write(responder, refusal, frame_bytes);
                return None;
            }
        };
        let request = AppRequest {
            account,
            responder,
            kind,
            arrived_at,
        };
        match decision {
            Decision::Accepted(position) => {
                validator.answer_after_sync(position, request);
                None
            }
            Decision::Pending(position) => Some(Box::pin(async move {
                match position.await {
                    Ok(position) => self.validator.answer_after_sync(position, request),
                    Err(refusal) => self.refuse_write(request.responder, refusal, frame_bytes),
                }
            })),
        }
    }

    fn refuse_write(&self, responder: Responder, refusal: Refusal, frame_bytes: usize) {
        self.charge_refusal(&refusal, frame_bytes, false);
        responder.send_response(Response::Refused(refusal));
    }
}
