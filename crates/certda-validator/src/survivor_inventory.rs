//! What a forced recovery copies from one survivor, so that this validator denies nothing that may be certified.
//!
//! That is the survivor's certificates, and its promises without one. With more than `f` lost disks, few
//! holders no longer rule out a certificate. See journal/bugs/denials-after-forced-recovery.md.

use crate::peers::PeerError;
use crate::repair::FullComparison;
use crate::validator::Validator;
use certda_core::{
    BlobId, Bucket, Record, Refusal, Request, Response, UncertifiedPage, ValidatorIndex,
};
use certda_net::JobClass;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Above the duration of one full exchange.
const STALL_TIMEOUT: Duration = Duration::from_secs(200);
/// A survivor's index has about one entry for each certificate, and it scans at least this many a second.
const MIN_SCAN_RATE: u64 = 20_000;
/// Bounds what a liar adds to the index.
const MAX_ADOPTED_PROMISE_COUNT: usize = 1 << 20;

/// A correct peer causes such an error only if a certificate expires or is found damaged during the exchange.
fn is_contradiction(error: &PeerError) -> bool {
    matches!(
        error,
        PeerError::UnexpectedResponse | PeerError::Local(Refusal::InvalidCertificate { .. })
    )
}

impl Validator {
    pub(crate) async fn list_uncertified_blobs(&self, start: BlobId) -> Result<Response, Refusal> {
        let page = self.run_on_store(JobClass::Background, move |store| {
            store.list_uncertified_blobs(start)
        });
        Ok(Response::UncertifiedBlobs(page.await?))
    }

    /// Also succeeds once `peer` has shown that it is dishonest.
    pub(crate) async fn copy_survivor_inventory(
        &self,
        peer: ValidatorIndex,
    ) -> Result<(), PeerError> {
        if self.fetch_all_certificates(peer).await? {
            let read = self.run_on_store(JobClass::Read, |store| {
                store.update_summaries()?;
                store.read_summaries(Bucket::ROOT)
            });
            let certificate_count: u64 = (read.await?.iter())
                .map(|summary| summary.certificate_count)
                .sum();
            let limit = STALL_TIMEOUT + Duration::from_secs(certificate_count / MIN_SCAN_RATE);
            (timeout(limit, self.adopt_all_promises(peer)).await)
                .map_err(|_| PeerError::Timeout(limit))?;
            // The list omits the blobs whose certificates arrived since the first exchange.
            self.fetch_all_certificates(peer).await?;
        }
        Ok(())
    }

    /// Returns `false` if `peer` has contradicted itself in every exchange for `STALL_TIMEOUT`.
    async fn fetch_all_certificates(&self, peer: ValidatorIndex) -> Result<bool, PeerError> {
        let (mut progressed_at, mut is_liar) = (Instant::now(), true);
        loop {
            let imported_count = self.metrics.repaired_certificates.get();
            let error = match self
                .run_full_exchange(peer, &FullComparison::default())
                .await
            {
                Ok(true) => return Ok(true),
                Ok(false) => PeerError::Timeout(STALL_TIMEOUT),
                Err(error) => error,
            };
            is_liar &= is_contradiction(&error);
            if self.metrics.repaired_certificates.get() != imported_count {
                (progressed_at, is_liar) = (Instant::now(), true);
            } else if progressed_at.elapsed() >= STALL_TIMEOUT {
                if !is_liar {
                    return Err(error);
                }
                tracing::warn!(%peer, %error, "this survivor's inventory is false; it counts as dishonest");
                return Ok(false);
            }
            tracing::warn!(%peer, %error, "still fetching this survivor's certificates");
            sleep(RETRY_DELAY).await;
        }
    }

    async fn adopt_all_promises(&self, peer: ValidatorIndex) {
        let (mut next_start, mut promise_count) = (Some(BlobId::ZERO), 0);
        while let Some(start) = next_start
            && promise_count < MAX_ADOPTED_PROMISE_COUNT
        {
            match self.adopt_promise_page(peer, start).await {
                Ok(page) => {
                    promise_count += page.promises.0.len();
                    next_start = page.next_start;
                }
                // Only a liar sends another response.
                Err(PeerError::UnexpectedResponse) => break,
                Err(error) => {
                    tracing::warn!(%peer, %error, "still fetching this survivor's uncertified blobs");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        if next_start.is_some() {
            tracing::warn!(%peer, promise_count, "this survivor's list of uncertified blobs is incomplete");
        }
    }

    async fn adopt_promise_page(
        &self,
        peer: ValidatorIndex,
        start: BlobId,
    ) -> Result<UncertifiedPage, PeerError> {
        let request = Request::ListUncertifiedBlobs { start };
        let Response::UncertifiedBlobs(page) = self.call_peer(peer, &request).await? else {
            return Err(PeerError::UnexpectedResponse);
        };
        let promises = &page.promises.0;
        let blob_ids = promises.iter().map(|(blob_id, _)| *blob_id).collect();
        let statuses = self.read_blob_statuses(blob_ids).await?;
        // Every lost vote is older, so a later timestamp would only let a liar keep its entry.
        let now = self.environment.now();
        let records = (promises.iter().zip(statuses))
            .filter(|(_, status)| status.promised.is_none())
            .map(|(&(blob_id, promised), _)| Record::Promise {
                blob_id,
                timestamp: promised.min(now),
            });
        self.log.write(&Vec::from_iter(records)).await?;
        Ok(page)
    }
}
