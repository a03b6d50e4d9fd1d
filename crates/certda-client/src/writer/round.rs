//! Takes a round above those of the app's earlier writers, and learns their intents (S18).
//!
//! A quorum's promises include the intent of every header that was signed after one, so the writer
//! needs nothing from its log to avoid a rival. See journal/intents.md.

use super::WriteError;
use super::chain::Chain;
use super::context::Context;
use super::quorum_call::{CallEvent, QuorumCall};
use certda_core::{
    AppId, Certificate, Intents, Network, Request, Response, RoundPromise, StateHeader,
    StateProposal, Verified, WriterRound,
};
use certda_net::JobClass;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

/// The `replacement_end` of a writer that sends no intents.
pub(super) const NO_INTENTS: u64 = u64::MAX;

/// What a quorum's promises prove.
#[derive(Default)]
pub(super) struct Promises {
    head: Option<Verified<Certificate>>,
    intents: Intents,
    /// The validators of an earlier release among the quorum. With any, intents may be missing.
    earlier_release_count: usize,
}

/// `certificate`, if it is valid for a state of `app_id` at `min_sequence` or above.
pub(super) fn verify_head(
    network: &Network,
    app_id: AppId,
    certificate: Certificate,
    min_sequence: u64,
) -> Option<Verified<Certificate>> {
    let header = certificate.subject.state_header()?;
    (header.app_id == app_id && header.sequence >= min_sequence).then_some(())?;
    certificate.verify(network).ok()
}

impl Promises {
    /// Whether the head or one of `locks` was signed without an intent. A writer of an earlier
    /// release takes no round, so nothing else shows it.
    fn has_header_without_intent(&self, locks: &[StateProposal]) -> bool {
        let head = (self.head.as_ref()).and_then(|head| head.subject.state_header());
        let is_above_head =
            |header: &&StateHeader| head.is_none_or(|head| head.sequence < header.sequence);
        let locked = locks.iter().map(StateProposal::header);
        locked.filter(is_above_head).chain(head).any(|header| {
            (self.intents.get_at_sequence(header.sequence)).is_none_or(|own| own.header != *header)
        })
    }

    /// Ignores what follows a forged intent, so that a liar costs few failed checks.
    fn merge_promise(&mut self, network: &Network, app_id: AppId, promise: RoundPromise) {
        let (RoundPromise { head, intents }, own) = (promise, &mut self.intents);
        let header = (self.head.as_ref()).and_then(|head| head.subject.state_header());
        let next_sequence = header.map_or(0, |header| header.sequence.saturating_add(1));
        let head = head.and_then(|head| verify_head(network, app_id, head, next_sequence));
        self.head = head.or(self.head.take());
        if let Some(round) = intents.round.filter(|round| own.round < Some(*round))
            && round.is_signed_by(app_id, network.id())
        {
            own.raise_round(round);
        }
        for intent in &intents.accepted {
            if own.is_new_intent(intent) {
                if !intent.is_signed_by(app_id, network.id(), own.round) {
                    return;
                }
                own.insert_intent(intent);
            }
        }
    }
}

/// Without `round`, only reads the earlier promises. `head` is the highest one known.
pub(super) async fn collect_promises(
    context: &Arc<Context>,
    round: Option<WriterRound>,
    head: Option<Verified<Certificate>>,
    deadline: Instant,
) -> Result<Promises, WriteError> {
    let (network, app_id) = (context.client.network.clone(), context.app_id);
    let mut call = QuorumCall::start(context, Request::PromiseRound { app_id, round });
    let responses = loop {
        let event = timeout_at(deadline, call.receive_event()).await;
        if let CallEvent::Quorum(responses) =
            event.map_err(|_| call.requests.create_error(None))??
        {
            break responses;
        }
    };
    let merge_responses = move || {
        let mut promises = Promises {
            head,
            ..Promises::default()
        };
        for response in responses {
            promises.earlier_release_count += usize::from(response.is_none());
            if let Some(Response::RoundPromise(promise)) = response {
                promises.merge_promise(&network, app_id, *promise);
            }
        }
        promises
    };
    let environment = &context.client.environment;
    Ok(environment
        .run_job(JobClass::Compute, merge_responses)
        .await)
}

impl Chain {
    /// The writer's round, if no higher one is known and it has announced the writer's mode.
    pub fn get_current_round(&self) -> Option<WriterRound> {
        self.round.filter(|round| {
            self.intents.round == Some(*round)
                && !self.is_round_used_up
                && (round.replacement_end == NO_INTENTS) == self.context.is_single_round_trip()
        })
    }

    /// Takes a new round, unless `promises` confirm the current one.
    pub async fn take_round(
        &mut self,
        mut promises: Promises,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        self.intents.round = self.intents.round.max(promises.intents.round);
        while self.get_current_round().is_none() {
            // Only without an earlier writer's word do the log and the view decide on replacements.
            let inherited_end = (self.intents.round)
                .filter(|highest| {
                    Some(*highest) != self.round && promises.earlier_release_count == 0
                })
                .map(|highest| highest.replacement_end)
                .filter(|end| *end != NO_INTENTS)
                .map(
                    |end| match promises.has_header_without_intent(&self.locks) {
                        true => end.max(self.replacement_end),
                        false => end,
                    },
                );
            self.previous_round = self.intents.round;
            self.may_have_unseen_intent |= self.previous_round != self.round;
            let round = self.sign_next_round(inherited_end.unwrap_or(self.replacement_end));
            let head = self.head.clone();
            promises = collect_promises(&self.context, Some(round), head, deadline).await?;
            self.intents.round = promises.intents.round.max(Some(round));
            if self.intents.round == Some(round) {
                self.adopt_head(promises.head.take(), deadline).await?;
                self.begin_round(round, std::mem::take(&mut promises), inherited_end);
            }
        }
        Ok(())
    }

    fn sign_next_round(&self, replacement_end: u64) -> WriterRound {
        let (context, client) = (&self.context, &self.context.client);
        let number = (self.intents.round).map_or(0, |highest| highest.number.saturating_add(1));
        let replacement_end = match context.is_single_round_trip() {
            true => NO_INTENTS,
            false => replacement_end.min(NO_INTENTS - 1),
        };
        let seed = client.environment.generate_seed();
        let nonce = std::array::from_fn(|index| seed[index]);
        WriterRound::sign(
            &context.key,
            client.network.id(),
            number,
            replacement_end,
            nonce,
        )
    }

    fn begin_round(&mut self, round: WriterRound, promises: Promises, inherited_end: Option<u64>) {
        (self.round, self.is_round_used_up) = (Some(round), false);
        self.intents.accepted = promises.intents.accepted;
        let head_header = self.head_header().copied();
        // The acceptors of a cancelled replacement refuse its rivals until an intent overwrites it.
        let mut min_replacement_end = (self.intents.accepted.iter())
            .rfind(|intent| intent.denials.is_some())
            .map_or(0, |intent| intent.header.sequence.saturating_add(1));
        // If that replacement's blob is lost, the app may post the replaced header again. The intents
        // after it, which `retain_chain` drops, may then be its signed successors.
        while min_replacement_end > self.next_sequence()
            && min_replacement_end < NO_INTENTS
            && self.intents.get_at_sequence(min_replacement_end).is_some()
        {
            min_replacement_end += 1;
        }
        min_replacement_end = min_replacement_end.max(self.intents.remove_cancelled());
        self.intents.retain_chain(head_header.as_ref());
        if (self.intents.accepted.iter()).any(|intent| !self.has_entry(&intent.header)) {
            self.context.unreturned.lock().mark_returns_unknown();
        }
        // This quorum may lack a cancellation. No lock is visible, so denials can replace the intents.
        if promises.earlier_release_count > self.context.thresholds().max_faulty()
            && self.locks.is_empty()
            && self.window.is_empty()
            && let Some(last) = self.intents.accepted.drain(..).next_back()
        {
            min_replacement_end = min_replacement_end.max(last.header.sequence.saturating_add(1));
        }
        self.replacement_end =
            min_replacement_end.max(inherited_end.unwrap_or(self.replacement_end));
    }
}
