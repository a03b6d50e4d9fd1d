//! One request to many validators: encoded once, and answered into one queue without a future for each.

use crate::CallError;
use crate::link::Link;
use crate::poll_schedule::{Broadcast, PollSchedule};
use borsh::BorshSerialize;
use certda_core::{Fragment, Request, Response, ValidatorIndex, encode};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::time::Instant;

/// A request without a fragment, and its encoding.
pub struct SharedRequest {
    request: Request,
    has_fragment_field: bool,
    payload: OnceLock<Vec<u8>>,
}

impl SharedRequest {
    /// Discards the fragment of `request`, since each validator gets its own.
    pub fn new(mut request: Request) -> Self {
        Self {
            has_fragment_field: request.get_fragment_mut().map(Option::take).is_some(),
            request,
            payload: OnceLock::new(),
        }
    }

    pub fn request(&self) -> &Request {
        &self.request
    }

    /// The request as its receiver decodes it.
    pub fn attach_fragment(&self, fragment: Option<Fragment>) -> Request {
        let mut request = self.request.clone();
        if let Some(field) = request.get_fragment_mut() {
            *field = fragment;
        }
        request
    }

    /// Encodes as [`Self::attach_fragment`] does, without encoding the request again.
    pub(crate) fn create_payload(&self, fragment: Option<Fragment>) -> SharedPayload<'_> {
        let encoding = self.payload.get_or_init(|| encode(&self.request));
        let fragment = fragment.filter(|_| self.has_fragment_field);
        SharedPayload { encoding, fragment }
    }
}

pub(crate) struct SharedPayload<'a> {
    encoding: &'a [u8],
    fragment: Option<Fragment>,
}

impl BorshSerialize for SharedPayload<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match (self.encoding, &self.fragment) {
            // The last byte is the `None` that the fragment replaces.
            ([prefix @ .., _], Some(_)) => {
                writer.write_all(prefix)?;
                self.fragment.serialize(writer)
            }
            (encoding, _) => writer.write_all(encoding),
        }
    }
}

/// Names one request among those whose replies share a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyTag {
    pub validator: ValidatorIndex,
    pub attempt: u32,
}

#[derive(Debug)]
pub struct Reply {
    pub tag: ReplyTag,
    pub received_at: Instant,
    /// How long the request has waited for the validator's CPU, as that reports it.
    pub queue_time: Duration,
    /// Never `Ok(Response::Refused(_))`.
    pub result: Result<Response, CallError>,
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Each with its index in `Replies::link_calls`.
    replies: Vec<(usize, Reply)>,
    wake_count: usize,
    waker: Option<Waker>,
    /// The replies beyond `wake_count` that must arrive before a delay costs latency.
    slack_count: usize,
    /// Set by the first request that a pool sends.
    pub broadcast: Option<Broadcast>,
}

impl Inbox {
    /// The replies that must still arrive before a delay costs latency. `None` if no task waits.
    pub fn count_missing_replies(&self) -> Option<usize> {
        let count = self.wake_count.saturating_sub(self.replies.len());
        (self.waker.as_ref()).map(|_| count.saturating_add(self.slack_count))
    }
}

/// Where a link puts one reply.
pub(crate) struct ReplySender {
    inbox: Arc<Mutex<Inbox>>,
    tag: ReplyTag,
    index: usize,
}

impl ReplySender {
    pub fn send_reply(self, result: Result<Response, CallError>, queue_time: Duration) {
        let (is_error, mut inbox) = (result.is_err(), self.inbox.lock());
        let reply = create_reply(self.tag, result, queue_time);
        if let Some(broadcast) = &mut inbox.broadcast {
            broadcast.record_reply(reply.received_at);
        }
        inbox.replies.push((self.index, reply));
        if (is_error || inbox.replies.len() >= inbox.wake_count)
            && let Some(waker) = inbox.waker.take()
        {
            drop(inbox);
            waker.wake();
        }
    }
}

fn create_reply(tag: ReplyTag, result: Result<Response, CallError>, queue_time: Duration) -> Reply {
    Reply {
        tag,
        received_at: Instant::now(),
        queue_time,
        result,
    }
}

/// The replies to [`Transport::send`](crate::Transport::send). Dropping it discards the outstanding
/// ones, but withdraws no request.
#[derive(Default)]
pub struct Replies {
    inbox: Arc<Mutex<Inbox>>,
    /// The link and the request id, until the reply is taken.
    link_calls: Vec<Option<(Arc<Link>, u64)>>,
    /// The pool's schedule, and until when the requests may wait for others.
    schedule: Option<(Arc<PollSchedule>, Option<Instant>)>,
    /// Those of a transport that has only futures.
    future_calls: FuturesUnordered<BoxFuture<'static, Reply>>,
}

impl Replies {
    pub fn add_future(
        &mut self,
        tag: ReplyTag,
        call: impl Future<Output = Result<Response, CallError>> + Send + 'static,
    ) {
        self.add_future_with_queue_time(tag, call, Duration::ZERO);
    }

    /// For a transport that models its validators' queues.
    pub fn add_future_with_queue_time(
        &mut self,
        tag: ReplyTag,
        call: impl Future<Output = Result<Response, CallError>> + Send + 'static,
        queue_time: Duration,
    ) {
        let reply = call.map(move |result| create_reply(tag, result, queue_time));
        self.future_calls.push(reply.boxed());
    }

    /// Lets replies wait for a few milliseconds to share a wake-up, until `slack_count` more have
    /// arrived than [`Self::poll_replies`] asks for.
    pub fn set_slack(&self, slack_count: usize) {
        self.inbox.lock().slack_count = slack_count;
    }

    /// Returns until when a request may wait to share a system call.
    pub(crate) fn join_schedule(&mut self, schedule: &Arc<PollSchedule>) -> Option<Instant> {
        let join = || (schedule.clone(), schedule.add_broadcast(&self.inbox));
        self.schedule.get_or_insert_with(join).1
    }

    /// `send` queues the request on `link`, and returns its id.
    pub(crate) fn add_link_call(
        &mut self,
        tag: ReplyTag,
        link: &Arc<Link>,
        send: impl FnOnce(ReplySender) -> Result<u64, CallError>,
    ) {
        let (inbox, index) = (self.inbox.clone(), self.link_calls.len());
        match send(ReplySender { inbox, tag, index }) {
            Ok(request_id) => self.link_calls.push(Some((link.clone(), request_id))),
            Err(error) => {
                self.link_calls.push(None);
                let reply = create_reply(tag, Err(error), Duration::ZERO);
                self.inbox.lock().replies.push((index, reply));
            }
        }
    }

    /// Takes the replies that have arrived, if there are any. Otherwise the task is woken by an
    /// error or by `wake_count` replies, and may be woken sooner.
    pub fn poll_replies(
        &mut self,
        context: &mut Context<'_>,
        wake_count: usize,
    ) -> Poll<Vec<Reply>> {
        let mut inbox = self.inbox.lock();
        let mut replies = Vec::with_capacity(inbox.replies.len());
        for (index, reply) in inbox.replies.drain(..) {
            self.link_calls[index] = None;
            replies.push(reply);
        }
        inbox.wake_count = wake_count;
        inbox.waker = replies.is_empty().then(|| context.waker().clone());
        drop(inbox);
        if let Some((schedule, _)) = self.schedule.as_ref().filter(|_| replies.is_empty()) {
            schedule.limit_pause(&self.inbox);
        }
        while let Poll::Ready(Some(reply)) = self.future_calls.poll_next_unpin(context) {
            replies.push(reply);
        }
        match replies.is_empty() {
            true => Poll::Pending,
            false => Poll::Ready(replies),
        }
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        if let Some((schedule, _)) = &self.schedule {
            schedule.remove_broadcast(&self.inbox);
        }
        for (link, request_id) in self.link_calls.iter().flatten() {
            link.abandon_call(*request_id);
        }
    }
}
