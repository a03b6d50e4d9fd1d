//! Has a quorum accept the intent for each header in the window, before the header is signed (S18).

use super::WriteError;
use super::chain::{Chain, Entry, Progress};
use super::quorum_call::{CallEvent, QuorumCall};
use super::round::{NO_INTENTS, Promises, verify_head};
use super::vote_request::VoteRequests;
use certda_core::{Certificate, Intent, Refusal, Request, StateHeader, Verified, WriterRound};
use certda_net::JobClass;
use tokio::time::{Instant, timeout_at};

pub(super) enum IntentOutcome {
    Accepted,
    /// Another writer has taken this round.
    Preempted(WriterRound),
    /// This head covers the intent's sequence.
    Certified(Box<Verified<Certificate>>),
}

pub(super) type IntentResult = (StateHeader, VoteRequests, Result<IntentOutcome, WriteError>);

/// One verified refusal is enough, because the quorum may need the validator that gives it.
async fn collect_acceptances(
    call: &mut QuorumCall,
    round: WriterRound,
    sequence: u64,
) -> Result<IntentOutcome, WriteError> {
    let (client, app_id) = (call.context.client.clone(), call.context.app_id);
    loop {
        match call.receive_event().await? {
            CallEvent::Quorum(_) => return Ok(IntentOutcome::Accepted),
            CallEvent::Refusal(Refusal::StaleRound { promised })
                if *promised > round && promised.is_signed_by(app_id, client.network.id()) =>
            {
                return Ok(IntentOutcome::Preempted(*promised));
            }
            CallEvent::Refusal(Refusal::SequenceCertified { head }) => {
                let network = client.network.clone();
                let verify = move || verify_head(&network, app_id, *head, sequence);
                if let Some(head) = client.environment.run_job(JobClass::Compute, verify).await {
                    return Ok(IntentOutcome::Certified(Box::new(head)));
                }
            }
            CallEvent::Refusal(_) => {}
        }
    }
}

impl Chain {
    pub fn has_intent(&self, header: &StateHeader) -> bool {
        (self.intents.get_at_sequence(header.sequence)).is_some_and(|own| own.header == *header)
    }

    /// The index of the first unsent entry, once it is logged and its blob is stored. It waits behind
    /// a replacement, and a header with a known rival waits for recovery to choose it.
    fn find_sendable_entry(&mut self) -> Option<usize> {
        let mut entries = self.window.iter();
        let index = entries.position(|entry| matches!(entry.progress, Progress::Unsent))?;
        let entry = &self.window[index];
        let is_chosen = index == 0 && self.contention.is_resolved;
        let is_sendable = entry.is_logged
            && (self.window.range(..index)).all(|earlier| earlier.denials.is_none())
            && (is_chosen || !self.has_rival(&entry.header));
        (is_sendable && self.check_blob_storage(index)).then_some(index)
    }

    /// Sends the next intent that is due. Even a writer that sends none otherwise announces a
    /// replacement, and overwrites an earlier writer's intent.
    pub fn send_next_intent(&mut self) -> Option<impl Future<Output = IntentResult> + use<>> {
        let round = self.get_current_round()?;
        let index = loop {
            let index = self.find_sendable_entry()?;
            let entry = &mut self.window[index];
            let has_intent = self
                .intents
                .get_at_sequence(entry.header.sequence)
                .is_some();
            if round.replacement_end != NO_INTENTS || entry.denials.is_some() || has_intent {
                break index;
            }
            entry.progress = Progress::Announced;
        };
        let Entry {
            header,
            ref denials,
            ..
        } = self.window[index];
        let network_id = self.context.client.network.id();
        let intent = Intent::sign(
            &self.context.key,
            network_id,
            round,
            header,
            denials.clone(),
        );
        let earlier = self.intents.get_at_sequence(header.sequence);
        if earlier.is_some_and(|earlier| earlier.round == round && *earlier != intent) {
            self.is_round_used_up = true;
            return None;
        }
        self.intents.insert_intent(&intent);
        let mut call = QuorumCall::start(&self.context, Request::AcceptIntent(Box::new(intent)));
        self.window[index].progress = Progress::Announcing(call.requests.clone());
        Some(async move {
            let result = collect_acceptances(&mut call, round, header.sequence).await;
            (header, call.requests, result)
        })
    }

    /// Before `synchronize` reports the next sequence as free, cancels the intents from there on, which
    /// a later writer would otherwise finish. Any known header there has been denied. Returns whether
    /// recovery must choose again.
    pub async fn cancel_unseen_intent(&mut self, deadline: Instant) -> Result<bool, WriteError> {
        let is_due = self.may_have_unseen_intent
            && self.confirmed_at.is_some()
            && self.window.is_empty()
            && (self.find_next_call()).is_some_and(|call| call.content.is_none());
        let Some(round) = self.get_current_round().filter(|_| is_due) else {
            return Ok(false);
        };
        let sequence = self.next_sequence();
        let network_id = self.context.client.network.id();
        let intent = Intent::sign_cancellation(&self.context.key, network_id, round, sequence);
        self.is_round_used_up = true;
        let mut call = QuorumCall::start(&self.context, Request::AcceptIntent(Box::new(intent)));
        let outcome = timeout_at(deadline, collect_acceptances(&mut call, round, sequence)).await;
        match outcome.map_err(|_| call.requests.create_error(None))?? {
            IntentOutcome::Accepted => {
                self.may_have_unseen_intent = false;
                self.take_round(Promises::default(), deadline).await?;
            }
            IntentOutcome::Preempted(round) => self.intents.raise_round(round),
            IntentOutcome::Certified(head) => self.reported_head = Some(*head),
        }
        Ok(true)
    }

    pub fn handle_intent_result(
        &mut self,
        (header, requests, result): IntentResult,
    ) -> Result<(), WriteError> {
        let Some(entry) = self.window.iter_mut().find(|entry| entry.header == header) else {
            return Ok(());
        };
        match result {
            Ok(IntentOutcome::Accepted) => entry.progress = Progress::Announced,
            Ok(IntentOutcome::Preempted(round)) => self.intents.raise_round(round),
            Ok(IntentOutcome::Certified(head)) => {
                (self.reported_head, self.confirmed_at) = (Some(*head), None);
            }
            Err(error) => return self.handle_refusal(header, &requests, error),
        }
        Ok(())
    }
}
