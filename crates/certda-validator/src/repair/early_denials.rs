//! Denials soon after a start (S7).
//!
//! A rollback leaves no sign, and for one vote window peers can add their votes to one that it has
//! erased. Until they have resolved those votes too, they must confirm each denial.

use crate::tuning::{DENIAL_POLL_BURST, DENIAL_POLL_RATE, DENIAL_POLL_TIMEOUT};
use crate::validator::Validator;
use certda_core::{BlobId, FragmentAnswer, List, Request, Response};
use certda_net::RateLimiter;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::time::{Instant, timeout_at};

pub(super) struct EarlyDenials {
    pub started_at: Instant,
    /// This validator has the certificates of all votes that peers can have added to its earlier ones.
    pub has_ended: AtomicBool,
    polled_blobs: Mutex<RateLimiter>,
}

impl Default for EarlyDenials {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            has_ended: AtomicBool::new(false),
            polled_blobs: Mutex::new(RateLimiter::new(DENIAL_POLL_RATE, DENIAL_POLL_BURST)),
        }
    }
}

impl Validator {
    pub(crate) fn must_confirm_denials(&self) -> bool {
        !self.repair.early_denials.has_ended.load(Ordering::SeqCst)
    }

    /// Withdraws each denial among the `answers` for `blob_ids` unless `2f` peers lack the blob too.
    /// A certificate with this validator's erased vote has `f + 1` other correct signers.
    pub(crate) async fn confirm_denials(
        &self,
        blob_ids: &[BlobId],
        answers: &mut [FragmentAnswer],
    ) {
        let (denied_ids, denials): (Vec<BlobId>, Vec<_>) = (blob_ids.iter().zip(answers))
            .filter(|(_, answer)| **answer == FragmentAnswer::NotFound)
            .unzip();
        if denials.is_empty() {
            return;
        }
        for (denial, missing_count) in denials
            .into_iter()
            .zip(self.count_missing_confirmations(denied_ids).await)
        {
            if missing_count > 0 {
                *denial = FragmentAnswer::CatchingUp;
            }
        }
    }

    async fn count_missing_confirmations(&self, blob_ids: Vec<BlobId>) -> Vec<usize> {
        let (thresholds, now) = (self.network.thresholds(), Instant::now());
        let mut counts = vec![thresholds.restart_peer_count(); blob_ids.len()];
        {
            let mut polled_blobs = self.repair.early_denials.polled_blobs.lock();
            if !polled_blobs.get_delay(now).is_zero() {
                return counts;
            }
            polled_blobs.charge(blob_ids.len() as u64, now);
        }
        let request = Request::GetPromises {
            blob_ids: List(blob_ids),
        };
        let mut calls: FuturesUnordered<_> = (thresholds.validator_indexes())
            .filter(|peer| *peer != self.index)
            .map(|peer| self.transport.call(peer, &request))
            .collect();
        while counts.iter().any(|count| (1..=calls.len()).contains(count))
            && let Ok(Some(response)) = timeout_at(now + DENIAL_POLL_TIMEOUT, calls.next()).await
        {
            if let Ok(Response::Promises(List(promises))) = response {
                for (count, promised) in counts.iter_mut().zip(promises) {
                    *count = count.saturating_sub(promised.is_none().into());
                }
            }
        }
        counts
    }
}
