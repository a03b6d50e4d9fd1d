//! A writer's transport that reports its intents and signatures, and stops at a [`Breakpoint`].

use super::messages::{Breakpoint, Event, Step};
use certda_core::{
    Credential, ProposalBody, Request, Response, StateHeader, ValidatorIndex, encode,
};
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::{BoxFuture, FutureExt, pending};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};

/// A breakpoint is reported once its receivers have answered, or after this long.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(150);

type Answer = BoxFuture<'static, Result<Response, CallError>>;

pub(super) struct BreakpointTransport {
    transport: SharedTransport,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_in_takeover: bool,
    printed_headers: BTreeSet<(Step, StateHeader)>,
    breakpoint: Option<ActiveBreakpoint>,
    delayed_requests: Vec<DelayedRequest>,
}

struct ActiveBreakpoint {
    breakpoint: Breakpoint,
    /// Of the distinct requests of its step, up to the one that it stops at.
    keys: Vec<Vec<u8>>,
    /// Has a permit for each answer of a receiver.
    answers: Arc<Semaphore>,
}

struct DelayedRequest {
    validator: ValidatorIndex,
    request: Request,
    /// `None` for a one-way request.
    answer: Option<oneshot::Sender<Answer>>,
}

enum Decision {
    Send,
    Delay,
    /// The request is the breakpoint's.
    SendLast {
        answers: Arc<Semaphore>,
        drops_answer: bool,
    },
}

impl ActiveBreakpoint {
    fn decide_request(
        &mut self,
        validator: ValidatorIndex,
        request: Option<(Step, Vec<u8>)>,
    ) -> Decision {
        let breakpoint = &self.breakpoint;
        let key = request.and_then(|(step, key)| (step == breakpoint.step).then_some(key));
        if let Some(key) = &key
            && self.keys.len() <= breakpoint.skip_count
            && !self.keys.contains(key)
        {
            self.keys.push(key.clone());
            if self.keys.len() > breakpoint.skip_count {
                let (id, answers) = (breakpoint.id, self.answers.clone());
                let count = u32::try_from(breakpoint.receivers.len()).unwrap_or(u32::MAX);
                tokio::spawn(async move {
                    drop(tokio::time::timeout(ANSWER_TIMEOUT, answers.acquire_many(count)).await);
                    Event::BreakpointHit(id).print_line();
                });
            }
        }
        match self.keys.get(breakpoint.skip_count) {
            _ if breakpoint.excluded.contains(&validator) => Decision::Delay,
            None => Decision::Send,
            last if last == key.as_ref() && breakpoint.receivers.contains(&validator) => {
                Decision::SendLast {
                    answers: self.answers.clone(),
                    drops_answer: breakpoint.drops_answers,
                }
            }
            Some(_) => Decision::Delay,
        }
    }
}

impl State {
    /// Returns its step, and a key that is equal for its copies to all validators.
    fn record_request(&mut self, request: &Request) -> Option<(Step, Vec<u8>)> {
        let is_in_takeover = self.is_in_takeover;
        let (step, header) = match request {
            Request::Prepare { intent, .. } => (Step::Prepare, intent.header),
            Request::ConfirmIntent(intent) if is_in_takeover => {
                (Step::ConfirmCandidate, intent.header)
            }
            Request::ConfirmIntent(intent) => (Step::Confirm, intent.header),
            Request::Propose(proposal) => match &proposal.body {
                ProposalBody::Blob(blob) => return Some((Step::PostBlob, encode(&blob.blob_id))),
                ProposalBody::State(state) if is_in_takeover => {
                    (Step::ProposeCandidate, *state.header())
                }
                ProposalBody::State(state) => (Step::Propose, *state.header()),
            },
            Request::SubmitCertificate { certificate, .. } => {
                (Step::Submit, *certificate.subject.state_header()?)
            }
            Request::PromiseRound(round) => {
                self.is_in_takeover = true;
                return Some((Step::Promise, encode(round)));
            }
            Request::AcceptMark { mark, .. } => {
                self.is_in_takeover = false;
                return Some((Step::Mark, encode(mark)));
            }
            Request::StoreBlob(proposal) if is_in_takeover => {
                return Some((Step::StoreCandidate, encode(&proposal.body.subject())));
            }
            Request::GetFragments { blob_ids } if is_in_takeover => {
                return Some((Step::RetrieveCandidate, encode(blob_ids)));
            }
            Request::GetStates { from, .. } => return Some((Step::ReadStates, encode(from))),
            _ => return None,
        };
        if self.printed_headers.insert((step, header)) {
            let summary = (&header).into();
            match step {
                Step::Prepare | Step::Confirm => Event::Announced(summary).print_line(),
                Step::Propose | Step::ProposeCandidate => Event::Signed(summary).print_line(),
                _ => {}
            }
        }
        Some((step, encode(&header)))
    }

    fn decide_request(&mut self, validator: ValidatorIndex, request: &Request) -> Decision {
        if matches!(request, Request::PromiseRound(_)) {
            self.printed_headers.clear();
        }
        let request = self.record_request(request);
        let breakpoint = self.breakpoint.as_mut();
        let decision = breakpoint.map(|own| own.decide_request(validator, request));
        // The requests to one validator keep their order.
        match (self.delayed_requests.iter()).any(|own| own.validator == validator) {
            true => Decision::Delay,
            false => decision.unwrap_or(Decision::Send),
        }
    }
}

impl BreakpointTransport {
    pub fn new(transport: SharedTransport) -> Self {
        let state = Mutex::default();
        Self { transport, state }
    }

    pub fn set_breakpoint(&self, breakpoint: Breakpoint) {
        self.state.lock().breakpoint = Some(ActiveBreakpoint {
            breakpoint,
            keys: Vec::new(),
            answers: Arc::new(Semaphore::new(0)),
        });
    }

    /// Without `sends_delayed_requests`, they fail as on a lost connection.
    pub fn remove_breakpoint(&self, sends_delayed_requests: bool) {
        let mut state = self.state.lock();
        state.breakpoint = None;
        for delayed in state.delayed_requests.drain(..) {
            let (validator, request) = (delayed.validator, &delayed.request);
            match delayed.answer {
                _ if !sends_delayed_requests => {}
                Some(answer) => drop(answer.send(self.transport.call(validator, request))),
                None => self.transport.notify(validator, request),
            }
        }
    }
}

impl Transport for BreakpointTransport {
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(&self, validator: ValidatorIndex, request: &Request) -> Answer {
        let mut state = self.state.lock();
        match state.decide_request(validator, request) {
            Decision::Send => self.transport.call(validator, request),
            Decision::SendLast {
                answers,
                drops_answer,
            } => {
                let answer = self.transport.call(validator, request);
                Box::pin(async move {
                    let result = answer.await;
                    answers.add_permits(1);
                    if drops_answer {
                        pending::<()>().await;
                    }
                    result
                })
            }
            Decision::Delay => {
                let (sender, receiver) = oneshot::channel();
                state.delayed_requests.push(DelayedRequest {
                    validator,
                    request: request.clone(),
                    answer: Some(sender),
                });
                let cause = "dropped at a breakpoint".to_owned();
                async {
                    receiver
                        .await
                        .or(Err(CallError::Unreachable { cause }))?
                        .await
                }
                .boxed()
            }
        }
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        let mut state = self.state.lock();
        match state.decide_request(validator, request) {
            Decision::Delay => state.delayed_requests.push(DelayedRequest {
                validator,
                request: request.clone(),
                answer: None,
            }),
            _ => self.transport.notify(validator, request),
        }
    }

    fn received_bytes(&self) -> u64 {
        self.transport.received_bytes()
    }
}
