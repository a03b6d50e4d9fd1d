//! Asks every validator for its fragment of certified blobs, and counts the verified ones.

use super::Auditor;
use super::batch_timeout::BatchTimeout;
use super::chain::compute_range_length;
use super::inventory::{
    KeyPages, find_listing_end, read_certificates, sample_keys, wait_for_complete_inventories,
    wait_for_resolved_votes,
};
use super::lateness::Lateness;
use super::listed_states::ListedStates;
use super::pending::{ContestedState, PendingState, wait_for_heads};
use crate::ReadError;
use crate::reader::{
    CheckedAnswer, StateRange, check_fragment_answer, count_fragment_bytes, is_full_response,
    parse_fragments_response, retry_read,
};
use certda_core::{
    AppId, BlobId, Bucket, Certificate, CertificateKey, FragmentAnswer, List, MAX_LIST_LENGTH,
    Refusal, Request, Thresholds, ValidatorIndex, Verified,
};
use certda_net::CallError;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const BLOBS_PER_REQUEST: usize = 64;
/// The apps whose unlisted states are read at once.
const MAX_CONCURRENT_APPS: usize = 32;
/// The length of [`AvailabilityReport::least_held_blobs`].
const MAX_LISTED_BLOBS: usize = 10;

/// The parameters of an availability audit.
#[derive(Clone, Copy, Debug)]
pub struct AvailabilityOptions {
    /// The number of certificates to draw at random. `None` checks every unexpired one.
    pub sample_count: Option<usize>,
    /// A validator that takes longer to respond is not asked again, and holds no further blob. Time
    /// in which its bytes share the auditor's link with those of more than `f` others does not count.
    pub response_timeout: Duration,
}

/// How many validators served a verified fragment of each checked blob.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AvailabilityReport {
    /// Whether a quorum had caught up and compared its inventory in time and, unless this is a sample,
    /// resolved its earlier votes. Otherwise lost or hidden blobs may be missing from this report.
    pub is_listing_complete: bool,
    /// By app id. The blobs of these states may be certified, and were not checked.
    pub pending_states: Vec<PendingState>,
    /// Likewise, where the app itself has caused that by signing rival headers.
    pub contested_states: Vec<ContestedState>,
    /// The blobs that were checked, apart from those below.
    pub blob_count: u64,
    /// Blobs that are certified as invalid encodings. Their proofs are checked as blobs of their own.
    pub invalid_encoding_count: u64,
    /// Blobs with fewer than `k` holders.
    pub unavailable_count: u64,
    /// For each number of holders, the number of blobs that have it.
    pub holder_counts: BTreeMap<usize, u64>,
    /// Ascending by holder count. Blobs that all validators hold are left out.
    pub least_held_blobs: Vec<BlobHolders>,
    /// By validator index.
    pub validators: Vec<ValidatorService>,
}

/// A blob and the number of its holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct BlobHolders {
    /// The validators that served a verified fragment.
    pub holder_count: usize,
    /// The app that posted the blob.
    pub app_id: AppId,
    /// The commitment to the blob.
    pub blob_id: BlobId,
}

/// How one validator answered, in numbers of blobs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ValidatorService {
    /// A fragment with a valid Merkle path.
    pub served: u64,
    /// It claimed not to know a certified blob.
    pub denied: u64,
    /// It is waiting for repair.
    pub catching_up: u64,
    /// A corrupt or foreign fragment, a forged certificate, or a malformed response.
    pub invalid: u64,
    /// Unreachable, refusing, or too slow.
    pub unanswered: u64,
    /// The cause of the latest failed request.
    pub last_error: Option<String>,
    #[serde(skip)]
    has_timed_out: bool,
    /// It has refused the latest request for its epoch.
    #[serde(skip)]
    has_other_epoch: bool,
}

impl AvailabilityReport {
    /// The fewest holders of any blob, or `None` if no blob was checked.
    pub fn min_holder_count(&self) -> Option<usize> {
        self.holder_counts.keys().next().copied()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Observation {
    Served,
    InvalidEncoding,
    /// With an old certificate, which leaked keys can sign.
    OldInvalidEncoding,
    Denied,
    CatchingUp,
    Invalid,
    Unanswered,
}

/// Whether the `observations` of one blob, by validator, prove an invalid encoding (H8).
fn is_invalid_encoding(
    thresholds: Thresholds,
    observations: impl Iterator<Item = Observation>,
) -> bool {
    let mut old_count = 0;
    observations.into_iter().any(|observation| {
        old_count += usize::from(observation == Observation::OldInvalidEncoding);
        observation == Observation::InvalidEncoding || old_count > thresholds.max_faulty()
    })
}

impl Auditor {
    /// Calls `report_progress` with the report so far after each batch of blobs.
    pub async fn check_availability(
        &self,
        options: AvailabilityOptions,
        report_progress: impl FnMut(&AvailabilityReport),
    ) -> Result<AvailabilityReport, ReadError> {
        let thresholds = self.reader.client().network.thresholds();
        let started_at = Instant::now();
        let inventories = wait_for_complete_inventories(&self.reader);
        let (inventories, heads) = join(inventories, wait_for_heads(&self.reader)).await;
        let is_listing_complete = inventories.is_ok()
            && heads.is_ok()
            && (options.sample_count.is_some()
                || wait_for_resolved_votes(&self.reader, started_at)
                    .await
                    .is_ok());
        let heads = heads.unwrap_or_default();
        // Every later judgement of expiry extrapolates this sample.
        self.reader.get_validator_time().await?;
        let mut holder_check = HolderCheck {
            auditor: self,
            response_timeout: options.response_timeout,
            report: AvailabilityReport {
                is_listing_complete,
                pending_states: heads.pending_states,
                contested_states: heads.contested_states,
                validators: vec![ValidatorService::default(); thresholds.validator_count()],
                ..AvailabilityReport::default()
            },
            previous_blob_ids: BTreeSet::new(),
            listed_states: ListedStates::default(),
            lateness: Lateness::new(thresholds, options.response_timeout),
            report_progress,
        };
        if let Some(sample_count) = options.sample_count {
            let (mut keys, is_whole_inventory) =
                sample_keys(&self.reader, sample_count, options.response_timeout).await?;
            keys.sort_unstable();
            for page in keys.chunks(MAX_LIST_LENGTH) {
                holder_check.check_keys(page).await?;
            }
            if !is_whole_inventory {
                return Ok(holder_check.report);
            }
        } else {
            let until = find_listing_end(&self.reader).await?;
            let mut pages = KeyPages::new(&self.reader, Bucket::ROOT.time_range().start..until)
                .with_minority_keys(options.response_timeout);
            while let Some(page) = pages.read_page().await? {
                holder_check.check_keys(&page).await?;
            }
        }
        if is_listing_complete {
            holder_check.check_unlisted_states(heads.state_counts).await;
        }
        Ok(holder_check.report)
    }

    /// The unexpired certificates in `gaps`, and the first sequence that could not be read.
    async fn read_gaps(
        &self,
        app_id: AppId,
        gaps: Vec<Range<u64>>,
    ) -> (Vec<Verified<Certificate>>, Option<PendingState>) {
        let (reader, mut certificates) = (&self.reader, Vec::new());
        for mut gap in gaps {
            while !gap.is_empty() {
                let sequence = gap.start;
                let count = compute_range_length(sequence, gap.end);
                let read = |attempt| reader.read_states(app_id, sequence, count, attempt);
                match retry_read(reader.client().timeout, read).await {
                    Ok(StateRange::Certified(mut states)) => {
                        gap.start += states.len() as u64;
                        states.retain(|state| !reader.is_expired(state));
                        certificates.extend(states);
                    }
                    Ok(StateRange::Expired { last_sequence, .. }) => {
                        gap.start = last_sequence.saturating_add(1)
                    }
                    Err(_) => return (certificates, Some(PendingState { app_id, sequence })),
                }
            }
        }
        (certificates, None)
    }

    /// One observation for each of `blob_ids`.
    async fn observe_validator(
        &self,
        validator: ValidatorIndex,
        service: &mut ValidatorService,
        blob_ids: &[BlobId],
        batch_timeout: &BatchTimeout<'_>,
    ) -> Vec<Observation> {
        let response_timeout = batch_timeout.response_timeout;
        let mut observations = Vec::new();
        let mut fallback = Observation::Unanswered;
        let mut remaining_time = response_timeout;
        while observations.len() < blob_ids.len() && !service.has_timed_out {
            let blob_ids = blob_ids[observations.len()..].to_vec();
            let request = Request::GetFragments {
                blob_ids: List(blob_ids.clone()),
            };
            let sent_at = Instant::now();
            let result = (batch_timeout.call_validator(validator, &request, remaining_time)).await;
            service.has_other_epoch = matches!(
                result,
                Ok(Err(CallError::Refused(Refusal::WrongEpoch { .. })))
            );
            let answers = match result {
                Ok(Ok(response)) => parse_fragments_response(response, blob_ids.len())
                    .inspect_err(|_| fallback = Observation::Invalid),
                Ok(Err(error)) => Err(error.to_string()),
                Err(_) => {
                    service.has_timed_out = true;
                    Err(format!("no response within {response_timeout:?}"))
                }
            };
            let answers = answers.map_err(|cause| service.last_error = Some(cause));
            let Ok(answers) = answers else {
                break;
            };
            let (latency, fragment_bytes) = (sent_at.elapsed(), count_fragment_bytes(&answers));
            let results = self.classify_answers(validator, blob_ids, answers).await;
            // Invalid bytes earn no time, or a faulty validator could take one timeout for each blob.
            let is_progress = is_full_response(fragment_bytes) && results.iter().all(Result::is_ok);
            remaining_time = match is_progress {
                true => response_timeout,
                false => remaining_time.saturating_sub(latency),
            };
            for result in results {
                let result = result.map_err(|cause| service.last_error = Some(cause));
                observations.push(result.unwrap_or(Observation::Invalid));
            }
        }
        batch_timeout.finish_validator();
        observations.resize(blob_ids.len(), fallback);
        observations
    }

    async fn classify_answers(
        &self,
        validator: ValidatorIndex,
        blob_ids: Vec<BlobId>,
        answers: Vec<FragmentAnswer>,
    ) -> Vec<Result<Observation, String>> {
        let now = self.reader.estimate_validator_time();
        let job = self.reader.run_compute_job(move |network| {
            let classify_answer = |(blob_id, answer)| {
                Ok(
                    match check_fragment_answer(network, now, validator, blob_id, answer)? {
                        CheckedAnswer::Fragment(_) => Observation::Served,
                        CheckedAnswer::InvalidEncoding(_) => Observation::InvalidEncoding,
                        CheckedAnswer::OldInvalidEncoding(_) => Observation::OldInvalidEncoding,
                        CheckedAnswer::Denial => Observation::Denied,
                        CheckedAnswer::NotServed => Observation::CatchingUp,
                    },
                )
            };
            blob_ids
                .into_iter()
                .zip(answers)
                .map(classify_answer)
                .collect()
        });
        job.await
    }
}

struct HolderCheck<'a, F> {
    auditor: &'a Auditor,
    response_timeout: Duration,
    report: AvailabilityReport,
    /// The counted blobs of the previous page. A blob's certificate and that of its state are close
    /// in time, so on the same or adjacent pages.
    previous_blob_ids: BTreeSet<BlobId>,
    listed_states: ListedStates,
    lateness: Lateness,
    report_progress: F,
}

impl<F: FnMut(&AvailabilityReport)> HolderCheck<'_, F> {
    async fn check_keys(&mut self, keys: &[CertificateKey]) -> Result<(), ReadError> {
        let certificates = read_certificates(&self.auditor.reader, keys).await?;
        let headers = certificates
            .iter()
            .filter_map(|certificate| certificate.subject.state_header());
        headers.for_each(|header| self.listed_states.insert_state(header));
        self.check_certificates(certificates).await;
        Ok(())
    }

    /// A state below a head is final, although its own certificate may follow later.
    async fn check_unlisted_states(&mut self, state_counts: Vec<(AppId, u64)>) {
        let (auditor, listed_states) = (self.auditor, &self.listed_states);
        let reads = stream::iter(state_counts).map(|(app_id, state_count)| {
            auditor.read_gaps(app_id, listed_states.list_gaps(app_id, state_count))
        });
        let results: Vec<_> = reads.buffered(MAX_CONCURRENT_APPS).collect().await;
        for (certificates, pending_state) in results {
            self.check_certificates(certificates).await;
            self.report.pending_states.extend(pending_state);
        }
        self.report
            .pending_states
            .sort_by_key(|state| (state.app_id, state.sequence));
    }

    async fn check_certificates(&mut self, mut certificates: Vec<Verified<Certificate>>) {
        let mut latest_timestamps = BTreeMap::new();
        for certificate in &certificates {
            let latest = latest_timestamps.entry(certificate.subject.stored_blob_id());
            let latest = latest.or_insert(certificate.timestamp);
            *latest = certificate.timestamp.max(*latest);
        }
        (self.previous_blob_ids).retain(|blob_id| latest_timestamps.remove(blob_id).is_some());
        // A blob's earlier certificates may expire during the check.
        certificates.retain(|certificate| {
            let blob_id = certificate.subject.stored_blob_id();
            latest_timestamps.get(&blob_id) == Some(&certificate.timestamp)
                && latest_timestamps.remove(&blob_id).is_some()
        });
        for batch in certificates.chunks(BLOBS_PER_REQUEST) {
            let subjects = batch.iter().map(|certificate| certificate.subject);
            let blob_ids: Vec<_> = subjects.map(|subject| subject.stored_blob_id()).collect();
            let observations = self.observe_in_one_epoch(&blob_ids).await;
            for (index, certificate) in batch.iter().enumerate() {
                let by_validator: Vec<_> = observations.iter().map(|all| all[index]).collect();
                self.record_blob(certificate, &by_validator);
            }
            (self.report_progress)(&self.report);
        }
    }

    /// Repeats the batch if a change of the epoch may have caused a blob's shortfall. The holders of
    /// two epochs do not add up.
    async fn observe_in_one_epoch(&mut self, blob_ids: &[BlobId]) -> Vec<Vec<Observation>> {
        let client = self.auditor.reader.client();
        let (thresholds, deadline) = (
            client.network.thresholds(),
            sleep(client.timeout).deadline(),
        );
        loop {
            let epoch = client.network.epoch();
            let observations = self.observe_batch(blob_ids).await;
            let is_unanswered = |own: &&Vec<_>| own.contains(&Observation::Unanswered);
            let is_quorum_missing =
                observations.iter().filter(is_unanswered).count() > thresholds.max_faulty();
            // Only a quorum's answers show that the validators have entered one epoch.
            let has_quorum_returned = is_quorum_missing
                && self.report.validators.iter().any(|own| own.has_other_epoch)
                && Instant::now() < deadline
                && self.auditor.reader.update_network().await.is_ok();
            if client.network.epoch() == epoch && !has_quorum_returned {
                return observations;
            }
        }
    }

    /// By validator, then by blob. Slow validators are asked only if a blob's verdict depends on them.
    async fn observe_batch(&mut self, blob_ids: &[BlobId]) -> Vec<Vec<Observation>> {
        let (auditor, timeout) = (self.auditor, self.response_timeout);
        let thresholds = auditor.reader.client().network.thresholds();
        let validator_count = thresholds.validator_count();
        let mut observations = vec![vec![Observation::Unanswered; blob_ids.len()]; validator_count];
        let mut durations = vec![Duration::ZERO; validator_count];
        for is_slow in [false, true] {
            let started_at = Instant::now();
            let services = (thresholds
                .validator_indexes()
                .zip(&mut self.report.validators))
            .filter(|(validator, _)| self.lateness.is_slow(*validator) == is_slow);
            let services = Vec::from_iter(services);
            let batch_timeout =
                &BatchTimeout::new(auditor.reader.client(), services.len(), timeout);
            let requests = services.into_iter().map(|(validator, service)| async move {
                let answers =
                    auditor.observe_validator(validator, service, blob_ids, batch_timeout);
                (validator.to_usize(), answers.await, started_at.elapsed())
            });
            for (index, answers, duration) in join_all(requests).await {
                (observations[index], durations[index]) = (answers, duration);
            }
            let is_decided = |index: usize| {
                let count_answers =
                    |kind| observations.iter().filter(|all| all[index] == kind).count();
                count_answers(Observation::Served) >= thresholds.data_fragment_count()
                    || is_invalid_encoding(thresholds, observations.iter().map(|all| all[index]))
            };
            if (0..blob_ids.len()).all(is_decided) {
                break;
            }
        }
        for index in self.lateness.record_batch(&durations) {
            let cause = format!("too slow: its responses delayed the audit by {timeout:?}");
            (self.report.validators[index].last_error).get_or_insert(cause);
        }
        observations
    }

    fn record_blob(&mut self, certificate: &Verified<Certificate>, observations: &[Observation]) {
        let (reader, report) = (&self.auditor.reader, &mut self.report);
        if reader.is_expired(certificate) {
            return;
        }
        (self.previous_blob_ids).insert(certificate.subject.stored_blob_id());
        let thresholds = reader.client().network.thresholds();
        if is_invalid_encoding(thresholds, observations.iter().copied()) {
            report.invalid_encoding_count += 1;
            return;
        }
        let mut holder_count = 0;
        for (observation, service) in observations.iter().zip(&mut report.validators) {
            holder_count += usize::from(*observation == Observation::Served);
            *match observation {
                Observation::Served | Observation::InvalidEncoding => &mut service.served,
                Observation::Denied => &mut service.denied,
                Observation::CatchingUp => &mut service.catching_up,
                Observation::Invalid | Observation::OldInvalidEncoding => &mut service.invalid,
                Observation::Unanswered => &mut service.unanswered,
            } += 1;
        }
        report.blob_count += 1;
        report.unavailable_count += u64::from(holder_count < thresholds.data_fragment_count());
        *report.holder_counts.entry(holder_count).or_default() += 1;
        if holder_count < thresholds.validator_count() {
            report.least_held_blobs.push(BlobHolders {
                holder_count,
                app_id: certificate.subject.app_id(),
                blob_id: certificate.subject.stored_blob_id(),
            });
            report.least_held_blobs.sort_unstable();
            report.least_held_blobs.truncate(MAX_LISTED_BLOBS);
        }
    }
}
