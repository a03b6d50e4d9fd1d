//! What one writer's calls and steps share.

use super::admission::Admission;
use super::clock_offset::ClockOffset;
use super::collector::QuorumCollector;
use super::error::WriteError;
use super::mark_times::MarkTimes;
use super::observations::Observations;
use super::retrieval::{BlobOffers, RetrievalBudget};
use super::submission::Submissions;
use crate::{Client, Reader};
use bytes::Bytes;
use certda_core::{
    AppGrant, AppId, AppSigner, EncodedBlob, Epoch, KeyRank, NetworkId, Quota, StateHeader,
    Thresholds, Timestamp, WriterKey, WriterRound, compare_grants,
};
use certda_net::JobClass;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Up to this size, encoding holds an async thread for about 0.1 ms, and a job would add a thread switch.
const MAX_INLINE_ENCODING_BYTES: usize = 16 << 10;
/// Up to this size, encoding takes about a millisecond.
const MAX_SHORT_ENCODING_BYTES: u64 = 1 << 20;
const MAX_INHERITED_COUNT: usize = 1024;
const GRANT_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Context {
    pub client: Client,
    pub key: WriterKey,
    pub app_id: AppId,
    pub fast_quorum: AtomicUsize,
    /// The grant that `admission` follows.
    applied_grant: Mutex<AppGrant>,
    /// When, and in which epoch, the grant was last read. An amendment may have discarded it since.
    grant_refresh: Mutex<(Instant, Epoch)>,
    /// A blob post has failed with [`WriteError::Revoked`] or [`WriteError::KeyReplaced`], and none has succeeded since.
    pub was_revoked: AtomicBool,
    /// By sequence, the last headers of earlier keys that a takeover has finished.
    pub inherited_headers: Mutex<BTreeMap<u64, StateHeader>>,
    pub admission: Arc<Admission>,
    pub observations: Mutex<Observations>,
    /// To the first slow quorum, without any queue. `None` if the transport cannot measure it.
    pub round_trip_time: OnceLock<Option<Duration>>,
    pub mark_times: Mutex<MarkTimes>,
    pub clock_offset: Mutex<ClockOffset>,
    pub submissions: Submissions,
    pub offers: BlobOffers,
    pub retrieval_budget: Mutex<Arc<dyn RetrievalBudget>>,
    /// May hold the write-ahead log of an earlier release.
    pub app_directory: OnceLock<PathBuf>,
    /// When the chain's oldest unfinished block or takeover started, on the local clock.
    chain_started_at: Mutex<Option<Timestamp>>,
    /// The epoch at the last time when `chain_started_at` was `None`.
    idle_epoch: Mutex<Epoch>,
    /// The chain's requests in flight, each with its sequence. They explain a call's timeout.
    requests: Mutex<Vec<(u64, Weak<Mutex<QuorumCollector>>)>>,
}

impl Context {
    pub fn new(client: Client, key: WriterKey, grant: &AppGrant) -> Self {
        // A zero quota would report overload, where the validators report the revocation.
        let quota = match grant.is_revocation() {
            true => Quota::default(),
            false => grant.quota,
        };
        Self {
            app_id: key.get_app_id(),
            fast_quorum: client.network.thresholds().validator_count().into(),
            applied_grant: Mutex::new(grant.clone()),
            grant_refresh: Mutex::new((Instant::now(), client.network.epoch())),
            was_revoked: AtomicBool::new(grant.is_revocation()),
            admission: Admission::new(key.get_app_id(), quota, client.congestion_window.clone()),
            inherited_headers: Mutex::default(),
            observations: Mutex::default(),
            round_trip_time: OnceLock::new(),
            mark_times: Mutex::default(),
            clock_offset: Mutex::default(),
            submissions: Submissions::new(client.clone()),
            offers: BlobOffers::default(),
            retrieval_budget: Mutex::new(super::retrieval::create_default_budget()),
            app_directory: OnceLock::new(),
            chain_started_at: Mutex::default(),
            idle_epoch: Mutex::default(),
            requests: Mutex::default(),
            client,
            key,
        }
    }

    pub fn thresholds(&self) -> Thresholds {
        self.client.network.thresholds()
    }

    pub fn network_id(&self) -> NetworkId {
        self.client.network.id()
    }

    pub fn get_fast_quorum(&self) -> usize {
        self.fast_quorum.load(Ordering::Relaxed)
    }

    /// The local clock, corrected by the validators' reports.
    pub fn get_corrected_time(&self) -> Timestamp {
        (self.clock_offset.lock()).correct_time(self.client.environment.now())
    }

    /// Two correct clocks differ by at most this.
    pub fn get_max_clock_difference(&self) -> Duration {
        2 * self.client.network.parameters().clock_allowance
    }

    /// The deadline of a call that starts now. `sleep` caps a timeout that would overflow.
    pub fn compute_deadline(&self) -> Instant {
        sleep(self.client.timeout).deadline()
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

    /// Starts when it is first polled.
    pub fn encode_blob(
        &self,
        bytes: Bytes,
    ) -> impl Future<Output = Result<EncodedBlob, WriteError>> + use<> {
        let (size, is_small) = (bytes.len() as u64, bytes.len() <= MAX_INLINE_ENCODING_BYTES);
        let max_size = self.client.network.parameters().max_blob_bytes;
        let (codec, app_id) = (self.client.network.codec(), self.app_id);
        let environment = self.client.environment.clone();
        async move {
            let encode = move || codec.encode_blob(app_id, bytes);
            let blob = match is_small {
                true => encode(),
                false if size <= MAX_SHORT_ENCODING_BYTES => {
                    environment.run_job(JobClass::ShortCompute, encode).await
                }
                false => environment.run_job(JobClass::Compute, encode).await,
            };
            blob.map_err(|_| WriteError::BlobTooLarge { size, max_size })
        }
    }

    pub fn set_chain_start(&self, started_at: Option<Timestamp>) {
        *self.chain_started_at.lock() = started_at;
        if started_at.is_none() {
            *self.idle_epoch.lock() = self.client.network.epoch();
        }
    }

    /// After a retention, another writer may drop a header as lost. A writer that was paused or cut off
    /// for that long must not sign it again, nor rely on its earlier promises.
    pub fn is_chain_outdated(&self) -> bool {
        let retention = (self.client.network).find_shortest_retention(*self.idle_epoch.lock());
        (retention.zip(*self.chain_started_at.lock())).is_some_and(|(retention, started_at)| {
            self.client.environment.now().duration_since(started_at) > retention / 2
        })
    }

    pub fn register_request(&self, sequence: u64, collector: &Arc<Mutex<QuorumCollector>>) {
        let mut requests = self.requests.lock();
        requests.retain(|(_, collector)| collector.strong_count() > 0);
        requests.push((sequence, Arc::downgrade(collector)));
    }

    pub fn unregister_request(&self, collector: &Arc<Mutex<QuorumCollector>>) {
        (self.requests.lock()).retain(|(_, own)| own.as_ptr() != Arc::as_ptr(collector));
    }

    /// The request without a quorum that has the lowest sequence. Every call waits for it.
    pub fn find_stalled_request(&self) -> Option<Arc<Mutex<QuorumCollector>>> {
        let requests = self.requests.lock();
        (requests.iter())
            .filter_map(|(sequence, collector)| Some((sequence, collector.upgrade()?)))
            .filter(|(_, own)| own.lock().accepted_count() < self.thresholds().quorum())
            .min_by_key(|(sequence, _)| **sequence)
            .map(|(_, collector)| collector)
    }

    /// `round` is that of the candidate's intent. Only the app's own key has signed without one.
    pub fn record_candidate(&self, header: StateHeader, round: Option<&WriterRound>) {
        if round.map_or(KeyRank::APP_KEY, WriterRound::get_key_rank) < self.key.get_key_rank() {
            let mut headers = self.inherited_headers.lock();
            headers.insert(header.sequence, header);
            if headers.len() > MAX_INHERITED_COUNT {
                headers.pop_first();
            }
        }
    }

    /// Follows `grant`, if it is a higher one of this app, valid, and no revocation. An amendment may
    /// have discarded the applied grant, so both are ranked in the latest epoch.
    pub fn apply_grant(&self, grant: &AppGrant) {
        let applied = &mut *self.applied_grant.lock();
        if grant == applied || grant.is_revocation() || grant.app_id != self.app_id {
            return;
        }
        let network = self.client.network.get_latest();
        if let Ok(standing) = grant.find_standing(&network)
            && let Ok(applied_standing) = applied.find_standing(&network)
            && !standing.is_discarded()
            && compare_grants((standing, grant), (applied_standing, applied)).is_gt()
        {
            *applied = grant.clone();
            self.admission.set_quota(grant.quota);
        }
    }

    /// A busy writer takes no new round, so it reads the grant again while its quota delays it.
    pub fn start_grant_refresh(self: &Arc<Self>) {
        if self.admission.is_quota_exhausted() {
            self.start_grant_lookup();
        }
    }

    /// Reads and applies the validators' grant, at most once in `GRANT_REFRESH_INTERVAL` of each epoch.
    pub fn start_grant_lookup(self: &Arc<Self>) {
        {
            let (mut last, epoch) = (self.grant_refresh.lock(), self.client.network.epoch());
            if last.0.elapsed() < GRANT_REFRESH_INTERVAL && last.1 == epoch {
                return;
            }
            *last = (Instant::now(), epoch);
        }
        let context = self.clone();
        self.client.environment.spawn(async move {
            let reader = context.create_reader(Instant::now() + GRANT_REFRESH_INTERVAL);
            let view = reader.get_app(context.app_id).await;
            if let Some(grant) = view.ok().and_then(|view| view.grant) {
                context.apply_grant(&grant);
            }
        });
    }
}
