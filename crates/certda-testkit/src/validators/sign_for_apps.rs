//! Keeps a hidden certificate hidden: acts like `sign_everything`, but votes for no completion.

use super::{ByzantineValidator, Exchange, sign_everything};
use certda_core::{Refusal, Request, Response};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    match exchange.request {
        Request::Complete(_) => Response::Refused(Refusal::Overloaded),
        _ => sign_everything::answer_request(adversary, exchange).await,
    }
}
