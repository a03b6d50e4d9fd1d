//! Validator 0 of 4, its host, and signed messages for it.

use certda_core::testing::{create_admin_key, create_network, create_validator_keys};
use certda_core::*;
use certda_net::{CallError, Environment, JobClass, Service, Session, Transport};
use certda_store::{MemoryDisk, OpenedStore, Store};
use certda_validator::{Limits, Validator, ValidatorSetup};
use futures::future::{BoxFuture, FutureExt, pending, ready};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

pub const VALIDATOR: ValidatorIndex = ValidatorIndex(0);
pub const START: Timestamp = Timestamp(1_800_000_000_000);
pub const BINDING: ChannelBinding = [0; 32];

type Job = Box<dyn FnOnce() + Send>;

/// The validator's environment and peers. The peers answer catch-up queries, serve `proof` and
/// `peer_fragments`, and answer nothing else.
pub struct Host {
    started_at: Instant,
    tasks: Mutex<Vec<JoinHandle<()>>>,
    held_jobs: Mutex<Option<(JobClass, Vec<Job>)>>,
    pub job_starts: Mutex<Vec<(JobClass, Instant)>>,
    pub peer_apps: Mutex<BTreeMap<AppId, AppState>>,
    /// The number of apps in each answer so far: of those with states, and of those with summaries.
    pub answer_lengths: Mutex<Vec<usize>>,
    pub summary_lengths: Mutex<Vec<usize>>,
    pub proof: Mutex<ServedProof>,
    /// The answer to `GetStatus`, whose `time` is that at the start of the fixture.
    pub peer_status: Mutex<Option<ValidatorStatus>>,
    pub peer_fragments: Mutex<BTreeMap<(ValidatorIndex, BlobId), Fragment>>,
    /// The answer to every `GetFragments` that starts with its blob.
    pub peer_proof_certificate: Mutex<Option<Certificate>>,
    /// The invalid blob of each proposal that the validator has sent.
    pub proposed_headers: Mutex<Vec<BlobHeader>>,
    /// The serial numbers of the grants that each peer has received. Other peers do not answer.
    pub peer_grants: Mutex<BTreeMap<ValidatorIndex, Vec<u64>>>,
    pub are_cpus_busy: AtomicBool,
}

/// Served one fragment a request, whatever proof is requested.
#[derive(Default)]
pub struct ServedProof {
    pub fragments: Vec<Fragment>,
    pub delay: Duration,
    pub request_count: usize,
}

impl Host {
    /// Its clock reads `START` at `started_at`.
    pub fn new(started_at: Instant) -> Arc<Self> {
        Arc::new(Self {
            started_at,
            tasks: Mutex::default(),
            held_jobs: Mutex::default(),
            job_starts: Mutex::default(),
            peer_apps: Mutex::default(),
            answer_lengths: Mutex::default(),
            summary_lengths: Mutex::default(),
            proof: Mutex::default(),
            peer_status: Mutex::default(),
            peer_fragments: Mutex::default(),
            peer_proof_certificate: Mutex::default(),
            proposed_headers: Mutex::default(),
            peer_grants: Mutex::default(),
            are_cpus_busy: AtomicBool::new(false),
        })
    }

    pub fn abort_tasks(&self) {
        self.tasks.lock().iter().for_each(JoinHandle::abort);
    }

    /// Queues new jobs of `class` until [`Self::release_jobs`].
    pub fn hold_jobs(&self, class: JobClass) {
        *self.held_jobs.lock() = Some((class, Vec::new()));
    }

    pub fn release_jobs(&self) {
        let (_, jobs) = self.held_jobs.lock().take().unwrap();
        jobs.into_iter().for_each(|job| job());
    }

    /// The start times of the jobs of `class` since the last call.
    pub fn take_job_starts(&self, class: JobClass) -> Vec<Instant> {
        let starts = std::mem::take(&mut *self.job_starts.lock()).into_iter();
        starts
            .filter(|start| start.0 == class)
            .map(|start| start.1)
            .collect()
    }
}

impl Environment for Host {
    fn now(&self) -> Timestamp {
        START + self.started_at.elapsed()
    }

    fn generate_seed(&self) -> [u8; 32] {
        [1; 32]
    }

    fn read_cpu_times(&self) -> certda_net::CpuTimes {
        let elapsed = to_milliseconds(self.started_at.elapsed());
        let busy = u64::from(self.are_cpus_busy.load(Ordering::Relaxed)) * elapsed;
        let idle = elapsed - busy;
        certda_net::CpuTimes { busy, idle }
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        let mut tasks = self.tasks.lock();
        tasks.retain(|task| !task.is_finished());
        tasks.push(tokio::spawn(task));
    }

    fn spawn_job(&self, class: JobClass, job: Job) {
        self.job_starts.lock().push((class, Instant::now()));
        if let Some((_, jobs)) = (self.held_jobs.lock().as_mut()).filter(|held| held.0 == class) {
            return jobs.push(job);
        }
        job();
    }
}

impl Transport for Host {
    fn add_credential(&self, _: Credential) {}

    fn call(
        &self,
        peer: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        if let Request::SubmitGrant(grant) = request
            && let Some(serial_numbers) = self.peer_grants.lock().get_mut(&peer)
        {
            serial_numbers.push(grant.serial_number);
            return ready(Ok(Response::Done)).boxed();
        }
        if let Request::ProposeInvalidEncoding { header, .. } = request {
            self.proposed_headers.lock().push(*header);
        }
        if let Request::GetFragments { blob_ids } = request
            && let Some(fragment) = self.peer_fragments.lock().get(&(peer, blob_ids.0[0]))
        {
            let answer = FragmentAnswer::Found(fragment.clone());
            return ready(Ok(Response::Fragments(List(vec![answer])))).boxed();
        }
        if let Request::GetFragments { blob_ids } = request
            && let Some(certificate) = self.peer_proof_certificate.lock().clone()
            && certificate.subject.blob_id() == blob_ids.0[0]
        {
            let answers = vec![FragmentAnswer::InvalidEncoding(certificate); blob_ids.0.len()];
            return ready(Ok(Response::Fragments(List(answers)))).boxed();
        }
        if let Request::GetProofFragments { offset, .. } = request {
            let mut proof = self.proof.lock();
            proof.request_count += 1;
            let answer = FragmentAnswer::Found(proof.fragments[usize::from(*offset)].clone());
            let response = Ok(Response::Fragments(List(vec![answer])));
            return sleep(proof.delay).map(|()| response).boxed();
        }
        if let (Request::GetStatus, Some(mut status)) = (request, self.peer_status.lock().clone()) {
            status.time = status.time + self.started_at.elapsed();
            return ready(Ok(Response::Status(Box::new(status)))).boxed();
        }
        if let Request::GetIntents { app_id } = request
            && let Some(state) = self.peer_apps.lock().get(app_id)
        {
            let report = Box::new(state.create_round_promise());
            return ready(Ok(Response::RoundPromise(report))).boxed();
        }
        let mut apps = Vec::from_iter(self.peer_apps.lock().clone());
        match request {
            Request::CatchUp { after } | Request::ListAppSummaries { after } => {
                apps.retain(|(app_id, _)| Some(*app_id) > *after);
            }
            Request::CatchUpApps { app_ids } => apps.retain(|(id, _)| app_ids.0.contains(id)),
            Request::StoreRecoveryNotice(_) => return ready(Ok(Response::Done)).boxed(),
            _ => return pending().boxed(),
        }
        if let Request::ListAppSummaries { .. } = request {
            self.summary_lengths.lock().push(apps.len());
            let summaries = (apps.iter()).map(|(id, state)| (*id, AppSummary::from_state(state)));
            let page = AppSummariesPage {
                boot_id: BootId::ZERO,
                apps: List(summaries.collect()),
                has_more: false,
                grant_digest: [0; 32],
            };
            return ready(Ok(Response::AppSummaries(page))).boxed();
        }
        self.answer_lengths.lock().push(apps.len());
        let intents = List(
            apps.iter()
                .map(|(_, state)| state.intents.clone())
                .collect(),
        );
        let page = AppsPage {
            boot_id: BootId::ZERO,
            apps: List(apps),
            has_more: false,
            is_current: true,
        };
        let upgraded_at = Timestamp(0);
        ready(Ok(Response::AppsWithIntents {
            recovery_notices: List(Vec::new()),
            page,
            intents,
            upgraded_at,
            lock_attempt: None,
            reservation: None,
            suspended_app_ids: List(Vec::new()),
        }))
        .boxed()
    }

    fn notify(&self, _: ValidatorIndex, _: &Request) {}

    fn received_bytes(&self) -> u64 {
        0
    }
}

pub struct Fixture {
    pub network: Arc<Network>,
    pub host: Arc<Host>,
    pub validator: Arc<Validator>,
    pub disk: MemoryDisk,
}

impl Fixture {
    /// Returns once the validator votes.
    pub async fn start(parameters: Parameters) -> Self {
        let (network, disk) = (create_network(4, parameters), MemoryDisk::new());
        Store::initialize(&disk, &network, VALIDATOR).unwrap();
        Self::start_on_disk(network, disk).await
    }

    pub async fn start_on_disk(network: Arc<Network>, disk: MemoryDisk) -> Self {
        let host = Host::new(Instant::now());
        let fixture = Self::start_validator(network, disk, 0, host.clone(), host);
        sleep(Duration::from_millis(100)).await;
        fixture
    }

    pub fn start_validator(
        network: Arc<Network>,
        disk: MemoryDisk,
        index: u8,
        host: Arc<Host>,
        transport: Arc<dyn Transport>,
    ) -> Self {
        let validator = Validator::start(ValidatorSetup {
            network: certda_core::SharedNetwork::new(network.clone()),
            keys: create_validator_keys(index),
            next_keys: None,
            disk: Arc::new(disk.clone()),
            transport,
            environment: host.clone(),
            limits: Limits::default(),
            recover: false,
        });
        Self {
            network,
            host,
            validator: validator.unwrap(),
            disk,
        }
    }

    /// What a start would find if the process were killed now.
    pub fn open_disk_copy(&self) -> OpenedStore {
        let disk = self.disk.duplicate();
        Store::open(Arc::new(disk), self.network.clone(), VALIDATOR).unwrap()
    }

    /// Includes what is not synced yet.
    pub async fn get_intents(&self, app_id: AppId) -> Intents {
        match call(&self.connect_peer(1).await, Request::GetIntents { app_id }).await {
            Response::RoundPromise(report) => report.intents,
            response => panic!("{response:?}"),
        }
    }

    pub fn open_anonymous_session(&self) -> Arc<dyn Session> {
        (self.validator.clone()).open_session(Ipv4Addr::LOCALHOST.into(), BINDING)
    }

    async fn open_session(&self, principal: Principal, key: Ed25519SecretKey) -> Arc<dyn Session> {
        let authentication =
            Credential { principal, key }.authenticate(self.network.id(), &BINDING);
        let session = self.open_anonymous_session();
        let response = call(&session, Request::Authenticate(authentication)).await;
        assert_eq!(response, Response::Done);
        session
    }

    pub async fn connect_peer(&self, peer: u8) -> Arc<dyn Session> {
        let principal = Principal::Validator(ValidatorIndex(peer.into()));
        self.open_session(principal, create_validator_keys(peer).identity_key)
            .await
    }

    pub async fn connect_app(&self, seed: u8) -> App {
        self.connect_app_with_quota(seed, 0, Quota::default()).await
    }

    pub async fn connect_app_with_quota(&self, seed: u8, serial_number: u64, quota: Quota) -> App {
        let (key, network_id) = (Ed25519SecretKey::from_seed([seed; 32]), self.network.id());
        let grant = AppGrant::sign(
            &create_admin_key(),
            network_id,
            key.app_id(),
            String::new(),
            serial_number,
            quota,
        );
        App {
            session: self
                .open_session(Principal::App(grant.clone()), key.clone())
                .await,
            grant,
            network: self.network.clone(),
            key,
        }
    }

    /// Proves app `seed` on the connection of `owner`, as a gateway does.
    pub async fn add_app(&self, owner: &App, seed: u8) -> App {
        let app = self.connect_app(seed).await;
        let (principal, key) = (Principal::App(app.grant.clone()), app.key.clone());
        let authentication =
            Credential { principal, key }.authenticate(self.network.id(), &BINDING);
        let session = owner.session.clone();
        let response = call(&session, Request::Authenticate(authentication)).await;
        assert_eq!(response, Response::Done);
        App { session, ..app }
    }

    pub fn certify(&self, subject: Subject, signers: [u8; 3]) -> Certificate {
        let timestamp = self.host.now();
        let message = VoteMessage::new(&self.network, &subject, timestamp);
        let mut aggregator = VoteAggregator::new(self.network.clone(), subject, timestamp);
        for signer in signers {
            let vote = message.sign(&create_validator_keys(signer).vote_key);
            aggregator.add_vote(ValidatorIndex(signer.into()), &vote);
        }
        aggregator.build_certificate().unwrap().into_inner()
    }
}

pub struct Block {
    pub header: StateHeader,
    pub blob: EncodedBlob,
}

impl Block {
    pub fn create_prepare_request(&self, intent: &Intent, validator: ValidatorIndex) -> Request {
        Request::Prepare {
            intent: Box::new(intent.clone()),
            fragment: Some(self.blob.get_fragment(validator)),
        }
    }
}

pub fn create_prepared_kind(timestamp: Timestamp, fast_quorum: u16) -> IntentKind {
    IntentKind::Prepared {
        timestamp,
        is_replacement: false,
        fast_quorum,
    }
}

pub fn create_confirmed_kind(timestamp: Timestamp) -> IntentKind {
    IntentKind::Confirmed {
        timestamp,
        is_replacement: false,
    }
}

pub fn clear_signature(intent: Intent) -> Intent {
    Intent {
        signature: Ed25519Signature::ZERO,
        ..intent
    }
}

pub struct App {
    pub key: Ed25519SecretKey,
    pub grant: AppGrant,
    pub session: Arc<dyn Session>,
    network: Arc<Network>,
}

impl App {
    pub fn encode_blob(&self, size: usize) -> EncodedBlob {
        let codec = self.network.codec();
        codec
            .encode_blob(self.key.app_id(), vec![7; size].into())
            .unwrap()
    }

    pub fn create_first_header(&self) -> StateHeader {
        StateHeader::new_successor(self.key.app_id(), None, BlobId::ZERO, StateRoot::ZERO)
    }

    pub fn sign_round(&self, number: u64) -> WriterRound {
        WriterRound::sign(&self.key, self.network.id(), number, (0, [0; 16]))
    }

    pub fn sign_intent(&self, round_number: u64, header: StateHeader, kind: IntentKind) -> Intent {
        let round = self.sign_round(round_number);
        Intent::sign(&self.key, self.network.id(), round, header, kind)
    }

    pub fn sign_mark(&self, round_number: u64, next_sequence: u64) -> Mark {
        let round = self.sign_round(round_number);
        Mark::sign(&self.key, self.network.id(), round, next_sequence, 0)
    }

    /// The blocks of a chain, whose blobs differ.
    pub fn create_blocks(&self, count: usize) -> Vec<Block> {
        let mut blocks: Vec<Block> = Vec::new();
        for index in 0..count {
            let (blob, previous) = (
                self.encode_blob(100 + index),
                blocks.last().map(|block| &block.header),
            );
            let header = StateHeader::new_successor(
                self.key.app_id(),
                previous,
                blob.blob_id(),
                StateRoot::ZERO,
            );
            blocks.push(Block { header, blob });
        }
        blocks
    }

    pub fn create_block(&self) -> Block {
        self.create_blocks(1).remove(0)
    }

    pub fn create_store_request(
        &self,
        block: &Block,
        timestamp: Timestamp,
        fragment: Option<Fragment>,
    ) -> Request {
        let proposal = BlobProposal::sign(
            &self.key,
            self.network.id(),
            block.header.blob_id,
            timestamp,
        );
        let body = ProposalBody::Blob(proposal);
        Request::StoreBlob(Proposal {
            body,
            fragment,
            hash_hint: None,
        })
    }

    /// Without a fragment.
    pub fn create_state_request(&self, header: StateHeader, timestamp: Timestamp) -> Request {
        let proposal = StateProposal::sign(&self.key, self.network.id(), header, timestamp, false);
        let (body, fragment) = (ProposalBody::State(proposal), None);
        Request::Propose(Proposal {
            body,
            fragment,
            hash_hint: None,
        })
    }

    pub async fn propose_fragment(
        &self,
        fragment: Fragment,
        timestamp: Timestamp,
    ) -> JoinHandle<Response> {
        let blob_id = self.network.codec().compute_blob_id(&fragment.header);
        let proposal = BlobProposal::sign(&self.key, self.network.id(), blob_id, timestamp);
        let body = ProposalBody::Blob(proposal);
        let fragment = Some(fragment);
        send_request(
            &self.session,
            Request::Propose(Proposal {
                body,
                fragment,
                hash_hint: None,
            }),
        )
        .await
    }
}

/// The header of an upload that names no app.
pub fn describe_upload(payload_bytes: usize) -> certda_net::RequestMetadata {
    certda_net::RequestMetadata {
        payload_bytes,
        class: certda_net::RequestClass::StartWrite,
        app_id: None,
    }
}

/// Returns once the frame is admitted.
pub async fn send_request(session: &Arc<dyn Session>, request: Request) -> JoinHandle<Response> {
    let metadata = certda_net::RequestMetadata::from_request(&request, encode(&request).len());
    let admission = session.clone().admit_frame(metadata);
    let permit = admission.await.unwrap();
    let response = session.clone().handle_request(request, false);
    tokio::spawn(async move {
        let _permit = permit;
        response.await
    })
}

pub async fn call(session: &Arc<dyn Session>, request: Request) -> Response {
    send_request(session, request).await.await.unwrap()
}

/// Flips a bit in the first copy of `bytes` in the log.
pub fn corrupt_bytes(disk: &MemoryDisk, bytes: &[u8]) {
    for name in certda_store::Disk::list_files(disk).unwrap() {
        let mut content = disk.get_file_content(&name).unwrap_or_default();
        if let Some(offset) = content
            .windows(bytes.len())
            .position(|window| window == bytes)
        {
            content[offset] ^= 1;
            return disk.set_file_content(&name, content);
        }
    }
    panic!("no file holds the bytes");
}
