//! A client's relation to one validator: the request queue, connection attempts and backoff.
//!
//! A task exists only while the link is connecting or connected. It sleeps through a healthy write:
//! the caller writes to the socket, and the pool's poller reads from it. After a failure, the first request
//! past the backoff starts the next attempt, so idle clients do not poll a validator that is down.

use crate::channel::{Channel, SendQueue};
use crate::channel_socket::PolledSocket;
use crate::client_connection::{
    ClientConnection, IndexedCredential, PendingCall, PendingCalls, decode_payload,
    get_principal_key,
};
use crate::congestion::get_min_rtt;
use crate::intent_cache::IntentCache;
use crate::poller::Poller;
use crate::replies::ReplySender;
use crate::tls::open_raw_stream;
use crate::{
    AppIndex, CallError, FrameHeader, RequestHeader, SharedRequest, classify_request, encode_frame,
};
use borsh::BorshSerialize;
use certda_core::{
    AppId, Credential, Epoch, Fragment, MAX_METADATA_BYTES, Network, NetworkId, Request, Response,
    SharedNetwork, ValidatorInfo, compute_max_response_bytes,
};
use parking_lot::Mutex;
use rustix::event::epoll::EventFlags;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, timeout};

const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// How long a dropped pool keeps trying to deliver its queued requests.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_QUEUED_FRAMES: usize = 8192;
/// More would not fit in one system call with the next request.
const MAX_DEFERRED_FRAMES: usize = 31;
/// Sharing a system call saves little of the cost of more bytes, which are in the cache now.
const MAX_DEFERRED_BYTES: usize = 12 << 10;
/// The queue holds this many fragments of the largest blob.
const MAX_QUEUED_LARGE_FRAMES: usize = 4;
/// Holds a burst of 1,000 fragments of 16 KB, as a gateway sends them.
const MIN_QUEUE_BYTES: usize = 16 << 20;
/// Further apps prove their keys with their first request on each connection, so that idle ones delay no other.
const EAGER_APP_COUNT: u16 = 512;

/// What the links of one pool share.
pub(crate) struct PoolContext {
    pub network: SharedNetwork,
    pub network_id: NetworkId,
    pub max_response_bytes: usize,
    pub received_bytes: AtomicU64,
    max_queue_bytes: usize,
    runtime: tokio::runtime::Handle,
    pub poller: Poller,
}

/// The most bytes that a connection pool queues for one validator.
pub fn compute_max_queue_bytes(network: &Network) -> usize {
    let max_blob_bytes = network.parameters().max_blob_bytes;
    let fragment_bytes = network.codec().compute_fragment_length(max_blob_bytes);
    MIN_QUEUE_BYTES.max(MAX_QUEUED_LARGE_FRAMES * fragment_bytes + MAX_METADATA_BYTES)
}

impl PoolContext {
    pub fn new(shared_network: SharedNetwork) -> Self {
        let network = &*shared_network.get_latest();
        let codec = network.codec();
        Self {
            network: shared_network,
            network_id: network.id(),
            max_response_bytes: compute_max_response_bytes(&codec),
            received_bytes: AtomicU64::new(0),
            max_queue_bytes: compute_max_queue_bytes(network),
            runtime: tokio::runtime::Handle::current(),
            poller: Poller::default(),
        }
    }
}

pub(crate) struct Link {
    context: Arc<PoolContext>,
    /// Among the links of the pool.
    index: usize,
    /// The seat's validator in the epoch of `state`. No other lock is taken under this one.
    validator: Mutex<ValidatorInfo>,
    next_request_id: AtomicU64,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    epoch: Epoch,
    phase: Phase,
    queue: SendQueue,
    /// Frames that follow `queue`, and enter it with the next request or flush.
    deferred_frames: SendQueue,
    /// When the first of `deferred_frames` is due.
    flush_deadline: Option<Instant>,
    /// Has seen the frames of this connection, including the queued ones.
    intent_cache: IntentCache,
    calls: PendingCalls,
    credentials: BTreeMap<Option<AppId>, IndexedCredential>,
    /// The apps whose credentials were removed. A connection binds an index to its app, so none is reused.
    removed_apps: BTreeMap<AppId, AppIndex>,
    /// The apps beyond `EAGER_APP_COUNT` that have a request on this connection, and so prove their keys on it.
    requested_apps: BTreeSet<AppId>,
    backoff: Duration,
    task_waker: Option<Waker>,
    /// Met by the poller. The task ends with it.
    error: Option<CallError>,
    /// Set when the pool is dropped.
    close_deadline: Option<Instant>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Connecting,
    Connected(Box<ClientConnection>),
    Backoff {
        until: Instant,
        error: CallError,
    },
}

impl Link {
    pub fn new(context: Arc<PoolContext>, index: usize, validator: &ValidatorInfo) -> Self {
        Self {
            context,
            index,
            validator: Mutex::new(validator.clone()),
            next_request_id: AtomicU64::new(0),
            state: Mutex::default(),
        }
    }

    pub fn add_credential(self: &Arc<Self>, credential: Arc<Credential>) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let key = get_principal_key(&credential.principal);
        let app_index = match state.get_app_index(key) {
            // Past the last index, the validator refuses the authentication and states the limit.
            AppIndex::NONE if key.is_some() => {
                u16::try_from(state.credentials.len() + state.removed_apps.len() + 1)
                    .map_or(AppIndex::NONE, AppIndex)
            }
            app_index => app_index,
        };
        let credential = IndexedCredential {
            credential,
            app_index,
        };
        if let Phase::Connected(connection) = &mut state.phase
            && needs_proof(&credential, &state.requested_apps)
        {
            connection.queue_authentication(credential.clone(), &mut state.queue);
            state.wake_task();
        }
        state.credentials.insert(key, credential);
        if let Some(app_id) = key {
            state.removed_apps.remove(&app_id);
        }
        let needs_task = self
            .follow_epoch(state)
            .and_then(|()| state.begin_connecting())
            == Ok(true);
        drop(guard);
        if needs_task {
            self.spawn_task();
        }
    }

    pub fn remove_credential(&self, app_id: AppId) {
        let mut state = self.state.lock();
        if let Some(credential) = state.credentials.remove(&Some(app_id)) {
            state.removed_apps.insert(app_id, credential.app_index);
        }
    }

    /// Holds `permit` until the response arrives or the connection ends.
    pub fn send_call(
        self: &Arc<Self>,
        request: &Request,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Call, CallError> {
        let (sender, receiver) = oneshot::channel();
        let call = PendingCall::Future { sender, permit };
        let frame = self.encode_request(request, request, false);
        let request_id = self.send_frame(frame, Some(call), None)?;
        self.context.poller.schedule.begin_single_call();
        Ok(Call {
            link: Some(self.clone()),
            request_id,
            receiver,
        })
    }

    /// Returns the request's id.
    pub fn send_shared(
        self: &Arc<Self>,
        request: &SharedRequest,
        fragment: Option<Fragment>,
        sender: ReplySender,
        deadline: Option<Instant>,
    ) -> Result<u64, CallError> {
        let frame =
            self.encode_request(request.request(), &request.create_payload(fragment), false);
        self.send_frame(frame, Some(PendingCall::Shared(sender)), deadline)
    }

    /// Discards the response when it arrives.
    pub fn abandon_call(&self, request_id: u64) {
        if let Entry::Occupied(entry) = self.state.lock().calls.entry(request_id)
            && !entry.get().has_permit()
        {
            entry.remove();
        }
    }

    pub fn send_one_way(self: &Arc<Self>, request: &SharedRequest, deadline: Option<Instant>) {
        let frame = self.encode_request(request.request(), &request.create_payload(None), true);
        // A one-way request has no report of a failure.
        let _ = self.send_frame(frame, None, deadline);
    }

    /// Writes the deferred frames if they are due at `now`.
    pub fn flush_due_frames(&self, now: Instant) {
        let mut state = self.state.lock();
        if state.flush_deadline.is_some_and(|deadline| deadline <= now) {
            state.queue_deferred_frames();
            state.write_directly();
        }
    }

    /// Reads and writes on the caller's thread if `is_inline`, and otherwise on the link's task.
    pub fn handle_event(&self, flags: EventFlags, is_inline: bool) {
        let mut state = self.state.lock();
        let Phase::Connected(connection) = &mut state.phase else {
            return;
        };
        connection.channel.socket_mut().record_event(flags);
        let is_inline = is_inline && state.close_deadline.is_none() && state.error.is_none();
        // With the task's waker, timers and work beyond the limits of one poll pass to the task.
        let Some(waker) = state.task_waker.take_if(|_| is_inline) else {
            return state.wake_task();
        };
        let result = self.poll_flush(&mut state, &mut Context::from_waker(&waker));
        if let Poll::Ready(Err(error)) = result {
            state.error = Some(error);
            waker.wake_by_ref();
        }
        state.task_waker = Some(waker);
    }

    /// Counts one heartbeat interval, and returns whether a response is due.
    pub fn count_silent_interval(&self) -> bool {
        let mut state = self.state.lock();
        let Phase::Connected(connection) = &mut state.phase else {
            return false;
        };
        let is_response_due = connection.silence_detector.count_interval();
        if connection.silence_detector.has_timed_out() {
            state.wake_task();
        }
        is_response_due
    }

    pub fn count_received_bytes(&self) -> u64 {
        match &self.state.lock().phase {
            Phase::Connected(connection) => connection.channel.received_bytes(),
            _ => 0,
        }
    }

    pub fn get_min_round_trip_time(&self) -> Option<Duration> {
        match &mut self.state.lock().phase {
            Phase::Connected(connection) => Some(get_min_rtt(connection.channel.socket_mut())),
            _ => None,
        }
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.queue_deferred_frames();
        state.close_deadline = Some(Instant::now() + CLOSE_TIMEOUT);
        state.wake_task();
    }

    /// `payload` is the encoding of `request`, possibly with a fragment attached.
    fn encode_request(
        &self,
        request: &Request,
        payload: &impl BorshSerialize,
        is_one_way: bool,
    ) -> RequestFrame {
        let (class, app_id) = classify_request(request);
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let header = RequestHeader {
            is_one_way,
            epoch: self.context.network.epoch().0.into(),
            ..RequestHeader::new(request_id, class)
        };
        RequestFrame {
            request_id,
            app_id,
            bytes: encode_frame(header, payload),
        }
    }

    /// A small frame may wait for a later one until `deadline`, which the pool's schedule has issued.
    fn send_frame(
        self: &Arc<Self>,
        frame: RequestFrame,
        call: Option<PendingCall>,
        deadline: Option<Instant>,
    ) -> Result<u64, CallError> {
        let mut state = self.state.lock();
        self.follow_epoch(&mut state)?;
        let frame_count = state.queue.frame_count();
        if frame_count >= MAX_QUEUED_FRAMES
            || (frame_count > 0
                && state.queue.byte_count() + frame.bytes.len() > self.context.max_queue_bytes)
        {
            return Err(CallError::QueueFull);
        }
        let needs_task = state.begin_connecting()?;
        let (request_id, frame) = (frame.request_id, frame.finish_encoding(&mut state));
        if let Some(call) = call {
            state.calls.insert(request_id, call);
            if let Phase::Connected(connection) = &mut state.phase {
                connection.silence_detector.record_call();
                self.context.poller.schedule.start_silence_checks();
            }
        }
        // The time is read under the lock, so the poller's pass at `deadline` finds the frame.
        if let Some(deadline) = deadline
            && state.can_defer_frame(frame.len())
            && Instant::now() < deadline
        {
            state.deferred_frames.push_frame(frame, None);
            state.flush_deadline = Some(state.flush_deadline.unwrap_or(deadline).min(deadline));
            return Ok(request_id);
        }
        state.queue_deferred_frames();
        state.queue.push_frame(frame, None);
        // With earlier frames in the queue, the task is already scheduled or waits for the socket.
        if frame_count == 0 {
            state.write_directly();
        }
        drop(state);
        if needs_task {
            self.spawn_task();
        }
        Ok(request_id)
    }

    /// Keeps the connection unless the seat has a new address or key. Then requests fail until it has
    /// closed, so that no request of the new epoch reaches the previous validator (H4).
    fn follow_epoch(&self, state: &mut LinkState) -> Result<(), CallError> {
        if state.epoch == self.context.network.epoch() {
            return Ok(());
        }
        let network = self.context.network.get_latest();
        let validator = &network.validators()[self.index];
        if *validator != *self.validator.lock() {
            if let Phase::Connecting | Phase::Connected(_) = state.phase {
                let error = self
                    .create_unreachable_error("an amendment has changed the address or the key");
                state.error = Some(error.clone());
                state.wake_task();
                return Err(error);
            }
            (state.phase, state.backoff) = Default::default();
            self.validator.lock().clone_from(validator);
        }
        state.epoch = network.epoch();
        Ok(())
    }

    /// Must be called without the lock: a runtime that has shut down drops the task at once.
    fn spawn_task(self: &Arc<Self>) {
        let task = LinkTask {
            link: self.clone(),
            error: self.create_unreachable_error("the runtime has shut down"),
            connected_at: None,
        };
        self.context.runtime.spawn(task.run());
    }

    fn create_unreachable_error(&self, cause: impl std::fmt::Display) -> CallError {
        CallError::Unreachable {
            cause: format!("{}: {cause}", self.validator.lock().address),
        }
    }

    async fn connect(&self) -> Result<(), CallError> {
        let network_id = self.context.network_id;
        let ValidatorInfo {
            address,
            identity_key,
            ..
        } = self.validator.lock().clone();
        let (stream, binding) = open_raw_stream(&address, network_id, identity_key)
            .await
            .map_err(|error| self.create_unreachable_error(error))?;
        let (socket, tls) = stream.into_inner();
        let socket = PolledSocket::from_stream(socket);
        let socket = socket.map_err(|error| self.create_unreachable_error(error))?;
        // Held from the registration on, so that the socket's first event finds the connection.
        let mut guard = self.state.lock();
        let state = &mut *guard;
        (self.context.poller.register_socket(&socket, self.index))
            .map_err(|error| self.create_unreachable_error(error))?;
        let channel = Channel::new(socket, tls.into());
        let mut connection = ClientConnection::new(self.context.clone(), channel, binding);
        self.context.poller.schedule.start_silence_checks();
        let mut requests = std::mem::take(&mut state.queue);
        for credential in state.credentials.values() {
            if needs_proof(credential, &state.requested_apps) {
                connection.queue_authentication(credential.clone(), &mut state.queue);
            }
        }
        state.queue.append_queue(&mut requests);
        state.phase = Phase::Connected(Box::new(connection));
        Ok(())
    }

    /// Exchanges frames. Returns the deadline for the rest of the work once the pool is dropped.
    fn poll_connection(&self, context: &mut Context<'_>) -> Poll<Result<Instant, CallError>> {
        let mut state = self.state.lock();
        match &mut state.task_waker {
            Some(waker) => waker.clone_from(context.waker()),
            None => state.task_waker = Some(context.waker().clone()),
        }
        if let Poll::Ready(Err(error)) = self.poll_flush(&mut state, context) {
            return Poll::Ready(Err(error));
        }
        state
            .close_deadline
            .map(Ok)
            .map_or(Poll::Pending, Poll::Ready)
    }

    /// Handles the available responses, and is ready once the queue is written.
    fn poll_flush(
        &self,
        state: &mut LinkState,
        context: &mut Context<'_>,
    ) -> Poll<Result<(), CallError>> {
        let Phase::Connected(connection) = &mut state.phase else {
            return Poll::Ready(Ok(()));
        };
        state.error.take().map_or(Ok(()), Err)?;
        // Reading comes first, so that a refusal sent before a close is not lost to a write error.
        connection
            .receive_responses(context, &mut state.calls, &mut state.queue)
            .map_err(|error| match error {
                CallError::Unreachable { cause } => self.create_unreachable_error(cause),
                error => error,
            })?;
        connection.keep_window_warm(context, &mut state.queue);
        let flush = connection.channel.poll_flush(context, &mut state.queue);
        flush.map_err(|error| self.create_unreachable_error(error))
    }

    /// Delivers the queue, and the responses that callers still wait for, then closes.
    async fn drain_connection(&self) -> Result<(), CallError> {
        poll_fn(|context| {
            let mut state = self.state.lock();
            ready!(self.poll_flush(&mut state, context))?;
            if state.calls.values().all(PendingCall::is_abandoned) {
                return Poll::Ready(Ok::<(), CallError>(()));
            }
            Poll::Pending
        })
        .await?;
        let phase = std::mem::take(&mut self.state.lock().phase);
        if let Phase::Connected(connection) = phase {
            let closed = connection.channel.close_gracefully().await;
            closed.map_err(|error| self.create_unreachable_error(error))?;
        }
        Ok(())
    }
}

/// A request that was encoded outside the link's lock.
struct RequestFrame {
    request_id: u64,
    app_id: Option<AppId>,
    bytes: Vec<u8>,
}

impl RequestFrame {
    /// Runs under the lock, so that the result agrees with the frames queued before. It must be queued.
    fn finish_encoding(mut self, state: &mut LinkState) -> Vec<u8> {
        let app_index = state.get_app_index(self.app_id);
        if app_index.0 > EAGER_APP_COUNT
            && (self.app_id).is_some_and(|app_id| state.requested_apps.insert(app_id))
            && let Phase::Connected(connection) = &mut state.phase
            && let Some(credential) = state.credentials.get(&self.app_id)
        {
            connection.queue_authentication(credential.clone(), &mut state.queue);
        }
        (state.intent_cache).compress_payload(app_index, &mut self.bytes, RequestHeader::BYTES);
        RequestHeader::overwrite_fields(&mut self.bytes, app_index);
        self.bytes
    }
}

/// Whether a connection proves `credential` without waiting for a further request.
fn needs_proof(credential: &IndexedCredential, requested_apps: &BTreeSet<AppId>) -> bool {
    credential.app_index.0 <= EAGER_APP_COUNT
        || get_principal_key(&credential.credential.principal)
            .is_some_and(|app_id| requested_apps.contains(&app_id))
}

impl LinkState {
    fn get_app_index(&self, app_id: Option<AppId>) -> AppIndex {
        (self
            .credentials
            .get(&app_id)
            .map(|credential| credential.app_index))
        .or_else(|| self.removed_apps.get(&app_id?).copied())
        .unwrap_or(AppIndex::NONE)
    }

    /// Returns whether the caller must spawn the task, or the last error during the backoff.
    fn begin_connecting(&mut self) -> Result<bool, CallError> {
        match &self.phase {
            Phase::Connecting | Phase::Connected(_) => Ok(false),
            Phase::Backoff { until, error } if Instant::now() < *until => Err(error.clone()),
            Phase::Idle | Phase::Backoff { .. } => {
                self.phase = Phase::Connecting;
                Ok(true)
            }
        }
    }

    /// Behind queued frames it shares a write anyway.
    fn can_defer_frame(&self, frame_bytes: usize) -> bool {
        matches!(self.phase, Phase::Connected(_))
            && self.queue.frame_count() == 0
            && self.deferred_frames.frame_count() < MAX_DEFERRED_FRAMES
            && self.deferred_frames.byte_count() + frame_bytes <= MAX_DEFERRED_BYTES
    }

    fn queue_deferred_frames(&mut self) {
        if self.flush_deadline.take().is_some() {
            self.queue.append_queue(&mut self.deferred_frames);
        }
    }

    /// Writes on the caller's thread, which saves a wake-up. The task takes over what remains, and
    /// gets any error again.
    fn write_directly(&mut self) {
        if let Phase::Connected(connection) = &mut self.phase
            && !matches!(connection.channel.write_batch(&mut self.queue), Ok(true))
        {
            self.wake_task();
        }
    }

    fn wake_task(&self) {
        if let Some(waker) = &self.task_waker {
            waker.wake_by_ref();
        }
    }
}

/// One connection attempt and its connection. However it ends, its drop fails the pending calls.
struct LinkTask {
    link: Arc<Link>,
    error: CallError,
    connected_at: Option<Instant>,
}

impl LinkTask {
    async fn run(mut self) {
        self.error = match self.run_connection().await {
            Ok(()) => self.link.create_unreachable_error("the pool was dropped"),
            Err(error) => error,
        };
        tracing::debug!(error = %self.error, "connection to validator ended");
    }

    async fn run_connection(&mut self) -> Result<(), CallError> {
        let link = &self.link;
        // Boxed, so that the handshake's large state is freed once it is over.
        Box::pin(link.connect()).await?;
        self.connected_at = Some(Instant::now());
        let deadline = poll_fn(|context| link.poll_connection(context)).await?;
        let remaining = deadline.saturating_duration_since(Instant::now());
        Box::pin(timeout(remaining, link.drain_connection()))
            .await
            .unwrap_or(Ok(()))
    }
}

impl Drop for LinkTask {
    fn drop(&mut self) {
        let now = Instant::now();
        let was_stable = self
            .connected_at
            .is_some_and(|start| now - start > MAX_BACKOFF);
        let mut state = self.link.state.lock();
        state.backoff = if was_stable {
            Duration::ZERO
        } else {
            (2 * state.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF)
        };
        state.phase = Phase::Backoff {
            until: now + add_jitter(state.backoff),
            error: self.error.clone(),
        };
        (state.queue, state.deferred_frames, state.flush_deadline) = Default::default();
        (state.task_waker, state.error, state.intent_cache) = Default::default();
        state.requested_apps.clear();
        let calls = std::mem::take(&mut state.calls);
        drop(state);
        for call in calls.into_values() {
            call.finish_call(Err(self.error.clone()));
        }
    }
}

/// Returns a random duration between half of `backoff` and `backoff`.
fn add_jitter(backoff: Duration) -> Duration {
    let [random, ..] = crate::get_system_environment().generate_seed();
    backoff * (256 + u32::from(random)) / 512
}

/// Waits for a response, and decodes it on the caller's task.
pub(crate) struct Call {
    /// `None` once the link has no entry for this call.
    link: Option<Arc<Link>>,
    request_id: u64,
    receiver: oneshot::Receiver<Result<Vec<u8>, CallError>>,
}

impl Future for Call {
    type Output = Result<Response, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = ready!(Pin::new(&mut self.receiver).poll(context));
        if let Some(link) = self.link.take() {
            link.context.poller.schedule.end_single_call();
        }
        let payload = result.map_err(|error| CallError::Unreachable {
            cause: error.to_string(),
        })??;
        Poll::Ready(decode_payload(payload))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let Some(link) = &self.link {
            link.abandon_call(self.request_id);
            link.context.poller.schedule.end_single_call();
        }
    }
}
