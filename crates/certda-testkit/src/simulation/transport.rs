//! Simulated connections, which keep the contracts of `Transport`, `Service` and `Session`.
//!
//! As with TCP, messages on one connection stay in order, a partition delays them, and they are
//! lost only when the connection is reset. Every message is encoded and decoded. As on real sockets, a
//! connection is to one address and identity key, and each request names its epoch.

use super::cluster::RunningValidator;
use super::process::{Host, Process};
use certda_core::{
    ChannelBinding, Credential, Epoch, Principal, Request, Response, SharedNetwork, ValidatorIndex,
    ValidatorInfo, decode, encode,
};
use certda_net::{
    CallError, ClientProgress, ConnectionEpoch, RequestHeader, Transport, check_request_epoch,
    is_bound_to_epoch,
};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Waker};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

const MAX_QUEUED_FRAMES: usize = 8192;

struct Frame {
    /// `None` for a one-way request.
    request_id: Option<u64>,
    /// That of the sender of a request.
    epoch: Epoch,
    payload: Vec<u8>,
    arrives_at: Instant,
}

pub(super) struct SimulatedTransport {
    process: Arc<Process>,
    network: SharedNetwork,
    /// Unset for the connection of one `GetAmendments`, which accepts any identity key.
    is_pinned: bool,
    /// If set, the other validators are unreachable.
    reachable_validators: Option<BTreeSet<ValidatorIndex>>,
    state: Arc<Mutex<State>>,
    received_bytes: Arc<AtomicU64>,
}

#[derive(Default)]
struct State {
    credentials: Vec<Credential>,
    connections: BTreeMap<ValidatorIndex, Connection>,
}

struct Connection {
    server_info: ValidatorInfo,
    binding: ChannelBinding,
    requests: mpsc::Sender<Frame>,
    next_request_id: u64,
    calls: BTreeMap<u64, oneshot::Sender<Response>>,
    /// The bytes of responses that have crossed a host's link.
    link_bytes: Arc<AtomicU64>,
}

/// Closes the client's end when its task ends, which a kill of the process also causes.
struct ConnectionGuard(Arc<Mutex<State>>, ValidatorIndex, ChannelBinding);

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        let is_own = |connection: &Connection| connection.binding == self.2;
        (self.0.lock().connections).retain(|_, connection| !is_own(connection));
    }
}

fn create_frame(process: &Process, request_id: Option<u64>, payload: Vec<u8>) -> Frame {
    Frame {
        request_id,
        epoch: Epoch::FIRST,
        payload,
        arrives_at: Instant::now() + process.world.draw_latency(),
    }
}

/// The next frame from `source` to `process`, or `None` if the connection is closed or reset.
/// `report_progress` gets the bytes of each chunk that has crossed a host's link.
async fn receive_frame(
    process: &Process,
    source: Host,
    frames: &mut mpsc::Receiver<Frame>,
    report_progress: impl Fn(usize),
) -> Option<Frame> {
    let (frame, world) = (frames.recv().await?, &process.world);
    let arrives_at = frame.arrives_at + world.get_added_latency(source, process.host);
    if arrives_at > Instant::now() {
        sleep_until(arrives_at).await;
    }
    let byte_count = frame.payload.len();
    if let Some(duration) = world.compute_transfer_duration(source, process.host, byte_count) {
        sleep(duration).await;
    }
    let links = world.list_host_links(source, process.host);
    if let Some(turn_bytes) = links.iter().map(|link| link.turn_bytes).min() {
        for chunk in frame.payload.chunks(turn_bytes) {
            join_all(links.iter().map(|link| link.transmit_frame(chunk.len()))).await;
            report_progress(chunk.len());
        }
    }
    if let Some(bottleneck) = world.get_bottleneck().filter(|_| source != process.host) {
        bottleneck.transmit_frame(byte_count).await;
    }
    world.wait_for_link(source, process.host).await;
    world.record_event(&(source as u64, process.host as u64, &frame.payload));
    (!world.draw_connection_reset()).then_some(frame)
}

impl SimulatedTransport {
    pub fn new(
        process: &Arc<Process>,
        network: SharedNetwork,
        reachable_validators: Option<BTreeSet<ValidatorIndex>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            process: process.clone(),
            network,
            is_pinned: true,
            reachable_validators,
            state: Arc::default(),
            received_bytes: Arc::default(),
        })
    }

    /// The validator at the seat's address, and whether it has the seat's identity key.
    fn find_server(&self, validator: ValidatorIndex) -> Option<(RunningValidator, bool)> {
        let info = self.network.validators().get(validator.to_usize())?;
        let server = (self.process.world.cluster.lock()).find_server(validator, &info.address)?;
        let has_key = server.validator.get_keys().identity_key.public_key() == info.identity_key;
        Some((server, has_key))
    }

    /// `None` if the validator is not running.
    fn open_connection(
        &self,
        validator: ValidatorIndex,
        credentials: &[Credential],
    ) -> Option<Connection> {
        let (client, world) = (self.process.clone(), &self.process.world);
        let reachable = self.reachable_validators.as_ref();
        if reachable.is_some_and(|reachable| !reachable.contains(&validator)) {
            return None;
        }
        let (server, _) =
            (self.find_server(validator)).filter(|(_, has_key)| *has_key || !self.is_pinned)?;
        let binding = world.random.draw_bytes();
        let (request_sender, requests) = mpsc::channel(MAX_QUEUED_FRAMES);
        let (response_sender, mut responses) = mpsc::channel(MAX_QUEUED_FRAMES);
        let server_end = ServerEnd {
            server: server.clone(),
            validator,
            client: client.host,
            responses: response_sender,
        };
        server
            .process
            .spawn(server_end.serve_connection(binding, requests));

        let guard = ConnectionGuard(self.state.clone(), validator, binding);
        let received_bytes = self.received_bytes.clone();
        let link_bytes = Arc::<AtomicU64>::default();
        let report_progress = {
            let link_bytes = link_bytes.clone();
            move |byte_count| {
                link_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
            }
        };
        self.process.spawn(async move {
            let (state, source) = (&guard.0, guard.1.to_usize());
            while let Some(Frame {
                request_id: Some(request_id),
                payload,
                ..
            }) = receive_frame(&client, source, &mut responses, &report_progress).await
            {
                received_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
                let call = (state.lock().connections.get_mut(&validator))
                    .filter(|connection| connection.binding == binding)
                    .and_then(|connection| connection.calls.remove(&request_id));
                // Only a Byzantine validator's response fails to decode.
                if let (Some(call), Ok(response)) = (call, decode(&payload)) {
                    let _ = call.send(response);
                }
            }
            drop(guard);
        });
        let connection = Connection {
            server_info: self.network.validators()[validator.to_usize()].clone(),
            binding,
            requests: request_sender,
            next_request_id: 0,
            calls: BTreeMap::new(),
            link_bytes,
        };
        for credential in credentials {
            self.send_authentication(&connection, credential);
        }
        Some(connection)
    }

    fn send_authentication(&self, connection: &Connection, credential: &Credential) {
        let network_id = self.process.world.network.id();
        let request =
            Request::Authenticate(credential.authenticate(network_id, &connection.binding));
        let frame = create_frame(&self.process, None, encode(&request));
        let _ = connection.requests.try_send(frame);
    }

    /// Dropping `call` reports the validator as unreachable.
    fn send_request(
        &self,
        validator: ValidatorIndex,
        request: &Request,
        call: Option<oneshot::Sender<Response>>,
    ) {
        (self.process.world).observe_request(self.process.host, validator, request);
        let state = &mut *self.state.lock();
        let seat_info = self.network.validators().get(validator.to_usize());
        if (state.connections.get(&validator))
            .is_none_or(|open| Some(&open.server_info) != seat_info)
        {
            state.connections.remove(&validator);
            let connection = self.open_connection(validator, &state.credentials);
            (state.connections).extend(connection.map(|connection| (validator, connection)));
        }
        let Some(connection) = state.connections.get_mut(&validator) else {
            return;
        };
        connection.next_request_id += 1;
        let request_id = call.as_ref().map(|_| connection.next_request_id);
        let frame = Frame {
            epoch: self.network.epoch(),
            ..create_frame(&self.process, request_id, encode(request))
        };
        if connection.requests.try_send(frame).is_ok() {
            connection.calls.extend(request_id.zip(call));
        }
    }
}

impl Transport for SimulatedTransport {
    fn add_credential(&self, credential: Credential) {
        let mut state = self.state.lock();
        for connection in state.connections.values() {
            self.send_authentication(connection, &credential);
        }
        // A rotation replaces the validator's credential.
        let is_validator = |held: &Credential| matches!(held.principal, Principal::Validator(_));
        (state.credentials).retain(|held| !(is_validator(held) && is_validator(&credential)));
        state.credentials.push(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (sender, receiver) = oneshot::channel();
        let needs_own_connection = matches!(request, Request::GetAmendments { .. })
            && self.network.epoch() < self.process.world.epochs.network.epoch();
        let unpinned = needs_own_connection.then(|| Self {
            process: self.process.clone(),
            network: self.network.clone(),
            is_pinned: false,
            reachable_validators: self.reachable_validators.clone(),
            state: Arc::default(),
            received_bytes: self.received_bytes.clone(),
        });
        (unpinned.as_ref().unwrap_or(self)).send_request(validator, request, Some(sender));
        let world = self.process.world.clone();
        Box::pin(async move {
            let response = receiver.await;
            unpinned.inspect(|unpinned| unpinned.state.lock().connections.clear());
            match response {
                Ok(Response::Refused(refusal)) => Err(refusal.into()),
                Ok(response) => Ok(response),
                Err(_) => {
                    sleep(world.draw_latency()).await;
                    let cause = "the connection was refused or reset".to_owned();
                    Err(CallError::Unreachable { cause })
                }
            }
        })
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        self.send_request(validator, request, None);
    }

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        let connections = &self.state.lock().connections;
        (connections.get(&validator)).map_or(0, |open| open.link_bytes.load(Ordering::Relaxed))
    }

    fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
struct ServerEnd {
    server: RunningValidator,
    validator: ValidatorIndex,
    client: Host,
    responses: mpsc::Sender<Frame>,
}

impl ServerEnd {
    async fn serve_connection(self, binding: ChannelBinding, mut requests: mpsc::Receiver<Frame>) {
        let (process, world) = (&self.server.process, &self.server.process.world);
        let mut epoch = ConnectionEpoch::new(Some(self.server.validator.get_network().clone()));
        // The handshake needs both directions.
        world.wait_for_link(process.host, self.client).await;
        let source = IpAddr::V6(Ipv6Addr::from_bits((self.client as u128) << 64));
        let session = self.server.service.clone().open_session(source, binding);
        let report_progress = |byte_count: usize| {
            let progress = ClientProgress {
                moved_bytes: byte_count as u64,
                is_waiting: false,
            };
            let _ = session.poll_eviction(&mut Context::from_waker(Waker::noop()), progress);
        };
        while let Some(frame) =
            receive_frame(process, self.client, &mut requests, &report_progress).await
        {
            let request_id = frame.request_id;
            let Ok(request) = decode::<Request>(&frame.payload) else {
                break;
            };
            let metadata = certda_net::RequestMetadata::from_request(&request, frame.payload.len());
            let permit = match session.clone().admit_frame(metadata).await {
                Ok(permit) => permit,
                Err(refusal) => {
                    self.send_response(request_id, &Response::Refused(refusal));
                    break;
                }
            };
            let header = RequestHeader {
                is_one_way: request_id.is_none(),
                epoch: frame.epoch.0.into(),
                ..RequestHeader::new(0, metadata.class)
            };
            let request = match epoch.admit_request(&header, request) {
                Ok(request) => request,
                Err(refusal) => {
                    self.send_response(request_id, &Response::Refused(refusal));
                    match epoch.has_outdated_peer() {
                        true => break,
                        false => continue,
                    }
                }
            };
            let observer =
                world.begin_request(process, self.validator, self.client, frame.epoch, &request);
            let is_bound = is_bound_to_epoch(&request);
            let forger = (self.server.forger.clone()).map(|forger| (forger, request.clone()));
            let response = session
                .clone()
                .handle_request(request, request_id.is_none());
            let server_end = self.clone();
            let mut task = Box::pin(async move {
                let mut response = response.await;
                forger.inspect(|(forger, request)| forger.edit_response(request, &mut response));
                let server_epoch = server_end.server.validator.get_network().epoch();
                if is_bound && let Err(refusal) = check_request_epoch(header.epoch, server_epoch) {
                    response = Response::Refused(refusal);
                }
                observer(&response);
                server_end.send_response(request_id, &response);
                drop(permit);
            });
            if (&mut task).now_or_never().is_none() {
                process.spawn(task);
            }
        }
        // A frame without a request id closes the client's end, even if requests are in progress.
        let _ = (self.responses).try_send(create_frame(process, None, Vec::new()));
    }

    fn send_response(&self, request_id: Option<u64>, response: &Response) {
        if request_id.is_some() {
            let frame = create_frame(&self.server.process, request_id, encode(response));
            let _ = self.responses.try_send(frame);
        }
    }
}
