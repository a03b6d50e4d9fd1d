//! The chain's task. It prepares, logs and disperses consecutive headers at the same time, and
//! returns their certificates in order. See journal/writer-window.md.

use super::WriteError;
use super::blob_storage::BlobStorage;
use super::chain::{Chain, Progress, WINDOW_LENGTH};
use super::dispersal::{CONTENDED_REASON_CODE, Dispersal};
use super::log::LOG_STAGE;
use super::preparation::Preparation;
use super::replacement::store_on_quorum;
use super::state_post::Call;
use super::vote_request::VoteRequests;
use certda_core::{Certificate, Refusal, StateHeader, Subject, Verified};
use futures::StreamExt;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use futures::stream::FuturesUnordered;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

/// How long a call waits for the call with the sequence that the window needs next.
const GAP_TIMEOUT: Duration = Duration::from_secs(2);

type DispersalResult = (Dispersal, Result<Verified<Certificate>, WriteError>);

fn create_predecessor_error(sequence: u64) -> WriteError {
    let cause = format!("the post of sequence {sequence} is delayed or awaits its retry");
    WriteError::Overloaded { cause }
}

impl Chain {
    /// Never returns, and may be dropped at any point.
    pub async fn serve_calls(&mut self) {
        loop {
            self.receive_calls();
            let Some(deadline) = self.calls.iter().map(|call| call.deadline).min() else {
                let mut changes = self.queue.state.subscribe();
                let _ = changes.wait_for(|state| !state.new_calls.is_empty()).await;
                continue;
            };
            if let Err(error) = self.recover_chain(deadline).await {
                self.receive_calls();
                self.answer_calls();
                // Otherwise each attempt would have only the interval between two calls.
                let half_timeout = sleep(self.context.client.timeout / 2).deadline();
                let deadline = deadline.max(half_timeout);
                self.fail_calls(&error, |call| call.deadline <= deadline);
            } else if let Err(error) = self.run_pipeline().await {
                self.fail_calls(&error, |_| true);
            }
            self.suspend_entries();
        }
    }

    /// Returns when recovery is due, or with an error that concerns every call.
    async fn run_pipeline(&mut self) -> Result<(), WriteError> {
        let mut changes = self.queue.state.subscribe();
        let permit_count = usize::try_from(WINDOW_LENGTH).unwrap_or(usize::MAX);
        let window_permits = Arc::new(Semaphore::new(permit_count));
        let mut preparation: Option<Preparation> = None;
        let mut log_write: Option<BoxFuture<'static, _>> = None;
        let mut dispersals = FuturesUnordered::new();
        let mut blob_dispersals = FuturesUnordered::new();
        let mut intents = FuturesUnordered::new();
        let mut appended_at = None;
        loop {
            intents.extend(std::iter::from_fn(|| self.send_next_intent()));
            while let Some(mut dispersal) = self.create_next_dispersal() {
                // The first requests are queued here, so that each validator gets them in order.
                dispersal.send_due_requests().await;
                dispersals.push(async move {
                    let result = dispersal.collect_quorum(None).await;
                    if let (Ok(certificate), Some(_)) = (&result, &dispersal.denials) {
                        store_on_quorum(&dispersal.context, certificate).await;
                    }
                    (dispersal, result)
                });
            }
            while let Some((header, mut dispersal)) = self.create_next_blob_dispersal() {
                dispersal.send_due_requests().await;
                blob_dispersals.push(async move {
                    let result = dispersal.collect_answers(None).await;
                    (header, dispersal, result)
                });
            }
            if log_write.is_none() && self.window.iter().any(|entry| !entry.is_logged) {
                log_write = Some(self.write_log().boxed());
            }
            self.receive_calls();
            self.answer_calls();
            self.answer_synchronizations();
            let has_call = |id| self.calls.iter().any(|call| call.id.ptr_eq(id));
            if !(preparation.as_ref()).is_some_and(|running| has_call(&running.call_id)) {
                preparation = None;
            }
            let wake_at = self.expire_calls(preparation.as_ref(), appended_at);
            if self.is_recovery_due() {
                return Ok(());
            }
            preparation = preparation.or_else(|| self.start_preparation(&window_permits));
            let prepared = preparation.as_mut().map(|running| &mut running.result);
            tokio::select! {
                biased;
                Some(result) = dispersals.next() => self.handle_dispersal_result(result)?,
                Some(result) = intents.next() => self.handle_intent_result(result)?,
                Some((header, dispersal, result)) = blob_dispersals.next() => {
                    self.handle_blob_result(&header, dispersal, result)?;
                }
                Some(result) = OptionFuture::from(log_write.as_mut()) => {
                    self.handle_log_result(result)?;
                    log_write = None;
                }
                Some(result) = OptionFuture::from(prepared) => {
                    let call_id = preparation.take().map(|ended| ended.call_id).unwrap_or_default();
                    match result {
                        Ok(prepared) => {
                            self.handle_prepared_call(call_id, prepared);
                            appended_at = Some(Instant::now());
                        }
                        Err(error) => self.handle_failed_preparation(&call_id, error),
                    }
                }
                _ = changes.changed() => {}
                Some(()) = OptionFuture::from(wake_at.map(sleep_until)) => {}
            }
        }
    }

    /// Signs the first unsigned entry, once it is announced.
    fn create_next_dispersal(&mut self) -> Option<Dispersal> {
        let index = (self.window.iter()).position(|entry| {
            !matches!(
                entry.progress,
                Progress::InFlight(_) | Progress::Certified(_)
            )
        })?;
        if !matches!(self.window[index].progress, Progress::Announced)
            || !self.check_blob_storage(index)
        {
            return None;
        }
        let upload = self.window[index].take_upload();
        let entry = &self.window[index];
        let (subject, blob) = (Subject::State(entry.header), entry.blob.clone());
        let dispersal = Dispersal::new(&self.context, subject, blob, upload, entry.denials.clone());
        self.window[index].progress = Progress::InFlight(dispersal.requests.clone());
        Some(dispersal)
    }

    fn handle_dispersal_result(
        &mut self,
        (dispersal, result): DispersalResult,
    ) -> Result<(), WriteError> {
        let mut entries = self.window.iter_mut();
        let Some(entry) = entries.find(|entry| Subject::State(entry.header) == dispersal.subject)
        else {
            return Ok(());
        };
        match result {
            Ok(certificate) => {
                if let Some((permit, _)) = &entry.permits {
                    permit.record_certificate();
                }
                entry.record_block_latency(&self.context);
                entry.progress = Progress::Certified(Box::new((dispersal, certificate)));
                self.confirmed_at = Some(Instant::now());
                self.release_certified_entries();
            }
            Err(error) => {
                let header = entry.header;
                return self.handle_refusal(header, &dispersal.requests, error);
            }
        }
        Ok(())
    }

    /// Leaves `header` to recovery if validators hold another one, or have completed this one and a
    /// later one themselves.
    pub fn handle_refusal(
        &mut self,
        header: StateHeader,
        requests: &VoteRequests,
        error: WriteError,
    ) -> Result<(), WriteError> {
        if !matches!(
            error,
            WriteError::Refused {
                reason_code: CONTENDED_REASON_CODE,
                ..
            }
        ) {
            return Err(error.mark_pending());
        }
        if requests.has_honest_refusal(|refusal| matches!(refusal, Refusal::Locked { .. })) {
            self.contention.refused_headers.insert(header);
        }
        self.confirmed_at = None;
        Ok(())
    }

    /// `synchronize` takes its turn like a post, and then waits for an empty window and a new view.
    fn answer_synchronizations(&mut self) {
        while self.window.is_empty()
            && !self.is_recovery_due()
            && let Some(call) = self.find_next_call().filter(|call| call.content.is_none())
        {
            if !call.has_current_view || self.may_have_unseen_intent {
                self.confirmed_at = None;
                return;
            }
            let call_id = call.id.clone();
            for call in self.take_calls(|call| call.id.ptr_eq(&call_id)) {
                let _ = call.answer.send(Ok((self.next_sequence(), None)));
            }
        }
    }

    /// Fails the calls whose time is up, and returns when that of the next one is. The call in
    /// `preparation` reports its own timeout.
    fn expire_calls(
        &mut self,
        preparation: Option<&Preparation>,
        appended_at: Option<Instant>,
    ) -> Option<Instant> {
        let (now, next_sequence) = (Instant::now(), self.end_sequence());
        // Recovery takes over the headers of a lost window one at a time.
        let last_header = self.window.back().map(|entry| &entry.header);
        let has_locked_successor = last_header.is_some()
            && (self.list_known_headers()).any(|header| header.is_successor_of(last_header));
        let has_gap =
            self.find_next_call().is_none() && !self.is_recovery_due() && !has_locked_successor;
        let is_after_gap = move |call: &Call| has_gap && call.sequence > Some(next_sequence);
        // Beyond this, more than a window of calls is missing, so an append does not extend the wait.
        let max_sequence = (next_sequence.saturating_add(WINDOW_LENGTH))
            .saturating_add(u64::try_from(self.calls.len()).unwrap_or(u64::MAX));
        let get_expiry = |call: &Call| {
            if preparation.is_some_and(|running| running.call_id.ptr_eq(&call.id)) {
                return None;
            }
            if !is_after_gap(call) {
                return Some(call.deadline);
            }
            let appended_at = appended_at.filter(|_| call.sequence <= Some(max_sequence));
            let waiting_since = call.arrived_at.max(appended_at.unwrap_or(call.arrived_at));
            let timeout = GAP_TIMEOUT.min((call.deadline - call.arrived_at) / 2);
            Some(call.deadline.min(waiting_since + timeout))
        };
        let is_expired = |call: &Call| get_expiry(call).is_some_and(|expiry| expiry <= now);
        // A call that reaches its deadline has timed out, and has no time left to read the head.
        let is_gap_expired = |call: &Call| is_after_gap(call) && call.deadline > now;
        let is_post_expected = self.context.expected_posts.is_expected(next_sequence);
        let is_gap = |call: &Call| {
            is_gap_expired(call) && (!is_post_expected || call.sequence > Some(max_sequence))
        };
        // Another copy of the app may have filled the gap.
        let needs_view = |call: &Call| is_gap(call) && !call.has_current_view;
        let mut calls = self.calls.iter();
        if self.window.is_empty() && calls.any(|call| is_expired(call) && needs_view(call)) {
            self.confirmed_at = None;
            return None;
        }
        let expired_calls = self.take_calls(is_expired);
        let timed_out_sequence = (expired_calls.iter())
            .filter_map(|call| call.sequence.filter(|_| !is_gap_expired(call)))
            .filter(|sequence| *sequence >= next_sequence)
            .min();
        for call in expired_calls {
            let error = match call.sequence.filter(|_| is_gap_expired(&call)) {
                Some(sequence) if is_gap(&call) => WriteError::SequenceGap {
                    sequence,
                    next_sequence,
                },
                // Waiting longer would hold memory that the missing post may need.
                Some(_) => create_predecessor_error(next_sequence),
                None => self.create_timeout_error(),
            };
            let _ = call.answer.send(Err(error));
        }
        self.refuse_later_calls(timed_out_sequence);
        self.calls.iter().filter_map(get_expiry).min()
    }

    /// Ends the calls that wait for `failed_sequence`, so that their retries arrive together. If each
    /// failed in its turn, the chain would advance only at the rate of their first arrivals.
    pub fn refuse_later_calls(&mut self, failed_sequence: Option<u64>) {
        if let Some(sequence) = failed_sequence
            && self
                .calls
                .iter()
                .all(|call| call.sequence != failed_sequence)
        {
            let error = create_predecessor_error(sequence);
            self.fail_calls(&error, |call| call.sequence > failed_sequence);
        }
    }

    /// Names what the first entry waits for, which every call then waits for too.
    fn create_timeout_error(&self) -> WriteError {
        let stage = match (self.window.front()).map(|entry| (&entry.progress, &entry.storage)) {
            Some(
                (Progress::Announcing(requests) | Progress::InFlight(requests), _)
                | (_, BlobStorage::InFlight(requests)),
            ) => {
                return requests.create_error(None);
            }
            Some(_) => LOG_STAGE,
            None => "the app's earlier state posts",
        };
        WriteError::Timeout { stage }
    }
}
