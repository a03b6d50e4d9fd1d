//! Sends one request to every validator, and repeats it until a quorum has answered.

use super::WriteError;
use super::context::Context;
use super::dispersal::Answer;
use super::vote_request::{Attachments, VoteRequest, VoteRequests};
use certda_core::{Refusal, Request, Response};
use certda_net::CallError;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

pub(super) struct QuorumCall {
    pub context: Arc<Context>,
    pub requests: VoteRequests,
    request: Request,
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
    responses: BTreeMap<usize, Option<Response>>,
    /// When `responses` are discarded, so that those which lost disks erase never add up (S4).
    expires_at: Instant,
}

pub(super) enum CallEvent {
    /// `None` is for a validator of an earlier release, which does not know the request.
    Quorum(Vec<Option<Response>>),
    /// Unverified.
    Refusal(Refusal),
}

impl QuorumCall {
    /// Queues the first requests, so that each validator gets consecutive calls in order.
    pub fn start(context: &Arc<Context>, request: Request) -> Self {
        let thresholds = context.thresholds();
        let create_request = |_| VoteRequest::new(Attachments::default(), Instant::now());
        let requests = thresholds.validator_indexes().map(create_request).collect();
        let mut call = Self {
            context: context.clone(),
            requests: VoteRequests::new(thresholds, requests),
            request,
            answers: FuturesUnordered::new(),
            responses: BTreeMap::new(),
            expires_at: context.compute_vote_deadline(),
        };
        call.send_due_requests();
        call
    }

    /// Fails if more than `f` validators give one permanent reason.
    pub async fn receive_event(&mut self) -> Result<CallEvent, WriteError> {
        while self.responses.len() < self.context.thresholds().quorum() {
            if let reason_code @ Some(_) = self.requests.find_permanent_refusal() {
                return Err(self.requests.create_error(reason_code));
            }
            let answer = match self.answers.next().now_or_never().flatten() {
                None => self.wait_for_answer().await,
                answer => answer,
            };
            if Instant::now() >= self.expires_at {
                self.discard_responses();
            } else if let Some(refusal) = answer.and_then(|answer| self.handle_answer(answer)) {
                return Ok(CallEvent::Refusal(refusal));
            }
        }
        let responses = std::mem::take(&mut self.responses);
        Ok(CallEvent::Quorum(responses.into_values().collect()))
    }

    async fn wait_for_answer(&mut self) -> Option<Answer> {
        let wake_at = self.send_due_requests();
        tokio::select! {
            biased;
            Some(answer) = self.answers.next() => Some(answer),
            () = sleep_until(wake_at) => None,
        }
    }

    /// Returns when the next one is due.
    fn send_due_requests(&mut self) -> Instant {
        let (now, mut requests) = (Instant::now(), self.requests.lock());
        let validators = self.context.thresholds().validator_indexes();
        for (validator, request) in validators.zip(requests.iter_mut()) {
            if request.due_at().is_some_and(|due_at| due_at <= now) {
                let (attempt, _) = request.begin_attempt(now);
                let response = self.context.client.transport.call(validator, &self.request);
                let answer = response.map(move |result| (validator, attempt, result));
                self.answers.push(answer.boxed());
            }
        }
        (requests.iter().filter_map(VoteRequest::due_at)).fold(self.expires_at, Instant::min)
    }

    fn discard_responses(&mut self) {
        self.answers.clear();
        self.responses.clear();
        self.expires_at = self.context.compute_vote_deadline();
        for request in self.requests.lock().iter_mut() {
            request.handle_new_timestamp(Instant::now());
        }
    }

    fn handle_answer(&mut self, (validator, attempt, result): Answer) -> Option<Refusal> {
        let request = &mut self.requests.lock()[validator.to_usize()];
        let error = match result {
            // A wrong response counts too, since a liar could as well answer correctly and forget.
            Ok(_) | Err(CallError::Refused(Refusal::MalformedRequest { .. })) => {
                request.handle_vote();
                self.responses.insert(validator.to_usize(), result.ok());
                return None;
            }
            Err(error) => error,
        };
        request.handle_error(attempt, error.clone(), Instant::now());
        let CallError::Refused(refusal) = error else {
            return None;
        };
        if let Refusal::MissingPredecessor { .. } = refusal
            && let Some(head) = self.context.submissions.get_last_submitted_state()
        {
            (self.context.client.transport).notify(validator, &Request::from_certificate(head));
        }
        Some(refusal)
    }
}
