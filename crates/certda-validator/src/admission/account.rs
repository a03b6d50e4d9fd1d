//! What a validator keeps in memory for a connected app: its quota, buffers and recent votes.

use super::allowance::Allowance;
use super::budget::ByteBudget;
use super::memory::APP_LARGE_FRAME_BYTES;
use crate::app_keys::AppKeys;
use certda_core::{
    AppGrant, AppId, BatchItem, BlobId, Certificate, Debt, LOCK_WINDOW, NetworkId, Quota, Refusal,
    SignatureHint, Subject, Timestamp, VoteMessage, WriterRound, to_milliseconds,
};
use certda_net::RateLimiter;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

const BYTE_BURST: Duration = Duration::from_secs(8);
const REQUEST_BURST: Duration = Duration::from_secs(4);
/// A full bucket drains at this multiple of the request quota. At once, it would take the CPU from
/// other apps for 40 ms.
const PEAK_RATE_FACTOR: u64 = 25;
const PEAK_BURST: Duration = Duration::from_millis(16);
/// A proposal over quota waits this long rather than being refused. Validators' buckets differ
/// slightly, and a blob that only some accept must be repaired on the others.
const MAX_QUOTA_DELAY: Duration = Duration::from_millis(500);
/// Repair, loads of stored fragments and all other charges together have this multiple of the
/// quota. It accumulates, so that a validator that missed an honest app's writes keeps voting for it.
const TOTAL_RATE_FACTOR: u64 = 2;
/// What has accumulated when the validator starts.
const INITIAL_TOTAL_PERIOD: Duration = Duration::from_secs(120);
/// Completions first spend the quota that the app has left unused, which accumulates for this long.
const UNUSED_QUOTA_PERIOD: Duration = Duration::from_secs(600);
/// A smaller change of the debt is not written to the log.
const MIN_RECORDED_DEBT: Duration = Duration::from_secs(1);
/// An invalid certificate costs about as much CPU as this many proposals.
const INVALID_CERTIFICATE_COST: u64 = 20;
/// Rounds, marks, confirmations and renewals together have this multiple of the request quota.
const CONTROL_RATE_FACTOR: u64 = 4;
/// And this many a second at any quota, for a takeover before each write or one of a full window.
const BASE_CONTROL_RATE: u64 = 200;
/// Lets a takeover submit the certificates of a full window within `REQUEST_BURST`, at any quota.
const MIN_CERTIFICATE_RATE: u64 = LOCK_WINDOW / REQUEST_BURST.as_secs();
/// Refused requests that an app's connections may send before the validator stops reading them.
const WASTED_REQUESTS_PER_SECOND: u64 = 100;
const WASTED_BYTES_PER_REQUEST: usize = 32 << 10;
/// Enough for the votes whose certificates are on their way.
const CACHED_MESSAGE_COUNT: u64 = LOCK_WINDOW;

/// What a request for a fragment's promise costs. A block is a blob, a state and at most one
/// renewal, and costs one request: the blob's pays for the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UploadKind {
    /// Of a blob's proposal, or of a prepared intent.
    Blob,
    State,
    /// A takeover's `StoreBlob` without a fragment. It is charged once the fragment is found.
    Renewal,
}

/// The bytes that a request for a fragment's promise costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UploadCost {
    /// It attaches a fragment of a blob of this size. With 0, it may need a copy of a stored one.
    Blob(u64),
    /// The app has paid for the stored blob. The validator reads or receives its fragment again, so
    /// only the allowance for such work applies.
    Repetition,
    /// A state that follows the upload or the renewal of its blob. The debt for that must not delay it, since
    /// no other block can take its sequence.
    Free,
}

/// What the log says of an app that has no account yet, as after a restart.
#[derive(Clone, Copy)]
pub(crate) struct AccountHistory {
    pub debt: Option<Debt>,
    /// The current time.
    pub time: Timestamp,
}

pub(crate) struct AppAccount {
    pub app_id: AppId,
    /// The first grant that the app presented.
    pub grant: AppGrant,
    /// Held from a proposal's arrival to its decision, so that none overtakes an earlier one.
    pub order: tokio::sync::Mutex<()>,
    /// Signals a vote or a submission, either of which a waiting proposal may need.
    pub has_new_predecessor: Notify,
    pub(super) large_frames: ByteBudget,
    /// Each connection that the app owns holds a clone.
    connection_token: Arc<()>,
    pub keys: AppKeys,
    state: Mutex<AccountState>,
}

struct AccountState {
    quota: Quota,
    bytes: RateLimiter,
    proposals: RateLimiter,
    /// Blob proposals that no state proposal has followed yet.
    prepaid_state_count: u64,
    /// Those of them that no renewal has followed either.
    prepaid_renewal_count: u64,
    /// The stored blobs that were promised again, and that no state proposal has followed yet.
    renewed_blob_ids: VecDeque<BlobId>,
    total_bytes: Allowance,
    total_requests: Allowance,
    unused_bytes: Allowance,
    unused_requests: Allowance,
    peak_proposals: RateLimiter,
    certificates: RateLimiter,
    control_requests: RateLimiter,
    wasted_requests: RateLimiter,
    /// The last round whose signature was checked.
    verified_round: Option<WriterRound>,
    /// The round of the last mark that the app has sent, and when it was accepted.
    accepted_mark: Option<(WriterRound, Instant)>,
    has_sent_invalid_certificate: bool,
    /// Hashing a vote message to the curve is a third of a batched certificate check.
    messages: VecDeque<RecentVote>,
    /// The first upload since the app's last submission.
    first_upload_at: Option<Instant>,
}

/// What makes the check of a vote's certificate cheaper.
#[derive(Clone, Copy)]
struct RecentVote {
    subject: Subject,
    timestamp: Timestamp,
    message: VoteMessage,
    voted_at: Instant,
}

impl AccountState {
    fn charge_bytes(&mut self, size: u64, now: Instant) {
        self.bytes.charge(size, now);
        self.total_bytes.charge_units(size, now);
        self.unused_bytes.charge_units(size, now);
    }

    fn charge_requests(&mut self, count: u64, now: Instant) {
        self.proposals.charge(count, now);
        self.total_requests.charge_units(count, now);
        self.unused_requests.charge_units(count, now);
    }

    fn charge_blob_request(&mut self, now: Instant) {
        self.charge_requests(1, now);
        self.prepaid_state_count = LOCK_WINDOW.min(self.prepaid_state_count + 1);
    }

    fn reserve_control_request(&mut self, now: Instant) -> Result<(), Refusal> {
        check_delay(self.control_requests.get_delay(now), Duration::ZERO)?;
        self.control_requests.charge(1, now);
        Ok(())
    }

    /// For bytes, and for requests.
    fn compute_debts(&self, now: Instant) -> [Duration; 2] {
        [
            (self.bytes.get_delay(now)).max(self.total_bytes.get_delay(now)),
            (self.proposals.get_delay(now)).max(self.total_requests.get_delay(now)),
        ]
    }

    fn compute_debt(&self, now: Instant) -> Duration {
        let [byte_debt, request_debt] = self.compute_debts(now);
        byte_debt.max(request_debt)
    }
}

impl AppAccount {
    /// `uptime` is the validator's. No blob older than `retention` is repaired.
    pub(super) fn new(grant: AppGrant, uptime: Duration, retention: Option<Duration>) -> Self {
        let max_period = retention.unwrap_or(Duration::MAX).max(INITIAL_TOTAL_PERIOD);
        let create_allowance = || Allowance::new(INITIAL_TOTAL_PERIOD + uptime, max_period);
        let state = AccountState {
            quota: grant.quota,
            bytes: RateLimiter::new_strict(0, BYTE_BURST),
            proposals: RateLimiter::new_strict(0, REQUEST_BURST),
            prepaid_state_count: 0,
            prepaid_renewal_count: 0,
            renewed_blob_ids: VecDeque::new(),
            total_bytes: create_allowance(),
            total_requests: create_allowance(),
            unused_bytes: Allowance::new(Duration::ZERO, UNUSED_QUOTA_PERIOD),
            unused_requests: Allowance::new(Duration::ZERO, UNUSED_QUOTA_PERIOD),
            peak_proposals: RateLimiter::new(0, PEAK_BURST),
            certificates: RateLimiter::new(0, REQUEST_BURST),
            control_requests: RateLimiter::new(0, REQUEST_BURST),
            wasted_requests: RateLimiter::new(WASTED_REQUESTS_PER_SECOND, REQUEST_BURST),
            verified_round: None,
            accepted_mark: None,
            has_sent_invalid_certificate: false,
            messages: VecDeque::new(),
            first_upload_at: None,
        };
        Self {
            app_id: grant.app_id,
            grant,
            order: tokio::sync::Mutex::default(),
            has_new_predecessor: Notify::new(),
            connection_token: Arc::default(),
            large_frames: ByteBudget::new(APP_LARGE_FRAME_BYTES),
            keys: AppKeys::default(),
            state: Mutex::new(state),
        }
    }

    /// Takes over the debt from before a restart, at the quota of that time. The unused quota is not
    /// recorded, so an app without debt gets that of `INITIAL_TOTAL_PERIOD`.
    pub(super) fn restore_history(&self, AccountHistory { debt, time }: AccountHistory) {
        let debt = debt.map(|debt| (debt.quota, debt.compute_remaining_durations(time)));
        let Some((quota, [byte_debt, request_debt])) =
            debt.filter(|(_, durations)| *durations != [Duration::ZERO; 2])
        else {
            let mut state = self.state.lock();
            state.unused_bytes = Allowance::new(INITIAL_TOTAL_PERIOD, UNUSED_QUOTA_PERIOD);
            state.unused_requests = Allowance::new(INITIAL_TOTAL_PERIOD, UNUSED_QUOTA_PERIOD);
            return;
        };
        self.set_quota(quota);
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.bytes.raise_delay(byte_debt, now);
        state.proposals.raise_delay(request_debt, now);
        state.unused_bytes.charge_period(byte_debt);
        state.unused_requests.charge_period(request_debt);
    }

    /// The debt at `time`, if `recorded` is out of date. A repayment is recorded too, so that a clock
    /// that is behind at the next start cannot revive the debt.
    pub fn find_unrecorded_debt(&self, recorded: Option<Debt>, time: Timestamp) -> Option<Debt> {
        let state = self.state.lock();
        let (quota, durations) = (state.quota, state.compute_debts(Instant::now()));
        let expected = recorded.map_or([Duration::ZERO; 2], |debt| {
            debt.compute_remaining_durations(time)
        });
        let has_changed = (durations.iter().zip(expected))
            .any(|(actual, expected)| actual.abs_diff(expected) > MIN_RECORDED_DEBT);
        let is_repaid = durations == [Duration::ZERO; 2]
            && recorded.is_some_and(|debt| debt.durations_ms != [0; 2]);
        // At a rate of zero, a bucket reports a constant delay.
        let has_rates = quota.bytes_per_second > 0 && quota.requests_per_second > 0;
        (has_rates && (has_changed || is_repaid)).then(|| Debt {
            recorded_at: time,
            quota,
            durations_ms: durations.map(to_milliseconds),
        })
    }

    pub fn get_quota(&self) -> Quota {
        self.state.lock().quota
    }

    pub fn set_quota(&self, quota: Quota) {
        let mut state = self.state.lock();
        state.quota = quota;
        state.bytes.set_rate(quota.bytes_per_second);
        state.proposals.set_rate(quota.requests_per_second.into());
        state.unused_bytes.set_rate(quota.bytes_per_second);
        (state.unused_requests).set_rate(quota.requests_per_second.into());
        (state.total_bytes).set_rate(quota.bytes_per_second.saturating_mul(TOTAL_RATE_FACTOR));
        (state.total_requests).set_rate(TOTAL_RATE_FACTOR * u64::from(quota.requests_per_second));
        (state.peak_proposals).set_rate(PEAK_RATE_FACTOR * u64::from(quota.requests_per_second));
        let request_rate = u64::from(quota.requests_per_second);
        (state.control_requests).set_rate(BASE_CONTROL_RATE + CONTROL_RATE_FACTOR * request_rate);
        // A writer that exits submits its last certificates a second time, for an acknowledgement.
        (state.certificates).set_rate(MIN_CERTIFICATE_RATE.max(2 * request_rate));
    }

    /// Charges a request, and returns how long it must wait.
    pub fn reserve_upload(&self, kind: UploadKind, cost: UploadCost) -> Result<Duration, Refusal> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let [byte_debt, request_debt] = state.compute_debts(now);
        let (size, delay) = match cost {
            UploadCost::Blob(size) => (size, request_debt.max(byte_debt)),
            UploadCost::Repetition => (0, request_debt.max(state.total_bytes.get_delay(now))),
            UploadCost::Free => (0, request_debt),
        };
        check_delay(delay, MAX_QUOTA_DELAY)?;
        state.charge_bytes(size, now);
        match kind {
            UploadKind::Blob => {
                state.charge_blob_request(now);
                state.prepaid_renewal_count += 1;
                state.first_upload_at.get_or_insert(now);
            }
            UploadKind::State if state.prepaid_state_count > 0 && size == 0 => {
                state.prepaid_state_count -= 1;
            }
            UploadKind::State => state.charge_requests(1, now),
            UploadKind::Renewal => state.reserve_control_request(now)?,
        }
        state.prepaid_renewal_count = state.prepaid_renewal_count.min(state.prepaid_state_count);
        Ok(delay.max(state.peak_proposals.charge(1, now)))
    }

    /// Completes the charge of an [`UploadKind::Renewal`] whose fragment is stored.
    pub fn charge_renewal_request(&self) {
        let mut state = self.state.lock();
        match state.prepaid_renewal_count.checked_sub(1) {
            Some(count) => state.prepaid_renewal_count = count,
            None => state.charge_blob_request(Instant::now()),
        }
    }

    pub fn record_renewed_blob(&self, blob_id: BlobId) {
        let blob_ids = &mut self.state.lock().renewed_blob_ids;
        blob_ids.retain(|own| *own != blob_id);
        if blob_ids.len() as u64 == LOCK_WINDOW {
            blob_ids.pop_front();
        }
        blob_ids.push_back(blob_id);
    }

    /// True once after each [`Self::record_renewed_blob`].
    pub fn take_renewed_blob(&self, blob_id: BlobId) -> bool {
        let blob_ids = &mut self.state.lock().renewed_blob_ids;
        let index = blob_ids.iter().position(|own| *own == blob_id);
        index.and_then(|index| blob_ids.remove(index)).is_some()
    }

    pub fn reserve_certificate(&self) -> Result<(), Refusal> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        check_delay(state.certificates.get_delay(now), Duration::ZERO)?;
        state.certificates.charge(1, now);
        Ok(())
    }

    /// Limits rounds, marks and confirmations, which are not charged to the quota.
    pub fn reserve_control_request(&self) -> Result<(), Refusal> {
        self.state.lock().reserve_control_request(Instant::now())
    }

    /// Checks the signature of `round`, unless it is the last one that was checked.
    pub fn verify_round(&self, round: WriterRound, network_id: NetworkId) -> Result<(), Refusal> {
        let app_id = self.app_id;
        if self.state.lock().verified_round != Some(round) {
            if !round.is_signed_by(app_id, network_id) {
                return Err(Refusal::InvalidAppSignature { app_id });
            }
            self.state.lock().verified_round = Some(round);
        }
        Ok(())
    }

    /// A repeated mark keeps the time of its first acceptance.
    pub fn record_mark(&self, round: WriterRound) {
        let accepted_mark = &mut self.state.lock().accepted_mark;
        if accepted_mark.is_none_or(|(own, _)| own < round) {
            *accepted_mark = Some((round, Instant::now()));
        }
    }

    pub fn get_mark_age(&self, round: WriterRound) -> Option<Duration> {
        let (own, accepted_at) = self.state.lock().accepted_mark?;
        (own == round).then(|| accepted_at.elapsed())
    }

    /// Adds debt for work that the app caused.
    pub fn charge_bytes(&self, size: u64) {
        self.state.lock().charge_bytes(size, Instant::now());
    }

    pub fn charge_requests(&self, count: u64) {
        self.state.lock().charge_requests(count, Instant::now());
    }

    /// Charges the completion of a proposal that was signed `age` ago. The buckets hold only the
    /// last seconds of an app that keeps to its quota, so an older one first spends the unused quota.
    pub fn charge_completion(&self, size: u64, request_count: u64, age: Duration) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        for (units, unused, bucket, total) in [
            (
                size,
                &mut state.unused_bytes,
                &mut state.bytes,
                &mut state.total_bytes,
            ),
            (
                request_count,
                &mut state.unused_requests,
                &mut state.proposals,
                &mut state.total_requests,
            ),
        ] {
            if age <= REQUEST_BURST || !unused.has_units(units, now) {
                bucket.charge(units, now);
            }
            unused.charge_units(units, now);
            total.charge_units(units, now);
        }
    }

    /// Charges a certified blob of `size` bytes that the app never sent to this validator.
    pub fn charge_repaired_blob(&self, size: u64) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.total_bytes.charge_units(size, now);
        state.total_requests.charge_units(1, now);
    }

    /// Charges the `byte_count` bytes of a stored fragment that a request made this validator load.
    pub fn charge_loaded_fragment(&self, byte_count: usize) {
        (self.state.lock().total_bytes).charge_units(byte_count as u64, Instant::now());
    }

    /// Whether one request of `size` bytes would leave the app without debt for its quota.
    pub fn has_quota_for(&self, size: u64) -> bool {
        let (state, now) = (self.state.lock(), Instant::now());
        state.bytes.has_units(size, now) && state.proposals.has_units(1, now)
    }

    /// How long the app's quota takes to repay its debt.
    pub fn get_debt(&self) -> Duration {
        self.state.lock().compute_debt(Instant::now())
    }

    /// Like `get_debt`, for the quota of requests only.
    pub fn get_request_debt(&self) -> Duration {
        let [_, request_debt] = self.state.lock().compute_debts(Instant::now());
        request_debt
    }

    pub fn charge_invalid_certificate(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.charge_requests(INVALID_CERTIFICATE_COST, now);
        state.certificates.charge(2 * INVALID_CERTIFICATE_COST, now);
        state.has_sent_invalid_certificate = true;
    }

    pub fn has_sent_invalid_certificate(&self) -> bool {
        self.state.lock().has_sent_invalid_certificate
    }

    /// How long a connection pauses after a refused request that is charged to this app.
    pub fn get_refusal_delay(&self) -> Duration {
        self.state.lock().wasted_requests.get_delay(Instant::now())
    }

    pub fn charge_refusal(&self, frame_bytes: usize) {
        let cost = 1 + frame_bytes / WASTED_BYTES_PER_REQUEST;
        (self.state.lock().wasted_requests).charge(cost as u64, Instant::now());
    }

    /// The connection is in `count_connections` until the result is dropped.
    pub fn track_connection(&self) -> Arc<()> {
        self.connection_token.clone()
    }

    pub fn count_connections(&self) -> usize {
        Arc::strong_count(&self.connection_token) - 1
    }

    pub fn cache_message(&self, subject: Subject, timestamp: Timestamp, message: VoteMessage) {
        let messages = &mut self.state.lock().messages;
        if messages.len() as u64 == CACHED_MESSAGE_COUNT {
            messages.pop_front();
        }
        // Most apps have one vote at a time, and the first push would allocate space for four.
        messages.reserve_exact(usize::from(messages.is_empty()));
        messages.push_back(RecentVote {
            subject,
            timestamp,
            message,
            voted_at: Instant::now(),
        });
    }

    /// Called for each submission. Returns the age of the first upload since the last one, or that of the
    /// oldest vote that no submitted certificate has matched or passed, whichever is greater.
    pub fn take_write_age(&self) -> Duration {
        let mut state = self.state.lock();
        let voted_at = state.messages.front().map(|vote| vote.voted_at);
        let times = voted_at.into_iter().chain(state.first_upload_at.take());
        times.min().map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Certificates are submitted in order, so the messages of earlier votes are dropped too.
    pub fn create_batch_item(
        &self,
        certificate: Certificate,
        signature_hint: Option<SignatureHint>,
    ) -> BatchItem {
        let messages = &mut self.state.lock().messages;
        let index = messages.iter().position(|vote| {
            (vote.timestamp, &vote.subject) == (certificate.timestamp, &certificate.subject)
        });
        let vote = index.and_then(|index| messages.drain(..=index).next_back());
        if messages.is_empty() {
            messages.shrink_to_fit();
        }
        BatchItem {
            message: vote.map(|vote| vote.message),
            signature_hint,
            certificate,
        }
    }
}

fn check_delay(delay: Duration, max_delay: Duration) -> Result<(), Refusal> {
    (delay <= max_delay)
        .then_some(())
        .ok_or(Refusal::QuotaExceeded {
            retry_after_ms: to_milliseconds(delay),
        })
}
