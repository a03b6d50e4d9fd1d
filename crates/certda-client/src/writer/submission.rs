//! What follows the quorum: the remaining votes and uploads, and the submission of the certificate.
//!
//! State certificates are submitted in sequence order. Validators check certificates with equal signer bitmaps with one pairing. The caller's
//! certificate has whichever quorum answered first, so the submitted one waits for all responsive
//! validators. See journal/certificate-submission.md.

use super::context::Context;
use super::dispersal::{Dispersal, verify_votes};
use super::vote_request::VoteRequest;
use certda_core::{Certificate, Request, Subject, Timestamp, Verified, VoteAggregator};
use certda_net::{JobClass, MAX_NOTIFICATION_DELAY};
use parking_lot::Mutex;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::futures::OwnedNotified;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

const MIN_GRACE_PERIOD: Duration = Duration::from_millis(50);
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// How long after the quorum uploads are retried, and a blob certificate waits for a state
/// certificate that makes it redundant.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// A background task takes one permit for each started unit of its blob.
const BYTES_PER_PERMIT: u64 = 256 << 10;
const PERMIT_COUNT: u32 = 512;

/// How long to wait for the validators beyond a quorum that took `quorum_latency`.
pub(super) fn compute_grace_period(quorum_latency: Duration) -> Duration {
    (4 * quorum_latency).clamp(MIN_GRACE_PERIOD, MAX_GRACE_PERIOD)
}

pub(super) struct Submissions {
    state: Mutex<SubmissionState>,
    permits: Arc<Semaphore>,
    flush_requested: Arc<Notify>,
}

#[derive(Default)]
struct SubmissionState {
    /// Blob certificates that a background task will submit, unless they are removed first.
    scheduled_blobs: BTreeSet<(Subject, Timestamp)>,
    /// In sequence order, each with its final form once that is known.
    scheduled_states: VecDeque<((Subject, Timestamp), Option<Certificate>)>,
    last_submitted_state: Option<Certificate>,
    /// When the last two states were proposed, the earlier one first.
    proposal_times: [Option<Instant>; 2],
    /// The latest state certificate and blob certificate that no flush has sent.
    unacknowledged_state: Option<Certificate>,
    unacknowledged_blob: Option<Certificate>,
}

impl SubmissionState {
    /// Whether the app proposes often enough that a certificate can share its next proposal's write.
    fn expects_proposal(&self) -> bool {
        let [Some(earlier), Some(later)] = self.proposal_times else {
            return false;
        };
        (later - earlier).max(later.elapsed()) < MAX_NOTIFICATION_DELAY
    }
}

impl Submissions {
    pub fn new() -> Self {
        Self {
            state: Mutex::default(),
            permits: Arc::new(Semaphore::new(PERMIT_COUNT as usize)),
            flush_requested: Arc::default(),
        }
    }

    /// The last submitted state certificate, if `request` is for its successor. Its signers need
    /// no copy. While the predecessor is in flight or scheduled, a validator waits for it.
    pub fn find_predecessor(&self, request: &Request) -> Option<Certificate> {
        let sequence = match request {
            Request::Propose(proposal) => proposal.body.subject().state_header()?.sequence,
            Request::Deny { denial, .. } => denial.sequence,
            _ => return None,
        };
        let state = self.state.lock();
        let submitted = state.last_submitted_state.as_ref()?;
        let is_predecessor =
            Some(submitted.subject.state_header()?.sequence) == sequence.checked_sub(1);
        is_predecessor.then(|| submitted.clone())
    }

    pub fn get_last_submitted_state(&self) -> Option<Certificate> {
        self.state.lock().last_submitted_state.clone()
    }

    pub fn record_proposal(&self, request: &Request, now: Instant) {
        if let Request::Propose(proposal) = request
            && proposal.body.subject().state_header().is_some()
        {
            let times = &mut self.state.lock().proposal_times;
            *times = [times[1], Some(now)];
        }
    }

    /// Ends the delay of blob certificates, and waits for the background tasks that have started.
    pub async fn finish_background_tasks(&self) {
        self.flush_requested.notify_waiters();
        drop(self.permits.acquire_many(PERMIT_COUNT).await);
    }

    pub fn take_unacknowledged_certificates(&self) -> Vec<Certificate> {
        let mut state = self.state.lock();
        let blob_certificate = state.unacknowledged_blob.take();
        let state_certificate = state.unacknowledged_state.take();
        (blob_certificate.into_iter().chain(state_certificate)).collect()
    }

    /// A state certificate also certifies its blob, so it replaces earlier blob certificates.
    fn schedule_certificate(&self, certificate: &Certificate) {
        let mut state = self.state.lock();
        if let Subject::State(header) = certificate.subject {
            let (app_id, blob_id) = (header.app_id, header.blob_id);
            state.scheduled_blobs.retain(|(subject, timestamp)| {
                *subject != Subject::Blob { app_id, blob_id } || *timestamp > certificate.timestamp
            });
            state
                .scheduled_states
                .push_back((get_key(certificate), None));
        } else {
            state.scheduled_blobs.insert(get_key(certificate));
        }
    }
}

fn get_key(certificate: &Certificate) -> (Subject, Timestamp) {
    (certificate.subject, certificate.timestamp)
}

/// Submits `certificate` to every validator, after the states that are scheduled.
pub(super) fn submit_certificate(context: &Context, certificate: &Certificate) {
    context.submissions.schedule_certificate(certificate);
    submit_if_scheduled(context, certificate);
}

fn submit_if_scheduled(context: &Context, certificate: &Certificate) {
    // Held while sending, so that a proposal which omits this certificate is queued after it.
    let (mut state, key) = (context.submissions.state.lock(), get_key(certificate));
    let is_deferred = state.expects_proposal();
    if state.scheduled_blobs.remove(&key) {
        broadcast_certificate(context, certificate, is_deferred);
        state.unacknowledged_blob = Some(certificate.clone());
    }
    for (_, final_form) in (state.scheduled_states.iter_mut()).filter(|(other, _)| *other == key) {
        final_form.get_or_insert_with(|| certificate.clone());
    }
    while let Some(certificate) =
        (state.scheduled_states.front_mut()).and_then(|(_, form)| form.take())
    {
        state.scheduled_states.pop_front();
        broadcast_certificate(context, &certificate, is_deferred);
        state.last_submitted_state = Some(certificate.clone());
        state.unacknowledged_state = Some(certificate);
    }
}

fn broadcast_certificate(context: &Context, certificate: &Certificate, is_deferred: bool) {
    let request = Request::SubmitCertificate {
        certificate: certificate.clone(),
        signature_hint: certificate.signature.compute_hint(),
    };
    let transport = &context.client.transport;
    for validator in context.thresholds().validator_indexes() {
        match is_deferred {
            true => transport.notify_deferred(validator, &request),
            false => transport.notify(validator, &request),
        }
    }
}

/// Continues `dispersal` in the background. Beyond the memory bound, or during a flush, it submits
/// `certificate` as it is; the queued uploads are still delivered.
pub(super) fn start_submission(dispersal: Dispersal, certificate: &Verified<Certificate>) {
    let context = dispersal.context.clone();
    let grace_period = compute_grace_period(dispersal.round.started_at.elapsed());
    let submissions = &context.submissions;
    let flush_requested = submissions.flush_requested.clone().notified_owned();
    let Some(permit) = acquire_background_permit(&dispersal) else {
        return submit_certificate(&context, certificate);
    };
    submissions.schedule_certificate(certificate);
    let certificate = certificate.clone().into_inner();
    context.client.environment.spawn(async move {
        finish_dispersal(dispersal, certificate, grace_period, flush_requested).await;
        drop(permit);
    });
}

/// Like [`start_submission`], for a blob that has no certificate.
pub(super) fn continue_uploads(dispersal: Dispersal) {
    let context = dispersal.context.clone();
    let grace_period = compute_grace_period(dispersal.round.started_at.elapsed());
    if let Some(permit) = acquire_background_permit(&dispersal) {
        context.client.environment.spawn(async move {
            let now = Instant::now();
            finish_uploads(dispersal, now + grace_period, now + BACKGROUND_TIMEOUT).await;
            drop(permit);
        });
    }
}

fn acquire_background_permit(dispersal: &Dispersal) -> Option<OwnedSemaphorePermit> {
    let unit_count = (dispersal.blob.as_ref())
        .map_or(0, |blob| blob.header().size)
        .div_ceil(BYTES_PER_PERMIT);
    let permit_count = u32::try_from(unit_count).unwrap_or(u32::MAX);
    let permits = dispersal.context.submissions.permits.clone();
    (permits.try_acquire_many_owned(permit_count.clamp(1, PERMIT_COUNT))).ok()
}

async fn finish_dispersal(
    mut dispersal: Dispersal,
    certificate: Certificate,
    grace_period: Duration,
    flush_requested: OwnedNotified,
) {
    let (context, aggregator) = (
        dispersal.context.clone(),
        dispersal.round.aggregator.clone(),
    );
    let grace_deadline = Instant::now() + grace_period;
    let deadline = Instant::now() + BACKGROUND_TIMEOUT;
    let is_state = certificate.subject.state_header().is_some();
    if is_state {
        let silent_validators = context.observations.lock().silent_validators.clone();
        let skipped = &silent_validators | &dispersal.round.suspects;
        let is_waiting = |dispersal: &Dispersal| {
            dispersal
                .list_unanswered()
                .any(|validator| !skipped.contains(&validator))
        };
        exchange_while(&mut dispersal, grace_deadline, is_waiting).await;
        submit_fullest_certificate(&context, &aggregator, &certificate).await;
    }
    finish_uploads(dispersal, grace_deadline, deadline).await;
    if !is_state {
        let _ = timeout_at(deadline, flush_requested).await;
        submit_fullest_certificate(&context, &aggregator, &certificate).await;
    }
}

/// Waits for first answers until `grace_deadline`, and for retries until `deadline`.
async fn finish_uploads(mut dispersal: Dispersal, grace_deadline: Instant, deadline: Instant) {
    let context = dispersal.context.clone();
    let is_waiting = |dispersal: &Dispersal| dispersal.list_unanswered().next().is_some();
    exchange_while(&mut dispersal, grace_deadline, is_waiting).await;
    context.observations.lock().silent_validators = dispersal.list_unanswered().collect();

    let is_retrying = |dispersal: &Dispersal| {
        dispersal
            .requests
            .lock()
            .iter()
            .any(VoteRequest::is_retrying)
    };
    exchange_while(&mut dispersal, deadline, is_retrying).await;
}

/// Handles the answers that have already arrived even if `deadline` has passed.
async fn exchange_while(
    dispersal: &mut Dispersal,
    deadline: Instant,
    condition: impl Fn(&Dispersal) -> bool,
) {
    while condition(dispersal) {
        dispersal.exchange_messages(deadline).await;
        if Instant::now() >= deadline {
            return;
        }
    }
}

async fn submit_fullest_certificate(
    context: &Context,
    aggregator: &Arc<Mutex<VoteAggregator>>,
    certificate: &Certificate,
) {
    let key = get_key(certificate);
    let is_state = certificate.subject.state_header().is_some();
    if is_state
        || context
            .submissions
            .state
            .lock()
            .scheduled_blobs
            .contains(&key)
    {
        let fullest = verify_votes(context, aggregator, JobClass::Background).await;
        submit_if_scheduled(context, fullest.as_deref().unwrap_or(certificate));
    }
}
