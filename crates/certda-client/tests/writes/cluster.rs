//! Seven scripted validators and one app: `f` is 2, the quorum 5, and `k` 3.

use crate::validator::{Fault, Validator};
use assert_matches::assert_matches;
use bytes::Bytes;
use certda_client::{APP_GRANT_FILE, APP_KEY_FILE, Client, WriteError, Writer, write_grant_file};
use certda_core::*;
use certda_net::{CallError, Environment, JobClass, Replies, ReplyTag, SharedRequest, Transport};
use futures::future::{BoxFuture, FutureExt, join_all, pending};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub const ALL: Range<usize> = 0..7;
pub const ROUND_TRIP: Duration = Duration::from_millis(4);
pub const STATE_ROUND_TRIPS: u32 = 2;
/// Of `post_block` if every validator answers, and otherwise.
pub const BLOCK_ROUND_TRIPS: u32 = 2;
pub const SLOW_BLOCK_ROUND_TRIPS: u32 = 3;
/// The longest wait for a fast quorum without queueing, which a write spends on a newly silent validator.
pub const FAST_QUORUM_WAIT: Duration = Duration::from_millis(25);
/// The prepared intent and the header.
pub const BLOCK_PROPOSAL_COUNT: usize = 2;
pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const MAX_BLOB_BYTES: usize = 1 << 20;
const UPLINK_BYTE_DURATION: Duration = Duration::from_nanos(400);
pub const ROOT: StateRoot = StateRoot([9; 32]);

/// When the CPU of each validator becomes idle.
pub type CpuQueues = Arc<Mutex<[Instant; 7]>>;
pub type WriteResult = Result<Verified<Certificate>, WriteError>;

/// How long `synchronize` waits before it takes its turn.
pub const SYNCHRONIZE_DELAY: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub network: Arc<Network>,
    pub key: Ed25519SecretKey,
    pub grant: AppGrant,
    seed_count: AtomicUsize,
    /// When a link that all requests cross becomes idle. Clusters may share it.
    pub uplink_busy_until: Mutex<Option<Arc<Mutex<Instant>>>>,
    /// With the time of one request. Clusters may share these queues, and validators report them.
    pub cpus: Mutex<Option<(CpuQueues, Duration)>>,
    validators: Mutex<Vec<Validator>>,
    /// The connections of the writers that have not been killed.
    connections: Mutex<Vec<Arc<Connection>>>,
    started_at: Instant,
}

pub struct Connection {
    cluster: Arc<Cluster>,
    is_open: AtomicBool,
}

impl Connection {
    pub fn reopen(&self) {
        self.is_open.store(true, Ordering::Relaxed);
    }
}

impl Cluster {
    pub fn new() -> Arc<Self> {
        Self::with_parameters(Parameters::default())
    }

    pub fn with_parameters(parameters: Parameters) -> Arc<Self> {
        let quota = Quota {
            bytes_per_second: 1 << 30,
            requests_per_second: 1000,
        };
        Self::with_quota(parameters, quota)
    }

    pub fn with_quota(parameters: Parameters, quota: Quota) -> Arc<Self> {
        Self::with_app(parameters, quota, 0)
    }

    /// Clusters with different values of `app_index` have different apps.
    pub fn with_app(mut parameters: Parameters, quota: Quota, app_index: u8) -> Arc<Self> {
        parameters.max_blob_bytes = MAX_BLOB_BYTES as u64;
        let network = testing::create_network(u8::try_from(ALL.len()).unwrap(), parameters);
        let create_validator = |index| Validator {
            network: network.clone(),
            keys: testing::create_validator_keys(u8::try_from(index).unwrap()),
            fault: None,
            round_trip: ROUND_TRIP,
            min_round_trip: None,
            download_duration: Duration::ZERO,
            service_duration: Duration::ZERO,
            busy_until: Instant::now(),
            false_queue_time: None,
            clock_skew_ms: 0,
            app_state: AppState::default(),
            marked_at: None,
            fragments: Default::default(),
            copies_fragments: false,
            missing_fragment_answer: FragmentAnswer::NotFound,
            states: Default::default(),
            requests: Vec::new(),
        };
        let mut validators: Vec<_> = ALL.map(create_validator).collect();
        let (admin_key, key) = (
            testing::create_admin_key(),
            Ed25519SecretKey::from_seed([101 + app_index; 32]),
        );
        let label = String::new();
        // An app's first states are replacements, which could show no equivocation. This mark skips them.
        let round = WriterRound::sign(&key, network.id(), 0, Default::default());
        let mark = Record::Mark(Mark::sign(&key, network.id(), round, 0, 0));
        for validator in &mut validators {
            validator.app_state.apply_record(&mark);
        }
        Arc::new(Self {
            grant: AppGrant::sign(&admin_key, network.id(), key.app_id(), label, 0, quota),
            network,
            key,
            validators: Mutex::new(validators),
            seed_count: AtomicUsize::new(usize::from(app_index) << 32),
            uplink_busy_until: Mutex::default(),
            cpus: Mutex::default(),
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
            network: certda_core::SharedNetwork::new(self.network.clone()),
            transport: connection,
            environment: self.clone(),
            follower: Default::default(),
            congestion_window: Default::default(),
            timeout: TIMEOUT,
        }
    }

    pub fn open_writer(self: &Arc<Self>) -> Writer {
        Writer::new(self.create_client(), self.key.clone(), self.grant.clone()).unwrap()
    }

    pub fn write_app_directory(&self, path: &Path) {
        std::fs::create_dir_all(path).unwrap();
        let seed = hex::encode(self.key.seed());
        let key_text = format!("version = 1\nrole = 'app'\nsecret_seed = '{seed}'");
        std::fs::write(path.join(APP_KEY_FILE), key_text).unwrap();
        write_grant_file(&path.join(APP_GRANT_FILE), &self.grant).unwrap();
    }

    /// A writer that has taken its round.
    pub async fn start_writer(self: &Arc<Self>) -> Writer {
        let writer = self.open_writer();
        writer.synchronize().await.unwrap();
        writer
    }

    /// The writers' background tasks can send nothing more.
    pub fn kill_writers(&self) {
        self.disconnect_writers();
    }

    pub fn disconnect_writers(&self) -> Vec<Arc<Connection>> {
        let connections = std::mem::take(&mut *self.connections.lock());
        for connection in &connections {
            connection.is_open.store(false, Ordering::Relaxed);
        }
        connections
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

    pub fn set_round_trip(&self, round_trip: Duration) {
        self.map_validators(ALL, |validator| validator.round_trip = round_trip);
    }

    /// Certifies `header` without the writer, as validators do for an unfinished proposal.
    pub fn complete_header(&self, header: StateHeader) {
        let (subject, now) = (Subject::State(header), self.now());
        let message = VoteMessage::new(&self.network, &subject, now);
        let votes = self.map_validators(ALL, |validator| message.sign(&validator.keys.vote_key));
        let mut aggregator = VoteAggregator::new(self.network.clone(), subject, now);
        for (index, vote) in (0..).zip(&votes) {
            aggregator.add_vote(ValidatorIndex(index), vote);
        }
        let certificate = aggregator.build_certificate().unwrap();
        self.map_validators(ALL, |validator| {
            validator.store_certificate(&self.network, &certificate)
        });
    }

    #[track_caller]
    pub fn assert_no_fork_attempt(&self) {
        assert!(
            !self.has_fork_attempt(),
            "{:#?}",
            self.list_signed_headers()
        );
    }

    /// Whether two signatures that were sent, to any validator, make an equivocation proof.
    pub fn has_fork_attempt(&self) -> bool {
        let proposals = self.map_validators(ALL, |validator| validator.list_state_proposals());
        let originals = proposals
            .iter()
            .flatten()
            .filter(|sent| !sent.is_replacement());
        let mut successors = BTreeMap::new();
        originals.map(StateProposal::header).any(|header| {
            let successor = successors.entry(header.previous_header_hash);
            *successor.or_insert(header) != header
        })
    }

    pub fn clear_faults(&self) {
        self.map_validators(ALL, |validator| validator.fault = None);
    }

    /// As if the app were new, or its writers so far had been of a release without rounds.
    pub fn clear_intents(&self) {
        self.map_validators(ALL, |validator| {
            validator.app_state.intents = Intents::EMPTY
        });
    }

    pub fn clear_requests(&self) {
        self.map_validators(ALL, |validator| validator.requests.clear());
    }

    /// Every header that was sent with a signature, ascending by sequence.
    pub fn list_signed_headers(&self) -> Vec<StateHeader> {
        let validators = self.validators.lock();
        let proposals = validators.iter().flat_map(Validator::list_state_proposals);
        let headers = proposals.map(|sent| *sent.header());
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

/// Kills a writer whose concurrent state proposals have reached only `receivers`.
pub async fn crash_during_posts(
    cluster: &Arc<Cluster>,
    writer: Writer,
    block_numbers: Range<u8>,
    receivers: Range<usize>,
) {
    cluster.set_fault(ALL, Fault::DropsStates);
    cluster.set_fault(receivers, Fault::LosesVotes);
    let posts = join_all(block_numbers.map(|block_number| post_block(&writer, block_number)));
    timeout((SLOW_BLOCK_ROUND_TRIPS + 1) * ROUND_TRIP, posts)
        .await
        .unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
}

/// Kills a writer whose prepared intents have reached only `receivers`.
pub async fn crash_during_uploads(
    cluster: &Arc<Cluster>,
    writer: Writer,
    block_numbers: Range<u8>,
    receivers: Range<usize>,
) {
    cluster.set_fault(ALL, Fault::DropsIntents);
    cluster.set_fault(receivers, Fault::DropsConfirmations);
    let posts = join_all(block_numbers.map(|block_number| post_block(&writer, block_number)));
    timeout(ROUND_TRIP / 4, posts).await.unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
}

/// What a writer of an earlier release leaves if it is killed: headers after the head of validator 6
/// that have no intents, and that have reached only `receivers`, with their fragments.
pub fn sign_without_intents(cluster: &Cluster, block_numbers: Range<u8>, receivers: Range<usize>) {
    cluster.kill_writers();
    cluster.clear_intents();
    let (network, app_id, now) = (&cluster.network, cluster.key.app_id(), cluster.now());
    let mut previous = cluster.get_validator(6).app_state.head_header().copied();
    for block in block_numbers.map(create_block) {
        let blob = network.codec().encode_blob(app_id, block).unwrap();
        let header = StateHeader::new_successor(app_id, previous.as_ref(), blob.blob_id(), ROOT);
        let state = StateProposal::sign(&cluster.key, network.id(), header, now, false);
        for index in receivers.clone() {
            let request = Request::Propose(Proposal {
                body: ProposalBody::State(state.clone()),
                fragment: Some(blob.get_fragment(ValidatorIndex(index.try_into().unwrap()))),
                hash_hint: None,
            });
            let answer = (cluster.get_validator(index)).handle_request(network, &request, now);
            assert_matches!(answer, Some(Ok(_)));
        }
        previous = Some(header);
    }
}

/// The sequence that a new writer gives to a new block.
pub async fn post_after_failover(cluster: &Arc<Cluster>) -> u64 {
    get_header(post_block(&cluster.open_writer(), 100).await).sequence
}

pub async fn start_writer_with_one_state(cluster: &Arc<Cluster>) -> Writer {
    let writer = cluster.open_writer();
    post_block(&writer, 0).await.unwrap();
    writer.flush().await;
    writer
}

/// Posts with [`Writer::post_blob`] and [`Writer::post_state`] if `is_two_call`.
pub async fn post_in_flow(
    writer: &Writer,
    is_two_call: bool,
    block: Bytes,
    sequence: Option<u64>,
) -> WriteResult {
    if !is_two_call {
        return writer.post_block(block, ROOT, sequence).await;
    }
    let blob_certificate = writer.post_blob(block).await?;
    writer.post_state(&blob_certificate, ROOT, sequence).await
}

/// Offers `block_count` distinct blocks at `interval`, and returns each result with its latency.
pub async fn offer_blocks(
    writer: &Writer,
    is_two_call: bool,
    block_count: u32,
    interval: Duration,
) -> Vec<(WriteResult, Duration)> {
    let post_later = async |index: u32| {
        sleep(interval * index).await;
        let (block, started_at) = (index.to_le_bytes().to_vec().into(), Instant::now());
        let result = post_in_flow(writer, is_two_call, block, None).await;
        (result, started_at.elapsed())
    };
    join_all((0..block_count).map(post_later)).await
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

#[track_caller]
pub fn assert_sequence_required(result: WriteResult, expected_equal: u64, expected_next: u64) {
    assert_matches!(
        result,
        Err(WriteError::SequenceRequired { equal_sequence, next_sequence })
            if (equal_sequence, next_sequence) == (Some(expected_equal), expected_next)
    );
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
        let network = validator.network.clone();
        if self.is_open.load(Ordering::Relaxed)
            && let Some(result) = validator.handle_request(&network, request, cluster.now())
        {
            // A faulty validator answers first, which gives its answer the most weight.
            let mut delay = validator.round_trip / if validator.fault.is_some() { 2 } else { 1 };
            if let Request::GetFragments { .. } = request {
                delay += validator.download_duration;
            }
            if let Request::Propose(_)
            | Request::StoreBlob(_)
            | Request::Prepare { .. }
            | Request::ConfirmIntent(_) = request
            {
                let now = Instant::now();
                validator.busy_until = validator.busy_until.max(now) + validator.service_duration;
                delay += validator.busy_until - now;
            }
            if let Some(busy_until) = &*self.cluster.uplink_busy_until.lock() {
                let (mut busy_until, now) = (busy_until.lock(), Instant::now());
                let byte_count = u32::try_from(encode(request).len()).unwrap();
                *busy_until = now.max(*busy_until) + UPLINK_BYTE_DURATION * byte_count;
                delay += *busy_until - now;
            }
            return sleep(delay).map(|()| result).boxed();
        }
        pending().boxed()
    }

    fn send(
        &self,
        tag: ReplyTag,
        request: &SharedRequest,
        fragment: Option<Fragment>,
        replies: &mut Replies,
    ) {
        let (index, now) = (tag.validator.to_usize(), Instant::now());
        let call = self.call(tag.validator, &request.attach_fragment(fragment));
        let Some((busy_until, service_duration)) = &*self.cluster.cpus.lock() else {
            return replies.add_future(tag, call);
        };
        let busy_until = &mut busy_until.lock()[index];
        *busy_until = now.max(*busy_until) + *service_duration;
        let (wait, queue_time) = (sleep_until(*busy_until), *busy_until - now);
        // A real report has half of the waits.
        let report = (self.cluster.get_validator(index).false_queue_time).unwrap_or(queue_time / 2);
        replies.add_future_with_queue_time(tag, wait.then(|()| call), report);
    }

    fn notify(&self, index: ValidatorIndex, request: &Request) {
        drop(self.call(index, request));
    }

    fn get_min_round_trip_time(&self, validator: ValidatorIndex) -> Option<Duration> {
        self.cluster
            .get_validator(validator.to_usize())
            .min_round_trip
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
        hash_with_domain("seed", &self.seed_count.fetch_add(1, Ordering::Relaxed))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn now(&self) -> Timestamp {
        Timestamp(1 << 40) + self.started_at.elapsed()
    }
}
