//! What follows the quorum: the remaining votes and uploads, and the submission of the certificate.
//!
//! Validators check certificates with equal signer bitmaps with one pairing. The caller's
//! certificate has whichever quorum answered first, so the submitted one waits for all responsive
//! validators. See journal/certificate-submission.md.

use super::context::Context;
use super::dispersal::{Dispersal, verify_votes};
use super::vote_request::VoteRequest;
use certda_core::{Certificate, Request, Subject, Timestamp, Verified, VoteAggregator};
use certda_net::JobClass;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::futures::OwnedNotified;
use tokio::sync::{Notify, Semaphore};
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
    /// Certificates that a background task will submit, unless they are removed first.
    scheduled: BTreeSet<(Subject, Timestamp)>,
    last_submitted_state: Option<Certificate>,
    /// The latest state certificate and blob certificate that no flush has sent.
    unacknowledged_state: Option<Certificate>,
    unacknowledged_blob: Option<Certificate>,
}

impl Submissions {
    pub fn new() -> Self {
        Self {
            state: Mutex::default(),
            permits: Arc::new(Semaphore::new(PERMIT_COUNT as usize)),
            flush_requested: Arc::default(),
        }
    }

    /// Returns the form of `predecessor` that was submitted. Its signers need no copy in the next
    /// proposal. If none has been submitted yet, that proposal carries it in place of the submission.
    pub fn claim_predecessor(&self, predecessor: &Certificate) -> Option<Certificate> {
        let mut state = self.state.lock();
        if state.scheduled.remove(&get_key(predecessor)) {
            state.unacknowledged_state = Some(predecessor.clone());
        }
        let submitted = state.last_submitted_state.as_ref()?;
        (submitted.subject == predecessor.subject).then(|| submitted.clone())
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
        let scheduled = &mut self.state.lock().scheduled;
        if let Subject::State(header) = certificate.subject {
            let (app_id, blob_id) = (header.app_id, header.blob_id);
            scheduled.retain(|(subject, timestamp)| {
                *subject != Subject::Blob { app_id, blob_id } || *timestamp > certificate.timestamp
            });
        }
        scheduled.insert(get_key(certificate));
    }
}

fn get_key(certificate: &Certificate) -> (Subject, Timestamp) {
    (certificate.subject, certificate.timestamp)
}

/// Submits `certificate` to every validator now.
pub(super) fn submit_certificate(context: &Context, certificate: &Certificate) {
    context.submissions.schedule_certificate(certificate);
    submit_if_scheduled(context, certificate);
}

fn submit_if_scheduled(context: &Context, certificate: &Certificate) {
    // Held while sending, so that a proposal which omits this certificate is queued after it.
    let mut state = context.submissions.state.lock();
    if !state.scheduled.remove(&get_key(certificate)) {
        return;
    }
    let request = Request::SubmitCertificate {
        certificate: certificate.clone(),
        signature_hint: certificate.signature.compute_hint(),
    };
    for validator in context.thresholds().validator_indexes() {
        context.client.transport.notify(validator, &request);
    }
    if certificate.subject.state_header().is_some() {
        state.last_submitted_state = Some(certificate.clone());
        state.unacknowledged_state = Some(certificate.clone());
    } else {
        state.unacknowledged_blob = Some(certificate.clone());
    }
}

/// Continues `dispersal` in the background. Beyond the memory bound, or during a flush, it submits
/// `certificate` as it is; the queued uploads are still delivered.
pub(super) fn start_submission(
    dispersal: Dispersal,
    certificate: &Verified<Certificate>,
    grace_period: Duration,
) {
    let context = dispersal.context.clone();
    let submissions = &context.submissions;
    let unit_count = (dispersal.blob.as_ref())
        .map_or(0, |blob| blob.header().size)
        .div_ceil(BYTES_PER_PERMIT);
    let permit_count = u32::try_from(unit_count).unwrap_or(u32::MAX);
    let permits = submissions.permits.clone();
    let flush_requested = submissions.flush_requested.clone().notified_owned();
    let Ok(permit) = permits.try_acquire_many_owned(permit_count.clamp(1, PERMIT_COUNT)) else {
        return submit_certificate(&context, certificate);
    };
    submissions.schedule_certificate(certificate);
    let certificate = certificate.clone().into_inner();
    context.client.environment.spawn(async move {
        finish_dispersal(dispersal, certificate, grace_period, flush_requested).await;
        drop(permit);
    });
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

    let is_waiting = |dispersal: &Dispersal| dispersal.list_unanswered().next().is_some();
    exchange_while(&mut dispersal, grace_deadline, is_waiting).await;
    context.observations.lock().silent_validators = dispersal.list_unanswered().collect();

    let is_retrying =
        |dispersal: &Dispersal| dispersal.requests.iter().any(VoteRequest::is_retrying);
    exchange_while(&mut dispersal, deadline, is_retrying).await;
    drop(dispersal);

    if !is_state {
        let _ = timeout_at(deadline, flush_requested).await;
        submit_fullest_certificate(&context, &aggregator, &certificate).await;
    }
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
    if context.submissions.state.lock().scheduled.contains(&key) {
        let fullest = verify_votes(context, aggregator, JobClass::Background).await;
        submit_if_scheduled(context, fullest.as_deref().unwrap_or(certificate));
    }
}
