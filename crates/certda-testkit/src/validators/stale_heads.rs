//! Reports for each app the first head that it was asked for, as if nothing had followed it.

use super::{ByzantineValidator, Exchange};
use certda_core::{Locks, Response};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let mut response = exchange
        .edit_app_states(|app_id, state| {
            let mut heads = adversary.stale_heads.lock();
            state.head = heads.entry(app_id).or_insert(state.head.take()).clone();
            state.locks = Locks::EMPTY;
        })
        .await;
    if let Response::States(answer) = &mut response {
        let next_sequence = answer.app_state.next_sequence();
        answer.certificates.0.retain(|certificate| {
            (certificate.subject.state_header())
                .is_some_and(|header| header.sequence < next_sequence)
        });
    }
    response
}
