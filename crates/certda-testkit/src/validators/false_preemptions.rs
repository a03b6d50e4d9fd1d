//! Tells every writer at once that another one has taken a round.

use super::{ByzantineValidator, Exchange};
use crate::forgery::sign_foreign_round;
use certda_core::{Refusal, Request, Response, WriterRound};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let round = match &exchange.request {
        Request::PromiseRound(round) => *round,
        Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) => intent.round,
        Request::AcceptMark { mark, .. } => mark.round,
        _ => return exchange.honest_response.await,
    };
    let first_round = *(adversary.first_rounds.lock().entry(round.app_id)).or_insert(round);
    let foreign_round = sign_foreign_round(&adversary.client.network.get_latest(), u64::MAX);
    let promised = Box::new(match adversary.select_variant(6) {
        // Validly signed, and not higher.
        0 => round,
        1 => first_round,
        // Validly signed by another app.
        2 => foreign_round,
        // A writer that believed it could never take a higher round.
        3 => WriterRound {
            app_id: round.app_id,
            ..foreign_round
        },
        _ => WriterRound {
            number: round.number.saturating_add(1),
            ..round
        },
    });
    let refusal = Refusal::StaleRound { promised };
    exchange.answer_early(adversary, Response::Refused(refusal))
}
