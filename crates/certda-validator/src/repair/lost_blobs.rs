//! Certified blobs that have fewer than `k` holders, which takes more than `f` lost disks.
//!
//! No wait restores such a blob, and no seat can change while too few validators are `ready`. So it
//! shows as a warning instead. It stays on the missing list, so it is not denied, and its repair continues.

use crate::validator::Validator;
use certda_core::{BlobId, MAX_LIST_LENGTH, Refusal, Timestamp};
use certda_net::JobClass;
use certda_store::Store;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

impl Validator {
    /// Returns the lost blobs at the end of `blobs`. It stops after the first poll that finds another blob.
    pub(super) async fn find_lost_blobs(
        self: &Arc<Self>,
        blobs: &[(BlobId, Timestamp)],
    ) -> Result<BTreeSet<BlobId>, Refusal> {
        let mut lost_ids = BTreeSet::new();
        for chunk in blobs.rchunks(MAX_LIST_LENGTH) {
            let blob_ids = Vec::from_iter(chunk.iter().map(|(blob_id, _)| *blob_id));
            let select = move |store: &Store| {
                let mut queries = Vec::new();
                for blob_id in blob_ids {
                    // A damaged fragment may become readable again, so its disk must not be replaced.
                    // An invalid encoding needs no holders, and waits for the certificate of its proof.
                    let is_excluded = store.has_lost_fragment(blob_id)?
                        || store.get_blob_status(blob_id)?.invalid_encoding.is_some();
                    queries.extend((!is_excluded).then_some((blob_id, None)));
                }
                Ok(queries)
            };
            let queries = self.run_on_store(JobClass::Read, select).await?;
            if queries.is_empty() {
                break;
            }
            let (claims, earlier_count) = (self.poll_holders(&queries).await, lost_ids.len());
            let lost = (queries.iter().zip(&claims.holders)).filter(|(_, holders)| {
                self.is_short_of_holders(claims.answer_count, holders.len())
            });
            lost_ids.extend(lost.map(|((blob_id, _), _)| *blob_id));
            if lost_ids.len() < earlier_count + chunk.len() {
                break;
            }
        }
        Ok(lost_ids)
    }

    pub(crate) async fn run_lost_blob_checks(self: Arc<Self>) {
        loop {
            sleep(REFRESH_INTERVAL).await;
            if let Err(refusal) = self.refresh_lost_blobs().await {
                tracing::debug!(%refusal, "cannot check the lost blobs");
            }
        }
    }

    /// Forgets the lost blobs that are restored or have expired.
    async fn refresh_lost_blobs(&self) -> Result<(), Refusal> {
        let blob_ids = Vec::from_iter(self.repair.lost_blobs.lock().iter().copied());
        for chunk in blob_ids.chunks(MAX_LIST_LENGTH) {
            let needs = self.find_needs(chunk).await?;
            let mut lost_blobs = self.repair.lost_blobs.lock();
            for (blob_id, _) in chunk.iter().zip(needs).filter(|(_, need)| need.is_none()) {
                lost_blobs.remove(blob_id);
            }
        }
        Ok(())
    }

    pub(crate) fn find_lost_blob_warning(&self) -> Option<String> {
        let lost_blobs = self.repair.lost_blobs.lock();
        let (count, first) = (lost_blobs.len(), lost_blobs.first()?);
        Some(format!(
            "lost blobs: {count}, the first being {first}; too few validators have their fragments, so their apps must post them again"
        ))
    }
}
