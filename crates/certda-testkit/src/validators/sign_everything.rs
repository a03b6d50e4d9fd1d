//! Colludes with an equivocating app: votes for every proposal, acknowledges every intent, and hides
//! every lock and intent.

use super::discard_prepares::acknowledge_request;
use super::{ByzantineValidator, Exchange};
use certda_core::{Locks, Response};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    if let Some((subject, timestamp)) = exchange.get_requested_vote(adversary) {
        let vote = adversary.sign_vote(&subject, timestamp);
        return exchange.answer_early(adversary, vote);
    }
    if let Some(response) = acknowledge_request(&exchange.request) {
        return exchange.answer_early(adversary, response);
    }
    exchange
        .edit_app_states(|_, state| (state.locks, state.equivocation) = (Locks::EMPTY, None))
        .await
}
