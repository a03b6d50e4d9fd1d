//! The invalid blobs whose proofs more than `f` voters refused, because they find too few holders.
//!
//! A liar can deliver its fragment to one validator and claim it to no other. That validator's vote
//! must then become undecided, or it would delay recovering peers for ever.

use crate::tuning::UNCLAIMED_PROOF_TTL;
use certda_core::BlobId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// With the time of each blob's latest round or attempt.
#[derive(Default)]
pub(crate) struct UnclaimedProofs(Mutex<BTreeMap<BlobId, Instant>>);

impl UnclaimedProofs {
    pub fn record_round(&self, blob_id: BlobId, is_unclaimed: bool) {
        let mut blobs = self.0.lock();
        blobs.retain(|other_id, used_at| {
            *other_id != blob_id && used_at.elapsed() < UNCLAIMED_PROOF_TTL
        });
        blobs.extend(is_unclaimed.then(|| (blob_id, Instant::now())));
    }

    /// Returns whether the blob's latest round was unclaimed.
    pub fn refresh_blob(&self, blob_id: BlobId) -> bool {
        let mut blobs = self.0.lock();
        let used_at = blobs.get_mut(&blob_id);
        used_at.map(|used_at| *used_at = Instant::now()).is_some()
    }
}
