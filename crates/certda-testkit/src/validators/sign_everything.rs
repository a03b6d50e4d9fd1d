//! Colludes with an equivocating app: votes for every proposal, and hides every lock.

use super::{ByzantineValidator, Exchange};
use certda_core::{Locks, Request, Response};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    if let Some((subject, timestamp)) = exchange.get_requested_vote(adversary) {
        let vote = adversary.sign_vote(&subject, timestamp);
        return exchange.answer_early(adversary, vote);
    }
    if let Request::Deny { denial, timestamp } = exchange.request {
        return adversary.sign_vote(&denial, timestamp);
    }
    exchange
        .edit_app_states(|_, state| (state.locks, state.equivocation) = (Locks::EMPTY, None))
        .await
}
