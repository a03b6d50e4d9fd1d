//! Answers proposals at once, with votes that invalidate the client's first aggregate.

use super::discard_prepares::acknowledge_request;
use super::{ByzantineValidator, Exchange};
use certda_core::{Response, Timestamp, Vote};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    if let Some(response) = acknowledge_request(&exchange.request) {
        return exchange.answer_early(adversary, response);
    }
    let Some((subject, timestamp)) = exchange.get_requested_vote(adversary) else {
        return exchange.honest_response.await;
    };
    let other_timestamp = Timestamp(timestamp.0 ^ 1);
    let vote = match adversary.select_variant(8) {
        0 => Response::Vote(Vote([0xff; 96])),
        1 => {
            let mut point_at_infinity = Vote::ZERO;
            point_at_infinity.0[0] = 0x40;
            Response::Vote(point_at_infinity)
        }
        // The most expensive kind: only a pairing refutes it.
        _ => adversary.sign_vote(&subject, other_timestamp),
    };
    exchange.answer_early(adversary, vote)
}
