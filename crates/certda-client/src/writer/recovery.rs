//! Brings a writer up to date, and chooses the header that it finishes at the next sequence.
//!
//! A log cannot show that it is current: it may be a restored backup, or another copy of the
//! directory may have posted since. So the log and the validators are both consulted:
//!
//! | Log's header | Validators               | Action                                              |
//! |--------------|--------------------------|-----------------------------------------------------|
//! | any          | certified at or after it | adopt that head                                     |
//! | any          | an intent for `Q`        | finish `Q`, or replace it if its blob is lost       |
//! | `P`          | no other lock            | finish `P`                                          |
//! | none         | locked `Q`               | finish `Q`, or replace it if its blob is lost       |
//! | `P`          | locked `Q`               | finish the latest replacement, or the most widely locked |
//!
//! In the last case the other header is sent only after validators refuse the first, or with new
//! denials, since splitting the votes blocks the sequence for good.
//!
//! A writer without intents does not overwrite an intent that it has not seen. So an intent that may
//! be unsigned yields to a locked rival, and needs denials if a later round permits a hidden one.

use super::WriteError;
use super::chain::{Chain, Entry, WINDOW_LENGTH};
use super::dispersal::{CONTENDED_REASON_CODE, Upload};
use super::holders::wait_for_blob_loss;
use super::log::LOG_STAGE;
use super::replacement::{describe_denial_error, prepare_replacement, store_on_quorum};
use super::round::collect_promises;
use super::state_post::CallId;
use super::submission::submit_certificate;
use super::takeover_budget::TakeoverReservation;
use super::unreturned::ReturnStatus;
use super::vote_request::FIRST_BACKOFF;
use crate::{AppView, ReadError};
use certda_core::{
    BlobId, Certificate, Denials, EncodedBlob, Intent, StateHeader, StateProposal, Verified,
    WriterRound,
};
use futures::future::{FutureExt, OptionFuture, TryFutureExt, join, join_all};
use futures::stream::{FuturesOrdered, Stream, StreamExt};
use std::cmp::Reverse;
use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout, timeout_at};

/// After this long without a certificate, a failover to another copy of the app is plausible, and
/// asking the validators first is worth a round trip.
const MAX_VIEW_AGE: Duration = Duration::from_secs(30);
/// How long a writer with a missing or stale log waits for the validators beyond the quorum.
const STALE_LOG_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// How long the window waits for the retrieval of a blob that it can start without.
const RETRIEVAL_TIMEOUT: Duration = Duration::from_secs(2);

impl Chain {
    pub fn is_recovery_due(&self) -> bool {
        let is_untried = |header: &StateHeader| {
            header.is_successor_of(self.head_header()) && !self.has_entry(header)
        };
        self.confirmed_at.is_none()
            || self.get_current_round().is_none()
            || (!self.contention.is_resolved && self.list_known_headers().any(is_untried))
    }

    /// The headers above the head that validators have accepted or locked.
    pub fn list_known_headers(&self) -> impl Iterator<Item = &StateHeader> {
        let intended = self.intents.accepted.iter().map(|intent| &intent.header);
        intended.chain(self.locks.iter().map(StateProposal::header))
    }

    pub fn list_rival_locks(&self, header: &StateHeader) -> impl Iterator<Item = &StateProposal> {
        self.locks.iter().filter(move |lock| {
            lock.header().previous_header_hash == header.previous_header_hash
                && lock.header() != header
        })
    }

    pub fn has_rival(&self, header: &StateHeader) -> bool {
        self.intents.find_rival(header).is_some() || self.list_rival_locks(header).next().is_some()
    }

    /// Returns once the head is current, and the window starts with the header to finish, if any.
    pub async fn recover_chain(&mut self, deadline: Instant) -> Result<(), WriteError> {
        if !self.is_log_loaded {
            self.load_log(true, deadline).await?;
        }
        self.contention.is_resolved = false;
        while !self.contention.is_resolved {
            // The refusals may last until the validators have verified the head.
            if self.contention.is_denial_refused || !self.contention.refused_headers.is_empty() {
                tokio::time::sleep(FIRST_BACKOFF).await;
            }
            if (self.confirmed_at).is_none_or(|time| time.elapsed() > MAX_VIEW_AGE)
                || self.get_current_round().is_none()
            {
                self.refresh_view(deadline).await?;
            }
            self.reload_blobs(deadline).await?;
            if self.is_round_used_up {
                continue;
            }
            self.retrieve_unlogged_blobs(deadline).await;
            // A post may bring the blob of the header that `synchronize` waits for.
            let has_post = self.calls.iter().any(|call| call.content.is_some());
            let mut changes = self.queue.state.subscribe();
            let post_arrival = changes
                .wait_for(|state| state.new_calls.iter().any(|call| call.content.is_some()))
                .map(drop);
            let result = tokio::select! {
                biased;
                result = self.choose_next_header(deadline) => result,
                () = post_arrival, if !has_post => {
                    self.receive_calls();
                    self.answer_calls();
                    continue;
                }
            };
            if result.is_err() {
                // The copy that signed a locked header, or a validator, may still finish it.
                (self.confirmed_at, self.contention) = Default::default();
            }
            result?;
            if self.cancel_unseen_intent(deadline).await? {
                continue;
            }
            self.contention.is_resolved = self.confirmed_at.is_some();
        }
        Ok(())
    }

    /// Without `should_load_blobs`, it leaves the blocks to `reload_blobs`.
    pub async fn load_log(
        &mut self,
        should_load_blobs: bool,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        let state = timeout_at(deadline, self.log.read_state()).await;
        let state = state.map_err(|_| WriteError::Timeout { stage: LOG_STAGE })??;
        let mut entries = Vec::new();
        for logged in &state.entries {
            let mut entry = Entry::new(logged.header, logged.denials.clone(), None);
            entry.is_logged = true;
            match logged.block.clone() {
                Some(block) if should_load_blobs => {
                    entry.blob = Some(self.context.encode_blob(block).await?);
                }
                block => entry.unloaded_size = block.map(|block| block.len() as u64),
            }
            entries.push(entry);
        }
        self.context.unreturned.lock().load_records(&state);
        // The head was verified before it was logged, under a checksum and the network id.
        self.head = state.head.map(Verified::new_unchecked);
        self.window.extend(entries);
        (self.replacement_end, self.is_log_loaded) = (state.replacement_end, true);
        Ok(())
    }

    /// A quorum's view is enough if it agrees with the log. Otherwise another copy of the app may
    /// have left a lock on a few validators only, so it waits for all responsive ones.
    async fn read_view(&mut self, deadline: Instant) -> Result<(), WriteError> {
        let app_id = self.context.app_id;
        let mut is_log_current = self.end_sequence() > 0;
        if is_log_current {
            let view = self.context.create_reader(deadline).get_app(app_id).await?;
            is_log_current = self.adopt_view(view, deadline).await?;
        }
        if !is_log_current {
            let reader = self.context.create_reader(deadline);
            let view = reader.get_app_with_grace_period(app_id, STALE_LOG_GRACE_PERIOD);
            self.adopt_view(view.await?, deadline).await?;
        }
        Ok(())
    }

    async fn refresh_view(&mut self, deadline: Instant) -> Result<(), WriteError> {
        let (context, reported_head) = (self.context.clone(), self.reported_head.take());
        self.adopt_head(reported_head, deadline).await?;
        let promises = collect_promises(&context, self.round, self.head.clone(), deadline);
        let (view_result, promises) = join(self.read_view(deadline), promises).await;
        view_result?;
        let result = async { self.take_round(promises?, deadline).await }.await;
        result.map_err(|error| match self.window.is_empty() {
            true => error,
            false => error.mark_pending(),
        })?;
        // The process that obtained the head may have ended while it was submitting it.
        if let Some(head) = &self.head {
            submit_certificate(&self.context, head);
        }
        for call in &mut self.calls {
            call.has_current_view = true;
        }
        self.confirmed_at = Some(Instant::now());
        Ok(())
    }

    pub async fn adopt_head(
        &mut self,
        head: Option<Verified<Certificate>>,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        let view = AppView {
            head,
            ..AppView::default()
        };
        self.adopt_view(view, deadline).await.map(drop)
    }

    /// A new head answers calls and may be a replacement, so a quorum stores it first.
    async fn adopt_view(&mut self, view: AppView, deadline: Instant) -> Result<bool, WriteError> {
        if let Some(head) = &view.head
            && view.next_sequence() > self.next_sequence()
        {
            let stage = "a quorum that stores the app's head";
            let result = timeout_at(deadline, store_on_quorum(&self.context, head)).await;
            result.map_err(|_| WriteError::Timeout { stage })?;
        }
        Ok(self.merge_view(view))
    }

    /// Returns whether the writer knew every header that `view` shows.
    fn merge_view(&mut self, view: AppView) -> bool {
        if let Some(grant) = &view.grant {
            self.context.apply_grant(grant);
        }
        let mut is_log_current = true;
        let new_header =
            (view.head_header().copied()).filter(|header| header.sequence >= self.next_sequence());
        if let Some((header, head)) = new_header.zip(view.head) {
            let has_entry = self.has_entry(&header);
            is_log_current = has_entry || self.has_intent(&header);
            while self.has_entry(&header) {
                self.remove_first_entry();
            }
            if !has_entry {
                self.window.clear();
                (self.context.unreturned.lock())
                    .insert_unlogged_head(&header, self.next_sequence());
            }
            self.advance_head(head);
            self.release_certified_entries();
        }
        let mut locks: Vec<StateProposal> = Vec::new();
        for lock in view.pending.into_iter().map(Verified::into_inner) {
            let mut earlier_headers = locks.iter().rev().map(|earlier| Some(earlier.header()));
            let is_successor = |previous| lock.header().is_successor_of(previous);
            if is_successor(self.head_header()) || earlier_headers.any(is_successor) {
                self.context.raise_min_timestamp(lock.timestamp());
                is_log_current &= self.has_entry(lock.header()) || self.has_intent(lock.header());
                locks.push(lock);
            }
        }
        if !is_log_current {
            self.context.unreturned.lock().mark_returns_unknown();
            // Each certificate of the lost log is the head or a lock, and a window may follow it.
            let locked_end = locks.last().map(|lock| lock.header().sequence + 1);
            let end = locked_end.unwrap_or(self.next_sequence());
            self.replacement_end = self.replacement_end.max(end.saturating_add(WINDOW_LENGTH));
        }
        // A header that an earlier view showed stays signed, even if this quorum omits it.
        (self.locks).retain(|old| locks.iter().all(|lock| lock.header() != old.header()));
        locks.append(&mut self.locks);
        self.locks = locks;
        is_log_current
    }

    /// A quorum stores these blobs, so a header whose retrieval fails is sent without fragments.
    async fn retrieve_unlogged_blobs(&mut self, deadline: Instant) {
        let deadline = deadline.min(Instant::now() + RETRIEVAL_TIMEOUT);
        let (context, next_sequence) = (&self.context, self.next_sequence());
        let entries = self.window.iter_mut().filter(|entry| entry.blob.is_none());
        join_all(entries.map(|entry| async move {
            let is_next_block = entry.header.sequence == next_sequence;
            let reservation = TakeoverReservation::new(context.clone(), is_next_block);
            let retrieval = reservation.retrieve_blob(entry.header.blob_id, deadline);
            if let Ok(bytes) = retrieval.await {
                entry.upload = Upload::OnRequest;
                entry.blob = context.encode_blob(bytes).await.ok();
            }
        }))
        .await;
    }

    /// The headers at the next sequence, in the order in which they are tried.
    fn list_candidates(&self) -> Vec<(StateHeader, Option<Denials>)> {
        let locks = (self.locks.iter())
            .filter(|lock| lock.header().is_successor_of(self.head_header()))
            .map(|lock| (*lock.header(), lock.denials.as_deref().cloned()));
        let logged = (self.window.front()).map(|entry| (entry.header, entry.denials.clone()));
        let mut candidates: Vec<_> = locks.chain(logged).collect();
        candidates.sort_by_key(|(_, denials)| Reverse(denials.as_ref().map(|own| own.timestamp)));
        if let Some(intent) = self.find_next_intent(self.head_header())
            && (!self.can_equivocate(intent) || self.list_rival_locks(&intent.header).count() == 0)
        {
            candidates.insert(0, (intent.header, intent.denials.as_deref().cloned()));
        }
        candidates
    }

    /// Whether finishing `intent` may create the first ordinary signature of its header.
    fn can_equivocate(&self, intent: &Intent) -> bool {
        intent.denials.is_none() && (self.locks.iter()).all(|lock| *lock.header() != intent.header)
    }

    /// Whether a writer after that of `intent` may have signed a rival without an intent.
    fn needs_denials(&self, intent: &Intent) -> bool {
        let permits_rival = |round: WriterRound| {
            intent.round < round && intent.header.sequence < round.replacement_end
        };
        self.can_equivocate(intent)
            && self.previous_round.is_some_and(permits_rival)
            && !self.contention.is_denial_refused
    }

    fn find_next_intent(&self, previous: Option<&StateHeader>) -> Option<&Intent> {
        let sequence = previous.map_or(0, |previous| previous.sequence.saturating_add(1));
        (self.intents.get_at_sequence(sequence))
            .filter(|next| next.header.is_successor_of(previous))
    }

    async fn choose_next_header(&mut self, deadline: Instant) -> Result<(), WriteError> {
        let (candidates, sequence) = (self.list_candidates(), self.next_sequence());
        self.contention.lost_header = None;
        let Some((first_header, _)) = candidates.first() else {
            return Ok(());
        };
        // With one known header, the next view or refusal shows its rival.
        let has_rivals = candidates.iter().any(|(header, _)| header != first_header);
        let refused_headers = &self.contention.refused_headers;
        let (header, denials) = (candidates.into_iter())
            .find(|(header, _)| !has_rivals || !refused_headers.contains(header))
            .ok_or(WriteError::Equivocated { sequence })?;
        let intent = self.find_next_intent(self.head_header());
        if intent.is_some_and(|intent| intent.header == header && self.needs_denials(intent)) {
            // A logged header takes precedence, since it may be that rival.
            if self.window.is_empty() {
                let blob = tokio::select! {
                    biased;
                    blob = self.find_blob(header.blob_id, deadline) => Some(blob),
                    () = wait_for_blob_loss(&self.context, header.blob_id).boxed() => None,
                };
                match blob {
                    None | Some(Err(WriteError::Read(ReadError::NotFound))) => {}
                    Some(blob) => {
                        let entry = Entry::new(header, None, Some(blob?));
                        self.take_over_entries(entry, futures::stream::empty())
                            .await;
                    }
                }
            }
            return self.deny_lost_header(deadline).await;
        }
        if let Some(entry) = (self.window.front_mut()).filter(|entry| entry.header == header) {
            entry.is_logged &= entry.denials == denials;
            entry.denials = denials;
            return Ok(());
        }
        if self.has_intent(&header) {
            let mut retrievals = self.retrieve_successors(self.head_header(), deadline);
            // A quorum has stored the blob, so it is lost only after its expiry or more than `f` faults.
            let first = tokio::select! {
                biased;
                first = retrievals.next() => first,
                () = wait_for_blob_loss(&self.context, header.blob_id).boxed() => None,
            };
            match first {
                None | Some(Err(WriteError::Read(ReadError::NotFound))) => {}
                Some(first) => {
                    self.take_over_entries(first?, retrievals).await;
                    return Ok(());
                }
            }
        }
        let retrieval = self.find_blob(header.blob_id, deadline).boxed().shared();
        // A header's holders never vote for its replacement, so a slow retrieval is worth waiting for.
        let retrieval_timeout = deadline.saturating_duration_since(Instant::now()) / 2;
        // Refused denials show that the header has more than `f` holders, so it must be finished.
        if !self.contention.is_denial_refused
            && !matches!(
                timeout(retrieval_timeout, retrieval.clone()).await,
                Ok(Ok(_))
            )
        {
            self.contention.lost_header = Some(header);
            tokio::select! {
                biased;
                Ok(_) = retrieval.clone() => self.contention.lost_header = None,
                result = self.deny_lost_header(deadline) => return result,
            }
        }
        match retrieval.await {
            Ok(blob) => {
                let deadline = deadline.min(Instant::now() + RETRIEVAL_TIMEOUT);
                let later = self.retrieve_successors(Some(&header), deadline);
                let first = Entry::new(header, denials, Some(blob));
                self.take_over_entries(first, later).await;
                Ok(())
            }
            Err(WriteError::Read(cause)) => Err(WriteError::PendingUnrecoverable {
                header: Box::new(header),
                cause: ReadError::Unavailable {
                    cause: format!("more than f validators refuse the denial; blob: {cause}"),
                },
            }),
            Err(error) => Err(error),
        }
    }

    /// Makes `first` and `later` the window, up to the first failed retrieval.
    async fn take_over_entries(
        &mut self,
        first: Entry,
        mut later: impl Stream<Item = Result<Entry, WriteError>> + Unpin,
    ) {
        self.clear_window();
        let mut next = Some(first);
        while let Some(entry) = next {
            // Its signer may have returned a certificate that no validator has received.
            self.append_entry(entry, CallId::new(), ReturnStatus::Unknown);
            next = later.next().await.and_then(Result::ok);
        }
    }

    /// Starts to retrieve the blobs of the chain after `previous`: of each intent, or else of a lock
    /// without a rival.
    fn retrieve_successors(
        &self,
        previous: Option<&StateHeader>,
        deadline: Instant,
    ) -> impl Stream<Item = Result<Entry, WriteError>> + Unpin + use<> {
        let find_successor = |previous: Option<&StateHeader>| {
            let intent = (self.find_next_intent(previous))
                .filter(|next| !self.needs_denials(next))
                .map(|next| (next.header, &next.denials));
            let lock = (self.locks.iter()).find(|lock| lock.header().is_successor_of(previous));
            let lock = lock.filter(|lock| !self.has_rival(lock.header()));
            intent.or(lock.map(|lock| (*lock.header(), &lock.denials)))
        };
        let headers = successors(find_successor(previous), |(header, _)| {
            find_successor(Some(header))
        });
        let retrievals = Vec::from_iter(headers.map(|(header, denials)| {
            let denials = denials.as_deref().cloned();
            let is_next_block = header.sequence == self.next_sequence();
            let reservation = TakeoverReservation::new(self.context.clone(), is_next_block);
            let entry = (self.find_reserved_blob(header.blob_id, reservation.clone(), deadline))
                .map_ok(move |blob| Entry::new(header, denials, Some(blob)));
            (reservation, entry)
        }));
        let mut retrievals = retrievals.into_iter();
        // A header has no size, so the first blob's is the estimate for the others.
        let first = (self.context.takeover_budget.get()).and_then(|_| retrievals.next());
        let entries = async move {
            let first = OptionFuture::from(first.map(|(_, entry)| entry)).await;
            let blob = (first.as_ref()).and_then(|entry| entry.as_ref().ok()?.blob.as_ref());
            let size = blob.map_or(0, |blob| blob.header().size);
            let later = retrievals
                .map_while(|(reservation, entry)| reservation.try_grow(size).then_some(entry));
            futures::stream::iter(first).chain(FuturesOrdered::from_iter(later))
        };
        Box::pin(entries.flatten_stream())
    }

    /// Collects denials of `Contention::lost_header`, and makes the logged header, if there is one,
    /// its replacement. Without them it may be certified, so no call may be told the next sequence.
    async fn deny_lost_header(&mut self, deadline: Instant) -> Result<(), WriteError> {
        let sequence = self.next_sequence();
        let blob = self.window.front().and_then(|entry| entry.blob.clone());
        match prepare_replacement(&self.context, sequence, blob, deadline).await {
            Ok(denials) => {
                self.replacement_end = self.replacement_end.max(sequence.saturating_add(1));
                if let Some(entry) = self.window.front_mut() {
                    (entry.denials, entry.is_logged) = (Some(denials), false);
                }
            }
            Err(WriteError::Refused {
                reason_code: CONTENDED_REASON_CODE,
                ..
            }) => (self.confirmed_at, self.contention.is_denial_refused) = (None, true),
            Err(error) => return Err(describe_denial_error(self.contention.lost_header, error)),
        }
        Ok(())
    }

    /// The blob of a header at the next sequence.
    fn find_blob(
        &self,
        blob_id: BlobId,
        deadline: Instant,
    ) -> impl Future<Output = Result<EncodedBlob, WriteError>> + use<> {
        let reservation = TakeoverReservation::new(self.context.clone(), true);
        self.find_reserved_blob(blob_id, reservation, deadline)
    }

    /// The blob of a locked header: from a recent `post_blob`, the next post, or a retrieval.
    fn find_reserved_blob(
        &self,
        blob_id: BlobId,
        reservation: Arc<TakeoverReservation>,
        deadline: Instant,
    ) -> impl Future<Output = Result<EncodedBlob, WriteError>> + use<> {
        let content = self
            .list_next_calls()
            .find_map(|call| call.content.as_ref());
        let posted_blob = content.map(|content| content.blob.clone());
        let context = self.context.clone();
        async move {
            if let Some(blob) = context.blob_cache.take_blob(blob_id) {
                return Ok(blob);
            }
            if let Some(blob) = posted_blob
                && let Ok(Ok(blob)) = timeout_at(deadline, blob).await
                && blob.blob_id() == blob_id
            {
                return Ok(blob);
            }
            let bytes = reservation.retrieve_blob(blob_id, deadline).await?;
            context.encode_blob(bytes).await
        }
    }
}
