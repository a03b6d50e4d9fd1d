//! Repair: every certified blob returns to all validators, with no client involved.
//!
//! `anti_entropy` finds what is missing, through `certificate_sync`, and `restoration` decides when that is restored.
//! `requester` asks a repairer for each missing fragment. `repairer` decodes a blob once for all
//! validators that lack it, and `invalid_encoding` replaces a blob that does not decode with its proof,
//! which the others check in `proof_admission` and `proof_voting`. `encoding_reports` starts that for a client.

mod anti_entropy;
mod certificate_sync;
mod deliveries;
mod early_denials;
mod encoding_reports;
mod expired_states;
mod invalid_encoding;
mod lapsed_blobs;
mod leases;
mod link_probe;
mod lost_blobs;
mod open_batches;
mod peer_traffic;
mod progress;
mod proof_admission;
mod proof_download;
mod proof_voting;
mod read_timeouts;
mod receiver;
mod repairer;
mod repairer_selection;
mod requester;
mod restoration;
mod rounds;
mod share;
mod window;

use crate::config::Limits;
use crate::validator::Validator;
use certda_core::{BlobId, BucketSummary, Thresholds, ValidatorIndex};
use certda_net::JobClass;
use early_denials::EarlyDenials;
use encoding_reports::EncodingReports;
use invalid_encoding::ProofQueue;
use lapsed_blobs::LapsedBlobs;
use leases::KeyLeases;
use parking_lot::Mutex;
use peer_traffic::PeerTraffic;
use progress::ComparisonProgress;
use proof_admission::ProofAdmissions;
use proof_voting::ProofVoting;
use receiver::UnsyncedBlobs;
use repairer::Repairer;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub(crate) use anti_entropy::FullComparison;

/// Fewer than the background threads, so that decoding and checkpoints never queue behind imports.
const CONCURRENT_IMPORT_COUNT: usize = 3;
/// Larger blobs are decoded one at a time.
const MAX_CONCURRENT_DECODING_BYTES: u64 = 5 << 20;

pub(crate) struct Repair {
    progress: ComparisonProgress,
    early_denials: EarlyDenials,
    /// The entries of the missing list that had expired at the last sweep. The store removes them later.
    expired_missing_count: AtomicU64,
    lapsed_blobs: Arc<LapsedBlobs>,
    /// The missing blobs that `ready` has stopped waiting for, because they had too few holders.
    lost_blobs: Mutex<BTreeSet<BlobId>>,
    leases: KeyLeases,
    pub peer_traffic: PeerTraffic,
    /// The buckets that each peer's periodic exchange has yet to visit.
    paused_exchanges: Mutex<BTreeMap<ValidatorIndex, Vec<BucketSummary>>>,
    imports: Semaphore,
    /// Held while a proof or a large blob is decoded or encoded, which takes up to four times its size.
    coding_lock: tokio::sync::Mutex<()>,
    history_imported_at: Mutex<Option<Instant>>,
    repairer: Repairer,
    /// While this validator's link is full, the only offers that it accepts: those that it requested.
    accepted_offers: Mutex<Option<BTreeSet<(ValidatorIndex, BlobId)>>>,
    unsynced_blobs: UnsyncedBlobs,
    encoding_reports: EncodingReports,
    proof_queue: ProofQueue,
    proof_admissions: ProofAdmissions,
    proof_voting: ProofVoting,
}

impl Repair {
    pub fn new(thresholds: Thresholds, limits: &Limits) -> Self {
        Self {
            progress: ComparisonProgress::default(),
            early_denials: EarlyDenials::default(),
            expired_missing_count: AtomicU64::new(0),
            paused_exchanges: Mutex::default(),
            lapsed_blobs: Arc::default(),
            lost_blobs: Mutex::default(),
            leases: KeyLeases::default(),
            peer_traffic: PeerTraffic::new(thresholds),
            imports: Semaphore::new(CONCURRENT_IMPORT_COUNT),
            coding_lock: tokio::sync::Mutex::default(),
            history_imported_at: Mutex::default(),
            repairer: Repairer::new(limits),
            accepted_offers: Mutex::default(),
            unsynced_blobs: UnsyncedBlobs::default(),
            encoding_reports: EncodingReports::default(),
            proof_queue: ProofQueue::default(),
            proof_admissions: ProofAdmissions::default(),
            proof_voting: ProofVoting::new(thresholds),
        }
    }
}

impl Validator {
    /// Runs `job`, which decodes a blob of `size` bytes. Large blobs are decoded one at a time.
    pub(crate) async fn run_decoding_job<T: Send + 'static>(
        &self,
        size: u64,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _guard = match size > MAX_CONCURRENT_DECODING_BYTES {
            true => Some(self.repair.coding_lock.lock().await),
            false => None,
        };
        self.environment.run_job(JobClass::Background, job).await
    }

    pub(crate) fn is_proof_queued(&self, blob_id: BlobId) -> bool {
        self.repair.proof_queue.contains_blob(&blob_id)
    }

    /// Whether the blob's proof is queued, or was unclaimed and yields to the others.
    pub(crate) fn is_proof_waiting(&self, blob_id: BlobId) -> bool {
        let queue = &self.repair.proof_queue;
        queue.contains_blob(&blob_id)
            || (self.completion.unclaimed_proofs.refresh_blob(blob_id) && !queue.is_empty())
    }

    fn count_unexpired_missing(&self) -> u64 {
        let expired_count = self.repair.expired_missing_count.load(Ordering::Relaxed);
        self.store
            .get_statistics()
            .missing_count
            .saturating_sub(expired_count)
    }

    /// The blobs whose fragments this validator is known to lack.
    pub(crate) fn get_repair_backlog(&self) -> u64 {
        self.count_unexpired_missing() + self.completion.count_lost_fragments() as u64
    }
}
