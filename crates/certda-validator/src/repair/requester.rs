//! Works through the missing blobs, fewest holders first, by asking repairers for them.
//!
//! The store's missing list is the durable queue, so a restart loses nothing. The sweep holds a
//! bounded part of it in memory, and no repairer waits for another: a batch that stalls leaves the
//! window, and its blobs go to other repairers.

use super::read_timeouts::MAX_TIMEOUT_FACTOR;
use super::repairer_selection::{RepairerSelection, list_candidates};
use super::window::{MIN_BATCH_LENGTH, Window};
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{BlobId, List, Refusal, Request, Response, Timestamp, ValidatorIndex};
use certda_net::{CallError, JobClass};
use certda_store::{MissingBlob, SpaceClass};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// A newer blob's fragment is probably on its way from its app.
const UPLOAD_GRACE_PERIOD: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
const PAGE_LENGTH: usize = 1024;
pub(super) const MAX_BATCHES_PER_REPAIRER: usize = 2;
/// A blob whose repairer has this many batches waiting goes to its next candidate.
const MAX_QUEUED_BATCH_COUNT: usize = 8;
/// With this many peers recovering, a validator fetches the certificates before most fragments. A
/// decoded blob serves only those that have its certificate, and is decoded again for the others.
const MIN_SHARING_PEER_COUNT: usize = 4;
/// A batch then waits at its repairer for theirs, and takes this much longer before it counts as stalled.
const SHARING_STALL_FACTOR: u32 = 3;
const BATCH_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_FAILURE_COUNT: usize = 65_536;
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Default)]
struct RepairerQueue {
    blob_ids: VecDeque<BlobId>,
    batch_count: usize,
    /// A repairer gets no blobs while it has a stalled batch.
    stalled_count: usize,
    /// It refused its latest batch because it lacks fragments itself.
    is_recovering: bool,
}

struct Failure {
    count: u32,
    retry_at: Instant,
}

struct Schedule {
    selection: RepairerSelection,
    window: Window,
    queues: BTreeMap<ValidatorIndex, RepairerQueue>,
    /// The queued or requested blobs, with the timestamps that select their repairers.
    scheduled: BTreeMap<BlobId, Timestamp>,
    failures: BTreeMap<BlobId, Failure>,
    /// The expired entries that the current sweep has passed.
    expired_count: u64,
}

impl Schedule {
    /// Takes the next batch from the longest queue whose repairer has capacity for one. A partial batch
    /// waits for further blobs while its repairer has another.
    fn take_batch(&mut self, batch_length: usize) -> Option<(ValidatorIndex, Vec<BlobId>)> {
        let open = (self.queues.iter_mut()).filter(|(_, queue)| match queue.batch_count {
            0 => !queue.blob_ids.is_empty(),
            count => count < MAX_BATCHES_PER_REPAIRER && queue.blob_ids.len() >= batch_length,
        });
        let (repairer, queue) = open.max_by_key(|(_, queue)| queue.blob_ids.len())?;
        queue.batch_count += 1;
        let length = queue.blob_ids.len().min(batch_length);
        Some((*repairer, queue.blob_ids.drain(..length).collect()))
    }

    fn has_recovering_peers(&self) -> bool {
        let recovering = self.queues.values().filter(|queue| queue.is_recovering);
        recovering.count() >= MIN_SHARING_PEER_COUNT
    }

    /// Whether the sweep should go on: at most half of the queues in use hold a whole batch. Their
    /// total length would let a few slow repairers stop the sweep for all others.
    fn needs_more_blobs(&self) -> bool {
        let (mut used_count, mut filled_count) = (0, 0);
        for queue in self.queues.values() {
            used_count += usize::from(!queue.blob_ids.is_empty() || queue.batch_count > 0);
            filled_count += usize::from(queue.blob_ids.len() >= self.window.get_batch_length());
        }
        2 * filled_count <= used_count
    }
}

struct BatchResult<'a> {
    repairer: ValidatorIndex,
    blob_ids: Vec<BlobId>,
    outcome: BatchOutcome<'a>,
    started_at: Instant,
}

enum BatchOutcome<'a> {
    /// Other validators' requests brought all the fragments while the blobs were queued.
    Unneeded,
    /// Whether each blob of the attempted prefix is restored.
    Attempted(Vec<bool>),
    Failed(PeerError),
    /// Holds the request, which is still in progress.
    Stalled(BoxFuture<'a, BatchOutcome<'a>>),
}

impl Validator {
    pub(crate) async fn run_repair_requests(self: Arc<Self>) {
        let thresholds = self.network.thresholds();
        let mut schedule = Schedule {
            selection: RepairerSelection::new(thresholds, self.index),
            window: Window::new(MAX_BATCHES_PER_REPAIRER * thresholds.validator_count()),
            queues: BTreeMap::new(),
            scheduled: BTreeMap::new(),
            failures: BTreeMap::new(),
            expired_count: 0,
        };
        let mut batches = FuturesUnordered::new();
        let mut stalled_batches = FuturesUnordered::new();
        let (mut cursor, mut snapshot) = (None, None);
        let mut next_page_at = Instant::now();
        loop {
            tokio::select! {
                biased;
                Some(result) = batches.next() => {
                    let BatchResult { repairer, started_at, .. } = result;
                    if let Some(request) = self.finish_batch(&mut schedule, result) {
                        stalled_batches.push(request.map(move |outcome| (repairer, started_at, outcome)));
                    }
                }
                Some((repairer, started_at, outcome)) = stalled_batches.next() => {
                    schedule.queues.entry(repairer).or_default().stalled_count -= 1;
                    if let BatchOutcome::Attempted(_) = outcome {
                        schedule.selection.record_duration(repairer, started_at.elapsed());
                    }
                }
                () = sleep_until(next_page_at), if batches.is_empty() || schedule.needs_more_blobs() => {
                    if cursor.is_none() {
                        snapshot = self.advance_restoration(snapshot).await.unwrap_or_else(|refusal| {
                            tracing::debug!(%refusal, "cannot check the missing blobs");
                            None
                        });
                    }
                    self.persist_restoration().await;
                    cursor = self.schedule_page(&mut schedule, cursor).await.unwrap_or_else(|refusal| {
                        tracing::debug!(%refusal, "cannot read the missing list");
                        None
                    });
                    if cursor.is_none() {
                        let expired_count = std::mem::take(&mut schedule.expired_count);
                        self.repair.expired_missing_count.store(expired_count, Ordering::Relaxed);
                    }
                    next_page_at = Instant::now() + cursor.map_or(SWEEP_INTERVAL, |_| Duration::ZERO);
                }
            }
            let is_sharing = schedule.has_recovering_peers();
            let is_deferring = is_sharing && self.is_importing_history();
            let batch_length = match is_deferring {
                true => MIN_BATCH_LENGTH,
                false => schedule.window.get_batch_length(),
            };
            while schedule.window.has_room(batches.len())
                && (batches.is_empty() || !is_deferring)
                && let Some((repairer, blob_ids)) = schedule.take_batch(batch_length)
            {
                let factor = if is_sharing { SHARING_STALL_FACTOR } else { 1 };
                let stall_duration = factor * schedule.selection.compute_stall_duration();
                batches.push(self.run_batch(repairer, blob_ids, stall_duration));
            }
        }
    }

    /// Queues the missing blobs after `cursor`. Returns the next cursor, or `None` at the end.
    async fn schedule_page(
        &self,
        schedule: &mut Schedule,
        cursor: Option<MissingBlob>,
    ) -> Result<Option<MissingBlob>, Refusal> {
        let thresholds = self.network.thresholds();
        let is_restored = self.is_inventory_restored();
        if self.store.get_statistics().missing_count == 0 {
            schedule.failures.clear();
            self.metrics
                .set_fewest_holders(thresholds.validator_count());
            return Ok(None);
        }
        if !self.store.can_append(SpaceClass::Repair) {
            let error = self.store.get_statistics().write_error;
            return Err(error.map_or(Refusal::DiskFull, crate::validator::to_refusal));
        }
        let page_length =
            PAGE_LENGTH.min(2 * schedule.window.get_batch_length() * thresholds.validator_count());
        let page = self
            .run_on_store(JobClass::Read, move |store| {
                store.list_missing(cursor.as_ref(), page_length)
            })
            .await?;
        if cursor.is_none() {
            let signer_count = page
                .first()
                .map_or(usize::MAX, |blob| blob.holder_count.into());
            (self.metrics).set_fewest_holders(signer_count.min(thresholds.validator_count() - 1));
        }
        let mut candidates = Vec::from_iter(page.iter().map(|blob| (blob.blob_id, blob.timestamp)));
        let cutoff = self.get_expiry_cutoff().timestamp;
        candidates.retain(|(_, timestamp)| *timestamp >= cutoff);
        schedule.expired_count += (page.len() - candidates.len()) as u64;

        // Until the inventory is restored, a missing blob may be one that this validator signed for.
        let extension = self.admission.write_lag.compute_grace_extension() * u32::from(is_restored);
        let recent = self.get_recent_range(UPLOAD_GRACE_PERIOD + extension, Duration::ZERO);
        let now = Instant::now();
        candidates.retain(|(blob_id, timestamp)| {
            !recent.contains(timestamp)
                && !schedule.scheduled.contains_key(blob_id)
                && schedule
                    .failures
                    .get(blob_id)
                    .is_none_or(|failure| failure.retry_at <= now)
        });
        let blob_ids: Vec<_> = candidates.into_iter().map(|(blob_id, _)| blob_id).collect();
        let mut renewals = Vec::new();
        for (blob_id, need) in blob_ids.iter().zip(self.find_needs(&blob_ids).await?) {
            match need {
                Some(need) if need.is_renewal => renewals.push((*blob_id, need.timestamp)),
                Some(need) => self.enqueue_blob(schedule, *blob_id, need.timestamp),
                None => {}
            }
        }
        self.renew_promises(renewals).await?;
        Ok(page.last().copied().filter(|_| page.len() == page_length))
    }

    /// If the queues of all its repairers are full, the blob is left to the next sweep.
    fn enqueue_blob(&self, schedule: &mut Schedule, blob_id: BlobId, timestamp: Timestamp) {
        let failure = schedule.failures.get(&blob_id);
        let (repairers, max_length) = if self.limits.plain_repair {
            (vec![self.index], PAGE_LENGTH)
        } else {
            let mut candidates = list_candidates(self.network.thresholds(), timestamp);
            candidates.retain(|candidate| {
                (schedule.queues.get(candidate)).is_none_or(|queue| queue.stalled_count == 0)
            });
            let failure_count = failure.map_or(0, |failure| failure.count);
            let repairers = schedule
                .selection
                .order_candidates(candidates, failure_count);
            (
                repairers,
                MAX_QUEUED_BATCH_COUNT * schedule.window.get_batch_length(),
            )
        };
        for repairer in repairers {
            let queue = schedule.queues.entry(repairer).or_default();
            if queue.blob_ids.len() < max_length {
                let is_new = schedule.scheduled.insert(blob_id, timestamp).is_none();
                queue.blob_ids.extend(is_new.then_some(blob_id));
                return;
            }
        }
    }

    async fn run_batch(
        &self,
        repairer: ValidatorIndex,
        blob_ids: Vec<BlobId>,
        stall_duration: Duration,
    ) -> BatchResult<'_> {
        let started_at = Instant::now();
        let mut request = self.request_batch(repairer, blob_ids.clone()).boxed();
        // This validator is the last resort, so nothing takes over from it.
        let outcome = if repairer == self.index {
            request.await
        } else {
            let outcome = timeout(stall_duration, &mut request).await;
            outcome.unwrap_or(BatchOutcome::Stalled(request))
        };
        BatchResult {
            repairer,
            blob_ids,
            outcome,
            started_at,
        }
    }

    async fn request_batch(
        &self,
        repairer: ValidatorIndex,
        blob_ids: Vec<BlobId>,
    ) -> BatchOutcome<'_> {
        let attempt = async {
            let needs = self.find_needs(&blob_ids).await?;
            let needed_indexes: Vec<_> = (0..needs.len())
                .filter(|index| needs[*index].is_some())
                .collect();
            if needed_indexes.is_empty() {
                return Ok(BatchOutcome::Unneeded);
            }
            let request = Request::RepairBlobs {
                blob_ids: List(
                    needed_indexes
                        .iter()
                        .map(|index| blob_ids[*index])
                        .collect(),
                ),
            };
            let batch_timeout = match repairer == self.index {
                true => BATCH_TIMEOUT * MAX_TIMEOUT_FACTOR,
                false => BATCH_TIMEOUT,
            };
            let response = self.call_peer_within(batch_timeout, repairer, &request);
            let Response::Repaired { attempted_count } = response.await? else {
                return Err(PeerError::UnexpectedResponse);
            };
            let first_remaining = needed_indexes.get(usize::from(attempted_count.max(1)));
            let attempted = &blob_ids[..*first_remaining.unwrap_or(&blob_ids.len())];
            let needs = self.find_needs(attempted).await?;
            Ok(BatchOutcome::Attempted(
                needs.iter().map(Option::is_none).collect(),
            ))
        };
        attempt.await.unwrap_or_else(|error| {
            tracing::debug!(%repairer, %error, "repair request failed");
            BatchOutcome::Failed(error)
        })
    }

    /// Returns the request if it has stalled.
    fn finish_batch<'a>(
        &self,
        schedule: &mut Schedule,
        result: BatchResult<'a>,
    ) -> Option<BoxFuture<'a, BatchOutcome<'a>>> {
        let (repairer, duration) = (result.repairer, result.started_at.elapsed());
        schedule.window.record_totals(
            self.metrics.repaired_fragments.get(),
            self.metrics.repaired_bytes.get(),
            self.network.thresholds().data_fragment_count(),
        );
        let is_recovering = matches!(
            result.outcome,
            BatchOutcome::Failed(PeerError::Call(CallError::Refused(Refusal::CatchingUp)))
        );
        let (is_success, outcomes, stalled_request) = match result.outcome {
            BatchOutcome::Unneeded => (true, vec![true; result.blob_ids.len()], None),
            BatchOutcome::Attempted(outcomes) => {
                let restored_count = outcomes.iter().filter(|is_restored| **is_restored).count();
                let is_success = 2 * restored_count > outcomes.len();
                if is_success {
                    schedule.selection.record_success(repairer);
                    schedule.selection.record_duration(repairer, duration);
                    schedule.window.record_batch(repairer, duration);
                }
                (is_success, outcomes, None)
            }
            BatchOutcome::Failed(_) => (false, Vec::new(), None),
            BatchOutcome::Stalled(request) => {
                self.metrics.stalled_repairs.inc();
                schedule.window.record_stall();
                // Counted against the blobs too, or repairers could take turns stalling them.
                (false, vec![false; result.blob_ids.len()], Some(request))
            }
        };
        let queue = schedule.queues.entry(repairer).or_default();
        queue.batch_count -= 1;
        queue.is_recovering = is_recovering;
        queue.stalled_count += usize::from(stalled_request.is_some());

        let (attempted, remaining) = result.blob_ids.split_at(outcomes.len());
        let mut reassigned: Vec<_> = remaining.to_vec();
        if !is_success {
            schedule.selection.suspend_repairer(repairer);
            reassigned.extend(queue.blob_ids.drain(..));
        }
        for blob_id in reassigned {
            // This validator is the last resort, so what it fails at waits for the next sweep.
            if let Some(timestamp) = schedule.scheduled.remove(&blob_id)
                && (is_success || repairer != self.index)
            {
                self.enqueue_blob(schedule, blob_id, timestamp);
            }
        }
        for (blob_id, is_restored) in attempted.iter().zip(outcomes) {
            let timestamp = schedule.scheduled.remove(blob_id);
            if is_restored {
                schedule.failures.remove(blob_id);
            } else {
                self.record_failure(schedule, *blob_id);
                timestamp.inspect(|timestamp| self.record_failed_repair(*blob_id, *timestamp));
            }
        }
        stalled_request
    }

    /// Backs the blob off, so that blobs that cannot be repaired do not starve the others.
    fn record_failure(&self, schedule: &mut Schedule, blob_id: BlobId) {
        self.metrics.failed_repairs.inc();
        if schedule.failures.len() >= MAX_FAILURE_COUNT {
            schedule.failures.pop_first();
        }
        let now = Instant::now();
        let failure = schedule.failures.entry(blob_id).or_insert(Failure {
            count: 0,
            retry_at: now,
        });
        failure.retry_at = now + MAX_BACKOFF.min(MIN_BACKOFF * (1 << failure.count.min(16)));
        failure.count = failure.count.wrapping_add(1);
    }
}
