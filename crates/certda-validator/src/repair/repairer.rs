//! Decodes blobs for the validators that lack them.
//!
//! Rebuilding one fragment takes `k`, so a validator that did it alone would download `k` times
//! what it lost. A repairer decodes a blob once, and sends each recovering validator its fragment.

use super::deliveries::{Deliveries, Delivery};
use super::read_timeouts::ReadTimeouts;
use super::requester::MAX_BATCHES_PER_REPAIRER;
use super::share::{RepairShare, compute_fragment_cost};
use crate::config::Limits;
use crate::validator::Validator;
use bytes::Bytes;
use certda_client::{FetchOutcome, HolderPreference};
use certda_core::{
    BlobId, Certificate, Codec, Fragment, InvalidEncodingProof, Reconstruction, Refusal, Response,
    ValidatorIndex, Verified, VerifiedFragment,
};
use certda_net::{JobClass, sleep_unless_zero};
use certda_store::BlobStatus;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

const CONCURRENT_BATCH_COUNT: usize = 2;
pub(super) const BATCH_BYTES: usize = 10 << 20;
pub(super) const MAX_BATCH_LENGTH: usize = 256;
/// A validator that asked for fragments or accepted some within this time is offered every blob that
/// is decoded here. One that others' requests keep supplied has no reason to ask.
const RECOVERING_DURATION: Duration = Duration::from_secs(30);
/// A validator with more to repair declines, so that it downloads only what it lost.
const MAX_OWN_BACKLOG: u64 = 256;
/// In each period a requester may have this multiple of its fair share of the whole history decoded
/// here, or the minimum. An honest one needs its share once for each lost disk.
const ALLOWANCE_PERIOD: Duration = Duration::from_secs(3600);
const ALLOWANCE_SHARE_FACTOR: u64 = 4;
/// Small, because every repairer grants it to every requester: a faulty one can spend it `n` times.
const MIN_ALLOWANCE_BYTES: u64 = 64 << 20;
/// What a blob costs at least, whether it is empty or unavailable.
const MIN_BLOB_COST_BYTES: u64 = 64 << 10;
/// About what an empty blob adds to `stored_bytes`. The share is computed from those, so a decoded
/// blob costs at least `k` times this against it, and not `MIN_BLOB_COST_BYTES`.
const MIN_STORED_BLOB_BYTES: u64 = 512;
/// How long a response waits for the certificates of proofs, without which the requester counts a failure.
const CERTIFICATION_WAIT: Duration = Duration::from_secs(3);

pub(super) struct Repairer {
    batches: Semaphore,
    pub share: Mutex<RepairShare>,
    requesters: Mutex<BTreeMap<ValidatorIndex, Requester>>,
    own_read_timeouts: Mutex<ReadTimeouts>,
    pub deliveries: Deliveries,
}

struct Requester {
    batches: Arc<Semaphore>,
    last_active_at: Instant,
    period_started_at: Instant,
    /// The period's cost against `MIN_ALLOWANCE_BYTES`.
    period_bytes: u64,
    /// The period's cost against the share of the history.
    share_bytes: u64,
}

impl Repairer {
    pub fn new(limits: &Limits) -> Self {
        Self {
            batches: Semaphore::new(CONCURRENT_BATCH_COUNT),
            share: Mutex::new(RepairShare::new(limits)),
            requesters: Mutex::default(),
            own_read_timeouts: Mutex::default(),
            deliveries: Deliveries::default(),
        }
    }

    fn list_recovering(&self) -> Vec<ValidatorIndex> {
        let requesters = self.requesters.lock();
        let recent = requesters
            .iter()
            .filter(|(_, requester)| requester.last_active_at.elapsed() < RECOVERING_DURATION);
        recent.map(|(index, _)| *index).collect()
    }

    pub fn record_delivery(&self, recipient: ValidatorIndex) {
        if let Some(requester) = self.requesters.lock().get_mut(&recipient) {
            requester.last_active_at = Instant::now();
        }
    }

    fn charge_allowance(&self, requester: ValidatorIndex, share_bytes: u64) {
        if let Some(requester) = self.requesters.lock().get_mut(&requester) {
            requester.period_bytes += share_bytes.max(MIN_BLOB_COST_BYTES);
            requester.share_bytes += share_bytes;
        }
    }
}

/// What the slices of a batch have brought so far.
#[derive(Default)]
struct DecodedBatch {
    blob_bytes: usize,
    proofs: Vec<Verified<InvalidEncodingProof>>,
    proof_certificates: Vec<Verified<Certificate>>,
}

/// For each recipient, its fragment of each valid blob.
type FragmentLists = Vec<Vec<(BlobId, Fragment)>>;

/// Also returns the proofs of the invalid encodings among `blobs`.
fn decode_for_recipients(
    codec: Codec,
    blobs: Vec<Vec<VerifiedFragment>>,
    recipients: &[ValidatorIndex],
) -> (FragmentLists, Vec<Verified<InvalidEncodingProof>>) {
    let (mut lists, mut proofs) = (vec![Vec::new(); recipients.len()], Vec::new());
    for fragments in blobs {
        match codec.reconstruct_blob(fragments) {
            Ok(Reconstruction::Valid(blob)) => {
                for (list, recipient) in lists.iter_mut().zip(recipients) {
                    let mut fragment = blob.get_fragment(*recipient);
                    // Copied, because a slice would keep the whole encoding in memory.
                    fragment.data = Bytes::copy_from_slice(&fragment.data);
                    list.push((blob.blob_id(), fragment));
                }
            }
            Ok(Reconstruction::Invalid(proof)) => proofs.push(proof),
            Err(error) => tracing::debug!(%error, "cannot decode a blob"),
        }
    }
    (lists, proofs)
}

impl Validator {
    pub(crate) async fn repair_blobs(
        self: &Arc<Self>,
        requester: ValidatorIndex,
        mut blob_ids: Vec<BlobId>,
    ) -> Result<Response, Refusal> {
        blob_ids.truncate(MAX_BATCH_LENGTH);
        let _requester_permit = self.admit_requester(requester)?;
        let deliveries = &self.repair.repairer.deliveries;
        deliveries.wait_for_pending(requester, &blob_ids).await;
        let mut needed_ids = blob_ids.clone();
        needed_ids.retain(|blob_id| !self.is_proof_queued(*blob_id));
        if requester != self.index {
            deliveries.remove_covered(requester, &mut needed_ids);
            self.remove_uncertified_blobs(&mut needed_ids).await?;
        }
        let first_remaining = self.decode_and_send(requester, needed_ids).await;
        deliveries.wait_for_pending(requester, &blob_ids).await;
        let attempted = (blob_ids.iter()).take_while(|blob_id| Some(**blob_id) != first_remaining);
        Ok(Response::Repaired {
            attempted_count: u16::try_from(attempted.count()).unwrap_or(u16::MAX),
        })
    }

    /// Looking for a blob with too few holders takes a request to every validator, and a wait for the
    /// silent ones. If it has a certificate after all, another repairer or the requester itself finds it.
    async fn remove_uncertified_blobs(&self, blob_ids: &mut Vec<BlobId>) -> Result<(), Refusal> {
        if !blob_ids.is_empty() {
            let mut statuses = self.read_blob_statuses(blob_ids.clone()).await?.into_iter();
            let is_certified = |status: BlobStatus| {
                status.certified.is_some() || status.invalid_encoding.is_some()
            };
            blob_ids.retain(|_| statuses.next().is_some_and(is_certified));
        }
        Ok(())
    }

    fn admit_requester(
        &self,
        index: ValidatorIndex,
    ) -> Result<tokio::sync::OwnedSemaphorePermit, Refusal> {
        let is_own = index == self.index;
        // A few large blobs can fill the link of a rebuild as well as many small ones.
        let is_rebuilding =
            (self.repair.progress).has_unrestored_lock_loss(self.get_current_comparison());
        let max_backlog = if is_rebuilding { 0 } else { MAX_OWN_BACKLOG };
        if !is_own
            && (self.catch_up.borrow().has_lost_locks
                || self.count_unexpired_missing() > max_backlog)
        {
            return Err(Refusal::CatchingUp);
        }
        let thresholds = self.network.thresholds();
        let fair_share = self.store.get_statistics().stored_bytes
            / thresholds.validator_count() as u64
            * thresholds.data_fragment_count() as u64;
        let allowance = fair_share.saturating_mul(ALLOWANCE_SHARE_FACTOR);
        let (mut requesters, now) = (self.repair.repairer.requesters.lock(), Instant::now());
        let requester = requesters.entry(index).or_insert_with(|| Requester {
            batches: Arc::new(Semaphore::new(MAX_BATCHES_PER_REPAIRER)),
            last_active_at: now,
            period_started_at: now,
            period_bytes: 0,
            share_bytes: 0,
        });
        if now - requester.period_started_at > ALLOWANCE_PERIOD {
            requester.period_started_at = now;
            (requester.period_bytes, requester.share_bytes) = (0, 0);
        }
        if !is_own
            && requester.period_bytes > MIN_ALLOWANCE_BYTES
            && requester.share_bytes > allowance
        {
            return Err(Refusal::Overloaded);
        }
        requester.last_active_at = now;
        requester
            .batches
            .clone()
            .try_acquire_owned()
            .map_err(|_| Refusal::Overloaded)
    }

    /// Handles a prefix of `blob_ids`, and returns the first blob after it.
    async fn decode_and_send(
        self: &Arc<Self>,
        requester: ValidatorIndex,
        mut blob_ids: Vec<BlobId>,
    ) -> Option<BlobId> {
        let repairer = &self.repair.repairer;
        // Batches ahead of this one may have brought the requester its fragments.
        let has_work = |blob_ids: &mut Vec<BlobId>| {
            if requester != self.index {
                repairer.deliveries.remove_covered(requester, blob_ids);
            }
            (!blob_ids.is_empty()).then_some(())
        };
        has_work(&mut blob_ids)?;
        let permit = repairer.batches.acquire().await;
        has_work(&mut blob_ids)?;
        let write_rate = self.admission.load.get_write_rate();
        let delay = repairer.share.lock().compute_delay(write_rate);
        sleep_unless_zero(delay).await;
        has_work(&mut blob_ids)?;

        let mut recovering = repairer.list_recovering();
        recovering.retain(|recipient| *recipient != requester);
        recovering.push(requester);
        let deliveries: Vec<_> = (recovering.iter())
            .filter_map(|recipient| {
                self.begin_delivery(*recipient, &blob_ids, *recipient == requester)
            })
            .collect();
        let preference = HolderPreference {
            preferred: &[vec![self.index], self.shuffle_peers()].concat(),
            deprioritized: &recovering,
        };
        let mut batch = DecodedBatch::default();
        let mut remaining_ids = &blob_ids[..];
        while !remaining_ids.is_empty() && batch.blob_bytes < BATCH_BYTES {
            let max_bytes = BATCH_BYTES - batch.blob_bytes;
            let outcomes =
                (self.fetch_slice(requester, remaining_ids, max_bytes, preference)).await;
            let slice_ids;
            (slice_ids, remaining_ids) = remaining_ids.split_at(outcomes.len());
            let slice = slice_ids.iter().copied().zip(outcomes).collect();
            (self.decode_slice(requester, slice, &deliveries, &mut batch)).await;
            // An own attempt has timeouts for one read.
            if slice_ids.is_empty() || requester == self.index {
                break;
            }
        }
        self.metrics.decoded_batches.inc();
        drop(deliveries);
        let mut certifications = Vec::new();
        for proof in batch.proofs {
            certifications.extend(self.enqueue_proof(requester, proof).await);
        }
        // The requester controls how long the rest takes.
        drop(permit);
        for certificate in batch.proof_certificates {
            if let Some(proof) = self.forward_invalid_encoding(requester, certificate).await {
                certifications.extend(self.enqueue_proof(requester, proof).await);
            }
        }
        let _ = timeout(CERTIFICATION_WAIT, join_all(certifications)).await;
        remaining_ids.first().copied()
    }

    /// Reads a prefix of `blob_ids` with about `max_bytes`, or less while apps write.
    async fn fetch_slice(
        &self,
        requester: ValidatorIndex,
        blob_ids: &[BlobId],
        max_bytes: usize,
        preference: HolderPreference<'_>,
    ) -> Vec<FetchOutcome> {
        let repairer = &self.repair.repairer;
        let timeouts = (requester == self.index).then_some(&repairer.own_read_timeouts);
        let factor = timeouts.map_or(1, |timeouts| timeouts.lock().get_factor(blob_ids));
        let write_rate = (self.admission.load.get_write_rate()).filter(|_| requester != self.index);
        let max_bytes = max_bytes.min(repairer.share.lock().compute_slice_bytes(write_rate));
        let started_at = Instant::now();
        let outcomes = (self.reader.clone().with_job_class(JobClass::Background))
            .fetch_slow_fragments(blob_ids, max_bytes, preference, factor)
            .await;
        match timeouts {
            Some(timeouts) => {
                (timeouts.lock()).record_read(blob_ids, &outcomes, factor, started_at.elapsed())
            }
            None => repairer.share.lock().record_read(started_at.elapsed()),
        }
        outcomes
    }

    /// Charges the slice, decodes it, and starts its deliveries.
    async fn decode_slice(
        &self,
        requester: ValidatorIndex,
        slice: Vec<(BlobId, FetchOutcome)>,
        deliveries: &[Arc<Delivery>],
        batch: &mut DecodedBatch,
    ) {
        let (repairer, codec) = (&self.repair.repairer, self.network.codec());
        let (mut blobs, mut max_size) = (Vec::new(), 0);
        for (blob_id, outcome) in slice {
            let (mut share_bytes, mut cost) = (MIN_BLOB_COST_BYTES, MIN_BLOB_COST_BYTES);
            match outcome {
                FetchOutcome::Fragments(fragments) => {
                    let size = fragments
                        .first()
                        .map_or(0, |fragment| fragment.fragment().header.size);
                    let fragment_count = fragments.len() as u64;
                    share_bytes = size.max(share_bytes.min(MIN_STORED_BLOB_BYTES * fragment_count));
                    cost =
                        fragment_count * compute_fragment_cost(codec.compute_fragment_length(size));
                    max_size = max_size.max(size);
                    batch.blob_bytes += usize::try_from(size).unwrap_or(BATCH_BYTES);
                    blobs.push(fragments);
                }
                FetchOutcome::InvalidEncoding(certificate) => {
                    batch.proof_certificates.push(certificate)
                }
                FetchOutcome::Unavailable { .. } => {
                    batch
                        .proof_certificates
                        .extend(self.find_old_proof(blob_id).await);
                }
                FetchOutcome::NotFound => {}
            }
            repairer.charge_allowance(requester, share_bytes);
            repairer.share.lock().charge_bytes(cost);
        }
        self.metrics.decoded_blobs.inc_by(blobs.len() as u64);
        let recipients = Vec::from_iter(deliveries.iter().map(|delivery| delivery.recipient()));
        let decode = move || decode_for_recipients(codec, blobs, &recipients);
        let (fragment_lists, proofs) = self.run_decoding_job(max_size, decode).await;
        for (delivery, fragments) in deliveries.iter().zip(fragment_lists) {
            (self.environment).spawn(delivery.clone().send_fragments(fragments));
        }
        batch.proofs.extend(proofs);
    }
}
