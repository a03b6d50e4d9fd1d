//! Connects the waiting calls to the chain, and runs the chain's steps.
//!
//! Its task runs only while a call waits. A header that is still in flight then is left to the next
//! takeover, so an idle writer holds no block.

use super::ballot::{Ballot, certify_header};
use super::calls::{Answer, Call, CallKind, Calls, GAP_TIMEOUT, Gap, WINDOW_LENGTH};
use super::chain::{Chain, Event, Step};
use super::context::Context;
use super::error::{CONTENDED_REASON_CODE, Interruption, WriteError};
use super::exchange::Fragments;
use super::expected_posts::ExpectedPosts;
use super::guarded_sequences::GuardedSequences;
use super::history::{FirstAttempt, PostHistory};
use super::precondition::PreconditionChecker;
use super::preparation::{BlobStorage, Block, Preparation, Prepared};
use super::rounds::RoundSchedule;
use super::takeover::{collect_promises, send_mark, store_candidate};
use crate::ReadError;
use certda_core::{Epoch, Timestamp, WriterRound};
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

/// Concurrent calls arrive out of order by this much. A longer gap may be another writer's states.
const REORDERING_DELAY: Duration = Duration::from_millis(5);

type StepResult = Result<(Event, Option<Box<Ballot>>), Interruption>;

pub(super) struct Driver {
    context: Arc<Context>,
    history: Arc<Mutex<PostHistory>>,
    expected_posts: ExpectedPosts,
    chain: Chain,
    rounds: RoundSchedule,
    preconditions: PreconditionChecker,
    /// The blob that an outdated takeover awaited, until its successor gets further.
    previous_wait: Option<WriteError>,
    calls: Calls,
    /// The calls before this index arrived before a request that shows the writer's round to be the
    /// highest. It counts once the round is marked.
    view_index: u64,
    /// The calls before this index arrived before the writer's latest round.
    round_index: u64,
    round_started_at: Timestamp,
    /// The epoch in which the latest takeover began.
    round_epoch: Epoch,
    /// When the window last grew, or a takeover ended.
    advanced_at: Instant,
    window_permits: Arc<Semaphore>,
    /// By sequence, for the headers in the window. A candidate has no block.
    blocks: BTreeMap<u64, Box<Block>>,
    ballots: BTreeMap<u64, Box<Ballot>>,
    /// With the index of its call.
    preparation: Option<(u64, BoxFuture<'static, Result<Prepared, WriteError>>)>,
    steps: FuturesUnordered<BoxFuture<'static, StepResult>>,
    /// For what a takeover's steps report before they end.
    takeover_events: Option<(mpsc::Sender<Event>, mpsc::Receiver<Event>)>,
}

impl Driver {
    pub fn new(
        context: Arc<Context>,
        history: Arc<Mutex<PostHistory>>,
        expected_posts: ExpectedPosts,
    ) -> Self {
        let permit_count = usize::try_from(WINDOW_LENGTH).unwrap_or(usize::MAX);
        Self {
            chain: Chain::new(context.app_id),
            rounds: RoundSchedule::new(&context),
            preconditions: PreconditionChecker::default(),
            previous_wait: None,
            calls: Calls::default(),
            view_index: 0,
            round_index: 0,
            round_started_at: Timestamp::default(),
            round_epoch: Epoch::FIRST,
            advanced_at: Instant::now(),
            window_permits: Arc::new(Semaphore::new(permit_count)),
            blocks: BTreeMap::new(),
            ballots: BTreeMap::new(),
            preparation: None,
            steps: FuturesUnordered::new(),
            takeover_events: None,
            context,
            history,
            expected_posts,
        }
    }

    /// `new_calls` includes every call that has an index by now.
    pub fn receive_calls(&mut self, new_calls: impl Iterator<Item = Call>) {
        self.calls.0.extend(new_calls);
        self.calls.0.retain(|call| !call.answer.is_closed());
        let unsequenced = self.calls.0.iter().find(|own| own.sequence.is_none());
        (self.history.lock()).apply_reports(unsequenced.map_or(u64::MAX, |call| call.index));
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.0.is_empty()
    }

    pub fn suspend(&mut self) {
        self.cancel_steps();
        self.chain.suspend();
        self.previous_wait = None;
        if self.chain.is_marked() {
            self.rounds.record_progress();
        }
    }

    /// Serves the calls until one event has been handled, or `call_change` is notified.
    pub async fn serve_calls(&mut self, call_change: &Notify) {
        let wake_at = self.advance_calls();
        if !self.has_calls() {
            return;
        }
        let block_start = self.blocks.first_key_value().map(|(_, own)| own.started_at);
        let round_start = (!self.chain.is_marked()).then_some(self.round_started_at);
        self.context.set_chain_start(round_start.or(block_start));
        let takeover_event = self.takeover_events.as_mut().map(|own| own.1.recv());
        let preparation = self.preparation.as_mut().map(|own| &mut own.1);
        tokio::select! {
            biased;
            Some(result) = self.steps.next() => match result {
                Ok((event, ballot)) => self.handle_event(event, ballot),
                Err(interruption) => self.handle_interruption(interruption),
            },
            Some(Some(event)) = OptionFuture::from(takeover_event) => self.handle_event(event, None),
            Some(result) = OptionFuture::from(preparation) => self.handle_preparation(result),
            () = call_change.notified() => {}
            Some(()) = OptionFuture::from(wake_at.map(sleep_until)) => {}
        }
    }

    /// Answers, starts and expires what is due. Returns when to do that again.
    fn advance_calls(&mut self) -> Option<Instant> {
        self.run_steps();
        let (chain, now) = (&self.chain, Instant::now());
        self.calls.answer_calls(|call| {
            let is_due = |sequence: &u64| match call.kind {
                CallKind::WaitForTurn => chain.can_use_block(*sequence),
                _ => *sequence < chain.final_end(),
            };
            let sequence = call.sequence.filter(is_due)?;
            let certificate = chain
                .head()
                .filter(|_| sequence + 1 == chain.next_sequence());
            Some(Ok(Answer {
                sequence,
                certificate: certificate.cloned(),
                is_new: false,
            }))
        });
        while let Some(call) = self.find_call_with_empty_window()
            && matches!(call.kind, CallKind::Synchronize { .. })
            && !self.lacks_view(call)
        {
            let (index, sequence) = (call.index, self.chain.next_sequence());
            let answer = || {
                Ok(Answer {
                    sequence,
                    certificate: self.chain.head().cloned(),
                    is_new: false,
                })
            };
            self.calls
                .answer_calls(|call| (call.index == index).then(answer));
        }
        let mut round_at = self.find_round_time(now);
        if round_at.take_if(|time| *time <= now).is_some() {
            self.begin_takeover();
        }
        let (end_sequence, gap) = (self.chain.end_sequence(), self.find_gap());
        // Only a view can show that no other writer has filled the gap.
        let gap = gap.filter(|_| round_at.is_none());
        let (context, chain) = (&self.context, &self.chain);
        let call_count = self.calls.0.len();
        let expiry = (self.calls).expire_calls(now, end_sequence, gap, || {
            let error = create_timeout_error(context, chain);
            match error {
                WriteError::PendingUnrecoverable { .. } => error,
                _ => self.previous_wait.clone().unwrap_or(error),
            }
        });
        self.start_preparation();
        // An expired call may have kept another from its turn.
        let repeat_at = (self.calls.0.len() < call_count).then_some(now);
        [round_at, expiry, repeat_at].into_iter().flatten().min()
    }

    /// The call whose turn it is, if nothing is in flight.
    fn find_call_with_empty_window(&self) -> Option<&Call> {
        let is_empty = self.chain.is_marked() && self.chain.is_window_empty();
        (self.calls.find_next_call(self.chain.end_sequence())).filter(|_| is_empty)
    }

    fn lacks_view(&self, call: &Call) -> bool {
        let (guarded, next_sequence) = (self.rounds.guarded_sequences, self.chain.next_sequence());
        let end_index = match &call.kind {
            // Another writer may have certified its block, or preempted it.
            CallKind::Post(post)
                if (post.precondition).lacks_required_root(self.chain.end_sequence(), guarded) =>
            {
                return call.index >= self.view_index;
            }
            // Earlier calls have added states since the takeover.
            CallKind::Synchronize {
                guards_requests: true,
            } if guarded.limit_to_window(next_sequence)
                != guarded.add_synchronization(next_sequence) =>
            {
                return true;
            }
            // Only a new mark preempts the posts that have reached other writers.
            CallKind::Synchronize { .. } => self.round_index,
            _ => self.view_index,
        };
        call.needs_view && call.index >= end_index
    }

    fn find_gap(&self) -> Option<Gap> {
        let sequence = self.chain.end_sequence();
        (self.chain.is_marked() && self.calls.find_next_call(sequence).is_none()).then(|| Gap {
            sequence,
            since: self.advanced_at,
            view_index: self.view_index,
            retry_deadline: self.expected_posts.get_retry_deadline(sequence),
            is_announced: self.expected_posts.is_announced(sequence),
            is_in_outage: self
                .context
                .client
                .congestion_window
                .is_in_outage(self.context.client.timeout),
        })
    }

    /// When a waiting call needs a new round: for the lack of one, or for a current view of the chain.
    fn find_round_time(&self, now: Instant) -> Option<Instant> {
        let next_call = self.find_call_with_empty_window();
        let needed_at = if self.chain.is_idle() || next_call.is_some_and(|own| self.lacks_view(own))
        {
            self.has_calls().then_some(now)
        } else {
            let gap = self.find_gap().filter(|_| self.chain.is_window_empty())?;
            let find_time = |call: &Call| {
                let expiry = self.calls.find_gap_expiry(call, gap)?;
                Some(if gap.is_announced {
                    expiry
                } else if gap.retry_deadline.is_some() {
                    // Rounds for each refused post would add load to a backlog.
                    expiry.min(call.arrived_at + GAP_TIMEOUT)
                } else {
                    call.arrived_at + REORDERING_DELAY
                })
            };
            let without_view = self
                .calls
                .0
                .iter()
                .filter(|call| call.index >= self.view_index);
            without_view.filter_map(find_time).min()
        };
        needed_at.map(|time| time.max(self.rounds.get_earliest_time()))
    }

    fn begin_takeover(&mut self) {
        self.reset_chain();
        let context = self.context.clone();
        let is_for_synchronize =
            (self.calls.0.iter()).any(|call| matches!(call.kind, CallKind::Synchronize { .. }));
        let round = self.rounds.sign_next_round(&context, is_for_synchronize);
        self.chain.begin_takeover(round);
        self.round_index = self.calls.get_end_index();
        self.view_index = self.round_index;
        self.round_started_at = context.client.environment.now();
        self.round_epoch = context.client.network.epoch();
        let (head, events) = (self.chain.head().cloned(), self.create_event_sender());
        self.start_step(async move { collect_promises(&context, round, head, events).await });
    }

    /// Returns whether the current round names other sequences, so that it must not be marked.
    fn update_guarded_sequences(
        &mut self,
        next_sequence: u64,
        marked_round: Option<WriterRound>,
    ) -> bool {
        let marked = marked_round.as_ref().map(GuardedSequences::from_round);
        let mut expected = marked.unwrap_or_default().limit_to_window(next_sequence);
        if self.calls.has_guarding_call() {
            expected = expected.add_synchronization(next_sequence);
        }
        let current = std::mem::replace(&mut self.rounds.guarded_sequences, expected);
        current.limit_to_window(next_sequence) != expected
    }

    fn create_event_sender(&mut self) -> mpsc::Sender<Event> {
        self.takeover_events
            .get_or_insert_with(|| mpsc::channel(1))
            .0
            .clone()
    }

    fn start_step(
        &mut self,
        step: impl Future<Output = Result<Event, Interruption>> + Send + 'static,
    ) {
        self.steps
            .push(step.map(|result| Ok((result?, None))).boxed());
    }

    fn cancel_steps(&mut self) {
        self.steps.clear();
        self.blocks.clear();
        self.ballots.clear();
        (self.preparation, self.takeover_events) = (None, None);
    }

    /// The calls that remain wait for the next round, which may give them other sequences.
    fn reset_chain(&mut self) {
        self.cancel_steps();
        self.chain.reset();
        for call in &mut self.calls.0 {
            call.sequence = call.requested_sequence;
        }
    }

    fn run_steps(&mut self) {
        while let Some(step) = self.chain.poll_step() {
            let context = self.context.clone();
            match step {
                Step::SubmitHead(head) => context.submissions.submit_certificate(&head),
                Step::StoreCandidate {
                    header,
                    needs_offer,
                    keepers,
                    promise_count,
                } => {
                    let events = self.create_event_sender();
                    self.start_step(async move {
                        store_candidate(
                            &context,
                            header,
                            needs_offer,
                            keepers,
                            promise_count,
                            events,
                        )
                        .await
                    });
                }
                Step::ConfirmCandidate {
                    announcement,
                    timestamp,
                    is_upload,
                    earlier_round,
                } => {
                    context.record_candidate(announcement.header, earlier_round.as_deref());
                    let is_own =
                        earlier_round.is_some_and(|round| self.rounds.is_own_round(&round));
                    (self.history.lock()).record_candidate(&announcement.header, is_own);
                    self.start_step(async move {
                        announcement
                            .confirm_intent(&context, timestamp, is_upload)
                            .await?;
                        Ok(Event::Announced {
                            sequence: announcement.header.sequence,
                        })
                    });
                }
                Step::EndTakeover {
                    next_sequence,
                    marked_round,
                } => {
                    if self.update_guarded_sequences(next_sequence, marked_round) {
                        return self.begin_takeover();
                    }
                    let foreign_round = marked_round.filter(|own| !self.rounds.is_own_round(own));
                    (self.preconditions).record_takeover_end(&context, foreign_round);
                    self.cancel_steps();
                    self.history
                        .lock()
                        .finish_takeover(next_sequence, foreign_round.is_some());
                }
                Step::SendMark(plan) => {
                    self.start_step(async move { send_mark(&context, *plan).await })
                }
                Step::Sign {
                    header,
                    is_replacement,
                    has_rival,
                } => {
                    self.history.lock().record_signature(&header);
                    let block = self.blocks.get(&header.sequence);
                    let fragments = match block.map(|own| &own.storage) {
                        Some(BlobStorage::Unsent(blob)) => Fragments::OnRequest(blob.clone()),
                        _ => Fragments::OfHeader(header),
                    };
                    self.steps.push(Box::pin(async move {
                        let vote =
                            certify_header(&context, header, is_replacement, has_rival, fragments);
                        let (certificate, ballot) = vote.await?;
                        Ok((
                            Event::Certified(Box::new(certificate)),
                            Some(Box::new(ballot)),
                        ))
                    }));
                }
                Step::Release(certificate) => {
                    let sequence = certificate
                        .subject
                        .state_header()
                        .map_or(0, |own| own.sequence);
                    if let Some(ballot) = self.ballots.remove(&sequence) {
                        ballot.start_submission(&certificate);
                    }
                    if self.blocks.remove(&sequence).is_some() {
                        self.rounds.record_progress();
                        let certificate = Some(certificate);
                        let answer = || {
                            Ok(Answer {
                                sequence,
                                certificate: certificate.clone(),
                                is_new: true,
                            })
                        };
                        (self.calls)
                            .answer_calls(|call| (call.sequence == Some(sequence)).then(answer));
                    }
                }
            }
        }
    }

    fn handle_event(&mut self, event: Event, ballot: Option<Box<Ballot>>) {
        let is_partial_count = matches!(event, Event::Promised(_) | Event::BlobAbsent { .. });
        // These add up to a takeover's decisions, so they must all be of one epoch (H9).
        if is_partial_count && self.round_epoch != self.context.client.network.epoch() {
            return self.handle_interruption(Interruption::Outdated);
        }
        match &event {
            Event::Promised(_) | Event::Marked | Event::Announced { .. } => {
                self.calls
                    .0
                    .iter_mut()
                    .for_each(|call| call.has_held_round = true);
                self.rounds.record_acceptance();
                if let Event::Announced { sequence } = &event
                    && let Some(block) = self.blocks.get(sequence)
                {
                    self.view_index = self.view_index.max(block.view_index);
                }
                if let Event::Marked = event {
                    self.advanced_at = Instant::now();
                }
            }
            Event::Certified(certificate) => {
                let sequence = certificate.subject.state_header().map(|own| own.sequence);
                self.ballots.extend(sequence.zip(ballot));
            }
            _ => {}
        }
        if !is_partial_count {
            self.previous_wait = None;
        }
        self.chain.handle_event(event);
        self.run_steps();
    }

    fn handle_interruption(&mut self, interruption: Interruption) {
        let (sequence, has_split_locks) =
            (self.chain.next_sequence(), self.chain.has_split_locks());
        let is_pending = !self.chain.is_window_empty() || self.history.lock().has_attempts();
        if let Interruption::UnreadableBlob { sequence, error } = &interruption {
            // Another call for that sequence may have a readable blob.
            (self.calls).fail_calls(error, |call| {
                call.is_sent && call.sequence == Some(*sequence)
            });
            self.calls.refuse_later_calls(Some(*sequence), false);
        }
        self.previous_wait = matches!(interruption, Interruption::Outdated)
            .then(|| create_timeout_error(&self.context, &self.chain))
            .filter(|error| matches!(error, WriteError::PendingUnrecoverable { .. }));
        self.reset_chain();
        match interruption {
            // A call that arrived after the other writer's round still gets a round of its own.
            Interruption::Preempted(round) => {
                let is_contended = self.calls.0.iter().any(|call| call.has_held_round);
                self.rounds
                    .handle_preemption(&self.context, &round, is_contended);
                (self.calls).fail_calls(&WriteError::Preempted, |call| call.has_held_round);
            }
            Interruption::Superseded(head) => self.chain.adopt_head(&head),
            Interruption::Failed(WriteError::Refused {
                reason_code: CONTENDED_REASON_CODE,
                ..
            }) => {
                self.rounds.delay_next_round(&self.context);
                self.calls
                    .fail_calls(&WriteError::Equivocated { sequence }, |_| has_split_locks);
            }
            Interruption::Failed(error) if is_pending => {
                self.calls.fail_calls(&error.mark_pending(), |_| true)
            }
            Interruption::Failed(error) => self.calls.fail_calls(&error, |_| true),
            Interruption::UnreadableBlob { .. } | Interruption::Outdated => {}
            // The next takeover finishes or drops the header.
            Interruption::BlobUnavailable(_) => self.rounds.delay_next_round(&self.context),
        }
    }

    fn start_preparation(&mut self) {
        let running = self.preparation.as_ref().map(|own| own.0);
        if running.is_some_and(|index| self.calls.find_call(index).is_some()) {
            return;
        }
        self.preparation = None;
        // Until the mark, a later writer may still finish the first attempt of a call without a sequence.
        if let Some(call) = self.calls.find_next_call(self.chain.end_sequence())
            && let CallKind::Post(post) = &call.kind
            && !self.lacks_view(call)
            && (self.chain.is_marked() || (self.chain.accepts_blocks() && call.sequence.is_some()))
        {
            let index = call.index;
            match (self.preconditions).check_post(
                &post.precondition,
                &self.chain,
                self.rounds.guarded_sequences,
            ) {
                Ok(true) => {}
                Ok(false) => return,
                Err(error) => return self.calls.fail_call(index, &error),
            }
            if call.sequence.is_none() {
                self.history.lock().apply_reports(call.index);
            }
            let preparation = Preparation {
                context: self.context.clone(),
                history: self.history.clone(),
                window_permits: self.window_permits.clone(),
                call_index: call.index,
                post: post.clone(),
                sequence: call.sequence,
                head: self.chain.head_header().copied(),
                deadline: call.deadline,
            };
            self.preparation = Some((call.index, preparation.prepare_call().boxed()));
        }
    }

    fn handle_preparation(&mut self, result: Result<Prepared, WriteError>) {
        let index = self.preparation.take().map(|own| own.0);
        let end_index = self.calls.get_end_index();
        let Some(call) = index.and_then(|index| self.calls.find_call(index)) else {
            return;
        };
        if let CallKind::Post(post) = &mut call.kind {
            post.reservation = None;
        }
        let error = match result {
            Ok(Prepared::New(mut block, permit)) => {
                let Some(announcement) = self.chain.append_block(block.blob_id, block.state_root)
                else {
                    return;
                };
                let (context, storage) = (self.context.clone(), block.storage.clone());
                let sequence = announcement.header.sequence;
                (call.sequence, self.advanced_at) = (Some(sequence), Instant::now());
                self.history
                    .lock()
                    .record_attempt(announcement.header, call.index);
                (call.is_sent, block.view_index) = (true, end_index);
                self.blocks.insert(sequence, block);
                return self.start_step(async move {
                    match storage {
                        BlobStorage::Unsent(blob) => {
                            announcement.prepare_intent(&context, blob, permit).await
                        }
                        BlobStorage::Certified(own) => {
                            announcement.announce_state(&context, own, permit).await
                        }
                    }
                    .map(|()| Event::Announced { sequence })
                });
            }
            Ok(Prepared::Repeated(_)) if call.index >= self.view_index => {
                return call.needs_view = true;
            }
            Ok(Prepared::Repeated(FirstAttempt::Certain { sequence })) => {
                return call.sequence = Some(sequence);
            }
            // The equal state may be this call's own, and a final error would deny that.
            Ok(Prepared::Repeated(_)) if call.is_sent => WriteError::Preempted,
            Ok(Prepared::Repeated(FirstAttempt::Possible { sequence })) => {
                WriteError::SequenceRequired {
                    equal_sequence: sequence,
                    next_sequence: self.chain.end_sequence(),
                }
            }
            Err(error) => error,
        };
        let index = call.index;
        self.calls.fail_call(index, &error);
    }
}

/// Names what the chain waits for, which every call then waits for too.
fn create_timeout_error(context: &Context, chain: &Chain) -> WriteError {
    let stalled = context.find_stalled_request();
    let stalled = stalled.as_ref().map(|collector| collector.lock());
    let lacks_blob = (stalled.as_ref()).is_none_or(|own| !own.list_without_fragment().is_empty());
    let error = stalled.map(|collector| collector.create_error());
    match chain
        .get_awaited_candidate()
        .filter(|_| lacks_blob && chain.is_window_empty())
    {
        Some(header) => WriteError::PendingUnrecoverable {
            header: Box::new(*header),
            cause: ReadError::Unavailable {
                cause: error.map_or("too few validators deliver it".to_owned(), |own| {
                    own.to_string()
                }),
            },
        },
        None => error.unwrap_or(WriteError::Timeout {
            stage: "the app's earlier state posts",
        }),
    }
}
