//! Repair: every certified blob returns to all validators, with no client involved.
//!
//! `anti_entropy` finds what is missing, through `certificate_sync`, `uncertified` and `claims`.
//! `recovery` asks a repairer for each missing fragment. `repairer` decodes a blob once for all
//! validators that lack it, and `invalid_encoding` replaces a blob that does not decode with its proof,
//! which the others check in `proof_voting`.

mod anti_entropy;
mod certificate_sync;
mod claims;
mod deliveries;
mod invalid_encoding;
mod leases;
mod proof_voting;
mod receiver;
mod recovery;
mod repairer;
mod repairer_selection;
mod uncertified;
mod window;
mod write_lag;

use crate::config::Limits;
use crate::validator::Validator;
use anti_entropy::Comparison;
use certda_core::Thresholds;
use invalid_encoding::ProofQueue;
use leases::KeyLeases;
use parking_lot::Mutex;
use proof_voting::ProofVoting;
use repairer::Repairer;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use uncertified::UncertifiedBlobs;
use write_lag::WriteLag;

/// Fewer than the background threads, so that decoding and checkpoints never queue behind imports.
const CONCURRENT_IMPORT_COUNT: usize = 3;

pub(crate) struct Repair {
    /// The last full comparison with the peers.
    comparison: Mutex<Option<Comparison>>,
    /// The last one whose certificates are all stored.
    history_comparison: Mutex<Option<Comparison>>,
    /// The last one that has finished its turns. It may still wait for the holders of undecided blobs.
    scanned_comparison: Mutex<Option<Comparison>>,
    /// The last one after which nothing was missing.
    restored_comparison: Mutex<Option<Comparison>>,
    leases: KeyLeases,
    imports: Semaphore,
    history_imported_at: Mutex<Option<Instant>>,
    pub uncertified: UncertifiedBlobs,
    repairer: Repairer,
    proof_queue: ProofQueue,
    proof_voting: ProofVoting,
    pub write_lag: WriteLag,
}

impl Repair {
    pub fn new(thresholds: Thresholds, limits: &Limits) -> Self {
        Self {
            comparison: Mutex::default(),
            history_comparison: Mutex::default(),
            scanned_comparison: Mutex::default(),
            restored_comparison: Mutex::default(),
            leases: KeyLeases::default(),
            imports: Semaphore::new(CONCURRENT_IMPORT_COUNT),
            history_imported_at: Mutex::default(),
            uncertified: UncertifiedBlobs::default(),
            repairer: Repairer::new(limits),
            proof_queue: ProofQueue::default(),
            proof_voting: ProofVoting::new(thresholds),
            write_lag: WriteLag::default(),
        }
    }
}

impl Validator {
    /// The blobs whose fragments this validator is known to lack.
    pub(crate) fn get_repair_backlog(&self) -> u64 {
        self.store.get_statistics().missing_count + self.repair.uncertified.count_backlog() as u64
    }
}
