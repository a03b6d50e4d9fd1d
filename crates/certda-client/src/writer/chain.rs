//! A writer's knowledge of its app's chain: the head, and the window of headers that follow it.
//!
//! A header is signed only after it is synced to the log, and stays in the window until a
//! certificate covers it. Every await point of `pipeline` and `recovery` leaves this true.

use super::WriteError;
use super::admission::Permit;
use super::blob_storage::BlobStorage;
use super::context::Context;
use super::dispersal::{Dispersal, Upload};
use super::log::{LogEntry, LogState, WriteAheadLog};
use super::state_post::{Call, CallId, CallQueue};
use super::submission::start_submission;
use super::unreturned::ReturnStatus;
use super::vote_request::VoteRequests;
use certda_core::{
    Certificate, Denials, EncodedBlob, Intents, LOCK_WINDOW, StateHeader, StateProposal, Verified,
    WriterRound,
};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

/// The most headers in flight. A validator's head lags, so its window is larger.
pub(super) const WINDOW_LENGTH: u64 = LOCK_WINDOW / 2;

pub(super) struct Chain {
    pub context: Arc<Context>,
    pub queue: Arc<CallQueue>,
    /// The unanswered calls, in their order of arrival.
    pub calls: VecDeque<Call>,
    pub log: WriteAheadLog,
    pub is_log_loaded: bool,
    /// The highest state certificate known.
    pub head: Option<Verified<Certificate>>,
    /// Consecutive headers, the first of which follows `head`.
    pub window: VecDeque<Entry>,
    /// A lost log may have signed headers without intents below this sequence, so new ones there are
    /// replacements.
    pub replacement_end: u64,
    /// When the validators last confirmed `head`. `None` if they must be asked.
    pub confirmed_at: Option<Instant>,
    /// The validators' locks above `head`; of one sequence, the most widely locked first.
    pub locks: Vec<StateProposal>,
    /// The highest known round, the intents that the promises for `round` showed, and its own.
    pub intents: Intents,
    /// The latest round that a quorum has promised to this writer.
    pub round: Option<WriterRound>,
    /// The highest known round below `round`.
    pub previous_round: Option<WriterRound>,
    /// A validator outside the quorum of promises may have another writer's unsigned intent.
    pub may_have_unseen_intent: bool,
    /// A sequence needs a second intent, and a round permits only one.
    pub is_round_used_up: bool,
    /// A head that one validator has reported, and that the next view may lack.
    pub reported_head: Option<Verified<Certificate>>,
    pub contention: Contention,
}

/// What recovery has found out about the next sequence.
#[derive(Default)]
pub(super) struct Contention {
    /// It has chosen among the headers in `Chain::intents` and `Chain::locks`.
    pub is_resolved: bool,
    /// The locked header that it chose and could not retrieve.
    pub lost_header: Option<StateHeader>,
    /// More than `f` validators hold a lock on a rival of each.
    pub refused_headers: BTreeSet<StateHeader>,
    pub is_denial_refused: bool,
}

pub(super) struct Entry {
    pub header: StateHeader,
    /// Set for a replacement.
    pub denials: Option<Denials>,
    /// `None` for a certified blob that is neither in the log nor retrieved.
    pub blob: Option<EncodedBlob>,
    /// Set while `blob` is unloaded.
    pub unloaded_size: Option<u64>,
    pub upload: Upload,
    /// A dispersal has offered the fragments to every validator.
    pub is_uploaded: bool,
    pub storage: BlobStorage,
    /// When the chain first proposed the blob.
    pub blob_proposed_at: Option<Instant>,
    pub is_logged: bool,
    /// A new header that has never been synced, and so has no signature.
    pub is_discardable: bool,
    /// `None` for a header that recovery has taken over. No new header follows it until it is certified.
    pub permits: Option<(Permit, OwnedSemaphorePermit)>,
    pub progress: Progress,
}

pub(super) enum Progress {
    Unsent,
    /// Its intent is in flight.
    Announcing(VoteRequests),
    /// It may be signed after the earlier entries.
    Announced,
    InFlight(VoteRequests),
    /// Waits for the certificates of the earlier entries.
    Certified(Box<(Dispersal, Verified<Certificate>)>),
}

impl Entry {
    pub fn new(header: StateHeader, denials: Option<Denials>, blob: Option<EncodedBlob>) -> Self {
        Self {
            header,
            denials,
            blob,
            unloaded_size: None,
            upload: Upload::Eager,
            is_uploaded: false,
            storage: BlobStorage::Unknown,
            blob_proposed_at: None,
            is_logged: false,
            is_discardable: false,
            permits: None,
            progress: Progress::Unsent,
        }
    }

    /// For the next dispersal. The validators probably have the fragments of a header that recovery
    /// has taken over.
    pub fn take_upload(&mut self) -> Upload {
        match std::mem::replace(&mut self.is_uploaded, true) || self.permits.is_none() {
            true => Upload::OnRequest,
            false => self.upload,
        }
    }
}

impl Chain {
    pub fn new(context: Arc<Context>, log: WriteAheadLog) -> Self {
        Self {
            context,
            queue: Arc::default(),
            calls: VecDeque::new(),
            log,
            is_log_loaded: false,
            head: None,
            window: VecDeque::new(),
            replacement_end: 0,
            confirmed_at: None,
            locks: Vec::new(),
            intents: Intents::EMPTY,
            round: None,
            previous_round: None,
            may_have_unseen_intent: false,
            is_round_used_up: false,
            reported_head: None,
            contention: Contention::default(),
        }
    }

    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    pub fn next_sequence(&self) -> u64 {
        (self.head_header()).map_or(0, |header| header.sequence.saturating_add(1))
    }

    /// The sequence of the next new header.
    pub fn end_sequence(&self) -> u64 {
        (self.next_sequence()).saturating_add(self.window.len() as u64)
    }

    pub fn has_entry(&self, header: &StateHeader) -> bool {
        self.window.iter().any(|entry| entry.header == *header)
    }

    /// Takes over the new calls, and discards those whose callers have left.
    pub fn receive_calls(&mut self) {
        self.queue.state.send_if_modified(|state| {
            self.calls.extend(state.new_calls.drain(..));
            false
        });
        self.calls.retain(|call| !call.answer.is_closed());
    }

    /// Removes the calls that `is_selected` accepts, and returns them in order.
    pub fn take_calls(&mut self, is_selected: impl Fn(&Call) -> bool) -> VecDeque<Call> {
        if !self.calls.iter().any(&is_selected) {
            return VecDeque::new();
        }
        let selected;
        (selected, self.calls) = self.calls.drain(..).partition(is_selected);
        selected
    }

    pub fn fail_calls(&mut self, error: &WriteError, is_selected: impl Fn(&Call) -> bool) {
        for call in self.take_calls(is_selected) {
            let _ = call.answer.send(Err(error.clone()));
        }
    }

    /// Answers the calls whose sequences `head` covers.
    pub fn answer_calls(&mut self) {
        let next_sequence = self.next_sequence();
        for call in self.take_calls(|call| call.sequence.is_some_and(|own| own < next_sequence)) {
            let sequence = call.sequence.unwrap_or_default();
            let head = self.head.clone().filter(|_| sequence + 1 == next_sequence);
            let _ = call.answer.send(Ok((sequence, head)));
        }
    }

    pub fn append_entry(&mut self, entry: Entry, call_id: CallId, status: ReturnStatus) {
        (self.context.unreturned.lock()).insert_header(&entry.header, call_id, status);
        self.window.push_back(entry);
    }

    /// Discards headers that another one has superseded. Their calls keep their sequences.
    pub fn clear_window(&mut self) {
        (self.context.unreturned.lock()).truncate_records(self.next_sequence());
        self.window.clear();
    }

    /// Returns and submits the certificates at the start of the window, in order.
    pub fn release_certified_entries(&mut self) {
        let is_certified = |entry: &Entry| matches!(entry.progress, Progress::Certified(_));
        while self.window.front().is_some_and(is_certified) {
            self.remove_first_entry();
        }
    }

    /// The first entry is final, with a certificate of its own or as an ancestor of one.
    pub fn remove_first_entry(&mut self) {
        let progress = self.window.pop_front().map(|entry| entry.progress);
        if let Some(Progress::Certified(certified)) = progress {
            let (dispersal, certificate) = *certified;
            start_submission(dispersal, &certificate);
            let sequence = Some(self.next_sequence());
            let calls = self.calls.iter().filter(|call| call.sequence == sequence);
            for content in calls.filter_map(|call| call.content.as_ref()) {
                content.is_dispersed.store(true, Ordering::Relaxed);
            }
            self.advance_head(certificate);
        }
    }

    pub fn advance_head(&mut self, certificate: Verified<Certificate>) {
        self.head = Some(certificate);
        let next_sequence = self.next_sequence();
        (self.locks).retain(|lock| lock.header().sequence >= next_sequence);
        self.intents.remove_below(next_sequence);
        self.contention = Contention::default();
        self.answer_calls();
    }

    /// Leaves the entries to recovery, once their dispersals have been dropped.
    pub fn suspend_entries(&mut self) {
        for entry in &mut self.window {
            entry.permits = None;
            if !matches!(entry.progress, Progress::Certified(_)) {
                entry.progress = Progress::Unsent;
            }
            if let BlobStorage::InFlight(_) = entry.storage {
                entry.storage = BlobStorage::Unknown;
            }
        }
    }

    /// Syncs the entries that are not logged yet with one write, and returns the end of them.
    pub fn write_log(&self) -> impl Future<Output = Result<u64, WriteError>> + use<> {
        // The validators keep a certified blob for the log, unless it can expire.
        let can_expire = self.context.client.network.parameters().retention.is_some();
        let create_log_entry = |entry: &Entry| LogEntry {
            header: entry.header,
            denials: entry.denials.clone(),
            block: (entry.blob.as_ref())
                .filter(|_| entry.upload == Upload::Eager || can_expire)
                .map(EncodedBlob::bytes),
        };
        let new_entries = self.window.iter().filter(|entry| !entry.is_logged);
        let end_sequence = self.end_sequence();
        let state = LogState {
            head: self.head.as_deref().cloned(),
            end_sequence,
            replacement_end: self.replacement_end,
            entries: new_entries.map(create_log_entry).collect(),
            ..LogState::default()
        };
        let log = self.log.clone();
        async move { log.write_state(state).await.map(|()| end_sequence) }
    }

    /// A failed write discards the new headers, or a block that the log cannot hold would block all others.
    pub fn handle_log_result(&mut self, result: Result<u64, WriteError>) -> Result<(), WriteError> {
        let end_sequence = result.inspect_err(|_| {
            self.window.retain(|entry| !entry.is_discardable);
            (self.context.unreturned.lock()).truncate_records(self.end_sequence());
        })?;
        let mut new_replacement = None;
        for entry in (self.window.iter_mut()).filter(|own| own.header.sequence < end_sequence) {
            if entry.is_discardable && entry.denials.is_some() {
                new_replacement = Some(entry.header);
            }
            (entry.is_logged, entry.is_discardable) = (true, false);
        }
        if let Some(header) = new_replacement {
            self.shorten_replacement_range(&header);
        }
        Ok(())
    }

    /// Records which states the callers have, so that after a restart the same content is a new
    /// state. Between two posts, the next record makes this unnecessary.
    pub async fn log_returned_head(&mut self) -> Result<(), WriteError> {
        if self.is_log_loaded {
            self.write_log().await?;
        }
        Ok(())
    }
}
