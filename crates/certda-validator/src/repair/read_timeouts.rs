//! Gives a validator's own repair of a blob more time after each read that timed out.
//!
//! A requester's last resort is itself, so a peer cannot make it hold a batch permit for longer.

use certda_client::FetchOutcome;
use certda_core::BlobId;
use std::collections::BTreeMap;
use std::time::Duration;

/// With 10 s for a first read, this allows 64 MiB at 1.7 Mbit/s.
pub(super) const MAX_TIMEOUT_FACTOR: u32 = 32;
/// A read that fails sooner than this, times its factor, has not timed out.
const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_BLOB_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct ReadTimeouts {
    factors: BTreeMap<BlobId, u32>,
}

impl ReadTimeouts {
    pub fn get_factor(&self, blob_ids: &[BlobId]) -> u32 {
        let factors = blob_ids.iter().filter_map(|id| self.factors.get(id));
        factors.copied().max().unwrap_or(1)
    }

    /// Records a read of `blob_ids` with `factor`, which took `duration`.
    pub fn record_read(
        &mut self,
        blob_ids: &[BlobId],
        outcomes: &[FetchOutcome],
        factor: u32,
        duration: Duration,
    ) {
        for (blob_id, outcome) in blob_ids.iter().zip(outcomes) {
            if !matches!(outcome, FetchOutcome::Unavailable { .. }) {
                self.factors.remove(blob_id);
            } else if duration >= MIN_TIMEOUT * factor {
                if self.factors.len() >= MAX_BLOB_COUNT {
                    self.factors.pop_first();
                }
                (self.factors).insert(*blob_id, MAX_TIMEOUT_FACTOR.min(2 * factor));
            }
        }
    }
}
