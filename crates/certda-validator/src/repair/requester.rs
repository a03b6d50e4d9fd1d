//! Works through the missing blobs, fewest holders first, by asking repairers for them.
//!
//! The store's missing list is the durable queue, so a restart loses nothing. The sweep holds a
//! bounded part of it in memory, and no repairer waits for another: a late batch leaves the
//! window, and `open_batches` decides when its blobs go to other repairers.

use super::open_batches::{OpenBatch, OpenBatches, SILENCE_TIMEOUT};
use super::peer_traffic::compute_transfer_timeout;
use super::read_timeouts::MAX_TIMEOUT_FACTOR;
use super::repairer::BATCH_BYTES;
use super::repairer_selection::{RepairerSelection, list_candidates};
use super::window::{MIN_BATCH_LENGTH, Window};
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{BlobId, List, Refusal, Request, Response, Timestamp, ValidatorIndex};
use certda_net::{CallError, JobClass};
use certda_store::{MissingBlob, SpaceClass};
use futures::FutureExt;
use futures::future::abortable;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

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
/// A batch then waits at its repairer for theirs, and takes this much longer before it counts as late.
const SHARING_STALL_FACTOR: u32 = 3;
/// With the Merkle paths and the offers, a repairer sends at most this multiple of its fragments' bytes.
const TRANSFER_OVERHEAD_FACTOR: u64 = 2;
const MAX_FAILURE_COUNT: usize = 65_536;
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Default)]
struct RepairerQueue {
    blob_ids: VecDeque<BlobId>,
    batch_count: usize,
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
    batches: OpenBatches,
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

enum BatchOutcome {
    /// Other validators' requests brought all the fragments while the blobs were queued.
    Unneeded,
    /// Whether each blob of the attempted prefix is restored.
    Attempted(Vec<bool>),
    Failed(PeerError),
}

impl Validator {
    pub(crate) async fn run_repair_requests(self: Arc<Self>) {
        let thresholds = self.network.thresholds();
        let mut schedule = Schedule {
            selection: RepairerSelection::new(thresholds, self.index),
            window: Window::new(MAX_BATCHES_PER_REPAIRER * thresholds.validator_count()),
            batches: OpenBatches::new(thresholds, self.index, self.compute_max_transfer_bytes()),
            queues: BTreeMap::new(),
            scheduled: BTreeMap::new(),
            failures: BTreeMap::new(),
            expired_count: 0,
        };
        let mut requests = FuturesUnordered::new();
        let mut probes = FuturesUnordered::new();
        let (mut cursor, mut snapshot) = (None, None);
        let mut next_page_at = Instant::now();
        loop {
            let needs_page =
                schedule.batches.count_active_batches() == 0 || schedule.needs_more_blobs();
            let mut is_sampled = false;
            tokio::select! {
                biased;
                Some((id, outcome)) = requests.next() => {
                    if let Some(batch) = schedule.batches.remove_batch(id) {
                        self.finish_batch(&mut schedule, batch, outcome);
                    }
                }
                Some(rate) = probes.next() => schedule.batches.record_probe_rate(rate),
                () = sleep_until(schedule.batches.next_sample_at), if !schedule.batches.is_empty() => {
                    self.sample_batches(&mut schedule);
                    if let Some(probe) = schedule.batches.take_due_probe(&self.repair.peer_traffic)
                        && probes.is_empty()
                    {
                        probes.push(self.probe_link(probe));
                    }
                    is_sampled = true;
                }
                () = sleep_until(next_page_at), if needs_page => {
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
            let is_deferring = schedule.has_recovering_peers() && self.is_importing_history();
            let batch_length = match is_deferring {
                true => MIN_BATCH_LENGTH,
                false => schedule.window.get_batch_length(),
            };
            let mut active_count = schedule.batches.count_active_batches();
            while schedule.window.has_room(active_count)
                && (active_count == 0 || !is_deferring)
                && let Some((repairer, blob_ids)) = schedule.take_batch(batch_length)
            {
                let (request, handle) = abortable(self.request_batch(repairer, blob_ids.clone()));
                let traffic = &self.repair.peer_traffic;
                let id = (schedule.batches).insert_batch(repairer, blob_ids, handle, traffic);
                let timeout = BatchOutcome::Failed(PeerError::Timeout(SILENCE_TIMEOUT));
                requests.push(request.map(move |outcome| (id, outcome.unwrap_or(timeout))));
                active_count += 1;
            }
            if is_sampled && schedule.window.has_room(active_count) {
                self.release_late_blobs(&mut schedule);
            }
            // Several repairers may offer a blob while its first copy is in transit. With many peers
            // recovering, they mostly ask the same one, and a declined offer costs another decoding.
            let is_exclusive = schedule.batches.is_link_full() && !schedule.has_recovering_peers();
            *self.repair.accepted_offers.lock() =
                is_exclusive.then(|| schedule.batches.list_requested_blobs());
        }
    }

    /// The most bytes that a correct repairer sends for its open batches.
    fn compute_max_transfer_bytes(&self) -> u64 {
        let blob_bytes = BATCH_BYTES as u64 + self.network.parameters().max_blob_bytes;
        let fragment_bytes = self.network.codec().compute_fragment_length(blob_bytes);
        TRANSFER_OVERHEAD_FACTOR * (MAX_BATCHES_PER_REPAIRER * fragment_bytes) as u64
    }

    /// Gives the queued blobs of the repairers that have become late to others.
    fn sample_batches(&self, schedule: &mut Schedule) {
        let mut max_silence = schedule.selection.compute_stall_duration();
        if schedule.has_recovering_peers() {
            max_silence *= SHARING_STALL_FACTOR;
        }
        for repairer in (schedule.batches).sample_progress(&self.repair.peer_traffic, max_silence) {
            schedule.window.record_late_batch();
            let queue = schedule.queues.entry(repairer).or_default();
            let queued_ids = std::mem::take(&mut queue.blob_ids);
            self.reassign_blobs(schedule, queued_ids);
        }
    }

    fn release_late_blobs(&self, schedule: &mut Schedule) {
        for (repairer, blob_ids) in schedule
            .batches
            .release_late_blobs(&self.repair.peer_traffic)
        {
            self.metrics.stalled_repairs.inc();
            schedule.selection.suspend_repairer(repairer);
            // Counted against the blobs too, or repairers could take turns stalling them.
            for blob_id in blob_ids {
                self.record_failure(schedule, blob_id);
            }
        }
    }

    fn reassign_blobs(&self, schedule: &mut Schedule, blob_ids: impl IntoIterator<Item = BlobId>) {
        for blob_id in blob_ids {
            if let Some(timestamp) = schedule.scheduled.remove(&blob_id) {
                self.enqueue_blob(schedule, blob_id, timestamp);
            }
        }
    }

    /// Queues the missing blobs after `cursor`. Returns the next cursor, or `None` at the end.
    async fn schedule_page(
        self: &Arc<Self>,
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
        let untried = (candidates.iter().copied())
            .filter(|(blob_id, _)| !schedule.failures.contains_key(blob_id));
        self.remove_deleted_candidates(untried).await?;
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
            candidates.retain(|candidate| !schedule.batches.is_repairer_late(*candidate));
            let failure_count = failure.map_or(0, |failure| failure.count);
            let mut repairers = (schedule.selection).order_candidates(candidates, failure_count);
            // An own attempt downloads `k` fragments, which would delay the peers' batches further.
            if repairers.is_empty() && !schedule.batches.is_awaiting_peer() {
                repairers.push(self.index);
            }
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

    async fn request_batch(&self, repairer: ValidatorIndex, blob_ids: Vec<BlobId>) -> BatchOutcome {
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
                true => SILENCE_TIMEOUT * MAX_TIMEOUT_FACTOR,
                false => {
                    SILENCE_TIMEOUT + compute_transfer_timeout(self.compute_max_transfer_bytes())
                }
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

    fn finish_batch(&self, schedule: &mut Schedule, batch: OpenBatch, outcome: BatchOutcome) {
        let repairer = batch.repairer;
        schedule.window.record_totals(
            self.metrics.repaired_fragments.get(),
            self.metrics.repaired_bytes.get(),
            self.network.thresholds().data_fragment_count(),
        );
        let queue = schedule.queues.entry(repairer).or_default();
        queue.batch_count -= 1;
        queue.is_recovering = matches!(
            outcome,
            BatchOutcome::Failed(PeerError::Call(CallError::Refused(Refusal::CatchingUp)))
        );
        let (is_success, outcomes) = match outcome {
            BatchOutcome::Unneeded => (true, vec![true; batch.blob_ids.len()]),
            BatchOutcome::Attempted(outcomes) => {
                let restored_count = outcomes.iter().filter(|is_restored| **is_restored).count();
                let is_success = 2 * restored_count > outcomes.len();
                if is_success {
                    schedule.selection.record_success(repairer);
                    (schedule.selection).record_duration(repairer, batch.compute_response_time());
                    // A larger window would not speed up a link that is full.
                    if !batch.was_late && !batch.has_long_transfer() {
                        (schedule.window).record_batch(repairer, batch.started_at.elapsed());
                    }
                }
                (is_success, outcomes)
            }
            BatchOutcome::Failed(_) if batch.was_late => (false, vec![false; batch.blob_ids.len()]),
            BatchOutcome::Failed(_) => (false, Vec::new()),
        };
        let attempted_count = outcomes.len().min(batch.blob_ids.len());
        let mut remaining_ids = batch.blob_ids[attempted_count..].to_vec();
        if !is_success {
            schedule.selection.suspend_repairer(repairer);
            remaining_ids.extend(queue.blob_ids.drain(..));
        }
        if is_success || repairer != self.index {
            self.reassign_blobs(schedule, remaining_ids);
        } else {
            // This validator is the last resort, so what it fails at waits for the next sweep.
            for blob_id in remaining_ids {
                schedule.scheduled.remove(&blob_id);
            }
        }
        for (blob_id, is_restored) in batch.blob_ids.into_iter().zip(outcomes) {
            if is_restored {
                schedule.scheduled.remove(&blob_id);
                schedule.failures.remove(&blob_id);
            } else {
                self.record_failure(schedule, blob_id);
            }
        }
    }

    /// Backs the blob off, so that blobs that cannot be repaired do not starve the others.
    fn record_failure(&self, schedule: &mut Schedule, blob_id: BlobId) {
        if let Some(timestamp) = schedule.scheduled.remove(&blob_id) {
            self.record_failed_repair(blob_id, timestamp);
        }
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
