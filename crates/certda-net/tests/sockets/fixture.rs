//! A network of four servers with a scripted service.

pub use certda_core::testing::{create_admin_key, create_validator_keys};
use certda_core::*;
use certda_net::*;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

pub const VALIDATOR: ValidatorIndex = ValidatorIndex(0);
pub const MAX_FRAME_BYTES: usize = 40 << 20;

/// Owns the listeners of a network, so that every address in it belongs to this test.
pub fn create_network() -> (Arc<Network>, Vec<Server>) {
    let build_network = |addresses: Vec<String>| {
        let validators = (0..).zip(addresses);
        let validators =
            validators.map(|(index, address)| create_validator_keys(index).to_info(address));
        let admin_key = create_admin_key().public_key();
        Network::new(admin_key, Parameters::default(), validators.collect()).unwrap()
    };
    let network_id = build_network((1..5).map(|port| format!("127.0.0.1:{port}")).collect()).id();
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let servers: Vec<Server> = (0..4)
        .map(|index| {
            Server::bind(
                address,
                network_id,
                &create_validator_keys(index).identity_key,
            )
            .unwrap()
        })
        .collect();
    let addresses = servers
        .iter()
        .map(|server| server.local_address().to_string());
    (Arc::new(build_network(addresses.collect())), servers)
}

pub struct Fixture {
    pub network: Arc<Network>,
    pub service: Arc<TestService>,
    pub shutdown: Option<oneshot::Sender<()>>,
    pub server_task: JoinHandle<()>,
    _other_servers: Vec<Server>,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_with_limits(ServerLimits::default())
    }

    /// Only [`VALIDATOR`] serves. The others listen and never answer, like paused processes.
    pub fn start_with_limits(limits: ServerLimits) -> Self {
        let (network, mut servers) = create_network();
        let service = TestService::new(SharedNetwork::new(network.clone()));
        let (shutdown, receiver) = oneshot::channel();
        let server = servers.remove(0).with_limits(limits);
        Self {
            network,
            server_task: tokio::spawn(server.serve(service.clone(), receiver.map(drop))),
            service,
            shutdown: Some(shutdown),
            _other_servers: servers,
        }
    }

    pub fn create_pool(&self) -> SharedTransport {
        create_connection_pool(self.network.clone())
    }

    pub fn get_address(&self) -> &str {
        &self.network.validators()[0].address
    }

    pub async fn open_stream(&self) -> RawStream {
        self.open_bound_stream().await.0
    }

    pub async fn open_bound_stream(&self) -> (RawStream, ChannelBinding) {
        let key = self.network.validators()[0].identity_key;
        open_raw_stream(self.get_address(), self.network.id(), key)
            .await
            .unwrap()
    }

    pub fn create_credential(&self, index: u16, admin_key: &Ed25519SecretKey) -> Credential {
        let key = Ed25519SecretKey::from_seed(hash_with_domain("app", &index));
        let (network_id, label) = (self.network.id(), format!("app-{index}"));
        let grant = AppGrant::sign(
            admin_key,
            network_id,
            key.app_id(),
            label,
            0,
            Quota::default(),
        );
        Credential {
            principal: Principal::App(grant),
            key,
        }
    }
}

pub struct TestService {
    pub network: SharedNetwork,
    /// The sequence of each numbered request, in the order of the first polls.
    pub sequences: Mutex<Vec<u16>>,
    pub admitted_frames: Mutex<Vec<RequestMetadata>>,
    /// The requests that have a field for a fragment.
    pub uploads: Mutex<Vec<Request>>,
    /// Each held request takes one permit before it is answered.
    pub response_gate: Semaphore,
    /// No frame is admitted while this has no permit.
    pub admission_gate: Semaphore,
    pub held_count: AtomicUsize,
    pub released_count: AtomicUsize,
    pub submission_count: AtomicUsize,
    pub is_overloaded: AtomicBool,
    permit_token: Arc<()>,
    session_token: Arc<()>,
}

impl TestService {
    pub fn new(network: SharedNetwork) -> Arc<Self> {
        Arc::new(Self {
            network,
            sequences: Mutex::default(),
            admitted_frames: Mutex::default(),
            uploads: Mutex::default(),
            response_gate: Semaphore::new(0),
            admission_gate: Semaphore::new(1),
            held_count: AtomicUsize::new(0),
            released_count: AtomicUsize::new(0),
            submission_count: AtomicUsize::new(0),
            permit_token: Arc::new(()),
            session_token: Arc::new(()),
            is_overloaded: AtomicBool::new(false),
        })
    }

    pub fn count_permits(&self) -> usize {
        Arc::strong_count(&self.permit_token) - 1
    }

    pub fn count_sessions(&self) -> usize {
        Arc::strong_count(&self.session_token) - 1
    }
}

impl Service for TestService {
    fn open_session(self: Arc<Self>, _source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session> {
        Arc::new(TestSession {
            _token: self.session_token.clone(),
            service: self,
            binding,
            apps: Mutex::default(),
        })
    }
}

struct TestSession {
    service: Arc<TestService>,
    binding: ChannelBinding,
    apps: Mutex<Vec<AppId>>,
    _token: Arc<()>,
}

impl TestSession {
    async fn answer_request(&self, request: Request) -> Result<Response, Refusal> {
        let service = &self.service;
        match request {
            _ if service.is_overloaded.swap(false, SeqCst) => return Err(Refusal::Overloaded),
            Request::Authenticate(authentication) => {
                authentication.verify(&service.network.get_latest(), &self.binding)?;
                if let Principal::App(grant) = authentication.principal {
                    grant.verify(&service.network.get_latest())?;
                    self.apps.lock().push(grant.app_id);
                }
            }
            Request::PromiseRound(WriterRound { app_id, .. })
                if !self.apps.lock().contains(&app_id) =>
            {
                return Err(Refusal::UnknownApp { app_id });
            }
            Request::GetStates { count, .. } => {
                service.sequences.lock().push(count);
                tokio::task::yield_now().await;
                return Ok(Response::Repaired {
                    attempted_count: count,
                });
            }
            Request::GetStatus => {
                service.held_count.fetch_add(1, SeqCst);
                service.response_gate.acquire().await.unwrap().forget();
                service.released_count.fetch_add(1, SeqCst);
            }
            Request::SubmitCertificate { .. } => {
                service.submission_count.fetch_add(1, SeqCst);
            }
            Request::GetAmendments { after_epoch } => {
                let page = service
                    .network
                    .get_latest()
                    .create_amendment_page(after_epoch);
                return Ok(Response::Amendments(List(page)));
            }
            Request::StoreFragments { fragments } => return Ok(create_echo_response(fragments.0)),
            Request::Prepare { .. }
            | Request::ConfirmIntent(_)
            | Request::Propose(_)
            | Request::StoreBlob(_) => service.uploads.lock().push(request),
            _ => {}
        }
        Ok(Response::Done)
    }
}

impl Session for TestSession {
    fn admit_frame(
        self: Arc<Self>,
        metadata: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        Box::pin(async move {
            let payload_bytes = metadata.payload_bytes;
            if payload_bytes > MAX_FRAME_BYTES {
                let (size, max_size) = (payload_bytes as u64, MAX_FRAME_BYTES as u64);
                return Err(Refusal::FrameTooLarge { size, max_size });
            }
            drop(self.service.admission_gate.acquire().await);
            self.service.admitted_frames.lock().push(metadata);
            Ok(Box::new(self.service.permit_token.clone()) as Permit)
        })
    }

    fn handle_request(
        self: Arc<Self>,
        request: Request,
        _is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        Box::pin(async move {
            self.answer_request(request)
                .await
                .unwrap_or_else(Response::Refused)
        })
    }

    fn get_owner(&self) -> ConnectionOwner {
        let anonymous = ConnectionOwner::from_source([127, 0, 0, 1].into());
        (self.apps.lock().first().copied()).map_or(anonymous, ConnectionOwner::App)
    }
}

/// Answered with `Done` once `response_gate` has a permit.
pub const HELD_REQUEST: Request = Request::GetStatus;
/// Answered with `Done`.
pub const PLAIN_REQUEST: Request = Request::ListApps { after: None };

/// Answered with `Done` if the connection has proved the key of `credential`.
pub fn create_app_request(credential: &Credential) -> Request {
    Request::PromiseRound(create_round(credential))
}

fn create_round(credential: &Credential) -> WriterRound {
    WriterRound::sign(&credential.key, NetworkId::ZERO, 1, Default::default())
}

/// A `Prepare`, which is recorded in `uploads`.
pub fn create_upload(credential: &Credential, fragment: Option<Fragment>) -> Request {
    let [prepare, ..] = list_uploads(credential, fragment);
    prepare
}

/// Each kind of request that has a field for a fragment.
pub fn list_uploads(credential: &Credential, fragment: Option<Fragment>) -> [Request; 3] {
    let (key, network_id, timestamp) = (&credential.key, NetworkId::ZERO, Timestamp(1));
    let header = StateHeader {
        app_id: key.app_id(),
        sequence: 0,
        previous_header_hash: SubjectHash::ZERO,
        blob_id: BlobId::ZERO,
        state_root: StateRoot::ZERO,
    };
    let kind = IntentKind::Prepared {
        timestamp,
        is_replacement: false,
        fast_quorum: 4,
    };
    let intent = Intent::sign(key, network_id, create_round(credential), header, kind);
    let state = StateProposal::sign(key, network_id, header, timestamp, false);
    let blob = BlobProposal::sign(key, network_id, header.blob_id, timestamp);
    let create_proposal = |body| Proposal {
        body,
        fragment: fragment.clone(),
        hash_hint: None,
    };
    [
        Request::Prepare {
            intent: Box::new(intent),
            fragment: fragment.clone(),
        },
        Request::Propose(create_proposal(ProposalBody::State(state))),
        Request::StoreBlob(create_proposal(ProposalBody::Blob(blob))),
    ]
}

/// Recorded in `sequences`, and answered with `Repaired { attempted_count: sequence }`.
pub fn create_numbered_request(sequence: u16) -> Request {
    Request::GetStates {
        app_id: AppId::ZERO,
        from: 0,
        count: sequence,
    }
}

/// Returns a request with a fragment of `length` bytes, and the expected response.
pub fn create_echo_request(length: usize) -> (Request, Response) {
    let data: Vec<u8> = (0..251).cycle().take(length).collect();
    let fragments = vec![testing::create_placeholder_fragment(data)];
    let response = create_echo_response(fragments.clone());
    (
        Request::StoreFragments {
            fragments: List(fragments),
        },
        response,
    )
}

fn create_echo_response(fragments: Vec<Fragment>) -> Response {
    Response::Fragments(List(
        fragments.into_iter().map(FragmentAnswer::Found).collect(),
    ))
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    for _ in 0..12_000 {
        if condition() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("the condition is still false after 60 s");
}

pub async fn write_bytes(stream: &mut (impl AsyncWriteExt + Unpin), bytes: &[u8]) {
    stream.write_all(bytes).await.unwrap();
    stream.flush().await.unwrap();
}

/// Returns the next response with its request id, or `None` once the connection is closed.
pub async fn read_response(stream: &mut RawStream) -> Option<(u64, Response)> {
    read_raw_response(stream).await.ok()
}

/// Enough of them that `pool` counts as busy, and defers small frames.
pub fn start_broadcasts(pool: &SharedTransport, request: &Request) -> Vec<Replies> {
    let (validator, request) = (VALIDATOR, SharedRequest::new(request.clone()));
    let start_broadcast = |attempt| {
        let mut replies = Replies::default();
        pool.send(
            ReplyTag { validator, attempt },
            &request,
            None,
            &mut replies,
        );
        replies
    };
    (0..8).map(start_broadcast).collect()
}
