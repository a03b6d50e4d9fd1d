//! The server's end of one connection.
//!
//! One task reads the frames, polls the futures of the requests that wait, and writes the responses.
//! So a request costs no spawn, and responses that are ready together share one write.

use crate::channel::{Channel, SendQueue};
use crate::connection_table::Registration;
use crate::epoch_check::ConnectionEpoch;
use crate::header_check::AppTable;
use crate::heartbeat::HeartbeatSender;
use crate::responder::{FinishedRequest, Origin, Outbox};
use crate::wake_timer::WakeTimer;
use crate::{
    ClientProgress, FrameDecoder, FrameEvent, Permit, RequestHeader, ResponseHeader, ServerLimits,
    Session, check_request_epoch, classify_request, encode_frame, is_bound_to_epoch, poll_once,
    prefetch_value,
};
use certda_core::{Refusal, Request, Response};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use tokio::time::{Instant, Sleep, sleep_until, timeout};

/// Bounds the headers and TLS records that one wake-up handles, so that other tasks run too.
const MAX_STEPS_PER_POLL: usize = 32;
/// While more response bytes than this wait for the socket, the connection is not read.
const MAX_QUEUED_RESPONSE_BYTES: usize = 1 << 20;
/// A larger payload is allocated at once when it is admitted. Growing it would copy it repeatedly,
/// and leave the smaller buffers with the allocator.
const MAX_GROWING_PAYLOAD_BYTES: usize = 64 << 10;
/// Fewer bytes do not count as progress, so that a trickle cannot hold a permit for long.
const PROGRESS_BYTES: u64 = 16 << 10;
/// How long a closing connection waits for the client to read the last responses and close.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

enum Input {
    /// Between frames, or inside a header.
    Header,
    Admission(RequestHeader, BoxFuture<'static, Result<Permit, Refusal>>),
    Payload(Permit),
    /// No further request is read. Those in flight are still answered.
    Closed,
}

/// Tracks whether one direction of the connection is stalled by the client.
#[derive(Default)]
struct Progress {
    /// The byte count and the time at which the current wait started.
    checkpoint: Option<(u64, Instant)>,
}

impl Progress {
    /// Returns the start of the current wait.
    fn update_checkpoint(&mut self, is_waiting: bool, byte_count: u64) -> Option<Instant> {
        self.checkpoint = is_waiting.then(|| {
            self.checkpoint
                .filter(|(start_count, _)| byte_count - start_count < PROGRESS_BYTES)
                .unwrap_or_else(|| (byte_count, Instant::now()))
        });
        self.checkpoint.map(|(_, start)| start)
    }
}

pub(crate) struct ServerConnection {
    channel: Channel,
    session: Arc<dyn Session>,
    registration: Registration,
    limits: ServerLimits,
    decoder: FrameDecoder<RequestHeader>,
    apps: AppTable,
    epoch: ConnectionEpoch,
    input: Input,
    /// The requests whose responses are not in `responses` yet.
    unanswered_count: usize,
    waiting_requests: FuturesUnordered<BoxFuture<'static, ()>>,
    outbox: Arc<Outbox>,
    responses: SendQueue,
    read_bytes: u64,
    read_progress: Progress,
    write_progress: Progress,
    timer: Option<Pin<Box<Sleep>>>,
    heartbeat_sender: HeartbeatSender,
    /// How long the task has waited in the run queue before the current poll.
    queue_time: Duration,
}

impl ServerConnection {
    pub fn new(
        channel: Channel,
        session: Arc<dyn Session>,
        registration: Registration,
        limits: ServerLimits,
        epoch: ConnectionEpoch,
    ) -> Self {
        Self {
            heartbeat_sender: HeartbeatSender::default(),
            channel,
            session,
            registration,
            limits,
            decoder: FrameDecoder::default(),
            apps: AppTable::default(),
            epoch,
            input: Input::Header,
            unanswered_count: 0,
            waiting_requests: FuturesUnordered::new(),
            outbox: Arc::default(),
            responses: SendQueue::default(),
            read_bytes: 0,
            read_progress: Progress::default(),
            write_progress: Progress::default(),
            timer: None,
            queue_time: Duration::ZERO,
        }
    }

    /// The future must stay on the task that polls it first.
    pub async fn serve(mut self: Box<Self>) -> io::Result<()> {
        let timer = poll_fn(|context| Poll::Ready(WakeTimer::new(context.waker().clone()))).await;
        let waker = Waker::from(timer.clone());
        let result = poll_fn(|_| {
            self.queue_time = timer.take_queue_time();
            self.poll_connection(&mut Context::from_waker(&waker))
        })
        .await;
        let mut requests = std::mem::take(&mut self.waiting_requests);
        if result.is_ok() {
            return Box::pin(self.close_gracefully()).await;
        }
        self.outbox.close();
        drop(self);
        while requests.next().await.is_some() {}
        result
    }

    fn close_gracefully(self) -> impl Future<Output = io::Result<()>> {
        // The registration is kept, because the descriptor is still in use.
        let (channel, registration) = (self.channel, self.registration);
        async move {
            tokio::select! {
                biased;
                () = poll_fn(|context| registration.poll_eviction(context)) => Ok(()),
                result = timeout(LINGER_TIMEOUT, channel.close_gracefully()) => result?,
            }
        }
    }

    /// Ready with `Ok` once the input is closed and every response is written.
    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        prefetch_value(self);
        self.registration.prefetch_flags();
        prefetch_value(&*self.outbox);
        prefetch_value(&*self.session);
        self.session.prefetch_state();
        if self.registration.poll_eviction(context).is_ready() {
            return Poll::Ready(Err(io::Error::other("evicted")));
        }
        if self.registration.is_draining() || self.epoch.has_outdated_peer() {
            self.input = Input::Closed;
        }
        let (read_bytes, written_bytes) = (self.read_bytes, self.channel.written_bytes());
        self.collect_responses(None);
        self.read_requests(context)?;
        let was_saturated = self.is_saturated();
        while !self.waiting_requests.is_empty()
            && self.waiting_requests.poll_next_unpin(context).is_ready()
        {}
        self.collect_responses(Some(context.waker()));
        let is_flushed = self
            .channel
            .poll_flush(context, &mut self.responses)?
            .is_ready();
        if was_saturated && !self.is_saturated() {
            context.waker().wake_by_ref();
        }
        let is_idle = is_flushed && self.unanswered_count == 0;
        if is_idle && matches!(self.input, Input::Closed) {
            return Poll::Ready(Ok(()));
        }
        self.registration.set_busy(!is_idle);
        self.registration.set_owner(self.session.get_owner());
        let mut progress = ClientProgress {
            moved_bytes: self.channel.written_bytes() - written_bytes,
            is_waiting: self.channel.has_unwritten_ciphertext(),
        };
        if !progress.is_waiting {
            progress.moved_bytes += self.read_bytes - read_bytes;
            progress.is_waiting = self.is_awaiting_input();
        }
        if self.session.poll_eviction(context, progress).is_ready() {
            return Poll::Ready(Err(io::Error::other("evicted for holding buffers")));
        }
        // Sent last, so that its bytes do not count as the client's progress.
        self.send_due_heartbeat(context)?;
        self.poll_stall(context).map(Err)
    }

    fn send_due_heartbeat(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let has_requests = self.unanswered_count > 0 || !matches!(self.input, Input::Header);
        self.registration.set_has_requests(has_requests);
        let (channel, queue) = (&mut self.channel, &mut self.responses);
        if (self.heartbeat_sender).queue_due_heartbeat(channel, has_requests, queue)
            && !channel.write_batch(queue)?
        {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn is_awaiting_input(&self) -> bool {
        matches!(self.input, Input::Header | Input::Payload(_))
            && self.decoder.is_inside_frame()
            && !self.is_saturated()
    }

    /// Whether the next frame has to wait for earlier requests.
    fn is_saturated(&self) -> bool {
        matches!(self.input, Input::Header)
            && (self.unanswered_count + self.responses.frame_count()
                >= self.limits.max_requests_in_flight
                || self.responses.byte_count() > MAX_QUEUED_RESPONSE_BYTES)
    }

    fn read_requests(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        for _ in 0..MAX_STEPS_PER_POLL {
            if self.is_saturated() {
                return Ok(());
            }
            let step = match &mut self.input {
                Input::Closed => return Ok(()),
                Input::Header | Input::Payload(_) => self.poll_frame(context)?,
                Input::Admission(header, admission) => {
                    let header = *header;
                    let admission = admission.poll_unpin(context);
                    admission.map(|result| match result {
                        Ok(permit) => self.start_payload(header, permit),
                        Err(refusal) => {
                            if !header.is_one_way {
                                let header = ResponseHeader::new(header.request_id);
                                let frame = encode_frame(header, &Response::Refused(refusal));
                                self.responses.push_frame(frame, None);
                            }
                            self.input = Input::Closed;
                        }
                    })
                }
            };
            if step.is_pending() {
                return Ok(());
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Consumes input up to the end of a header, a payload or a TLS record.
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut plaintext: &[u8] = &[];
        if self.decoder.needs_input() {
            match ready!(self.channel.poll_plaintext(context)) {
                Ok(bytes) => plaintext = bytes,
                // A client that has only closed its own direction still gets its responses.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    self.input = Input::Closed;
                    return Poll::Ready(Ok(()));
                }
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        let mut rest = plaintext;
        let event = self.decoder.decode_event(&mut rest);
        let consumed_bytes = plaintext.len() - rest.len();
        match event.map_err(io::Error::other)? {
            Some(FrameEvent::Header(header)) => {
                let metadata = self.apps.resolve_header(&header);
                match self.session.admit_frame_now(&metadata) {
                    Some(permit) => self.start_payload(header, permit),
                    None => {
                        let admission = self.session.clone().admit_frame(metadata);
                        self.input = Input::Admission(header, admission);
                    }
                }
            }
            Some(FrameEvent::Payload(header, payload)) => {
                let request = self.apps.decode_request(&header, payload);
                self.start_request(header, request);
            }
            None => {}
        }
        self.channel.consume_plaintext(consumed_bytes);
        self.read_bytes += consumed_bytes as u64;
        Poll::Ready(Ok(()))
    }

    fn start_payload(&mut self, header: RequestHeader, permit: Permit) {
        if header.payload_bytes as usize > MAX_GROWING_PAYLOAD_BYTES {
            self.decoder.reserve_payload(usize::MAX);
        }
        self.input = Input::Payload(permit);
    }

    fn start_request(&mut self, header: RequestHeader, request: Result<Request, Refusal>) {
        self.read_progress = Progress::default();
        let permit = match std::mem::replace(&mut self.input, Input::Header) {
            Input::Payload(permit) => Some(permit),
            _ => None,
        };
        let request = request.and_then(|request| self.epoch.admit_request(&header, request));
        let authenticated_app = match &request {
            Ok(request @ Request::Authenticate(_)) => classify_request(request).1,
            _ => None,
        };
        let responder = self.outbox.create_responder(Origin {
            header,
            authenticated_app,
            is_bound_to_epoch: request.as_ref().is_ok_and(is_bound_to_epoch),
            permit,
            queue_time: self.queue_time,
        });
        self.unanswered_count += 1;
        let session = self.session.clone();
        let remainder = match request {
            Ok(request) => session.start_request(request, responder),
            Err(refusal) => {
                let response = session.handle_malformed_frame(refusal);
                Some(
                    response
                        .map(|response| responder.send_response(response))
                        .boxed(),
                )
            }
        };
        // `FuturesUnordered` does not promise a first poll before the next frame. It polls the
        // future again, with a real waker, before this task sleeps.
        self.waiting_requests.extend(remainder.and_then(poll_once));
        self.collect_responses(None);
    }

    /// Queues the finished requests' responses. The next one wakes `waker`, if there is one.
    fn collect_responses(&mut self, waker: Option<&Waker>) {
        for FinishedRequest { origin, frame } in self.outbox.take_responses(waker) {
            self.unanswered_count -= 1;
            if let Some(app_id) = origin.authenticated_app {
                self.apps.insert_app(origin.header.app_index, app_id);
            }
            if let Some(mut frame) = frame {
                if origin.is_bound_to_epoch
                    && let Err(refusal) =
                        check_request_epoch(origin.header.epoch, self.epoch.get_latest())
                {
                    let header = ResponseHeader::new(origin.header.request_id);
                    frame = encode_frame(header, &Response::Refused(refusal));
                }
                let queue_time = origin.queue_time + self.queue_time;
                ResponseHeader::overwrite_queue_time(&mut frame, queue_time);
                self.responses.push_frame(frame, origin.permit);
            }
        }
    }

    /// Ready once the client has stalled a frame or the responses for the progress timeout.
    fn poll_stall(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let awaits_input = self.is_awaiting_input();
        let read_start = self
            .read_progress
            .update_checkpoint(awaits_input, self.read_bytes);
        let write_start = self.write_progress.update_checkpoint(
            self.channel.has_unwritten_ciphertext(),
            self.channel.written_bytes(),
        );
        // An armed timer is left alone until it fires, so most messages never touch it.
        let Some(start) = read_start.into_iter().chain(write_start).min() else {
            return Poll::Pending;
        };
        let progress_timeout = self.limits.progress_timeout;
        let deadline = start + progress_timeout;
        let timer = self
            .timer
            .get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        while timer.deadline() < deadline {
            ready!(timer.poll_unpin(context));
            timer.as_mut().reset(deadline);
        }
        ready!(timer.poll_unpin(context));
        let message = format!("fewer than {PROGRESS_BYTES} bytes moved in {progress_timeout:?}");
        Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, message))
    }
}
