//! The first stage of a replay: an app's state certificates, in order, verified and linked.

use super::{ReplayError, ReplayItem, ReplayOptions};
use crate::reader::{Attempt, MAX_CHEAP_CERTIFICATE_COUNT, StateRange, retry_read};
use crate::{ReadError, Reader};
use certda_core::{AppId, Certificate, StateHeader, Verified};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

/// Certificates in one request and one batch check.
const RANGE_LENGTH: u16 = 512;
/// Certificates take up to a third of a replay's CPU time, and one range occupies one core.
const CORES_PER_RANGE: usize = 3;
const MAX_CONCURRENT_RANGES: usize = 8;
/// How often a replay that follows an app asks one validator for the next state.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How often it asks a quorum, which finds equivocations and states that the probes missed.
const QUORUM_INTERVAL: Duration = Duration::from_secs(10);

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
        reader: Reader,
        app_id: AppId,
        options: ReplayOptions,
        reported: Reported,
        core_count: usize,
    ) -> Self {
        Self {
            concurrent_range_count: core_count
                .div_ceil(CORES_PER_RANGE)
                .min(MAX_CONCURRENT_RANGES),
            reader,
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
        let result = match self.quorum_asked_at {
            None => self.read_head().await,
            Some(_) if self.next_sequence < self.end_sequence => self.read_ranges().await,
            Some(asked_at) if is_following && asked_at.elapsed() >= QUORUM_INTERVAL => {
                self.read_head().await
            }
            Some(_) if is_locked => self.read_locked_range().await,
            Some(asked_at) if is_following => self.probe_range(asked_at + QUORUM_INTERVAL).await,
            Some(_) => return Ok(None),
        };
        match result {
            Err(
                error @ ReplayError::Read {
                    cause: ReadError::Pending,
                    ..
                },
            ) if self.options.follow => {
                tracing::warn!(app_id = %self.app_id, "{error}; retrying");
                sleep(PROBE_INTERVAL).await;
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
        if is_range_required && is_unknown_app {
            return Err(self.locate_error(ReadError::NotFound));
        }
        if is_range_required && self.next_sequence > view.next_sequence() {
            let previous = self.reader.get_state(self.app_id, self.next_sequence - 1);
            previous.await.map_err(|error| self.locate_error(error))?;
        }
        self.quorum_asked_at = Some(Instant::now());
        self.state_count = view.next_sequence();
        self.end_sequence = match self.options.to {
            Some(_) if is_range_required => self.get_sequence_limit(),
            _ => self.state_count.min(self.get_sequence_limit()),
        };
        let locked_end_sequence = (view.highest_locked_sequence).map_or(0, |last| last + 1);
        self.locked_end_sequence = locked_end_sequence.min(self.get_sequence_limit());
        let mut items = vec![ReplayItem::EndSequence(self.end_sequence)];
        if let Some(proof) = view
            .equivocation
            .filter(|_| !self.reported.has_equivocation)
        {
            self.reported.has_equivocation = true;
            items.push(ReplayItem::Equivocation(Box::new(proof)));
        }
        Ok(create_events(items))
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

    async fn probe_range(&mut self, deadline: Instant) -> Result<Vec<ChainEvent>, ReplayError> {
        let count = compute_range_length(self.next_sequence, self.get_sequence_limit());
        let probes =
            self.reader
                .wait_for_states(self.app_id, self.next_sequence, count, PROBE_INTERVAL);
        match timeout_at(deadline, probes).await {
            Ok(states) => Ok(self.append_states(states)),
            Err(_) => Ok(Vec::new()),
        }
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
