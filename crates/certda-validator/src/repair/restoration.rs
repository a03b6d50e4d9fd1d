//! When a validator has restored what a full comparison found missing, and is `ready`.
//!
//! It waits for the blobs in a snapshot of the missing list, and then for those in the next, until one
//! is empty. An app can keep the list from ever being empty, so the number of snapshots is limited.
//! Entries after the first are writes that this validator did not receive, and promised nothing of.

use super::lapsed_blobs::LapsedBlobs;
use super::progress::{Comparison, Stage};
use crate::validator::Validator;
use certda_core::{BlobId, Refusal, Timestamp};
use certda_net::JobClass;
use certda_store::{Store, StoreError};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// With a longer backlog, the snapshot is taken once repair has shortened it.
const MAX_SNAPSHOT_LENGTH: usize = 65_536;
const MAX_SNAPSHOT_COUNT: usize = 3;
/// A snapshot that has not become shorter for this long may wait for a lost blob.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The blobs that `ready` still waits for, each with the timestamp from which it must be kept.
pub(super) struct MissingSnapshot {
    comparison: Comparison,
    /// The snapshots of `comparison` so far, this one included.
    count: usize,
    blobs: Vec<(BlobId, Timestamp)>,
    /// When `blobs` last became shorter, or their holders were polled.
    advanced_at: Instant,
}

/// Removes the last of `blobs` until one is neither restored, overdue, nor before `cutoff`.
fn remove_restored_blobs(
    store: &Store,
    blobs: &mut Vec<(BlobId, Timestamp)>,
    cutoff: Timestamp,
    lapsed_blobs: &LapsedBlobs,
) -> Result<(), StoreError> {
    while let Some((blob_id, timestamp)) = blobs.pop() {
        let status = store.get_blob_status(blob_id)?;
        if timestamp < cutoff || status.promised >= Some(timestamp) {
            continue;
        }
        if let Some(key) = status
            .invalid_encoding
            .filter(|key| key.timestamp >= timestamp)
        {
            // The proof takes the place of an invalid encoding.
            let proof = store.read_certificate(&key)?;
            blobs.extend(proof.map(|proof| (proof.subject.stored_blob_id(), key.timestamp)));
        } else if (status.missing).is_some_and(|since| !lapsed_blobs.is_overdue((blob_id, since))) {
            blobs.push((blob_id, timestamp));
            break;
        }
    }
    Ok(())
}

impl Validator {
    /// Whether this validator has restored what the last full comparison found missing.
    pub(crate) fn is_inventory_restored(&self) -> bool {
        let (progress, current) = (&self.repair.progress, self.get_current_comparison());
        // In this order, because a comparison or a completion adds to the list before it ends.
        if self.is_missing_list_complete(current) && self.store.get_statistics().missing_count == 0
        {
            progress.record_stage(current, Stage::Restored);
        }
        progress.has_reached(current, Stage::Restored)
    }

    /// Whether the missing list has every fragment that this validator promised and lacks.
    fn is_missing_list_complete(&self, comparison: Comparison) -> bool {
        self.repair
            .progress
            .has_reached(comparison, Stage::VoteWindowClosed)
            && !self
                .completion
                .may_lack_fragment(None, comparison.damage_count)
    }

    /// Takes or shortens the snapshot, and returns it if `ready` must wait for it.
    pub(super) async fn advance_restoration(
        self: &Arc<Self>,
        snapshot: Option<MissingSnapshot>,
    ) -> Result<Option<MissingSnapshot>, Refusal> {
        let comparison = self.get_current_comparison();
        if self.is_inventory_restored() || !self.is_missing_list_complete(comparison) {
            return Ok(None);
        }
        let cutoff = self.get_expiry_cutoff().timestamp;
        let (mut count, mut blobs, mut advanced_at) = snapshot
            .filter(|snapshot| snapshot.comparison == comparison)
            .map_or((0, Vec::new(), Instant::now()), |snapshot| {
                (snapshot.count, snapshot.blobs, snapshot.advanced_at)
            });
        if blobs.is_empty() {
            if self.get_repair_backlog() >= MAX_SNAPSHOT_LENGTH as u64 {
                return Ok(None);
            }
            let list = move |store: &Store| store.list_missing_since(cutoff, MAX_SNAPSHOT_LENGTH);
            let missing = self.run_on_store(JobClass::Read, list).await?;
            if missing.len() == MAX_SNAPSHOT_LENGTH {
                return Ok(None);
            }
            blobs.extend(missing.iter().map(|blob| (blob.blob_id, blob.timestamp)));
            count += 1;
        }
        let is_last = blobs.is_empty() || count == MAX_SNAPSHOT_COUNT;
        let initial_length = blobs.len();
        if advanced_at.elapsed() >= STALL_TIMEOUT {
            let lost_ids = self.find_lost_blobs(&blobs).await?;
            blobs.retain(|(blob_id, _)| !lost_ids.contains(blob_id));
            self.repair.lost_blobs.lock().extend(lost_ids);
            advanced_at = Instant::now();
        }
        let lapsed_blobs = self.repair.lapsed_blobs.clone();
        let shorten = move |store: &Store| {
            remove_restored_blobs(store, &mut blobs, cutoff, &lapsed_blobs).map(|()| blobs)
        };
        let blobs = self.run_on_store(JobClass::Read, shorten).await?;
        if is_last && blobs.is_empty() {
            (self.repair.progress).record_stage(comparison, Stage::Restored);
            return Ok(None);
        }
        if blobs.len() < initial_length {
            advanced_at = Instant::now();
        }
        Ok(Some(MissingSnapshot {
            comparison,
            count,
            blobs,
            advanced_at,
        }))
    }
}
