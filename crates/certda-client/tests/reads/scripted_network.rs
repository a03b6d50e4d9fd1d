//! An in-process network with real keys, whose stored data and behavior a test sets directly.

use crate::scripted_link::ScriptedLink;
use crate::scripted_validator::{Behavior, ScriptedValidator};
use bytes::Bytes;
use certda_client::{Client, Reader};
use certda_core::*;
use certda_net::{CallError, Environment, JobClass, Transport};
use futures::future::{BoxFuture, FutureExt, pending};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

pub const ROUND_TRIP: Duration = Duration::from_millis(2);
pub const TIMEOUT: Duration = Duration::from_secs(10);
pub const RETENTION: Duration = Duration::from_secs(3600);
const START_TIME: Timestamp = Timestamp(1_700_000_000_000);

pub struct ScriptedNetwork {
    pub network: Arc<Network>,
    keys: Vec<ValidatorKeys>,
    validators: Mutex<Vec<ScriptedValidator>>,
    random: Mutex<fastrand::Rng>,
    started_at: Instant,
    this: Weak<Self>,
    has_update: Notify,
    /// Without it, a response of any size arrives at once.
    pub downlink: OnceLock<Arc<ScriptedLink>>,
    /// How far the readers' clock is ahead of the true time, in milliseconds.
    pub reader_clock_offset_ms: AtomicI64,
}

impl ScriptedNetwork {
    pub fn new(validator_count: u8) -> Arc<Self> {
        Self::with_retention(validator_count, None)
    }

    pub fn with_retention(validator_count: u8, retention: Option<Duration>) -> Arc<Self> {
        let keys: Vec<_> = (0..validator_count)
            .map(testing::create_validator_keys)
            .collect();
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            has_update: Notify::new(),
            downlink: OnceLock::new(),
            network: testing::create_network_with_retention(validator_count, retention),
            validators: Mutex::new(vec![ScriptedValidator::default(); keys.len()]),
            keys,
            random: Mutex::new(fastrand::Rng::with_seed(1)),
            started_at: Instant::now(),
            reader_clock_offset_ms: AtomicI64::new(0),
        })
    }

    pub fn create_reader(self: &Arc<Self>) -> Reader {
        Reader::new(Client {
            network: certda_core::SharedNetwork::new(self.network.clone()),
            transport: self.clone(),
            environment: self.clone(),
            follower: Default::default(),
            congestion_window: Default::default(),
            timeout: TIMEOUT,
        })
    }

    /// The time on a clock that is `offset_ms` ahead of the true time.
    fn get_time(&self, offset_ms: i64) -> Timestamp {
        Timestamp(
            (START_TIME + self.started_at.elapsed())
                .0
                .saturating_add_signed(offset_ms),
        )
    }

    pub fn get_validators(&self, range: Range<usize>) -> MappedMutexGuard<'_, [ScriptedValidator]> {
        MutexGuard::map(self.validators.lock(), |all| &mut all[range])
    }

    pub fn update_validators(
        &self,
        range: Range<usize>,
        update: impl FnMut(&mut ScriptedValidator),
    ) {
        self.get_validators(range).iter_mut().for_each(update);
        self.has_update.notify_waiters();
    }

    pub fn update_all(&self, update: impl FnMut(&mut ScriptedValidator)) {
        self.update_validators(0..self.keys.len(), update);
    }

    pub fn set_behavior(&self, range: Range<usize>, behavior: Behavior) {
        self.update_validators(range, |validator| validator.behavior = behavior);
    }

    /// The requests that each validator has received since the last call.
    pub fn take_request_counts(&self) -> Vec<usize> {
        let mut counts = Vec::new();
        self.update_all(|validator| counts.push(std::mem::take(&mut validator.request_count)));
        counts
    }

    /// The fragments that all validators have sent since the last call.
    pub fn take_fragment_count(&self) -> usize {
        let mut count = 0;
        self.update_all(|validator| count += std::mem::take(&mut validator.sent_fragment_count));
        count
    }

    pub fn certify_subject<S: Statement>(&self, subject: S) -> Verified<Certificate<S>> {
        self.certify_subject_at(subject, self.get_time(0))
    }

    pub fn certify_subject_at<S: Statement>(
        &self,
        subject: S,
        timestamp: Timestamp,
    ) -> Verified<Certificate<S>> {
        let message = VoteMessage::new(&self.network, &subject, timestamp);
        let mut aggregator = VoteAggregator::new(self.network.clone(), subject, timestamp);
        let thresholds = self.network.thresholds();
        for (validator, keys) in
            (thresholds.validator_indexes().zip(&self.keys)).take(thresholds.quorum())
        {
            aggregator.add_vote(validator, &message.sign(&keys.vote_key));
        }
        aggregator.build_certificate().unwrap()
    }

    pub fn generate_bytes(&self, size: usize) -> Bytes {
        let mut bytes = vec![0; size];
        self.random.lock().fill(&mut bytes);
        bytes.into()
    }

    /// Stores random bytes on all validators.
    pub fn store_blob(&self, app_id: AppId, size: usize) -> (BlobId, Bytes) {
        let blob = self
            .network
            .codec()
            .encode_blob(app_id, self.generate_bytes(size));
        let blob = blob.unwrap();
        self.store_encoding(&blob);
        (blob.blob_id(), blob.bytes())
    }

    pub fn store_encoding(&self, blob: &EncodedBlob) {
        let indexes = self.network.thresholds().validator_indexes();
        for (index, validator) in indexes.zip(self.validators.lock().iter_mut()) {
            validator
                .fragments
                .insert(blob.blob_id(), blob.get_fragment(index));
        }
    }

    /// Stores fragments that are not a codeword.
    pub fn store_invalid_blob(&self, app_id: AppId) -> BlobId {
        let (codec, size) = (self.network.codec(), 3000);
        let length = codec.compute_fragment_length(size);
        let data = self.keys.iter().map(|_| self.generate_bytes(length));
        let fragments = codec
            .commit_fragments(app_id, size, data.collect())
            .unwrap();
        let blob_id = codec.compute_blob_id(&fragments[0].header);
        for fragment in fragments {
            let index = codec.locate_fragment(blob_id, fragment.index).to_usize();
            self.validators.lock()[index]
                .fragments
                .insert(blob_id, fragment);
        }
        blob_id
    }

    /// Gives all validators a grant for a new app.
    pub fn add_app(&self) -> Ed25519SecretKey {
        let key = Ed25519SecretKey::from_seed(self.generate_seed());
        let admin_key = testing::create_admin_key();
        let (network_id, app_id) = (self.network.id(), key.app_id());
        let grant = AppGrant::sign(
            &admin_key,
            network_id,
            app_id,
            "app".into(),
            1,
            Quota::default(),
        );
        self.update_all(|validator| validator.apply_record(app_id, &Record::Grant(grant.clone())));
        key
    }

    /// The header that follows the head that the last validator knows.
    pub fn create_header(&self, app_id: AppId, blob_id: BlobId) -> StateHeader {
        let validators = self.validators.lock();
        let app = validators.last().unwrap().apps.get(&app_id);
        let previous = app.and_then(AppState::head_header);
        StateHeader::new_successor(app_id, previous, blob_id, StateRoot(self.generate_seed()))
    }

    /// Has the blob of `previous`.
    pub fn create_successor(&self, previous: &StateHeader) -> StateHeader {
        let state_root = StateRoot(self.generate_seed());
        StateHeader::new_successor(
            previous.app_id,
            Some(previous),
            previous.blob_id,
            state_root,
        )
    }

    pub fn sign_header(&self, key: &Ed25519SecretKey, header: StateHeader) -> StateProposal {
        StateProposal::sign(key, self.network.id(), header, self.get_time(0), false)
    }

    pub fn lock_header(&self, range: Range<usize>, key: &Ed25519SecretKey, header: StateHeader) {
        self.lock_proposal(range, self.sign_header(key, header), LockKind::Own);
    }

    /// Locks `length` linked headers above the head, and stores their blobs on all validators.
    pub fn lock_chain(
        &self,
        range: Range<usize>,
        key: &Ed25519SecretKey,
        length: usize,
    ) -> Vec<StateHeader> {
        let first = self.create_header(key.app_id(), self.store_blob(key.app_id(), 10).0);
        let chain =
            std::iter::successors(Some(first), |header| Some(self.create_successor(header)));
        let headers: Vec<_> = chain.take(length).collect();
        for header in &headers {
            self.lock_header(range.clone(), key, *header);
        }
        headers
    }

    pub fn lock_proposal(&self, range: Range<usize>, proposal: StateProposal, kind: LockKind) {
        let (app_id, lock) = (
            proposal.header().app_id,
            Record::Lock(Lock { proposal, kind }),
        );
        self.update_validators(range, |validator| validator.apply_record(app_id, &lock));
    }

    /// Certifies the app's next state on all validators.
    pub fn append_state(&self, app_id: AppId, blob_id: BlobId) -> Verified<Certificate> {
        self.submit_state(self.create_header(app_id, blob_id))
    }

    /// Certifies `header`, and stores the certificate on all validators.
    pub fn submit_state(&self, header: StateHeader) -> Verified<Certificate> {
        let certificate = self.certify_subject(Subject::State(header));
        self.update_all(|validator| validator.store_certificate(&certificate));
        certificate
    }

    pub fn append_block(&self, app_id: AppId, size: usize) -> (Verified<Certificate>, Bytes) {
        let (blob_id, bytes) = self.store_blob(app_id, size);
        (self.append_state(app_id, blob_id), bytes)
    }
}

impl Transport for ScriptedNetwork {
    fn add_credential(&self, _: Credential) {}

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let Request::WatchHeads(query) = request.clone() else {
            return self.answer_call(validator, request);
        };
        let network = self.this.upgrade().unwrap();
        Box::pin(async move {
            let wait = network.wait_for_changes(validator, &query);
            let _ = timeout(Duration::from_secs(10), wait).await;
            (network.answer_call(validator, &Request::WatchHeads(query))).await
        })
    }

    fn notify(&self, _: ValidatorIndex, _: &Request) {}

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        (self.downlink.get()).map_or(0, |link| link.count_received_bytes(validator))
    }

    fn received_bytes(&self) -> u64 {
        0
    }
}

impl ScriptedNetwork {
    /// A faulty validator does not wait.
    async fn wait_for_changes(&self, validator: ValidatorIndex, query: &HeadQuery) {
        while let Some(cursor) = query.cursor {
            let has_update = self.has_update.notified();
            {
                let validator = &self.validators.lock()[validator.to_usize()];
                if !matches!(
                    validator.behavior,
                    Behavior::Honest | Behavior::Distant { .. }
                ) || (validator.changes).has_changes(&query.app_ids.0, cursor.position)
                {
                    return;
                }
            }
            has_update.await;
        }
    }

    fn answer_call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (mut validators, index) = (self.validators.lock(), validator);
        let neighbor_index = (validator.to_usize() + 1) % validators.len();
        let [validator, neighbor] = validators
            .get_disjoint_mut([validator.to_usize(), neighbor_index])
            .unwrap();
        let delay = match validator.behavior {
            Behavior::Honest => ROUND_TRIP,
            Behavior::Distant { round_trip } => round_trip,
            Behavior::Slow => Duration::from_secs(5),
            Behavior::SlowCorruptPrefix => Duration::from_millis(900),
            // A faulty validator answers first, which gives its answer the most weight.
            _ => ROUND_TRIP / 2,
        };
        validator.time = self.get_time(validator.clock_offset_ms);
        match validator.answer_request(request, neighbor) {
            Some(Ok(response)) if self.downlink.get().is_some() => {
                let link = self.downlink.get().unwrap();
                let arrival = link.send_response(index, encode(&response).len(), delay);
                arrival.map(|()| Ok(response)).boxed()
            }
            Some(result) => sleep(delay).map(|()| result).boxed(),
            None => pending().boxed(),
        }
    }
}

impl Environment for ScriptedNetwork {
    fn now(&self) -> Timestamp {
        self.get_time(self.reader_clock_offset_ms.load(Ordering::Relaxed))
    }

    fn generate_seed(&self) -> [u8; 32] {
        std::array::from_fn(|_| self.random.lock().u8(..))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_job(&self, _: JobClass, job: Box<dyn FnOnce() + Send>) {
        job();
    }
}
