//! Tells locked headers that validators no longer complete, because they have expired, from pending ones.

use super::poll::Poll;
use super::retry::Attempt;
use super::{FetchOutcome, ReadError, Reader};
use certda_core::{BlobId, List, Request, Response, Timestamp};
use futures::future::join_all;
use parking_lot::Mutex;

/// The blob of a locked header, and the latest timestamp at which its app has signed that.
pub(super) type LockedBlob = (BlobId, Timestamp);

impl Reader {
    /// `Expired` if all of the locked blobs are, and `Pending` otherwise. A completion's certificate
    /// lasts longer than its lock shows, so a quorum must also deny each blob, or keep it only for the lock.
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
            if self.has_only_expired_promises(blob_id, now, attempt).await {
                return true;
            }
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

    /// Whether `q` validators have no unexpired promise on the blob, and one of them keeps its fragment
    /// (S13). They include a correct signer of each certificate, whose promise lasts as long as that.
    async fn has_only_expired_promises(
        &self,
        blob_id: BlobId,
        now: Timestamp,
        attempt: Attempt,
    ) -> bool {
        let Some(retention) = self.client.network.find_longest_retention() else {
            return false;
        };
        let blob_ids = List(vec![blob_id]);
        let mut poll = Poll::new_broadcast(self, Request::GetPromises { blob_ids }, attempt);
        let (mut expired_count, mut has_holder) = (0, false);
        while let Some(answer) = poll.receive_answer().await {
            if let Response::Promises(List(promises)) = answer.response
                && let [promised] = promises[..]
                && promised.is_none_or(|promised| promised + retention < now)
            {
                expired_count += 1;
                has_holder |= promised.is_some();
                if expired_count >= poll.network().thresholds().quorum() {
                    return has_holder;
                }
            }
        }
        false
    }
}
