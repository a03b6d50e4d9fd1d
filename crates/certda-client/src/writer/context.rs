//! What one writer's calls and background tasks share.

use super::WriteError;
use super::admission::{Admission, Reservation};
use super::blob_cache::BlobCache;
use super::clock_offset::ClockOffset;
use super::expected_posts::ExpectedPosts;
use super::grant_refresh::AppliedGrant;
use super::send_order::ResponseTimes;
use super::state_blobs::STATE_BLOB_BUDGET_BYTES;
use super::submission::Submissions;
use super::takeover_budget::TakeoverBudget;
use super::unreturned::UnreturnedStates;
use super::vote_request::FIRST_BACKOFF;
use crate::{Client, Reader};
use bytes::Bytes;
use certda_core::{
    AppGrant, AppId, Ed25519SecretKey, EncodedBlob, Thresholds, Timestamp, ValidatorIndex,
};
use certda_net::JobClass;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

/// Up to this size, encoding holds an async thread for about 0.1 ms, and a job would add a thread switch.
const MAX_INLINE_ENCODING_BYTES: usize = 16 << 10;

pub(super) struct Context {
    pub client: Client,
    pub key: Ed25519SecretKey,
    pub app_id: AppId,
    is_single_round_trip: AtomicBool,
    pub applied_grant: Mutex<AppliedGrant>,
    pub admission: Arc<Admission>,
    pub observations: Mutex<Observations>,
    pub submissions: Submissions,
    pub blob_cache: BlobCache,
    pub state_blob_budget: Arc<Semaphore>,
    /// Without one, a takeover holds a whole window.
    pub takeover_budget: OnceLock<Box<dyn TakeoverBudget>>,
    pub expected_posts: ExpectedPosts,
    pub unreturned: Mutex<UnreturnedStates>,
}

/// What earlier dispersals showed about the validators. It affects only timing and cost.
#[derive(Default)]
pub(super) struct Observations {
    /// Sent an invalid vote, and no valid one has been checked since.
    pub suspects: BTreeSet<ValidatorIndex>,
    /// Did not answer the last proposal within its grace period.
    pub silent_validators: BTreeSet<ValidatorIndex>,
    /// How long the last proposal took to reach its quorum.
    pub quorum_latency: Duration,
    pub response_times: ResponseTimes,
    /// The last block's state was certified before the votes for its blob could become overdue.
    pub was_last_block_prompt: bool,
    /// Refused `StoreBlob` as malformed, as a validator of an earlier release does.
    pub validators_without_store_blob: BTreeSet<ValidatorIndex>,
    pub clock_offset: ClockOffset,
    /// Later than the last denials, and no earlier than any lock seen.
    pub min_timestamp: Timestamp,
}

impl Context {
    pub fn new(client: Client, key: Ed25519SecretKey, grant: &AppGrant) -> Self {
        Self {
            app_id: key.app_id(),
            is_single_round_trip: AtomicBool::new(false),
            applied_grant: AppliedGrant::new(grant).into(),
            admission: Admission::new(grant.quota),
            observations: Mutex::default(),
            submissions: Submissions::new(),
            state_blob_budget: Arc::new(Semaphore::new(STATE_BLOB_BUDGET_BYTES as usize)),
            blob_cache: BlobCache::new(client.environment.clone()),
            takeover_budget: OnceLock::new(),
            expected_posts: ExpectedPosts::default(),
            unreturned: Mutex::default(),
            client,
            key,
        }
    }

    pub fn thresholds(&self) -> Thresholds {
        self.client.network.thresholds()
    }

    pub fn is_single_round_trip(&self) -> bool {
        self.is_single_round_trip.load(Ordering::Relaxed)
    }

    /// The round trips from the start of a state post to its certificate.
    pub fn count_round_trips(&self, has_upload: bool) -> u32 {
        match self.is_single_round_trip() {
            true => 1,
            false => 2 + u32::from(has_upload),
        }
    }

    pub fn reserve_write(
        &self,
        upload_bytes: Option<u64>,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Result<Reservation, WriteError> {
        // Those of a block in two calls, which is never faster than one.
        let round_trip_count = u32::from(upload_bytes.is_some()) + self.count_round_trips(false);
        (self.admission).reserve_write(upload_bytes, sequence, round_trip_count, deadline)
    }

    pub fn set_single_round_trip(&self, is_enabled: bool) {
        (self.is_single_round_trip).store(is_enabled, Ordering::Relaxed);
    }

    /// The local clock, corrected by the validators' reports.
    pub fn get_corrected_time(&self) -> Timestamp {
        let local_time = self.client.environment.now();
        (self.observations.lock().clock_offset).correct_time(local_time)
    }

    /// A later timestamp was signed with a wrong clock, so no correct validator has accepted it.
    fn get_max_timestamp(&self) -> Timestamp {
        self.get_corrected_time() + self.client.network.parameters().clock_allowance
    }

    /// Signs nothing earlier than `timestamp` from now on, unless it is from a wrong clock.
    pub fn raise_min_timestamp(&self, timestamp: Timestamp) {
        if timestamp <= self.get_max_timestamp() {
            let observations = &mut self.observations.lock();
            observations.min_timestamp = observations.min_timestamp.max(timestamp);
        }
    }

    /// The timestamp of a new signature. Discards a minimum that a clock correction has shown to be wrong.
    pub fn select_timestamp(&self) -> Timestamp {
        let (now, max_timestamp) = (self.get_corrected_time(), self.get_max_timestamp());
        let min_timestamp = &mut self.observations.lock().min_timestamp;
        if *min_timestamp > max_timestamp {
            *min_timestamp = Timestamp::default();
        }
        now.max(*min_timestamp)
    }

    /// The deadline of a call that starts now. `sleep` caps a timeout that would overflow.
    pub fn compute_deadline(&self) -> Instant {
        sleep(self.client.timeout).deadline()
    }

    /// Until when answers to requests that are sent now may be counted together (S4).
    pub fn compute_vote_deadline(&self) -> Instant {
        let vote_window = self.client.network.parameters().vote_window;
        sleep(FIRST_BACKOFF.max(vote_window / 4 * 3)).deadline()
    }

    /// A reader whose next call ends by `deadline`.
    pub fn create_reader(&self, deadline: Instant) -> Reader {
        let timeout = deadline.saturating_duration_since(Instant::now());
        Reader::new(self.client.clone().with_timeout(timeout))
    }

    /// The end of a check that precedes a write, and leaves it most of the time until `deadline`.
    pub fn compute_lookup_deadline(deadline: Instant) -> Instant {
        let now = Instant::now();
        now + deadline.saturating_duration_since(now) / 4
    }

    pub fn create_lookup_reader(&self, deadline: Instant) -> Reader {
        self.create_reader(Self::compute_lookup_deadline(deadline))
    }

    /// Returns the size of `bytes`, if the network allows it.
    pub fn check_blob_size(&self, bytes: &Bytes) -> Result<u64, WriteError> {
        let size = bytes.len() as u64;
        let max_size = self.client.network.parameters().max_blob_bytes;
        match size > max_size {
            true => Err(WriteError::BlobTooLarge { size, max_size }),
            false => Ok(size),
        }
    }

    pub async fn encode_blob(&self, bytes: Bytes) -> Result<EncodedBlob, WriteError> {
        let (size, is_small) = (bytes.len() as u64, bytes.len() <= MAX_INLINE_ENCODING_BYTES);
        let max_size = self.client.network.parameters().max_blob_bytes;
        let (codec, app_id) = (self.client.network.codec(), self.app_id);
        let encode = move || codec.encode_blob(app_id, bytes);
        let blob = match is_small {
            true => encode(),
            false => (self.client.environment.run_job(JobClass::Compute, encode)).await,
        };
        blob.map_err(|_| WriteError::BlobTooLarge { size, max_size })
    }
}
