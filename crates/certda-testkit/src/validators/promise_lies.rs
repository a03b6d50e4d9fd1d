//! Promises every round, and omits, replays or forges the intents, the mark, the locks and the head.
//! Peers that catch up get the same intents and marks.

use super::{ByzantineValidator, Exchange};
use crate::forgery::{forge_certificate, forge_header, forge_lock};
use certda_core::{
    AppId, Intent, IntentKind, Intents, Lock, LockKind, Locks, Mark, Request, Response,
    RoundPromise, StateHeader, Subject,
};
use std::collections::{BTreeMap, VecDeque};

/// Of each app.
const REPLAYED_ITEM_COUNT: usize = 64;
const VARIANT_COUNT: u8 = 14;

/// What the real validator has promised, and the intents that it was sent, even those that it refused.
#[derive(Default)]
pub(super) struct ReplayedItems {
    promises: VecDeque<RoundPromise>,
    intents: VecDeque<Intent>,
}

fn push_item<T>(items: &mut VecDeque<T>, item: T) {
    items.truncate(REPLAYED_ITEM_COUNT - 1);
    items.push_front(item);
}

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let mut response = exchange.honest_response.await;
    match (exchange.request, &mut response) {
        (Request::Prepare { intent, .. } | Request::ConfirmIntent(intent), _) => {
            let mut items = adversary.replayed_items.lock();
            let items = items.entry(intent.header.app_id).or_default();
            push_item(&mut items.intents, *intent);
            return Response::Done;
        }
        (Request::PromiseRound(round), response) => {
            let mut promise = match response {
                Response::RoundPromise(promise) => RoundPromise::clone(promise),
                _ => RoundPromise::default(),
            };
            promise.intents.round = Some(round);
            let promise = falsify_promise(adversary, round.app_id, promise);
            return Response::RoundPromise(Box::new(promise));
        }
        (Request::GetIntents { app_id }, Response::RoundPromise(report)) => {
            **report = falsify_promise(adversary, app_id, RoundPromise::clone(report));
        }
        (
            _,
            Response::AppsWithIntents {
                page,
                intents,
                upgraded_at,
                ..
            },
        ) => {
            *upgraded_at = certda_core::Timestamp(u64::MAX);
            for ((app_id, state), intents) in page.apps.0.iter_mut().zip(&mut intents.0) {
                let promise = RoundPromise {
                    intents: intents.clone(),
                    ..state.create_round_promise()
                };
                *intents = falsify_promise(adversary, *app_id, promise).intents;
            }
        }
        _ => {}
    }
    response
}

fn falsify_promise(
    adversary: &ByzantineValidator,
    app_id: AppId,
    mut promise: RoundPromise,
) -> RoundPromise {
    let (client, seed) = (&adversary.client, adversary.generate_seed());
    let (network, now) = (&client.network.get_latest(), client.environment.now());
    let mut items = adversary.replayed_items.lock();
    let items = items.entry(app_id).or_default();
    push_item(&mut items.promises, promise.clone());
    let earlier = items.promises[usize::from(seed[0]) % items.promises.len()].clone();
    let head_header = (promise.head.as_ref()).and_then(|head| head.subject.state_header());
    let header = forge_header(app_id, head_header, seed);
    let intents = &mut promise.intents;
    match adversary.select_variant(VARIANT_COUNT) {
        0 => promise = RoundPromise::default(),
        1 => intents.accepted.clear(),
        2 => intents.mark = None,
        3 => promise.locks = Locks::EMPTY,
        // The mark's next sequence is then above the head.
        4 => promise.head = None,
        5 => promise = earlier,
        6 => (intents.accepted, promise.locks) = (earlier.intents.accepted, earlier.locks),
        7 => intents.mark = earlier.intents.mark,
        8 => intents.accepted = select_replayed_intents(items, seed),
        9 => intents.accepted.iter_mut().for_each(confirm_intent),
        10 => forge_intent(intents, items, header),
        11 => intents.mark = forge_mark(intents, header.sequence),
        12 => {
            promise.locks = Locks::from_iter([Lock {
                proposal: forge_lock(network, header, now).into(),
                kind: LockKind::Own,
            }]);
        }
        _ => promise.head = Some(forge_certificate(network, Subject::State(header), now)),
    }
    promise
}

/// One validly signed intent for each sequence, of any round.
fn select_replayed_intents(items: &ReplayedItems, seed: [u8; 32]) -> Vec<Intent> {
    let mut intents = Vec::from_iter(items.intents.iter().cloned());
    fastrand::Rng::with_seed(seed[1].into()).shuffle(&mut intents);
    let by_sequence = intents.into_iter().map(|own| (own.header.sequence, own));
    BTreeMap::from_iter(by_sequence).into_values().collect()
}

/// Keeps the signature of the prepared intent.
fn confirm_intent(intent: &mut Intent) {
    intent.kind = IntentKind::Confirmed {
        timestamp: intent.get_timestamp().unwrap_or_default(),
        is_replacement: intent.is_replacement(),
    };
}

/// Outranks every real intent.
fn forge_intent(intents: &mut Intents, items: &ReplayedItems, header: StateHeader) {
    if let (Some(round), Some(real)) = (intents.round, items.intents.front()) {
        let mut intent = Intent {
            round,
            header,
            ..real.clone()
        };
        confirm_intent(&mut intent);
        intents.accepted = vec![intent];
    }
}

/// Would drop every intent of an earlier round.
fn forge_mark(intents: &Intents, next_sequence: u64) -> Option<Mark> {
    intents.round.map(|round| Mark {
        round,
        next_sequence,
        replacement_end: 0,
        signature: round.signature.value,
    })
}
