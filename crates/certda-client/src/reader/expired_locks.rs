//! Tells locked headers that validators no longer complete, because they have expired, from pending ones.

use super::retry::Attempt;
use super::{FetchOutcome, ReadError, Reader};
use certda_core::{BlobId, Timestamp};
use futures::future::join_all;
use parking_lot::Mutex;

/// The blob of a locked header, and the latest timestamp at which its app has signed that.
pub(super) type LockedBlob = (BlobId, Timestamp);

impl Reader {
    /// `Expired` if all of the locked blobs are, and `Pending` otherwise. A completion's certificate
    /// lasts longer than its lock shows, so a quorum must also deny each blob.
    pub(super) async fn explain_locks(
        &self,
        list_blobs: impl FnOnce() -> Option<Vec<LockedBlob>> + Send + 'static,
        attempt: Attempt,
    ) -> ReadError {
        let Some(now) = self.read_expiry_time(attempt).await else {
            return ReadError::Pending;
        };
        let blobs = (self.run_compute_job(|_| list_blobs()).await).unwrap_or_default();
        let network = &self.client.network;
        let latest = blobs.iter().map(|(_, timestamp)| *timestamp).max();
        let Some(timestamp) = latest.filter(|latest| network.is_vote_expired(*latest, now)) else {
            return ReadError::Pending;
        };
        let is_denied = |(blob_id, _): LockedBlob| async move {
            let outcome = self.fetch_blob(blob_id, &Mutex::default(), attempt).await;
            matches!(outcome, FetchOutcome::NotFound)
        };
        match join_all(blobs.into_iter().map(is_denied))
            .await
            .contains(&false)
        {
            true => ReadError::Pending,
            false => ReadError::Expired { timestamp },
        }
    }
}
