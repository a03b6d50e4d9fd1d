//! What each honest validator has answered to the apps' writers, and what it must remember (S18).

use super::ledger::Finding;
use certda_core::{
    AppId, Intent, Request, Response, RoundPromise, StateHeader, Timestamp, ValidatorIndex,
    WriterRound,
};
use std::collections::BTreeMap;

/// What one validator has acknowledged for one app.
#[derive(Clone, Default)]
pub(super) struct Acknowledged {
    round: Option<WriterRound>,
    mark_round: Option<WriterRound>,
    /// The highest intent at each sequence.
    intents: BTreeMap<u64, Intent>,
    /// The headers of the prepared intents in its last promise.
    prepared_headers: Vec<StateHeader>,
}

#[derive(Default)]
pub(super) struct Acceptors(BTreeMap<(ValidatorIndex, AppId), Acknowledged>);

/// The round that a writer's request belongs to.
pub(super) fn get_round(request: &Request) -> Option<WriterRound> {
    match request {
        Request::PromiseRound(round) => Some(*round),
        Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) => Some(intent.round),
        Request::AcceptMark { mark, .. } => Some(mark.round),
        _ => None,
    }
}

/// Not the product's function, so that a mistake in it cannot change the check.
fn get_rank(intent: &Intent) -> (WriterRound, bool, Option<Timestamp>) {
    (intent.round, intent.is_confirmed(), intent.get_timestamp())
}

pub(super) fn is_acknowledgement(response: &Response) -> bool {
    matches!(response, Response::Done | Response::RoundPromise(_))
}

impl Acceptors {
    pub fn get_acknowledged(&self, validator: ValidatorIndex, app_id: AppId) -> Acknowledged {
        (self.0.get(&(validator, app_id)).cloned()).unwrap_or_default()
    }

    /// The validators whose last promise has a prepared intent of `header`.
    pub fn list_intent_reporters(&self, header: &StateHeader) -> Vec<ValidatorIndex> {
        let reporters = (self.0.iter()).filter(|(_, own)| own.prepared_headers.contains(header));
        reporters.map(|((validator, _), _)| *validator).collect()
    }

    pub fn add_acknowledgement(
        &mut self,
        validator: ValidatorIndex,
        request: &Request,
        response: &Response,
    ) {
        let Some(round) = get_round(request) else {
            return;
        };
        let acknowledged = self.0.entry((validator, round.app_id)).or_default();
        if let Response::RoundPromise(promise) = response {
            let prepared = (promise.intents.accepted.iter()).filter(|own| !own.is_confirmed());
            acknowledged.prepared_headers = prepared.map(|own| own.header).collect();
        }
        match request {
            // An intent for the head is acknowledged, and neither it nor its round is stored.
            Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) => {
                let held = acknowledged.intents.entry(intent.header.sequence);
                let held = held.or_insert_with(|| Intent::clone(intent));
                if get_rank(held) < get_rank(intent) {
                    *held = Intent::clone(intent);
                }
                return;
            }
            Request::AcceptMark { .. } => {
                acknowledged.mark_round = acknowledged.mark_round.max(Some(round));
            }
            _ => {}
        }
        acknowledged.round = acknowledged.round.max(Some(round));
    }
}

impl Acknowledged {
    /// A validator may omit a prepared intent once its fragment is gone.
    pub fn remove_expired_intents(&mut self, may_be_expired: impl Fn(Timestamp) -> bool) {
        (self.intents).retain(|_, intent| {
            intent.is_confirmed() || !intent.get_timestamp().is_some_and(&may_be_expired)
        });
    }

    /// `self` dates from before the request of `round` arrived at a validator with an intact disk.
    pub fn check_response(&self, round: WriterRound, response: &Response) -> Result<(), Finding> {
        if self.round > Some(round) {
            let detail = format!("it accepted {round:?} after {:?}", self.round);
            return Err(("answer_to_stale_round", detail));
        }
        match response {
            Response::RoundPromise(promise) => self.check_promise(promise),
            _ => Ok(()),
        }
    }

    fn check_promise(&self, promise: &RoundPromise) -> Result<(), Finding> {
        let mark_round = promise.intents.mark.map(|mark| mark.round);
        if mark_round < self.mark_round {
            let detail = format!("{promise:?} omits the mark of {:?}", self.mark_round);
            return Err(("forgotten_intent", detail));
        }
        let is_forgotten = |intent: &&Intent| {
            let reported = promise.intents.get_at_sequence(intent.header.sequence);
            mark_round <= Some(intent.round) && reported.map(get_rank) < Some(get_rank(intent))
        };
        let above_head = self.intents.range(get_next_sequence(promise)..);
        match above_head.map(|(_, intent)| intent).find(is_forgotten) {
            Some(intent) => Err(("forgotten_intent", format!("{promise:?} omits {intent:?}"))),
            None => Ok(()),
        }
    }
}

pub(super) fn get_next_sequence(promise: &RoundPromise) -> u64 {
    let header = (promise.head.as_ref()).and_then(|head| head.subject.state_header());
    header.map_or(0, |header| header.sequence + 1)
}
