//! The first stage of a replay: an app's state certificates, in order, verified and linked.

use super::{ReplayError, ReplayItem, ReplayOptions};
use crate::reader::{Attempt, StateRange, retry_read};
use crate::{ReadError, Reader};
use certda_core::{AppId, Certificate, StateHeader, Verified};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep};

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
    has_reported_equivocation: bool,
    /// Whether a header was locked at `end_sequence`. Its write may have returned already.
    has_pending_state: bool,
    /// Ends the replay once the states before it are delivered.
    broken_link: Option<BrokenLink>,
}

impl ChainCursor {
    pub fn new(reader: Reader, app_id: AppId, options: ReplayOptions, core_count: usize) -> Self {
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
            has_reported_equivocation: false,
            has_pending_state: false,
            broken_link: None,
        }
    }

    /// The next events, or `None` at the end of the replay.
    pub async fn read_events(&mut self) -> Result<Option<Vec<ChainEvent>>, ReplayError> {
        if let Some(link) = self.broken_link.take() {
            return Err(link.into());
        }
        let is_past_to = self.options.to.is_some_and(|to| self.next_sequence > to);
        let result = match self.quorum_asked_at {
            None => self.read_head().await,
            Some(_) if self.next_sequence < self.end_sequence => self.read_ranges().await,
            Some(_) if self.has_pending_state => self.read_pending_state().await,
            Some(_) if is_past_to || !self.options.follow => return Ok(None),
            Some(asked_at) if asked_at.elapsed() >= QUORUM_INTERVAL => self.read_head().await,
            Some(_) => self.probe_range().await,
        };
        match result {
            Err(error) if self.options.follow && error.is_transient() => {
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
        let is_pending = !view.pending.is_empty();
        let max_sequence = view.next_sequence().saturating_add(is_pending.into());
        let is_range_required = !self.options.follow && !self.options.stop_at_head;
        if is_range_required && (is_unknown_app || self.next_sequence > max_sequence) {
            return Err(self.locate_error(ReadError::NotFound));
        }
        self.quorum_asked_at = Some(Instant::now());
        self.state_count = view.next_sequence();
        self.end_sequence = match self.options.to {
            Some(_) if is_range_required => self.get_sequence_limit(),
            _ => self.state_count.min(self.get_sequence_limit()),
        };
        self.has_pending_state = is_pending
            && !self.options.follow
            && self.end_sequence < self.get_sequence_limit()
            && self.next_sequence <= self.end_sequence;
        let mut items = vec![ReplayItem::EndSequence(self.end_sequence)];
        if let Some(proof) = view
            .equivocation
            .filter(|_| !self.has_reported_equivocation)
        {
            self.has_reported_equivocation = true;
            items.push(ReplayItem::Equivocation(Box::new(proof)));
        }
        let items = items.into_iter().map(Box::new);
        Ok(items.map(ChainEvent::Item).collect())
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
        match range.map_err(|error| self.locate_error(error))? {
            StateRange::Certified(mut states) => {
                for range in later_ranges {
                    if let Ok(StateRange::Certified(later_states)) = range
                        && let Some(header) = later_states[0].subject.state_header()
                        && header.sequence == from + states.len() as u64
                    {
                        states.extend(later_states);
                    }
                }
                Ok(self.append_states(states))
            }
            StateRange::Expired(certificate) => {
                self.previous = certificate.subject.state_header().copied();
                self.next_sequence = self.previous.map_or(from, |last| last.sequence) + 1;
                Ok(vec![ChainEvent::Item(Box::new(ReplayItem::Expired {
                    first_sequence: from,
                    certificate,
                }))])
            }
        }
    }

    /// Waits briefly, while the blobs before it are fetched. Without a certificate the chain ends here.
    async fn read_pending_state(&mut self) -> Result<Vec<ChainEvent>, ReplayError> {
        self.has_pending_state = false;
        match self.reader.get_state(self.app_id, self.next_sequence).await {
            Ok(state) => Ok(self.append_states(vec![state])),
            Err(ReadError::Pending | ReadError::NotFound) => Ok(Vec::new()),
            Err(error) => Err(self.locate_error(error)),
        }
    }

    async fn probe_range(&mut self) -> Result<Vec<ChainEvent>, ReplayError> {
        sleep(PROBE_INTERVAL).await;
        let count = compute_range_length(self.next_sequence, self.get_sequence_limit());
        let probe = self
            .reader
            .probe_states(self.app_id, self.next_sequence, count);
        match probe.await {
            Some(states) => Ok(self.append_states(states)),
            None => Ok(Vec::new()),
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

fn compute_range_length(from: u64, end_sequence: u64) -> u16 {
    let length = u16::try_from(end_sequence.saturating_sub(from));
    length.map_or(RANGE_LENGTH, |length| length.min(RANGE_LENGTH))
}
