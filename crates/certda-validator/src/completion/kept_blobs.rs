//! Restores the fragments that outlast their promises, because an unfinished header names them (S13).
//!
//! No voter accepts an expired signature, so such a blob gets no certificate and is in no inventory.
//! The app's next writer still needs it, however many disks are replaced until then.

use crate::promises::Promise;
use crate::tuning::{ITEMS_PER_APPS_LOCK, MAX_POLL_LENGTH, MAX_RETRY_DELAY, MIN_RETRY_DELAY};
use crate::validator::Validator;
use certda_core::{AppId, BlobId, Reconstruction, Refusal, Timestamp, ValidatorIndex};
use certda_store::SpaceClass;
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::sleep;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeptBlob {
    /// Among the app's kept blobs, so that apps are served in turn.
    index: usize,
    app_id: AppId,
    blob_id: BlobId,
    timestamp: Timestamp,
}

impl Validator {
    fn list_kept_blobs(&self) -> BTreeSet<KeptBlob> {
        let (mut kept, mut after, now) = (BTreeSet::new(), None, self.get_proposal_time());
        // The expiry cutoff of a new disk is too early until the validator has an agreed time.
        let Some(retention) = self.compute_storage_parameters(now).retention else {
            return kept;
        };
        let cutoff = now - retention;
        loop {
            let (apps, first_after) = (self.log.lock_apps(), after);
            for (&app_id, state) in apps.list_apps(after).take(ITEMS_PER_APPS_LOCK) {
                let blobs = state.list_expired_blobs(cutoff).into_iter().enumerate();
                kept.extend(blobs.map(|(index, ((_, blob_id), timestamp))| KeptBlob {
                    index,
                    app_id,
                    blob_id,
                    timestamp,
                }));
                after = Some(app_id);
            }
            if after == first_after {
                return kept;
            }
        }
    }

    /// Tries each kept blob once, except for `finished_ids`. Returns whether all are finished now.
    pub(crate) async fn restore_kept_blobs(
        self: &Arc<Self>,
        finished_ids: &mut BTreeSet<(AppId, BlobId)>,
    ) -> bool {
        let mut blobs = Vec::from_iter(self.list_kept_blobs());
        blobs.retain(|blob| !finished_ids.contains(&(blob.app_id, blob.blob_id)));
        for chunk in blobs.chunks(MAX_POLL_LENGTH) {
            if let Err(refusal) = self.restore_kept_chunk(chunk, finished_ids).await {
                tracing::debug!(%refusal, "cannot restore the blobs of expired headers");
            }
        }
        (blobs.iter()).all(|blob| finished_ids.contains(&(blob.app_id, blob.blob_id)))
    }

    /// Returns once each kept blob is stored, or has too few holders.
    pub(crate) async fn retry_kept_blobs(
        self: &Arc<Self>,
        mut finished_ids: BTreeSet<(AppId, BlobId)>,
    ) {
        let mut delay = MIN_RETRY_DELAY;
        while !self.restore_kept_blobs(&mut finished_ids).await {
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    async fn restore_kept_chunk(
        self: &Arc<Self>,
        blobs: &[KeptBlob],
        finished_ids: &mut BTreeSet<(AppId, BlobId)>,
    ) -> Result<(), Refusal> {
        let blob_ids = blobs.iter().map(|blob| blob.blob_id).collect();
        let mut lacking = Vec::new();
        for (blob, status) in blobs.iter().zip(self.read_blob_statuses(blob_ids).await?) {
            // Repair restores a blob that has an unexpired certificate.
            let missing = status.missing.filter(|since| !self.is_expired(*since));
            match status.promised.or(missing) {
                Some(_) => drop(finished_ids.insert((blob.app_id, blob.blob_id))),
                None => lacking.push(*blob),
            }
        }
        if lacking.is_empty() {
            return Ok(());
        }
        let queries = Vec::from_iter(lacking.iter().map(|blob| (blob.blob_id, None)));
        let claims = self.poll_holders(&queries).await;
        for (blob, holders) in lacking.into_iter().zip(claims.holders) {
            if self.is_short_of_holders(claims.answer_count, holders.len())
                || self.restore_kept_blob(blob, &holders).await?
            {
                finished_ids.insert((blob.app_id, blob.blob_id));
            }
        }
        Ok(())
    }

    /// Returns whether `k` of `holders` delivered.
    async fn restore_kept_blob(
        &self,
        blob: KeptBlob,
        holders: &[ValidatorIndex],
    ) -> Result<bool, Refusal> {
        let trusted = self.completion.suspects.list_trusted(holders);
        if trusted.len() < self.network.thresholds().data_fragment_count() {
            return Ok(false);
        }
        let _large_blob = self.completion.large_blob.lock().await;
        let max_size = self.network.parameters().max_blob_bytes;
        let fragment = match self.retrieve_blob(blob.blob_id, &trusted, max_size).await {
            // A confirmed intent can name another app's blob.
            Some(Reconstruction::Valid(encoded)) if encoded.header().app_id == blob.app_id => {
                encoded.get_fragment(self.index)
            }
            result => return Ok(result.is_some()),
        };
        let verified = self.verify_own_fragment(blob.blob_id, fragment).await?;
        let record = Promise::from_fragment(verified, blob.timestamp).record;
        self.log
            .write_in_class(&[record], SpaceClass::Repair)
            .await?;
        self.metrics.repaired_fragments.inc();
        Ok(true)
    }
}
