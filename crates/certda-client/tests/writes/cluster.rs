//! Seven scripted validators and one app: `f` is 2, the quorum 5, and `k` 3.

use crate::validator::{Fault, Validator};
use bytes::Bytes;
use certda_client::{Client, MemoryLog, WriteError, Writer};
use certda_core::*;
use certda_net::{CallError, Environment, JobClass, Transport};
use futures::future::{BoxFuture, FutureExt, pending};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub const ALL: Range<usize> = 0..7;
pub const ROUND_TRIP: Duration = Duration::from_millis(4);
pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const MAX_BLOB_BYTES: usize = 1 << 20;
pub const ROOT: StateRoot = StateRoot([9; 32]);

pub type WriteResult = Result<Verified<Certificate>, WriteError>;

pub struct Cluster {
    pub network: Arc<Network>,
    pub key: Ed25519SecretKey,
    pub grant: AppGrant,
    validators: Mutex<Vec<Validator>>,
    /// The connections of the writers that have not been killed.
    connections: Mutex<Vec<Arc<Connection>>>,
    started_at: Instant,
}

struct Connection {
    cluster: Arc<Cluster>,
    is_open: AtomicBool,
}

impl Cluster {
    pub fn new() -> Arc<Self> {
        Self::with_parameters(Parameters::default())
    }

    pub fn with_parameters(mut parameters: Parameters) -> Arc<Self> {
        parameters.max_blob_bytes = MAX_BLOB_BYTES as u64;
        let create_validator = |index| Validator {
            keys: testing::create_validator_keys(u8::try_from(index).unwrap()),
            fault: None,
            round_trip: ROUND_TRIP,
            clock_skew_ms: 0,
            app_state: AppState::default(),
            fragments: Default::default(),
            states: Default::default(),
            requests: Vec::new(),
        };
        let validators: Vec<_> = ALL.map(create_validator).collect();
        let (admin_key, key) = (
            testing::create_admin_key(),
            Ed25519SecretKey::from_seed([101; 32]),
        );
        let network = testing::create_network(u8::try_from(ALL.len()).unwrap(), parameters);
        let (label, quota) = (String::new(), Quota::default());
        Arc::new(Self {
            grant: AppGrant::sign(&admin_key, network.id(), key.app_id(), label, 0, quota),
            network,
            key,
            validators: Mutex::new(validators),
            connections: Mutex::default(),
            started_at: Instant::now(),
        })
    }

    pub fn create_client(self: &Arc<Self>) -> Client {
        let connection = Arc::new(Connection {
            cluster: self.clone(),
            is_open: AtomicBool::new(true),
        });
        self.connections.lock().push(connection.clone());
        Client {
            network: self.network.clone(),
            transport: connection,
            environment: self.clone(),
            timeout: TIMEOUT,
        }
    }

    pub fn open_writer(self: &Arc<Self>, log: &MemoryLog) -> Writer {
        let (key, grant) = (self.key.clone(), self.grant.clone());
        Writer::with_log(self.create_client(), key, grant, log.clone()).unwrap()
    }

    /// A writer with an empty log that has already asked the validators.
    pub async fn start_writer(self: &Arc<Self>) -> Writer {
        let writer = self.open_writer(&MemoryLog::default());
        writer.synchronize().await.unwrap();
        writer
    }

    /// The writers' background tasks can send nothing more.
    pub fn kill_writers(&self) {
        for connection in self.connections.lock().drain(..) {
            connection.is_open.store(false, Ordering::Relaxed);
        }
    }

    pub fn get_validator(&self, index: usize) -> MappedMutexGuard<'_, Validator> {
        MutexGuard::map(self.validators.lock(), |all| &mut all[index])
    }

    pub fn map_validators<T>(
        &self,
        range: Range<usize>,
        map: impl FnMut(&mut Validator) -> T,
    ) -> Vec<T> {
        self.validators.lock()[range].iter_mut().map(map).collect()
    }

    pub fn set_fault(&self, range: Range<usize>, fault: Fault) {
        self.map_validators(range, |validator| validator.fault = Some(fault.clone()));
    }

    pub fn clear_faults(&self) {
        self.map_validators(ALL, |validator| validator.fault = None);
    }

    pub fn clear_requests(&self) {
        self.map_validators(ALL, |validator| validator.requests.clear());
    }

    /// Every header that was sent with a signature, ascending by sequence.
    pub fn list_signed_headers(&self) -> Vec<StateHeader> {
        let validators = self.validators.lock();
        let proposals = validators.iter().flat_map(Validator::list_proposals);
        let headers = proposals.filter_map(|sent| sent.body.subject().state_header().copied());
        headers.collect::<BTreeSet<_>>().into_iter().collect()
    }

    #[track_caller]
    pub fn assert_no_equivocation(&self) {
        let headers = self.list_signed_headers();
        let is_ascending = headers.is_sorted_by(|left, right| left.sequence < right.sequence);
        assert!(is_ascending, "{headers:#?}");
    }

    pub fn compute_blob_id(&self, block_number: u8) -> BlobId {
        let (codec, block) = (self.network.codec(), create_block(block_number));
        let blob = codec.encode_blob(self.key.app_id(), block);
        blob.unwrap().blob_id()
    }
}

pub fn create_block(block_number: u8) -> Bytes {
    vec![block_number; 3000].into()
}

pub async fn post_block(writer: &Writer, block_number: u8) -> WriteResult {
    (writer.post_block(create_block(block_number), ROOT, None)).await
}

#[track_caller]
pub fn get_header(result: WriteResult) -> StateHeader {
    *result.unwrap().subject.state_header().unwrap()
}

impl Transport for Connection {
    fn add_credential(&self, _: Credential) {}

    fn call(
        &self,
        index: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let cluster = &self.cluster;
        let mut validator = cluster.get_validator(index.to_usize());
        if self.is_open.load(Ordering::Relaxed)
            && let Some(result) = validator.handle_request(&cluster.network, request, cluster.now())
        {
            // A faulty validator answers first, which gives its answer the most weight.
            let delay = validator.round_trip / if validator.fault.is_some() { 2 } else { 1 };
            return sleep(delay).map(|()| result).boxed();
        }
        pending().boxed()
    }

    fn notify(&self, index: ValidatorIndex, request: &Request) {
        drop(self.call(index, request));
    }

    fn received_bytes(&self) -> u64 {
        0
    }
}

impl Environment for Cluster {
    fn spawn_job(&self, _: JobClass, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn generate_seed(&self) -> [u8; 32] {
        [1; 32]
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn now(&self) -> Timestamp {
        Timestamp(1 << 40) + self.started_at.elapsed()
    }
}
