//! Votes honestly, and claims with full authority to know no blob, state or app.

use super::Exchange;
use certda_core::{AppState, FragmentAnswer, List, Response, RoundPromise, StatesAnswer};

pub(super) async fn answer_request(exchange: Exchange) -> Response {
    let mut response = exchange.honest_response.await;
    match &mut response {
        Response::Fragments(answers) => answers.0.fill(FragmentAnswer::NotFound),
        Response::States(answer) => {
            **answer = StatesAnswer {
                certificates: List(Vec::new()),
                last_expired: None,
                app_state: AppState::default(),
                is_app_state_current: true,
                is_history_complete: true,
            }
        }
        Response::Apps(page) => (page.apps.0, page.has_more) = (Vec::new(), false),
        Response::RoundPromise(promise) => {
            let round = promise.intents.round;
            **promise = RoundPromise::default();
            promise.intents.round = round;
        }
        Response::Summaries(summaries) => summaries.0.clear(),
        Response::CertificateKeys(keys) => keys.0.clear(),
        Response::Certificates(certificates) => certificates.0.clear(),
        Response::UnresolvedAge { age_ms, .. } => *age_ms = 0,
        Response::Promises(promises) => promises.0.fill(None),
        _ => {}
    }
    response
}
