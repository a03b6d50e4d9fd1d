//! Votes before any honest validator can, so that it is in every quorum, and serves no fragment.

use super::{ByzantineValidator, Exchange, false_denials, sign_everything};
use certda_core::{Request, Response};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    match exchange.request {
        Request::Propose(_)
        | Request::StoreBlob(_)
        | Request::Prepare { .. }
        | Request::Complete(_)
        | Request::ProposeInvalidEncoding { .. } => {
            sign_everything::answer_request(adversary, exchange).await
        }
        Request::GetFragments { .. }
        | Request::GetProofFragments { .. }
        | Request::GetPromises { .. } => false_denials::answer_request(exchange).await,
        _ => exchange.honest_response.await,
    }
}
