//! Simulated connections, which keep the contracts of `Transport`, `Service` and `Session`.
//!
//! As with TCP, messages on one connection stay in order, a partition delays them, and they are
//! lost only when the connection is reset. Every message is encoded and decoded.

use super::process::{Host, Process};
use certda_core::{ChannelBinding, Credential, Request, Response, ValidatorIndex, decode, encode};
use certda_net::{CallError, Service, Transport};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

const MAX_QUEUED_FRAMES: usize = 8192;

struct Frame {
    /// `None` for a one-way request.
    request_id: Option<u64>,
    payload: Vec<u8>,
    arrives_at: Instant,
}

pub(super) struct SimulatedTransport {
    process: Arc<Process>,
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
    binding: ChannelBinding,
    requests: mpsc::Sender<Frame>,
    next_request_id: u64,
    calls: BTreeMap<u64, oneshot::Sender<Response>>,
}

/// Closes the client's end when its task ends, which a kill of the process also causes.
struct ConnectionGuard(Arc<Mutex<State>>, ValidatorIndex);

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.0.lock().connections.remove(&self.1);
    }
}

fn create_frame(process: &Process, request_id: Option<u64>, payload: Vec<u8>) -> Frame {
    Frame {
        request_id,
        payload,
        arrives_at: Instant::now() + process.world.draw_latency(),
    }
}

/// The next frame from `source` to `process`, or `None` if the connection is closed or reset.
async fn receive_frame(
    process: &Process,
    source: Host,
    frames: &mut mpsc::Receiver<Frame>,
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
    world.wait_for_link(source, process.host).await;
    world.record_event(&(source as u64, process.host as u64, &frame.payload));
    (!world.draw_connection_reset()).then_some(frame)
}

impl SimulatedTransport {
    pub fn new(
        process: &Arc<Process>,
        reachable_validators: Option<BTreeSet<ValidatorIndex>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            process: process.clone(),
            reachable_validators,
            state: Arc::default(),
            received_bytes: Arc::default(),
        })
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
        let (server, service) = world.cluster.lock().get_service(validator)?;
        let binding = world.random.draw_bytes();
        let (request_sender, requests) = mpsc::channel(MAX_QUEUED_FRAMES);
        let (response_sender, mut responses) = mpsc::channel(MAX_QUEUED_FRAMES);
        let server_end = ServerEnd {
            process: server.clone(),
            validator,
            client: client.host,
            responses: response_sender,
        };
        server.spawn(server_end.serve_connection(service, binding, requests));

        let guard = ConnectionGuard(self.state.clone(), validator);
        let received_bytes = self.received_bytes.clone();
        self.process.spawn(async move {
            let (state, source) = (&guard.0, validator.to_usize());
            while let Some(Frame {
                request_id: Some(request_id),
                payload,
                ..
            }) = receive_frame(&client, source, &mut responses).await
            {
                received_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
                let call = (state.lock().connections.get_mut(&validator))
                    .and_then(|connection| connection.calls.remove(&request_id));
                // Only a Byzantine validator's response fails to decode.
                if let (Some(call), Ok(response)) = (call, decode(&payload)) {
                    let _ = call.send(response);
                }
            }
            drop(guard);
        });
        let connection = Connection {
            binding,
            requests: request_sender,
            next_request_id: 0,
            calls: BTreeMap::new(),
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
        if !state.connections.contains_key(&validator) {
            let connection = self.open_connection(validator, &state.credentials);
            (state.connections).extend(connection.map(|connection| (validator, connection)));
        }
        let Some(connection) = state.connections.get_mut(&validator) else {
            return;
        };
        connection.next_request_id += 1;
        let request_id = call.as_ref().map(|_| connection.next_request_id);
        let frame = create_frame(&self.process, request_id, encode(request));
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
        state.credentials.push(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (sender, receiver) = oneshot::channel();
        self.send_request(validator, request, Some(sender));
        let world = self.process.world.clone();
        Box::pin(async move {
            match receiver.await {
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

    fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
struct ServerEnd {
    process: Arc<Process>,
    validator: ValidatorIndex,
    client: Host,
    responses: mpsc::Sender<Frame>,
}

impl ServerEnd {
    async fn serve_connection(
        self,
        service: Arc<dyn Service>,
        binding: ChannelBinding,
        mut requests: mpsc::Receiver<Frame>,
    ) {
        let (process, world) = (&self.process, &self.process.world);
        // The handshake needs both directions.
        world.wait_for_link(process.host, self.client).await;
        let source = IpAddr::V6(Ipv6Addr::from_bits((self.client as u128) << 64));
        let session = service.open_session(source, binding);
        while let Some(frame) = receive_frame(process, self.client, &mut requests).await {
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
            let observer = world.begin_request(process, self.validator, self.client, &request);
            let response = session
                .clone()
                .handle_request(request, request_id.is_none());
            let server_end = self.clone();
            let mut task = Box::pin(async move {
                let response = response.await;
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
            let frame = create_frame(&self.process, request_id, encode(response));
            let _ = self.responses.try_send(frame);
        }
    }
}
