//! Carries a response from whichever task has it to the request's connection.

use crate::{Permit, RequestHeader, ResponseHeader, encode_frame};
use certda_core::{AppId, Refusal, Response};
use parking_lot::Mutex;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use tokio::sync::oneshot;

/// Answers one request. If it is dropped unused, the response is [`Refusal::ShuttingDown`].
pub struct Responder {
    is_one_way: bool,
    destination: Option<Destination>,
}

enum Destination {
    Connection(Arc<Outbox>, Origin),
    Task(oneshot::Sender<Response>),
}

/// What a connection needs back with a request's response.
pub(crate) struct Origin {
    pub header: RequestHeader,
    /// The app that the request authenticates.
    pub authenticated_app: Option<AppId>,
    /// Whether the response counts only if the epoch is still that of `header`.
    pub is_bound_to_epoch: bool,
    pub permit: Option<Permit>,
    /// That of the poll which has read the request.
    pub queue_time: Duration,
}

impl Responder {
    /// For a caller without a connection.
    pub fn create_channel(is_one_way: bool) -> (Self, impl Future<Output = Response> + Send) {
        let (sender, receiver) = oneshot::channel();
        let responder = Self {
            is_one_way,
            destination: Some(Destination::Task(sender)),
        };
        let refusal = Response::Refused(Refusal::ShuttingDown);
        (responder, async { receiver.await.unwrap_or(refusal) })
    }

    /// Whether the client expects no response.
    pub fn is_one_way(&self) -> bool {
        self.is_one_way
    }

    pub fn send_response(mut self, response: Response) {
        self.deliver_response(response);
    }

    fn deliver_response(&mut self, response: Response) {
        match self.destination.take() {
            Some(Destination::Connection(outbox, origin)) => {
                outbox.push_response(origin, &response)
            }
            // The receiver is gone if the request was cancelled.
            Some(Destination::Task(sender)) => drop(sender.send(response)),
            None => {}
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.destination.is_some() {
            self.deliver_response(Response::Refused(Refusal::ShuttingDown));
        }
    }
}

pub(crate) struct FinishedRequest {
    /// `authenticated_app` is `None` if the authentication was refused.
    pub origin: Origin,
    /// `None` for a one-way request.
    pub frame: Option<Vec<u8>>,
}

/// The responses that a connection's task has not taken yet.
#[derive(Default)]
pub(crate) struct Outbox(Mutex<OutboxState>);

#[derive(Default)]
struct OutboxState {
    requests: Vec<FinishedRequest>,
    /// `None` while the connection's task runs, since it takes the responses before it sleeps.
    waker: Option<Waker>,
    is_closed: bool,
}

impl Outbox {
    pub fn create_responder(self: &Arc<Self>, origin: Origin) -> Responder {
        Responder {
            is_one_way: origin.header.is_one_way,
            destination: Some(Destination::Connection(self.clone(), origin)),
        }
    }

    fn push_response(&self, mut origin: Origin, response: &Response) {
        let header = origin.header;
        let frame = (!header.is_one_way)
            .then(|| encode_frame(ResponseHeader::new(header.request_id), response));
        (origin.authenticated_app).take_if(|_| !matches!(response, Response::Done));
        let mut state = self.0.lock();
        if !state.is_closed {
            state.requests.push(FinishedRequest { origin, frame });
            let waker = state.waker.take();
            drop(state);
            waker.into_iter().for_each(Waker::wake);
        }
    }

    /// The next response wakes `waker`, if there is one.
    pub fn take_responses(&self, waker: Option<&Waker>) -> Vec<FinishedRequest> {
        let mut state = self.0.lock();
        state.waker = waker.cloned();
        std::mem::take(&mut state.requests)
    }

    /// Later responses are discarded at once, with their permits.
    pub fn close(&self) {
        let closed = OutboxState {
            is_closed: true,
            ..OutboxState::default()
        };
        let previous = std::mem::replace(&mut *self.0.lock(), closed);
        drop(previous);
    }
}
