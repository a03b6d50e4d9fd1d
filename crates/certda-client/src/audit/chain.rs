//! The first stage of a replay: an app's state certificates, in order, verified and linked.

use super::{Auditor, ReplayError, ReplayItem, ReplayOptions};
use crate::reader::{Attempt, MAX_CHEAP_CERTIFICATE_COUNT, StateRange, retry_read};
use crate::{AppWatch, ReadError, Reader};
use certda_core::{AppId, Certificate, StateHeader, Verified};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

/// Certificates in one request and one batch check.
const RANGE_LENGTH: u16 = 512;
/// Certificates take up to a third of a replay's CPU time, and one range occupies one core.
const CORES_PER_RANGE: usize = 3;
const MAX_CONCURRENT_RANGES: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How often a replay that follows an app asks a quorum for what the subscription does not report:
/// equivocations, pending states and outages.
const QUORUM_INTERVAL: Duration = Duration::from_secs(10);
/// All replays of one auditor take turns for those checks. So beyond 300 apps the interval grows,
/// and their cost does not.
const MIN_CHECK_SPACING: Duration = Duration::from_millis(33);

/// Two certified headers that do not form a chain. With at most `f` faulty validators there are none.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "the header at sequence {} has previous_header_hash {}, which is not the hash of its predecessor",
    .0.sequence, .0.previous_header_hash
)]
pub struct BrokenLink(pub Box<StateHeader>);

/// Checks that `header` follows `previous`. `None` stands for an unknown predecessor, which leaves
/// only the rule for sequence 0.
pub fn check_link(previous: Option<&StateHeader>, header: &StateHeader) -> Result<(), BrokenLink> {
    let is_unknown = previous.is_none() && header.sequence > 0;
    if is_unknown || header.is_successor_of(previous) {
        return Ok(());
    }
    Err(BrokenLink(Box::new(*header)))
}

pub(super) enum ChainEvent {
    /// States whose blobs are to be fetched.
    States(Vec<Verified<Certificate>>),
    Item(Box<ReplayItem>),
}

/// What the consumer already knows, from an earlier replay of the same follower too.
#[derive(Clone, Copy, Default)]
pub(super) struct Reported {
    pub has_equivocation: bool,
    /// The value of the latest [`ReplayItem::PendingSequence`].
    pub pending_sequence: Option<u64>,
}

pub(super) struct ChainCursor {
    reader: Reader,
    /// Only with `follow`. It precedes the first quorum's answers, so it reports every later state.
    watch: Option<AppWatch>,
    /// The auditor's latest turn for a check, and this replay's own.
    last_check_at: Arc<Mutex<Instant>>,
    check_at: Option<Instant>,
    app_id: AppId,
    options: ReplayOptions,
    concurrent_range_count: usize,
    next_sequence: u64,
    previous: Option<StateHeader>,
    /// The sequence after the last one that is known to exist, or that `to` demands.
    end_sequence: u64,
    /// The number of certified states in the latest quorum's answers.
    state_count: u64,
    quorum_asked_at: Option<Instant>,
    reported: Reported,
    /// The sequence after the last one that was locked in those answers, and is not ruled out (S17).
    locked_end_sequence: u64,
    /// Ends the replay once the states before it are delivered.
    broken_link: Option<BrokenLink>,
}

impl ChainCursor {
    pub fn new(
        auditor: &Auditor,
        app_id: AppId,
        options: ReplayOptions,
        reported: Reported,
    ) -> Self {
        Self {
            concurrent_range_count: (auditor.core_count)
                .div_ceil(CORES_PER_RANGE)
                .min(MAX_CONCURRENT_RANGES),
            reader: auditor.reader.clone(),
            watch: options.follow.then(|| auditor.reader.watch_app(app_id)),
            last_check_at: auditor.last_check_at.clone(),
            check_at: None,
            app_id,
            next_sequence: options.from,
            previous: options.previous,
            end_sequence: options.from,
            options,
            state_count: 0,
            quorum_asked_at: None,
            reported,
            locked_end_sequence: 0,
            broken_link: None,
        }
    }

    /// The next events, or `None` at the end of the replay.
    pub async fn read_events(&mut self) -> Result<Option<Vec<ChainEvent>>, ReplayError> {
        if let Some(link) = self.broken_link.take() {
            return Err(link.into());
        }
        let is_locked = self.next_sequence < self.locked_end_sequence;
        let is_ruled_out = !is_locked && self.quorum_asked_at.is_some();
        let is_resolved = |sequence: &mut u64| {
            *sequence < self.next_sequence || (is_ruled_out && *sequence >= self.end_sequence)
        };
        if self
            .reported
            .pending_sequence
            .take_if(is_resolved)
            .is_some()
        {
            return Ok(Some(create_events([ReplayItem::PendingSequence(None)])));
        }
        let is_following = self.options.follow && self.next_sequence < self.get_sequence_limit();
        let check_at = (self.quorum_asked_at.filter(|_| is_following))
            .map(|asked_at| self.schedule_check(asked_at));
        let result = match check_at {
            _ if self.quorum_asked_at.is_none() => self.read_head().await,
            _ if self.next_sequence < self.end_sequence => self.read_ranges().await,
            Some(check_at) if check_at <= Instant::now() => self.read_head().await,
            _ if is_locked => self.read_locked_range().await,
            Some(check_at) => self.wait_for_range(check_at).await,
            None => return Ok(None),
        };
        match result {
            Err(
                error @ ReplayError::Read {
                    cause: ReadError::Pending,
                    ..
                },
            ) if self.options.follow => {
                tracing::warn!(app_id = %self.app_id, "{error}; retrying");
                sleep(RETRY_INTERVAL).await;
                Ok(Some(Vec::new()))
            }
            result => result.map(Some),
        }
    }

    async fn read_head(&mut self) -> Result<Vec<ChainEvent>, ReplayError> {
        let view = self.reader.get_app(self.app_id).await;
        let view = view.map_err(|error| self.locate_error(error))?;
        let is_unknown_app = view.grant.is_none() && view.head.is_none();
        let is_range_required = !self.options.follow && !self.options.stop_at_head;
        if let Some(proof) = (view.equivocation.clone()).filter(|_| !self.reported.has_equivocation)
        {
            // Alone, since the checks below can end the replay. The next call reads the head again.
            self.reported.has_equivocation = true;
            return Ok(create_events([ReplayItem::Equivocation(Box::new(proof))]));
        }
        if is_range_required && is_unknown_app {
            return Err(self.locate_error(ReadError::NotFound));
        }
        if is_range_required && self.next_sequence > view.next_sequence() {
            let previous = self.reader.get_state(self.app_id, self.next_sequence - 1);
            previous.await.map_err(|error| self.locate_error(error))?;
        }
        (self.quorum_asked_at, self.check_at) = (Some(Instant::now()), None);
        self.state_count = view.next_sequence();
        self.end_sequence = match self.options.to {
            Some(_) if is_range_required => self.get_sequence_limit(),
            _ => self.state_count.min(self.get_sequence_limit()),
        };
        let locked_end_sequence = (view.highest_locked_sequence).map_or(0, |last| last + 1);
        self.locked_end_sequence = locked_end_sequence.min(self.get_sequence_limit());
        Ok(create_events([ReplayItem::EndSequence(self.end_sequence)]))
    }

    /// Reads the next range and, for idle cores, those after it. A later range is dropped unless it
    /// continues the chain, and is then read again.
    async fn read_ranges(&mut self) -> Result<Vec<ChainEvent>, ReplayError> {
        let (from, timeout) = (self.next_sequence, self.reader.client().timeout);
        let read = |from, attempt| {
            let count = compute_range_length(from, self.end_sequence);
            self.reader.read_states(self.app_id, from, count, attempt)
        };
        let later_reads = (from..self.end_sequence.min(self.state_count))
            .step_by(RANGE_LENGTH.into())
            .take(self.concurrent_range_count)
            .skip(1)
            .map(|from| read(from, Attempt::new(timeout, Duration::ZERO)));
        let first_read = retry_read(timeout, |attempt| read(from, attempt));
        let (range, later_ranges) = join(first_read, join_all(later_reads)).await;
        let mut range = range.map_err(|error| self.locate_error(error))?;
        for later_range in later_ranges {
            if let StateRange::Certified(states) = &mut range
                && let Ok(StateRange::Certified(later_states)) = later_range
                && let Some(header) = later_states[0].subject.state_header()
                && header.sequence == from + states.len() as u64
            {
                states.extend(later_states);
            }
        }
        Ok(self.append_range(range))
    }

    /// Waits for the certificates of locked headers, while the blobs before them are fetched.
    async fn read_locked_range(&mut self) -> Result<Vec<ChainEvent>, ReplayError> {
        let from = self.next_sequence;
        let count =
            compute_range_length(from, self.locked_end_sequence).min(MAX_CHEAP_CERTIFICATE_COUNT);
        let read = |attempt| self.reader.read_states(self.app_id, from, count, attempt);
        match retry_read(self.reader.client().timeout, read).await {
            Ok(range) => Ok(self.append_range(range)),
            // The app can still finish an expired header, and a follower then finds its certificate.
            Err(error @ (ReadError::NotFound | ReadError::Expired { .. }))
                if self.options.follow || matches!(error, ReadError::NotFound) =>
            {
                self.locked_end_sequence = from;
                Ok(Vec::new())
            }
            Err(ReadError::Pending)
                if self.options.follow && self.reported.pending_sequence.is_none() =>
            {
                self.reported.pending_sequence = Some(from);
                Ok(create_events([ReplayItem::PendingSequence(Some(from))]))
            }
            Err(error) => Err(self.locate_error(error)),
        }
    }

    fn append_range(&mut self, range: StateRange) -> Vec<ChainEvent> {
        match range {
            StateRange::Certified(states) => self.append_states(states),
            StateRange::Expired {
                last_sequence,
                certificate,
            } => {
                let item = ReplayItem::Expired {
                    first_sequence: self.next_sequence,
                    last_sequence,
                    certificate: *certificate,
                };
                self.previous = item.get_last_state().and_then(|(_, header)| header);
                self.next_sequence = last_sequence.saturating_add(1);
                create_events([item])
            }
        }
    }

    /// When to ask a quorum again. Takes a turn once `QUORUM_INTERVAL` has passed since `asked_at`.
    fn schedule_check(&mut self, asked_at: Instant) -> Instant {
        if asked_at.elapsed() < QUORUM_INTERVAL {
            return asked_at + QUORUM_INTERVAL;
        }
        *self.check_at.get_or_insert_with(|| {
            let mut last_check_at = self.last_check_at.lock();
            *last_check_at = Instant::now().max(*last_check_at + MIN_CHECK_SPACING);
            *last_check_at
        })
    }

    async fn wait_for_range(&mut self, deadline: Instant) -> Result<Vec<ChainEvent>, ReplayError> {
        let from = self.next_sequence;
        let Some(watch) = &self.watch else {
            return Ok(Vec::new());
        };
        if (timeout_at(deadline, watch.wait_for_report(from)).await).is_err() {
            return Ok(Vec::new());
        }
        let count = compute_range_length(from, self.get_sequence_limit());
        let range = watch.read_states(from, count).await;
        Ok(self.append_range(range.map_err(|error| self.locate_error(error))?))
    }

    /// Takes the prefix of `states` that continues the chain.
    fn append_states(&mut self, mut states: Vec<Verified<Certificate>>) -> Vec<ChainEvent> {
        let headers = states
            .iter()
            .filter_map(|state| state.subject.state_header());
        let mut linked_count = 0;
        for header in headers {
            if let Err(link) = check_link(self.previous.as_ref(), header) {
                self.broken_link = Some(link);
                break;
            }
            linked_count += 1;
            self.previous = Some(*header);
            self.next_sequence = header.sequence.saturating_add(1);
        }
        states.truncate(linked_count);
        vec![ChainEvent::States(states)]
    }

    fn get_sequence_limit(&self) -> u64 {
        self.options.to.map_or(u64::MAX, |to| to.saturating_add(1))
    }

    fn locate_error(&self, cause: ReadError) -> ReplayError {
        ReplayError::Read {
            sequence: self.next_sequence,
            cause,
        }
    }
}

fn create_events(items: impl IntoIterator<Item = ReplayItem>) -> Vec<ChainEvent> {
    let items = items.into_iter().map(Box::new);
    items.map(ChainEvent::Item).collect()
}

pub(super) fn compute_range_length(from: u64, end_sequence: u64) -> u16 {
    let length = u16::try_from(end_sequence.saturating_sub(from));
    length.map_or(RANGE_LENGTH, |length| length.min(RANGE_LENGTH))
}
